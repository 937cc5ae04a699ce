"""Adds clipped wide vectors to one array of totals, whose columns are divided between threads."""

import math
import mmap
from collections.abc import Sequence
from concurrent.futures import Executor
from contextlib import suppress
from typing import NamedTuple

from egressgate.releaser._kernel import (
    add_clipped_vector,
    add_grid_columns,
    add_vector,
    compute_norm,
    enforce_clip_bound,
)
from egressgate.releaser.sums.vectors import LoadedVector

_HUGE_PAGE_SIZE_BYTES = 2**21
_MAX_PASS_ROW_COUNT = 8  # As in `add_grid_columns`.
_STRIPE_VALUE_COUNT = 2**21  # A task then takes milliseconds, beside which its waits for the GIL are short.


class MeasuredVector(NamedTuple):
    """One unit's finite values. `norm` is infinite if the sum of their squares overflows."""

    vector: LoadedVector
    norm: float


def measure_vector(vector: LoadedVector) -> MeasuredVector | None:
    """Return None if an element is not finite."""
    if math.isfinite(norm := compute_norm(vector.data, vector.element_type)):
        return MeasuredVector(vector, norm)
    sums = map_memory(8 * vector.length)
    if not add_vector(sums, vector.data, vector.element_type):
        return None
    return MeasuredVector(LoadedVector(vector.length, "d", sums), math.inf)


def add_measured_vectors(
    totals: memoryview, vectors: Sequence[MeasuredVector], clip_norm: float, executor: Executor
) -> None:
    """Clip each of `vectors`, and add it to the int64 `totals`. Several vectors share one pass over those."""
    rows = []
    for vector, norm in vectors:
        if math.isfinite(norm):
            rows.append((vector.element_type, vector.data, max(norm, clip_norm)))
        else:  # The kernel scales such values in place, and other queries may read them too.
            add_clipped_vector(totals, bytearray(vector.data), "d", clip_norm, True)
    for index in range(0, len(rows), _MAX_PASS_ROW_COUNT):
        _add_rows(totals, tuple(rows[index : index + _MAX_PASS_ROW_COUNT]), executor)


def _add_rows(
    totals: memoryview, rows: tuple[tuple[str, memoryview, float], ...], executor: Executor
) -> None:
    def add_stripe(start: int) -> memoryview:
        end = min(start + _STRIPE_VALUE_COUNT, value_count)
        return memoryview(add_grid_columns(totals, rows, start, end)).cast("Q")

    starts = range(0, value_count := totals.nbytes // 8, _STRIPE_VALUE_COUNT)
    stripe_norms = list(executor.map(add_stripe, starts)) if len(starts) > 1 else [add_stripe(0)]
    for index, row in enumerate(rows):
        enforce_clip_bound(totals, row, sum(squared_norms[index] for squared_norms in stripe_norms))


def map_memory(size_bytes: int) -> memoryview:
    """Return zeros, which take memory only once they are written."""
    is_large = size_bytes >= _HUGE_PAGE_SIZE_BYTES // 2
    memory = mmap.mmap(-1, size_bytes + is_large * (-size_bytes % _HUGE_PAGE_SIZE_BYTES), mmap.MAP_PRIVATE)
    if is_large:
        with suppress(AttributeError, OSError):  # Not every system has transparent huge pages.
            memory.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(memory)[:size_bytes]
