"""The HTTP/1.1 client. It repeats a request only as `address_failover` does, which the gate journals.

A request holds only the caller's headers, `host`, `content-length` and the constants of `heartbeats`.
Nothing is taken from the process environment, and there are no redirects or cookies.
"""

import asyncio
import math
import ssl
from collections.abc import AsyncIterator, Awaitable, Sequence
from contextlib import AbstractAsyncContextManager, asynccontextmanager, suppress
from dataclasses import replace
from functools import partial

from egressgate.errors import AuthorizationError, InputError, ServerCertificateError, UnavailableError
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.transport import heartbeats
from egressgate.transport.address_failover import AddressFailover
from egressgate.transport.awaited_servers import current_trackers
from egressgate.transport.config import OutboundConfig, TlsConfig
from egressgate.transport.connection_pool import ConnectionPool
from egressgate.transport.http_connection import ClientConnection
from egressgate.transport.http_connector import Connector, parse_route
from egressgate.transport.http_message import encode_head
from egressgate.transport.interfaces import Request, RequestMonitor, Response, StaleConnectionError
from egressgate.transport.resolver import PinnedResolver, SocketAddress
from egressgate.transport.rpc import is_chunk_path
from egressgate.transport.sockets import read_transfer_state
from egressgate.transport.timing import MIN_OVERDUE_SECONDS
from egressgate.transport.tls import ReloadableContext, create_client_context, create_outbound_context

LOOPBACK_HOSTS = ("127.0.0.1", "::1", "localhost")


