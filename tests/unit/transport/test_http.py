import asyncio
import contextlib
import socket
import ssl
from contextlib import asynccontextmanager

import pytest
import uvloop
from msgspec import structs

from egressgate.errors import AuthorizationError, InputError, UnavailableError
from egressgate.transport import http_connection
from egressgate.transport.config import OutboundConfig
from egressgate.transport.http_client import create_internal_client, create_outbound_client
from egressgate.transport.http_server import ServerLimits, serve_http
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.router import Router
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.timing import HTTP_KEEPALIVE_INTERVAL_SECONDS
from egressgate.transport.tls import create_client_context, create_outbound_context, create_server_context
from tests.unit.transport.support import ECHO, WAIT_TIMEOUT_SECONDS, Organisation, Text, echo_text, wait_until

GET_PEER = Request("GET", "/peer")


class Handlers:
    def __init__(self):
        self.started_count = 0
        self.finished_count = 0
        self.is_released = asyncio.Event()
        self.router = Router()
        self.router.add_endpoint(ECHO, echo_text, ["releaser"])
        self.router.add_raw("GET", "/peer", self._get_peer, None)
        self.router.add_raw("POST", "/block", self._wait_for_release, None, max_request_bytes=16 << 20)

    async def _get_peer(self, request):
        return Response(200, f"{request.path} {request.peer and request.peer.role}".encode(), {"x-name": "a"})

    async def _wait_for_release(self, request):
        self.started_count += 1
        await self.is_released.wait()
        self.finished_count += 1
        return Response(200, request.body)


@asynccontextmanager
async def start_server(tls, *, require_client_certificate=False, **limits):
    handlers = Handlers()
    context = create_server_context(tls, require_client_certificate=require_client_certificate)
    async with serve_http("127.0.0.1:0", handlers.router, context, ServerLimits(**limits)) as server:
        yield f"https://127.0.0.1:{server.port}", handlers


@asynccontextmanager
async def start_raw_server(tls, handle_connection):
    context = create_server_context(tls, require_client_certificate=False)
    async with await asyncio.start_server(handle_connection, "127.0.0.1", 0, ssl=context) as server:
        yield f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"


async def send_internal(tls, url, request=GET_PEER):
    async with create_internal_client(tls, ["gate"]) as http:
        return await http.send_request(url, request, WAIT_TIMEOUT_SECONDS)


async def send_outbound(config, url, request=GET_PEER):
    async with create_outbound_client(config) as http:
        return await http.send_request(url, request, WAIT_TIMEOUT_SECONDS)


async def read_status(tls, url, data):
    port = int(url.rpartition(":")[2])
    reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=create_client_context(tls))
    writer.write(data)
    status_line = await asyncio.wait_for(reader.readline(), WAIT_TIMEOUT_SECONDS)
    writer.transport.abort()
    return int(status_line.split()[1]) if status_line else None


def test_server_sees_the_client_role_and_the_unmodified_path(organisation):
    async def run():
        tls = organisation.issue_client()
        async with (
            start_server(organisation.issue_server()) as (url, _),
            create_internal_client(tls, ["gate"]) as http,
        ):
            assert await call_endpoint(http, url, ECHO, Text("a"), WAIT_TIMEOUT_SECONDS) == Text("a")
            response = await http.send_request(
                url + "/", Request("GET", "/peer/%2F?a=1"), WAIT_TIMEOUT_SECONDS
            )
            assert (response.body, response.headers["x-name"]) == (b"/peer/%2F?a=1 releaser", "a")
            assert (await send_outbound(OutboundConfig(ca_file=tls.ca_file), url)).body == b"/peer None"
            assert (await send_internal(tls, url + "/peer/é x")).body == b"/peer/%C3%A9%20x/peer releaser"

    uvloop.run(run())


def test_required_certificate_excludes_anonymous_foreign_and_expired_clients(organisation, tmp_path):
    async def run():
        tls = organisation.issue_server()
        foreign_tls = Organisation(tmp_path / "other").issue_client()
        async with start_server(tls, require_client_certificate=True) as (url, _):
            with pytest.raises(UnavailableError):
                await send_outbound(OutboundConfig(ca_file=tls.ca_file), url)
            with pytest.raises(AuthorizationError, match=r"certificate of .* was refused"):
                await send_internal(foreign_tls, url)
            with pytest.raises(AuthorizationError, match="its issuer is O=other"):
                await send_internal(structs.replace(foreign_tls, ca_file=tls.ca_file), url)
            with pytest.raises(AuthorizationError, match="is not valid now"):
                await send_internal(organisation.issue_client(validity_days=-0.5), url)

    uvloop.run(run())


