"""Decides the size and the number of a model pull's requests. Pure: the caller measures."""

from egressgate.limits import MAX_PULL_RANGE_CHUNK_COUNT, MAX_RANGE_CHUNK_COUNT
from egressgate.transport.transfer_window import (
    FAST_REQUEST_COUNT,
    MAX_SPACING_SECONDS,
    MAX_WINDOW_FRACTION,
    WINDOW_SECONDS,
    TransferWindow,
)

# A pull starts with a chunk on each connection. Later requests on them fill 130 Mbit/s at 250 ms.
MAX_PULL_CONNECTION_COUNT = 16
PULL_CHUNKS_PER_CONNECTION = 24
# A pull's reply that takes longer has waited for a link or a server, so fewer connections suffice.
MAX_UNQUEUED_LATENCY_SECONDS = WINDOW_SECONDS / 3


class PullWindow(TransferWindow):
    """The window of a site's download of `chunk_count` chunks. See journal/fleet-pull.md.

    A connection needs several round trips to reach its rate, so those of a large file all start at once. Each
    slow reply ends one, and each fast one adds one. While replies queue, the same chunks are in flight in
    fewer requests, which cost the vendor less. With few left, or after a failure, it is an ordinary window
    until that has measured a fast link.
    """

    def __init__(self, chunk_count: int) -> None:
        super().__init__(int(MAX_WINDOW_FRACTION * chunk_count))
        self._max_request_count = min(chunk_count // PULL_CHUNKS_PER_CONNECTION, MAX_PULL_CONNECTION_COUNT)
        self._is_ordinary = self._max_request_count <= FAST_REQUEST_COUNT
        if not self._is_ordinary:
            self.request_count = self._max_request_count
        self._fast_reply_count = 0

    def record_failure(self, range_length: int) -> None:
        super().record_failure(range_length)
        self._is_ordinary = True

    def record_reply(
        self, range_length: int, accepted_count: int, latency_seconds: float, unsent_count: int
    ) -> None:
        if self._is_ordinary:
            super().record_reply(range_length, accepted_count, latency_seconds, unsent_count)
            request_count = int(self.chunks_per_second * WINDOW_SECONDS / 2 / MAX_RANGE_CHUNK_COUNT)
            request_count = min(request_count, self._max_request_count)
            if request_count > FAST_REQUEST_COUNT and range_length == MAX_RANGE_CHUNK_COUNT:
                self.request_count, self.range_length, self._is_ordinary = request_count, range_length, False
            return
        if latency_seconds > WINDOW_SECONDS:
            self._shrink_window(range_length)
        elif self.range_length < MAX_RANGE_CHUNK_COUNT and latency_seconds <= 2 / 3 * WINDOW_SECONDS:
            self._fast_reply_count += 1  # The first ones, on connections that were open, prove little.
            self.range_length = min(1 + self._fast_reply_count // 2, MAX_RANGE_CHUNK_COUNT)
        elif range_length == self.range_length >= MAX_RANGE_CHUNK_COUNT:
            self._grow_window(latency_seconds)
        # Requests that share a link would all end together, and leave it idle for a round trip.
        seconds_per_request = min(latency_seconds / self.request_count, 2 * MAX_SPACING_SECONDS)
        self.spacing_seconds = seconds_per_request / 2 if range_length >= MAX_RANGE_CHUNK_COUNT else 0.0

    def _shrink_window(self, range_length: int) -> None:
        if max(range_length, self.range_length) <= MAX_RANGE_CHUNK_COUNT:
            self.request_count -= 1
            self._is_ordinary = self.request_count <= FAST_REQUEST_COUNT
        elif range_length == self.range_length:  # A reply of another length is from an earlier window.
            self.range_length //= 2

    def _grow_window(self, latency_seconds: float) -> None:
        if (
            latency_seconds > MAX_UNQUEUED_LATENCY_SECONDS
            and self.request_count >= 2 * FAST_REQUEST_COUNT
            and self.range_length < MAX_PULL_RANGE_CHUNK_COUNT
        ):
            self.request_count, self.range_length = self.request_count // 2, 2 * self.range_length
        elif latency_seconds <= WINDOW_SECONDS / 2:
            max_count = min(self._max_request_count, self._max_chunk_count // self.range_length)
            self.request_count = min(self.request_count + 1, max_count)
