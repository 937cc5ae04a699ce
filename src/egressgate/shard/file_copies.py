"""Copies the files that a peer has whole and that this replica lacks, because no forward has brought them."""

import asyncio
import contextlib
import weakref
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass

from egressgate.errors import EgressGateError, UnavailableError
from egressgate.ledger.payload_file import PayloadFile
from egressgate.node.peer_files import PeerFiles
from egressgate.node.waiting import ChangeSignal, Spawn
from egressgate.shard.copy_jobs import CopyJobs
from egressgate.shard.file_writes import FileWrites
from egressgate.shard.object_exchange import ObjectExchanger
from egressgate.shard.payload_stores import Position
from egressgate.shard.peer_messages import WORKERS_FEATURE, ForwardsReply, ForwardsRequest
from egressgate.shard.peers import Peer
from egressgate.shard.pending_forwards import PendingForwards
from egressgate.shard.quorum import Quorum
from egressgate.shard.quota import SiteQuota
from egressgate.shard.segments import LoggedFile
from egressgate.shard.timing import COPY_WAIT_SECONDS, RANGE_TIMEOUT_SECONDS

MAX_CONCURRENT_FILE_COUNT = 16


class FileChanges(ChangeSignal):
    """Signals, for one key, each stored file, each peer's report of its files, and the end of each copy."""

    change_count = 0

    def record_change(self) -> None:
        self.change_count += 1
        self.notify_waiters()


@dataclass(slots=True)
class _Copy:
    ends: dict[str, int]  # By origin: the source's complete size.
    progress_time: float  # Of its start, or of the last report that a forward is bringing one of its files.


