"""`Disk` on a Linux file system."""

import errno
import fcntl
import mmap
import os
import re
import sqlite3
import sys
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from egressgate.errors import InputError
from egressgate.node.directory import LocalDirectory
from egressgate.node.thread_pool import ThreadPool
from egressgate.storage.files import create_directory, read_checksummed_range, read_descriptor_range

BOOT_ID_FILE = Path("/proc/sys/kernel/random/boot_id")
MOUNTS_FILE = Path("/proc/self/mounts")
VOLATILE_FILE_SYSTEMS = ("tmpfs", "ramfs")
MARKER_FILE_NAME = "marker"
MARKER_FORMAT = b"egressgate-marker/v1 "
MAX_CONCURRENT_SYNCS = 4
MAX_CONCURRENT_DIRECTORY_JOBS = 8


class LocalFile:
    def __init__(self, descriptor: int, pool: ThreadPool) -> None:
        self._descriptor = descriptor
        self._pool = pool
        self._sync_lock = threading.Lock()
        self._sync_error: OSError | None = None

    def get_size_bytes(self) -> int:
        return os.lseek(self._descriptor, 0, os.SEEK_END)

    def read(self, offset: int, size_bytes: int) -> bytes:
        return read_descriptor_range(self._descriptor, offset, size_bytes)

    def read_with_zero_fill(self, offset: int, size_bytes: int) -> bytes:
        return read_checksummed_range(self._descriptor, offset, size_bytes)

    def append(self, data: bytes) -> None:
        # Unlike a repair, it must not replace an unreadable page, which holds acknowledged data.
        self._write_range(self.get_size_bytes(), data)

    def overwrite(self, offset: int, data: bytes) -> None:
        try:
            self._write_range(offset, data)
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            # The kernel reads a page before it changes a part of it, so an unreadable one is replaced whole.
            start, end = offset - offset % mmap.PAGESIZE, offset + len(data)
            prefix = self.read_with_zero_fill(start, offset - start)
            self._write_range(start, prefix + data + self.read_with_zero_fill(end, -end % mmap.PAGESIZE))

    def _write_range(self, offset: int, data: bytes) -> None:
        written_bytes = os.pwrite(self._descriptor, data, offset)
        while written_bytes < len(data):
            written_bytes += os.pwrite(self._descriptor, data[written_bytes:], offset + written_bytes)

    def truncate(self, size_bytes: int) -> None:
        os.ftruncate(self._descriptor, size_bytes)

    async def sync(self) -> None:
        await self._pool.run_job(self._sync_in_thread)

    def close(self) -> None:
        # The kernel reuses descriptor numbers, so a later call must fail instead of reaching another file.
        descriptor, self._descriptor = self._descriptor, -1
        if descriptor >= 0:
            os.close(descriptor)

    def _sync_in_thread(self) -> None:
        # Linux reports a lost write to one fdatasync only; a concurrent or later one would report success.
        with self._sync_lock:
            if self._sync_error is not None:
                raise self._sync_error
            try:
                os.fdatasync(self._descriptor)
            except OSError as error:
                self._sync_error = error
                # The unwritten pages are now marked clean. A restarted node must not read them as stored.
                with suppress(OSError):
                    os.posix_fadvise(self._descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
                raise


class LocalDisk:
    """Created by `open_disk`. `directory_descriptor` is the open, locked `data_directory`."""

    def __init__(
        self,
        data_directory: Path,
        directory_descriptor: int,
        runtime_directory: Path,
        pool: ThreadPool,
        directory_pool: ThreadPool,
    ) -> None:
        self._data_directory = data_directory
        self._directory_descriptor = directory_descriptor
        self._pool = pool
        self._directory_pool = directory_pool
        self._marker_file = runtime_directory / MARKER_FILE_NAME
        self._new_marker_file = runtime_directory / f"{MARKER_FILE_NAME}.new"
        self._open_marker: LocalFile | None = None
        self._marker_size_bytes = 0
        # The boot ID invalidates a marker that is copied from another machine or restored after a reboot.
        self._marker_header = MARKER_FORMAT + BOOT_ID_FILE.read_bytes()

    def open_file(self, name: str) -> LocalFile:
        descriptor = os.open(self._get_path(name), os.O_RDWR | os.O_CREAT, 0o600)
        # Also for an existing file: its creator may have crashed before this sync.
        os.fsync(self._directory_descriptor)
        # An earlier process may have died after a failed sync, and left unwritten pages marked clean.
        os.fdatasync(descriptor)
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        return LocalFile(descriptor, self._pool)

    def open_directory(self, name: str) -> LocalDirectory:
        return LocalDirectory(self._get_path(name), self._directory_pool)

    def has_file(self, name: str) -> bool:
        return self._get_path(name).exists()

    def get_free_bytes(self) -> int:
        status = os.fstatvfs(self._directory_descriptor)
        # Some FUSE file systems report no capacity.
        return status.f_bavail * status.f_frsize if status.f_blocks else sys.maxsize

    def replace_file(self, source_name: str, target_name: str) -> None:
        self._get_path(source_name).replace(self._get_path(target_name))
        os.fsync(self._directory_descriptor)

    def open_database(self, name: str) -> sqlite3.Connection:
        path = self._get_path(name)
        if not path.exists():
            path.touch(0o600)
        connection = sqlite3.connect(path)
        try:
            connection.execute("PRAGMA synchronous = NORMAL")
            connection.execute("PRAGMA journal_mode = WAL")
        except sqlite3.Error:
            connection.close()
            raise
        return connection

    def delete_database(self, name: str) -> None:
        # The main file goes last: a leftover WAL must never be applied to a new database.
        for suffix in ("-wal", "-shm", "-journal", ""):
            self._get_path(name + suffix).unlink(missing_ok=True)
        os.fsync(self._directory_descriptor)

    def read_marker(self) -> bytes | None:
        return read_marker_file(self._marker_file)

    def write_marker(self, marker: bytes) -> None:
        contents = self._marker_header + marker
        if self._open_marker is not None and len(contents) == self._marker_size_bytes <= mmap.PAGESIZE:
            # The kernel copies a write within one page whole, even if the process is killed meanwhile.
            self._open_marker.overwrite(0, contents)
            return
        self.close_marker()
        self._new_marker_file.write_bytes(contents)
        self._new_marker_file.replace(self._marker_file)
        self._open_marker = LocalFile(os.open(self._marker_file, os.O_WRONLY), self._pool)
        self._marker_size_bytes = len(contents)

    def delete_marker(self) -> None:
        self.close_marker()
        self._marker_file.unlink(missing_ok=True)

    def close_marker(self) -> None:
        if self._open_marker is not None:
            self._open_marker.close()
            self._open_marker = None

    def _get_path(self, name: str) -> Path:
        if "/" in name or name in ("", ".", ".."):
            raise ValueError(f"name {name!r} is not a file name")
        return self._data_directory / name


@contextmanager
def open_disk(data_directory: Path, runtime_directory: Path) -> Iterator[LocalDisk]:
    """Create and exclusively lock both directories. `runtime_directory` must be on tmpfs or ramfs."""
    file_system = find_file_system_type(runtime_directory, MOUNTS_FILE.read_text(errors="surrogateescape"))
    if file_system is not None and file_system not in VOLATILE_FILE_SYSTEMS:
        raise InputError(
            f"runtime_directory {runtime_directory} is on {file_system}; it must be on tmpfs or ramfs, "
            "such as /run or /dev/shm, so that no disk snapshot restores it"
        )
    with ExitStack() as stack:
        descriptor = stack.enter_context(lock_directory(data_directory))
        stack.enter_context(lock_directory(runtime_directory))
        # Separate from the CPU workers, so that a sync never queues behind a computation.
        pool = ThreadPool("sync", MAX_CONCURRENT_SYNCS)
        stack.callback(pool.close_pool)
        directory_pool = ThreadPool("directory", MAX_CONCURRENT_DIRECTORY_JOBS)
        stack.callback(directory_pool.close_pool)
        disk = LocalDisk(data_directory, descriptor, runtime_directory, pool, directory_pool)
        stack.callback(disk.close_marker)
        yield disk


def read_marker_file(path: Path) -> bytes | None:
    """Return None unless the marker is of this boot."""
    try:
        contents = path.read_bytes()
    except FileNotFoundError:
        return None
    header = MARKER_FORMAT + BOOT_ID_FILE.read_bytes()
    return contents.removeprefix(header) if contents.startswith(header) else None


def find_file_system_type(path: Path, mounts: str) -> str | None:
    """Return the type of the file system that holds `path`, given the text of /proc/self/mounts."""
    types_by_mount_point = {}
    for line in mounts.splitlines():
        _, escaped_mount_point, file_system, *_ = line.split(" ")
        mount_point = re.sub(r"\\([0-7]{3})", lambda match: chr(int(match[1], 8)), escaped_mount_point)
        types_by_mount_point[mount_point] = file_system  # A later mount hides an earlier one.
    path = path.resolve()
    candidates = (types_by_mount_point.get(str(directory)) for directory in (path, *path.parents))
    return next(filter(None, candidates), None)


@contextmanager
def lock_directory(directory: Path) -> Iterator[int]:
    """Durably create `directory` if it is absent, and yield its exclusively locked descriptor."""
    try:
        create_directory(directory, 0o700)
        descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    except OSError as error:
        raise InputError(f"cannot open the directory {directory}: {error.strerror}") from error
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InputError(f"the directory {directory} is in use by another process") from None
        yield descriptor
    finally:
        os.close(descriptor)
