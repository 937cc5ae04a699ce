"""The one resumable transfer of bulk bytes, in either direction.

The caller supplies the request for one range of chunks. This module chooses the ranges, repeats failed
requests, and restarts the timeout whenever a chunk arrives. journal/chunk-transfer.md has the measurements.
"""

import asyncio
import math
import random
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import NamedTuple, Protocol

from egressgate.errors import ActionNeededError, NotLeaderError, UnavailableError, VerificationError
from egressgate.ledger.payload_file import ChunkBuffer, PayloadFile, count_chunks
from egressgate.limits import MAX_DELIVERY_CHUNK_COUNT
from egressgate.transport.replica_race import RangeRoute, ReplicaRace
from egressgate.transport.throttling import RequestTooLargeError
from egressgate.transport.timing import MAX_CALL_SECONDS, POLL_INTERVAL_SECONDS, draw_backoff_seconds
from egressgate.transport.transfer_window import (
    INITIAL_DELIVERY_CHUNK_COUNT,
    MAX_WINDOW_FRACTION,
    DeliveryPath,
    DeliveryWindow,
    TransferWindow,
)

# Bounds a transfer to receivers that keep losing chunks: further copies do not count as progress.
MAX_COPY_COUNT = 8
# Bounds what a trial of a slow replica can delay or repeat.
MAX_TRIAL_LENGTH = 7

SendRange = Callable[[range], Awaitable[Iterable[int]]]


class ChunkedContent(Protocol):
    """What a transfer needs of a `PayloadFile`."""

    @property
    def size_bytes(self) -> int: ...

    @property
    def sha256(self) -> str: ...


class FileUpload(NamedTuple):
    """`upload_chunks` describes `send_range` and `missing`."""

    chunk_count: int
    send_range: Callable[[range, RangeRoute], Awaitable[Iterable[int]]]
    missing: Iterable[int] | None = None
    max_range_length: int = MAX_DELIVERY_CHUNK_COUNT  # `deliver_files` applies the least to all its uploads.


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
    upload = FileUpload(count_chunks(file.size_bytes), lambda chunks, _: send_range(chunks), missing)
    await _Transfer([upload], window, None, None if fails_fast else random.Random(file.sha256)).run(
        timeout_seconds
    )


async def deliver_files(
    uploads: Sequence[FileUpload],
    urls: Sequence[str],
    path: DeliveryPath,
    record_progress: Callable[[], None] = lambda: None,
    is_url_suspect: Callable[[str], bool] = lambda _: False,
) -> None:
    """Like `upload_chunks` with `fails_fast`, for a gate's files in that order, to the replicas at `urls`.

    A failure ends its file and the later ones. It is raised once the earlier files are complete.
    """
    loop = asyncio.get_running_loop()
    end_times = path.avoidance_end_times
    urls = sorted(urls, key=lambda url: (is_url_suspect(url), loop.time() < end_times.get(url, 0)))
    is_short = sum(upload.chunk_count for upload in uploads) <= INITIAL_DELIVERY_CHUNK_COUNT
    race = ReplicaRace(
        urls,
        path.round_trip_seconds,
        loop.time(),
        record_progress,
        is_url_suspect,
        is_short_upload=is_short,
    )
    max_range_length = min(upload.max_range_length for upload in uploads)
    window = DeliveryWindow(path, [upload.chunk_count for upload in uploads], max_range_length)
    await _Transfer(uploads, window, race, None).run(MAX_CALL_SECONDS)
    path.record_completion()
    if race.get_preferred_url() != urls[0]:  # A replica whose disk hangs may still answer other requests.
        path.avoidance_end_times = {urls[0]: loop.time() + MAX_CALL_SECONDS}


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


