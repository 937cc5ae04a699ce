"""Vector cells one row at a time: in memory, or still in a file."""

import math
import zlib
from array import array
from collections.abc import Callable, Collection, Generator, Iterable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from itertools import accumulate
from typing import NamedTuple

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.releaser._kernel import add_vector
from egressgate.releaser.results import RowStatus
from egressgate.releaser.sources.file_ranges import read_ranges
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.stores.local_store import open_listed_file
from egressgate.releaser.stores.store import convert_file_errors
from egressgate.releaser.sums.rows import Rows

ELEMENT_SIZES = {"e": 2, "E": 2, "f": 4, "d": 8}  # In bytes, for the types of cells that stay in files.
BLOCK_SIZE_BYTES, BLOCK_HEADER_SIZE_BYTES = 2**16, 4  # As in native/page_codecs.h.
FLOAT_ELEMENT_TYPES = {pa.float16().id: "e", pa.float32().id: "f", pa.float64().id: "d"}


class LoadedVector(NamedTuple):
    length: int
    element_type: str  # An ElementType of native/clip.h.
    data: memoryview


class StoredVector(NamedTuple):
    length: int
    element_type: str
    file: OutcomeFile
    byte_range: range
    checksum: int | None  # CRC-32. Only tensor parts have one.
    # If `byte_range` spans uncompressed LZ4 blocks and the headers between them, its offset in the first.
    block_offset: int | None = None

    def remove_block_headers(self, data: memoryview) -> memoryview:
        if self.block_offset is None:
            return data
        starts = range(-self.block_offset, len(data), BLOCK_SIZE_BYTES + BLOCK_HEADER_SIZE_BYTES)
        return memoryview(b"".join(data[max(0, start) : start + BLOCK_SIZE_BYTES] for start in starts))

    def verify_checksum(self, data: memoryview, verified_paths: Collection[str]) -> None:
        """A manifest's digest covers `verified_paths`."""
        if self.needs_checksum(verified_paths) and zlib.crc32(data) != self.checksum:
            raise InputError(
                f"{self.file.path}: unreadable {self.file.format} file: a vector does not match its checksum"
            )

    def needs_checksum(self, verified_paths: Collection[str]) -> bool:
        """The digest of an object may be that of another download."""
        return self.checksum is not None and not (self.file.is_local and self.file.path in verified_paths)


class EncodedVector(NamedTuple):
    """A compressed or dictionary-encoded cell of a local file."""

    length: int
    element_type: str
    decode_data: Callable[[], memoryview]


Vector = LoadedVector | StoredVector | EncodedVector
NativeRow = tuple[str, memoryview | tuple[int, int, int]]  # As for `add_clipped_units`.
VectorCell = Vector | RowStatus  # A status is the reason why no query can use the cell.


def list_vector_cells(chunks: Iterable[Rows]) -> list[VectorCell]:
    """Return views of the rows, not copies."""

    def get_cell(rows: Rows, index: int) -> VectorCell:
        if rows.statuses and rows.statuses[index]:
            return RowStatus(rows.statuses[index])
        data = rows.elements[rows.get_offset(index) : rows.get_offset(index + 1)]
        return LoadedVector(len(data), data.format, data)

    return [get_cell(rows, index) for rows in chunks for index in range(rows.row_count)]


def load_vectors(
    vectors: Sequence[Vector], verified_paths: Collection[str] = ()
) -> Generator[LoadedVector, None, None]:
    """Each result is valid until the next is requested. A manifest's digest covers `verified_paths`."""
    ranges = [(each.file, each.byte_range) for each in vectors if isinstance(each, StoredVector)]
    with closing(read_ranges(ranges)) as contents:
        for vector in vectors:
            if isinstance(vector, LoadedVector):
                yield vector
            elif isinstance(vector, EncodedVector):
                yield LoadedVector(vector.length, vector.element_type, vector.decode_data())
            else:
                vector.verify_checksum(data := next(contents), verified_paths)
                yield LoadedVector(vector.length, vector.element_type, vector.remove_block_headers(data))


@contextmanager
def open_rows(vectors: Iterable[Vector]) -> Iterator[tuple[tuple[NativeRow, ...], dict[str, int]]]:
    """Yield the rows as the kernel takes them, and the descriptor of each path. Every file must be local."""

    def open_row(vector: Vector) -> memoryview | tuple[int, int, int]:
        if not isinstance(vector, StoredVector):
            return vector.data if isinstance(vector, LoadedVector) else vector.decode_data()
        if vector.file.path not in descriptors:
            stack.enter_context(convert_file_errors(vector.file.path))
            descriptors[vector.file.path] = stack.enter_context(open_listed_file(vector.file.entry))
        block_offset = -1 if vector.block_offset is None else vector.block_offset
        return descriptors[vector.file.path], vector.byte_range.start, block_offset

    descriptors: dict[str, int] = {}
    with ExitStack() as stack:
        yield tuple((vector.element_type, open_row(vector)) for vector in vectors), descriptors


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
