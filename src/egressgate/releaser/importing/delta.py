"""Reads a Delta Lake table through `scan`, which applies deletion vectors. A list of its files does not."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

import pyarrow as pa
import pyarrow.compute as pc
from deltalake import DeltaTable

from egressgate.releaser.importing.source import (
    Comparison,
    TableSnapshot,
    build_sql_predicate,
    choose_batch_row_count,
)
from egressgate.releaser.importing.store_options import split_store_options


@contextmanager
def open_snapshot(uri: str) -> Iterator[TableSnapshot]:
    location, options = split_store_options(uri)
    table = DeltaTable(location, storage_options=options)  # It stays at this version.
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
        reader = table.scan(columns, build_sql_predicate(window_column, comparisons), settings)
        yield from pa.RecordBatchReader.from_stream(reader).cast(read_schema(columns))

    yield TableSnapshot(str(table.version()), schema.names, read_schema, read_rows)


def _estimate_row_size_bytes(table: DeltaTable) -> float:
    files = pa.table(table.get_add_actions()).select(["size_bytes", "num_records"]).drop_null()
    size_bytes, row_count = (pc.sum(column).as_py() or 1 for column in files.columns)
    return float(size_bytes / row_count)
