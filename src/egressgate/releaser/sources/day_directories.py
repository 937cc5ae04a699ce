"""The directory that `releaser serve` reads, which holds one YYYY-MM-DD directory for each day."""

import datetime
import functools
import hashlib
import os
from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from egressgate.errors import InputError
from egressgate.releaser.sources.file_names import is_ignored_path
from egressgate.releaser.sources.files import FileListing, convert_file_errors, list_outcome_files
from egressgate.releaser.stores.client_calls import ClientCalls
from egressgate.releaser.stores.day_names import list_other_day_warnings
from egressgate.releaser.stores.locations import Location, resolve_location
from egressgate.releaser.stores.marker import MARKER_FILE_NAME, Marker, read_marker
from egressgate.releaser.stores.store import FileEntry

FileVersions = frozenset[bytes]  # A digest of the name, size and version of each outcome file of a day.


class DayVersions(NamedTuple):
    exact: bytes
    without_change_times: FileVersions  # A new hard link, mode or owner does not alter these.


class DayDirectories:
    """Every method blocks, and raises InputError if the file system fails."""

    def __init__(self, location: Location, summed_tables: Collection[str] = ()) -> None:
        self._summed_tables = summed_tables
        self._location, self._calls = location, ClientCalls()
        self._store, self._root = resolve_location(location, calls=self._calls)

    def close(self) -> None:
        """End the calls of other threads, without waiting for them."""
        self._calls.close()

    def check_root(self) -> None:
        """Also load the store's credentials again, because a client keeps keys that were rotated."""
        self._store, self._root = resolve_location(self._location, calls=self._calls)
        with convert_file_errors(self._root):
            if not self._store.is_directory(self._root):
                raise InputError(f"{self._root} is not a directory, or is a prefix that has no object yet")

    def has_day(self, window: datetime.date) -> bool:
        with convert_file_errors(path := self._get_day_path(window)):
            return self._store.is_directory(path)

    def read_marker(self, window: datetime.date) -> Marker | None:
        with convert_file_errors(path := f"{self._get_day_path(window)}/{MARKER_FILE_NAME}"):
            return read_marker(self._store, path)

    def list_files(
        self, window: datetime.date, marker: Marker | None = None
    ) -> tuple[FileListing, DayVersions, FileVersions]:
        """Return the files to read, what `list_versions` would return, and the versions of all files."""
        files = list_outcome_files(self._store, path := self._get_day_path(window), self._summed_tables)
        files.window = window
        files.warnings += list_other_day_warnings(window, path, (file.path for file in files))
        all_versions = _hash_versions(path, files.entries).without_change_times
        return files, _hash_versions(path, files.entries, marker), all_versions

    def list_versions(self, window: datetime.date, marker: Marker | None = None) -> DayVersions:
        """If `marker` is a manifest, omit the files that it leaves out, which no total includes."""
        with convert_file_errors(path := self._get_day_path(window)):
            return _hash_versions(path, self._store.list_files(path), marker)

    def has_modification(self, window: datetime.date, start_seconds: float, end_seconds: float) -> bool:
        """Return whether an outcome file of the day was last modified between the two times."""
        with convert_file_errors(path := self._get_day_path(window)):
            times = self._store.list_modification_times(path)
        return any(start_seconds < times[each] < end_seconds for each in times if not is_ignored_path(each))

    def has_unlisted_file(self, window: datetime.date) -> bool:
        """Return whether the day's marker lists its files, and does not know one of those that are there."""
        if (marker := self.read_marker(window)) is None or marker.parts is None:
            return False
        known_paths = marker.list_paths().union(marker.excluded_paths or ())
        with convert_file_errors(path := self._get_day_path(window)):
            paths = {entry.path.removeprefix(f"{path}/") for entry in self._store.list_files(path)}
        return not all(map(is_ignored_path, paths - known_paths))

    def select_versions(self, window: datetime.date, entries: Sequence[FileEntry]) -> DayVersions | None:
        """Return the versions of those `entries` that are in the day's directory, or None if none is.

        The result is empty if the directory had only ignored files, such as its marker.
        """
        path = self._get_day_path(window)
        if self._store.is_local:
            path = os.path.realpath(path)
            entries = list(_resolve_directory_aliases(path, entries))
            entries += self._list_other_links(path, entries)
        selected_entries = [entry for entry in entries if entry.path.startswith(f"{path}/")]
        return _hash_versions(path, selected_entries) if selected_entries else None

    def _list_other_links(self, directory: str, entries: Sequence[FileEntry]) -> list[FileEntry]:
        """Return `entries`, with the versions that were read, under their other paths in `directory`."""
        originals = {entry.identity: entry for entry in entries}
        with suppress(OSError, InputError):  # Without the listing, those paths raise an alert.
            return [
                original._replace(path=entry.path)
                for entry in (self._store.list_files(directory) if entries else ())
                if (original := originals.get(entry.identity)) and original.path != entry.path
            ]
        return []

    def _get_day_path(self, window: datetime.date) -> str:
        # A local location may be a symbolic link, which can be replaced at any time.
        root = resolve_location(self._location)[1] if self._store.is_local else self._root
        return f"{root.rstrip('/')}/{window}"


def _resolve_directory_aliases(directory: str, entries: Iterable[FileEntry]) -> Iterator[FileEntry]:
    """Yield those `entries` that have an ancestor whose real path is `directory`, with that as their prefix.

    Links inside `directory` stay unresolved, as in its listing, so an entry's `named_path` counts too.
    """

    @functools.cache
    def resolve_parent(path: Path) -> Path | None:
        for ancestor in (path, *path.parents):
            if os.path.realpath(ancestor) == directory:
                return Path(os.path.normpath(directory / path.relative_to(ancestor)))
        return None

    for entry in entries:
        for path in map(Path, filter(None, (entry.path, entry.named_path))):
            if parent := resolve_parent(path.parent):
                yield entry._replace(path=str(parent / path.name))


def _hash_versions(directory: str, entries: Iterable[FileEntry], marker: Marker | None = None) -> DayVersions:
    def hash_version(entry: FileEntry, version: str) -> bytes:
        text = f"{entry.path.removeprefix(directory)}\0{entry.size_bytes}\0{version}"
        return hashlib.blake2b(text.encode(errors="surrogateescape"), digest_size=9).digest()

    outcome_entries = [entry for entry in entries if not is_ignored_path(entry.path)]
    if marker is not None and marker.is_manifest:
        listed_paths = {f"{directory}/{path}" for path in marker.list_paths()}
        outcome_entries = [entry for entry in outcome_entries if entry.path in listed_paths]
    return DayVersions(
        b"".join(hash_version(entry, entry.version) for entry in outcome_entries),
        frozenset(hash_version(entry, entry.version.partition(" ")[0]) for entry in outcome_entries),
    )
