"""Finds outcome files, on a local disk or in an object store, and determines their formats.

Every file in a directory is read exactly once, listed as ignored, or refused.
"""

import os
import posixpath
from collections.abc import Hashable, Iterable, Iterator
from contextlib import contextmanager
from os import PathLike

import pyarrow as pa
from pyarrow.fs import FileSystem, FileType

from egressgate.errors import InputError, NotFoundError
from egressgate.releaser.sources import file_names, table_formats
from egressgate.releaser.sources.copies import check_copy_names
from egressgate.releaser.sources.directories import DirectoryEntry, describe_entry, list_entries
from egressgate.releaser.sources.file_names import FileFormat
from egressgate.releaser.sources.locations import Location, is_url, resolve_location
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.transport.redaction import redact_url

__all__ = ["FileFormat", "FileListing", "Location", "OutcomeFile", "find_outcome_files", "list_outcome_files"]

_FORMATS_BY_MAGIC: dict[bytes, FileFormat] = {b"PAR1": "parquet", b"ARRO": "arrow"}


class FileListing(list[OutcomeFile]):
    """The files to read, in order, with the paths that were left out."""

    def __init__(self) -> None:
        self.ignored_paths: list[str] = []


def find_outcome_files(locations: Location | Iterable[Location]) -> FileListing:
    """List the named files and the files under the named directories. A file named twice is listed once."""
    builder = _ListingBuilder()
    for location in [locations] if isinstance(locations, str | PathLike) else locations:
        name = redact_url(os.fspath(location)) if is_url(location) else os.fspath(location)
        with convert_file_errors(name):
            filesystem, path = resolve_location(location)
            info = filesystem.get_file_info(path)
            if info.type == FileType.NotFound:
                raise NotFoundError(f"{name}: no such file or directory")
            if info.type != FileType.Directory:
                # The name of a symbolic link gives the format and the partitions, not that of its target.
                named_path = path if is_url(location) else os.path.abspath(location)  # noqa: PTH100
                builder.add_file(filesystem, describe_entry(filesystem, path, info.size), named_path)
            elif builder.add_directory(filesystem, path) == 0:
                raise InputError(f"{name}: the directory holds no outcome files")
    if not builder.listing:
        raise InputError("no outcome files were named")
    return builder.finish_listing()


def list_outcome_files(filesystem: FileSystem, directory: str) -> FileListing:
    """List the outcome files under `directory`, recursively and sorted by path. There may be none."""
    builder = _ListingBuilder()
    with convert_file_errors(directory):
        builder.add_directory(filesystem, directory)
    return builder.finish_listing()


@contextmanager
def convert_file_errors(name: str) -> Iterator[None]:
    """Turn an error of a file system into an InputError that starts with `name`."""
    try:
        yield
    except (OSError, ValueError, pa.ArrowException) as error:
        raise InputError(f"{name}: {error}") from None


class _ListingBuilder:
    def __init__(self) -> None:
        self.listing = FileListing()
        self._files_by_identity: dict[Hashable, OutcomeFile] = {}
        self._checked_directories: set[str] = set()

    def add_file(self, filesystem: FileSystem, entry: DirectoryEntry, named_path: str) -> None:
        directory = posixpath.dirname(entry.path)
        table_formats.check_enclosing_directories(filesystem, directory, self._checked_directories)
        try:
            self._add_entry(filesystem, entry, named_path)
        except InputError as error:
            raise InputError(f"{entry.path}: {error}") from None

    def add_directory(self, filesystem: FileSystem, directory: str) -> int:
        """Return the number of outcome files under `directory`, including those that were added before."""
        table_formats.check_enclosing_directories(filesystem, directory, self._checked_directories)
        entries = {entry.path: entry for entry in list_entries(filesystem, directory)}
        table_formats.check_table_paths(entries)
        ignored_paths = [path for path in entries if file_names.is_ignored_name(path.rpartition("/")[2])]
        for path in ignored_paths:
            del entries[path]
        table_formats.check_commit_markers(filesystem, entries, ignored_paths)
        self.listing.ignored_paths += ignored_paths
        for path, entry in entries.items():
            try:
                file_names.check_published_path(path.removeprefix(directory).strip("/"))
                self._add_entry(filesystem, entry, path)
            except InputError as error:
                raise InputError(f"{path}: {error}") from None
        return len(entries)

    def finish_listing(self) -> FileListing:
        read_paths = {file.path for file in self.listing}
        self.listing.ignored_paths = sorted(set(self.listing.ignored_paths) - read_paths)
        check_copy_names(self.listing)
        return self.listing

    def _add_entry(self, filesystem: FileSystem, entry: DirectoryEntry, named_path: str) -> None:
        directory, _, name = named_path.rpartition("/")
        _, suffix, codec = file_names.split_file_name(name)
        file_format = None if suffix or codec else _read_magic_format(filesystem, entry)
        file = OutcomeFile(
            filesystem,
            entry.path,
            entry.size_bytes,
            file_format or file_names.get_suffix_format(suffix),
            codec,
            file_names.parse_partition_values(directory),
        )
        if codec is not None and file.size_bytes == 0 and file.format in ("csv", "jsonl"):
            raise InputError(f"the file has 0 bytes, which is not a {codec} stream; it is truncated")
        original = self._files_by_identity.setdefault(entry.identity, file)
        if original is file:
            self.listing.append(file)
        elif original.partition_values == file.partition_values:
            self.listing.ignored_paths.append(file.path)
        else:
            raise InputError(f"it is the same file as {original.path}, but in another Hive partition")


def _read_magic_format(filesystem: FileSystem, entry: DirectoryEntry) -> FileFormat | None:
    """Athena, Trino and Hive write Parquet files without a suffix."""
    with filesystem.open_input_file(entry.path) as source:
        return _FORMATS_BY_MAGIC.get(source.read(4))
