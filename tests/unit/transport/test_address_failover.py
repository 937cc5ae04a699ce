"""A host name with several addresses, as load balancers have, of which some do not lead to the server."""

import asyncio
import contextlib
import dataclasses
import math
import random
import socket
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any
from unittest import mock

import pytest
import uvloop
from msgspec.structs import replace

from egressgate.errors import NotFoundError, UnavailableError, UnreachableError
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.tlog.keys import KeyType
from egressgate.tlog.note import sign_text
from egressgate.tlog.witness_protocol import SIZE_CONTENT_TYPE
from egressgate.transport import http_connector, http_server, resolver, sockets
from egressgate.transport.address_failover import AddressFailover
from egressgate.transport.certificates import issue_tls_files
from egressgate.transport.error_body import JSON_CONTENT_TYPE, OverloadedError, encode_error
from egressgate.transport.group_client import GroupClient, ShardClient
from egressgate.transport.http_client import PooledHttpClient, create_internal_client
from egressgate.transport.http_server import serve_http
from egressgate.transport.interfaces import HttpClient, PeerIdentity, Request, Response, StaleConnectionError
from egressgate.transport.router import Router
from egressgate.transport.rpc import Call, Endpoint, call_endpoint
from egressgate.transport.signed import Credentials
from egressgate.transport.tls import create_server_context
from tests.simulation.runtime.loop import run_simulation
from tests.support.site_log import derive_key
from tests.unit.transport.support import ECHO, WAIT_TIMEOUT_SECONDS, Organisation, Text, echo_text

HOST = "gate.example.test"
URL = f"https://{HOST}"
MESSAGE = Text("a")
SIGNED_ECHO = Endpoint("/v1/signed-echo", Text, Text)
KEY = derive_key("server", KeyType.ED25519)
CREDENTIALS = Credentials(KEY, "server", KEY.verifier, random.Random(0))
COSIGNATURE = Response(200, sign_text(b"text\n", KEY).encode())
HTML_HEADERS = {"content-type": "text/html"}

# What an address does: a constant response, or the name of a behaviour in `serve_addresses`.
Behaviour = Response | str
FAULTS: dict[str, Behaviour] = {
    **{
        str(code): Response(code, b"<html>", HTML_HEADERS)
        for code in (200, 301, 403, 404, 413, 429, 500, 502, 522)
    },
    "503-json": Response(503, b'{"message":"no healthy upstream"}', {"content-type": JSON_CONTENT_TYPE}),
    "503-retry-after": Response(503, headers={"retry-after": "600"}),
    "another-node": encode_error(NotFoundError("no endpoint has this method and path")),
    **{
        name: name
        for name in ("untrusted-certificate", "other-role", "close-in-handshake", "close", "not-http")
    },
}


UNSERVED_FAULTS = ("no-handshake", *(name for name, behaviour in FAULTS.items() if behaviour == name))


@dataclasses.dataclass
class Addresses:
    http: PooledHttpClient
    behaviours: list[Behaviour]
    request_counts: list[int]


def create_router() -> Router:
    async def echo_signed_text(message: Text, _signer: object) -> Text:
        return message

    async def add_checkpoint(_request: Request) -> Response:
        return COSIGNATURE

    router = Router()
    router.add_endpoint(ECHO, echo_text, None)
    router.add_signed(SIGNED_ECHO, echo_signed_text, "server", KEY)
    router.add_raw("POST", "/add-checkpoint", add_checkpoint, None)
    return router


