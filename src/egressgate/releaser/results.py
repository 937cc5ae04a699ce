"""What a pass over the outcome files produces. Nothing here is noised, so nothing here may leave the site."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from enum import IntEnum

import msgspec

from egressgate.releaser.causes import Cause
from egressgate.releaser.packed_totals import QueryTotals
from egressgate.releaser.readings import TableReading


class RowStatus(IntEnum):
    """What a query did with a row that passed its filter. Every member but USED is a cause of skipping."""

    USED = 0
    NULL_VALUE = 1
    NOT_A_NUMBER = 2
    WRONG_LENGTH = 3
    NON_FINITE = 4
    UNLISTED_CATEGORY = 5


class QueryDiagnostics(msgspec.Struct, frozen=True):
    """`skipped_rows` maps each cause, a lower-case RowStatus name, to a positive row count."""

    used_row_count: int
    skipped_rows: dict[str, int]
    unit_count: int
    clipped_unit_count: int
    is_table_empty: bool = False  # The day has files, but only in other tables than the query's.
    omitted_tensors: list[str] = []  # They are declared, and no row has them.


class Diagnostics(msgspec.Struct, frozen=True):
    """Exact local counts. They are shown to the operator and never sent to the gate.

    `causes` maps each lower-case Cause name to a positive count. Only an unattended pass has any.
    """

    file_count: int
    row_count: int
    null_unit_row_count: int
    queries: dict[str, QueryDiagnostics]
    causes: dict[str, int] = {}
    ignored_files: list[str] = []  # Markers, checksums, second links, and what a manifest leaves out.
    unregistered_unit_row_count: int = 0
    duplicate_row_count: int = 0  # Repetitions under `row_id_column`, which `row_count` includes.
    unlisted_file_count: int = 0  # The ignored files that their manifest does not know.
    omitted_file_count: int = 0  # The files of the day that `allow_partial` left out.
    ignored_tables: list[str] = []  # The day's named tables that no query of the plan reads.
    unmatched_tables: list[str] = []  # The summed tables whose units were not checked against `unit_pattern`.

    def list_warnings(self) -> list[str]:
        """Describe each cause and query whose input looks wrong. No text holds a count or a cell."""
        cause_warnings = [f"{name}: {Cause[name.upper()].value}" for name in self.causes]
        if self.unregistered_unit_row_count:
            cause_warnings.append(
                "unregistered_unit: rows were skipped because unit_register lacks their unit"
            )
        if self.unlisted_file_count:
            cause_warnings.append(
                "unlisted_file: the marker does not list a file, so it was left out; see the ignored files"
            )
        if self.omitted_file_count:
            cause_warnings.append("partial_day: the totals lack some of the day's files")
        cause_warnings += [
            f"unchecked_units: the accumulator summed the table {table!r} under another unit_pattern than "
            "releaser.toml has; run `site add-accumulator` again"
            for table in self.unmatched_tables
        ]
        hint = "".join(f"; no query reads the table {table!r}" for table in self.ignored_tables)
        cause_warnings += [
            f"query {name!r} holds only noise: the day has files, but none in that query's table{hint}"
            for name, query in self.queries.items()
            if query.is_table_empty
        ]
        return cause_warnings + self._list_query_warnings()

    def _list_query_warnings(self) -> list[str]:
        if self.row_count == 0:
            return []
        if self.null_unit_row_count == self.row_count:
            return ["every row is unusable (null privacy unit), so every query holds only noise"]
        warnings = []
        for name, query in self.queries.items():
            causes = ", ".join(query.skipped_rows).replace("_", " ")
            if query.used_row_count == 0 and not query.is_table_empty:
                cause = (
                    f"every matching row is unusable ({causes})" if causes else "no row matches its filter"
                )
                warnings.append(f"query {name!r} holds only noise: {cause}")
            elif "not_a_number" in query.skipped_rows:
                warnings.append(f"query {name!r} skipped rows whose value is text that is not a number")
            if query.omitted_tensors:
                warnings.append(
                    f"query {name!r} holds only noise in declared tensors that no row has, such as "
                    f"{query.omitted_tensors[0]!r}; write their gradients, or None for an unused parameter"
                )
        return warnings


@dataclass(frozen=True)
class Totals:
    """The clipped, un-noised totals of each query in payload format, in plan order."""

    payloads: dict[str, bytes] = field(repr=False)
    diagnostics: Diagnostics = field(repr=False)


@dataclass(frozen=True)
class ReadTotals:
    """Like `Totals`, but those of a summed table stay packed until they are sent."""

    payloads: Mapping[str, QueryTotals] = field(repr=False)
    diagnostics: Diagnostics = field(repr=False)
    # By table; the main one is "". It is empty unless the caller asked for a description.
    readings: Mapping[str, TableReading] = field(default_factory=dict, repr=False)
