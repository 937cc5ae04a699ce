"""Arrow IPC, in the file format (Feather version 2) or the stream format."""

import mmap
from collections.abc import Iterator
from functools import partial

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.releaser.causes import Anomaly
from egressgate.releaser.readers.base import (
    Batches,
    Segment,
    build_partition_columns,
    find_column_indexes,
    get_batch_row_count,
    get_columns,
)
from egressgate.releaser.readers.dictionary_deltas import hoist_dictionary_deltas
from egressgate.releaser.readers.validation import validate_structure
from egressgate.releaser.readers.workers import Workers
from egressgate.releaser.sources.local_store import open_listed_file
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sums.batches import EncodedBatch, encode_batch
from egressgate.releaser.sums.layout import Layout

_FILE_FORMAT_MAGIC = b"ARROW1"
_END_OF_STREAM_MARKER = b"\xff\xff\xff\xff\x00\x00\x00\x00"
_MAX_RESIDENT_SIZE_BYTES = 64 * 2**20


def list_segments(file: OutcomeFile, layout: Layout) -> list[Segment]:
    return [partial(_encode_batches, file, layout)]


def read_small_file(file: OutcomeFile, layout: Layout, anomalies: list[Anomaly]) -> Iterator[pa.Table]:
    return (pa.Table.from_batches([batch]) for batch in _read_file(file, layout))


def encode_table(
    table: pa.Table, file: OutcomeFile, layout: Layout, anomalies: list[Anomaly]
) -> EncodedBatch:
    return encode_batch(get_columns(table), layout, anomalies)


def _encode_batches(file: OutcomeFile, layout: Layout, workers: Workers) -> Batches:
    read_file = _read_mapped_file if file.is_local and not file.codec else _read_file
    return workers.map_items(partial(encode_record_batch, layout), read_file(file, layout))


def encode_record_batch(layout: Layout, batch: pa.RecordBatch) -> EncodedBatch:
    return encode_batch(dict(zip(batch.schema.names, batch.columns, strict=True)), layout)


def _read_file(file: OutcomeFile, layout: Layout) -> Iterator[pa.RecordBatch]:
    with file.open_random_access() as source:
        yield from read_batches(source, file, layout)


def _read_mapped_file(file: OutcomeFile, layout: Layout) -> Iterator[pa.RecordBatch]:
    """Map the file, so that its plain columns take bounded memory even if the table is one record batch."""
    with open_listed_file(file.entry) as descriptor:
        mapping = mmap.mmap(descriptor, 0, access=mmap.ACCESS_READ)  # It lives as long as any batch.
        resident_size_bytes = 0
        for batch in read_batches(pa.BufferReader(mapping), file, layout):
            yield batch
            resident_size_bytes += sum(_get_row_data(column).nbytes for column in batch.columns)
            if resident_size_bytes > _MAX_RESIDENT_SIZE_BYTES:
                mapping.madvise(mmap.MADV_DONTNEED)  # A page that is still needed is mapped again.
                resident_size_bytes = 0


def read_batches(source: pa.NativeFile, file: OutcomeFile, layout: Layout) -> Iterator[pa.RecordBatch]:
    """Yield batches whose column names are normalized."""
    is_file_format = source.read(len(_FILE_FORMAT_MAGIC)) == _FILE_FORMAT_MAGIC
    source.seek(0)
    reader = pa.ipc.open_file(source) if is_file_format else pa.ipc.open_stream(source)
    end_offset = None
    if not is_file_format and any("dictionary<" in str(data_type) for data_type in reader.schema.types):
        stream, end_offset = hoist_dictionary_deltas(source), source.tell()
        reader = pa.ipc.open_stream(pa.PythonFile(stream, "r"))
    batches = map(reader.get_batch, range(reader.num_record_batches)) if is_file_format else reader
    copiers, slice_row_count, indexes = {}, get_batch_row_count(layout), None
    for batch in filter(len, batches):
        if indexes is None:  # A part without rows needs no columns.
            indexes = find_column_indexes(reader.schema.names, file, layout)
            copiers = {name: _ColumnCopier() for name in indexes}
        for name, index in indexes.items():
            copiers[name].set_column(batch.column(index))
        for offset in range(0, batch.num_rows, slice_row_count):
            row_count = min(slice_row_count, batch.num_rows - offset)
            yield pa.record_batch(
                build_partition_columns(file, layout, row_count)
                | {name: copier.copy_rows(offset, row_count) for name, copier in copiers.items()}
            )
    if not is_file_format:
        _check_end_of_stream(source, end_offset or source.tell())


def _check_end_of_stream(source: pa.NativeFile, end_offset: int) -> None:
    """pyarrow accepts a stream that was cut between two batches, and ignores whatever follows its end."""
    if end_offset != source.size():
        raise InputError(
            "there is more data after the end of the Arrow stream; put each stream in its own file"
        )
    marker_size_bytes = len(_END_OF_STREAM_MARKER)
    if source.read_at(marker_size_bytes, source.size() - marker_size_bytes) != _END_OF_STREAM_MARKER:
        raise InputError("the Arrow stream has no end marker; it is truncated, or its writer was not closed")


class _ColumnCopier:
    """Returns validated slices of one column, in private memory.

    The IPC reader checks neither offsets nor dictionary indexes, and the kernel trusts both. A file's writer
    can change mapped bytes at any time, so only the validation of a copy stays true. Batches share a
    dictionary, which is copied once: a copy for each would take time quadratic in the row count.
    """

    def __init__(self) -> None:
        self._rows = self._dictionary = self._source_dictionary = pa.nulls(0)
        self._is_dictionary = self._is_copied_by_slice = False

    def set_column(self, column: pa.Array) -> None:
        column.validate()
        self._is_dictionary = pa.types.is_dictionary(column.type)
        if self._is_dictionary and _get_identity(column.dictionary) != _get_identity(self._source_dictionary):
            self._source_dictionary = column.dictionary  # Holding it stops the reuse of its addresses.
            self._dictionary = _copy_array(column.dictionary)
        rows = _get_row_data(column)
        self._is_copied_by_slice = _has_separable_rows(rows.type)
        self._rows = rows if self._is_copied_by_slice else _copy_array(rows)

    def copy_rows(self, offset: int, row_count: int) -> pa.Array:
        rows = self._rows.slice(offset, row_count)
        if self._is_copied_by_slice:
            rows = validate_structure(pa.concat_arrays([rows]))
        return pa.DictionaryArray.from_arrays(rows, self._dictionary) if self._is_dictionary else rows


def _get_row_data(column: pa.Array) -> pa.Array:
    return column.indices if pa.types.is_dictionary(column.type) else column


def _get_identity(array: pa.Array) -> tuple[object, ...]:
    buffers = [buffer and (buffer.address, buffer.size) for buffer in array.buffers()]
    return array.type, array.offset, len(array), buffers


def _copy_array(array: pa.Array) -> pa.Array:
    return validate_structure(array.copy_to(pa.default_cpu_memory_manager()))


def _has_separable_rows(data_type: pa.DataType) -> bool:
    """Return whether copying a slice copies all its data. That of a view stays shared."""
    if isinstance(data_type, pa.ListType | pa.LargeListType | pa.FixedSizeListType):
        return bool(pa.types.is_primitive(data_type.value_type))
    return pa.types.is_primitive(data_type) or data_type in (pa.string(), pa.large_string())
