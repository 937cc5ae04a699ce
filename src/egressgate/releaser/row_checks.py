"""Raises InputError, in a producer's own call, for a row that the releaser would skip under a plan.

The releaser's readers encode the rows, so both sides read every cell alike. A null value or category states
that the row has none, and is accepted.
"""

import os
import threading
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import closing
from typing import Any, BinaryIO, cast

import numpy as np
from numpy.typing import NDArray

from egressgate.errors import InputError
from egressgate.privacy.plan import Plan, Query, encode_plan, normalize_label
from egressgate.releaser.causes import Anomaly, Cause
from egressgate.releaser.options import DEFAULT_READ_OPTIONS, ReadOptions
from egressgate.releaser.parts.table_schemas import derive_table_schemas, get_table_key
from egressgate.releaser.parts.tensor_format import EncodedCell
from egressgate.releaser.readers import json_lines
from egressgate.releaser.readers.segments import list_segments
from egressgate.releaser.readers.tensor_parts import load_encoded_cell
from egressgate.releaser.readers.workers import Workers
from egressgate.releaser.results import RowStatus
from egressgate.releaser.sources.file_names import FileFormat
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.stores.store import FileEntry, Store
from egressgate.releaser.sums.batches import EncodedBatch, StoredCells, encode_batch
from egressgate.releaser.sums.layout import NULL_CODE, CompiledQuery, Layout, compile_layout
from egressgate.releaser.sums.rows import Rows
from egressgate.releaser.sums.vectors import ELEMENT_SIZES, VectorCell, load_vectors
from egressgate.releaser.writing.tensor_cells import has_finite_values, split_row

_Statuses = NDArray[np.uint8]  # One RowStatus for each row.

_CELL_TYPES = {"e": "float16", "E": "bfloat16", "f": "float32", "d": "float64"}
_STATUS_DESCRIPTIONS = {
    RowStatus.NOT_A_NUMBER: "is not a number, or for a vector not one flat list of numbers",
    RowStatus.WRONG_LENGTH: "has another length, or other tensor names or shapes, than the plan",
    RowStatus.NON_FINITE: "has a NaN, an infinity or a null element; omit the row",
    RowStatus.UNLISTED_CATEGORY: "is not in `categories`; write None for a row without a category",
}


class RowChecker:
    """Checks rows against the queries of `plan` that read the table `table_name`. Any thread may call it."""

    def __init__(
        self, plan: Plan, table_name: str | None, options: ReadOptions = DEFAULT_READ_OPTIONS
    ) -> None:
        queries = tuple(query for query in plan.queries if query.table == table_name)
        table_plan = Plan(privacy_unit=plan.privacy_unit, queries=queries)
        self.layout = compile_layout(encode_plan(table_plan), frozenset(), options)
        self._schema = derive_table_schemas(plan)[get_table_key(table_name)]
        # `encode_cell` has already checked the values of these columns.
        self._declared_columns = frozenset(map(normalize_label, self._schema))

    def check_part(self, file: BinaryIO, file_format: FileFormat) -> None:
        """`file` holds one whole part, and is at its end before and after the call."""
        store = cast(Store, _OpenFileStore(file))
        part = OutcomeFile(store, "the part", file.tell(), "", file_format, None)
        first_row_index = 0
        for segment in list_segments([part], self.layout):
            with closing(segment.read_batches(Workers())) as batches:  # type: ignore[type-var]
                for batch, _ in batches:
                    check_batch(batch, self.layout, first_row_index, self._declared_columns)
                    first_row_index += batch.units.keys.row_count
        file.seek(0, os.SEEK_END)

    def encode_row(self, row: Mapping[str, Any]) -> EncodedBatch:
        """Return the checked batch of one row of `write_rows`. Its wide vectors may be views of `row`."""
        return self.encode_cells(*split_row(row, self._schema), finite_columns=self._declared_columns)

    def encode_cells(
        self, line: bytes, cells: Iterable[EncodedCell], finite_columns: frozenset[str] = frozenset()
    ) -> EncodedBatch:
        """Like `encode_row`, for the result of `split_row`. `finite_columns` is as for `check_batch`."""
        batch = encode_lines([line], self.layout, cells)
        check_batch(batch, self.layout, finite_columns=finite_columns)
        return batch


def encode_lines(lines: Sequence[bytes], layout: Layout, cells: Iterable[EncodedCell] = ()) -> EncodedBatch:
    """Read one row from each of `lines`. `cells` are those of the first."""
    stored_cells: StoredCells = {
        column_index: {0: load_encoded_cell(cell, column)}
        for cell in cells
        for column_index, column in enumerate(layout.value_columns)
        if column.max_length and column.name == normalize_label(cell.layout.column)
    }
    scanner, anomalies = json_lines.FileScanner(_ROW_FILE, layout), list[Anomaly]()
    table, _ = scanner.scan_lines(b"\n".join([*lines, b""]), 1, anomalies)
    if len(table) != len(lines):
        raise InputError(f"a row must be one JSON object, and not oversized: {Cause.OVERSIZED_ROW.value}")
    columns = {
        name: json_lines.convert_column(table[name].chunk(0), name, layout) for name in layout.column_names
    }
    return encode_batch(columns, layout, anomalies + scanner.list_file_anomalies(), stored_cells=stored_cells)


