"""Runs range requests in order, a fixed number at a time.

A waiting request is one small object. With a task and a future for each, the garbage collector took a tenth
of the time for 20,000 files (journal/object-store.md).
"""

import threading
from collections import deque
from concurrent.futures import Future

from egressgate.releaser.stores.concurrency import start_request
from egressgate.releaser.stores.store import FileEntry, Store

# At 25 ms for each request, this stays just below the 5,500 reads a second that S3 allows for one prefix.
_MAX_CONNECTION_COUNT = 128
_CONNECTION_SIZE_BYTES = 640 * 2**10  # The buffers of the connections may be as large as the capacity.


class RangeRequest:
    __slots__ = ("_arguments", "_completion", "_outcome", "_store", "is_cancelled", "is_logged")
    _outcome: memoryview | BaseException

    def __init__(self, store: Store, entry: FileEntry, start: int, end: int) -> None:
        self._store, self._arguments = store, (entry, start, end)
        self._completion = threading.Lock()  # It is held until there is an outcome.
        self._completion.acquire()
        self.is_cancelled = False  # Set it only if no thread will call `wait_for_bytes`.
        self.is_logged = False  # Its bytes are in their file's DownloadLog.

    async def fetch_bytes(self) -> None:
        try:
            self._outcome = await self._store.fetch_range(*self._arguments)
        except BaseException as error:  # A panic in the client is no Exception, and must not strand a reader.
            self._outcome = error
        self._completion.release()

    def wait_for_bytes(self) -> memoryview:
        with self._completion:
            if isinstance(self._outcome, BaseException):
                raise self._outcome
            return self._outcome


class RangeRequestQueue:
    def __init__(self, capacity_bytes: int) -> None:
        self._max_worker_count = min(capacity_bytes // _CONNECTION_SIZE_BYTES + 1, _MAX_CONNECTION_COUNT)
        self._lock = threading.Lock()  # Guards `_requests` and `_worker_count`.
        self._requests: deque[RangeRequest] = deque()
        self._worker_count = 0
        self._workers: set[Future[None]] = set()

    def add_request(self, request: RangeRequest) -> None:
        with self._lock:
            self._requests.append(request)
            if self._worker_count < self._max_worker_count:
                self._worker_count += 1
                self._workers.add(worker := start_request(self._run_worker()))
                worker.add_done_callback(self._workers.discard)

    def cancel_requests(self) -> None:
        with self._lock:
            self._requests.clear()
        for worker in list(self._workers):
            worker.cancel()

    async def _run_worker(self) -> None:
        while (request := self._take_request()) is not None:
            if not request.is_cancelled:
                await request.fetch_bytes()

    def _take_request(self) -> RangeRequest | None:
        with self._lock:
            if self._requests:
                return self._requests.popleft()
            self._worker_count -= 1
            return None
