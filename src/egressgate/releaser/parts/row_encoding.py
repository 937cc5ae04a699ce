"""Encodes an agent's rows as lines of JSON. No value of a supported type, and so no unit, fails a part."""

import datetime
import json
import math
from collections.abc import Iterable, Iterator, Mapping
from decimal import Decimal
from typing import Any

import msgspec

from egressgate.errors import InputError
from egressgate.releaser._kernel import is_plain_json, pack_vectors, split_json_lines
from egressgate.releaser.causes import MAX_ROW_SIZE_BYTES
from egressgate.releaser.cell_text import (
    NARROW_INTEGER_LIMITS,
    ROUNDED_NUMBER_SUFFIX,
    format_cell,
    format_timestamp_count,
    spell_bytes,
)
from egressgate.releaser.parts import part_format
from egressgate.releaser.parts.part_format import FrameContent

_SPACES_BY_WHITESPACE = bytes.maketrans(b"\t\r\n", b"   ")  # Only a vector reference has a tab.
_MIN_PACKED_LENGTH = 8  # The text of a shorter vector costs the agent no more than a reference.
_MAX_TEXT_EXPANSION = 4  # The text of a float64 has fewer than 4 times its 8 bytes.
_MIN_INTEGER_LIMIT = min(NARROW_INTEGER_LIMITS.values())
_MAX_REPAIR_DEPTH = 64
_MAX_DECIMAL_EXPONENT = 10_000  # Beyond it, the digits of a short Decimal could fill the memory.
_NANOSECONDS_BY_NUMPY_TYPE = {
    "datetime64[s]": 10**9,
    "datetime64[ms]": 10**6,
    "datetime64[us]": 10**3,
    "datetime64[ns]": 1,
}


def encode_row_frames(
    rows: Iterable[Mapping[str, Any]], stamp: bytes = b""
) -> Iterator[tuple[FrameContent, bool]]:
    """Yield the frames of a row part, each with whether it is the last. Raises like `encode_row`."""
    lines: list[bytes] = []
    body, text_size_bytes, frame_size_bytes = bytearray(stamp), 0, part_format.FRAME_SIZE_BYTES
    for row in rows:
        cells: Any = row if type(row) is dict and is_plain_json(row) else _convert_cells(row)
        start = len(body)
        line = _encode_value(pack_vectors(cells, body, _MIN_PACKED_LENGTH, msgspec.Raw))
        if len(line) + _MAX_TEXT_EXPANSION * (len(body) - start) > MAX_ROW_SIZE_BYTES:
            # The limit applies to a row's full text. An oversized one remains so, but its frame is bounded.
            del body[start:]
            line = _encode_value(cells)[: MAX_ROW_SIZE_BYTES + 1]
        lines.append(line)
        text_size_bytes += len(line)
        if text_size_bytes + len(body) >= frame_size_bytes:
            yield FrameContent(len(lines), b"\n".join([*lines, b""]), memoryview(body)), False
            lines, body, text_size_bytes = [], bytearray(), 0
    yield FrameContent(len(lines), b"\n".join([*lines, b""]), memoryview(body)), True


def encode_row(row: Mapping[str, Any]) -> bytes:
    """Raise InputError for a value whose type JSON cannot represent."""
    return _encode_value(_convert_cells(row))


def sort_set_items(items: Iterable[Any]) -> list[Any]:
    """Return the items of a set in the order that they have in an encoded row."""
    return sorted(items, key=lambda item: _encode_irregular_value(item, set()))


def _convert_cells(row: Mapping[str, Any]) -> dict[str, Any]:
    return {key: cell if is_plain_json(cell) else _convert_cell(cell) for key, cell in row.items()}


def _encode_value(value: Any) -> bytes:
    try:
        return _ENCODER.encode(value)
    except (ValueError, RecursionError):
        return _encode_irregular_value(value, set())


def _encode_irregular_value(value: Any, ancestor_ids: set[int]) -> bytes:
    """Encode typed scalars, unpaired surrogates and long integers, at any depth. Excess nesting is null."""
    is_float_array = getattr(value, "ndim", 0) and "float" in str(getattr(value, "dtype", ""))
    value = _convert_numpy_value(value)
    if is_float_array and is_plain_json(value):
        return _ENCODER.encode(value)
    if isinstance(value, str):
        return json.dumps(value).encode()
    if type(value) is int:
        return format_cell(value) or b""
    if not isinstance(value, Mapping | list | tuple | set | frozenset):
        try:
            return _ENCODER.encode(_spell_scalar(value))
        except (ValueError, RecursionError):
            return b"null"
    if id(value) in ancestor_ids or len(ancestor_ids) >= _MAX_REPAIR_DEPTH:
        return b"null"
    ids = ancestor_ids | {id(value)}
    if not isinstance(value, Mapping):
        items = (_encode_irregular_value(item, ids) for item in value)
        return b"[%s]" % b",".join(sorted(items) if isinstance(value, set | frozenset) else items)
    members = ((_encode_key(key), _encode_irregular_value(item, ids)) for key, item in value.items())
    return b"{%s}" % b",".join(map(b":".join, members))


