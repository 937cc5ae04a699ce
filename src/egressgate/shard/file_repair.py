"""Restores a shard replica's missing and damaged payload files from its peers."""

import asyncio
import contextlib
import random
from collections.abc import Callable

from egressgate.errors import EgressGateError, NotFoundError, UnavailableError
from egressgate.node.payload_store import UnreadableFileError
from egressgate.node.peer_files import PeerFiles
from egressgate.node.waiting import ChangeSignal, Spawn
from egressgate.shard.file_copies import FileCopier
from egressgate.shard.file_quorum import FileQuorum
from egressgate.shard.file_writes import convert_disk_error
from egressgate.shard.peer_messages import AbsentFiles, MissingFiles, MissingFilesRequest
from egressgate.shard.peers import Peer
from egressgate.shard.quorum import CONFIRM_TIMEOUT_SECONDS, Quorum
from egressgate.shard.quota import SiteQuota
from egressgate.shard.record_log import SCRUB_INTERVAL_SECONDS
from egressgate.shard.repair import REPAIR_INTERVAL_SECONDS, URGENT_INTERVAL_SECONDS
from egressgate.shard.segments import LoggedFile
from egressgate.shard.timing import COPY_WAIT_SECONDS
from egressgate.storage.interfaces import ObjectStoreError

SCRUB_BYTES_PER_SECOND = 4e6


