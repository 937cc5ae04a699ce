"""Locates the vector cells of a tensor part (see tensor_format.py), without reading them."""

from bisect import bisect_left
from collections.abc import Sequence

from egressgate.privacy.plan import normalize_label
from egressgate.releaser.parts.tensor_format import CellLayout, TensorIndex
from egressgate.releaser.results import RowStatus
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sums.batches import StoredCells
from egressgate.releaser.sums.layout import Layout, ValueColumn
from egressgate.releaser.sums.vectors import StoredVector, VectorCell

_ELEMENT_TYPES = {"float16": "e", "bfloat16": "E", "float32": "f", "float64": "d"}  # As in native/clip.h.


class CellLocator:
    """`index` has no records for a part of format 1."""

    def __init__(self, file: OutcomeFile, index: TensorIndex, layout: Layout) -> None:
        self._file, self._cell_layouts, self._records = file, index.layouts, sorted(index.records)
        # For each cell layout, the columns that it belongs to, and whether they can use such a cell.
        self._columns = [
            [
                (column_index, _is_usable(cell_layout, column))
                for column_index, column in enumerate(layout.value_columns)
                if column.max_length and column.name == normalize_label(cell_layout.column)
            ]
            for cell_layout in index.layouts
        ]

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
            for column_index, is_usable in self._columns[layout_index]:
                cell: VectorCell = vector if is_usable else RowStatus.WRONG_LENGTH
                cells.setdefault(column_index, {})[batch_indexes[row_index]] = cell
        return cells


def _is_usable(cell_layout: CellLayout, column: ValueColumn) -> bool:
    if cell_layout.tensors is None:
        return 0 < cell_layout.value_count <= column.max_length
    return column.tensor_query is not None and cell_layout.matches_query(column.tensor_query)
