"""What a client remembers between calls. It changes the order and the time of attempts, never a result."""

import random
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable
from typing import Any, Generic, NamedTuple, TypeVar

from egressgate.transport.throttling import Throttle

Target = TypeVar("Target", bound=Hashable)

# One silent target does not show whether it or the path has failed. A second on the same path does.
PATH_FAILURE_COUNT = 2


class Candidate(NamedTuple, Generic[Target]):
    """A server, by its URL or member ID, and a path to it."""

    target: Target
    via: int | None = None  # The ID of the replica that relays the request; None is the direct path.


class CallHistory:
    def __init__(self, random_source: random.Random) -> None:
        self.random = random_source
        self.throttle = Throttle(random_source)
        self.hedge_count = 0  # Attempts that started while another was overdue.
        self.suspects: set[Candidate[Any]] = set()  # Their last attempt failed or was overdue.
        self._path_failure_counts: Counter[int | None] = Counter()  # Since the last response on each path.
        self._latencies_seconds: dict[Hashable, tuple[float, float]] = {}
        self._sort_keys: dict[Hashable, float] = defaultdict(random_source.random)

    def shuffle_targets(self, targets: Iterable[Target]) -> list[Target]:
        """Return `targets` in this client's own constant order, which spreads a fleet over them."""
        return sorted(targets, key=self._sort_keys.__getitem__)

    def is_path_suspect(self, via: int | None) -> bool:
        return self._path_failure_counts[via] >= PATH_FAILURE_COUNT

    def get_latencies_seconds(self, operation: Hashable) -> tuple[float, float] | None:
        """Return the last two latencies of `operation`. The one before the first is 0."""
        return self._latencies_seconds.get(operation)

    def record_latency(self, operation: Hashable, latency_seconds: float) -> None:
        _, last_seconds = self._latencies_seconds.get(operation, (0.0, 0.0))
        self._latencies_seconds[operation] = last_seconds, latency_seconds

    def record_silence(self, candidate: Candidate[Any]) -> None:
        self.suspects.add(candidate)
        self._path_failure_counts[candidate.via] += 1

    def clear_suspicion(self, candidate: Candidate[Any]) -> None:
        self.suspects.discard(candidate)
        self._path_failure_counts.pop(candidate.via, None)
