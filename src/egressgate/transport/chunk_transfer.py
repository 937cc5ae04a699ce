"""The one resumable transfer of bulk bytes, in either direction.

The caller supplies the request for one range of chunks. This module chooses the ranges, repeats failed
requests, and restarts the timeout whenever a chunk arrives. journal/chunk-transfer.md has the measurements.
"""

import asyncio
import math
import random
from collections.abc import Awaitable, Callable, Iterable
from typing import NamedTuple, Protocol

from egressgate.errors import ActionNeededError, NotLeaderError, UnavailableError, VerificationError
from egressgate.ledger.payload_file import ChunkBuffer, PayloadFile, count_chunks
from egressgate.transport.timing import POLL_INTERVAL_SECONDS, draw_backoff_seconds
from egressgate.transport.transfer_window import TransferWindow

# A reset loses the chunks in flight, so by default they are at most this fraction of the file.
MAX_WINDOW_FRACTION = 0.25
# Bounds a transfer to receivers that keep losing chunks: further copies do not count as progress.
MAX_COPY_COUNT = 8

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
    window: TransferWindow | None = None,
) -> None:
    """Send chunks until the receiver lacks none, or raise after `timeout_seconds` without progress.

    `send_range` makes one request, and returns the indexes that the receiver still lacks. It gets an empty
    range, a probe, when only that answer is needed. An accepted chunk is sent again only after a probe, at
    which a receiver can collect it from its peers. `missing` is the initial estimate, by default every chunk.
    An `UnavailableError` is retried, unless it is a `NotLeaderError` or `fails_fast` is set.
    A caller with many files on one link keeps a `window` for all of them. A reset can then cost a whole file.
    """
    window = window or TransferWindow(int(MAX_WINDOW_FRACTION * count_chunks(file.size_bytes)))
    await _Transfer(file, send_range, missing, fails_fast, window).run(timeout_seconds)


async def download_chunks(
    file: PayloadFile,
    copy_range: Callable[[range], Awaitable[object]],
    timeout_seconds: float,
    missing: Iterable[int] | None = None,
    *,
    fails_fast: bool = False,
    window: TransferWindow | None = None,
) -> None:
    """Like `upload_chunks`, for a `copy_range` that fetches, verifies and stores one range."""
    remaining = set(range(file.chunk_count) if missing is None else missing)

    async def copy_and_list_missing(chunks: range) -> set[int]:
        if chunks:
            await copy_range(chunks)
            remaining.difference_update(chunks)
        return remaining

    await upload_chunks(
        file, copy_and_list_missing, timeout_seconds, remaining, fails_fast=fails_fast, window=window
    )


async def download_payload(
    file: PayloadFile,
    fetch_range: Callable[[range], Awaitable[bytes]],
    timeout_seconds: float,
    *,
    window: TransferWindow | None = None,
) -> bytes:
    """Return the verified payload. `fetch_range` makes one request, and returns its chunks."""
    buffer = ChunkBuffer(file)

    async def copy_range(chunks: range) -> None:
        buffer.write_chunks(chunks.start, require_chunk_count(chunks, await fetch_range(chunks)))

    await download_chunks(file, copy_range, timeout_seconds, window=window)
    return buffer.build_payload()


def require_chunk_count(chunks: range, data: bytes) -> bytes:
    """Return `data`, the reply to a request for `chunks`, unless it has another number of chunks."""
    if (count := count_chunks(len(data))) != len(chunks):
        raise VerificationError("payload-digest", f"a reply has {count} chunks, expected {len(chunks)}")
    return data


class _RangeRequest(NamedTuple):
    chunks: range
    start_time: float
    accepted_count: int  # The transfer's, at `start_time`.


class _Transfer:
    def __init__(
        self,
        file: ChunkedContent,
        send_range: SendRange,
        missing: Iterable[int] | None,
        fails_fast: bool,
        window: TransferWindow,
    ) -> None:
        self._all_chunks = range(count_chunks(file.size_bytes))
        self._send_range = send_range
        self._fails_fast = fails_fast
        self._window = window
        self._last_start_time = -math.inf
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
        now, delay_seconds = asyncio.get_running_loop().time(), 0.0
        if chunks:
            delay_seconds = max(0.0, self._last_start_time + self._window.spacing_seconds - now)
        elif self._failure_count:
            delay_seconds = draw_backoff_seconds(self._failure_count, self._random)
        self._last_start_time = now + delay_seconds
        request = _RangeRequest(chunks, self._last_start_time, self._accepted_count)
        self._requests[asyncio.create_task(self._send_request(chunks, delay_seconds))] = request

    async def _send_request(self, chunks: range, delay_seconds: float) -> Iterable[int]:
        if delay_seconds:
            await asyncio.sleep(delay_seconds)
        return await self._send_range(chunks)

    def _finish_request(self, task: asyncio.Task[Iterable[int]]) -> bool:
        """Return whether the transfer is complete."""
        chunks, start_time, earlier_count = self._requests.pop(task)
        try:
            missing = set(task.result())
            if not missing.isdisjoint(chunks) or not all(index in self._all_chunks for index in missing):
                raise UnavailableError(f"the receiver did not accept chunks {chunks.start} to {chunks.stop}")
        except UnavailableError as error:
            if self._fails_fast or isinstance(error, NotLeaderError | ActionNeededError):
                raise
            # The chunks may have arrived, so only a later reply decides what is sent again.
            self._failure_count, self._last_error, self._unsent = self._failure_count + 1, error, set()
            self._window.discard_measurements()
            return False
        if chunks:
            self._failure_count, self._last_error = 0, None
            self._accepted.update(chunks)
            self._accepted_count += len(chunks)
            latency_seconds = asyncio.get_running_loop().time() - start_time
            self._window.record_reply(
                self._accepted_count - earlier_count, latency_seconds, len(self._unsent)
            )
        else:
            self._accepted.clear()
        self._unsent = missing.difference(self._accepted, *(each.chunks for each in self._requests.values()))
        return not missing
