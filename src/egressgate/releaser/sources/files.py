"""Finds outcome files, on a local disk or in an object store, and determines their formats.

Every file in a directory is read exactly once, listed as ignored, or refused.
"""

import os
import posixpath
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import cached_property, partial
from itertools import compress
from os import PathLike
from pathlib import PurePosixPath

from egressgate.errors import FileChangedError, InputError, NotFoundError
from egressgate.releaser.sources import file_names, table_formats
from egressgate.releaser.sources.checksums import Checksum, find_adjacent_checksums, list_checksums
from egressgate.releaser.sources.client_calls import ClientCalls
from egressgate.releaser.sources.concurrency import map_requests
from egressgate.releaser.sources.copies import check_copy_names
from egressgate.releaser.sources.file_names import FileFormat
from egressgate.releaser.sources.local_store import LOCAL_STORE
from egressgate.releaser.sources.locations import Location, is_url, list_unresolved_paths, resolve_location
from egressgate.releaser.sources.marker import (
    MARKER_FILE_NAME,
    Marker,
    find_late_parts,
    read_listed_marker,
    resolve_listed_paths,
)
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sources.store import FileEntry, Store, convert_file_errors
from egressgate.transport.redaction import redact_url

__all__ = [
    "FileFormat",
    "FileListing",
    "Location",
    "OutcomeFile",
    "convert_file_errors",
    "find_outcome_files",
    "list_outcome_files",
]

_FORMATS_BY_MAGIC: dict[bytes, FileFormat] = {b"PAR1": "parquet", b"ARRO": "arrow"}


class FileListing(list[OutcomeFile]):
    """The files to read, in order, with the paths that were left out."""

    def __init__(self) -> None:
        self.ignored_paths: list[str] = []
        self.entries: list[FileEntry] = []  # Everything that was found, read or ignored.
        self.base_versions: dict[str, int | None] = {}  # By the path of each marker that covers a file.
        self.checksums: list[Checksum] = []

    def choose_base_version(self, requested_version: int | None) -> int | None:
        """Return `requested_version`, by default that of the markers. Raise InputError if they disagree."""
        paths = {version: path for path, version in self.base_versions.items() if version is not None}
        if requested_version is None and len(paths) <= 1:
            return next(iter(paths), None)
        if not paths or requested_version in paths:
            return requested_version
        statements = ", and ".join(f"{path} has base_version {version}" for version, path in paths.items())
        raise InputError(f"{statements}; pass a base version that a marker has, or edit the marker")


def find_outcome_files(
    locations: Location | Iterable[Location], calls: ClientCalls | None = None
) -> FileListing:
    """List the named files and the files under the named directories. A file named twice is listed once."""
    open_stores: dict[Hashable, Store] = {}
    lookups = []
    for location in [locations] if isinstance(locations, str | PathLike) else locations:
        (store, path), text = resolve_location(location, open_stores, calls), os.fspath(location)
        # The name of a symbolic link gives the format and the partitions, not that of its target.
        name, named_path = (redact_url(text), path) if is_url(text) else (text, os.path.abspath(text))  # noqa: PTH100
        lookups.append(_Lookup(store, path, name, named_path, list_unresolved_paths(location)))
    if not lookups:
        raise InputError("no outcome files were named")
    requests = [
        request for each in lookups for request in (each.find_marker, each.list_files, each.find_file)
    ]
    _run_lookups(lookups, requests)
    builder = _ListingBuilder(lookups)
    builder.apply_enclosing_markers(lookups)
    for lookup in lookups:
        if (entry := lookup.get_named_file()) is not None:
            builder.add_file(lookup, entry)
        elif builder.add_directory(lookup) == 0 and lookup.marker is None:
            with convert_file_errors(lookup.name):
                if lookup.store.is_directory(lookup.path):
                    raise InputError(f"{lookup.name}: the directory holds no outcome files")
            raise NotFoundError(f"{lookup.name}: no such file or directory")
    return builder.finish_listing()


