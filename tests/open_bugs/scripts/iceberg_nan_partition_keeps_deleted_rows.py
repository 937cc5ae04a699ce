"""`outcomes import --iceberg` seals deleted rows of a partition whose value is NaN.

Promise (docs/importing.md): deletion vectors and position deletes apply.
Trigger: a table is partitioned by a float column, and a position delete file without bounds on `file_path` covers its NaN
partition. Spark writes such files with `write.delete.granularity = partition`, and its deletion vectors behave alike.
`control` uses the partition value 1.0.
Cause: `read_rows` (releaser/importing/iceberg.py) relies on pyiceberg's `DeleteFileIndex`, which looks a partition up by
equality, and NaN differs from itself. `has_equality_deletes` (iceberg_metadata.py) compares partitions in the same way.
"""

import math

import pyarrow as pa
import pyarrow.parquet as pq
from public_support import (
    IS_CONTROL,
    build_rows,
    create_iceberg_table,
    describe_import,
    import_window,
    is_refusal,
    run_scenario,
)
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat, ManifestContent, ManifestWriterV2
from pyiceberg.typedef import Record

PARTITION_VALUE = 1.0 if IS_CONTROL else math.nan


def append_file(table, path, rows, content):
    pq.write_table(rows, path)
    data_file = DataFile.from_args(
        content=content,
        file_path=str(path),
        file_format=FileFormat.PARQUET,
        partition=Record(PARTITION_VALUE),
        record_count=len(rows),
        file_size_in_bytes=path.stat().st_size,
    )
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(data_file)


def check_scenario(root):
    rows = build_rows(range(100)).set_column(2, "score", pa.array([PARTITION_VALUE] * 100))
    table = create_iceberg_table(root / "lake", rows.schema)
    table.update_spec().add_identity("score").commit()
    data_path = root / "data.parquet"
    append_file(table, data_path, rows.cast(schema_to_pyarrow(table.schema())), DataFileContent.DATA)
    ManifestWriterV2.content = lambda _: ManifestContent.DELETES  # pyiceberg cannot write a delete manifest.
    deletes = pa.table({"file_path": [str(data_path)] * 40, "pos": list(range(40))})
    append_file(table, root / "deletes.parquet", deletes, DataFileContent.POSITION_DELETES)
    result = import_window(root / "outcomes", "--iceberg", table.metadata_location.removeprefix("file://"))
    return (
        result.get("row_count") == 60 or is_refusal(result),
        "row_count=60, or a refusal",
        describe_import(result),
    )


run_scenario(check_scenario)
