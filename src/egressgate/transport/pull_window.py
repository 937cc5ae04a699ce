"""Decides the size and the number of a model pull's requests. Pure: the caller measures.

Each request costs the model log an authorisation, so requests are as long as the link allows. A connection
needs several round trips to reach its rate, so a distant site starts on more. See journal/fleet-pull.md.
"""

import math

from egressgate.limits import MAX_PULL_RANGE_CHUNK_COUNT, MAX_RANGE_CHUNK_COUNT, MIN_LONG_UPLOAD_CHUNK_COUNT
from egressgate.transport.transfer_window import (
    FAST_REQUEST_COUNT,
    INITIAL_REQUEST_COUNT,
    MAX_SPACING_SECONDS,
    MAX_WINDOW_CHUNK_COUNT,
    WINDOW_SECONDS,
    TransferWindow,
)

MAX_PULL_CONNECTION_COUNT = 16
CONNECTIONS_PER_ROUND_TRIP_SECOND = 64  # TCP's share of a full link is inverse to the round trip.
PULL_CHUNKS_PER_CONNECTION = 16  # Fewer do not repay its handshake.
EFFICIENT_RANGE_LENGTH = 8  # A further connection needs requests of this length.
MAX_GROWTH_FACTOR = 4  # Of a request's length over that of the last reply.
QUEUED_LATENCY_FRACTION = 0.4  # Of `WINDOW_SECONDS`. A reply that takes longer has met the link's rate.
FIRST_REPLY_ROUND_TRIP_COUNT = 4  # TCP's slow start needs these for one chunk.
SAMPLE_WEIGHT = 0.4  # One connection may get far more or less than its share.


def count_pull_connections(round_trip_seconds: float) -> int:
    """Return the number with which a large model's download starts."""
    count = math.ceil(round_trip_seconds * CONNECTIONS_PER_ROUND_TRIP_SECOND)
    return min(max(FAST_REQUEST_COUNT, count), MAX_PULL_CONNECTION_COUNT)


class PullWindow(TransferWindow):
    """The window of a download of `chunk_count` chunks. `round_trip_seconds` is 0 if a proxy hides it."""

    def __init__(self, chunk_count: int, round_trip_seconds: float = 0.0) -> None:
        is_large = chunk_count >= MIN_LONG_UPLOAD_CHUNK_COUNT
        super().__init__(chunk_count // 2, MAX_PULL_RANGE_CHUNK_COUNT if is_large else MAX_RANGE_CHUNK_COUNT)
        self._chunk_count = chunk_count
        self._round_trip_seconds = round_trip_seconds
        max_count = max(INITIAL_REQUEST_COUNT, chunk_count // PULL_CHUNKS_PER_CONNECTION)
        self.request_count = min(count_pull_connections(round_trip_seconds), max_count)
        self._usual_request_count = self._first_request_count = self.request_count
        self._full_length = 1  # A power of two.
        self._chunk_seconds = 0.0  # The link's time for one chunk, smoothed.
        self._proven_length = MAX_RANGE_CHUNK_COUNT  # No proxy refuses a reply of this length.

    def record_failure(self, range_length: int) -> None:
        """One connection may have starved while the others fill the link. Or a proxy limits replies."""
        if range_length > self._proven_length:
            self._max_range_length = min(
                self._max_range_length, max(MAX_RANGE_CHUNK_COUNT, range_length // 2)
            )
        self.request_count = max(INITIAL_REQUEST_COUNT, self.request_count - 1)
        self._full_length = _round_to_power_of_two(min(self._full_length, range_length // 2))
        self.range_length = min(self.range_length, self._full_length)

    def record_reply(
        self, range_length: int, accepted_count: int, latency_seconds: float, unsent_count: int
    ) -> None:
        round_trip_count, self._proven_length = 1, max(self._proven_length, range_length)
        if self._first_request_count and range_length == 1:
            self._first_request_count -= 1
            round_trip_count = FIRST_REPLY_ROUND_TRIP_COUNT
        busy_seconds = max(latency_seconds - round_trip_count * self._round_trip_seconds, latency_seconds / 4)
        is_queued = busy_seconds > QUEUED_LATENCY_FRACTION * WINDOW_SECONDS
        # A short range that ends an unaligned one, or an earlier window, shows only the round trip.
        if is_queued or 2 * range_length >= self._full_length:
            # The first of several to end has had its share of the link, and the last one has seen them all.
            chunk_seconds = busy_seconds / max(range_length * self.request_count, accepted_count)
            self._resize_window(range_length, chunk_seconds, is_queued=is_queued)
        # On a full link the last requests are shorter, so that all connections end together.
        last_length = max(EFFICIENT_RANGE_LENGTH // 2, 2 * unsent_count // self.request_count)
        length = (
            min(self._full_length, _round_to_power_of_two(last_length)) if is_queued else self._full_length
        )
        # With aligned ranges, a fleet's requests hit the same ranges in an ingest node's cache.
        self.range_length = length - (self._chunk_count - unsent_count) % length
        # Requests that share a full link would all end together, and leave it idle for a round trip.
        spacing_seconds = min(busy_seconds, 3 * self._round_trip_seconds) / self.request_count
        self.spacing_seconds = min(spacing_seconds, MAX_SPACING_SECONDS) if is_queued else 0.0

    def _resize_window(self, range_length: int, sample_seconds: float, *, is_queued: bool) -> None:
        weight = SAMPLE_WEIGHT if self._chunk_seconds else 1.0
        self._chunk_seconds += weight * (sample_seconds - self._chunk_seconds)
        chunk_count = int(WINDOW_SECONDS / max(self._chunk_seconds, WINDOW_SECONDS / self._max_chunk_count))
        if is_queued:
            # Many connections on a full link starve each other. Few get a small share of the vendor's link.
            min_count = min(self._usual_request_count * 3 // 4, chunk_count // MAX_RANGE_CHUNK_COUNT)
            scaled_count = self._usual_request_count * chunk_count // MAX_WINDOW_CHUNK_COUNT
            target_count = max(INITIAL_REQUEST_COUNT, min_count, scaled_count)
        elif range_length >= min(EFFICIENT_RANGE_LENGTH, _round_to_power_of_two(self._max_range_length)):
            target_count = max(self.request_count, chunk_count // EFFICIENT_RANGE_LENGTH)
        else:
            target_count = self.request_count
        max_count = max(self._usual_request_count, chunk_count // self._max_range_length)
        target_count = min(target_count, max_count, MAX_PULL_CONNECTION_COUNT)
        self.request_count += (target_count > self.request_count) - (target_count < self.request_count)
        max_length = min(max(self._full_length, MAX_GROWTH_FACTOR * range_length), self._max_range_length)
        self._full_length = _round_to_power_of_two(min(chunk_count // self.request_count, max_length))


def _round_to_power_of_two(count: int) -> int:
    """Round down, but not below 1."""
    return 1 << max(count, 1).bit_length() - 1
