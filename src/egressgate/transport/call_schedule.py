"""Decides when a call is sent to which candidate. Pure: the caller passes the time and the outcomes.

1. A call keeps as many timely attempts running as it needs answers.
2. An attempt is slow after twice the usual latency, unless its transfer makes progress. It is lost when the
   server's kernel stops acknowledging its packets. Either makes it overdue: it keeps running, and the next
   candidate starts, on a new connection. Both delays double with each further attempt.
3. The next candidate shares the least with those that failed: another target, then another connection, then
   another path. A target gets no copy while the request may be in its queue.
4. A candidate that failed is tried again after a backoff, and a busy one when it said.
5. An attempt is timely while it gets heartbeats, so a request waits in a server's queue without a copy.
   A tunnel that its proxy has opened late counts as one.
6. A second slow server shows an overload. The delay is then long, because a copy only adds to the load.
7. A transfer that keeps moving gets at most one copy. Copies share a link, and make each other slow or lost.
8. An attempt with chunks is not slow for `chunk_seconds`, is lost later, and gets one copy at a time.
   It is lost later still for a while after one that counted as lost has advanced again.
   If it `is_raced`, it is never slow once it has left on the direct path.

Safety depends on none of this, because every request is idempotent.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Hashable, Sequence
from dataclasses import dataclass
from typing import Any, Generic, Literal

from egressgate.errors import AuthorizationError, EgressGateError, NotLeaderError, UnreachableError
from egressgate.transport.call_history import PATH_FAILURE_COUNT, CallHistory, Candidate, Target
from egressgate.transport.interfaces import RequestProgress
from egressgate.transport.throttling import ServerBusyError
from egressgate.transport.timing import (
    CHUNK_LOSS_DELAY_SECONDS,
    HANDSHAKE_TIMEOUT_SECONDS,
    LIVE_SERVER_OVERDUE_SECONDS,
    MAX_HOST_LAG_SECONDS,
    MIN_BYTES_PER_SECOND,
    MIN_CHUNK_OVERDUE_SECONDS,
    MIN_OVERDUE_SECONDS,
    MIN_REPEAT_SECONDS,
    MIN_SHARED_BYTES_PER_SECOND,
    draw_backoff_seconds,
)

# Which attempts start beside the needed ones:
# - needed: none.
# - suspects: a direct one to each suspect target, to learn whether it has recovered.
# - all: a direct one to each target.
# - leader: none at first, and all other members once one is overdue, because a majority must miss a hung
#   leader. The candidates are in the order of member IDs, and a redirect is followed.
FanOut = Literal["needed", "suspects", "all", "leader"]


@dataclass(slots=True, eq=False)
class ScheduledAttempt(Generic[Target]):
    candidate: Candidate[Target]
    start_time: float
    needs_new_connection: bool  # Its path was silent, or another was, so its old connections may be dead.
    backoff_seconds: float = 0.0  # Extends the delay of a hedge.
    min_loss_time: float = -math.inf  # Spaces the hedges on a path that is known to be lost.
    loss_delay_seconds: float = 0.0  # With chunks: from the loss time that its connection reports.
    lost_transfer_seconds: float = math.inf  # Its progress when it last became lost.
    is_overdue: bool = False
    has_connected: bool = False
    progress: RequestProgress | None = None
    proxy_deadline: float = -math.inf  # Until then, it may be waiting in its proxy's queue.
    counted_transfer_seconds: float = 0.0  # The part of its progress that has postponed further copies.

    def get_loss_time(self) -> float:
        if self.progress is None:
            return math.inf
        # A long transfer outlasts a few retransmissions.
        delay_seconds = min(self.progress.transfer_seconds, LIVE_SERVER_OVERDUE_SECONDS)
        loss_time = self.progress.loss_time + (self.loss_delay_seconds or delay_seconds)
        return max(loss_time, self.min_loss_time)

    def has_proved_connection(self) -> bool:
        """Return whether its silence leaves the idle connections to other servers unsuspected.

        A firewall forgets only idle connections, so neither a slow server nor a loss in mid-transfer counts.
        """
        if (progress := self.progress) is None:
            return False
        return bool(progress.is_acknowledged or (self.loss_delay_seconds and progress.transfer_seconds))

    def may_have_arrived(self) -> bool:
        return self.has_connected or self.progress is None

    def is_slow(self, now: float) -> bool:
        """Return whether it is overdue although its path works."""
        return self.is_overdue and self.may_have_arrived() and now < self.get_loss_time()

    def get_queue_end_time(self) -> float:
        """Return until when its target gets no copy, on any path."""
        if (
            (progress := self.progress) is None
            or progress.send_time is None
            or progress.is_acknowledged is None
        ):
            return -math.inf
        return min(progress.send_time + MIN_REPEAT_SECONDS, self.get_loss_time())

    def get_repeat_time(self) -> float:
        """Return until when its candidate gets no copy, which would wait for the same lookup or server."""
        if (progress := self.progress) is None or progress.send_time is not None:
            return self.get_queue_end_time()
        wait_seconds = HANDSHAKE_TIMEOUT_SECONDS if progress.is_in_handshake else LIVE_SERVER_OVERDUE_SECONDS
        return min(self.start_time + wait_seconds, self.get_loss_time())


@dataclass(slots=True)
class _TargetState:
    is_answered: bool = False
    has_refused: bool = False  # It responded with an error, so another path would not help.
    setback_count: int = 0  # Attempts that failed or became overdue.
    retry_count: int = 0
    retry_time: float = -math.inf
    busy_candidate: Candidate[Any] | None = None  # Set if its last response was "busy", on a path that works.


class CallSchedule(Generic[Target]):
    """The attempts of one call. `candidates` are in the order of preference, after `first_index`."""

    def __init__(
        self,
        history: CallHistory,
        candidates: Sequence[Candidate[Target]],
        deadline: float,
        *,
        needed_count: int = 1,
        fan_out: FanOut = "needed",
        first_index: int = 0,
        operation: Hashable = None,
        chunk_seconds: float = 0.0,
        is_raced: bool = False,
    ) -> None:
        self.running: list[ScheduledAttempt[Target]] = []
        self.has_live_server = False  # A server has shown that it is alive, but slow or busy.
        self.lag_time = math.inf  # In a call to all targets, one that has not replied by then lags.
        self._history = history
        self._candidates = candidates
        self._deadline = deadline
        self._start_time = self._end_time = math.inf
        self._last_heartbeat_deadline = -math.inf  # Of any attempt.
        self._progress_end_time = -math.inf  # Until this time, the call's transfers count as moving.
        self._needed_count = needed_count
        self._fan_out = fan_out
        self._first_index = first_index
        self._operation = None if chunk_seconds else operation
        self._chunk_seconds = chunk_seconds
        self._is_raced = is_raced
        self._latencies_seconds = history.get_latencies_seconds(operation)
        # The smaller of two latencies counts, so that the end of an outage does not become the usual one.
        self._delay_seconds = max(MIN_OVERDUE_SECONDS, 2 * min(self._latencies_seconds or [0.0]))
        # A burst that has just queued at the witnesses queues at the shard next.
        self._queue_seconds = min(2 * history.last_latency_seconds, MIN_REPEAT_SECONDS)
        self._targets: dict[Target, _TargetState] = defaultdict(_TargetState)
        self._failure_counts: Counter[Candidate[Target]] = Counter()  # Of attempts that got no response.
        self._path_setback_counts: Counter[int | None] = Counter()
        self._ended_candidates: set[Candidate[Target]] = set()
        self._redirect_index: int | None = None
        self._followed_indexes: set[int] = set()
        self._has_overdue_attempt = False

    def start_due_attempts(self, now: float) -> list[ScheduledAttempt[Target]]:
        first_new_index = len(self.running)
        self._update_progress_end_time(now)
        if self._start_time == math.inf and not (self._history.suspects or self._history.working_relays):
            # Without a failure the rank is the caller's order, so a usual call does not compute it.
            preferred = [*self._candidates[self._first_index :][:1], *self._candidates]
            direct = [each for each in dict.fromkeys(preferred) if each.via is None]
            for candidate in direct[: self._needed_count]:
                self._start_attempt(candidate, now)
        while (index := self._select_candidate(now)) is not None:
            self._start_attempt(self._candidates[index], now)
        if self._start_time == math.inf:
            self._start_time = now
            self._start_extra_attempts(now)
        return self.running[first_new_index:]

    def get_overdue_time(self, now: float) -> float:
        """Return when the next attempt becomes slow, unless it makes progress."""
        return min(
            (self._get_due_time(each, now) for each in self._list_pending_attempts()), default=math.inf
        )

    def get_retry_time(self, now: float) -> float:
        """Return the next time after `now` at which an attempt may be lost, or another may start."""
        times = [self._progress_end_time, *(state.retry_time for state in self._targets.values())]
        times += map(self._get_relay_retry_time, self._history.relay_retry_times)
        for attempt in self._list_pending_attempts():
            # Without a loss time, its progress is polled.
            loss_time = attempt.get_loss_time()
            times += (
                attempt.get_repeat_time(),
                loss_time if loss_time < math.inf else now + MIN_OVERDUE_SECONDS,
            )
            if attempt.loss_delay_seconds > CHUNK_LOSS_DELAY_SECONDS:  # Its link may recover meanwhile.
                times.append(now + CHUNK_LOSS_DELAY_SECONDS)
        return min((time for time in times if time > now), default=math.inf)

    def get_last_loss_time(self) -> float:
        """Return when all pending attempts have lost their paths, which may precede the call."""
        attempts = self._list_pending_attempts()
        return max((each.progress.loss_time if each.progress else math.inf for each in attempts), default=0.0)

    def get_transfer_seconds(self) -> float:
        """Return the total time for which the bytes of the running attempts have kept moving."""
        return sum(each.progress.transfer_seconds for each in self.running if each.progress)

    def is_exhausted(self) -> bool:
        """Return whether every candidate of an unanswered target has failed, and none may still answer."""
        return not self.has_stragglers() and all(
            state.is_answered or (self._has_failed(candidate) and state.busy_candidate is None)
            for candidate in self._candidates
            for state in [self._targets[candidate.target]]
        )

    def has_every_target_refused(self) -> bool:
        states = (self._targets[candidate.target] for candidate in self._candidates)
        return self._redirect_index is None and all(
            state.has_refused and state.busy_candidate is None for state in states
        )

    def has_stragglers(self) -> bool:
        """Return whether an attempt is running at a target that has not responded on another path."""
        attempts = self._list_pending_attempts()
        return not all(
            each.is_overdue and self._targets[each.candidate.target].has_refused for each in attempts
        )

    def record_progress(
        self,
        attempt: ScheduledAttempt[Target],
        progress: RequestProgress | None,
        proxy_deadline: float = -math.inf,
    ) -> None:
        heartbeat_deadline, attempt.progress = self._get_heartbeat_deadline(attempt), progress
        is_queued = proxy_deadline > attempt.start_time + MIN_REPEAT_SECONDS
        attempt.proxy_deadline = proxy_deadline if is_queued else -math.inf
        self.has_live_server |= is_queued
        if self._get_heartbeat_deadline(attempt) > heartbeat_deadline:
            attempt.is_overdue = False
            self._last_heartbeat_deadline = self._get_heartbeat_deadline(attempt)
        if progress is None or (progress.send_time is None and not progress.is_in_handshake):
            return
        if progress.send_time is not None:
            last_progress_time = progress.send_time + progress.transfer_seconds
            self.has_live_server |= progress.heartbeat_seconds > 0 or self._chunk_seconds > 0
            self.has_live_server |= last_progress_time > attempt.start_time + MIN_OVERDUE_SECONDS
        self.has_live_server |= attempt.needs_new_connection  # It accepted one after the call had stalled.
        attempt.has_connected = True

    def mark_overdue_attempts(self, now: float, *, is_stall_confirmed: bool) -> None:
        """The caller's own saturation can make an attempt slow, but not lost."""
        for attempt in self._list_pending_attempts():
            if self._chunk_seconds:
                self._update_loss_delay(attempt, now)
            is_slow = is_stall_confirmed and self._get_due_time(attempt, now) <= now
            if is_lost := attempt.get_loss_time() <= now:
                self._history.record_loss(attempt.candidate)
            if not attempt.is_overdue and (is_slow or is_lost):
                attempt.is_overdue = self._has_overdue_attempt = True
                self._record_silence(attempt.candidate)
                if is_lost:
                    self._delay_relay(attempt, now)
                if self._fan_out == "leader" and not self._chunk_seconds:
                    self._needed_count = len(self._candidates) - 1

    def record_reply(self, attempt: ScheduledAttempt[Target], now: float) -> None:
        self.running.remove(attempt)
        state = self._targets[attempt.candidate.target]
        self._needed_count -= not state.is_answered
        if self._fan_out == "all":
            self.lag_time = min(self.lag_time, now + MAX_HOST_LAG_SECONDS)
            # The faster half never lags, or a whole fleet would choose the host that replies first.
            answered_count = sum(target.is_answered for target in self._targets.values())
            is_in_slower_half = 2 * answered_count >= len(
                {candidate.target for candidate in self._candidates}
            )
            self._history.record_host_lag(
                attempt.candidate, is_lagging=is_in_slower_half and now > self.lag_time
            )
        # A straggler that lags by more has not recovered. A target's second path may have had to connect.
        if now <= self._end_time + (MIN_REPEAT_SECONDS if state.is_answered else MIN_OVERDUE_SECONDS):
            self._history.record_reply(attempt.candidate, is_first=not state.is_answered)
        state.is_answered, state.busy_candidate = True, None

    def record_lagging_attempts(self) -> None:
        """Call this at `lag_time`, because the next call may start before these attempts end."""
        for attempt in self._list_pending_attempts():
            self._history.record_host_lag(attempt.candidate, is_lagging=True)

    def record_success(self, latency_seconds: float, now: float) -> None:
        """End the call. `latency_seconds` is that of the reply that completed it."""
        self._end_time = now
        if self._operation is not None:
            self._history.record_latency(self._operation, latency_seconds)
        if self._chunk_seconds:
            self._history.chunk_latency.record_reply(latency_seconds, now)

    def record_failure(self, attempt: ScheduledAttempt[Target], error: EgressGateError, now: float) -> None:
        self.running.remove(attempt)
        candidate, state = attempt.candidate, self._targets[attempt.candidate.target]
        self._ended_candidates.add(candidate)
        if isinstance(error, ServerBusyError) and now + error.retry_after_seconds < self._deadline:
            state.retry_time, state.busy_candidate = now + error.retry_after_seconds, candidate
            self._history.clear_suspicion(candidate)
            self._history.add_suspects(each for each in self._candidates if each.target == candidate.target)
            self.has_live_server = True
            return
        if isinstance(error, UnreachableError | AuthorizationError):
            self._failure_counts[candidate] += 1
            self._record_silence(candidate)
            self._delay_relay(attempt, now)
        else:
            state.has_refused = True
            state.setback_count += 1
            self._history.clear_suspicion(candidate)
            self._history.add_suspects(each for each in self._candidates if each.target == candidate.target)
        state.retry_count, state.busy_candidate = state.retry_count + 1, None
        state.retry_time = now + draw_backoff_seconds(state.retry_count, self._history.random)
        # Stale redirects can form a cycle, so each member is exempt from its backoff only once.
        leader_id = error.leader_id if isinstance(error, NotLeaderError) else None
        if self._fan_out == "leader" and leader_id is not None and leader_id not in self._followed_indexes:
            self._followed_indexes.add(leader_id)
            self._redirect_index = leader_id

    def record_timeout(self) -> None:
        """Suspect the silent candidates, or calls with short timeouts would all end at the same one."""
        self._history.add_suspects(attempt.candidate for attempt in self.running)

    def _update_loss_delay(self, attempt: ScheduledAttempt[Target], now: float) -> None:
        latency = self._history.chunk_latency
        transfer_seconds = attempt.progress.transfer_seconds if attempt.progress else 0.0
        if transfer_seconds > attempt.lost_transfer_seconds:
            latency.record_false_loss(now)
        is_lossy = attempt.progress is not None and attempt.progress.is_lossy
        delay_seconds = latency.get_loss_delay_seconds(now, is_lossy=is_lossy)
        attempt.loss_delay_seconds = min(self._chunk_seconds, delay_seconds)
        attempt.lost_transfer_seconds = transfer_seconds if attempt.get_loss_time() <= now else math.inf

    def _update_progress_end_time(self, now: float) -> None:
        """Add the time that the new bytes would take at `MIN_SHARED_BYTES_PER_SECOND`."""
        for attempt in self._list_pending_attempts():
            transfer_seconds = attempt.progress.transfer_seconds if attempt.progress else 0.0
            if transfer_seconds > max(attempt.counted_transfer_seconds, MIN_OVERDUE_SECONDS):
                new_bytes = (transfer_seconds - attempt.counted_transfer_seconds) * MIN_BYTES_PER_SECOND
                attempt.counted_transfer_seconds = transfer_seconds
                end_time = max(self._progress_end_time, now) + new_bytes / MIN_SHARED_BYTES_PER_SECOND
                self._progress_end_time = min(end_time, now + LIVE_SERVER_OVERDUE_SECONDS)

    def _select_candidate(self, now: float) -> int | None:
        """Return the index of the best candidate that is needed and may start."""
        needed_count = max(1, self._needed_count)  # The caller's test may reject some answers.
        attempts = self._list_pending_attempts()
        timely_targets = {each.candidate.target for each in attempts if not each.is_overdue}
        silent_targets = {each.candidate.target for each in attempts if each.is_overdue}
        if len(timely_targets - silent_targets) >= needed_count:
            return None
        transfer_count = sum(each.counted_transfer_seconds > 0 for each in attempts)
        if now < self._progress_end_time and transfer_count >= needed_count < len(attempts):
            return None
        slow_targets = {each.candidate.target for each in attempts if each.is_slow(now)}
        queued_targets = {each.candidate.target for each in self.running if now < each.get_queue_end_time()}
        if now < min(self._last_heartbeat_deadline, self._start_time + LIVE_SERVER_OVERDUE_SECONDS):
            queued_targets |= slow_targets  # They get the same burst, and have not read that far.

        def list_rivals(target: Target) -> set[Target]:
            """A repeat may be as silent as the first attempt, so it holds back no more promising target."""
            if target not in silent_targets or self._fan_out == "all":
                return timely_targets - silent_targets
            return timely_targets if target in slow_targets else timely_targets - slow_targets

        def may_start(index: int) -> bool:
            candidate = self._candidates[index]
            state = self._targets[candidate.target]
            if state.is_answered or candidate.target in timely_targets:
                return False
            if self._end_time < math.inf and candidate.target not in silent_targets - slow_targets:
                return False  # Of the stragglers, only lost ones are repeated.
            if state.busy_candidate is not None:
                return state.retry_time <= now
            if self._has_failed(candidate) and now < state.retry_time and index != self._redirect_index:
                return False
            if any(each.candidate == candidate and now < each.get_repeat_time() for each in self.running):
                return False
            if candidate.target in queued_targets or now < self._get_relay_retry_time(candidate):
                return False
            return len(list_rivals(candidate.target)) < needed_count

        indexes = filter(may_start, range(len(self._candidates)))
        index = min(indexes, key=self._rank_candidate, default=None)
        self._redirect_index = None
        return index

    def _rank_candidate(self, index: int) -> tuple[int, ...]:
        """The evidence of this call counts before the history, and that before the caller's order."""
        candidate, history = self._candidates[index], self._history
        conclusive_count = self._count_conclusive_attempts(candidate)
        return (
            index != self._redirect_index,
            candidate != self._targets[candidate.target].busy_candidate,
            self._failure_counts[candidate] + conclusive_count,
            self._targets[candidate.target].setback_count,
            conclusive_count > 0 or all(each.candidate != candidate for each in self.running),
            self._path_setback_counts[candidate.via] // PATH_FAILURE_COUNT,
            not history.is_working_relay(candidate),
            candidate.target in history.silent_targets,
            candidate in history.suspects,
            history.is_path_suspect(candidate.via),
            history.suspects.get(candidate, 0),  # The oldest failure first, so that calls continue a search.
            candidate.via not in (None, *history.working_relays.values()),
            index != self._first_index,
        )

    def _count_conclusive_attempts(self, candidate: Candidate[Target]) -> int:
        """Silence on an old connection says nothing against a new one."""
        attempts = (each for each in self.running if each.candidate == candidate)
        return sum(each.needs_new_connection or not each.has_connected for each in attempts)

    def _start_attempt(self, candidate: Candidate[Target], now: float) -> ScheduledAttempt[Target]:
        # A connection that has just carried a response is alive, and one that has failed is closed.
        overdue_attempts = [each for each in self.running if each.is_overdue]
        is_stalled = self._has_overdue_attempt or any(
            each.candidate == candidate for each in overdue_attempts
        )
        is_hedge = is_stalled and candidate not in self._ended_candidates
        self._ended_candidates.discard(candidate)
        self._history.hedge_count += is_hedge
        may_reuse_connection = (
            self._fan_out == "leader" or (self._is_raced and bool(overdue_attempts))
        ) and all(each.candidate != candidate and each.has_proved_connection() for each in overdue_attempts)
        attempt = ScheduledAttempt(candidate, now, is_hedge and not may_reuse_connection)
        if is_stalled:
            jitter_factor = self._history.random.uniform(0.5, 1)
            stall_seconds = [now - each.start_time for each in overdue_attempts if now < each.get_loss_time()]
            attempt.backoff_seconds = jitter_factor * max([MIN_OVERDUE_SECONDS, *stall_seconds])
            loss_seconds = MIN_OVERDUE_SECONDS * (1 + jitter_factor) ** self._count_conclusive_attempts(
                candidate
            )
            # After a slow call, the network may only be congested.
            attempt.min_loss_time = now + min(
                max(loss_seconds, self._queue_seconds), LIVE_SERVER_OVERDUE_SECONDS
            )
        if self._chunk_seconds:
            attempt.loss_delay_seconds = min(self._chunk_seconds, CHUNK_LOSS_DELAY_SECONDS)
            # A relay reports a loss without its time.
            is_direct = candidate.via is None
            max_seconds = MIN_CHUNK_OVERDUE_SECONDS if is_direct else math.inf
            attempt.min_loss_time = now + min(self._chunk_seconds, max_seconds)
        self.running.append(attempt)
        return attempt

    def _start_extra_attempts(self, now: float) -> None:
        if self._fan_out not in ("all", "suspects"):
            return
        started, suspects = [each.candidate for each in self.running], self._history.suspects
        # A group that is recovering from an outage gets one request from each client, not several.
        asks_suspects = suspects.keys().isdisjoint(started)
        for candidate in self._candidates:
            is_suspect = candidate in suspects or candidate.target in self._history.working_relays
            is_selected = self._fan_out == "all" or (asks_suspects and is_suspect)
            if is_selected and candidate.via is None and candidate not in started:
                self._start_attempt(candidate, now).is_overdue = is_suspect

    def _list_pending_attempts(self) -> list[ScheduledAttempt[Target]]:
        """A further attempt at an answered target adds no answer, and never becomes overdue."""
        return [each for each in self.running if not self._targets[each.candidate.target].is_answered]

    def _get_due_time(self, attempt: ScheduledAttempt[Target], now: float) -> float:
        if attempt.is_overdue:
            return math.inf
        return max(self._compute_latency_due_time(attempt, now), self._get_heartbeat_deadline(attempt))

    def _compute_latency_due_time(self, attempt: ScheduledAttempt[Target], now: float) -> float:
        delay_seconds = min(self._delay_seconds + attempt.backoff_seconds, LIVE_SERVER_OVERDUE_SECONDS)
        # Until a server is known to be alive, the call has a short timeout, which a hedge must precede.
        if attempt.may_have_arrived() and self.has_live_server:
            delay_seconds = max(delay_seconds, self._delay_seconds)
            if attempt.needs_new_connection and any(each.is_slow(now) for each in self.running):
                delay_seconds = max(delay_seconds, LIVE_SERVER_OVERDUE_SECONDS) + attempt.backoff_seconds
        delay_seconds = max(delay_seconds, self._chunk_seconds)
        if (progress := attempt.progress) is None or progress.send_time is None:
            return attempt.start_time + delay_seconds
        if self._is_raced and attempt.candidate.via is None:
            return math.inf
        if progress.heartbeat_seconds:
            due_time = self._get_heartbeat_deadline(attempt) + MIN_OVERDUE_SECONDS
            return (
                max(due_time, attempt.start_time + self._chunk_seconds) if self._chunk_seconds else due_time
            )
        # A copy would take as long again to get as far.
        extension_seconds = 2 * progress.transfer_seconds
        if self._latencies_seconds is not None and not self._has_overdue_attempt:
            # A transfer that used to be faster gets one rival, in case only this target's link is slow.
            extension_seconds = min(extension_seconds, 2 * max(self._latencies_seconds))
        # On a long path the acknowledgement is still on its way. If it is missing, the attempt becomes lost.
        queue_seconds = 0.0 if progress.is_acknowledged is None else self._queue_seconds
        return progress.send_time + max(extension_seconds + delay_seconds, queue_seconds)

    def _get_heartbeat_deadline(self, attempt: ScheduledAttempt[Target]) -> float:
        """Heartbeats carry no signature, so the other targets get the second half of the call's time."""
        deadline, progress = attempt.proxy_deadline, attempt.progress
        if progress is not None and progress.send_time is not None and progress.heartbeat_seconds:
            deadline = max(deadline, progress.send_time + progress.heartbeat_seconds)
        return min(deadline, (self._start_time + self._deadline) / 2)

    def _has_failed(self, candidate: Candidate[Target]) -> bool:
        """A target's failure also counts for its suspect paths, so an outage costs one request a target."""
        state = self._targets[candidate.target]
        is_presumed = state.retry_count > 0 and candidate in self._history.suspects
        return state.has_refused or is_presumed or candidate in self._failure_counts

    def _delay_relay(self, attempt: ScheduledAttempt[Target], now: float) -> None:
        """In an outage every path fails, and relayed retries would take most of the replicas' CPU time."""
        if attempt.candidate.via is not None and not attempt.has_connected:
            self._history.relay_retry_times[attempt.candidate] = now + LIVE_SERVER_OVERDUE_SECONDS / 2

    def _get_relay_retry_time(self, candidate: Candidate[Target]) -> float:
        history = self._history
        is_silent = candidate in history.suspects and candidate.target in history.silent_targets
        return history.relay_retry_times.get(candidate, -math.inf) if is_silent else -math.inf

    def _record_silence(self, candidate: Candidate[Target]) -> None:
        self._targets[candidate.target].setback_count += 1
        self._path_setback_counts[candidate.via] += 1
        self._history.record_silence(candidate)
