"""The keys for which this replica may count in a majority. No I/O.

After a reboot, or with an old, empty or damaged disk, a replica may lack what it has acknowledged. If it
counted, it and a lagging peer would form a majority without those leaves. So it catches up in three steps:

1. Every peer takes note of its new incarnation, and stops counting its earlier answers. Each majority that
   included the old incarnation is then complete, so another of its members holds the leaves.
2. Only then, every peer lists its heads.
3. The replica is verified for a key once it has agreed on it with each peer that listed other heads.

A replica that finds a damaged record still knows its former state. Once it has regained that from any peer,
it again holds all that it has acknowledged, and needs none of these steps.
"""

from collections.abc import Collection


class Verification:
    """Lives for one incarnation, which ends with the process or with a loss of data."""

    def __init__(self, incarnation: int, peer_ids: Collection[int], *, is_complete: bool) -> None:
        self.incarnation = incarnation
        self.is_complete = is_complete  # Whether the replica is verified for every key.
        self.unnotified_ids = set(peer_ids)
        self.diverged_keys: set[str] = set()  # Those whose catch-up met a conflicting branch.
        self.has_recorded_loss = False  # See `LossRecord`.
        self._unverified_ids: set[int] = set()
        self._peer_count = len(peer_ids)
        self._pending_keys: dict[int, set[str]] = {}  # By the ID of each peer that has listed its heads.

    def is_verified(self, key: str) -> bool:
        return self.is_complete or (
            len(self._pending_keys) == self._peer_count
            and not any(key in keys for keys in self._pending_keys.values())
        )

    def is_caught_up(self) -> bool:
        """Return whether the replica is verified for every key, apart from those that have diverged."""
        return self.is_complete or (
            len(self._pending_keys) == self._peer_count
            and all(keys <= self.diverged_keys for keys in self._pending_keys.values())
        )

    def needs_listing(self, peer_id: int) -> bool:
        return not (self.is_complete or self.unnotified_ids or peer_id in self._pending_keys)

    def record_unverified_peer(self, peer_id: int) -> bool:
        """Return whether a majority has been unverified during this replica's catch-up."""
        if self.is_caught_up():
            return False
        self._unverified_ids.add(peer_id)
        return 2 * (1 + len(self._unverified_ids)) > 1 + self._peer_count

    def record_listing(self, peer_id: int, differing_keys: Collection[str]) -> None:
        self._pending_keys[peer_id] = set(differing_keys)
        self._update_completion()

    def record_agreement(self, peer_id: int, key: str) -> None:
        if peer_id in self._pending_keys:
            self._pending_keys[peer_id].discard(key)
            self._update_completion()

    def _update_completion(self) -> None:
        if len(self._pending_keys) == self._peer_count and not any(self._pending_keys.values()):
            self.is_complete = True
