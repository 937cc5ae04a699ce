"""Imports one day. All rows go to one file with a fixed name, so no repetition can add a second copy."""

import datetime
import posixpath
from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
import pyarrow as pa

from egressgate.errors import ConflictError, InputError
from egressgate.ledger.cadence import compute_first_window, is_due
from egressgate.privacy.plan import Cadence
from egressgate.releaser.importing.day_file import ImportOrigin, read_footer, write_day_file
from egressgate.releaser.importing.source import TableSnapshot, TableSource, find_column
from egressgate.releaser.importing.source_errors import convert_source_errors
from egressgate.releaser.importing.window_filter import WindowFilter
from egressgate.releaser.sealing import seal_outcomes
from egressgate.releaser.sources.file_names import is_ignored_path
from egressgate.releaser.sources.imported_files import IMPORT_FILE_NAMES
from egressgate.releaser.sources.table_formats import check_enclosing_directories
from egressgate.releaser.stores.locations import is_url, resolve_location
from egressgate.releaser.stores.marker import MARKER_FILE_NAME, Marker, check_base_version, read_marker
from egressgate.releaser.stores.store import convert_file_errors, make_outages_retryable
from egressgate.releaser.stores.table_paths import (
    TABLES_DIRECTORY_NAME,
    find_table_name,
    normalize_table_name,
)
from egressgate.releaser.writer import open_day
from egressgate.releaser.writing.completion import PENDING_MARKER_FILE_NAME


class ImportReport(msgspec.Struct, frozen=True, kw_only=True):
    """`directory` is a local path or BUCKET/KEY. If `is_repeated`, the rows are from an earlier import."""

    directory: str
    window: datetime.date
    source: str
    snapshot: str
    row_count: int
    size_bytes: int
    base_version: int | None
    is_sealed: bool
    is_repeated: bool
    warnings: list[str]


class _OutputDay:
    def __init__(
        self,
        output: str,
        window: datetime.date,
        table_name: str | None,
        cadence: Cadence,
        request: ImportOrigin,
    ) -> None:
        self._output, self._window, self._request = output, window, request
        self._table_name = None if table_name is None else normalize_table_name(table_name)
        self.store, root = resolve_location(output)
        self.path = posixpath.join(root, str(window))
        prefix = "" if table_name is None else f"{TABLES_DIRECTORY_NAME}/{self._table_name}/"
        self.file_name = prefix + IMPORT_FILE_NAMES[cadence]

    def is_closed(self) -> bool:
        """Return whether sealing has begun. The pending marker is removed last, so it is looked up first."""
        names = PENDING_MARKER_FILE_NAME, MARKER_FILE_NAME
        return any(self.store.find_file(f"{self.path}/{name}") for name in names)

    def read_marker(self) -> Marker | None:
        return read_marker(self.store, f"{self.path}/{MARKER_FILE_NAME}")

    def build_conflict_error(self, detail: str) -> ConflictError:
        return ConflictError(
            f"{self.path} is already sealed {detail}, and was not changed; "
            "remove that directory to import the day again, or choose another --output"
        )

    def is_requested(self, origin: ImportOrigin | None) -> bool:
        if origin is None:
            return False
        if origin.catalog_sha256 is None or self._request.catalog_sha256 is None:
            origin = msgspec.structs.replace(origin, catalog_sha256=self._request.catalog_sha256)
        return msgspec.structs.replace(origin, snapshot="") in (
            self._request,
            msgspec.structs.replace(self._request, address_sha256=None),
        )

    def check_conflicts(self) -> None:
        if self.is_closed():
            raise self.build_conflict_error("by a concurrent process")
        for entry in self.store.list_files(self.path):
            name = entry.path.removeprefix(f"{self.path}/")
            if is_ignored_path(name):
                continue
            if name == self.file_name:
                if self.is_requested(read_footer(self.store, entry)[0]):
                    continue
                raise ConflictError(
                    f"{entry.path} is from another source or other arguments, and was not changed; "
                    "remove it, or write this source to another --output-table"
                )
            if find_table_name(posixpath.dirname(name), is_inside_day=True) == self._table_name:
                raise ConflictError(
                    f"{self.path} already has other outcome files, whose rows the import could repeat; "
                    "remove them, or choose another --output"
                )

    def publish_file(
        self, origin: ImportOrigin, schema: pa.Schema, batches: Iterator[pa.RecordBatch]
    ) -> None:
        with convert_file_errors(self.path):
            write_content = partial(write_day_file, origin, schema, batches)
            day = open_day(self._output, str(self._window))
            try:
                day.publish_part(self.file_name, write_content, self.check_conflicts)
            except FileNotFoundError:  # An import that seals the day removes the others' temporary files.
                self.check_conflicts()
                raise

    def seal_files(self, base_version: int | None) -> None:
        root, separator, query = self._output.partition("?")
        url = f"{root.rstrip('/')}/{self._window}{separator}{query}"
        seal_outcomes(url if is_url(self._output) else self.path, base_version=base_version)

    def remove_unpublished_files(self) -> None:
        """Delete the Parquet files that killed imports left. A sealed day can no longer accept them."""
        for path in Path(self.path).glob(".*.tmp") if self.store.is_local else ():
            with suppress(OSError), path.open("rb") as file:
                if is_ignored_path(path.name) and file.read(4) == b"PAR1":
                    path.unlink()


