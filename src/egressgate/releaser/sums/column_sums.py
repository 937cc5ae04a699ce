"""Adds clipped wide vectors to one array of totals, whose columns are divided between threads.

A unit's norm is measured first. Then up to eight units share one pass over the totals, in stripes of columns
that any thread may take (journal/accumulator.md).
"""

import math
import threading
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Executor, Future
from contextlib import ExitStack, contextmanager
from typing import NamedTuple

from egressgate.errors import FileChangedError
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.releaser._kernel import (
    add_clipped_vector,
    add_unit_columns,
    add_vector,
    compute_unit_norm,
    enforce_clip_bound,
)
from egressgate.releaser.sums.memory import map_memory
from egressgate.releaser.sums.vectors import LoadedVector, StoredVector, Vector, load_vectors, open_rows

_MAX_PASS_UNIT_COUNT = 8  # As in `add_unit_columns`.
_MAX_PASS_ROW_COUNT = 32  # It bounds the open files of a thread, unless one unit has more.
_MAX_THREAD_COUNT = 8
# A stripe takes milliseconds, beside which its waits for the GIL are short.
_MIN_STRIPE_VALUE_COUNT, _MAX_STRIPE_COUNT = 2**18, 32


class MeasuredUnit(NamedTuple):
    """The rows whose sum has `norm`. If that is not finite, there is one row, of loaded float64 values."""

    rows: tuple[Vector, ...]
    norm: float


def measure_vector(vector: LoadedVector) -> MeasuredUnit | None:
    """Return None if an element is not finite."""
    if math.isfinite(norm := compute_unit_norm(((vector.element_type, vector.data),), vector.length)):
        return MeasuredUnit((vector,), norm)
    if not add_vector(sums := map_memory(8 * vector.length), vector.data, vector.element_type):
        return None
    return MeasuredUnit((LoadedVector(vector.length, "d", sums),), math.inf)


class _ColumnPass:
    def __init__(self, units: Sequence[MeasuredUnit], clip_norm: float, stripe_count: int) -> None:
        self.units, self.divisors = units, tuple(max(unit.norm, clip_norm) for unit in units)
        self.squared_norms, self.remaining_stripe_count = [0] * len(units), stripe_count
        self.completion = Future[None]()


