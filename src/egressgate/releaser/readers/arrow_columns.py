"""Reads consecutive rows of an Arrow record batch, with memory for those rows only.

pyarrow reads and decompresses a batch whole. A memory map avoids the first, but then a file that is truncated
kills the process (journal/bugs/k16_truncated_arrow_file_sigbus.md).
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property, partial
from typing import NamedTuple

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.releaser.readers.arrow_messages import FileRange, read_exactly
from egressgate.releaser.readers.arrow_schema import (
    FIELD_CHILDREN,
    FIELD_DICTIONARY,
    format_wide_integers,
    is_wide_integer,
)
from egressgate.releaser.readers.base import DamagedFileError, check_decoded_size
from egressgate.releaser.readers.flatbuffers import FlatBufferTable
from egressgate.releaser.readers.nested_arrays import build_array, replace_value_type
from egressgate.releaser.sums.layout import Layout
from egressgate.releaser.sums.rows import FORMAT_CODES, TEXT_OFFSET_TYPES, take_values

# Field indexes and enumerations of Arrow's Message.fbs and Schema.fbs.
_BATCH_LENGTH, _BATCH_NODES, _BATCH_BUFFERS, _BATCH_COMPRESSION, _BATCH_VARIADIC_COUNTS = range(5)
_COMPRESSION_CODEC = _ENCODING_ID = 0
_CODECS = ("lz4", "zstd")
_UNCOMPRESSED_MARKER = -1

_OFFSET_TYPES = {data_type.id: offset_type for data_type, offset_type in TEXT_OFFSET_TYPES.items()} | {
    pa.list_(pa.null()).id: pa.int32(),
    pa.map_(pa.int8(), pa.null()).id: pa.int32(),
    pa.large_list(pa.null()).id: pa.int64(),
}
_VIEW_OFFSET_TYPES = {pa.ListViewType: pa.int32(), pa.LargeListViewType: pa.int64()}
_SKIP_SIZE_BYTES = 2**20
_DECOMPRESSOR_SIZE_BYTES = 3 * 2**19  # As measured, even for a small buffer.
VALUE_SIZE_BYTES = 8  # Any number may become a float64.
_COUNT_MESSAGE = "a record batch does not have the arrays that the schema states"


class Field(NamedTuple):
    """`children` are those of the values, even if the field is dictionary-encoded."""

    data_type: pa.DataType
    dictionary_id: int | None
    children: list["Field"]
    is_big_endian: bool

    @property
    def storage_type(self) -> pa.DataType:
        return getattr(self.data_type, "storage_type", self.data_type)

    def get_value_field(self) -> "Field":
        return self._replace(data_type=self.storage_type.value_type, dictionary_id=None)

    @property
    def is_view(self) -> bool:
        return self.storage_type.has_variadic_buffers or type(self.storage_type) in _VIEW_OFFSET_TYPES

    @property
    def has_views(self) -> bool:
        """Of the record batches, and so not of a dictionary."""
        return self.dictionary_id is None and (
            self.is_view or any(child.has_views for child in self.children)
        )

    def list_dictionary_fields(self) -> Iterator["Field"]:
        if self.dictionary_id is not None:
            yield self
        for child in self.children:
            yield from child.list_dictionary_fields()


def describe_field(is_big_endian: bool, data_type: pa.DataType, table: FlatBufferTable) -> Field:
    """`table` is the field in the schema's metadata, which alone has its dictionary's ID."""
    field = value_field = Field(data_type, None, [], is_big_endian)
    if table.find_field(FIELD_DICTIONARY):
        field = field._replace(
            dictionary_id=table.read_table(FIELD_DICTIONARY).read_integer(_ENCODING_ID, "<q")
        )
        value_field = field.get_value_field()
    value_type = value_field.storage_type
    child_types = (value_type.field(index).type for index in range(value_type.num_fields))
    children = map(partial(describe_field, is_big_endian), child_types, table.read_tables(FIELD_CHILDREN))
    return field._replace(children=list(children))


class _BufferReader:
    """Returns ranges of one buffer's content. No range may start before the previous one."""

    def __init__(self, stored: FileRange, codec: str | None) -> None:
        self.size_bytes = stored.size_bytes
        if codec and stored.size_bytes:
            self.size_bytes = int.from_bytes(stored.read_bytes(0, 8), "little", signed=True)
            stored = stored.select_range(8, stored.size_bytes - 8)
            if self.size_bytes == _UNCOMPRESSED_MARKER:
                self.size_bytes, codec = stored.size_bytes, None
        self._window, self._window_end = pa.py_buffer(b""), 0
        self.stored, self.codec = stored, codec
        self._stream = (
            pa.CompressedInputStream(stored.open_stream(), codec)
            if codec and self.size_bytes
            else stored.open_stream()
        )

    def read_range(self, start: int, end: int) -> pa.Buffer:
        if start == end:
            return self._window.slice(0, 0)
        if not self._window_end - self._window.size <= start <= end <= self.size_bytes:
            raise DamagedFileError("an offset of a record batch is outside its buffer")
        if self.codec is None and self._window_end < start:
            self._stream = self.stored.select_range(start, self.size_bytes - start).open_stream()
            self._window, self._window_end = pa.py_buffer(b""), start
        while self._window_end < start:
            self._window = self._read_next(min(start - self._window_end, _SKIP_SIZE_BYTES))
        self._window = self._window.slice(self._window.size - (self._window_end - start))
        if end > self._window_end:
            rest = self._read_next(end - self._window_end)
            self._window = pa.py_buffer(b"".join((self._window, rest))) if self._window.size else rest
        return self._window.slice(0, end - start)

    def _read_next(self, size_bytes: int) -> pa.Buffer:
        self._window_end += size_bytes
        data = read_exactly(self._stream, size_bytes)
        if self._window_end == self.size_bytes:
            if self._stream.read(1):  # This read also verifies any checksum of the codec.
                raise DamagedFileError("a buffer is longer than its stated size")
            del self._stream  # A decompressor holds several MiB.
        return data


