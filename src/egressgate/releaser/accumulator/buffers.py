"""The memory into which rows are received. It is reused, because new pages cost as much as clipping a row."""

import threading
from collections.abc import Callable

from egressgate.releaser.sums.memory import map_memory

_MIN_BUFFER_SIZE_BYTES = 2**16  # So the limit also bounds the number of narrow rows.


class BufferPool:
    """Any thread may call its methods."""

    def __init__(self) -> None:
        self._condition = threading.Condition()
        self._idle_buffers: list[memoryview] = []
        self._used_size_bytes = 0

    def acquire_buffer(self, size_bytes: int, limit_bytes: int) -> tuple[memoryview, Callable[[], None]]:
        """Return a buffer and the function that releases it, once all buffers fit `limit_bytes`.

        Two buffers always fit, so that one stalled upload blocks no other. A buffer is held for at most an
        upload and a snapshot, which bounds the wait.
        """

        def release_buffer() -> None:
            with self._condition:
                self._used_size_bytes -= capacity_bytes
                self._idle_buffers.append(buffer)
                self._condition.notify_all()

        capacity_bytes = max(size_bytes, _MIN_BUFFER_SIZE_BYTES)
        limit_bytes = max(limit_bytes, 2 * capacity_bytes)
        with self._condition:
            self._condition.wait_for(lambda: self._used_size_bytes + capacity_bytes <= limit_bytes)
            sizes = [len(idle_buffer) for idle_buffer in self._idle_buffers]
            if capacity_bytes in sizes:
                buffer = self._idle_buffers.pop(sizes.index(capacity_bytes))
            else:
                while sizes and self._used_size_bytes + capacity_bytes + sum(sizes) > limit_bytes:
                    del self._idle_buffers[0], sizes[0]
                buffer = map_memory(capacity_bytes)
            self._used_size_bytes += capacity_bytes
        return buffer[:size_bytes], release_buffer

    def free_idle_buffers(self) -> None:
        with self._condition:
            self._idle_buffers.clear()
