"""Reads a day as often as the memory limit requires, to skip its repeated rows and to sum the others."""

from collections import deque
from collections.abc import Callable, Generator
from contextlib import closing
from typing import NamedTuple

import pyarrow as pa

from egressgate.releaser._kernel import DuplicateFilter
from egressgate.releaser.results import QueryDiagnostics, RowStatus
from egressgate.releaser.sums.accumulator import Accumulator, explain_memory_error
from egressgate.releaser.sums.batches import EncodedBatch
from egressgate.releaser.sums.layout import Layout

# Each call yields the same rows in the same order.
ReadBatches = Callable[[], Generator[EncodedBatch, None, None]]

# Parts of the limit under `row_id_column`. The rest is for evictions and for that column's buffers. The first
# is below the last, so that one unit cannot add two passes (journal/repeated-rows.md).
_SHARED_PASS_SUMS_RATIO, _SHARED_PASS_RATIO, _SEPARATE_PASS_RATIO = 0.72, 0.92, 0.75


class Sums(NamedTuple):
    results: dict[str, tuple[bytes, QueryDiagnostics]]
    ambiguous_unit_count: int
    duplicate_row_count: int = 0
    conflicting_row_count: int = 0  # Distinct rows, minus distinct pairs of a unit and a row ID.


def sum_rows(read_batches: ReadBatches, layout: Layout, shard_count: int, memory_limit_bytes: int) -> Sums:
    """The result depends on neither `shard_count` nor `memory_limit_bytes`."""
    if layout.row_id_column is None:
        return _sum_all_rows(read_batches, layout, shard_count, memory_limit_bytes)
    duplicates = DuplicateFilter(int(memory_limit_bytes * _SEPARATE_PASS_RATIO))
    with explain_memory_error():
        sums = _sum_distinct_rows(read_batches, duplicates, layout, shard_count, memory_limit_bytes)
    return Sums(sums.results, sums.ambiguous_unit_count, *duplicates.get_counts())


def _sum_distinct_rows(
    read_batches: ReadBatches,
    duplicates: DuplicateFilter,
    layout: Layout,
    shard_count: int,
    memory_limit_bytes: int,
) -> Sums:
    def read_distinct_rows() -> Generator[EncodedBatch, None, None]:
        with closing(read_batches()) as batches:
            for batch in batches:
                statuses = batch.units.get_statuses()
                yield batch.replace_statuses(
                    duplicates.mark_duplicates(batch.row_keys, statuses, RowStatus.NULL_VALUE)
                )
        duplicates.finish_pass()

    def can_share_pass(sums_bytes: int) -> bool:
        return (
            sums_bytes <= memory_limit_bytes * _SHARED_PASS_SUMS_RATIO
            and sums_bytes + duplicates.get_size_bytes() <= memory_limit_bytes * _SHARED_PASS_RATIO
            and not duplicates.has_deferred_keys()
        )

    # While the keys and the sums fit together, the pass that finds the repeated rows also sums.
    with closing(read_distinct_rows()) as batches:
        with closing(Accumulator(layout, shard_count, memory_limit_bytes)) as accumulator:
            for batch in batches:
                if not can_share_pass(accumulator.get_size_bytes()):
                    break
                accumulator.add_batch(batch)
            else:
                return _finish_passes(read_distinct_rows, accumulator)
        # Otherwise the keys take the sums' memory, and summing starts again once every repeated row is known.
        del accumulator
        deque(batches, maxlen=0)
    while not duplicates.is_complete():
        pa.default_memory_pool().release_unused()
        deque(read_distinct_rows(), maxlen=0)
    pa.default_memory_pool().release_unused()
    return _sum_all_rows(
        read_distinct_rows, layout, shard_count, int(memory_limit_bytes * _SEPARATE_PASS_RATIO)
    )


def _sum_all_rows(
    read_batches: ReadBatches, layout: Layout, shard_count: int, memory_limit_bytes: int
) -> Sums:
    with closing(Accumulator(layout, shard_count, memory_limit_bytes)) as accumulator:
        _add_batches(read_batches, accumulator)
        return _finish_passes(read_batches, accumulator)


def _finish_passes(read_batches: ReadBatches, accumulator: Accumulator) -> Sums:
    while accumulator.finish_pass():
        pa.default_memory_pool().release_unused()  # The next pass has new threads, with new buffers.
        _add_batches(read_batches, accumulator)
    return Sums(accumulator.get_results(), accumulator.ambiguous_unit_count)


def _add_batches(read_batches: ReadBatches, accumulator: Accumulator) -> None:
    with closing(read_batches()) as batches:
        for batch in batches:
            accumulator.add_batch(batch)
