"""A day that OutcomeWriter publishes to an object store, which has no lock. The marker's list decides.

Completing a day takes four steps, which any writer may finish:

1. Create the pending marker, which holds `base_version`.
2. List the parts.
3. Create the marker with that list, unless it exists.
4. Delete the pending marker.

A writer uploads its part, and then looks for the pending marker and the marker, in that order. If it finds
neither, step 2 has not started, and will list the part. Otherwise it looks its part up in the marker.
"""

import io
from collections.abc import Callable
from contextlib import suppress
from pathlib import PurePosixPath
from typing import TYPE_CHECKING, BinaryIO

from egressgate.errors import FileChangedError
from egressgate.releaser.parts.completion import build_completion_error, build_marker
from egressgate.releaser.sources.marker import MARKER_FILE_NAME, Marker, encode_marker, read_marker
from egressgate.releaser.sources.store import build_change_error, convert_file_errors

if TYPE_CHECKING:
    from egressgate.releaser.sources.object_store import ObjectStore

_PENDING_MARKER_FILE_NAME = "._SUCCESS.pending"  # Every version of the releaser ignores such a name.
_MAX_CREATE_ATTEMPT_COUNT = 10


class StoreDay:
    def __init__(self, store: "ObjectStore", directory: str) -> None:
        self.directory = PurePosixPath(directory)
        self._store = store
        self._marker_path = f"{directory}/{MARKER_FILE_NAME}"
        self._pending_path = f"{directory}/{_PENDING_MARKER_FILE_NAME}"

    def has_file(self, name: str) -> bool:
        with convert_file_errors(path := f"{self.directory}/{name}"):
            return self._store.find_file(path) is not None

    def publish_part(
        self, name: str, write_content: Callable[[BinaryIO], object], check_conflicts: Callable[[], None]
    ) -> None:
        write_content(buffer := io.BytesIO())
        check_conflicts()
        with convert_file_errors(path := f"{self.directory}/{name}"):
            self._store.write_file(path, buffer.getvalue(), overwrite=True)
            marker = self._finish_completion()
        if marker is not None and marker.parts is not None and name not in marker.parts:
            with suppress(OSError):  # The releaser leaves the part out in any case.
                self._store.delete_file(path)
            raise build_completion_error(self.directory)

    def publish_marker(self, base_version: int | None) -> Marker:
        """Return the day's marker, which may be an earlier one."""
        with convert_file_errors(self._marker_path):
            self._create_marker(self._pending_path, Marker(base_version=base_version))
            if (marker := self._finish_completion()) is None:
                raise build_change_error(self._marker_path)
        return marker

    def _finish_completion(self) -> Marker | None:
        """Run steps 2 to 4 if there is a pending marker. Return the marker, if the day then has one."""
        pending_marker = None
        with suppress(FileChangedError):  # Another writer has run step 4.
            pending_marker = read_marker(self._store, self._pending_path)
        if pending_marker is None:
            return read_marker(self._store, self._marker_path)
        # S3 also refuses a conditional write while another is in progress, which may yet fail.
        for _ in range(_MAX_CREATE_ATTEMPT_COUNT):
            own_marker = build_marker(self._store, str(self.directory), pending_marker.base_version)
            self._create_marker(self._marker_path, own_marker)
            if (marker := read_marker(self._store, self._marker_path)) is not None:
                with suppress(OSError):  # An agent need not have the permission to delete.
                    self._store.delete_file(self._pending_path)
                return marker
        raise OSError(f"the store refused to create {MARKER_FILE_NAME}, which does not exist")

    def _create_marker(self, path: str, marker: Marker) -> None:
        with suppress(FileExistsError):
            self._store.write_file(path, encode_marker(marker), overwrite=False)
