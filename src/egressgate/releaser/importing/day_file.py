"""The one Parquet file of an import. Its footer records what was imported."""

from collections.abc import Iterable, Iterator
from typing import BinaryIO

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from egressgate.releaser.stores.store import FileEntry, Store

_ORIGIN_KEY = b"egressgate_import"
_ROW_GROUP_SIZE_BYTES, _MAX_GROUP_BATCH_COUNT = 16 * 2**20, 256
_TRAILER_SIZE_BYTES = 8  # The footer's size and the magic.


class ImportOrigin(msgspec.Struct, frozen=True):
    source: str
    window_column: str
    columns: list[str]
    snapshot: str = ""
    address_sha256: str | None = None  # Release 0.5.0 stored none.
    catalog_sha256: str | None = None  # As in `TableSource`. Release 0.5.0 stored none.


def write_day_file(
    origin: ImportOrigin, schema: pa.Schema, batches: Iterable[pa.RecordBatch], file: BinaryIO
) -> None:
    with pq.ParquetWriter(
        file,
        schema,
        write_page_checksum=True,
        use_dictionary=[field.name for field in schema if not pa.types.is_floating(field.type)],
    ) as writer:
        for group in _group_batches(batches):
            writer.write_table(pa.Table.from_batches(group))
        writer.add_key_value_metadata({_ORIGIN_KEY: msgspec.json.encode(origin)})


def _group_batches(batches: Iterable[pa.RecordBatch]) -> Iterator[list[pa.RecordBatch]]:
    group, size_bytes = [], 0
    for batch in batches:
        group.append(batch)
        size_bytes += batch.nbytes
        if size_bytes >= _ROW_GROUP_SIZE_BYTES or len(group) == _MAX_GROUP_BATCH_COUNT:
            yield group
            group, size_bytes = [], 0
    if group:
        yield group


def read_footer(store: Store, entry: FileEntry) -> tuple[ImportOrigin | None, int]:
    """Return the file's origin, unless another program wrote it, and its row count."""
    footer_size_bytes = int.from_bytes(store.read_file(entry, -_TRAILER_SIZE_BYTES)[:4], "little")
    footer = store.read_file(entry, -footer_size_bytes - _TRAILER_SIZE_BYTES)
    metadata = pq.read_metadata(pa.BufferReader(footer))
    data = (metadata.metadata or {}).get(_ORIGIN_KEY)
    return (None if data is None else msgspec.json.decode(data, type=ImportOrigin)), metadata.num_rows
