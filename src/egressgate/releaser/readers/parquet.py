"""Parquet. Each row group is a segment.

Vectors are decoded in small chunks. The other columns, which cost more for each batch than for each value,
are decoded in large batches by a second reader, on another thread if there is one.
"""

import zlib
from bisect import bisect_right
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import lru_cache, partial
from typing import NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq

from egressgate.privacy.plan import normalize_label
from egressgate.releaser.causes import Anomaly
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
from egressgate.releaser.readers.located_cells import (
    LocatedCells,
    count_located_batch_rows,
    select_stored_cells,
)
from egressgate.releaser.readers.parquet_metadata import Footer, FooterTemplate, open_reader, parse_row_group
from egressgate.releaser.readers.parquet_pages import (
    BYTES_PER_TEXT_BYTE,
    Forecast,
    Forecaster,
    is_small,
    may_repeat_long_text,
)
from egressgate.releaser.readers.parquet_types import (
    GEOPARQUET_KEY,
    SCHEMA_KEY,
    find_opaque_types,
    find_stored_types,
    restore_type,
)
from egressgate.releaser.readers.parquet_vectors import locate_parquet_vectors
from egressgate.releaser.readers.shared_values import divide_rows, list_leaves, split_batch
from egressgate.releaser.readers.stored_buffers import has_random_access
from egressgate.releaser.readers.validation import validate_structure
from egressgate.releaser.readers.workers import Workers
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sums.batches import EncodedBatch, encode_batch
from egressgate.releaser.sums.layout import Layout
from egressgate.releaser.sums.vectors import FLOAT_ELEMENT_TYPES
from egressgate.releaser.writing.pandas_index import METADATA_KEY

# Without a stream buffer, pyarrow loads a whole column chunk, and memory would grow with the row group.
_STREAM_BUFFER_SIZE_BYTES = 64 * 1024
# A smaller row group is prefetched whole, so the buffer would only add copies, under the GIL.
_MAX_UNBUFFERED_SIZE_BYTES = 16 * 2**20
# pyarrow passes over a vector's values and levels several times, so a chunk of them should fit the L2 cache.
# A small row group has smaller chunks, because its time goes on the first touch of the decoder's buffers.
_MIN_CHUNK_VALUE_COUNT, _MAX_CHUNK_VALUE_COUNT = 2**16, 2**19
_MIN_CHUNK_COUNT = 8
_MAX_DICTIONARY_GROWTH_BYTES = 4 * 2**20
_LENGTH_MESSAGE = "the columns of a row group differ in length"


class _FileSchema(NamedTuple):
    template: FooterTemplate
    file_names: dict[str, str]  # Of the plan's columns, by normalized name.
    column_types: dict[str, pa.DataType]  # By the file's name.
    leaves: list[tuple[int, str]]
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
            schema = schema or _describe_file(reader, footer, file, layout)
            rows, forecast = range(rows.stop, rows.stop + group.row_count), forecaster.forecast_memory(group)
            if not _list_locatable_names(schema, file, layout):
                _check_forecast(forecast, rows, layout)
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


def _describe_file(
    reader: pq.ParquetReader, footer: Footer, file: OutcomeFile, layout: Layout
) -> _FileSchema:
    schema = reader.schema_arrow
    index_columns = find_index_columns(footer.key_values.get(METADATA_KEY), schema.names, file, layout)
    indexes = find_column_indexes([*schema.names, *index_columns], file, layout)
    fields = {name: schema[index] for name, index in indexes.items() if name not in index_columns}
    label_fields = (fields[column.name] for column in layout.label_columns if column.name in fields)
    return _FileSchema(
        footer.template,
        {name: field.name for name, field in fields.items()},
        {field.name: field.type for field in fields.values()},
        _find_leaves(reader, layout),
        [field.name for field in label_fields if field.type in (pa.string(), pa.binary())],
        _find_column_types(reader, footer, layout),
        index_columns,
    )


def _find_column_types(reader: pq.ParquetReader, footer: Footer, layout: Layout) -> dict[str, pa.DataType]:
    opaque_types = find_opaque_types(reader, footer.key_values.get(GEOPARQUET_KEY), layout.unit_column)
    return opaque_types | find_stored_types(footer.key_values.get(SCHEMA_KEY), layout.column_names)


def read_small_file(file: OutcomeFile, layout: Layout, anomalies: list[Anomaly]) -> Iterator[pa.Table]:
    if file.codec:
        raise NotSmallError
    data = file.read_range(0, file.size_bytes)
    footer = Footer(source := pa.BufferReader(data), len(data))
    if footer.row_count > get_batch_row_count(layout):
        raise NotSmallError
    reader = open_reader(b"".join((memoryview(data)[: footer.offset], footer.build_tail())))
    leaves = _find_leaves(reader, layout)
    groups = [parse_row_group(metadata, leaves) for metadata in footer.iterate_row_groups()]
    if not is_small([chunk for group in groups for chunk in group.chunks]) or any(
        may_repeat_long_text(source, chunk, group.row_count, len(groups))
        for group in groups
        for chunk in group.chunks
    ):
        raise NotSmallError
    table = reader.read_all([index for index, _ in leaves], use_threads=False)
    if table.num_rows != footer.row_count:
        raise DamagedFileError("the row groups do not have the number of rows that the footer states")
    for name, stored_type in _find_column_types(reader, footer, layout).items():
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


