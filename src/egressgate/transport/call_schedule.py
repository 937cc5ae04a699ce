"""Decides when a call is sent to which candidate. Pure: the caller passes the time and the outcomes.

1. A call keeps as many timely attempts running as it needs answers.
2. An attempt that is overdue keeps running, and the next candidate starts, on a new connection. The delay
   begins at twice the usual latency and doubles. Progress of a transfer postpones it. A target whose kernel
   has acknowledged the request gets no copy while the request may be in its queue.
3. The next candidate shares the least with those that failed: another target, then another path.
4. A candidate that failed is tried again after a backoff.
5. A busy target is asked again when it said. It counts as a timely attempt, but for a long wait only if a
   second target is busy too.
6. Once a server has shown that it is alive and slow, the delay is long, because a copy only adds to its load.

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
    CALL_TIMEOUT_SECONDS,
    LIVE_SERVER_OVERDUE_SECONDS,
    MIN_OVERDUE_SECONDS,
    MIN_REPEAT_SECONDS,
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
    is_overdue: bool = False
    has_connected: bool = False
    progress: RequestProgress | None = None


@dataclass(slots=True)
class _TargetState:
    is_answered: bool = False
    has_refused: bool = False  # It responded with an error, so another path would not help.
    setback_count: int = 0  # Attempts that failed or became overdue.
    retry_count: int = 0
    retry_time: float = -math.inf
    busy_candidate: Candidate[Any] | None = None  # Set if its last response was "busy", on a path that works.
    is_awaited: bool = False  # It is busy, and no other target is asked instead.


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
    ) -> None:
        self.running: list[ScheduledAttempt[Target]] = []
        self.has_live_server = False  # A server has shown that it is alive, but slow or busy.
        self._history = history
        self._candidates = candidates
        self._deadline = deadline
        self._start_time = self._end_time = math.inf
        self._needed_count = needed_count
        self._fan_out = fan_out
        self._first_index = first_index
        self._operation = operation
        self._latencies_seconds = history.get_latencies_seconds(operation)
        # The smaller of two latencies counts, so that the end of an outage does not become the usual one.
        self._delay_seconds = max(MIN_OVERDUE_SECONDS, 2 * min(self._latencies_seconds or [0.0]))
        # For an attempt of which no byte has arrived. A slow server on another path does not raise it.
        self._path_delay_seconds = self._delay_seconds
        # A burst that has just queued at the witnesses queues at the shard next.
        self._queue_seconds = min(2 * history.last_latency_seconds, MIN_REPEAT_SECONDS)
        self._targets: dict[Target, _TargetState] = defaultdict(_TargetState)
        self._failure_counts: Counter[Candidate[Target]] = Counter()  # Of attempts that got no response.
        self._path_setback_counts: Counter[int | None] = Counter()
        self._ended_candidates: set[Candidate[Target]] = set()
        self._redirect_index: int | None = None
        self._followed_indexes: set[int] = set()
        self._has_overdue_attempt = self._awaits_connection = False

    def start_due_attempts(self, now: float) -> list[ScheduledAttempt[Target]]:
        first_new_index = len(self.running)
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

    def get_overdue_time(self) -> float:
        """Return when the next attempt becomes overdue, unless it makes progress."""
        return min(map(self._get_due_time, self.running), default=math.inf)

    def get_retry_time(self, now: float) -> float:
        """Return the next time after `now` at which `start_due_attempts` may have more to start."""
        times = [state.retry_time for state in self._targets.values()]
        for attempt in self.running:
            if attempt.is_overdue:
                # The end of a handshake does not wake the call, so its progress is polled.
                repeat_time = min(_get_repeat_time(attempt), now + LIVE_SERVER_OVERDUE_SECONDS)
                times += (repeat_time, _get_queue_end_time(attempt))
        return min((time for time in times if time > now), default=math.inf)

    def has_packet_loss(self, now: float) -> bool:
        """Return whether each due attempt lacks an acknowledgement, which needs no process to run."""
        due_attempts = [each for each in self.running if self._get_due_time(each) <= now]
        return {each.progress and each.progress.is_acknowledged for each in due_attempts} == {False}

    def is_exhausted(self) -> bool:
        """Return whether every candidate of an unanswered target has failed, and none may still answer."""
        return not self.has_stragglers() and all(
            state.is_answered or (self._has_failed(candidate) and state.busy_candidate is None)
            for candidate in self._candidates
            for state in [self._targets[candidate.target]]
        )

    def has_stragglers(self) -> bool:
        """Return whether an attempt is running at a target that has not responded on another path."""
        states = [(self._targets[each.candidate.target], each) for each in self.running]
        return any(
            not (state.is_answered or (state.has_refused and each.is_overdue)) for state, each in states
        )

    def record_progress(self, attempt: ScheduledAttempt[Target], progress: RequestProgress | None) -> None:
        attempt.progress = progress
        if progress is None or (progress.send_time is None and not progress.is_in_handshake):
            return
        if progress.send_time is not None:
            last_progress_time = progress.send_time + progress.transfer_seconds
            self.has_live_server |= last_progress_time > attempt.start_time + MIN_OVERDUE_SECONDS
        if self._awaits_connection and attempt.needs_new_connection and not attempt.has_connected:
            # The server accepted a connection after the call had stalled.
            self.has_live_server, self._awaits_connection = True, False
            self._delay_seconds = max(2 * self._delay_seconds, LIVE_SERVER_OVERDUE_SECONDS)
        attempt.has_connected = True

    def mark_overdue_attempts(self, now: float) -> None:
        """Attempts that started together become overdue together, so that the delay doubles once."""
        if self.get_overdue_time() > now:
            return
        attempts = [
            each for each in self.running if self._get_due_time(each) <= now + self._delay_seconds / 4
        ]
        for attempt in attempts:
            attempt.is_overdue = True
            self._record_silence(attempt.candidate)
        self._has_overdue_attempt = self._awaits_connection = True
        growth_factor = self._history.random.uniform(1.5, 2)
        # Without a sign of life, a copy loads no server, and finds a path that has healed.
        is_load = self.has_live_server and not all(map(_is_unconnected, attempts))
        limit_seconds = math.inf if is_load else LIVE_SERVER_OVERDUE_SECONDS
        self._delay_seconds = max(
            self._delay_seconds, min(growth_factor * self._delay_seconds, limit_seconds)
        )
        self._path_delay_seconds = min(growth_factor * self._path_delay_seconds, self._delay_seconds)
        if self._fan_out == "leader":
            self._needed_count = len(self._candidates) - 1

    def record_reply(self, attempt: ScheduledAttempt[Target], now: float) -> None:
        self.running.remove(attempt)
        state = self._targets[attempt.candidate.target]
        self._needed_count -= not state.is_answered
        # A straggler that lags by more has not recovered. A target's second path may have had to connect.
        if now <= self._end_time + (MIN_REPEAT_SECONDS if state.is_answered else MIN_OVERDUE_SECONDS):
            self._history.record_reply(attempt.candidate, is_first=not state.is_answered)
        state.is_answered, state.busy_candidate = True, None

    def record_success(self, latency_seconds: float, now: float) -> None:
        """End the call. `latency_seconds` is that of the reply that completed it."""
        self._end_time = now
        if self._operation is not None:
            self._history.record_latency(self._operation, latency_seconds)

    def record_failure(self, attempt: ScheduledAttempt[Target], error: EgressGateError, now: float) -> None:
        self.running.remove(attempt)
        candidate, state = attempt.candidate, self._targets[attempt.candidate.target]
        self._ended_candidates.add(candidate)
        if isinstance(error, ServerBusyError) and state.is_answered:
            return  # An answered target is not asked again, so it must not be awaited.
        if isinstance(error, ServerBusyError) and now + error.retry_after_seconds < self._deadline:
            state.retry_time, state.busy_candidate = now + error.retry_after_seconds, candidate
            state.is_awaited = state.retry_time < self._start_time + self._get_max_busy_seconds(attempt)
            self._history.clear_suspicion(candidate)
            if not state.is_awaited:
                self._record_silence(candidate)
            self.has_live_server = True
            self._delay_seconds = max(self._delay_seconds, LIVE_SERVER_OVERDUE_SECONDS)
            return
        if isinstance(error, UnreachableError | AuthorizationError):
            self._failure_counts[candidate] += 1
            self._record_silence(candidate)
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

    def _select_candidate(self, now: float) -> int | None:
        """Return the index of the best candidate that is needed and may start."""
        needed_count = max(1, self._needed_count)  # The caller's test may reject some answers.
        # A further attempt at an answered target adds no answer, and never becomes overdue.
        answered_targets = {target for target, state in self._targets.items() if state.is_answered}
        timely_targets = {each.candidate.target for each in self.running if not each.is_overdue}
        timely_targets -= answered_targets
        silent_targets = {each.candidate.target for each in self.running if each.is_overdue}
        # A repeat to a silent target may be as silent, so it holds back no other target.
        promising_targets = timely_targets - silent_targets
        if len(promising_targets) >= needed_count:
            return None
        # A pending handshake shows an overload too, and so confirms a busy target.
        has_handshake = any(each.progress and each.progress.is_in_handshake for each in self.running)
        awaited_targets = {
            target
            for target, state in self._targets.items()
            if state.busy_candidate and (state.is_awaited or has_handshake)
        }
        queued_targets = {each.candidate.target for each in self.running if now < _get_queue_end_time(each)}

        def may_start(index: int) -> bool:
            candidate = self._candidates[index]
            state = self._targets[candidate.target]
            if state.is_answered or candidate.target in timely_targets:
                return False
            if state.busy_candidate is not None:
                return state.retry_time <= now
            if self._has_failed(candidate) and now < state.retry_time and index != self._redirect_index:
                return False
            if any(each.candidate == candidate and now < _get_repeat_time(each) for each in self.running):
                return False
            if candidate.target in queued_targets:
                return False
            rivals = timely_targets if candidate.target in silent_targets else promising_targets
            return len(rivals | awaited_targets) < needed_count

        indexes = filter(may_start, range(len(self._candidates)))
        index = min(indexes, key=self._rank_candidate, default=None)
        self._redirect_index = None
        return index

    def _rank_candidate(self, index: int) -> tuple[int, ...]:
        """The evidence of this call counts before the history, and that before the caller's order."""
        candidate, history = self._candidates[index], self._history
        # Silence on an old connection says nothing against a new one.
        conclusive_attempts = (
            each for each in self.running if each.needs_new_connection or not each.has_connected
        )
        return (
            index != self._redirect_index,
            candidate != self._targets[candidate.target].busy_candidate,
            self._failure_counts[candidate]
            + sum(each.candidate == candidate for each in conclusive_attempts),
            self._targets[candidate.target].setback_count,
            self._path_setback_counts[candidate.via] // PATH_FAILURE_COUNT,
            not history.is_working_relay(candidate),
            candidate in history.suspects,
            history.is_path_suspect(candidate.via),
            history.suspects.get(candidate, 0),  # The oldest failure first, so that calls continue a search.
            (candidate.target, None) in history.suspects,
            index != self._first_index,
        )

    def _start_attempt(self, candidate: Candidate[Target], now: float) -> ScheduledAttempt[Target]:
        # A connection that has just carried a response is alive, and one that has failed is closed.
        is_hedge = self._has_overdue_attempt and candidate not in self._ended_candidates
        self._ended_candidates.discard(candidate)
        self._history.hedge_count += is_hedge
        # A leader that is only slow says nothing against the open connections to its followers.
        may_reuse_connection = self._fan_out == "leader" and all(
            each.candidate != candidate and each.progress and each.progress.is_acknowledged
            for each in self.running
            if each.is_overdue
        )
        self.running.append(
            attempt := ScheduledAttempt(candidate, now, is_hedge and not may_reuse_connection)
        )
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

    def _get_due_time(self, attempt: ScheduledAttempt[Target]) -> float:
        if attempt.is_overdue or self._targets[attempt.candidate.target].is_answered:
            return math.inf
        if _is_unconnected(attempt):
            return attempt.start_time + min(self._path_delay_seconds, LIVE_SERVER_OVERDUE_SECONDS)
        if (progress := attempt.progress) is None or progress.send_time is None:
            return attempt.start_time + self._delay_seconds
        if progress.is_acknowledged is False and not progress.transfer_seconds:
            return progress.send_time + self._path_delay_seconds
        # A copy would take as long again to get as far.
        extension_seconds = 2 * progress.transfer_seconds
        if self._latencies_seconds is not None and not self._has_overdue_attempt:
            # A transfer that used to be faster gets one rival, in case only this target's link is slow.
            extension_seconds = min(extension_seconds, 2 * max(self._latencies_seconds))
        queue_seconds = self._queue_seconds if progress.is_acknowledged else 0.0
        return progress.send_time + max(extension_seconds + self._delay_seconds, queue_seconds)

    def _get_max_busy_seconds(self, attempt: ScheduledAttempt[Target]) -> float:
        """Return for how long after the call's start the busy target of `attempt` holds back the others."""
        # "Busy" carries no signature, so the other targets get at least the second half of the call's time.
        max_seconds = (self._deadline - self._start_time) / 2
        if sum(each.busy_candidate is not None for each in self._targets.values()) > 1:
            return max_seconds
        if self._fan_out != "suspects":  # In an overload, asking a second target adds a handshake to it.
            return min(max_seconds, 2 * CALL_TIMEOUT_SECONDS)
        # A recheck finds a target that alone is busy, so that the next release avoids it.
        return 0.0 if attempt.is_overdue else min(max_seconds, LIVE_SERVER_OVERDUE_SECONDS)

    def _has_failed(self, candidate: Candidate[Target]) -> bool:
        """A target's failure also counts for its suspect paths, so an outage costs one request a target."""
        state = self._targets[candidate.target]
        is_presumed = state.retry_count > 0 and candidate in self._history.suspects
        return state.has_refused or is_presumed or candidate in self._failure_counts

    def _record_silence(self, candidate: Candidate[Target]) -> None:
        self._targets[candidate.target].setback_count += 1
        self._path_setback_counts[candidate.via] += 1
        self._history.record_silence(candidate)


def _is_unconnected(attempt: ScheduledAttempt[Target]) -> bool:
    return attempt.progress is not None and not attempt.has_connected


def _get_queue_end_time(attempt: ScheduledAttempt[Target]) -> float:
    if (progress := attempt.progress) is None or progress.send_time is None or not progress.is_acknowledged:
        return -math.inf
    return progress.send_time + MIN_REPEAT_SECONDS


def _get_repeat_time(attempt: ScheduledAttempt[Target]) -> float:
    """TCP itself repeats a pending connect. A pending handshake waits for a server that is overloaded."""
    if attempt.progress is None or attempt.progress.send_time is not None:
        return -math.inf
    return math.inf if attempt.progress.is_in_handshake else attempt.start_time + LIVE_SERVER_OVERDUE_SECONDS
