"""The one function that calls replicas, witnesses and shards. `call_schedule` has its policy."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Coroutine, Hashable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Generic, TypeVar

from msgspec.structs import replace

from egressgate.errors import EgressGateError, NotLeaderError, UnavailableError, UnreachableError
from egressgate.transport.call_history import CallHistory, Candidate, Target
from egressgate.transport.call_schedule import CallSchedule, FanOut, ScheduledAttempt
from egressgate.transport.interfaces import (
    HttpClient,
    Request,
    RequestMonitor,
    Response,
    StaleConnectionError,
)
from egressgate.transport.stall import StallTimer
from egressgate.transport.throttling import Throttle, ThrottledError
from egressgate.transport.timing import (
    MAX_CALL_SECONDS,
    MAX_CONFIRMATION_SECONDS,
    MIN_OVERDUE_SECONDS,
    MIN_REPEAT_SECONDS,
)

_HEARTBEAT_DUE_SECONDS = 0.1 + MIN_OVERDUE_SECONDS  # A heartbeat promises at least 0.1 s.

Answer = TypeVar("Answer")
Spawn = Callable[[Coroutine[Any, Any, None]], object]


class Attempt(Generic[Target]):
    """One try at one candidate."""

    def __init__(
        self, scheduled: ScheduledAttempt[Target], timeout_seconds: float, throttle: Throttle
    ) -> None:
        self.target: Target = scheduled.candidate.target
        self.via = scheduled.candidate.via
        self.timeout_seconds = timeout_seconds
        self.needs_new_connection = scheduled.needs_new_connection  # Until its first request.
        self.monitor = RequestMonitor()
        self.throttle = throttle

    def bind_client(self, http: HttpClient) -> HttpClient:
        """Return the client for this attempt's requests over the path `http`."""
        return _AttemptClient(http, self)


@dataclass(slots=True)
class _AttemptClient:
    """Obeys the target's pauses, reports progress, and raises `UnreachableError` if no response arrives."""

    http: HttpClient
    attempt: Attempt[Any]

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        attempt = self.attempt
        is_new, attempt.needs_new_connection = attempt.needs_new_connection, False
        request = replace(request, monitor=attempt.monitor, needs_new_connection=is_new)
        try:
            return await attempt.throttle.send_request(self.http, base_url, request, timeout_seconds)
        except ThrottledError:
            raise
        except UnavailableError as error:
            if is_new or not isinstance(error, StaleConnectionError):
                raise UnreachableError(str(error)) from None
        attempt.needs_new_connection = True
        return await self.send_request(base_url, request, timeout_seconds)


@dataclass(slots=True)
class Answers(Generic[Target, Answer]):
    """By target: its first reply, in the order of arrival, or else why it gave none."""

    replies: dict[Target, Answer] = field(default_factory=dict)
    errors: dict[Target, EgressGateError] = field(default_factory=dict)

    def describe_errors(self) -> str:
        return "; ".join(sorted(f"{target}: {error}" for target, error in self.errors.items())) or "no reply"


