"""Parquet. Each row group is a segment.

Vectors are decoded in small chunks. The other columns, which cost more for each batch than for each value,
are decoded in large batches by a second reader, on another thread if there is one.
"""

import zlib
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache, partial
from typing import NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq

from egressgate.privacy.plan import normalize_label
from egressgate.releaser.causes import Anomaly
from egressgate.releaser.parts.pandas_index import METADATA_KEY
from egressgate.releaser.readers.base import (
    Batches,
    DamagedFileError,
    NotSmallError,
    build_index_columns,
    build_partition_columns,
    check_decoded_size,
    check_index_columns,
    count_batch_rows,
    find_column_indexes,
    find_index_columns,
    get_batch_row_count,
    get_columns,
)
from egressgate.releaser.readers.duckdb_arrays import iterate_batches
from egressgate.releaser.readers.parquet_metadata import Footer, FooterTemplate, open_reader, parse_row_group
from egressgate.releaser.readers.parquet_pages import Forecast, Forecaster, is_small
from egressgate.releaser.readers.parquet_types import SCHEMA_KEY, find_stored_types, restore_type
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
_MAX_DICTIONARY_GROWTH_BYTES, _MAX_LABEL_BATCH_SIZE_BYTES = 4 * 2**20, 32 * 2**20
_MIN_PLAIN_BATCH_ROW_COUNT = 2048  # With fewer, one long label would slow the rest of its row group.
_LENGTH_MESSAGE = "the columns of a row group differ in length"


class _FileSchema(NamedTuple):
    template: FooterTemplate
    file_names: dict[str, str]  # Of the plan's columns, by normalized name.
    text_label_names: list[str]
    stored_types: dict[str, pa.DataType]
    index_columns: dict[str, range]


@dataclass(frozen=True, slots=True)
class RowGroupSegment:
    file: OutcomeFile
    layout: Layout
    schema: _FileSchema
    compressed_metadata: bytes  # It describes every column, and is kept for the whole read.
    rows: range
    stored_ranges: list[range]
    is_in_memory: bool
    forecast: Forecast

    def __call__(self, workers: Workers) -> Batches:
        return _read_row_group(self, workers)


def list_segments(file: OutcomeFile, layout: Layout) -> list[RowGroupSegment]:
    with file.open_random_access() as source:
        footer = Footer(source, file.size_bytes)
        reader, has_latency = footer.template.open_reader(), file.prefetched is not None
        leaves, forecaster = (
            _find_leaves(reader, layout),
            Forecaster(source, has_latency and not file.is_small, layout),
        )
        segments, rows, schema = [], range(0), None
        for metadata in footer.iterate_row_groups():
            if not (group := parse_row_group(metadata, leaves)).row_count:
                continue  # A writer that infers the schema from the rows gives an empty part no columns.
            schema = schema or _describe_file(reader.schema_arrow, footer, file, layout)
            rows, forecast = range(rows.stop, rows.stop + group.row_count), forecaster.forecast_memory(group)
            check_decoded_size(
                f"a page or a cell in rows {rows.start + 1} to {rows.stop}", forecast.memory_bytes, layout
            )
            ranges = [
                range(file.size_bytes)[chunk.stored.start : chunk.stored.stop]
                for chunk in group.chunks
                if has_latency
            ]
            is_in_memory = has_latency and sum(map(len, ranges)) <= _MAX_UNBUFFERED_SIZE_BYTES
            segments.append(
                RowGroupSegment(
                    file, layout, schema, zlib.compress(metadata, 1), rows, ranges, is_in_memory, forecast
                )
            )
    if rows.stop < footer.row_count:
        raise DamagedFileError("the row groups have fewer rows than the footer states")
    check_index_columns(schema.index_columns if schema else {}, rows.stop)
    return segments


def _describe_file(schema: pa.Schema, footer: Footer, file: OutcomeFile, layout: Layout) -> _FileSchema:
    index_columns = find_index_columns(footer.key_values.get(METADATA_KEY), schema.names, file, layout)
    indexes = find_column_indexes([*schema.names, *index_columns], file, layout)
    fields = {name: schema[index] for name, index in indexes.items() if name not in index_columns}
    label_fields = (fields[column.name] for column in layout.label_columns if column.name in fields)
    return _FileSchema(
        footer.template,
        {name: field.name for name, field in fields.items()},
        [field.name for field in label_fields if field.type in (pa.string(), pa.binary())],
        find_stored_types(footer.key_values.get(SCHEMA_KEY), layout.column_names),
        index_columns,
    )


