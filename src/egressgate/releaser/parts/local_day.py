"""A day that OutcomeWriter publishes to a file system. A lock orders every part against the marker."""

import fcntl
import os
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

from egressgate.releaser.parts.completion import build_marker
from egressgate.releaser.sources.local_store import LOCAL_STORE
from egressgate.releaser.sources.marker import MARKER_FILE_NAME, Marker, encode_marker, read_marker


class LocalDay:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        directory.mkdir(parents=True, exist_ok=True)
        with _lock_directory(directory.parent) as descriptor:
            os.fsync(descriptor)

    def has_file(self, name: str) -> bool:
        return (self.directory / name).exists()

    def publish_part(
        self, name: str, write_content: Callable[[BinaryIO], object], check_conflicts: Callable[[], None]
    ) -> None:
        with self._write_temporary_file(write_content) as path, _lock_directory(self.directory) as descriptor:
            check_conflicts()
            path.replace(self.directory / name)
            os.fsync(descriptor)

    def publish_marker(self, base_version: int | None) -> Marker:
        """Return the day's marker, which may be an earlier one."""
        marker_path = self.directory / MARKER_FILE_NAME
        with _lock_directory(self.directory) as descriptor:
            if (marker := read_marker(LOCAL_STORE, str(marker_path))) is None:
                marker = build_marker(LOCAL_STORE, str(self.directory), base_version)
                data = encode_marker(marker)
                with self._write_temporary_file(lambda file: file.write(data)) as path:
                    path.replace(marker_path)
            os.fsync(descriptor)
        return marker

    @contextmanager
    def _write_temporary_file(self, write_content: Callable[[BinaryIO], object]) -> Iterator[Path]:
        path = self.directory / f".{uuid.uuid4().hex}.tmp"
        try:
            with path.open("xb") as file:
                write_content(file)
                file.flush()
                os.fsync(file.fileno())
            yield path
        finally:
            path.unlink(missing_ok=True)


@contextmanager
def _lock_directory(directory: Path) -> Iterator[int]:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield descriptor
    finally:
        os.close(descriptor)
