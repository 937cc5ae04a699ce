"""Reads the FlatBuffers tables of Arrow's metadata, which pyarrow does not expose."""

import struct
from typing import Any

from egressgate.releaser.readers.base import DamagedFileError


def _unpack_values(codes: str, data: bytes, offset: int) -> tuple[Any, ...]:
    if not 0 <= offset <= len(data) - struct.calcsize(codes):
        raise DamagedFileError("an offset of its metadata is out of range")
    return struct.unpack_from(codes, data, offset)


class FlatBufferTable:
    """The table that the reference at `reference_offset` points to. Fields are numbered as in the schema."""

    def __init__(self, data: bytes, reference_offset: int = 0) -> None:
        self._data = data
        self._offset = self._follow_reference(reference_offset)
        vtable = self._offset - _unpack_values("<i", data, self._offset)[0]
        [vtable_size_bytes] = _unpack_values("<H", data, vtable)
        self._field_offsets: tuple[int, ...] = _unpack_values(f"<{vtable_size_bytes // 2}H", data, vtable)[2:]

    def find_field(self, index: int) -> int:
        """Return the offset of the field, or 0 if it has its default value."""
        offset = self._field_offsets[index] if index < len(self._field_offsets) else 0
        return offset and self._offset + offset

    def read_integer(self, index: int, code: str) -> int:
        """`code` is a format of `struct`. The field's default must be 0."""
        offset = self.find_field(index)
        return offset and int(_unpack_values(code, self._data, offset)[0])

    def read_table(self, index: int) -> "FlatBufferTable":
        if not (offset := self.find_field(index)):
            raise DamagedFileError("its metadata lacks a required field")
        return FlatBufferTable(self._data, offset)

    def read_tables(self, index: int) -> list["FlatBufferTable"]:
        return [FlatBufferTable(self._data, offset) for offset in self._locate_items(index, 4)]

    def read_structs(self, index: int, codes: str) -> list[tuple[int, ...]]:
        offsets = self._locate_items(index, struct.calcsize(codes))
        return list(struct.iter_unpack(codes, self._data[offsets.start : offsets.stop]))

    def _follow_reference(self, offset: int) -> int:
        return offset + int(_unpack_values("<I", self._data, offset)[0])

    def _locate_items(self, index: int, item_size_bytes: int) -> range:
        if not (offset := self.find_field(index)):
            return range(0)
        start = self._follow_reference(offset) + 4
        end = start + _unpack_values("<I", self._data, start - 4)[0] * item_size_bytes
        if end > len(self._data):
            raise DamagedFileError("a vector of its metadata is out of range")
        return range(start, end, item_size_bytes)
