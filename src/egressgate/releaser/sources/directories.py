"""Lists every file under a directory. Whatever cannot be listed is an error."""

import os
import stat
from collections.abc import Hashable, Iterator
from itertools import islice
from typing import NamedTuple

from pyarrow.fs import FileSelector, FileSystem, FileType, LocalFileSystem

from egressgate.errors import InputError

MAX_FILE_COUNT = 1_000_000
MAX_DIRECTORY_DEPTH = 64


class DirectoryEntry(NamedTuple):
    path: str
    size_bytes: int
    identity: Hashable  # Equal for every path that leads to one file.


def describe_entry(filesystem: FileSystem, path: str, size_bytes: int) -> DirectoryEntry:
    if not isinstance(filesystem, LocalFileSystem):
        return DirectoryEntry(path, size_bytes, (filesystem.type_name, path))
    return _describe_local_entry(path, os.stat(path))  # noqa: PTH116


def list_entries(filesystem: FileSystem, directory: str) -> list[DirectoryEntry]:
    """Return the files under `directory`, recursively and sorted by path."""
    if isinstance(filesystem, LocalFileSystem):
        # pyarrow would omit a broken symbolic link, and follow a cycle of links.
        found = _walk_local_directory(directory, (os.path.realpath(directory),))
    else:
        infos = filesystem.get_file_info(FileSelector(directory, recursive=True))
        found = (
            describe_entry(filesystem, info.path, info.size) for info in infos if info.type == FileType.File
        )
    entries = list(islice(found, MAX_FILE_COUNT + 1))
    if len(entries) > MAX_FILE_COUNT:
        raise InputError(f"{directory}: the directory has more than the limit of {MAX_FILE_COUNT} files")
    return sorted(entries, key=lambda entry: entry.path)


def _walk_local_directory(directory: str, real_ancestors: tuple[str, ...]) -> Iterator[DirectoryEntry]:
    if len(real_ancestors) > MAX_DIRECTORY_DEPTH:
        raise InputError(f"{directory}: directories are nested more than {MAX_DIRECTORY_DEPTH} deep")
    with os.scandir(directory) as children:
        for child in children:
            try:
                status = child.stat()
            except FileNotFoundError:
                if child.is_symlink():
                    raise InputError(f"{child.path}: the target of the symbolic link is missing") from None
                if child.name.startswith("."):
                    continue  # A writer renamed or removed its temporary file.
                raise
            if not stat.S_ISDIR(status.st_mode):
                known_path = None if child.is_symlink() else f"{real_ancestors[-1].rstrip('/')}/{child.name}"
                yield _describe_local_entry(child.path, status, known_path)
            elif (real_path := os.path.realpath(child.path)) not in real_ancestors:
                yield from _walk_local_directory(child.path, (*real_ancestors, real_path))


def _describe_local_entry(path: str, status: os.stat_result, real_path: str | None = None) -> DirectoryEntry:
    if not stat.S_ISREG(status.st_mode):
        raise InputError(f"{path}: not a regular file")
    if not path.isascii() and path != path.encode(errors="replace").decode():
        raise InputError(f"{path!a}: the path is not UTF-8; rename the file")
    # Some network file systems give unrelated files one inode number, but then report a single link.
    is_hard_link = status.st_nlink > 1
    identity = (status.st_dev, status.st_ino) if is_hard_link else real_path or os.path.realpath(path)
    return DirectoryEntry(path, status.st_size, identity)
