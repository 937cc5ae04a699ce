"""Large arrays of zeros, in huge pages, whose faults cost a fraction of those of small ones."""

import io
import mmap

from egressgate.releaser._kernel import advise_huge_pages

_HUGE_PAGE_SIZE_BYTES = 2**21


def map_memory(size_bytes: int) -> memoryview:
    """Return aligned zeros, which take memory only once they are written."""
    is_large = size_bytes >= _HUGE_PAGE_SIZE_BYTES // 2
    padding_bytes = is_large * (-size_bytes % _HUGE_PAGE_SIZE_BYTES)
    advise_huge_pages(memory := memoryview(mmap.mmap(-1, size_bytes + padding_bytes, mmap.MAP_PRIVATE)))
    return memory[:size_bytes]


class PayloadBuffer:
    """Writable zeros that become `bytes` without a copy, provided that no slice of `view` remains."""

    def __init__(self, size_bytes: int) -> None:
        self._file = io.BytesIO(bytes(size_bytes))
        self.view = self._file.getbuffer()
        advise_huge_pages(self.view)

    def take_bytes(self) -> bytes:
        self.view.release()
        return self._file.getvalue()
