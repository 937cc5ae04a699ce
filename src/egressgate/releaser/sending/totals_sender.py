"""Sends the totals of one reading: in the release request, or in chunks if they would not fit a small one."""

import asyncio
import random
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from egressgate.api.gate import RELEASE, ReleaseReply, ReleaseRequest, TotalsUpload
from egressgate.api.gate_files import UPLOAD_TOTALS, TotalsChunks
from egressgate.api.vouching import VouchedGroupClient
from egressgate.errors import FormatError, NotFoundError, UnavailableError
from egressgate.ledger.payload_file import PayloadFile, describe_payload
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_RANGE_CHUNK_COUNT
from egressgate.transport.chunk_transfer import MAX_COPY_COUNT, upload_chunks

MAX_UNCHUNKED_BYTES = MAX_RANGE_CHUNK_COUNT * CHUNK_SIZE_BYTES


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
        self._file: PayloadFile | None = None
        if sum(map(len, totals.values())) > MAX_UNCHUNKED_BYTES:
            self._data = b"".join(totals.values())
            self._file = describe_payload(self._data)
            self._upload = TotalsUpload(
                reading_id=random_source.randbytes(16),
                sha256=self._file.sha256,
                sizes_bytes={query: len(data) for query, data in totals.items()},
            )

    async def release_in_chunks(self, request: ReleaseRequest, deadline: float) -> ReleaseReply | None:
        """Upload the totals only if the leader needs them. Return None if `request` must carry them."""
        if self._file is None:
            return None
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
                await self._upload_totals(self._file, deadline - start_time)
                self.upload_seconds += loop.time() - start_time
                deadline += loop.time() - start_time
        except (FormatError, NotFoundError):  # A replica of 0.4.0 has neither the field nor the endpoint.
            self._file = None
            return None
        raise UnavailableError(f"the gate's leader lost the uploaded totals {MAX_COPY_COUNT} times")

    async def _upload_totals(self, file: PayloadFile, timeout_seconds: float) -> None:
        async def send_range(chunks: range) -> list[int]:
            data = self._data[file.locate_chunks(chunks)]
            message = TotalsChunks(
                reading_id=self._upload.reading_id, file=file, start=chunks.start, data=data
            )
            return (await self._gate.call(UPLOAD_TOTALS, message, timeout_seconds)).indexes

        await upload_chunks(file, send_range, timeout_seconds)
