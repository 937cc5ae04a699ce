"""Parquet. Each row group is a segment, and pyarrow's own threads decode its columns in parallel."""

from functools import partial

import pyarrow as pa
import pyarrow.parquet as pq

from egressgate.releaser.batches import EncodedBatch, encode_record_batch
from egressgate.releaser.files import OutcomeFile
from egressgate.releaser.layout import Layout
from egressgate.releaser.readers.base import Batches, Segment, find_column_indexes, get_batch_row_count
from egressgate.releaser.workers import Workers

# Without a stream buffer, pyarrow loads a whole column chunk, and memory would grow with the row group.
_STREAM_BUFFER_SIZE_BYTES = 64 * 1024


def list_segments(file: OutcomeFile, layout: Layout) -> list[Segment]:
    with file.open_random_access() as source:
        parquet_file = pq.ParquetFile(source)
        metadata, file_names = parquet_file.metadata, parquet_file.schema_arrow.names
    names = [file_names[index] for index in find_column_indexes(file_names, layout)]
    return [
        partial(_read_row_group, file, layout, metadata, names, index)
        for index in range(metadata.num_row_groups)
    ]


def _read_row_group(
    file: OutcomeFile,
    layout: Layout,
    metadata: pq.FileMetaData,
    names: list[str],
    index: int,
    workers: Workers,
) -> Batches:
    file_names = dict(zip(layout.column_names, names, strict=True))
    label_names = [file_names[column.name] for column in layout.label_columns]

    def encode_columns(batch: pa.RecordBatch) -> EncodedBatch:
        batch.select(label_names).validate(full=True)  # pyarrow does not check dictionary indexes.
        return encode_record_batch(batch.select(names), layout)

    with file.open_random_access() as source:
        parquet_file = pq.ParquetFile(
            source,
            metadata=metadata,
            read_dictionary=label_names,
            buffer_size=_STREAM_BUFFER_SIZE_BYTES,
            pre_buffer=False,
            page_checksum_verification=True,
        )
        batches = parquet_file.iter_batches(
            get_batch_row_count(layout), [index], names, use_threads=workers.executor is not None
        )
        yield from workers.map_items(encode_columns, batches)
