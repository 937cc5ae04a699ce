"""The temporary storage of a merge's payloads and sums."""

import io
import os
import threading
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Integers = NDArray[np.int64]

_MIN_CONCURRENT_READ_BYTES = 2**16  # A shorter read gains more from the file's buffer.
_OFFSET_BIT_COUNT = 48  # An address is a file's index, and then an offset in that file.


class Spool:
    """Append-only storage for one operation. The caller opens and closes the files, by index."""

    def __init__(self, file: IO[bytes], file_index: int = 0) -> None:
        self.files = {file_index: file}
        self._own_index = file_index
        self._read_lock = threading.Lock()  # Threads may read concurrently, while none appends.

    def append_bytes(self, data: bytes | memoryview) -> int:
        """Return the address of `data`."""
        file = self.files[self._own_index]
        offset = file.seek(0, io.SEEK_END)
        file.write(data)
        return self._own_index << _OFFSET_BIT_COUNT | offset

    def read_records(self, addresses: Integers, size_bytes: int) -> NDArray[np.uint8]:
        """Return a row of `size_bytes` for each address. Adjacent records take one read."""
        order = np.argsort(addresses, kind="stable")
        ordered = addresses[order]
        records = np.empty((len(addresses), size_bytes), np.uint8)
        starts = np.flatnonzero(np.diff(ordered, prepend=-size_bytes - 1) != size_bytes).tolist()
        for start, end in zip(starts, [*starts[1:], len(addresses)], strict=False):
            file_index, offset = divmod(int(ordered[start]), 1 << _OFFSET_BIT_COUNT)
            buffer = records[start:end].reshape(-1).data
            if self._read_into(self.files[file_index], offset, buffer) != len(buffer):
                raise EOFError(f"spool file {file_index} ends within the records at offset {offset}")
        if np.array_equal(addresses, ordered):
            return records
        result = np.empty_like(records)
        result[order] = records
        return result

    def _read_into(self, file: Any, offset: int, buffer: memoryview) -> int:
        with self._read_lock:
            # A file that is still in memory has no name, and no descriptor.
            if len(buffer) < _MIN_CONCURRENT_READ_BYTES or getattr(file, "name", None) is None:
                file.seek(offset)
                return int(file.readinto(buffer))
            file.flush()
        return os.preadv(file.fileno(), [buffer], offset)
