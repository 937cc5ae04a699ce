"""The queue between a server's connections and its handlers, which is bounded by time.

A request is either started soon, or refused at once with a time at which the server expects to have room for
it. So a client that hears nothing has a bad path, and a hedge adds no work (journal/overload.md).
"""

import asyncio
import math
import random
import time
from collections import OrderedDict, deque
from collections.abc import Callable
from typing import Protocol

# An overload begins when this much work waits, counted at the usual service time. A server that briefly
# shares its CPU would otherwise refuse part of a night of 340 sites, and then be idle.
MAX_EXPECTED_WAIT_SECONDS = 0.5
USUAL_SERVICE_SECONDS = 0.001
# The longest expected wait during an overload, by how often the request has been refused. A client hedges
# early until it has had a refusal, and one that has returned should not lose to new ones.
OVERLOADED_WAITS_SECONDS = (0.1, 0.5, 1.0)
# A request that has waited this long is refused too, because the estimate was wrong.
MAX_WAIT_SECONDS = 1.5
MAX_RETRY_DELAY_SECONDS = 30.0
# Handlers that start in one loop iteration. A reply needs several iterations, to sync and to replicate, so
# without a bound no reply to a burst would leave until the whole burst had been processed.
MIN_BATCH_SIZE = 8
# A long queue is started in this many batches, because a larger batch takes less CPU time for each request.
BATCHES_PER_QUEUE = 8
# No request is read or refused during a batch, so it must end well before a client would hedge.
MAX_BATCH_SECONDS = 0.03
# Larger bodies have a queue for each power of two, with a minimum batch size of 1. So after an outage,
# tonight's deliveries do not wait behind the backlogs, and neither kind is starved.
SMALLEST_CLASS_BYTES = 32 * 2**10
# uvloop accepts one connection in each iteration. A batch lets up to this many go first; otherwise they would
# wait in the kernel's accept queue, where nothing answers them.
MAX_ACCEPTS_PER_BATCH = 16
# Near retries are this fraction of a service time apart. An early retry costs one more refusal, whereas a
# late one leaves the server idle.
RETRY_SPACING = 0.9
# Retries this far ahead are twice as dense, twice as far ahead three times, and so on. So the longest delay,
# which bounds the idle time after a wrong estimate, grows only with the square root of the estimated work.
RETRY_DENSITY_SECONDS = 6.0
# A flood precedes any estimate. Its retries are at least this many times as far apart as its arrivals, or
# they would return as a second flood.
FLOOD_RETRY_SPACING = 6
_FLOOD_ARRIVAL_COUNT = 32  # Since the last sample of the service time.
_ESTIMATE_DECAY = 0.9  # For each batch.
_MAX_SAMPLE_RATIO = 3  # One batch that is this much slower may have been a pause, and is ignored.


class QueuedRequest(Protocol):
    refusal_count: int  # Of its client, since the last request that was started.

    def start_handler(self) -> None: ...

    def refuse_request(self, retry_delay_seconds: float) -> None: ...


