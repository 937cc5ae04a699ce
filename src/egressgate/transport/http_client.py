"""The HTTP/1.1 client. Each call sends at most one request, because the gate journals what it sends.

A request holds only the caller's headers, `host` and `content-length`. Nothing is taken from the process
environment, and there are no redirects or cookies.
"""

import asyncio
import base64
import encodings.idna  # noqa: F401 - the first request of a process would otherwise wait for this import
import socket
import ssl
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import AbstractAsyncContextManager, asynccontextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from urllib.parse import quote, unquote_to_bytes, urlsplit

from httptools import HttpResponseParser

from egressgate.errors import AuthorizationError, EgressGateError, FormatError, InputError, UnavailableError
from egressgate.transport.config import OutboundConfig, TlsConfig
from egressgate.transport.http_message import PROGRESS_HEADER, MessageReader, encode_head
from egressgate.transport.interfaces import (
    CheckServer,
    Request,
    RequestMonitor,
    RequestProgress,
    Response,
    StaleConnectionError,
)
from egressgate.transport.redaction import redact_url
from egressgate.transport.resolver import Resolver, SocketAddress
from egressgate.transport.sliced_write import write_message
from egressgate.transport.sockets import (
    discard_unsent_data,
    enable_keepalive,
    limit_packet_loss,
    race_addresses,
    read_transfer_state,
)
from egressgate.transport.timing import (
    HTTP_KEEPALIVE_INTERVAL_SECONDS,
    MAX_CALL_SECONDS,
    MIN_BYTES_PER_SECOND,
    MIN_OVERDUE_SECONDS,
)
from egressgate.transport.tls import (
    ReloadableContext,
    create_client_context,
    create_outbound_context,
    get_peer_identity,
)

MAX_REPLY_BYTES = 128 << 20
MAX_CONNECTIONS_PER_SERVER = 1024
LOOPBACK_HOSTS = ("127.0.0.1", "::1", "localhost")


@dataclass(slots=True)
class _Server:
    """A parsed base URL and its connections."""

    is_https: bool
    host: str
    port: int
    authority: str
    path_prefix: str
    proxy_url: str | None = None
    connections: set["_Connection"] = field(default_factory=set)
    idle_connections: list["_Connection"] = field(default_factory=list)
    connecting_count: int = 0
    spare_handshake: "_Handshake | None" = None  # Its request was cancelled.

    def get_next_hop(self) -> "_Server":
        return self if self.proxy_url is None else _parse_server(self.proxy_url)

    def close_idle_connections(self) -> None:
        while self.idle_connections:
            self.idle_connections.pop().transport.abort()


def _parse_server(base_url: str) -> _Server:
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
    return _Server(is_https, host, url.port or (443 if is_https else 80), authority, path_prefix)


