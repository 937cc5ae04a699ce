"""The one resumable transfer of bulk bytes, in either direction.

The caller supplies the request for one range of chunks. This module chooses the ranges, repeats failed
requests, and restarts the timeout whenever a chunk arrives. journal/chunk-transfer.md has the measurements.
"""

import asyncio
import math
import random
from collections.abc import Awaitable, Callable, Iterable
from typing import NamedTuple, Protocol

from egressgate.errors import NotLeaderError, UnavailableError, VerificationError
from egressgate.ledger.payload_file import ChunkBuffer, PayloadFile, count_chunks
from egressgate.limits import MAX_RANGE_CHUNK_COUNT
from egressgate.transport.timing import POLL_INTERVAL_SECONDS, draw_backoff_seconds

# The second request keeps the link busy while the reply to the first one returns.
INITIAL_REQUEST_COUNT = 2
# The chunks in flight take this long at the measured rate, so a request ends well within a proxy's timeout.
WINDOW_SECONDS = 3.0
# A reset loses the chunks in flight, so they are at most this fraction of the file.
MAX_WINDOW_FRACTION = 0.25
# A traffic shaper's burst overstates the rate, so a short sample is extrapolated by at most this factor.
MAX_GROWTH_FACTOR = 8
# Further requests only cover round trips: they last this multiple of the least latency. More would queue.
MAX_LATENCY_FACTOR = 4
# Bounds one transfer's memory and connections.
MAX_REQUEST_COUNT = 32
# Bounds a transfer to receivers that keep losing chunks: further copies do not count as progress.
MAX_COPY_COUNT = 8
_CLOCK_RESOLUTION_SECONDS = 0.001

SendRange = Callable[[range], Awaitable[Iterable[int]]]


class ChunkedContent(Protocol):
    """What a transfer needs of a `PayloadFile`."""

    @property
    def size_bytes(self) -> int: ...

    @property
    def sha256(self) -> str: ...


async def upload_chunks(
    file: ChunkedContent,
    send_range: SendRange,
    timeout_seconds: float,
    missing: Iterable[int] | None = None,
    *,
    fails_fast: bool = False,
) -> None:
    """Send chunks until the receiver lacks none, or raise after `timeout_seconds` without progress.

    `send_range` makes one request, and returns the indexes that the receiver still lacks. It gets an empty
    range, a probe, when only that answer is needed. An accepted chunk is sent again only after a probe, at
    which a receiver can collect it from its peers. `missing` is the initial estimate, by default every chunk.
    An `UnavailableError` is retried, unless it is a `NotLeaderError` or `fails_fast` is set.
    """
    await _Transfer(file, send_range, missing, fails_fast).run(timeout_seconds)


async def download_chunks(
    file: PayloadFile,
    copy_range: Callable[[range], Awaitable[object]],
    timeout_seconds: float,
    missing: Iterable[int] | None = None,
    *,
    fails_fast: bool = False,
) -> None:
    """Like `upload_chunks`, for a `copy_range` that fetches, verifies and stores one range."""
    remaining = set(range(file.chunk_count) if missing is None else missing)

    async def copy_and_list_missing(chunks: range) -> set[int]:
        if chunks:
            await copy_range(chunks)
            remaining.difference_update(chunks)
        return remaining

    await upload_chunks(file, copy_and_list_missing, timeout_seconds, remaining, fails_fast=fails_fast)


async def download_payload(
    file: PayloadFile, fetch_range: Callable[[range], Awaitable[bytes]], timeout_seconds: float
) -> bytes:
    """Return the verified payload. `fetch_range` makes one request, and returns its chunks."""
    buffer = ChunkBuffer(file)

    async def copy_range(chunks: range) -> None:
        buffer.write_chunks(chunks.start, require_chunk_count(chunks, await fetch_range(chunks)))

    await download_chunks(file, copy_range, timeout_seconds)
    return buffer.build_payload()


def require_chunk_count(chunks: range, data: bytes) -> bytes:
    """Return `data`, the reply to a request for `chunks`, unless it has another number of chunks."""
    if (count := count_chunks(len(data))) != len(chunks):
        raise VerificationError("payload-digest", f"a reply has {count} chunks, expected {len(chunks)}")
    return data


