"""Mounted file systems, local or remote. Whatever cannot be listed is an error."""

import os
import stat
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import islice

from egressgate.errors import InputError
from egressgate.releaser.stores.concurrency import MIN_NETWORK_LATENCY_SECONDS, map_requests
from egressgate.releaser.stores.store import MAX_FILE_COUNT, FileEntry, build_change_error, check_file_count

MAX_DIRECTORY_DEPTH = 64
_MAX_DIRECTORY_PATH_COUNT = 64  # Directories that link to each other have a factorial number of paths.
_PROBE_COUNT = 5
_STATUS_GROUP_SIZE = 4096  # A status takes more memory than the entry that it becomes.


class LocalStore:
    """Implements `store.Store`."""

    is_local = True

    def find_file(self, path: str) -> FileEntry | None:
        status = _find_status(path)
        return None if status is None or stat.S_ISDIR(status.st_mode) else _describe_file(path, status)

    def is_directory(self, path: str) -> bool:
        return (status := _find_status(path)) is not None and stat.S_ISDIR(status.st_mode)

    def list_files(self, directory: str) -> list[FileEntry]:
        if not self.is_directory(directory):
            return []
        walk = _walk_directory(directory, (os.path.realpath(directory),), Counter())
        entries = list(islice(walk, MAX_FILE_COUNT + 1))
        check_file_count(directory, len(entries))
        return sorted(entries, key=lambda entry: entry.path)

    def list_file_names(self, directory: str) -> list[str]:
        with os.scandir(directory) as children:
            return sorted(child.name for child in children if not child.is_dir(follow_symlinks=False))

    def list_directory_names(self, directory: str) -> list[str]:
        with os.scandir(directory) as children:
            return [child.name for child in children if child.is_dir(follow_symlinks=False)]

    def list_modification_times(self, directory: str) -> dict[str, float]:
        paths = (entry.path for entry in self.list_files(directory))
        return {path: status.st_mtime for path in paths if (status := _find_status(path))}

    def read_file(self, entry: FileEntry, start: int = 0, end: int | None = None) -> bytes:
        with open_listed_file(entry) as descriptor:
            return read_listed_range(descriptor, entry, start, end)

    async def fetch_range(self, entry: FileEntry, start: int, end: int) -> memoryview:
        import asyncio

        return memoryview(await asyncio.to_thread(self.read_file, entry, start, end))

    def has_latency(self, entries: Sequence[FileEntry]) -> bool:
        """Measure it, because the type of a file system does not tell what is in its cache."""

        def measure_read_seconds(index: int) -> float:
            entry, start_seconds = entries[index * len(entries) // _PROBE_COUNT], time.perf_counter()
            offset = index * entry.size_bytes // _PROBE_COUNT
            self.read_file(entry, offset, offset + 1)
            return time.perf_counter() - start_seconds

        try:
            return all(
                measure_read_seconds(each) > MIN_NETWORK_LATENCY_SECONDS for each in range(_PROBE_COUNT)
            )
        except OSError:
            return False  # The reader of the file reports the error.


LOCAL_STORE = LocalStore()


def read_listed_range(descriptor: int, entry: FileEntry, start: int, end: int | None) -> bytes:
    """`descriptor` is from `open_listed_file`."""
    span = range(entry.size_bytes)[start:end]
    data = os.pread(descriptor, len(span), span.start)
    while len(data) < len(span):
        if not (rest := os.pread(descriptor, len(span) - len(data), span.start + len(data))):
            raise build_change_error(entry.path)
        data += rest
    return data


@contextmanager
def open_listed_file(entry: FileEntry) -> Iterator[int]:
    """Yield a descriptor. Afterwards, raise FileChangedError unless the file still has the listed version.

    That error replaces any other from the body, which a change may have caused.
    """

    def check_version() -> None:
        status = os.fstat(descriptor)
        if (status.st_size, _get_version(status)) != (entry.size_bytes, entry.version):
            raise build_change_error(entry.path) from None

    try:
        descriptor = os.open(entry.path, os.O_RDONLY)
    except (FileNotFoundError, NotADirectoryError):
        raise build_change_error(entry.path) from None
    try:
        yield descriptor
    except Exception:
        check_version()
        raise
    else:
        check_version()
    finally:
        os.close(descriptor)


def _get_version(status: os.stat_result) -> str:
    """As in native/part_io.c. The change time, which no writer can restore, comes last, after a space.

    Only a block device has lasting inode numbers: FUSE and CIFS mounts renumber a file that left the cache.
    """
    return f"{status.st_mtime_ns}/{status.st_ino if os.major(status.st_dev) else 0} {status.st_ctime_ns}"


def _find_status(path: str) -> os.stat_result | None:
    try:
        return os.stat(path)  # noqa: PTH116
    except (FileNotFoundError, NotADirectoryError):
        return None


def _walk_directory(
    directory: str, real_ancestors: tuple[str, ...], visit_counts: Counter[str]
) -> Iterator[FileEntry]:
    visit_counts[real_ancestors[-1]] += 1
    if visit_counts[real_ancestors[-1]] > _MAX_DIRECTORY_PATH_COUNT:
        raise InputError(
            f"{real_ancestors[-1]}: symbolic links lead to this directory by more than "
            f"{_MAX_DIRECTORY_PATH_COUNT} paths; remove the links"
        )
    if len(real_ancestors) > MAX_DIRECTORY_DEPTH:
        raise InputError(f"{directory}: directories are nested more than {MAX_DIRECTORY_DEPTH} deep")
    with os.scandir(directory) as iterator:
        children = list(islice(iterator, MAX_FILE_COUNT + 1))
    check_file_count(directory, len(children))
    groups = (
        children[start : start + _STATUS_GROUP_SIZE] for start in range(0, len(children), _STATUS_GROUP_SIZE)
    )
    statuses = (
        status
        for group in groups
        for status in map_requests(_find_status, [child.path for child in group], is_local=True)
    )
    for child, status in zip(children, statuses, strict=True):
        if status is None:
            if child.is_symlink():
                raise InputError(f"{child.path}: the target of the symbolic link is missing")
            if not child.name.startswith("."):  # A writer renames or removes its temporary files.
                raise build_change_error(child.path)
        elif not stat.S_ISDIR(status.st_mode):
            known_path = None if child.is_symlink() else f"{real_ancestors[-1].rstrip('/')}/{child.name}"
            yield _describe_file(child.path, status, known_path)
        elif (real_path := os.path.realpath(child.path)) not in real_ancestors:
            yield from _walk_directory(child.path, (*real_ancestors, real_path), visit_counts)


def _describe_file(path: str, status: os.stat_result, real_path: str | None = None) -> FileEntry:
    if not stat.S_ISREG(status.st_mode):
        raise InputError(f"{path}: not a regular file")
    if not path.isascii() and path != path.encode(errors="replace").decode():
        raise InputError(f"{path!a}: the path is not UTF-8; rename the file")
    # Some network file systems give unrelated files one inode number, but then report a single link.
    is_hard_link = status.st_nlink > 1
    real_path = real_path or os.path.realpath(path)
    target_path = None if real_path == path else real_path  # An equal copy would double the paths' memory.
    identity = (status.st_dev, status.st_ino) if is_hard_link else target_path or path
    return FileEntry(path, status.st_size, _get_version(status), identity, target_path)
