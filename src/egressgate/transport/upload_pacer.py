"""Keeps an upload from overflowing a link's queue. journal/upload-pacing.md has the figures.

BBR ignores loss, so a fleet's burst makes each site send a sixth of its bytes twice. While a connection has
both retransmissions and a queue, it therefore sends below its delivery rate. Neither alone shows congestion:
a link may lose packets at random, and jitter looks like a queue.

A short upload has little to lose by the limit, and yields to a queue alone. A near site sees that first, and
so spares distant ones, which have no time to repair a loss.
"""

import asyncio
import collections
import socket

from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.transport.sockets import (
    UNLIMITED_BYTES_PER_SECOND,
    TransferState,
    limit_pacing_rate,
    read_transfer_state,
)
from egressgate.transport.timing import (
    MAX_QUEUE_DELAY_SECONDS,
    MAX_SHORT_UPLOAD_DELAY_SECONDS,
    PACING_INTERVAL_SECONDS,
    STALE_RATE_SECONDS,
)

# Of the delivery rate, during a congestion; of the limit, in each interval without one.
DECREASE_FACTOR, INCREASE_FACTOR = 0.9, 1.1
# Of the bytes that were sent during the samples, and at least of a chunk. A few lost packets prove nothing.
MAX_LOST_FRACTION = 0.04
# Other traffic may keep a queue full, and would otherwise take the whole link.
MIN_LIMIT_BYTES_PER_SECOND = 250e3
_SAMPLE_COUNT = 4


class PacingLimit:
    """Pure: the caller reads the connection's state in each `PACING_INTERVAL_SECONDS`."""

    def __init__(self) -> None:
        self.bytes_per_second: float = UNLIMITED_BYTES_PER_SECOND
        self._is_short_upload = False
        self._samples: collections.deque[tuple[float, TransferState]] = collections.deque(
            maxlen=_SAMPLE_COUNT
        )

    def start_request(self, now: float, *, is_short_upload: bool) -> None:
        """The pause before a request says nothing about the rate. After a long one, the limit is stale."""
        if self._samples and now >= self._samples[-1][0] + STALE_RATE_SECONDS:
            self.bytes_per_second = UNLIMITED_BYTES_PER_SECOND
        self._samples.clear()
        self._is_short_upload = is_short_upload

    def record_state(self, state: TransferState, now: float) -> None:
        self._samples.append((now, state))
        start_time, start = self._samples[0]
        if now <= start_time:
            return
        if self._is_congested(start, state):
            # `acknowledged_bytes` jumps after a retransmission, and the burst at that rate would be lost too.
            # The kernel's rate covers a whole round trip, so it lags behind a slow start.
            rate = (state.delivered_bytes - start.delivered_bytes) / (now - start_time)
            rate = max(rate, state.delivery_rate)
            self.bytes_per_second = max(DECREASE_FACTOR * rate, MIN_LIMIT_BYTES_PER_SECOND)
        else:
            self.bytes_per_second = min(INCREASE_FACTOR * self.bytes_per_second, UNLIMITED_BYTES_PER_SECOND)

    def _is_congested(self, start: TransferState, end: TransferState) -> bool:
        delay_seconds = end.round_trip_seconds - end.min_round_trip_seconds
        if self._is_short_upload:
            return delay_seconds > MAX_SHORT_UPLOAD_DELAY_SECONDS
        lost_bytes = end.retransmitted_bytes - start.retransmitted_bytes
        max_lost_bytes = MAX_LOST_FRACTION * max(end.sent_bytes - start.sent_bytes, CHUNK_SIZE_BYTES)
        return lost_bytes > max_lost_bytes and delay_seconds > MAX_QUEUE_DELAY_SECONDS


class UploadPacer:
    """Applies one `PacingLimit` to the large requests of a connection."""

    def __init__(self, tcp_socket: socket.socket) -> None:
        self._socket = tcp_socket
        self._limit = PacingLimit()
        self._timer: asyncio.TimerHandle | None = None

    def start_pacing(self, *, is_short_upload: bool) -> None:
        self._limit.start_request(asyncio.get_running_loop().time(), is_short_upload=is_short_upload)
        self._update_limit()

    def stop_pacing(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
            limit_pacing_rate(self._socket, UNLIMITED_BYTES_PER_SECOND)

    def _update_limit(self) -> None:
        loop = asyncio.get_running_loop()
        if (state := read_transfer_state(self._socket)).has_unacknowledged_data:
            self._limit.record_state(state, loop.time())
        limit_pacing_rate(self._socket, self._limit.bytes_per_second)
        self._timer = loop.call_later(PACING_INTERVAL_SECONDS, self._update_limit)
