"""Converts the privacy-unit column and label columns of any physical type to one canonical form.

A unit's key is its text, so the integer 7 in one file and `7` in a CSV file are one unit. Treating them as
two would let one contract contribute twice the clipping bound.
"""

import math
import struct
from decimal import Decimal

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.releaser.layout import NULL_CODE, LabelColumn
from egressgate.releaser.rows import TEXT_OFFSET_TYPES, Labels, Rows, view_texts, view_values


def format_key(cell: object) -> bytes | None:
    """Return the canonical text of one cell. NaN is null, and an integral number has no fraction."""
    if cell is None or isinstance(cell, bytes):
        return cell
    if isinstance(cell, float | Decimal):
        if math.isnan(cell):
            return None
        if math.isfinite(cell) and cell == int(cell):
            cell = int(cell)
    return str(cell).lower().encode() if isinstance(cell, bool) else str(cell).encode()


def encode_units(array: pa.Array, name: str) -> Rows:
    """Return the unit keys as rows of bytes."""
    return view_texts(_convert_to_text(array, name))


def encode_labels(array: pa.Array, column: LabelColumn) -> Labels:
    if pa.types.is_dictionary(array.type) and len(array.dictionary) > len(array):
        array = array.dictionary_decode()
    if not pa.types.is_dictionary(array.type):
        if not pa.types.is_integer(array.type) and not pa.types.is_boolean(array.type):
            array = _convert_to_text(array, column.name)
        array = array.dictionary_encode()
    codes = [
        NULL_CODE if key is None else column.get_code(key.decode(errors="replace"))
        for key in _format_cells(array.dictionary, column.name)
    ]
    indexes = array.indices
    if indexes.type != pa.int32() or indexes.null_count:
        indexes = indexes.cast(pa.int32()).fill_null(len(codes))
        codes.append(NULL_CODE)
    return Labels(view_values(indexes), memoryview(struct.pack(f"{len(codes)}i", *codes)).cast("i"))


def _convert_to_text(array: pa.Array, name: str) -> pa.Array:
    """Return the canonical text of each cell, in one of the types of TEXT_OFFSET_TYPES."""
    if array.type in TEXT_OFFSET_TYPES:
        return array
    if pa.types.is_dictionary(array.type):
        if len(array.dictionary) > len(array):
            return _convert_to_text(array.dictionary_decode(), name)
        return _convert_to_text(array.dictionary, name).take(array.indices)
    if pa.types.is_integer(array.type):
        return array.cast(pa.large_string())
    if array.type in (pa.string_view(), pa.binary_view()):
        return array.cast(pa.large_binary())
    return pa.array(_format_cells(array, name), pa.large_binary())


def _format_cells(array: pa.Array, name: str) -> list[bytes | None]:
    if pa.types.is_nested(array.type):
        raise InputError(f"column {name!r} has type {array.type}; a unit or label must be a single value")
    return list(map(format_key, array.to_pylist()))
