"""TCP settings shared by the HTTP server, the HTTP client and the replica links."""

import asyncio
import contextlib
import errno
import functools
import math
import os
import socket
import ssl
import struct
from asyncio.staggered import staggered_race
from asyncio.trsock import TransportSocket
from collections.abc import Callable
from typing import Any, NamedTuple

from egressgate.errors import InputError
from egressgate.transport.config import parse_address
from egressgate.transport.resolver import SocketAddress
from egressgate.transport.timing import CONNECTION_ATTEMPT_DELAY_SECONDS, STALE_RATE_SECONDS
from egressgate.transport.tls_transport import TlsTransport

# A dropped SYN costs its client a second, so the backlog must hold every site connecting at once.
LISTEN_BACKLOG = 4096
KEEPALIVE_PROBE_COUNT = 3
# Below this round trip a loss costs little, and the timers of pacing would only cost CPU time.
MIN_PACED_ROUND_TRIP_SECONDS = 0.005
SO_MAX_PACING_RATE = 47  # Linux's option, which Python does not name.
UNLIMITED_BYTES_PER_SECOND = 2**31 - 1  # Any finite maximum rate makes the kernel pace.
_ALGORITHM_NAME_BYTES = 16  # Linux's TCP_CA_NAME_MAX.
# Of Linux's `struct tcp_info`: snd_mss, unacked, last_data_sent, last_data_recv, last_ack_recv, rtt,
# bytes_acked, bytes_received, segs_in, min_rtt, delivery_rate, busy_time, delivered, bytes_sent and
# bytes_retrans.
_TRANSFER_INFO = struct.Struct("=16xI4xI16xI4xII8xI48xQQ4xI4xI8xQQ16xI4xQQ")

# A transport can lose its socket before it tells its protocol. So the functions for an established connection
# accept None and a closed socket, and leave it to the transport to report the failure.
ConnectionSocket = socket.socket | TransportSocket | None

_connecting_tasks: set[asyncio.Task[None]] = set()  # The event loop keeps only weak references.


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
            create_protocol if context is None else lambda: TlsTransport(create_protocol(), context),
            **endpoint,
            backlog=LISTEN_BACKLOG,
        )
    except (OSError, ValueError) as error:
        raise InputError(f"cannot listen on {address}: {getattr(error, 'strerror', error)}") from error


def serve_socket(
    tcp_socket: socket.socket, create_protocol: Callable[[], asyncio.Protocol], context: ssl.SSLContext
) -> None:
    """Serve an accepted connection, as a listener from `create_listener` would."""

    async def connect_protocol() -> None:
        try:
            await loop.connect_accepted_socket(lambda: TlsTransport(create_protocol(), context), tcp_socket)
        except OSError:
            tcp_socket.close()

    loop = asyncio.get_running_loop()
    _connecting_tasks.add(task := loop.create_task(connect_protocol()))
    task.add_done_callback(_connecting_tasks.discard)


async def race_addresses(
    addresses: list[SocketAddress], sockets: list[socket.socket] | None = None
) -> socket.socket:
    """Return the first socket that connects. An attempt starts when the previous one fails or is overdue.

    Each attempt's socket is appended to `sockets`.
    """
    sockets = [] if sockets is None else sockets
    connected_sockets: list[socket.socket] = []

    async def connect_socket(family: socket.AddressFamily, address: tuple[Any, ...]) -> socket.socket:
        sockets.append(tcp_socket := socket.socket(family, socket.SOCK_STREAM))
        try:
            await _connect_socket(tcp_socket, address)
        except BaseException:
            tcp_socket.close()
            raise
        connected_sockets.append(tcp_socket)
        return tcp_socket

    winner = None
    try:
        if len(addresses) == 1:  # A race would cost two tasks and a timer.
            winner = await connect_socket(*addresses[0])
        else:
            attempts = [functools.partial(connect_socket, *each) for each in addresses]
            winner, _, errors = await staggered_race(attempts, CONNECTION_ATTEMPT_DELAY_SECONDS)
    finally:
        for tcp_socket in connected_sockets:
            if tcp_socket is not winner:
                tcp_socket.close()
    if winner is None:
        raise next(error for error in errors if error is not None)
    winner.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return winner


