"""Sums, clips and adds wide vectors on threads, one unit at a time."""

import mmap
import threading
from array import array
from collections import Counter, deque
from collections.abc import Collection, Iterable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import closing, suppress
from dataclasses import dataclass, field
from itertools import groupby, islice
from queue import LifoQueue
from typing import NamedTuple, cast

from egressgate.privacy.plan import Query
from egressgate.releaser._kernel import add_clipped_file_rows, add_clipped_vector, add_totals, add_vector
from egressgate.releaser.results import RowStatus
from egressgate.releaser.sources.concurrency import check_cancellation
from egressgate.releaser.sources.local_store import open_listed_file
from egressgate.releaser.sources.store import convert_file_errors
from egressgate.releaser.sums.vectors import LoadedVector, StoredVector, load_vectors

_TASK_VALUE_COUNT = 2**24
_MAX_RUN_ROW_LENGTH = 2**21  # The buffer of a longer row would exceed the thread's share of the memory.
_HUGE_PAGE_SIZE_BYTES = 2**21


@dataclass(slots=True, eq=False)
class UnitSum:
    """One unit's rows for one query: the float64 sums of the first rows, if any, and then `vectors`."""

    query: Query
    sums: bytearray | None = None
    vectors: list[LoadedVector | StoredVector] = field(default_factory=list)
    non_finite_count: int = 0
    is_excluded: bool = False  # Its rows are only counted.

    def add_rows(self, vectors: Iterable[LoadedVector]) -> bytearray:
        self.sums = self.sums or bytearray(8 * self.query.size)
        for vector in vectors:
            self.non_finite_count += not add_vector(self.sums, vector.data, vector.element_type)
        return self.sums


class WideTotals(NamedTuple):
    payload: bytes
    skipped_counts: Counter[RowStatus]
    clipped_unit_count: int


class _PartialTotals:
    """One thread's share of a query's totals. They are integers, so units may come in any order."""

    def __init__(self, query: Query) -> None:
        self.values = _map_memory(8 * query.size)
        self._row_buffer = _map_memory(8 * query.size)
        self.non_finite_count = self.clipped_unit_count = 0

    def add_file_units(self, units: list[UnitSum]) -> list[UnitSum]:
        """Add units that have equal results of `_get_run_key`. Return those that need `add_unit` instead."""
        first, *_ = vectors = [cast(StoredVector, unit.vectors[0]) for unit in units]
        offsets = array("q", [vector.byte_range.start for vector in vectors]).tobytes()
        buffer, clip_norm = self._row_buffer[: len(first.byte_range)], units[0].query.clip_norm
        with convert_file_errors(first.file.path), open_listed_file(first.file.entry) as descriptor:
            results = add_clipped_file_rows(
                self.values, descriptor, offsets, buffer, first.element_type, clip_norm
            )
        self.clipped_unit_count += results.count(1)
        return [unit for unit, result in zip(units, results, strict=True) if result > 1]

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


class UnitClipper:
    """Only one thread calls its methods. A task that fails makes a later call raise."""

    def __init__(
        self,
        queries: Sequence[Query],
        thread_count: int,
        verified_paths: Collection[str],
        cancellation: threading.Event | None,
    ) -> None:
        self.executor = ThreadPoolExecutor(thread_count, "clipper")
        self._verified_paths, self._cancellation = verified_paths, cancellation
        self._max_task_count = thread_count
        self._tasks: deque[Future[None]] = deque()
        self._has_ended = threading.Event()
        self._totals = [{query.name: _PartialTotals(query) for query in queries} for _ in range(thread_count)]
        self._idle_totals = LifoQueue[dict[str, _PartialTotals]]()
        for totals in self._totals:
            self._idle_totals.put(totals)

    def close(self) -> None:
        self._has_ended.set()
        self.executor.shutdown(cancel_futures=True)

    def load_vectors(self, vectors: Sequence[LoadedVector | StoredVector]) -> Iterator[LoadedVector]:
        with closing(load_vectors(vectors, self._verified_paths)) as loaded_vectors:
            for vector in loaded_vectors:
                check_cancellation(self._cancellation)
                check_cancellation(self._has_ended)
                yield vector

    def sum_pending_rows(self, unit: UnitSum) -> None:
        """Move `unit.vectors` into `unit.sums`, so that they keep no batch in memory."""
        unit.add_rows(self.load_vectors(unit.vectors))
        unit.vectors.clear()

    def add_units(self, units: Iterable[UnitSum]) -> None:
        """Queue units that have all their rows."""
        task: list[UnitSum] = []
        value_count = 0
        for unit in units:
            if unit.sums or unit.vectors:
                task.append(unit)
                value_count += sum(vector.length for vector in unit.vectors if not _has_latency(vector))
            if value_count >= _TASK_VALUE_COUNT:
                self._start_task(task)
                task, value_count = [], 0
        if task:
            self._start_task(task)

    def wait_for_tasks(self, remaining_count: int = 0) -> None:
        while len(self._tasks) > remaining_count:
            for task in wait(self._tasks, return_when=FIRST_COMPLETED).done:
                self._tasks.remove(task)
                task.result()

    def take_totals(self, query: Query) -> WideTotals:
        self.wait_for_tasks()
        first, *others = parts = [totals.pop(query.name) for totals in self._totals]
        for other in others:
            add_totals(first.values, other.values)
            other.values.release()
        return WideTotals(
            bytes(first.values),
            Counter({RowStatus.NON_FINITE: sum(part.non_finite_count for part in parts)}),
            sum(part.clipped_unit_count for part in parts),
        )

    def _start_task(self, units: list[UnitSum]) -> None:
        self._tasks.append(self.executor.submit(self._run_task, units))
        self.wait_for_tasks(self._max_task_count)

    def _get_run_key(self, unit: UnitSum) -> tuple[str, ...] | None:
        """Units of one local row each are read natively, to save a wait for the GIL at each row."""
        if unit.sums or unit.is_excluded or len(unit.vectors) > 1 or unit.query.size > _MAX_RUN_ROW_LENGTH:
            return None
        [row] = unit.vectors
        if not isinstance(row, StoredVector) or row.file.prefetched or not row.file.is_local:
            return None
        return (
            (unit.query.name, row.file.path, row.element_type)
            if row.file.path in self._verified_paths
            else None
        )

    def _run_task(self, task: list[UnitSum]) -> None:
        totals, units = self._idle_totals.get(), list[UnitSum]()
        try:
            for key, group in groupby(task, self._get_run_key):
                run = list(group)
                units += run if key is None else totals[key[0]].add_file_units(run)
            vectors = self.load_vectors([vector for unit in units for vector in unit.vectors])
            for unit in units:
                totals[unit.query.name].add_unit(unit, islice(vectors, len(unit.vectors)))
                unit.vectors.clear()
        finally:
            self._idle_totals.put(totals)


def _map_memory(size_bytes: int) -> memoryview:
    """Return zeros, which take memory only once they are written."""
    is_large = size_bytes >= _HUGE_PAGE_SIZE_BYTES // 2
    memory = mmap.mmap(-1, size_bytes + is_large * (-size_bytes % _HUGE_PAGE_SIZE_BYTES), mmap.MAP_PRIVATE)
    if is_large:
        with suppress(AttributeError, OSError):  # Not every system has transparent huge pages.
            memory.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(memory)[:size_bytes]


def _has_latency(vector: LoadedVector | StoredVector) -> bool:
    """One task reads such a part in order, so that its digest needs no second download."""
    return isinstance(vector, StoredVector) and vector.file.digest is not None and not vector.file.is_local