@contextlib.asynccontextmanager
async def serve_addresses(
    organisation: Organisation, monkeypatch: pytest.MonkeyPatch, *behaviours: Behaviour
) -> AsyncIterator[Addresses]:
    """Each address is a port of its own."""
    router, ports = create_router(), list[int]()

    def create_context(behaviour: Behaviour, index: int) -> ssl.SSLContext:
        is_trusted = behaviour != "untrusted-certificate"
        issuer = organisation if is_trusted else Organisation(organisation.directory / "other")
        identity = PeerIdentity("witness" if behaviour == "other-role" else "gate", "gate")
        tls = issue_tls_files(issuer.authority, organisation.directory / f"gate-{index}", identity, [HOST])
        return create_server_context(tls, require_client_certificate=False)

    async def start_server(index: int) -> int:
        async def answer_request(request: Request) -> Response:
            addresses.request_counts[index] += 1
            if isinstance(behaviour := addresses.behaviours[index], Response):
                return behaviour
            if behaviour == "no-reply":
                await asyncio.Future()
            response = await router.handle_request(request)
            return replace(response, body=response.body + b" ") if behaviour == "altered-body" else response

        async def break_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.closing(writer):
                await reader.read(1)
                writer.write(b"garbage\r\n\r\n" if behaviour == "not-http" else b"")

        context = create_context(behaviour := behaviours[index], index)
        if behaviour in ("no-handshake", "refused"):
            listener = stack.enter_context(socket.socket())
            listener.bind(("127.0.0.1", 0))
            if behaviour == "no-handshake":
                listener.listen()
            return listener.getsockname()[1]
        if behaviour in ("close-in-handshake", "close", "not-http"):
            server_context = None if behaviour == "close-in-handshake" else context
            server = await asyncio.start_server(break_connection, "127.0.0.1", 0, ssl=server_context)
            stack.callback(server.close)
            return server.sockets[0].getsockname()[1]
        front_router = Router()
        for method in ("GET", "POST"):
            front_router.add_raw(method, "/", answer_request, None, max_request_bytes=CHUNK_SIZE_BYTES)
        return (await stack.enter_async_context(serve_http("127.0.0.1:0", front_router, context))).port

    def look_up_host(host: str, port: int, flags: int = 0) -> list[resolver.SocketAddress]:
        if flags:
            raise socket.gaierror("not numeric")
        return [(socket.AF_INET, ("127.0.0.1", each)) for each in ports]

    async with contextlib.AsyncExitStack() as stack:
        monkeypatch.setitem(http_server._STATUS_LINES, 522, "HTTP/1.1 522 Connection Timed Out")
        ports += [await start_server(index) for index in range(len(behaviours))]
        monkeypatch.setattr(resolver, "look_up_host", look_up_host)
        http = await stack.enter_async_context(create_internal_client(organisation.issue_client(), ["gate"]))
        yield (addresses := Addresses(http, list(behaviours), [0] * len(behaviours)))


async def send_checkpoint(http: HttpClient) -> Text | Response:
    response = await http.send_request(
        URL, Request("POST", "/add-checkpoint", b"old 0"), WAIT_TIMEOUT_SECONDS
    )
    return MESSAGE if response.body == COSIGNATURE.body else response


async def send_relayed_request(http: HttpClient) -> Text:
    call = Call(SIGNED_ECHO, MESSAGE, CREDENTIALS)
    request = Request("POST", call.request.path, call.request.body, call.request.headers)
    return call.decode_reply(await http.send_request(URL, request, WAIT_TIMEOUT_SECONDS))


# Each makes one attempt, except `leader`.
CLIENTS: dict[str, Callable[[HttpClient], Awaitable[object]]] = {
    "unsigned": lambda http: call_endpoint(http, URL, ECHO, MESSAGE, WAIT_TIMEOUT_SECONDS),
    "signed": lambda http: call_endpoint(http, URL, SIGNED_ECHO, MESSAGE, WAIT_TIMEOUT_SECONDS, CREDENTIALS),
    "shard": lambda http: ShardClient(http, [URL], CREDENTIALS, fails_fast=True).call(
        SIGNED_ECHO, MESSAGE, WAIT_TIMEOUT_SECONDS
    ),
    "leader": lambda http: GroupClient(http, [URL]).call(ECHO, MESSAGE, WAIT_TIMEOUT_SECONDS),
    "relayed": send_relayed_request,
    "add-checkpoint": send_checkpoint,
}


