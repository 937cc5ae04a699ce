"""A closed connection is freed at once. The cyclic collector would leave its buffers for a long time."""

import asyncio
import gc
import weakref

from egressgate.transport.config import OutboundConfig
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.http_server import serve_http
from egressgate.transport.router import Router
from egressgate.transport.rpc import call_endpoint
from tests.unit.transport.support import ECHO, WAIT_TIMEOUT_SECONDS, Text, echo_text


def test_closed_connection_is_counted_and_freed_without_the_cyclic_collector() -> None:
    async def run() -> None:
        router = Router()
        router.add_endpoint(ECHO, echo_text, None)
        async with serve_http("127.0.0.1:0", router, None) as server:
            async with create_outbound_client(OutboundConfig()) as http:
                await call_endpoint(http, f"http://127.0.0.1:{server.port}", ECHO, Text("x"), 60)
                (connection,) = map(weakref.ref, server.connections)
            async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
                while server.connections:  # noqa: ASYNC110 - the server has no event for it
                    await asyncio.sleep(0.001)
            assert (server.collect_metrics()["http_connections_total"], connection()) == (1, None)

    gc.disable()
    try:
        asyncio.run(run())
    finally:
        gc.enable()
