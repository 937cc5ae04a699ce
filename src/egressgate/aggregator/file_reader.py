"""Copies the payload files of verified releases from a shard into the spool of a merge."""

from egressgate.api.vendor import READ_SITE_CHUNKS, SiteChunksRequest
from egressgate.errors import NotFoundError
from egressgate.ledger.payload_file import ChunkList, PayloadFile
from egressgate.lineage.releases import DecodedRelease
from egressgate.lineage.spool import Spool
from egressgate.transport.chunk_transfer import download_chunks, require_chunk_count
from egressgate.transport.group_client import ShardClient


async def download_release_file(
    group: ShardClient,
    origin: str,
    release: DecodedRelease,
    chunk_list: ChunkList,
    spool: Spool,
    timeout_seconds: float,
) -> int:
    """Return the payload's address, or raise `NotFoundError` if no replica has it."""
    file = PayloadFile(
        size_bytes=chunk_list.size_bytes,
        chunk_digests=chunk_list.chunk_digests,
        sha256=release.payload_sha256 or "",
    )
    address = spool.reserve_bytes(file.size_bytes)

    async def copy_range(chunks: range) -> None:
        request = SiteChunksRequest(
            origin=origin,
            generation=release.generation,
            index=release.index,
            start=chunks.start,
            end=chunks.stop,
        )
        if not (data := (await group.call(READ_SITE_CHUNKS, request, timeout_seconds)).data):
            raise NotFoundError(
                f"its mirror lacks the payload of entry {release.index} of generation {release.generation}"
            )
        file.verify_chunks(chunks.start, require_chunk_count(chunks, data))
        spool.write_bytes(address + file.locate_chunks(chunks).start, data)

    await download_chunks(file, copy_range, timeout_seconds, fails_fast=True)
    file.verify_digest(spool.compute_digest(address, file.size_bytes))
    return address
