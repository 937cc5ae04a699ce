"""Arrow IPC, in the file format (Feather version 2) or the stream format."""

import mmap
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.releaser.batches import encode_record_batch
from egressgate.releaser.files import OutcomeFile
from egressgate.releaser.layout import Layout
from egressgate.releaser.readers.base import Batches, Segment, find_column_indexes, get_batch_row_count
from egressgate.releaser.workers import Workers

_FILE_FORMAT_MAGIC = b"ARROW1"
_END_OF_STREAM_MARKER = b"\xff\xff\xff\xff\x00\x00\x00\x00"
_MAX_RESIDENT_SIZE_BYTES = 64 * 2**20


def list_segments(file: OutcomeFile, layout: Layout) -> list[Segment]:
    return [partial(_encode_batches, file, layout)]


def _encode_batches(file: OutcomeFile, layout: Layout, workers: Workers) -> Batches:
    read_file = _read_mapped_file if file.is_local and not file.codec else _read_file
    return workers.map_items(partial(encode_record_batch, layout=layout), read_file(file, layout))


def _read_file(file: OutcomeFile, layout: Layout) -> Iterator[pa.RecordBatch]:
    with file.open_random_access() as source:
        yield from _read_batches(source, layout)


def _read_mapped_file(file: OutcomeFile, layout: Layout) -> Iterator[pa.RecordBatch]:
    """Map the file, so that its plain columns take bounded memory even if the table is one record batch."""
    with Path(file.path).open("rb") as source:
        mapping = mmap.mmap(source.fileno(), 0, access=mmap.ACCESS_READ)  # It lives as long as any batch.
    resident_size_bytes = 0
    for batch in _read_batches(pa.BufferReader(mapping), layout):
        yield batch
        resident_size_bytes += batch.nbytes
        if resident_size_bytes > _MAX_RESIDENT_SIZE_BYTES:
            mapping.madvise(mmap.MADV_DONTNEED)  # A page that is still needed is mapped again from the cache.
            resident_size_bytes = 0


def _read_batches(source: pa.NativeFile, layout: Layout) -> Iterator[pa.RecordBatch]:
    is_file_format = source.read(len(_FILE_FORMAT_MAGIC)) == _FILE_FORMAT_MAGIC
    source.seek(0)
    reader = pa.ipc.open_file(source) if is_file_format else pa.ipc.open_stream(source)
    indexes = find_column_indexes(reader.schema.names, layout)
    for batch in map(reader.get_batch, range(reader.num_record_batches)) if is_file_format else reader:
        yield from _split_batch(batch.select(indexes), layout)
    if not is_file_format:
        _check_end_of_stream(source)


def _check_end_of_stream(source: pa.NativeFile) -> None:
    """pyarrow accepts a stream that was cut between two batches, and ignores whatever follows its end."""
    if source.tell() != source.size():
        raise InputError(
            "there is more data after the end of the Arrow stream; put each stream in its own file"
        )
    marker_size_bytes = len(_END_OF_STREAM_MARKER)
    if source.read_at(marker_size_bytes, source.size() - marker_size_bytes) != _END_OF_STREAM_MARKER:
        raise InputError("the Arrow stream has no end marker; it is truncated, or its writer was not closed")


def _split_batch(batch: pa.RecordBatch, layout: Layout) -> Iterator[pa.RecordBatch]:
    """Yield validated slices in private memory.

    The IPC reader checks neither offsets nor dictionary indexes, and the kernel trusts both. A file's writer
    can change mapped bytes at any time, so only the validation of a copy stays true.
    """
    is_copied_by_slice = [_has_separable_rows(field.type) for field in batch.schema]
    columns = [
        column if is_by_slice else _validate_array(column.copy_to(pa.default_cpu_memory_manager()))
        for column, is_by_slice in zip(batch.columns, is_copied_by_slice, strict=True)
    ]
    for column in columns:
        column.validate()
    row_count = get_batch_row_count(layout)
    for offset in range(0, batch.num_rows, row_count):
        slices = [column.slice(offset, row_count) for column in columns]
        arrays = [
            _validate_array(pa.concat_arrays([rows])) if is_by_slice else rows
            for rows, is_by_slice in zip(slices, is_copied_by_slice, strict=True)
        ]
        yield pa.RecordBatch.from_arrays(arrays, schema=batch.schema)


def _has_separable_rows(data_type: pa.DataType) -> bool:
    """Return whether copying a slice copies all its data. That of a dictionary or view stays shared."""
    if isinstance(data_type, pa.ListType | pa.LargeListType | pa.FixedSizeListType):
        return bool(pa.types.is_primitive(data_type.value_type))
    return pa.types.is_primitive(data_type) or data_type in (pa.string(), pa.large_string())


def _validate_array(array: pa.Array) -> pa.Array:
    array.validate(full=True)
    return array
