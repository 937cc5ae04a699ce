"""Converts the privacy-unit column to the kernel's keys, as native/unit_text.h defines them."""

import operator
import struct
import unicodedata
from collections.abc import Iterator
from itertools import compress
from typing import NamedTuple

import pyarrow as pa

from egressgate.privacy.plan import normalize_label
from egressgate.releaser._kernel import read_units
from egressgate.releaser.causes import Anomaly, Cause
from egressgate.releaser.sums.keys import convert_to_unit_text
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
        labels, is_exact, is_exact and has_typed_nulls, _FOLD_CACHE.table, normalize_label
    )
    _FOLD_CACHE.add_calls(call_count)
    for cause, count in zip(_FAULT_CAUSES, fault_counts, strict=True):
        if count:
            anomalies.append(Anomaly(cause, f"column {layout.unit_column!r}", count))
    keys = labels if texts is None else view_texts(build_text_array(*texts))
    keys = keys._replace(statuses=statuses if any(fault_counts) else labels.statuses)
    return Units(keys, key_hashes, spelling_hashes if layout.options.unit_matching is None else key_hashes)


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