class ColumnTotals:
    """Any thread may call it, and idle ones of `executor` help. After an error, `values` is undefined."""

    def __init__(self, values: memoryview, clip_norm: float, executor: Executor) -> None:
        self._values, self._clip_norm, self._executor = values, clip_norm, executor
        self._size = values.nbytes // 8
        stripe_size = max(_MIN_STRIPE_VALUE_COUNT, math.ceil(self._size / _MAX_STRIPE_COUNT / 1024) * 1024)
        self._stripe_starts = range(0, self._size, stripe_size)
        self._stripe_locks = {start: threading.Lock() for start in self._stripe_starts}
        self._lock = threading.Lock()  # It guards the next three fields, and those of every pass.
        self._deferred_units: list[MeasuredUnit] = []
        self._deferred_passes: list[Future[None]] = []
        self._queued_stripes = deque[tuple[_ColumnPass, int]]()

    def add_units(self, units: Sequence[MeasuredUnit]) -> None:
        """Return once `units` are added."""
        for unit in units:
            if not math.isfinite(unit.norm):
                data = bytearray(_load_unit(unit).data)  # The kernel scales it in place.
                with self._lock_all_stripes():
                    add_clipped_vector(self._values, data, "d", self._clip_norm, True)
        units = [unit for unit in units if math.isfinite(unit.norm)]
        starts = range(0, len(units), _MAX_PASS_UNIT_COUNT)
        with self._lock:
            passes = [self._queue_pass(units[start : start + _MAX_PASS_UNIT_COUNT]) for start in starts]
        self._finish_passes(passes)

    def defer_unit(self, unit: MeasuredUnit) -> None:
        """Let a unit in files wait for others, or for `add_deferred_units`. Then take any queued stripes."""
        with self._lock:
            if len(unit.rows) + sum(len(other.rows) for other in self._deferred_units) > _MAX_PASS_ROW_COUNT:
                self._queue_deferred_units()
            self._deferred_units.append(unit)
            if len(self._deferred_units) == _MAX_PASS_UNIT_COUNT:
                self._queue_deferred_units()
        self._add_queued_stripes()

    def add_deferred_units(self) -> None:
        """Return once all are added. Every call of `defer_unit` must have returned."""
        with self._lock:
            self._queue_deferred_units()
        self._finish_passes(self._deferred_passes)

    def _finish_passes(self, passes: list[Future[None]]) -> None:
        self._add_queued_stripes()
        for completion in passes:
            completion.result()

    def _queue_deferred_units(self) -> None:
        if self._deferred_units:
            self._deferred_passes.append(self._queue_pass(self._deferred_units))
            self._deferred_units = []

    def _queue_pass(self, units: Sequence[MeasuredUnit]) -> Future[None]:
        column_pass = _ColumnPass(units, self._clip_norm, len(self._stripe_starts))
        self._queued_stripes.extend((column_pass, start) for start in self._stripe_starts)
        for _ in range(min(len(self._stripe_starts), _MAX_THREAD_COUNT) - 1):
            self._executor.submit(self._add_queued_stripes)
        return column_pass.completion

    def _add_queued_stripes(self) -> None:
        """An error reaches both this thread and any that waits for the pass."""
        while True:
            with self._lock:
                if not self._queued_stripes:
                    return
                column_pass, start = self._queued_stripes.popleft()
            try:
                self._add_stripe(column_pass, start)
            except BaseException as error:
                with self._lock:
                    if not column_pass.completion.done():
                        column_pass.completion.set_exception(error)
                raise

    def _add_stripe(self, column_pass: _ColumnPass, start: int) -> None:
        units, end = column_pass.units, min(start + self._stripe_starts.step, self._size)
        row_counts = bytes(len(unit.rows) for unit in units)
        with open_rows(row for unit in units for row in unit.rows) as (rows, _), self._stripe_locks[start]:
            result = add_unit_columns(self._values, rows, row_counts, column_pass.divisors, start, end)
        if result is None:
            raise _build_read_error(units[0])
        with self._lock:
            for index, squared_norm in enumerate(memoryview(result).cast("Q")):
                column_pass.squared_norms[index] += squared_norm
            column_pass.remaining_stripe_count -= 1
            if column_pass.remaining_stripe_count:
                return
        for unit, divisor, squared_norm in zip(
            units, column_pass.divisors, column_pass.squared_norms, strict=True
        ):
            if squared_norm > GRID_BOUND**2:
                self._enforce_bound(unit, divisor, squared_norm)
        column_pass.completion.set_result(None)

    def _enforce_bound(self, unit: MeasuredUnit, divisor: float, squared_norm: int) -> None:
        """Rounding can leave a very sparse vector just outside the bound. A changed file can leave it far."""
        vector = _load_unit(unit)
        norm = compute_unit_norm(((vector.element_type, vector.data),), vector.length)
        if norm != unit.norm or squared_norm >= 2 * GRID_BOUND**2:
            raise _build_read_error(unit)
        with self._lock_all_stripes():
            enforce_clip_bound(self._values, vector.data, vector.element_type, divisor, squared_norm)

    @contextmanager
    def _lock_all_stripes(self) -> Iterator[None]:
        with ExitStack() as stack:
            for lock in self._stripe_locks.values():
                stack.enter_context(lock)
            yield


def _load_unit(unit: MeasuredUnit) -> LoadedVector:
    if len(unit.rows) == 1 and isinstance(row := unit.rows[0], LoadedVector):
        return row
    sums = map_memory(8 * unit.rows[0].length)
    for vector in load_vectors(unit.rows):
        add_vector(sums, vector.data, vector.element_type)
    return LoadedVector(unit.rows[0].length, "d", sums)


def _build_read_error(unit: MeasuredUnit) -> FileChangedError:
    paths = [row.file.path for row in unit.rows if isinstance(row, StoredVector)]
    return FileChangedError(f"{', '.join(paths[:1])} or another file changed, or failed, between two reads")
