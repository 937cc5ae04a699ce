"""The queue between a server's connections and its handlers.

It starts handlers in short batches, so that the event loop keeps accepting, reading and sending heartbeats
during a burst. A client that hears nothing then has a bad path, not a busy server (journal/overload.md).
"""

import asyncio
import math
import time
from collections import OrderedDict
from collections.abc import Callable
from typing import Protocol

# Handlers that start in one loop iteration. A reply needs several iterations, to sync and to replicate, so
# without a bound no reply to a burst would leave until the whole burst had been processed.
MIN_BATCH_SIZE = 8
# A long queue is started in this many batches, because a larger batch takes less CPU time for each request.
BATCHES_PER_QUEUE = 8
# No request is read during a batch, so it must end well before a client would hedge.
MAX_BATCH_SECONDS = 0.03
# Larger bodies have a queue for each power of two, with a minimum batch size of 1. So after an outage,
# tonight's deliveries do not wait behind the backlogs, and neither kind is starved.
SMALLEST_CLASS_BYTES = 32 * 2**10
# Bodies below this have a queue of the same kind, so one release or an audit passes a fleet's whole nights.
SINGLE_ENTRY_BYTES = 4 * 2**10
# uvloop accepts one connection in each iteration. A batch lets up to this many go first; otherwise they would
# wait in the kernel's accept queue, where nothing answers them.
MAX_ACCEPTS_PER_BATCH = 64
# Each new connection brings a request. Unless a batch starts more than those, the queue grows until its
# requests time out, and their retries open further connections. It applies to the smallest class only,
# because that many large requests would delay the heartbeats.
MIN_REQUESTS_PER_ACCEPT = 2


class QueuedRequest(Protocol):
    def start_handler(self) -> None: ...


class _SizeClass:
    """The waiting requests whose bodies have similar sizes."""

    def __init__(self, *, is_smallest: bool) -> None:
        self.requests: OrderedDict[QueuedRequest, None] = OrderedDict()  # Oldest first.
        self._min_batch_size = MIN_BATCH_SIZE if is_smallest else 1
        self._min_requests_per_accept = MIN_REQUESTS_PER_ACCEPT if is_smallest else 0
        self._batch_size = 0  # Of the last batch; 0 if it emptied the queue.

    def start_batch(self, elapsed_seconds: float, accept_count: int) -> None:
        """Both are since the last batch. A handshake counts as a request, or many would starve the queue."""
        size = max(min(len(self.requests) // BATCHES_PER_QUEUE, 2 * self._batch_size), self._min_batch_size)
        if self._batch_size and elapsed_seconds:
            size = min(
                size, math.ceil((self._batch_size + accept_count) * MAX_BATCH_SECONDS / elapsed_seconds)
            )
        size = max(size, self._min_requests_per_accept * accept_count)
        for _ in range(min(size, len(self.requests))):
            self.requests.popitem(last=False)[0].start_handler()
        self._batch_size = size if self.requests else 0


class RequestQueue:
    """Starts each request once, unless it is removed first. The server bounds their number and bytes."""

    def __init__(self, get_time_seconds: Callable[[], float] = time.monotonic) -> None:
        self._get_time_seconds = get_time_seconds  # The loop's own time stands still during an iteration.
        self._loop = asyncio.get_running_loop()
        self._classes: dict[int, _SizeClass] = {}
        self._is_scheduled = False
        self._batch_time = 0.0
        self._accept_count = 0  # Since the last batch.

    def __len__(self) -> int:
        return sum(len(each.requests) for each in self._classes.values()) if self._is_scheduled else 0

    def add_request(self, request: QueuedRequest, size_bytes: int) -> int:
        """Return the backlog before `request`, counted in requests of the smallest class."""
        index = (size_bytes // SMALLEST_CLASS_BYTES).bit_length()
        if (key := -1 if size_bytes < SINGLE_ENTRY_BYTES else index) not in self._classes:
            self._classes[key] = _SizeClass(is_smallest=index == 0)
        requests = self._classes[key].requests
        requests[request] = None
        if not self._is_scheduled:
            self._is_scheduled, self._accept_count = True, 0
            self._loop.call_soon(self._start_batches, 0)
        return (len(requests) - 1) << index

    def remove_request(self, request: QueuedRequest) -> None:
        for size_class in self._classes.values():
            size_class.requests.pop(request, None)

    def record_accept(self) -> None:
        self._accept_count += 1

    def _start_batches(self, previous_accept_count: int) -> None:
        """Run once in each loop iteration, until no request waits."""
        if not previous_accept_count < self._accept_count < MAX_ACCEPTS_PER_BATCH:
            now = self._get_time_seconds()
            for size_class in self._classes.values():
                size_class.start_batch(now - self._batch_time, self._accept_count)
            self._batch_time, self._accept_count = now, 0
            self._is_scheduled = len(self) > 0
        if self._is_scheduled:
            self._loop.call_soon(self._start_batches, self._accept_count)
