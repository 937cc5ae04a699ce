"""The text of a typed cell, for every file format and for OutcomeWriter. It needs no pyarrow.

native/unit_text.c then decides which unit a text names, as it does for the cells of text files.
"""

import datetime
import json
import re
from contextlib import suppress
from decimal import Decimal

EPOCH = datetime.datetime(1970, 1, 1)
FLOAT64_INTEGER_LIMIT = 2**53
NARROW_INTEGER_LIMITS = {"bfloat16": 2**8, "float16": 2**11, "float32": 2**24}
# In JSON, OutcomeWriter appends this to the digits of such a float from its limit. The value stays the same.
ROUNDED_NUMBER_SUFFIX = ".0E+0"
MAX_UNIT_SIZE_BYTES = 2**16  # As in native/unit_text.h.
_MAX_UNIT_DEPTH = 32
_SURROGATE_PATTERN = re.compile("[\ud800-\udfff]")
# As in a whole unit, neither UTC's offset nor midnight distinguishes two members of a nested one.
_TIMESTAMP_PATTERN = re.compile(rb"(\d{4}-\d\d-\d\d \d\d:\d\d:\d\d(?:\.\d+)?)(?:\+00:00)?")
_MIN_PLAIN_ARRAY_LENGTH = 8
# Each is its canonical text, apart from a fraction ".0". A float of 15 digits is below FLOAT64_INTEGER_LIMIT.
_PLAIN_NUMBERS_PATTERN = re.compile(r"(?:(?:(?:0|-?[1-9][0-9]{0,14})(?:\.0)?|-?[0-9]+\.[0-9]*[1-9]),)*")
# Matches each text that `_format_json` changes or refuses: a timestamp, `_ROUNDED_LABEL` or a surrogate.
_SPECIAL_TEXT_PATTERN = re.compile(r" \d\d:|1e\+99|[\ud800-\udfff]")
_encode_json = json.JSONEncoder(ensure_ascii=False, separators=(",", ":")).encode

# native/unit_text.c reports each of these as its UnitFault.
OVERSIZED_LABEL, VARYING_TEXT_LABEL, _ROUNDED_LABEL = b"\xffoversized", b"\xffvarying", b"1e+99"


class _UnusableUnitError(Exception):
    """Its argument is the label that stands for the whole nested unit."""


class CanonicalJson(bytes):
    """The result of `format_unit` for a list or an object that is itself a member of a nested unit."""


def spell_bytes(data: bytes) -> str:
    """Return text that names the same unit as `data`. PostgreSQL exports bytes in the same notation."""
    try:
        return data.decode()
    except UnicodeError:
        return f"\\x{data.hex()}"


def format_unit(cell: object, integer_limit: int = FLOAT64_INTEGER_LIMIT) -> bytes | None:
    """Like `format_cell`. From `integer_limit`, one float stands for several integers."""
    if isinstance(cell, dict | list):
        try:
            return _format_json(cell, 0, MAX_UNIT_SIZE_BYTES)
        except _UnusableUnitError as error:
            return bytes(error.args[0])
    return _ROUNDED_LABEL if isinstance(cell, float) and abs(cell) >= integer_limit else format_cell(cell)


def format_decimal(cell: Decimal) -> str:
    """A decimal keeps its scale, as in CSV. An integer does not, so that it cannot pass for a float."""
    return f"{cell:.0f}" if cell == cell.to_integral_value() else f"{cell:f}"


