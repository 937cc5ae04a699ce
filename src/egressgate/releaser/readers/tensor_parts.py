"""Locates the vector cells of a tensor part (see tensor_format.py), without reading them."""

import math
from bisect import bisect_left
from collections.abc import Mapping, Sequence

import pyarrow as pa

from egressgate.privacy.plan import normalize_label
from egressgate.releaser.causes import Anomaly, Cause
from egressgate.releaser.parts.tensor_format import ITEM_SIZES_BYTES, CellLayout, EncodedCell, TensorIndex
from egressgate.releaser.results import RowStatus
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sums.batches import StoredCells
from egressgate.releaser.sums.layout import Layout, ValueColumn
from egressgate.releaser.sums.vectors import (
    EncodedVector,
    LoadedVector,
    StoredVector,
    VectorCell,
    load_vectors,
)
from egressgate.releaser.writing.tensor_columns import encode_arrow_cell

_ELEMENT_TYPES = {"float16": "e", "bfloat16": "E", "float32": "f", "float64": "d"}  # As in native/clip.h.


class CellLocator:
    """`index` has no records for a part of format 1."""

    def __init__(self, file: OutcomeFile, index: TensorIndex, layout: Layout) -> None:
        self._file, self._cell_layouts, self._records = file, index.layouts, sorted(index.records)
        self._struct_columns = {each.column for each in index.layouts if each.is_schema and each.tensors}
        # For each cell layout, the columns that it belongs to, and why they cannot use such a cell.
        self._columns = [
            [
                (column_index, column, _find_mismatch(cell_layout, column))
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
            for column_index, column, mismatch in self._columns[layout_index]:
                cell: VectorCell = mismatch or vector
                if mismatch and cell_layout.column in self._struct_columns:
                    cell = _fill_null_members(vector, cell_layout, column) or mismatch
                cells.setdefault(column_index, {})[batch_indexes[row_index]] = cell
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
        loaded_cell = load_encoded_cell(vector, column)
        if isinstance(loaded_cell, RowStatus) and isinstance(cell, pa.StructScalar):
            return _fill_null_members(_view_cell(vector), vector.layout, column) or loaded_cell
        return loaded_cell

    return {row: stored_cells.get(row) or convert_cell(cells[row]) for row in range(len(cells))}


def load_encoded_cell(cell: EncodedCell, column: ValueColumn) -> VectorCell:
    return _find_mismatch(cell.layout, column) or _view_cell(cell)


def _view_cell(cell: EncodedCell) -> LoadedVector:
    return LoadedVector(cell.layout.value_count, _ELEMENT_TYPES[cell.layout.dtype], cell.data)


def _fill_null_members(
    vector: LoadedVector | StoredVector, cell_layout: CellLayout, column: ValueColumn
) -> EncodedVector | None:
    """Return a struct's cell with zeros for the query's tensors that it lacks, unless another one differs."""
    query, cell_shapes = column.tensor_query, dict(cell_layout.tensors or ())
    shapes = (query and query.tensors) or {}
    if query is None or not cell_shapes:
        return None
    for name, shape in cell_shapes.items():
        if name not in shapes or shape not in (shapes[name], math.prod(shapes[name])):
            return None

    def decode_data() -> memoryview:
        item_size_bytes, offset = ITEM_SIZES_BYTES[cell_layout.dtype], 0
        output = memoryview(bytearray(query.size * item_size_bytes))
        for loaded_vector in load_vectors([vector]):
            for name, _, start, end in query.tensor_ranges:
                if name in cell_shapes:
                    size_bytes = (end - start) * item_size_bytes
                    values = loaded_vector.data.cast("B")[offset : offset + size_bytes]
                    output[start * item_size_bytes : end * item_size_bytes] = values
                    offset += size_bytes
        return output

    return EncodedVector(query.size, vector.element_type, decode_data)


def _find_mismatch(cell_layout: CellLayout, column: ValueColumn) -> RowStatus | None:
    if cell_layout.tensors is None:
        return None if 0 < cell_layout.value_count <= column.max_length else RowStatus.WRONG_LENGTH
    is_match = column.tensor_query is not None and cell_layout.matches_query(column.tensor_query)
    return None if is_match else _get_shape_mismatch(column)


def _get_shape_mismatch(column: ValueColumn) -> RowStatus:
    """As in JSON Lines, named tensors or a matrix are no number for a query without `tensors`."""
    return RowStatus.NOT_A_NUMBER if column.tensor_query is None else RowStatus.WRONG_LENGTH
