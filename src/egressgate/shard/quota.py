"""Bounds the bytes that one site, and all sites together, store on a shard.

Leaves are judged by what the site has stored, so none waits for a missing payload file. A file is judged
before its first chunk, with the site's leaves and earlier files, and must leave space for all leaves.
A replica that copies from a peer only protects its own disk, with half the margin.
Rosters have their own request, to which no quota applies.
"""

import logging
from typing import NoReturn

from egressgate.api.shard import QUOTA_REFUSAL_PREFIX
from egressgate.errors import UnavailableError
from egressgate.shard.payload_stores import Position
from egressgate.shard.peer_messages import DiskUsage
from egressgate.shard.quorum import Quorum
from egressgate.shard.snapshot import Snapshot
from egressgate.storage.interfaces import Disk

DEFAULT_SITE_QUOTA_MIB = 32 * 1024  # Ten years of the largest plan.
# One site therefore leaves a ninth of the space that it could use to the others, however small the disk is.
MAX_STORED_TO_FREE_RATIO = 8
MAX_COPIED_TO_FREE_RATIO = 2 * MAX_STORED_TO_FREE_RATIO
_MAX_COPY_COUNT = 16  # Of a chunk in an object store. Each of five replicas may admit three at the same time.
_BEFORE_FIRST_POSITION: Position = (0, -1)

logger = logging.getLogger(__name__)


def is_within_share(site_bytes: int, site_count: int, total_bytes: int, free_bytes: int) -> bool:
    """Return whether a site may grow to `site_bytes` once the disk's last ninth is in use.

    In the last 17th, each site takes at most 1 / (1 + `site_count`) of what is free. All sites together
    therefore leave over a third of it to the model log, and to those that store less.
    """
    is_scarce = total_bytes > 2 * MAX_STORED_TO_FREE_RATIO * free_bytes
    return site_count * site_bytes <= (free_bytes if is_scarce else total_bytes)