class FileCopier:
    """A failure of a task that `spawn` starts must stop the replica."""

    def __init__(
        self, quorum: Quorum, quota: SiteQuota, forwards: PendingForwards, peer_files: PeerFiles, spawn: Spawn
    ) -> None:
        self.copies: dict[str, dict[Peer, _Copy]] = {}  # By key and source.
        self.started_count = 0
        self.refused_count = 0  # Of those, the ones that ended at a file for which this replica has no space.
        self.writes = FileWrites(quorum.store, quorum.log, self.record_arrival)
        self.jobs = CopyJobs(self.writes)
        marker = quorum.store.files.stores.marker
        self.objects = (
            ObjectExchanger(quorum, marker, self.writes, self.record_arrival, spawn) if marker else None
        )
        self._quorum = quorum
        self._store = quorum.store
        self._quota = quota
        self._forwards = forwards
        self._peer_files = peer_files
        self._spawn = spawn
        self._changes: weakref.WeakValueDictionary[str, FileChanges] = weakref.WeakValueDictionary()
        self._slots = _PrioritySlots(MAX_CONCURRENT_FILE_COUNT)
        self._request_times: dict[str, float] = {}  # By the key of a copy: when a receipt last waited for it.

    def open_changes(self, key: str) -> FileChanges:
        """The signal lasts as long as a caller keeps it."""
        return self._changes.setdefault(key, FileChanges())

    def list_worker_member_ids(self) -> tuple[int, ...]:
        """Return the peers that have workers and are not silent. Any other gets a file by copying it."""
        return tuple(
            peer.member_id
            for peer in self._quorum.group.peers.values()
            if _has_workers(peer) and peer not in self._quorum.silent_peers
        )

    def record_arrival(self, key: str, position: Position) -> None:
        self._store.files.record_arrival(key, *position)
        self._quorum.log.record_activity()
        self._record_change(key)

    def start_copy(self, peer: Peer, key: str, ends: dict[str, int], *, is_for_receipt: bool) -> None:
        """Copy the missing files below `ends`, which is by origin. A silent source is replaced."""
        now = asyncio.get_running_loop().time()
        if peer not in self.copies.get(key, ()) and not self.has_advancing_copy(key):
            copy = self.copies.setdefault(key, {})[peer] = _Copy(ends, now)
            self.started_count += 1
            self._spawn(self._run_copy(peer, key, copy))
        if is_for_receipt:
            self._request_times[key] = now

    def has_advancing_copy(self, key: str) -> bool:
        """Neither a receipt nor another source waits for a copy whose source sends nothing."""
        return any(self._is_advancing(peer, copy) for peer, copy in self.copies.get(key, {}).items())

    async def wait_for_file(self, key: str, origin: str, position: Position) -> None:
        """Return once no copy is bringing the leaf's files, or raise. Its gate would send them again."""

        def is_arriving() -> bool:
            return self._quorum.log.is_loaded and any(
                position[1] < copy.ends.get(origin, 0)
                and self._is_advancing(peer, copy)
                and self._store.files.find_missing_row(key, position) is not None
                for peer, copy in self.copies.get(key, {}).items()
            )

        if not await self.open_changes(key).wait_until(lambda: not is_arriving(), COPY_WAIT_SECONDS):
            raise UnavailableError(f"the files of entry {position[1]} are being copied from a peer")

    async def copy_in_workers(
        self, peer: Peer, key: str, position: Position, file: PayloadFile, *, is_staged: bool
    ) -> None:
        """Copy what the workers can of a file that `peer` has whole. The caller has checked for space."""
        uses_workers = self.jobs.has_workers and _has_workers(peer)
        if uses_workers and (grant := await self.writes.grant_write(key, position, file)):
            missing = await self.writes.list_missing_chunks(key, position, file)
            await self.jobs.copy_chunks(grant, peer.member_id, missing, is_staged=is_staged)

    def _is_advancing(self, peer: Peer, copy: _Copy) -> bool:
        progress_time = max(copy.progress_time, self.jobs.reply_times[peer.member_id])
        return peer not in self._quorum.silent_peers and (
            asyncio.get_running_loop().time() < progress_time + COPY_WAIT_SECONDS
            or not self._peer_files.is_member_silent(peer.member_id)
        )

    async def _run_copy(self, peer: Peer, key: str, copy: _Copy) -> None:
        """After a failure, the next exchange starts another copy."""
        changes = self.open_changes(key)
        with contextlib.suppress(EgressGateError):
            # A forward ends within its timeout, and an upload that adds no chunk expires.
            while files := self._list_missing_files(key, copy):
                self._require_space(key, files[0][0])
                forwarded = await self._fetch_forwarded_positions(peer, key)
                for position, file in self._list_missing_files(key, copy):
                    if position not in forwarded:
                        await self._copy_file(peer, key, position, file)
                if forwarded.isdisjoint(position for position, _ in self._list_missing_files(key, copy)):
                    break
                copy.progress_time, count = asyncio.get_running_loop().time(), changes.change_count
                await changes.wait_until(lambda: changes.change_count != count, COPY_WAIT_SECONDS / 2)  # noqa: B023
        del self.copies[key][peer]
        if not self.copies[key]:
            del self.copies[key]
            self._request_times.pop(key, None)
        changes.record_change()

    def _list_missing_files(self, key: str, copy: _Copy) -> list[tuple[Position, PayloadFile]]:
        self._quorum.log.require_loaded()
        return [
            ((mirror.generation, row.leaf_index), file)
            for mirror in filter(None, map(self._store.find_mirror, copy.ends))
            for row in self._store.files.list_missing_rows(key, mirror.generation)
            if row.leaf_index < copy.ends[mirror.origin]
            for file in row.files
        ]

    async def _fetch_forwarded_positions(self, source: Peer, key: str) -> set[Position]:
        """Return the leaves of which a gate, or a peer that need not be `source`, is sending a range.

        Nothing could be copied before `source` answers, and its time shows how slow the links are. Another
        peer may be dead, so it gets only twice that time, and half of `COPY_WAIT_SECONDS`.
        """
        positions, loop = set(self._forwards.list_uploads(key)), asyncio.get_running_loop()

        async def ask_peer(peer: Peer) -> None:
            with contextlib.suppress(UnavailableError):
                reply: ForwardsReply = await peer.call(ForwardsRequest(key))
                positions.update(reply.positions)
            if peer is source and not timeout.expired():
                timeout.reschedule(loop.time() + 2 * (loop.time() - start_time) + COPY_WAIT_SECONDS / 2)

        peers = [self._quorum.group.peers[member_id] for member_id in self.list_worker_member_ids()]
        start_time = loop.time()
        with contextlib.suppress(TimeoutError):
            timeout_seconds = RANGE_TIMEOUT_SECONDS if source in peers else COPY_WAIT_SECONDS / 2
            async with asyncio.timeout(timeout_seconds) as timeout:
                await asyncio.gather(*map(ask_peer, peers))
        return positions

    async def _copy_file(self, peer: Peer, key: str, position: Position, file: PayloadFile) -> None:
        # A gate asks until it has its receipt, so the latest request is of a receipt that still waits.
        async with self._slots.acquire_slot(lambda: self._request_times.get(key, 0.0)):
            if not self.writes.is_file_awaited(key, position, file):
                return
            if self.objects and not await self.objects.exchange_with_peer(
                peer, LoggedFile(key, *position, file)
            ):
                self.record_arrival(key, position)
                return
            self._require_space(key, position)
            self._quota.reserve_copy(key, position)
            store = self._store.files.open_store(key)
            await self.copy_in_workers(peer, key, position, file, is_staged=False)
            # The state processes copy from 0.6.0, over a slow link, and from a source that has lost a chunk.
            if not store.has_file(file):
                await self._peer_files.fetch_file(store, file, [peer.member_id])
        self.record_arrival(key, position)

    def _require_space(self, key: str, position: Position) -> None:
        if not self._quota.has_copy_space(key, position):
            self.refused_count += 1
            raise UnavailableError(f"the disk has no space for the payload files of entry {position[1]}")

    def _record_change(self, key: str) -> None:
        if (changes := self._changes.get(key)) is not None:
            changes.record_change()


class _PrioritySlots:
    """A semaphore whose next holder is the waiter with the highest present priority, or else the oldest."""

    def __init__(self, slot_count: int) -> None:
        self._free_count = slot_count
        self._waiters: dict[asyncio.Future[None], Callable[[], float]] = {}

    @contextlib.asynccontextmanager
    async def acquire_slot(self, get_priority: Callable[[], float]) -> AsyncIterator[None]:
        future: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._waiters[future] = get_priority
        try:
            self._assign_slots()
            await future
            yield
        finally:
            self._free_count += self._waiters.pop(future, None) is None
            self._assign_slots()

    def _assign_slots(self) -> None:
        while self._free_count and self._waiters:
            future = max(self._waiters, key=lambda waiter: self._waiters[waiter]())
            del self._waiters[future]
            self._free_count -= 1
            if not future.cancelled():  # Otherwise its task returns the slot.
                future.set_result(None)


def _has_workers(peer: Peer) -> bool:
    return WORKERS_FEATURE in (peer.feature_names or ())
