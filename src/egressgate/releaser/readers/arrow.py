"""Arrow IPC, in the file format (Feather version 2) or the stream format."""

from bisect import bisect_right
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import partial

import pyarrow as pa

from egressgate.privacy.plan import normalize_label
from egressgate.releaser.causes import MAX_ARROW_ROW_SIZE_BYTES, Anomaly, Cause
from egressgate.releaser.readers.arrow_columns import ColumnReader, Field, describe_field, open_columns
from egressgate.releaser.readers.arrow_messages import FileRange, IpcMessage, read_messages
from egressgate.releaser.readers.arrow_vectors import LocatedColumn, locate_arrow_vectors
from egressgate.releaser.readers.base import (
    Batches,
    DamagedFileError,
    build_index_columns,
    build_partition_columns,
    check_decoded_size,
    check_index_columns,
    find_column_indexes,
    find_index_columns,
    get_columns,
)
from egressgate.releaser.readers.flatbuffers import FlatBufferTable
from egressgate.releaser.readers.located_cells import (
    LocatedCells,
    count_located_batch_rows,
    select_stored_cells,
)
from egressgate.releaser.readers.shared_values import check_expanded_size, split_batch
from egressgate.releaser.readers.stored_buffers import has_random_access
from egressgate.releaser.readers.validation import validate_structure
from egressgate.releaser.readers.workers import Workers
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sums.batches import EncodedBatch, StoredCells, encode_anomalies, encode_batch
from egressgate.releaser.sums.layout import Layout
from egressgate.releaser.writing.pandas_index import METADATA_KEY

_DICTIONARY_ID, _DICTIONARY_DATA, _DICTIONARY_IS_DELTA = range(3)  # As in Arrow's Message.fbs.
_MAX_UNSCANNED_SIZE_BYTES = 128 * 2**20  # Of a file with latency, for which each header costs a request.

# By ID: a dictionary and its deltas so far.
_Dictionaries = Mapping[int, list[pa.Array]]
_LocatedBatch = tuple[pa.RecordBatch | Anomaly, StoredCells]


@dataclass(frozen=True, slots=True)
class ArrowSegment:
    file: OutcomeFile
    layout: Layout
    memory_bytes: int

    def __call__(self, workers: Workers) -> Batches:
        def encode_item(item: _LocatedBatch) -> EncodedBatch:
            return encode_record_batch(self.layout, *item)

        return workers.map_items(encode_item, _locate_file_cells(self.file, self.layout))


def list_segments(file: OutcomeFile, layout: Layout) -> list[ArrowSegment]:
    is_scanned = file.prefetched is None or file.size_bytes > _MAX_UNSCANNED_SIZE_BYTES
    return [ArrowSegment(file, layout, _forecast_memory(file, layout) if is_scanned else file.size_bytes)]


def _forecast_memory(file: OutcomeFile, layout: Layout) -> int:
    """Return the memory for what is decoded whole. With latency, the first record batch stands for all."""

    def count_bytes(header: FlatBufferTable, fields: list[Field], indexes: list[int]) -> int:
        _, columns = open_columns(header, message.body, fields, partial(_get_dictionary, {}), layout)
        return sum(columns[index].count_bytes() for index in indexes)

    with file.open_random_access() as source:
        schema, field_tables, is_big_endian, messages = read_messages(FileRange(source, 0, file.size_bytes))
        fields = list(map(partial(describe_field, is_big_endian), schema.types, field_tables))
        indexes = [
            index for index, name in enumerate(schema.names) if normalize_label(name) in layout.column_names
        ]
        value_fields = _index_value_fields(fields[index] for index in indexes)
        view_indexes = [index for index in indexes if fields[index].has_views]
        if not (value_fields or view_indexes or file.prefetched):
            return 0
        batch_sizes: list[int] = []
        dictionary_sizes = {dictionary_id: [0] for dictionary_id in value_fields}
        for message in messages:
            if not message.is_dictionary:
                batch_sizes.append(count_bytes(message.header, fields, view_indexes) if view_indexes else 0)
                if file.prefetched:
                    has_more_batches = 1.5 * message.body.size_bytes < file.size_bytes
                    batch_sizes = [batch_sizes[0] + message.body.size_bytes] * (1 + has_more_batches)
                    break
            elif field := value_fields.get(
                dictionary_id := message.header.read_integer(_DICTIONARY_ID, "<q")
            ):
                sizes = dictionary_sizes[dictionary_id]
                base_size_bytes = sizes[-1] if message.header.read_integer(_DICTIONARY_IS_DELTA, "B") else 0
                sizes.append(
                    base_size_bytes + count_bytes(message.header.read_table(_DICTIONARY_DATA), [field], [0])
                )
    # Rows that are still being encoded keep the previous batch or dictionary.
    return sum(sum(sorted(sizes)[-2:]) for sizes in (batch_sizes, *dictionary_sizes.values()))


