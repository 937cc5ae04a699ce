"""A TLS-inspecting CONNECT proxy that records every request that leaves a site, and injects faults.

Each gate replica gets its own listener, so a record names its sender. The proxy connects only
to the addresses in `upstreams`. It runs its own event loop in a daemon thread.
"""

import asyncio
import contextlib
import functools
import ssl
import time
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from tests.history.background_loop import BackgroundLoop
from tests.history.events import Exchange, PeerRole, encode_body
from tests.history.recorder import Recorder

UPSTREAM_TIMEOUT_SECONDS = 60
CONNECTION_ERRORS = (OSError, EOFError, asyncio.LimitOverrunError)

Streams = tuple[asyncio.StreamReader, asyncio.StreamWriter]


@dataclass(frozen=True)
class Upstream:
    """An allowed destination: a node of the cluster under test."""

    name: str
    role: PeerRole
    # Of a balancer: the nodes behind it, by the prefix of their paths.
    nodes: Mapping[str, "Upstream"] = field(default_factory=dict)


@dataclass(frozen=True)
class HttpMessage:
    """An HTTP/1.1 request or response with a Content-Length body."""

    head: bytes
    body: bytes
    # Of a deferred response: the chunks that follow its heartbeats.
    final_chunks: bytes = b""

    def split_start_line(self) -> list[str]:
        return self.head.split(b"\r\n", 1)[0].decode("latin-1").split(" ", 2)

    def parse_headers(self) -> list[tuple[str, str]]:
        fields = (line.partition(":") for line in self.head.decode("latin-1").split("\r\n")[1:-2])
        return [(name.lower(), value.strip()) for name, _, value in fields]


@dataclass
class ProxiedRequest:
    """What an interceptor sees. `response` is set once the upstream has replied."""

    site: str
    sender: str
    address: str
    upstream: Upstream
    message: HttpMessage
    response: HttpMessage | None = None
    invoked_at: float = field(default_factory=time.time)
    path: str = field(init=False)  # Without a balancer's prefix.

    def __post_init__(self) -> None:
        self.path = self.message.split_start_line()[1]
        for prefix, node in self.upstream.nodes.items():
            if self.path.startswith(f"{prefix}/"):
                self.path, self.upstream = self.path.removeprefix(prefix), node
                break


# Called before the request is forwarded, and again before the response is. An interceptor delays the
# message by awaiting, and drops it, with the connection, by returning False.
Interceptor = Callable[[ProxiedRequest], Awaitable[bool]]


