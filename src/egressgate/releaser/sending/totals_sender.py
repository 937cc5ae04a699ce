"""Sends the totals of one reading: in the release request, or in chunks if they would not fit a small one."""

import asyncio
import contextlib
import datetime
import hashlib
import random
from collections.abc import Awaitable, Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from egressgate.api.gate import RELEASE, ReleaseReply, ReleaseRequest, TotalsUpload
from egressgate.api.gate_files import PREPARE_RELEASE, UPLOAD_TOTALS, PreparationRequest, TotalsChunks
from egressgate.authorization.vouching import VouchedGroupClient
from egressgate.errors import FormatError, InputError, NotFoundError, UnavailableError
from egressgate.ledger.payload_file import count_chunks
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_RANGE_CHUNK_COUNT, MAX_TOTALS_RANGE_CHUNK_COUNT
from egressgate.privacy._payload import pack_values
from egressgate.privacy.buffers import allocate_buffer
from egressgate.privacy.plan import VALUE_SIZE_BYTES
from egressgate.releaser.packed_totals import PackedTotals, PackedValues, QueryTotals, unpack_segments
from egressgate.transport.chunk_transfer import MAX_COPY_COUNT, upload_chunks
from egressgate.transport.transfer_window import TotalsWindow

# An overdue release goes to every replica at once, so it must be small.
MAX_UNCHUNKED_BYTES = CHUNK_SIZE_BYTES
# The vendor can time an upload. Only a total of over 512 clip norms needs more bytes than this, and its
# released value shows that anyway. Fewer would reveal magnitudes below the noise.
MIN_PACKED_VALUE_BYTES = 5
_MAX_RANGE_BYTES = MAX_TOTALS_RANGE_CHUNK_COUNT * CHUNK_SIZE_BYTES


class _TotalsContent(NamedTuple):
    size_bytes: int
    sha256: str  # It only seeds the backoff.


def needs_chunks(totals: Mapping[str, QueryTotals]) -> bool:
    return sum(map(len, totals.values())) > MAX_UNCHUNKED_BYTES


def _is_streamed(totals: QueryTotals) -> bool:
    return isinstance(totals, PackedTotals) and totals.is_streamed


