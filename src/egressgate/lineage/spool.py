"""Matrices whose rows stay in files, so that a merge holds only one chunk of values in memory."""

import io
from collections.abc import Iterator
from dataclasses import dataclass
from typing import IO, Any, Protocol

import numpy as np
from numpy.typing import NDArray

from egressgate.privacy.plan import VALUE_SIZE_BYTES

Floats = NDArray[np.float64]
Integers = NDArray[np.int64]

CHUNK_VALUE_COUNT = 2**16  # 512 KiB. A chunk has at least one row.
_OFFSET_BIT_COUNT = 48  # An address is a file's index, and then an offset in that file.


class Spool:
    """Append-only storage for one operation. The caller opens and closes the files, by index."""

    def __init__(self, file: IO[bytes], file_index: int = 0) -> None:
        self.files = {file_index: file}
        self._own_index = file_index

    def append_bytes(self, data: bytes) -> int:
        """Return the address of `data`."""
        file = self.files[self._own_index]
        offset = file.seek(0, io.SEEK_END)
        file.write(data)
        return self._own_index << _OFFSET_BIT_COUNT | offset

    def read_records(self, addresses: Integers, size_bytes: int) -> NDArray[np.uint8]:
        """Return a row of `size_bytes` for each address. Adjacent records take one read."""
        order = np.argsort(addresses, kind="stable")
        ordered = addresses[order]
        records = np.empty((len(addresses), size_bytes), np.uint8)
        starts = np.flatnonzero(np.diff(ordered, prepend=-size_bytes - 1) != size_bytes).tolist()
        for start, end in zip(starts, [*starts[1:], len(addresses)], strict=False):
            file_index, offset = divmod(int(ordered[start]), 1 << _OFFSET_BIT_COUNT)
            file: Any = self.files[file_index]
            file.seek(offset)
            if file.readinto(records[start:end].reshape(-1).data) != (end - start) * size_bytes:
                raise EOFError(f"spool file {file_index} ends within the records at offset {offset}")
        if np.array_equal(addresses, ordered):
            return records
        result = np.empty_like(records)
        result[order] = records
        return result


class Matrix(Protocol):
    """A two-dimensional array, or a `SpooledMatrix`."""

    @property
    def shape(self) -> tuple[int, ...]: ...

    def __getitem__(self, key: tuple[slice | NDArray[np.intp], slice], /) -> Floats: ...


@dataclass(frozen=True, slots=True)
class SpooledMatrix:
    spool: Spool
    addresses: Integers  # Of each row.
    column_count: int
    data_type: str  # Of a stored value, which has `VALUE_SIZE_BYTES`.
    divisor: float = 1.0  # From a stored value to an element.

    @property
    def shape(self) -> tuple[int, int]:
        return len(self.addresses), self.column_count

    def __getitem__(self, key: tuple[slice | NDArray[np.intp], slice], /) -> Floats:
        rows, columns = key
        start, end, _ = columns.indices(self.column_count)
        addresses = self.addresses[rows] + start * VALUE_SIZE_BYTES
        records = self.spool.read_records(addresses, (end - start) * VALUE_SIZE_BYTES)
        values: Floats = records.view(self.data_type) / float(self.divisor)
        return values


def iterate_chunks(matrix: Matrix, rows: NDArray[np.intp] | None = None) -> Iterator[tuple[Any, Floats]]:
    """Yield the index and the values of each chunk of `rows`, which are all rows by default, in order."""
    step = max(1, CHUNK_VALUE_COUNT // matrix.shape[1])
    for start in range(0, matrix.shape[0] if rows is None else len(rows), step):
        index = slice(start, start + step) if rows is None else rows[start : start + step]
        yield index, matrix[index, :]
