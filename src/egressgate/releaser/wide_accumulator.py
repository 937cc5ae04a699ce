"""Collects each unit's wide vectors, and hands the unit to the clipper at its last row."""

from collections import Counter, defaultdict, deque
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass, field

from egressgate.privacy.plan import Query
from egressgate.releaser.readers.cell_reader import CellPosition, CellReader
from egressgate.releaser.results import RowStatus
from egressgate.releaser.sums.batches import EncodedBatch
from egressgate.releaser.sums.layout import Layout
from egressgate.releaser.sums.unit_sums import UnitClipper, UnitSum, WideTotals
from egressgate.releaser.sums.vectors import LoadedVector, Vector, VectorCell


@dataclass(slots=True)
class _OpenUnit:
    spelling_hash: int
    is_ambiguous: bool = False  # As in native/kernel.h.
    sums: dict[str, UnitSum] = field(default_factory=dict)


class WideAccumulator:
    """A unit is open from its first row to its last, and `row_counts` has its number of rows by key hash.

    A stored or encoded vector waits in its file. A loaded one cannot, so its unit needs float64 sums.
    A unit for which `open_sums_limit_bytes` has no room is deferred: `cell_reader` reads its cells again.
    """

    def __init__(
        self,
        layout: Layout,
        row_counts: dict[int, int],
        cell_reader: CellReader,
        clipper: UnitClipper,
        open_sums_limit_bytes: int,
    ) -> None:
        self._remaining_row_counts, self._cell_reader, self._clipper = row_counts, cell_reader, clipper
        self._free_bytes = self._limit_bytes = open_sums_limit_bytes
        self._all_groups_mask = (1 << len(layout.groups)) - 1
        self._masks_by_column = _build_group_masks(layout)
        self._queries = [
            (1 << group_index, query)
            for group_index, group in enumerate(layout.groups)
            for query in group.queries
            if layout.is_wide(query)
        ]
        self._skipped_counts = {each.query.name: Counter[RowStatus]() for _, each in self._queries}
        self._open_units: dict[int, _OpenUnit] = {}
        self._deferred_rows: dict[UnitSum, deque[CellPosition | Vector]] = {}

    def add_batch(self, batch: EncodedBatch) -> None:
        first_row = self._cell_reader.record_batch(batch)
        key_hashes, spelling_hashes = (memoryview(each).cast("q") for each in batch.units[1:])
        rows = zip(key_hashes, spelling_hashes, self._match_rows(batch), strict=True)
        finished_sums: list[UnitSum] = []
        for row, (key_hash, spelling_hash, mask) in enumerate(rows):
            # A row beyond its unit's count is dropped, so that no unit can be clipped twice.
            remaining_count = self._remaining_row_counts.pop(key_hash, 0)
            if mask and remaining_count:
                if (unit := self._open_units.get(key_hash)) is None:
                    unit = self._open_units[key_hash] = _OpenUnit(spelling_hash)
                unit.is_ambiguous |= spelling_hash != unit.spelling_hash
                for group_mask, (query, column_index, _) in self._queries:
                    if mask & group_mask:
                        position = CellPosition(batch.segment_index, column_index, first_row + row)
                        cell = batch.vectors[column_index][row]
                        self._add_cell(unit, query, cell, position, is_last_row=remaining_count == 1)
            if remaining_count > 1:
                self._remaining_row_counts[key_hash] = remaining_count - 1
            elif key_hash in self._open_units:
                finished_sums += self._close_unit(key_hash)
        self._clipper.add_units(finished_sums)

    def finish_totals(self) -> dict[str, WideTotals]:
        """Return the totals by query name. A unit is still open if a reader dropped one of its rows."""
        self._clipper.add_units(
            each for key_hash in list(self._open_units) for each in self._close_unit(key_hash)
        )
        for units in self._group_deferred_units():
            self._clipper.wait_for_tasks()
            self._sum_deferred_units(units)
        results = {each.query.name: self._clipper.take_totals(each.query) for _, each in self._queries}
        for name, totals in results.items():
            totals.skipped_counts.update(self._skipped_counts[name])
        return results

    def _match_rows(self, batch: EncodedBatch) -> list[int]:
        """Return a mask for each row, in which bit g is set if group g accepts it."""
        masks = [0 if status else self._all_groups_mask for status in batch.units.get_statuses()]
        for column_index, masks_by_code in self._masks_by_column.items():
            indexes, codes = batch.labels[column_index]
            masks = [mask & masks_by_code[codes[index]] for mask, index in zip(masks, indexes, strict=True)]
        return masks

    def _add_cell(
        self, unit: _OpenUnit, query: Query, cell: VectorCell, position: CellPosition, is_last_row: bool
    ) -> None:
        if isinstance(cell, RowStatus) or cell.length != query.size:
            self._skipped_counts[query.name][
                cell if isinstance(cell, RowStatus) else RowStatus.WRONG_LENGTH
            ] += 1
            return
        if (unit_sum := unit.sums.get(query.name)) is None:
            unit_sum = unit.sums[query.name] = UnitSum(query)
        needs_sums = isinstance(cell, LoadedVector) and not is_last_row
        if needs_sums and unit_sum.sums is None and unit_sum not in self._deferred_rows:
            if self._free_bytes < 8 * query.size:
                self._deferred_rows[unit_sum] = deque()
            else:
                self._free_bytes -= 8 * query.size
        if unit_sum in self._deferred_rows:
            self._deferred_rows[unit_sum].append(
                self._cell_reader.defer_cell(position) if isinstance(cell, LoadedVector) else cell
            )
            return
        unit_sum.vectors.append(cell)
        if needs_sums:
            self._clipper.sum_pending_rows(unit_sum)

    def _close_unit(self, key_hash: int) -> Iterator[UnitSum]:
        unit = self._open_units.pop(key_hash)
        for unit_sum in unit.sums.values():
            unit_sum.is_excluded = unit.is_ambiguous
            self._free_bytes += len(unit_sum.sums or b"")
            if unit_sum not in self._deferred_rows:
                yield unit_sum

    def _group_deferred_units(self) -> Iterator[list[UnitSum]]:
        """Units are in the order of their first rows, so those of one group share segments."""
        units: list[UnitSum] = []
        size_bytes = 0
        for unit in self._deferred_rows:
            if units and size_bytes + 8 * unit.query.size > self._limit_bytes:
                yield units
                units, size_bytes = [], 0
            units.append(unit)
            size_bytes += 8 * unit.query.size
        if units:
            yield units

    def _sum_deferred_units(self, units: list[UnitSum]) -> None:
        units_by_position = defaultdict[CellPosition, list[UnitSum]](list)
        for unit in units:
            for cell in self._deferred_rows[unit]:
                if isinstance(cell, CellPosition):
                    units_by_position[cell].append(unit)
        with closing(self._cell_reader.read_vectors(units_by_position)) as vectors:
            for position, vector in vectors:
                for unit in units_by_position[position]:
                    self._add_deferred_row(unit, vector)

    def _add_deferred_row(self, unit: UnitSum, vector: LoadedVector) -> None:
        """`vector` is the cell at the unit's next position. Add it and the stored vectors that follow it."""
        cells = self._deferred_rows[unit]
        cells.popleft()
        unit.vectors.append(vector)
        while cells and not isinstance(cell := cells[0], CellPosition):
            unit.vectors.append(cell)
            cells.popleft()
        if cells:
            self._clipper.sum_pending_rows(unit)
        else:
            self._clipper.add_units([unit])


def _build_group_masks(layout: Layout) -> dict[int, list[int]]:
    """For each label column that a filter reads, return the mask of the groups that accept each code."""
    masks_by_column: dict[int, list[int]] = {}
    for group_index, group in enumerate(layout.groups):
        for column_index, codes in group.conditions:
            masks = masks_by_column.setdefault(
                column_index, [-1] * layout.label_columns[column_index].code_count
            )
            for code in set(range(len(masks))) - set(codes):
                masks[code] &= ~(1 << group_index)
    return masks_by_column
