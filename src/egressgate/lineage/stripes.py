"""One pass over the releases of a wide update, a range of columns at a time.

Every sum across columns has one term for each segment, so a stripe is any number of whole segments, and no
result depends on the stripes, the batches of sites or the processes. `_payload_sums.c` has the arithmetic.
"""

from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from egressgate.lineage._payload_sums import SEGMENT_VALUE_COUNT, add_groups, compute_center
from egressgate.lineage.estimator import sum_rows
from egressgate.lineage.release_table import Definition
from egressgate.lineage.spool import Floats, Integers
from egressgate.privacy.encodings import BLOCK_VALUE_COUNT

# Of one process. Adjacent stripes read the chunk at their boundary twice, so narrow ones waste transfers.
MAX_STRIPE_BYTES = 256 * 2**20
MAX_STRIPE_SEGMENT_COUNT = 32
MAX_BATCH_BYTES = 32 * 2**20  # Of the rows that the center does not need, unless one group has more.


@dataclass(frozen=True, slots=True)
class Scan:
    """What a pass computes. A group is a run of releases, whose vectors are summed: usually a site's."""

    starts: NDArray[np.intp]  # The first release of each group.
    counts: Floats
    factors: Floats  # Of each group in the total.
    center_groups: NDArray[np.intp]  # The center is the median of their means, or zero without any.
    center_factor: float = 0.0


class ScanResult(NamedTuple):
    total: Floats
    release_norms: Floats
    group_norms: Floats
    residual_norms: Floats  # Of each group's vector, less its count times the center.
    center_norm: float


RunScan = Callable[[Definition, Scan], Awaitable[ScanResult]]


class ScanOutput:
    """The arrays that a pass fills, in one buffer of zeros, which processes can share."""

    def __init__(self, buffer: Floats, value_count: int, release_count: int, group_count: int) -> None:
        segment_count = count_segments(value_count)
        self._value_count = value_count
        self._boundaries = np.cumsum([release_count, group_count, group_count])
        self.total, squares = np.split(buffer, [segment_count * SEGMENT_VALUE_COUNT])
        # For each segment: a sum of squares for each release, each group, each residual and the center.
        self.squares = squares.reshape(segment_count, -1)

    @staticmethod
    def count_values(value_count: int, release_count: int, group_count: int) -> int:
        return count_segments(value_count) * (SEGMENT_VALUE_COUNT + release_count + 2 * group_count + 1)

    def build_result(self) -> ScanResult:
        releases, groups, residuals, center = np.split(np.sqrt(sum_rows(self.squares)), self._boundaries)
        return ScanResult(self.total[: self._value_count], releases, groups, residuals, float(center[0]))


class PayloadRange(NamedTuple):
    release_index: int
    start_bytes: int  # In the payload.
    target: memoryview


class ScanStep(NamedTuple):
    """The caller fills `ranges`, and then calls `compute`. It may fill the next step's during that call."""

    ranges: list[PayloadRange]
    compute: Callable[[], None]


def count_segments(value_count: int) -> int:
    return -(-value_count // SEGMENT_VALUE_COUNT)


def iterate_steps(
    scan: Scan, integer_sizes_bytes: Integers, value_count: int, segments: range, output: ScanOutput
) -> Iterator[ScanStep]:
    """Yield the steps that compute `segments` of `output`."""
    boundaries = np.append(scan.starts, len(integer_sizes_bytes)).astype(np.int64)
    lengths, center_groups = np.diff(boundaries), scan.center_groups.astype(np.int64)
    is_center = np.repeat(np.isin(np.arange(len(lengths)), center_groups), lengths)
    center_rows = np.flatnonzero(is_center)
    segment_sizes_bytes = _compute_sizes_bytes(integer_sizes_bytes, SEGMENT_VALUE_COUNT)
    center_bytes = int(segment_sizes_bytes[is_center].sum())
    other_sizes_bytes = np.add.reduceat(segment_sizes_bytes * ~is_center, scan.starts)
    max_length = MAX_STRIPE_BYTES // (center_bytes + int(other_sizes_bytes.max()))
    stripe_count = -(-len(segments) // min(max(max_length, 1), MAX_STRIPE_SEGMENT_COUNT))
    length = -(-len(segments) // stripe_count)
    batches = _list_batches(other_sizes_bytes * length)
    batch_bytes = max(int(other_sizes_bytes[batch.start : batch.stop].sum()) for batch in batches)
    memory = np.empty(length * (center_bytes + 2 * batch_bytes), np.uint8).data
    center = np.zeros(length * SEGMENT_VALUE_COUNT)
    # As for `add_payloads`: no descriptor, an offset in `memory`, and the size of an integer.
    locations = np.column_stack([np.full((len(is_center), 2), -1), integer_sizes_bytes])

    def allocate_rows(rows: NDArray[np.intp], offset: int, start: int, width: int) -> list[PayloadRange]:
        starts_bytes, sizes_bytes = (
            _compute_sizes_bytes(integer_sizes_bytes[rows], count) for count in (start, width)
        )
        locations[rows, 1] = offsets = offset + np.cumsum(sizes_bytes) - sizes_bytes
        return [
            PayloadRange(row, start_bytes, memory[offset : offset + size_bytes])
            for row, start_bytes, offset, size_bytes in np.column_stack(
                [rows, starts_bytes, offsets, sizes_bytes]
            ).tolist()
        ]

    for first_segment in segments[::length]:
        end_segment = min(first_segment + length, segments.stop)
        start, end = first_segment * SEGMENT_VALUE_COUNT, end_segment * SEGMENT_VALUE_COUNT
        width, squares = min(end, value_count) - start, output.squares[first_segment:end_segment]
        total = output.total[start:end]
        stripe = (memory, locations, boundaries, scan.counts, width, center, squares)
        if len(center_groups):
            ranges = allocate_rows(center_rows, 0, start, width)
            yield ScanStep(ranges, partial(compute_center, *stripe, center_groups))
        for index, batch in enumerate(batches):
            rows = np.arange(boundaries[batch.start], boundaries[batch.stop])
            offset = length * (center_bytes + index % 2 * batch_bytes)
            ranges = allocate_rows(rows[~is_center[rows]], offset, start, width)
            yield ScanStep(ranges, partial(add_groups, *stripe, batch.start, batch.stop, scan.factors, total))
        # This step also keeps the next stripe's ranges from overwriting those of the last batch.
        yield ScanStep([], partial(_add_center, total[:width], center[:width], scan.center_factor))


def _add_center(total: Floats, center: Floats, factor: float) -> None:
    if factor:
        total += center * factor


def _compute_sizes_bytes(integer_sizes_bytes: Integers, value_count: int) -> Integers:
    """Return the size of the first `value_count` values of each payload. int64 has no exponent bytes."""
    exponent_bytes = (integer_sizes_bytes < 8) * -(-value_count // BLOCK_VALUE_COUNT)
    return integer_sizes_bytes * value_count + exponent_bytes


def _list_batches(group_sizes_bytes: Integers) -> list[range]:
    batches, start, total_bytes = [], 0, 0
    for index, size_bytes in enumerate(group_sizes_bytes.tolist()):
        if total_bytes and total_bytes + size_bytes > MAX_BATCH_BYTES:
            batches.append(range(start, index))
            start, total_bytes = index, 0
        total_bytes += size_bytes
    return [*batches, range(start, len(group_sizes_bytes))]
