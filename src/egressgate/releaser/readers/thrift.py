"""The part of Thrift's compact protocol that Parquet's page headers and a minimal footer need."""

from typing import Any, TypeVar

from egressgate.releaser.readers._parquet_footer import read_value
from egressgate.releaser.readers.base import DamagedFileError

Struct = dict[int, Any]  # By field id.
Value = TypeVar("Value")

_INT32, _INT64, _BINARY, _LIST, _STRUCT = 5, 6, 8, 9, 12
_FIELD_MESSAGE = "the footer or a page header has a missing or invalid field"


class Int64(int):
    """Any other `int` is encoded as an i32."""


_TYPE_CODES: dict[type, int] = {int: _INT32, Int64: _INT64, bytes: _BINARY, list: _LIST, dict: _STRUCT}


def read_struct(data: bytes, offset: int = 0, depth: int = 1) -> tuple[Struct, int]:
    """Return the fields and the end. A binary, or a container nested in `depth` others, is a slice."""
    return read_value(data, offset, _STRUCT, depth)


def locate_items(data: bytes, items: slice) -> list[slice]:
    """Return the position of each struct of the list at `items`."""
    spans: list[slice] = read_value(data, items.start, _LIST, 1)[0]
    if spans and data[items.start] & 15 != _STRUCT:
        raise DamagedFileError(_FIELD_MESSAGE)
    return spans


def get_field(fields: Struct, field_id: int, field_type: type[Value], default: Value | None = None) -> Value:
    """Without `default`, the field is required. No integer that is read may be negative."""
    value = fields.get(field_id, default)
    if not isinstance(value, field_type) or (isinstance(value, int) and value < 0):
        raise DamagedFileError(_FIELD_MESSAGE)
    return value


def encode_value(value: int | bytes | list[Any] | Struct) -> bytes:
    """Integers must not be negative, a list needs 1 to 14 items, and field ids must ascend by 1 to 15."""
    if isinstance(value, int):
        return encode_varint(value << 1)
    if isinstance(value, bytes):
        return encode_varint(len(value)) + value
    if isinstance(value, list):
        return bytes([len(value) << 4 | _TYPE_CODES[type(value[0])]]) + b"".join(map(encode_value, value))
    data, previous_id = b"", 0
    for field_id, field in value.items():
        data += bytes([(field_id - previous_id) << 4 | _TYPE_CODES[type(field)]]) + encode_value(field)
        previous_id = field_id
    return data + b"\0"


def encode_varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + encode_varint(number >> 7)
