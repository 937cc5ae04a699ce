"""Compares what a day's producers declare with the plan, so that a wrong name costs no budget."""

import math
from collections.abc import Collection, Mapping
from contextlib import suppress
from functools import cache, partial

import pyarrow as pa
import pyarrow.parquet as pq

from egressgate.errors import InputError
from egressgate.privacy.plan import Plan, Query, normalize_label
from egressgate.releaser.parts.arrow_types import is_number_type
from egressgate.releaser.parts.part_format import HEADER, is_tensor_part
from egressgate.releaser.parts.plan_stamp import (
    STAMP_HEADER,
    STAMP_METADATA_KEY,
    compute_query_digest,
    decode_stamp,
    get_stamp_size,
)
from egressgate.releaser.parts.tensor_format import CellLayout, read_tensor_index
from egressgate.releaser.sources.day_tables import describe_table
from egressgate.releaser.sources.files import FileListing, OutcomeFile
from egressgate.releaser.sources.range_file import RangeFile
from egressgate.releaser.stores.concurrency import map_requests
from egressgate.releaser.stores.marker import MAIN_TABLE_KEY
from egressgate.releaser.stores.store import convert_file_errors
from egressgate.releaser.writing.tensor_columns import describe_column_type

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
            _check_table_name(files, query)
        if not _compare_declarations(files, plan, query) and query.tensors:
            table_files = [file for file in files if file.table == query.table]
            is_local = all(file.is_local for file in table_files)
            map_requests(partial(_check_file_schema, plan, query, is_unattended), table_files, is_local)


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


def is_checked_part(file: OutcomeFile, plan: Plan, queries: Collection[Query]) -> bool:
    """Return whether `file` is a part with a name, whose writer checked its rows against `queries`."""
    digests = {compute_query_digest(plan.privacy_unit, query) for query in queries}
    with convert_file_errors(file.path):
        stamp = _read_stamp(file) if file.format in ("egrows", "egtable") else b""
    return bool(stamp) and digests <= decode_stamp(stamp)


def has_summable_types(file: OutcomeFile, queries: Collection[Query]) -> bool:
    """Return whether the schema of `file` rules out text and a wrong length in each sum of `queries`."""

    def is_summable(query: Query, data_type: pa.DataType) -> bool:
        if isinstance(data_type, pa.FixedSizeListType):
            return is_number_type(data_type.value_type)  # `check_vector_types` compares its size.
        return query.size == 1 and is_number_type(data_type)

    types = {normalize_label(field.name): field.type for field in _read_fields(file)}
    return all(
        is_summable(query, types[_get_column(query)])
        for query in queries
        if query.kind in ("sum", "vector_sum") and _get_column(query) in types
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


def _check_table_name(files: FileListing, query: Query) -> None:
    """Only a marker's own `tables` names every table. A writer's declaration exists only if it has a row."""
    for path, tables in files.producer_tables.items():
        if query.table not in tables:
            raise InputError(
                f"{path}: query {query.name!r} reads the table {query.table!r}, but the producer declares "
                f"only {sorted(tables - {MAIN_TABLE_KEY})}; if the name is right, add it to `tables`, remove "
                f"_SUCCESS and call mark_complete, and otherwise {_REMEDY}"
            )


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


def _check_file_schema(plan: Plan, query: Query, is_unattended: bool, file: OutcomeFile) -> None:
    """The schema of a Parquet or Arrow file serves as the declaration.

    A struct's null members are zero, so every pass requires its type to have all tensors of `query`.
    """
    if is_checked_part(file, plan, [query]) if is_unattended else file.format != "egtable":
        return
    if file.format not in _TYPED_FORMATS:
        raise _build_declaration_error(f"{file.path}: the file has no schema", query)
    for layout in _select_layouts(_read_column_types(file), query):
        if layout.tensors is not None:
            # A struct may have further members that are null. A list without a fixed size has the length 0.
            shapes = dict(layout.tensors)
            for name, shape in (query.tensors or {}).items():
                if name not in shapes or (is_unattended and shapes[name] not in (shape, math.prod(shape), 0)):
                    raise _build_shape_error(file.path, query, layout.column, name, shapes)
        elif not layout.value_count and is_unattended:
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
    return list(filter(None, map(describe_column_type, _read_fields(file))))


def _read_stamp(file: OutcomeFile) -> bytes:
    """A damaged part has none, or the readers report it."""

    def read_range(start: int, size_bytes: int) -> bytes:
        end = min(start + size_bytes, file.size_bytes)
        return bytes(file.store.read_file(file.entry, start, end)) if start < end else b""

    offset, head = 0, _read_head(file)
    if is_tensor_part(head):
        index = read_tensor_index(partial(file.store.read_file, file.entry), file.size_bytes)
        head = read_range(offset := index.column_range.start, HEADER.size)
    if len(head) < HEADER.size:
        return b""
    *_, metadata_size_bytes, _ = HEADER.unpack(head)
    offset += HEADER.size
    if file.format == "egrows":
        offset += metadata_size_bytes + -metadata_size_bytes % 8
        return read_range(offset, get_stamp_size(read_range(offset, STAMP_HEADER.size)))
    with suppress(pa.ArrowException, ValueError, EOFError):
        schema = pa.ipc.open_stream(read_range(offset, metadata_size_bytes)).schema
        return bytes.fromhex((schema.metadata or {}).get(STAMP_METADATA_KEY, b"").decode())
    return b""


def _read_head(file: OutcomeFile) -> bytes:
    return bytes(file.store.read_file(file.entry, 0, HEADER.size)) if file.size_bytes else b""


def _read_fields(file: OutcomeFile) -> list[pa.Field]:
    # The readers accept more files, and report the others.
    with convert_file_errors(file.path), suppress(pa.ArrowException, ValueError):
        source = pa.PythonFile(RangeFile(file.size_bytes, partial(file.store.read_file, file.entry)), "r")
        if file.format == "parquet":
            return list(pq.read_schema(source))
        if _read_head(file).startswith(b"ARROW1"):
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
