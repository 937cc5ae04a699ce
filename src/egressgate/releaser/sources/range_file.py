"""A read-only file object for pyarrow, over a function that returns byte ranges."""

import io
from collections.abc import Callable


class RangeFile(io.IOBase):
    def __init__(self, size_bytes: int, read_range: Callable[[int, int], bytes | memoryview]) -> None:
        self._size_bytes, self._read_range, self._offset = size_bytes, read_range, 0

    def readable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        self._offset = offset + (0, self._offset, self._size_bytes)[whence]
        return self._offset

    def read(self, size_bytes: int = -1, /) -> bytes | memoryview:
        start = self._offset
        if (
            end := self._size_bytes if size_bytes < 0 else min(start + size_bytes, self._size_bytes)
        ) <= start:
            return b""
        self._offset = end
        return self._read_range(start, end)
