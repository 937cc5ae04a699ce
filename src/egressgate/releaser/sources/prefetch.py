"""Separates waiting from decoding: fetches the ranges that segments will read, ahead of their readers.

The ranges are only a forecast. A read outside them, or a second read, makes its own request.
"""

import threading
from bisect import bisect_right
from collections import deque
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from operator import attrgetter

import pyarrow as pa

from egressgate.releaser.sources.download_log import DownloadLog
from egressgate.releaser.sources.request_queue import RangeRequest, RangeRequestQueue
from egressgate.releaser.sources.running_digest import RunningDigest
from egressgate.releaser.stores.store import FileEntry, Store

DEFAULT_CAPACITY_BYTES = 42 * 2**20  # That of the lowest memory limit.
# One connection transfers about 2 MiB in the time that a request waits for its first byte.
MIN_BLOCK_SIZE_BYTES, MAX_BLOCK_SIZE_BYTES = 2**17, 2**21
_DECODER_LEAD_BYTES = 2**21  # A Parquet decoder holds a dictionary and a page, of about 1 MiB each.
_MAX_UNDIVIDED_BLOCK_COUNT = 4
_MAX_GAP_BYTES = 2**15  # Ranges that are closer share one request.
_MIN_BLOCK_COST_BYTES = 2**14  # The client's buffer, and the objects of a request.
_MIN_SEGMENT_CAPACITY_BYTES = 2**24  # A run of small files is held whole.

_get_start = attrgetter("start")


@dataclass(slots=True, eq=False)
class _RangeBlock:
    """The range of one request. The prefetcher's lock guards `request` and `is_read`."""

    file: "PrefetchedFile"
    start: int
    end: int
    segment: "_SegmentBlocks"
    stream: "list[_RangeBlock]"  # The consecutive blocks, with this one at `index`, that are read in order.
    index: int
    request: RangeRequest | None = None  # While it is set, the block counts against the capacity.
    is_read: bool = False

    @property
    def progress(self) -> float:
        """The fraction of its segment that is decoded when the block is needed."""
        start, end = self.stream[0].start, self.stream[-1].end
        return max(0, self.start - start - _DECODER_LEAD_BYTES) / (end - start)

    @property
    def cost_bytes(self) -> int:
        return max(self.end - self.start, _MIN_BLOCK_COST_BYTES)


@dataclass(slots=True, eq=False)
class _SegmentBlocks:
    prefetcher: "Prefetcher"
    blocks: list[_RangeBlock] = field(default_factory=list)
    pending_blocks: deque[_RangeBlock] = field(default_factory=deque)
    used_bytes: int = 0
    is_finished: bool = False


class PrefetchedFile:
    """A file with latency. `blocks`, sorted by start, belong to the open Prefetcher, if there is one."""

    def __init__(
        self,
        store: Store,
        entry: FileEntry,
        digest: RunningDigest | None = None,
        downloads: DownloadLog | None = None,
    ) -> None:
        self.store, self.entry, self._digest, self._downloads = store, entry, digest, downloads
        self.blocks: list[_RangeBlock] = []

    def read_range(self, start: int, end: int) -> memoryview:
        piece = self._read_piece(start, end)
        if len(piece) == end - start:
            return piece
        buffer = pa.allocate_buffer(end - start)
        output = pa.FixedSizeBufferWriter(buffer)  # It copies without the GIL.
        while (start := start + output.write(piece)) < end:
            piece = self._read_piece(start, end)
        return memoryview(buffer).cast("B")

    def _read_piece(self, start: int, end: int) -> memoryview:
        """Return the bytes from `start` to `end`, or to the end of their first block."""
        index = bisect_right(self.blocks, start, key=_get_start) - 1
        if index < 0 or (block := self.blocks[index]).end <= start:
            data = memoryview(self.store.read_file(self.entry, start, end))
            if self._downloads is not None:
                self._downloads.add_download(start, data)
            return data
        request = block.segment.prefetcher.acquire_request(block)
        data = request.wait_for_bytes()
        if self._downloads is not None and not request.is_logged:
            self._downloads.add_download(block.start, data)
            request.is_logged = True
        if self._digest is not None:
            self._digest.add_range(block.start, data)
        return data[start - block.start : end - block.start]


# What one segment reads. It reads each range from start to end, and the ranges of one file side by side.
SegmentRanges = Sequence[tuple[PrefetchedFile, Sequence[range]]]


