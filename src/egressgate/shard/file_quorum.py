"""Finds the prefix of each mirror whose files a verified majority holds, and starts copies to extend it.

A replica's *complete size* is the index of the first leaf of which it lacks a needed file. Replicas exchange
those sizes, and each copies the files below a larger one. A record of a loss or an erasure raises a size,
so a size counts towards a majority only once its replica has synced the site's records.

A mirror's *delivered size* is the largest that a majority is known to have reached. A later receipt promises
nothing new about those files, so a replica that returns counts for later ones before it has copied them, as
long as one verified replica has them all. Replicas exchange delivered sizes, and forget them at a restart.
"""

import asyncio
import contextlib
import operator
from collections.abc import Callable
from typing import NamedTuple

from egressgate.errors import EgressGateError, UnavailableError
from egressgate.node.waiting import Spawn, open_task_scope
from egressgate.shard.file_copies import FileChanges, FileCopier
from egressgate.shard.peer_messages import (
    DELIVERED_FEATURE,
    DeliveredFilesAnswer,
    DeliveredFilesOffer,
    FilesAnswer,
    FilesOffer,
    Refusal,
)
from egressgate.shard.peers import Peer
from egressgate.shard.pending_forwards import PendingForwards
from egressgate.shard.quorum import CONFIRM_TIMEOUT_SECONDS, Quorum
from egressgate.shard.segments import Mirror
from egressgate.shard.snapshot import ERASURE_KEY_PREFIX, Heads, Snapshot, SnapshotHead
from egressgate.shard.timing import COPY_WAIT_SECONDS
from egressgate.transport.timing import MIN_OVERDUE_SECONDS

Sizes = tuple[int, ...]  # One for each mirror of a snapshot.


class CompleteSizes(NamedTuple):
    majority: int  # A receipt may cover this many leaves.
    largest: int  # Of any member that answered. A file below it needs no upload, unless it is stalled.
    is_stalled: bool = False  # A file below `largest` has waited for its copies for `COPY_WAIT_SECONDS`.


class _Report(NamedTuple):
    answer: FilesAnswer
    restart_count: int  # The peer's, from before the offer.


class _Vote(NamedTuple):
    complete_sizes: Sizes
    counted_sizes: Sizes  # As if the member had the files below the delivered sizes.