class _Batch(NamedTuple):
    body: FileRange
    codec: str | None
    get_dictionary: Callable[[int], pa.Array]
    layout: Layout
    # Each column takes its items from these, in the order of the schema and before its children.
    nodes: Iterator[tuple[int, ...]]
    buffer_ranges: Iterator[tuple[int, ...]]
    variadic_counts: Iterator[tuple[int, ...]]


def count_message_rows(header: FlatBufferTable) -> int:
    return header.read_integer(_BATCH_LENGTH, "<Q")


def open_columns(
    header: FlatBufferTable,
    body: FileRange,
    fields: Sequence[Field],
    get_dictionary: Callable[[int], pa.Array],
    layout: Layout,
) -> tuple[int, list["ColumnReader"]]:
    """Return the row count of the RecordBatch `header`, and a reader for each of its `fields`."""
    codec = None
    if header.find_field(_BATCH_COMPRESSION):
        if (index := header.read_table(_BATCH_COMPRESSION).read_integer(_COMPRESSION_CODEC, "B")) >= len(
            _CODECS
        ):
            raise DamagedFileError("a record batch has an unknown compression")
        codec = _CODECS[index]
    nodes, buffers = (iter(header.read_structs(index, "<qq")) for index in (_BATCH_NODES, _BATCH_BUFFERS))
    variadic_counts = iter(header.read_structs(_BATCH_VARIADIC_COUNTS, "<Q"))
    batch = _Batch(body, codec, get_dictionary, layout, nodes, buffers, variadic_counts)
    row_count = count_message_rows(header)
    try:
        columns = [_locate_column(batch, field) for field in fields]
    except StopIteration:
        raise DamagedFileError(_COUNT_MESSAGE) from None
    if any(nodes) or any(buffers) or any(column.length != row_count for column in columns):
        raise DamagedFileError(_COUNT_MESSAGE)
    return row_count, columns


def _locate_column(batch: _Batch, field: Field) -> "ColumnReader":
    (length, null_count), data_type = next(batch.nodes), field.storage_type
    lacks_validity = pa.types.is_null(data_type) or isinstance(data_type, pa.UnionType | pa.RunEndEncodedType)
    buffer_count = data_type.num_buffers - lacks_validity
    buffer_count += next(batch.variadic_counts)[0] if data_type.has_variadic_buffers else 0
    ranges = [next(batch.buffer_ranges) for _ in range(buffer_count)]
    children = [_locate_column(batch, child) for child in field.children if field.dictionary_id is None]
    return ColumnReader(batch, field, length, null_count != 0, ranges, children)