class RecordingProxy:
    def __init__(
        self, recorder: Recorder, upstreams: Mapping[str, Upstream], upstream_ca_file: Path, server_file: Path
    ) -> None:
        """`upstreams` is the allow-list, by "host:port". `server_file` has the certificate that gates see."""
        self.interceptors: list[Interceptor] = []
        self._recorder = recorder
        self._upstreams = upstreams
        self._client_context = ssl.create_default_context(cafile=upstream_ca_file)
        self._server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self._server_context.load_cert_chain(server_file)
        self._loop = BackgroundLoop()

    def add_listener(self, site: str, sender: str, host: str, port: int, is_buffering: bool = False) -> None:
        """Accept the connections of the node named `sender`. With `is_buffering`, it gets no heartbeats."""
        handler = functools.partial(self._serve_connection, site, sender, is_buffering)
        server = self._loop.run_task(asyncio.start_server(handler, host, port))
        self._loop.start_task(server.serve_forever())

    def replay_request(self, request: ProxiedRequest, address: str) -> HttpMessage:
        """Send the bytes of `request` again, to the allowed `address`, and return the response."""

        async def send_request() -> HttpMessage:
            streams = await self._connect_upstream(address)
            with contextlib.closing(streams[1]):
                return await _exchange_messages(streams, request.message)

        return self._loop.run_task(send_request())

    def close(self) -> None:
        self._loop.close()

    async def _connect_upstream(self, address: str) -> Streams:
        if address not in self._upstreams:
            raise ValueError(f"address {address} is not on the allow-list")
        host, _, port = address.rpartition(":")
        async with asyncio.timeout(UPSTREAM_TIMEOUT_SECONDS):
            return await asyncio.open_connection(host, int(port), ssl=self._client_context)

    async def _serve_connection(
        self,
        site: str,
        sender: str,
        is_buffering: bool,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(asyncio.CancelledError, *CONNECTION_ERRORS):
            message = await _read_message(reader)
            method, address, _ = message.split_start_line()
            if method != "CONNECT" or address not in self._upstreams:
                unknown = Upstream(address, "unknown")
                self._record(ProxiedRequest(site, sender, address, unknown, message))
                writer.write(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")
                return
            upstream_streams = await self._connect_upstream(address)
            with contextlib.closing(upstream_streams[1]):
                writer.write(b"HTTP/1.1 200 Connection established\r\n\r\n")
                await writer.start_tls(self._server_context)
                while True:
                    message = await _read_message(reader)
                    request = ProxiedRequest(site, sender, address, self._upstreams[address], message)
                    heartbeat_writer = None if is_buffering else writer
                    response = await self._forward_request(request, upstream_streams, heartbeat_writer)
                    is_streamed = response.final_chunks and not is_buffering
                    writer.write(response.final_chunks if is_streamed else response.head + response.body)
                    await writer.drain()

    async def _forward_request(
        self, request: ProxiedRequest, streams: Streams, heartbeat_writer: asyncio.StreamWriter | None
    ) -> HttpMessage:
        """Record `request` whether or not it arrives: its bytes have left the site."""
        try:
            await self._apply_interceptors(request)
            request.response = await _exchange_messages(streams, request.message, heartbeat_writer)
        finally:
            self._record(request)
        await self._apply_interceptors(request)
        return request.response

    async def _apply_interceptors(self, request: ProxiedRequest) -> None:
        for interceptor in list(self.interceptors):
            if not await interceptor(request):
                raise ConnectionAbortedError(f"an interceptor dropped {request.path}")

    def _record(self, request: ProxiedRequest) -> None:
        response = request.response
        self._recorder.write_event(
            Exchange(
                site=request.site,
                sender=request.sender,
                peer=request.upstream.name,
                peer_role=request.upstream.role,
                invoked_at=request.invoked_at,
                completed_at=time.time(),
                method=request.message.split_start_line()[0],
                path=request.path,
                headers=request.message.parse_headers(),
                body=encode_body(request.message.body),
                status=int(response.split_start_line()[1]) if response else None,
                response_body=encode_body(response.body if response else b""),
                is_deferred=bool(response and response.final_chunks),
            )
        )


async def _read_message(
    reader: asyncio.StreamReader, heartbeat_writer: asyncio.StreamWriter | None = None
) -> HttpMessage:
    head = await reader.readuntil(b"\r\n\r\n")
    headers = dict(HttpMessage(head, b"").parse_headers())
    if head.startswith(b"HTTP/1.1 202 ") and headers["content-type"] == "application/vnd.egressgate.deferred":
        if heartbeat_writer:
            heartbeat_writer.write(head)
        return await _read_deferred_response(reader, heartbeat_writer)
    return HttpMessage(head, await reader.readexactly(int(headers.get("content-length", 0))))


async def _read_deferred_response(
    reader: asyncio.StreamReader, heartbeat_writer: asyncio.StreamWriter | None
) -> HttpMessage:
    """Return the actual response. Copy each heartbeat to `heartbeat_writer` as it arrives."""
    body, final_chunks, size_bytes = b"", b"", None
    while size_bytes != 0:
        size_bytes = int(size_line := await reader.readuntil(b"\r\n"), 16)
        data = await reader.readexactly(size_bytes + 2)
        if body := (body + data[:-2]).lstrip(bytes(range(128))):
            final_chunks += size_line + data
        elif heartbeat_writer and not heartbeat_writer.is_closing():
            heartbeat_writer.write(size_line + data)
    response = msgspec.msgpack.decode(body)
    lines = [f"HTTP/1.1 {response['status']} Deferred", *map(": ".join, response["headers"].items()), "", ""]
    return HttpMessage("\r\n".join(lines).encode(), response["body"], final_chunks)


async def _exchange_messages(
    streams: Streams, request: HttpMessage, heartbeat_writer: asyncio.StreamWriter | None = None
) -> HttpMessage:
    reader, writer = streams
    writer.write(request.head + request.body)
    async with asyncio.timeout(UPSTREAM_TIMEOUT_SECONDS):
        return await _read_message(reader, heartbeat_writer)
