"""Bounds the bytes that one site stores on a shard.

Only the replica that takes a delivery applies the bound. Stored records are always replayed and copied.
"""

import logging

from egressgate.api.shard import QUOTA_REFUSAL_PREFIX
from egressgate.errors import UnavailableError
from egressgate.ledger.chain import RosterChain
from egressgate.shard.peer_messages import DiskUsage
from egressgate.shard.quorum import Quorum
from egressgate.shard.refused_chains import RefusedChains
from egressgate.shard.snapshot import Heads, Snapshot
from egressgate.storage.interfaces import Disk

DEFAULT_SITE_QUOTA_MIB = 32 * 1024  # Ten years of the largest plan.
# One site therefore leaves a ninth of the space that it could use to the others, however small the disk is.
MAX_STORED_TO_FREE_RATIO = 8
# Multiplies both bounds until a new roster is stored, because the mirror serves revoked keys until then.
PENDING_ROSTER_FACTOR = 2

logger = logging.getLogger(__name__)


class SiteQuota:
    def __init__(self, disk: Disk, quorum: Quorum, quota_mib: int) -> None:
        self._disk = disk
        self._quorum = quorum
        self._quota_mib = quota_mib
        # By key: the heads at the last refusal, and its reason.
        self._refusals: dict[str, tuple[Heads, str]] = {}
        self.refused_chains = RefusedChains(disk)

    def check_delivery(self, snapshot: Snapshot, chain: RosterChain, size_bytes: int) -> None:
        """Raise unless the site of `snapshot` may store `size_bytes` more. Its gate then retries."""
        has_new_roster = len(chain.notes) > len((snapshot.chain or chain).notes)
        factor = PENDING_ROSTER_FACTOR if has_new_roster else 1
        reason, stored_bytes = self._describe_excess(snapshot, factor), snapshot.count_stored_bytes()
        if not reason and stored_bytes > factor * MAX_STORED_TO_FREE_RATIO * (
            self._estimate_free_bytes() - size_bytes
        ):
            reason = (
                f"the shard's disk has too little free space for a site that stores {stored_bytes:,} bytes; "
                "the vendor must enlarge it"
            )
        if reason is not None:
            if self._refusals.get(snapshot.key) != (refusal := (snapshot.heads, reason)):
                self._refusals[snapshot.key] = refusal
                logger.warning("refusing the deliveries of %s: %s", snapshot.key, reason)
            if has_new_roster:
                self.refused_chains.add_chain(snapshot, chain)
            raise UnavailableError(QUOTA_REFUSAL_PREFIX + reason)

    def select_pending_chain(self, snapshot: Snapshot, chain: RosterChain) -> RosterChain:
        return self.refused_chains.select_chain(snapshot, chain)

    def find_refusal(self, snapshot: Snapshot) -> str | None:
        """Return why the leaves after `snapshot` are refused, if they are. They may include a withdrawal."""
        heads, reason = self._refusals.get(snapshot.key, (None, None))
        return reason if heads == snapshot.heads else self._describe_excess(snapshot)

    def count_refused_sites(self) -> int:
        """Count the sites whose mirror has not grown since this replica refused a delivery."""
        store = self._quorum.store
        return sum(heads == store.get_snapshot(key).heads for key, (heads, _) in self._refusals.items())

    def measure_disk(self) -> DiskUsage:
        self._quorum.log.require_loaded()
        return DiskUsage(self._disk.get_free_bytes(), self._quorum.log.size_bytes)

    def _estimate_free_bytes(self) -> int:
        """Return the space that each member of a majority has, once it has copied this replica's log.

        The majority has this replica, and the reachable peers with the most space. If every peer counted,
        one full disk would stop the shard.
        """
        own_usage, estimates = self.measure_disk(), []
        for peer in self._quorum.group.peers.values():
            if isinstance(usage := peer.disk_usage, DiskUsage):
                free_bytes = usage.free_bytes - max(0, own_usage.log_size_bytes - usage.log_size_bytes)
                estimates.append((peer not in self._quorum.silent_peers, free_bytes))
        if len(estimates) < (peer_count := self._quorum.group.majority - 1):
            raise UnavailableError("no majority of the shard's replicas has reported its free space")
        return min(
            [own_usage.free_bytes, *(each for _, each in sorted(estimates, reverse=True)[:peer_count])]
        )

    def _describe_excess(self, snapshot: Snapshot, factor: int = 1) -> str | None:
        if snapshot.count_stored_bytes() < factor * self._quota_mib * 2**20:
            return None
        return f"the site has used its {self._quota_mib:,} MiB; the vendor must raise site_quota_mib"
