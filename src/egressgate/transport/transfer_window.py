"""Decides the size, the number and the spacing of a transfer's requests. Pure: the caller measures."""

import math
from dataclasses import dataclass, field

from egressgate.limits import (
    CHUNK_SIZE_BYTES,
    MAX_CHUNK_REQUEST_BYTES,
    MAX_DELIVERY_CHUNK_COUNT,
    MAX_FILE_CHUNK_COUNT,
    MAX_RANGE_CHUNK_COUNT,
    MAX_TOTALS_RANGE_CHUNK_COUNT,
)
from egressgate.transport.timing import MAX_NEAR_ROUND_TRIP_SECONDS

# The second request keeps the link busy while the reply to the first one returns.
INITIAL_REQUEST_COUNT = 2
# On a fast link, the work at both ends of a large request takes longer than its transfer, and needs more.
FAST_REQUEST_COUNT = 4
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
# TCP takes this many round trips for a few chunks, however fast the link is.
SLOW_START_ROUND_TRIP_COUNT = 5
# Bound one transfer's connections and memory. The second fills 1 Gbit/s at a round trip of 250 ms.
MAX_REQUEST_COUNT = 32
MAX_WINDOW_CHUNK_COUNT = 256
# A first delivery starts with this many. They take 10.5 s at 1 Mbit/s, within a proxy's timeout of 15 s.
INITIAL_DELIVERY_CHUNK_COUNT = 10
# A later one starts with up to this many. They take 21 s if the link has meanwhile fallen to 4 Mbit/s.
MAX_INITIAL_CHUNK_COUNT = 80
# With its other fields, such a range fits nginx's default body limit.
PROXY_RANGE_LENGTH = MAX_CHUNK_REQUEST_BYTES // CHUNK_SIZE_BYTES - 1
# On a near path, a further connection needs ranges of this length. Each request costs the shard CPU time.
EFFICIENT_RANGE_LENGTH = 15
# Requests that start together overflow a slow link's queue, so they are spread over the least latency.
# A shorter pause is not worth its timer. After a longer one, the kernel would start slowly again.
MIN_SPACING_SECONDS = 0.02
MAX_SPACING_SECONDS = 0.25
# It adds the handshakes. A first request that takes longer has met the link's rate.
_MAX_SLOW_START_FACTOR = 1.6
_CLOCK_RESOLUTION_SECONDS = 0.001


