"""Settings of glibc's `malloc` for a process that receives large bodies. Other C libraries have none."""

import ctypes

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8  # From malloc.h.


def reuse_freed_memory() -> None:
    """By default the kernel maps and zeroes the memory of most bodies anew (journal/ingest-nodes.md)."""
    _set_option(_M_TRIM_THRESHOLD, 64 << 20)
    _set_option(_M_MMAP_THRESHOLD, 16 << 20)


def use_single_arena() -> None:
    """Otherwise each thread keeps the buffers that it has freed (journal/release-pipeline.md)."""
    _set_option(_M_ARENA_MAX, 1)


def _set_option(option: int, value: int) -> None:
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(option, value)
