"""Decides which member of a leaderless group gets a call, and when another gets a copy of it (a hedge).

Pure: the caller passes the time. Safety depends on none of this, because every endpoint is idempotent.
"""

import math
import random
import statistics
from collections import defaultdict, deque
from collections.abc import Sequence
from dataclasses import dataclass

from egressgate.errors import AuthorizationError, EgressGateError, NotLeaderError
from egressgate.transport.retry_schedule import (
    BACKOFF_GROWTH_FACTOR,
    FIRST_ATTEMPT_TIMEOUT_SECONDS,
    MAX_BACKOFF_SECONDS,
    MIN_BACKOFF_SECONDS,
)

# A hedge follows after twice the usual latency. Below this minimum, scheduling noise would trigger it.
MIN_HEDGE_DELAY_SECONDS = 0.2
LATENCY_SAMPLE_COUNT = 5
# The budget is a token bucket. A hedge costs one token, unless its reply is the first, and each completed
# call earns a fraction of one. A failed call empties the bucket, so the end of an outage causes no hedges.
MAX_HEDGE_TOKENS = 3.0
HEDGE_TOKENS_PER_CALL = 0.2
# An idle client adds nothing to an overload, so it earns tokens too, except the first after a failed call.
HEDGE_TOKENS_PER_IDLE_SECOND = 1.0
# Without a token the delay grows by this factor, so a dead member still does not cost the whole timeout.
UNBUDGETED_DELAY_FACTOR = 10
# It also grows with the body at this rate: after an outage, a backlog waits its turn among the whole fleet's.
UNBUDGETED_BYTES_PER_SECOND = 5e3
# A smaller lag does not change the order. Otherwise the whole fleet would move to the same member.
MIN_SIGNIFICANT_LAG_SECONDS = 0.1
# The time that a body's transfer adds to the hedge delay, and to the timeouts.
USUAL_BYTES_PER_SECOND = 10e6
MIN_BYTES_PER_SECOND = 100e3


class MemberRanking:
    """What a client remembers between calls: each member's lag, the usual latencies, and the hedge budget."""

    def __init__(self, member_count: int, random_source: random.Random) -> None:
        self.hedge_count = 0
        self.has_reply = True  # False from a call without a reply until the next call with one.
        # Each client has its own order among equally fast members, which spreads the fleet over them.
        self._base_order = random_source.sample(range(member_count), member_count)
        # How much slower than the fastest member each was when last asked; infinite after a failure.
        self._lags_seconds = [0.0] * member_count
        self._latencies_seconds: dict[str, deque[float]] = defaultdict(
            lambda: deque(maxlen=LATENCY_SAMPLE_COUNT)
        )
        self._last_latency_seconds = 0.0
        self._hedge_tokens = MAX_HEDGE_TOKENS
        self.idle_start_time = math.inf  # The time of the last reply, until the next call starts.
        self._is_recovering = False

    def rank_members(self) -> list[int]:
        return sorted(self._base_order, key=self._lags_seconds.__getitem__)

    def list_probed_members(self) -> list[int]:
        """Return the first two members, whose connections stay open, and those that may have recovered."""
        order = self.rank_members()
        return order[:2] + [member_id for member_id in order[2:] if self._lags_seconds[member_id] > 0]

    def get_hedge_delay_seconds(self, path: str, request_size_bytes: int) -> float:
        """The last latency of any endpoint counts too, because it is the first to show an overload."""
        usual_seconds = statistics.median_low(self._latencies_seconds[path] or [0.0])
        delay_seconds = max(MIN_HEDGE_DELAY_SECONDS, 2 * usual_seconds, self._last_latency_seconds)
        delay_seconds += request_size_bytes / USUAL_BYTES_PER_SECOND
        if self._hedge_tokens >= 1:
            return delay_seconds
        return UNBUDGETED_DELAY_FACTOR * delay_seconds + request_size_bytes / UNBUDGETED_BYTES_PER_SECOND

    def charge_hedge(self) -> None:
        self.hedge_count += 1
        self._hedge_tokens = max(0.0, self._hedge_tokens - 1)

    def add_tokens(self, token_count: float) -> None:
        self._hedge_tokens = min(MAX_HEDGE_TOKENS, self._hedge_tokens + token_count)

    def record_call_start(self, now: float) -> None:
        self._is_recovering &= self._hedge_tokens < 1
        if not self._is_recovering:
            self.add_tokens(max(0.0, now - self.idle_start_time) * HEDGE_TOKENS_PER_IDLE_SECOND)
        self.idle_start_time = math.inf

    def record_failed_call(self) -> None:
        self.has_reply, self._hedge_tokens, self._is_recovering = False, 0.0, True

    def record_lag(self, member_id: int, lag_seconds: float) -> None:
        self._lags_seconds[member_id] = lag_seconds if lag_seconds >= MIN_SIGNIFICANT_LAG_SECONDS else 0.0

    def record_latency(self, path: str, latency_seconds: float) -> None:
        self._latencies_seconds[path].append(latency_seconds)
        self._last_latency_seconds = latency_seconds
        self.has_reply = True
        self.add_tokens(HEDGE_TOKENS_PER_CALL)


