"""Finds and decompresses the pages of a Parquet column chunk, which pyarrow has no interface for.

The field numbers and enumerations are those of parquet.thrift, in Thrift's compact protocol.
"""

import zlib
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq

DICTIONARY_PAGE, _DATA_PAGE, _DATA_PAGE_V2 = 2, 0, 3
PLAIN, _PLAIN_DICTIONARY, _RLE, _RLE_DICTIONARY = 0, 2, 3, 8

# For each kind of page: the header's field that holds its details, and how many integers those start with.
_PAGE_DETAILS = {_DATA_PAGE: (5, 4), DICTIONARY_PAGE: (7, 2), _DATA_PAGE_V2: (8, 6)}

# pyarrow does not say how many bytes it decompressed, but for these codecs the size can be checked.
_CODEC_NAMES = {"UNCOMPRESSED": None, "SNAPPY": "snappy", "ZSTD": "zstd"}
_MAX_HEADER_SIZE_BYTES = 256  # The statistics of a floating-point column have a fixed size.
_MAX_PAGE_VALUE_COUNT = 2**24  # A page is decoded whole. As in native/parquet_runs.c.
_MIN_MEAN_PAGE_VALUE_COUNT = 2**13  # The measured break-even (journal/releaser-kernel.md).
_THRIFT_TRUE, _THRIFT_FALSE, _THRIFT_I32, _THRIFT_I64, _THRIFT_BINARY, _THRIFT_STRUCT = 1, 2, 5, 6, 8, 12


class Page(NamedTuple):
    """`offset` and `stored_size_bytes` locate the page's content in the file, after its header."""

    kind: int
    encoding: int
    value_count: int
    offset: int
    stored_size_bytes: int
    size_bytes: int
    checksum: int | None
    codec_name: str | None
    level_sizes_bytes: tuple[int, int] | None  # Repetition and definition, if they are not in the content.


def list_pages(source: pa.NativeFile, chunk: pq.ColumnChunkMetaData) -> list[Page] | None:
    """Return the pages of a list column, or None if pyarrow must decode it, or would be faster.

    Anything that this module does not know, damage included, is left for pyarrow to read or to reject.
    """
    if chunk.compression not in _CODEC_NAMES:
        return None
    offset = chunk.data_page_offset
    if chunk.has_dictionary_page and 0 < chunk.dictionary_page_offset < offset:
        offset = chunk.dictionary_page_offset
    end_offset = min(offset + chunk.total_compressed_size, source.size())
    pages: list[Page] = []
    value_count = 0
    while value_count < chunk.num_values:
        if not 0 <= offset < end_offset or len(pages) > 2 + value_count // _MIN_MEAN_PAGE_VALUE_COUNT:
            return None
        header = source.read_at(_MAX_HEADER_SIZE_BYTES, offset)
        try:
            page = _decode_header(header, offset, _CODEC_NAMES[chunk.compression])
        except (ValueError, LookupError):
            return None
        if page.kind != DICTIONARY_PAGE:
            value_count += page.value_count
        elif pages:
            return None
        pages.append(page)
        offset = page.offset + page.stored_size_bytes
    return pages if pages and value_count == chunk.num_values and offset <= end_offset else None


def read_dictionary_page(source: pa.NativeFile, page: Page) -> memoryview:
    return _decompress_data(_read_content(source, page), page.size_bytes, page.codec_name)


def read_data_page(source: pa.NativeFile, page: Page) -> tuple[memoryview, memoryview, memoryview]:
    """Return the encoded repetition levels, definition levels and values."""
    data = _read_content(source, page)
    if page.level_sizes_bytes is None:
        data = _decompress_data(data, page.size_bytes, page.codec_name)
        repetition, data = split_data(data[4:], int.from_bytes(data[:4], "little"))
        definition, data = split_data(data[4:], int.from_bytes(data[:4], "little"))
        return repetition, definition, data
    repetition, data = split_data(data, page.level_sizes_bytes[0])
    definition, data = split_data(data, page.level_sizes_bytes[1])
    size_bytes = page.size_bytes - sum(page.level_sizes_bytes)
    return repetition, definition, _decompress_data(data, size_bytes, page.codec_name)


