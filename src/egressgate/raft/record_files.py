"""The payload files that a member must hold for the records in its log.

A member appends an entry only once it has the entry's files, so every acknowledgement covers them. A file
that goes missing later is damage. As with a damaged entry, the member goes on without a file only when every
other member has answered that it has no readable copy, or is excluded and down. Waiting for those would stop
the group, and would not make it safer. The copy is retried in the background, and the loss is not logged.

A refilled entry commits before any member has its files, so a verified member copies those in the background.
An unverified one may have lost a copy that a recovery counted. It therefore needs them like any other file.

The same holds for a delivered file. The majority that committed its entry has it, and a verified member that
lacks the entry was not among them. Its acknowledgement thus replaces no copy.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import Protocol

from egressgate.ledger.payload_file import PayloadFile
from egressgate.node.payload_store import PayloadStore, UnreadableFileError
from egressgate.node.peer_files import PeerFiles
from egressgate.raft.replica import MemberState
from egressgate.storage.entries import EntryKind, RaftEntry

CONCURRENT_FILE_COUNT = 4

FindDelivered = Callable[[int, Sequence[PayloadFile]], Awaitable[list[PayloadFile]]]


class FileIndex(Protocol):
    """Decides which files are required."""

    def list_record_files(self, data: bytes, *, includes_refills: bool) -> list[PayloadFile]: ...

    def list_applied_files(self, *, includes_refills: bool) -> list[PayloadFile]: ...


class RecordFiles:
    def __init__(
        self,
        payloads: PayloadStore,
        peer_files: PeerFiles,
        index: FileIndex,
        select_sources: Callable[[Sequence[int]], Awaitable[list[int]]],
    ) -> None:
        """`select_sources` returns those of the given members whose silence must delay a file."""
        self._select_sources = select_sources
        self._may_await_excluded_member = False  # From a failed fetch until one finds every file.
        self.absent_files: set[PayloadFile] = set()  # No member could read them when this process asked.
        self.deferred_files: set[PayloadFile] = (
            set()
        )  # Delivered, and left to the background by this process.
        # Asks a member, by ID, which of the files it holds and has a receipt for.
        self.find_delivered_files: FindDelivered | None = None
        self._payloads = payloads
        self._peer_files = peer_files
        self._index = index

    def list_missing_files(self, member: MemberState, entries: Iterable[RaftEntry]) -> list[PayloadFile]:
        records = (entry.get_data() for entry in entries if entry.kind == EntryKind.APPLICATION)
        return self._select_missing(
            file
            for data in records
            for file in self._index.list_record_files(data, includes_refills=not member.is_verified)
        )

    def check_log(self, member: MemberState, applied_index: int) -> list[PayloadFile]:
        """Return the missing files of the whole log."""
        applied_files = self._index.list_applied_files(includes_refills=not member.is_verified)
        unapplied_entries = member.log.iterate_entries(applied_index + 1)
        return self._select_missing(applied_files) + self.list_missing_files(member, unapplied_entries)

    async def defer_delivered_files(self, files: Sequence[PayloadFile], leader_id: int) -> list[PayloadFile]:
        """For a verified member's new entries, return those of `files` that it still needs first."""
        if self.find_delivered_files is not None:
            self.deferred_files.update(await self.find_delivered_files(leader_id, files))
        return [file for file in files if file not in self.deferred_files]

    async def fetch_files(self, files: Sequence[PayloadFile], member_ids: Sequence[int]) -> list[PayloadFile]:
        """Copy `files` from other members. Return those that none can read, or raise `UnavailableError`."""
        if self._may_await_excluded_member:
            member_ids = await self._select_sources(member_ids)
        absent_files = []
        for start in range(0, len(files), CONCURRENT_FILE_COUNT):
            batch = files[start : start + CONCURRENT_FILE_COUNT]
            fetches = (self._peer_files.fetch_file(self._payloads, file, member_ids) for file in batch)
            for file, outcome in zip(
                batch, await asyncio.gather(*fetches, return_exceptions=True), strict=True
            ):
                if outcome is False or isinstance(outcome, UnreadableFileError):
                    absent_files.append(file)
                elif isinstance(outcome, BaseException):
                    self._may_await_excluded_member = True
                    raise outcome
        self._may_await_excluded_member &= bool(absent_files)
        return absent_files

    def _select_missing(self, files: Iterable[PayloadFile]) -> list[PayloadFile]:
        return [
            file
            for file in files
            if not (file in self.absent_files or file in self.deferred_files or self._payloads.has_file(file))
        ]
