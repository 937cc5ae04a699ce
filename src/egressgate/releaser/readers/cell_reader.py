"""Reads chosen wide cells a second time, and decodes as little around them as their format allows."""

from array import array
from collections import Counter, defaultdict
from collections.abc import Generator, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import groupby
from typing import NamedTuple

from egressgate.releaser.readers.arrow import ArrowSegment
from egressgate.releaser.readers.arrow_cells import ArrowCells, index_arrow_cells
from egressgate.releaser.readers.parquet import RowGroupSegment
from egressgate.releaser.readers.parquet_cells import ParquetCells, index_parquet_cells
from egressgate.releaser.readers.read_ahead import read_ahead
from egressgate.releaser.readers.segments import FileSegment, attribute_errors
from egressgate.releaser.readers.text_cells import TextCells, index_text_cells
from egressgate.releaser.readers.workers import Workers
from egressgate.releaser.results import RowStatus
from egressgate.releaser.sums.batches import EncodedBatch
from egressgate.releaser.sums.layout import Layout
from egressgate.releaser.sums.numbers import encode_numbers
from egressgate.releaser.sums.resources import MemoryBudget, count_thread_shares
from egressgate.releaser.sums.vectors import LoadedVector, VectorCell, list_vector_cells


class CellPosition(NamedTuple):
    segment_index: int
    column_index: int
    row_index: int  # In the segment.


class CellReader:
    """Its dictionaries have the indexes of a segment and of a value column as their keys."""

    def __init__(
        self, segments: list[FileSegment], layout: Layout, thread_count: int, budget: MemoryBudget
    ) -> None:
        self._segments, self._layout, self._thread_count = segments, layout, thread_count
        self._budget = budget
        self._row_counts = Counter[int]()
        self._entry_offsets = defaultdict[tuple[int, int], "array[int]"](lambda: array("q", [0]))
        self._deferred_rows = defaultdict[tuple[int, int], set[int]](set)
        self._indexes: dict[tuple[int, int], ParquetCells | ArrowCells | TextCells | None] = {}

    def record_batch(self, batch: EncodedBatch) -> int:
        """Take each batch of one whole pass. Return the index of its first row in its segment."""
        for column_index, cells in batch.vectors.items():
            offsets = self._entry_offsets[batch.segment_index, column_index]
            for cell in cells:
                offsets.append(offsets[-1] + (1 if isinstance(cell, RowStatus) else max(1, cell.length)))
        first_row = self._row_counts[batch.segment_index]
        self._row_counts[batch.segment_index] += batch.units.keys.row_count
        return first_row

    def defer_cell(self, position: CellPosition) -> CellPosition:
        """Take each position before the first call of `read_vectors`, and return it."""
        self._deferred_rows[position[:2]].add(position.row_index)
        return position

    def read_vectors(
        self, positions: Iterable[CellPosition]
    ) -> Generator[tuple[CellPosition, LoadedVector], None, None]:
        """Yield the cells in ascending order. Each was a LoadedVector in the recorded pass."""
        groups = [list(group) for _, group in groupby(sorted(positions), lambda position: position[:2])]
        producers = (partial(self._produce_vectors, group) for group in groups)
        segments = (self._segments[group[0].segment_index] for group in groups)
        slot_counts = (count_thread_shares(segment.page_memory_bytes) for segment in segments)
        capacities = self._budget.read_ahead_bytes, self._budget.next_read_ahead_bytes
        with ThreadPoolExecutor(self._thread_count, "reader") as executor:
            yield from read_ahead(producers, executor, self._thread_count, *capacities, slot_counts)

    def _produce_vectors(
        self, positions: list[CellPosition]
    ) -> Iterator[tuple[tuple[CellPosition, LoadedVector], int]]:
        cells = self._read_cells(*positions[0][:2], [position.row_index for position in positions])
        for position, cell in zip(positions, cells, strict=True):
            if not isinstance(cell, LoadedVector):
                raise TypeError("a cell that was a vector is not one in a second read")
            yield (position, cell), cell.data.nbytes

    def _read_cells(
        self, segment_index: int, column_index: int, row_indexes: list[int]
    ) -> Iterator[VectorCell]:
        if (key := (segment_index, column_index)) not in self._indexes:
            self._indexes[key] = self._index_cells(*key)
        if (index := self._indexes[key]) is not None and (file := self._segments[segment_index].file):
            column = self._layout.value_columns[column_index]
            with attribute_errors(file):
                for cells in index.read_cells(row_indexes):
                    yield from list_vector_cells([encode_numbers(cells, column, [])])
            return
        selected_rows = set(row_indexes)
        batches = self._segments[segment_index].read_batches(Workers())
        for row, cell in enumerate(cell for batch, _ in batches for cell in batch.vectors[column_index]):
            if row in selected_rows and isinstance(cell, LoadedVector):
                yield cell._replace(data=memoryview(bytes(cell.data)))  # A view would keep its batch.

    def _index_cells(
        self, segment_index: int, column_index: int
    ) -> ParquetCells | ArrowCells | TextCells | None:
        segment, name = self._segments[segment_index].source, self._layout.value_columns[column_index].name
        offsets = self._entry_offsets[segment_index, column_index]
        if (file := self._segments[segment_index].file) is None:
            return None
        with attribute_errors(file):
            if isinstance(segment, ArrowSegment):
                return index_arrow_cells(segment, name, len(offsets) - 1)
            if isinstance(segment, RowGroupSegment):
                return index_parquet_cells(segment, name, offsets)
            if file.format in ("csv", "jsonl"):
                return index_text_cells(
                    file, self._layout, name, self._deferred_rows[segment_index, column_index]
                )
        return None
