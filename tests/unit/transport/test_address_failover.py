"""A host name with two addresses, of which the first accepts connections but serves no request."""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator

import pytest
import uvloop

from egressgate.errors import UnavailableError
from egressgate.transport import resolver
from egressgate.transport.certificates import issue_tls_files
from egressgate.transport.error_body import encode_error
from egressgate.transport.group_client import ShardClient
from egressgate.transport.http_client import create_internal_client
from egressgate.transport.http_server import serve_http
from egressgate.transport.interfaces import PeerIdentity, Request, Response
from egressgate.transport.router import Router
from egressgate.transport.tls import create_server_context
from tests.unit.transport.support import ECHO, WAIT_TIMEOUT_SECONDS, Organisation, Text, echo_text

HOST = "gate.example.test"
URL = f"https://{HOST}"


@contextlib.asynccontextmanager
async def serve_two_addresses(
    organisation: Organisation,
    monkeypatch: pytest.MonkeyPatch,
    first_response: Response | None,
    has_tls: bool,
) -> AsyncIterator[list[Request]]:
    """Yield the requests at the first address. Without `first_response` it never replies."""

    async def answer_request(request: Request) -> Response:
        requests.append(request)
        return first_response or await asyncio.Future()

    def look_up_host(host: str, port: int, flags: int = 0) -> list[resolver.SocketAddress]:
        if flags:
            raise socket.gaierror("not numeric")
        return [(socket.AF_INET, ("127.0.0.1", each)) for each in (first_port, second.port)]

    tls = issue_tls_files(
        organisation.authority, organisation.directory / "gate", PeerIdentity("gate", "gate"), [HOST]
    )
    context, requests = create_server_context(tls, require_client_certificate=True), []
    first_router, second_router = Router(), Router()
    first_router.add_raw("POST", ECHO.path, answer_request, None, 1024)
    second_router.add_endpoint(ECHO, echo_text, ["releaser"])
    monkeypatch.setattr(resolver, "look_up_host", look_up_host)
    async with (
        serve_http("127.0.0.1:0", first_router, context) as first,
        serve_http("127.0.0.1:0", second_router, context) as second,
    ):
        with socket.create_server(("127.0.0.1", 0)) as hung_listener:
            first_port = first.port if has_tls else hung_listener.getsockname()[1]
            yield requests


@pytest.mark.parametrize(
    ("first_response", "has_tls"),
    [(None, False), (None, True), (Response(502), True), (Response(503), True)],
    ids=["no-handshake", "no-reply", "502", "503"],
)
def test_call_succeeds_at_the_second_address_and_later_connections_start_there(
    organisation: Organisation,
    monkeypatch: pytest.MonkeyPatch,
    first_response: Response | None,
    has_tls: bool,
) -> None:
    async def run() -> None:
        async with (
            serve_two_addresses(organisation, monkeypatch, first_response, has_tls) as requests,
            create_internal_client(organisation.issue_client(), ["gate"]) as http,
        ):
            assert await ShardClient(http, [URL]).call(ECHO, Text("a"), WAIT_TIMEOUT_SECONDS) == Text("a")
            assert bool(requests) == has_tls
            addresses = await http._connector.resolver.resolve_host(HOST, 443)
            assert addresses == resolver.look_up_host(HOST, 443)[::-1]

    uvloop.run(run())


def test_error_of_the_node_itself_changes_no_address(
    organisation: Organisation, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def run() -> None:
        async with (
            serve_two_addresses(organisation, monkeypatch, encode_error(UnavailableError("busy")), True),
            create_internal_client(organisation.issue_client(), ["gate"]) as http,
        ):
            for _ in range(2):
                response = await http.send_request(URL, Request("POST", ECHO.path), WAIT_TIMEOUT_SECONDS)
                assert response.status == 503

    uvloop.run(run())
