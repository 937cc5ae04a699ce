"""Divides the cores and the memory limit between reading and summing."""

import os
from collections.abc import Sequence
from typing import NamedTuple

from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sources.prefetch import DEFAULT_CAPACITY_BYTES

_MIB = 2**20
_MAX_THREAD_COUNT = 8
_MIN_THREADED_SIZE_BYTES = 32 * _MIB
# Measured break-evens (journal/small-files.md). A segment needs 1 MiB.
_MIN_THREADED_FILE_SIZE_BYTES = {"parquet": 2**18, "arrow": 2**19, "jsonl": 2**16, "csv": 2**17}
# Measured: the interpreter with its libraries, and the buffers of one thread (journal/memory-limit.md).
BASE_SIZE_BYTES, _THREAD_SIZE_BYTES = 128 * _MIB, 72 * _MIB
_FILE_SIZE_BYTES, _SEGMENT_SIZE_BYTES = 2048, 2048  # The objects that describe one.
_MIB_PER_THREAD = 256
_DECODED_VALUE_SIZE_BYTES = 32  # Measured: a reader's buffers for each value of a wide Parquet row.
_MAX_PREFETCH_SIZE_BYTES = 256 * _MIB
_CLIENT_SIZE_BYTES = 64 * _MIB  # A store's client, with the buffers of its connections.


class MemoryBudget(NamedTuple):
    sums_bytes: int
    read_ahead_bytes: int  # For each segment that is being read.
    next_read_ahead_bytes: int  # For the current segment and the next together.
    prefetch_bytes: int = DEFAULT_CAPACITY_BYTES  # For stored bytes that are not decoded yet.


def choose_thread_count(
    files: Sequence[OutcomeFile],
    segment_count: int,
    memory_limit_mib: int,
    is_prefetching: bool = False,
    row_memory_bytes: int = 0,
) -> int:
    # Small files and segments are mostly decoded under the GIL, so threads only add contention.
    size_bytes = sum(file.size_bytes for file in files)
    file_cost_bytes = sum(_MIN_THREADED_FILE_SIZE_BYTES.get(file.format, 0) for file in files)
    if size_bytes < max(_MIN_THREADED_SIZE_BYTES, segment_count * _MIB, file_cost_bytes):
        return 1
    core_count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    mib_per_thread = min(max(_MIB_PER_THREAD, 4 * row_memory_bytes // _MIB), memory_limit_mib)
    thread_count = min(core_count, _MAX_THREAD_COUNT, memory_limit_mib // mib_per_thread)
    # If the sums have only their guaranteed share, then reading exceeds the rest.
    sums_bytes = divide_memory(memory_limit_mib, thread_count, 0, is_prefetching).sums_bytes
    return thread_count if sums_bytes > memory_limit_mib * _MIB // 4 else thread_count - 1


def estimate_row_memory(files: Sequence[OutcomeFile], wide_value_count: int) -> int:
    """Return the memory in which a thread decodes the wide cells of a row. Tensor parts need none."""
    is_decoded = any(file.format not in ("egrows", "egtable") or file.table is None for file in files)
    return wide_value_count * _DECODED_VALUE_SIZE_BYTES if is_decoded else 0


def count_thread_shares(page_memory_bytes: int) -> int:
    """A segment with large pages takes the memory of several threads, which then wait."""
    return 1 + page_memory_bytes // _THREAD_SIZE_BYTES


def estimate_overhead(
    file_count: int, metadata_sizes: Sequence[int], page_memory_bytes: int, thread_count: int
) -> int:
    """Return the memory of the listing, the segments' metadata, and pages beyond the threads' share."""
    listing_bytes = (
        file_count * _FILE_SIZE_BYTES + len(metadata_sizes) * _SEGMENT_SIZE_BYTES + sum(metadata_sizes)
    )
    return listing_bytes + max(0, page_memory_bytes - max(1, thread_count - 1) * _THREAD_SIZE_BYTES)


def divide_memory(
    memory_limit_mib: int, thread_count: int, overhead_bytes: int, is_prefetching: bool = False
) -> MemoryBudget:
    """The sums always get a quarter of the limit, so that no input needs an unbounded number of passes."""
    limit_bytes = memory_limit_mib * _MIB
    next_read_ahead_bytes = min(limit_bytes // 12, 192 * _MIB) if thread_count > 1 else 0
    reading_bytes = BASE_SIZE_BYTES + thread_count * _THREAD_SIZE_BYTES + next_read_ahead_bytes
    prefetch_bytes = min(limit_bytes // 12, _MAX_PREFETCH_SIZE_BYTES)
    reading_bytes += prefetch_bytes + _CLIENT_SIZE_BYTES if is_prefetching else 0
    sums_bytes = max(limit_bytes - reading_bytes - overhead_bytes, limit_bytes // 4)
    return MemoryBudget(sums_bytes, 16 * _MIB, next_read_ahead_bytes, prefetch_bytes)
