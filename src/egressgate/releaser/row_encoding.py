"""Encodes an agent's row as a line of JSON. No value of a supported type, and so no unit, fails a part."""

import datetime
import json
from collections.abc import Mapping
from decimal import Decimal
from typing import Any

import msgspec

from egressgate.errors import InputError
from egressgate.releaser.unit_text import format_cell, format_timestamp_count, spell_bytes

_JSON_TYPES = frozenset((str, int, float, bool, list, type(None)))
_MAX_REPAIR_DEPTH = 64
_MAX_DECIMAL_EXPONENT = 10_000  # Beyond it, the digits of a short Decimal could fill the memory.
_NANOSECONDS_BY_NUMPY_TYPE = {
    "datetime64[s]": 10**9,
    "datetime64[ms]": 10**6,
    "datetime64[us]": 10**3,
    "datetime64[ns]": 1,
}


def encode_row(row: Mapping[str, Any]) -> bytes:
    """Raise InputError for a value whose type JSON cannot represent."""
    if type(row) is not dict or not _JSON_TYPES.issuperset(map(type, row.values())):
        row = {key: cell if type(cell) in _JSON_TYPES else _convert_cell(cell) for key, cell in row.items()}
    try:
        return _ENCODER.encode(row)
    except (ValueError, RecursionError):
        return _encode_irregular_value(row, set())


def _encode_irregular_value(value: Any, ancestor_ids: set[int]) -> bytes:
    """Encode what msgspec cannot: unpaired surrogates and long integers. Excess nesting becomes null."""
    if isinstance(value, str):
        return json.dumps(value).encode()
    if type(value) is int:
        return format_cell(value) or b""
    if not isinstance(value, Mapping | list | tuple | set | frozenset):
        try:
            return _ENCODER.encode(value)
        except (ValueError, RecursionError):
            return b"null"
    if id(value) in ancestor_ids or len(ancestor_ids) >= _MAX_REPAIR_DEPTH:
        return b"null"
    ids = ancestor_ids | {id(value)}
    if not isinstance(value, Mapping):
        return b"[%s]" % b",".join(_encode_irregular_value(item, ids) for item in value)
    members = ((_encode_key(key), _encode_irregular_value(item, ids)) for key, item in value.items())
    return b"{%s}" % b",".join(map(b":".join, members))


def _encode_key(key: object) -> bytes:
    return json.dumps(key if isinstance(key, str) else spell_bytes(format_cell(key) or b"")).encode()


def _convert_cell(cell: Any) -> Any:
    """Spell a cell that JSON has no type for as the readers spell it in a typed column."""
    if hasattr(cell, "tolist") and not isinstance(cell, memoryview):
        original, cell = cell, cell.tolist()
        # NumPy returns a count for a timestamp that datetime cannot hold.
        if type(cell) is int and (
            scale := _NANOSECONDS_BY_NUMPY_TYPE.get(str(getattr(original, "dtype", "")))
        ):
            return spell_bytes(format_timestamp_count(cell * scale, has_time_zone=False))
    if isinstance(cell, bytes | bytearray | memoryview):
        return spell_bytes(bytes(cell))
    if isinstance(cell, Decimal) and (cell.is_nan() or abs(cell.adjusted()) > _MAX_DECIMAL_EXPONENT):
        return None if cell.is_nan() else str(cell)
    if isinstance(cell, Decimal | datetime.date | datetime.time | datetime.timedelta):
        # pandas.NaT is a datetime that differs from itself.
        text = format_cell(cell) if cell == cell else None
        return text and spell_bytes(text)
    return cell


def _convert_value(value: Any) -> Any:
    if not hasattr(value, "tolist"):
        raise InputError(f"a value of type {type(value).__name__} cannot be written as JSON")
    return value.tolist()


_ENCODER = msgspec.json.Encoder(enc_hook=_convert_value)