def read_small_file(file: OutcomeFile, layout: Layout, anomalies: list[Anomaly]) -> Iterator[pa.Table]:
    if file.codec:
        raise NotSmallError
    data = file.read_range(0, file.size_bytes)
    footer = Footer(pa.BufferReader(data), len(data))
    if footer.row_count > get_batch_row_count(layout):
        raise NotSmallError
    reader = open_reader(b"".join((memoryview(data)[: footer.offset], footer.build_tail())))
    leaves, label_names = _find_leaves(reader, layout), {column.name for column in layout.label_columns}
    chunks = [
        chunk for group in footer.iterate_row_groups() for chunk in parse_row_group(group, leaves).chunks
    ]
    # Labels are not read as dictionaries here, so each row may repeat the text of its whole chunk.
    label_size_bytes = sum(
        each.size_bytes * each.value_count for each in chunks if each.is_text and each.name in label_names
    )
    if not is_small(chunks) or label_size_bytes > 4 * _MAX_LABEL_BATCH_SIZE_BYTES:
        raise NotSmallError
    table = reader.read_all([index for index, _ in leaves], use_threads=False)
    if table.num_rows != footer.row_count:
        raise DamagedFileError("the row groups do not have the number of rows that the footer states")
    for name, stored_type in find_stored_types(
        footer.key_values.get(SCHEMA_KEY), layout.column_names
    ).items():
        if (index := table.schema.get_field_index(name)) >= 0:
            table = table.set_column(index, name, restore_type(table[index].combine_chunks(), stored_type))
    if table.num_columns < len(layout.column_names):
        index_columns = find_index_columns(
            footer.key_values.get(METADATA_KEY), table.column_names, file, layout
        )
        check_index_columns(index_columns, footer.row_count)
        for name, column in build_index_columns(index_columns, 0, footer.row_count).items():
            table = table.append_column(name, column)
    # Tables without columns would lose their rows when they are concatenated.
    yield table if table.num_columns else pa.table({"": pa.nulls(footer.row_count)})


def _find_leaves(reader: pq.ParquetReader, layout: Layout) -> list[tuple[int, str]]:
    """Return the index of each leaf of the plan's columns, with the normalized name of its column."""
    return _select_leaf_columns(tuple(path[0] for path in reader.column_paths), layout.column_names)


@lru_cache(maxsize=64)
def _select_leaf_columns(leaf_names: tuple[str, ...], column_names: tuple[str, ...]) -> list[tuple[int, str]]:
    return [leaf for leaf in enumerate(map(normalize_label, leaf_names)) if leaf[1] in column_names]


def encode_table(
    table: pa.Table, file: OutcomeFile, layout: Layout, anomalies: list[Anomaly]
) -> EncodedBatch:
    indexes = find_column_indexes(table.column_names, file, layout)
    columns = get_columns(table.select(list(indexes.values())).rename_columns(list(indexes)))
    return encode_batch(build_partition_columns(file, layout, table.num_rows) | columns, layout, anomalies)


