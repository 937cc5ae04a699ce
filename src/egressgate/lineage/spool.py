"""The temporary storage of a merge's narrow payloads, and of the wide ones of algorithms 1 to 5."""

import hashlib
import io
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Integers = NDArray[np.int64]

_BLOCK_SIZE_BYTES = 2**20
_OFFSET_BIT_COUNT = 48  # An address is a file's index, and then an offset in that file.


class Spool:
    """Append-only storage for one operation. The caller opens and closes the files, by index."""

    def __init__(self, file: IO[bytes], file_index: int = 0) -> None:
        self.files = {file_index: file}
        self._own_index = file_index
        self._memory: bytes | None = None  # A copy of the own file, if that has no descriptor yet.

    def append_bytes(self, data: bytes | memoryview) -> int:
        """Return the address of `data`."""
        file, self._memory = self.files[self._own_index], None
        offset = file.seek(0, io.SEEK_END)
        file.write(data)
        return self._own_index << _OFFSET_BIT_COUNT | offset

    def reserve_bytes(self, size_bytes: int) -> int:
        """Return the address of a range that `write_bytes` then fills."""
        address = self.append_bytes(b"")
        self.write_bytes(address + size_bytes - 1, b"\0")
        return address

    def write_bytes(self, address: int, data: bytes | memoryview) -> None:
        file, self._memory = self.files[self._own_index], None
        file.seek(address % (1 << _OFFSET_BIT_COUNT))
        file.write(data)

    def compute_digest(self, address: int, size_bytes: int) -> str:
        digest = hashlib.sha256()
        for offset in range(0, size_bytes, _BLOCK_SIZE_BYTES):
            block = self.read_records(
                np.array([address + offset]), min(_BLOCK_SIZE_BYTES, size_bytes - offset)
            )
            digest.update(block.data)
        return digest.hexdigest()

    def read_records(self, addresses: Integers, size_bytes: int) -> NDArray[np.uint8]:
        """Return a row of `size_bytes` for each address. Adjacent records take one read."""
        order = np.argsort(addresses, kind="stable")
        ordered = addresses[order]
        records = np.empty((len(addresses), size_bytes), np.uint8)
        starts = np.flatnonzero(np.diff(ordered, prepend=-size_bytes - 1) != size_bytes).tolist()
        for start, end in zip(starts, [*starts[1:], len(addresses)], strict=False):
            file_index, offset = divmod(int(ordered[start]), 1 << _OFFSET_BIT_COUNT)
            buffer = records[start:end].reshape(-1).data
            file: Any = self.files[file_index]
            file.seek(offset)
            if file.readinto(buffer) != len(buffer):
                raise EOFError(f"spool file {file_index} ends within the records at offset {offset}")
        if np.array_equal(addresses, ordered):
            return records
        result = np.empty_like(records)
        result[order] = records
        return result

    def locate_records(self, addresses: Integers) -> tuple[bytes, Integers, Integers]:
        """Return the bytes that are in memory, and each address's descriptor (-1 for those) and offset."""
        descriptors = np.full(max(self.files) + 1, -1)
        for index, file in self.files.items():
            if getattr(file, "name", None) is not None:  # A file that is still in memory has no name.
                file.flush()
                descriptors[index] = file.fileno()
            elif self._memory is None:
                file.seek(0)
                self._memory = file.read()
        file_indexes, offsets = np.divmod(addresses, 1 << _OFFSET_BIT_COUNT)
        return self._memory or b"", descriptors[file_indexes], offsets
