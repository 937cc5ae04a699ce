"""The parts of `OutcomeWriter.write_table`. Each frame is an Arrow stream."""

from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from itertools import groupby

import pyarrow as pa

from egressgate.releaser.causes import Anomaly
from egressgate.releaser.parts.arrow_types import has_tensor_type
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
from egressgate.releaser.readers.frames import Frame, join_ranges, read_frames, read_part_index, read_run
from egressgate.releaser.readers.shared_values import check_expanded_size
from egressgate.releaser.readers.tensor_parts import CellLocator, convert_tensor_cells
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
    if any(has_tensor_type(table[each.name].type) for each in layout.value_columns if each.name in indexes):
        raise NotSmallError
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
    def number_batches() -> Iterator[tuple[int, pa.RecordBatch | Anomaly]]:
        first_row = 0
        for content, frame in read_frames(file, TABLE_PART_MAGIC, index.column_range, layout):
            stream = content.select_range(frame.metadata_start, frame.body_end - frame.metadata_start)
            for batch in arrow.read_batches(stream, file, batch_layout):
                yield first_row, batch
                first_row += 1 if isinstance(batch, Anomaly) else len(batch)

    def encode_rows(item: tuple[int, pa.RecordBatch | Anomaly]) -> EncodedBatch:
        first_row, batch = item
        if isinstance(batch, Anomaly):
            return encode_anomalies([batch], layout)
        columns = dict(zip(batch.schema.names, batch.columns, strict=True))
        stored_cells = locator.locate_cells(row_indexes := range(first_row, first_row + len(batch)))
        for column_index, column in enumerate(layout.value_columns):
            # In a named table, the cells decide whether the column part keeps the type, so it never refuses.
            takes_tensors = column.tensor_query or (column.max_length and index.column_range.start)
            if takes_tensors and has_tensor_type((cells := columns[column.name]).type):
                stored_cells[column_index] = convert_tensor_cells(
                    cells, column, stored_cells.get(column_index, {})
                )
        anomalies = locator.list_unit_anomalies(row_indexes, columns[layout.unit_column])
        return encode_batch(columns, layout, anomalies, stored_cells=stored_cells)

    index = read_part_index(file)
    locator = CellLocator(file, index, layout)
    # Wide cells stay in a tensor part, so they do not limit the number of rows in a batch.
    batch_layout = replace(layout, values_per_row=layout.narrow_values_per_row) if index.records else layout
    yield from workers.map_items(encode_rows, number_batches())
