"""The cache from which workers serve a fleet's pulls."""

import asyncio
import random

from egressgate.authorization.worker_reads import ChunkCache
from egressgate.ledger.payload_file import describe_payload
from egressgate.limits import CHUNK_SIZE_BYTES

MODEL = random.Random(0).randbytes(3 * CHUNK_SIZE_BYTES + 5)
FILE = describe_payload(MODEL)


def test_concurrent_and_later_readers_share_one_load_whatever_their_ranges() -> None:
    loaded_ranges = []

    async def read_ranges() -> list[bytes]:
        def read_range(chunks: range):
            async def load_chunks() -> bytes:
                loaded_ranges.append(chunks)
                await asyncio.sleep(0)
                return MODEL[FILE.locate_chunks(chunks)]

            return cache.read_chunks(FILE, chunks, load_chunks)

        cache = ChunkCache()
        return [
            *await asyncio.gather(read_range(range(4)), read_range(range(1, 3))),
            await read_range(range(3, 4)),
        ]

    expected = [MODEL[FILE.locate_chunks(chunks)] for chunks in (range(4), range(1, 3), range(3, 4))]
    assert asyncio.run(read_ranges()) == expected and loaded_ranges == [range(4)]


def test_damaged_or_cancelled_load_reaches_no_other_reader() -> None:
    async def load_intact() -> bytes:
        return MODEL

    async def load_damaged() -> bytes:
        await asyncio.sleep(0)
        return bytes(len(MODEL))

    async def read_after_failures() -> None:
        cache = ChunkCache()
        reads = (cache.read_chunks(FILE, range(4), load) for load in (load_damaged, load_intact))
        assert await asyncio.gather(*reads) == [b"", MODEL]

        cache = ChunkCache()
        hung, waiting = (
            asyncio.create_task(cache.read_chunks(FILE, range(4), load))
            for load in (asyncio.Future, load_intact)
        )
        await asyncio.sleep(0)
        hung.cancel()
        assert await waiting == MODEL

    asyncio.run(read_after_failures())
