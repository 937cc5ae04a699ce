"""Writes each reply as fast as its client reads, and bounds the memory of the replies that wait."""

import asyncio
from collections import deque

from egressgate.transport.sliced_write import SLICE_SIZE_BYTES


class UnsentReplies:
    """The large bodies that one server is writing. Equal ones, such as those of a model, share one copy."""

    def __init__(self, max_size_bytes: int) -> None:
        self.size_bytes = 0
        self._max_size_bytes = max_size_bytes
        self._body_ids: dict[ReplyWriter, int] = {}
        # Each body and its writers, by the body's ID. The one that has been stalled longest is the first.
        self._bodies: dict[int, tuple[bytes, set[ReplyWriter]]] = {}

    def add_body(self, writer: "ReplyWriter", body: bytes) -> bytes:
        """Return the copy of `body` to write. To make room for it, abort the longest stalled connections."""
        body = next((other for other, _ in self._bodies.values() if other == body), body)
        if id(body) not in self._bodies:
            while self._bodies and self.size_bytes + len(body) > self._max_size_bytes:
                _, stalled_writers = next(iter(self._bodies.values()))
                for stalled_writer in list(stalled_writers):
                    stalled_writer.abort_connection()
            self._bodies[id(body)] = (body, set())
            self.size_bytes += len(body)
        self._bodies[id(body)][1].add(writer)
        self._body_ids[writer] = id(body)
        return body

    def record_progress(self, writer: "ReplyWriter") -> None:
        body_id = self._body_ids[writer]
        self._bodies[body_id] = self._bodies.pop(body_id)

    def remove_body(self, writer: "ReplyWriter") -> None:
        if (body_id := self._body_ids.pop(writer, None)) is not None:
            body, writers = self._bodies[body_id]
            writers.remove(writer)
            if not writers:
                del self._bodies[body_id]
                self.size_bytes -= len(body)


class ReplyWriter:
    """The writing side of one connection. It takes the next reply only while `is_busy` is false."""

    def __init__(self, transport: asyncio.Transport, unsent: UnsentReplies) -> None:
        self.transport = transport
        self._unsent = unsent
        self._slices: deque[bytes | memoryview] = deque()
        self._is_paused = False
        self._should_close = False

    @property
    def is_busy(self) -> bool:
        return self._is_paused or bool(self._slices)

    def write_reply(self, prefix: bytes, body: bytes, suffix: bytes = b"") -> None:
        if len(body) <= SLICE_SIZE_BYTES:
            self.transport.write(prefix + body + suffix)
            return
        view = memoryview(self._unsent.add_body(self, body))
        first, *middle, last = (
            view[start : start + SLICE_SIZE_BYTES] for start in range(0, len(body), SLICE_SIZE_BYTES)
        )
        self._slices.extend((prefix + first, *middle, bytes(last) + suffix))
        self._write_slices()

    def pause_writing(self) -> None:
        self._is_paused = True

    def resume_writing(self) -> None:
        self._is_paused = False
        asyncio.get_running_loop().call_soon(self._write_slices)  # The transport calls this during a write.

    def close_after_reply(self) -> None:
        self._should_close = True
        self._write_slices()

    def abort_connection(self) -> None:
        self.discard_reply()
        self.transport.abort()

    def discard_reply(self) -> None:
        self._slices.clear()
        self._unsent.remove_body(self)

    def _write_slices(self) -> None:
        while self._slices and not self._is_paused and not self.transport.is_closing():
            self._unsent.record_progress(self)
            self.transport.write(bytes(self._slices.popleft()))  # A view would keep the whole body.
        if not self._slices:
            self.discard_reply()
            if self._should_close and not self.transport.is_closing():
                self.transport.close()
