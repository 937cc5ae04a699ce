"""The memory into which rows are received. It is reused, because new pages cost as much as clipping a row."""

import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from typing import BinaryIO

from egressgate.errors import UnavailableError
from egressgate.releaser.accumulator.timing import SLOW_UPLOAD_SECONDS
from egressgate.releaser.sums.memory import map_memory

_MIN_BUFFER_SIZE_BYTES = 2**16  # So the limit also bounds the number of narrow rows.
_SPOOL_BLOCK_SIZE_BYTES = 2**20

# Reads the next bytes of a request's body into its argument, and returns their number. That is less than the
# argument's size only after `UPLOAD_POLL_SECONDS`.
ReadData = Callable[[memoryview], int]


class BufferPool:
    """Any thread may call its methods."""

    def __init__(self) -> None:
        self._condition = threading.Condition()
        self._idle_buffers: list[memoryview] = []
        self._used_size_bytes = self._waiting_count = 0

    def receive_row(
        self, spans: Sequence[range], size_bytes: int, limit_bytes: int, read_data: ReadData
    ) -> tuple[memoryview, Callable[[], None]]:
        """Return a buffer whose `spans` have the body's next bytes, and the function that releases it.

        A slow upload leaves its buffer to a waiting one, and continues into an unnamed temporary file.
        """
        buffer, release_buffer = self._acquire_buffer(size_bytes, limit_bytes)
        deadline, remaining_spans = time.monotonic() + SLOW_UPLOAD_SECONDS, list(filter(None, spans))
        with ExitStack() as cleanup:
            cleanup.callback(release_buffer)
            while remaining_spans and not (self._waiting_count and time.monotonic() > deadline):
                _read_first_span(remaining_spans, buffer[remaining_spans[0].start :], read_data)
            if not remaining_spans:
                cleanup.pop_all()
                return buffer, release_buffer
            try:
                with tempfile.TemporaryFile() as file:
                    file.write(buffer[: remaining_spans[0].start])
                    del buffer
                    cleanup.close()
                    _spool_spans(file, remaining_spans, read_data)
                    buffer, release_buffer = self._acquire_buffer(size_bytes, limit_bytes)
                    cleanup.callback(release_buffer)
                    file.seek(0)
                    file.readinto(buffer)
            except OSError as error:
                raise UnavailableError(f"the accumulator cannot keep a slow row in TMPDIR: {error}") from None
            cleanup.pop_all()
        return buffer, release_buffer

    def _acquire_buffer(self, size_bytes: int, limit_bytes: int) -> tuple[memoryview, Callable[[], None]]:
        """Return a buffer and the function that releases it, once all buffers fit `limit_bytes`.

        Two buffers always fit. One is held for at most a fast upload and a snapshot, which bounds the wait.
        """

        def release_buffer() -> None:
            with self._condition:
                self._used_size_bytes -= capacity_bytes
                self._idle_buffers.append(buffer)
                self._condition.notify_all()

        capacity_bytes = max(size_bytes, _MIN_BUFFER_SIZE_BYTES)
        limit_bytes = max(limit_bytes, 2 * capacity_bytes)
        with self._condition:
            while self._used_size_bytes + capacity_bytes > limit_bytes:
                self._waiting_count += 1
                self._condition.wait()
                self._waiting_count -= 1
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


def _read_first_span(spans: list[range], output: memoryview, read_data: ReadData) -> memoryview:
    """Read into the start of `output`, remove those bytes from `spans`, and return them."""
    size_bytes = read_data(output[: len(spans[0])])
    spans[:1] = filter(None, [spans[0][size_bytes:]])
    return output[:size_bytes]


def _spool_spans(file: BinaryIO, spans: list[range], read_data: ReadData) -> None:
    block = memoryview(bytearray(_SPOOL_BLOCK_SIZE_BYTES))
    while spans:
        file.seek(spans[0].start)
        file.write(_read_first_span(spans, block, read_data))
