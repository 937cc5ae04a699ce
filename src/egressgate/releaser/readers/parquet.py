"""Parquet. Each row group is a segment.

Vectors are decoded in small chunks. The other columns, which cost more for each batch than for each value,
are decoded in large batches by a second reader, on another thread if there is one.
"""

from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import lru_cache, partial

import pyarrow as pa
import pyarrow.parquet as pq

from egressgate.privacy.plan import normalize_label
from egressgate.releaser.causes import Anomaly
from egressgate.releaser.readers.base import (
    Batches,
    DamagedFileError,
    NotSmallError,
    Segment,
    build_partition_columns,
    find_column_indexes,
    get_batch_row_count,
    get_columns,
)
from egressgate.releaser.readers.duckdb_arrays import iterate_batches
from egressgate.releaser.readers.validation import validate_structure
from egressgate.releaser.readers.workers import Workers
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sums.batches import EncodedBatch, encode_batch
from egressgate.releaser.sums.layout import Layout

# Without a stream buffer, pyarrow loads a whole column chunk, and memory would grow with the row group.
_STREAM_BUFFER_SIZE_BYTES = 64 * 1024
# A smaller row group is prefetched whole, so the buffer would only add copies, under the GIL.
_MAX_UNBUFFERED_SIZE_BYTES = 16 * 2**20
# pyarrow passes over a vector's values and levels several times, so a chunk of them should fit the L2 cache.
# A small row group has smaller chunks, because its time goes on the first touch of the decoder's buffers.
_MIN_CHUNK_VALUE_COUNT, _MAX_CHUNK_VALUE_COUNT = 2**16, 2**19
_MIN_CHUNK_COUNT = 8
_LENGTH_MESSAGE = "the columns of a row group differ in length"


def list_segments(file: OutcomeFile, layout: Layout) -> list[Segment]:
    with file.open_random_access() as source:
        parquet_file = pq.ParquetFile(source)
        metadata, schema = parquet_file.metadata, parquet_file.schema_arrow
    group_indexes = range(metadata.num_row_groups)
    if (row_count := sum(metadata.row_group(index).num_rows for index in group_indexes)) < metadata.num_rows:
        raise DamagedFileError("the row groups have fewer rows than the footer states")
    if row_count == 0:
        return []  # A writer that infers the schema from the rows gives such a part no columns.
    fields = {name: schema[index] for name, index in find_column_indexes(schema.names, file, layout).items()}
    return [partial(_read_row_group, file, layout, metadata, fields, index) for index in group_indexes]


def read_small_file(file: OutcomeFile, layout: Layout, anomalies: list[Anomaly]) -> Iterator[pa.Table]:
    with file.open_random_access() as source:
        reader = pq.ParquetReader()  # With the settings of ParquetFile, but without its work for each column.
        reader.open(source, pre_buffer=False, page_checksum_verification=True, arrow_extensions_enabled=True)
        if (row_count := reader.metadata.num_rows) > get_batch_row_count(layout):
            raise NotSmallError
        indexes = _select_leaf_columns(tuple(path[0] for path in reader.column_paths), layout.column_names)
        table = reader.read_all(indexes, use_threads=False)
    if table.num_rows != row_count:
        raise DamagedFileError("the row groups do not have the number of rows that the footer states")
    # Tables without columns would lose their rows when they are concatenated.
    yield table if table.num_columns else pa.table({"": pa.nulls(row_count)})


@lru_cache(maxsize=64)
def _select_leaf_columns(leaf_names: tuple[str, ...], column_names: tuple[str, ...]) -> list[int]:
    return [index for index, name in enumerate(leaf_names) if normalize_label(name) in column_names]


def encode_table(
    table: pa.Table, file: OutcomeFile, layout: Layout, anomalies: list[Anomaly]
) -> EncodedBatch:
    indexes = find_column_indexes(table.column_names, file, layout)
    for column in table.columns:
        for chunk in column.chunks if pa.types.is_dictionary(column.type) else ():
            validate_structure(chunk)  # pyarrow does not check dictionary indexes.
    columns = get_columns(table.select(list(indexes.values())).rename_columns(list(indexes)))
    return encode_batch(build_partition_columns(file, layout, table.num_rows) | columns, layout, anomalies)


