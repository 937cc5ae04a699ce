"""Parquet. Each row group is a segment. pyarrow decodes every column that parquet_vectors does not."""

from functools import partial

import pyarrow as pa
import pyarrow.parquet as pq

from egressgate.releaser.batches import encode_batch
from egressgate.releaser.files import OutcomeFile
from egressgate.releaser.layout import Layout
from egressgate.releaser.readers.base import Batches, Segment, find_column_indexes, get_batch_row_count
from egressgate.releaser.readers.parquet_pages import list_pages
from egressgate.releaser.readers.parquet_vectors import VectorReader, describe_column
from egressgate.releaser.workers import Workers

# Without a stream buffer, pyarrow loads a whole column chunk, and memory would grow with the row group.
_STREAM_BUFFER_SIZE_BYTES = 64 * 1024
# Below this size of a row group, reading pages gains less than opening them costs.
_MIN_PAGED_SIZE_BYTES = 2 * 2**20


def list_segments(file: OutcomeFile, layout: Layout) -> list[Segment]:
    with file.open_random_access() as source:
        parquet_file = pq.ParquetFile(source)
        metadata, schema = parquet_file.metadata, parquet_file.schema_arrow
    indexes = find_column_indexes(schema.names, layout)
    fields = dict(zip(layout.column_names, map(schema.field, indexes), strict=True))
    return [
        partial(_read_row_group, file, layout, metadata, fields, index)
        for index in range(metadata.num_row_groups)
    ]


def _read_row_group(
    file: OutcomeFile,
    layout: Layout,
    metadata: pq.FileMetaData,
    fields: dict[str, pa.Field],
    row_group_index: int,
    workers: Workers,
) -> Batches:
    """`fields` has the file's field for each of `layout.column_names`."""
    label_names = [fields[column.name].name for column in layout.label_columns]
    with file.open_random_access() as source:
        parquet_file = pq.ParquetFile(
            source,
            metadata=metadata,
            read_dictionary=label_names,
            buffer_size=_STREAM_BUFFER_SIZE_BYTES,
            pre_buffer=False,
            page_checksum_verification=True,
        )
        vector_readers = {}
        # Listing pages takes one read for each, which an object store would make slow.
        if file.is_local and metadata.row_group(row_group_index).total_byte_size >= _MIN_PAGED_SIZE_BYTES:
            for name in sorted(layout.vector_only_names):
                if reader := _open_vectors(source, parquet_file, fields[name], row_group_index, workers):
                    vector_readers[name] = reader
        file_names = {name: field.name for name, field in fields.items() if name not in vector_readers}
        for batch in parquet_file.iter_batches(
            get_batch_row_count(layout), [row_group_index], list(file_names.values()), use_threads=False
        ):
            batch.select(label_names).validate(full=True)  # pyarrow does not check dictionary indexes.
            columns = {name: batch[file_name] for name, file_name in file_names.items()}
            columns |= {name: reader.read_rows(batch.num_rows) for name, reader in vector_readers.items()}
            yield encode_batch(batch.num_rows, columns, layout)
        for reader in vector_readers.values():
            reader.check_end()


def _open_vectors(
    source: pa.NativeFile,
    parquet_file: pq.ParquetFile,
    field: pa.Field,
    row_group_index: int,
    workers: Workers,
) -> VectorReader | None:
    """Return None if pyarrow is to decode the column."""
    leaf_index = [path[0] for path in parquet_file.reader.column_paths].index(field.name)
    column = describe_column(field, parquet_file.schema.column(leaf_index))
    if column is None:
        return None
    # If the chunk's metadata is damaged or encrypted, reading a row raises, but `column` aborts the process.
    next(parquet_file.iter_batches(1, [row_group_index], [field.name], use_threads=False), None)
    pages = list_pages(source, parquet_file.metadata.row_group(row_group_index).column(leaf_index))
    return VectorReader(source, column, pages, workers) if pages else None
