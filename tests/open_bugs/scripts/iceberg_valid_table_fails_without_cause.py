"""`outcomes import --iceberg` fails on two kinds of valid table, and names only a Python exception class.

Trigger 1: a format-3 table whose window column is timestamp_ns gives "TypeError; its message is omitted".
Trigger 2: a required identity-partition column that the data files lack, as after Spark's add_files of a
Hive layout, gives "ResolveError; its message is omitted". `control` uses `timestamp` and an optional
column.
Cause 1: `read_rows` in releaser/importing/iceberg.py passes a string literal, which pyiceberg cannot
convert to timestamp_ns.
Cause 2: `_read_file` passes the required field to `_to_requested_schema`, which applies partition values
only to optional fields.
"""

import datetime
import json
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from public_support import (
    IS_CONTROL,
    WINDOW,
    build_rows,
    create_iceberg_table,
    describe_import,
    import_window,
    is_refusal,
    run_scenario,
)
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record


def append_data_file(table, path, rows, field_ids, partition):
    fields = [
        field.with_metadata({"PARQUET:field_id": str(field_id)})
        for field, field_id in zip(rows.schema, field_ids, strict=False)
    ]
    pq.write_table(rows.cast(pa.schema(fields)), path)
    data_file = DataFile.from_args(
        content=DataFileContent.DATA,
        file_path=str(path),
        file_format=FileFormat.PARQUET,
        partition=partition,
        record_count=len(rows),
        file_size_in_bytes=path.stat().st_size,
    )
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(data_file)


def create_nanosecond_table(directory):
    rows = build_rows(range(100), datetime.datetime.combine(WINDOW, datetime.time(12)))
    table = create_iceberg_table(directory, rows.schema)
    rows = rows.set_column(1, "day", rows["day"].cast(pa.timestamp("us" if IS_CONTROL else "ns")))
    append_data_file(table, directory / "data.parquet", rows, [1, 2, 3], Record())
    path = Path(table.metadata_location.removeprefix("file://"))
    metadata = json.loads(path.read_text()) | {
        "format-version": 3,
        "next-row-id": 0,
    }  # pyiceberg cannot write format 3.
    metadata["schemas"][0]["fields"][1]["type"] = "timestamp" if IS_CONTROL else "timestamp_ns"
    path.write_text(json.dumps(metadata))
    return path


def create_migrated_table(directory):
    rows = build_rows(range(100))
    table = create_iceberg_table(
        directory, rows.schema.set(1, pa.field("day", pa.date32(), nullable=IS_CONTROL))
    )
    table.update_spec().add_identity("day").commit()
    partition = Record((WINDOW - datetime.date(1970, 1, 1)).days)
    append_data_file(table, directory / "data.parquet", rows.drop_columns("day"), [1, 3], partition)
    return table.metadata_location.removeprefix("file://")


def check_scenario(root):
    results = {
        name: import_window(root / f"outcomes-{name}", "--iceberg", create_table(root / name))
        for name, create_table in (
            ("nanosecond", create_nanosecond_table),
            ("migrated", create_migrated_table),
        )
    }
    is_correct = all(
        result.get("row_count") == 100
        or (is_refusal(result) and "message is omitted" not in result["error"]["message"])
        for result in results.values()
    )
    actual = "; ".join(f"{name}: {describe_import(result)}" for name, result in results.items())
    return is_correct, "row_count=100, or a refusal that names the cause", actual


run_scenario(check_scenario)
