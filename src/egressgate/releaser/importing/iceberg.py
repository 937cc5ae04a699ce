"""Reads an Iceberg table. pyiceberg plans the scan and maps each file's columns to the table's.

Its own readers hold whole files in memory, so this module decodes Parquet one batch at a time.
"""

import logging
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import contextmanager
from functools import cache, partial
from pathlib import Path
from typing import NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
from pyiceberg import expressions
from pyiceberg.catalog import load_catalog
from pyiceberg.io import InputStream
from pyiceberg.io.pyarrow import (
    ArrowAccessor,
    ArrowProjectionVisitor,
    _get_column_projection_values,
    _read_all_delete_files,
    pyarrow_to_schema,
    schema_to_pyarrow,
)
from pyiceberg.manifest import FileFormat
from pyiceberg.schema import Schema, visit_with_partner
from pyiceberg.table import DataScan, FileScanTask, Table
from pyiceberg.types import ListType, MapType
from pyiceberg.utils.config import Config

from egressgate.errors import InputError
from egressgate.releaser.importing.iceberg_io import build_io_properties
from egressgate.releaser.importing.iceberg_metadata import (
    METADATA_SUFFIXES,
    has_equality_deletes,
    load_hadoop_table,
    load_static_table,
    refuse_nan_deletes,
)
from egressgate.releaser.importing.source import Comparison, TableSnapshot, choose_batch_row_count
from egressgate.releaser.importing.store_options import open_store_options

Result = TypeVar("Result")

_READ_BUFFER_SIZE_BYTES = 2**20  # For each column.
_PREDICATES: dict[str, Callable[..., expressions.BooleanExpression]] = {
    ">": expressions.GreaterThan,
    ">=": expressions.GreaterThanOrEqual,
    "<": expressions.LessThan,
    "!=": expressions.NotEqualTo,
}
_CATALOG_TIMEOUT_SECONDS = 60
_CATALOG_ADDRESS_PROPERTIES = (
    "uri",
    "prefix",
    "client.region",
    "glue.id",
    "glue.region",
    "glue.endpoint",
    "dynamodb.region",
    "table-name",
    "gcp.bigquery.project-id",
)

logging.getLogger("pyiceberg").addHandler(logging.NullHandler())  # Its warnings can quote credentials.


@contextmanager
def open_snapshot(name: str, catalog_name: str | None) -> Iterator[TableSnapshot]:
    if _is_catalog_table(name, catalog_name):
        yield _build_snapshot(_call_catalog(lambda: load_catalog(catalog_name).load_table(name)))
        return
    with open_store_options(name) as (location, options):
        yield _build_snapshot(_load_static_table(location, options))


def find_catalog_address(name: str, catalog_name: str | None) -> dict[str, str] | None:
    """Return the configured properties that select the catalog of table `name`. `uri` can have a password."""
    try:
        if not _is_catalog_table(name, catalog_name):
            return None
        config = Config()
        properties = config.get_catalog_config(
            catalog_name := catalog_name or config.get_default_catalog_name()
        )
    except (OSError, ValueError):  # `open_snapshot` reports the error.
        return None
    if not properties:
        return None
    # In a catalog other than REST, `warehouse` is only the default location of new tables.
    is_rest = str(properties.get("uri")).startswith("http")
    keys = (*_CATALOG_ADDRESS_PROPERTIES, *(["warehouse"] if is_rest else []))
    return {"name": catalog_name} | {key: str(properties[key]) for key in keys if properties.get(key)}


def _is_catalog_table(name: str, catalog_name: str | None) -> bool:
    return catalog_name is not None or not ("/" in name or Path(name).exists())


def _build_snapshot(table: Table) -> TableSnapshot:
    """`table` stays at its snapshot."""

    def read_schema(columns: list[str]) -> pa.Schema:
        return schema_to_pyarrow(table.schema().select(*columns), include_field_ids=False)

    def read_rows(
        columns: list[str], window_column: str, comparisons: Sequence[Comparison]
    ) -> Iterator[pa.RecordBatch]:
        scan, schema = table.scan(selected_fields=tuple(columns)), read_schema(columns)
        time_suffix = ""
        if pa.types.is_timestamp(window_type := schema.field(window_column).type):
            time_suffix = "T00:00:00+00:00" if window_type.tz else "T00:00:00"
            if window_type.unit == "ns":  # pyiceberg has no literal of that type, so every file is read.
                comparisons = ()
        for operator, day in comparisons:
            scan = scan.filter(_PREDICATES[operator](window_column, day + time_suffix))
        is_remote = table.catalog.supports_server_side_planning()
        tasks = _plan_in_catalog(scan) if is_remote else list(scan.plan_files())
        if has_equality_deletes(table, tasks):
            raise NotImplementedError("equality deletes")
        refuse_nan_deletes(table, tasks)
        for task in tasks:
            for batch in _read_file(table, scan.projection(), task):
                yield batch.cast(schema)

    column_names = [field.name for field in table.schema().fields]
    return TableSnapshot(
        str(table.metadata.current_snapshot_id or "none"), column_names, read_schema, read_rows
    )


def _plan_in_catalog(scan: DataScan) -> list[FileScanTask]:
    """Without a snapshot's ID, the catalog would plan its newest."""
    if (snapshot_id := scan.table_metadata.current_snapshot_id) is None:
        return []
    _allow_null_partition_values()
    try:
        return _call_catalog(lambda: list(scan.update(snapshot_id=snapshot_id).plan_files()))
    except ValueError as error:
        if type(error).__name__ != "ValidationError":
            raise
        raise InputError(
            "pyiceberg rejects the catalog's scan plan; set the catalog's scan-planning-mode to client"
        ) from None


