"""The directory that `releaser serve` reads, which holds one YYYY-MM-DD directory for each day."""

import datetime
import hashlib
from collections.abc import Iterable

from egressgate.errors import InputError
from egressgate.releaser.sources.file_names import is_ignored_path
from egressgate.releaser.sources.files import FileListing, convert_file_errors, list_outcome_files
from egressgate.releaser.sources.locations import Location, resolve_location
from egressgate.releaser.sources.marker import MARKER_FILE_NAME, Marker, read_marker
from egressgate.releaser.sources.store import FileEntry

FileVersions = frozenset[bytes]  # A digest of the name, size and version of each outcome file of a day.


class DayDirectories:
    """Every method blocks, and raises InputError if the file system fails."""

    def __init__(self, location: Location) -> None:
        self._store, self._root = resolve_location(location)

    def check_root(self) -> None:
        with convert_file_errors(self._root):
            if not self._store.is_directory(self._root):
                raise InputError(f"{self._root} is not a directory")

    def has_day(self, window: datetime.date) -> bool:
        with convert_file_errors(path := self._get_day_path(window)):
            return self._store.is_directory(path)

    def read_marker(self, window: datetime.date) -> Marker | None:
        with convert_file_errors(path := f"{self._get_day_path(window)}/{MARKER_FILE_NAME}"):
            return read_marker(self._store, path)

    def list_files(self, window: datetime.date) -> tuple[FileListing, FileVersions]:
        files = list_outcome_files(self._store, path := self._get_day_path(window))
        return files, _hash_versions(path, files.entries)

    def list_versions(self, window: datetime.date) -> FileVersions:
        with convert_file_errors(path := self._get_day_path(window)):
            return _hash_versions(path, self._store.list_files(path))

    def _get_day_path(self, window: datetime.date) -> str:
        return f"{self._root.rstrip('/')}/{window}"


def _hash_versions(directory: str, entries: Iterable[FileEntry]) -> FileVersions:
    texts = (
        f"{entry.path.removeprefix(directory)}\0{entry.size_bytes}\0{entry.version}"
        for entry in entries
        if not is_ignored_path(entry.path)
    )
    return frozenset(hashlib.blake2b(text.encode(), digest_size=9).digest() for text in texts)
