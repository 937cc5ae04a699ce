"""Sums, clips and adds wide vectors on threads, one unit at a time."""

import math
import threading
from collections import Counter, deque
from collections.abc import Collection, Iterable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import ExitStack, closing
from dataclasses import dataclass, field
from itertools import islice
from queue import LifoQueue
from typing import NamedTuple

from egressgate.privacy.plan import Query
from egressgate.releaser._kernel import (
    add_clipped_units,
    add_clipped_vector,
    add_totals,
    add_vector,
    compute_unit_norm,
)
from egressgate.releaser.results import RowStatus
from egressgate.releaser.sources.file_ranges import PREFETCH_SIZE_BYTES
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.stores.concurrency import check_cancellation
from egressgate.releaser.sums.column_sums import ColumnTotals, MeasuredUnit, measure_vector
from egressgate.releaser.sums.memory import PayloadBuffer, map_memory
from egressgate.releaser.sums.part_hashing import PartDigest, PartDigests
from egressgate.releaser.sums.vectors import (
    ELEMENT_SIZES,
    EncodedVector,
    LoadedVector,
    StoredVector,
    Vector,
    load_vectors,
    open_rows,
)

_TASK_VALUE_COUNT = 2**24
_MAX_GROUP_VALUE_COUNT = 2**26  # A cancellation is detected between groups.
_WORKSPACE_BYTES_PER_VALUE, _WORKSPACE_PADDING_BYTES = 8, 512
# The limits of one call of `add_clipped_units`. A byte holds a unit's row count, with one for its sums.
_MAX_OPEN_FILE_COUNT, _MAX_DECODED_BYTES_PER_VALUE, _MAX_UNIT_ROW_COUNT = 32, 16, 254
_NOT_ADDED = 2  # As in native/unit_tiles.h.


@dataclass(slots=True, eq=False)
class UnitSum:
    """One unit's rows for one query: the float64 sums of the first rows, if any, and then `vectors`."""

    query: Query
    sums: bytearray | None = None
    vectors: list[Vector] = field(default_factory=list)
    non_finite_count: int = 0
    is_excluded: bool = False  # Its rows are only counted.

    def list_rows(self) -> list[Vector]:
        sums = [LoadedVector(self.query.size, "d", memoryview(self.sums))] if self.sums else []
        return [*sums, *self.vectors]

    def add_rows(self, vectors: Iterable[LoadedVector]) -> bytearray:
        self.sums = self.sums or bytearray(8 * self.query.size)
        for vector in vectors:
            self.non_finite_count += not add_vector(self.sums, vector.data, vector.element_type)
        return self.sums


class WideTotals(NamedTuple):
    payload: bytes
    skipped_counts: Counter[RowStatus]
    clipped_unit_count: int


class _HashedPart(NamedTuple):
    path: str
    digest: PartDigest  # The current thread holds its `state_lock`.


@dataclass(slots=True)
class _UnitGroup:
    """Units of one query, within the limits of one call of `add_clipped_units`."""

    units: list[UnitSum] = field(default_factory=list)
    paths: frozenset[str] = frozenset()
    decoded_bytes_per_value: int = 0
    value_count: int = 0

    def try_add_unit(self, unit: UnitSum) -> bool:
        paths = self.paths | {row.file.path for row in unit.vectors if isinstance(row, StoredVector)}
        bytes_per_value = self.decoded_bytes_per_value + sum(
            ELEMENT_SIZES[row.element_type] for row in unit.vectors if isinstance(row, EncodedVector)
        )
        if (
            len(paths) > _MAX_OPEN_FILE_COUNT
            or bytes_per_value > _MAX_DECODED_BYTES_PER_VALUE
            or self.value_count >= _MAX_GROUP_VALUE_COUNT
            or len(unit.vectors) > _MAX_UNIT_ROW_COUNT
        ):
            return False
        self.units.append(unit)
        self.value_count += sum(row.length for row in unit.vectors)
        self.paths, self.decoded_bytes_per_value = paths, bytes_per_value
        return True