def list_outcome_files(store: Store, directory: str, unresolved_paths: Sequence[str] = ()) -> FileListing:
    """List the outcome files under `directory`, recursively and sorted by path. There may be none."""
    lookup = _Lookup(store, directory, directory, directory, unresolved_paths)
    _run_lookups([lookup], [lookup.find_marker, lookup.list_files])
    builder = _ListingBuilder([lookup])
    builder.add_directory(lookup)
    return builder.finish_listing()


@dataclass
class _Lookup:
    """What a store has at one location."""

    store: Store
    path: str
    name: str  # For messages.
    named_path: str
    unresolved_paths: Sequence[str]  # `path` with its symbolic links. They give no partitions.
    file: FileEntry | None = None
    marker: FileEntry | None = None
    denial: PermissionError | None = None
    entries: list[FileEntry] = field(default_factory=list)

    def find_file(self) -> None:
        with self._defer_denial():
            self.file = self.store.find_file(self.path)

    def find_marker(self) -> None:
        self.marker = _find_marker(self.store, self.path)

    def list_files(self) -> None:
        with self._defer_denial():
            self.entries = self.store.list_files(self.path)

    def get_named_file(self) -> FileEntry | None:
        """In a hierarchical namespace, Azure answers for a directory as for an empty file."""
        return self.file if self.file is not None and (self.file.size_bytes or not self.entries) else None

    @cached_property
    def enclosed_path(self) -> str:
        """The path by which the markers and checksum lists of enclosing directories refer to the location."""
        is_named = self.get_named_file() is not None or _is_partition(self.named_path)
        return str(PurePosixPath(self.named_path if is_named else self.path))

    def get_enclosed_path(self, entry: FileEntry) -> str:
        return self.enclosed_path + entry.path.removeprefix(self.path)

    def check_permission(self) -> None:
        """Credentials may cover only the file, or only the keys under the directory."""
        if self.denial is not None and not self.entries and not (self.file and self.file.size_bytes):
            raise InputError(f"{self.name}: {self.denial}")

    @contextmanager
    def _defer_denial(self) -> Iterator[None]:
        with convert_file_errors(self.name):
            try:
                yield
            except PermissionError as error:
                self.denial = error


def _is_partition(directory: str) -> bool:
    return "=" in posixpath.basename(directory)


def _may_exist(store: Store, path: str) -> bool:
    with suppress(PermissionError):  # Credentials may be limited to the arguments.
        return store.find_file(path) is not None
    return True


def _find_marker(store: Store, directory: str) -> FileEntry | None:
    # Credentials may be limited to the named file.
    with convert_file_errors(path := posixpath.join(directory, MARKER_FILE_NAME)), suppress(PermissionError):
        return store.find_file(path)
    return None


def _run_lookups(lookups: list[_Lookup], requests: list[Callable[[], None]]) -> None:
    """Make `requests` and check the directories around `lookups`, all in one round trip."""

    def check_parents(store: Store) -> None:
        denied_paths.extend(table_formats.check_enclosing_directories(store, parents[store]))

    parents, denied_paths = defaultdict(list), list[str]()
    for lookup in lookups:
        parents[lookup.store].append(lookup.path)
    checks = [partial(check_parents, store) for store in parents]
    map_requests(lambda request: request(), requests + checks, all(store.is_local for store in parents))
    for lookup in lookups:
        lookup.check_permission()
    entries = [entry for lookup in lookups for entry in (lookup.file, *lookup.entries) if entry]
    target_paths = [entry.target_path for entry in entries if entry.target_path]
    table_formats.check_table_paths(target_paths + [lookup.path for lookup in lookups if lookup.file])
    table_formats.check_original_files(
        (each.store, each.file.target_path or each.path) for each in lookups if each.file
    )
    denied_paths += table_formats.check_enclosing_directories(
        LOCAL_STORE, map(posixpath.dirname, target_paths)
    )
    table_formats.check_data_file_names(denied_paths, (entry.target_path or entry.path for entry in entries))