def _check_forecast(forecast: Forecast, rows: range, layout: Layout) -> None:
    check_decoded_size(
        f"a page or a cell in rows {rows.start + 1} to {rows.stop}", forecast.memory_bytes, layout
    )


def _list_locatable_names(schema: _FileSchema, file: OutcomeFile, layout: Layout) -> set[str]:
    """Return the wide columns of float lists."""

    def is_float_list(file_name: str) -> bool:
        column_type = schema.column_types.get(file_name)
        return (
            isinstance(column_type, pa.ListType)
            and column_type.value_type.id in FLOAT_ELEMENT_TYPES
            and file_name not in schema.stored_types
        )

    names = layout.vector_only_names.intersection(each.name for each in layout.value_columns if each.is_wide)
    return {
        name for name in names if has_random_access(file) and is_float_list(schema.file_names.get(name, ""))
    }


def _locate_vectors(
    segment: RowGroupSegment, group_metadata: bytes, metadata: pq.FileMetaData
) -> tuple[LocatedCells, Forecast]:
    """Return the cells that stay in the file, and the forecast for the other columns."""
    file, layout, schema, located = segment.file, segment.layout, segment.schema, LocatedCells()
    if not (names := _list_locatable_names(schema, file, layout)):
        return located, segment.forecast
    group = parse_row_group(group_metadata, schema.leaves)
    with file.open_random_access() as source:
        for (index, name), chunk in zip(schema.leaves, group.chunks, strict=True):
            leaf, list_type = metadata.schema.column(index), schema.column_types[schema.file_names[name]]
            if name in names and (
                cells := locate_parquet_vectors(file, source, chunk, leaf, list_type, group.row_count)
            ):
                located[name] = cells
        group = group._replace(chunks=[chunk for chunk in group.chunks if chunk.name not in located])
        forecast = Forecaster(source, False, layout).forecast_memory(group) if located else segment.forecast
    _check_forecast(forecast, segment.rows, layout)
    return located, forecast


