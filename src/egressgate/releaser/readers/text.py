"""Reads UTF-8 text in bounded blocks of whole lines. A line ends with LF, CR or CR LF."""

import codecs
import io
from collections import deque
from collections.abc import Iterator

import pyarrow as pa

from egressgate.errors import InputError

BLOCK_SIZE_BYTES = 2**20
MAX_ROW_LENGTH = 4 * 2**20


class TextReader:
    def __init__(self, stream: pa.NativeFile) -> None:
        self._blocks = read_blocks(stream)
        self._lines: deque[bytes] = deque()  # What is left of a block that `read_lines` has started.

    def read_lines(self) -> Iterator[str]:
        while self._lines or (block := next(self._blocks, None)):
            if not self._lines and block:
                self._lines.extend(split_lines(block))
            yield self._lines.popleft().decode()

    def read_remaining_blocks(self) -> Iterator[bytes]:
        """Yield the text that `read_lines` has not, in blocks. Do not call `read_lines` afterwards."""
        if self._lines:
            yield b"".join(self._lines)
        yield from self._blocks


def split_lines(block: bytes) -> list[bytes]:
    """Return the lines with their endings. `readlines` is faster, but splits only at LF."""
    return block.splitlines(keepends=True) if b"\r" in block else io.BytesIO(block).readlines()


def read_blocks(stream: pa.NativeFile) -> Iterator[bytes]:
    """Yield blocks that are not empty, and that end with a line."""
    rest = stream.read(len(codecs.BOM_UTF8)).removeprefix(codecs.BOM_UTF8)
    data = bytearray(BLOCK_SIZE_BYTES)
    while size_bytes := stream.readinto(data):
        # A CR in the last byte may be the start of a CR LF.
        end = data.rfind(b"\n", 0, size_bytes) + 1 or data.rfind(b"\r", 0, size_bytes - 1) + 1
        if end:
            yield _check_block(b"".join((rest, memoryview(data)[:end])))
            rest = bytes(data[end:size_bytes])
        else:
            rest += data[:size_bytes]
            _check_line_lengths(rest)
    if rest:
        yield _check_block(rest)


def _check_block(block: bytes) -> bytes:
    if not block.isascii():
        block.decode()  # Raises UnicodeError.
    if b"\0" in block:
        raise InputError("the file has a NUL character, so it is damaged or not UTF-8 text; save it as UTF-8")
    _check_line_lengths(block)
    return block


def _check_line_lengths(data: bytes) -> None:
    """`data` may end in the middle of a character."""
    if len(data) > MAX_ROW_LENGTH:
        lengths = (len(line.decode(errors="ignore")) for line in data.splitlines())
        if max(lengths) > MAX_ROW_LENGTH:
            raise InputError(f"a line is longer than the limit of {MAX_ROW_LENGTH} characters")
