"""Sums a table with wide vectors, whose sums for all units would not fit in memory (journal/wide-vectors.md).

The first pass reads only the units and counts their rows. The second clips each unit at its last row.
The kernel takes the same batches for the narrow queries, and counts the rows and units of the wide ones.
"""

import threading
from collections import Counter
from collections.abc import Collection, Generator, Iterable
from contextlib import closing
from dataclasses import replace
from itertools import count
from typing import NamedTuple

from egressgate.privacy.plan import Query
from egressgate.releaser._kernel import DuplicateFilter, hash_vector
from egressgate.releaser.readers.cell_reader import CellReader
from egressgate.releaser.results import QueryDiagnostics, RowStatus
from egressgate.releaser.sources.file_ranges import PREFETCH_SIZE_BYTES
from egressgate.releaser.sums.accumulator import explain_memory_error
from egressgate.releaser.sums.batches import EncodedBatch
from egressgate.releaser.sums.layout import CompiledQuery, Layout
from egressgate.releaser.sums.part_hashing import PartDigests
from egressgate.releaser.sums.passes import ReadBatches, Sums, sum_rows
from egressgate.releaser.sums.unit_sums import UnitClipper, WideTotals
from egressgate.releaser.wide_accumulator import WideAccumulator

_KEY_SIZE_BYTES = 16  # A row has an identity key and a content key; see native/row_keys.h.
_NARROW_SUMS_RATIO = 0.125
_MAX_MEAN_BATCHES_PER_UNIT = 1.25  # Of a table that is not scattered.


class UnitIndex(NamedTuple):
    row_counts: dict[int, int]  # By the hash of a unit's key.
    identity_counts: Counter[int]  # Under `row_id_column`, by the hash of a unit and a row ID.
    is_scattered: bool  # Many units have rows in several batches.


class WideTable(NamedTuple):
    unit_index: UnitIndex
    read_batches: ReadBatches
    cell_reader: CellReader
    verified_paths: Collection[str]  # Of the files that a digest covers.
    part_digests: PartDigests
    cancellation: threading.Event | None


def index_units(batches: Iterable[EncodedBatch]) -> UnitIndex:
    row_counts, identity_counts = Counter[int](), Counter[int]()
    unit_batch_count = 0
    for batch in batches:
        row_counts.update(key_hashes := memoryview(batch.units.key_hashes).cast("q"))
        unit_batch_count += len(set(key_hashes))
        identity_counts.update(_view_identity_hashes(batch))
    return UnitIndex(
        row_counts, identity_counts, unit_batch_count > _MAX_MEAN_BATCHES_PER_UNIT * len(row_counts)
    )


def sum_wide_rows(table: WideTable, layout: Layout, thread_count: int, memory_limit_bytes: int) -> Sums:
    """Like `passes.sum_rows`, with the same results."""

    def read_narrow_batches() -> Generator[EncodedBatch, None, None]:
        is_first_pass = next(pass_indexes) == 0
        with closing(table.read_batches()) as batches:
            for read_batch in batches:
                batch = read_batch
                if layout.row_id_column is not None:  # Later passes repeat the marks of the first.
                    keys = (
                        _extend_row_keys(batch, layout, table.unit_index, clipper)
                        if is_first_pass
                        else batch.row_keys
                    )
                    statuses = batch.units.get_statuses()
                    batch = batch.replace_statuses(
                        duplicates.mark_duplicates(keys, statuses, RowStatus.NULL_VALUE)
                    )
                if is_first_pass:
                    accumulator.add_batch(batch)
                yield batch._replace(vectors={})
        duplicates.finish_pass()

    queries = [each.query for group in layout.groups for each in group.queries if layout.is_wide(each)]
    narrow_limit_bytes = max(1, int(memory_limit_bytes * _NARROW_SUMS_RATIO))
    slot_count, open_sums_limit_bytes = _divide_memory(
        queries, thread_count, memory_limit_bytes - narrow_limit_bytes
    )
    pass_indexes, duplicates = count(), DuplicateFilter(2**62)  # A row's keys are tiny beside its vector.
    clipper = UnitClipper(
        queries, thread_count, slot_count, table.verified_paths, table.part_digests, table.cancellation
    )
    with explain_memory_error(), closing(clipper):
        accumulator = WideAccumulator(
            layout, table.unit_index.row_counts, table.cell_reader, clipper, open_sums_limit_bytes
        )
        sums = sum_rows(read_narrow_batches, replace_wide_queries(layout), 1, narrow_limit_bytes)
        for name, totals in accumulator.finish_totals().items():
            sums.results[name] = totals.payload, _merge_diagnostics(sums.results[name][1], totals)
    return Sums(sums.results, sums.ambiguous_unit_count, *duplicates.get_counts())


