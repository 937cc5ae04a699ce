"""A worker's half of the payload store in an object store. Each written range becomes one object."""

import asyncio
import contextlib
import random

from egressgate.ledger.payload_file import PayloadFile
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.shard.disk_store import compute_directory_name
from egressgate.shard.object_hedging import RequestHedger
from egressgate.shard.object_keys import ObjectPart, draw_part, select_parts
from egressgate.shard.payload_stores import RangeStore, ReadGrant, WriteGrant
from egressgate.shard.timing import STORE_RETRY_SECONDS
from egressgate.storage.interfaces import ObjectClient, ObjectStoreError
from egressgate.transport.concurrency import gather_results
from egressgate.transport.timing import draw_backoff_seconds

MAX_PUT_COUNT = 5  # Of one range, apart from hedges. The gate then repeats the range.
# Of one worker, apart from hedges. Under more, a store slows down, and the hedges of all writes then multiply
# its load (journal/llm-night.md). The other ranges wait in the worker.
MAX_CONCURRENT_PUT_COUNT = 12


class ObjectRangeStore:
    """Implements `RangeStore`. A grant without `objects` goes to `disk_store`."""

    def __init__(self, client: ObjectClient, disk_store: RangeStore, random_source: random.Random) -> None:
        self._client = client
        self._disk_store = disk_store
        self._random = random_source
        self._hedger = RequestHedger()
        self._put_slots = asyncio.Semaphore(MAX_CONCURRENT_PUT_COUNT)
        self._found_marker_keys: set[str] = set()

    async def write_range(self, grant: WriteGrant, start: int, data: memoryview) -> ObjectPart | None:
        if (target := grant.objects) is None:
            return await self._disk_store.write_range(grant, start, data)
        if target.marker_key not in self._found_marker_keys:
            await require_marker(self._client, target.marker_key)
            self._found_marker_keys.add(target.marker_key)
        end = grant.file.find_chunks(start, len(data)).stop

        async def put_part() -> ObjectPart:
            part = draw_part(range(start, end), target.leaf_label, self._random)
            await self._client.put_object(_build_key(grant, part), data)
            return part

        # The key selects the store's machines, so each attempt has its own. The losers are cancelled, but not
        # deleted: a replica's search may have counted one, for which the winner is then refused.
        loop, failure_count = asyncio.get_running_loop(), 0
        retry_end_time = loop.time() + STORE_RETRY_SECONDS
        while True:
            try:
                async with self._put_slots:
                    return await self._hedger.run_request(put_part, len(data))
            except ObjectStoreError:
                if (failure_count := failure_count + 1) == MAX_PUT_COUNT or loop.time() >= retry_end_time:
                    raise
            await asyncio.sleep(draw_backoff_seconds(failure_count, self._random))

    async def delete_part(self, grant: WriteGrant, part: ObjectPart) -> None:
        with contextlib.suppress(ObjectStoreError):  # The erasure of its windows lists it.
            await self._client.delete_object(_build_key(grant, part))

    async def read_range(self, grant: ReadGrant, chunks: range) -> bytes:
        if grant.objects is None:
            return await self._disk_store.read_range(grant, chunks)
        return await read_parts(
            self._client, compute_directory_name(grant.key), grant.objects, grant.file, chunks
        )


def _build_key(grant: WriteGrant, part: ObjectPart) -> str:
    return part.build_key(compute_directory_name(grant.key), grant.file.name)


async def read_parts(
    client: ObjectClient, directory: str, parts: list[ObjectPart], file: PayloadFile, chunks: range
) -> bytes:
    """Return the unverified `chunks`, with one request for each part, and fewer bytes if one is absent."""
    file_name = file.name

    async def read_part(part: ObjectPart, part_chunks: range) -> bytes | memoryview:
        offsets, base = file.locate_chunks(part_chunks), part.start * CHUNK_SIZE_BYTES
        key = part.build_key(directory, file_name)
        return await client.read_object(key, slice(offsets.start - base, offsets.stop - base)) or b""

    selection = select_parts(parts, chunks) or ()
    return b"".join(await gather_results(read_part(*item) for item in selection))


async def require_marker(client: ObjectClient, marker_key: str) -> None:
    """A wrong bucket or prefix would take writes that nobody finds, and report every object as absent."""
    if await client.read_object(marker_key) is None:
        raise ObjectStoreError(
            f"{client.description} lacks the object {marker_key}, so payload_uri does not name the store "
            "that holds this shard's files"
        )