class ShardFileRepairer:
    def __init__(
        self,
        quorum: Quorum,
        quota: SiteQuota,
        file_quorum: FileQuorum,
        copier: FileCopier,
        peer_files: PeerFiles,
        spawn: Spawn,
    ) -> None:
        self._has_copied_files = False  # Whether this incarnation has had every file that its peers had.
        self._is_search_requested = False
        self._search_requests = ChangeSignal()
        self._quorum = quorum
        self._files = quorum.store.files
        self._quota = quota
        self._file_quorum = file_quorum
        self._copier = copier
        self._peer_files = peer_files
        self._spawn = spawn
        # Each result has the members that have nothing more of the file. See `_search_peers`.
        self._searches: dict[LoggedFile, asyncio.Future[list[int]]] = {}

    async def repair_files(self, *, is_refill: bool) -> bool:
        """Start the copies of the files that peers have. Return whether answers show that none is left.

        A refill, which follows an unverified start, needs every included peer's answer and every file.
        Otherwise a stopped peer or a full disk must not keep this replica from serving.
        """
        copier, peers, answered_peers = self._copier, self._quorum.list_included_peers(), []

        def count_copies() -> int:
            return copier.started_count - (0 if is_refill else copier.refused_count)

        async def exchange_with_peer(peer: Peer) -> None:
            with contextlib.suppress(EgressGateError):
                if await self._exchange_differences(peer):
                    answered_peers.append(peer)

        earlier_count = count_copies()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CONFIRM_TIMEOUT_SECONDS):
                await asyncio.gather(*map(exchange_with_peer, peers))
        has_answers = len(answered_peers) >= (len(peers) if is_refill else self._quorum.group.majority - 1)
        return has_answers and not copier.copies and count_copies() <= earlier_count

    async def _exchange_differences(self, peer: Peer) -> bool:
        """Return whether `peer` answered every offer. Skip the files that it lacks too, as in a burst."""
        if not self._files.list_incomplete_keys():
            return True
        self._quorum.log.require_loaded()
        reply: MissingFiles = await peer.call(MissingFilesRequest())
        self._quorum.log.require_loaded()
        exchanges = [
            self._file_quorum.exchange_sizes(peer, self._quorum.store.get_snapshot(key), is_for_receipt=False)
            for key, indexes in self._files.find_first_missing_indexes().items()
            if indexes != reply.first_indexes.get(key)
        ]
        return None not in await asyncio.gather(*exchanges)

    def is_caught_up(self) -> bool:
        return self._has_copied_files or not self._files.keys

    def report_absent_files(self) -> AbsentFiles:
        """Answer `REFILL_STATUS_REQUEST`. Its sender waits for these files, so they precede the scrub."""
        self._quorum.log.require_loaded()
        if not self.is_caught_up():
            raise UnavailableError("it is copying payload files")
        reply = AbsentFiles({})
        for key in list(self._files.keys):
            for mirror in self._quorum.store.get_snapshot(key).mirrors:
                if ranges := self._files.list_absent_ranges(key, mirror):
                    reply.ranges.setdefault(key, {})[mirror.generation] = ranges
        self._is_search_requested |= bool(reply.ranges)
        self._search_requests.notify_waiters()
        return reply

    async def search_on_request_forever(self) -> None:
        while await self._search_requests.wait_until(lambda: self._is_search_requested):
            self._is_search_requested = False
            for key in list(self._files.keys):
                with contextlib.suppress(EgressGateError):
                    await self.search_missing_files(key)

    async def repair_forever(self, has_all_entries: Callable[[], bool], changes: ChangeSignal) -> None:
        """Run for one incarnation. `changes` signals that `is_caught_up` has become true."""
        self._has_copied_files, is_refill = False, not has_all_entries()
        while True:
            had_all_entries = has_all_entries()
            if await self.repair_files(is_refill=is_refill) and had_all_entries:
                # The marker covers no file, so every start searches. Only a refill must finish.
                with contextlib.suppress(EgressGateError):
                    for key in () if self._has_copied_files else list(self._files.keys):
                        await self.search_missing_files(key, needs_excluded_peers=False)
                    self._has_copied_files = True
                self._has_copied_files |= not is_refill
                changes.notify_waiters()
            with contextlib.suppress(EgressGateError):
                await self._files.recheck_unreadable_files()
                self._quorum.log.require_loaded()
                await self._files.delete_unneeded_files(self._quorum.log.require_loaded)
            await asyncio.sleep(REPAIR_INTERVAL_SECONDS if self.is_caught_up() else URGENT_INTERVAL_SECONDS)

    async def scrub_forever(self, random_source: random.Random) -> None:
        """Hash each file in turn. The random order keeps frequent restarts from hiding any."""
        while await self._quorum.log.changes.wait_until(lambda: bool(self._files.keys)):
            await asyncio.sleep(SCRUB_INTERVAL_SECONDS)
            for key in random_source.sample(list(self._files.keys), len(self._files.keys)):
                with contextlib.suppress(EgressGateError):
                    await self._scrub_site(key, random_source)

    async def _scrub_site(self, key: str, random_source: random.Random) -> None:
        self._quorum.log.require_loaded()
        mirrors = self._quorum.store.get_snapshot(key).mirrors
        files = [file for mirror in mirrors for row in self._files.iterate_rows(mirror) for file in row.files]
        self._files.schedule_check(key)  # It finds the deleted files, and `check_file` reports damaged ones.
        for file in random_source.sample(files, len(files)):
            if not await self._files.open_store(key).check_file(file):
                await self._files.recheck_partial_file(key, file)
            await asyncio.sleep(max(REPAIR_INTERVAL_SECONDS, file.size_bytes / SCRUB_BYTES_PER_SECOND))
        # Otherwise `repair_forever` is copying them, or the search would fetch chunks that are being sent.
        if self._has_copied_files and not self._copier.writes.has_recent_write(key):
            await self.search_missing_files(key, needs_excluded_peers=False)

    async def search_missing_files(self, key: str, *, needs_excluded_peers: bool = True) -> bool:
        """Return whether all had space, and raise unless every peer answers for each of those.

        An exchange copies no file after a peer's first gap, and none whose loss is logged.
        """
        self._quorum.log.require_loaded()
        logged_files = [
            LoggedFile(key, mirror.generation, row.leaf_index, file)
            for mirror in self._quorum.store.get_snapshot(key).mirrors
            for row in self._files.list_absent_rows(key, mirror)
            for file in row.files
        ]
        is_complete = True
        for logged in logged_files:
            self._quorum.log.require_loaded()
            has_space = self._quota.has_copy_space(key, (logged.generation, logged.leaf_index))
            if not (has_space and (self._files.has_object_store or self._files.has_space(logged.file))):
                is_complete = False
            elif not await self._search_peers(logged, needs_excluded_peers=needs_excluded_peers):
                raise UnavailableError(f"the search for payload {logged.file.sha256} has not ended")
        if logged_files and self._quorum.store.get_snapshot(key).has_lost_files():
            self._files.schedule_check(
                key
            )  # It charges a whole copy of a lost file, and deletes a partial one.
        return is_complete

    async def write_chunks(
        self, logged: LoggedFile, start: int, data: bytes, holder: Peer | None = None
    ) -> list[int]:
        """Store a range of a file that precedes its leaf, and return the chunks that this replica lacks.

        Without `data`, collect them from the peers, of which any `holder` has the whole file.
        """
        store = self._files.open_store(logged.key)
        with convert_disk_error():
            missing = await store.write_chunks(logged.file, start, data)
            # After a failure, the sender probes before it repeats the chunks that a peer has accepted.
            if missing and not data:
                await self._search_peers(logged, holder)
                earlier_count, missing = len(missing), await store.list_missing_chunks(logged.file)
                # Only progress justifies a refusal. Otherwise each probe could start another slow search.
                if 0 < len(missing) < earlier_count and logged in self._searches:
                    raise UnavailableError(f"payload {logged.file.sha256} is being copied from a peer")
        if not missing:
            self._copier.record_arrival(logged.key, (logged.generation, logged.leaf_index))
        return missing

    async def read_chunks(self, logged: LoggedFile, chunks: range) -> bytes:
        """Return `chunks`, or nothing if they are erased, or every replica has answered that it lacks one."""
        if logged.is_erased:
            return b""
        store = self._files.open_store(logged.key)
        with contextlib.suppress(NotFoundError, UnreadableFileError):
            return await store.read_chunks(logged.file, chunks)
        self._files.schedule_check(logged.key)
        if not self._has_search_space(logged):
            return await self._relay_chunks(logged, chunks)
        is_search_final = await self._search_peers(logged)
        try:
            return await store.read_chunks(logged.file, chunks)
        except (NotFoundError, UnreadableFileError) as error:
            if not is_search_final:
                raise UnavailableError(f"{error}, and is asking the other replicas") from error
        # The search ends at the first chunk that no replica can read, which may precede `chunks`.
        try:
            await self._peer_files.fetch_chunks(store, logged.file, list(self._quorum.group.peers), chunks)
        except NotFoundError:
            store.require_readable(logged.file)
            return b""
        return await store.read_chunks(logged.file, chunks)

    async def _relay_chunks(self, logged: LoggedFile, chunks: range) -> bytes:
        """Like `read_chunks`, but store nothing. A gate logs a loss only after an answer."""
        store, parts = self._files.open_store(logged.key), []
        peers = self._quorum.group.peers
        member_ids = [member_id for member_id, peer in peers.items() if peer not in self._quorum.silent_peers]
        for index in chunks:
            try:
                parts.append(await store.read_chunks(logged.file, range(index, index + 1)))
            except (NotFoundError, UnreadableFileError) as error:
                if data := await self._peer_files.read_chunk(store, logged.file, member_ids, index):
                    parts.append(data)
                elif isinstance(error, NotFoundError) and len(member_ids) == len(peers):
                    return b""
                else:
                    raise UnavailableError(f"{error}, and no other replica has sent it") from error
        return b"".join(parts)

    def _has_search_space(self, logged: LoggedFile) -> bool:
        position = (logged.generation, logged.leaf_index)
        files = self._files
        return (
            files.has_object_store or files.is_reserved(logged.key, position) or files.has_space(logged.file)
        )

    async def _search_peers(
        self, logged: LoggedFile, holder: Peer | None = None, *, needs_excluded_peers: bool = True
    ) -> bool:
        """Collect chunks from all peers, also from partial files. The search may outlast the call.

        Return whether it has ended with the whole file, or with an answer from every peer. Only that proves
        a loss, because an excluded peer may have the last copy.
        """
        if (search := self._searches.get(logged)) is None:
            search = self._searches[logged] = asyncio.get_running_loop().create_future()
            self._spawn(self._run_search(logged, holder))
        await asyncio.wait([search], timeout=COPY_WAIT_SECONDS)
        needed_peers = (
            self._quorum.group.peers.values() if needs_excluded_peers else self._quorum.list_included_peers()
        )
        return search.done() and all(peer.member_id in search.result() for peer in needed_peers)

    async def _search_objects(self, logged: LoggedFile, member_ids: list[int]) -> tuple[list[int], bool]:
        """Return the members that may have other chunks, and False if an object store has not answered."""
        if (objects := self._copier.objects) is None or (label := objects.find_leaf_label(logged)) is None:
            return member_ids, True
        exhausted_ids, registry = (
            await objects.exchange_with_peers(logged),
            self._files.open_objects(logged.key),
        )
        source_ids = [member_id for member_id in member_ids if member_id not in exhausted_ids]
        try:
            with convert_disk_error():
                if not registry.has_file(logged.file):
                    await registry.adopt_objects(logged.file, label)
        except ObjectStoreError:
            return source_ids, False
        return source_ids, True

    async def _run_search(self, logged: LoggedFile, holder: Peer | None) -> None:
        store, exhausted_ids = self._files.open_store(logged.key), []
        # The wait for a silent peer would delay every other copy of the file.
        peers = self._quorum.group.peers
        member_ids = [member_id for member_id, peer in peers.items() if peer not in self._quorum.silent_peers]
        with contextlib.suppress(EgressGateError):
            position = (logged.generation, logged.leaf_index)
            if not self._has_search_space(logged):
                raise UnavailableError(f"the disk has no space for payload {logged.file.sha256}")
            if holder is not None:
                await self._copier.copy_in_workers(holder, logged.key, position, logged.file, is_staged=True)
            is_stored, (source_ids, is_listed) = False, await self._search_objects(logged, member_ids)
            with contextlib.suppress(UnreadableFileError):
                is_stored = store.has_file(logged.file) or (
                    bool(source_ids) and await self._peer_files.fetch_file(store, logged.file, source_ids)
                )
            exhausted_ids = list(peers) if is_stored else member_ids if is_listed else []
            is_final = len(exhausted_ids) == len(peers)
            self._quorum.log.require_loaded()
            if is_final and not self._quorum.store.get_snapshot(logged.key).is_file_needed(*position):
                store.end_transfer(logged.file.name)  # The chunks of a peer's partial file are useless.
        self._copier.record_arrival(logged.key, (logged.generation, logged.leaf_index))
        self._searches.pop(logged).set_result(exhausted_ids)
