"""The Python side of the native kernel, which sums rows per unit, clips each unit and adds the units."""

import functools
from array import array
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from itertools import accumulate, pairwise
from typing import NamedTuple

from egressgate.errors import InputError
from egressgate.privacy._payload import add_payloads
from egressgate.privacy.accounting import MAX_UNIT_COUNT
from egressgate.releaser._kernel import Kernel
from egressgate.releaser.results import QueryDiagnostics, RowStatus
from egressgate.releaser.sums.batches import EncodedBatch
from egressgate.releaser.sums.layout import Layout

_CAUSE_NAMES = [status.name.lower() for status in RowStatus if status != RowStatus.USED]
_COUNTER_COUNT = len(RowStatus) + 2
_MAX_QUEUED_BATCH_COUNT = 4
_HASH_POSITION_COUNT = 2**32  # As Partition in native/kernel.h.
_TARGET_FILL_RATIO = 0.95


class _Shard(NamedTuple):
    """The hash positions from `start` to `end` are not summed yet. `kernel` has the first of them."""

    kernel: Kernel
    start: int
    end: int


class Accumulator:
    """Sums the same batches in as many passes as `memory_limit_bytes` needs.

    Each unit belongs to one shard and one pass, which adds its rows in order, so neither `shard_count` nor
    the limit can change any total. No pass is abandoned: a kernel that reaches its limit leaves a quarter of
    its units to later passes. So every pass but the last is nearly full, and one unit can add only one
    (journal/memory-limit.md).
    """

    def __init__(self, layout: Layout, shard_count: int, memory_limit_bytes: int) -> None:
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
        self._create_kernel = functools.partial(Kernel, code_counts, len(layout.value_columns), groups)
        self._shard_limit_bytes = memory_limit_bytes // shard_count
        bounds = [_HASH_POSITION_COUNT * index // shard_count for index in range(shard_count + 1)]
        self._shards = [self._start_shard(start, end, end) for start, end in pairwise(bounds)]
        self._values = b""
        self._shard_sizes = [0] * shard_count
        self.ambiguous_unit_count = 0
        # A single shard runs on the caller's thread. Otherwise each has one thread, which keeps the order.
        self._executors = [ThreadPoolExecutor(1, "shard") for _ in range(shard_count) if shard_count > 1]
        self._additions: deque[Future[None]] = deque()

    def close(self) -> None:
        for executor in self._executors:
            executor.shutdown(cancel_futures=True)

    def add_batch(self, batch: EncodedBatch) -> None:
        """Add `batch`, or queue it. A queued batch that fails makes a later call raise."""

        def add_to_shard(index: int) -> None:
            kernel = self._shards[index].kernel
            kernel.add_batch(*batch.units, batch.labels, batch.numbers)
            self._shard_sizes[index] = kernel.get_usage()[1]

        with explain_memory_error():
            if not self._executors:
                add_to_shard(0)
                return
            for index, executor in enumerate(self._executors[: len(self._shards)]):
                self._additions.append(executor.submit(add_to_shard, index))
            while len(self._additions) > _MAX_QUEUED_BATCH_COUNT * len(self._shards):
                self._additions.popleft().result()

    def get_size_bytes(self) -> int:
        """In the first pass, return the size of the sums without the queued batches."""
        return sum(self._shard_sizes)

    def finish_pass(self) -> bool:
        """Clip and add the units of this pass. Return whether the batches must be added again."""
        with explain_memory_error():
            values = memoryview(bytearray(self._sum_shards())).cast("q")
        if self._values:
            for end in accumulate(query.size + _COUNTER_COUNT for query in self._queries):
                start = end - _COUNTER_COUNT  # The first pass counted every row.
                values[start : start + len(RowStatus)] = array("q", [0] * len(RowStatus))
        self._values = add_payloads(self._values, values.tobytes()) if self._values else values.tobytes()
        self.ambiguous_unit_count += sum(shard.kernel.count_ambiguous_units() for shard in self._shards)
        self._shards = list(filter(None, map(self._continue_shard, self._shards)))
        return bool(self._shards)

    def get_results(self) -> dict[str, tuple[bytes, QueryDiagnostics]]:
        """After the last pass, return each query's totals in payload format, with its diagnostics."""
        values, results, start = memoryview(self._values).cast("q"), {}, 0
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

    def _start_shard(self, start: int, pass_end: int, end: int) -> _Shard:
        return _Shard(self._create_kernel((start, pass_end), self._shard_limit_bytes), start, end)

    def _continue_shard(self, shard: _Shard) -> _Shard | None:
        """Hashes are uniform, so the size of the finished range predicts how wide a range fits."""
        start, size_bytes = shard.kernel.get_usage()
        if start == shard.end:
            return None
        width = int((start - shard.start) * _TARGET_FILL_RATIO * self._shard_limit_bytes / size_bytes)
        return self._start_shard(start, min(start + max(1, width), shard.end), shard.end)

    def _sum_shards(self) -> bytes:
        if not self._executors:
            return self._shards[0].kernel.clip_and_sum()
        shards = zip(self._executors, self._shards, strict=False)
        futures = [executor.submit(shard.kernel.clip_and_sum) for executor, shard in shards]
        while self._additions:
            self._additions.popleft().result()
        return functools.reduce(add_payloads, (future.result() for future in futures))


@contextmanager
def explain_memory_error() -> Iterator[None]:
    try:
        yield
    except MemoryError:
        raise InputError(
            "not enough memory for the units' sums; lower memory_limit_mib in releaser.toml"
        ) from None