class TransferWindow:
    """The requests that may be in flight. Their size grows first, because each needs its own connection."""

    def __init__(
        self, max_chunk_count: int = MAX_FILE_CHUNK_COUNT, max_range_length: int = MAX_RANGE_CHUNK_COUNT
    ) -> None:
        self._max_chunk_count = max(INITIAL_REQUEST_COUNT, min(max_chunk_count, MAX_WINDOW_CHUNK_COUNT))
        self._max_range_length = max_range_length
        self._slow_start_seconds = 0.0  # Of a request on a new connection, if the round trip is known.
        self._discard_measurements()

    def _discard_measurements(self) -> None:
        self.request_count, self.range_length = INITIAL_REQUEST_COUNT, 1
        self.spacing_seconds = 0.0  # Between the starts of two requests.
        self.chunks_per_second = self._max_chunks_per_second = 0.0
        self._min_request_count = INITIAL_REQUEST_COUNT
        self._min_latency_seconds = math.inf
        self._distant_request_count = 0  # A distant path keeps this many, unless its link is slow.
        self._first_request_count = 0  # Of the requests that are still to reply, those on new connections.

    def record_failure(self, range_length: int) -> None:
        self._discard_measurements()

    def record_stall(self, range_length: int) -> None:
        """A range never reached its replica, but a shorter one passed. A proxy may hold large bodies."""
        if range_length > PROXY_RANGE_LENGTH:
            TransferWindow.record_refusal(self, range_length)

    def record_refusal(self, range_length: int) -> None:
        """A proxy has refused a range of `range_length` chunks, which exceeds 1, as too large."""
        accepted_length = PROXY_RANGE_LENGTH if range_length > PROXY_RANGE_LENGTH else range_length // 2
        self._max_range_length = min(self._max_range_length, accepted_length)
        if self.range_length > self._max_range_length:
            chunk_count = self.request_count * self.range_length
            self.range_length, self.spacing_seconds = self._max_range_length, 0.0
            self.request_count = min(math.ceil(chunk_count / self.range_length), MAX_REQUEST_COUNT)

    def record_reply(
        self, range_length: int, accepted_count: int, latency_seconds: float, unsent_count: int
    ) -> None:
        """`accepted_count` chunks, of any request, were accepted during this request's `latency_seconds`."""
        latency_seconds = max(latency_seconds, _CLOCK_RESOLUTION_SECONDS)
        self._min_latency_seconds = min(self._min_latency_seconds, latency_seconds)
        if latency_seconds > WINDOW_SECONDS / 6 + self._slow_start_seconds:
            # Pauses hardly count, and an object store takes two large parts faster than four small ones.
            self._min_request_count = INITIAL_REQUEST_COUNT
        chunk_count = self._compute_chunk_count(range_length, accepted_count, latency_seconds)
        self._min_request_count = max(
            self._min_request_count, min(self._distant_request_count, int(chunk_count / PROXY_RANGE_LENGTH))
        )
        self.range_length = min(
            math.ceil(chunk_count / self._min_request_count),
            self._max_chunk_count // self._min_request_count,
            self._max_range_length,
        )
        round_count = unsent_count / (self.request_count * self.range_length)
        may_grow = round_count * self._min_latency_seconds > (
            2 * self._slow_start_seconds or MIN_REMAINDER_SECONDS
        )
        self.request_count = min(
            math.ceil(chunk_count / self.range_length),
            self._max_chunk_count // self.range_length,
            MAX_REQUEST_COUNT if may_grow else max(self.request_count, self._min_request_count),
        )
        spacing_seconds = min(self._min_latency_seconds / self.request_count, MAX_SPACING_SECONDS)
        # A link that has earned further requests is fast, and they start apart while they connect.
        max_spaced_count = max(INITIAL_REQUEST_COUNT, min(self._distant_request_count, FAST_REQUEST_COUNT))
        is_spaced = self.request_count <= max_spaced_count and spacing_seconds >= MIN_SPACING_SECONDS
        self.spacing_seconds = spacing_seconds if is_spaced else 0.0

    def _compute_chunk_count(self, range_length: int, accepted_count: int, latency_seconds: float) -> float:
        """Update the rate, and return the number of chunks that may be in flight."""
        # A short request may see the ends of long ones, most of whose chunks left before its start.
        accepted_count = min(accepted_count, range_length * self.request_count)
        if self._first_request_count:
            # These started together, and most of their time says nothing about the link's rate.
            self._first_request_count -= 1
            accepted_count = range_length * self.request_count
            if latency_seconds < _MAX_SLOW_START_FACTOR * self._slow_start_seconds:
                latency_seconds /= 3
        self.chunks_per_second = accepted_count / latency_seconds
        # The first of several requests to end sees a fraction of the rate, which must not close connections.
        self._max_chunks_per_second = max(self._max_chunks_per_second, self.chunks_per_second)
        return min(
            self.chunks_per_second * WINDOW_SECONDS,
            max(self.request_count * self.range_length, MAX_GROWTH_FACTOR * accepted_count),
            max(
                self._min_request_count * self._max_range_length,
                self._max_chunks_per_second * MAX_LATENCY_FACTOR * self._min_latency_seconds,
            ),
        )


class TotalsWindow(TransferWindow):
    """The window of a releaser's upload of `chunk_count` chunks of totals. Each reply waits for its noise."""

    def __init__(self, chunk_count: int, max_range_length: int) -> None:
        # A new leader discards the chunks in flight, so a failover costs them twice.
        super().__init__(int(MAX_WINDOW_FRACTION / 2 * chunk_count), max_range_length)
        if self._max_chunk_count >= FAST_REQUEST_COUNT * MAX_TOTALS_RANGE_CHUNK_COUNT:
            self._min_request_count = FAST_REQUEST_COUNT