class TotalsSender:
    def __init__(
        self,
        gate: VouchedGroupClient,
        totals: Mapping[str, QueryTotals],
        random_source: random.Random,
        confirm_roster: Callable[[float], Awaitable[None]] = lambda _: asyncio.sleep(0),
    ) -> None:
        """`confirm_roster` gets a timeout in seconds, and raises if the totals must not be sent."""
        self.upload_seconds = 0.0  # Of the completed uploads, which do not count towards a timeout.
        self._gate = gate
        self._confirm_roster = confirm_roster
        self._has_early_upload = False  # Until the proof that precedes its release request.
        self._totals = totals
        self._upload: TotalsUpload | None = None
        if needs_chunks(totals):
            sizes_bytes = {query: len(data) for query, data in totals.items()}
            self._upload = TotalsUpload(reading_id=random_source.randbytes(16), sizes_bytes=sizes_bytes)

    def has_totals(self, totals: Mapping[str, QueryTotals]) -> bool:
        """Return whether `totals` are this reading's own objects."""
        return totals.keys() == self._totals.keys() and all(
            data is self._totals[query] for query, data in totals.items()
        )

    async def prepare_release(self, window: datetime.date, plan_sha256: str, lead_seconds: float) -> None:
        """Upload the totals once, for a `release_in_chunks` that follows after `lead_seconds`."""
        if self._upload is None:
            return
        request = PreparationRequest(
            window=window, plan_sha256=plan_sha256, upload=self._upload, lead_seconds=lead_seconds
        )
        if (await self._gate.call(PREPARE_RELEASE, request, lead_seconds)).needs_totals:
            await self._confirm_roster(lead_seconds)
            self._has_early_upload = True
            await self._upload_totals(self._upload, lead_seconds)

    async def release_in_chunks(self, request: ReleaseRequest, deadline: float) -> ReleaseReply | None:
        """Upload the totals only if the leader needs them. Return None if `request` must carry them."""
        if self._upload is None:
            return None
        loop, request = (
            asyncio.get_running_loop(),
            replace(request, totals=dict.fromkeys(request.totals, b"")),
        )
        if self._has_early_upload:  # The proof also checks the leader's clock, which misses a suspension.
            await self._confirm_roster(deadline - loop.time())
            self._has_early_upload = False
        for _ in range(MAX_COPY_COUNT):
            try:
                with contextlib.suppress(NotFoundError):
                    return await self._gate.call(
                        RELEASE, replace(request, upload=self._upload), deadline - loop.time()
                    )
                await self._confirm_roster(deadline - loop.time())
                start_time = loop.time()
                await self._upload_totals(self._upload, deadline - start_time)
            except (FormatError, InputError) as error:
                # A replica of 0.6.0 needs the digest of the totals, and refuses a large range.
                if self._upload.sha256 or type(error) not in (FormatError, InputError):
                    raise
                self._upload = replace(self._upload, sha256=await self._compute_digest())
                continue
            self.upload_seconds += loop.time() - start_time
            deadline += loop.time() - start_time
        raise UnavailableError(f"the gate's leader lost the uploaded totals {MAX_COPY_COUNT} times")

    async def _compute_digest(self) -> str:
        digest = hashlib.sha256()
        buffer = allocate_buffer(CHUNK_SIZE_BYTES)
        for index in range(count_chunks(sum(map(len, self._totals.values())))):
            digest.update(unpack_segments(self._read_segments(range(index, index + 1)), buffer))
            await asyncio.sleep(0)  # The caller's other tasks keep running.
        return digest.hexdigest()

    async def _upload_totals(self, upload: TotalsUpload, timeout_seconds: float) -> None:
        content = _TotalsContent(sum(upload.sizes_bytes.values()), upload.reading_id.hex())
        idle_buffers: list[memoryview] = []  # New pages would cost more than the packing.
        unpacking_buffer, loop = allocate_buffer(_MAX_RANGE_BYTES), asyncio.get_running_loop()
        # With one thread, not even a cancelled request shares `unpacking_buffer` with the next.
        reader = ThreadPoolExecutor(1, "totals")
        reads_files = any(map(_is_streamed, self._totals.values()))

        def build_message(chunks: range, buffer: memoryview) -> TotalsChunks:
            segments = list(self._read_segments(chunks))
            size_bytes = sum(segment.unpacked_size_bytes for segment in segments)
            if upload.sha256 or not size_bytes or size_bytes % VALUE_SIZE_BYTES:
                data, value_size_bytes = unpack_segments(segments, buffer), None
            else:
                data, value_size_bytes = _pack_segments(segments, unpacking_buffer, buffer)
            return TotalsChunks(
                reading_id=upload.reading_id,
                size_bytes=content.size_bytes,
                sha256=upload.sha256,
                start=chunks.start,
                data=data,
                value_size_bytes=value_size_bytes or UNSET,
            )

        async def send_range(chunks: range) -> list[int]:
            buffer = idle_buffers.pop() if idle_buffers else allocate_buffer(_MAX_RANGE_BYTES)
            if reads_files:
                message = await loop.run_in_executor(reader, build_message, chunks, buffer)
            else:
                message = build_message(chunks, buffer)
            reply = await self._gate.call(UPLOAD_TOTALS, message, timeout_seconds)
            idle_buffers.append(buffer)
            return reply.indexes

        window = TotalsWindow(
            count_chunks(content.size_bytes),
            MAX_RANGE_CHUNK_COUNT if upload.sha256 else MAX_TOTALS_RANGE_CHUNK_COUNT,
        )
        try:
            await upload_chunks(content, send_range, timeout_seconds, window=window)
        finally:
            reader.shutdown(wait=False, cancel_futures=True)

    def _read_segments(self, chunks: range) -> Iterator[PackedValues]:
        """Yield the values of each query's totals that `chunks` of their concatenation overlap."""
        start, end = chunks.start * CHUNK_SIZE_BYTES, chunks.stop * CHUNK_SIZE_BYTES
        for totals in self._totals.values():
            offsets = range(len(totals))[max(start, 0) : max(end, 0)]
            if isinstance(totals, PackedTotals):
                yield from totals.read_range(offsets.start, offsets.stop)
            elif offsets:
                yield PackedValues(memoryview(totals)[offsets.start : offsets.stop], VALUE_SIZE_BYTES)
            start, end = start - len(totals), end - len(totals)


def _pack_segments(
    segments: list[PackedValues], unpacking_buffer: memoryview, output: memoryview
) -> PackedValues:
    """Return the concatenated values in `output`, each in at least `MIN_PACKED_VALUE_BYTES`."""
    is_unpacked = len(segments) == 1 and segments[0].value_size_bytes == VALUE_SIZE_BYTES
    values = segments[0].data if is_unpacked else unpack_segments(segments, unpacking_buffer)
    value_size_bytes = pack_values(values, output, MIN_PACKED_VALUE_BYTES)
    return PackedValues(output[: len(values) // VALUE_SIZE_BYTES * value_size_bytes], value_size_bytes)
