"""`File` on a range of an open file: a member of an archive, or the prefix of a file that a node extends."""

import os
from collections.abc import Iterator
from typing import IO

from egressgate.errors import UnavailableError

_BLOCK_SIZE_BYTES = 2**20


class SourceChangedError(UnavailableError):
    """A file was truncated or replaced after it was opened."""

    def __init__(self) -> None:
        super().__init__("a file was truncated or replaced while it was read")


class FileView:
    """It does not own `descriptor`. `truncate` shortens only the range, never the file."""

    def __init__(self, descriptor: int, start_offset: int, size_bytes: int) -> None:
        self._descriptor = descriptor
        self._start_offset = start_offset
        self._size_bytes = size_bytes

    @classmethod
    def from_file(cls, file: IO[bytes]) -> "FileView":
        return cls(file.fileno(), 0, os.fstat(file.fileno()).st_size)

    def iterate_blocks(self) -> Iterator[bytes]:
        offset = 0
        while offset < self._size_bytes:
            if not (block := self.read(offset, _BLOCK_SIZE_BYTES)):
                raise SourceChangedError
            offset += len(block)
            yield block

    def iterate_lines(self) -> Iterator[bytes]:
        rest = b""
        for block in self.iterate_blocks():
            *lines, rest = (rest + block).split(b"\n")
            yield from (line + b"\n" for line in lines)
        yield rest

    def get_size_bytes(self) -> int:
        return self._size_bytes

    def read(self, offset: int, size_bytes: int) -> bytes:
        size_bytes = min(size_bytes, self._size_bytes - offset)
        return os.pread(self._descriptor, size_bytes, self._start_offset + offset) if size_bytes > 0 else b""

    read_with_zero_fill = read  # An unreadable page fails the command.

    def append(self, data: bytes) -> None:
        self.overwrite(self._size_bytes, data)
        self._size_bytes += len(data)

    def overwrite(self, offset: int, data: bytes) -> None:
        while data:
            written_bytes = os.pwrite(self._descriptor, data, self._start_offset + offset)
            offset, data = offset + written_bytes, data[written_bytes:]

    def truncate(self, size_bytes: int) -> None:
        self._size_bytes = size_bytes

    async def sync(self) -> None:
        """Do nothing: only temporary files are written."""

    def close(self) -> None:
        """Do nothing: the descriptor's owner closes it."""
