"""Repeats a request at the other addresses of its host, which may be several load balancers or proxies.

An address has failed unless its reply is provably the server's own. Each address gets a request at most once.
An address is demoted only when another succeeds, because a server that is down makes all of them fail.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from http import HTTPStatus

from egressgate.errors import AuthorizationError, FormatError, UnavailableError, UnreachableError
from egressgate.tlog.note import parse_signature_lines
from egressgate.tlog.witness_protocol import SIZE_CONTENT_TYPE
from egressgate.transport.connection_pool import ConnectionPool
from egressgate.transport.error_body import RETRY_AFTER_MS_HEADER, decode_error
from egressgate.transport.http_connection import ClientConnection
from egressgate.transport.interfaces import Request, Response, StaleConnectionError
from egressgate.transport.resolver import SocketAddress
from egressgate.transport.signed import SIGNATURE_HEADER


def is_server_reply(request: Request, response: Response) -> bool:
    """Return whether `response` has the strongest evidence of its origin that the protocol offers."""
    if RETRY_AFTER_MS_HEADER in response.headers:  # It is unsigned, and a repeat would add to the overload.
        return True
    if request.has_valid_signature is not None:
        return request.has_valid_signature(response)
    if SIGNATURE_HEADER in request.headers:  # A relay does not know the server's key.
        return SIGNATURE_HEADER in response.headers
    content_type = response.headers.get("content-type", "")
    if response.status in (HTTPStatus.FORBIDDEN, HTTPStatus.NOT_FOUND):
        return False  # A stale route leads to another node, which refuses in the same format.
    if response.status != HTTPStatus.OK:
        return content_type.startswith(SIZE_CONTENT_TYPE) or _has_error_body(response)
    if "content-type" in request.headers:
        return content_type == request.headers["content-type"]
    return _has_signature_lines(response)  # Of `add-checkpoint`. A probe expects 404.


def _has_error_body(response: Response) -> bool:
    return not isinstance(decode_error(response), UnreachableError)


def _has_signature_lines(response: Response) -> bool:
    try:
        return bool(parse_signature_lines(response.body))
    except FormatError:
        return False


def _rank_unproven_reply(response: Response) -> tuple[bool, bool, bool]:
    """The greatest rank is most likely the server's. A standard witness's refusal has only its status."""
    is_client_error = HTTPStatus.BAD_REQUEST <= response.status < HTTPStatus.INTERNAL_SERVER_ERROR
    return SIGNATURE_HEADER in response.headers, _has_error_body(response), is_client_error


class AddressFailover:
    """The tries of one request. `exchange` makes one, and passes its connection to `claim_connection`."""

    def __init__(self, pool: ConnectionPool, request: Request, deadline: float) -> None:
        self.pool = pool
        self.request = request
        self.deadline = deadline
        # It is empty if the host has one address.
        self.used_connections: dict[SocketAddress, ClientConnection] = {}
        self._connections_by_task: dict[asyncio.Task[object] | None, ClientConnection] = {}  # The latest.
        self._try_count = 0
        self._has_unused_address = False
        self._unproven_replies: list[Response] = []

    def claim_connection(self, connection: ClientConnection) -> None:
        """Raise `UnavailableError` if its address was used, which shows that the others are unreachable."""
        self._connections_by_task[asyncio.current_task()] = connection
        if connection.address is None:
            return
        if connection.address in self.used_connections:
            self._has_unused_address = False
            connection.transport.abort()
            raise UnavailableError(f"no other address of {self.pool.route.authority} is reachable")
        self.used_connections[connection.address] = connection
        self._has_unused_address = len(self.used_connections) < connection.address_count

    async def send_request(self, exchange: "Exchange") -> Response:
        """Return the server's reply, or else the most plausible one, or else raise the first failure."""
        try:
            if self.request.monitor is not None:  # Its caller hedges.
                return await self._try_addresses(exchange)
            return await self._try_addresses_with_hedge(exchange)
        except UnavailableError:
            if not self._unproven_replies:
                raise
        return max(self._unproven_replies, key=_rank_unproven_reply)

    async def _try_addresses_with_hedge(self, exchange: "Exchange") -> Response:
        """An address that stays silent for half of the time competes with the others."""
        loop = asyncio.get_running_loop()
        tasks = [loop.create_task(self._try_addresses(exchange))]
        try:
            await asyncio.wait(tasks, timeout=(self.deadline - loop.time()) / 2)
            if not tasks[0].done() and self._has_unused_address:
                tasks.append(loop.create_task(self._try_addresses(exchange)))
                for outcome in asyncio.as_completed(tasks):
                    with contextlib.suppress(UnavailableError):
                        return await outcome
            return await tasks[0]
        finally:
            for task in tasks:
                if not (task.cancel() or task.cancelled()):
                    task.exception()  # Marks it as retrieved.

    async def _try_addresses(self, exchange: "Exchange") -> Response:
        """Raise `UnavailableError` unless an address returns the server's reply, or the host has only one."""
        loop, first_error = asyncio.get_running_loop(), None
        while True:
            used_count, is_repeat = len(self.used_connections), self._try_count > 0
            self._try_count += 1
            if is_repeat and self.request.record_repeat is not None:
                await self.request.record_repeat()
            try:
                connection, response = await exchange(self)
            except StaleConnectionError:
                if not is_repeat:
                    raise
                # The pool has closed its other idle connections too, so the address gets a new one.
                if address := self._connections_by_task[asyncio.current_task()].address:
                    del self.used_connections[address]
                self._has_unused_address = True
                continue
            except (UnavailableError, AuthorizationError) as error:
                first_error = first_error or str(error)
                if not used_count and (isinstance(error, AuthorizationError) or not self.used_connections):
                    raise
            else:
                if connection.address is None or is_server_reply(self.request, response):
                    self._demote_addresses(connection)
                    return response
                self._unproven_replies.append(response)
            has_connected = len(self.used_connections) > used_count
            if not (has_connected and self._has_unused_address and loop.time() < self.deadline):
                raise UnavailableError(first_error or "no address returned the server's reply")

    def _demote_addresses(self, working_connection: ClientConnection) -> None:
        for address, connection in self.used_connections.items():
            if connection is not working_connection:
                connection.demote_address(has_failed=True)
                self.pool.close_idle_connections(address)


Exchange = Callable[[AddressFailover], Awaitable[tuple[ClientConnection, Response]]]
