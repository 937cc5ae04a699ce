"""Decides the size, the number and the spacing of a transfer's requests. Pure: the caller measures."""

import math

from egressgate.limits import MAX_FILE_CHUNK_COUNT, MAX_RANGE_CHUNK_COUNT

# The second request keeps the link busy while the reply to the first one returns.
INITIAL_REQUEST_COUNT = 2
# The chunks in flight take this long at the measured rate, so a request ends well within a proxy's timeout.
WINDOW_SECONDS = 3.0
# A traffic shaper's burst overstates the rate, so a short sample is extrapolated by at most this factor.
MAX_GROWTH_FACTOR = 8
# Further requests only cover round trips: they last this multiple of the least latency. More would queue.
MAX_LATENCY_FACTOR = 4
# A further request costs a handshake and a slow start, which a shorter remainder of a file does not repay.
MIN_REMAINDER_SECONDS = 1.0
# Bounds one transfer's memory and connections.
MAX_REQUEST_COUNT = 32
# Requests that start together overflow a slow link's queue, so they are spread over the least latency.
# A shorter pause is not worth its timer. After a longer one, the kernel would start slowly again.
MIN_SPACING_SECONDS = 0.02
MAX_SPACING_SECONDS = 0.25
_CLOCK_RESOLUTION_SECONDS = 0.001


class TransferWindow:
    """The requests that may be in flight. Their size grows first, because each needs its own connection."""

    def __init__(self, max_chunk_count: int = MAX_FILE_CHUNK_COUNT) -> None:
        self._max_chunk_count = max(INITIAL_REQUEST_COUNT, max_chunk_count)
        self.discard_measurements()

    def discard_measurements(self) -> None:
        self.request_count, self.range_length = INITIAL_REQUEST_COUNT, 1
        self.spacing_seconds = 0.0  # Between the starts of two requests.
        self._min_latency_seconds = math.inf

    def record_reply(self, accepted_count: int, latency_seconds: float, unsent_count: int) -> None:
        """`accepted_count` chunks, of any request, were accepted during this request's `latency_seconds`."""
        latency_seconds = max(latency_seconds, _CLOCK_RESOLUTION_SECONDS)
        self._min_latency_seconds = min(self._min_latency_seconds, latency_seconds)
        chunks_per_second = accepted_count / latency_seconds
        chunk_count = min(
            chunks_per_second * WINDOW_SECONDS,
            max(self.request_count * self.range_length, MAX_GROWTH_FACTOR * accepted_count),
            max(
                INITIAL_REQUEST_COUNT * MAX_RANGE_CHUNK_COUNT,
                chunks_per_second * MAX_LATENCY_FACTOR * self._min_latency_seconds,
            ),
        )
        self.range_length = min(
            math.ceil(chunk_count / INITIAL_REQUEST_COUNT),
            self._max_chunk_count // INITIAL_REQUEST_COUNT,
            MAX_RANGE_CHUNK_COUNT,
        )
        round_count = unsent_count / (self.request_count * self.range_length)
        may_grow = round_count * self._min_latency_seconds > MIN_REMAINDER_SECONDS
        self.request_count = min(
            math.ceil(chunk_count / self.range_length),
            self._max_chunk_count // self.range_length,
            MAX_REQUEST_COUNT if may_grow else max(self.request_count, INITIAL_REQUEST_COUNT),
        )
        spacing_seconds = min(self._min_latency_seconds / self.request_count, MAX_SPACING_SECONDS)
        # A link that has earned further requests is fast, and they start apart while they connect.
        is_spaced = self.request_count == INITIAL_REQUEST_COUNT and spacing_seconds >= MIN_SPACING_SECONDS
        self.spacing_seconds = spacing_seconds if is_spaced else 0.0