class Prefetcher:
    """Requests blocks in the order of `segments`, for as long as they hold less than `capacity_bytes`.

    A reader never waits for capacity: the block that it needs is requested at once. That adds at most two
    blocks for each range that is being read.
    """

    def __init__(
        self, segments: Sequence[SegmentRanges], capacity_bytes: int = DEFAULT_CAPACITY_BYTES
    ) -> None:
        self._lock = threading.Lock()
        self._queue = RangeRequestQueue(capacity_bytes)
        self._free_bytes = capacity_bytes
        # The consumer waits for the first unfinished segment, which therefore leaves room for only one more.
        self._segment_capacity_bytes = max(capacity_bytes // 4, _MIN_SEGMENT_CAPACITY_BYTES)
        self._first_capacity_bytes = max(
            capacity_bytes - self._segment_capacity_bytes, _MIN_SEGMENT_CAPACITY_BYTES
        )
        self._first_unfinished_index = 0
        self._segments: list[_SegmentBlocks] = []
        self._first_pending_index = 0  # No earlier segment has pending blocks.
        for ranges in segments:
            self._segments.append(self._plan_segment(ranges))
            self._fill_capacity()
        self._files = {file for ranges in segments for file, _ in ranges}
        for file in self._files:
            file.blocks.sort(key=_get_start)

    def acquire_request(self, block: _RangeBlock) -> RangeRequest:
        with self._lock:
            if block.is_read and block.request is None:  # The reader has started another pass over the range.
                for later_block in block.stream[block.index :]:
                    if later_block.is_read:
                        later_block.is_read = False
                        block.segment.pending_blocks.append(later_block)
                self._first_pending_index = 0
            request, block.is_read = self._request_block(block), True
            # The first block stays, because a reader can return to it after the footer.
            if block.index > 1 and (previous_block := block.stream[block.index - 1]).is_read:
                self._release_block(previous_block)
            self._fill_capacity()
        return request

    def finish_segment(self, index: int) -> None:
        with self._lock:
            self._release_segment(self._segments[index])
            while (
                self._first_unfinished_index + 1 < len(self._segments)
                and self._segments[self._first_unfinished_index].is_finished
            ):
                self._first_unfinished_index += 1
            self._fill_capacity()

    def close(self) -> None:
        """Cancel the remaining requests. The readers must have stopped."""
        self._queue.cancel_requests()
        for segment in self._segments:
            self._release_segment(segment)
        for file in self._files:
            file.blocks.clear()

    def _plan_segment(self, ranges: SegmentRanges) -> _SegmentBlocks:
        segment = _SegmentBlocks(self)
        for file, spans in ranges:
            for span, size_bytes in self._choose_block_sizes(spans):
                stream: list[_RangeBlock] = []
                for index, start in enumerate(span[::size_bytes]):
                    stream.append(
                        _RangeBlock(file, start, min(start + size_bytes, span.stop), segment, stream, index)
                    )
                file.blocks += stream
                segment.blocks += stream
        segment.pending_blocks += sorted(segment.blocks, key=attrgetter("progress"))
        return segment

    def _choose_block_sizes(self, spans: Sequence[range]) -> Iterator[tuple[range, int]]:
        """Yield the coalesced ranges of one file, each with the size of its blocks."""
        total_bytes = sum(map(len, spans))
        # Other segments keep the connections busy, and a reader gets a whole range without a copy.
        is_small = fits_one_request(total_bytes)
        for span in filter(
            None, _coalesce_ranges(spans, self._segment_capacity_bytes if is_small else MAX_BLOCK_SIZE_BYTES)
        ):
            # The range's share of the capacity holds its first and current blocks, and those in flight.
            size_bytes = self._first_capacity_bytes * len(span) // total_bytes // 4
            yield (
                span,
                len(span) if is_small else min(max(size_bytes, MIN_BLOCK_SIZE_BYTES), MAX_BLOCK_SIZE_BYTES),
            )

    def _fill_capacity(self) -> None:
        for index in range(self._first_pending_index, len(self._segments)):
            segment = self._segments[index]
            is_first = index == self._first_unfinished_index
            limit_bytes = self._first_capacity_bytes if is_first else self._segment_capacity_bytes
            while segment.pending_blocks and segment.used_bytes < limit_bytes:
                if self._free_bytes <= 0:
                    return
                self._request_block(segment.pending_blocks.popleft())
            if index == self._first_pending_index and not segment.pending_blocks:
                self._first_pending_index += 1

    def _request_block(self, block: _RangeBlock) -> RangeRequest:
        if block.request is None:
            block.request = RangeRequest(block.file.store, block.file.entry, block.start, block.end)
            self._queue.add_request(block.request)
            block.segment.used_bytes += block.cost_bytes
            self._free_bytes -= block.cost_bytes
        return block.request

    def _release_block(self, block: _RangeBlock) -> None:
        if block.request is not None:
            if not block.is_read:  # Otherwise another thread may be waiting for it.
                block.request.is_cancelled = True
            block.request = None
            block.segment.used_bytes -= block.cost_bytes
            self._free_bytes += block.cost_bytes

    def _release_segment(self, segment: _SegmentBlocks) -> None:
        segment.is_finished = True
        segment.pending_blocks.clear()
        for block in segment.blocks:
            self._release_block(block)


def fits_one_request(size_bytes: int) -> bool:
    return size_bytes <= _MAX_UNDIVIDED_BLOCK_COUNT * MAX_BLOCK_SIZE_BYTES


def _coalesce_ranges(spans: Sequence[range], max_size_bytes: int) -> Iterator[range]:
    current = range(0)
    for span in sorted(spans, key=_get_start):
        if (
            current
            and span.start - current.stop <= _MAX_GAP_BYTES
            and span.stop - current.start <= max_size_bytes
        ):
            current = range(current.start, max(current.stop, span.stop))
        else:
            yield current
            current = span
    yield current
