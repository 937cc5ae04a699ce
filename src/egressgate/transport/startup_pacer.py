"""Keeps the start of an upload from overflowing a link's queue. journal/upload-pacing.md has the figures.

BBR's start-up ignores delay and loss. It overflows a slow uplink's queue, and in a fleet's burst the
vendor's, which drops other sites' entries too. So while the round trip shows a queue, a connection sends
below its delivery rate. A near site sees that first, and so yields to distant ones, which cannot catch up.

Only short uploads do so. Other traffic and jitter also look like a queue, and BBR needs many seconds to
recover from the limit.
"""

import asyncio
import collections
import socket
from collections.abc import Callable

from egressgate.transport.sockets import (
    UNLIMITED_BYTES_PER_SECOND,
    TransferState,
    limit_pacing_rate,
    read_transfer_state,
)
from egressgate.transport.timing import (
    MAX_QUEUE_DELAY_SECONDS,
    PACING_INTERVAL_SECONDS,
    PACING_STARTUP_SECONDS,
)

# Of the delivery rate, while there is a queue; of the limit, in each interval without one.
DECREASE_FACTOR, INCREASE_FACTOR = 0.9, 1.1
# Other traffic may keep a queue full, and would otherwise take the whole link.
MIN_LIMIT_BYTES_PER_SECOND = 250e3
_SAMPLE_COUNT = 3


class PacingLimit:
    """Pure: the caller reads the connection's state in each `PACING_INTERVAL_SECONDS`."""

    def __init__(self) -> None:
        self.bytes_per_second: float = UNLIMITED_BYTES_PER_SECOND
        self._samples: collections.deque[tuple[float, int]] = collections.deque(maxlen=_SAMPLE_COUNT)

    def record_state(self, state: TransferState, now: float) -> None:
        # `acknowledged_bytes` jumps after a retransmission, and the burst at that rate would be lost too.
        self._samples.append((now, state.delivered_bytes))
        start_time, start_bytes = self._samples[0]
        if state.round_trip_seconds <= state.min_round_trip_seconds + MAX_QUEUE_DELAY_SECONDS:
            self.bytes_per_second = min(INCREASE_FACTOR * self.bytes_per_second, UNLIMITED_BYTES_PER_SECOND)
        elif now > start_time:
            # The kernel's rate covers a whole round trip, so it lags behind a slow start.
            rate = max((state.delivered_bytes - start_bytes) / (now - start_time), state.delivery_rate)
            self.bytes_per_second = max(DECREASE_FACTOR * rate, MIN_LIMIT_BYTES_PER_SECOND)


def pace_startup(tcp_socket: socket.socket, is_finished: Callable[[], bool]) -> None:
    """Limit the rate of a new request, until it `is_finished` or for `PACING_STARTUP_SECONDS`."""
    loop, limit = asyncio.get_running_loop(), PacingLimit()
    end_time = loop.time() + PACING_STARTUP_SECONDS

    def update_limit() -> None:
        if (now := loop.time()) >= end_time or is_finished() or tcp_socket.fileno() < 0:
            limit_pacing_rate(tcp_socket, UNLIMITED_BYTES_PER_SECOND)
            return
        if (state := read_transfer_state(tcp_socket)).has_unacknowledged_data:
            limit.record_state(state, now)
            limit_pacing_rate(tcp_socket, limit.bytes_per_second)
        loop.call_later(PACING_INTERVAL_SECONDS, update_limit)

    loop.call_later(PACING_INTERVAL_SECONDS, update_limit)
