"""The canonical text of a unit or label, for every file format and for OutcomeWriter. It needs no pyarrow.

Splitting one unit and merging two can each double a query's sensitivity. So spellings that certainly name one
unit share one text, and a label that may stand for several units is not used.
"""

import datetime
import re
from decimal import Decimal
from typing import NamedTuple

from egressgate.privacy.plan import normalize_label
from egressgate.releaser.causes import Cause

EPOCH = datetime.datetime(1970, 1, 1)
FLOAT64_INTEGER_LIMIT = 2**53

# native/unit_keys.c must pass every label that matches one of these, in any letter case, to `read_unit`.
_NULL_MARKERS = frozenset(
    ("NA", "N/A", "n/a", "#N/A", "<NA>", "\\N", "NULL", "Null", "null", "(null)", "<null>")
) | {"NONE", "None", "none", "NAN", "NaN", "nan", "NaT"}
_SUMMARY_LABELS = frozenset(("total", "totals", "subtotal", "grand total"))
_INTEGER_PATTERN = re.compile(r"(-?(?:0|[1-9][0-9]*))(?:\.0+)?")
# Without a decimal point or a plus sign, as in 12e3, the label is more likely hexadecimal than a number.
_EXPONENT_PATTERN = re.compile(r"-?[1-9](?:\.[0-9]+[eE]\+?|[eE]\+)[0-9]{1,3}")
_ESCAPED_BYTES_PATTERN = re.compile(r"\\x((?:[0-9a-f]{2})+)")

# A spreadsheet rounds an integer of 12 or more digits to 6, as in 1.23457E+11.
_SPREADSHEET_INTEGER_LIMIT, _SPREADSHEET_DIGIT_COUNT = 10**11, 6
_ROUNDED_LABEL = b"1e+99"  # `read_unit` reports it, like any rounded number in a text file.


class Unit(NamedTuple):
    """`key` is `spelling` without letter case, padding and Unicode composition."""

    spelling: bytes
    key: bytes
    cause: Cause | None = None


def read_unit(label: bytes) -> Unit:
    """Return the unit that `label` names. Bytes that are not UTF-8 are compared as they are."""
    try:
        text = label.decode()
    except UnicodeError:
        return Unit(label, label)
    normalized = normalize_label(text)
    key = _canonicalize_text(normalized)
    if key is None:
        return Unit(label, label, Cause.ROUNDED_UNIT)
    spelling = key if text == normalized else _canonicalize_text(text) or label
    if text.strip() in _NULL_MARKERS:
        return Unit(spelling, key, Cause.NULL_MARKER_UNIT)
    if normalized in _SUMMARY_LABELS:
        return Unit(spelling, key, Cause.SUMMARY_ROW)
    return Unit(spelling, key, Cause.INVALID_ENCODING if "\ufffd" in text else None)


def _canonicalize_text(text: str) -> bytes | None:
    """Return None for a number that may have been rounded."""
    if match := _INTEGER_PATTERN.fullmatch(text):
        return b"0" if match[1] == "-0" else match[1].encode()
    if _EXPONENT_PATTERN.fullmatch(text) and (number := Decimal(text)) == int(number):
        is_abbreviated = "+" in text and len(number.as_tuple().digits) <= _SPREADSHEET_DIGIT_COUNT
        limit = _SPREADSHEET_INTEGER_LIMIT if is_abbreviated else FLOAT64_INTEGER_LIMIT
        return b"%d" % int(number) if abs(int(number)) < limit else None
    if match := _ESCAPED_BYTES_PATTERN.fullmatch(text):
        data = bytes.fromhex(match[1])
        if spell_bytes(data) == text:
            return data
    return text.encode()


def spell_bytes(data: bytes) -> str:
    """Return text that names the same unit as `data`. PostgreSQL exports bytes in the same notation."""
    try:
        return data.decode()
    except UnicodeError:
        return f"\\x{data.hex()}"


def format_unit(cell: object, integer_limit: int = FLOAT64_INTEGER_LIMIT) -> bytes | None:
    """Like `format_cell`. From `integer_limit`, one float stands for several integers."""
    return _ROUNDED_LABEL if isinstance(cell, float) and abs(cell) >= integer_limit else format_cell(cell)


def format_cell(cell: object) -> bytes | None:
    """Return the text of one typed cell. NaN is null, and a number has no trailing zeros in its fraction."""
    if cell is None or isinstance(cell, bytes):
        return cell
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
