"""Sends the totals of one reading: in the release request, or in chunks if they would not fit a small one."""

import asyncio
import hashlib
import random
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from egressgate.api.gate import RELEASE, ReleaseReply, ReleaseRequest, TotalsUpload
from egressgate.api.gate_files import UPLOAD_TOTALS, TotalsChunks
from egressgate.authorization.vouching import VouchedGroupClient
from egressgate.errors import FormatError, NotFoundError, UnavailableError
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.transport.chunk_transfer import MAX_COPY_COUNT, upload_chunks

# An overdue release goes to every replica at once, so it must be small.
MAX_UNCHUNKED_BYTES = CHUNK_SIZE_BYTES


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
        self._upload = self._upload or await self._describe_upload()
        loop = asyncio.get_running_loop()
        request = replace(request, totals=dict.fromkeys(request.totals, b""), upload=self._upload)
        try:
            for _ in range(MAX_COPY_COUNT):
                try:
                    return await self._gate.call(RELEASE, request, deadline - loop.time())
                except NotFoundError:
                    if self._prepare_upload is not None:
                        await self._prepare_upload(deadline - loop.time())
                    start_time = loop.time()
                await self._upload_totals(self._upload, deadline - start_time)
                self.upload_seconds += loop.time() - start_time
                deadline += loop.time() - start_time
        except (FormatError, NotFoundError):  # A replica of 0.4.0 has neither the field nor the endpoint.
            self._is_chunked = False
            return None
        raise UnavailableError(f"the gate's leader lost the uploaded totals {MAX_COPY_COUNT} times")

    async def _describe_upload(self) -> TotalsUpload:
        digest = hashlib.sha256()
        for data in self._totals.values():
            for offset in range(0, len(data), CHUNK_SIZE_BYTES):
                digest.update(memoryview(data)[offset : offset + CHUNK_SIZE_BYTES])
                await asyncio.sleep(0)  # The caller's other tasks keep running.
        return TotalsUpload(
            reading_id=self._random.randbytes(16),
            sha256=digest.hexdigest(),
            sizes_bytes={query: len(data) for query, data in self._totals.items()},
        )

    async def _upload_totals(self, upload: TotalsUpload, timeout_seconds: float) -> None:
        size_bytes = sum(upload.sizes_bytes.values())
        probe = TotalsChunks(
            reading_id=upload.reading_id, size_bytes=size_bytes, sha256=upload.sha256, start=0, data=b""
        )

        async def send_range(chunks: range) -> list[int]:
            message = replace(probe, start=chunks.start, data=self._read_chunks(chunks))
            return (await self._gate.call(UPLOAD_TOTALS, message, timeout_seconds)).indexes

        await upload_chunks(probe, send_range, timeout_seconds)

    def _read_chunks(self, chunks: range) -> bytes:
        """Return `chunks` of the concatenated totals."""
        start, end, parts = chunks.start * CHUNK_SIZE_BYTES, chunks.stop * CHUNK_SIZE_BYTES, []
        for data in self._totals.values():
            parts.append(memoryview(data)[max(start, 0) : max(end, 0)])
            start, end = start - len(data), end - len(data)
        return b"".join(parts)