@make_outages_retryable()
def import_outcomes(
    source: TableSource,
    window: datetime.date,
    window_column: str,
    output: str,
    *,
    columns: Sequence[str] = (),
    table_name: str | None = None,
    base_version: int | None = None,
    should_seal: bool = True,
    cadence: Cadence = "day",
) -> ImportReport:
    """Write the day or week `window` from one snapshot of `source` as the sealed `output/YYYY-MM-DD`."""
    check_base_version(base_version)
    if not is_due(cadence, window):
        raise InputError(f"--cadence week needs a Sunday as --window, and {window} is not")
    first_window = compute_first_window(cadence, window) or window
    request = ImportOrigin(
        source.name,
        window_column,
        sorted(set(columns)),
        address_sha256=source.address_sha256,
        catalog_sha256=source.catalog_sha256,
    )
    day = _OutputDay(output, window, table_name, cadence, request)
    with convert_file_errors(day.path):
        # 1. Publish the file. A crash leaves at most a temporary file, which every reader ignores.
        if not (is_repeated := day.is_closed()):
            check_enclosing_directories(day.store, [day.path])
            day.check_conflicts()
            with convert_source_errors(source.name), source.open_snapshot() as snapshot:
                schema, batches = _read_day(snapshot, request, first_window, window)
                day.publish_file(msgspec.structs.replace(request, snapshot=snapshot.version), schema, batches)

        # 2. Check that the day's file is from this request, whichever process published it.
        entry = day.store.find_file(f"{day.path}/{day.file_name}")
        origin, row_count = (None, 0) if entry is None else read_footer(day.store, entry)
        marker = day.read_marker()
        if entry is None or origin is None or (marker and day.file_name not in marker.list_paths()):
            raise day.build_conflict_error("with other files")
        if not day.is_requested(origin):
            raise day.build_conflict_error(f"by an import of {origin.source} with other arguments")
        if marker is not None and base_version not in (None, marker.base_version):
            raise day.build_conflict_error("with another --base-version")

        # 3. Seal it. After a crash here, the next run repeats step 1 or, if the day is closed, only this.
        if marker is None and should_seal:
            day.seal_files(base_version)
            marker = day.read_marker()
        if marker is not None:
            day.remove_unpublished_files()
    return ImportReport(
        directory=day.path,
        window=window,
        source=origin.source,
        snapshot=origin.snapshot,
        row_count=row_count,
        size_bytes=entry.size_bytes,
        base_version=None if marker is None else marker.base_version,
        is_sealed=marker is not None,
        is_repeated=is_repeated,
        warnings=list(_list_warnings(window, row_count, is_repeated)),
    )


def _read_day(
    snapshot: TableSnapshot, request: ImportOrigin, first_window: datetime.date, window: datetime.date
) -> tuple[pa.Schema, Iterator[pa.RecordBatch]]:
    names = snapshot.column_names
    window_column = find_column(request.window_column, names)
    selected_names = {window_column, *(find_column(name, names) for name in request.columns or names)}
    schema = snapshot.read_schema([name for name in names if name in selected_names])
    window_filter = WindowFilter(first_window, window, schema.field(window_column))

    def read_batches() -> Iterator[pa.RecordBatch]:
        with convert_source_errors(request.source):
            batches = snapshot.read_rows(schema.names, window_column, window_filter.comparisons)
            is_empty = True
            for batch in filter(len, map(window_filter.select_rows, batches)):
                is_empty = False
                yield batch
            if is_empty and window_filter.is_text:
                window_filter.check_text_format(snapshot.read_rows([window_column], window_column, ()))

    return schema, read_batches()


def _list_warnings(window: datetime.date, row_count: int, is_repeated: bool) -> Iterator[str]:
    if is_repeated:
        yield "the day was already imported, so the table was not read; remove its directory to import again"
    elif window >= datetime.datetime.now(datetime.UTC).date():
        yield f"{window} has not ended in UTC, and the day will not include rows that are written later"
    if not row_count:
        yield f"the snapshot has no row in {window}, so the day is released as an empty table"
