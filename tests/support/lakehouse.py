"""Commits the row-level deletes that Spark and Flink write, and deltalake and pyiceberg do not."""

import json
import struct
import uuid
from base64 import b85encode
from pathlib import Path
from unittest import mock

import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import orc
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat, ManifestContent, ManifestWriterV2
from pyiceberg.table import Table
from pyiceberg.typedef import Record
from pyroaring import BitMap64

_BITMAP_MAGIC = 1681511377
_Z85_TRANSLATION = str.maketrans(
    "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz!#$%&()*+-;<=>?@^_`{|}~",
    "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#",
)


def commit_deletion_vector(directory: Path, positions: list[int]) -> None:
    """Delete rows of the only file of a Delta Lake table at version 0."""
    lines = (directory / f"_delta_log/{0:020}.json").read_text().splitlines()
    (add,) = (action["add"] for action in map(json.loads, lines) if "add" in action)
    data = struct.pack("<I", _BITMAP_MAGIC) + BitMap64(positions).serialize()
    vector = {
        "storageType": "i",
        "pathOrInlineDv": b85encode(data, pad=True).decode().translate(_Z85_TRANSLATION),
        "sizeInBytes": len(data),
        "cardinality": len(positions),
    }
    features = dict.fromkeys(("readerFeatures", "writerFeatures"), ("deletionVectors",))
    actions = [
        {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, **features}},
        {"remove": {"path": add["path"], "dataChange": True, "deletionTimestamp": 0}},
        {"add": add | {"deletionVector": vector}},
    ]
    (directory / f"_delta_log/{1:020}.json").write_text("\n".join(map(json.dumps, actions)))


def commit_data_file(table: Table, rows: pa.Table, partition: Record) -> None:
    """Add a file that has the first columns of `table`, in any types."""
    path = Path(table.location().removeprefix("file://"), f"{uuid.uuid4()}.parquet")
    fields = [
        each.with_metadata({"PARQUET:field_id": str(number)}) for number, each in enumerate(rows.schema, 1)
    ]
    pq.write_table(rows.cast(pa.schema(fields)), path)
    _append_data_file(table, path, FileFormat.PARQUET, len(rows), partition)


def commit_orc_file(table: Table, rows: pa.Table) -> None:
    """Add a file without field IDs to an unpartitioned table that has a name mapping."""
    orc.write_table(rows, path := Path(table.location().removeprefix("file://"), f"{uuid.uuid4()}.orc"))
    _append_data_file(table, path, FileFormat.ORC, len(rows), Record())


def _append_data_file(
    table: Table, path: Path, file_format: FileFormat, row_count: int, partition: Record
) -> None:
    data_file = DataFile.from_args(
        content=DataFileContent.DATA,
        file_path=str(path),
        file_format=file_format,
        partition=partition,
        record_count=row_count,
        file_size_in_bytes=path.stat().st_size,
    )
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(data_file)


def commit_delete_file(table: Table, rows: pa.Table, content: DataFileContent, **fields: object) -> None:
    """Add a delete file to an Iceberg table. `fields` may have its statistics and its partition."""
    path = Path(table.location().removeprefix("file://"), f"data/{uuid.uuid4()}-deletes.parquet")
    pq.write_table(rows, path)
    delete_file = DataFile.from_args(
        content=content,
        file_path=str(path),
        record_count=len(rows),
        file_size_in_bytes=path.stat().st_size,
        equality_ids=[1] if content == DataFileContent.EQUALITY_DELETES else None,
        **{"partition": Record(), "file_format": FileFormat.PARQUET, **fields},
    )
    with (
        mock.patch.object(ManifestWriterV2, "content", return_value=ManifestContent.DELETES),
        table.transaction() as transaction,
        transaction.update_snapshot().fast_append() as append,
    ):
        append.append_data_file(delete_file)
