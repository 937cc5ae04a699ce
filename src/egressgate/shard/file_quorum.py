"""Finds the prefix of each mirror whose files a verified majority holds, and copies files to extend it.

A replica's *complete size* is the index of the first leaf of which it lacks a needed file. Replicas exchange
those sizes, and each copies the files below a larger one. A record of a loss or an erasure raises a size,
so a size counts towards a majority only once its replica has synced the site's records.
"""

import asyncio
import contextlib
from collections.abc import Callable
from typing import NamedTuple

from egressgate.errors import EgressGateError, UnavailableError
from egressgate.node.peer_files import PeerFiles
from egressgate.node.waiting import ChangeSignal, Spawn, open_task_scope
from egressgate.shard.file_forwarding import ChunkForwarder
from egressgate.shard.mirror_files import Position
from egressgate.shard.peer_messages import FilesAnswer, FilesOffer, Refusal
from egressgate.shard.peers import Peer
from egressgate.shard.quorum import CONFIRM_TIMEOUT_SECONDS, Quorum
from egressgate.shard.quota import SiteQuota
from egressgate.shard.repair import MAX_CONCURRENT_EXCHANGE_COUNT
from egressgate.shard.snapshot import ERASURE_KEY_PREFIX, Heads, Snapshot
from egressgate.transport.timing import MIN_OVERDUE_SECONDS

# A peer delays its answer this long for a copy, so that a receipt usually needs one exchange.
COPY_WAIT_SECONDS = CONFIRM_TIMEOUT_SECONDS / 2

Sizes = tuple[int, ...]  # One for each mirror of a snapshot.


class CompleteSizes(NamedTuple):
    majority: int  # A receipt may cover this many leaves.
    largest: int  # Of any member that answered. A file below it needs no upload, unless it is stalled.
    is_stalled: bool = False  # A file below `largest` has waited for its copies for `COPY_WAIT_SECONDS`.


class _Report(NamedTuple):
    answer: FilesAnswer
    restart_count: int  # The peer's, from before the offer.


