"""Converts the privacy-unit column to the kernel's keys, as native/unit_text.h defines them."""

import operator
import struct
import unicodedata
from collections.abc import Callable, Collection, Iterator
from itertools import compress
from typing import NamedTuple

import pyarrow as pa

from egressgate.privacy.plan import normalize_label
from egressgate.releaser._kernel import read_units
from egressgate.releaser.causes import Anomaly, Cause
from egressgate.releaser.results import RowStatus
from egressgate.releaser.sums.json_cells import normalize_unit
from egressgate.releaser.sums.keys import convert_to_unit_text, get_value_type
from egressgate.releaser.sums.layout import Layout
from egressgate.releaser.sums.rows import Rows, build_text_array, view_texts

# In the order of UnitFault in native/unit_text.h.
_FAULT_CAUSES = (
    Cause.NULL_MARKER_UNIT,
    Cause.SUMMARY_ROW,
    Cause.ROUNDED_UNIT,
    Cause.INVALID_ENCODING,
    Cause.OVERSIZED_UNIT,
)
_MAX_UNCACHED_CALL_COUNT = 2**16  # Building the fold table takes as many calls of `normalize_label`.
_HANGUL_JAMO = range(0x1100, 0x1200)  # Like marks, these compose with the preceding character.
GEOMETRY_TYPE = pa.opaque(pa.binary(), "geometry", "egressgate")  # Well-known binary (WKB).
_VARYING_TYPE_TESTS = (pa.types.is_duration, pa.types.is_interval, GEOMETRY_TYPE.equals)
_VARYING_MEMBER_TESTS = (
    *_VARYING_TYPE_TESTS,
    *(pa.types.is_float16, pa.types.is_float32, pa.types.is_timestamp, pa.types.is_time),
    *(pa.types.is_binary, pa.types.is_large_binary, pa.types.is_binary_view, pa.types.is_fixed_size_binary),
)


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
    labels = view_texts(convert_to_unit_text(array, layout.unit_column))
    is_exact = layout.options.unit_matching == "exact"
    texts, statuses, key_hashes, spelling_hashes, fault_counts, call_count = read_units(
        labels, is_exact, has_typed_nulls, _FOLD_CACHE.table, normalize_unit
    )
    _FOLD_CACHE.add_calls(call_count)
    for cause, count in zip(_FAULT_CAUSES, fault_counts, strict=True):
        if count:
            anomalies.append(Anomaly(cause, f"column {layout.unit_column!r}", count))
    keys = labels if texts is None else view_texts(build_text_array(*texts))
    keys = keys._replace(statuses=statuses if any(fault_counts) else labels.statuses)
    return Units(keys, key_hashes, spelling_hashes if layout.options.unit_matching is None else key_hashes)


def skip_varying_units(
    units: Units,
    unit_type: pa.DataType,
    text_formats: Collection[str],
    has_semicolon_file: Callable[[], bool],
    layout: Layout,
) -> tuple[Units, list[Anomaly]]:
    """Skip the typed units that may have other labels in the day's text files, and so count twice.

    `text_formats` are those of the day's files, and are not empty. The float32 0.7 may be `0.6999999881`
    there, and the decimal 7.000 may be `7,000`.
    """
    data_type, cause = get_value_type(unit_type), Cause.MIXED_FORMAT_UNIT
    if data_type in (pa.float16(), pa.float32()):
        is_varying, cause = True, Cause.ROUNDED_UNIT
    elif pa.types.is_decimal(data_type):
        is_varying = data_type.scale == 3 and layout.options.decimal_mark is None and has_semicolon_file()
    else:
        is_varying = _has_varying_text(data_type) or (pa.types.is_nested(data_type) and "csv" in text_formats)
    if not is_varying:
        return units, []
    keys, skipped_count = units.keys, 0
    statuses = bytearray(keys.statuses or keys.row_count)
    for row, status in enumerate(statuses):
        key = bytes(keys.elements[keys.get_offset(row) : keys.get_offset(row + 1)])
        is_integral_float = cause == Cause.ROUNDED_UNIT and key.removeprefix(b"-").isdigit()
        if status == RowStatus.USED and not is_integral_float:
            statuses[row] = RowStatus.NULL_VALUE
            skipped_count += 1
    anomaly = Anomaly(cause, f"column {layout.unit_column!r}", skipped_count)
    return units._replace(keys=keys._replace(statuses=bytes(statuses))), [anomaly] if skipped_count else []


def _has_varying_text(data_type: pa.DataType, is_member: bool = False) -> bool:
    """native/unit_text.h unifies the spellings of times and bytes, but not inside a nested unit."""
    if pa.types.is_dictionary(data_type):
        return _has_varying_text(data_type.value_type, is_member)
    if _is_duckdb_union_or_tuple(data_type):
        return True
    if pa.types.is_nested(data_type):
        member_types = (data_type.field(index).type for index in range(data_type.num_fields))
        return any(_has_varying_text(member_type, is_member=True) for member_type in member_types)
    return any(
        is_type(data_type) for is_type in (_VARYING_MEMBER_TESTS if is_member else _VARYING_TYPE_TESTS)
    )


def _is_duckdb_union_or_tuple(data_type: pa.DataType) -> bool:
    """DuckDB exports both as structs. Its JSON omits a union's tag, and has an array for a tuple."""
    return pa.types.is_struct(data_type) and data_type.names[:1] in ([""], ["element1"])


class _FoldCache:
    """Builds the fold table once calls have cost as much. It changes no result, so threads need no lock."""

    def __init__(self) -> None:
        self.table, self._call_count = b"", 0

    def add_calls(self, call_count: int) -> None:
        self._call_count += call_count
        if self._call_count >= _MAX_UNCACHED_CALL_COUNT and not self.table:
            self._call_count = 0
            self.table = _build_fold_table()


_FOLD_CACHE = _FoldCache()


def _build_fold_table() -> bytes:
    """Map each code point whose normalized form needs no context, and is as long, to that form."""

    def fold_code_point(code_point: int) -> int:
        character = chr(code_point)
        if unicodedata.category(character) in ("Mn", "Mc", "Me", "Cs") or code_point in _HANGUL_JAMO:
            return 0
        folded = normalize_label(character)
        is_simple = len(folded) == 1 and folded == character.casefold()
        return ord(folded) if is_simple and len(folded.encode()) == len(character.encode()) else 0

    return struct.pack("65536H", *map(fold_code_point, range(0x10000)))
