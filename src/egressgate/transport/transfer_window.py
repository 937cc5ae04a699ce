"""Decides the size, the number and the spacing of a transfer's requests. Pure: the caller measures."""

import math
from dataclasses import dataclass

from egressgate.limits import (
    CHUNK_SIZE_BYTES,
    MAX_CHUNK_REQUEST_BYTES,
    MAX_DELIVERY_CHUNK_COUNT,
    MAX_FILE_CHUNK_COUNT,
    MAX_RANGE_CHUNK_COUNT,
)

# The second request keeps the link busy while the reply to the first one returns.
INITIAL_REQUEST_COUNT = 2
# The chunks in flight take this long at the measured rate, so a request ends well within a proxy's timeout.
WINDOW_SECONDS = 3.0
# A reset loses the chunks in flight, so by default they are at most this fraction of the transfer.
MAX_WINDOW_FRACTION = 0.25
# A traffic shaper's burst overstates the rate, so a short sample is extrapolated by at most this factor.
MAX_GROWTH_FACTOR = 8
# Further requests only cover round trips: they last this multiple of the least latency. More would queue.
MAX_LATENCY_FACTOR = 4
# A further request costs a handshake and a slow start, which a shorter remainder of a file does not repay.
MIN_REMAINDER_SECONDS = 1.0
# Bound one transfer's connections and memory. The second fills 1 Gbit/s at a round trip of 250 ms.
MAX_REQUEST_COUNT = 32
MAX_WINDOW_CHUNK_COUNT = 256
# A delivery starts with this many in flight. They take 10.5 s at 1 Mbit/s, within a proxy's timeout of 15 s.
INITIAL_DELIVERY_CHUNK_COUNT = 10
# With its other fields, such a range fits nginx's default body limit.
PROXY_RANGE_LENGTH = MAX_CHUNK_REQUEST_BYTES // CHUNK_SIZE_BYTES - 1
# Requests that start together overflow a slow link's queue, so they are spread over the least latency.
# A shorter pause is not worth its timer. After a longer one, the kernel would start slowly again.
MIN_SPACING_SECONDS = 0.02
MAX_SPACING_SECONDS = 0.25
_CLOCK_RESOLUTION_SECONDS = 0.001


class TransferWindow:
    """The requests that may be in flight. Their size grows first, because each needs its own connection."""

    def __init__(
        self, max_chunk_count: int = MAX_FILE_CHUNK_COUNT, max_range_length: int = MAX_RANGE_CHUNK_COUNT
    ) -> None:
        self._max_chunk_count = max(INITIAL_REQUEST_COUNT, min(max_chunk_count, MAX_WINDOW_CHUNK_COUNT))
        self._max_range_length = max_range_length
        self._discard_measurements()

    def _discard_measurements(self) -> None:
        self.request_count, self.range_length = INITIAL_REQUEST_COUNT, 1
        self.spacing_seconds = 0.0  # Between the starts of two requests.
        self.chunks_per_second = 0.0
        self._min_latency_seconds = math.inf

    def record_failure(self, range_length: int) -> None:
        self._discard_measurements()

    def record_refusal(self, range_length: int) -> None:
        """A proxy has refused a range of `range_length` chunks, which exceeds 1, as too large."""
        accepted_length = PROXY_RANGE_LENGTH if range_length > PROXY_RANGE_LENGTH else range_length // 2
        self._max_range_length = min(self._max_range_length, accepted_length)
        if self.range_length > self._max_range_length:
            chunk_count = self.request_count * self.range_length
            self.range_length = self._max_range_length
            self.request_count = min(math.ceil(chunk_count / self.range_length), MAX_REQUEST_COUNT)

    def record_reply(self, accepted_count: int, latency_seconds: float, unsent_count: int) -> None:
        """`accepted_count` chunks, of any request, were accepted during this request's `latency_seconds`."""
        latency_seconds = max(latency_seconds, _CLOCK_RESOLUTION_SECONDS)
        self._min_latency_seconds = min(self._min_latency_seconds, latency_seconds)
        self.chunks_per_second = accepted_count / latency_seconds
        chunk_count = min(
            self.chunks_per_second * WINDOW_SECONDS,
            max(self.request_count * self.range_length, MAX_GROWTH_FACTOR * accepted_count),
            max(
                INITIAL_REQUEST_COUNT * self._max_range_length,
                self.chunks_per_second * MAX_LATENCY_FACTOR * self._min_latency_seconds,
            ),
        )
        self.range_length = min(
            math.ceil(chunk_count / INITIAL_REQUEST_COUNT),
            self._max_chunk_count // INITIAL_REQUEST_COUNT,
            self._max_range_length,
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


@dataclass(slots=True)
class DeliveryPath:
    """What a gate remembers of the path to its shard, from one upload to the next."""

    initial_chunk_count: int = INITIAL_DELIVERY_CHUNK_COUNT  # Lower on a very slow link, and after a failure.
    max_range_length: int = MAX_DELIVERY_CHUNK_COUNT  # Lower after a 413.
    # A proxy may close the connection before its 413 can be read. This lasts until an upload is complete.
    has_lost_large_range: bool = False


class DeliveryWindow(TransferWindow):
    """The window of a gate's upload of files with `chunk_counts`. It updates `path`."""

    def __init__(self, path: DeliveryPath, chunk_counts: list[int]) -> None:
        self._path, total_count = path, sum(chunk_counts)
        max_length = PROXY_RANGE_LENGTH if path.has_lost_large_range else path.max_range_length
        super().__init__(
            max(int(MAX_WINDOW_FRACTION * total_count), INITIAL_DELIVERY_CHUNK_COUNT),
            min(max_length, max(chunk_counts)),
        )
        # One request costs the shard least, and its reply has the receipt.
        is_small = total_count <= path.initial_chunk_count
        length = total_count if is_small else path.initial_chunk_count // INITIAL_REQUEST_COUNT
        self.range_length = min(length, self._max_range_length)

    def record_failure(self, range_length: int) -> None:
        super().record_failure(range_length)
        if range_length:
            self._path.initial_chunk_count = INITIAL_REQUEST_COUNT
            self._path.has_lost_large_range |= range_length > PROXY_RANGE_LENGTH

    def record_refusal(self, range_length: int) -> None:
        super().record_refusal(range_length)
        self._path.max_range_length = PROXY_RANGE_LENGTH  # A lower limit is a fault, which someone repairs.

    def record_reply(self, accepted_count: int, latency_seconds: float, unsent_count: int) -> None:
        super().record_reply(accepted_count, latency_seconds, unsent_count)
        chunk_count = min(int(2 * WINDOW_SECONDS * self.chunks_per_second), INITIAL_DELIVERY_CHUNK_COUNT)
        self._path.initial_chunk_count = max(chunk_count, INITIAL_REQUEST_COUNT)
