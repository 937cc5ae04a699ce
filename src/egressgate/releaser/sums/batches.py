"""The form in which rows reach the accumulator, whatever file they came from."""

from collections.abc import Iterable, Mapping
from itertools import starmap
from typing import NamedTuple, cast

import pyarrow as pa

from egressgate.releaser.causes import Anomaly
from egressgate.releaser.sums.keys import encode_labels
from egressgate.releaser.sums.layout import LabelColumn, Layout, ValueColumn
from egressgate.releaser.sums.numbers import NumberTexts, encode_numbers
from egressgate.releaser.sums.row_keys import encode_row_keys
from egressgate.releaser.sums.rows import Labels, Rows
from egressgate.releaser.sums.units import Units, encode_units
from egressgate.releaser.sums.vectors import LoadedVector, VectorCell, join_vector_cells, list_vector_cells

# The cells that a tensor part holds outside its columns, by the index of the value column and of the row.
StoredCells = dict[int, dict[int, VectorCell]]

_VECTOR_CELL_SIZE_BYTES = 300  # The objects that describe one.
# Measured: the allocators keep the buffers that were freed between queued keys (journal/repeated-rows.md).
_ROW_KEY_MEMORY_RATIO = 4


class EncodedBatch(NamedTuple):
    """`labels` and `numbers` follow the layout's columns."""

    units: Units
    unit_column_type: pa.DataType
    labels: tuple[Labels, ...]
    numbers: tuple[tuple[Rows, ...], ...]  # Each column is consecutive chunks of rows.
    anomalies: list[Anomaly]
    row_keys: bytes  # Empty without `row_id_column`. They omit `vectors`.
    vectors: dict[int, list[VectorCell]]  # By the index of each wide column, whose `numbers` are empty rows.
    segment_index: int = 0

    def replace_statuses(self, statuses: bytes) -> "EncodedBatch":
        """Return a batch that skips each row whose RowStatus is not USED."""
        return self._replace(units=self.units._replace(keys=self.units.keys._replace(statuses=statuses)))

    @property
    def size_bytes(self) -> int:
        return (
            self.units.keys.size_bytes
            + (0 if isinstance(key_offsets := self.units.keys.offsets, int) else key_offsets.nbytes)
            + len(self.units.key_hashes)
            + len(self.units.spelling_hashes)
            + len(self.row_keys) * _ROW_KEY_MEMORY_RATIO
            + sum(labels.indexes.nbytes for labels in self.labels)
            + sum(chunk.size_bytes for chunks in self.numbers for chunk in chunks)
            + sum(
                _VECTOR_CELL_SIZE_BYTES + (cell.data.nbytes if isinstance(cell, LoadedVector) else 0)
                for cells in self.vectors.values()
                for cell in cells
            )
        )


def encode_batch(
    columns: Mapping[str, pa.Array | list[pa.Array] | NumberTexts | dict[LabelColumn, pa.Array]],
    layout: Layout,
    reader_anomalies: Iterable[Anomaly] = (),
    decimal_marks: str | None = None,
    stored_cells: StoredCells | None = None,
) -> EncodedBatch:
    """Encode `columns`, by normalized name. One of `layout.vector_only_names` need not be one array.

    A dictionary has the cells as they are spelled for each label column of that name.
    `decimal_marks` is given only for delimited text, which has neither types nor typed nulls.
    Only a column's type can make this raise. How a cell is read never depends on other cells.
    """
    anomalies, vectors = list(reader_anomalies), dict[int, list[VectorCell]]()

    def get_cells(
        name: str, label_column: LabelColumn | None = None
    ) -> pa.Array | list[pa.Array] | NumberTexts:
        cells = columns[name]
        if not isinstance(cells, dict):
            return cells
        return cells[label_column] if label_column else next(iter(cells.values()))

    def encode_chunks(column_index: int, column: ValueColumn) -> tuple[Rows, ...]:
        cells = get_cells(column.name)
        if decimal_marks is not None:
            cells = NumberTexts(cells, decimal_marks)
        replacements = (stored_cells or {}).get(column_index, {})
        if replacements and len(replacements) == units.keys.row_count:
            cells = pa.nulls(len(replacements))  # The column itself may have a type of tensors.
        chunks = cells if isinstance(cells, list) else [cells]
        numbers = tuple(encode_numbers(chunk, column, anomalies) for chunk in chunks)
        if not (column.is_wide or replacements):
            return numbers
        row_cells = [replacements.get(row, cell) for row, cell in enumerate(list_vector_cells(numbers))]
        if not column.is_wide:
            return (join_vector_cells(row_cells),)
        vectors[column_index] = row_cells
        return (Rows(len(row_cells), memoryview(b"").cast("d"), 0, None),)

    def encode_label_columns() -> tuple[Labels, ...]:
        label_anomalies: list[Anomaly] = []
        labels = tuple(
            encode_labels(get_cells(each.name, each), each, label_anomalies) for each in layout.label_columns
        )
        # Label columns with one name report the same rows, so keep only the largest count of each location.
        label_anomalies.sort(key=lambda anomaly: anomaly.occurrence_count)
        anomalies.extend({(each.cause, each.location): each for each in label_anomalies}.values())
        return labels

    has_typed_nulls = decimal_marks is None
    units = encode_units(columns[layout.unit_column], layout, anomalies, has_typed_nulls, decimal_marks)
    labels, row_keys = encode_label_columns(), b""
    numbers = tuple(starmap(encode_chunks, enumerate(layout.value_columns)))
    if layout.row_id_column is not None:
        row_ids = get_cells(layout.row_id_column)
        row_keys = encode_row_keys(row_ids, units, labels, numbers, layout, anomalies, has_typed_nulls)
    unit_column_type = cast(pa.Array, columns[layout.unit_column]).type
    return EncodedBatch(units, unit_column_type, labels, numbers, anomalies, row_keys, vectors)


def encode_anomalies(anomalies: Iterable[Anomaly], layout: Layout) -> EncodedBatch:
    """Return a batch with no rows."""
    return encode_batch(dict.fromkeys(layout.column_names, pa.nulls(0)), layout, anomalies)
