"""The parts of `OutcomeWriter.write_rows`: JSON Lines whose vectors of finite floats are stored as float64.

Every cell is read as in JSON Lines. The shortest text of a float64 parses to the same value, so a vector
contributes the same whether it is read from the body or as text.
"""

import struct
from collections.abc import Iterator
from functools import partial
from itertools import accumulate, pairwise

import msgspec
import pyarrow as pa

from egressgate.releaser._kernel import count_byte
from egressgate.releaser.causes import Anomaly
from egressgate.releaser.parts.part_format import MAX_VECTOR_LENGTH, ROW_PART_MAGIC, VECTOR_REFERENCE_PREFIX
from egressgate.releaser.readers.base import (
    BATCH_VALUE_COUNT,
    Batches,
    DamagedFileError,
    FileBatch,
    NotSmallError,
    Segment,
    get_columns,
)
from egressgate.releaser.readers.frames import Frame, join_ranges, read_frames, read_part_index, read_run
from egressgate.releaser.readers.json_lines import LINE_ROW, FileScanner, convert_column
from egressgate.releaser.readers.tensor_parts import CellLocator
from egressgate.releaser.readers.text import divide_lines
from egressgate.releaser.readers.workers import Workers
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sums.batches import EncodedBatch, StoredCells, encode_anomalies, encode_batch
from egressgate.releaser.sums.layout import LabelColumn, Layout
from egressgate.releaser.sums.numbers import NumberTexts
from egressgate.releaser.sums.rows import view_texts, view_values


def list_segments(file: OutcomeFile, layout: Layout) -> list[Segment]:
    return [partial(_read_batches, file, layout)]


def encode_run(files: list[OutcomeFile], layout: Layout) -> list[FileBatch]:
    """Scan the parts as one text."""
    buffer, frames = read_run(files, ROW_PART_MAGIC)
    if sum(frame.row_count for frame in frames) * len(layout.column_names) > BATCH_VALUE_COUNT:
        raise NotSmallError
    for frame in frames:
        _check_line_count(buffer, frame)
    scanner, anomalies = FileScanner(files[0], layout), list[Anomaly]()
    text = join_ranges(buffer, ((frame.metadata_start, frame.metadata_end) for frame in frames))
    table, statuses = scanner.scan_lines(text.to_pybytes(), 1, anomalies)
    bounds = pairwise(accumulate((frame.row_count for frame in frames), initial=0))
    row_counts = [statuses.count(LINE_ROW, start, end) for start, end in bounds]
    for index in _find_parts_with_nulls(table, row_counts) if scanner.has_absent_keys else ():
        scanner, frame = FileScanner(files[index], layout), frames[index]
        scanner.scan_lines(_copy_text(buffer, frame), 1, [])
        anomalies += scanner.list_file_anomalies()
    batch = _encode_cells(table, buffer, frames, row_counts, layout, anomalies)
    return [(batch, list(zip(files, row_counts, strict=True)))]


def _read_batches(file: OutcomeFile, layout: Layout, workers: Workers) -> Batches:
    def number_blocks() -> Iterator[tuple[tuple[bytes, int], pa.Buffer, Frame]]:
        line_number = 1
        for content, frame in read_frames(file, ROW_PART_MAGIC, index.column_range, layout):
            _check_line_count(buffer := content.read_buffer(), frame)
            blocks = divide_lines(_copy_text(buffer, frame), line_number, values_per_line)
            yield from ((block, buffer, frame) for block in blocks)
            line_number += frame.row_count

    def encode_block(item: tuple[tuple[bytes, int], pa.Buffer, Frame]) -> EncodedBatch:
        (block, buffer, frame), anomalies = item, list[Anomaly]()
        table, statuses = scanner.scan_lines(*block, anomalies)
        lines = enumerate(statuses if index.records else b"", block[1] - 1)
        row_indexes = [row_index for row_index, status in lines if status == LINE_ROW]
        stored_cells = locator.locate_cells(row_indexes)
        anomalies += locator.list_unit_anomalies(row_indexes, table[layout.unit_column])
        return _encode_cells(table, buffer, [frame], [len(table)], layout, anomalies, stored_cells)

    scanner, index = FileScanner(file, layout), read_part_index(file)
    locator = CellLocator(file, index, layout)
    values_per_line = layout.narrow_values_per_row if index.records else len(layout.column_names)
    yield from workers.map_items(encode_block, number_blocks())
    if anomalies := scanner.list_file_anomalies():
        yield encode_anomalies(anomalies, layout)


