"""Reads a Delta Lake table through `scan`, which applies deletion vectors. A list of its files does not."""

import posixpath
import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from urllib.parse import quote, unquote

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from deltalake import DeltaTable
from deltalake.fs import DeltaStorageHandler

from egressgate.errors import InputError
from egressgate.releaser.importing.source import (
    Comparison,
    TableSnapshot,
    build_sql_predicate,
    choose_batch_row_count,
)
from egressgate.releaser.importing.store_options import hide_overridden_variables, open_store_options
from egressgate.releaser.stores.concurrency import map_requests

_PHYSICAL_NAME_KEY, _FIELD_ID_KEY = b"delta.columnMapping.physicalName", b"PARQUET:field_id"


@contextmanager
def open_snapshot(uri: str) -> Iterator[TableSnapshot]:
    with open_store_options(uri) as (location, options):
        if options:
            location = quote(location, safe="/:")
        with hide_overridden_variables(options):
            table = DeltaTable(location, storage_options=options)  # It stays at this version.
            # The files of a shallow clone are outside the table's directory.
            files = DeltaStorageHandler(_split_uri(table.table_uri)[0] + "/", options)
        yield _build_snapshot(table, files)


def _build_snapshot(table: DeltaTable, files: DeltaStorageHandler) -> TableSnapshot:
    schema = pa.schema(table.schema().to_arrow())
    settings = {
        "datafusion.execution.batch_size": choose_batch_row_count(_estimate_row_size_bytes(table)),
        # Memory would otherwise grow with the number of cores.
        "datafusion.execution.target_partitions": 1,
    }

    def read_schema(columns: list[str]) -> pa.Schema:
        return pa.schema(map(schema.field, columns))

    def read_rows(
        columns: list[str], window_column: str, comparisons: Sequence[Comparison]
    ) -> Iterator[pa.RecordBatch]:
        predicate = build_sql_predicate(window_column, comparisons)
        if comparisons:
            _check_letter_case(table, files, columns, predicate)
        reader = table.scan(columns, predicate, settings)
        yield from pa.RecordBatchReader.from_stream(reader).cast(read_schema(columns))

    return TableSnapshot(str(table.version()), schema.names, read_schema, read_rows)


def _check_letter_case(
    table: DeltaTable, files: DeltaStorageHandler, columns: list[str], predicate: str
) -> None:
    """Delta Lake's names ignore letter case, but `scan` reads a file's column of another case as null."""
    is_mapped = table.metadata().configuration.get("delta.columnMapping.mode", "none") != "none"
    stored_columns = set(columns) - set(table.metadata().partition_columns)
    fields = [field for field in pa.schema(table.schema().to_arrow()) if field.name in stored_columns]

    def check_file(path: str) -> None:
        with files.open_input_file(path) as file:
            _compare_names(fields, list(pq.read_schema(file)), is_mapped)

    map_requests(check_file, list(_list_file_paths(table, predicate)), table.table_uri.startswith("file:"))


def _list_file_paths(table: DeltaTable, predicate: str) -> Iterator[str]:
    """Yield the path in the store of each file that may satisfy `predicate`.

    `file_uris` only selects them, because it mangles an absolute path, and decodes some paths but not others.
    """
    selected_uris = defaultdict(list)
    for uri in map(_remove_escapes, table.file_uris(file_pruning_predicate=predicate)):
        selected_uris[posixpath.basename(uri)].append(uri)
    directory = _split_uri(table.table_uri)[1]
    for uri in pa.table(table.get_add_actions())["path"].to_pylist():
        suffix = _remove_escapes(path := _split_uri(uri)[1])
        if any(each.endswith(suffix) for each in selected_uris[posixpath.basename(suffix)]):
            yield unquote(posixpath.join(directory, path)).lstrip("/")


def _split_uri(uri: str) -> tuple[str, str]:
    """Return the scheme with the authority, and the path."""
    path = re.sub(r"^\w+:(//[^/]*|(?=/))", "", uri)
    return uri.removesuffix(path), path


def _remove_escapes(text: str) -> str:
    return text if (decoded := unquote(text)) == text else _remove_escapes(decoded)


def _compare_names(fields: list[pa.Field], file_fields: list[pa.Field], is_mapped: bool) -> None:
    """With column mapping, a column is found by its ID, or by its physical name in a file without IDs."""
    stored_fields = {each.name.lower(): each for each in file_fields}
    for field in fields:
        name = field.name
        if is_mapped:
            name = (field.metadata or {}).get(_PHYSICAL_NAME_KEY, name.encode()).decode()
        if (stored := stored_fields.get(name.lower())) is None:
            continue
        if stored.name != name and not (is_mapped and _FIELD_ID_KEY in (stored.metadata or {})):
            raise InputError(
                f"a file of the table spells the column {name!r} as {stored.name!r}, which deltalake "
                "reads as null; rewrite the table's files, as with Spark's OPTIMIZE"
            )
        children, stored_children = (
            [each.field(index) for index in range(each.num_fields)] for each in (field.type, stored.type)
        )
        if pa.types.is_struct(field.type):
            _compare_names(children, stored_children, is_mapped)
        else:  # The names of a list's or a map's children have no meaning.
            for child, stored_child in zip(children, stored_children, strict=False):
                _compare_names([child], [stored_child.with_name(child.name)], is_mapped)


def _estimate_row_size_bytes(table: DeltaTable) -> float:
    files = pa.table(table.get_add_actions()).select(["size_bytes", "num_records"]).drop_null()
    size_bytes, row_count = (pc.sum(column).as_py() or 1 for column in files.columns)
    return float(size_bytes / row_count)
