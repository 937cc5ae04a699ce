"""The parts of `OutcomeWriter.write_table`. Each frame is an Arrow stream."""

from functools import partial
from itertools import groupby

import pyarrow as pa

from egressgate.releaser.parts.part_format import TABLE_PART_MAGIC
from egressgate.releaser.readers import arrow
from egressgate.releaser.readers.base import (
    Batches,
    DamagedFileError,
    FileBatch,
    NotSmallError,
    Segment,
    build_partition_columns,
    find_column_indexes,
    get_columns,
)
from egressgate.releaser.readers.frames import Frame, join_ranges, read_frames, read_run
from egressgate.releaser.readers.shared_values import check_expanded_size
from egressgate.releaser.readers.validation import validate_structure
from egressgate.releaser.readers.workers import Workers
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sums.batches import EncodedBatch, encode_anomalies, encode_batch
from egressgate.releaser.sums.layout import Layout

_END_MARKER_SIZE_BYTES = 8
_MAX_RUN_VALUE_COUNT = 2**23  # Null and Boolean columns have many rows in few bytes.


def list_segments(file: OutcomeFile, layout: Layout) -> list[Segment]:
    return [partial(_read_batches, file, layout)]


def encode_run(files: list[OutcomeFile], layout: Layout) -> list[FileBatch]:
    """Read consecutive parts whose schema messages have the same bytes as one stream."""
    buffer, frames = read_run(files, TABLE_PART_MAGIC)
    if sum(frame.row_count for frame in frames) * layout.values_per_row > _MAX_RUN_VALUE_COUNT:
        raise NotSmallError
    data, batches = memoryview(buffer), []
    parts = zip(files, frames, strict=True)
    for _, group in groupby(parts, lambda part: bytes(data[part[1].metadata_start : part[1].metadata_end])):
        own_files, own_frames = zip(*group, strict=True)
        batch = _encode_frames(buffer, own_frames, own_files[0], layout)
        batches.append(
            (batch, [(file, frame.row_count) for file, frame in zip(own_files, own_frames, strict=True)])
        )
    return batches


def _encode_frames(
    buffer: pa.Buffer, frames: tuple[Frame, ...], file: OutcomeFile, layout: Layout
) -> EncodedBatch:
    ranges = [(frame.body_start, frame.body_end - _END_MARKER_SIZE_BYTES) for frame in frames]
    stream = join_ranges(buffer, [(frames[0].metadata_start, frames[0].metadata_end), *ranges])
    table = pa.ipc.open_stream(stream, options=pa.ipc.IpcReadOptions(use_threads=False)).read_all()
    if len(table) != sum(frame.row_count for frame in frames):
        raise DamagedFileError("the frames do not have the number of rows that their headers state")
    if not len(table):
        return encode_anomalies([], layout)
    indexes = find_column_indexes(table.column_names, file, layout)
    table = table.select(list(indexes.values())).rename_columns(list(indexes))
    for column in table.columns:
        _validate_column(column)
    check_expanded_size(columns := get_columns(table), layout)
    return encode_batch(build_partition_columns(file, layout, len(table)) | columns, layout)


def _validate_column(column: pa.ChunkedArray) -> None:
    try:
        column.validate(full=True)  # It is one call, but it also rejects cells, such as invalid UTF-8.
    except pa.ArrowInvalid:
        for chunk in column.chunks:
            chunk.validate()
            validate_structure(chunk)


def _read_batches(file: OutcomeFile, layout: Layout, workers: Workers) -> Batches:
    frames = read_frames(file, TABLE_PART_MAGIC)
    streams = (
        content.select_range(frame.metadata_start, frame.body_end - frame.metadata_start)
        for content, frame in frames
    )
    batches = (batch for stream in streams for batch in arrow.read_batches(stream, file, layout))
    return workers.map_items(partial(arrow.encode_record_batch, layout), batches)