def _check_line_count(buffer: pa.Buffer, frame: Frame) -> None:
    """The writer of 0.2.0 copied the line breaks of a `msgspec.Raw` cell, which could then pose as rows."""
    text = memoryview(buffer)[frame.metadata_start : frame.metadata_end]
    if count_byte(text, b"\n") != frame.row_count or count_byte(text, b"\r"):
        raise DamagedFileError("a frame does not have the number of rows that its header states")


def _copy_text(buffer: pa.Buffer, frame: Frame) -> bytes:
    return bytes(buffer[frame.metadata_start : frame.metadata_end])


def _find_parts_with_nulls(table: pa.Table, row_counts: list[int]) -> list[int]:
    """Return the index of each part whose first row has a null cell. Only such a part can lack a key."""
    import pyarrow.compute as pc

    indexes = [index for index, row_count in enumerate(row_counts) if row_count]
    starts = list(accumulate(row_counts, initial=0))
    first_rows = table.take([starts[index] for index in indexes])
    rows = zip(*(pc.equal(column, "null").to_pylist() for column in first_rows.columns), strict=True)
    return [index for index, is_null in zip(indexes, rows, strict=True) if any(is_null)]


def _encode_cells(
    table: pa.Table,
    buffer: pa.Buffer,
    frames: list[Frame],
    row_counts: list[int],
    layout: Layout,
    anomalies: list[Anomaly],
    stored_cells: StoredCells | None = None,
) -> EncodedBatch:
    """`table` has cells of JSON text: `row_counts[i]` rows from `frames[i]`."""
    columns: dict[str, pa.Array | NumberTexts | dict[LabelColumn, pa.Array]] = {}
    for name, scanned_cells in get_columns(table).items():
        if not count_byte(view_texts(scanned_cells).elements, VECTOR_REFERENCE_PREFIX[-1].encode()):
            columns[name] = convert_column(scanned_cells, name, layout)
            continue
        import pyarrow.compute as pc  # It takes 30 ms to import, and tensor parts do not need it.

        cells, is_reference = scanned_cells, pc.starts_with(scanned_cells, VECTOR_REFERENCE_PREFIX)
        if is_reference.true_count:
            vectors = _resolve_references(cells, is_reference, buffer, frames, row_counts)
            if name in layout.vector_only_names:
                _, starts, lengths, _, values = vectors.buffers()
                cells = convert_column(cells, name, layout)
                columns[name] = NumberTexts(cells, packed=(values, starts, lengths))
                continue
            cells = pc.replace_with_mask(cells, is_reference, _format_vectors(vectors.filter(is_reference)))
        columns[name] = convert_column(cells, name, layout)
    return encode_batch(columns, layout, anomalies, stored_cells=stored_cells)


def _resolve_references(
    cells: pa.Array, is_reference: pa.Array, buffer: pa.Buffer, frames: list[Frame], row_counts: list[int]
) -> pa.Array:
    """Return a view of the vector of each reference, and null for each other cell."""
    import pyarrow.compute as pc

    references = pc.if_else(is_reference, cells, "0") if is_reference.false_count else cells
    numbers = pc.ascii_trim(references, VECTOR_REFERENCE_PREFIX + "]").cast(pa.uint64()).cast(pa.int64())
    lengths = pc.bit_wise_and(numbers, MAX_VECTOR_LENGTH - 1)
    body_starts = _repeat_values([frame.body_start // 8 for frame in frames], row_counts)
    body_ends = _repeat_values([frame.body_end // 8 for frame in frames], row_counts)
    starts = pc.add(pc.divide(numbers, MAX_VECTOR_LENGTH), body_starts)
    if pc.greater(pc.add(starts, lengths), body_ends).true_count:
        raise DamagedFileError("a vector reference is outside the body of its frame")
    values = pa.Array.from_buffers(pa.float64(), buffer.size // 8, [None, buffer])
    buffers = [array.buffers()[1] for array in (is_reference, starts, lengths)]
    return pa.Array.from_buffers(pa.large_list_view(pa.float64()), len(cells), buffers, children=[values])


def _repeat_values(values: list[int], counts: list[int]) -> pa.Array:
    data = b"".join(struct.pack("q", value) * count for value, count in zip(values, counts, strict=True))
    return pa.Array.from_buffers(pa.int64(), sum(counts), [None, pa.py_buffer(data)])


def _format_vectors(vectors: pa.Array) -> pa.Array:
    """Return the text that each vector has in JSON Lines."""
    elements, ends = (
        view_values(vectors.flatten()),
        accumulate(vectors.value_lengths().to_pylist(), initial=0),
    )
    texts = [msgspec.json.encode(elements[start:end].tolist()) for start, end in pairwise(ends)]
    return pa.array(texts, pa.large_string())