class _SizeClass:
    """The waiting requests whose bodies have similar sizes, and the time that each takes."""

    def __init__(self, index: int) -> None:
        self.arrival_times: OrderedDict[QueuedRequest, float] = OrderedDict()  # Oldest first.
        self._min_batch_size = 1 if index else MIN_BATCH_SIZE
        self._batch_size = 0  # Of the last batch; 0 if it emptied the queue.
        self.service_seconds = self._usual_service_seconds = USUAL_SERVICE_SECONDS * 2**index
        self._last_sample_seconds = 0.0
        self._sample_weight = 1.0
        # The shortest held no other work, so it is the time to read a request. It is 0 except in a flood.
        self.arrival_gaps_seconds = deque([0.0], maxlen=_FLOOD_ARRIVAL_COUNT)
        self._last_retry_time = 0.0  # The latest that any refused request was given.

    def start_batch(self, now: float, elapsed_seconds: float, accept_count: int) -> int:
        """Return its size. `elapsed_seconds` is since the last batch, apart from reading excess requests."""
        if self._batch_size:
            weight = self._batch_size + accept_count  # A handshake costs about as much as a request.
            max_sample_seconds = _MAX_SAMPLE_RATIO * max(self._last_sample_seconds, self.service_seconds)
            self._last_sample_seconds = sample_seconds = elapsed_seconds / weight
            if sample_seconds <= max_sample_seconds:
                self._sample_weight = _ESTIMATE_DECAY * self._sample_weight + weight
                self.service_seconds += (sample_seconds - self.service_seconds) * weight / self._sample_weight
                self.arrival_gaps_seconds.append(0.0)
        size = min(len(self.arrival_times) // BATCHES_PER_QUEUE, 2 * self._batch_size)
        max_size = math.ceil(MAX_BATCH_SECONDS / max(self.service_seconds, self._last_sample_seconds, 1e-6))
        size = min(max(size, self._min_batch_size), max_size, len(self.arrival_times))
        for _ in range(size):
            self.arrival_times.popitem(last=False)[0].start_handler()
        self.refuse_excess(now)
        self._batch_size = size
        if not self.arrival_times:
            self._batch_size, self._last_retry_time = 0, now
        return size

    def refuse_excess(self, now: float) -> None:
        while len(self.arrival_times) > 1:
            newest = next(reversed(self.arrival_times))
            max_wait_seconds, service_seconds = MAX_EXPECTED_WAIT_SECONDS, self._usual_service_seconds
            if newest.refusal_count or self._last_retry_time > now:
                max_wait_seconds = OVERLOADED_WAITS_SECONDS[: newest.refusal_count + 1][-1]
                service_seconds = self.service_seconds
            if (len(self.arrival_times) - 1) * service_seconds <= max_wait_seconds:
                break
            self._refuse_request(self.arrival_times.popitem()[0], now)
        while now - next(iter(self.arrival_times.values()), now) > MAX_WAIT_SECONDS:
            self._refuse_request(self.arrival_times.popitem(last=False)[0], now)

    def _refuse_request(self, request: QueuedRequest, now: float) -> None:
        """Its retry follows those of the requests that were refused earlier."""
        delay_seconds = max(self._last_retry_time - now, OVERLOADED_WAITS_SECONDS[0])
        spacing = RETRY_SPACING / (1 + delay_seconds / RETRY_DENSITY_SECONDS)
        min_spacing_seconds = FLOOD_RETRY_SPACING * min(self.arrival_gaps_seconds)
        delay_seconds += max(spacing * self.service_seconds, min_spacing_seconds)
        if delay_seconds > MAX_RETRY_DELAY_SECONDS:
            delay_seconds = MAX_RETRY_DELAY_SECONDS * random.uniform(0.5, 1)
        else:
            self._last_retry_time = now + delay_seconds
        request.refuse_request(delay_seconds)


class RequestQueue:
    """Calls exactly one method of each request, unless the request is removed first."""

    def __init__(self, get_time_seconds: Callable[[], float] = time.monotonic) -> None:
        self._get_time_seconds = get_time_seconds  # The loop's own time stands still during an iteration.
        self._loop = asyncio.get_running_loop()
        self._classes: dict[int, _SizeClass] = {}
        self._is_scheduled = False
        self._batch_time = 0.0
        self._start_count = 0  # In the last batch.
        # These are since the last batch.
        self._accept_count = self._arrival_count = 0
        self._reading_seconds = 0.0
        self._arrival_time: float | None = None

    def __len__(self) -> int:
        return sum(len(each.arrival_times) for each in self._classes.values()) if self._is_scheduled else 0

    def add_request(self, request: QueuedRequest, size_bytes: int) -> None:
        now = self._get_time_seconds()
        if not self._is_scheduled and now - self._batch_time > MAX_RETRY_DELAY_SECONDS:
            self._classes.clear()  # The estimates were of another burst.
        size_class = self._get_class(size_bytes)
        size_class.arrival_times[request] = now
        size_class.refuse_excess(now)
        if self._arrival_time is not None:  # A gap that is longer than a request's service held other work.
            self._reading_seconds += min(now - self._arrival_time, size_class.service_seconds)
            size_class.arrival_gaps_seconds.append(now - self._arrival_time)
        self._arrival_time = now
        self._arrival_count += 1
        if not self._is_scheduled:
            self._is_scheduled, self._accept_count = True, 0
            self._loop.call_soon(self._start_batches, 0)

    def remove_request(self, request: QueuedRequest) -> None:
        for size_class in self._classes.values():
            size_class.arrival_times.pop(request, None)

    def record_accept(self) -> None:
        self._accept_count += 1

    def _get_class(self, size_bytes: int) -> _SizeClass:
        if (index := (size_bytes // SMALLEST_CLASS_BYTES).bit_length()) not in self._classes:
            self._classes[index] = _SizeClass(index)
        return self._classes[index]

    def _start_batches(self, previous_accept_count: int) -> None:
        """Run once in each loop iteration, until no request waits."""
        if not previous_accept_count < self._accept_count < MAX_ACCEPTS_PER_BATCH:
            now = self._get_time_seconds()
            # Reading as many requests as were started is part of their service time.
            excess_fraction = max(0.0, 1 - self._start_count / max(self._arrival_count, 1))
            elapsed_seconds = now - self._batch_time - excess_fraction * self._reading_seconds
            self._start_count = sum(
                each.start_batch(now, elapsed_seconds, self._accept_count) for each in self._classes.values()
            )
            self._batch_time = self._get_time_seconds()
            self._accept_count = self._arrival_count = 0
            self._reading_seconds, self._arrival_time = 0.0, None
            self._is_scheduled = len(self) > 0
        if self._is_scheduled:
            self._loop.call_soon(self._start_batches, self._accept_count)
