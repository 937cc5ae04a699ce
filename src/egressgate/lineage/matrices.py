"""Matrices that are read a tile at a time, so that memory depends on neither their height nor their width.

Threads share a wide matrix. They divide its rows or its columns, and never a sum, so they change no result.
"""

import os
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any, Protocol, TypeVar

import numpy as np
from numpy.typing import NDArray

from egressgate.lineage._payload_sums import add_payloads, sum_squares
from egressgate.lineage.spool import Floats, Integers, Spool
from egressgate.privacy.encodings import BLOCK_VALUE_COUNT

Item = TypeVar("Item")
Result = TypeVar("Result")
RowIndex = slice | NDArray[np.intp]

TILE_VALUE_COUNT = 2**16  # 512 KiB. A matrix with longer rows is wide.
WIDE_TILE_ROW_COUNT = 4  # Longer NumPy calls contend less for the interpreter lock.
MAX_THREAD_COUNT = 8


class Matrix(Protocol):
    """A two-dimensional array or a class like those below. Columns start at a multiple of 256."""

    @property
    def shape(self) -> tuple[int, ...]: ...

    def __getitem__(self, key: tuple[RowIndex, slice], /) -> Floats: ...


class PayloadMatrix:
    """Each row is a spooled payload in its own encoding. The elements are in units of the clip norm."""

    def __init__(
        self, spool: Spool, addresses: Integers, column_count: int, integer_sizes_bytes: NDArray[np.uint8]
    ) -> None:
        self.shape = (len(addresses), column_count)
        self._is_spooled = bool((addresses >= 0).all())  # Otherwise it has only a shape.
        self._memory, descriptors, offsets = spool.locate_records(np.maximum(addresses, 0))
        self._spool_locations = np.column_stack([descriptors, offsets, integer_sizes_bytes])

    @property
    def _locations(self) -> Integers:
        if not self._is_spooled:
            raise ValueError("a payload file of this matrix is not in the spool")
        return self._spool_locations

    def __getitem__(self, key: tuple[RowIndex, slice], /) -> Floats:
        return self.sum_groups(key[0], np.arange(len(self._locations[key[0]])), key[1])

    def sum_groups(self, rows: RowIndex, groups: Integers, columns: slice) -> Floats:
        """Add each of `rows` to the row of the result that `groups`, which is sorted, gives for it."""
        start, end, _ = columns.indices(self.shape[1])
        sums, unused = np.zeros((groups[-1] + 1, end - start)), np.empty(0)
        add_payloads(self._memory, self._locations[rows], start, end, groups, sums, unused, unused)
        return sums

    def sum_rows(self, divisors: Floats) -> tuple[Floats, Floats]:
        """Return the sum of the rows, and the sum of each row divided by its item of `divisors`."""
        (sums, quotient_sums), groups = np.zeros((2, self.shape[1])), np.zeros(self.shape[0], np.int64)

        def add_columns(columns: slice) -> None:
            start, end, _ = columns.indices(self.shape[1])
            outputs = (sums[columns], divisors, quotient_sums[columns])
            add_payloads(self._memory, self._locations, start, end, groups, *outputs)

        map_parts(self, add_columns, list_column_ranges(self))
        return sums, quotient_sums

    def compute_norms(self) -> Floats:
        """Return the L2 norm of each row."""
        sums, step = np.empty(self.shape[0]), -(-self.shape[0] // MAX_THREAD_COUNT)
        map_parts(
            self,
            lambda rows: sum_squares(self._memory, self._locations[rows], self.shape[1], sums[rows]),
            [slice(start, start + step) for start in range(0, len(sums), step)],
        )
        return np.sqrt(sums)


@dataclass(frozen=True, slots=True)
class GroupSums:
    """A matrix whose row i is the sum of the rows of `source` from `starts[i]` up to `ends[i]`."""

    source: PayloadMatrix
    starts: NDArray[np.intp]
    ends: NDArray[np.intp]

    @property
    def shape(self) -> tuple[int, int]:
        return len(self.starts), self.source.shape[1]

    def __getitem__(self, key: tuple[RowIndex, slice], /) -> Floats:
        starts, lengths = self.starts[key[0]], self.ends[key[0]] - self.starts[key[0]]
        groups = np.repeat(np.arange(len(starts)), lengths)
        rows = np.arange(len(groups)) + (starts - (np.cumsum(lengths) - lengths))[groups]
        return self.source.sum_groups(rows, groups, key[1])


def iterate_row_chunks(matrix: Matrix, rows: NDArray[np.intp] | None = None) -> Iterator[Any]:
    """Yield the `RowIndex` of each tile's share of `rows`, which are all rows by default, in order."""
    step = TILE_VALUE_COUNT // matrix.shape[1] or WIDE_TILE_ROW_COUNT
    for start in range(0, matrix.shape[0] if rows is None else len(rows), step):
        yield slice(start, start + step) if rows is None else rows[start : start + step]


def list_column_ranges(matrix: Matrix, max_length: int | None = None) -> list[slice]:
    step = max(1, (max_length or TILE_VALUE_COUNT) // BLOCK_VALUE_COUNT) * BLOCK_VALUE_COUNT
    return [slice(start, start + step) for start in range(0, matrix.shape[1], step)]


def map_parts(matrix: Matrix, function: Callable[[Item], Result], parts: Sequence[Item]) -> list[Result]:
    """Apply `function` to each of the `parts` of `matrix`, on several threads if that is wide."""
    thread_count = min(MAX_THREAD_COUNT, len(os.sched_getaffinity(0)), len(parts))
    if thread_count < 2 or matrix.shape[1] <= TILE_VALUE_COUNT:
        return list(map(function, parts))
    with ThreadPoolExecutor(thread_count) as pool:
        return list(pool.map(function, parts))


def build_row(
    matrix: Matrix, compute_columns: Callable[[slice], Floats], max_length: int | None = None
) -> Floats:
    """Return a value for each column of `matrix`, computed a range of columns at a time."""
    row = np.empty(matrix.shape[1])
    ranges = list_column_ranges(matrix, max_length)
    map_parts(matrix, lambda columns: np.copyto(row[columns], compute_columns(columns)), ranges)
    return row
