"""The gate's endpoints for chunks, inside the site, and the client's side of a download."""

import datetime
from collections.abc import Awaitable, Callable
from typing import Annotated

import msgspec

from egressgate.api.gate import RandomId, TotalsUpload
from egressgate.api.log import Empty, Message
from egressgate.api.payloads import ChunkIndex, Chunks
from egressgate.ledger.canonical import Count, Digest
from egressgate.ledger.payload_file import PayloadFile
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_TOTALS_BYTES, MAX_TOTALS_RANGE_CHUNK_COUNT
from egressgate.transport.chunk_transfer import download_payload
from egressgate.transport.rpc import Endpoint
from egressgate.transport.timing import MAX_PREPARATION_LEAD_SECONDS


class ReleaseChunksRequest(Message, frozen=True, kw_only=True):
    generation: Count
    index: Count
    start: ChunkIndex
    end: ChunkIndex


_TotalsChunkIndex = Annotated[int, msgspec.Meta(ge=0, le=MAX_TOTALS_BYTES // CHUNK_SIZE_BYTES)]


class TotalsChunks(Message, frozen=True, kw_only=True):
    reading_id: RandomId
    # Of the concatenated totals of one reading of the outcomes.
    size_bytes: Annotated[int, msgspec.Meta(ge=1, le=MAX_TOTALS_BYTES)]
    sha256: Digest | msgspec.UnsetType = msgspec.UNSET  # As in `TotalsUpload`.
    start: _TotalsChunkIndex
    data: Annotated[memoryview, msgspec.Meta(max_length=MAX_TOTALS_RANGE_CHUNK_COUNT * CHUNK_SIZE_BYTES)]
    # If set, `data` has only this many low bytes of each total. A replica of 0.6.0 refuses the field.
    value_size_bytes: Annotated[int, msgspec.Meta(ge=1, le=8)] | msgspec.UnsetType = msgspec.UNSET

    def __repr__(self) -> str:
        return f"TotalsChunks(start={self.start})"


class MissingTotals(Message, frozen=True, kw_only=True):
    indexes: list[_TotalsChunkIndex]  # Of the first chunks that the leader still needs.


class PreparationRequest(Message, frozen=True, kw_only=True):
    """The first three fields are those of the `ReleaseRequest` that follows after `lead_seconds`."""

    window: datetime.date
    plan_sha256: Digest
    upload: TotalsUpload
    lead_seconds: Annotated[float, msgspec.Meta(gt=0, le=MAX_PREPARATION_LEAD_SECONDS)]


class PreparationReply(Message, frozen=True, kw_only=True):
    needs_totals: bool  # False if the ledger would admit none of the queries.


class FileProgress(Message, frozen=True, kw_only=True):
    """Of the payload file that the leader has last sent chunks of, to a follower or the shard."""

    idle_seconds: Annotated[float, msgspec.Meta(ge=0)] | None  # Since then. None if it has sent none.
    sent_bytes: Count
    size_bytes: Count


# Role releaser. Leader only. The leader noises the totals that follow, and a majority stores their files.
# Only a release request commits them. A replica of 0.6.0 answers with NotFoundError.
PREPARE_RELEASE = Endpoint("/v1/prepare-release", PreparationRequest, PreparationReply)
# Role releaser. Leader only. It follows that, or a release request that has failed with NotFoundError.
UPLOAD_TOTALS = Endpoint(
    "/v1/totals-chunks", TotalsChunks, MissingTotals, (MAX_TOTALS_RANGE_CHUNK_COUNT + 1) * CHUNK_SIZE_BYTES
)
# Role releaser. Leader only. A replica of 0.6.0 answers with NotFoundError.
READ_FILE_PROGRESS = Endpoint("/v1/file-progress", Empty, FileProgress)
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