class FileQuorum:
    """A failure of a task that `spawn` starts must stop the replica."""

    def __init__(
        self,
        quorum: Quorum,
        quota: SiteQuota,
        peer_files: PeerFiles,
        forwarder: ChunkForwarder,
        is_verified: Callable[[str], bool],
        spawn: Spawn,
    ) -> None:
        self.changes = ChangeSignal()  # Signals each stored file, each answer and the end of each copy.
        self.copy_sources: dict[str, dict[Peer, float]] = {}  # By key: the start time of each running copy.
        self.started_copy_count = 0
        self.refused_copy_count = (
            0  # Of those, the ones that ended at a file for which this replica has no space.
        )
        self.forwarder = forwarder
        self.has_copy_space = quota.has_copy_space
        self._quorum = quorum
        self._store = quorum.store
        self._quota = quota
        self._peer_files = peer_files
        self._is_verified = is_verified
        self._spawn = spawn
        self._copy_slots = asyncio.Semaphore(MAX_CONCURRENT_EXCHANGE_COUNT)
        self._change_count = 0
        # By key and generation: a complete size that only a minority has, and when that was first seen.
        self._minority_sizes: dict[tuple[str, int], tuple[int, float]] = {}

    async def confirm_sizes(
        self, snapshot: Snapshot, *, needs_largest: bool = False
    ) -> dict[str, CompleteSizes]:
        """Return the sizes of each mirror of the confirmed `snapshot`, by origin.

        With `needs_largest`, also wait for the other responsive peers if a majority lacks some file.
        """
        mirrors, quorum = snapshot.mirrors, self._quorum
        heads = snapshot.heads[: len(mirrors)]
        if not any(mirror.file_leaf_count for mirror in mirrors):
            return {head.origin: CompleteSizes(head.size, head.size) for head in heads}
        reports: dict[Peer, _Report | None] = {}  # None after a failure.

        async def collect_report(peer: Peer) -> None:
            restart_count, answer = peer.restart_count, await self.exchange_sizes(peer, snapshot)
            reports[peer] = _Report(answer, restart_count) if answer else None
            self._record_change()

        async def signal_own_sync() -> None:
            await quorum.log.wait_until_synced()
            self._record_change()

        rebuild_count, loop = quorum.log.derived.rebuild_count, asyncio.get_running_loop()
        incarnation, deadline = quorum.get_incarnation(), loop.time() + CONFIRM_TIMEOUT_SECONDS
        with open_task_scope() as spawn:
            for peer in quorum.group.peers.values():
                spawn(collect_report(peer))
            while True:
                await self._wait_for_change(deadline)
                if (rebuild_count, incarnation) != (
                    quorum.log.derived.rebuild_count,
                    quorum.get_incarnation(),
                ):
                    raise UnavailableError("this replica has rebuilt its state during the request")
                sizes, is_final = self._evaluate_reports(snapshot.key, heads, reports)
                if needs_largest and sizes and any(sizes[head.origin].largest < head.size for head in heads):
                    is_final &= not quorum.group.peers.values() - reports.keys() - quorum.silent_peers
                if is_final or loop.time() >= deadline:
                    break
                if not self._is_synced(snapshot.key):
                    spawn(signal_own_sync())
        if sizes is None:
            raise UnavailableError("no majority of the shard's verified replicas has reported its files")
        for mirror in mirrors:
            (majority, largest, _), log = sizes[mirror.origin], (snapshot.key, mirror.generation)
            if majority >= self._minority_sizes.get(log, (0, 0.0))[0]:
                self._minority_sizes.pop(log, None)
            if majority < largest:
                _, start_time = self._minority_sizes.setdefault(log, (largest, loop.time()))
                sizes[mirror.origin] = CompleteSizes(
                    majority, largest, loop.time() >= start_time + COPY_WAIT_SECONDS
                )
        return sizes

    async def require_copies(self, snapshot: Snapshot, generation: int, leaf_index: int) -> None:
        """Refuse chunks that this replica has, unless a majority does. The gate then turns to another."""
        if self._store.files.find_missing_row(snapshot.key, (generation, leaf_index)) is not None:
            return  # Another file of the leaf is still to come.
        origin = next(mirror.origin for mirror in snapshot.mirrors if mirror.generation == generation)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(COPY_WAIT_SECONDS / 2):
                if (await self.confirm_sizes(snapshot))[origin].majority > leaf_index:
                    return
        raise UnavailableError(
            f"this replica has the files of entry {leaf_index}, but its peers have not copied them"
        )

    def list_needed_indexes(self, key: str, generation: int, sizes: CompleteSizes) -> list[int]:
        """Return the leaves whose files the gate should upload, in log order."""
        indexes = [row.leaf_index for row in self._store.files.list_missing_rows(key, generation)]
        if sizes.is_stalled:
            return [sizes.majority, *(index for index in indexes if index > sizes.majority)]
        return [index for index in indexes if index >= sizes.largest]

    async def exchange_sizes(self, peer: Peer, snapshot: Snapshot) -> FilesAnswer | None:
        """Start the copies in both directions. The caller has a timeout."""
        key, heads = snapshot.key, snapshot.heads[: len(snapshot.mirrors)]
        await self.forwarder.wait_for_peer(peer, key, COPY_WAIT_SECONDS)
        try:
            answer: FilesAnswer = await peer.call(FilesOffer(key, heads, self.compute_own_sizes(key, heads)))
            self._start_copy(peer, key, heads, answer.complete_sizes)
        except EgressGateError:
            return None
        return answer

    def answer_offer(self, peer: Peer, call_id: int, offer: FilesOffer) -> FilesAnswer | None:
        """Return the answer, unless it is sent after a copy or a sync."""
        is_copying = self._start_copy(peer, offer.key, offer.heads, offer.complete_sizes)
        if not is_copying and self._is_synced(offer.key):
            return self._build_answer(offer)
        self._spawn(self._send_delayed_answer(peer, call_id, offer, is_copying))
        return None

    def compute_own_sizes(self, key: str, heads: Heads) -> Sizes:
        """Return this replica's complete size for each of `heads`, or 0 if it lacks that tree."""
        self._quorum.log.require_loaded()
        store, sizes = self._store, []
        for head in heads:
            mirror = store.find_mirror(head.origin)
            if (
                mirror
                and head.size <= mirror.ledger.size
                and head.root == store.segments.compute_root(mirror, head.size)
            ):
                rows = store.files.list_missing_rows(key, mirror.generation)
                sizes.append(min(head.size, rows[0].leaf_index) if rows else head.size)
            else:
                sizes.append(0)
        return tuple(sizes)

    def record_arrival(self, key: str, generation: int, leaf_index: int) -> None:
        self._store.files.record_arrival(key, generation, leaf_index)
        self._quorum.log.record_activity()
        self._record_change()

    def _evaluate_reports(
        self, key: str, heads: Heads, reports: dict[Peer, _Report | None]
    ) -> tuple[dict[str, CompleteSizes] | None, bool]:
        """Return the sizes, if a majority has reported, and whether further waiting cannot raise them."""
        group, own_sizes = self._quorum.group, self.compute_own_sizes(key, heads)
        is_synced = self._is_synced(key)
        votes = [own_sizes] if self._is_verified(key) and is_synced else []
        peer_votes = [
            report.answer.complete_sizes
            for peer, report in reports.items()
            if report and report.answer.is_verified and report.restart_count == peer.restart_count
        ]
        # A member that lacks one of the trees says nothing about the files that a majority holds.
        votes = [sizes for sizes in votes + peer_votes if all(sizes)]
        pending_peers = group.peers.values() - reports.keys()
        if len(votes) < group.majority:
            return None, is_synced and not pending_peers
        reported = [own_sizes, *(report.answer.complete_sizes for report in reports.values() if report)]
        majority_sizes, largest_sizes = select_sizes(votes, group.majority), select_sizes(reported, 1)
        pending_count = len(pending_peers - self._quorum.silent_peers)
        best_votes = [
            largest_sizes if self._has_advancing_copy(key) else own_sizes,
            *peer_votes,
            *[tuple(head.size for head in heads)] * pending_count,
        ]
        sizes = dict(
            zip(
                (head.origin for head in heads),
                map(CompleteSizes, majority_sizes, largest_sizes),
                strict=True,
            )
        )
        return sizes, select_sizes(best_votes, group.majority) == majority_sizes

    def _is_synced(self, key: str) -> bool:
        snapshots = map(self._store.get_snapshot, (key, ERASURE_KEY_PREFIX + key))
        return all(each.record_index <= self._quorum.log.synced_index for each in snapshots)

    def _build_answer(self, offer: FilesOffer) -> FilesAnswer:
        return FilesAnswer(self.compute_own_sizes(offer.key, offer.heads), self._is_verified(offer.key))

    async def _send_delayed_answer(
        self, peer: Peer, call_id: int, offer: FilesOffer, is_copying: bool
    ) -> None:
        if is_copying:
            await self.changes.wait_until(lambda: not self._has_advancing_copy(offer.key), COPY_WAIT_SECONDS)
        try:
            answer = self._build_answer(offer)
            if not self._is_synced(offer.key):
                await self._quorum.log.wait_until_synced()
            peer.send_message(call_id, answer)
        except EgressGateError as error:
            peer.send_message(call_id, Refusal(str(error)))

    def _start_copy(self, peer: Peer, key: str, heads: Heads, peer_sizes: Sizes) -> bool:
        """Return whether `peer` has a file that this replica lacks. A silent source is replaced."""
        # No gate uploads a file that one replica reports, so that report must not wait for a scrub.
        self._quorum.log.require_loaded()
        for head, peer_size in zip(heads, peer_sizes, strict=False):
            if 0 < peer_size < head.size and (mirror := self._store.find_mirror(head.origin)):
                self._store.files.recheck_leaf(key, mirror, peer_size)
        sizes = zip(heads, self.compute_own_sizes(key, heads), peer_sizes, strict=False)
        ends = {head.origin: peer_size for head, own_size, peer_size in sizes if 0 < own_size < peer_size}
        if ends and peer not in self.copy_sources.get(key, ()) and not self._has_advancing_copy(key):
            self.copy_sources.setdefault(key, {})[peer] = asyncio.get_running_loop().time()
            self.started_copy_count += 1
            self._spawn(self._copy_files(peer, key, ends))
        return bool(ends)

    def _has_advancing_copy(self, key: str) -> bool:
        """Neither a receipt nor another source waits for a copy whose source sends nothing."""
        return any(
            peer not in self._quorum.silent_peers
            and (
                asyncio.get_running_loop().time() < start_time + COPY_WAIT_SECONDS
                or not self._peer_files.is_member_silent(peer.member_id)
            )
            for peer, start_time in self.copy_sources.get(key, {}).items()
        )

    async def _copy_files(self, peer: Peer, key: str, ends: dict[str, int]) -> None:
        """Copy the missing files below `ends`, which is by origin. The next exchange retries."""
        files = self._store.files
        with contextlib.suppress(EgressGateError):
            for mirror in filter(None, map(self._store.find_mirror, ends)):
                self._quorum.log.require_loaded()
                for row in files.list_missing_rows(key, mirror.generation):
                    for file in row.files if row.leaf_index < ends[mirror.origin] else ():
                        async with self._copy_slots:
                            self._reserve_copy(key, (mirror.generation, row.leaf_index))
                            await self._peer_files.fetch_file(files.open_store(key), file, [peer.member_id])
                        self.record_arrival(key, mirror.generation, row.leaf_index)
        del self.copy_sources[key][peer]
        if not self.copy_sources[key]:
            del self.copy_sources[key]
        self._record_change()

    def _reserve_copy(self, key: str, position: Position) -> None:
        try:
            self._quota.reserve_copy(key, position)
        except UnavailableError:
            self.refused_copy_count += 1
            raise

    def _record_change(self) -> None:
        self._change_count += 1
        self.changes.notify_waiters()

    async def _wait_for_change(self, deadline: float) -> None:
        count, timeout_seconds = self._change_count, deadline - asyncio.get_running_loop().time()
        # A copy's stall is no change, so the reports are also evaluated at intervals.
        await self.changes.wait_until(
            lambda: self._change_count != count, min(timeout_seconds, MIN_OVERDUE_SECONDS)
        )


def select_sizes(votes: list[Sizes], member_count: int) -> Sizes:
    """Return, for each mirror, the largest size that `member_count` of the `votes` have reached."""
    return tuple(sorted(sizes)[-member_count] for sizes in zip(*votes, strict=True))