class _FileProgress:
    def __init__(self, upload: FileUpload) -> None:
        self.all_chunks = range(upload.chunk_count)
        self.send_range = upload.send_range
        self.missing = set(self.all_chunks if upload.missing is None else upload.missing)  # As last reported.
        self.accepted: set[int] = set()  # Since the last probe.
        self.running_ranges: list[range] = []
        self.unsent = set(self.missing)

    def take_range(self, max_length: int) -> range:
        start = end = min(self.unsent)
        while end in self.unsent and end - start < max_length:
            self.unsent.remove(end)
            end += 1
        return range(start, end)

    def end_request(self, chunks: range) -> None:
        self.running_ranges.remove(chunks)
        self.unsent = self.missing.difference(self.accepted, *self.running_ranges)


class _RangeRequest(NamedTuple):
    file: _FileProgress
    chunks: range
    route: RangeRoute
    is_trial: bool
    start_time: float
    accepted_count: int  # The transfer's, at `start_time`.


class _Transfer:
    """Without `backoff_random`, it repeats no failed request."""

    def __init__(
        self,
        uploads: Sequence[FileUpload],
        window: TransferWindow,
        race: ReplicaRace | None,
        backoff_random: random.Random | None,
    ) -> None:
        self._files = [_FileProgress(upload) for upload in uploads]  # Those that may get further requests.
        self._max_accepted_count = MAX_COPY_COUNT * sum(upload.chunk_count for upload in uploads)
        self._window = window
        self._race = race
        self._backoff_random = backoff_random
        self._last_start_time = -math.inf
        self._requests: dict[asyncio.Task[Iterable[int]], _RangeRequest] = {}
        self._failure_count = 0  # Since the last progress.
        self._last_error: UnavailableError | None = None
        self._final_error: UnavailableError | None = None  # Of the first file that has failed.
        self._accepted_count = 0

    async def run(self, timeout_seconds: float) -> None:
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_seconds
        try:
            while self._files and (remaining_seconds := deadline - loop.time()) > 0:
                self._start_requests()
                earlier_count = self._accepted_count
                await self._collect_replies(
                    min(remaining_seconds, POLL_INTERVAL_SECONDS) if self._race else remaining_seconds
                )
                if earlier_count < self._accepted_count <= self._max_accepted_count:
                    deadline = loop.time() + timeout_seconds
                if self._race is not None:
                    self._advance_race(self._race, loop.time())
                    deadline = max(deadline, self._race.transfer_time + timeout_seconds)
            if self._files and self._requests and self._last_error is None:
                # A request with the same timeout is about to fail, and its error has the server's reason.
                await self._collect_replies(POLL_INTERVAL_SECONDS)
        finally:
            for task in list(self._requests):
                self._cancel_request(task)
        if self._files:
            self._window.record_failure(1)
            raise UnavailableError(
                f"no chunk was transferred within {timeout_seconds:.3g} s: {self._last_error or 'no reply'}"
            ) from self._last_error
        if self._final_error is not None:
            raise self._final_error

    def _start_requests(self) -> None:
        window = self._window
        free_count = window.request_count - sum(not each.is_trial for each in self._requests.values())
        for file in self._files:
            while free_count > 0 and (file.unsent or not file.running_ranges):
                self._start_request(file, file.take_range(window.range_length) if file.unsent else range(0))
                free_count -= 1

    def _advance_race(self, race: ReplicaRace, now: float) -> None:
        race.read_progress(now)
        routes = race.list_overtaken_routes(now)
        for task, request in [each for each in self._requests.items() if each[1].route in routes]:
            if race.is_blocked(request.route, now):
                self._window.record_stall(len(request.chunks))
            self._cancel_request(task)
        unsent_count, chunks_per_second = self._count_unsent_chunks(), self._window.chunks_per_second
        if not race.needs_trial(unsent_count / (chunks_per_second or 1), now):
            return
        if file := next((file for file in self._files if file.unsent), None):
            chunks = file.take_range(min(self._window.range_length, MAX_TRIAL_LENGTH))
            self._start_request(file, chunks, is_trial=True)
            return
        route = race.find_suspect(now)
        request = next(request for request in self._requests.values() if request.route is route)
        self._start_request(request.file, request.chunks[:1], is_trial=True)

    def _start_request(self, file: _FileProgress, chunks: range, *, is_trial: bool = False) -> None:
        now, delay_seconds = asyncio.get_running_loop().time(), 0.0
        if chunks and not is_trial:
            delay_seconds = max(0.0, self._last_start_time + self._window.spacing_seconds - now)
            self._last_start_time = now + delay_seconds
        elif self._failure_count and self._backoff_random:
            delay_seconds = draw_backoff_seconds(self._failure_count, self._backoff_random)
        start_time = now + delay_seconds
        route = (
            self._race.start_request(len(chunks), start_time, is_trial=is_trial)
            if self._race
            else RangeRoute()
        )

        async def send_request() -> Iterable[int]:
            if delay_seconds:
                await asyncio.sleep(delay_seconds)
            return await file.send_range(chunks, route)

        file.running_ranges.append(chunks)
        request = _RangeRequest(file, chunks, route, is_trial, start_time, self._accepted_count)
        self._requests[asyncio.create_task(send_request())] = request

    def _cancel_request(self, task: asyncio.Task[Iterable[int]]) -> None:
        if not task.cancel() and not task.cancelled():
            task.exception()  # Otherwise the event loop logs it as unread.
        request = self._requests.pop(task)
        request.file.end_request(request.chunks)
        if self._race is not None:
            self._race.discard_request(request.route)

    async def _collect_replies(self, timeout_seconds: float) -> None:
        await asyncio.wait(self._requests, timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED)
        while task := next((task for task in self._requests if task.done()), None):
            request = self._requests.pop(task)
            try:
                self._record_reply(request, set(task.result()))
            except UnavailableError as error:
                self._record_failure(request, error)

    def _record_reply(self, request: _RangeRequest, missing: set[int]) -> None:
        file, chunks, now = request.file, request.chunks, asyncio.get_running_loop().time()
        if not missing.isdisjoint(chunks) or not all(index in file.all_chunks for index in missing):
            raise UnavailableError(f"the receiver did not accept chunks {chunks.start} to {chunks.stop}")
        file.missing = missing
        file.accepted = file.accepted.union(chunks) if chunks else set()
        file.end_request(chunks)
        if self._race is not None:
            self._race.record_reply(request.route, now)
        if chunks:
            self._failure_count, self._last_error = 0, None
            self._accepted_count += len(chunks)
        if chunks and not (request.is_trial or request.route.is_repeated):
            accepted_count, latency_seconds = (
                self._accepted_count - request.accepted_count,
                now - request.start_time,
            )
            self._window.record_reply(
                len(chunks), accepted_count, latency_seconds, self._count_unsent_chunks()
            )
        if not missing:
            self._end_files([file])

    def _record_failure(self, request: _RangeRequest, error: UnavailableError) -> None:
        file, chunks = request.file, request.chunks
        if isinstance(error, NotLeaderError | ActionNeededError):
            raise error
        if self._race is not None:
            self._race.discard_request(request.route)
        if isinstance(error, RequestTooLargeError) and len(chunks) > 1:
            self._window.record_refusal(len(chunks))
            for task in [task for task, other in self._requests.items() if len(other.chunks) >= len(chunks)]:
                self._cancel_request(task)
        else:
            self._window.record_failure(len(chunks))
            # The chunks may have arrived, so only a later reply decides what is sent again.
            self._failure_count, self._last_error, file.missing = self._failure_count + 1, error, set()
            if self._backoff_random is None:
                self._final_error = error
                self._end_files(self._files[self._files.index(file) :])
        file.end_request(chunks)

    def _end_files(self, files: list[_FileProgress]) -> None:
        self._files = [file for file in self._files if file not in files]
        for task in [task for task, request in self._requests.items() if request.file in files]:
            self._cancel_request(task)

    def _count_unsent_chunks(self) -> int:
        return sum(len(file.unsent) for file in self._files)
