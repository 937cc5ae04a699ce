"""Converts the privacy-unit column to the kernel's keys, as native/unit_text.h defines them."""

import re
import struct
import unicodedata
from collections import Counter
from collections.abc import Collection
from typing import NamedTuple, get_args

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.privacy.plan import normalize_label
from egressgate.releaser._kernel import count_byte, read_units
from egressgate.releaser.causes import Anomaly, Cause
from egressgate.releaser.options import ReadOptions, UnitType
from egressgate.releaser.parts.arrow_types import is_binary_type
from egressgate.releaser.results import RowStatus
from egressgate.releaser.sums.json_cells import normalize_unit
from egressgate.releaser.sums.keys import convert_to_unit_text, get_value_type
from egressgate.releaser.sums.layout import Layout
from egressgate.releaser.sums.rows import Rows, build_text_array, view_texts
from egressgate.releaser.unit_pattern import match_pattern

# In the order of UnitFault in native/unit_text.h.
_FAULT_CAUSES = (
    Cause.NULL_MARKER_UNIT,
    Cause.SUMMARY_ROW,
    Cause.ROUNDED_UNIT,
    Cause.INVALID_ENCODING,
    Cause.OVERSIZED_UNIT,
    Cause.VARYING_TEXT_UNIT,
    Cause.WRONG_TYPE_UNIT,
)
_MAX_UNCACHED_CALL_COUNT = 2**16  # Building the fold table takes as many calls of `normalize_label`.
_HANGUL_JAMO = range(0x1100, 0x1200)  # Like marks, these compose with the preceding character.
_UNIT_TYPES = get_args(UnitType)
_THOUSANDS_OR_FRACTION_PATTERN = "-?[1-9][0-9]{0,2},000"
# The text of a nested unit: JSON without spaces, whose scalars are strings.
_NESTED_KEY_PATTERN = re.compile(rb'[\[{](?:[\[\]{},:]|null|"(?:[^"\\]|\\.)*+")++')
_VARYING_MEMBER_TESTS = (pa.types.is_timestamp, pa.types.is_time, is_binary_type)


class Units(NamedTuple):
    """Rows with one key are one unit. If their `spelling_hashes` differ, that unit is ambiguous."""

    keys: Rows
    key_hashes: bytes
    spelling_hashes: bytes

    def get_statuses(self) -> bytes:
        return self.keys.statuses or bytes(self.keys.row_count)


def encode_units(
    array: pa.Array,
    layout: Layout,
    anomalies: list[Anomaly],
    has_typed_nulls: bool,
    decimal_marks: str | None = None,
) -> Units:
    """Return each row's unit, which depends on no other row and no other file.

    An unusable label becomes null, and is added to `anomalies`. `decimal_marks` is as for `encode_batch`.
    """
    statuses: bytes
    options, location = layout.options, f"column {layout.unit_column!r}"

    def skip_rows(is_skipped: pa.Array, cause: Cause) -> None:
        nonlocal statuses
        used_count, statuses = statuses.count(RowStatus.USED), _mark_rows(statuses, is_skipped)
        fault_counts[cause] += used_count - statuses.count(RowStatus.USED)

    labels = convert_to_unit_text(array, layout.unit_column)
    key_buffers, statuses, key_hashes, spelling_hashes, counts, call_count = read_units(
        label_rows := view_texts(labels),
        options.unit_matching == "exact",
        has_typed_nulls,
        _FOLD_CACHE.table,
        normalize_unit,
        _UNIT_TYPES.index(options.unit_type),
        has_typed_nulls and is_binary_type(get_value_type(array.type)),
    )
    _FOLD_CACHE.add_calls(call_count)
    fault_counts = Counter(dict(zip(_FAULT_CAUSES, counts, strict=True)))
    keys = labels if key_buffers is None else build_text_array(*key_buffers)
    if decimal_marks == ".," and count_byte(label_rows.elements, b","):
        skip_rows(match_pattern(labels, _THOUSANDS_OR_FRACTION_PATTERN), Cause.VARYING_TEXT_UNIT)
    if options.unit_pattern is not None:
        skip_rows(_find_unmatched_rows(labels, keys, options, has_typed_nulls), Cause.UNMATCHED_UNIT)
    anomalies += (Anomaly(cause, location, count) for cause, count in fault_counts.items() if count)
    key_rows = label_rows if key_buffers is None else view_texts(keys)
    key_rows = key_rows._replace(statuses=statuses if fault_counts.total() else label_rows.statuses)
    return Units(key_rows, key_hashes, spelling_hashes if options.unit_matching is None else key_hashes)


