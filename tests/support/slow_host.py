"""A simulated server that answers correctly, but late."""

import asyncio

from egressgate.transport.interfaces import Request, Response
from tests.simulation.runtime.host import Host


def delay_requests(host: Host, delay_seconds: float, path: str | None = None) -> None:
    """Delay the requests for `path`, or by default all."""
    handle_request = host.program.handle_request

    async def handle_delayed_request(request: Request) -> Response:
        if path in (None, request.path):
            await asyncio.sleep(delay_seconds)
        return await handle_request(request)

    host.program.handle_request = handle_delayed_request
