"""A replica's vote and log, and the marker that proves them to be current (restart rule, clause 1).

The marker lives outside the data directory, on a file system that a reboot erases. It names the heads of
both hash chains. Only a verified replica has one, and rewrites it after each sync, before any message.
"""

import contextlib
import struct

import msgspec
from msgspec.structs import astuple

from egressgate.errors import CorruptStateError, UpgradeNeededError
from egressgate.raft.replica import Vote, Write
from egressgate.raft.vote_file import STORAGE_VERSION, VoteFile
from egressgate.storage.entries import MAX_BATCH_SIZE_BYTES, DamagedEntryError
from egressgate.storage.interfaces import Disk
from egressgate.storage.log_file import LogFile
from egressgate.storage.sealed import seal, unseal

VOTE_FILE_NAME = "raft.vote"
ENTRY_FILE_NAME = "raft.log"
INDEX_FILE_NAME = "raft.index"
_MARKER = struct.Struct(">B32sQ32sQ")


class StorageMarker(msgspec.Struct, frozen=True, gc=False):
    vote_digest: bytes
    log_index: int
    log_digest: bytes
    exposed_index: int


def decode_marker(data: bytes | None) -> StorageMarker | None:
    try:
        content = unseal(data or b"")
    except CorruptStateError:
        return None
    if content[:1] != bytes([STORAGE_VERSION]):
        raise UpgradeNeededError(f"the marker has version {content[:1].hex()}, expected {STORAGE_VERSION}")
    return StorageMarker(*_MARKER.unpack(content)[1:])


class RaftStorage:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._files = [disk.open_file(name) for name in (VOTE_FILE_NAME, ENTRY_FILE_NAME, INDEX_FILE_NAME)]
        self.votes = VoteFile(self._files[0])
        self.log = LogFile(self._files[1], self._files[2])
        self.is_verified = False
        # A committed index that covers all that this replica has shown to anyone. Derived state that is
        # behind it would be a rollback, even if that state is valid for an earlier prefix of the log.
        self.exposed_index = 0

    async def open_storage(self) -> None:
        """Make whatever a crash left durable, then decide whether this replica is verified."""
        await self._files[0].sync()
        marker = decode_marker(self._disk.read_marker())
        await self.log.open_log(marker.log_index if marker else None)
        is_vote_intact = self.votes.is_intact()
        if marker is not None and is_vote_intact and self._contains_marker(marker):
            self.exposed_index = marker.exposed_index
            self.mark_verified()
        else:
            self.mark_unverified()
        if not is_vote_intact:
            await self.votes.rewrite_slots()
        if self.votes.head.vote.term < self.log.last.term:
            await self.store_changes(Write(Vote(self.log.last.term), self.log.last.log_index, []))

    async def store_changes(self, write: Write) -> None:
        if write.vote is not None:
            await self.votes.store_vote(write.vote)
            self._write_marker()
        if write.kept_index < self.log.last.log_index:
            # The marker moves back first. A crash in between then still finds its head in the log.
            self.log.hide_entries_after(write.kept_index)
            self._write_marker()
            await self.log.truncate_after(write.kept_index)
        if write.entries:
            await self.log.append_entries(write.entries)
            self._write_marker()

    async def copy_log_files(self, suffix: str) -> None:
        """Keep a damaged log before it is truncated: the entries after the damage may be the last copy."""
        for name, source in zip((ENTRY_FILE_NAME, INDEX_FILE_NAME), self._files[1:], strict=True):
            with contextlib.closing(self._disk.open_file(name + suffix)) as target:
                target.truncate(0)
                for offset in range(0, source.get_size_bytes(), MAX_BATCH_SIZE_BYTES):
                    target.append(source.read(offset, MAX_BATCH_SIZE_BYTES))
                    await target.sync()

    def mark_verified(self) -> None:
        self.is_verified = True
        self._write_marker()

    def mark_unverified(self) -> None:
        self.is_verified = False
        self._disk.delete_marker()

    def raise_exposed_index(self, index: int) -> None:
        if index > self.exposed_index:
            self.exposed_index = index
            self._write_marker()

    def close_files(self) -> None:
        for file in self._files:
            file.close()

    def _write_marker(self) -> None:
        if self.is_verified:
            self._disk.write_marker(seal(_MARKER.pack(STORAGE_VERSION, *astuple(self._create_marker()))))

    def _create_marker(self) -> StorageMarker:
        last = self.log.last
        return StorageMarker(self.votes.head_digest, last.log_index, last.digest, self.exposed_index)

    def _contains_marker(self, marker: StorageMarker) -> bool:
        if not self.votes.contains_digest(marker.vote_digest) or marker.log_index > self.log.last.log_index:
            return False
        try:
            return self.log.read_position(marker.log_index).digest == marker.log_digest
        except DamagedEntryError:
            return False