class _PartialTotals:
    """One thread's share of a query's totals. They are integers, so units may come in any order."""

    def __init__(self, query: Query) -> None:
        self.values = map_memory(8 * query.size)
        self.non_finite_count = self.clipped_unit_count = 0

    def add_group(
        self, units: list[UnitSum], workspace: memoryview, hashed_part: _HashedPart | None
    ) -> list[UnitSum]:
        """Add units without the GIL. Return those that need `add_unit` instead."""

        row_counts = bytes(bool(unit.sums) + len(unit.vectors) for unit in units)
        with open_rows([row for unit in units for row in unit.list_rows()]) as (rows, descriptors):
            arguments = self.values, rows, row_counts, workspace, units[0].query.clip_norm
            if hashed_part is not None and hashed_part.path in descriptors:
                results = add_clipped_units(
                    *arguments, descriptors[hashed_part.path], hashed_part.digest.state
                )
                hashed_part.digest.update_progress()
            else:
                results = add_clipped_units(*arguments)
        self.clipped_unit_count += results.count(1)
        for unit, result in zip(units, results, strict=True):
            if result != _NOT_ADDED:
                self.non_finite_count += unit.non_finite_count
                unit.sums, unit.vectors = None, []
        return [unit for unit, result in zip(units, results, strict=True) if result == _NOT_ADDED]

    def add_unit(self, unit: UnitSum, vectors: Iterable[LoadedVector]) -> None:
        is_clipped, clip_norm = None, unit.query.clip_norm
        if unit.sums is None and len(unit.vectors) == 1 and not unit.is_excluded:
            [row] = vectors = list(vectors)
            is_clipped = add_clipped_vector(self.values, row.data, row.element_type, clip_norm, False)
        if is_clipped is None:
            sums = unit.add_rows(vectors)
            is_clipped = not unit.is_excluded and add_clipped_vector(self.values, sums, "d", clip_norm, True)
        unit.sums = None
        self.non_finite_count += unit.non_finite_count
        self.clipped_unit_count += bool(is_clipped)


class _SharedTotals:
    """A query's only totals. A unit in local files needs no memory: one read measures it, and one adds it."""

    def __init__(self, query: Query, executor: ThreadPoolExecutor) -> None:
        self.payload = PayloadBuffer(8 * query.size)
        self.columns = ColumnTotals(self.payload.view, query.clip_norm, executor)
        self._lock = threading.Lock()  # It guards the counts.
        self.non_finite_count = self.clipped_unit_count = 0

    def add_stored_unit(self, unit: UnitSum, hashed_part: _HashedPart | None) -> bool:
        """Return False if the unit needs `add_unit` instead."""
        with open_rows(unit.vectors) as (rows, descriptors):
            if hashed_part is not None and hashed_part.path in descriptors:
                descriptor = descriptors[hashed_part.path]
                norm = compute_unit_norm(rows, unit.query.size, descriptor, hashed_part.digest.state)
                hashed_part.digest.update_progress()
            else:
                norm = compute_unit_norm(rows, unit.query.size)
        if math.isfinite(norm):
            self.columns.defer_unit(MeasuredUnit(tuple(unit.vectors), norm))
            self._count_unit(unit, norm)
        return math.isfinite(norm)

    def add_unit(self, unit: UnitSum, vectors: Iterable[LoadedVector]) -> None:
        measured = None
        if unit.sums is None and len(unit.vectors) == 1:
            [row] = vectors
            unit.non_finite_count += (measured := measure_vector(row)) is None
        else:
            sums = LoadedVector(unit.query.size, "d", memoryview(unit.add_rows(vectors)))
            # Finite rows can have infinite sums, which the kernel clips too.
            measured = MeasuredUnit((sums,), compute_unit_norm((("d", sums.data),), sums.length))
        if measured is not None and not unit.is_excluded:
            self.columns.add_units([measured])
        unit.sums = None
        self._count_unit(unit, 0 if measured is None or unit.is_excluded else measured.norm)

    def _count_unit(self, unit: UnitSum, norm: float) -> None:
        with self._lock:
            self.non_finite_count += unit.non_finite_count
            self.clipped_unit_count += not norm <= unit.query.clip_norm


