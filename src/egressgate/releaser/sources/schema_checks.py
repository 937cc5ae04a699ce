"""Compares what a day's producers declare with the plan, so that a wrong name costs no budget."""

import math
from collections.abc import Collection, Mapping
from functools import partial

from egressgate.errors import InputError
from egressgate.privacy.plan import Plan, Query, normalize_label
from egressgate.releaser.parts.part_format import HEADER, is_tensor_part
from egressgate.releaser.parts.tensor_format import read_tensor_index
from egressgate.releaser.sources.concurrency import map_requests
from egressgate.releaser.sources.files import FileListing, OutcomeFile
from egressgate.releaser.sources.store import convert_file_errors

_REMEDY = "correct the plan, or write the day again in an empty directory"


def list_unknown_tables(files: FileListing, plan: Plan) -> list[str]:
    return sorted({file.table for file in files if file.table} - {query.table for query in plan.queries})


def check_table_schemas(
    files: FileListing, plan: Plan, queries: Collection[Query], is_unattended: bool
) -> None:
    """Raise InputError if the declared tables contradict `queries`, which belong to `plan`.

    An unattended pass cannot refuse a day for its cells, so there a query's `tensors` must be declared.
    """
    for query in queries:
        if query.table is None:
            continue
        if not _compare_declarations(files, plan, query) and query.tensors and is_unattended:
            _check_undeclared_table(files, plan, query)


def _compare_declarations(files: FileListing, plan: Plan, query: Query) -> bool:
    """Return whether the column of `query` is declared."""
    tables = {table for schemas in files.table_schemas.values() for table in schemas}
    if files.table_schemas and query.table not in tables:
        raise InputError(
            f"{min(files.table_schemas)}: query {query.name!r} reads the table {query.table!r}, but the "
            f"producer declares only {sorted(tables)}; {_REMEDY}"
        )
    paths_by_column = {}
    for path, schemas in files.table_schemas.items():
        for column, shapes in schemas.get(query.table or "", {}).items():
            paths_by_column[normalize_label(column)] = path
            if normalize_label(column) == _get_column(query) and (
                differences := shapes.items() ^ (query.tensors or {}).items()
            ):
                raise _build_shape_error(path, query, column, min(differences)[0], shapes)
    if _get_column(query) in paths_by_column:
        return True
    read_columns = {_get_column(each) for each in plan.queries if each.table == query.table}
    if query.tensors and (columns := sorted(paths_by_column.keys() - read_columns)):
        raise InputError(
            f"{paths_by_column[columns[0]]}: query {query.name!r} reads the column {query.column!r}, but the "
            f"producer declares tensors in {columns}; {_REMEDY}"
        )
    return False


def _check_undeclared_table(files: FileListing, plan: Plan, query: Query) -> None:
    """The schema of each Parquet or Arrow file serves as the declaration."""
    table_files = [file for file in files if file.table == query.table]
    if not table_files and not files.table_schemas and (tables := list_unknown_tables(files, plan)):
        raise _build_declaration_error(f"the day has only tables that no query reads, {tables}", query)
    is_local = all(file.is_local for file in table_files)
    map_requests(partial(_check_file_schema, query), table_files, is_local)


def _check_file_schema(query: Query, file: OutcomeFile) -> None:
    if file.format not in ("parquet", "arrow", "egtable"):
        raise _build_declaration_error(f"{file.path}: the file has no schema", query)
    if file.format != "egtable":  # The readers accept only a flat list there, which has no names.
        return
    with convert_file_errors(file.path):
        read_range = partial(file.store.read_file, file.entry)
        if not is_tensor_part(read_range(0, HEADER.size)):
            return
        layouts = read_tensor_index(read_range, file.size_bytes).layouts
    for layout in layouts:
        if not layout.is_schema or normalize_label(layout.column) != _get_column(query):
            continue
        if layout.tensors is None:
            raise _build_declaration_error(f"{file.path}: the type of a map has no tensor names", query)
        # A struct may have further members that are null. A list without a fixed size has the length 0.
        shapes = dict(layout.tensors)
        for name, shape in (query.tensors or {}).items():
            if shapes.get(name) not in (shape, math.prod(shape), 0):
                raise _build_shape_error(file.path, query, layout.column, name, shapes)


def _get_column(query: Query) -> str:
    return normalize_label(query.column or "")


def _build_declaration_error(cause: str, query: Query) -> InputError:
    return InputError(
        f"{cause}, and nothing declares the tensors of query {query.name!r}; add the column {query.column!r} "
        f"of the table {query.table!r} to OutcomeWriter's `tables`, or to egressgate_tables in the marker, "
        "and check and send this day with `egressgate release`"
    )


def _build_shape_error(
    path: str, query: Query, column: str, name: str, shapes: Mapping[str, tuple[int, ...] | int]
) -> InputError:
    return InputError(
        f"{path}: tensor {name!r} is {_describe_shape(shapes.get(name))} in the declared column {column!r}, "
        f"but {_describe_shape((query.tensors or {}).get(name))} in query {query.name!r}; {_REMEDY}"
    )


def _describe_shape(shape: tuple[int, ...] | int | None) -> str:
    return "absent" if shape is None else str([shape] if isinstance(shape, int) else list(shape))