class _Window:
    """The requests that may be in flight. Their size grows first, because each needs its own connection."""

    def __init__(self, file_chunk_count: int) -> None:
        self.request_count, self.range_length = INITIAL_REQUEST_COUNT, 1
        self._max_chunk_count = max(INITIAL_REQUEST_COUNT, int(MAX_WINDOW_FRACTION * file_chunk_count))
        self._min_latency_seconds = math.inf

    def record_reply(self, accepted_count: int, latency_seconds: float) -> None:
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
        self.request_count = min(
            math.ceil(chunk_count / self.range_length),
            self._max_chunk_count // self.range_length,
            MAX_REQUEST_COUNT,
        )


class _RangeRequest(NamedTuple):
    chunks: range
    start_time: float
    accepted_count: int  # The transfer's, at `start_time`.


class _Transfer:
    def __init__(
        self, file: ChunkedContent, send_range: SendRange, missing: Iterable[int] | None, fails_fast: bool
    ) -> None:
        self._all_chunks = range(count_chunks(file.size_bytes))
        self._send_range = send_range
        self._fails_fast = fails_fast
        self._window = _Window(len(self._all_chunks))
        self._unsent = set(self._all_chunks if missing is None else missing)
        self._accepted: set[int] = set()  # Since the last probe.
        self._requests: dict[asyncio.Task[Iterable[int]], _RangeRequest] = {}
        self._random = random.Random(file.sha256)
        self._failure_count = 0  # Since the last progress.
        self._last_error: UnavailableError | None = None
        self._accepted_count = 0

    async def run(self, timeout_seconds: float) -> None:
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_seconds
        try:
            while (remaining_seconds := deadline - loop.time()) > 0:
                self._start_requests()
                await asyncio.wait(
                    self._requests, timeout=remaining_seconds, return_when=asyncio.FIRST_COMPLETED
                )
                earlier_count = self._accepted_count
                if any(self._finish_request(task) for task in list(self._requests) if task.done()):
                    return
                if earlier_count < self._accepted_count <= MAX_COPY_COUNT * len(self._all_chunks):
                    deadline = loop.time() + timeout_seconds
            if self._requests and self._last_error is None:
                # A request with the same timeout is about to fail, and its error has the server's reason.
                await asyncio.wait(self._requests, timeout=POLL_INTERVAL_SECONDS)
                if any(self._finish_request(task) for task in list(self._requests) if task.done()):
                    return
        finally:
            for task in self._requests:
                if not task.cancel() and not task.cancelled():
                    task.exception()  # Otherwise the event loop logs it as unread.
        raise UnavailableError(
            f"no chunk was transferred within {timeout_seconds:.3g} s: {self._last_error or 'no reply'}"
        ) from self._last_error

    def _start_requests(self) -> None:
        window = self._window
        while self._unsent and len(self._requests) < window.request_count:
            start = end = min(self._unsent)
            while end in self._unsent and end - start < window.range_length:
                self._unsent.remove(end)
                end += 1
            self._start_request(range(start, end))
        if not self._requests:
            self._start_request(range(0))

    def _start_request(self, chunks: range) -> None:
        request = _RangeRequest(chunks, asyncio.get_running_loop().time(), self._accepted_count)
        self._requests[asyncio.create_task(self._send_request(chunks))] = request

    async def _send_request(self, chunks: range) -> Iterable[int]:
        if self._failure_count and not chunks:
            await asyncio.sleep(draw_backoff_seconds(self._failure_count, self._random))
        return await self._send_range(chunks)

    def _finish_request(self, task: asyncio.Task[Iterable[int]]) -> bool:
        """Return whether the transfer is complete."""
        chunks, start_time, earlier_count = self._requests.pop(task)
        try:
            missing = set(task.result())
            if not missing.isdisjoint(chunks) or not all(index in self._all_chunks for index in missing):
                raise UnavailableError(f"the receiver did not accept chunks {chunks.start} to {chunks.stop}")
        except UnavailableError as error:
            if self._fails_fast or isinstance(error, NotLeaderError):
                raise
            # The chunks may have arrived, so only a later reply decides what is sent again.
            self._failure_count, self._last_error, self._unsent = self._failure_count + 1, error, set()
            self._window = _Window(len(self._all_chunks))
            return False
        if chunks:
            self._failure_count, self._last_error = 0, None
            self._accepted.update(chunks)
            self._accepted_count += len(chunks)
            latency_seconds = asyncio.get_running_loop().time() - start_time
            self._window.record_reply(self._accepted_count - earlier_count, latency_seconds)
        else:
            self._accepted.clear()
        self._unsent = missing.difference(self._accepted, *(each.chunks for each in self._requests.values()))
        return not missing
