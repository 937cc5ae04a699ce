"""Remembers when a store's file last advanced to a peer or the shard, so that a client can wait for it."""

import asyncio
import contextlib
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

from egressgate.ledger.payload_file import PayloadFile
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.transport.chunk_transfer import MAX_COPY_COUNT
from egressgate.transport.replica_race import RangeRoute
from egressgate.transport.timing import MIN_LONG_RANGE_SECONDS

_MAX_FILE_COUNT = 1024


class FileAdvance(NamedTuple):
    time: float  # In loop time.
    sent_bytes: int
    size_bytes: int


@dataclass(slots=True)
class _RunningRange:
    file: PayloadFile
    start: int
    start_time: float
    transfer_seconds: float = 0.0  # At the last `read_last_advance`.


class SentFiles:
    def __init__(self) -> None:
        self._last_advance: FileAdvance | None = None
        self._accepted_counts: dict[str, int] = {}  # Of chunks, by the file's digest. The oldest first.
        self._running_ranges: dict[RangeRoute, _RunningRange] = {}

    def record_advance(self, file: PayloadFile, accepted_count: int, sent_chunk_count: int) -> None:
        """A receiver has taken `accepted_count` chunks of `file`, and now has `sent_chunk_count`.

        Chunks beyond `MAX_COPY_COUNT` copies are no advance, because a receiver keeps losing them.
        """
        total_count = self._accepted_counts.get(file.sha256, 0) + accepted_count
        self._accepted_counts[file.sha256] = total_count
        if len(self._accepted_counts) > _MAX_FILE_COUNT:
            del self._accepted_counts[next(iter(self._accepted_counts))]
        if total_count <= MAX_COPY_COUNT * file.chunk_count:
            sent_bytes = min(sent_chunk_count * CHUNK_SIZE_BYTES, file.size_bytes)
            self._last_advance = FileAdvance(asyncio.get_running_loop().time(), sent_bytes, file.size_bytes)

    @contextlib.contextmanager
    def watch_range(self, file: PayloadFile, chunks: range, route: RangeRoute) -> Iterator[None]:
        self._running_ranges[route] = _RunningRange(file, chunks.start, asyncio.get_running_loop().time())
        try:
            yield
        finally:
            del self._running_ranges[route]

    def read_last_advance(self) -> FileAdvance | None:
        """A range that was sized for a faster link also advances while its bytes move.

        Those of a short request do not count: a proxy may acknowledge and then refuse them for ever.
        """
        now = asyncio.get_running_loop().time()
        for route, running in self._running_ranges.items():
            if (progress := route.monitor.read_progress()) is not None:
                is_long = now >= running.start_time + MIN_LONG_RANGE_SECONDS
                if is_long and progress.transfer_seconds > running.transfer_seconds:
                    self.record_advance(running.file, 0, running.start)
                running.transfer_seconds = progress.transfer_seconds
        return self._last_advance
