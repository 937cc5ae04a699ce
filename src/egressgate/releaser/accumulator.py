"""The Python side of the native kernel, which sums rows per unit, clips each unit and adds the units."""

import functools
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager

from egressgate.errors import InputError
from egressgate.privacy._payload import add_payloads
from egressgate.privacy.accounting import MAX_UNIT_COUNT
from egressgate.releaser._kernel import Kernel
from egressgate.releaser.batches import EncodedBatch
from egressgate.releaser.layout import Layout
from egressgate.releaser.results import QueryDiagnostics, RowStatus

_CAUSE_NAMES = [status.name.lower() for status in RowStatus if status != RowStatus.USED]
_COUNTER_COUNT = len(RowStatus) + 2
_MAX_QUEUED_BATCH_COUNT = 4


class Accumulator:
    """Memory grows with the number of units in each filter group, not with the number of rows.

    Each unit belongs to one shard, which adds its rows in order, so `shard_count` cannot change any total.
    """

    def __init__(self, layout: Layout, shard_count: int) -> None:
        self._queries = [compiled.query for group in layout.groups for compiled in group.queries]
        groups = tuple(
            (
                group.conditions,
                tuple(
                    (query.kind, column_index, query.size, query.clip_norm, category_codes)
                    for query, column_index, category_codes in group.queries
                ),
            )
            for group in layout.groups
        )
        code_counts = tuple(column.code_count for column in layout.label_columns)
        self._kernels = [
            Kernel(code_counts, len(layout.value_columns), groups, shard_index, shard_count)
            for shard_index in range(shard_count)
        ]
        # A single shard runs on the caller's thread. Otherwise each has one thread, which keeps the order.
        self._executors = [ThreadPoolExecutor(1, "shard") for _ in range(shard_count) if shard_count > 1]
        self._additions: deque[Future[None]] = deque()

    def close(self) -> None:
        for executor in self._executors:
            executor.shutdown(cancel_futures=True)

    def add_batch(self, batch: EncodedBatch) -> None:
        """Add `batch`, or queue it. A queued batch that fails makes a later call raise."""
        arguments = (*batch.units, batch.labels, batch.numbers)
        with _explain_memory_error():
            if not self._executors:
                self._kernels[0].add_batch(*arguments)
                return
            for executor, kernel in zip(self._executors, self._kernels, strict=True):
                self._additions.append(executor.submit(kernel.add_batch, *arguments))
            while len(self._additions) > _MAX_QUEUED_BATCH_COUNT * len(self._kernels):
                self._additions.popleft().result()

    def clip_and_sum(self) -> dict[str, tuple[bytes, QueryDiagnostics]]:
        """Return each query's totals in payload format, with its diagnostics."""
        with _explain_memory_error():
            values = memoryview(self._sum_shards()).cast("q")
        results, start = {}, 0
        for query in self._queries:
            end = start + query.size
            used_count, *skipped_counts, unit_count, clipped_count = values[end : end + _COUNTER_COUNT]
            if unit_count > MAX_UNIT_COUNT:
                raise InputError(f"query {query.name!r} has more than {MAX_UNIT_COUNT} privacy units")
            skipped_rows = {
                cause: count for cause, count in zip(_CAUSE_NAMES, skipped_counts, strict=True) if count
            }
            diagnostics = QueryDiagnostics(used_count, skipped_rows, unit_count, clipped_count)
            results[query.name] = (values[start:end].tobytes(), diagnostics)
            start = end + _COUNTER_COUNT
        return results

    def count_ambiguous_units(self) -> int:
        """Call this after `clip_and_sum`, which waits for the queued batches."""
        return sum(kernel.count_ambiguous_units() for kernel in self._kernels)

    def _sum_shards(self) -> bytes:
        if not self._executors:
            return self._kernels[0].clip_and_sum()
        shards = zip(self._executors, self._kernels, strict=True)
        futures = [executor.submit(kernel.clip_and_sum) for executor, kernel in shards]
        for addition in self._additions:
            addition.result()
        return functools.reduce(add_payloads, (future.result() for future in futures))


@contextmanager
def _explain_memory_error() -> Iterator[None]:
    try:
        yield
    except MemoryError:
        raise InputError(
            "not enough memory for every unit's sums; release fewer queries at a time with --query"
        ) from None
