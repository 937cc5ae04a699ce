"""Sends the totals of one reading: in the release request, or in chunks if they would not fit a small one."""

import asyncio
import contextlib
import hashlib
import random
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from msgspec.structs import replace

from egressgate.api.gate import RELEASE, ReleaseReply, ReleaseRequest, TotalsUpload
from egressgate.api.gate_files import UPLOAD_TOTALS, TotalsChunks
from egressgate.authorization.vouching import VouchedGroupClient
from egressgate.errors import FormatError, InputError, NotFoundError, UnavailableError
from egressgate.ledger.payload_file import count_chunks
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_RANGE_CHUNK_COUNT, MAX_TOTALS_RANGE_CHUNK_COUNT
from egressgate.transport.chunk_transfer import MAX_COPY_COUNT, upload_chunks
from egressgate.transport.transfer_window import MAX_WINDOW_FRACTION, TransferWindow

# An overdue release goes to every replica at once, so it must be small.
MAX_UNCHUNKED_BYTES = CHUNK_SIZE_BYTES


class _TotalsContent(NamedTuple):
    size_bytes: int
    sha256: str  # It only seeds the backoff.


class TotalsSender:
    def __init__(
        self,
        gate: VouchedGroupClient,
        totals: dict[str, bytes],
        random_source: random.Random,
        prepare_upload: Callable[[float], Awaitable[None]] | None = None,
    ) -> None:
        """`prepare_upload` gets a timeout in seconds, and raises if the totals must not be sent."""
        self.upload_seconds = 0.0  # Of the completed uploads, which do not count towards a timeout.
        self._gate = gate
        self._prepare_upload = prepare_upload
        self._totals = totals
        self._random = random_source
        self._is_chunked = sum(map(len, totals.values())) > MAX_UNCHUNKED_BYTES
        self._upload: TotalsUpload | None = None

    async def release_in_chunks(self, request: ReleaseRequest, deadline: float) -> ReleaseReply | None:
        """Upload the totals only if the leader needs them. Return None if `request` must carry them."""
        if not self._is_chunked:
            return None
        sizes_bytes = {query: len(data) for query, data in self._totals.items()}
        self._upload = self._upload or TotalsUpload(
            reading_id=self._random.randbytes(16), sizes_bytes=sizes_bytes
        )
        loop, request = (
            asyncio.get_running_loop(),
            replace(request, totals=dict.fromkeys(request.totals, b"")),
        )
        for _ in range(MAX_COPY_COUNT):
            try:
                with contextlib.suppress(NotFoundError):
                    return await self._gate.call(
                        RELEASE, replace(request, upload=self._upload), deadline - loop.time()
                    )
                if self._prepare_upload is not None:
                    await self._prepare_upload(deadline - loop.time())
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
        for data in self._totals.values():
            for offset in range(0, len(data), CHUNK_SIZE_BYTES):
                digest.update(memoryview(data)[offset : offset + CHUNK_SIZE_BYTES])
                await asyncio.sleep(0)  # The caller's other tasks keep running.
        return digest.hexdigest()

    async def _upload_totals(self, upload: TotalsUpload, timeout_seconds: float) -> None:
        content = _TotalsContent(sum(upload.sizes_bytes.values()), upload.reading_id.hex())

        async def send_range(chunks: range) -> list[int]:
            message = TotalsChunks(
                reading_id=upload.reading_id,
                size_bytes=content.size_bytes,
                sha256=upload.sha256,
                start=chunks.start,
                data=self._read_chunks(chunks),
            )
            return (await self._gate.call(UPLOAD_TOTALS, message, timeout_seconds)).indexes

        # A new leader discards the chunks in flight, so a failover costs them twice.
        window = TransferWindow(
            int(MAX_WINDOW_FRACTION / 2 * count_chunks(content.size_bytes)),
            MAX_RANGE_CHUNK_COUNT if upload.sha256 else MAX_TOTALS_RANGE_CHUNK_COUNT,
        )
        await upload_chunks(content, send_range, timeout_seconds, window=window)

    def _read_chunks(self, chunks: range) -> memoryview:
        """Return `chunks` of the concatenated totals. Those of a single query are not copied."""
        start, end, parts = chunks.start * CHUNK_SIZE_BYTES, chunks.stop * CHUNK_SIZE_BYTES, []
        for data in self._totals.values():
            if part := memoryview(data)[max(start, 0) : max(end, 0)]:
                parts.append(part)
            start, end = start - len(data), end - len(data)
        return parts[0] if len(parts) == 1 else memoryview(b"".join(parts))
