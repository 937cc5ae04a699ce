"""The text of a JSON value, for JSON Lines and for the JSON type of Parquet and Arrow."""

import json
import math
import re
from collections.abc import Callable
from contextlib import suppress
from decimal import Decimal

import pyarrow as pa

from egressgate.privacy.plan import normalize_label
from egressgate.releaser.cell_text import (
    MAX_UNIT_SIZE_BYTES,
    OVERSIZED_LABEL,
    ROUNDED_NUMBER_SUFFIX,
    CanonicalJson,
    format_cell,
    format_unit,
)
from egressgate.releaser.sums.layout import LabelColumn

# A string without escapes, an integer, or a number such as 7.50, whose scale a float would lose, is its text.
PLAIN_KEY_PATTERN = re.compile(r'^("[^\\]*"|0|-?[1-9][0-9]*|-?[0-9]+\.([0-9]*[1-9]|0)0+)$')
# As in native/unit_text.h. An escape has at most 6 characters for each byte of the canonical text.
_MAX_JSON_UNIT_LENGTH = 6 * MAX_UNIT_SIZE_BYTES
_SCALAR_DECODER = json.JSONDecoder(parse_int=str, strict=False)
_ROUNDED_NUMBER_PATTERN = re.compile(r"-?[0-9]{3,}" + re.escape(ROUNDED_NUMBER_SUFFIX))


def _parse_unit_float(text: str) -> float:
    """`format_unit` reports an infinity as rounded."""
    return math.inf if _ROUNDED_NUMBER_PATTERN.fullmatch(text) else float(text)


_SCALAR_UNIT_DECODER = json.JSONDecoder(parse_int=str, parse_float=_parse_unit_float, strict=False)
_NESTED_DECODER = json.JSONDecoder(parse_int=Decimal, parse_float=_parse_unit_float, strict=False)


def format_json_array(array: pa.JsonArray, format_value: Callable[[str], bytes | None]) -> list[bytes | None]:
    """No writer validates this type, so a cell that is not JSON keeps its bytes."""

    def format_bytes(cell: bytes | None) -> bytes | None:
        try:
            return format_value(text) if cell and (text := cell.strip().decode()) else cell
        except (ValueError, RecursionError):
            return cell

    encoded = array.storage.cast(pa.large_binary()).dictionary_encode(null_encoding="encode")
    values = list(map(format_bytes, encoded.dictionary.to_pylist()))
    return [values[index] for index in encoded.indices.to_pylist()]


def format_json_scalar(cell: str) -> bytes | None:
    return format_cell(decode_scalar(cell))


def format_json_label(column: LabelColumn, cell: str) -> bytes | None:
    is_listed_number = cell[-1].isdigit() and (label := column.spell_number(cell)) in column.codes_by_label
    return label.encode() if is_listed_number else format_json_scalar(cell)


def format_json_unit(cell: str) -> bytes | None:
    if PLAIN_KEY_PATTERN.match(cell):
        return cell.strip('"').encode()
    if not cell.startswith(("[", "{")):
        return format_unit(_SCALAR_UNIT_DECODER.decode(cell))
    # The scanner's depth limit is well below the interpreter's recursion limit.
    return OVERSIZED_LABEL if len(cell) > _MAX_JSON_UNIT_LENGTH else format_unit(_NESTED_DECODER.decode(cell))


def normalize_unit(label: str) -> str:
    """Like `normalize_label`, but the JSON text of a usable nested unit then becomes its canonical JSON.

    The result depends only on `normalize_label(label)`, so labels that are equal there stay equal.
    """
    text = normalize_label(label)
    # Only null members would let a text with more commas fit in `MAX_UNIT_SIZE_BYTES`.
    is_small = len(text) <= _MAX_JSON_UNIT_LENGTH and text.count(",") <= MAX_UNIT_SIZE_BYTES
    if is_small and text.startswith(("[", "{")):
        with suppress(ValueError, RecursionError):
            canonical_text = _canonicalize_json(text)
            # An escape can hide an upper-case letter, which affects the order of the members.
            folded_text = normalize_label(canonical_text)
            return folded_text if folded_text == canonical_text else _canonicalize_json(folded_text)
    return text


def _canonicalize_json(text: str) -> str:
    """Raises ValueError unless `text` is a usable nested unit without duplicate member names."""
    canonical_text = (format_unit(_UNIQUE_NAME_DECODER.decode(text)) or b"").decode()
    if not canonical_text.startswith(text[0]) or "\ufffd" in canonical_text:
        raise ValueError("the nested unit has a rounded number or an invalid character")
    return canonical_text


def _build_object(members: list[tuple[str, object]]) -> dict[str, object]:
    """Case folding can make two names equal, and dropping either member would merge distinct units."""
    if len(result := dict(members)) < len(members):
        raise ValueError("duplicate member name")
    return result


_UNIQUE_NAME_DECODER = json.JSONDecoder(parse_int=Decimal, strict=False, object_pairs_hook=_build_object)


def format_json_member(cell: str) -> bytes | None:
    """Return the text of a member of a typed nested unit, for `format_unit`."""
    if cell.startswith(("[", "{")):
        return CanonicalJson(format_json_unit(cell) or b"")
    return format_unit(decode_scalar(cell))


def decode_scalar(cell: str) -> object:
    """An array or an object stays JSON text, and so does an integer, which may have any number of digits."""
    return cell if cell.startswith(("[", "{")) else _SCALAR_DECODER.decode(cell)
