"""Reads and verifies the frames of OutcomeWriter's parts (see part_format.py)."""

import os
import zlib
from array import array
from collections.abc import Iterable, Iterator
from itertools import accumulate, chain, count
from typing import NamedTuple

import pyarrow as pa

from egressgate.releaser._kernel import read_files
from egressgate.releaser.parts.part_format import (
    CRC_RESIDUE,
    HEADER,
    PART_FORMAT,
    TENSOR_PART_FORMAT,
    TRAILER_SIZE_BYTES,
    is_tensor_part,
)
from egressgate.releaser.parts.tensor_format import TensorIndex, read_tensor_index
from egressgate.releaser.readers.arrow_messages import FileRange
from egressgate.releaser.readers.base import DamagedFileError, NotSmallError, check_decoded_size
from egressgate.releaser.readers.parquet_metadata import get_footer_range
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sources.prefetch import SegmentRanges
from egressgate.releaser.sums.layout import Layout

_MAX_LOADED_SIZE_BYTES = 32 * 2**20


class Frame(NamedTuple):
    """The offsets are in the buffer that holds the frame."""

    row_count: int
    metadata_start: int
    metadata_end: int
    body_start: int
    body_end: int
    is_last: bool


def read_part_index(file: OutcomeFile) -> TensorIndex:
    """A part of format 1 has only frames."""
    with file.open_random_access() as source:
        if not is_tensor_part(source.read_at(HEADER.size, 0)):
            return TensorIndex(range(file.size_bytes), [], [])
        return read_tensor_index(lambda start, end: source.read_at(end - start, start), file.size_bytes)


def forecast_part_ranges(file: OutcomeFile, layout: Layout) -> SegmentRanges:
    """The parts of a named table are tensor parts, whose columns and index follow the cells."""
    has_narrow_vectors = any(column.max_length and not column.is_wide for column in layout.value_columns)
    if file.table is None or file.is_small or has_narrow_vectors:
        return file.forecast_ranges()
    return file.forecast_ranges([range(HEADER.size), get_footer_range(file)])


def read_frames(
    file: OutcomeFile, magic: bytes, frames_range: range, layout: Layout
) -> Iterator[tuple[FileRange, Frame]]:
    """Yield each verified frame of `file`. Its range is in memory, unless it is large and local."""
    with file.open_random_access() as source:
        offset = frames_range.start
        for index in count():
            frame = _parse_header(source.read_at(HEADER.size, offset), 0, magic, index)
            content = FileRange(source, offset, frame.body_end + TRAILER_SIZE_BYTES)
            if (offset := offset + content.size_bytes) > frames_range.stop:
                raise DamagedFileError(f"it ends inside frame {index}, so it is truncated or damaged")
            if not file.is_local:  # A second download could differ from the verified one.
                check_decoded_size("a frame", content.size_bytes, layout)
            if content.size_bytes <= _MAX_LOADED_SIZE_BYTES or not file.is_local:
                content = content.load_content()
            stream, piece_offsets = (
                content.open_stream(),
                range(0, content.size_bytes, _MAX_LOADED_SIZE_BYTES),
            )
            _verify_checksums(stream.read_buffer(_MAX_LOADED_SIZE_BYTES) for _ in piece_offsets)
            yield content, frame
            if frame.is_last:
                break
        if offset != frames_range.stop:
            raise DamagedFileError("there is more data after its last frame")


def read_run(files: list[OutcomeFile], magic: bytes) -> tuple[pa.Buffer, list[Frame]]:
    """Read files of one frame each into one buffer. If this raises, each must be read alone."""
    buffer = _concatenate_files(files)
    _verify_checksums([buffer])
    data, frames, offset = memoryview(buffer), [], 0
    for file in files:
        frame = _parse_header(data, offset, magic, 0)
        offset += file.size_bytes
        if not frame.is_last or frame.body_end + TRAILER_SIZE_BYTES != offset:
            raise NotSmallError
        frames.append(frame)
    return buffer, frames


def join_ranges(buffer: pa.Buffer, ranges: Iterable[tuple[int, int]]) -> pa.Buffer:
    """Concatenate ascending, disjoint ranges of `buffer`, without the GIL."""
    offsets = array("q", chain.from_iterable(ranges))
    buffers = [None, pa.py_buffer(offsets), buffer]
    pieces = pa.Array.from_buffers(pa.large_binary(), len(offsets) - 1, buffers)
    pieces.validate(full=True)
    indexes = array("q", range(0, len(pieces), 2))
    return pieces.take(
        pa.Array.from_buffers(pa.int64(), len(indexes), [None, pa.py_buffer(indexes)])
    ).buffers()[2]


def _concatenate_files(files: list[OutcomeFile]) -> pa.Buffer:
    sizes = array("q", [file.size_bytes for file in files])
    buffer = pa.allocate_buffer(sum(sizes))
    if any(file.codec for file in files):
        raise NotSmallError
    output, offset = memoryview(buffer).cast("B"), 0
    if all(file.is_local and file.prefetched is None for file in files):
        paths = os.fsencode("\0".join([text for file in files for text in (file.path, file.version)]))
        if read_files(paths, sizes.tobytes(), output):
            for file, end in zip(files, accumulate(sizes), strict=True):
                if file.digest is not None:
                    file.digest.add_range(0, output[end - file.size_bytes : end])
            return buffer
    for file in files:
        output[offset : offset + file.size_bytes] = file.read_range(0, file.size_bytes)
        offset += file.size_bytes
    return buffer


def _parse_header(data: bytes | memoryview, offset: int, expected_magic: bytes, expected_index: int) -> Frame:
    if len(data) < offset + HEADER.size:
        raise DamagedFileError(f"it ends before frame {expected_index}, so it is truncated")
    magic, version, is_last, index, row_count, metadata_size_bytes, body_size_bytes = HEADER.unpack_from(
        data, offset
    )
    if magic == expected_magic and version > TENSOR_PART_FORMAT:
        raise DamagedFileError(f"upgrade needed: the part has format {version}")
    if (magic, version, index, body_size_bytes % 8) != (expected_magic, PART_FORMAT, expected_index, 0):
        raise DamagedFileError(f"frame {expected_index} has an invalid header")
    metadata_start = offset + HEADER.size
    metadata_end = metadata_start + metadata_size_bytes
    body_start = metadata_end + -metadata_size_bytes % 8
    return Frame(
        row_count, metadata_start, metadata_end, body_start, body_start + body_size_bytes, bool(is_last)
    )


def _verify_checksums(pieces: Iterable[pa.Buffer]) -> None:
    checksum = CRC_RESIDUE
    for piece in pieces:
        checksum = zlib.crc32(piece, checksum)
    if checksum != CRC_RESIDUE:
        raise DamagedFileError("a frame does not match its checksum")
