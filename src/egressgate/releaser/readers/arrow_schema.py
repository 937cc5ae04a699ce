"""Reads Arrow schemas, with the 128-bit integers that Polars infers from one cell, and pyarrow rejects."""

import struct
from functools import lru_cache

import pyarrow as pa

from egressgate.releaser.readers.flatbuffers import FlatBufferTable

FILE_MAGIC = b"ARROW1"
CONTINUATION_MARKER = b"\xff\xff\xff\xff"

# Field indexes and union members of Arrow's File.fbs, Message.fbs and Schema.fbs.
FOOTER_SCHEMA, MESSAGE_HEADER, SCHEMA_FIELDS = 1, 2, 1
_FIELD_TYPE_KIND, _FIELD_TYPE, FIELD_DICTIONARY, FIELD_CHILDREN = 2, 3, 4, 5
_INT_BIT_WIDTH, _INT_IS_SIGNED = 0, 1
_INT_KIND, _DECIMAL_KIND = 2, 7

# Each stands for a 128-bit integer type, and has its layout. No real decimal has such a scale.
_INT128, _UINT128 = pa.decimal128(38, -(2**30)), pa.decimal128(38, 2**30)


@lru_cache(maxsize=16)
def read_message_schema(metadata: bytes) -> pa.Schema:
    """`metadata` is the Message table of a schema."""

    def parse_schema(data: bytes) -> pa.Schema:
        return pa.ipc.read_schema(pa.py_buffer(CONTINUATION_MARKER + struct.pack("<I", len(data)) + data))

    try:
        return parse_schema(metadata)
    except pa.ArrowNotImplementedError:
        return parse_schema(_replace_wide_integers(metadata, MESSAGE_HEADER))


def read_footer_schema(footer: bytes) -> pa.Schema:
    def parse_schema(data: bytes) -> pa.Schema:
        return pa.ipc.open_file(
            FILE_MAGIC + bytes(2) + data + struct.pack("<I", len(data)) + FILE_MAGIC
        ).schema

    try:
        return parse_schema(footer)
    except pa.ArrowNotImplementedError:
        return parse_schema(_replace_wide_integers(footer, FOOTER_SCHEMA))


def _replace_wide_integers(data: bytes, schema_index: int) -> bytes:
    """Point each such field to a Decimal table that is appended. pyarrow has verified `data`."""
    output = bytearray(data + bytes(-len(data) % 8))
    fields = FlatBufferTable(data).read_table(schema_index).read_tables(SCHEMA_FIELDS)
    while fields:
        field = fields.pop()
        fields += field.read_tables(FIELD_CHILDREN)
        if field.read_integer(_FIELD_TYPE_KIND, "B") != _INT_KIND:
            continue
        if (integer_type := field.read_table(_FIELD_TYPE)).read_integer(_INT_BIT_WIDTH, "<i") == 128:
            scale = (_INT128 if integer_type.read_integer(_INT_IS_SIGNED, "B") else _UINT128).scale
            output += struct.pack("<4H", 8, 12, 4, 8)  # The vtable, for the precision and the scale.
            output[field.find_field(_FIELD_TYPE_KIND)] = _DECIMAL_KIND
            offset = field.find_field(_FIELD_TYPE)
            struct.pack_into("<I", output, offset, len(output) - offset)
            output += struct.pack("<3i4x", 8, 38, scale)
    return bytes(output)


def is_wide_integer(data_type: pa.DataType) -> bool:
    return data_type in (_INT128, _UINT128)


def format_wide_integers(array: pa.Array, data_type: pa.DataType) -> pa.Array:
    """Return the digits of each value of 16 bytes. As a unit, a label or a value, they equal the integer."""
    is_signed, cells = data_type == _INT128, array.view(pa.binary(16)).to_pylist()
    texts = [cell and str(int.from_bytes(cell, "little", signed=is_signed)) for cell in cells]
    return pa.array(texts, pa.large_string())
