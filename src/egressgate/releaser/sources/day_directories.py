"""The directory that `releaser serve` reads, which holds one YYYY-MM-DD directory for each day."""

import datetime

from pyarrow.fs import FileType

from egressgate.errors import InputError
from egressgate.releaser.sources.files import FileListing, convert_file_errors, list_outcome_files
from egressgate.releaser.sources.locations import Location, resolve_location
from egressgate.releaser.sources.marker import MARKER_FILE_NAME, MAX_MARKER_SIZE_BYTES, Marker, parse_marker


class DayDirectories:
    """Every method blocks, and raises InputError if the file system fails."""

    def __init__(self, location: Location) -> None:
        self._filesystem, self._root = resolve_location(location)

    def check_root(self) -> None:
        if self._get_file_type(self._root) != FileType.Directory:
            raise InputError(f"{self._root} is not a directory")

    def has_day(self, window: datetime.date) -> bool:
        return bool(self._get_file_type(self._get_day_path(window)) != FileType.NotFound)

    def read_marker(self, window: datetime.date) -> Marker | None:
        path = f"{self._get_day_path(window)}/{MARKER_FILE_NAME}"
        if self._get_file_type(path) != FileType.File:
            return None
        with convert_file_errors(path), self._filesystem.open_input_stream(path) as stream:
            return parse_marker(stream.read(MAX_MARKER_SIZE_BYTES))

    def list_files(self, window: datetime.date) -> FileListing:
        return list_outcome_files(self._filesystem, self._get_day_path(window))

    def _get_day_path(self, window: datetime.date) -> str:
        return f"{self._root.rstrip('/')}/{window}"

    def _get_file_type(self, path: str) -> FileType:
        with convert_file_errors(path):
            return self._filesystem.get_file_info(path).type
