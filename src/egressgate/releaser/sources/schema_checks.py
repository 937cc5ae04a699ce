"""Compares what a day's producers declare with the plan, so that a wrong name costs no budget."""

import math
from collections.abc import Collection, Mapping
from contextlib import suppress
from functools import cache, partial

import pyarrow as pa
import pyarrow.parquet as pq

from egressgate.errors import InputError
from egressgate.privacy.plan import Plan, Query, normalize_label
from egressgate.releaser.parts.part_format import HEADER, is_tensor_part
from egressgate.releaser.parts.tensor_columns import describe_column_type
from egressgate.releaser.parts.tensor_format import CellLayout, read_tensor_index
from egressgate.releaser.sources.concurrency import map_requests
from egressgate.releaser.sources.day_tables import describe_table
from egressgate.releaser.sources.files import FileListing, OutcomeFile
from egressgate.releaser.sources.marker import MAIN_TABLE_KEY
from egressgate.releaser.sources.range_file import RangeFile
from egressgate.releaser.sources.store import convert_file_errors

_TYPED_FORMATS = ("parquet", "arrow", "egtable")
_REMEDY = "correct the plan, or write the day again in an empty directory"


def list_unknown_tables(files: FileListing, plan: Plan) -> list[str]:
    return sorted({file.table for file in files if file.table} - {query.table for query in plan.queries})


def is_declared_table(files: FileListing, table: str | None) -> bool:
    """Every declaration implies the main table."""
    return any(table is None or table in schemas for schemas in files.table_schemas.values())


def check_table_schemas(
    files: FileListing, plan: Plan, queries: Collection[Query], is_unattended: bool
) -> None:
    """Raise InputError if the declared tables contradict `queries`, which belong to `plan`.

    An unattended pass cannot refuse a day for its cells, so there a query's `tensors` must be declared.
    """
    for query in queries:
        if query.table is not None:
            _check_table_name(files, plan, query, is_unattended)
        if not _compare_declarations(files, plan, query) and query.tensors and is_unattended:
            _check_undeclared_table(files, plan, query)


def check_vector_types(
    files: FileListing, plan: Plan, queries: Collection[Query], has_valid_rows: bool = False
) -> None:
    """Raise InputError if the type in every file of a table fixes another size than a sum of `queries` has.

    An exporter can infer one file's type from one unit's cell, so one file suffices only if `has_valid_rows`.
    Text, scalars and variable lists always pass, and so does any type whose rows a filter may exclude.
    """
    read_layouts = cache(_read_column_types)

    def find_error(query: Query, file: OutcomeFile) -> InputError | None:
        layouts = _select_layouts(read_layouts(file), query) if file.format in _TYPED_FORMATS else ()
        return next(filter(None, (_find_type_error(file.path, each, plan, query) for each in layouts)), None)

    for query in queries:
        if query.kind not in ("sum", "vector_sum") or query.where:
            continue
        table_files, find_file_error = (
            [each for each in files if each.table == query.table],
            partial(find_error, query),
        )
        if table_files and (has_valid_rows or find_file_error(table_files[0])):
            errors = list(
                map_requests(find_file_error, table_files, all(each.is_local for each in table_files))
            )
            for error in filter(None, errors) if has_valid_rows or all(errors) else ():
                raise error


def refuse_inferred_sizes(files: FileListing, queries: Collection[Query]) -> None:
    """Raise InputError if only the types of a writer's parts state a vector's size, even the correct one.

    Polars infers that size from cells, so only `ambiguous_rows` can say whether a wrong one holds a day back.
    """

    def has_fixed_size(query: Query, file: OutcomeFile) -> bool:
        layouts = _select_layouts(_read_column_types(file), query) if file.format == "egtable" else ()
        return any(layout.value_count for layout in layouts)

    for query in queries:
        if query.kind != "vector_sum" or query.where or _is_declared_column(files, query):
            continue
        table_files = [file for file in files if file.table == query.table]
        if table_files and all(has_fixed_size(query, file) for file in table_files):
            raise InputError(
                f"{table_files[0].path}: column {query.column!r} is a list of a fixed size, which may be "
                'inferred from one cell; set ambiguous_rows in [schedule] to "never" if the agent validates '
                'each cell, or to "skip" if a real outcome can have another length'
            )


def list_omitted_tensors(files: FileListing, query: Query) -> list[str]:
    """Return the tensors of `query` that writers declared, and that no cell of the day has."""
    names: set[str] | None = None
    for file in files if query.tensors and files.table_schemas else ():
        if file.table != query.table:
            continue
        if (part_layouts := _read_part_layouts(file)) is None:
            return []
        if layouts := [each for each in _select_layouts(part_layouts, query) if not each.is_schema]:
            part_names = {name for layout in layouts for name in layout.omitted_tensors}
            if not (names := part_names if names is None else names & part_names):
                break
    return sorted(names or ())


