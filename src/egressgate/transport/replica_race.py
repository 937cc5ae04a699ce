"""Chooses the replica for each request of an upload. Pure: the caller passes the time.

A request's time cannot tell a slow replica from a slow uplink or an overloaded vendor. Only a comparison can:

1. An upload stays with one replica, whose last reply can then report the whole file.
2. A *trial* goes to another one: early in a long upload, and when a request is stalled or late. It has
   the next range, so it repeats no byte. If every range has left, it repeats one chunk.
3. The upload moves to a replica at which one request was faster than all of its present ones together.
   Connections that share a congested link differ widely, but by less than that.
4. A request is cancelled and repeated only once another has proved `REPEAT_FACTOR` times as fast again.
5. Once a connection has recovered from a lasting loss of packets, times mostly show chance. A move or a
   repeat then needs `CONGESTION_FACTOR` times the proof, and a request is stalled that much later.
   The same holds for a request while many of its packets are retransmitted.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from egressgate.transport.interfaces import RequestMonitor
from egressgate.transport.timing import (
    CHUNK_LATENCY_FACTOR,
    MAX_CHUNK_OVERDUE_SECONDS,
    MIN_CHUNK_BYTES_PER_SECOND,
    MIN_CHUNK_OVERDUE_SECONDS,
)

REPEAT_FACTOR = 1.5
CONGESTION_FACTOR = 4
_MIN_RIVAL_COUNT = 2
# Of one chunk on a new connection: two for the handshakes, and four for the slow start.
_NEW_CONNECTION_ROUND_TRIP_COUNT = 6


@dataclass(slots=True, eq=False)
class RangeRoute:
    """Connects the race with the sender of one request, which sets `url`, `monitor` and `size_bytes`."""

    urls: Sequence[str] = ()  # In the order of preference.
    is_raced: bool = False  # The race repeats it if its replica is slow, so the sender must not.
    url: str = ""  # Of its newest attempt, and finally of its reply.
    monitor: RequestMonitor = field(default_factory=RequestMonitor)
    size_bytes: float = math.inf  # Of its body.
    is_short_upload: bool = False  # The sender passes it to `monitor`.
    is_repeated: bool = False  # Its sender has started again, so its latency does not describe the path.


@dataclass(slots=True)
class _RunningRequest:
    url: str
    chunk_count: int
    start_time: float
    activity_time: float  # When its bytes last moved, or until when a heartbeat promised the next one.
    transfer_seconds: float = 0.0
    next_trial_time: float = -math.inf
    is_losing_packets: bool = False
    is_lossy: bool = False
    send_time: float = math.inf  # Of its first attempt.
    has_arrived: bool = False  # A heartbeat has shown that it has reached its replica.


class _Sample(NamedTuple):
    chunk_count: int
    latency_seconds: float
    end_time: float


class ReplicaRace:
    def __init__(
        self,
        urls: Sequence[str],
        round_trip_seconds: float,
        now: float,
        record_progress: Callable[[], None] = lambda: None,
        is_url_suspect: Callable[[str], bool] = lambda _: False,
        *,
        is_short_upload: bool = False,
    ) -> None:
        """`record_progress` is called whenever a request is seen to be alive.

        `is_url_suspect` returns whether a replica's last call of any kind has failed or was overdue.
        """
        self.transfer_time = -math.inf  # When the bytes of any request last moved.
        self._urls = list(urls)
        self._round_trip_seconds = round_trip_seconds
        self._record_progress = record_progress
        self._is_url_suspect = is_url_suspect
        self._is_short_upload = is_short_upload
        # A slow start takes this long, so no shorter time says anything against a replica.
        self._min_delay_seconds = MIN_CHUNK_OVERDUE_SECONDS / 2 + CHUNK_LATENCY_FACTOR * round_trip_seconds
        self._trial_time = now + self._min_delay_seconds
        self._requests: dict[RangeRoute, _RunningRequest] = {}
        self._samples: dict[str, _Sample] = {}  # The last reply of each URL.
        self._proof_factor = 1

    def get_preferred_url(self) -> str:
        return self._urls[0]

    def start_request(self, chunk_count: int, start_time: float, *, is_trial: bool = False) -> RangeRoute:
        urls = self._urls
        if is_trial:
            urls, self._trial_time = [*urls[1:], urls[0]], math.inf
            for route, request in self._requests.items():
                if self._is_suspect(route, start_time):
                    # A trial during a congestion says nothing about the time after it.
                    interval_seconds = MAX_CHUNK_OVERDUE_SECONDS if self._proof_factor > 1 else math.inf
                    request.next_trial_time = start_time + interval_seconds
        route = RangeRoute(tuple(urls), is_raced=chunk_count > 0 and not is_trial, url=urls[0])
        route.is_short_upload = self._is_short_upload
        if chunk_count:
            self._requests[route] = _RunningRequest(route.url, chunk_count, start_time, start_time)
        return route

    def discard_request(self, route: RangeRoute) -> None:
        self._requests.pop(route, None)

    def record_reply(self, route: RangeRoute, now: float) -> None:
        if (request := self._requests.pop(route, None)) is None:
            return
        self._record_progress()
        sample = _Sample(request.chunk_count, now - request.start_time, now)
        if route.is_raced:
            # After a failure, another replica has replied. Only one balancer may have failed, though.
            last_sample = self._samples.get(self._urls[0])
            if route.urls[0] == self._urls[0] and not (
                last_sample and last_sample.end_time > request.start_time
            ):
                self._prefer_url(route.url)
        elif self._compute_gain(sample, now) > self._proof_factor * self._count_rivals():
            self._prefer_url(route.url)
        elif route.url not in self._samples and sample.latency_seconds < self._min_delay_seconds:
            self._trial_time = now  # Its new connection may explain that time, so it gets a second trial.
        else:
            self._urls[1:] = sorted(self._urls[1:], key=route.url.__eq__)
        self._samples[route.url] = sample

    def read_progress(self, now: float) -> None:
        for route, request in self._requests.items():
            if route.url != request.url:  # Its sender has lost the connection, and started again.
                request.url, request.transfer_seconds = route.url, 0.0
                request.start_time = request.activity_time = now
            progress = route.monitor.read_progress()
            if progress is None or progress.send_time is None:
                continue
            request.send_time = min(request.send_time, progress.send_time)
            route.is_repeated = progress.send_time > request.send_time
            if progress.transfer_seconds > request.transfer_seconds:
                self.transfer_time = now
                if request.is_losing_packets:
                    self._proof_factor = CONGESTION_FACTOR
            request.is_lossy, request.has_arrived = progress.is_lossy, progress.heartbeat_seconds > 0
            request.is_losing_packets = progress.loss_time + MIN_CHUNK_OVERDUE_SECONDS / 2 <= now
            if progress.transfer_seconds > request.transfer_seconds:
                request.transfer_seconds = progress.transfer_seconds
                request.activity_time = max(request.activity_time, now)
            # A proxy acknowledges bytes before it has forwarded them.
            if progress.is_acknowledged is None and not request.has_arrived:
                forwarded_time = progress.send_time + route.size_bytes / MIN_CHUNK_BYTES_PER_SECOND
                request.activity_time = max(request.activity_time, min(now, forwarded_time))
            request.activity_time = max(
                request.activity_time, progress.send_time + progress.heartbeat_seconds
            )
            if request.activity_time >= now:
                self._record_progress()

    def needs_trial(self, remaining_seconds: float, now: float) -> bool:
        """The unsent chunks would take `remaining_seconds` at the measured rate."""
        if not all(route.is_raced for route in self._requests):
            return False
        is_long = remaining_seconds > 2 * self._min_delay_seconds and len(self._urls) > 1
        return (is_long and now >= self._trial_time) or self.find_suspect(now) is not None

    def find_suspect(self, now: float) -> RangeRoute | None:
        """Return the oldest request that is stalled or late, and is due for a trial."""
        return next(
            (
                route
                for route, request in self._requests.items()
                if now >= request.next_trial_time and self._is_suspect(route, now)
            ),
            None,
        )

    def list_overtaken_routes(self, now: float) -> list[RangeRoute]:
        """Return the requests to repeat, and leave their replica."""
        routes = []
        for route in self._requests:
            if (url := self._find_faster_url(route, now)) is not None:
                routes.append(route)
                if route.url == self._urls[0]:
                    self._prefer_url(url)
        return routes

    def is_blocked(self, route: RangeRoute, now: float) -> bool:
        """Return whether a request is suspect, and no replica has shown that it has its body."""
        return self._is_suspect(route, now) and not self._requests[route].has_arrived

    def _find_faster_url(self, route: RangeRoute, now: float) -> str | None:
        request = self._requests[route]
        # A stalled request needs less proof, so the sample's start-up time is not multiplied.
        round_trip_count = _NEW_CONNECTION_ROUND_TRIP_COUNT if self._is_stalled(route, now) else 0
        factor = REPEAT_FACTOR * self._get_proof_factor(route) * self._count_rivals()
        has_left = route.is_raced and route.url == route.urls[0] != self._urls[0]
        delay_seconds = 0.0 if has_left and not round_trip_count else self._min_delay_seconds
        for url, sample in self._samples.items():
            transfer_seconds = max(0.0, sample.latency_seconds - round_trip_count * self._round_trip_seconds)
            seconds = transfer_seconds * request.chunk_count / sample.chunk_count
            is_overtaken = now > request.start_time + delay_seconds + factor * seconds
            # Behind a load balancer, a new connection to the same URL may reach another replica.
            is_rival = url != route.url or self._is_suspect(route, now)
            if is_overtaken and is_rival and request.start_time < sample.end_time:
                return url
        return None

    def _count_rivals(self) -> int:
        return max(sum(route.is_raced for route in self._requests), _MIN_RIVAL_COUNT)

    def _compute_gain(self, trial: _Sample, now: float) -> float:
        """Return how many times as long the preferred replica has taken, at least."""
        rivals = [
            (request.chunk_count, now - request.start_time)
            for route, request in self._requests.items()
            if route.url == self._urls[0]
        ]
        if (sample := self._samples.get(self._urls[0])) is not None:
            rivals.append((sample.chunk_count, sample.latency_seconds))
        trial_seconds = max(trial.latency_seconds, 1e-3)  # The resolution of the loop's clock.
        gains = (seconds / trial_seconds * min(1, trial.chunk_count / count) for count, seconds in rivals)
        return max(gains, default=0)

    def _is_stalled(self, route: RangeRoute, now: float) -> bool:
        silence_seconds = now - self._requests[route].activity_time
        max_seconds = self._get_proof_factor(route) * MIN_CHUNK_OVERDUE_SECONDS
        return silence_seconds > max_seconds + 2 * self._round_trip_seconds

    def _is_suspect(self, route: RangeRoute, now: float) -> bool:
        """A small request is late early, despite its heartbeats, because its trial costs little."""
        max_seconds = min(
            2 * self._min_delay_seconds + route.size_bytes / MIN_CHUNK_BYTES_PER_SECOND,
            MAX_CHUNK_OVERDUE_SECONDS,
        )
        if self._is_url_suspect(route.url) and not all(map(self._is_url_suspect, self._urls)):
            max_seconds = self._min_delay_seconds  # Another call has already compared the replicas.
        is_late = now > self._requests[route].start_time + self._get_proof_factor(route) * max_seconds
        return is_late or self._is_stalled(route, now)

    def _get_proof_factor(self, route: RangeRoute) -> int:
        return CONGESTION_FACTOR if self._requests[route].is_lossy else self._proof_factor

    def _prefer_url(self, url: str) -> None:
        """The replica that the upload leaves comes last."""
        if url != (former_url := self._urls[0]):
            self._urls = [url, *(each for each in self._urls[1:] if each != url), former_url]