def _format_json(value: object, depth: int, max_size_bytes: int) -> bytes:
    """Return canonical JSON: no spaces, sorted members, and each scalar as the string of its text.

    A null member is left out, because a typed struct has one where a JSON object has no key.
    Formatting stops as soon as the members of a list or an object exceed `max_size_bytes`.
    """
    if depth > _MAX_UNIT_DEPTH:
        raise _UnusableUnitError(OVERSIZED_LABEL)
    if isinstance(value, CanonicalJson):
        if value in (OVERSIZED_LABEL, _ROUNDED_LABEL):
            raise _UnusableUnitError(value)
        return value
    if isinstance(value, list) and depth < _MAX_UNIT_DEPTH and (array := _format_plain_array(value)):
        if len(array) > max_size_bytes:
            raise _UnusableUnitError(OVERSIZED_LABEL)
        return array
    if isinstance(value, dict | list):
        is_object = isinstance(value, dict)
        members = []
        max_size_bytes -= 1  # The opening bracket. A comma or the closing bracket follows each member.
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            if is_object and (item is None or item != item):
                continue
            prefix = _format_json(key, depth + 1, max_size_bytes) + b":" if is_object else b""
            members.append(prefix + _format_json(item, depth + 1, max_size_bytes))
            if (max_size_bytes := max_size_bytes - len(members[-1]) - 1) < 0:
                raise _UnusableUnitError(OVERSIZED_LABEL)
        return b"{%s}" % b",".join(sorted(members)) if is_object else b"[%s]" % b",".join(members)
    if (text := format_unit(value)) in (VARYING_TEXT_LABEL, _ROUNDED_LABEL):
        raise _UnusableUnitError(text)
    if text and (match := _TIMESTAMP_PATTERN.fullmatch(text)):
        text = match[1].removesuffix(b" 00:00:00")
    return _encode_json(None if text is None else spell_bytes(text)).encode()


def _format_plain_array(items: list[object]) -> bytes | None:
    """Like `_format_json`, without a call for each item. Return None unless all items are plain scalars."""
    if not _MIN_PLAIN_ARRAY_LENGTH <= len(items) <= MAX_UNIT_SIZE_BYTES:
        return None
    item_types = set(map(type, items))
    if item_types == {str}:
        text = _encode_json(items)
        return None if _SPECIAL_TEXT_PATTERN.search(text) else text.encode()
    with suppress(ValueError):  # `int` limits its digits.
        if item_types <= {int, float, Decimal}:
            text = ",".join([*map(str, items), ""])
            if _PLAIN_NUMBERS_PATTERN.fullmatch(text):
                return b'["%s"]' % text.replace(".0,", ",")[:-1].replace(",", '","').encode()
    return None


def format_cell(cell: object) -> bytes | None:
    """Return the text of one typed cell. NaN is null, and a number has no trailing zeros in its fraction."""
    if cell is None or isinstance(cell, bytes):
        return cell
    if isinstance(cell, str):
        return _SURROGATE_PATTERN.sub("\ufffd", cell).encode()
    if isinstance(cell, float | Decimal) and cell != cell:
        return None
    if isinstance(cell, float) and cell.is_integer():
        return b"%d" % int(cell)
    if isinstance(cell, Decimal):
        text = f"{cell:f}" if cell else "0"
        return (text.rstrip("0").removesuffix(".") if "." in text else text).encode()
    if isinstance(cell, datetime.datetime):
        offset, nanosecond = cell.utcoffset(), getattr(cell, "nanosecond", 0)  # Of a pandas Timestamp.
        duration = (
            datetime.datetime.combine(cell.date(), cell.time()) - EPOCH - (offset or datetime.timedelta())
        )
        nanoseconds = duration // datetime.timedelta.resolution * 1000 + nanosecond
        return format_timestamp_count(nanoseconds, has_time_zone=offset is not None)
    if isinstance(cell, datetime.timedelta):
        return datetime.timedelta.__str__(cell).encode()  # pandas.Timedelta has another spelling.
    if isinstance(cell, bool):
        return str(cell).lower().encode()
    return str(
        Decimal(cell) if type(cell) is int and cell.bit_length() > 64 else cell
    ).encode()  # `int` limits its digits.


def format_timestamp_count(nanoseconds: int, has_time_zone: bool) -> bytes:
    """Return text such as `2027-02-10 01:02:03+00:00`, with 0, 6 or 9 fraction digits."""
    microseconds, nanosecond = divmod(nanoseconds, 1000)
    try:
        timestamp = EPOCH + datetime.timedelta(microseconds=microseconds)
    except OverflowError:
        return b"%d ns" % nanoseconds
    text = timestamp.isoformat(" ", "microseconds" if nanosecond else "auto")
    return f"{text}{f'{nanosecond:03}' if nanosecond else ''}{'+00:00' if has_time_zone else ''}".encode()
