"""TCP settings shared by the HTTP server, the HTTP client and the replica links."""

import asyncio
import contextlib
import functools
import socket
import ssl
import struct
from asyncio.staggered import staggered_race
from asyncio.trsock import TransportSocket
from collections.abc import AsyncIterator, Callable
from typing import Any, NamedTuple

from egressgate.errors import InputError
from egressgate.transport.config import parse_address
from egressgate.transport.resolver import SocketAddress
from egressgate.transport.timing import (
    CONNECTION_ATTEMPT_DELAY_SECONDS,
    HANDSHAKE_TIMEOUT_SECONDS,
    MIN_OVERDUE_SECONDS,
)

# A dropped SYN costs its client a second, so the backlog must hold every site connecting at once.
LISTEN_BACKLOG = 4096
KEEPALIVE_PROBE_COUNT = 3
# Of Linux's `struct tcp_info`: unacked, last_data_sent, last_data_recv, last_ack_recv, bytes_acked and
# bytes_received.
_TRANSFER_INFO = struct.Struct("=24xI16xI4xII60xQQ")
# Of the same: retransmits, probes, rto and last_ack_recv.
_LOSS_INFO = struct.Struct("=2xBB4xI44xI")

# A transport can lose its socket before it tells its protocol. So the functions for an established connection
# accept None and a closed socket, and leave it to the transport to report the failure.
ConnectionSocket = socket.socket | TransportSocket | None


async def create_listener(
    address: str, create_protocol: Callable[[], asyncio.Protocol], context: ssl.SSLContext | None
) -> asyncio.Server:
    host, port = parse_address(address)
    try:
        endpoint: dict[str, Any] = {"host": host, "port": port}
        if host == "::":  # The event loop would set IPV6_V6ONLY, and so refuse IPv4 clients.
            endpoint = {
                "sock": socket.create_server((host, port), family=socket.AF_INET6, dualstack_ipv6=True)
            }
        return await asyncio.get_running_loop().create_server(
            create_protocol,
            **endpoint,
            backlog=LISTEN_BACKLOG,
            ssl=context,
            ssl_handshake_timeout=None if context is None else HANDSHAKE_TIMEOUT_SECONDS,
        )
    except (OSError, ValueError) as error:
        raise InputError(f"cannot listen on {address}: {getattr(error, 'strerror', error)}") from error


async def race_addresses(addresses: list[SocketAddress]) -> socket.socket:
    """Return the first socket that connects. An attempt starts when the previous one fails or is overdue."""
    sockets: list[socket.socket] = []

    async def connect_socket(family: socket.AddressFamily, address: tuple[Any, ...]) -> socket.socket:
        sockets.append(tcp_socket := socket.socket(family, socket.SOCK_STREAM))
        tcp_socket.setblocking(False)
        await asyncio.get_running_loop().sock_connect(tcp_socket, address)
        return tcp_socket

    winner = None
    try:
        if len(addresses) == 1:  # A race would cost two tasks and a timer.
            winner = await connect_socket(*addresses[0])
        else:
            attempts = [functools.partial(connect_socket, *each) for each in addresses]
            winner, _, errors = await staggered_race(attempts, CONNECTION_ATTEMPT_DELAY_SECONDS)
    finally:
        for tcp_socket in sockets:
            if tcp_socket is not winner:
                tcp_socket.close()
    if winner is None:
        raise next(error for error in errors if error is not None)
    winner.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return winner


def set_socket_option(tcp_socket: ConnectionSocket, level: int, option: int, value: int | bytes) -> None:
    if tcp_socket is not None:
        with contextlib.suppress(OSError, ValueError):
            tcp_socket.setsockopt(level, option, value)


def enable_keepalive(tcp_socket: ConnectionSocket, interval_seconds: int) -> None:
    """Make the kernel probe an idle connection, which also refreshes NAT and firewall state."""
    set_socket_option(tcp_socket, socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    set_socket_option(tcp_socket, socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, interval_seconds)
    set_socket_option(tcp_socket, socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, interval_seconds)
    set_socket_option(tcp_socket, socket.IPPROTO_TCP, socket.TCP_KEEPCNT, KEEPALIVE_PROBE_COUNT)


class TransferState(NamedTuple):
    """The kernel's view of a connection."""

    acknowledged_bytes: int
    received_bytes: int
    has_unacknowledged_data: bool
    idle_seconds: float  # Since either count last grew.


def _read_tcp_info(tcp_socket: ConnectionSocket, fields: struct.Struct) -> tuple[int, ...]:
    info = b""
    if tcp_socket is not None:
        with contextlib.suppress(OSError, ValueError):
            info = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, fields.size)
    return fields.unpack(info.ljust(fields.size, b"\0"))


def read_transfer_state(tcp_socket: ConnectionSocket) -> TransferState:
    segment_count, sent_ms, received_ms, acknowledged_ms, acknowledged_bytes, received_bytes = _read_tcp_info(
        tcp_socket, _TRANSFER_INFO
    )
    # Neither a retransmission nor the acknowledgement of a window probe is progress by itself.
    idle_seconds = min(max(sent_ms, acknowledged_ms), received_ms) / 1000
    return TransferState(acknowledged_bytes, received_bytes, segment_count > 0, idle_seconds)


@contextlib.asynccontextmanager
async def limit_packet_loss(tcp_socket: socket.socket, max_loss_count: int) -> AsyncIterator[None]:
    """Raise `TimeoutError` after more than `max_loss_count` consecutive packets get no acknowledgement.

    The kernel of an overloaded server still acknowledges segments and keepalive probes. A firewall that has
    forgotten the connection drops both.
    """
    timer: asyncio.TimerHandle

    def check_losses() -> None:
        nonlocal timer
        retransmission_count, probe_count, timeout_us, silence_ms = _read_tcp_info(tcp_socket, _LOSS_INFO)
        lost_probe_count = min(probe_count, int(silence_ms / 1e3 - timeout_us / 1e6))
        if max(retransmission_count, lost_probe_count) > max_loss_count:
            discard_unsent_data(tcp_socket)
            timeout.reschedule(0)
        else:
            timer = loop.call_later(MIN_OVERDUE_SECONDS / 2, check_losses)

    loop = asyncio.get_running_loop()
    enable_keepalive(tcp_socket, 1)  # The kernel's minimum: one probe for each second of silence.
    async with asyncio.timeout(None) as timeout:
        timer = loop.call_later(MIN_OVERDUE_SECONDS, check_losses)
        try:
            yield
        finally:
            timer.cancel()


def discard_unsent_data(tcp_socket: ConnectionSocket) -> None:
    """Make closing reset the connection. The kernel would otherwise go on sending its buffer."""
    set_socket_option(tcp_socket, socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
