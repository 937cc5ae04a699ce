"""Forecasts, from its page headers, the memory that pyarrow needs for a row group.

pyarrow holds a page of each column, both compressed and not, and cannot decode a part of a cell. Most writers
end a page at 1 MiB, DuckDB at 100 MB, and fastparquet only at the end of a row group.
"""

from bisect import bisect_right
from collections.abc import Iterator, Sequence
from itertools import accumulate, islice
from typing import NamedTuple

import pyarrow as pa

from egressgate.releaser.readers._parquet_footer import measure_longest_text
from egressgate.releaser.readers.base import BATCH_VALUE_COUNT, check_decoded_size, count_batch_rows
from egressgate.releaser.readers.parquet_levels import measure_longest_list
from egressgate.releaser.readers.parquet_metadata import ColumnChunk, RowGroup
from egressgate.releaser.readers.thrift import Struct, get_field, read_struct
from egressgate.releaser.sums.layout import Layout

# Numbers and field ids are those of parquet.thrift.
DICTIONARY_PAGE, _V2_PAGE = 2, 3
PAGE_TYPE, UNCOMPRESSED_SIZE, COMPRESSED_SIZE, _VALUE_COUNT = 1, 2, 3, 1
DETAIL_IDS_BY_PAGE_TYPE = {0: 5, DICTIONARY_PAGE: 7, _V2_PAGE: 8}
_V2_LEVELS_SIZE = 6
CODEC_NAMES = {1: "snappy", 2: "gzip", 4: "brotli", 6: "zstd", 7: "lz4_raw"}  # Those of `pa.decompress`.

_HEADER_SIZE_BYTES, _MAX_HEADER_SIZE_BYTES = 2**8, 2**24  # The statistics of a page may hold two cells.
_BATCH_TEXT_SIZE_BYTES = 8 * 2**20
_USUAL_TEXT_SIZE_BYTES, _NUMBER_TEXT_SIZE_BYTES = 2**10, 32
_MAX_UNSCANNED_GROUP_SIZE_BYTES, _MAX_UNSCANNED_CHUNK_SIZE_BYTES = 32 * 2**20, 2**20
# Measured (journal/memory-limit.md): the memory for one element of a list, and for one byte of a text.
_BYTES_PER_ELEMENT, BYTES_PER_TEXT_BYTE = 22, 5


class Page(NamedTuple):
    header: Struct
    value_count: int
    size_bytes: int  # Without compression.
    stored: range

    @property
    def is_dictionary(self) -> bool:
        return bool(self.header[PAGE_TYPE] == DICTIONARY_PAGE)


class TextSizes(NamedTuple):
    """The numbers of rows and of bytes before each page of a text column, and before its end."""

    row_offsets: list[int]
    byte_offsets: list[int]

    def count_batch_rows(self, first_row: int) -> int:
        end_offset = _interpolate(first_row, self.row_offsets, self.byte_offsets) + _BATCH_TEXT_SIZE_BYTES
        return _interpolate(end_offset, self.byte_offsets, self.row_offsets) - first_row


class Forecast(NamedTuple):
    memory_bytes: int = 0
    max_batch_row_count: int = BATCH_VALUE_COUNT  # Lists may be much longer than the plan states.
    text_sizes: Sequence[TextSizes] = ()

    def limit_batch_rows(self, first_row: int, row_count: int) -> int:
        text_limits = (sizes.count_batch_rows(first_row) for sizes in self.text_sizes)
        return max(1, min(row_count, self.max_batch_row_count, *text_limits))


def iterate_pages(source: pa.NativeFile, stored: range, value_count: int) -> Iterator[Page]:
    """Yield the dictionary and data pages in `stored`, until they hold `value_count` values."""
    offset = stored.start
    while offset < stored.stop and value_count > 0:
        header, offset = _read_page_header(source, offset)
        span = range(offset, offset := offset + get_field(header, COMPRESSED_SIZE, int))
        if detail_id := DETAIL_IDS_BY_PAGE_TYPE.get(get_field(header, PAGE_TYPE, int)):
            count = get_field(get_field(header, detail_id, dict), _VALUE_COUNT, int)
            yield (page := Page(header, count, get_field(header, UNCOMPRESSED_SIZE, int), span))
            value_count -= 0 if page.is_dictionary else count


def _read_page_header(
    source: pa.NativeFile, offset: int, max_size_bytes: int = _HEADER_SIZE_BYTES
) -> tuple[Struct, int]:
    try:
        header, size_bytes = read_struct(bytes(source.read_at(max_size_bytes, offset)), depth=2)
    except EOFError:
        if max_size_bytes >= _MAX_HEADER_SIZE_BYTES:
            raise
        return _read_page_header(source, offset, max_size_bytes * 16)
    return header, offset + size_bytes