@dataclass(slots=True)
class DeliveryPath:
    """What a gate remembers of the path to its shard, from one upload to the next."""

    round_trip_seconds: float = math.inf  # The least latency of any request.
    # In flight at an upload's start: as many as in the previous one, and fewer after a failure.
    initial_chunk_count: int = INITIAL_DELIVERY_CHUNK_COUNT
    max_range_length: int = MAX_DELIVERY_CHUNK_COUNT  # Lower after a 413.
    # A proxy may close the connection before its 413 can be read. This lasts until an upload is complete.
    has_lost_large_range: bool = False
    has_needed_short_ranges: bool = (
        False  # Such an upload was completed, and no large range has passed since.
    )
    # By the URL of the replica that an upload has left: until when later uploads start at another one.
    avoidance_end_times: dict[str, float] = field(default_factory=dict)

    def record_completion(self) -> None:
        """An outage may explain one upload that only short ranges completed. A second one counts as a 413."""
        if self.has_lost_large_range and self.has_needed_short_ranges:
            self.max_range_length = PROXY_RANGE_LENGTH
        self.has_needed_short_ranges |= self.has_lost_large_range
        self.has_lost_large_range = False

    def is_distant(self) -> bool:
        """Further connections then shorten a slow start, and keep their share of a busy link."""
        return self.round_trip_seconds > MAX_NEAR_ROUND_TRIP_SECONDS

    def count_connections(self, chunk_count: int) -> int:
        """Return the number of requests with which an upload of `chunk_count` chunks starts."""
        max_count = min(self.initial_chunk_count, INITIAL_DELIVERY_CHUNK_COUNT)
        if chunk_count <= min(max_count, self.max_range_length):
            return 1  # That costs the shard least, and its reply has the receipt.
        is_limited = self.max_range_length <= PROXY_RANGE_LENGTH
        min_length = PROXY_RANGE_LENGTH if is_limited or self.is_distant() else EFFICIENT_RANGE_LENGTH
        count = min(
            int(MAX_WINDOW_FRACTION * chunk_count / min_length),
            max_count if is_limited else min(max_count, FAST_REQUEST_COUNT),
        )
        return max(count, INITIAL_REQUEST_COUNT)


class DeliveryWindow(TransferWindow):
    """The window of a gate's upload of files with `chunk_counts`. It updates `path`."""

    def __init__(self, path: DeliveryPath, chunk_counts: list[int], max_range_length: int) -> None:
        self._path, total_count = path, sum(chunk_counts)
        max_length = PROXY_RANGE_LENGTH if path.has_lost_large_range else path.max_range_length
        super().__init__(
            max(int(MAX_WINDOW_FRACTION * total_count), INITIAL_DELIVERY_CHUNK_COUNT),
            min(max_length, max_range_length, max(chunk_counts)),
        )
        self._slow_start_seconds = SLOW_START_ROUND_TRIP_COUNT * path.round_trip_seconds
        # Every connection starts at once. One that joined later would still be slow at the upload's end.
        self._first_request_count = connection_count = path.count_connections(total_count)
        self.request_count = self._min_request_count = max(connection_count, INITIAL_REQUEST_COUNT)
        self._distant_request_count = connection_count if path.is_distant() else 0
        initial_count = min(path.initial_chunk_count, self._max_chunk_count, MAX_INITIAL_CHUNK_COUNT)
        self.range_length = min(initial_count // connection_count, self._max_range_length)
        self._full_chunk_count = 0  # In flight while chunks were unsent. The last ranges understate the rate.

    def record_failure(self, range_length: int) -> None:
        super().record_failure(range_length)
        if range_length:
            self._path.initial_chunk_count = INITIAL_REQUEST_COUNT
            self._path.has_lost_large_range |= range_length > PROXY_RANGE_LENGTH

    def record_stall(self, range_length: int) -> None:
        super().record_stall(range_length)
        self._path.has_lost_large_range |= range_length > PROXY_RANGE_LENGTH

    def record_refusal(self, range_length: int) -> None:
        super().record_refusal(range_length)
        self._path.max_range_length = PROXY_RANGE_LENGTH  # A lower limit is a fault, which someone repairs.

    def record_reply(
        self, range_length: int, accepted_count: int, latency_seconds: float, unsent_count: int
    ) -> None:
        super().record_reply(range_length, accepted_count, latency_seconds, unsent_count)
        self._path.has_needed_short_ranges &= range_length <= PROXY_RANGE_LENGTH
        chunk_count = int(
            2 * WINDOW_SECONDS * accepted_count / max(latency_seconds, _CLOCK_RESOLUTION_SECONDS)
        )
        if unsent_count:
            self._full_chunk_count = self.request_count * self.range_length
        self._path.initial_chunk_count = max(
            min(chunk_count, INITIAL_DELIVERY_CHUNK_COUNT), INITIAL_REQUEST_COUNT, self._full_chunk_count
        )
        # The last requests should end together, because one connection is slow to take over the link.
        share_length = math.ceil(max(unsent_count / self.request_count, self.range_length / 2))
        self.range_length = min(self.range_length, share_length)
