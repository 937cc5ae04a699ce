"""The units and the totals of one table and window, in memory. No I/O but on the files that it is given."""

import secrets
import threading
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import Executor
from typing import BinaryIO, NamedTuple

from egressgate.errors import ConflictError, RefusedError
from egressgate.privacy.accounting import MAX_UNIT_COUNT
from egressgate.privacy.plan import VALUE_SIZE_BYTES
from egressgate.releaser._kernel import add_totals
from egressgate.releaser.accumulator.messages import OutdatedSumError
from egressgate.releaser.accumulator.rows import Contribution, TablePlan
from egressgate.releaser.parts.summed_format import (
    UNIT_HASH_SIZE_BYTES,
    UNIT_RECORD_SIZE_BYTES,
    PartSection,
    ReadRange,
    SummedIndex,
    SummedQuery,
    read_section,
    write_sections,
)
from egressgate.releaser.results import QueryDiagnostics
from egressgate.releaser.sums.column_sums import ColumnTotals, MeasuredUnit
from egressgate.releaser.sums.memory import map_memory


class AdmittedRow(NamedTuple):
    record: bytes
    contributions: dict[str, Contribution]
    release_buffer: Callable[[], None]  # Called once its vectors are no longer read.


class RunningSum:
    """A row counts once it is admitted. It is added later, together with any others that wait by then.

    The sum of a sealed day has only its units.
    """

    def __init__(self, plan: TablePlan, is_sealed: bool, executor: Executor) -> None:
        self.id = secrets.token_hex(16)
        self.plan, self.is_sealed, self._executor = plan, is_sealed, executor
        self._admission_lock = threading.Lock()  # It guards the next three fields.
        self._records: dict[bytes, bytes] = {}  # By unit hash.
        self._pending_rows: list[AdmittedRow] = []
        self._is_closed = False
        self._totals_lock = threading.Lock()  # It guards the rest, which always has the same rows.
        self._added_records = bytearray()
        self._totals = {  # The largest comes first, so that its offset in the part is aligned.
            digest: map_memory(VALUE_SIZE_BYTES * query.size)
            for digest, query in sorted(plan.queries.items(), key=lambda item: -item[1].size)
        }
        self._diagnostics = dict.fromkeys(plan.queries, QueryDiagnostics(0, {}, 0, 0))
        self.is_damaged = False  # An addition failed halfway or the totals are freed, so none may be written.

    @property
    def unit_count(self) -> int:
        return len(self._records)

    @property
    def size_bytes(self) -> int:
        return 0 if self.is_sealed else sum(map(len, self._totals.values()))

    def load_part(self, index: SummedIndex, read_range: ReadRange) -> None:
        """Start from a part that has each of the plan's definitions. No other method may have been called."""
        for digest, totals in self._totals.items() if not self.is_sealed else ():
            read_section(read_range, index.queries[digest].totals, totals, self._executor)
            self._diagnostics[digest] = index.queries[digest].diagnostics
        self._added_records = bytearray(index.units.size_bytes)
        read_section(read_range, index.units, memoryview(self._added_records), self._executor)
        data = bytes(self._added_records)
        self._added_records = bytearray(data)  # A thread's view of the first may still prevent its growth.
        for start in range(0, len(data), UNIT_RECORD_SIZE_BYTES):
            record = data[start : start + UNIT_RECORD_SIZE_BYTES]
            self._records[record[:UNIT_HASH_SIZE_BYTES]] = record

    def find_record(self, unit_hash: bytes) -> bytes | None:
        return self._records.get(unit_hash)

    def list_absent_records(self, records: Iterable[bytes]) -> list[bytes]:
        return [record for record in records if self._records.get(record[:UNIT_HASH_SIZE_BYTES]) != record]

    def set_closed(self, is_closed: bool) -> None:
        """A closed sum admits no row, so one more snapshot has them all."""
        with self._admission_lock:
            self._is_closed = is_closed

    def free_totals(self) -> None:
        """End a discarded sum, to which running requests may still refer."""
        self.set_closed(True)
        with self._totals_lock:
            self._totals, self.is_damaged = {}, True
            self._add_pending_rows()  # That releases their buffers.

    def admit_row(self, row: AdmittedRow) -> bytes | None:
        """Return the record of the unit's earlier row, or None if `row` now awaits `add_pending_rows`."""
        with self._admission_lock:
            if self._is_closed or self.is_damaged:
                raise OutdatedSumError
            if (record := self._records.get(unit_hash := row.record[:UNIT_HASH_SIZE_BYTES])) is not None:
                return record
            if self.is_sealed:
                raise ConflictError("the day is already sealed; add the row to a later window")
            if len(self._records) >= MAX_UNIT_COUNT:
                raise RefusedError(f"the window already has the limit of {MAX_UNIT_COUNT} units")
            self._records[unit_hash] = row.record
            self._pending_rows.append(row)
        return None

    def add_pending_rows(self) -> None:
        with self._totals_lock:
            self._add_pending_rows()

    def write_snapshot(self, file: BinaryIO) -> tuple[dict[str, SummedQuery], PartSection]:
        """Write the sections of a part with every row that is admitted so far. Later rows wait meanwhile."""
        with self._totals_lock:
            self._add_pending_rows()
            if self.is_damaged:
                raise OutdatedSumError
            contents = [*self._totals.values(), memoryview(bytes(self._added_records))]
            *sections, units = write_sections(file, contents, self._executor)
            queries = {
                digest: SummedQuery(totals=section, diagnostics=self._diagnostics[digest])
                for digest, section in zip(self._totals, sections, strict=True)
            }
        return queries, units

    def _add_pending_rows(self) -> None:
        with self._admission_lock:
            rows, self._pending_rows = self._pending_rows, []
        try:
            for digest in self._totals if rows else ():
                self._add_contributions(
                    digest, [row.contributions[digest] for row in rows if digest in row.contributions]
                )
            self._added_records += b"".join(row.record for row in rows)
        except BaseException:
            self.is_damaged = True
            raise
        finally:
            for row in rows:
                row.release_buffer()

    def _add_contributions(self, digest: str, contributions: list[Contribution]) -> None:
        units: list[MeasuredUnit] = []
        for values, diagnostics in contributions:
            if isinstance(values, bytes):
                add_totals(self._totals[digest], values)
            else:
                units.append(values)
            self._diagnostics[digest] = _add_diagnostics(self._diagnostics[digest], diagnostics)
        if units:
            ColumnTotals(self._totals[digest], self.plan.queries[digest].clip_norm, self._executor).add_units(
                units
            )


def _add_diagnostics(total: QueryDiagnostics, row: QueryDiagnostics) -> QueryDiagnostics:
    omitted_tensors = {*row.omitted_tensors}
    if total.unit_count:
        omitted_tensors.intersection_update(total.omitted_tensors)
    return QueryDiagnostics(
        total.used_row_count + row.used_row_count,
        dict(Counter(total.skipped_rows) + Counter(row.skipped_rows)),
        total.unit_count + row.unit_count,
        total.clipped_unit_count + row.clipped_unit_count,
        omitted_tensors=sorted(omitted_tensors),
    )
