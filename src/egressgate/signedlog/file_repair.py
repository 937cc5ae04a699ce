"""Finds the files of committed leaves that a replica lacks, and copies them from its peers."""

import asyncio
import contextlib
import functools
from collections.abc import Awaitable, Callable, Iterator, Sequence
from typing import Any

import msgspec

from egressgate.errors import (
    CorruptStateError,
    EgressGateError,
    NotFoundError,
    NotLeaderError,
    UnavailableError,
)
from egressgate.ledger.payload_file import PayloadFile
from egressgate.node.backoff import Backoff
from egressgate.signedlog.file_index import LeafFiles
from egressgate.signedlog.replica import LogReplica
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, PEER_TIMEOUT_SECONDS

SCRUB_BYTES_PER_SECOND = 100e3
MIN_SCRUB_INTERVAL_SECONDS = 10.0


class _MissingFilesRequest(msgspec.Struct, frozen=True, array_like=True, tag="missing-files/1"):
    """The reply lists the digests of the files that the member lacks, and whose loss is not logged."""


class _DeliveredFilesRequest(msgspec.Struct, frozen=True, array_like=True, tag="delivered-files/1"):
    """The reply lists those of the file `names` that the member holds, and that a receipt covers."""

    names: tuple[str, ...]


class FileRepairer:
    def __init__(self, replica: LogReplica[Any]) -> None:
        self._replica = replica
        self._store = replica.store
        self._payloads = replica.payloads
        self._present_files: set[PayloadFile] = set()  # As of the last look at each.
        self._damage_count = 0
        self.missing_count = 0  # Of the leaves whose files this replica lacks, and that are not lost.
        # By generation and index, why the leader's last search for a file was inconclusive.
        self.search_failures: dict[tuple[int, int], str] = {}
        self._payloads.on_damage = self._handle_damage
        replica.calls.add_handler(_MissingFilesRequest, self._report_missing_files)
        replica.calls.add_handler(_DeliveredFilesRequest, self._report_delivered_files)
        replica.node.set_delivery_query(self._find_delivered_files)

    @contextlib.contextmanager
    def watch_read(self, file: PayloadFile) -> Iterator[None]:
        """If the block cannot read `file`, start its repair and raise `UnavailableError`."""
        try:
            yield
        except NotFoundError as error:
            self._report_missing_file(file)
            raise UnavailableError(f"{error}; the file is under repair") from error

    def check_presence(self, file: PayloadFile) -> bool:
        """Return whether this replica has `file`, and start its repair if not."""
        if not (is_present := self._payloads.has_file(file)):
            self._report_missing_file(file)
        return is_present

    async def require_member_files(self, member_id: int) -> None:
        """Raise `UnavailableError` unless the member has each committed file that this replica has."""
        request = msgspec.msgpack.encode(_MissingFilesRequest())
        reply = await self._replica.node.call_member(member_id, request, CALL_TIMEOUT_SECONDS)
        digests = msgspec.msgpack.decode(reply, type=set[str])
        for leaf in self._store.files.leaves:
            if any(file.sha256 in digests and self._payloads.has_file(file) for file in leaf.files):
                raise UnavailableError(f"it lacks a payload file of entry {leaf.leaf_index}")

    async def _report_missing_files(self, _sender_id: int, _request: _MissingFilesRequest) -> bytes:
        if not self._replica.node.is_loaded:
            raise UnavailableError("it is loading its log")
        files = self._store.files.list_applied_files(includes_refills=True)
        return msgspec.msgpack.encode([file.sha256 for file in files if not self.check_presence(file)])

    async def _find_delivered_files(self, member_id: int, files: Sequence[PayloadFile]) -> list[PayloadFile]:
        request = msgspec.msgpack.encode(_DeliveredFilesRequest(tuple(file.name for file in files)))
        try:
            reply = await self._replica.node.call_member(member_id, request, PEER_TIMEOUT_SECONDS)
        except UnavailableError:  # A leader of 0.6.0 refuses the call.
            return []
        names = msgspec.msgpack.decode(reply, type=set[str])
        return [file for file in files if file.name in names]

    async def _report_delivered_files(self, _sender_id: int, request: _DeliveredFilesRequest) -> bytes:
        store, names = self._store, set(request.names)
        leaves = store.files.leaves if self._replica.node.is_loaded else ()
        return msgspec.msgpack.encode(
            [
                file.name
                for leaf in leaves
                if leaf.leaf_index < store.heads[leaf.generation].delivered_size
                for file in leaf.files
                if file.name in names and self._payloads.has_file(file)
            ]
        )

    async def copy_from_peers_forever(self) -> None:
        """A task of every replica. Raft itself copies the files on which its acknowledgements depend."""
        await self.repair_forever(self._require_peer_copy)

    async def scrub_forever(self) -> None:
        """Hash one file at a time. The random start keeps frequent restarts from hiding any file."""
        index, position = self._store.files, None
        while await self._replica.changes.wait_until(lambda: bool(index.leaves)):
            position = (
                self._replica.environment.random.randrange(len(index.leaves))
                if position is None
                else position + 1
            )
            for file in index.leaves[position % len(index.leaves)].files:
                await asyncio.sleep(max(MIN_SCRUB_INTERVAL_SECONDS, file.size_bytes / SCRUB_BYTES_PER_SECOND))
                if not await self._payloads.check_file(file):
                    self._report_missing_file(file)

    def _report_missing_file(self, file: PayloadFile) -> None:
        if file in self._present_files:
            self._handle_damage(file)

    def _handle_damage(self, file: PayloadFile) -> None:
        self._present_files.discard(file)
        self._damage_count += 1
        self._replica.node.report_damaged_file(file)
        self._replica.changes.notify_waiters()

    async def repair_forever(self, repair_leaf: Callable[[LeafFiles], Awaitable[None]]) -> None:
        backoff, repair_leaves = (
            Backoff(self._replica.environment.random),
            functools.partial(self._repair_leaves, repair_leaf),
        )
        repaired_leaves: tuple[LeafFiles, ...] = ()
        repaired_damage_count = repaired_generation = 0

        def has_changed() -> bool:
            is_current = (
                self._store.files.leaves is repaired_leaves
                and self._damage_count == repaired_damage_count
                and max(0, self._store.generation) == repaired_generation
            )
            return not is_current and self._replica.node.is_loaded

        while await self._replica.changes.wait_until(has_changed):
            leaves, damage_count = self._store.files.leaves, self._damage_count
            generation = max(0, self._store.generation)
            if await backoff.run_attempt(repair_leaves, EgressGateError, "a payload file is missing: "):
                repaired_leaves, repaired_damage_count, repaired_generation = leaves, damage_count, generation

    async def _repair_leaves(self, repair_leaf: Callable[[LeafFiles], Awaitable[None]]) -> None:
        """One unavailable file delays no other."""
        errors = []
        for leaf in self._list_incomplete_leaves():
            try:
                await repair_leaf(leaf)
            except NotLeaderError:
                raise
            except EgressGateError as error:
                errors.append(error)
        if self._list_incomplete_leaves():
            raise errors[0] if errors else UnavailableError("its copy has not started yet")

    def _list_incomplete_leaves(self) -> list[LeafFiles]:
        if not self._replica.node.is_loaded:
            raise CorruptStateError("the derived state is being rebuilt")
        present_files, leaves = self._present_files, []
        for leaf in self._store.files.leaves:
            if not present_files.issuperset(leaf.files):
                present_files.update(filter(self._payloads.has_file, leaf.files))
                if not (
                    present_files.issuperset(leaf.files)
                    or self._store.is_payload_lost(leaf.generation, leaf.leaf_index)
                ):
                    leaves.append(leaf)
        self.missing_count = len(leaves)
        return leaves

    async def _require_peer_copy(self, leaf: LeafFiles) -> None:
        if not all([await self.copy_from_peers(file) for file in leaf.files]):
            raise UnavailableError(f"no replica has a file of entry {leaf.leaf_index}")

    async def copy_from_peers(self, file: PayloadFile) -> bool:
        node = self._replica.node
        peer_ids = [member_id for member_id in range(node.member_count) if member_id != node.member_id]
        return await self._replica.peer_files.fetch_file(self._payloads, file, peer_ids)
