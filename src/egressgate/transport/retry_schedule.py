"""Decides when one call is sent to which member of a replica group. Pure: the caller passes the time.

Only the presumed leader is asked until it fails or its reply is overdue, so a healthy call opens one
connection. After that every member is asked, each with its own backoff and at most one attempt in flight.
An overdue attempt is not cancelled, because the leader may be merely slow. While it is in flight, the
attempts at other members can be long polls, which those hold until they know of another leader.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from egressgate.errors import AuthorizationError, EgressGateError, NotLeaderError

# Equal to the election timeout: an earlier hedge could not find a successor of a paused leader.
HEDGE_DELAY_SECONDS = 1.0
# A long poll makes a follower probe its leader, so it is useful as soon as a heartbeat is overdue.
LONG_POLL_DELAY_SECONDS = 0.25
# Members are polled at the minimum backoff for as long as an election can take, then less and less often.
MIN_BACKOFF_SECONDS = 0.04
MAX_BACKOFF_SECONDS = 0.5
FAST_RETRY_COUNT = 60
BACKOFF_GROWTH_FACTOR = 1.5
# Lengthens the backoff of a large request, so that resending it cannot saturate the group.
MAX_RESEND_BYTES_PER_SECOND = 50e6
# Lengthens the backoff by a multiple of the refusal's latency. A member that every site polls at once thereby
# keeps a short queue, and its election messages do not wait behind the polls (journal/transport.md).
LATENCY_BACKOFF_FACTOR = 4
# Replaces a connection that died silently. It doubles on expiry, so an operation of any length completes.
# It exceeds the 10 s for which a gate may hold a release request.
FIRST_ATTEMPT_TIMEOUT_SECONDS = 12.0


@dataclass(slots=True)
class _MemberRetries:
    url: str
    retry_time: float
    attempt_start_time: float | None = None
    is_long_poll: bool = False  # Whether the attempt in flight is one.
    attempt_timeout_seconds: float = FIRST_ATTEMPT_TIMEOUT_SECONDS
    backoff_seconds: float = MIN_BACKOFF_SECONDS
    failure_count: int = 0
    error: EgressGateError | None = None
    cause: EgressGateError | None = None  # The last error; a redirect does not replace a failure.


class RetrySchedule:
    """The attempts of one call, which began with an attempt at `leader_id` at `start_time`."""

    def __init__(
        self,
        urls: Sequence[str],
        leader_id: int,
        request_size_bytes: int,
        start_time: float,
        *,
        use_long_polls: bool,
        hedge_delay_seconds: float,
    ) -> None:
        self._members = [_MemberRetries(url, retry_time=start_time) for url in urls]
        self._members[leader_id].attempt_start_time = start_time
        self._use_long_polls = use_long_polls
        self._leader_id = leader_id
        self._hedge_delay_seconds = hedge_delay_seconds
        self._hedge_time = start_time + self._hedge_delay_seconds
        self._resend_seconds = request_size_bytes / MAX_RESEND_BYTES_PER_SECOND

    def start_due_attempts(self, now: float) -> list[tuple[int, float, int | None]]:
        """Return the member ID and timeout of each attempt to start now, and a long poll's overdue ID."""
        attempts = []
        is_leader_overdue = self._members[self._leader_id].attempt_start_time is not None
        overdue_id = self._leader_id if self._use_long_polls and is_leader_overdue else None
        for member_id, member in enumerate(self._members):
            if self._get_due_time(member_id) <= now:
                member.attempt_start_time = now
                member.is_long_poll = overdue_id is not None
                attempts.append((member_id, member.attempt_timeout_seconds, overdue_id))
        return attempts

    def get_next_due_time(self) -> float:
        return min(map(self._get_due_time, range(len(self._members))))

    def record_failure(self, member_id: int, error: EgressGateError, now: float) -> None:
        """End the attempt at `member_id`. Raises `error` once TLS authentication failed with a majority."""
        member = self._members[member_id]
        latency_seconds = 0.0 if member.attempt_start_time is None else now - member.attempt_start_time
        member.attempt_start_time = None
        if latency_seconds > member.attempt_timeout_seconds / 2:
            member.attempt_timeout_seconds *= 2
        member.error = error
        if not isinstance(error, NotLeaderError) or isinstance(member.cause, NotLeaderError | None):
            member.cause = error
        member.failure_count += 1
        if member.failure_count > FAST_RETRY_COUNT:
            member.backoff_seconds = min(member.backoff_seconds * BACKOFF_GROWTH_FACTOR, MAX_BACKOFF_SECONDS)
        # A first attempt's latency may be a handshake, or a wait for a commit, and not a queue of polls.
        is_queue_delay = member.failure_count > 1 and not member.is_long_poll
        load_seconds = LATENCY_BACKOFF_FACTOR * latency_seconds if is_queue_delay else 0
        backoff_seconds = min(member.backoff_seconds + load_seconds, MAX_BACKOFF_SECONDS)
        member.retry_time = now + backoff_seconds + self._resend_seconds

        rejection_count = sum(isinstance(other.error, AuthorizationError) for other in self._members)
        if rejection_count > len(self._members) // 2:
            raise error
        hint = error.leader_id if isinstance(error, NotLeaderError) else None
        if hint is not None and hint != member_id and 0 <= hint < len(self._members):
            self._follow_hint(hint, now)
        elif member_id == self._leader_id:
            self._hedge_time = now

    def choose_next_member(self) -> int:
        """Return the member at which the next call should start, after this one timed out."""
        return (self._leader_id + 1) % len(self._members)

    def describe_failure(self) -> str:
        """Return the last cause at each member that was asked."""
        return "; ".join(
            f"{member.url}: {member.cause or 'no reply'}"
            for member in self._members
            if member.error is not None or member.attempt_start_time is not None
        )

    def _follow_hint(self, leader_id: int, now: float) -> None:
        leader = self._members[leader_id]
        self._leader_id = leader_id
        if leader.attempt_start_time is not None:
            self._hedge_time = leader.attempt_start_time + self._hedge_delay_seconds
        elif leader.error is None:
            self._hedge_time = now + self._hedge_delay_seconds
        else:
            self._hedge_time = now  # Stale hints can form a cycle that leaves out the leader.

    def _get_due_time(self, member_id: int) -> float:
        member = self._members[member_id]
        if member.attempt_start_time is not None:
            return math.inf
        return member.retry_time if member_id == self._leader_id else max(member.retry_time, self._hedge_time)
