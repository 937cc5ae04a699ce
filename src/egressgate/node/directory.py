"""`Directory` on a Linux file system."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from egressgate.node.thread_pool import ThreadPool
from egressgate.storage.files import read_checksummed_range


@contextlib.contextmanager
def _open_descriptor(path: Path, flags: int) -> Iterator[int]:
    descriptor = os.open(path, flags, 0o600)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


class LocalDirectory:
    def __init__(self, path: Path, pool: ThreadPool) -> None:
        self._path = path
        self._pool = pool
        self._was_synced = False  # By this process.

    def list_names(self) -> list[str]:
        try:
            return [path.name for path in self._path.iterdir()]
        except FileNotFoundError:
            return []

    def get_size_bytes(self, name: str) -> int | None:
        try:
            size_bytes = (self._path / name).stat().st_size
        except FileNotFoundError:
            return None
        if not self._was_synced:  # An earlier process may have died between a rename and its sync.
            self._sync_names()
        return size_bytes

    async def read_range(self, name: str, offset: int, size_bytes: int) -> bytes:
        def read_in_thread() -> bytes:
            try:
                with _open_descriptor(self._path / name, os.O_RDONLY) as descriptor:
                    return read_checksummed_range(descriptor, offset, size_bytes)
            except FileNotFoundError:
                return b""

        return await self._pool.run_job(read_in_thread)

    async def write_range(self, name: str, offset: int, data: bytes) -> None:
        def write_in_thread() -> None:
            with contextlib.suppress(FileExistsError):
                self._path.mkdir(0o700)
                self._was_synced = False
            with _open_descriptor(self._path / name, os.O_WRONLY | os.O_CREAT) as descriptor:
                view, written_bytes = memoryview(data), 0
                while written_bytes < len(view):
                    written_bytes += os.pwrite(descriptor, view[written_bytes:], offset + written_bytes)

        await self._pool.run_job(write_in_thread)

    async def sync_file(self, name: str, size_bytes: int) -> None:
        def sync_in_thread() -> None:
            with _open_descriptor(self._path / name, os.O_WRONLY | os.O_CREAT) as descriptor:
                os.ftruncate(descriptor, size_bytes)
                try:
                    os.fdatasync(descriptor)
                except OSError:
                    # The unwritten pages are now marked clean. No later read may return them as stored.
                    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
                    raise

        await self._pool.run_job(sync_in_thread)

    def rename_file(self, source_name: str, target_name: str) -> None:
        (self._path / source_name).replace(self._path / target_name)

    def delete_file(self, name: str) -> None:
        (self._path / name).unlink(missing_ok=True)

    async def sync_names(self) -> None:
        await self._pool.run_job(self._sync_names)

    def _sync_names(self) -> None:
        for path in (self._path,) if self._was_synced else (self._path, self._path.parent):
            with _open_descriptor(path, os.O_RDONLY | os.O_DIRECTORY) as descriptor:
                os.fsync(descriptor)
        self._was_synced = True