def _encode_key(key: object) -> bytes:
    return json.dumps(key if isinstance(key, str) else spell_bytes(format_cell(key) or b"")).encode()


def _convert_cell(cell: Any) -> Any:
    """Spell a cell that JSON has no type for as the readers spell it in a typed column."""
    cell = _convert_numpy_value(cell)
    if isinstance(cell, float) and not math.isfinite(cell):
        return msgspec.Raw(json.dumps(cell))  # msgspec would write null, on which nothing alerts.
    if isinstance(cell, Decimal) and _is_exact_as_json_fraction(cell):
        return msgspec.Raw(f"{cell:f}")  # Unlike a string, it matches a label that has another scale.
    cell = _spell_scalar(cell)
    return cell if is_plain_json(cell) else _confine_cell(cell)


def _is_exact_as_json_fraction(cell: Decimal) -> bool:
    """The reader keeps the text of a number that ends in 0, and reads any other as a float."""
    if (
        not cell.is_finite()
        or abs(cell.adjusted()) > _MAX_DECIMAL_EXPONENT
        or cell == cell.to_integral_value()
    ):
        return False
    return cell.as_tuple().digits[-1] == 0 or repr(float(cell)) == f"{cell:f}"


def _convert_numpy_value(value: Any) -> Any:
    if not hasattr(value, "tolist") or isinstance(value, memoryview):
        return value
    if hasattr(value, "to_dense"):  # A tensor of PyTorch may be sparse.
        value = value.to_dense()
    dtype = getattr(value, "dtype", None)
    if getattr(dtype, "char", "") == "g" and not value.ndim:
        return float(value)  # `tolist` returns a longdouble unchanged.
    if getattr(dtype, "kind", "") != "M":
        return _mark_rounded_floats(value.tolist(), dtype)
    if value.ndim:
        return list(map(_convert_numpy_value, value))
    # NumPy returns a count for a timestamp that datetime cannot hold.
    if type(cell := value.tolist()) is int and (scale := _NANOSECONDS_BY_NUMPY_TYPE.get(str(value.dtype))):
        return spell_bytes(format_timestamp_count(cell * scale, has_time_zone=False))
    return cell


def _mark_rounded_floats(cell: Any, dtype: object) -> Any:
    """Keep the fact that a float stands for several integers, in a scalar or a list that may be a unit."""
    if type(cell) is list and 0 < len(cell) < _MIN_PACKED_LENGTH and type(cell[0]) is float:
        return [_mark_rounded_floats(item, dtype) for item in cell]
    if type(cell) is not float or not _MIN_INTEGER_LIMIT <= abs(cell) < math.inf:
        return cell
    is_rounded = abs(cell) >= NARROW_INTEGER_LIMITS.get(str(dtype).removeprefix("torch."), math.inf)
    return msgspec.Raw(f"{cell:.0f}{ROUNDED_NUMBER_SUFFIX}") if is_rounded else cell


def _spell_scalar(value: Any) -> Any:
    if isinstance(value, bytes | bytearray | memoryview):
        return spell_bytes(bytes(value))
    if isinstance(value, Decimal) and (value.is_nan() or abs(value.adjusted()) > _MAX_DECIMAL_EXPONENT):
        return msgspec.Raw("NaN") if value.is_nan() else str(value)
    if isinstance(value, Decimal | datetime.date | datetime.time | datetime.timedelta):
        # pandas.NaT is a datetime that differs from itself.
        text = format_cell(value) if value == value else None
        return text and spell_bytes(text)
    return value


def _confine_cell(cell: Any) -> msgspec.Raw | str:
    """Encode a cell that may hold a `msgspec.Raw` at any depth, whose bytes msgspec copies unchecked.

    If the result is not exactly one JSON value, it could add keys or rows, so it becomes a string.
    """
    text = _encode_irregular_value(cell, set()).translate(_SPACES_BY_WHITESPACE).strip(b" ")
    _, [(_, scanned_text, _, _)] = split_json_lines(b'{"":%s}' % text, (b"",), (b'""',), lambda _: -1)
    return msgspec.Raw(text) if text and scanned_text == text else text.decode(errors="replace")


def _convert_value(value: Any) -> Any:
    if type(value).__name__ == "NAType":  # pandas.NA, which a nullable column has for a null cell.
        return None
    if not hasattr(value, "tolist"):
        raise InputError(f"a value of type {type(value).__name__} cannot be written as JSON")
    return value.tolist()


_ENCODER = msgspec.json.Encoder(enc_hook=_convert_value)