@cache
def _allow_null_partition_values() -> None:
    """pyiceberg's models of a scan plan reject them. Each model is rebuilt after those that it contains."""
    from pyiceberg.catalog import rest
    from pyiceberg.catalog.rest import scan_planning as models

    file_models = models.RESTDataFile, models.RESTPositionDeleteFile, models.RESTEqualityDeleteFile
    for file_model in file_models:
        file_model.model_fields["partition"].annotation = list[models.PrimitiveTypeValue | None]
    for model in (*file_models, models.RESTFileScanTask, models.ScanTasks, models.PlanCompleted):
        model.model_rebuild(force=True)
    rest._PLANNING_RESPONSE_ADAPTER = type(rest._PLANNING_RESPONSE_ADAPTER)(models.PlanningResponse)


def _call_catalog(call: Callable[[], Result]) -> Result:
    """A catalog's requests have no timeout, so they run in a thread that cannot delay the process's exit."""
    result: Future[Result] = Future()

    def run_call() -> None:
        try:
            result.set_result(call())
        except Exception as error:
            result.set_exception(error)

    threading.Thread(target=run_call, daemon=True).start()
    return result.result(_CATALOG_TIMEOUT_SECONDS)


def _load_static_table(location: str, options: dict[str, str]) -> Table:
    if options and not location.startswith("s3:"):
        raise InputError(
            "--iceberg accepts no URL but s3://; name a table of another store through its catalog"
        )
    properties = build_io_properties(options)
    if location.endswith(METADATA_SUFFIXES):
        return load_static_table(location, properties)
    return load_hadoop_table(location, properties)


class _DataFile(NamedTuple):
    schema: pa.Schema
    row_count: int
    read_batches: Callable[[list[str]], Iterator[pa.RecordBatch]]


def _open_parquet_file(stream: InputStream) -> _DataFile:
    file = pq.ParquetFile(
        stream,
        buffer_size=_READ_BUFFER_SIZE_BYTES,
        pre_buffer=False,
        page_checksum_verification=True,
        coerce_int96_timestamp_unit="us",  # Nanoseconds overflow after the year 2262.
    )
    return _DataFile(file.schema_arrow, file.metadata.num_rows, partial(_read_row_groups, file))


def _open_orc_file(stream: InputStream) -> _DataFile:
    file = ds.OrcFileFormat().make_fragment(stream)
    return _DataFile(file.physical_schema, file.count_rows(), lambda names: file.to_batches(columns=names))


def _read_file(table: Table, schema: Schema, task: FileScanTask) -> Iterator[pa.RecordBatch]:
    if any(file.file_format == FileFormat.AVRO for file in (task.file, *task.delete_files)):
        raise InputError("pyiceberg cannot read files in the Avro format; rewrite the table's as Parquet")
    has_microseconds = table.format_version <= 2
    with table.io.new_input(task.file.file_path).open() as stream:
        open_file = _open_orc_file if task.file.file_format == FileFormat.ORC else _open_parquet_file
        file = open_file(stream)
        file_schema = pyarrow_to_schema(
            file.schema, table.name_mapping(), has_microseconds, table.format_version
        )
        partition_values = _get_column_projection_values(
            task.file, schema, table.schema(), table.specs()[task.file.spec_id], file_schema.field_ids
        )
        # The visitor fills in a partition's value only for an optional column.
        schema = Schema(
            *(
                field.model_copy(update={"required": False}) if field.field_id in partition_values else field
                for field in schema.fields
            )
        )
        file_schema = Schema(*(field for field in file_schema.fields if field.field_id in schema.field_ids))
        batches = file.read_batches([field.name for field in file_schema.fields])
        deletes = _read_all_delete_files(table.io, [task]).get(task.file.file_path)
        visitor = _NullPreservingVisitor(
            file_schema,
            downcast_ns_timestamp_to_us=has_microseconds,
            projected_missing_fields=partition_values,
            allow_timestamp_tz_mismatch=True,
        )
        for batch in _remove_deleted_rows(batches, deletes, file.row_count) if deletes else batches:
            rows = visit_with_partner(schema, batch, visitor, ArrowAccessor(file_schema))
            yield pa.RecordBatch.from_struct_array(rows)


class _NullPreservingVisitor(ArrowProjectionVisitor):
    """The base class rebuilds a list or a map of structs without its validity bitmap."""

    def list(self, list_type: ListType, list_array: pa.Array, value_array: pa.Array) -> pa.Array:
        return _copy_nulls(list_array, super().list(list_type, list_array, value_array))

    def map(
        self, map_type: MapType, map_array: pa.Array, key_result: pa.Array, value_result: pa.Array
    ) -> pa.Array:
        return _copy_nulls(map_array, super().map(map_type, map_array, key_result, value_result))


def _copy_nulls(source: pa.Array, target: pa.Array) -> pa.Array:
    if target is None or target.null_count == source.null_count:
        return target
    return target.take(pa.array(np.arange(len(source)), mask=source.is_null().to_numpy(zero_copy_only=False)))


def _read_row_groups(file: pq.ParquetFile, columns: list[str]) -> Iterator[pa.RecordBatch]:
    for index in range(file.num_row_groups):
        group = file.metadata.row_group(index)
        row_count = choose_batch_row_count(group.total_byte_size / max(1, group.num_rows))
        yield from file.iter_batches(row_count, [index], columns)


def _remove_deleted_rows(
    batches: Iterator[pa.RecordBatch], deletes: list[pa.ChunkedArray], row_count: int
) -> Iterator[pa.RecordBatch]:
    is_current = np.ones(row_count, bool)
    for positions in deletes:
        is_current[positions.to_numpy()] = False
    offset = 0
    for batch in batches:
        yield batch.filter(is_current[offset : offset + len(batch)])
        offset += len(batch)
