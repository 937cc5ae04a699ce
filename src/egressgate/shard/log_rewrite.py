"""Writes a second copy of a replica's log and index, and replaces the first with it.

Each entry keeps its position, so the marker and the derived state fit both copies.
"""

from egressgate.node.payload_store import NoSpaceError
from egressgate.storage.entries import RaftEntry
from egressgate.storage.interfaces import Disk
from egressgate.storage.log_file import LogFile
from egressgate.transport.interfaces import Worker

ENTRY_FILE_NAME = "mirrors.log"
INDEX_FILE_NAME = "mirrors.index"
# They are created, and renamed, in this order. An index without its log therefore follows the commit.
NEW_ENTRY_FILE_NAME = "mirrors.log.new"
NEW_INDEX_FILE_NAME = "mirrors.index.new"
MIN_FREE_BYTES = 64 << 20


class LogRewrite:
    """Creating one discards the content of an unfinished one."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self.files = [disk.open_file(name) for name in (NEW_ENTRY_FILE_NAME, NEW_INDEX_FILE_NAME)]
        for file in self.files:
            file.truncate(0)
        self.log_file = LogFile(*self.files)

    async def append_entries(self, entries: list[RaftEntry], source_size_bytes: int) -> None:
        require_space(self._disk, source_size_bytes, self.log_file.size_bytes)
        await self.log_file.append_entries(entries)

    async def commit_files(self, run_in_worker: Worker) -> None:
        await self.files[1].sync()
        await run_in_worker(self._rename_files)

    def _rename_files(self) -> None:
        self._disk.replace_file(NEW_ENTRY_FILE_NAME, ENTRY_FILE_NAME)
        # A crash here leaves the old index, which `recover_rewrite` replaces.
        self._disk.replace_file(NEW_INDEX_FILE_NAME, INDEX_FILE_NAME)

    async def discard_files(self) -> None:
        for file in self.files:
            file.truncate(0)
            await file.sync()

    def close_files(self) -> None:
        for file in self.files:
            file.close()


def require_space(disk: Disk, source_size_bytes: int, written_bytes: int = 0) -> None:
    """Raise unless the rest of the copy leaves the margin that deliveries need."""
    needed_bytes = source_size_bytes - written_bytes + max(source_size_bytes // 8, MIN_FREE_BYTES)
    if disk.get_free_bytes() < needed_bytes:
        raise NoSpaceError(f"the compaction of {ENTRY_FILE_NAME} needs {needed_bytes:,} free bytes")


async def recover_rewrite(disk: Disk) -> None:
    """Finish a committed rewrite, or empty the files of any other, which may hold erased payloads."""
    if disk.has_file(NEW_ENTRY_FILE_NAME):
        await (rewrite := LogRewrite(disk)).discard_files()
        rewrite.close_files()
    elif disk.has_file(NEW_INDEX_FILE_NAME):
        disk.replace_file(NEW_INDEX_FILE_NAME, INDEX_FILE_NAME)