class _ListingBuilder:
    def __init__(self, lookups: list[_Lookup]) -> None:
        self.listing = FileListing()
        self._files_by_identity: dict[Hashable, OutcomeFile] = {}
        # By each directory that encloses an argument, and then by `_Lookup.get_enclosed_path`.
        self._named_files_by_directory: dict[tuple[Store, str], dict[str, FileEntry]] = defaultdict(dict)
        self._unresolved_paths: dict[str, set[str]] = defaultdict(set)  # Of those directories.
        self._late_paths: set[str] = set()  # The parts that the markers of those directories exclude.
        self._magic_formats = _read_magic_formats(lookups)

    def apply_enclosing_markers(self, lookups: list[_Lookup]) -> None:
        """Apply the marker beside each named file, and those above each partition. Call this first."""
        for lookup in lookups:
            self._record_enclosing_directories(lookup)
        directories = list(self._named_files_by_directory)
        is_local = all(store.is_local for store, _ in directories)
        self._late_paths.update(*map_requests(self._read_adjacent_marker, directories, is_local))
        for entries in self._named_files_by_directory.values():
            for path in self._late_paths.intersection(entries):
                del entries[path]

    def add_file(self, lookup: _Lookup, entry: FileEntry) -> None:
        self._record_entry(entry, lookup.named_path)
        if self._ignore_late_part(lookup, entry):
            return
        try:
            self._add_entry(lookup.store, entry, lookup.named_path)
        except InputError as error:
            raise InputError(f"{entry.path}: {error}") from None

    def add_directory(self, lookup: _Lookup) -> int:
        """Return the number of outcome files in the directory, including those that were added before."""
        for entry in lookup.entries:
            self._record_entry(entry, lookup.named_path + entry.path.removeprefix(lookup.path))
        entries = {entry.path: entry for entry in lookup.entries}
        if lookup.marker is not None and lookup.marker.path not in entries:
            raise FileChangedError(
                f"{lookup.name}: the listing lacks {MARKER_FILE_NAME}, so it is incomplete or outdated"
            )
        table_formats.check_table_paths(entries)
        ignored_paths = [path for path in entries if file_names.is_ignored_path(path)]
        ignored_entries = [entries.pop(path) for path in ignored_paths]
        with convert_file_errors(lookup.name):
            table_formats.check_commit_markers(lookup.store, entries, ignored_entries)
            for marker in (each for each in ignored_entries if each.path.endswith(f"/{MARKER_FILE_NAME}")):
                self._apply_marker(lookup.store, marker, entries)
            self.listing.checksums += list_checksums(
                lookup.store, entries, ignored_entries, unresolved_paths=lookup.unresolved_paths
            )
        self.listing.ignored_paths += ignored_paths
        # The partitions in the name of a link to the directory override those of its target.
        named_directory = lookup.path if lookup.named_path == lookup.path else lookup.path + lookup.named_path
        for path, entry in entries.items():
            if self._ignore_late_part(lookup, entry):
                continue
            try:
                file_names.check_published_path(relative_path := path.removeprefix(lookup.path).strip("/"))
                self._add_entry(lookup.store, entry, f"{named_directory}/{relative_path}")
            except InputError as error:
                raise InputError(f"{path}: {error}") from None
        return len(entries)

    def finish_listing(self) -> FileListing:
        if self._late_paths and not self.listing:
            raise InputError(
                f"{min(self._late_paths)}: the marker lists none of the named parts; "
                f"name the day's directory, or edit egressgate_parts in {MARKER_FILE_NAME}"
            )
        read_paths = {file.path for file in self.listing}
        self.listing.ignored_paths = sorted(set(self.listing.ignored_paths) - read_paths)
        check_copy_names(self.listing)
        self.listing.checksums += find_adjacent_checksums(
            self._named_files_by_directory, self._unresolved_paths
        )
        return self.listing

    def _record_entry(self, entry: FileEntry, named_path: str) -> None:
        is_resolved = named_path != entry.path
        self.listing.entries.append(entry._replace(named_path=named_path) if is_resolved else entry)

    def _record_enclosing_directories(self, lookup: _Lookup) -> None:
        file, path, unresolved_paths = lookup.get_named_file(), lookup.enclosed_path, lookup.unresolved_paths
        if file is None and not _is_partition(path):
            return
        outcome_entries = (each for each in lookup.entries if not file_names.is_ignored_path(each.path))
        entries = {lookup.get_enclosed_path(each): each for each in ([file] if file else outcome_entries)}
        while True:
            path, unresolved_paths = posixpath.dirname(path), list(map(posixpath.dirname, unresolved_paths))
            self._named_files_by_directory[lookup.store, path].update(entries)
            self._unresolved_paths[path].update(unresolved_paths)
            if not _is_partition(path):
                return

    def _ignore_late_part(self, lookup: _Lookup, entry: FileEntry) -> bool:
        if is_late := lookup.get_enclosed_path(entry) in self._late_paths:
            self.listing.ignored_paths.append(entry.path)
        return is_late

    def _read_adjacent_marker(self, directory: tuple[Store, str]) -> set[str]:
        """Return the parts that the marker excludes. A listed file must exist, but need not be named."""
        store, entries = directory[0], self._named_files_by_directory[directory]
        if (entry := _find_marker(*directory)) is not None:
            with convert_file_errors(entry.path), suppress(PermissionError):
                marker = self._record_marker(store, entry, entries)
                other_paths = list(resolve_listed_paths(entry.path, marker).difference(entries))
                results = map_requests(partial(_may_exist, store), other_paths, store.is_local)
                return find_late_parts(entry.path, marker, [*entries, *compress(other_paths, results)])
        return set()

    def _apply_marker(self, store: Store, marker_entry: FileEntry, entries: dict[str, FileEntry]) -> None:
        """Record what the marker states, and move the parts that it excludes out of `entries`."""
        marker = self._record_marker(store, marker_entry, entries)
        for path in find_late_parts(marker_entry.path, marker, entries):
            self.listing.ignored_paths.append(entries.pop(path).path)

    def _record_marker(self, store: Store, marker_entry: FileEntry, entries: dict[str, FileEntry]) -> Marker:
        marker = read_listed_marker(store, marker_entry)
        self.listing.base_versions[marker_entry.path] = marker.base_version
        for name, digest in marker.sha256_digests.items():
            if entry := entries.get(
                marker_entry.path.removesuffix(MARKER_FILE_NAME) + posixpath.normpath(name)
            ):
                digests = digest, marker.restored_digests.get(name, "")
                self.listing.checksums.append(Checksum(store, entry, marker_entry, "sha256", *digests))
        return marker

    def _add_entry(self, store: Store, entry: FileEntry, named_path: str) -> None:
        directory, _, name = named_path.rpartition("/")
        _, suffix, codec = file_names.split_file_name(name)
        file_format = None if suffix or codec else self._magic_formats.get(entry)
        file = OutcomeFile(
            store,
            entry.path,
            entry.size_bytes,
            entry.version,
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


def _read_magic_formats(lookups: list[_Lookup]) -> dict[FileEntry, FileFormat | None]:
    """Athena, Trino and Hive write Parquet files without a suffix."""

    def read_format(entry: FileEntry) -> tuple[FileEntry, FileFormat | None]:
        with convert_file_errors(entry.path):
            return entry, _FORMATS_BY_MAGIC.get(stores[entry].read_file(entry, end=4))

    stores = {}
    for lookup in lookups:
        if lookup.file is not None and not posixpath.splitext(lookup.named_path)[1]:
            stores[lookup.file] = lookup.store
        for entry in lookup.entries:
            if "." not in (name := entry.path.rpartition("/")[2]) and not file_names.is_ignored_path(name):
                stores[entry] = lookup.store
    return dict(map_requests(read_format, list(stores), all(each.store.is_local for each in lookups)))
