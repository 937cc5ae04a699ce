"""Bounds the bytes that one site stores on a shard.

Only the replica that takes a delivery applies the bound. Stored records are always replayed and copied.
A leaf reserves the space of its payload files, so their chunks are never refused.
Rosters have their own request, to which no quota applies.
"""

import logging

from egressgate.api.shard import QUOTA_REFUSAL_PREFIX
from egressgate.errors import UnavailableError
from egressgate.shard.peer_messages import DiskUsage
from egressgate.shard.quorum import Quorum
from egressgate.shard.snapshot import Snapshot
from egressgate.storage.interfaces import Disk

DEFAULT_SITE_QUOTA_MIB = 32 * 1024  # Ten years of the largest plan.
# One site therefore leaves a ninth of the space that it could use to the others, however small the disk is.
MAX_STORED_TO_FREE_RATIO = 8

logger = logging.getLogger(__name__)


class SiteQuota:
    def __init__(self, disk: Disk, quorum: Quorum, quota_mib: int) -> None:
        self._disk = disk
        self._quorum = quorum
        self._quota_mib = quota_mib
        # By key: the stored bytes at the last refusal, and its reason.
        self._refusals: dict[str, tuple[int, str]] = {}

    def check_delivery(self, snapshot: Snapshot, size_bytes: int, file_size_bytes: int = 0) -> None:
        """Raise unless the site of `snapshot` may store leaves and files of these sizes."""
        reason, stored_bytes = self._describe_excess(snapshot), snapshot.count_stored_bytes()
        if not reason and stored_bytes + file_size_bytes > self._quota_mib * 2**20:
            reason = (
                f"payload files of {file_size_bytes:,} bytes would take the site past its "
                f"{self._quota_mib:,} MiB; the vendor must raise site_quota_mib"
            )
        if not reason and stored_bytes + file_size_bytes > MAX_STORED_TO_FREE_RATIO * (
            self._estimate_free_bytes() - size_bytes - file_size_bytes
        ):
            reason = (
                f"the shard's disk has too little free space for a site that stores {stored_bytes:,} bytes; "
                "the vendor must enlarge it"
            )
        if reason is not None:
            if self._refusals.get(snapshot.key) != (refusal := (stored_bytes, reason)):
                self._refusals[snapshot.key] = refusal
                logger.warning("refusing the deliveries of %s: %s", snapshot.key, reason)
            raise UnavailableError(QUOTA_REFUSAL_PREFIX + reason)

    def find_refusal(self, snapshot: Snapshot) -> str | None:
        """Return why the leaves after `snapshot` are refused, if they are. They may include a withdrawal."""
        stored_bytes, reason = self._refusals.get(snapshot.key, (None, None))
        return reason if stored_bytes == snapshot.count_stored_bytes() else self._describe_excess(snapshot)

    def count_refused_sites(self) -> int:
        """Count the sites whose mirror has not grown since this replica refused a delivery."""
        store = self._quorum.store
        return sum(
            stored_bytes == store.get_snapshot(key).count_stored_bytes()
            for key, (stored_bytes, _) in self._refusals.items()
        )

    def measure_disk(self) -> DiskUsage:
        self._quorum.log.require_loaded()
        store = self._quorum.store
        return DiskUsage(
            self._disk.get_free_bytes() - store.files.count_reserved_bytes(),
            self._quorum.log.size_bytes + store.totals.file_size_bytes,
        )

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

    def _describe_excess(self, snapshot: Snapshot) -> str | None:
        if snapshot.count_stored_bytes() < self._quota_mib * 2**20:
            return None
        return f"the site has used its {self._quota_mib:,} MiB; the vendor must raise site_quota_mib"
