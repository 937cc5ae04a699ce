"""Reads a trainer's row with the releaser's readers, and computes what each query takes from it."""

import threading
from collections.abc import Mapping, Sequence
from contextlib import closing
from typing import NamedTuple

import msgspec

from egressgate.errors import ActionNeededError, InputError
from egressgate.privacy.plan import Plan, Query
from egressgate.releaser.causes import CauseCounter
from egressgate.releaser.options import ReadOptions
from egressgate.releaser.parts.table_schemas import derive_table_schemas
from egressgate.releaser.parts.tensor_format import EncodedCell
from egressgate.releaser.register import UnitRegister, list_register_entries, load_register
from egressgate.releaser.results import QueryDiagnostics, RowStatus
from egressgate.releaser.row_checks import RowChecker, build_cell_error, encode_lines
from egressgate.releaser.stores.store import FileEntry
from egressgate.releaser.sums.accumulator import Accumulator
from egressgate.releaser.sums.batches import EncodedBatch
from egressgate.releaser.sums.column_sums import MeasuredUnit, measure_vector
from egressgate.releaser.sums.layout import Layout, compile_unit_layout
from egressgate.releaser.sums.vectors import LoadedVector
from egressgate.releaser.wide_passes import replace_wide_queries

_KERNEL_MEMORY_LIMIT_BYTES = 2**40  # One unit always fits.


class Contribution(NamedTuple):
    """One row's part of one query: its clipped totals, or a wide vector that is still to be clipped."""

    values: bytes | MeasuredUnit
    diagnostics: QueryDiagnostics


class ClippedRow(NamedTuple):
    unit_key: bytes
    contributions: dict[str, Contribution]  # By the definition digest of each query whose filter it passes.


class RegisterReader:
    """Follows the site's register of units. Any thread may call it."""

    def __init__(self, options: ReadOptions) -> None:
        self._options, self._lock = options, threading.Lock()
        self._version: tuple[str, list[FileEntry]] | None = None
        self._register: UnitRegister | None = None

    def load_register(self, layout: Layout) -> UnitRegister | None:
        """An unreadable register is no fault of a row, so it raises no InputError."""
        if (location := self._options.unit_register) is None:
            return None
        try:
            version = layout.unit_column, list_register_entries(location)
            with self._lock:
                if version != self._version:
                    # As under `releaser serve`, one unusable label does not stop the other units.
                    causes = CauseCounter(ReadOptions(is_unattended=True))
                    self._register, self._version = load_register(location, layout, causes, None), version
                return self._register
        except InputError as error:
            raise ActionNeededError(str(error)) from None


class TablePlan:
    """The queries of one summed table that are due for a window. Any thread may call its methods."""

    def __init__(self, plan: Plan, options: ReadOptions, registers: RegisterReader) -> None:
        self.plan, self._options, self._registers = plan, options, registers
        self._checker = RowChecker(plan, plan.queries[0].table, options)
        self.layout = self._checker.layout
        self._narrow_layout = replace_wide_queries(self.layout)
        self.queries = {plan.definition_digests[query.name]: query for query in plan.queries}
        [self.schema] = derive_table_schemas(plan).values()
        # By normalized name, the most values that a query reads from a column.
        self.vector_lengths = {
            column.name: column.max_length for column in self.layout.value_columns if column.max_length
        }

    def read_unit_keys(self, lines: Sequence[bytes]) -> list[bytes | None]:
        """Each line has a label under the key "unit". An unusable one has no key."""
        batch = encode_lines(lines, compile_unit_layout("unit", self._options))
        return [
            None if status else _get_unit_key(batch, row)
            for row, status in enumerate(batch.units.get_statuses())
        ]

    def clip_row(
        self, line: bytes, cells: Sequence[EncodedCell], omitted_tensors: Mapping[str, frozenset[str]]
    ) -> ClippedRow:
        """Raise InputError if any query would skip the row. The result has views of `cells`."""
        # A wide vector's norm shows whether it is finite.
        batch = self._checker.encode_cells(line, cells, finite_columns=frozenset(self.vector_lengths))
        register = self._registers.load_register(self.layout)
        if register is not None and any(register.skip_other_units(batch).units.get_statuses()):
            raise InputError(f"unregistered_unit: unit_register lacks the row's {self.layout.unit_column!r}")

        # The kernel clips the narrow queries, and counts the row for each wide one whose filter it passes.
        with closing(Accumulator(self._narrow_layout, 1, _KERNEL_MEMORY_LIMIT_BYTES)) as kernel:
            kernel.add_batch(batch._replace(vectors={}))
            kernel.finish_pass()
            results = kernel.get_results()
        contributions, vectors = {}, dict[int, MeasuredUnit]()
        for compiled_query in (query for group in self.layout.groups for query in group.queries):
            query, column_index, _ = compiled_query
            values: bytes | MeasuredUnit
            values, diagnostics = results[query.name]
            if not diagnostics.unit_count:
                continue
            if self.layout.is_wide(compiled_query):
                if column_index not in vectors:
                    vectors[column_index] = _measure_cell(batch, column_index, query)
                values = vectors[column_index]
                diagnostics = QueryDiagnostics(1, {}, 1, int(values.norm > query.clip_norm))
            if query.tensors and (names := omitted_tensors.get(self.layout.value_columns[column_index].name)):
                diagnostics = msgspec.structs.replace(
                    diagnostics, omitted_tensors=sorted(query.tensors.keys() & names)
                )
            contributions[self.plan.definition_digests[query.name]] = Contribution(values, diagnostics)
        return ClippedRow(_get_unit_key(batch, 0), contributions)


def _get_unit_key(batch: EncodedBatch, row: int) -> bytes:
    keys = batch.units.keys
    return bytes(keys.elements[keys.get_offset(row) : keys.get_offset(row + 1)])


def _measure_cell(batch: EncodedBatch, column_index: int, query: Query) -> MeasuredUnit:
    if not isinstance(cell := batch.vectors[column_index][0], LoadedVector):
        raise InputError(
            f"column {query.column!r} is null, so the unit would add nothing to query {query.name!r}"
        )
    if (vector := measure_vector(cell)) is None:
        raise build_cell_error(0, query, RowStatus.NON_FINITE)
    return vector
