"""Vector cells one row at a time: in memory, or still in a tensor part."""

import math
import zlib
from array import array
from collections.abc import Collection, Generator, Iterable, Sequence
from contextlib import closing
from itertools import accumulate
from typing import NamedTuple

from egressgate.errors import InputError
from egressgate.releaser._kernel import add_vector
from egressgate.releaser.results import RowStatus
from egressgate.releaser.sources.file_ranges import read_ranges
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sums.rows import Rows


class LoadedVector(NamedTuple):
    length: int
    element_type: str  # An ElementType of native/clip.h.
    data: memoryview


class StoredVector(NamedTuple):
    length: int
    element_type: str
    file: OutcomeFile
    byte_range: range
    checksum: int  # CRC-32.


VectorCell = LoadedVector | StoredVector | RowStatus  # A status is the reason why no query can use the cell.


def list_vector_cells(chunks: Iterable[Rows]) -> list[VectorCell]:
    """Return views of the rows, not copies."""

    def get_cell(rows: Rows, index: int) -> VectorCell:
        if rows.statuses and rows.statuses[index]:
            return RowStatus(rows.statuses[index])
        data = rows.elements[rows.get_offset(index) : rows.get_offset(index + 1)]
        return LoadedVector(len(data), data.format, data)

    return [get_cell(rows, index) for rows in chunks for index in range(rows.row_count)]


def load_vectors(
    vectors: Sequence[LoadedVector | StoredVector], verified_paths: Collection[str] = ()
) -> Generator[LoadedVector, None, None]:
    """Each result is valid until the next is requested. A manifest's digest covers `verified_paths`."""
    ranges = [(each.file, each.byte_range) for each in vectors if isinstance(each, StoredVector)]
    with closing(read_ranges(ranges)) as contents:
        for vector in vectors:
            if isinstance(vector, LoadedVector):
                yield vector
                continue
            data, file = next(contents), vector.file
            if file.path not in verified_paths and zlib.crc32(data) != vector.checksum:
                raise InputError(
                    f"{file.path}: unreadable {file.format} file: a vector does not match its checksum"
                )
            yield LoadedVector(vector.length, vector.element_type, data)


def join_vector_cells(cells: Sequence[VectorCell]) -> Rows:
    """Return the cells as float64, for a column that is narrow enough for the kernel."""
    lengths = (0 if isinstance(cell, RowStatus) else cell.length for cell in cells)
    offsets = array("q", accumulate(lengths, initial=0))
    statuses = bytes(cell if isinstance(cell, RowStatus) else RowStatus.USED for cell in cells)
    values = memoryview(bytearray(8 * offsets[-1])).cast("d")
    vectors = {row: cell for row, cell in enumerate(cells) if not isinstance(cell, RowStatus) and cell.length}
    for row, vector in zip(vectors, load_vectors(list(vectors.values())), strict=True):
        if not add_vector(values[offsets[row] : offsets[row + 1]], vector.data, vector.element_type):
            values[offsets[row]] = math.nan
    return Rows(len(cells), values, memoryview(offsets), statuses)
