"""What a client remembers between calls. It changes the order and the time of attempts, never a result."""

import itertools
import math
import random
from collections import defaultdict
from collections.abc import Hashable, Iterable
from typing import Any, Generic, NamedTuple, TypeVar
from urllib.parse import urlsplit

from egressgate.transport.throttling import Throttle
from egressgate.transport.timing import (
    CHUNK_LATENCY_FACTOR,
    CHUNK_LOSS_DELAY_SECONDS,
    MAX_CALL_SECONDS,
    MAX_CHUNK_OVERDUE_SECONDS,
    MIN_CHUNK_BYTES_PER_SECOND,
    MIN_CHUNK_OVERDUE_SECONDS,
)

Target = TypeVar("Target", bound=Hashable)

# One silent target does not show whether it or the path has failed. A second on the same path does.
PATH_FAILURE_COUNT = 2


class Candidate(NamedTuple, Generic[Target]):
    """A server, by its URL or member ID, and a path to it."""

    target: Target
    via: int | None = None  # The ID of the replica that relays the request; None is the direct path.


def _get_host(target: Hashable) -> str | None:
    return urlsplit(str(target)).hostname


class ChunkLatency:
    """The latency of the last request with chunks, which decides when the next one is overdue."""

    def __init__(self) -> None:
        self._latency_seconds = 0.0
        self._reply_time = self._false_loss_time = -math.inf

    def record_false_loss(self, now: float) -> None:
        """A request that counted as lost has advanced again, so its link is congested."""
        self._false_loss_time = now

    def get_loss_delay_seconds(self, now: float, *, is_lossy: bool) -> float:
        """On a congested link, several of TCP's retransmissions may be lost, and a copy adds to the load."""
        is_congested = is_lossy or now < self._false_loss_time + MAX_CALL_SECONDS
        return MAX_CHUNK_OVERDUE_SECONDS if is_congested else CHUNK_LOSS_DELAY_SECONDS

    def record_reply(self, latency_seconds: float, now: float) -> None:
        self._latency_seconds, self._reply_time = latency_seconds, now

    def get_overdue_seconds(self, now: float, size_bytes: float = math.inf) -> float:
        """Only a running transfer's latency counts, because the link may have changed since another."""
        if now > self._reply_time + MIN_CHUNK_OVERDUE_SECONDS:
            seconds = MIN_CHUNK_OVERDUE_SECONDS + size_bytes / MIN_CHUNK_BYTES_PER_SECOND
            return min(seconds, MAX_CHUNK_OVERDUE_SECONDS)
        seconds = min(CHUNK_LATENCY_FACTOR * self._latency_seconds, MAX_CHUNK_OVERDUE_SECONDS)
        return max(MIN_CHUNK_OVERDUE_SECONDS, seconds, 2 * self._latency_seconds)


class CallHistory:
    def __init__(self, random_source: random.Random) -> None:
        self.random = random_source
        self.throttle = Throttle(random_source)
        self.hedge_count = 0  # Attempts that started while another was overdue.
        self.last_latency_seconds = 0.0  # Of any operation, so it is the first to show a fleet's burst.
        # Candidates whose last attempt failed or was overdue, with the sequence number of that failure.
        self.suspects: dict[Candidate[Any], int] = {}
        self.silent_targets: set[Hashable] = set()  # Since their last response, on any path.
        self._failure_sequences = itertools.count(1)
        # By target: the relay of its last reply, until that path fails or the direct one works again.
        self.working_relays: dict[Hashable, int] = {}
        # By relay that could not connect: its earliest next attempt, while its target stays silent.
        self.relay_retry_times: dict[Candidate[Any], float] = {}
        # Since the last response on each path. Concurrent calls to one target count once.
        self._silent_targets_by_path: dict[int | None, set[Hashable]] = defaultdict(set)
        self._latencies_seconds: dict[Hashable, tuple[float, float]] = {}
        self._sort_keys: dict[Hashable, float] = defaultdict(random_source.random)
        self._lost_hosts: set[str] = set()  # Since the last reply of a shuffled target.
        self._lagging_hosts: set[str | None] = set()  # In the last call that went to all targets.
        self.chunk_latency = ChunkLatency()

    def shuffle_targets(self, targets: Iterable[Target]) -> list[Target]:
        """Return `targets` in this client's own constant order, which spreads a fleet over them.

        A witness and a shard replica may share a host. So a host comes last if it has just lost a request,
        or has lagged behind the other witnesses' hosts.
        """

        def rank_target(target: Target) -> tuple[bool, bool, float]:
            host = _get_host(target)
            return host in self._lost_hosts, host in self._lagging_hosts, self._sort_keys[target]

        return sorted(targets, key=rank_target)

    def record_host_lag(self, candidate: Candidate[Any], *, is_lagging: bool) -> None:
        if candidate.via is None:
            update_hosts = self._lagging_hosts.add if is_lagging else self._lagging_hosts.discard
            update_hosts(_get_host(candidate.target))

    def is_path_suspect(self, via: int | None) -> bool:
        return len(self._silent_targets_by_path[via]) >= PATH_FAILURE_COUNT

    def get_latencies_seconds(self, operation: Hashable) -> tuple[float, float] | None:
        """Return the last two latencies of `operation`. The one before the first is 0."""
        return self._latencies_seconds.get(operation)

    def record_latency(self, operation: Hashable, latency_seconds: float) -> None:
        _, last_seconds = self._latencies_seconds.get(operation, (0.0, 0.0))
        self._latencies_seconds[operation] = last_seconds, latency_seconds
        self.last_latency_seconds = latency_seconds

    def add_suspects(self, candidates: Iterable[Candidate[Any]]) -> None:
        sequence = next(self._failure_sequences)
        for candidate in candidates:
            self.suspects[candidate] = sequence
            if self.is_working_relay(candidate):
                del self.working_relays[candidate.target]

    def is_working_relay(self, candidate: Candidate[Any]) -> bool:
        return candidate.via is not None and self.working_relays.get(candidate.target) == candidate.via

    def record_reply(self, candidate: Candidate[Any], *, is_first: bool) -> None:
        """`is_first` means that the target has not replied to the same call on another path."""
        self.clear_suspicion(candidate)
        if candidate.target in self._sort_keys:
            self._lost_hosts.clear()
        if candidate.via is None:
            self.working_relays.pop(candidate.target, None)
        elif is_first:
            self.working_relays[candidate.target] = candidate.via

    def record_loss(self, candidate: Candidate[Any]) -> None:
        """Note that the kernel of its host has stopped acknowledging packets."""
        if candidate.via is None and (host := _get_host(candidate.target)):
            self._lost_hosts.add(host)

    def record_silence(self, candidate: Candidate[Any]) -> None:
        self.add_suspects([candidate])
        self.silent_targets.add(candidate.target)
        self._silent_targets_by_path[candidate.via].add(candidate.target)

    def clear_suspicion(self, candidate: Candidate[Any]) -> None:
        self.suspects.pop(candidate, None)
        self.silent_targets.discard(candidate.target)
        self._silent_targets_by_path.pop(candidate.via, None)