class SiteQuota:
    def __init__(self, disk: Disk, quorum: Quorum, quota_mib: int) -> None:
        self._disk = disk
        self._quorum = quorum
        self._quota_mib = quota_mib
        # By key: the stored bytes at the last refusal, and its reason.
        self._refusals: dict[str, tuple[int, str]] = {}
        self._file_refusals: dict[str, tuple[Position, str]] = {}  # By key: the last one.

    def check_delivery(self, snapshot: Snapshot, size_bytes: int) -> None:
        """Raise unless the site of `snapshot` may deliver leaves of `size_bytes`."""
        reason, stored_bytes = self._describe_excess(snapshot), snapshot.count_stored_bytes()
        if not reason:
            free_bytes = self._estimate_free_bytes() - size_bytes
            if stored_bytes > MAX_STORED_TO_FREE_RATIO * free_bytes or not self._has_share(
                snapshot.key, stored_bytes + size_bytes, self._quorum.log.size_bytes + size_bytes, free_bytes
            ):
                reason = _describe_full_disk(stored_bytes)
        if reason is not None:
            self._refuse_leaves(snapshot, reason)

    def check_copy(self, snapshot: Snapshot, size_bytes: int) -> None:
        """Raise unless this replica has space for a peer's leaves. Otherwise it stays behind on that site."""
        stored_bytes = snapshot.count_stored_bytes()
        if stored_bytes > MAX_COPIED_TO_FREE_RATIO * (self._disk.get_free_bytes() - size_bytes):
            self._refuse_leaves(snapshot, _describe_full_disk(stored_bytes))

    def reserve_upload(self, key: str, position: Position) -> None:
        """Reserve the space for the missing files of a leaf, or raise."""
        if (reason := self.find_file_refusal(key, position)) is not None:
            if self._file_refusals.get(key) != (position, reason):
                self._file_refusals[key] = (position, reason)
                logger.warning("refusing the payload files of %s: %s", key, reason)
            raise UnavailableError(QUOTA_REFUSAL_PREFIX + reason)
        self._file_refusals.pop(key, None)
        if not (files := self._quorum.store.files).has_object_store:
            files.add_reservation(key, position)

    async def load_repeated_bytes(self, key: str, position: Position) -> None:
        """With an object store. Only a site near its quota is worth the reading of its manifests."""
        if _MAX_COPY_COUNT * self._count_site_bytes(key, position) > self._quota_mib * 2**20:
            await self._quorum.store.files.open_objects(key).read_manifests_once()
            self._quorum.log.require_loaded()

    def reserve_copy(self, key: str, position: Position) -> None:
        """Like `reserve_upload`, for the files that a peer has accepted."""
        self._quorum.log.require_loaded()
        if size_bytes := self._count_unreserved_bytes(key, position):
            if not self.has_copy_space(key, position):
                raise UnavailableError(f"the disk has no space for payload files of {size_bytes:,} bytes")
            self._quorum.store.files.add_reservation(key, position)

    def has_copy_space(self, key: str, position: Position) -> bool:
        if (
            self._quorum.store.files.has_object_store
        ):  # A file that must pass the disk is checked at its write.
            return True
        size_bytes = self._count_unreserved_bytes(key, position)
        free_bytes = self._disk.get_free_bytes() - size_bytes
        return not size_bytes or self._has_margin(key, position, free_bytes, MAX_COPIED_TO_FREE_RATIO)

    def find_file_refusal(self, key: str, position: Position) -> str | None:
        """Return why an upload of the files of a leaf is refused, if it is."""
        if not (size_bytes := self._count_unreserved_bytes(key, position)):
            return None
        site_bytes = self._count_site_bytes(key, position)
        if site_bytes > self._quota_mib * 2**20:
            return (
                f"the payload file of entry {position[1]} would take the site past its "
                f"{self._quota_mib:,} MiB; the vendor must raise site_quota_mib"
            )
        if (files := self._quorum.store.files).has_object_store:
            return None
        free_bytes = self._estimate_free_bytes() - size_bytes
        if not self._has_margin(key, position, free_bytes, MAX_STORED_TO_FREE_RATIO):
            return _describe_full_disk(site_bytes)
        total_bytes = self._quorum.log.size_bytes + files.sum_charged_bytes()
        # Reservations are part of `total_bytes`, so this bound spares a burst the sums below.
        if not site_bytes or total_bytes <= MAX_STORED_TO_FREE_RATIO * (free_bytes - total_bytes):
            return None
        reserved_bytes = files.count_reserved_bytes()
        total_bytes += reserved_bytes + size_bytes - files.sum_missing_bytes()
        has_share = self._has_share(key, site_bytes, total_bytes, free_bytes - reserved_bytes)
        return None if has_share else _describe_full_disk(site_bytes)

    def find_refusal(self, snapshot: Snapshot) -> str | None:
        """Return why the leaves after `snapshot` are refused, if they are. They may include a withdrawal."""
        stored_bytes, reason = self._refusals.get(snapshot.key, (None, None))
        return reason if stored_bytes == snapshot.count_stored_bytes() else self._describe_excess(snapshot)

    def count_refused_sites(self) -> int:
        """Count the sites of which this replica still lacks the leaves or the file that it refused."""
        store = self._quorum.store
        keys = {
            key
            for key, (stored_bytes, _) in self._refusals.items()
            if stored_bytes == store.get_snapshot(key).count_stored_bytes()
        }
        for key in self._file_refusals.keys() - store.files.list_incomplete_keys():
            del self._file_refusals[key]
        return len(keys.union(self._file_refusals))

    def measure_disk(self) -> DiskUsage:
        self._quorum.log.require_loaded()
        return DiskUsage(self._disk.get_free_bytes(), self._quorum.log.size_bytes)

    def _refuse_leaves(self, snapshot: Snapshot, reason: str) -> NoReturn:
        if self._refusals.get(snapshot.key) != (refusal := (snapshot.count_stored_bytes(), reason)):
            self._refusals[snapshot.key] = refusal
            logger.warning("refusing the deliveries of %s: %s", snapshot.key, reason)
        raise UnavailableError(QUOTA_REFUSAL_PREFIX + reason)

    def _count_unreserved_bytes(self, key: str, position: Position) -> int:
        row = (files := self._quorum.store.files).find_missing_row(key, position)
        return 0 if row is None or files.is_reserved(key, position) else row.size_bytes

    def _count_site_bytes(self, key: str, position: Position) -> int:
        """Return what a site stores once the files up to `position` have arrived, or 0 for the model log."""
        snapshot = (store := self._quorum.store).get_snapshot(key)
        if not snapshot.list_site_mirrors():
            return 0
        repeated_bytes = (
            store.files.open_objects(key).count_repeated_bytes() if store.files.has_object_store else 0
        )
        return snapshot.count_stored_bytes() + store.files.count_charged_bytes(key, position) + repeated_bytes

    def _has_margin(self, key: str, position: Position, free_bytes: int, ratio: int) -> bool:
        """The log counts twice, so that `check_delivery` and `check_copy` still admit every site's leaves."""
        used_bytes = self._count_site_bytes(key, position) + 2 * self._quorum.log.size_bytes
        return used_bytes <= ratio * (free_bytes - self._quorum.store.files.count_reserved_bytes())

    def _has_share(self, key: str, site_bytes: int, total_bytes: int, free_bytes: int) -> bool:
        if total_bytes <= MAX_STORED_TO_FREE_RATIO * free_bytes:
            return True
        keys = {each.key for each in self._quorum.store.list_changed_snapshots(0) if each.list_site_mirrors()}
        return is_within_share(site_bytes, len(keys | {key}), total_bytes, free_bytes)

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
        file_bytes = self._quorum.store.files.count_charged_bytes(snapshot.key, _BEFORE_FIRST_POSITION)
        if snapshot.count_stored_bytes() + file_bytes < self._quota_mib * 2**20:
            return None
        return f"the site has used its {self._quota_mib:,} MiB; the vendor must raise site_quota_mib"


def _describe_full_disk(stored_bytes: int) -> str:
    return (
        f"the shard's disk has too little free space for a site that stores {stored_bytes:,} bytes; "
        "the vendor must enlarge it"
    )
