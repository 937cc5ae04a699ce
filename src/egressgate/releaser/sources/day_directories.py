"""The directory that `releaser serve` reads, which holds one YYYY-MM-DD directory for each day."""

import datetime

from egressgate.errors import InputError
from egressgate.releaser.sources.files import FileListing, convert_file_errors, list_outcome_files
from egressgate.releaser.sources.locations import Location, resolve_location
from egressgate.releaser.sources.marker import MARKER_FILE_NAME, MAX_MARKER_SIZE_BYTES, Marker, parse_marker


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
            if (entry := self._store.find_file(path)) is None:
                return None
            return parse_marker(self._store.read_file(entry, end=MAX_MARKER_SIZE_BYTES))

    def list_files(self, window: datetime.date) -> FileListing:
        return list_outcome_files(self._store, self._get_day_path(window))

    def _get_day_path(self, window: datetime.date) -> str:
        return f"{self._root.rstrip('/')}/{window}"
