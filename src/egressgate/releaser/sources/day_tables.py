"""Assigns the listed files to the tables that a plan's queries read."""

import copy
from collections.abc import Collection

from egressgate.errors import InputError
from egressgate.privacy.plan import Query
from egressgate.releaser.sources.files import FileListing
from egressgate.releaser.sources.imported_files import check_import_cadence
from egressgate.releaser.stores.table_paths import TABLES_DIRECTORY_NAME


def split_files_by_table(
    files: FileListing, candidate_tables: Collection[str | None], queries: Collection[Query]
) -> dict[str | None, FileListing]:
    """Return the files of each table that `queries` read. None is the main table.

    A table without files is empty in a completed day. Elsewhere it raises InputError, unless the files can
    only be meant as that table: `candidate_tables` has no other.
    """
    tables, present_tables = dict.fromkeys(query.table for query in queries), {file.table for file in files}
    if files and not files.is_completed_day:
        if present_tables == {None} and len(candidate_tables) == 1:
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


def describe_table(table: str | None) -> str:
    return "the main table" if table is None else f"the table {table!r}"


def _select_table(files: FileListing, table: str | None) -> FileListing:
    selection = copy.copy(files)
    selection[:] = [file for file in files if file.table == table]
    other_paths = {file.path for file in files if file.table != table} - {file.path for file in selection}
    selection.checksums = [each for each in files.checksums if each.entry.path not in other_paths]
    return selection