async def run_call(
    history: CallHistory,
    candidates: Sequence[Candidate[Target]],
    send: Callable[[Attempt[Target]], Awaitable[Answer]],
    timeout_seconds: float,
    *,
    needed_count: int = 1,
    is_enough: Callable[[Answers[Target, Answer]], bool] | None = None,
    fan_out: FanOut = "needed",
    first_index: int = 0,
    operation: Hashable = None,
    has_chunks: bool = False,
    is_raced: bool = False,
    size_bytes: float = math.inf,
    fails_fast: bool = False,
    max_timeout_seconds: float = 0.0,
    max_transfer_seconds: float = 0.0,
    straggler_seconds: float | None = None,
    spawn: Spawn | None = None,
) -> Answers[Target, Answer]:
    """Run `send` for candidates until their answers are enough or the timeout expires, and return them.

    `send` makes one attempt, and fails by raising an `EgressGateError`.
    `needed_count` replies are enough, or are usually enough if `is_enough` decides.
    `operation` names the calls that have this one's usual latency.
    `has_chunks` marks a request of `chunk_transfer`, whose copies are costly. `size_bytes` counts the
    bytes of such a request and of its reply.
    `is_raced` means that the caller compares the servers itself. See `replica_race`.
    `fails_fast` ends the call once every candidate has answered or failed, for a caller that has a backoff.
    `max_timeout_seconds` replaces the timeout once a server has shown that it is alive, but slow or busy.
    `max_transfer_seconds` is how far a transfer that makes progress may extend the timeout.
    `straggler_seconds`, plus the last reply's latency, is how long running attempts may still add answers.
    `spawn` lets the remaining attempts run until the timeout, instead of being cancelled.
    """
    # Followers confirm a leader's stall themselves, and their extension would add to this one.
    call = _RunningCall(
        history,
        send,
        MIN_OVERDUE_SECONDS if fan_out == "leader" else MAX_CONFIRMATION_SECONDS / 2,
        max_transfer_seconds,
    )
    if timeout_seconds <= 0:
        return call.answers
    now = call.loop.time()
    deadline = now + timeout_seconds
    max_deadline = first_max_deadline = now + max(timeout_seconds, max_timeout_seconds)
    schedule = CallSchedule(
        history,
        candidates,
        max_deadline,
        needed_count=needed_count,
        fan_out=fan_out,
        first_index=first_index,
        operation=operation,
        is_raced=is_raced,
        chunk_seconds=min(
            history.chunk_latency.get_overdue_seconds(now, size_bytes), (max_deadline - now) / 2
        )
        if has_chunks
        else 0.0,
    )

    def is_complete() -> bool:
        return is_enough(call.answers) if is_enough else len(call.answers.replies) >= needed_count

    try:
        if not (history.suspects or history.working_relays or is_complete()):
            call.start_due_attempts(schedule, now, max_deadline)
            now = await call.collect_timely_replies(schedule, is_complete, deadline)
        while not is_complete():
            call.report_progress(schedule)
            max_deadline = max(
                max_deadline, first_max_deadline + call.get_transfer_extension_seconds(schedule)
            )
            if now >= (deadline := max_deadline if schedule.has_live_server else deadline):
                schedule.record_timeout()
                break
            # After refusals that outlast their backoff, a repeat would always be running.
            if fails_fast and schedule.has_every_target_refused():
                call.mark_overdue_attempts(schedule, now)
            else:
                call.start_due_attempts(schedule, now, max_deadline)
            if fails_fast and schedule.is_exhausted():
                break
            now = await call.wait_for_change(schedule, now, deadline)
        else:
            schedule.record_success(call.last_latency_seconds, now)
            if straggler_seconds is not None:
                await call.wait_for_stragglers(schedule, straggler_seconds, deadline)
            if spawn is not None and schedule.running:
                call.describe_silence()
                spawn(call.detach_attempts().finish_attempts(schedule, deadline))
        call.describe_silence()
        return call.answers
    finally:
        # A quorum's slowest member is needed again in the next call, so it keeps its connection.
        call.cancel_attempts(closes_connections=fan_out != "all")