def _read_row_group(segment: RowGroupSegment, workers: Workers) -> Batches:
    file, layout, schema, group_row_count = segment.file, segment.layout, segment.schema, len(segment.rows)
    # Do not ask for the metadata of a column chunk: pyarrow aborts the process if it is damaged or encrypted.
    group_metadata = zlib.decompress(segment.compressed_metadata)
    metadata = schema.template.open_reader(group_metadata).metadata
    located, forecast = _locate_vectors(segment, group_metadata, metadata)
    file_names = {name: file_name for name, file_name in schema.file_names.items() if name not in located}
    batch_row_count = count_located_batch_rows(layout, located)
    chunk_row_count = _get_chunk_row_count(group_row_count, layout)

    def read_batches(
        names: list[str], get_row_count: Callable[[int], int], dictionary_indexes: set[int]
    ) -> Iterator[pa.RecordBatch]:
        def count_next_rows() -> int:
            return forecast.limit_batch_rows(decoded_row_count, get_row_count(decoded_row_count))

        parquet_file = pq.ParquetFile(
            source,
            metadata=metadata,
            read_dictionary=dictionary_indexes,
            buffer_size=0 if segment.is_in_memory else _STREAM_BUFFER_SIZE_BYTES,
            pre_buffer=False,
            page_checksum_verification=True,
            arrow_extensions_enabled=not long_text_indexes,  # The JSON extension type has no dictionary.
        )
        decoded_row_count = 0
        for batch in iterate_batches(parquet_file, source, names, count_next_rows()):
            decoded_row_count += batch.num_rows
            yield batch
            parquet_file.reader.set_batch_size(count_next_rows())
        if decoded_row_count != group_row_count:  # pyarrow ends a damaged row group early, without an error.
            raise DamagedFileError("a row group does not have the number of rows that the footer states")

    def get_column(batch: pa.RecordBatch, name: str) -> pa.Array:
        column = restore_type(batch[name], schema.column_types[name]) if long_text_indexes else batch[name]
        return restore_type(column, schema.stored_types[name]) if name in schema.stored_types else column

    def encode_columns(item: tuple[int, pa.RecordBatch, list[pa.RecordBatch]]) -> EncodedBatch:
        first_row, batch, chunks = item
        columns = build_partition_columns(file, layout, batch.num_rows)
        columns |= build_index_columns(schema.index_columns, first_row, first_row + batch.num_rows)
        columns |= {
            name: [get_column(chunk, file_name) for chunk in chunks]
            if file_name in chunked_names
            else get_column(batch, file_name)
            for name, file_name in file_names.items()
        }
        columns |= dict.fromkeys(located, pa.nulls(batch.num_rows))
        stored_cells = select_stored_cells(located, first_row - segment.rows.start, batch.num_rows, layout)
        return encode_batch(columns, layout, stored_cells=stored_cells)

    if group_row_count <= batch_row_count:
        workers = Workers()  # One batch has nothing to overlap with, except other row groups.
    is_chunked = group_row_count > min(2 * chunk_row_count, batch_row_count)
    vector_names = sorted(layout.vector_only_names & file_names.keys())
    with file.open_random_access() as source:
        group = parse_row_group(group_metadata, schema.leaves)
        long_text_indexes = {
            index
            for (index, _), chunk in zip(schema.leaves, group.chunks, strict=True)
            if may_repeat_long_text(source, chunk, group_row_count)
        }
        has_long_vectors = any(
            index in long_text_indexes and name in vector_names for index, name in schema.leaves
        )
        chunked_names = [
            schema.file_names[name] for name in vector_names if is_chunked and not has_long_vectors
        ]
        names = [name for name in file_names.values() if name not in chunked_names]
        # pyarrow copies a dictionary for each batch, so the width of the vectors must not make these small.
        row_count = max(1, count_batch_rows(len(layout.column_names)) // batch_row_count) * batch_row_count
        batches = _decode_columns(
            partial(read_batches, names),
            batch_row_count if has_long_vectors else row_count,
            schema,
            long_text_indexes,
        )
        batches = workers.prefetch_items(batches) if chunked_names else batches
        slices = _slice_batches(batches, batch_row_count, layout, bool(long_text_indexes))
        chunks = read_batches(chunked_names, lambda _: chunk_row_count, set()) if chunked_names else None
        yield from workers.map_items(encode_columns, _attach_chunks(segment.rows.start, slices, chunks))


def _slice_batches(
    batches: Iterator[pa.RecordBatch], row_count: int, layout: Layout, has_long_text: bool
) -> Iterator[pa.RecordBatch]:
    for batch in batches:
        for rows, size_bytes in split_batch(batch, layout) if has_long_text else [(batch, 0)]:
            check_decoded_size("a cell", size_bytes * BYTES_PER_TEXT_BYTE, layout)
            for start in range(0, len(rows), row_count):
                yield rows.slice(start, min(row_count, len(rows) - start))


def _decode_columns(
    read_batches: Callable[[Callable[[int], int], set[int]], Iterator[pa.RecordBatch]],
    row_count: int,
    schema: _FileSchema,
    long_text_indexes: set[int],
) -> Iterator[pa.RecordBatch]:
    """Decode leaves as dictionaries: labels for speed, and those at `long_text_indexes` to bound memory.

    Writers switch to another encoding when a column has many distinct values, which may be at any row.
    pyarrow fails for a delta encoding, and adds plain values to a dictionary that it copies for each batch.
    Such a column is read again without a dictionary. A damaged page then fails again.
    """

    def get_row_count(first_row: int) -> int:
        index = bisect_right(batch_ends, first_row)
        return min(row_count, batch_ends[index] - first_row) if index < len(batch_ends) else row_count

    def measure_dictionaries(batch: pa.RecordBatch) -> dict[int, int]:
        """Return the size in bytes of each that has values, by leaf index."""
        leaves: dict[int, pa.Array] = {}
        for name in {names[index] for index in indexes}:
            arrays = list_leaves(
                validate_structure(batch[name])
            )  # pyarrow does not check dictionary indexes.
            leaves |= zip((index for index in names if names[index] == name), arrays, strict=True)
        return {
            index: leaf.dictionary.get_total_buffer_size()
            for index, leaf in leaves.items()
            if isinstance(leaf, pa.DictionaryArray) and len(leaf.dictionary)
        }

    names = {index: schema.file_names[name] for index, name in schema.leaves}
    indexes = long_text_indexes | {index for index in names if names[index] in schema.text_label_names}
    batch_ends: list[int] = []  # These bound the memory of the yielded rows if they are read again.
    yielded_row_count, has_failed = 0, False
    while True:
        end_row, first_sizes = 0, dict[int, int]()
        try:
            for batch in read_batches(get_row_count, indexes):
                if (end_row := end_row + batch.num_rows) <= yielded_row_count:
                    continue
                rows, sizes = (
                    batch.slice(batch.num_rows - (end_row - yielded_row_count)),
                    measure_dictionaries(batch),
                )
                if long_names := {names[index] for index in indexes & long_text_indexes}:
                    spans = divide_rows([rows[name] for name in long_names])
                    batch_ends += (yielded_row_count + span.stop for span, _ in spans)
                yield rows
                yielded_row_count, first_sizes = end_row, sizes | first_sizes
                if sum(sizes.values()) > sum(first_sizes.values()) + _MAX_DICTIONARY_GROWTH_BYTES:
                    indexes = {
                        index
                        for index in indexes & long_text_indexes
                        if sizes.get(index) == first_sizes.get(index)
                    }
                    break
            else:
                return
        except (OSError, pa.ArrowNotImplementedError):
            if has_failed:
                raise
            # The error does not name its column, so the dictionaries that bound memory are dropped last.
            indexes = indexes & long_text_indexes if indexes - long_text_indexes else set()
            has_failed = not indexes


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
