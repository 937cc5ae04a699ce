"""A batch of validated leaves, with everything that committing them changes."""

from collections.abc import Sequence
from typing import Generic, TypeVar

from egressgate.ledger.entries import verify_inline_payload
from egressgate.ledger.log_state import Entry, Leaf, LogState, VerifyRelease

State = TypeVar("State", bound=LogState)


class Draft(Generic[State]):
    """The leader builds one to propose it, and each follower builds its own from the committed record."""

    def __init__(self, base_state: State, time_seconds: int | None = None) -> None:
        self.base_state = base_state
        self.state = base_state.copy_state()  # With this draft's leaves applied.
        self.leaves: list[Leaf] = []
        self.attempt_ids: list[bytes] = []
        self.replay_records: dict[int, bytes] = {}  # By the index of their release.
        self.hashes: list[bytes] = []  # The subtree hashes that each leaf completed, in order.
        self.indexes: dict[str, int] = {}  # By lookup key.
        self.agreed_time_seconds = time_seconds  # None while the clocks disagree or are unreachable.

    @property
    def time_seconds(self) -> int:
        """The time for a new entry. Without agreement, log time does not advance."""
        return max(self.state.time, self.agreed_time_seconds or 0)

    def add_entry(self, entry: Entry, payload: bytes = b"") -> int:
        """Add `entry` and return its index, or raise the ledger's `VerificationError` and add nothing."""
        self.add_leaves([entry.build_leaf(payload)])
        return self.state.size - 1

    def add_leaves(
        self,
        leaves: Sequence[Leaf],
        attempt_id: bytes = b"",
        verify_release: VerifyRelease | None = verify_inline_payload,
    ) -> None:
        """Add `leaves`. If the ledger rejects any but the first, the draft must be discarded."""
        start = self.state.size
        entries, hashes = self.state.apply_leaves(leaves, verify_release)
        self.leaves += leaves
        self.attempt_ids += [attempt_id] * len(leaves)
        self.hashes += hashes
        for index, entry in enumerate(entries, start):
            for key in entry.list_lookup_keys():
                self.indexes[key] = index