def split_data(data: memoryview, size_bytes: int) -> tuple[memoryview, memoryview]:
    if size_bytes > len(data):
        raise ValueError("a page is shorter than its header or its levels state")
    return data[:size_bytes], data[size_bytes:]


def _read_content(source: pa.NativeFile, page: Page) -> memoryview:
    data = memoryview(source.read_at(page.stored_size_bytes, page.offset))
    if page.checksum is not None and zlib.crc32(data) != page.checksum & 0xFFFFFFFF:
        raise ValueError("a page does not match its checksum")
    return data


def _decompress_data(data: memoryview, size_bytes: int, codec_name: str | None) -> memoryview:
    if codec_name is None or size_bytes == 0:
        return data[:size_bytes]
    if codec_name == "snappy" and (not data or _decode_varint(bytes(data[:5]) + b"\0", 0)[0] != size_bytes):
        raise ValueError("a page does not have the size that its header states")
    return memoryview(pa.decompress(data, size_bytes, codec_name)).cast("B")


def _decode_header(data: bytes, offset: int, codec_name: str | None) -> Page:
    header, header_size_bytes = _decode_struct(data, 0)
    kind, size_bytes, stored_size_bytes = (header[_THRIFT_I32, number] for number in (1, 2, 3))
    details_number, integer_count = _PAGE_DETAILS[kind]
    details = header[_THRIFT_STRUCT, details_number]
    integers = [details[_THRIFT_I32, number + 1] for number in range(integer_count)]
    if kind == _DATA_PAGE_V2:
        value_count, _, _, encoding, definition_size_bytes, repetition_size_bytes = integers
        level_sizes_bytes, level_encodings = (repetition_size_bytes, definition_size_bytes), []
    else:
        level_sizes_bytes, (value_count, encoding, *level_encodings) = None, integers
    if (
        encoding not in (PLAIN, _PLAIN_DICTIONARY, _RLE_DICTIONARY)
        or (kind, encoding) == (DICTIONARY_PAGE, _RLE_DICTIONARY)
        or level_encodings not in ([], [_RLE, _RLE])
        or min(stored_size_bytes, *integers) < 0
        or value_count > _MAX_PAGE_VALUE_COUNT
        or not sum(level_sizes_bytes or ()) <= size_bytes <= 16 * _MAX_PAGE_VALUE_COUNT
    ):
        raise ValueError("unsupported page")
    return Page(
        kind=kind,
        encoding=encoding,
        value_count=value_count,
        offset=offset + header_size_bytes,
        stored_size_bytes=stored_size_bytes,
        size_bytes=size_bytes,
        checksum=header.get((_THRIFT_I32, 4)),
        codec_name=None if (_THRIFT_FALSE, 7) in details else codec_name,
        level_sizes_bytes=level_sizes_bytes,
    )


def _decode_struct(data: bytes, position: int) -> tuple[dict[tuple[int, int], Any], int]:
    """Return the fields by type and number, and the position after the struct. Binary fields are skipped."""
    fields: dict[tuple[int, int], Any] = {}
    number = 0
    while field_header := data[position]:
        number_delta, field_type = divmod(field_header, 16)
        number += number_delta
        position += 1
        if number_delta == 0:
            raise ValueError("unsupported field number")
        if field_type in (_THRIFT_I32, _THRIFT_I64):
            zigzag, position = _decode_varint(data, position)
            fields[field_type, number] = zigzag >> 1 ^ -(zigzag & 1)
        elif field_type == _THRIFT_BINARY:
            size_bytes, position = _decode_varint(data, position)
            position += size_bytes
        elif field_type == _THRIFT_STRUCT:
            fields[field_type, number], position = _decode_struct(data, position)
        elif field_type in (_THRIFT_TRUE, _THRIFT_FALSE):
            fields[field_type, number] = field_type == _THRIFT_TRUE
        else:
            raise ValueError("unsupported field type")
    return fields, position + 1


def _decode_varint(data: bytes, position: int) -> tuple[int, int]:
    value = shift = 0
    while (byte := data[position]) >= 0x80:
        value |= (byte & 0x7F) << shift
        shift += 7
        position += 1
    return value | byte << shift, position + 1
