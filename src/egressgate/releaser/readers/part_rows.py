"""Reads every column of a part, in a form in which equal rows are equal whatever their position."""

import hashlib
import re
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial

import pyarrow as pa

from egressgate.releaser.causes import MAX_ROW_SIZE_BYTES
from egressgate.releaser.parts.part_format import (
    MAX_VECTOR_LENGTH,
    ROW_PART_MAGIC,
    TABLE_PART_MAGIC,
    VECTOR_REFERENCE_PREFIX,
)
from egressgate.releaser.parts.tensor_format import TensorIndex
from egressgate.releaser.readers.arrow_messages import FileRange
from egressgate.releaser.readers.frames import read_frames, read_part_index
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sums.layout import Layout

_REFERENCE_PATTERN = re.compile(re.escape(VECTOR_REFERENCE_PREFIX.encode()) + rb"([0-9]+)\]")


def read_comparable_rows(
    file: OutcomeFile, layout: Layout, read_stream: Callable[[FileRange], Iterator[pa.RecordBatch]]
) -> Iterator[pa.RecordBatch]:
    """Digests stand for the vectors outside the columns. `read_stream` reads a frame of a table part."""
    index, first_row = read_part_index(file), 0
    digests = _digest_stored_cells(file, index)
    magic = ROW_PART_MAGIC if file.format == "egrows" else TABLE_PART_MAGIC
    for content, frame in read_frames(file, magic, index.column_range, layout):
        cells = [digests.get(row, b"") for row in range(first_row, first_row + frame.row_count)]
        first_row += frame.row_count
        if file.format == "egrows":
            data = memoryview(content.read_buffer())
            digest_vector = partial(_digest_vector, data[frame.body_start : frame.body_end])
            lines = bytes(data[frame.metadata_start : frame.metadata_end]).splitlines()
            rows = [
                _REFERENCE_PATTERN.sub(digest_vector, line) + cell
                for line, cell in zip(lines, cells, strict=True)
                if len(line) < MAX_ROW_SIZE_BYTES
            ]
            yield pa.record_batch([pa.array(rows, pa.large_binary())], [""])
            continue
        stream = content.select_range(frame.metadata_start, frame.body_end - frame.metadata_start)
        batches, offset = list(read_stream(stream)), 0
        for batch in batches if sum(map(len, batches)) == frame.row_count else ():  # None was omitted.
            yield batch.append_column(
                "\0", pa.array(cells[offset : (offset := offset + len(batch))], pa.binary())
            )


def _digest_vector(body: memoryview, reference: re.Match[bytes]) -> bytes:
    start, length = divmod(int(reference[1]), MAX_VECTOR_LENGTH)
    return hashlib.sha256(body[8 * start : 8 * (start + length)]).digest()


def _digest_stored_cells(file: OutcomeFile, index: TensorIndex) -> dict[int, bytes]:
    """Return the checksums of each row's cells. A cell whose values the writer dropped equals no other."""
    digests: dict[int, bytes] = defaultdict(bytes)
    for row, _, layout_index, checksum in index.records:
        has_values = index.layouts[layout_index].value_count > 0
        digests[row] += checksum.to_bytes(4) if has_values else ascii((file.path, row)).encode()
    return digests
