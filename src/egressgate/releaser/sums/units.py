"""Converts the privacy-unit column to the keys that the kernel groups rows by.

`unit_text.read_unit` defines the result. The native code gives the same result for ordinary labels without
the GIL, and marks the others as irregular.
"""

import operator
import struct
import unicodedata
from collections import Counter
from collections.abc import Iterator
from functools import cache
from itertools import compress
from typing import NamedTuple

import pyarrow as pa

from egressgate.privacy.plan import normalize_label
from egressgate.releaser._kernel import fold_labels, hash_keys
from egressgate.releaser.causes import Anomaly, Cause
from egressgate.releaser.sums.keys import convert_to_text
from egressgate.releaser.sums.layout import Layout
from egressgate.releaser.sums.rows import Rows, view_texts
from egressgate.releaser.sums.unit_text import FLOAT64_INTEGER_LIMIT, format_unit, read_unit

_KEYS_UNCHANGED, _KEYS_FOLDED, _KEYS_NEED_FOLD_TABLE = range(3)  # As in native/unit_keys.h.
_INTEGER_LIMITS = {pa.float16(): 2**11, pa.float32(): 2**24, pa.float64(): FLOAT64_INTEGER_LIMIT}
_HANGUL_JAMO = range(0x1100, 0x1200)  # Like marks, these compose with the preceding character.


class Units(NamedTuple):
    """Rows with one key are one unit. If their `spelling_hashes` differ, that unit is ambiguous."""

    keys: Rows
    key_hashes: bytes
    spelling_hashes: bytes

    def list_key_hashes(self) -> Iterator[int]:
        """Yield the key hash of each row that has a usable unit."""
        statuses = self.keys.statuses or bytes(self.keys.row_count)
        return compress(memoryview(self.key_hashes).cast("q"), map(operator.not_, statuses))


def encode_units(array: pa.Array, layout: Layout, anomalies: list[Anomaly], has_typed_nulls: bool) -> Units:
    """Return each row's unit. An unusable label becomes null, and is added to `anomalies`."""
    spellings = keys = _convert_to_labels(array, layout.unit_column)
    if not pa.types.is_integer(array.type) and (folded := _fold_labels(spellings)):
        keys, is_irregular = folded
        if is_irregular is not None:
            allows_markers = has_typed_nulls and layout.options.unit_matching == "exact"
            spellings, keys, counts = _read_irregular_labels(spellings, keys, is_irregular, allows_markers)
            anomalies += [Anomaly(cause, f"column {layout.unit_column!r}", counts[cause]) for cause in counts]
    if layout.options.unit_matching is not None:
        spellings = keys = spellings if layout.options.unit_matching == "exact" else keys
    rows = view_texts(keys)
    key_hashes = hash_keys(rows)
    return Units(rows, key_hashes, key_hashes if spellings is keys else hash_keys(view_texts(spellings)))


def _convert_to_labels(array: pa.Array, name: str) -> pa.Array:
    if pa.types.is_dictionary(array.type) and array.type.value_type in _INTEGER_LIMITS:
        array = array.dictionary_decode()
    if integer_limit := _INTEGER_LIMITS.get(array.type):
        return pa.array([format_unit(cell, integer_limit) for cell in array.to_pylist()], pa.large_binary())
    return convert_to_text(array, name)


def _fold_labels(labels: pa.Array) -> tuple[pa.Array, pa.Array | None] | None:
    """Return the keys and the mask of any irregular labels, or None if every label is its own key."""
    rows = view_texts(labels)
    sizes = (rows.size_bytes, 8 * (len(labels) + 1), len(labels))
    elements, offsets, flags = buffers = [pa.allocate_buffer(size_bytes) for size_bytes in sizes]
    result = fold_labels(
        rows, _build_fold_table() if _build_fold_table.cache_info().currsize else b"", *buffers
    )
    if result == _KEYS_NEED_FOLD_TABLE:
        result = fold_labels(rows, _build_fold_table(), *buffers)
    if result == _KEYS_UNCHANGED:
        return None
    validity = labels.is_valid().buffers()[1] if labels.null_count else None
    keys = pa.Array.from_buffers(pa.large_binary(), len(labels), [validity, offsets, elements])
    if 1 not in flags.to_pybytes():
        return keys, None
    return keys, pa.Array.from_buffers(pa.uint8(), len(labels), [None, flags]).cast(pa.bool_())


@cache
def _build_fold_table() -> bytes:
    """Map each code point whose normalized form needs no context, and is as long, to that form."""

    def fold_code_point(code_point: int) -> int:
        character = chr(code_point)
        if unicodedata.category(character) in ("Mn", "Mc", "Me", "Cs") or code_point in _HANGUL_JAMO:
            return 0
        folded = normalize_label(character)
        is_simple = len(folded) == 1 and folded == character.casefold() != "\ufffd"
        return ord(folded) if is_simple and len(folded.encode()) == len(character.encode()) else 0

    return struct.pack("65536H", *map(fold_code_point, range(0x10000)))


def _read_irregular_labels(
    labels: pa.Array, keys: pa.Array, is_irregular: pa.Array, allows_markers: bool
) -> tuple[pa.Array, pa.Array, Counter[Cause]]:
    """Return the spellings and keys of all rows, and the count of unusable rows by cause."""
    import pyarrow.compute as pc  # It takes 30 ms to import, and ordinary labels do not need it.

    labels = labels.cast(pa.large_binary())
    # pandas writes a whole column as 7.0 if it has one null. `read_unit` would be ten times slower.
    is_integer = pc.match_substring_regex(labels, r"^[1-9][0-9]*\.0$").fill_null(False)
    if is_integer.true_count:
        integers = pc.binary_replace_slice(labels, -2, 2**31, b"")
        labels, keys = pc.if_else(is_integer, integers, labels), pc.if_else(is_integer, integers, keys)
        is_irregular = pc.and_not(is_irregular, is_integer)
    irregular = labels.filter(is_irregular).dictionary_encode()
    units = list(map(read_unit, irregular.dictionary.to_pylist()))
    allowed_causes = (None, Cause.NULL_MARKER_UNIT, Cause.SUMMARY_ROW) if allows_markers else (None,)
    causes = {index: unit.cause for index, unit in enumerate(units) if unit.cause not in allowed_causes}
    indexes = irregular.indices.to_pylist() if causes else []

    def replace_rows(column: pa.Array, values: list[bytes]) -> pa.Array:
        usable = [None if index in causes else value for index, value in enumerate(values)]
        replacements = pa.array(usable, pa.large_binary()).take(irregular.indices)
        return pc.replace_with_mask(column, is_irregular, replacements)

    return (
        replace_rows(labels, [unit.spelling for unit in units]),
        replace_rows(keys, [unit.key for unit in units]),
        Counter(filter(None, map(causes.get, indexes))),
    )
