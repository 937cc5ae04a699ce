"""Joins wide cells that stay in a Parquet or Arrow file to the batches of its other columns."""

from egressgate.releaser.readers.base import count_batch_rows, get_batch_row_count
from egressgate.releaser.sums.batches import StoredCells
from egressgate.releaser.sums.layout import Layout
from egressgate.releaser.sums.vectors import VectorCell

LocatedCells = dict[str, list[VectorCell]]  # Of a row group or a record batch, by normalized column name.


def count_located_batch_rows(layout: Layout, located: LocatedCells) -> int:
    if all(column.name in located for column in layout.value_columns if column.is_wide):
        return count_batch_rows(layout.narrow_values_per_row)
    return get_batch_row_count(layout)


def select_stored_cells(located: LocatedCells, start: int, row_count: int, layout: Layout) -> StoredCells:
    return {
        index: dict(enumerate(located[column.name][start : start + row_count]))
        for index, column in enumerate(layout.value_columns)
        if column.name in located
    }