def _check_table_name(files: FileListing, plan: Plan, query: Query, is_unattended: bool) -> None:
    """A marker's own `tables` names every table. Without it, so does a writer of a table that no query reads.

    That name may be misspelled. An unattended pass takes neither the files of `query` nor another writer's
    declaration as evidence that it is not, because both exist only if they have a row.
    """
    tables_by_path = dict(files.producer_tables)
    has_table = is_declared_table(files, query.table) or any(file.table == query.table for file in files)
    if not tables_by_path and (is_unattended or not has_table):
        known_tables = {MAIN_TABLE_KEY, *(each.table for each in plan.queries)}
        for path, schemas in files.table_schemas.items():
            if schemas.keys() - known_tables:
                tables_by_path[path] = set(schemas)
    for path, tables in tables_by_path.items():
        if query.table not in tables:
            raise InputError(
                f"{path}: query {query.name!r} reads the table {query.table!r}, but the producer declares "
                f"only {sorted(tables - {MAIN_TABLE_KEY})}; if the name is right, add it to `tables`, remove "
                f"_SUCCESS and call mark_complete, and otherwise {_REMEDY}"
            )


def _is_declared_column(files: FileListing, query: Query) -> bool:
    schemas = (each.get(query.table or MAIN_TABLE_KEY, {}) for each in files.table_schemas.values())
    return any(normalize_label(column) == _get_column(query) for schema in schemas for column in schema)


def _compare_declarations(files: FileListing, plan: Plan, query: Query) -> bool:
    """Return whether the column of `query` is declared."""
    paths_by_column = {}
    for path, schemas in files.table_schemas.items():
        for column, shapes in schemas.get(query.table or MAIN_TABLE_KEY, {}).items():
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
    may_be_misspelled = query.table and not table_files and not is_declared_table(files, query.table)
    if may_be_misspelled and (tables := list_unknown_tables(files, plan)):
        raise _build_declaration_error(f"the day has only tables that no query reads, {tables}", query)
    is_local = all(file.is_local for file in table_files)
    map_requests(partial(_check_file_schema, query), table_files, is_local)


def _check_file_schema(query: Query, file: OutcomeFile) -> None:
    if file.format not in _TYPED_FORMATS:
        raise _build_declaration_error(f"{file.path}: the file has no schema", query)
    for layout in _select_layouts(_read_column_types(file), query):
        if layout.tensors is not None:
            # A struct may have further members that are null. A list without a fixed size has the length 0.
            shapes = dict(layout.tensors)
            for name, shape in (query.tensors or {}).items():
                if shapes.get(name) not in (shape, math.prod(shape), 0):
                    raise _build_shape_error(file.path, query, layout.column, name, shapes)
        elif not layout.value_count:
            raise _build_declaration_error(f"{file.path}: the type of a map has no tensor names", query)


def _find_type_error(path: str, layout: CellLayout, plan: Plan, query: Query) -> InputError | None:
    """Queries with different filters may read vectors of different lengths from one column."""
    readers = [
        each for each in plan.queries if (each.table, _get_column(each)) == (query.table, _get_column(query))
    ]
    if layout.value_count not in (0, *(each.size for each in readers)):
        return _build_size_error(path, query, layout)
    if not layout.value_count and not any(each.tensors for each in readers):
        return InputError(
            f"{path}: the type of column {layout.column!r} is a struct or a map, but "
            f"query {query.name!r} has no `tensors`; {_REMEDY}"
        )
    return None


def _read_column_types(file: OutcomeFile) -> list[CellLayout]:
    layouts = _read_part_layouts(file)
    return [each for each in (_read_schema_layouts(file) if layouts is None else layouts) if each.is_schema]


def _select_layouts(layouts: list[CellLayout], query: Query) -> list[CellLayout]:
    return [layout for layout in layouts if normalize_label(layout.column) == _get_column(query)]


def _read_part_layouts(file: OutcomeFile) -> list[CellLayout] | None:
    """Return None unless `file` is a tensor part."""
    read_range = partial(file.store.read_file, file.entry)
    with convert_file_errors(file.path):
        if file.format in ("egrows", "egtable") and is_tensor_part(_read_head(file)):
            return read_tensor_index(read_range, file.size_bytes).layouts
    return None


def _read_schema_layouts(file: OutcomeFile) -> list[CellLayout]:
    with convert_file_errors(file.path):
        source = pa.PythonFile(RangeFile(file.size_bytes, partial(file.store.read_file, file.entry)), "r")
        return list(filter(None, map(describe_column_type, _read_fields(file, source, _read_head(file)))))


def _read_head(file: OutcomeFile) -> bytes:
    return bytes(file.store.read_file(file.entry, 0, HEADER.size)) if file.size_bytes else b""


def _read_fields(file: OutcomeFile, source: pa.NativeFile, head: bytes) -> list[pa.Field]:
    with suppress(pa.ArrowException, ValueError):  # The readers accept more files, and report the others.
        if file.format == "parquet":
            return list(pq.read_schema(source))
        if head.startswith(b"ARROW1"):
            return list(pa.ipc.open_file(source).schema)
        source.seek(0 if file.format == "arrow" else HEADER.size)
        return list(pa.ipc.open_stream(source).schema)
    return []


def _get_column(query: Query) -> str:
    return normalize_label(query.column or "")


def _build_declaration_error(cause: str, query: Query) -> InputError:
    return InputError(
        f"{cause}, and nothing declares the tensors of query {query.name!r}; add the column {query.column!r} "
        f"of {describe_table(query.table)} to OutcomeWriter's `tables`, or to egressgate_tables in the "
        "marker, and check and send this day with `egressgate release`"
    )


def _build_size_error(path: str, query: Query, layout: CellLayout) -> InputError:
    return InputError(
        f"{path}: the type of column {layout.column!r} has {layout.value_count:,} values, but "
        f"query {query.name!r} expects {query.size:,}; {_REMEDY}"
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