async def _connect_socket(tcp_socket: socket.socket, address: tuple[Any, ...]) -> None:
    """uvloop's `sock_connect` would resolve the numeric `address` again, in a thread."""
    tcp_socket.setblocking(False)
    if (error_number := tcp_socket.connect_ex(address)) == errno.EINPROGRESS:
        loop, is_writable = asyncio.get_running_loop(), asyncio.Event()
        loop.add_writer(tcp_socket, is_writable.set)
        try:
            await is_writable.wait()
        finally:
            loop.remove_writer(tcp_socket)
        error_number = tcp_socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
    if error_number:
        raise OSError(error_number, f"{os.strerror(error_number)} ({address[0]}, port {address[1]})")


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
    silence_seconds: float  # Since the last packet arrived.
    busy_seconds: float  # The total time with unacknowledged data.
    round_trip_seconds: float
    min_round_trip_seconds: float
    received_segment_count: int
    data_silence_seconds: float  # Since data last arrived. A hung process's kernel still acknowledges.
    delivery_rate: int = 0  # In bytes a second, over the last round trip.
    delivered_bytes: int = 0  # It counts selective acknowledgements, and every segment as a full one.
    sent_bytes: int = 0  # With the retransmitted ones.
    retransmitted_bytes: int = 0


def read_transfer_state(tcp_socket: ConnectionSocket) -> TransferState:
    info = b""
    if tcp_socket is not None:
        with contextlib.suppress(OSError, ValueError):
            info = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TRANSFER_INFO.size)
    segment_bytes, segment_count, sent_ms, received_ms, acknowledged_ms, round_trip_us, *counts = (
        _TRANSFER_INFO.unpack(info.ljust(_TRANSFER_INFO.size, b"\0"))
    )
    delivery_rate, busy_us, delivered_count, sent_bytes, retransmitted_bytes = counts[4:]
    return TransferState(
        counts[0],
        counts[1],
        segment_count > 0,
        # Neither a retransmission nor the acknowledgement of a window probe is progress by itself.
        idle_seconds=min(max(sent_ms, acknowledged_ms), received_ms) / 1e3,
        silence_seconds=min(acknowledged_ms, received_ms) / 1e3,
        busy_seconds=busy_us / 1e6,
        round_trip_seconds=round_trip_us / 1e6,
        min_round_trip_seconds=min(counts[3], round_trip_us) / 1e6,  # It is 2^32 - 1 without a sample.
        received_segment_count=counts[2],
        data_silence_seconds=received_ms / 1e3 if info else math.inf,
        delivery_rate=delivery_rate,
        delivered_bytes=delivered_count * segment_bytes,
        sent_bytes=sent_bytes,
        retransmitted_bytes=retransmitted_bytes,
    )


def enable_pacing(tcp_socket: ConnectionSocket, min_bbr_round_trip_seconds: float = 0.0) -> bool:
    """Prepare a connection for large bodies if it is distant, and return that. See journal/uplink.md.

    A body would otherwise leave as one burst, which overflows a slow link's queue. BBR also keeps its rate
    under loss, but a host may not allow it.
    """
    round_trip_seconds = read_transfer_state(tcp_socket).min_round_trip_seconds
    if is_distant := round_trip_seconds >= MIN_PACED_ROUND_TRIP_SECONDS:
        if round_trip_seconds >= min_bbr_round_trip_seconds:
            set_socket_option(tcp_socket, socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
        limit_pacing_rate(tcp_socket, UNLIMITED_BYTES_PER_SECOND)
    return is_distant


def limit_pacing_rate(tcp_socket: ConnectionSocket, bytes_per_second: float) -> None:
    rate = int(min(bytes_per_second, UNLIMITED_BYTES_PER_SECOND))
    set_socket_option(tcp_socket, socket.SOL_SOCKET, SO_MAX_PACING_RATE, rate)


def discard_stale_rate(tcp_socket: socket.socket) -> None:
    """Make the next write start slowly, if the connection has been idle under BBR.

    BBR resumes at its last rate after any idle time. Each site of a fleet would then start at the rate that
    it had once the others had finished. Reno is always allowed, and restarts its window.
    """
    with contextlib.suppress(OSError):
        algorithm = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, _ALGORITHM_NAME_BYTES)
        if (
            algorithm.startswith(b"bbr")
            and read_transfer_state(tcp_socket).idle_seconds >= STALE_RATE_SECONDS
        ):
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")


def discard_unsent_data(tcp_socket: ConnectionSocket) -> None:
    """Make closing reset the connection. The kernel would otherwise go on sending its buffer."""
    set_socket_option(tcp_socket, socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