class FileQuorum:
    """A failure of a task that `spawn` starts must stop the replica."""

    def __init__(
        self,
        quorum: Quorum,
        copier: FileCopier,
        forwards: PendingForwards,
        is_verified: Callable[[str], bool],
        spawn: Spawn,
    ) -> None:
        self._quorum = quorum
        self._store = quorum.store
        self._copier = copier
        self._forwards = forwards
        self._is_verified = is_verified
        self._spawn = spawn
        # By key and generation: a complete size that only a minority has, and when that was first seen.
        self._minority_sizes: dict[tuple[str, int], tuple[int, float]] = {}
        # By origin and log ID. A mirror that replaces a dropped branch has another ID.
        self._delivered_sizes: dict[tuple[str, int], int] = {}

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
        changes = self._copier.open_changes(snapshot.key)

        async def collect_report(peer: Peer) -> None:
            restart_count = peer.restart_count
            answer = await self.exchange_sizes(peer, snapshot, is_for_receipt=True)
            reports[peer] = _Report(answer, restart_count) if answer else None
            changes.record_change()

        async def signal_own_sync() -> None:
            await quorum.log.wait_until_synced()
            changes.record_change()

        rebuild_count, loop = quorum.log.derived.rebuild_count, asyncio.get_running_loop()
        incarnation, deadline = quorum.get_incarnation(), loop.time() + CONFIRM_TIMEOUT_SECONDS
        with open_task_scope() as spawn:
            for peer in quorum.group.peers.values():
                spawn(collect_report(peer))
            while True:
                await _wait_for_change(changes, deadline)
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
            raise quorum.build_stall_error(
                "no majority of the shard's verified replicas has reported its files"
            )
        self._raise_delivered_sizes(snapshot.key, heads, tuple(sizes[head.origin].majority for head in heads))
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

    def find_delivered_sizes(self, key: str, previous: Mirror) -> CompleteSizes | None:
        """Return `confirm_sizes` without its round, after this replica has just extended `previous`.

        That needs a later file that is still to come, and an earlier receipt for all files of `previous`.
        """
        start, rows = previous.ledger.size, self._store.files.list_missing_rows(key, previous.generation)
        if not (rows and rows[0].leaf_index >= start and self._is_verified(key) and self._is_synced(key)):
            return None
        delivered_size = self._delivered_sizes.get((previous.origin, previous.log_id), 0)
        if previous.file_leaf_count and delivered_size < start:
            return None
        return CompleteSizes(start, start)

    async def require_copies(self, snapshot: Snapshot, generation: int, leaf_index: int) -> None:
        """Refuse chunks that this replica has, unless a majority does. The gate then turns to another."""
        if self._store.files.find_missing_row(snapshot.key, (generation, leaf_index)) is not None:
            return  # Another file of the leaf is still to come.
        member_ids = self._copier.list_worker_member_ids()
        if any(
            (generation, leaf_index) in self._forwards.list_positions(peer_id, snapshot.key)
            for peer_id in member_ids
        ):
            return  # A peer has accepted each range, and the gate would repeat those that are on their way.
        origin = next(mirror.origin for mirror in snapshot.mirrors if mirror.generation == generation)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(COPY_WAIT_SECONDS / 2):
                sizes = (await self.confirm_sizes(snapshot))[origin]
                # Of several files in flight, an earlier one may still be incomplete on every replica.
                if sizes.majority > leaf_index or sizes.largest < leaf_index:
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

    async def exchange_sizes(
        self, peer: Peer, snapshot: Snapshot, *, is_for_receipt: bool
    ) -> FilesAnswer | None:
        """Start the copies in both directions. The caller has a timeout."""
        key, heads = snapshot.key, snapshot.heads[: len(snapshot.mirrors)]
        await self._forwards.wait_for_member(peer.member_id, key, COPY_WAIT_SECONDS)
        try:
            offer = FilesOffer(key, heads, self.compute_own_sizes(key, heads))
            if DELIVERED_FEATURE in (peer.feature_names or ()):
                offer = DeliveredFilesOffer(
                    key, heads, offer.complete_sizes, self._get_delivered_sizes(key, heads)
                )
            answer: FilesAnswer = await peer.call(offer)
            if isinstance(answer, DeliveredFilesAnswer):
                self._raise_delivered_sizes(key, heads, answer.delivered_sizes)
            self._start_copy(peer, key, heads, answer.complete_sizes, is_for_receipt=is_for_receipt)
        except EgressGateError:
            return None
        return answer

    def answer_offer(self, peer: Peer, call_id: int, offer: FilesOffer) -> FilesAnswer | None:
        """Return the answer, unless it is sent after a copy or a sync."""
        if isinstance(offer, DeliveredFilesOffer):
            self._raise_delivered_sizes(offer.key, offer.heads, offer.delivered_sizes)
        is_copying = self._start_copy(peer, offer.key, offer.heads, offer.complete_sizes, is_for_receipt=True)
        is_copying = is_copying and not self._counts_for_offer(offer)
        if not is_copying and self._is_synced(offer.key):
            return self._build_answer(peer, offer)
        self._spawn(self._send_delayed_answer(peer, call_id, offer, is_copying))
        return None

    def compute_own_sizes(self, key: str, heads: Heads) -> Sizes:
        """Return this replica's complete size for each of `heads`, or 0 if it lacks that tree."""
        return self._compute_own_vote(key, heads).complete_sizes

    def _compute_own_vote(self, key: str, heads: Heads) -> _Vote:
        complete_sizes, counted_sizes = [], []
        for head, mirror in zip(heads, self._find_mirrors(key, heads), strict=True):
            indexes, delivered_size = [0], 0
            if mirror is not None:
                rows = self._store.files.list_missing_rows(key, mirror.generation)
                indexes = [*(row.leaf_index for row in rows), head.size]
                delivered_size = min(head.size, self._delivered_sizes.get((head.origin, mirror.log_id), 0))
            complete_sizes.append(min(indexes))
            counted_sizes.append(min(index for index in indexes if index >= delivered_size))
        return _Vote(tuple(complete_sizes), tuple(counted_sizes))

    def _find_mirrors(self, key: str, heads: Heads) -> list[Mirror | None]:
        """Return, for each of `heads`, this replica's mirror if that includes the head's tree."""
        self._quorum.log.require_loaded()
        store, snapshot = self._store, self._store.get_snapshot(key)
        if (own_heads := snapshot.heads) == heads and len(heads) == len(snapshot.mirrors):
            return list(snapshot.mirrors)

        def has_tree(mirror: Mirror, head: SnapshotHead) -> bool:
            return head in own_heads or (
                head.size <= mirror.ledger.size
                and head.root == store.segments.compute_root(mirror, head.size)
            )

        return [
            mirror if (mirror := store.find_mirror(head.origin)) and has_tree(mirror, head) else None
            for head in heads
        ]

    def _get_delivered_sizes(self, key: str, heads: Heads) -> Sizes:
        return tuple(
            min(head.size, self._delivered_sizes.get((head.origin, mirror.log_id), 0)) if mirror else 0
            for head, mirror in zip(heads, self._find_mirrors(key, heads), strict=True)
        )

    def _raise_delivered_sizes(self, key: str, heads: Heads, sizes: Sizes) -> None:
        for mirror, size in zip(self._find_mirrors(key, heads), sizes, strict=False):
            if mirror is not None and size > self._delivered_sizes.get(
                log := (mirror.origin, mirror.log_id), 0
            ):
                self._delivered_sizes[log] = size

    def _counts_for_offer(self, offer: FilesOffer) -> bool:
        """Return whether a copy from the offer's sender cannot raise this replica's vote."""
        if not (isinstance(offer, DeliveredFilesOffer) and self._quorum.log.is_loaded):
            return False
        with contextlib.suppress(EgressGateError):
            sizes = self._compute_own_vote(offer.key, offer.heads).counted_sizes
            return all(map(operator.ge, sizes, offer.complete_sizes))
        return False

    def _evaluate_reports(
        self, key: str, heads: Heads, reports: dict[Peer, _Report | None]
    ) -> tuple[dict[str, CompleteSizes] | None, bool]:
        """Return the sizes, if a majority has reported, and whether further waiting cannot raise them."""
        group, own_vote = self._quorum.group, self._compute_own_vote(key, heads)
        is_synced = self._is_synced(key)
        votes = [own_vote] if self._is_verified(key) and is_synced else []
        peer_votes = [
            _read_vote(report.answer)
            for peer, report in reports.items()
            if report
            and report.answer.is_verified
            and report.restart_count == peer.restart_count
            and self._quorum.is_included(peer)
        ]
        # A member that lacks one of the trees says nothing about the files that a majority holds.
        votes = [vote for vote in votes + peer_votes if all(vote.complete_sizes)]
        pending_peers = group.peers.values() - reports.keys()
        if len(votes) < group.majority:
            return None, is_synced and not pending_peers
        reported = [report.answer.complete_sizes for report in reports.values() if report]
        largest_sizes = select_sizes([own_vote.complete_sizes, *reported], 1)
        majority_sizes, head_sizes = _count_votes(votes, group.majority), tuple(head.size for head in heads)
        if self._copier.has_advancing_copy(key):
            own_vote = _Vote(largest_sizes, select_sizes([largest_sizes, own_vote.counted_sizes], 1))
        pending_count = len(pending_peers - self._quorum.silent_peers)
        best_votes = [own_vote, *peer_votes, *[_Vote(head_sizes, head_sizes)] * pending_count]
        sizes = dict(
            zip(
                (head.origin for head in heads),
                map(CompleteSizes, majority_sizes, largest_sizes),
                strict=True,
            )
        )
        return sizes, _count_votes(best_votes, group.majority) == majority_sizes

    def _is_synced(self, key: str) -> bool:
        snapshots = map(self._store.get_snapshot, (key, ERASURE_KEY_PREFIX + key))
        return all(each.record_index <= self._quorum.log.synced_index for each in snapshots)

    def _build_answer(self, peer: Peer, offer: FilesOffer) -> FilesAnswer:
        may_count = self._is_verified(offer.key) and self._quorum.is_included(peer)
        vote = self._compute_own_vote(offer.key, offer.heads)
        if not isinstance(offer, DeliveredFilesOffer):
            return FilesAnswer(vote.complete_sizes, may_count)
        delivered_sizes = self._get_delivered_sizes(offer.key, offer.heads)
        return DeliveredFilesAnswer(vote.complete_sizes, may_count, delivered_sizes, vote.counted_sizes)

    async def _send_delayed_answer(
        self, peer: Peer, call_id: int, offer: FilesOffer, is_copying: bool
    ) -> None:
        if is_copying:
            await self._copier.open_changes(offer.key).wait_until(
                lambda: not self._copier.has_advancing_copy(offer.key) or self._counts_for_offer(offer),
                COPY_WAIT_SECONDS,
            )
        try:
            answer = self._build_answer(peer, offer)
            if not self._is_synced(offer.key):
                await self._quorum.log.wait_until_synced()
            peer.send_message(call_id, answer)
        except EgressGateError as error:
            peer.send_message(call_id, Refusal(str(error)))

    def _start_copy(
        self, peer: Peer, key: str, heads: Heads, peer_sizes: Sizes, *, is_for_receipt: bool
    ) -> bool:
        """Return whether `peer` has a file that this replica lacks."""
        # No gate uploads a file that one replica reports, so that report must not wait for a scrub.
        self._quorum.log.require_loaded()
        for head, peer_size in zip(heads, peer_sizes, strict=False):
            if 0 < peer_size < head.size and (mirror := self._store.find_mirror(head.origin)):
                self._store.files.recheck_leaf(key, mirror, peer_size)
        sizes = zip(heads, self.compute_own_sizes(key, heads), peer_sizes, strict=False)
        ends = {head.origin: peer_size for head, own_size, peer_size in sizes if 0 < own_size < peer_size}
        if ends:
            self._copier.start_copy(peer, key, ends, is_for_receipt=is_for_receipt)
        return bool(ends)


async def _wait_for_change(changes: FileChanges, deadline: float) -> None:
    count, timeout_seconds = changes.change_count, deadline - asyncio.get_running_loop().time()
    # A copy's stall is no change, so the reports are also evaluated at intervals.
    await changes.wait_until(lambda: changes.change_count != count, min(timeout_seconds, MIN_OVERDUE_SECONDS))


def _read_vote(answer: FilesAnswer) -> _Vote:
    counted_sizes = (
        answer.counted_sizes if isinstance(answer, DeliveredFilesAnswer) else answer.complete_sizes
    )
    return _Vote(answer.complete_sizes, counted_sizes)


def _count_votes(votes: list[_Vote], majority: int) -> Sizes:
    """Return the sizes for which a majority counts, and below which one member has every file."""
    counted_sizes = select_sizes([vote.counted_sizes for vote in votes], majority)
    return tuple(map(min, counted_sizes, select_sizes([vote.complete_sizes for vote in votes], 1)))


def select_sizes(votes: list[Sizes], member_count: int) -> Sizes:
    """Return, for each mirror, the largest size that `member_count` of the `votes` have reached."""
    return tuple(sorted(sizes)[-member_count] for sizes in zip(*votes, strict=True))