class UnitClipper:
    """Only one thread calls its methods. A task that fails makes a later call raise.

    The memory holds the rows of `slot_count` threads. If that is every thread, each has its own totals and
    reads each row once. Otherwise they share the totals, and only a unit that must be loaded takes a slot.
    """

    def __init__(
        self,
        queries: Sequence[Query],
        thread_count: int,
        slot_count: int,
        verified_paths: Collection[str],
        part_digests: PartDigests,
        cancellation: threading.Event | None,
    ) -> None:
        self.executor = ThreadPoolExecutor(thread_count, "clipper")
        self._verified_paths, self._cancellation = verified_paths, cancellation
        # The task of a hashed part holds no rows. Queued early, the last ones precede the stripes of columns.
        self._part_digests, self._max_task_count = part_digests, thread_count * (2 if part_digests else 1)
        self._tasks: deque[Future[None]] = deque()
        self._pending_units, self._pending_value_count = list[UnitSum](), 0
        self._pending_part: OutcomeFile | None = None
        self._started_paths: set[str] = set()
        self._has_ended = threading.Event()
        is_shared, self._slots = slot_count < thread_count, threading.Semaphore(slot_count)
        self._shared_totals = {
            query.name: _SharedTotals(query, self.executor) for query in queries if is_shared
        }
        self._totals = [
            {query.name: _PartialTotals(query) for query in queries}
            for _ in range(0 if is_shared else thread_count)
        ]
        self._idle_totals = LifoQueue[tuple[dict[str, _PartialTotals], memoryview]]()
        max_size = max((query.size for query in queries), default=0)
        size_bytes = _WORKSPACE_BYTES_PER_VALUE * max_size + _WORKSPACE_PADDING_BYTES
        # Hashed parts are local, so a second workspace can use the memory that is reserved for prefetching.
        workspace_count = 2 if part_digests and size_bytes <= PREFETCH_SIZE_BYTES else 1
        for totals in self._totals:
            self._idle_totals.put((totals, map_memory(workspace_count * size_bytes)))

    def close(self) -> None:
        self._has_ended.set()
        self.executor.shutdown(cancel_futures=True)

    def load_vectors(self, vectors: Sequence[Vector]) -> Iterator[LoadedVector]:
        with closing(load_vectors(vectors, self._verified_paths)) as loaded_vectors:
            for vector in loaded_vectors:
                self._check_stop()
                yield vector

    def sum_pending_rows(self, unit: UnitSum) -> None:
        """Move `unit.vectors` into `unit.sums`, so that they keep no batch in memory."""
        unit.add_rows(self.load_vectors(unit.vectors))
        unit.vectors.clear()

    def add_units(self, units: Iterable[UnitSum]) -> None:
        """Queue units that have all their rows. The units of one hashed part share a task across calls."""
        for unit in units:
            if not (unit.sums or unit.vectors):
                continue
            if (part := self._find_hashed_part(unit)) and part.path not in self._started_paths:
                self._start_pending_task()
                self._started_paths.add(part.path)
                self._pending_part = part
            self._pending_units.append(unit)
            self._pending_value_count += sum(
                row.length for row in unit.vectors if not self._is_read_in_order(row)
            )
            if self._pending_value_count >= _TASK_VALUE_COUNT:
                self._start_pending_task()
        if self._pending_part is None or self._pending_value_count:
            self._start_pending_task()

    def wait_for_tasks(self) -> None:
        self._start_pending_task()
        self._wait_for_task_count(0)

    def _wait_for_task_count(self, remaining_count: int) -> None:
        while len(self._tasks) > remaining_count:
            for task in wait(self._tasks, return_when=FIRST_COMPLETED).done:
                self._tasks.remove(task)
                task.result()

    def take_totals(self, query: Query) -> WideTotals:
        self.wait_for_tasks()
        if (shared := self._shared_totals.pop(query.name, None)) is not None:
            shared.columns.add_deferred_units()
            skipped_counts = Counter({RowStatus.NON_FINITE: shared.non_finite_count})
            return WideTotals(shared.payload.take_bytes(), skipped_counts, shared.clipped_unit_count)
        first, *others = parts = [totals.pop(query.name) for totals in self._totals]
        for other in others:
            add_totals(first.values, other.values)
            other.values.release()
        return WideTotals(
            bytes(first.values),
            Counter({RowStatus.NON_FINITE: sum(part.non_finite_count for part in parts)}),
            sum(part.clipped_unit_count for part in parts),
        )

    def _check_stop(self) -> None:
        check_cancellation(self._cancellation)
        check_cancellation(self._has_ended)

    def _is_read_in_order(self, vector: Vector) -> bool:
        """One task reads such a vector's part, so that its digest needs no second read."""
        return isinstance(vector, StoredVector) and (
            vector.file.path in self._part_digests if vector.file.is_local else vector.file.digest is not None
        )

    def _find_hashed_part(self, unit: UnitSum) -> OutcomeFile | None:
        """Return the part of the unit's last row, if its task must hash it."""
        row = unit.vectors[-1] if unit.vectors else None
        return row.file if isinstance(row, StoredVector) and row.file.path in self._part_digests else None

    def _start_pending_task(self) -> None:
        if self._pending_units:
            self._tasks.append(self.executor.submit(self._run_task, self._pending_units, self._pending_part))
            self._pending_units, self._pending_value_count = [], 0
            self._wait_for_task_count(self._max_task_count)

    def _can_read_natively(self, vector: Vector) -> bool:
        return not isinstance(vector, StoredVector) or (
            vector.file.is_local
            and not vector.file.prefetched
            and not vector.needs_checksum(self._verified_paths)
        )

    def _group_units(self, task: list[UnitSum]) -> tuple[list[list[UnitSum]], list[UnitSum]]:
        """Return the arguments for `add_group`, and the other units."""
        groups, other_units = list[list[UnitSum]](), list[UnitSum]()
        open_groups: dict[str, _UnitGroup] = {}
        for unit in task:
            is_native = not unit.is_excluded and all(map(self._can_read_natively, unit.vectors))
            if (
                is_native
                and unit.query.name in open_groups
                and open_groups[unit.query.name].try_add_unit(unit)
            ):
                continue
            if is_native and (group := _UnitGroup()).try_add_unit(unit):
                open_groups[unit.query.name] = group
                groups.append(group.units)
            else:
                other_units.append(unit)
        return groups, other_units

    def _run_task(self, task: list[UnitSum], part: OutcomeFile | None) -> None:
        with ExitStack() as stack:
            hashed_part = None
            # If another task is hashing `part`, the bytes that remain are hashed after the last task.
            if part is not None and (digest := self._part_digests[part.path]).state_lock.acquire(
                blocking=False
            ):
                stack.callback(digest.state_lock.release)
                hashed_part = _HashedPart(part.path, digest)
            if self._shared_totals:
                self._add_to_shared_totals(task, hashed_part)
                return
            totals, workspace = state = self._idle_totals.get()
            stack.callback(self._idle_totals.put, state)
            self._clip_units(task, totals, workspace, hashed_part)

    def _add_to_shared_totals(self, task: list[UnitSum], hashed_part: _HashedPart | None) -> None:
        def try_add_stored_unit(unit: UnitSum) -> bool:
            self._check_stop()
            return (
                not (unit.is_excluded or unit.sums)
                and all(
                    isinstance(row, StoredVector) and self._can_read_natively(row) for row in unit.vectors
                )
                and _UnitGroup().try_add_unit(unit)
                and self._shared_totals[unit.query.name].add_stored_unit(unit, hashed_part)
            )

        if units := [unit for unit in task if not try_add_stored_unit(unit)]:
            with self._slots:
                vectors = self.load_vectors([vector for unit in units for vector in unit.vectors])
                for unit in units:
                    self._shared_totals[unit.query.name].add_unit(unit, islice(vectors, len(unit.vectors)))
                    unit.vectors.clear()
                del vectors  # Its buffer belongs to the slot.

    def _clip_units(
        self,
        task: list[UnitSum],
        totals: dict[str, _PartialTotals],
        workspace: memoryview,
        hashed_part: _HashedPart | None,
    ) -> None:
        groups, units = self._group_units(task)
        for group in groups:
            self._check_stop()
            units += totals[group[0].query.name].add_group(group, workspace, hashed_part)
        vectors = self.load_vectors([vector for unit in units for vector in unit.vectors])
        for unit in units:
            totals[unit.query.name].add_unit(unit, islice(vectors, len(unit.vectors)))
            unit.vectors.clear()
