"""Decompresses bzip2. pyarrow refuses an empty member, and `bz2.BZ2File` stops at a damaged header."""

import bz2
import io
import sys

import pyarrow as pa

_READ_SIZE_BYTES = 2**16


class Bzip2Stream(io.IOBase):
    """Raises OSError unless every byte of `source` belongs to a whole member."""

    def __init__(self, source: pa.NativeFile) -> None:
        self._source, self._decompressor = source, bz2.BZ2Decompressor()

    def readable(self) -> bool:
        return True

    def read(self, size_bytes: int = sys.maxsize, /) -> bytes:
        output = bytearray()
        while len(output) < size_bytes:
            data = b""
            if self._decompressor.eof:
                if not (data := self._decompressor.unused_data or self._source.read(_READ_SIZE_BYTES)):
                    break
                self._decompressor = bz2.BZ2Decompressor()
            elif self._decompressor.needs_input and not (data := self._source.read(_READ_SIZE_BYTES)):
                raise OSError("the bz2 stream is truncated")
            output += self._decompressor.decompress(data, size_bytes - len(output))
        return bytes(output)
