"""Locates the cells of a local Parquet column of float lists, from only the levels of its pages.

pyarrow spends most of its time on the two levels of each element, and cannot start at a chosen row. A column
that is irregular or damaged is left to pyarrow, which reads or refuses it.
"""

import zlib
from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from functools import partial
from itertools import pairwise
from typing import NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq

from egressgate.releaser._kernel import decode_dictionary_indexes, find_lower_levels
from egressgate.releaser.readers.arrow_messages import read_exactly
from egressgate.releaser.readers.base import DamagedFileError
from egressgate.releaser.readers.parquet_metadata import ColumnChunk
from egressgate.releaser.readers.parquet_pages import (
    CODEC_NAMES,
    DETAIL_IDS_BY_PAGE_TYPE,
    PAGE_TYPE,
    Page,
    iterate_pages,
)
from egressgate.releaser.readers.stored_buffers import (
    StoredBuffer,
    allocate_bytes,
    index_buffer,
    open_cell_file,
)
from egressgate.releaser.readers.thrift import get_field
from egressgate.releaser.results import RowStatus
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sums.vectors import (
    ELEMENT_SIZES,
    FLOAT_ELEMENT_TYPES,
    EncodedVector,
    StoredVector,
    VectorCell,
)

# Numbers and field ids are those of parquet.thrift.
_V1_PAGE, _PAGE_CHECKSUM = 0, 4
_PLAIN, _RLE, _DICTIONARY_ENCODINGS = 0, 3, (2, 8)
_V1_ENCODING, _V1_DEFINITION_ENCODING, _V1_REPETITION_ENCODING = 2, 3, 4
_V2_ENCODING, _V2_DEFINITION_SIZE, _V2_REPETITION_SIZE, _V2_IS_COMPRESSED = 4, 5, 6, 7

# With more decoded bytes for each value, one sequential pass of pyarrow is faster.
_MAX_COST_BYTES_PER_VALUE = 12
_MAX_EXCESS_BYTES = 16 * 2**20  # For any one cell, to bound its memory.
_CHECKSUM_BLOCK_SIZE_BYTES = 2**20


class _IrregularColumnError(Exception):
    pass


class _DataPage(NamedTuple):
    buffer: StoredBuffer
    values_offset: int  # In the content of `buffer`.
    has_indexes: bool


