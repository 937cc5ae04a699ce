"""Divides a Parquet footer, so that pyarrow parses one row group at a time, and no stored Arrow schema.

A parsed footer takes ten times its size. pyarrow has the offsets of column chunks too, but asking it for
those of a damaged or encrypted chunk aborts the process.
"""

import struct
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq

from egressgate.releaser.readers.base import DamagedFileError
from egressgate.releaser.readers.thrift import get_field, locate_items, read_struct
from egressgate.releaser.sources.outcome_file import OutcomeFile

MAGIC = b"PAR1"
_TRAILER = struct.Struct("<I4s")  # The size of the footer, and the magic.
_MIN_FORECAST_SIZE_BYTES, _MAX_FORECAST_SIZE_BYTES = 2**16, 2**20
_NO_STRUCTS, _ONE_STRUCT = b"\x0c", b"\x1c"  # The headers of such lists.

# Field ids and numbers are those of parquet.thrift.
_FILE_ROW_COUNT, _FILE_ROW_GROUPS, _FILE_KEY_VALUES, _KEY, _VALUE = 3, 4, 5, 1, 2
_GROUP_COLUMNS, _GROUP_ROW_COUNT, _CHUNK_METADATA = 1, 3, 3
_TYPE, _CODEC, _VALUE_COUNT, _SIZE, _STORED_SIZE, _DATA_OFFSET, _DICTIONARY_OFFSET = 1, 4, 5, 6, 7, 9, 11
_STATISTICS, _NULL_COUNT, _BYTE_ARRAY = 12, 3, 6
_SIZE_STATISTICS, _TEXT_SIZE = 16, 1


class ColumnChunk(NamedTuple):
    name: str  # Of the plan's column that holds it.
    is_text: bool
    value_count: int
    size_bytes: int  # Without compression.
    stored: range
    data_offset: int  # Of the first page that is not a dictionary.
    codec: int  # 0 without compression.
    null_count: int  # Of elements and lists, which include empty lists. 0 without statistics.
    text_size_bytes: int | None  # Of all the decoded values. Not every writer states it.


class RowGroup(NamedTuple):
    row_count: int
    chunks: list[ColumnChunk]


class FooterTemplate(NamedTuple):
    """The bytes around the list of row groups, without the key-value metadata."""

    prefix: bytes
    suffix: bytes

    def build_tail(self, row_groups: bytes) -> bytes:
        footer = b"".join((self.prefix, row_groups, self.suffix))
        return footer + _TRAILER.pack(len(footer), MAGIC)

    def open_reader(self, row_group: bytes | None = None) -> pq.ParquetReader:
        """Return a reader of the schema and the metadata only."""
        return open_reader(
            MAGIC + self.build_tail(_NO_STRUCTS if row_group is None else _ONE_STRUCT + row_group)
        )


class Footer:
    def __init__(self, source: pa.NativeFile, file_size_bytes: int) -> None:
        end = file_size_bytes - _TRAILER.size
        size_bytes, magic = _TRAILER.unpack(source.read_at(_TRAILER.size, max(0, end)).rjust(_TRAILER.size))
        if magic != MAGIC or size_bytes > end:
            raise DamagedFileError("it has no footer, so it is truncated, encrypted or in another format")
        self.offset: int = end - size_bytes
        self._data = data = bytes(source.read_at(size_bytes, self.offset))
        fields, _ = read_struct(data)
        self.row_count = get_field(fields, _FILE_ROW_COUNT, int)
        self._groups = groups = get_field(fields, _FILE_ROW_GROUPS, slice)
        self.key_values: dict[bytes, bytes] = {}
        suffix = data[groups.stop :]
        if (pairs := get_field(fields, _FILE_KEY_VALUES, slice, groups)).start >= groups.stop:
            suffix = data[groups.stop : pairs.start] + _NO_STRUCTS + data[pairs.stop :]
            for pair, _ in (read_struct(data, span.start) for span in locate_items(data, pairs)):
                self.key_values[data[get_field(pair, _KEY, slice)]] = data[
                    get_field(pair, _VALUE, slice, slice(0))
                ]
        self.template = FooterTemplate(data[: groups.start], suffix)

    def build_tail(self) -> bytes:
        """Return the end of a file with all the row groups."""
        return self.template.build_tail(self._data[self._groups])

    def iterate_row_groups(self) -> Iterator[bytes]:
        return (self._data[span] for span in locate_items(self._data, self._groups))


def get_footer_range(file: OutcomeFile) -> range:
    """A footer grows with the number of row groups. One that is larger than this costs a second request."""
    size_bytes = min(max(_MIN_FORECAST_SIZE_BYTES, file.size_bytes // 1024), _MAX_FORECAST_SIZE_BYTES)
    return range(file.size_bytes)[-size_bytes:]


def open_reader(data: bytes) -> pq.ParquetReader:
    """It has the settings of ParquetFile, but without its work for each column."""
    reader = pq.ParquetReader()
    reader.open(
        pa.BufferReader(data),
        pre_buffer=False,
        page_checksum_verification=True,
        arrow_extensions_enabled=True,
    )
    return reader


def parse_row_group(data: bytes, leaves: Sequence[tuple[int, str]]) -> RowGroup:
    """`leaves` has the index of each chunk to return, with the name of its column."""
    fields, _ = read_struct(data)
    spans, chunks = locate_items(data, get_field(fields, _GROUP_COLUMNS, slice)), []
    for index, name in leaves:
        if index >= len(spans):
            raise DamagedFileError("a row group has fewer columns than the schema")
        chunk = get_field(read_struct(data, spans[index].start, depth=3)[0], _CHUNK_METADATA, dict)
        data_offset = get_field(chunk, _DATA_OFFSET, int)
        start = min(get_field(chunk, _DICTIONARY_OFFSET, int, 0) or data_offset, data_offset)
        stored = range(start, start + get_field(chunk, _STORED_SIZE, int))
        counts = get_field(chunk, _VALUE_COUNT, int), get_field(chunk, _SIZE, int)
        is_text, codec = chunk.get(_TYPE) == _BYTE_ARRAY, get_field(chunk, _CODEC, int)
        null_count = get_field(chunk, _STATISTICS, dict, {}).get(_NULL_COUNT)
        null_count = null_count if isinstance(null_count, int) else 0
        text_size_bytes = get_field(chunk, _SIZE_STATISTICS, dict, {}).get(_TEXT_SIZE)
        text_size_bytes = text_size_bytes if isinstance(text_size_bytes, int) else None
        chunks.append(
            ColumnChunk(name, is_text, *counts, stored, data_offset, codec, null_count, text_size_bytes)
        )
    return RowGroup(get_field(fields, _GROUP_ROW_COUNT, int), chunks)
