"""A view of a remote file that serves many small reads from one large request."""

import io

import pyarrow as pa


class ReadAheadFile(io.RawIOBase):
    """Reads within the last range of `load_range` make no request."""

    def __init__(self, source: pa.NativeFile, size_bytes: int, max_read_ahead_bytes: int) -> None:
        self._source = source
        self._size_bytes = size_bytes
        self._max_read_ahead_bytes = max_read_ahead_bytes
        self._offset = 0
        self._loaded_offset = 0
        self._loaded_data = b""

    def load_range(self, start: int, end: int) -> None:
        """Each request is twice as long as the last, because a reader may need only the first rows."""
        if not self._has_range(start, end):
            size_bytes = max(end - start, min(2 * len(self._loaded_data), self._max_read_ahead_bytes))
            self._loaded_data = b""  # Two ranges would double the peak memory.
            self._loaded_offset, self._loaded_data = start, self._read_source(start, size_bytes)

    def readable(self) -> bool:
        return True

    def read(self, size: int = -1, /) -> bytes:
        start = self._offset
        end = self._size_bytes if size < 0 else min(start + size, self._size_bytes)
        if self._has_range(start, end):
            data = self._loaded_data[start - self._loaded_offset : end - self._loaded_offset]
        else:
            data = self._read_source(start, end - start)
        self._offset += len(data)
        return data

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        self._offset = (
            offset + {io.SEEK_SET: 0, io.SEEK_CUR: self._offset, io.SEEK_END: self._size_bytes}[whence]
        )
        return self._offset

    def _has_range(self, start: int, end: int) -> bool:
        return self._loaded_offset <= start <= end <= self._loaded_offset + len(self._loaded_data)

    def _read_source(self, start: int, size_bytes: int) -> bytes:
        size_bytes = min(size_bytes, self._size_bytes - start)
        return bytes(self._source.read_at(size_bytes, start)) if start >= 0 and size_bytes > 0 else b""
