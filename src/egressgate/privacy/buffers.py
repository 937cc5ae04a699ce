"""Memory for noise and un-noised totals."""

import contextlib
import mmap


def allocate_buffer(size_bytes: int) -> memoryview:
    """Return zeroed memory that is resident only once it is written, and is unmapped with its last reference.

    `malloc` would keep a freed buffer, and its content, in the arena of each thread that has had one.
    """
    mapping = mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):  # The kernel may lack transparent huge pages.
        mapping.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(mapping)
