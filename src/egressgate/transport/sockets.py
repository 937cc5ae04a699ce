"""TCP settings shared by the HTTP server, the HTTP client and the replica links."""

import asyncio
import socket
import ssl
from asyncio.trsock import TransportSocket
from collections.abc import Callable

from egressgate.errors import InputError
from egressgate.transport.config import parse_address
from egressgate.transport.tls import HANDSHAKE_TIMEOUT_SECONDS

# A dropped SYN costs its client a second, so the backlog must hold every site connecting at once.
LISTEN_BACKLOG = 4096
KEEPALIVE_PROBE_COUNT = 3
HTTP_KEEPALIVE_INTERVAL_SECONDS = 60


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


def enable_keepalive(tcp_socket: socket.socket | TransportSocket, interval_seconds: int) -> None:
    """Make the kernel probe an idle connection, which also refreshes NAT and firewall state."""
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, interval_seconds)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, interval_seconds)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, KEEPALIVE_PROBE_COUNT)