class _RunningCall(Generic[Target, Answer]):
    """The tasks of one call's attempts, and their outcomes."""

    def __init__(
        self,
        history: CallHistory,
        send: Callable[[Attempt[Target]], Awaitable[Answer]],
        max_extension_seconds: float = 0.0,
        max_transfer_seconds: float = 0.0,
    ) -> None:
        self.loop = asyncio.get_running_loop()
        self.answers: Answers[Target, Answer] = Answers()
        self.last_latency_seconds = 0.0
        self._history = history
        self._send = send
        self._max_transfer_seconds = max_transfer_seconds
        self._wakeup: asyncio.Future[None] = self.loop.create_future()
        self._attempts: dict[
            asyncio.Task[Answer | EgressGateError], tuple[ScheduledAttempt[Target], RequestMonitor]
        ] = {}
        self._has_new_progress = False
        # Until this time, a heartbeat only postpones its attempt's earliest due time.
        self._grace_end_time = -math.inf
        self._due_times: dict[ScheduledAttempt[Target], float] = {}
        self._stall_timer = StallTimer(max_extension_seconds, MIN_OVERDUE_SECONDS / 2)

    def mark_overdue_attempts(self, schedule: CallSchedule[Target], now: float) -> None:
        confirmation_time = self._stall_timer.get_confirmation_time(schedule.get_overdue_time(now))
        schedule.mark_overdue_attempts(now, is_stall_confirmed=now >= confirmation_time)

    def start_due_attempts(self, schedule: CallSchedule[Target], now: float, deadline: float) -> None:
        self.mark_overdue_attempts(schedule, now)
        for scheduled in schedule.start_due_attempts(now):
            # The timeout of hedges bounds their number in a call of any length.
            limit_seconds = MAX_CALL_SECONDS if scheduled.needs_new_connection else math.inf
            timeout_seconds = min(deadline - now, limit_seconds) + self._max_transfer_seconds
            attempt = Attempt(scheduled, timeout_seconds, self._history.throttle)
            task = self.loop.create_task(self._run_attempt(scheduled, attempt))
            task.add_done_callback(self._end_wait)
            self._attempts[task] = scheduled, attempt.monitor

    def report_progress(self, schedule: CallSchedule[Target]) -> None:
        self._has_new_progress = False
        for scheduled, monitor in self._attempts.values():
            schedule.record_progress(scheduled, monitor.read_progress(), monitor.get_proxy_deadline())

    def get_transfer_extension_seconds(self, schedule: CallSchedule[Target]) -> float:
        """Allow twice a transfer's time, because one that stalls is repeated only after that long."""
        return min(2 * schedule.get_transfer_seconds(), self._max_transfer_seconds)

    async def collect_timely_replies(
        self, schedule: CallSchedule[Target], is_complete: Callable[[], bool], deadline: float
    ) -> float:
        """Wait without the schedule, which has nothing to decide until an attempt fails or is almost due."""
        start_time = now = self.loop.time()
        self._grace_end_time = min(now + MIN_REPEAT_SECONDS, (now + deadline) / 2 - _HEARTBEAT_DUE_SECONDS)
        while self._attempts:
            due_time = min(
                self._due_times.get(each, start_time + MIN_OVERDUE_SECONDS)
                for each, _ in self._attempts.values()
            )
            end_time = min(self._stall_timer.get_wakeup_time(due_time, start_time), deadline)
            await self.wait_for_outcome(end_time)
            self._stall_timer.record_wakeup(end_time, now := self.collect_outcomes(schedule))
            if now >= end_time or self.answers.errors or self._has_new_progress or is_complete():
                break
        self._grace_end_time = -math.inf
        return now

    async def wait_for_change(self, schedule: CallSchedule[Target], now: float, end_time: float) -> float:
        """Wait until the schedule may have to act, and return the time.

        Running the schedule for each sample of the stall timer would add to a saturation.
        """
        overdue_time, timer = schedule.get_overdue_time(now), self._stall_timer
        end_time = min(end_time, schedule.get_retry_time(now))
        while True:
            sample_time = min(timer.get_wakeup_time(overdue_time, now), end_time)
            await self.wait_for_outcome(sample_time)
            timer.record_wakeup(sample_time, now := self.loop.time())
            is_due = now >= min(end_time, timer.get_confirmation_time(overdue_time))
            if is_due or self._has_new_progress or self._has_outcome():
                return self.collect_outcomes(schedule)

    async def wait_for_stragglers(
        self, schedule: CallSchedule[Target], wait_seconds: float, deadline: float
    ) -> None:
        """`wait_seconds` is for slow servers. One whose repeat is lost too gets only twice the latency."""
        now, latency_seconds = self.loop.time(), self.last_latency_seconds
        idle_end_time = min(now + latency_seconds + wait_seconds, deadline)
        while schedule.has_stragglers():
            self.report_progress(schedule)
            if now >= (max_end_time := idle_end_time + self.get_transfer_extension_seconds(schedule)):
                return
            self.start_due_attempts(schedule, now, max(deadline, max_end_time))
            if now >= (end_time := schedule.get_last_loss_time() + 2 * latency_seconds):
                return
            now = await self.wait_for_change(schedule, now, min(end_time, max_end_time))

    async def wait_for_outcome(self, wakeup_time: float) -> None:
        """Wait until an attempt has ended, or until `wakeup_time`."""
        if not self._has_outcome():
            self._wakeup = self.loop.create_future()
            # uvloop's timers have a resolution of 1 ms; a shorter wait would spin and not advance loop time.
            timer = self.loop.call_later(max(wakeup_time - self.loop.time(), 0.001), self._end_wait)
            try:
                await self._wakeup
            finally:
                timer.cancel()

    def collect_outcomes(self, schedule: CallSchedule[Target]) -> float:
        """Record the attempts that have ended, and return the time."""
        now, replies, errors = self.loop.time(), self.answers.replies, self.answers.errors
        for task in [task for task in self._attempts if task.done()]:
            scheduled, _ = self._attempts.pop(task)
            outcome, target = task.result(), scheduled.candidate.target
            if isinstance(outcome, EgressGateError):
                schedule.record_failure(scheduled, outcome, now)
                if target not in replies and _is_better_cause(outcome, scheduled, errors.get(target)):
                    errors[target] = outcome
            else:
                schedule.record_reply(scheduled, now)
                self.last_latency_seconds = now - scheduled.start_time
                replies.setdefault(target, outcome)
                errors.pop(target, None)
                self._cancel_copies(scheduled.candidate)
        return now

    def describe_silence(self) -> None:
        """Give an error to each target that was asked and has no outcome."""
        for scheduled, monitor in self._attempts.values():
            if (target := scheduled.candidate.target) not in self.answers.replies:
                progress = monitor.read_progress()
                cause = progress.pending_step if progress else "no reply"
                self.answers.errors.setdefault(target, UnreachableError(cause))

    def detach_attempts(self) -> "_RunningCall[Target, Answer]":
        """Move the running attempts to a new object, so that `answers` no longer changes."""
        remainder = _RunningCall(self._history, self._send)
        remainder._attempts, self._attempts = self._attempts, {}
        for task in remainder._attempts:
            task.add_done_callback(remainder._end_wait)
        return remainder

    async def finish_attempts(self, schedule: CallSchedule[Target], deadline: float) -> None:
        try:
            if schedule.lag_time < deadline:
                await self._collect_outcomes_until(schedule, schedule.lag_time)
                schedule.record_lagging_attempts()
            await self._collect_outcomes_until(schedule, deadline)
        finally:
            self.cancel_attempts(closes_connections=True)

    async def _collect_outcomes_until(self, schedule: CallSchedule[Target], end_time: float) -> None:
        while self.collect_outcomes(schedule) < end_time and self._attempts:
            await self.wait_for_outcome(end_time)

    def cancel_attempts(self, *, closes_connections: bool) -> None:
        """Closing ends a redundant upload, lets the server drop the work, and frees a dead connection."""
        for task, (_, monitor) in self._attempts.items():
            monitor.closes_on_cancel = closes_connections
            task.cancel()

    def _cancel_copies(self, answered: Candidate[Target]) -> None:
        """A first attempt on another path continues, to show whether that path has recovered."""
        for task, (scheduled, monitor) in list(self._attempts.items()):
            is_hedge = scheduled.candidate.target == answered.target and scheduled.needs_new_connection
            if (is_hedge or scheduled.candidate == answered) and task.cancel():
                monitor.closes_on_cancel = True
                del self._attempts[task]

    def _has_outcome(self) -> bool:
        return any(task.done() for task in self._attempts)

    def _record_new_progress(self, scheduled: ScheduledAttempt[Target], monitor: RequestMonitor) -> None:
        now = self.loop.time()
        if (
            now < self._grace_end_time
            and (progress := monitor.read_progress())
            and progress.heartbeat_seconds
        ):
            self._due_times[scheduled] = now + _HEARTBEAT_DUE_SECONDS
        else:
            self._has_new_progress = True
        self._end_wait()

    def _end_wait(self, *_: object) -> None:
        if not self._wakeup.done():
            self._wakeup.set_result(None)

    async def _run_attempt(
        self, scheduled: ScheduledAttempt[Target], attempt: Attempt[Target]
    ) -> Answer | EgressGateError:
        attempt.monitor.wake_caller = partial(self._record_new_progress, scheduled, attempt.monitor)
        try:
            return await self._send(attempt)
        except EgressGateError as error:
            return error
        finally:
            attempt.monitor.wake_caller = lambda: None  # The reference cycle would keep the request's body.


def _is_better_cause(
    error: EgressGateError, scheduled: ScheduledAttempt[Any], earlier_error: EgressGateError | None
) -> bool:
    """Neither a redirect nor the failure of a relay hides what went wrong with the target itself."""
    if isinstance(error, NotLeaderError):
        return isinstance(earlier_error, NotLeaderError | None)
    is_relay_failure = scheduled.candidate.via is not None and isinstance(error, UnreachableError)
    return not is_relay_failure or earlier_error is None
