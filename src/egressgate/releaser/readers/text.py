"""Reads UTF-8 text in bounded pieces. A line ends with LF, CR or CR LF."""

import codecs
import re
from collections.abc import Iterator
from itertools import chain

import pyarrow as pa

from egressgate.releaser._kernel import count_byte
from egressgate.releaser.causes import Anomaly, Cause

BLOCK_SIZE_BYTES = 4 * 2**20  # With 1 MiB, waiting for the GIL doubled the time on four threads.
LINE_ENDING_PATTERN = re.compile(rb"\r\n?|\n")
TRUNCATED_MESSAGE = "the file ends inside a row, so it is truncated"


def read_chunks(stream: pa.NativeFile) -> Iterator[bytes]:
    """Yield the text after any byte-order mark. No chunk is empty, and none ends inside a CR LF."""
    start = stream.read(len(codecs.BOM_UTF8))
    if start.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) or b"\0" in start[:2]:
        raise UnicodeError
    start = start.removeprefix(codecs.BOM_UTF8) + stream.read(BLOCK_SIZE_BYTES)
    held_back = b""
    for chunk in chain([start], iter(lambda: stream.read(BLOCK_SIZE_BYTES), b"")):
        text = held_back + chunk
        held_back = b"\r" if text.endswith(b"\r") else b""
        if text := text.removesuffix(held_back):
            yield text
    if held_back:
        yield held_back


def count_lines(text: bytes) -> int:
    """Return the number of line endings."""
    return count_byte(text, b"\n") + (text.count(b"\r") - text.count(b"\r\n") if b"\r" in text else 0)


def repair_encoding(block: bytes, first_line_number: int, anomalies: list[Anomaly]) -> bytes:
    """Replace each NUL and each invalid UTF-8 sequence with U+FFFD, and report their lines."""
    if _is_text(block):
        return block
    lines = enumerate(block.splitlines(), first_line_number)
    line_numbers = [number for number, line in lines if not _is_text(line)]
    anomalies.append(Anomaly(Cause.INVALID_ENCODING, f"line {line_numbers[0]}", len(line_numbers)))
    return block.decode(errors="replace").replace("\0", "\ufffd").encode()


def _is_text(data: bytes) -> bool:
    try:
        return b"\0" not in data and (data.isascii() or bool(data.decode()))
    except UnicodeError:
        return False
