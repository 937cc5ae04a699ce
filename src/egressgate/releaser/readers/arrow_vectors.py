"""Locates the cells of a local Arrow column of float lists, from only its offsets."""

from functools import partial
from itertools import pairwise
from typing import NamedTuple

import pyarrow as pa

from egressgate.releaser.readers.arrow_columns import VALUE_SIZE_BYTES, ColumnReader
from egressgate.releaser.readers.stored_buffers import StoredBuffer, index_buffer, open_cell_file
from egressgate.releaser.results import RowStatus
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sums.vectors import (
    ELEMENT_SIZES,
    FLOAT_ELEMENT_TYPES,
    EncodedVector,
    StoredVector,
    VectorCell,
)

# Of the bytes that are decompressed for a cell, to its own. With more, a sequential pass is faster.
_MAX_COST_RATIO = 3
_MAX_SPARSITY = 4  # Of `width` to the mean length. This bounds the number of cell objects.


class LocatedColumn(NamedTuple):
    cells: list[VectorCell]
    lengths: list[int]  # A null cell may have elements too.

    def measure_rows(self, start: int, end: int, _limit_bytes: int, /) -> int:
        """The cells take no memory, but a single row is oversized exactly if it is for a ColumnReader."""
        return VALUE_SIZE_BYTES * (1 + max(self.lengths[start:end]))

    def read_rows(self, start: int, end: int) -> pa.Array:
        return pa.nulls(end - start)


def locate_arrow_vectors(file: OutcomeFile, column: ColumnReader, width: int) -> LocatedColumn | None:
    """Return None if the column must be read in order, or is damaged. Cells should have `width` elements."""
    field = column.field
    if (
        not isinstance(field.storage_type, pa.ListType | pa.LargeListType | pa.FixedSizeListType)
        or (element_type := FLOAT_ELEMENT_TYPES.get(column.children[0].field.data_type.id)) is None
        or getattr(field.data_type, "permutation", None)
        or field.is_big_endian
        or (elements := column.children[0]).has_nulls
        or _MAX_SPARSITY * elements.length < width * column.length
    ):
        return None
    item_size_bytes = ELEMENT_SIZES[element_type]
    stored, size_bytes, codec = elements.describe_values()
    buffer = index_buffer(
        stored.source.fileno(), range(stored.start, stored.start + stored.size_bytes), size_bytes, codec
    )
    if buffer is None or not 0 < elements.length * item_size_bytes <= size_bytes:
        return None
    cells, max_cost_bytes = list[VectorCell](), _MAX_COST_RATIO * width * item_size_bytes
    spans = list(pairwise(column.list_offsets()))
    for (first, last), is_valid in zip(spans, column.list_validity(), strict=True):
        if not 0 <= first <= last <= elements.length:
            return None
        start, end = first * item_size_bytes, last * item_size_bytes
        if not (is_valid and 0 < last - first <= width):
            cells.append(RowStatus.WRONG_LENGTH if is_valid else RowStatus.NULL_VALUE)
        elif location := buffer.locate_verbatim_range(start, end):
            cells.append(StoredVector(last - first, element_type, file, location[0], None, location[1]))
        elif len(buffer.expand_range(start, end)) <= max_cost_bytes:
            cells.append(
                EncodedVector(last - first, element_type, partial(_read_cell, file, buffer, start, end))
            )
        else:
            return None
    return LocatedColumn(cells, [last - first for first, last in spans])


def _read_cell(file: OutcomeFile, buffer: StoredBuffer, start: int, end: int) -> memoryview:
    with open_cell_file(file) as descriptor:
        return buffer.read_range(descriptor, start, end)