def _divide_memory(queries: list[Query], max_thread_count: int, limit_bytes: int) -> tuple[int, int]:
    """Return the `slot_count` of UnitClipper, and the bytes that remain. A slot has a row and its sums."""
    sizes = [query.size for query in queries]
    totals_size_bytes, slot_size_bytes = 8 * sum(sizes), 16 * max(sizes, default=0) + PREFETCH_SIZE_BYTES
    free_bytes = limit_bytes - max_thread_count * (totals_size_bytes + slot_size_bytes)
    if free_bytes >= 0 or max_thread_count == 1:
        return max_thread_count, free_bytes
    slot_count = max(1, min(max_thread_count - 1, (limit_bytes - totals_size_bytes) // slot_size_bytes))
    return slot_count, limit_bytes - totals_size_bytes - slot_count * slot_size_bytes


def replace_wide_queries(layout: Layout) -> Layout:
    """Return the kernel's layout, with a count in place of each wide query."""

    def replace_query(compiled_query: CompiledQuery) -> CompiledQuery:
        if not layout.is_wide(compiled_query):
            return compiled_query
        return CompiledQuery(Query(name=compiled_query.query.name, kind="count", clip_norm=1), 0, ())

    groups = tuple(
        replace(group, queries=tuple(map(replace_query, group.queries))) for group in layout.groups
    )
    return replace(layout, groups=groups, row_id_column=None)


def _merge_diagnostics(counts: QueryDiagnostics, totals: WideTotals) -> QueryDiagnostics:
    return QueryDiagnostics(
        counts.used_row_count - totals.skipped_counts.total(),
        {status.name.lower(): count for status, count in sorted(totals.skipped_counts.items()) if count},
        counts.unit_count,
        totals.clipped_unit_count,
    )


def _view_identity_hashes(batch: EncodedBatch) -> memoryview:
    return memoryview(batch.row_keys).cast("q")[:: 2 * _KEY_SIZE_BYTES // 8]


def _extend_row_keys(batch: EncodedBatch, layout: Layout, index: UnitIndex, clipper: UnitClipper) -> bytes:
    """Add the wide cells to the content keys. A row with a unique identity repeats no other row."""

    def extend_key(row: int) -> None:
        span = slice((2 * row + 1) * _KEY_SIZE_BYTES, (2 * row + 2) * _KEY_SIZE_BYTES)
        key = batch.row_keys[span]
        for column_index, cells in batch.vectors.items():
            cell, digest = cells[row], b""
            if (
                not isinstance(cell, RowStatus)
                and cell.length <= layout.value_columns[column_index].max_length
            ):
                [vector] = clipper.load_vectors([cell])
                digest = hash_vector(key, vector.data, vector.element_type)
            key = digest or hash_vector(key, b"", "d")  # As in native/row_keys.c, unusable cells are equal.
        keys[span] = key[:8] + bytes([key[8] | 1]) + key[9:]

    keys = bytearray(batch.row_keys)
    identities = enumerate(_view_identity_hashes(batch))
    rows = [row for row, identity in identities if identity and index.identity_counts[identity] != 1]
    list(clipper.executor.map(extend_key, rows))
    return bytes(keys)
