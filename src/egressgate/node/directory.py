"""`Directory` on a Linux file system."""

# ruff: noqa: PTH102, PTH105, PTH108, PTH116, PTH208

import contextlib
import errno
import fcntl
import mmap
import os
import threading
from pathlib import Path

from egressgate.node.thread_pool import ThreadPool
from egressgate.storage.files import read_descriptor_range, sync_directory

_DIRECT_BUFFER_BYTES = 2 * 2**20
_thread_state = threading.local()


class LocalDirectory:
    def __init__(self, path: Path, pool: ThreadPool) -> None:
        self._prefix = f"{path}/"  # Joining a `Path` takes longer than most of the system calls here.
        self._path = path
        self._pool = pool
        # An earlier process may have died before it synced a name in the directory, or the directory's own.
        self._has_inherited_names = self._needs_parent_sync = True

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
        if self._has_inherited_names:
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

    async def write_range(self, name: str, offset: int, data: bytes | memoryview) -> None:
        def write_in_thread() -> None:
            descriptor = self._open_for_writing(name)
            try:
                _write_all(descriptor, offset, memoryview(data))
            finally:
                os.close(descriptor)

        await self._pool.run_job(write_in_thread)

    def create_file(self, name: str) -> bool:
        try:
            os.close(self._open_for_writing(name, os.O_EXCL))
        except FileExistsError:
            return False
        return True

    async def write_existing_range(self, name: str, offset: int, data: memoryview, needs_sync: bool) -> None:
        def write_in_thread() -> None:
            descriptor = os.open(self._prefix + name, os.O_WRONLY)
            try:
                written_bytes = _write_whole_pages(descriptor, offset, data)
                _write_all(descriptor, offset + written_bytes, data[written_bytes:])
                if needs_sync:
                    _sync_content(descriptor)
            finally:
                os.close(descriptor)

        await self._pool.run_job(write_in_thread)

    async def sync_file(self, name: str, size_bytes: int) -> None:
        def sync_in_thread() -> None:
            descriptor = self._open_for_writing(name)
            try:
                os.ftruncate(descriptor, size_bytes)
                _sync_content(descriptor)
            finally:
                os.close(descriptor)

        await self._pool.run_job(sync_in_thread)

    async def replace_file(self, name: str, temporary_name: str, data: bytes) -> None:
        def replace_in_thread() -> None:
            descriptor = self._open_for_writing(temporary_name, os.O_TRUNC)
            try:
                _write_all(descriptor, 0, memoryview(data))
                _sync_content(descriptor)
            finally:
                os.close(descriptor)
            self.rename_file(temporary_name, name)
            self._sync_names()

        await self._pool.run_job(replace_in_thread)

    def rename_file(self, source_name: str, target_name: str) -> None:
        os.replace(self._prefix + source_name, self._prefix + target_name)

    def delete_file(self, name: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(self._prefix + name)

    async def sync_names(self) -> None:
        await self._pool.run_job(self._sync_names)

    def _open_for_writing(self, name: str, flags: int = 0) -> int:
        with contextlib.suppress(FileNotFoundError):
            return os.open(self._prefix + name, os.O_WRONLY | os.O_CREAT | flags, 0o600)
        with contextlib.suppress(FileExistsError):
            os.mkdir(self._prefix, 0o700)
            self._has_inherited_names, self._needs_parent_sync = False, True
        return os.open(self._prefix + name, os.O_WRONLY | os.O_CREAT | flags, 0o600)

    def _sync_names(self) -> None:
        with contextlib.suppress(FileNotFoundError):  # No file was ever written.
            sync_directory(self._path)
            if self._needs_parent_sync:
                sync_directory(self._path.parent)
            self._has_inherited_names = self._needs_parent_sync = False


def _sync_content(descriptor: int) -> None:
    try:
        os.fdatasync(descriptor)
    except OSError:
        # The unwritten pages are now marked clean. No later read may return them as stored.
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        raise


def _write_all(descriptor: int, offset: int, data: memoryview) -> None:
    written_bytes = 0
    while written_bytes < len(data):
        written_bytes += os.pwrite(descriptor, data[written_bytes:], offset + written_bytes)


def _write_whole_pages(descriptor: int, offset: int, data: memoryview) -> int:
    """Write a prefix of `data` with `O_DIRECT`, and return its size. It is 0 if the file system refuses that.

    Filling the page cache can cost more than TLS and hashing together (journal/ingest-files.md).
    """
    if (buffer := getattr(_thread_state, "buffer", None)) is None:
        buffer = _thread_state.buffer = memoryview(mmap.mmap(-1, _DIRECT_BUFFER_BYTES, mmap.MAP_PRIVATE))
    written_bytes, end = 0, len(data) - len(data) % mmap.PAGESIZE
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
        while written_bytes < end:
            size_bytes = min(end - written_bytes, len(buffer))
            buffer[:size_bytes] = data[written_bytes : written_bytes + size_bytes]  # For its alignment.
            written_bytes += os.pwrite(descriptor, buffer[:size_bytes], offset + written_bytes)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
    if written_bytes < len(data):
        fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
    return written_bytes
