"""`Directory` on a Linux file system."""

# ruff: noqa: PTH102, PTH105, PTH108, PTH116, PTH208

import contextlib
import os
from pathlib import Path

from egressgate.node.thread_pool import ThreadPool
from egressgate.storage.files import read_descriptor_range, sync_directory


class LocalDirectory:
    def __init__(self, path: Path, pool: ThreadPool) -> None:
        self._prefix = f"{path}/"  # Joining a `Path` takes longer than most of the system calls here.
        self._path = path
        self._pool = pool
        self._was_synced = False  # By this process.

    def list_names(self) -> list[str]:
        try:
            return os.listdir(self._prefix)
        except FileNotFoundError:
            return []

    def get_size_bytes(self, name: str) -> int | None:
        try:
            size_bytes = os.stat(self._prefix + name).st_size
        except FileNotFoundError:
            return None
        if not self._was_synced:  # An earlier process may have died between a rename and its sync.
            self._sync_names()
        return size_bytes

    async def read_range(self, name: str, offset: int, size_bytes: int) -> bytes:
        def read_in_thread() -> bytes:
            try:
                descriptor = os.open(self._prefix + name, os.O_RDONLY)
            except FileNotFoundError:
                return b""
            try:
                return read_descriptor_range(descriptor, offset, size_bytes)
            finally:
                os.close(descriptor)

        return await self._pool.run_job(read_in_thread)

    async def write_range(self, name: str, offset: int, data: bytes) -> None:
        await self._pool.run_job(lambda: _write_and_close(self._open_for_writing(name), offset, data))

    async def write_existing_range(self, name: str, offset: int, data: memoryview) -> None:
        path = self._prefix + name
        await self._pool.run_job(lambda: _write_and_close(os.open(path, os.O_WRONLY), offset, data))

    async def sync_file(self, name: str, size_bytes: int) -> None:
        def sync_in_thread() -> None:
            descriptor = self._open_for_writing(name)
            try:
                os.ftruncate(descriptor, size_bytes)
                os.fdatasync(descriptor)
            except OSError:
                # The unwritten pages are now marked clean. No later read may return them as stored.
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
                raise
            finally:
                os.close(descriptor)

        await self._pool.run_job(sync_in_thread)

    def rename_file(self, source_name: str, target_name: str) -> None:
        os.replace(self._prefix + source_name, self._prefix + target_name)

    def delete_file(self, name: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(self._prefix + name)

    async def sync_names(self) -> None:
        await self._pool.run_job(self._sync_names)

    def _open_for_writing(self, name: str) -> int:
        with contextlib.suppress(FileNotFoundError):
            return os.open(self._prefix + name, os.O_WRONLY | os.O_CREAT, 0o600)
        with contextlib.suppress(FileExistsError):
            os.mkdir(self._prefix, 0o700)
            self._was_synced = False
        return os.open(self._prefix + name, os.O_WRONLY | os.O_CREAT, 0o600)

    def _sync_names(self) -> None:
        if not self._path.exists():  # No file was ever written.
            return
        sync_directory(self._path)
        if not self._was_synced:
            sync_directory(self._path.parent)
        self._was_synced = True


def _write_and_close(descriptor: int, offset: int, data: bytes | memoryview) -> None:
    try:
        view, written_bytes = memoryview(data), 0
        while written_bytes < len(view):
            written_bytes += os.pwrite(descriptor, view[written_bytes:], offset + written_bytes)
    finally:
        os.close(descriptor)
