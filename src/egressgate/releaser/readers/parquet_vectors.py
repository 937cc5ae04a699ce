"""Reads a Parquet column of float lists a page at a time, several times faster than pyarrow does.

The values of a plain page are used where they lie. journal/releaser-kernel.md has the libraries that were
tried first.
"""

import struct
from collections.abc import Iterator
from functools import partial
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq

from egressgate.releaser.batches import Chunks
from egressgate.releaser.readers._parquet_runs import decode_dictionary_indexes, decode_levels, insert_nans
from egressgate.releaser.readers.parquet_pages import (
    DICTIONARY_PAGE,
    PLAIN,
    Page,
    read_data_page,
    read_dictionary_page,
    split_data,
)
from egressgate.releaser.results import RowStatus
from egressgate.releaser.rows import Rows, view_buffer
from egressgate.releaser.workers import Workers

_LIST_TYPES = (pa.ListType, pa.LargeListType, pa.FixedSizeListType)
_ELEMENT_TYPES = {"FLOAT": pa.float32(), "DOUBLE": pa.float64()}


class VectorColumn(NamedTuple):
    """`decode_levels` describes the last three fields."""

    element_type: pa.DataType
    element_level: int
    max_level: int
    list_size: int


class _PageRows(NamedTuple):
    """The fields of a Rows, with offsets and statuses always present."""

    elements: "memoryview[Any]"
    offsets: memoryview
    statuses: bytes

    def slice_rows(self, start: int, end: int) -> "_PageRows":
        return _PageRows(self.elements, self.offsets[start : end + 1], self.statuses[start:end])


def describe_column(field: pa.Field, leaf: pq.ColumnSchema) -> VectorColumn | None:
    """Return None unless `field`, whose first leaf column is `leaf`, is a list of float32 or float64."""
    if not isinstance(field.type, _LIST_TYPES):
        return None
    element, element_level = field.type.value_field, 1 + field.nullable
    max_level = element_level + element.nullable
    if element.type != _ELEMENT_TYPES.get(leaf.physical_type):
        return None
    if (leaf.max_repetition_level, leaf.max_definition_level) != (1, max_level):
        return None
    return VectorColumn(element.type, element_level, max_level, getattr(field.type, "list_size", -1))


class VectorReader:
    """Returns the rows of one column chunk in batches of any size."""

    def __init__(
        self, source: pa.NativeFile, column: VectorColumn, pages: list[Page], workers: Workers
    ) -> None:
        dictionary = memoryview(b"")
        if pages[0].kind == DICTIONARY_PAGE:
            size_bytes = pages[0].value_count * column.element_type.byte_width
            dictionary, _ = split_data(read_dictionary_page(source, pages[0]), size_bytes)
            pages = pages[1:]
        decoded_pages = workers.map_items(partial(_decode_page, source, column, dictionary), pages)
        self._chunks = _join_split_rows(decoded_pages, column)
        self._chunk = next(self._chunks, None)

    def read_rows(self, row_count: int) -> Chunks:
        chunks = []
        while row_count:
            if (chunk := self._chunk) is None:
                raise ValueError("a vector column has fewer rows than the other columns")
            if row_count < len(chunk.statuses):
                self._chunk = chunk.slice_rows(row_count, len(chunk.statuses))
                chunk = chunk.slice_rows(0, row_count)
            else:
                self._chunk = next(self._chunks, None)
            chunks.append(Rows(len(chunk.statuses), *chunk))
            row_count -= len(chunk.statuses)
        return tuple(chunks)

    def check_end(self) -> None:
        if self._chunk is not None:
            raise ValueError("a vector column has more rows than the other columns")


def _decode_page(
    source: pa.NativeFile, column: VectorColumn, dictionary: memoryview, page: Page
) -> _PageRows:
    repetition, definition, values = read_data_page(source, page)
    offset_data, statuses, null_indexes = decode_levels(
        repetition, definition, page.value_count, column.element_level, column.max_level, column.list_size
    )
    offsets, size_bytes = memoryview(offset_data).cast("i"), column.element_type.byte_width
    element_count = offsets[-1]
    values_size_bytes = (element_count - len(null_indexes) // 4) * size_bytes
    if page.encoding == PLAIN:
        values, _ = split_data(values, values_size_bytes)
    else:
        indexes, values = values, pa.allocate_buffer(values_size_bytes)
        decode_dictionary_indexes(indexes, dictionary, size_bytes, values)
    if null_indexes:
        present_values, values = values, pa.allocate_buffer(element_count * size_bytes)
        insert_nans(present_values, null_indexes, size_bytes, values)
    return _PageRows(view_buffer(values, column.element_type, 0, element_count), offsets, statuses)


def _join_split_rows(pages: Iterator[_PageRows], column: VectorColumn) -> Iterator[_PageRows]:
    """Yield chunks of one or more whole rows. Older writers end a page in the middle of a row."""
    previous = None
    continuations: list[memoryview[Any]] = []  # Of the last row of `previous`.
    for page in pages:
        if page.offsets[0]:
            continuations.append(page.elements[: page.offsets[0]])
        if page.statuses:
            yield from _finish_page(previous, continuations, column)
            previous, continuations = page, []
    yield from _finish_page(previous, continuations, column)


def _finish_page(
    page: _PageRows | None, continuations: "list[memoryview[Any]]", column: VectorColumn
) -> Iterator[_PageRows]:
    if continuations and (page is None or page.offsets[-2] == page.offsets[-1]):
        raise ValueError("a page continues a row that has no elements")
    if page is None:
        return
    last_row_parts = [page.elements[page.offsets[-2] :], *continuations]
    length = sum(map(len, last_row_parts))
    if column.list_size not in (-1, length) and page.statuses[-1] != RowStatus.NULL_VALUE:
        raise ValueError("a row of a fixed-size list has another length")
    if not continuations:
        yield page
        return
    if len(page.statuses) > 1:
        yield page.slice_rows(0, len(page.statuses) - 1)
    elements = view_buffer(b"".join(last_row_parts), column.element_type, 0, length)
    yield _PageRows(elements, memoryview(struct.pack("2q", 0, length)).cast("q"), page.statuses[-1:])
