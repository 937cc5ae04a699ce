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
    """Read without a copy, so that memory stays bounded even if the whole table is one record batch."""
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
    """Yield validated slices, because the IPC reader checks neither offsets nor dictionary indexes."""
    # Validating a slice of a list or dictionary column would check all its child values again each time.
    flat_indexes = [
        index
        for index, field in enumerate(batch.schema)
        if not pa.types.is_nested(field.type) and not pa.types.is_dictionary(field.type)
    ]
    for index, column in enumerate(batch.columns):
        column.validate(full=index not in flat_indexes)
    row_count = get_batch_row_count(layout)
    for offset in range(0, batch.num_rows, row_count):
        rows = batch.slice(offset, row_count)
        rows.select(flat_indexes).validate(full=True)
        yield rows