class _ColumnIndex:
    """An entry is an element, or a null or empty list."""

    def __init__(self, file: OutcomeFile, element_type: str, max_level: int, row_count: int) -> None:
        self._file, self._element_type, self._item_size_bytes = (
            file,
            element_type,
            ELEMENT_SIZES[element_type],
        )
        self._max_level, self._row_count = max_level, row_count
        self._dictionary = StoredBuffer(range(0), 0)
        self._pages: list[_DataPage] = []
        self.page_offsets = [0]  # The number of entries before each page, and before the end.
        self.row_offsets: list[int] = []
        self.lower_levels: dict[int, int] = {}  # The definition level of each entry that has no value.

    def add_page(self, source: pa.NativeFile, page: Page, codec: str | None) -> None:
        descriptor, details = source.fileno(), page.header[DETAIL_IDS_BY_PAGE_TYPE[page.header[PAGE_TYPE]]]
        _require_regular(page.stored.stop <= self._file.size_bytes and _matches_checksum(descriptor, page))
        if page.is_dictionary:
            _require_regular(not self._pages and page.size_bytes == page.value_count * self._item_size_bytes)
            self._dictionary = _index_page(descriptor, page.stored, page.size_bytes, codec)
            return
        if page.header[PAGE_TYPE] == _V1_PAGE:
            _require_regular(
                details.get(_V1_DEFINITION_ENCODING) == details.get(_V1_REPETITION_ENCODING) == _RLE
            )
            buffer = _index_page(descriptor, page.stored, page.size_bytes, codec)
            repetitions, definitions = _read_v1_levels(source, buffer, page.value_count)
            values_offset, encoding = 8 + len(repetitions) + len(definitions), details.get(_V1_ENCODING)
        else:
            middle = get_field(details, _V2_REPETITION_SIZE, int)
            end = middle + get_field(details, _V2_DEFINITION_SIZE, int)
            _require_regular(0 < end <= len(page.stored))
            levels = StoredBuffer(page.stored, len(page.stored)).read_range(descriptor, 0, end)
            repetitions, definitions = levels[:middle], levels[middle:]
            codec = codec if details.get(_V2_IS_COMPRESSED, True) and page.stored[end:] else None
            buffer = _index_page(descriptor, page.stored[end:], page.size_bytes - end, codec)
            values_offset, encoding = 0, details.get(_V2_ENCODING)
        value_count = self._add_levels(repetitions, definitions, page.value_count)
        is_plain = (
            encoding == _PLAIN and values_offset + value_count * self._item_size_bytes <= buffer.size_bytes
        )
        _require_regular(is_plain or encoding in _DICTIONARY_ENCODINGS)
        self._pages.append(_DataPage(buffer, values_offset, not is_plain))

    def _add_levels(self, repetitions: memoryview, definitions: memoryview, entry_count: int) -> int:
        """Return the number of values in the page."""
        starts = find_lower_levels(repetitions, entry_count, 1, self._row_count - len(self.row_offsets))
        levels = find_lower_levels(
            definitions, entry_count, self._max_level, self._row_count - len(self.lower_levels)
        )
        if starts is None or levels is None:
            raise _IrregularColumnError
        first_entry = self.page_offsets[-1]
        self.row_offsets += (first_entry + index for index, _ in starts)
        self.lower_levels.update((first_entry + index, level) for index, level in levels)
        self.page_offsets.append(first_entry + entry_count)
        return entry_count - len(levels)

    def list_cells(self, empty_list_level: int) -> list[VectorCell]:
        absent_entries = list(self.lower_levels)
        value_offsets = [offset - bisect_left(absent_entries, offset) for offset in self.page_offsets]
        cells, cost_bytes, start = list[VectorCell](), 0, 0
        for first_entry, end_entry in pairwise([*self.row_offsets, self.page_offsets[-1]]):
            end, length = end_entry - bisect_left(absent_entries, end_entry), end_entry - first_entry
            if end - start == length:
                pieces = list(self._divide_values(value_offsets, start, end))
                cells.append(self._locate_cell(pieces, length))
                cell_cost_bytes = sum(self._count_decoded_bytes(*piece) for piece in pieces)
                _require_regular(cell_cost_bytes <= _MAX_COST_BYTES_PER_VALUE * length + _MAX_EXCESS_BYTES)
                cost_bytes += cell_cost_bytes
            else:
                _require_regular(length == 1 and self.lower_levels[first_entry] <= empty_list_level)
                is_null = self.lower_levels[first_entry] < empty_list_level
                cells.append(RowStatus.NULL_VALUE if is_null else RowStatus.WRONG_LENGTH)
            start = end
        _require_regular(cost_bytes <= _MAX_COST_BYTES_PER_VALUE * start)
        return cells

    def _divide_values(self, offsets: list[int], start: int, end: int) -> Iterator[tuple[_DataPage, range]]:
        """Yield each page that has some of the values, with their indexes in it."""
        for index in range(bisect_right(offsets, start) - 1, bisect_left(offsets, end)):
            if values := range(max(0, start - offsets[index]), min(end, offsets[index + 1]) - offsets[index]):
                yield self._pages[index], values

    def _locate_bytes(self, page: _DataPage, values: range) -> tuple[int, int]:
        if page.has_indexes:
            return page.values_offset, page.buffer.size_bytes
        start = page.values_offset + values.start * self._item_size_bytes
        return start, start + len(values) * self._item_size_bytes

    def _count_decoded_bytes(self, page: _DataPage, values: range) -> int:
        span = page.buffer.expand_range(*self._locate_bytes(page, values))
        return len(span) + page.has_indexes * self._dictionary.size_bytes

    def _locate_cell(self, pieces: list[tuple[_DataPage, range]], length: int) -> VectorCell:
        page, values = pieces[0]
        if len(pieces) > 1 or page.has_indexes or page.buffer.codec:
            return EncodedVector(length, self._element_type, partial(self._decode_cell, pieces, length))
        byte_range = page.buffer.stored[slice(*self._locate_bytes(page, values))]
        return StoredVector(length, self._element_type, self._file, byte_range, None)

    def _decode_cell(self, pieces: list[tuple[_DataPage, range]], length: int) -> memoryview:
        item_size_bytes = self._item_size_bytes
        with open_cell_file(self._file) as descriptor:
            has_indexes = any(page.has_indexes for page, _ in pieces)
            if len(pieces) == 1 and not has_indexes:
                return pieces[0][0].buffer.read_range(descriptor, *self._locate_bytes(*pieces[0]))
            dictionary = (
                self._dictionary.read_range(descriptor, 0, self._dictionary.size_bytes)
                if has_indexes
                else b""
            )
            cell, end = allocate_bytes(length * item_size_bytes), 0
            for page, values in pieces:
                data = page.buffer.read_range(descriptor, *self._locate_bytes(page, values))
                output = cell[end : (end := end + len(values) * item_size_bytes)]
                if not page.has_indexes:
                    output[:] = data
                elif not decode_dictionary_indexes(data, values.start, dictionary, item_size_bytes, output):
                    raise DamagedFileError(
                        "a page has too few dictionary indexes, or one that is out of range"
                    )
            return cell