def test_server_with_another_role_on_the_same_host_receives_no_request(organisation):
    request_lines = []

    async def record_request(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            request_lines.append(await reader.readline())
            writer.write(b"HTTP/1.1 204 No Content\r\n\r\n")

    async def run():
        tls = organisation.issue_client()
        async with start_raw_server(organisation.issue_server("witness", "witness"), record_request) as url:
            with pytest.raises(AuthorizationError, match="does not have role gate"):
                await send_internal(tls, url, Request("POST", "/totals"))
            await send_outbound(OutboundConfig(ca_file=tls.ca_file), url, Request("GET", "/public"))

    uvloop.run(run())
    assert b"".join(request_lines) == b"GET /public HTTP/1.1\r\n"


def test_sequential_large_exchanges_share_one_connection(organisation):
    async def run():
        tls, request = organisation.issue_client(), Request("POST", "/block", bytes(range(256)) * (16 << 12))
        async with (
            start_server(organisation.issue_server()) as (url, handlers),
            create_internal_client(tls, ["gate"]) as http,
        ):
            handlers.is_released.set()
            for _ in range(5):
                response = await http.send_request(url, request, WAIT_TIMEOUT_SECONDS)
                assert (response.body == request.body, response.headers.get("connection")) == (True, None)

    uvloop.run(run())


def test_old_authenticated_connection_closes_after_its_active_request(organisation):
    async def run():
        async with start_server(organisation.issue_server(), max_authenticated_seconds=2) as (url, handlers):
            request = Request("POST", "/block", b"a")
            blocked = asyncio.create_task(send_internal(organisation.issue_client(), url, request))
            await wait_until(lambda: handlers.started_count)
            # This later connection is idle, so its close shows that the first one has reached the limit too.
            assert await read_status(organisation.issue_client("auditor"), url, b"") is None
            handlers.is_released.set()
            assert ((await blocked).body, (await blocked).headers["connection"]) == (b"a", "close")

    uvloop.run(run())


def test_client_certificate_cannot_serve(organisation):
    async def run():
        async with start_server(organisation.issue_client("auditor")) as (url, _):
            with pytest.raises(AuthorizationError):
                await send_internal(organisation.issue_client(), url)

    uvloop.run(run())


def test_tls_1_2_is_refused(organisation):
    async def run():
        tls = organisation.issue_server()
        context = create_outbound_context(OutboundConfig(ca_file=tls.ca_file))
        context.minimum_version = context.maximum_version = ssl.TLSVersion.TLSv1_2
        async with start_server(tls) as (url, _):
            with pytest.raises((ssl.SSLError, ConnectionError)):
                await asyncio.open_connection("127.0.0.1", int(url.rpartition(":")[2]), ssl=context)

    uvloop.run(run())


def test_environment_variables_change_neither_roots_nor_proxy(organisation, monkeypatch, tmp_path):
    async def run():
        tls = organisation.issue_server()
        async with start_server(tls) as (url, _):
            monkeypatch.setenv("SSL_CERT_FILE", str(tls.ca_file))
            monkeypatch.setenv("SSLKEYLOGFILE", str(tmp_path / "secrets"))
            monkeypatch.setenv("HTTPS_PROXY", url.replace("https", "http"))
            with pytest.raises(AuthorizationError):
                await send_outbound(OutboundConfig(), url)
            assert (await send_outbound(OutboundConfig(ca_file=tls.ca_file), url)).status == 200

    uvloop.run(run())
    assert not (tmp_path / "secrets").exists()


def test_internal_client_refuses_plain_http(organisation):
    async def run():
        async with serve_http("127.0.0.1:0", Handlers().router, None) as server:
            with pytest.raises(InputError, match="https://HOST"):
                await send_internal(organisation.issue_client(), f"http://127.0.0.1:{server.port}")

    uvloop.run(run())


@pytest.mark.parametrize(
    ("role", "remainder", "status"),
    [
        ("releaser", b"Content-Length: 1001\r\n\r\n", 400),
        ("releaser", b"Transfer-Encoding: chunked\r\n\r\n3e9\r\n" + bytes(1001) + b"\r\n", 400),
        ("releaser", b"Content-Length: 10\r\nExpect: 100-continue\r\n\r\n", 100),
        ("releaser", b"Content-Length: 10\r\n\r\n", 503),
        ("auditor", b"Content-Length: 10\r\n\r\n", 403),
    ],
    ids=["oversized", "oversized-chunked", "continue", "late", "forbidden"],
)
def test_server_replies_without_the_complete_body(organisation, role, remainder, status):
    async def run():
        request_timeout_seconds = 0.05 if status == 503 else 2 * WAIT_TIMEOUT_SECONDS
        async with start_server(
            organisation.issue_server(), request_timeout_seconds=request_timeout_seconds
        ) as (
            url,
            _,
        ):
            data = b"POST /v1/echo HTTP/1.1\r\nHost: a\r\n" + remainder
            assert await read_status(organisation.issue_client(role), url, data) == status

    uvloop.run(run())


@pytest.mark.parametrize("limits", [{"max_active_requests": 1}, {"max_buffered_bytes": 12 << 20}], ids=str)
def test_overloaded_server_replies_503_and_recovers(organisation, limits):
    async def run():
        tls = organisation.issue_client()
        request = Request("POST", "/block", bytes(range(256)) * (8 << 12))
        async with start_server(organisation.issue_server(), **limits) as (url, handlers):
            blocked = asyncio.create_task(send_internal(tls, url, request))
            await wait_until(lambda: handlers.started_count == 1)
            assert (await send_internal(tls, url, request)).status == 503
            handlers.is_released.set()
            assert (await blocked).body == request.body
            assert (await send_internal(tls, url, request)).status == 200

    uvloop.run(run())


def test_incomplete_large_body_gives_way_to_a_small_one(organisation: Organisation) -> None:
    async def run() -> None:
        tls, handlers, size_bytes = organisation.issue_client(), Handlers(), 1 << 20
        context = create_server_context(organisation.issue_server(), require_client_certificate=False)
        limits = ServerLimits(max_buffered_bytes=size_bytes)
        async with serve_http("127.0.0.1:0", handlers.router, context, limits) as server:
            url = f"https://127.0.0.1:{server.port}"
            header = b"POST /block HTTP/1.1\r\ncontent-length: %d\r\n\r\n" % (size_bytes + 1)
            slow_request = asyncio.create_task(read_status(tls, url, header + bytes(size_bytes)))
            await wait_until(lambda: server.buffered_bytes == size_bytes)
            handlers.is_released.set()
            assert (await send_internal(tls, url, Request("POST", "/block", b"a"))).status == 200
            assert await slow_request == 503

    uvloop.run(run())


def test_handler_finishes_after_its_client_disconnects(organisation):
    async def run():
        tls = organisation.issue_client()
        async with start_server(organisation.issue_server()) as (url, handlers):
            blocked = asyncio.create_task(send_internal(tls, url, Request("POST", "/block", b"a")))
            await wait_until(lambda: handlers.started_count == 1)
            blocked.cancel()
            await asyncio.wait([blocked])
            await send_internal(tls, url)
            handlers.is_released.set()
            await wait_until(lambda: handlers.finished_count == 1)

    uvloop.run(run())


def test_connection_is_reused_and_a_request_is_never_resent_or_redirected(organisation):
    requests_by_connection = []

    async def reply_once(reader, writer):
        requests_by_connection.append([await reader.readuntil(b"\r\n\r\n")])
        writer.write(
            b"HTTP/1.1 302 Found\r\nLocation: /other\r\nSet-Cookie: a=b\r\nContent-Length: 0\r\n\r\n"
        )
        requests_by_connection[-1].append(await reader.readuntil(b"\r\n\r\n"))
        writer.transport.abort()

    async def run():
        tls = organisation.issue_client()
        async with (
            start_raw_server(organisation.issue_server(), reply_once) as url,
            create_internal_client(tls, ["gate"]) as http,
        ):
            assert (await http.send_request(url, GET_PEER, WAIT_TIMEOUT_SECONDS)).status == 302
            with pytest.raises(UnavailableError):
                await http.send_request(url, GET_PEER, WAIT_TIMEOUT_SECONDS)
        host = url.removeprefix("https://")
        expected = f"GET /peer HTTP/1.1\r\nhost: {host}\r\negressgate-heartbeats: 1\r\n\r\n".encode()
        assert requests_by_connection == [[expected, expected]]

    uvloop.run(run())


def test_oversized_reply_is_refused(organisation, monkeypatch):
    async def run():
        monkeypatch.setattr(http_connection, "MAX_REPLY_BYTES", 100)
        tls, request = organisation.issue_client(), Request("POST", "/block", bytes(100))
        async with start_server(organisation.issue_server()) as (url, handlers):
            handlers.is_released.set()
            assert (await send_internal(tls, url, request)).body == request.body
            with pytest.raises(UnavailableError, match="exceeds 100 bytes"):
                await send_internal(tls, url, structs.replace(request, body=bytes(101)))

    uvloop.run(run())


def test_accepted_connection_has_keepalive_probes(organisation):
    async def run():
        context = create_server_context(organisation.issue_server(), require_client_certificate=False)
        async with (
            serve_http("127.0.0.1:0", Handlers().router, context) as server,
            create_internal_client(organisation.issue_client(), ["gate"]) as http,
        ):
            await http.send_request(f"https://127.0.0.1:{server.port}", GET_PEER, WAIT_TIMEOUT_SECONDS)
            (connection,) = server.connections
            get_option = connection.transport.get_extra_info("socket").getsockopt
            assert get_option(socket.SOL_SOCKET, socket.SO_KEEPALIVE) == 1
            assert get_option(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) == HTTP_KEEPALIVE_INTERVAL_SECONDS

    uvloop.run(run())


def test_refused_client_presents_its_reloaded_certificate(organisation):
    async def run():
        tls, accepted_tls = organisation.issue_client("auditor"), organisation.issue_client()
        async with (
            start_server(organisation.issue_server()) as (url, _),
            create_internal_client(tls, ["gate"]) as http,
        ):
            with pytest.raises(AuthorizationError):
                await call_endpoint(http, url, ECHO, Text("a"), WAIT_TIMEOUT_SECONDS)
            tls.certificate_file.write_bytes(accepted_tls.certificate_file.read_bytes())
            tls.key_file.write_bytes(accepted_tls.key_file.read_bytes())
            http.context.reload_files()
            assert await call_endpoint(http, url, ECHO, Text("a"), WAIT_TIMEOUT_SECONDS) == Text("a")

    uvloop.run(run())
