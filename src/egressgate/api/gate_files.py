"""The gate's endpoints for chunks, inside the site, and the client's side of a download."""

from collections.abc import Awaitable, Callable

from egressgate.api.gate import RandomId
from egressgate.api.log import Message
from egressgate.api.payloads import ChunkData, ChunkIndex, Chunks, MissingChunks
from egressgate.ledger.canonical import Count, Digest
from egressgate.ledger.payload_file import FileSize, PayloadFile
from egressgate.limits import MAX_CHUNK_REQUEST_BYTES
from egressgate.transport.chunk_transfer import download_payload
from egressgate.transport.rpc import Endpoint


class ReleaseChunksRequest(Message, frozen=True, kw_only=True):
    generation: Count
    index: Count
    start: ChunkIndex
    end: ChunkIndex


class TotalsChunks(Message, frozen=True, kw_only=True):
    reading_id: RandomId
    # Of the concatenated totals of one reading of the outcomes. Their chunks need no digests of their own.
    size_bytes: FileSize
    sha256: Digest
    start: ChunkIndex
    data: ChunkData

    def __repr__(self) -> str:
        return f"TotalsChunks(start={self.start})"


# Role releaser. Leader only.
UPLOAD_TOTALS = Endpoint("/v1/totals-chunks", TotalsChunks, MissingChunks, MAX_CHUNK_REQUEST_BYTES)
# Roles releaser, auditor and owner. Any verified replica, for a witnessed index. NotFoundError if it is lost.
READ_RELEASE_CHUNKS = Endpoint("/v1/release-chunks", ReleaseChunksRequest, Chunks)

CallGate = Callable[[Endpoint[ReleaseChunksRequest, Chunks], ReleaseChunksRequest, float], Awaitable[Chunks]]


async def download_release(
    call_gate: CallGate, generation: int, index: int, file: PayloadFile, timeout_seconds: float
) -> bytes:
    """Return the verified `file` of a release. `timeout_seconds` is the longest time without progress."""

    async def fetch_range(chunks: range) -> bytes:
        request = ReleaseChunksRequest(
            generation=generation, index=index, start=chunks.start, end=chunks.stop
        )
        return (await call_gate(READ_RELEASE_CHUNKS, request, timeout_seconds)).data

    return await download_payload(file, fetch_range, timeout_seconds)
