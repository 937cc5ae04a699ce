"""aiohttp's low-level server in place of `transport.http_server`. journal/transport.md has the results.

It times each server in a new process, under mutual TLS with 64 connections. It needs `pip install aiohttp`.
The adapter lacks the product's bounds on connections and buffered bodies, so it flatters aiohttp.
"""

import asyncio
import contextlib
import multiprocessing
import ssl
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path

import uvloop

from egressgate.transport import http_server
from egressgate.transport.config import TlsConfig, parse_address
from egressgate.transport.http_client import create_internal_client
from egressgate.transport.interfaces import Request
from egressgate.transport.router import Router
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.tls import create_server_context, get_peer_identity
from tests.unit.transport.support import ECHO, Organisation, Text, allocate_addresses, echo_text

CONNECTION_COUNT, REQUEST_COUNT = 64, 200


@contextlib.asynccontextmanager
async def serve_with_aiohttp(address: str, handler: Router, context: ssl.SSLContext) -> AsyncIterator[None]:
    from aiohttp import web

    async def handle_request(incoming: web.BaseRequest) -> web.Response:
        headers = {name.lower(): value for name, value in incoming.headers.items()}
        head = Request(incoming.method, incoming.path, b"", headers, get_peer_identity(incoming.transport))
        handler.get_max_request_bytes(head)
        response = await handler.handle_request(
            Request(head.method, head.path, await incoming.read(), headers, head.peer)
        )
        return web.Response(status=response.status, body=response.body, headers=response.headers)

    server = web.Server(handle_request, access_log=None)
    async with await asyncio.get_running_loop().create_server(server, *parse_address(address), ssl=context):
        yield


def run_server(name: str, address: str, tls: TlsConfig, pipe) -> None:
    async def serve() -> None:
        router = Router()
        router.add_endpoint(ECHO, echo_text, None)
        serve_http = serve_with_aiohttp if name == "aiohttp" else http_server.serve_http
        async with serve_http(address, router, create_server_context(tls, require_client_certificate=True)):
            while await asyncio.to_thread(pipe.recv):
                pipe.send(time.process_time())

    uvloop.run(serve())


async def measure_server(name: str, organisation: Organisation, tls: TlsConfig) -> None:
    (address,), (pipe, child_pipe) = allocate_addresses(1), multiprocessing.Pipe()
    process = multiprocessing.get_context("spawn").Process(
        target=run_server, args=(name, address, tls, child_pipe)
    )
    process.start()

    def read_cpu_seconds() -> float:
        pipe.send(True)
        return pipe.recv()

    async def send_requests(request_count: int) -> None:
        for _ in range(request_count):
            await call_endpoint(http, f"https://{address}", ECHO, Text("x" * 900), 30)

    start_seconds = read_cpu_seconds()
    async with create_internal_client(organisation.issue_client(), ["gate"]) as http:
        await asyncio.gather(*(send_requests(1) for _ in range(CONNECTION_COUNT)))
        before_seconds = read_cpu_seconds()
        await asyncio.gather(*(send_requests(REQUEST_COUNT) for _ in range(CONNECTION_COUNT)))
        request_us = 1e6 * (read_cpu_seconds() - before_seconds) / CONNECTION_COUNT / REQUEST_COUNT
    process.kill()
    print(f"{name:10} start {start_seconds:.2f} s, {request_us:.0f} us a request")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        organisation = Organisation(Path(directory))
        tls = organisation.issue_server()
        for name in ("httptools", "aiohttp") * 3:
            uvloop.run(measure_server(name, organisation, tls))
