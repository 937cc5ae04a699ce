"""Locates the vector cells of a tensor part (see tensor_format.py), without reading them."""

from bisect import bisect_left
from collections.abc import Mapping, Sequence

import pyarrow as pa

from egressgate.privacy.plan import normalize_label
from egressgate.releaser.causes import Anomaly, Cause
from egressgate.releaser.parts.tensor_columns import encode_arrow_cell
from egressgate.releaser.parts.tensor_format import CellLayout, TensorIndex
from egressgate.releaser.results import RowStatus
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sums.batches import StoredCells
from egressgate.releaser.sums.layout import Layout, ValueColumn
from egressgate.releaser.sums.vectors import LoadedVector, StoredVector, VectorCell

_ELEMENT_TYPES = {"float16": "e", "bfloat16": "E", "float32": "f", "float64": "d"}  # As in native/clip.h.


class CellLocator:
    """`index` has no records for a part of format 1."""

    def __init__(self, file: OutcomeFile, index: TensorIndex, layout: Layout) -> None:
        self._file, self._cell_layouts, self._records = file, index.layouts, sorted(index.records)
        # For each cell layout, the columns that it belongs to, and why they cannot use such a cell.
        self._columns = [
            [
                (column_index, _find_mismatch(cell_layout, column))
                for column_index, column in enumerate(layout.value_columns)
                if column.max_length and column.name == normalize_label(cell_layout.column)
            ]
            for cell_layout in index.layouts
        ]
        self._unit_location = f"column {layout.unit_column!r}"
        is_unit = [normalize_label(each.column) == layout.unit_column for each in index.layouts]
        self._unit_rows = {
            row_index for row_index, _, layout_index, _ in index.records if is_unit[layout_index]
        }

    def list_unit_anomalies(self, row_indexes: Sequence[int], units: pa.Array) -> list[Anomaly]:
        """Report each unit that the writer took for a vector, and so replaced with null or JSON's null."""
        if not self._unit_rows:
            return []
        row_count = sum(
            row_index in self._unit_rows and (not units[index].is_valid or _is_json_null(units[index]))
            for index, row_index in enumerate(row_indexes)
        )
        return [Anomaly(Cause.OVERSIZED_UNIT, self._unit_location, row_count)] if row_count else []

    def locate_cells(self, row_indexes: Sequence[int]) -> StoredCells:
        """`row_indexes` are the ascending indexes in the part of a batch's rows."""
        cells: StoredCells = {}
        if not (self._records and row_indexes and any(self._columns)):
            return cells
        batch_indexes = {row_index: index for index, row_index in enumerate(row_indexes)}
        start, end = (bisect_left(self._records, (each,)) for each in (row_indexes[0], row_indexes[-1] + 1))
        for row_index, offset, layout_index, checksum in self._records[start:end]:
            if row_index not in batch_indexes:
                continue
            cell_layout = self._cell_layouts[layout_index]
            byte_range, element_type = (
                range(offset, offset + cell_layout.size_bytes),
                _ELEMENT_TYPES[cell_layout.dtype],
            )
            vector = StoredVector(cell_layout.value_count, element_type, self._file, byte_range, checksum)
            for column_index, mismatch in self._columns[layout_index]:
                cells.setdefault(column_index, {})[batch_indexes[row_index]] = mismatch or vector
        return cells


def _is_json_null(cell: pa.Scalar) -> bool:
    return isinstance(cell, pa.LargeStringScalar) and bool(cell.as_buffer() == b"null")


def convert_tensor_cells(
    cells: pa.Array, column: ValueColumn, stored_cells: Mapping[int, VectorCell]
) -> dict[int, VectorCell]:
    """Return a cell for every row of a column of tensors, as the writer converts them in a named table."""

    def convert_cell(cell: pa.Scalar) -> VectorCell:
        if not cell.is_valid:
            return RowStatus.NULL_VALUE
        if (vector := encode_arrow_cell(column.name, cell)) is None:
            return _get_shape_mismatch(column)
        return _find_mismatch(vector.layout, column) or LoadedVector(
            vector.layout.value_count, _ELEMENT_TYPES[vector.layout.dtype], vector.data
        )

    return {row: stored_cells.get(row) or convert_cell(cells[row]) for row in range(len(cells))}


def _find_mismatch(cell_layout: CellLayout, column: ValueColumn) -> RowStatus | None:
    if cell_layout.tensors is None:
        return None if 0 < cell_layout.value_count <= column.max_length else RowStatus.WRONG_LENGTH
    is_match = column.tensor_query is not None and cell_layout.matches_query(column.tensor_query)
    return None if is_match else _get_shape_mismatch(column)


def _get_shape_mismatch(column: ValueColumn) -> RowStatus:
    """As in JSON Lines, named tensors or a matrix are no number for a query without `tensors`."""
    return RowStatus.NOT_A_NUMBER if column.tensor_query is None else RowStatus.WRONG_LENGTH
