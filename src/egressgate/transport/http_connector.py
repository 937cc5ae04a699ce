"""Opens a client's connection: the name lookup, TCP, a proxy's tunnel and TLS."""

import asyncio
import base64
import encodings.idna  # noqa: F401 - the first request of a process would otherwise wait for this import
import math
import socket
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from urllib.parse import quote, unquote_to_bytes, urlsplit

from egressgate.errors import AuthorizationError, InputError
from egressgate.transport.http_connection import ClientConnection, TunnelConnection
from egressgate.transport.http_message import encode_head
from egressgate.transport.interfaces import RequestProgress
from egressgate.transport.loss_detector import LossDetector, get_acknowledgement_timeout
from egressgate.transport.proxy_queue import ProxyQueue
from egressgate.transport.redaction import redact_url
from egressgate.transport.resolver import Resolver, SocketAddress
from egressgate.transport.sockets import enable_keepalive, race_addresses, read_transfer_state
from egressgate.transport.timing import (
    CONNECTION_ATTEMPT_DELAY_SECONDS,
    HANDSHAKE_ATTEMPT_DELAY_SECONDS,
    HTTP_KEEPALIVE_INTERVAL_SECONDS,
    MAX_CALL_SECONDS,
    MIN_OVERDUE_SECONDS,
)
from egressgate.transport.tls import ReloadableContext, is_distrusted
from egressgate.transport.tls_transport import connect_tls


@dataclass(slots=True)
class Route:
    """A parsed base URL, and what its connections have shown of the path."""

    is_https: bool
    host: str
    port: int
    authority: str
    path_prefix: str
    proxy_url: str | None = None
    acknowledgement_timeout_seconds: float = 0.0
    silence_start_time: float = math.inf  # Of the oldest SYN or probe, if none has been answered since.


def parse_route(base_url: str) -> Route:
    try:
        url = urlsplit(base_url)
        if url.scheme not in ("http", "https") or not url.hostname or url.query or url.fragment:
            raise ValueError("it must have the form https://HOST[:PORT][/PATH]")
        host = url.hostname.encode("idna").decode()
        if not host.isprintable():
            raise ValueError("its host has a control character")
        authority = (f"[{host}]" if ":" in host else host) + ("" if url.port is None else f":{url.port}")
    except ValueError as error:
        raise InputError(f"invalid URL {redact_url(base_url)!r}: {error}") from error
    is_https = url.scheme == "https"
    path_prefix = quote(url.path.rstrip("/"), safe="/%:@+=,")
    return Route(is_https, host, url.port or (443 if is_https else 80), authority, path_prefix)


@dataclass(frozen=True, slots=True)
class Connector:
    """What the handshakes of one client share."""

    context: ReloadableContext
    server_roles: Sequence[str] | None
    resolver: Resolver = field(default_factory=Resolver)
    proxy_queue: ProxyQueue = field(default_factory=ProxyQueue)