def check_batch(
    batch: EncodedBatch,
    layout: Layout,
    first_row_index: int = 0,
    finite_columns: frozenset[str] = frozenset(),
) -> None:
    """Raise InputError for the first cause of a skip. The wide vectors of `finite_columns` are not read."""
    for cause, location, _ in batch.anomalies:
        raise InputError(f"{location}: {cause.value}")
    if (row := batch.units.get_statuses().find(RowStatus.NULL_VALUE)) >= 0:
        raise InputError(f"row {first_row_index + row}: the unit in column {layout.unit_column!r} is null")
    statuses_by_input: dict[object, _Statuses] = {}
    for group in layout.groups:
        for compiled_query in group.queries:
            query, column_index, category_codes = compiled_query
            if query.column is None:
                continue
            if (key := (column_index, query.size, category_codes)) not in statuses_by_input:
                statuses_by_input[key] = _classify_cells(batch, layout, compiled_query, finite_columns)
            rows = np.flatnonzero(statuses_by_input[key] > RowStatus.NULL_VALUE)
            for label_index, codes in group.conditions if len(rows) else ():
                rows = rows[np.isin(_get_label_codes(batch, label_index)[rows], codes)]
            if len(rows):
                status = RowStatus(statuses_by_input[key][rows[0]])
                raise build_cell_error(first_row_index + int(rows[0]), query, status)


def build_cell_error(row_index: int, query: Query, status: RowStatus) -> InputError:
    return InputError(
        f"row {row_index}: query {query.name!r} would skip it ({status.name.lower()}), "
        f"because column {query.column!r} {_STATUS_DESCRIPTIONS[status]}"
    )


def _get_label_codes(batch: EncodedBatch, label_index: int) -> NDArray[np.int32]:
    indexes, codes = batch.labels[label_index]
    return np.frombuffer(codes, np.int32)[np.frombuffer(indexes, np.int32)]


def _classify_cells(
    batch: EncodedBatch, layout: Layout, compiled_query: CompiledQuery, finite_columns: frozenset[str]
) -> _Statuses:
    query, column_index, category_codes = compiled_query
    if query.categories is not None:
        is_listed = np.zeros(layout.label_columns[column_index].code_count, bool)
        is_listed[[NULL_CODE, *category_codes]] = True
        return ~is_listed[_get_label_codes(batch, column_index)] * np.uint8(RowStatus.UNLISTED_CATEGORY)
    if layout.is_wide(compiled_query):
        is_finite = layout.value_columns[column_index].name in finite_columns
        return np.fromiter(_classify_vectors(batch.vectors[column_index], query.size, is_finite), np.uint8)
    chunks = [_classify_numbers(rows, query.size) for rows in batch.numbers[column_index]]
    return np.concatenate([np.zeros(0, np.uint8), *chunks])


def _classify_numbers(rows: Rows, expected_length: int) -> _Statuses:
    if isinstance(rows.offsets, int):
        offsets = np.arange(rows.row_count + 1) * rows.offsets
    else:
        offsets = np.asarray(rows.offsets)
    statuses = np.zeros(rows.row_count, np.uint8)
    element_indexes = np.flatnonzero(~np.isfinite(np.asarray(rows.elements)[offsets[0] : offsets[-1]]))
    statuses[np.searchsorted(offsets, offsets[0] + element_indexes, "right") - 1] = RowStatus.NON_FINITE
    statuses[np.diff(offsets) != expected_length] = RowStatus.WRONG_LENGTH
    if rows.statuses is None:
        return statuses
    reader_statuses = np.frombuffer(rows.statuses, np.uint8)
    return np.where(reader_statuses, reader_statuses, statuses)


def _classify_vectors(cells: Sequence[VectorCell], expected_length: int, is_finite: bool) -> Iterator[int]:
    for cell in cells:
        if isinstance(cell, RowStatus):
            yield cell
        elif cell.length != expected_length:
            yield RowStatus.WRONG_LENGTH
        elif is_finite or cell.element_type not in ELEMENT_SIZES:  # Any other type is an integer.
            yield RowStatus.USED
        else:
            [is_usable] = (
                has_finite_values(vector.data, _CELL_TYPES[vector.element_type])
                for vector in load_vectors([cell])
            )
            yield RowStatus.USED if is_usable else RowStatus.NON_FINITE


class _OpenFileStore:
    """The members of `Store` that the readers use for a file that is already listed."""

    is_local = False

    def __init__(self, file: BinaryIO) -> None:
        self._file, self._lock = file, threading.Lock()

    def read_file(self, entry: FileEntry, start: int = 0, end: int | None = None) -> bytes:
        with self._lock:
            self._file.seek(start)
            return self._file.read(-1 if end is None else end - start)

    def has_latency(self, entries: Sequence[FileEntry]) -> bool:
        return False


_ROW_FILE = OutcomeFile(cast(Store, None), "the row", 0, "", "egrows", None)  # It is never opened.
