"""Assigns the listed files to the tables that a plan's queries read."""

import copy
import itertools
from collections.abc import Collection

from egressgate.errors import InputError
from egressgate.privacy.plan import Plan, Query, normalize_label
from egressgate.releaser.sources.files import FileListing
from egressgate.releaser.sources.imported_files import check_import_cadence
from egressgate.releaser.sources.table_paths import TABLES_DIRECTORY_NAME


def split_files_by_table(
    files: FileListing, plan: Plan, queries: Collection[Query]
) -> dict[str | None, FileListing]:
    """Return the files of each table that `queries` read. None is the main table.

    A table without files is empty in a completed day. Elsewhere it raises InputError, unless the files can
    only be meant as that table: the plan has no other, or they were named one by one for its queries.
    """
    tables, present_tables = dict.fromkeys(query.table for query in queries), {file.table for file in files}
    if files and not files.is_completed_day:
        candidates = tables if files.has_only_named_files else {query.table for query in plan.queries}
        if present_tables == {None} and len(candidates) == 1:
            check_import_cadence(files, queries)
            return dict.fromkeys(tables, files)
        for query in queries:
            if query.table not in present_tables:
                directory = f", under {TABLES_DIRECTORY_NAME}/{query.table}/" if query.table else ""
                raise InputError(
                    f"query {query.name!r} reads {describe_table(query.table)}, but no file is in it"
                    f"{directory}; name a completed day's directory, or name one table's files and "
                    "select its queries with --query"
                )
    files_by_table = {table: _select_table(files, table) for table in tables}
    for table, table_files in files_by_table.items():
        check_import_cadence(table_files, [query for query in queries if query.table == table])
    return files_by_table


def check_table_schemas(files: FileListing, queries: Collection[Query]) -> None:
    """Raise InputError if a marker's declared tables contradict `queries`. No row affects this."""
    for (path, schemas), query in itertools.product(files.table_schemas.items(), queries):
        if query.table is None:
            continue
        if query.table not in schemas:
            raise InputError(
                f"{path}: query {query.name!r} reads the table {query.table!r}, but the producer declares "
                f"only {sorted(schemas)}; correct the plan, or write the day again"
            )
        for column, shapes in schemas[query.table].items():
            if normalize_label(column) == normalize_label(query.column or "") and (
                differences := shapes.items() ^ (query.tensors or {}).items()
            ):
                name, _ = min(differences)
                raise InputError(
                    f"{path}: tensor {name!r} is {_describe_shape(shapes.get(name))} in the declared column "
                    f"{column!r}, but {_describe_shape((query.tensors or {}).get(name))} in query "
                    f"{query.name!r}; correct the plan, or write the day again"
                )


def _describe_shape(shape: tuple[int, ...] | None) -> str:
    return "absent" if shape is None else str(list(shape))


def describe_table(table: str | None) -> str:
    return "the main table" if table is None else f"the table {table!r}"


def _select_table(files: FileListing, table: str | None) -> FileListing:
    selection = copy.copy(files)
    selection[:] = [file for file in files if file.table == table]
    other_paths = {file.path for file in files if file.table != table} - {file.path for file in selection}
    selection.checksums = [each for each in files.checksums if each.entry.path not in other_paths]
    return selection