def locate_parquet_vectors(
    file: OutcomeFile,
    source: pa.NativeFile,
    chunk: ColumnChunk,
    leaf: pq.ColumnSchema,
    list_type: pa.ListType,
    row_count: int,
) -> list[VectorCell] | None:
    """Return the cell of each row, or None if pyarrow must read the column. `source` is the open `file`."""
    if chunk.codec and chunk.codec not in CODEC_NAMES:
        return None
    index = _ColumnIndex(
        file, FLOAT_ELEMENT_TYPES[list_type.value_type.id], leaf.max_definition_level, row_count
    )
    try:
        for page in iterate_pages(source, chunk.stored, chunk.value_count):
            index.add_page(source, page, CODEC_NAMES.get(chunk.codec))
        _require_regular(len(index.row_offsets) == row_count and index.row_offsets[0] == 0)
        _require_regular(index.page_offsets[-1] == chunk.value_count)
        return index.list_cells(leaf.max_definition_level - 1 - list_type.value_field.nullable)
    except _IrregularColumnError:
        return None


def _require_regular(is_regular: bool) -> None:
    if not is_regular:
        raise _IrregularColumnError


def _index_page(descriptor: int, stored: range, size_bytes: int, codec: str | None) -> StoredBuffer:
    if (buffer := index_buffer(descriptor, stored, size_bytes, codec)) is None:
        raise _IrregularColumnError
    return buffer


def _matches_checksum(descriptor: int, page: Page) -> bool:
    if not isinstance(expected_checksum := page.header.get(_PAGE_CHECKSUM), int):
        return True
    buffer, checksum = StoredBuffer(page.stored, len(page.stored)), 0
    for start in range(0, buffer.size_bytes, _CHECKSUM_BLOCK_SIZE_BYTES):
        end = min(start + _CHECKSUM_BLOCK_SIZE_BYTES, buffer.size_bytes)
        checksum = zlib.crc32(buffer.read_range(descriptor, start, end), checksum)
    return checksum == expected_checksum % 2**32


def _read_v1_levels(source: pa.NativeFile, buffer: StoredBuffer, entry_count: int) -> Iterator[memoryview]:
    """Yield the repetition and the definition levels. Each follows its size, at the start of the content."""
    offset, stream = 0, buffer.open_stream(source) if buffer.codec and not buffer.block_offsets else None

    def read_bytes(size_bytes: int) -> memoryview:
        nonlocal offset
        offset += size_bytes
        _require_regular(0 < size_bytes <= 64 + 2 * entry_count and offset <= buffer.size_bytes)
        if stream is not None:
            return memoryview(read_exactly(stream, size_bytes))
        return buffer.read_range(source.fileno(), offset - size_bytes, offset)

    for _ in range(2):
        yield read_bytes(int.from_bytes(read_bytes(4), "little"))