def read_spellings(labels: pa.Array, has_typed_nulls: bool) -> tuple[pa.Array, bytes]:
    """Return the text of each label under exact matching, and the RowStatus of each."""
    buffers, statuses, *_, call_count = read_units(
        view_texts(labels), True, has_typed_nulls, _FOLD_CACHE.table, normalize_unit
    )
    _FOLD_CACHE.add_calls(call_count)
    return labels if buffers is None else build_text_array(*buffers), statuses


def _find_unmatched_rows(
    labels: pa.Array, keys: pa.Array, options: ReadOptions, has_typed_nulls: bool
) -> pa.Array:
    import pyarrow.compute as pc  # It takes 30 ms to import, and other options do not need it.

    pattern = options.unit_pattern or ""
    is_key_spelling = options.unit_type != "string" or options.unit_matching == "exact"
    is_match = match_pattern(keys if is_key_spelling else read_spellings(labels, has_typed_nulls)[0], pattern)
    if options.unit_matching == "normalized" and is_match.false_count:
        is_match = pc.or_(is_match, match_pattern(keys, f"(?i){pattern}"))
    return pc.invert(is_match)


def _mark_rows(statuses: bytes, is_skipped: pa.Array) -> bytes:
    """Return `statuses`, with NULL_VALUE in each row where `is_skipped` is true."""
    if not is_skipped.true_count:
        return statuses
    marks = is_skipped.fill_null(False).cast(pa.uint8()).buffers()[1][: len(statuses)]
    return bytes(map(max, statuses, bytes(marks)))


def find_mixed_format_units(
    units: Units, column_type: pa.DataType, file_formats: Collection[str], layout: Layout, path: str
) -> list[Anomaly]:
    """Report nested units that may have other labels in the day's text files.

    Raises InputError unless a `unit_pattern` can exclude those labels. No cell's value decides that.
    """
    data_type, location = get_value_type(column_type), f"column {layout.unit_column!r}"
    if not pa.types.is_nested(data_type) or not (
        "csv" in file_formats or ("jsonl" in file_formats and _has_varying_member(data_type))
    ):
        return []
    if layout.options.unit_pattern is None and units.keys.row_count:
        raise InputError(f"{path}: {location}: {Cause.MIXED_FORMAT_UNIT.value}")
    row_count = units.get_statuses().count(RowStatus.USED)
    return [Anomaly(Cause.MIXED_FORMAT_UNIT, location, row_count)] if row_count else []


class NestedUnitTracker:
    """Finds a nested unit of JSON text beside a CSV label in another notation, which only cells show."""

    def __init__(self, file_formats: Collection[str], layout: Layout) -> None:
        options, self._location = layout.options, f"column {layout.unit_column!r}"
        has_form = options.unit_type != "string" or options.unit_pattern or options.unit_register
        # A form may admit both on purpose, so then they only raise an alert.
        is_mixed = "csv" in file_formats and len(file_formats) > 1
        self._is_active = is_mixed and (options.is_unattended or not has_form)
        self._nested_row_count, self._has_other_csv_label = 0, False

    def add_units(self, units: Units, is_csv: bool) -> None:
        if not self._is_active or (is_csv and self._has_other_csv_label):
            return
        keys, statuses = units.keys, units.get_statuses()
        if not (used_count := statuses.count(RowStatus.USED)):
            return
        nested_count = 0
        if count_byte(keys.elements, b"{") or count_byte(keys.elements, b"["):
            nested_count = sum(
                bool(
                    _NESTED_KEY_PATTERN.fullmatch(
                        keys.elements, keys.get_offset(row), keys.get_offset(row + 1)
                    )
                )
                for row, status in enumerate(statuses)
                if status == RowStatus.USED
            )
        if is_csv:
            self._has_other_csv_label = nested_count < used_count
        else:
            self._nested_row_count += nested_count

    def list_anomalies(self) -> list[Anomaly]:
        row_count = self._nested_row_count if self._has_other_csv_label else 0
        return [Anomaly(Cause.MIXED_FORMAT_UNIT, self._location, row_count)] if row_count else []


def _has_varying_member(data_type: pa.DataType) -> bool:
    """native/unit_text.h unifies the spellings of times and bytes, but not inside a nested unit."""
    data_type = get_value_type(data_type)
    if pa.types.is_nested(data_type):
        return any(_has_varying_member(data_type.field(index).type) for index in range(data_type.num_fields))
    return any(is_type(data_type) for is_type in _VARYING_MEMBER_TESTS)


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