@dataclass(slots=True)
class _MemberAttempts:
    url: str
    timeout_seconds: float
    due_time: float = math.inf  # Of the next attempt; infinite while one is in flight, or none is planned.
    start_time: float | None = None  # Of the attempt in flight.
    backoff_seconds: float = MIN_BACKOFF_SECONDS
    error: EgressGateError | None = None


class HedgeSchedule:
    """The attempts of one call, at most one in flight to each member.

    A further member is asked when an attempt fails or is overdue. A failed one is retried after a backoff.
    """

    def __init__(
        self,
        ranking: MemberRanking,
        urls: Sequence[str],
        path: str,
        request_size_bytes: int,
        start_time: float,
        *,
        is_probe: bool,
    ) -> None:
        ranking.record_call_start(start_time)
        timeout_seconds = FIRST_ATTEMPT_TIMEOUT_SECONDS + request_size_bytes / MIN_BYTES_PER_SECOND
        timeout_seconds = max(timeout_seconds, ranking.get_hedge_delay_seconds(path, request_size_bytes))
        self._members = [_MemberAttempts(url, timeout_seconds) for url in urls]
        self._ranking = ranking
        self._path = path
        self._request_size_bytes = request_size_bytes
        self._unasked_ids = ranking.rank_members()
        self._hedged_ids: list[int] = []
        self._hedge_time = math.inf
        # A group that is recovering from an outage gets one request from each client, not several.
        is_concurrent = is_probe and ranking.has_reply
        for member_id in ranking.list_probed_members() if is_concurrent else self._unasked_ids[:1]:
            self._add_member(member_id, start_time)

    def start_due_attempts(self, now: float) -> list[tuple[int, float]]:
        """Return the member ID and the timeout of each attempt to start now."""
        if self._hedge_time <= now:
            self._ranking.charge_hedge()
            self._hedged_ids.append(self._unasked_ids[0])
            self._add_member(self._unasked_ids[0], now)
        attempts = []
        for member_id, member in enumerate(self._members):
            if member.due_time <= now:
                member.start_time, member.due_time = now, math.inf
                attempts.append((member_id, member.timeout_seconds))
        return attempts

    def get_next_due_time(self) -> float:
        return min(self._hedge_time, *(member.due_time for member in self._members))

    def record_failure(self, member_id: int, error: EgressGateError, now: float) -> None:
        """End the attempt at `member_id`. Raises `error` once TLS authentication failed with a majority."""
        member = self._members[member_id]
        latency_seconds, member.start_time = now - (member.start_time or 0.0), None
        if latency_seconds > member.timeout_seconds / 2:
            member.timeout_seconds *= 2
        is_first_failure, member.error = member.error is None, error
        # A slow refusal indicates a queue, so it lengthens the backoff.
        member.due_time = now + max(member.backoff_seconds, min(latency_seconds, MAX_BACKOFF_SECONDS))
        member.backoff_seconds = min(member.backoff_seconds * BACKOFF_GROWTH_FACTOR, MAX_BACKOFF_SECONDS)
        self._ranking.record_lag(member_id, math.inf)
        if (
            sum(isinstance(each.error, AuthorizationError) for each in self._members)
            > len(self._members) // 2
        ):
            raise error
        # A shard of version 0.1.0 has a leader, which its other members name.
        leader_id = error.leader_id if isinstance(error, NotLeaderError) else None
        if leader_id is not None and leader_id in self._unasked_ids:
            self._add_member(leader_id, now)
        elif is_first_failure and self._unasked_ids:
            self._add_member(self._unasked_ids[0], now)

    def record_replies(self, member_ids: Sequence[int], now: float) -> None:
        """End the call with the replies of `member_ids`, and demote each member that the first overtook."""
        start_time = self._members[member_ids[0]].start_time or 0.0
        if member_ids[0] in self._hedged_ids:
            self._ranking.add_tokens(1)
        self._ranking.record_latency(self._path, now - start_time)
        self._ranking.idle_start_time = now
        for member_id, member in enumerate(self._members):
            if member_id in member_ids:
                self._ranking.record_lag(member_id, 0.0)
            elif member.start_time is not None and member.start_time <= start_time:
                self._ranking.record_lag(member_id, math.inf)

    def record_failed_call(self) -> None:
        """Demote the silent members. Otherwise calls with short timeouts would all end at the same one."""
        self._ranking.record_failed_call()
        for member_id, member in enumerate(self._members):
            if member.start_time is not None:
                self._ranking.record_lag(member_id, math.inf)

    def list_errors(self) -> list[EgressGateError]:
        return [member.error for member in self._members if member.error is not None]

    def has_failed_everywhere(self) -> bool:
        """Return whether each member has failed, and no election is under way."""
        return all(member.error and not isinstance(member.error, NotLeaderError) for member in self._members)

    def describe_failure(self) -> str:
        """Return the last cause at each member that was asked."""
        return "; ".join(
            f"{member.url}: {member.error or 'no reply'}"
            for member in self._members
            if member.error is not None or member.start_time is not None
        )

    def _add_member(self, member_id: int, now: float) -> None:
        self._unasked_ids.remove(member_id)
        self._members[member_id].due_time = now
        delay_seconds = self._ranking.get_hedge_delay_seconds(self._path, self._request_size_bytes)
        self._hedge_time = now + delay_seconds if self._unasked_ids else math.inf