def _read_row_group(segment: RowGroupSegment, workers: Workers) -> Batches:
    file, layout, schema, group_row_count = segment.file, segment.layout, segment.schema, len(segment.rows)
    # Do not ask for the metadata of a column chunk: pyarrow aborts the process if it is damaged or encrypted.
    metadata = schema.template.open_reader(zlib.decompress(segment.compressed_metadata)).metadata
    batch_row_count, chunk_row_count = (
        get_batch_row_count(layout),
        _get_chunk_row_count(group_row_count, layout),
    )

    def read_batches(
        names: list[str], row_count: int, dictionary_names: list[str]
    ) -> Iterator[pa.RecordBatch]:
        parquet_file = pq.ParquetFile(
            source,
            metadata=metadata,
            read_dictionary=dictionary_names,
            buffer_size=0 if segment.is_in_memory else _STREAM_BUFFER_SIZE_BYTES,
            pre_buffer=False,
            page_checksum_verification=True,
        )
        decoded_row_count = 0
        for batch in iterate_batches(
            parquet_file, source, names, segment.forecast.limit_batch_rows(0, row_count)
        ):
            decoded_row_count += batch.num_rows
            yield batch
            parquet_file.reader.set_batch_size(
                segment.forecast.limit_batch_rows(decoded_row_count, row_count)
            )
        if decoded_row_count != group_row_count:  # pyarrow ends a damaged row group early, without an error.
            raise DamagedFileError("a row group does not have the number of rows that the footer states")

    def get_column(batch: pa.RecordBatch, name: str) -> pa.Array:
        return (
            restore_type(batch[name], schema.stored_types[name])
            if name in schema.stored_types
            else batch[name]
        )

    def encode_columns(item: tuple[int, pa.RecordBatch, list[pa.RecordBatch]]) -> EncodedBatch:
        first_row, batch, chunks = item
        columns = build_partition_columns(file, layout, batch.num_rows)
        columns |= build_index_columns(schema.index_columns, first_row, first_row + batch.num_rows)
        columns |= {
            name: [get_column(chunk, file_name) for chunk in chunks]
            if file_name in chunked_names
            else get_column(batch, file_name)
            for name, file_name in schema.file_names.items()
        }
        return encode_batch(columns, layout)

    if group_row_count <= batch_row_count:
        workers = Workers()  # One batch has nothing to overlap with, except other row groups.
    is_chunked = group_row_count > min(2 * chunk_row_count, batch_row_count)
    vector_names = sorted(layout.vector_only_names & schema.file_names.keys())
    chunked_names = [schema.file_names[name] for name in vector_names if is_chunked]
    with file.open_random_access() as source:
        names = [name for name in schema.file_names.values() if name not in chunked_names]
        # pyarrow copies a dictionary for each batch, so the width of the vectors must not make these small.
        row_count = max(1, count_batch_rows(len(layout.column_names)) // batch_row_count) * batch_row_count
        batches = _decode_columns(partial(read_batches, names), row_count, schema.text_label_names)
        batches = workers.prefetch_items(batches) if chunked_names else batches
        slices = (
            batch.slice(start, min(batch_row_count, len(batch) - start))
            for batch in batches
            for start in range(0, len(batch), batch_row_count)
        )
        chunks = read_batches(chunked_names, chunk_row_count, []) if chunked_names else None
        yield from workers.map_items(encode_columns, _attach_chunks(segment.rows.start, slices, chunks))


def _decode_columns(
    read_batches: Callable[[int, list[str]], Iterator[pa.RecordBatch]],
    row_count: int,
    dictionary_names: list[str],
) -> Iterator[pa.RecordBatch]:
    """Decode `dictionary_names` as dictionaries, which is faster, for as long as pyarrow can do so cheaply.

    Writers switch to another encoding when a column has many distinct values, which may be at any row.
    pyarrow fails for a delta encoding, and adds plain values to a dictionary that it copies for each batch.
    A damaged page fails again in the second reading.
    """
    decoded_row_count = first_size_bytes = 0
    with suppress(OSError, pa.ArrowNotImplementedError):
        for batch in read_batches(row_count, dictionary_names):
            decoded_row_count += batch.num_rows
            # pyarrow does not check dictionary indexes.
            dictionaries = [validate_structure(batch[name]).dictionary for name in dictionary_names]
            yield batch
            size_bytes = sum(dictionary.get_total_buffer_size() for dictionary in dictionaries)
            first_size_bytes = first_size_bytes or size_bytes
            if size_bytes > first_size_bytes + _MAX_DICTIONARY_GROWTH_BYTES:
                row_count = min(row_count, _count_plain_batch_rows(dictionaries))
                break
        else:
            return
    for batch in read_batches(row_count, []):
        if batch.num_rows > decoded_row_count:
            yield batch.slice(decoded_row_count)
        decoded_row_count = max(0, decoded_row_count - batch.num_rows)


def _count_plain_batch_rows(dictionaries: list[pa.Array]) -> int:
    """Without a dictionary, every row of a batch may repeat the longest label."""
    import pyarrow.compute as pc

    row_size_bytes = sum(pc.max(pc.binary_length(labels)).as_py() or 1 for labels in dictionaries)
    return int(max(_MIN_PLAIN_BATCH_ROW_COUNT, _MAX_LABEL_BATCH_SIZE_BYTES // row_size_bytes))


def _get_chunk_row_count(group_row_count: int, layout: Layout) -> int:
    value_count = max(group_row_count * layout.values_per_row // _MIN_CHUNK_COUNT, _MIN_CHUNK_VALUE_COUNT)
    return max(1, min(value_count, _MAX_CHUNK_VALUE_COUNT) // layout.values_per_row)


def _attach_chunks(
    first_row: int, batches: Iterator[pa.RecordBatch], chunks: Iterator[pa.RecordBatch] | None
) -> Iterator[tuple[int, pa.RecordBatch, list[pa.RecordBatch]]]:
    """Yield the index of each batch's first row, the batch, and any chunks of other columns with its rows."""
    excess: list[pa.RecordBatch] = []
    for batch in batches:
        own_chunks, excess = excess, []
        missing_count = batch.num_rows - sum(map(len, own_chunks))
        while chunks is not None and missing_count > 0:
            if (chunk := next(chunks, None)) is None:
                raise DamagedFileError(_LENGTH_MESSAGE)
            own_chunks.append(chunk)
            missing_count -= chunk.num_rows
        if missing_count < 0:
            own_chunks[-1], excess = own_chunks[-1][:missing_count], [own_chunks[-1][missing_count:]]
        yield first_row, batch, own_chunks
        first_row += batch.num_rows
    if excess or (chunks is not None and next(chunks, None) is not None):
        raise DamagedFileError(_LENGTH_MESSAGE)
