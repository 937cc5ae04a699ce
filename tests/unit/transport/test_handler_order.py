"""The order in which an overloaded server starts its handlers, counted in starts and not in time."""

import asyncio

from egressgate.transport.http_server import DEFAULT_LIMITS, MAX_ACCEPTS_PER_LARGE_BODY, HttpServer
from egressgate.transport.router import Router

BACKLOG_BYTES, NIGHT_BYTES = 125_000, 20_000


async def list_starts(server: HttpServer, sizes_bytes: list[int]) -> list[tuple[int, int]]:
    """Return the body size and the accept count at each handler's start."""
    starts = []

    async def start_handler(size_bytes: int) -> None:
        await server.wait_for_handler_start(size_bytes)
        starts.append((size_bytes, server.accept_count))

    await asyncio.gather(*map(start_handler, sizes_bytes))
    return starts


def test_neither_small_nor_large_bodies_wait_for_the_queue_of_the_others() -> None:
    async def find_start_index(queued_bytes: int, late_bytes: int) -> int:
        starts = await list_starts(HttpServer(Router(), DEFAULT_LIMITS), [*[queued_bytes] * 500, late_bytes])
        return starts.index((late_bytes, 0))

    assert asyncio.run(find_start_index(BACKLOG_BYTES, NIGHT_BYTES)) < 20
    assert asyncio.run(find_start_index(NIGHT_BYTES, BACKLOG_BYTES)) < 20
    assert asyncio.run(find_start_index(8 * BACKLOG_BYTES, BACKLOG_BYTES)) < 20


def test_large_bodies_yield_to_a_bounded_number_of_new_connections() -> None:
    async def run() -> None:
        server = HttpServer(Router(), DEFAULT_LIMITS)
        task = asyncio.create_task(list_starts(server, [BACKLOG_BYTES] * 10))
        while not task.done():
            server.accept_count += 1
            await asyncio.sleep(0)
        assert 10 * MAX_ACCEPTS_PER_LARGE_BODY <= task.result()[-1][1] < 20 * MAX_ACCEPTS_PER_LARGE_BODY

    asyncio.run(run())
