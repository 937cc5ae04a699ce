"""The part of Thrift's compact protocol that Parquet's page headers and a minimal footer need."""

from collections.abc import Callable
from typing import Any

from egressgate.releaser.readers.base import DamagedFileError

Struct = dict[int, Any]  # By field id.

_TRUE, _FALSE, _INT32, _INT64, _BINARY, _LIST, _STRUCT = 1, 2, 5, 6, 8, 9, 12
_MAX_DEPTH = 4


class Int64(int):
    """Any other `int` is encoded as an i32."""


_TYPE_CODES: dict[type, int] = {int: _INT32, Int64: _INT64, bytes: _BINARY, list: _LIST, dict: _STRUCT}


def read_struct(read_bytes: Callable[[int], bytes], depth: int = 0) -> Struct:
    """Return the integer and struct fields. Boolean and binary fields are skipped."""
    fields: Struct = {}
    field_id = 0
    while header := int.from_bytes(read_bytes(1)):
        field_id, type_code = field_id + (header >> 4), header & 15
        if type_code in (_INT32, _INT64):
            number = _read_varint(read_bytes)
            fields[field_id] = number >> 1 ^ -(number & 1)
        elif type_code == _BINARY:
            read_bytes(_read_varint(read_bytes))
        elif type_code == _STRUCT and depth < _MAX_DEPTH:
            fields[field_id] = read_struct(read_bytes, depth + 1)
        elif type_code not in (_TRUE, _FALSE):
            raise DamagedFileError("a page header has a field of an unexpected type")
    return fields


def encode_value(value: int | bytes | list[Any] | Struct) -> bytes:
    """Integers must not be negative, a list needs 1 to 14 items, and field ids must ascend by 1 to 15."""
    if isinstance(value, int):
        return _encode_varint(value << 1)
    if isinstance(value, bytes):
        return _encode_varint(len(value)) + value
    if isinstance(value, list):
        return bytes([len(value) << 4 | _TYPE_CODES[type(value[0])]]) + b"".join(map(encode_value, value))
    data, previous_id = b"", 0
    for field_id, field in value.items():
        data += bytes([(field_id - previous_id) << 4 | _TYPE_CODES[type(field)]]) + encode_value(field)
        previous_id = field_id
    return data + b"\0"


def _read_varint(read_bytes: Callable[[int], bytes]) -> int:
    number = 0
    for shift in range(0, 64, 7):
        byte = int.from_bytes(read_bytes(1))
        number |= (byte & 127) << shift
        if byte < 128:
            break
    return number


def _encode_varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + _encode_varint(number >> 7)