class _Connection(MessageReader[HttpResponseParser]):
    """Carries one exchange at a time. An exchange outlives a cancelled caller, so the connection is kept."""

    def __init__(self, server: _Server) -> None:
        super().__init__(HttpResponseParser)
        self._server = server
        self._exchange: tuple[asyncio.Future[Response], asyncio.TimerHandle] | None = None
        self._response_headers: dict[str, str] | None = None

    def send_message(self, head: bytes, body: bytes, deadline: float) -> asyncio.Future[Response]:
        if not self.is_parsing or self.transport.is_closing():
            raise ConnectionResetError("the server closed the connection")
        loop = asyncio.get_running_loop()
        response = loop.create_future()
        self._exchange = response, loop.call_at(deadline, self._fail_exchange, TimeoutError())
        write_message(self.transport, head, body)
        return response

    def abandon_exchange(self) -> None:
        """Close the connection, unless the reply has arrived and so another request may be using it."""
        if self._exchange is not None and self._exchange[0].cancelled():
            if not self.transport.is_closing():
                discard_unsent_data(self.transport.get_extra_info("socket"))
            self.transport.abort()

    def track_progress(self) -> Callable[[], RequestProgress]:
        """Return a reader of the progress of the exchange that starts now."""
        loop, tcp_socket = asyncio.get_running_loop(), self.transport.get_extra_info("socket")
        send_time, start = loop.time(), read_transfer_state(tcp_socket)

        def read_progress() -> RequestProgress:
            if self._exchange is None or self.transport.is_closing():
                return RequestProgress(send_time)
            state = read_transfer_state(tcp_socket)
            moved_bytes = state.acknowledged_bytes - start.acknowledged_bytes
            moved_bytes += state.received_bytes - start.received_bytes
            active_seconds = max(0.0, loop.time() - state.idle_seconds - send_time)
            is_acknowledged = not state.has_unacknowledged_data
            return RequestProgress(
                send_time,
                min(active_seconds, moved_bytes / MIN_BYTES_PER_SECOND),
                is_acknowledged=None if is_acknowledged and self._server.proxy_url else is_acknowledged,
            )

        return read_progress

    def check_server(self, check_identity: CheckServer) -> None:
        """Close the connection if `check_identity` raises, so that the next request reconnects."""
        try:
            check_identity(get_peer_identity(self.transport))
        except EgressGateError:
            self.transport.abort()
            raise

    def on_message_begin(self) -> None:
        if self._exchange is None:
            raise FormatError("the server sent a response without a request")

    def receive_headers(self, headers: dict[str, str]) -> None:
        self._response_headers = headers

    def admit_chunk(self, chunk_bytes: int, body_bytes: int) -> bool:
        if body_bytes > MAX_REPLY_BYTES:
            raise FormatError(f"the reply exceeds {MAX_REPLY_BYTES} bytes")
        return True

    def receive_body(self, body: bytes) -> None:
        headers, self._response_headers = self._response_headers, None
        status = self.parser.get_status_code()
        if status < 200:
            return
        if self.parser.should_keep_alive() and not self.transport.is_closing():
            self._server.idle_connections.append(self)
        else:
            self.transport.abort()
        self._finish_exchange(Response(status, body, headers or {}))

    def handle_error(self, error: EgressGateError) -> None:
        self._fail_exchange(ConnectionError(str(error)))

    def eof_received(self) -> None:
        headers = self._response_headers
        if headers is not None and "content-length" not in headers and "transfer-encoding" not in headers:
            self.on_message_complete()  # Such a body ends with the connection.
        self.connection_lost(None)

    def connection_lost(self, error: Exception | None) -> None:
        super().connection_lost(error)
        self._fail_exchange(ConnectionResetError("the server closed the connection"))

    def _fail_exchange(self, error: OSError) -> None:
        self.is_parsing = False
        self.transport.abort()
        self._server.connections.discard(self)
        if self in self._server.idle_connections:
            self._server.idle_connections.remove(self)
        self._finish_exchange(error)

    def _finish_exchange(self, outcome: Response | OSError) -> None:
        if self._exchange is None:
            return
        (response, timer), self._exchange = self._exchange, None
        timer.cancel()
        if response.cancelled():
            return
        if isinstance(outcome, Response):
            response.set_result(outcome)
        else:
            response.set_exception(outcome)


class _TunnelConnection(_Connection):
    """Sends CONNECT to a proxy. The response ends with its headers; what follows belongs to the tunnel."""

    def __init__(self, server: _Server) -> None:
        super().__init__(server)
        self.parser.set_dangerous_leniencies(lenient_chunked_length=True)  # Both headers are ignored.

    def receive_body(self, body: bytes) -> None:
        """Keep the connection open, whatever the headers say about a body (RFC 9110, 9.3.6)."""

    def receive_headers(self, headers: dict[str, str]) -> None:
        if self.parser.get_status_code() >= 200:
            self._finish_exchange(Response(self.parser.get_status_code()))


@dataclass(slots=True)
class _Handshake:
    task: asyncio.Task[_Connection] = field(init=False)
    is_accepted: bool = False  # By the server's own kernel, so the path works and the server is at most slow.