def read_small_file(file: OutcomeFile, layout: Layout, anomalies: list[Anomaly]) -> Iterator[pa.Table]:
    for item in _read_file(file, layout):
        if isinstance(item, Anomaly):
            anomalies.append(item)
        else:
            yield pa.Table.from_batches([item])


def encode_table(
    table: pa.Table, file: OutcomeFile, layout: Layout, anomalies: list[Anomaly]
) -> EncodedBatch:
    check_expanded_size(columns := get_columns(table), layout)
    return encode_batch(columns, layout, anomalies)


def encode_record_batch(
    layout: Layout, item: pa.RecordBatch | Anomaly, stored_cells: StoredCells | None = None
) -> EncodedBatch:
    if isinstance(item, Anomaly):
        return encode_anomalies([item], layout)
    return encode_batch(
        dict(zip(item.schema.names, item.columns, strict=True)), layout, stored_cells=stored_cells
    )


def _read_file(file: OutcomeFile, layout: Layout) -> Iterator[pa.RecordBatch | Anomaly]:
    with file.open_random_access() as source:
        content = FileRange(source, 0, file.size_bytes)
        yield from read_batches(content.load_content() if file.is_small else content, file, layout)


def _locate_file_cells(file: OutcomeFile, layout: Layout) -> Iterator[_LocatedBatch]:
    if file.is_small or not has_random_access(file):
        yield from ((item, {}) for item in _read_file(file, layout))
        return
    with file.open_random_access() as source:
        yield from _read_located_batches(
            FileRange(source, 0, file.size_bytes), file, layout, is_locating=True
        )


def read_batches(
    content: FileRange, file: OutcomeFile, layout: Layout, max_size_bytes: int | None = None
) -> Iterator[pa.RecordBatch | Anomaly]:
    """Yield validated batches whose column names are normalized, and an anomaly for each oversized row.

    A stored batch that needs more than `max_size_bytes` is omitted. Reading ends if the dictionaries do.
    """
    return (item for item, _ in _read_located_batches(content, file, layout, False, max_size_bytes))


def _read_located_batches(
    content: FileRange,
    file: OutcomeFile,
    layout: Layout,
    is_locating: bool,
    max_size_bytes: int | None = None,
) -> Iterator[_LocatedBatch]:
    """With `is_locating`, wide cells stay in the file where that is possible, and their column is null."""
    schema, field_tables, is_big_endian, messages = read_messages(content)
    if isinstance(content.source, pa.PythonFile):
        messages = (_download_body(message, layout) for message in messages)
    fields = list(map(partial(describe_field, is_big_endian), schema.types, field_tables))
    index_columns = find_index_columns((schema.metadata or {}).get(METADATA_KEY), schema.names, file, layout)
    names = [normalize_label(name) for name in schema.names]
    used_fields = [field for name, field in zip(names, fields, strict=True) if name in layout.column_names]
    has_shared_values = any(field.has_views or any(field.list_dictionary_fields()) for field in used_fields)
    wide_lengths = {column.name: column.max_length for column in layout.value_columns if column.is_wide}
    first_row, limit_bytes = 0, MAX_ARROW_ROW_SIZE_BYTES + 8 * sum(wide_lengths.values())
    for message, dictionaries in _attach_dictionaries(messages, used_fields, layout, max_size_bytes):
        row_count, columns = open_columns(
            message.header, message.body, fields, partial(_get_dictionary, dictionaries), layout
        )
        if max_size_bytes is not None and sum(map(ColumnReader.estimate_memory, columns)) > max_size_bytes:
            first_row += row_count
            continue
        if row_count and not first_row:  # A part without rows needs no columns.
            find_column_indexes([*names, *index_columns], file, layout)
        readers: dict[str, ColumnReader | LocatedColumn] = {
            name: column for name, column in zip(names, columns, strict=True) if name in layout.column_names
        }
        located = LocatedCells()
        for name in layout.vector_only_names & wide_lengths.keys() & readers.keys() if is_locating else ():
            if column := locate_arrow_vectors(file, columns[names.index(name)], wide_lengths[name]):
                readers[name], located[name] = column, column.cells
        start, batch_row_count = 0, count_located_batch_rows(layout, located)
        while start < row_count:
            end = _find_slice_end(
                readers.values(), start, min(start + batch_row_count, row_count), limit_bytes
            )
            if end == start:
                yield Anomaly(Cause.OVERSIZED_ROW, f"row {first_row + start + 1}"), {}
            else:
                batch = pa.record_batch(
                    build_partition_columns(file, layout, end - start)
                    | build_index_columns(index_columns, first_row + start, first_row + end)
                    | {name: _validate_rows(reader.read_rows(start, end)) for name, reader in readers.items()}
                )
                row_number = first_row + start
                for rows, size_bytes in split_batch(batch, layout) if has_shared_values else [(batch, 0)]:
                    stored_cells = select_stored_cells(located, row_number - first_row, len(rows), layout)
                    row_number += len(rows)
                    if size_bytes > limit_bytes:
                        yield Anomaly(Cause.OVERSIZED_ROW, f"row {row_number}"), {}
                    else:
                        yield rows, stored_cells
            start = max(end, start + 1)
        first_row += row_count
    if first_row:
        check_index_columns(index_columns, first_row)


