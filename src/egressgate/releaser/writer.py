"""Lets an agent publish outcome files. It needs no credential, and no reader ever sees a partial file."""

import datetime
import fcntl
import os
import re
import uuid
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Any, BinaryIO

import msgspec

from egressgate.errors import ConflictError, InputError
from egressgate.releaser.parts.part_format import (
    ROW_PART_MAGIC,
    ROW_PART_SUFFIX,
    TABLE_PART_MAGIC,
    TABLE_PART_SUFFIX,
    write_frames,
)
from egressgate.releaser.parts.row_encoding import encode_row, encode_row_frames
from egressgate.releaser.sources.marker import MARKER_FILE_NAME, Marker

if TYPE_CHECKING:
    import pyarrow as pa

_PART_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9_-]{0,127}")
_PART_SUFFIXES = frozenset((ROW_PART_SUFFIX, TABLE_PART_SUFFIX, ".jsonl", ".parquet"))


class OutcomeWriter:
    """Writes `directory/YYYY-MM-DD/`. Any number of threads and processes may write to one day.

    A part that is written again under the same `name` replaces the earlier one, so a retry adds no rows.
    Using one `name` for both `write_rows` and `write_table` raises ConflictError.
    """

    def __init__(self, directory: str | os.PathLike[str], window: datetime.date) -> None:
        self.directory = Path(directory) / f"{window:%Y-%m-%d}"
        self.directory.mkdir(parents=True, exist_ok=True)
        with _lock_directory(self.directory.parent) as descriptor:
            os.fsync(descriptor)

    def write_rows(self, rows: Iterable[Mapping[str, Any]], name: str | None = None) -> Path:
        """Publish `rows` as one part, read like JSON Lines. Values may be numpy arrays and scalars."""
        path = self._get_part_path(name, ROW_PART_SUFFIX, ".jsonl")
        with self._publish_file(path, name is not None) as file:
            if path.suffix == ROW_PART_SUFFIX:
                write_frames(file, ROW_PART_MAGIC, encode_row_frames(rows))
            else:
                file.writelines(encode_row(row) + b"\n" for row in rows)
        return path

    def write_table(self, table: "pa.Table", name: str | None = None) -> Path:
        """Publish `table` as one part, which keeps its column types."""
        # An agent that writes only rows need not load pyarrow.
        from egressgate.releaser.parts.table_encoding import encode_table_frames

        path = self._get_part_path(name, TABLE_PART_SUFFIX, ".parquet")
        with self._publish_file(path, name is not None) as file:
            if path.suffix == TABLE_PART_SUFFIX:
                write_frames(file, TABLE_PART_MAGIC, encode_table_frames(table))
            else:
                import pyarrow.parquet as pq

                pq.write_table(table, file, write_page_checksum=True)
        return path

    def mark_complete(self, base_version: int | None = None) -> None:
        """Allow the day's release. `base_version` is the model version that its updates were computed on."""
        path, marker = (
            self.directory / MARKER_FILE_NAME,
            msgspec.json.encode(Marker(base_version=base_version)),
        )
        try:
            with self._publish_file(path) as file:
                file.write(marker)
        except ConflictError:
            if path.read_bytes() != marker:
                raise

    def _get_part_path(self, name: str | None, suffix: str, other_suffix: str) -> Path:
        """A part that exists with `other_suffix` keeps that format, so that one rename replaces it."""
        if name is None:
            return self.directory / f"{uuid.uuid4().hex}{suffix}"
        if not _PART_NAME_PATTERN.fullmatch(name):
            raise InputError(f"name {name!r} must be a letter or digit, then up to 127 of those, _ and -")
        other_path = self.directory / f"{name}{other_suffix}"
        return other_path if other_path.exists() else other_path.with_suffix(suffix)

    @contextmanager
    def _publish_file(self, path: Path, is_named_part: bool = False) -> Iterator[BinaryIO]:
        temporary_path = self.directory / f".{uuid.uuid4().hex}.tmp"
        try:
            with temporary_path.open("xb") as file:
                yield file
                file.flush()
                os.fsync(file.fileno())
            # The lock orders every part against the marker: a part is either released or refused.
            with _lock_directory(self.directory) as descriptor:
                if (self.directory / MARKER_FILE_NAME).exists():
                    raise ConflictError(f"{self.directory} is already complete; write to a later window")
                for other_path in map(
                    path.with_suffix, _PART_SUFFIXES - {path.suffix} if is_named_part else ()
                ):
                    if other_path.exists():
                        raise ConflictError(f"{other_path} has the same name in another format")
                temporary_path.replace(path)
                os.fsync(descriptor)
        finally:
            temporary_path.unlink(missing_ok=True)


@contextmanager
def _lock_directory(directory: Path) -> Iterator[int]:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield descriptor
    finally:
        os.close(descriptor)