@dataclass
class ColumnReader:
    """No call may start at an earlier row than the previous call. The caller validates the arrays."""

    batch: _Batch
    field: Field
    length: int
    has_nulls: bool
    buffer_ranges: list[tuple[int, ...]]
    children: list["ColumnReader"]

    def measure_rows(self, start: int, end: int, limit_bytes: int) -> int:
        """Return the decoded size of the rows, or else a size above `limit_bytes`. Shared values are free."""
        size_bytes = (end - start) * VALUE_SIZE_BYTES
        if not 0 < size_bytes <= limit_bytes or self.field.is_view:
            return size_bytes
        first, last = self._locate_values(start, end)
        if self.field.storage_type.id in _OFFSET_TYPES and not self.children:
            return size_bytes + last - first
        return size_bytes + sum(child.measure_rows(first, last, limit_bytes) for child in self.children)

    def read_rows(self, start: int, end: int) -> pa.Array:
        if not 0 <= start <= end <= self.length:
            raise DamagedFileError("an offset of a record batch is outside its array")
        rows = self._views[start:end] if self.field.is_view else self._read_storage(start, end)
        data_type = self.field.data_type
        if isinstance(data_type, pa.BaseExtensionType) and rows.type == data_type.storage_type:
            return data_type.wrap_array(rows)
        return format_wide_integers(rows, data_type) if is_wide_integer(data_type) else rows

    def read_all_rows(self) -> pa.Array:
        self._check_size()
        return self.read_rows(0, self.length)

    def describe_values(self) -> tuple[FileRange, int, str | None]:
        """Return the stored range, the decompressed size and the codec of a column of numbers."""
        return self._buffers[1].stored, self._buffers[1].size_bytes, self._buffers[1].codec

    def list_offsets(self) -> Sequence[int]:
        """Return the offsets of a column of lists. Like `list_validity`, it does not advance this reader."""
        data_type = self.field.storage_type
        if (offset_type := _OFFSET_TYPES.get(data_type.id)) is None:
            return [row * data_type.list_size for row in range(self.length + 1)]
        offsets = replace(self)._read_offsets(offset_type, 0, self.length)
        return list(pa.Array.from_buffers(offset_type, self.length + 1, [None, offsets]).to_pylist())

    def list_validity(self) -> list[bool]:
        if (bits := replace(self)._read_validity(0, self.length)) is None:
            return [True] * self.length
        return list(pa.Array.from_buffers(pa.bool_(), self.length, [None, bits]).to_pylist())

    @cached_property
    def _buffers(self) -> list[_BufferReader]:
        if any(start % 8 and size_bytes for start, size_bytes in self.buffer_ranges):
            raise DamagedFileError("a buffer of a record batch is not aligned")
        return [
            _BufferReader(self.batch.body.select_range(*each), self.batch.codec)
            for each in self.buffer_ranges
        ]

    @cached_property
    def _views(self) -> pa.Array:
        """Any row may refer to any of the values, so all are read."""
        self._check_size()
        data_type, children = self.field.storage_type, [child.read_all_rows() for child in self.children]
        item_type = _VIEW_OFFSET_TYPES.get(type(data_type), data_type)
        buffers = [
            self._read_validity(0, self.length),
            *(
                self._convert_byte_order(each.read_range(0, each.size_bytes), item_type)
                for each in self._buffers[1:]
            ),
        ]
        data_type = replace_value_type(data_type, children[0].type) if children else data_type
        views = pa.Array.from_buffers(data_type, self.length, buffers, children=children)
        # pyarrow does not validate the view of a null text, but a cast uses its size. This zeroes it.
        return take_values(views, pa.arange(0, self.length)) if self.has_nulls and not children else views

    def _check_size(self) -> None:
        check_decoded_size("a dictionary or a column of views", self.count_bytes(), self.batch.layout)

    def count_bytes(self) -> int:
        return sum(buffer.size_bytes for buffer in self._buffers) + sum(
            map(ColumnReader.count_bytes, self.children)
        )

    def estimate_memory(self) -> int:
        """Like `count_bytes`, with a decompressor for each compressed buffer."""
        return sum(
            buffer.size_bytes + _DECOMPRESSOR_SIZE_BYTES * bool(buffer.codec and buffer.size_bytes)
            for buffer in self._buffers
        ) + sum(map(ColumnReader.estimate_memory, self.children))

    def _read_storage(self, start: int, end: int) -> pa.Array:
        data_type = self.field.storage_type
        if pa.types.is_null(data_type):
            return pa.Array.from_buffers(data_type, end - start, [None])
        first, last = self._locate_values(start, end)
        buffers = [self._read_validity(start, end)]
        children = [child.read_rows(first, last) for child in self.children]
        if offset_type := _OFFSET_TYPES.get(data_type.id):
            buffers.append(self._read_offsets(offset_type, start, end, first))
            buffers += [buffer.read_range(first, last) for buffer in self._buffers[2:]]
        elif pa.types.is_boolean(data_type):
            buffers.append(_read_bits(self._buffers[1], start, end))
        elif data_type.num_buffers > 1:
            values = self._buffers[1].read_range(start * data_type.byte_width, end * data_type.byte_width)
            buffers.append(self._convert_byte_order(values, data_type))
        if self.field.dictionary_id is not None:
            indexes = pa.Array.from_buffers(data_type.index_type, end - start, buffers)
            return pa.DictionaryArray.from_arrays(
                indexes, self.batch.get_dictionary(self.field.dictionary_id)
            )
        return build_array(data_type, end - start, buffers, children)

    def _read_validity(self, start: int, end: int) -> pa.Buffer | None:
        return _read_bits(self._buffers[0], start, end) if self.has_nulls else None

    def _locate_values(self, start: int, end: int) -> tuple[int, int]:
        """Return the range of the rows in the children, or in the bytes of a text."""
        data_type = self.field.storage_type
        if isinstance(data_type, pa.UnionType | pa.RunEndEncodedType):
            raise InputError(f"a column of the plan holds values of type {data_type}, which cannot be read")
        if (offset_type := _OFFSET_TYPES.get(data_type.id)) is None:
            width = getattr(data_type, "list_size", 1)
            return start * width, end * width
        offsets = memoryview(self._read_offsets(offset_type, start, end)).cast(FORMAT_CODES[offset_type])  # type: ignore[call-overload]
        return offsets[0], offsets[-1]

    def _read_offsets(self, offset_type: pa.DataType, start: int, end: int, origin: int = 0) -> pa.Buffer:
        width = offset_type.byte_width
        if start == end:
            return pa.py_buffer(bytes(width))  # An empty array need not have an offset.
        buffer = self._buffers[1].read_range(start * width, (end + 1) * width)
        buffer = self._convert_byte_order(buffer, offset_type)
        if not origin:
            return buffer
        import pyarrow.compute as pc  # It takes 30 ms to import, and small batches do not need it.

        offsets = pa.Array.from_buffers(offset_type, end + 1 - start, [None, buffer])
        return pc.subtract(offsets, pa.scalar(origin, offset_type)).buffers()[1]

    def _convert_byte_order(self, buffer: pa.Buffer, item_type: pa.DataType) -> pa.Buffer:
        """Return the items of `buffer` as little-endian."""
        if not self.field.is_big_endian or type(item_type) is pa.FixedSizeBinaryType:  # Decimals subclass it.
            return buffer
        if item_type.has_variadic_buffers or pa.types.is_interval(item_type):  # An item has several numbers.
            raise InputError(f"big-endian values of type {item_type} cannot be read; write them as Parquet")
        import pyarrow.compute as pc

        width = item_type.byte_width
        items = pa.Array.from_buffers(pa.binary(width), buffer.size // width, [None, buffer])
        return pc.binary_reverse(items.cast(pa.large_binary())).buffers()[2]


def _read_bits(buffer: _BufferReader, start: int, end: int) -> pa.Buffer:
    bits = buffer.read_range(start // 8, (end + 7) // 8)
    if start % 8 == 0:
        return bits
    return pa.concat_arrays(
        [pa.Array.from_buffers(pa.bool_(), end - start, [None, bits], offset=start % 8)]
    ).buffers()[1]