def _download_body(message: IpcMessage, layout: Layout) -> IpcMessage:
    """A prefetched file must be read in order, and the columns of a slice are far apart."""
    check_decoded_size("a record batch", message.body.size_bytes, layout)
    return message._replace(body=message.body.load_content())


def _validate_rows(rows: pa.Array) -> pa.Array:
    """A dictionary is validated once, and its indexes when they are joined to it."""
    return rows if isinstance(rows, pa.DictionaryArray) else validate_structure(rows)


def _find_slice_end(
    columns: Iterable[ColumnReader | LocatedColumn], start: int, max_end: int, limit_bytes: int
) -> int:
    """Return the end of the most rows that fit `limit_bytes`. It is `start` if none does."""

    def measure_rows(end: int) -> int:
        return sum(column.measure_rows(start, end, limit_bytes) for column in columns)

    if measure_rows(max_end) <= limit_bytes:
        return max_end
    return start + bisect_right(range(start + 1, max_end), limit_bytes, key=measure_rows)


def _attach_dictionaries(
    messages: Iterator[IpcMessage], fields: Iterable[Field], layout: Layout, max_size_bytes: int | None
) -> Iterator[tuple[IpcMessage, _Dictionaries]]:
    """Yield each record batch with the dictionaries that `fields` have in it.

    Concatenating a dictionary for each delta would take quadratic time. A delta only appends, so batches
    wait for further deltas until they are as large as the dictionaries that must be concatenated.
    """
    value_fields = _index_value_fields(fields)
    dictionaries: dict[int, list[pa.Array]] = {}
    waiting: list[tuple[IpcMessage, _Dictionaries]] = []
    waiting_size_bytes, sizes_bytes = 0, Counter[int]()
    for message in messages:
        if not message.is_dictionary:
            waiting.append((message, dictionaries.copy()))
            waiting_size_bytes += message.body.size_bytes
            if waiting_size_bytes >= sum(
                chunks[0].nbytes for chunks in dictionaries.values() if len(chunks) > 1
            ):
                yield from waiting
                waiting, waiting_size_bytes = [], 0
        elif field := value_fields.get(dictionary_id := message.header.read_integer(_DICTIONARY_ID, "<q")):
            header = message.header.read_table(_DICTIONARY_DATA)
            _, [column] = open_columns(
                header, message.body, [field], partial(_get_dictionary, dictionaries), layout
            )
            is_delta = message.header.read_integer(_DICTIONARY_IS_DELTA, "B")
            if max_size_bytes is not None:
                sizes_bytes[dictionary_id] = column.count_bytes() + sizes_bytes[dictionary_id] * bool(
                    is_delta
                )
                if sizes_bytes.total() > max_size_bytes:
                    return
            values = validate_structure(column.read_all_rows())
            if is_delta:
                _get_chunks(dictionaries, dictionary_id).append(values)
                waiting_size_bytes += values.nbytes
            else:
                dictionaries[dictionary_id] = [values]
    yield from waiting


def _index_value_fields(fields: Iterable[Field]) -> dict[int | None, Field]:
    return {
        each.dictionary_id: each.get_value_field()
        for field in fields
        for each in field.list_dictionary_fields()
    }


def _get_chunks(dictionaries: _Dictionaries, dictionary_id: int) -> list[pa.Array]:
    if dictionary_id not in dictionaries:
        raise DamagedFileError("a dictionary is missing")
    return dictionaries[dictionary_id]


def _get_dictionary(dictionaries: _Dictionaries, dictionary_id: int) -> pa.Array:
    if len(chunks := _get_chunks(dictionaries, dictionary_id)) > 1:
        chunks[:] = [pa.concat_arrays(chunks)]
    return chunks[0]