def is_small(chunks: Sequence[ColumnChunk]) -> bool:
    """Return whether `chunks` can be decoded at once."""
    return sum(map(_estimate_decoded_size, chunks)) <= _MAX_UNSCANNED_GROUP_SIZE_BYTES


def may_repeat_long_text(
    source: pa.NativeFile, chunk: ColumnChunk, row_count: int, group_count: int = 1
) -> bool:
    """Return whether a batch may be too large unless `chunk` is decoded as a dictionary.

    `row_count` is that of its row group. The batch spans `group_count` row groups.
    """
    limit_bytes = _MAX_UNSCANNED_GROUP_SIZE_BYTES // group_count
    if not chunk.is_text or (chunk.text_size_bytes or chunk.size_bytes * chunk.value_count) <= limit_bytes:
        return False
    batch_value_count = max(1, chunk.value_count - max(0, row_count - count_batch_rows(1)))
    max_size_bytes = max(_NUMBER_TEXT_SIZE_BYTES, limit_bytes // batch_value_count)
    page = next(iterate_pages(source, chunk.stored, chunk.value_count), None)
    if page is None or not page.is_dictionary or page.size_bytes <= max_size_bytes:
        return False
    if page.size_bytes > _BATCH_TEXT_SIZE_BYTES or (chunk.codec and chunk.codec not in CODEC_NAMES):
        return True
    data = source.read_at(min(len(page.stored), 2 * _BATCH_TEXT_SIZE_BYTES), page.stored.start)
    data = pa.decompress(data, page.size_bytes, CODEC_NAMES[chunk.codec]) if chunk.codec else data
    return measure_longest_text(data) > max_size_bytes


def _estimate_decoded_size(chunk: ColumnChunk) -> int:
    return max(chunk.size_bytes, 8 * chunk.value_count)


class Forecaster:
    """For the row groups of one file. With `has_latency`, its first large page stands for all others."""

    def __init__(self, source: pa.NativeFile, has_latency: bool, layout: Layout) -> None:
        self._source, self._has_latency, self._layout = source, has_latency, layout
        self._sample: list[Page] = []

    def forecast_memory(self, group: RowGroup) -> Forecast:
        if is_small(group.chunks):
            return Forecast()
        memory_bytes, copy_size_bytes, total_excess_count, text_sizes = 0, 0, 0, []
        for chunk in sorted(group.chunks, key=lambda chunk: -chunk.size_bytes):
            lengths = (
                column.max_length for column in self._layout.value_columns if column.name == chunk.name
            )
            width = max([1, *lengths])
            excess_count = max(0, chunk.value_count - group.row_count * width)
            total_excess_count += excess_count
            if excess_count % group.row_count == 0:
                excess_count //= group.row_count  # Most likely, all vectors have another dimension.
            if chunk.size_bytes + excess_count <= _MAX_UNSCANNED_CHUNK_SIZE_BYTES and not _may_hide_list(
                chunk, group.row_count, width
            ):
                continue
            pages, is_sample = self._list_pages(chunk, excess_count)
            if not is_sample and _may_hide_list(chunk, group.row_count, width):
                excess_count = max([excess_count, *(self._measure_list(chunk, page) for page in pages)])
            memory_bytes += _estimate_page_memory(chunk, pages, width, excess_count)
            if is_sample and not chunk.codec:  # Prefetched pages are copied, one at a time.
                copy_size_bytes = max(
                    [copy_size_bytes, *(min(page.size_bytes, chunk.size_bytes) for page in pages)]
                )
            data_pages = [page for page in pages if not page.is_dictionary]
            if chunk.is_text and chunk.value_count == group.row_count:
                sizes: Sequence[Page | ColumnChunk] = [chunk] if is_sample else data_pages
                row_offsets = list(accumulate((each.value_count for each in sizes), initial=0))
                byte_offsets = list(accumulate((each.size_bytes for each in sizes), initial=0))
                text_sizes.append(TextSizes(row_offsets, byte_offsets))
        return Forecast(
            memory_bytes + copy_size_bytes,
            BATCH_VALUE_COUNT * group.row_count // max(1, total_excess_count),
            text_sizes,
        )

    def _list_pages(self, chunk: ColumnChunk, excess_count: int) -> tuple[list[Page], bool]:
        """Return the pages, and whether they are only a sample."""
        if not self._has_latency:
            return list(iterate_pages(self._source, chunk.stored, chunk.value_count)), False
        if len(chunk.stored) <= _MAX_UNSCANNED_CHUNK_SIZE_BYTES and not is_small([chunk]):
            source = pa.BufferReader(self._source.read_at(len(chunk.stored), chunk.stored.start))
            pages, start = (
                iterate_pages(source, range(len(chunk.stored)), chunk.value_count),
                chunk.stored.start,
            )
            return [
                page._replace(stored=range(start + page.stored.start, start + page.stored.stop))
                for page in pages
            ], False
        if self._may_have_huge_cell(chunk, excess_count):
            return list(iterate_pages(self._source, chunk.stored, chunk.value_count)), False
        pages = iterate_pages(self._source, range(chunk.data_offset, chunk.stored.stop), chunk.value_count)
        self._sample = self._sample or list(islice(pages, 1))
        return self._sample, True

    def _may_have_huge_cell(self, chunk: ColumnChunk, excess_count: int) -> bool:
        """The headers of a text chunk are read until pages like the last one would fill the rest."""
        limit_bytes = 2 * _MAX_UNSCANNED_GROUP_SIZE_BYTES
        if not chunk.is_text or chunk.size_bytes <= limit_bytes:
            return 8 * excess_count > limit_bytes
        size_bytes, value_count = chunk.size_bytes, chunk.value_count
        for page in iterate_pages(self._source, chunk.stored, chunk.value_count):
            if page.size_bytes > limit_bytes:
                return True
            size_bytes -= page.size_bytes
            if not page.is_dictionary:
                value_count -= page.value_count
                if size_bytes - value_count * page.size_bytes // max(1, page.value_count) <= limit_bytes:
                    break
        return 8 * excess_count > limit_bytes

    def _measure_list(self, chunk: ColumnChunk, page: Page) -> int:
        """Return about the length of the longest list, or 0 if `page` is too small for that to matter."""
        if page.is_dictionary or 8 * page.value_count <= _MAX_UNSCANNED_GROUP_SIZE_BYTES:
            return 0
        stream = self._source.get_stream(page.stored.start, min(len(page.stored), len(chunk.stored)))
        if page.header[PAGE_TYPE] == _V2_PAGE:  # Its levels are not compressed.
            details = page.header[DETAIL_IDS_BY_PAGE_TYPE[_V2_PAGE]]
            return measure_longest_list(
                stream.read(get_field(details, _V2_LEVELS_SIZE, int)), page.value_count
            )
        if chunk.codec and chunk.codec not in CODEC_NAMES:
            return 0
        check_decoded_size("a page", page.size_bytes + len(page.stored) * bool(chunk.codec), self._layout)
        data = stream.read_buffer(len(page.stored))
        data = pa.decompress(data, page.size_bytes, CODEC_NAMES[chunk.codec]) if chunk.codec else data
        return measure_longest_list(bytes(data[4 : 4 + int.from_bytes(data[:4], "little")]), page.value_count)


def _may_hide_list(chunk: ColumnChunk, row_count: int, width: int) -> bool:
    """Return whether null or short lists may offset a huge one. A few must not slow the listing."""
    regular_count = chunk.null_count + (row_count - chunk.null_count) * width
    is_irregular = 8 * abs(chunk.value_count - regular_count) > _MAX_UNSCANNED_GROUP_SIZE_BYTES
    return is_irregular and width > 1 and chunk.value_count not in (row_count, row_count * width)


def _estimate_page_memory(chunk: ColumnChunk, pages: list[Page], width: int, excess_count: int) -> int:
    """A cell should have `width` values. One may hold the `excess_count` others, or a page's excess text."""

    def estimate_memory(page: Page) -> int:
        size_bytes = min(page.size_bytes, chunk.size_bytes)
        text_size_bytes = (
            max(0, size_bytes - page.value_count * width * _USUAL_TEXT_SIZE_BYTES) if chunk.is_text else 0
        )
        return (
            size_bytes * (1 + page.is_dictionary)
            + min(len(page.stored), len(chunk.stored)) * bool(chunk.codec)
            + text_size_bytes * BYTES_PER_TEXT_BYTE
            + min(page.value_count, excess_count) * _BYTES_PER_ELEMENT
        )

    return max(map(estimate_memory, pages), default=0)


def _interpolate(position: int, positions: list[int], values: list[int]) -> int:
    if (index := bisect_right(positions, position)) == len(positions):
        return values[-1]
    start, width = positions[index - 1], positions[index] - positions[index - 1]
    return values[index - 1] + (position - start) * (values[index] - values[index - 1]) // width
