"""Reads UTF-8 text in bounded pieces. A line ends with LF, CR or CR LF."""

import codecs
import re
from collections.abc import Iterator
from itertools import chain

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.releaser._kernel import count_byte
from egressgate.releaser.causes import Anomaly, Cause

BLOCK_SIZE_BYTES = 4 * 2**20  # With 1 MiB, waiting for the GIL doubled the time on four threads.
# An empty cell or an absent key takes hardly any text, but about 30 bytes of memory, like any other cell.
_MAX_BLOCK_CELL_COUNT = 2**20
LINE_ENDING_PATTERN = re.compile(rb"\r\n?|\n")
_REPAIR_SIZE_BYTES = 2**14
_CODECS_BY_MAGIC = {
    b"\x1f\x8b\x08": ("gzip", ".gz"),
    b"\x28\xb5\x2f": ("zstd", ".zst"),
    b"BZh": ("bzip2", ".bz2"),
}


def read_chunks(stream: pa.NativeFile) -> Iterator[bytes]:
    """Yield the text after any byte-order mark. No chunk is empty, and none ends inside a CR LF."""
    start = stream.read(len(codecs.BOM_UTF8))
    if start.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) or b"\0" in start[:2]:
        raise UnicodeError
    if start in _CODECS_BY_MAGIC:
        codec, suffix = _CODECS_BY_MAGIC[start]
        raise InputError(
            f"the content is compressed with {codec}; decompress it, or end its name with {suffix}"
        )
    start = start.removeprefix(codecs.BOM_UTF8) + stream.read(BLOCK_SIZE_BYTES)
    held_back = b""
    for chunk in chain([start], iter(lambda: stream.read(BLOCK_SIZE_BYTES), b"")):
        text = held_back + chunk
        held_back = b"\r" if text.endswith(b"\r") else b""
        if text := text.removesuffix(held_back):
            yield text
    if held_back:
        yield held_back


def count_lines(text: bytes, start: int = 0, end: int | None = None) -> int:
    """Return the number of line endings in `text[start:end]`. A lone CR counts only if there is no LF."""
    view = memoryview(text)[start:end]
    return count_byte(view, b"\n") or count_byte(view, b"\r")


def divide_lines(text: bytes, line_number: int, column_count: int) -> Iterator[tuple[bytes, int]]:
    """Yield blocks of about _MAX_BLOCK_CELL_COUNT cells at most, each with the number of its first line."""
    if count_lines(text) <= max(2, _MAX_BLOCK_CELL_COUNT // column_count):
        yield text, line_number
        return
    ending, middle = b"\n" if b"\n" in text else b"\r", len(text) // 2
    end = text.find(ending, middle, -1) + 1 or text.rfind(ending, 0, middle) + 1
    yield from divide_lines(text[:end], line_number, column_count)
    yield from divide_lines(text[end:], line_number + count_lines(text, 0, end), column_count)


def repair_encoding(block: bytes, first_line_number: int, anomalies: list[Anomaly]) -> bytes:
    """Replace each NUL and each invalid UTF-8 sequence with U+FFFD, and report their lines."""
    if block.isascii() and b"\0" not in block:
        return block
    pieces, start, line_numbers = [], 0, []
    while start < len(block):  # In small pieces, so that one cell does not make the whole block slow.
        ending = LINE_ENDING_PATTERN.search(block, start + _REPAIR_SIZE_BYTES)
        piece = block[start : ending.end() if ending else None]
        start += len(piece)
        if not _is_text(piece):
            lines = enumerate(piece.split(b"\n" if b"\n" in piece else b"\r"), first_line_number)
            line_numbers += [number for number, line in lines if not _is_text(line)]
            piece = piece.decode(errors="replace").replace("\0", "\ufffd").encode()
        first_line_number += count_lines(piece)
        pieces.append(piece)
    if not line_numbers:
        return block
    anomalies.append(Anomaly(Cause.INVALID_ENCODING, f"line {line_numbers[0]}", len(line_numbers)))
    return b"".join(pieces)


def _is_text(data: bytes) -> bool:
    try:
        return b"\0" not in data and (data.isascii() or bool(data.decode()))
    except UnicodeError:
        return False
