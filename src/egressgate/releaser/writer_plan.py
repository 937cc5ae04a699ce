"""The plan that an agent passes to OutcomeWriter, restricted to the queries that are due for its window."""

import datetime
import os
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import BinaryIO, cast

from egressgate.errors import InputError
from egressgate.ledger.cadence import is_due
from egressgate.privacy.plan import MAX_PLAN_SIZE_BYTES, MAX_QUERY_COUNT, Plan, parse_plan_toml
from egressgate.releaser.parts.plan_stamp import encode_stamp
from egressgate.releaser.parts.table_schemas import derive_table_schemas, find_declared_shapes
from egressgate.releaser.row_checks import RowChecker
from egressgate.releaser.sources.day_tables import describe_table
from egressgate.releaser.sources.file_names import FileFormat
from egressgate.releaser.stores.marker import TableSchema
from egressgate.releaser.stores.table_paths import normalize_table_name
from egressgate.storage.files import read_bounded_file


class WriterPlan:
    def __init__(self, plan: str | os.PathLike[str] | Plan, window: datetime.date) -> None:
        plan = plan if isinstance(plan, Plan) else _read_plan(plan)
        self.tables = derive_table_schemas(plan)
        self._window, self._read_tables = window, {query.table for query in plan.queries}
        due_queries = [query for query in plan.queries if is_due(query.cadence, window)]
        self._checkers: dict[str | None, RowChecker] = {}
        self._stamps: dict[str | None, bytes] = {}
        for table in {query.table for query in due_queries}:
            queries = tuple(query for query in due_queries if query.table == table)
            self._checkers[table] = RowChecker(Plan(privacy_unit=plan.privacy_unit, queries=queries), table)
            self._stamps[table] = encode_stamp(plan.privacy_unit, queries)

    def check_declaration(self, tables: Mapping[str, TableSchema]) -> None:
        for table, schema in tables.items():
            plan_schema = self.tables.get(table)
            if plan_schema is None or any(
                find_declared_shapes(plan_schema, column) != shapes for column, shapes in schema.items()
            ):
                raise InputError(
                    f"tables and plan differ in {describe_table(table or None)}; pass only one of them"
                )

    def get_stamp(self, table_name: str | None) -> bytes:
        return self._stamps[self._find_table(table_name)]

    def add_check(
        self, write_content: Callable[[BinaryIO], object], table_name: str | None, suffix: str
    ) -> Callable[[BinaryIO], None]:
        """Return a `write_content` that also reads the part back, and raises InputError for a skipped row."""
        checker = self._checkers[self._find_table(table_name)]

        def write_and_check(file: BinaryIO) -> None:
            write_content(file)
            checker.check_part(file, cast(FileFormat, suffix.removeprefix(".")))

        return write_and_check

    def _find_table(self, table_name: str | None) -> str | None:
        table = None if table_name is None else normalize_table_name(table_name)
        if table in self._checkers:
            return table
        if table in self._read_tables:
            raise InputError(
                f"only weekly queries read {describe_table(table)}, and window {self._window:%Y-%m-%d} is "
                "not a Sunday; write the whole week's rows to its Sunday"
            )
        raise InputError(
            f"no query of the plan reads {describe_table(table)}; "
            f"pass one of {sorted(self._read_tables, key=str)} as table_name"
        )


def _read_plan(path: str | os.PathLike[str]) -> Plan:
    if not isinstance(path, str | os.PathLike):
        raise InputError(f"plan must be the path of a plan file, or a Plan, not {type(path).__name__}")
    data = read_bounded_file(Path(path), "plan", MAX_PLAN_SIZE_BYTES)
    try:
        return parse_plan_toml(data, MAX_QUERY_COUNT)
    except InputError as error:
        raise InputError(f"{path}: {error}") from None