class PooledHttpClient:
    """Keeps connections open between requests, with no idle timeout."""

    def __init__(
        self,
        context: ReloadableContext,
        config: TlsConfig | OutboundConfig,
        server_roles: Sequence[str] | None = None,
    ) -> None:
        self.context = context
        self._server_roles = server_roles
        self._config = config
        self._servers: dict[str, _Server] = {}
        self._resolver = Resolver()

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        deadline = asyncio.get_running_loop().time() + timeout_seconds
        server = self._servers.get(base_url) or self._add_server(base_url)
        headers = {"host": server.authority, **request.headers}
        if request.body or request.method != "GET":
            headers["content-length"] = str(len(request.body))
        if (
            isinstance(self._config, TlsConfig)
            and len(request.body) > MIN_BYTES_PER_SECOND * MIN_OVERDUE_SECONDS
        ):
            headers[PROGRESS_HEADER] = "1"
        start_line = f"{request.method} {server.path_prefix}{request.path} HTTP/1.1"
        head = encode_head(start_line, headers)
        monitor = request.monitor or RequestMonitor()
        if request.needs_new_connection:
            server.close_idle_connections()
        connection = idle_connection = _take_idle_connection(server)
        try:
            connection = connection or await self._acquire_connection(
                server, deadline, monitor, is_repeat=request.needs_new_connection
            )
            if request.check_server is not None:
                connection.check_server(request.check_server)
            monitor.read_progress = connection.track_progress() if request.monitor else lambda: None
            return await connection.send_message(head, request.body, deadline)
        except asyncio.CancelledError:
            if connection is not None and monitor.closes_on_cancel:
                connection.abandon_exchange()
            raise
        except ssl.SSLCertVerificationError as error:
            raise AuthorizationError(
                f"the certificate of {base_url} was refused: {error.verify_message}"
            ) from None
        except OSError as error:
            # The other connections probably share the cause, and each would cost a later call its timeout.
            server.close_idle_connections()
            if isinstance(error, TimeoutError):
                progress = monitor.read_progress()
                step = f": {progress.pending_step}" if progress and connection is None else ""
                raise UnavailableError(
                    f"no reply from {base_url} within {timeout_seconds:.3g} s{step}"
                ) from None
            if connection is not None:
                self._check_own_certificate()
            route = "" if server.proxy_url is None else " through the proxy"
            cause = error.strerror or str(error) or type(error).__name__
            error_type = UnavailableError if idle_connection is None else StaleConnectionError
            raise error_type(f"the request to {base_url}{route} failed: {cause}") from None

    def open_connection(self, base_url: str) -> None:
        """Start a connection for a request that will follow, which also reports any failure."""

        async def resolve_and_connect() -> _Connection:
            next_hop = server.get_next_hop()
            addresses = await self._resolver.resolve_host(next_hop.host, next_hop.port)
            return await self._open_connection(server, addresses, handshake)

        with suppress(InputError):
            server = self._servers.get(base_url) or self._add_server(base_url)
            if not (server.connections or server.connecting_count or server.spare_handshake):
                handshake = _Handshake()
                handshake.task = asyncio.create_task(resolve_and_connect())
                _keep_handshake(server, handshake)

    async def check_connection(self, base_url: str, timeout_seconds: float) -> None:
        """Open a connection and close it, or raise `UnavailableError`."""
        deadline = asyncio.get_running_loop().time() + timeout_seconds
        server = self._servers.get(base_url) or self._add_server(base_url)
        try:
            connection = await self._acquire_connection(server, deadline, RequestMonitor(), is_repeat=True)
        except OSError as error:
            cause = error.strerror or str(error) or type(error).__name__
            raise UnavailableError(f"the connection to {base_url} failed: {cause}") from None
        connection.transport.abort()

    def close_connections(self) -> None:
        for server in self._servers.values():
            if server.spare_handshake is not None:
                server.spare_handshake.task.cancel()
            for connection in list(server.connections):
                connection.transport.abort()

    def _add_server(self, base_url: str) -> _Server:
        server = _parse_server(base_url)
        # Plain HTTP is for a local third-party witness. It never carries totals or leaves the machine.
        is_local = False
        if isinstance(self._config, OutboundConfig):
            server.proxy_url = self._config.select_proxy(server.host)
            is_local = server.proxy_url is None and server.host in LOOPBACK_HOSTS
        if not (server.is_https or is_local):
            raise InputError(f"URL {base_url!r} must have the form https://HOST[:PORT]")
        self._servers[base_url] = server
        return server

    async def _acquire_connection(
        self, server: _Server, deadline: float, monitor: RequestMonitor, *, is_repeat: bool
    ) -> _Connection:
        """Open a connection, or continue the handshake of an earlier request.

        Otherwise the requests to an overloaded server would each add a handshake, and finish none.
        """
        handshake = server.spare_handshake
        # A proxy hides whether the server has accepted, so a repeat does not rely on its tunnel.
        if handshake and (handshake.is_accepted or (server.proxy_url and not is_repeat)):
            server.spare_handshake = None
        else:
            next_hop = server.get_next_hop()
            step = f"the name lookup (DNS) of {next_hop.host} did not finish"
            monitor.read_progress = lambda: RequestProgress(None, pending_step=step)
            async with asyncio.timeout_at(deadline):
                addresses = await self._resolver.resolve_host(next_hop.host, next_hop.port)
            handshake = _Handshake()
            handshake.task = asyncio.create_task(self._open_connection(server, addresses, handshake))
        monitor.read_progress = lambda: RequestProgress(
            None,
            pending_step="the TLS handshake did not finish"
            if handshake.is_accepted
            else "no connection was established",
            is_in_handshake=handshake.is_accepted,
        )
        try:
            async with asyncio.timeout_at(deadline):
                return await asyncio.shield(handshake.task)
        except (asyncio.CancelledError, TimeoutError):
            _keep_handshake(server, handshake)
            raise

    async def _open_connection(
        self, server: _Server, addresses: list[SocketAddress], handshake: _Handshake
    ) -> _Connection:
        if len(server.connections) + server.connecting_count >= MAX_CONNECTIONS_PER_SERVER:
            raise UnavailableError(
                f"{MAX_CONNECTIONS_PER_SERVER} requests to {server.authority} are in progress"
            )
        server.connecting_count += 1
        try:
            async with asyncio.timeout(MAX_CALL_SECONDS):
                connection = await self._complete_handshake(server, addresses, handshake)
        finally:
            server.connecting_count -= 1
        if connection.transport.is_closing():
            self._check_own_certificate()
            raise ConnectionResetError("the server closed the connection")
        self._check_server_role(server, connection.transport)
        enable_keepalive(connection.transport.get_extra_info("socket"), HTTP_KEEPALIVE_INTERVAL_SECONDS)
        server.connections.add(connection)
        return connection

    async def _complete_handshake(
        self, server: _Server, addresses: list[SocketAddress], handshake: _Handshake
    ) -> _Connection:
        """Connect again whenever the path loses the connection, because no caller repeats a handshake.

        Each further connection tolerates one more lost packet, so that one completes on a lossy link.
        """
        max_loss_count = 0
        while True:
            tcp_socket = await race_addresses(addresses)
            with suppress(TimeoutError):
                async with limit_packet_loss(tcp_socket, max_loss_count):
                    if server.proxy_url is not None:
                        return await self._connect_through_proxy(server, server.proxy_url, tcp_socket)
                    handshake.is_accepted = True
                    return await self._wrap_socket(server, tcp_socket, _Connection)
            handshake.is_accepted, max_loss_count = False, max_loss_count + 1

    def _check_server_role(self, server: _Server, transport: asyncio.Transport) -> None:
        """A host name does not identify the service: a witness on a gate's host has the same one."""
        if self._server_roles is None:
            return
        identity = get_peer_identity(transport)
        if identity is None or identity.role not in self._server_roles:
            transport.abort()
            raise AuthorizationError(
                f"the certificate of {server.authority} does not have role {' or '.join(self._server_roles)}"
            )

    async def _wrap_socket(
        self, server: _Server, tcp_socket: socket.socket, connection_type: type[_Connection]
    ) -> _Connection:
        _, connection = await asyncio.get_running_loop().create_connection(
            partial(connection_type, server),
            sock=tcp_socket,
            ssl=self.context if server.is_https else None,
            server_hostname=server.host if server.is_https else None,
        )
        return connection

    async def _connect_through_proxy(
        self, server: _Server, proxy_url: str, tcp_socket: socket.socket
    ) -> _Connection:
        tunnel = await self._wrap_socket(_parse_server(proxy_url), tcp_socket, _TunnelConnection)
        deadline = asyncio.get_running_loop().time() + MAX_CALL_SECONDS
        try:
            response = await tunnel.send_message(_encode_tunnel_request(server, proxy_url), b"", deadline)
            if not 200 <= response.status < 300 or tunnel.transport.is_closing():
                raise ConnectionRefusedError(f"CONNECT ended with HTTP status {response.status}")
            connection = _Connection(server)
            connection.connection_made(tunnel.transport)  # A failed handshake reports to `connection`.
            transport = await asyncio.get_running_loop().start_tls(
                tunnel.transport, connection, self.context, server_hostname=server.host
            )
        except BaseException:
            tunnel.transport.abort()
            raise
        if transport is None:
            raise ConnectionResetError("the proxy closed the connection")
        connection.connection_made(transport)
        return connection

    def _check_own_certificate(self) -> None:
        """In TLS 1.3 a server that refuses the client's certificate looks like one that just disconnected."""
        if isinstance(self._config, TlsConfig):
            # Imported on failure only: the X.509 parser would lengthen the start of every command.
            from egressgate.transport.certificates import check_own_certificate

            check_own_certificate(self._config)


