"""Writes each reply as fast as its client reads, and bounds the memory of the replies that wait."""

import asyncio
from collections import Counter, deque
from dataclasses import dataclass, field

from egressgate.transport.sliced_write import SLICE_SIZE_BYTES
from egressgate.transport.sockets import enable_pacing

# A full send buffer hides a client's progress for up to about this time, at the lowest rate that it accepts.
MAX_STALL_SECONDS = 60.0


@dataclass(slots=True, eq=False)
class _UnsentBody:
    content: bytes
    progress_time: float  # The loop time at which any of its writers last wrote a slice.
    writers: set["ReplyWriter"] = field(default_factory=set)


# When a fleet fills a server's link, BBR takes a larger share than CUBIC. Only distant clients need that.
# See journal/fleet-pull.md.
MIN_BBR_ROUND_TRIP_SECONDS = 0.1


class UnsentReplies:
    """The large bodies that one server is writing. Equal ones, such as those of a model, share one copy."""

    def __init__(self, max_size_bytes: int) -> None:
        self.size_bytes = 0
        self._max_size_bytes = max_size_bytes
        self._loop = asyncio.get_running_loop()
        self._bodies: list[_UnsentBody] = []  # Oldest first.
        self._bodies_by_writer: dict[ReplyWriter, _UnsentBody] = {}

    def add_body(self, writer: "ReplyWriter", content: bytes) -> bytes:
        """Return the copy of `content` to write. To make room for it, abort other connections."""
        if (body := next((other for other in self._bodies if other.content == content), None)) is None:
            while self._bodies and self.size_bytes + len(content) > self._max_size_bytes:
                self._evict_body()
            self._bodies.append(body := _UnsentBody(content, self._loop.time()))
            self.size_bytes += len(content)
        body.writers.add(writer)
        self._bodies_by_writer[writer] = body
        return body.content

    def record_progress(self, writer: "ReplyWriter") -> None:
        self._bodies_by_writer[writer].progress_time = self._loop.time()

    def remove_body(self, writer: "ReplyWriter") -> None:
        if (body := self._bodies_by_writer.pop(writer, None)) is not None:
            body.writers.remove(writer)
            if not body.writers:
                self._bodies.remove(body)
                self.size_bytes -= len(body.content)

    def _evict_body(self) -> None:
        """Evict a stalled body, or else the newest of the signer that has the most.

        Its clients retry, and must evict neither the older bodies nor those of signers that have fewer.
        """
        body = min(self._bodies, key=lambda each: each.progress_time)
        if self._loop.time() - body.progress_time < MAX_STALL_SECONDS:
            signers = {each: {writer.signer for writer in each.writers} for each in self._bodies}
            body_counts = Counter(signer for each in signers.values() for signer in each)
            body = max(reversed(signers), key=lambda each: min(body_counts[key] for key in signers[each]))
        for writer in list(body.writers):
            writer.abort_connection()


class ReplyWriter:
    """The writing side of one connection. It takes the next reply only while `is_busy` is false."""

    def __init__(self, transport: asyncio.Transport, unsent: UnsentReplies) -> None:
        self.transport = transport
        self.signer: bytes | None = None  # The public key that signed the current request.
        self._unsent = unsent
        self._slices: deque[bytes | memoryview] = deque()
        self._is_paused = False
        self._should_close = False

    @property
    def is_busy(self) -> bool:
        return self._is_paused or bool(self._slices)

    def record_signer(self, public_key: bytes | None) -> None:
        self.signer = public_key

    def write_reply(self, prefix: bytes, body: bytes, suffix: bytes = b"") -> None:
        if len(body) <= SLICE_SIZE_BYTES:
            self.transport.write(prefix + body + suffix)
            return
        enable_pacing(self.transport.get_extra_info("socket"), MIN_BBR_ROUND_TRIP_SECONDS)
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
