"""A worker's steps on one range of chunks: hashing, writing and reading it."""

import asyncio

from egressgate.errors import VerificationError
from egressgate.ledger.payload_file import PayloadFile, compute_chunk_digests
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.shard import worker_calls as calls
from egressgate.shard.payload_stores import RangeStore, ReadGrant, WriteGrant
from egressgate.storage.interfaces import ObjectStoreError, SilentStoreError

# A worker also relays small requests, which wait while it hashes this many chunks, for about 1 ms.
HASH_STEP_CHUNK_COUNT = 12


async def hash_in_steps(data: memoryview) -> bytes:
    """Like `compute_chunk_digests`, but other tasks run meanwhile."""
    digests, step_bytes = [], HASH_STEP_CHUNK_COUNT * CHUNK_SIZE_BYTES
    for offset in range(0, len(data), step_bytes):
        if offset:
            await asyncio.sleep(0)
        digests.append(compute_chunk_digests(data[offset : offset + step_bytes]))
    return b"".join(digests)


async def verify_in_steps(file: PayloadFile, start: int, data: memoryview) -> range:
    """Like `PayloadFile.verify_chunks`, but other tasks run meanwhile."""
    return file.verify_chunk_digests(start, len(data), await hash_in_steps(data))


async def write_range(
    store: RangeStore, grant: WriteGrant, start: int, data: memoryview
) -> calls.WrittenRange:
    chunks, failure, part = grant.file.find_chunks(start, len(data)), None, None
    try:
        part = await store.write_range(grant, start, data)
    except OSError as error:
        failure = (error.errno or 0, error.strerror or type(error).__name__)
    except ObjectStoreError as error:
        failure = (0, str(error))
    return calls.WrittenRange(grant, chunks.start, chunks.stop, failure, part)


async def read_verified_range(
    store: RangeStore,
    grant: ReadGrant,
    chunks: range,
    *,
    raises_silence: bool = False,
    skips_digests: bool = False,
) -> bytes:
    """Return nothing unless a complete file has them intact. Only the state process can tell why not.

    With `raises_silence`, a silent object store is an error. With `skips_digests`, the reader checks them.
    """
    try:
        data = await store.read_range(grant, chunks)
        if skips_digests:
            offsets = grant.file.locate_chunks(chunks)
            return data if len(data) == offsets.stop - offsets.start else b""
        if await verify_in_steps(grant.file, chunks.start, memoryview(data)) == chunks:
            return data
    except (OSError, ObjectStoreError, VerificationError) as error:
        if raises_silence and isinstance(error, SilentStoreError):
            raise
    return b""
