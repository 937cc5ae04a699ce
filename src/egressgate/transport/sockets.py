"""TCP settings shared by the HTTP server, the HTTP client and the replica links."""

import asyncio
import functools
import itertools
import socket
import ssl
from asyncio.staggered import staggered_race
from asyncio.trsock import TransportSocket
from collections.abc import Callable
from typing import Any, TypeVar

from egressgate.errors import InputError
from egressgate.transport.config import parse_address
from egressgate.transport.tls import HANDSHAKE_TIMEOUT_SECONDS

# A dropped SYN costs its client a second, so the backlog must hold every site connecting at once.
LISTEN_BACKLOG = 4096
KEEPALIVE_PROBE_COUNT = 3
HTTP_KEEPALIVE_INTERVAL_SECONDS = 60
CONNECTION_ATTEMPT_DELAY_SECONDS = 0.25  # The default of RFC 8305, section 5.

StreamProtocol = TypeVar("StreamProtocol", bound=asyncio.Protocol)
SocketAddress = tuple[socket.AddressFamily, tuple[Any, ...]]


async def create_listener(
    address: str, create_protocol: Callable[[], asyncio.Protocol], context: ssl.SSLContext | None
) -> asyncio.Server:
    host, port = parse_address(address)
    try:
        return await asyncio.get_running_loop().create_server(
            create_protocol,
            host,
            port,
            backlog=LISTEN_BACKLOG,
            ssl=context,
            ssl_handshake_timeout=None if context is None else HANDSHAKE_TIMEOUT_SECONDS,
        )
    except OSError as error:
        raise InputError(f"cannot listen on {address}: {error.strerror}") from error


async def create_connection(
    create_protocol: Callable[[], StreamProtocol], host: str, port: int, context: ssl.SSLContext | None
) -> tuple[asyncio.Transport, StreamProtocol]:
    """Like `loop.create_connection` with `happy_eyeballs_delay`, which uvloop does not implement."""
    loop, addresses = asyncio.get_running_loop(), await resolve_host(host, port)
    options: dict[str, Any] = {"ssl": context, "server_hostname": host} if context else {}
    if len(addresses) == 1 and addresses[0][0] == socket.AF_INET:
        return await loop.create_connection(create_protocol, *addresses[0][1], **options)
    return await loop.create_connection(create_protocol, sock=await _race_addresses(addresses), **options)


async def resolve_host(host: str, port: int) -> list[SocketAddress]:
    """Return the addresses in the resolver's order, with their families interleaved (RFC 8305, section 4)."""
    results = await asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM)
    by_family: dict[int, list[SocketAddress]] = {}
    for family, _, _, _, address in results:
        by_family.setdefault(family, []).append((family, address))
    return [each for row in itertools.zip_longest(*by_family.values()) for each in row if each is not None]


async def _race_addresses(addresses: list[SocketAddress]) -> socket.socket:
    """Return the first socket that connects. An attempt starts when the previous one fails or is overdue."""
    sockets: list[socket.socket] = []

    async def connect_socket(family: socket.AddressFamily, address: tuple[Any, ...]) -> socket.socket:
        sockets.append(tcp_socket := socket.socket(family, socket.SOCK_STREAM))
        tcp_socket.setblocking(False)
        await asyncio.get_running_loop().sock_connect(tcp_socket, address)
        return tcp_socket

    winner = None
    try:
        winner, _, errors = await staggered_race(
            [functools.partial(connect_socket, *each) for each in addresses], CONNECTION_ATTEMPT_DELAY_SECONDS
        )
    finally:
        for tcp_socket in sockets:
            if tcp_socket is not winner:
                tcp_socket.close()
    if winner is None:
        raise next(error for error in errors if error is not None)
    winner.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return winner


def enable_keepalive(tcp_socket: socket.socket | TransportSocket, interval_seconds: int) -> None:
    """Make the kernel probe an idle connection, which also refreshes NAT and firewall state."""
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, interval_seconds)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, interval_seconds)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, KEEPALIVE_PROBE_COUNT)