class PooledHttpClient:
    """Keeps connections open between requests, with no idle timeout."""

    def __init__(
        self,
        context: ReloadableContext,
        config: TlsConfig | OutboundConfig,
        server_roles: Sequence[str] | None = None,
    ) -> None:
        self.context = context
        self._connector = Connector(context, server_roles)
        self._config = config
        self._pools: dict[str, ConnectionPool] = {}  # By base URL.

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        deadline = asyncio.get_running_loop().time() + timeout_seconds
        failover = AddressFailover(self._get_pool(base_url), request, deadline)
        exchange: Awaitable[Response] = failover.send_request(
            partial(self._exchange_messages, base_url, timeout_seconds)
        )
        for tracker in current_trackers.get():
            exchange = tracker.track_request(base_url, request.path, exchange)
        return await exchange

    async def _exchange_messages(
        self, base_url: str, timeout_seconds: float, failover: AddressFailover
    ) -> tuple[ClientConnection, Response]:
        loop, pool, request = asyncio.get_running_loop(), failover.pool, failover.request
        now, deadline, route = loop.time(), failover.deadline, pool.route
        headers = {"host": route.authority, **request.headers}
        if request.body or request.method != "GET":
            headers["content-length"] = str(len(request.body))
        headers[heartbeats.HEARTBEATS_HEADER] = heartbeats.HEARTBEATS_VERSION
        if is_chunk_path(request.path):
            headers["connection"] = heartbeats.DUPLEX_OPTION
        start_line = f"{request.method} {route.path_prefix}{request.path} HTTP/1.1"
        head = encode_head(start_line, headers)
        monitor = request.monitor or RequestMonitor()
        if route.proxy_url is not None:
            monitor.get_proxy_deadline = lambda: self._connector.proxy_queue.end_time
        if request.needs_new_connection:
            pool.close_idle_connections()
        if is_upload := len(request.body) >= CHUNK_SIZE_BYTES:
            self._demote_lost_addresses(now)
        connection = idle_connection = pool.take_idle_connection(failover.used_connections)
        try:
            connection = connection or await pool.open_connection(
                deadline,
                monitor,
                is_repeat=request.needs_new_connection,
                is_upload=is_upload,
                avoided_addresses=failover.used_connections,
            )
            failover.claim_connection(connection)
            if request.check_server is not None and not connection.transport.is_closing():
                connection.check_server(request.check_server)
            # `wake_caller` is read late, so that an idle connection does not keep its last request.
            connection.on_heartbeat = lambda: monitor.wake_caller()
            if request.monitor is not None:
                monitor.read_progress = connection.track_progress(has_proxy=route.proxy_url is not None)
            exchange = connection.send_message(
                head, request.body, deadline, is_short_upload=monitor.is_short_upload
            )
            progress = monitor.read_progress() if connection.detector.probe_time < math.inf else None
            if progress and progress.loss_time < now + MIN_OVERDUE_SECONDS:
                monitor.wake_caller()
            response = await exchange
        except asyncio.CancelledError:
            if connection is not None and monitor.closes_on_cancel:
                connection.abandon_exchange()
            raise
        except ssl.SSLCertVerificationError as error:
            raise ServerCertificateError(
                f"the certificate of {base_url} was refused: {error.verify_message}"
            ) from None
        except OSError as error:
            # The other connections probably share the cause, and each would cost a later call its timeout.
            pool.close_idle_connections()
            if isinstance(error, TimeoutError):
                progress = monitor.read_progress()
                step = f": {progress.pending_step}" if progress and connection is None else ""
                raise UnavailableError(
                    f"no reply from {base_url} within {timeout_seconds:.3g} s{step}"
                ) from None
            if connection is not None:
                self._check_own_certificate()
            proxy_text = "" if route.proxy_url is None else " through the proxy"
            cause = error.strerror or str(error) or type(error).__name__
            error_type = UnavailableError if idle_connection is None else StaleConnectionError
            raise error_type(f"the request to {base_url}{proxy_text} failed: {cause}") from None
        if route.proxy_url is not None:
            self._connector.proxy_queue.record_reply(now, loop.time())
        if response.status == 403 and isinstance(self._config, TlsConfig):
            pool.close_idle_connections()  # They may have a certificate that was revoked and reloaded since.
        if request.needs_new_connection and (stall_time := pool.get_wait_start_time()) < now:
            # The repeat has overtaken its original. A firewall forgets all of its connections at once.
            for each in self._pools.values():
                each.replace_idle_connections(stall_time, max(loop.time() - now, MIN_OVERDUE_SECONDS / 2))
        return connection, response

    def open_connection(self, base_url: str, request_count: int = 1) -> None:
        """Prepare a connection for each concurrent request that will follow, which reports any failure."""
        with suppress(InputError):
            self._get_pool(base_url).prepare_connections(request_count)

    def read_round_trip_seconds(self, base_urls: Sequence[str]) -> float:
        """Return the kernel's least round trip of the open connections, which may end at a proxy, or 0."""
        pools = (self._pools[url] for url in base_urls if url in self._pools)
        states = (read_transfer_state(each.detector.socket) for pool in pools for each in pool.connections)
        return min(filter(None, (state.min_round_trip_seconds for state in states)), default=0.0)

    async def check_connection(self, base_url: str, timeout_seconds: float) -> None:
        """Open a connection and close it, or raise `UnavailableError`."""
        deadline, pool = asyncio.get_running_loop().time() + timeout_seconds, self._get_pool(base_url)
        try:
            connection = await pool.open_connection(deadline, RequestMonitor(), is_repeat=True)
        except OSError as error:
            cause = error.strerror or str(error) or type(error).__name__
            raise UnavailableError(f"the connection to {base_url} failed: {cause}") from None
        connection.transport.abort()

    def pin_address(self, address: SocketAddress) -> None:
        """Connect only to `address`. Call it before any request. Certificates must still name each host."""
        self._connector = replace(self._connector, resolver=PinnedResolver(address))

    def close_connections(self) -> None:
        for pool in self._pools.values():
            pool.close_connections()

    def _demote_lost_addresses(self, now: float) -> None:
        """All replicas share a public URL's addresses, so a repeat could meet the dead one again."""
        for connection in [each for pool in self._pools.values() for each in pool.connections]:
            if connection.address is not None and connection.is_exchange_lost(now):
                connection.demote_address(has_failed=True)
                for pool in self._pools.values():
                    pool.close_idle_connections(connection.address)

    def _get_pool(self, base_url: str) -> ConnectionPool:
        if base_url not in self._pools:
            route = parse_route(base_url)
            # Plain HTTP is for a local third-party witness. It never carries totals or leaves the machine.
            is_local = False
            if isinstance(self._config, OutboundConfig):
                route.proxy_url = self._config.select_proxy(route.host)
                is_local = route.proxy_url is None and route.host in LOOPBACK_HOSTS
            if not (route.is_https or is_local):
                raise InputError(f"URL {base_url!r} must have the form https://HOST[:PORT]")
            self._pools[base_url] = ConnectionPool(self._connector, route)
        return self._pools[base_url]

    def _check_own_certificate(self) -> None:
        """In TLS 1.3 a server that refuses the client's certificate looks like one that just disconnected."""
        if isinstance(self._config, TlsConfig):
            # Imported on failure only: the X.509 parser would lengthen the start of every command.
            from egressgate.transport.certificates import check_own_certificate

            check_own_certificate(self._config)


class CertificateReloadingClient:
    """An `HttpClient` that rereads TLS files after a failure, and repeats an unauthorised request once."""

    def __init__(self, http: PooledHttpClient) -> None:
        self._http = http

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_seconds
        try:
            with suppress(AuthorizationError):
                response = await self._http.send_request(base_url, request, timeout_seconds)
                if response.status != 403:
                    return response
        except UnavailableError:  # An expired certificate only causes a disconnection.
            self._reload_files()
            raise
        self._reload_files()
        return await self._http.send_request(base_url, request, deadline - loop.time())

    def _reload_files(self) -> None:
        with suppress(InputError):  # The files may be half copied.
            self._http.context.reload_files()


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
