"""The container of OutcomeWriter's parts. It needs no pyarrow. docs/outcome-files.md has the layout.

A part is a sequence of frames. Each has a header, metadata, a body and a CRC-32, and is a multiple of 8
bytes. In a row part, the metadata is JSON Lines, and the body holds their vectors as float64. In a table
part, the two form one Arrow stream, of which the metadata is the schema message.
"""

import struct
import zlib
from collections.abc import Iterable
from typing import BinaryIO, NamedTuple

ROW_PART_SUFFIX, TABLE_PART_SUFFIX = ".egrows", ".egtable"
SUMMED_PART_SUFFIX = ".egsum"  # Of the accumulator; see summed_format.py.
ROW_PART_MAGIC, TABLE_PART_MAGIC = b"EGPR", b"EGPT"
PART_FORMAT = 1
TENSOR_PART_FORMAT = 2  # Of a named table, and of one with declared tensors; see tensor_format.py.
FRAME_SIZE_BYTES = 4 * 2**20  # A writer ends a frame at about this size.

# The magic, the format, whether the frame is the last, its index, its row count and the two sizes.
HEADER = struct.Struct("<4sHHIIQQ")
TRAILER_SIZE_BYTES = 8

# The CRC-32 of any bytes followed by their own CRC-32. It is also each frame's initial value, so one call
# verifies any concatenation of frames.
CRC_RESIDUE = 0x2144DF1C

# A cell `[<tab>N]` stands for N % MAX_VECTOR_LENGTH elements of the body, from index N // MAX_VECTOR_LENGTH.
VECTOR_REFERENCE_PREFIX = "[\t"
MAX_VECTOR_LENGTH = 2**20


class FrameContent(NamedTuple):
    row_count: int
    metadata: bytes | memoryview
    body: bytes | memoryview  # A multiple of 8 bytes.


def is_writer_part(path: str) -> bool:
    return path.endswith((ROW_PART_SUFFIX, TABLE_PART_SUFFIX, SUMMED_PART_SUFFIX))


def is_tensor_part(head: bytes | memoryview) -> bool:
    """`head` is at least the first 6 bytes of a part."""
    return int.from_bytes(head[4:6], "little") == TENSOR_PART_FORMAT


def write_frames(file: BinaryIO, magic: bytes, frames: Iterable[tuple[FrameContent, bool]]) -> None:
    """Write each frame. Its flag tells whether it is the last."""
    for index, ((row_count, metadata, body), is_last) in enumerate(frames):
        header = HEADER.pack(magic, PART_FORMAT, is_last, index, row_count, len(metadata), len(body))
        data = b"".join((header, metadata, bytes(-len(metadata) % 8), body, bytes(4)))
        file.write(data + zlib.crc32(data, CRC_RESIDUE).to_bytes(4, "little"))
