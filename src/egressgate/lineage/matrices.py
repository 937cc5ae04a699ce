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

from egressgate.lineage.spool import Floats, Integers, Spool
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.privacy.encodings import BLOCK_VALUE_COUNT
from egressgate.privacy.plan import VALUE_SIZE_BYTES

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


@dataclass(frozen=True, slots=True)
class SpooledMatrix:
    """Rows of float64."""

    spool: Spool
    addresses: Integers  # Of each row.
    column_count: int

    @property
    def shape(self) -> tuple[int, int]:
        return len(self.addresses), self.column_count

    def __getitem__(self, key: tuple[RowIndex, slice], /) -> Floats:
        start, end, _ = key[1].indices(self.column_count)
        return self._read_words(self.addresses[key[0]], start, end).view(np.float64)

    def _read_words(self, addresses: Integers, start: int, end: int) -> NDArray[np.uint8]:
        return self.spool.read_records(addresses + start * VALUE_SIZE_BYTES, (end - start) * VALUE_SIZE_BYTES)


@dataclass(frozen=True, slots=True)
class PayloadMatrix(SpooledMatrix):
    """Each row is a payload in its own encoding. The elements are in units of the clip norm."""

    integer_sizes_bytes: NDArray[np.uint8]  # Of each row's encoding.

    def __getitem__(self, key: tuple[RowIndex, slice], /) -> Floats:
        start, end, _ = key[1].indices(self.column_count)
        addresses, sizes = self.addresses[key[0]], self.integer_sizes_bytes[key[0]]
        if (sizes == sizes[0]).all():
            return self._decode_rows(addresses, start, end, int(sizes[0]))
        values = np.empty((len(addresses), end - start))
        for size in np.unique(sizes).tolist():
            values[sizes == size] = self._decode_rows(addresses[sizes == size], start, end, size)
        return values

    def _decode_rows(self, addresses: Integers, start: int, end: int, integer_size_bytes: int) -> Floats:
        if integer_size_bytes == VALUE_SIZE_BYTES:
            values: Floats = self._read_words(addresses, start, end).view("<i8") / GRID_BOUND
            return values
        first_block, remainder = divmod(start, BLOCK_VALUE_COUNT)
        if remainder:
            raise ValueError(f"column {start} does not start a block")
        block_count = -(-(end - start) // BLOCK_VALUE_COUNT)
        block_size_bytes = 1 + BLOCK_VALUE_COUNT * integer_size_bytes
        size_bytes = block_count + (end - start) * integer_size_bytes
        records = self.spool.read_records(addresses + first_block * block_size_bytes, size_bytes)
        if padding_bytes := block_count * block_size_bytes - size_bytes:
            records = np.concatenate([records, np.zeros((len(records), padding_bytes), np.uint8)], axis=1)
        blocks = records.reshape(-1, block_size_bytes)
        exponents = np.minimum(blocks[:, :1], 64 - 8 * integer_size_bytes)
        values = blocks[:, 1:].view(f"<i{integer_size_bytes}")[:, : end - start].astype(np.float64)
        values *= (np.int64(1) << exponents) / GRID_BOUND
        return values.reshape(len(addresses), -1)[:, : end - start]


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


def store_matrix(matrix: Matrix, spool: Spool) -> SpooledMatrix:
    """Return a copy of `matrix` in `spool`."""
    addresses, (row_count, column_count) = [], matrix.shape
    if column_count > TILE_VALUE_COUNT:
        for index in range(row_count):
            row = build_row(matrix, lambda columns: matrix[index : index + 1, columns][0])  # noqa: B023
            addresses.append(np.array([spool.append_bytes(row.data)]))
    else:
        for rows in iterate_row_chunks(matrix):
            address = spool.append_bytes((tile := matrix[rows, :]).tobytes())
            addresses.append(address + column_count * VALUE_SIZE_BYTES * np.arange(len(tile)))
    return SpooledMatrix(spool, np.concatenate(addresses), column_count)