def _read_row_group(
    file: OutcomeFile,
    layout: Layout,
    metadata: pq.FileMetaData,
    fields: dict[str, pa.Field],
    index: int,
    workers: Workers,
) -> Batches:
    file_names = {name: field.name for name, field in fields.items()}
    label_names = [file_names[column.name] for column in layout.label_columns if column.name in file_names]
    # Do not ask for the metadata of a column chunk: pyarrow aborts the process if it is damaged or encrypted.
    group_row_count, batch_row_count = metadata.row_group(index).num_rows, get_batch_row_count(layout)
    chunk_row_count = _get_chunk_row_count(group_row_count, layout)
    group_size_bytes = metadata.row_group(index).total_byte_size
    is_in_memory = file.prefetched is not None and 0 < group_size_bytes <= _MAX_UNBUFFERED_SIZE_BYTES

    def read_batches(
        names: list[str], row_count: int, dictionary_names: list[str]
    ) -> Iterator[pa.RecordBatch]:
        parquet_file = pq.ParquetFile(
            source,
            metadata=metadata,
            read_dictionary=dictionary_names,
            buffer_size=0 if is_in_memory else _STREAM_BUFFER_SIZE_BYTES,
            pre_buffer=False,
            page_checksum_verification=True,
        )
        # pyarrow ends a damaged row group early, without an error.
        decoded_row_count = 0
        for batch in iterate_batches(parquet_file, source, index, names, row_count):
            decoded_row_count += batch.num_rows
            yield batch
        if decoded_row_count != group_row_count:
            raise DamagedFileError(
                f"row group {index} does not have the number of rows that the footer states"
            )

    def encode_columns(item: tuple[pa.RecordBatch, list[pa.RecordBatch]]) -> EncodedBatch:
        batch, chunks = item
        for name in label_names:
            validate_structure(batch[name])  # pyarrow does not check dictionary indexes.
        columns = {
            name: [chunk[file_name] for chunk in chunks] if file_name in chunked_names else batch[file_name]
            for name, file_name in file_names.items()
        }
        return encode_batch(build_partition_columns(file, layout, batch.num_rows) | columns, layout)

    if group_row_count <= batch_row_count:
        workers = Workers()  # One batch has nothing to overlap with, except other row groups.
    is_chunked = group_row_count > 2 * chunk_row_count
    chunked_names = [
        file_names[name] for name in sorted(layout.vector_only_names & file_names.keys()) if is_chunked
    ]
    with file.open_random_access() as source:
        # pyarrow rebuilds a dictionary for each batch, and that of a unit column grows with the rows.
        has_unit_dictionary = layout.unit_column in fields and pa.types.is_dictionary(
            fields[layout.unit_column].type
        )
        unit_names = [file_names[layout.unit_column]] if has_unit_dictionary else []
        names = [name for name in file_names.values() if name not in chunked_names + unit_names]
        batches = _decode_columns(partial(read_batches, names, batch_row_count), label_names)
        if unit_names:
            batches = _append_column(batches, read_batches(unit_names, max(1, group_row_count), []))
        if chunked_names:
            chunks = read_batches(chunked_names, chunk_row_count, [])
            items = _attach_chunks(workers.prefetch_items(batches), chunks)
        else:
            items = ((batch, []) for batch in batches)
        yield from workers.map_items(encode_columns, items)


def _decode_columns(
    read_batches: Callable[[list[str]], Iterator[pa.RecordBatch]], dictionary_names: list[str]
) -> Iterator[pa.RecordBatch]:
    """Decode `dictionary_names` as dictionaries, which is faster, for as long as pyarrow can.

    It cannot for a page with a delta encoding. Writers switch to one when a column has many distinct values,
    so that page may come at any row. A damaged page fails again in the second reading.
    """
    decoded_row_count = 0
    with suppress(OSError, pa.ArrowNotImplementedError):
        for batch in read_batches(dictionary_names):
            decoded_row_count += batch.num_rows
            yield batch
        return
    for batch in read_batches([]):
        if batch.num_rows > decoded_row_count:
            yield batch.slice(decoded_row_count)
        decoded_row_count = max(0, decoded_row_count - batch.num_rows)


def _append_column(
    batches: Iterator[pa.RecordBatch], chunks: Iterator[pa.RecordBatch]
) -> Iterator[pa.RecordBatch]:
    """Add to each batch its rows of the only column of `chunks`."""
    for batch, own_chunks in _attach_chunks(batches, chunks):
        rows = pa.concat_batches(own_chunks)
        yield batch.append_column(rows.field(0), rows.column(0))


def _get_chunk_row_count(group_row_count: int, layout: Layout) -> int:
    value_count = max(group_row_count * layout.values_per_row // _MIN_CHUNK_COUNT, _MIN_CHUNK_VALUE_COUNT)
    return max(1, min(value_count, _MAX_CHUNK_VALUE_COUNT) // layout.values_per_row)


def _attach_chunks(
    batches: Iterator[pa.RecordBatch], chunks: Iterator[pa.RecordBatch]
) -> Iterator[tuple[pa.RecordBatch, list[pa.RecordBatch]]]:
    """Yield each batch with the chunks, of other columns, that hold the same rows."""
    excess: list[pa.RecordBatch] = []
    for batch in batches:
        own_chunks, excess = excess, []
        missing_count = batch.num_rows - sum(map(len, own_chunks))
        while missing_count > 0 and (chunk := next(chunks, None)) is not None:
            own_chunks.append(chunk)
            missing_count -= chunk.num_rows
        if missing_count > 0:
            raise DamagedFileError(_LENGTH_MESSAGE)
        if missing_count < 0:
            own_chunks[-1], excess = own_chunks[-1][:missing_count], [own_chunks[-1][missing_count:]]
        yield batch, own_chunks
    if excess or next(chunks, None) is not None:
        raise DamagedFileError(_LENGTH_MESSAGE)
