"""The form in which rows reach the accumulator, whatever file they came from."""

from collections.abc import Mapping
from typing import NamedTuple

import pyarrow as pa

from egressgate.releaser._kernel import hash_keys
from egressgate.releaser.keys import encode_labels, encode_units
from egressgate.releaser.layout import Layout, ValueColumn
from egressgate.releaser.numbers import encode_numbers
from egressgate.releaser.rows import Labels, Rows


class EncodedBatch(NamedTuple):
    """`labels` and `numbers` follow the layout's columns. `missing_names` lists those that the rows lack."""

    units: Rows
    unit_hashes: bytes
    labels: tuple[Labels, ...]
    numbers: tuple[tuple[Rows, ...], ...]  # Each column is consecutive chunks of rows.
    missing_names: frozenset[str]

    @property
    def size_bytes(self) -> int:
        return (
            self.units.size_bytes
            + len(self.unit_hashes)
            + sum(labels.indexes.nbytes for labels in self.labels)
            + sum(chunk.size_bytes for chunks in self.numbers for chunk in chunks)
        )


def encode_batch(
    row_count: int, columns: Mapping[str, pa.Array | list[pa.Array]], layout: Layout
) -> EncodedBatch:
    """Encode `columns`, by normalized name. One of `layout.vector_only_names` may be a list of chunks."""
    missing_names = frozenset(layout.column_names).difference(columns)
    if missing_names:
        columns = {**columns, **dict.fromkeys(missing_names, pa.nulls(row_count))}
    units = encode_units(columns[layout.unit_column], layout.unit_column)
    return EncodedBatch(
        units=units,
        unit_hashes=hash_keys(units),
        labels=tuple(encode_labels(columns[column.name], column) for column in layout.label_columns),
        numbers=tuple(_encode_chunks(columns[column.name], column) for column in layout.value_columns),
        missing_names=missing_names,
    )


def _encode_chunks(cells: pa.Array | list[pa.Array], column: ValueColumn) -> tuple[Rows, ...]:
    return tuple(encode_numbers(chunk, column) for chunk in (cells if isinstance(cells, list) else [cells]))


def encode_record_batch(batch: pa.RecordBatch, layout: Layout) -> EncodedBatch:
    """Encode a batch that has the columns of `layout.column_names`, in that order."""
    return encode_batch(batch.num_rows, dict(zip(layout.column_names, batch.columns, strict=True)), layout)
