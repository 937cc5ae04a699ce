"""Columns in the form that the kernel reads: views of Arrow's buffers, not copies."""

from typing import Any, NamedTuple

import pyarrow as pa

# The struct format code of each type that the kernel reads.
FORMAT_CODES = {pa.int32(): "i", pa.int64(): "q", pa.float32(): "f", pa.float64(): "d"}
TEXT_OFFSET_TYPES = {
    pa.string(): pa.int32(),
    pa.binary(): pa.int32(),
    pa.large_string(): pa.int64(),
    pa.large_binary(): pa.int64(),
}


class Rows(NamedTuple):
    """Row i is `elements[offsets[i]:offsets[i + 1]]`, unless `statuses[i]` is a RowStatus that skips it.

    An integer in place of `offsets` is the length of every row. `statuses` is None if no row is skipped.
    """

    row_count: int
    elements: "memoryview[Any]"
    offsets: memoryview | int
    statuses: bytes | None

    @property
    def size_bytes(self) -> int:
        return (self.get_offset(self.row_count) - self.get_offset(0)) * self.elements.itemsize

    def get_offset(self, row_index: int) -> int:
        return row_index * self.offsets if isinstance(self.offsets, int) else self.offsets[row_index]


class Labels(NamedTuple):
    """Row i has the label code `codes[indexes[i]]`. Both arrays are int32."""

    indexes: memoryview
    codes: memoryview


def _view_buffer(
    buffer: pa.Buffer | None, item_type: pa.DataType, offset: int, count: int
) -> "memoryview[Any]":
    size_bytes = item_type.byte_width
    data = memoryview(buffer or b"")[offset * size_bytes : (offset + count) * size_bytes]
    return data.cast(FORMAT_CODES[item_type])  # type: ignore[call-overload,no-any-return]


def view_values(array: pa.Array) -> "memoryview[Any]":
    """Return the values of an array whose type is a key of FORMAT_CODES. That of a null is undefined."""
    return _view_buffer(array.buffers()[1], array.type, array.offset, len(array))


def view_texts(array: pa.Array) -> Rows:
    """Return rows of bytes for an array whose type is a key of TEXT_OFFSET_TYPES."""
    _, offset_buffer, data_buffer = array.buffers()
    offsets = _view_buffer(offset_buffer, TEXT_OFFSET_TYPES[array.type], array.offset, len(array) + 1)
    return Rows(len(array), memoryview(data_buffer or b"").cast("B"), offsets, build_statuses(array))


def build_text_array(offsets: bytes, cells: bytes, validity: bytes | None = None) -> pa.Array:
    """Wrap the buffers of a TextColumn of native/byte_vector.h."""
    buffers = [None if buffer is None else pa.py_buffer(buffer) for buffer in (validity, offsets, cells)]
    return pa.Array.from_buffers(pa.large_string(), len(offsets) // 8 - 1, buffers)


def build_statuses(array: pa.Array) -> bytes | None:
    """Return 1 (NULL_VALUE) for each null cell and 0 (USED) for the others, or None if no cell is null."""
    if not array.null_count:
        return None
    return bytes(array.is_null().cast(pa.uint8()).buffers()[1][: len(array)])


def take_values(array: pa.Array, indexes: pa.Array) -> pa.Array:
    """Like `take`, which rejects the views of text that Polars writes as a categorical's dictionary."""
    if array.type not in (pa.string_view(), pa.binary_view()):
        return array.take(indexes)
    buffers = array.buffers()
    views = pa.Array.from_buffers(pa.binary(16), len(array), buffers[:2], offset=array.offset).take(indexes)
    return pa.Array.from_buffers(array.type, len(views), views.buffers() + buffers[2:])