@pytest.mark.parametrize(
    ("fault", "client"),
    [
        *((fault, client) for fault in FAULTS for client in CLIENTS),
        *(("altered-body", client) for client in ("signed", "shard")),
        *((fault, "shard") for fault in ("no-handshake", "no-reply")),
    ],
)
def test_call_succeeds_at_the_second_address_and_later_connections_start_there(
    organisation: Organisation, monkeypatch: pytest.MonkeyPatch, fault: str, client: str
) -> None:
    async def run_calls() -> None:
        async with serve_addresses(
            organisation, monkeypatch, FAULTS.get(fault, fault), "healthy"
        ) as addresses:
            assert await CLIENTS[client](addresses.http) == MESSAGE
            ranked_addresses = await addresses.http._connector.resolver.resolve_host(HOST, 443)
            assert ranked_addresses == resolver.look_up_host(HOST, 443)[::-1]
            assert await CLIENTS[client](addresses.http) == MESSAGE
            assert addresses.request_counts[1] >= 2
            assert (addresses.request_counts[0] > 0) == (fault not in UNSERVED_FAULTS)

    uvloop.run(run_calls())


def test_single_request_leaves_a_silent_address(
    organisation: Organisation, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def run_call() -> None:
        async with serve_addresses(organisation, monkeypatch, "no-reply", "healthy") as addresses:
            assert await call_endpoint(addresses.http, URL, ECHO, MESSAGE, 6) == MESSAGE

    uvloop.run(run_call())


SIZE_CONFLICT = Response(409, b"7\n", {"content-type": SIZE_CONTENT_TYPE})
NODE_ERROR = encode_error(UnavailableError("the log is loading"))


@pytest.mark.parametrize(
    ("behaviours", "expected_status", "expected_counts"),
    [
        ((NODE_ERROR, "healthy"), 503, [2, 0]),
        ((encode_error(OverloadedError("the queue is full", 1)), "healthy"), 503, [2, 0]),
        ((SIZE_CONFLICT, "healthy"), 409, [2, 0]),
        ((FAULTS["502"], FAULTS["500"], "healthy"), 200, [1, 1, 2]),
        ((FAULTS["502"], "untrusted-certificate", "healthy"), 200, [1, 0, 2]),
        ((FAULTS["502"], FAULTS["502"]), 502, [2, 2]),
        ((FAULTS["502"], FAULTS["404"]), 404, [2, 2]),
        ((FAULTS["404"], FAULTS["502"]), 404, [2, 2]),
        ((FAULTS["403"], FAULTS["another-node"]), 404, [2, 2]),
        ((FAULTS["404"], "refused"), 404, [2, 0]),
        ((FAULTS["404"], "untrusted-certificate"), 404, [2, 0]),
    ],
)
def test_each_address_gets_one_recorded_request_until_the_server_replies(
    organisation: Organisation,
    monkeypatch: pytest.MonkeyPatch,
    behaviours: tuple[Behaviour, ...],
    expected_status: int,
    expected_counts: list[int],
) -> None:
    async def send_requests() -> None:
        async def record_request() -> None:
            nonlocal recorded_count
            assert sum(addresses.request_counts) <= recorded_count
            recorded_count += 1

        recorded_count, request = 0, Request("POST", "/add-checkpoint", record_repeat=record_request)
        async with serve_addresses(organisation, monkeypatch, *behaviours) as addresses:
            for _ in range(2):
                await record_request()
                response = await addresses.http.send_request(URL, request, WAIT_TIMEOUT_SECONDS)
                assert response.status == expected_status
            assert addresses.request_counts == expected_counts
            assert sum(expected_counts) <= recorded_count

    uvloop.run(send_requests())


def test_repeat_after_a_stale_connection_from_before_the_second_address_is_recorded() -> None:
    """A connection has no `address` if its host had only one when it was opened."""
    first, second = (mock.Mock(address=(socket.AF_INET, (name, 443)), address_count=2) for name in "ab")
    tries = [(first, FAULTS["502"]), (mock.Mock(address=None), None), (second, COSIGNATURE)]
    record_repeat, sent_count = mock.AsyncMock(), 0

    async def exchange_messages(failover: AddressFailover) -> tuple[Any, Any]:
        nonlocal sent_count
        assert record_repeat.await_count == sent_count
        connection, response = tries[sent_count]
        failover.claim_connection(connection)
        sent_count += 1
        if response is None:
            raise StaleConnectionError("the connection was reset")
        return connection, response

    request = Request("POST", "/add-checkpoint", record_repeat=record_repeat)
    failover = AddressFailover(mock.Mock(), request, math.inf)
    assert uvloop.run(failover.send_request(exchange_messages)) == COSIGNATURE
    first.demote_address.assert_called_once()


def test_server_that_is_down_behind_every_address_changes_no_order_and_keeps_the_connections(
    organisation: Organisation, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def send_requests() -> None:
        async with serve_addresses(organisation, monkeypatch, FAULTS["502"], "healthy") as addresses:
            assert await CLIENTS["signed"](addresses.http) == MESSAGE
            addresses.behaviours[1] = FAULTS["502"]
            for _ in range(5):
                with pytest.raises(UnreachableError, match="HTTP status 502"):
                    await CLIENTS["signed"](addresses.http)
            assert len(addresses.http._pools[URL].connections) == 2
            ranked_addresses = await addresses.http._connector.resolver.resolve_host(HOST, 443)
            assert ranked_addresses == resolver.look_up_host(HOST, 443)[::-1]

    uvloop.run(send_requests())


def test_page_with_status_200_is_an_outage_and_no_failed_verification(
    organisation: Organisation, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def run_call() -> None:
        async with serve_addresses(organisation, monkeypatch, FAULTS["200"]) as addresses:
            with pytest.raises(UnreachableError, match="HTTP status 200"):
                await CLIENTS["unsigned"](addresses.http)

    uvloop.run(run_call())


def test_replicas_behind_a_public_url_start_at_different_addresses(
    organisation: Organisation, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def send_requests() -> None:
        answer = encode_error(OverloadedError("busy", 1))
        async with serve_addresses(organisation, monkeypatch, answer, answer, answer) as addresses:
            for member_id in (0, 1, 2, 0, 1, 2):
                url = f"https://{HOST}/shard-0-{member_id}"
                await addresses.http.send_request(url, Request("POST", "/"), WAIT_TIMEOUT_SECONDS)
            assert addresses.request_counts == [2, 2, 2]

    uvloop.run(send_requests())


def test_clients_spread_over_the_addresses_of_the_preferred_family(monkeypatch: pytest.MonkeyPatch) -> None:
    preferred = [(socket.AF_INET6, (f"2001:db8::{index}", 443)) for index in range(3)]

    def look_up_host(host: str, port: int, flags: int = 0) -> list[resolver.SocketAddress]:
        if flags:
            raise socket.gaierror("not numeric")
        return [preferred[0], (socket.AF_INET, ("192.0.2.1", 443)), *preferred[1:]]

    async def list_first_addresses() -> set[resolver.SocketAddress]:
        return {(await resolver.Resolver().resolve_host(HOST, 443, rotation=0))[0] for _ in range(200)}

    monkeypatch.setattr(resolver, "look_up_host", look_up_host)
    assert uvloop.run(list_first_addresses()) == set(preferred)


def send_bodies(http: HttpClient, member_id: int, count: int, size_bytes: int) -> Awaitable[list[Response]]:
    url, request = f"https://{HOST}/shard-0-{member_id}", Request("POST", "/", bytes(size_bytes))
    return asyncio.gather(*(http.send_request(url, request, WAIT_TIMEOUT_SECONDS) for _ in range(count)))


@pytest.fixture
def _long_handshake_timeouts(monkeypatch: pytest.MonkeyPatch) -> None:
    """On a busy machine, an overdue handshake would move to another address."""
    monkeypatch.setattr(http_connector, "HANDSHAKE_ATTEMPT_DELAY_SECONDS", WAIT_TIMEOUT_SECONDS)
    monkeypatch.setattr(sockets, "CONNECTION_ATTEMPT_DELAY_SECONDS", WAIT_TIMEOUT_SECONDS)


@pytest.mark.usefixtures("_long_handshake_timeouts")
@pytest.mark.parametrize(("size_bytes", "expected_counts"), [(CHUNK_SIZE_BYTES, [1, 1, 1]), (10, [0, 0, 3])])
def test_only_the_connections_of_an_upload_spread_over_the_addresses(
    organisation: Organisation, monkeypatch: pytest.MonkeyPatch, size_bytes: int, expected_counts: list[int]
) -> None:
    async def count_requests() -> list[int]:
        answer = encode_error(OverloadedError("busy", 1))
        async with serve_addresses(organisation, monkeypatch, answer, answer, answer) as addresses:
            await send_bodies(addresses.http, 0, 3, size_bytes)
            return sorted(addresses.request_counts)

    assert uvloop.run(count_requests()) == expected_counts


@pytest.mark.parametrize(
    ("has_failed", "elapsed_seconds", "expected_index"), [(True, 0, 0), (True, 61, 1), (False, 0, 1)]
)
def test_upload_prefers_an_unused_address_unless_that_has_just_failed(
    has_failed: bool, elapsed_seconds: float, expected_index: int
) -> None:
    async def select_address() -> resolver.SocketAddress:
        (host_resolver := resolver.Resolver()).demote_address(HOST, 443, addresses[1], has_failed=has_failed)
        await asyncio.sleep(elapsed_seconds)
        return host_resolver.sort_by_use(addresses, addresses[:1])[0]

    addresses = [(socket.AF_INET, (f"192.0.2.{index}", 443)) for index in range(2)]
    assert run_simulation(select_address()) == addresses[expected_index]


@pytest.mark.usefixtures("_long_handshake_timeouts")
def test_range_for_another_replica_avoids_the_address_that_has_lost_a_request(
    organisation: Organisation, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def count_requests() -> list[int]:
        answer = encode_error(OverloadedError("busy", 1))
        async with serve_addresses(organisation, monkeypatch, answer, answer) as addresses:
            for member_id in (0, 2):  # With two addresses, both start at the same one.
                await send_bodies(addresses.http, member_id, 1, CHUNK_SIZE_BYTES)
            (connection,) = addresses.http._pools[f"https://{HOST}/shard-0-0"].connections
            monkeypatch.setattr(connection, "is_exchange_lost", lambda _: True)
            await send_bodies(addresses.http, 2, 1, CHUNK_SIZE_BYTES)
            return sorted(addresses.request_counts)

    assert uvloop.run(count_requests()) == [1, 2]


@pytest.mark.usefixtures("_long_handshake_timeouts")
def test_connection_that_replaces_a_closed_one_goes_to_the_unused_address(
    organisation: Organisation, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def count_requests() -> list[int]:
        answer = encode_error(OverloadedError("busy", 1))
        async with serve_addresses(organisation, monkeypatch, answer, answer, answer) as addresses:
            await send_bodies(addresses.http, 0, 3, CHUNK_SIZE_BYTES)
            pool = addresses.http._pools[f"https://{HOST}/shard-0-0"]
            for connection in list(pool.connections):
                connection.connection_lost(None)
                await send_bodies(addresses.http, 0, 3, CHUNK_SIZE_BYTES)
            return addresses.request_counts

    assert uvloop.run(count_requests()) == [4, 4, 4]
