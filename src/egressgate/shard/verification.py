"""The keys for which this replica may count in a majority. No I/O.

After a reboot, or with an old, empty or damaged disk, a replica may lack what it has acknowledged. If it
counted, it and a lagging peer would form a majority without those leaves. So it catches up in three steps:

1. Every source takes note of its new incarnation, and stops counting its earlier answers. Each majority that
   included the old incarnation is then complete, so another of its members holds the leaves.
2. Only then, every source lists its heads.
3. The replica is verified for a key once it has agreed on it with each source that listed other heads.

The *sources* are all peers, or the included ones while some are excluded. `membership.py` selects them.
Their incarnations all ran at one instant, when fewer than half lacked data. An unverified reply of a later
incarnation starts the steps again: a state may have moved from that source to one that has already listed.

A replica that finds a damaged record still knows its former state. Once it has regained that from any peer,
it again holds all that it has acknowledged, and needs none of these steps.
"""

from collections.abc import Collection, Mapping

from egressgate.shard.membership import ShardMembership


class Verification:
    """Lives for one incarnation, which ends with the process or with a loss of data."""

    def __init__(self, incarnation: int, peer_ids: Collection[int], *, is_complete: bool) -> None:
        self.incarnation = incarnation
        self.is_complete = is_complete  # Whether the replica is verified for every key.
        self.unnotified_ids = set(peer_ids)
        self.diverged_keys: set[str] = set()  # Those whose catch-up met a conflicting branch.
        self.has_recorded_loss = False  # See `LossRecord`.
        self.source_ids: frozenset[int] | None = None
        self.plan_count = 0  # A listing counts only for the sources under which it began.
        self.uncovered_keys: frozenset[str] = frozenset()  # Those that the sources cannot verify.
        # The sources' view, whose record this replica has lost. It stores that again before it counts.
        self.adopted_view: ShardMembership | None = None
        self._source_incarnations: Mapping[int, int] = {}  # By member ID. A replica of 0.6.0 has 0.
        self._unverified_ids: set[int] = set()
        self._peer_count = len(peer_ids)
        self._pending_keys: dict[int, set[str]] = {}  # By the ID of each source that has listed its heads.

    def is_verified(self, key: str) -> bool:
        return self.is_complete or (
            self._has_all_listings()
            and self.adopted_view is None
            and key not in self.uncovered_keys
            and not any(key in keys for keys in self._pending_keys.values())
        )

    def is_caught_up(self) -> bool:
        """Return whether the replica is verified for every key, apart from those that have diverged."""
        return self.is_complete or (self.adopted_view is None and self._has_copied_sources())

    def is_record_due(self) -> bool:
        return self.adopted_view is not None and self._has_copied_sources()

    def list_unverified_keys(self) -> frozenset[str]:
        """The replica has all listings."""
        return frozenset() if self.is_complete else self.uncovered_keys.union(*self._pending_keys.values())

    def needs_sources(self, answering_ids: Collection[int]) -> bool:
        """Return whether it has no sources, or other ones could verify more than the present ones."""
        if self.is_complete:
            return False
        if self.source_ids is None or self.uncovered_keys:
            return True
        return not self.is_caught_up() and not self.source_ids.issubset(answering_ids)

    def set_sources(
        self,
        source_incarnations: Mapping[int, int],
        uncovered_keys: Collection[str],
        *,
        adopted_view: ShardMembership | None,
    ) -> None:
        self.source_ids, self.adopted_view = frozenset(source_incarnations), adopted_view
        self._source_incarnations = source_incarnations
        self.uncovered_keys = frozenset(uncovered_keys)
        self.plan_count += 1
        self._pending_keys.clear()

    def record_unverified_incarnation(self, peer_id: int, incarnation: int) -> None:
        """Discard the sources and their listings if that peer is a source that has restarted."""
        if self._source_incarnations.get(peer_id, 0) not in (0, incarnation) and not self.is_caught_up():
            self.source_ids, self._source_incarnations = None, {}
            self.plan_count += 1
            self._pending_keys.clear()

    def finish_adoption(self) -> None:
        self.adopted_view = None
        self._update_completion()

    def needs_listing(self, peer_id: int) -> bool:
        return self._lacks_listing(peer_id) and self.unnotified_ids.isdisjoint(self.source_ids or ())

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

    def _lacks_listing(self, peer_id: int) -> bool:
        return (
            not self.is_complete and peer_id in (self.source_ids or ()) and peer_id not in self._pending_keys
        )

    def _has_all_listings(self) -> bool:
        return self._pending_keys.keys() == self.source_ids

    def _has_copied_sources(self) -> bool:
        return self._has_all_listings() and all(
            keys <= self.diverged_keys for keys in self._pending_keys.values()
        )

    def _update_completion(self) -> None:
        if self._has_all_listings() and self.adopted_view is None and not self.list_unverified_keys():
            self.is_complete = True