class Handshake:
    """A connection that is being opened. Its `task` can outlive the request that needed it."""

    def __init__(
        self,
        connector: Connector,
        route: Route,
        on_connect: Callable[[], None],
        avoided_addresses: Collection[SocketAddress] = (),
        list_used_addresses: Callable[[], Sequence[SocketAddress | None]] = list,
    ) -> None:
        """Behind a public URL, it starts at the address that is least often in `list_used_addresses()`."""
        self.first_address: SocketAddress | None = None
        self._list_used_addresses = list_used_addresses
        self._avoided_addresses = frozenset(avoided_addresses)
        self._on_connect = on_connect
        self._connector = connector
        self._route = route
        self._next_hop = route if route.proxy_url is None else parse_route(route.proxy_url)
        self._loop = asyncio.get_running_loop()
        self._connect_time = self._last_address_time = math.inf
        self._sockets: list[socket.socket] = []
        self._detector: LossDetector | None = None
        self._timeout = asyncio.timeout(MAX_CALL_SECONDS)
        self.start_time = self._loop.time()
        self.task = self._loop.create_task(self._open_connection())

    def read_progress(self) -> RequestProgress:
        route, now = self._route, self._loop.time()
        step, is_accepted, loss_time = "no connection was established", False, math.inf
        if self._detector is not None:
            is_accepted, state = route.proxy_url is None, read_transfer_state(self._detector.socket)
            step = "the TLS handshake did not finish" if is_accepted else step
            loss_time = self._detector.get_loss_time(state, self._connect_time, now)
        # A saturated event loop learns late of a connection, so the kernel is asked.
        elif not any(read_transfer_state(each).acknowledged_bytes for each in self._sockets):
            timeout_seconds = route.acknowledgement_timeout_seconds or MIN_OVERDUE_SECONDS
            if self._last_address_time > self._connect_time:  # The path is lost only if every address is.
                timeout_seconds += self._last_address_time - self._connect_time
            loss_time = min(self._connect_time, route.silence_start_time) + timeout_seconds
            step = step if self._sockets else f"the name lookup (DNS) of {self._next_hop.host} did not finish"
        return RequestProgress(None, pending_step=step, is_in_handshake=is_accepted, loss_time=loss_time)

    def expire_timeout(self) -> None:
        """End the handshake, unless one of its addresses has not had the time to answer."""
        end_time = self._last_address_time + self._route.acknowledgement_timeout_seconds
        has_untried_address = self._last_address_time > self._connect_time and self._loop.time() < end_time
        if self._sockets and not (has_untried_address or self.task.done() or self._timeout.expired()):
            self._timeout.reschedule(0)

    async def _open_connection(self) -> ClientConnection:
        async with self._timeout:
            # A path shows a public URL, and a group's paths end in consecutive digits. So a client that
            # leaves a slow replica also leaves its load balancer.
            hop = self._next_hop
            rotation = sum(hop.path_prefix.encode()) if hop.path_prefix else None
            addresses = await self._connector.resolver.resolve_host(hop.host, hop.port, rotation=rotation)
            if rotation is not None:
                addresses = self._connector.resolver.sort_by_use(addresses, self._list_used_addresses())
            addresses.sort(key=self._avoided_addresses.__contains__)
            self.first_address = addresses[0]
            self._detector = detector = LossDetector(await self._connect_socket(addresses))
            self._on_connect()
            if len(addresses) == 1:
                return await self._run_handshake(detector)
            connection = await self._race_handshakes(detector, addresses)
            connection.address_count = len(addresses)
            return connection

    async def _run_handshake(self, detector: LossDetector) -> ClientConnection:
        enable_keepalive(detector.socket, HTTP_KEEPALIVE_INTERVAL_SECONDS)
        if self._route.proxy_url is None:
            connection = await self._connect_directly(detector)
        else:
            connection = await self._connect_through_proxy(detector, self._route.proxy_url)
        connection.detector.stop_probes()
        if is_distrusted(connection.transport):
            connection.transport.abort()
        if not connection.transport.is_closing():  # Otherwise its request fails.
            self._check_server_role(connection)
        return connection

    async def _race_handshakes(
        self, detector: LossDetector, addresses: list[SocketAddress]
    ) -> ClientConnection:
        """Finish the handshake of `detector`. If it fails or is overdue, try the other `addresses` too."""
        address = addresses[0]  # It is the likely peer of a socket that has been reset already.
        with suppress(OSError):
            address = detector.socket.family, detector.socket.getpeername()
        resolver, hop = self._connector.resolver, self._next_hop
        demote_address = partial(resolver.demote_address, hop.host, hop.port, address)
        other_addresses = [each for each in addresses if each != address]

        async def connect_to_own_address() -> ClientConnection:
            connection = await self._run_handshake(detector)
            connection.address, connection.demote_address = address, demote_address
            return connection

        async def connect_to_other_address() -> ClientConnection:
            if not own_task.done():
                other_detector = LossDetector(await race_addresses(other_addresses))
            else:  # The progress is now that of the next address.
                self._detector, self._sockets = None, []
                self._detector = other_detector = LossDetector(await self._connect_socket(other_addresses))
            return await self._race_handshakes(other_detector, other_addresses)

        tasks = [own_task := self._loop.create_task(connect_to_own_address())]
        connection = None
        try:
            await asyncio.wait(tasks, timeout=HANDSHAKE_ATTEMPT_DELAY_SECONDS)
            if 0 < len(other_addresses) < len(addresses) and (not own_task.done() or own_task.exception()):
                tasks.append(self._loop.create_task(connect_to_other_address()))
            for outcome in asyncio.as_completed(tasks):
                with suppress(OSError, AuthorizationError):
                    connection = await outcome
                    break
            if connection is None or connection.address != address:
                demote_address(has_failed=True)
            return connection or own_task.result()
        finally:
            for task in tasks:
                if not (task.cancel() or task.cancelled() or task.exception() or task.result() is connection):
                    task.result().transport.abort()

    async def _connect_socket(self, addresses: list[SocketAddress]) -> socket.socket:
        route = self._route
        self._connect_time = self._loop.time()
        self._last_address_time = self._connect_time + (len(addresses) - 1) * CONNECTION_ATTEMPT_DELAY_SECONDS
        route.silence_start_time = min(route.silence_start_time, self._connect_time)
        tcp_socket = await race_addresses(addresses, self._sockets)
        route.silence_start_time = math.inf
        route.acknowledgement_timeout_seconds = get_acknowledgement_timeout(read_transfer_state(tcp_socket))
        return tcp_socket

    async def _connect_directly(self, detector: LossDetector) -> ClientConnection:
        connection = ClientConnection(detector)
        if self._route.is_https:
            await connect_tls(detector.socket, connection, self._connector.context, self._route.host)
        else:
            await self._loop.create_connection(lambda: connection, sock=detector.socket)
        return connection

    async def _connect_to_proxy(self, detector: LossDetector) -> TunnelConnection:
        _, connection = await self._loop.create_connection(
            partial(TunnelConnection, detector),
            sock=detector.socket,
            ssl=self._connector.context if self._next_hop.is_https else None,
            server_hostname=self._next_hop.host if self._next_hop.is_https else None,
        )
        return connection

    async def _connect_through_proxy(self, detector: LossDetector, proxy_url: str) -> ClientConnection:
        tunnel = await self._connect_to_proxy(detector)
        head, deadline = _encode_tunnel_request(self._route, proxy_url), self._loop.time() + MAX_CALL_SECONDS
        try:
            response = await tunnel.send_message(head, b"", deadline)
            if not 200 <= response.status < 300 or tunnel.transport.is_closing():
                raise ConnectionRefusedError(f"CONNECT ended with HTTP status {response.status}")
            self._connector.proxy_queue.record_tunnel(self._connect_time, self._loop.time())
            connection = ClientConnection(detector)
            connection.connection_made(tunnel.transport)  # A failed handshake reports to `connection`.
            transport = await self._loop.start_tls(
                tunnel.transport, connection, self._connector.context, server_hostname=self._route.host
            )
        except BaseException:
            tunnel.transport.abort()
            raise
        if transport is None:
            raise ConnectionResetError("the proxy closed the connection")
        connection.connection_made(transport)
        return connection

    def _check_server_role(self, connection: ClientConnection) -> None:
        """A host name does not identify the service: a witness on a gate's host has the same one."""
        if (roles := self._connector.server_roles) is None:
            return
        identity = connection.server_identity
        if identity is None or identity.role not in roles:
            connection.transport.abort()
            raise AuthorizationError(
                f"the certificate of {self._route.authority} does not have role {' or '.join(roles)}"
            )


def _encode_tunnel_request(route: Route, proxy_url: str) -> bytes:
    target = route.authority.removesuffix(f":{route.port}") + f":{route.port}"
    headers = {"host": target}
    proxy = urlsplit(proxy_url)
    if proxy.username is not None:
        credentials = unquote_to_bytes(f"{proxy.username}:{proxy.password or ''}")
        headers["proxy-authorization"] = f"Basic {base64.b64encode(credentials).decode()}"
    return encode_head(f"CONNECT {target} HTTP/1.1", headers)