def _keep_handshake(server: _Server, handshake: _Handshake) -> None:
    """Let `handshake` finish for a later request, unless the spare one is as promising."""

    def keep_connection(task: asyncio.Task[_Connection]) -> None:
        is_open = not task.cancelled() and task.exception() is None
        if server.spare_handshake is handshake:  # Otherwise a request has taken it over.
            server.spare_handshake = None
            server.idle_connections += [task.result()] if is_open else []

    spare = server.spare_handshake
    if spare is None or handshake.is_accepted > spare.is_accepted:
        server.spare_handshake, surplus = handshake, spare
        handshake.task.add_done_callback(keep_connection)
    else:
        surplus = handshake
    if surplus and not (surplus.task.cancel() or surplus.task.cancelled() or surplus.task.exception()):
        server.idle_connections.append(surplus.task.result())


def _take_idle_connection(server: _Server) -> _Connection | None:
    while server.idle_connections:
        connection = server.idle_connections.pop()
        if not connection.transport.is_closing():
            return connection
    return None


def _encode_tunnel_request(server: _Server, proxy_url: str) -> bytes:
    target = server.authority.removesuffix(f":{server.port}") + f":{server.port}"
    headers = {"host": target}
    proxy = urlsplit(proxy_url)
    if proxy.username is not None:
        credentials = unquote_to_bytes(f"{proxy.username}:{proxy.password or ''}")
        headers["proxy-authorization"] = f"Basic {base64.b64encode(credentials).decode()}"
    return encode_head(f"CONNECT {target} HTTP/1.1", headers)


@asynccontextmanager
async def _close_on_exit(client: PooledHttpClient) -> AsyncIterator[PooledHttpClient]:
    try:
        yield client
    finally:
        client.close_connections()


def create_internal_client(
    config: TlsConfig, server_roles: Sequence[str]
) -> AbstractAsyncContextManager[PooledHttpClient]:
    """Create a mutual TLS client that sends only to this organisation's servers of `server_roles`."""
    context = ReloadableContext(partial(create_client_context, config))
    return _close_on_exit(PooledHttpClient(context, config, server_roles))


def create_outbound_client(config: OutboundConfig) -> AbstractAsyncContextManager[PooledHttpClient]:
    """Create a client for the servers of other organisations. It presents no certificate."""
    context = ReloadableContext(partial(create_outbound_context, config))
    return _close_on_exit(PooledHttpClient(context, config))
