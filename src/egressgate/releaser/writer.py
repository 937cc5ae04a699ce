"""Lets an agent publish outcome files. It needs no gate credential, and no reader sees a partial file."""

import datetime
import os
import re
import uuid
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any, BinaryIO, cast

from egressgate.errors import ConflictError, InputError
from egressgate.releaser.parts.completion import build_completion_error
from egressgate.releaser.parts.local_day import LocalDay
from egressgate.releaser.parts.part_format import (
    ROW_PART_MAGIC,
    ROW_PART_SUFFIX,
    TABLE_PART_MAGIC,
    TABLE_PART_SUFFIX,
    write_frames,
)
from egressgate.releaser.parts.row_encoding import encode_row, encode_row_frames
from egressgate.releaser.parts.store_day import StoreDay
from egressgate.releaser.sources.locations import check_location, has_url_component, is_url, resolve_location
from egressgate.releaser.sources.marker import MARKER_FILE_NAME, check_base_version

if TYPE_CHECKING:
    import pyarrow as pa

    from egressgate.releaser.sources.object_store import ObjectStore

_PART_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9_-]{0,127}")
_PART_SUFFIXES = frozenset((ROW_PART_SUFFIX, TABLE_PART_SUFFIX, ".jsonl", ".parquet"))

OutcomePath = Path | Any  # In an object store, a PurePosixPath of the form BUCKET/KEY.


class OutcomeWriter:
    """Writes `directory/YYYY-MM-DD/`. Any number of threads and processes may write to one day.

    `directory` is a local path, or the URL of an object store. A part that is written again under the same
    `name` replaces the earlier one, so a retry adds no rows. Using one `name` for both `write_rows` and
    `write_table` raises ConflictError.
    """

    def __init__(self, directory: str | os.PathLike[str], window: datetime.date) -> None:
        self._day = _open_day(directory, f"{window:%Y-%m-%d}")
        self.directory: OutcomePath = self._day.directory

    def write_rows(self, rows: Iterable[Mapping[str, Any]], name: str | None = None) -> OutcomePath:
        """Publish `rows` as one part, read like JSON Lines. Values may be numpy arrays and scalars."""
        if self._has_part(name, ".jsonl"):
            lines = (encode_row(row) + b"\n" for row in rows)
            return self._publish_part(name, ".jsonl", lambda file: file.writelines(lines))
        return self._publish_part(
            name, ROW_PART_SUFFIX, lambda file: write_frames(file, ROW_PART_MAGIC, encode_row_frames(rows))
        )

    def write_table(self, table: "pa.Table", name: str | None = None) -> OutcomePath:
        """Publish `table` as one part, which keeps its column types."""
        # An agent that writes only rows need not load pyarrow.
        from egressgate.releaser.parts.table_encoding import encode_table_frames

        if self._has_part(name, ".parquet"):
            import pyarrow.parquet as pq

            return self._publish_part(
                name, ".parquet", lambda file: pq.write_table(table, file, write_page_checksum=True)
            )
        return self._publish_part(
            name,
            TABLE_PART_SUFFIX,
            lambda file: write_frames(file, TABLE_PART_MAGIC, encode_table_frames(table)),
        )

    def mark_complete(self, base_version: int | None = None) -> None:
        """Allow the day's release. `base_version` is the model version that its updates were computed on."""
        check_base_version(base_version)
        if self._day.publish_marker(base_version).base_version != base_version:
            raise build_completion_error(self.directory)

    def _has_part(self, name: str | None, suffix: str) -> bool:
        """A part that exists in a standard format keeps that format, so that one step replaces it."""
        if name is not None and not _PART_NAME_PATTERN.fullmatch(name):
            raise InputError(f"name {name!r} must be a letter or digit, then up to 127 of those, _ and -")
        return name is not None and self._day.has_file(name + suffix)

    def _publish_part(
        self, name: str | None, suffix: str, write_content: Callable[[BinaryIO], object]
    ) -> OutcomePath:
        def check_conflicts() -> None:
            if self._day.has_file(MARKER_FILE_NAME):
                raise build_completion_error(self.directory)
            for other_suffix in _PART_SUFFIXES - {suffix}:
                if self._has_part(name, other_suffix):
                    raise ConflictError(
                        f"{self.directory}/{name}{other_suffix} has the same name in another format"
                    )

        file_name = (name or uuid.uuid4().hex) + suffix
        self._day.publish_part(file_name, write_content, check_conflicts)
        return self.directory / file_name


def _open_day(location: str | os.PathLike[str], day_name: str) -> LocalDay | StoreDay:
    check_location(location)
    if is_url(location):
        store, location = resolve_location(location)
        if not store.is_local:
            return StoreDay(cast("ObjectStore", store), f"{location}/{day_name}")
    if has_url_component(location):  # The message omits it, because it may hold a password.
        raise InputError(
            "directory is a local path that contains a URL; pass the URL itself, such as s3://bucket/prefix"
        )
    return LocalDay(Path(location, day_name))
