"""The server against raw request bytes, and the client against raw response bytes and proxies."""

import asyncio
import http.client
import re
from contextlib import asynccontextmanager, closing, suppress

import pytest
import uvloop
from hypothesis import given, settings
from hypothesis import strategies as st

from egressgate.errors import AuthorizationError, UnavailableError
from egressgate.transport.config import OutboundConfig
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.http_server import ServerLimits, serve_http
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.router import Router
from egressgate.transport.rpc import Endpoint
from egressgate.transport.tls import create_server_context
from tests.support.site_log import derive_key
from tests.unit.transport.support import WAIT_TIMEOUT_SECONDS, Text, echo_text, wait_until

GET_ROOT = Request("GET", "/")
LAST_REQUEST = b"GET / HTTP/1.1\r\nConnection: close\r\n\r\n"
CHUNKED_HEAD = b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n"


def start_echo_server(context=None, is_released=None, **limits):
    async def echo_request(request):
        if is_released is not None:
            await is_released.wait()
        return Response(200, request.body + request.headers.get("x-suffix", "").encode())

    router = Router()
    for method in ("GET", "POST"):
        router.add_raw(method, "/", echo_request, None, max_request_bytes=100)
    return serve_http("127.0.0.1:0", router, context, ServerLimits(**limits))


async def exchange_bytes(port, *parts):
    """Send `parts`, and return the status codes and bytes that the server sends until it has to close."""
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    with closing(writer):
        for part in parts:
            writer.write(part)
            await asyncio.sleep(0)
        received = b""
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while b"connection: close" not in received and (data := await reader.read(65536)):
                received += data
    return [int(status) for status in re.findall(rb"HTTP/1\.1 (\d+)", received)], received


@pytest.mark.parametrize(
    ("data", "statuses", "ending"),
    [
        (b"GET / HTTP/1.0\r\n\r\n", [200], b"\r\n\r\n"),
        (b"HEAD / HTTP/1.0\r\n\r\n", [404], b"\r\n\r\n"),
        (
            CHUNKED_HEAD + b"Connection: close\r\n\r\n1\r\na\r\n2\r\nbc\r\n0\r\nx-suffix: d\r\n\r\n",
            [200],
            b"abc",
        ),
        (CHUNKED_HEAD + b"Content-Length: 5\r\n\r\n0\r\n\r\n", [400], b"}"),
        (b"POST / HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nab", [400], b"}"),
        (b"POST / HTTP/1.1\r\nContent-Length: -1\r\n\r\n", [400], b"}"),
        (b"GET / HTTP/1.1\r\nx: " + b"a" * 400_000, [400], b"}"),
        (b"POST / HTTP/1.1\r\nContent-Length: 1\r\n\r\na" + LAST_REQUEST, [200], b"a"),
        (b"\x16\x03\x01", [400], b"}"),
    ],
    ids=[
        "1.0",
        "head",
        "trailer",
        "two-framings",
        "two-lengths",
        "negative",
        "long-header",
        "pipelined",
        "tls",
    ],
)
def test_server_answers_once_and_closes(data, statuses, ending):
    async def run():
        async with start_echo_server() as server:
            actual_statuses, received = await exchange_bytes(server.port, data)
            assert (actual_statuses, received[-len(ending) :]) == (statuses, ending)
            assert b"\r\ndate: " in received

    uvloop.run(run())


REQUEST_FRAGMENTS = [
    b"GET / HTTP/1.1\r\n",
    b"POST / HTTP/1.1\r\n",
    b"PUT / HTTP/1.1\r\n",
    CHUNKED_HEAD,
    b"Content-Length: 3\r\n",
    b"Content-Length: 101\r\n",
    b"Expect: 100-continue\r\n",
    b"Connection: upgrade\r\nUpgrade: h2c\r\n",
    b"3\r\nabc\r\n",
    b"0\r\n",
    b"\r\n",
    b"\r\n",
    b"abc",
    b"\xff",
]


@settings(derandomize=True, max_examples=300, deadline=None)
@given(st.sampled_from(REQUEST_FRAGMENTS[:4]), st.lists(st.sampled_from(REQUEST_FRAGMENTS), max_size=10))
def test_arbitrary_request_bytes_leak_no_buffer_task_or_exception(start_line, fragments):
    async def run():
        contexts = []
        asyncio.get_running_loop().set_exception_handler(lambda loop, context: contexts.append(context))
        async with start_echo_server() as server:
            _, writer = await asyncio.open_connection("127.0.0.1", server.port)
            for fragment in (start_line, *fragments):
                writer.write(fragment)
                await asyncio.sleep(0)
            writer.close()
            assert (await exchange_bytes(server.port, LAST_REQUEST))[0] == [200]
            await wait_until(lambda: not server.connections)
            assert (server.buffered_bytes, server.scheduler.tasks, contexts) == (0, {}, [])

    uvloop.run(run())


def test_standard_library_client_reuses_its_connection_after_a_refusal():
    def send_requests(port):
        with closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
            for method, status in [("GET", 200), ("DELETE", 404), ("HEAD", 404), ("GET", 200)]:
                connection.request(method, "/")
                with connection.getresponse() as response:
                    response.read()
                    assert response.status == status

    async def run():
        async with start_echo_server() as server:
            await asyncio.to_thread(send_requests, server.port)
            assert server.collect_metrics()["http_connections_total"] == 1

    uvloop.run(run())


def test_connection_limit_evicts_an_idle_connection_and_not_an_active_one():
    async def run():
        is_released = asyncio.Event()
        async with start_echo_server(is_released=is_released, max_connections=2) as server:
            first = asyncio.create_task(exchange_bytes(server.port, LAST_REQUEST))
            await wait_until(lambda: server.scheduler.tasks)
            idle = asyncio.create_task(exchange_bytes(server.port, b"GET /"))
            await wait_until(lambda: len(server.connections) == 2)
            last = asyncio.create_task(exchange_bytes(server.port, LAST_REQUEST))
            with suppress(ConnectionResetError):
                assert (await idle)[0] == []
            is_released.set()
            assert (await first)[0] == (await last)[0] == [200]

    uvloop.run(run())


def test_cancelled_call_keeps_its_connection_and_its_reply_reaches_no_other_call():
    async def run():
        is_released = asyncio.Event()
        async with (
            start_echo_server(None, is_released) as server,
            create_outbound_client(OutboundConfig()) as client,
        ):

            def send_body(body):
                request = Request("POST", "/", body)
                return asyncio.create_task(
                    client.send_request(f"http://127.0.0.1:{server.port}", request, 60)
                )

            cancelled = send_body(b"cancelled")
            await wait_until(lambda: server.scheduler.tasks)
            cancelled.cancel()
            second = send_body(b"second")
            await wait_until(lambda: len(server.scheduler.tasks) == 2)
            is_released.set()
            assert (await second).body == b"second"
            assert (await send_body(b"third")).body == b"third"
            assert server.collect_metrics()["http_open_connections"] == 2

    uvloop.run(run())


@asynccontextmanager
async def start_stream_server(handle_connection, context=None):
    async with await asyncio.start_server(handle_connection, "127.0.0.1", 0, ssl=context) as server:
        yield f"127.0.0.1:{server.sockets[0].getsockname()[1]}"


async def send_outbound(url, request=GET_ROOT, **config):
    async with create_outbound_client(OutboundConfig(**config)) as client:
        return await client.send_request(url, request, WAIT_TIMEOUT_SECONDS)


@pytest.mark.parametrize(
    ("data", "body"),
    [
        (b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n1\r\nb\r\n0\r\n\r\n", b"ab"),
        (b"HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nab", b"ab"),
        (b"HTTP/1.0 200 OK\r\n\r\nab", b"ab"),
        (b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nabHTTP/1.1 200 OK\r\n\r\n", b"ab"),
        (b"HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nab", None),
        (b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n", None),
        (b"SSH-2.0\r\n", None),
        (b"", None),
    ],
    ids=[
        "chunked",
        "informational",
        "until-close",
        "surplus",
        "truncated",
        "no-last-chunk",
        "not-http",
        "empty",
    ],
)
def test_client_returns_a_complete_body_or_is_unavailable(data, body):
    async def send_response(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(data)
        writer.close()

    async def run():
        async with start_stream_server(send_response) as address:
            with suppress(UnavailableError):
                return (await send_outbound(f"http://{address}")).body
        return None

    assert uvloop.run(run()) == body


@pytest.mark.parametrize("request_", [Request("GET", "/\r\nx: y"), Request("GET", "/", b"", {"x": "\ny: z"})])
def test_line_break_cannot_add_a_header(request_):
    async def run():
        async with start_echo_server() as server:
            with pytest.raises(ValueError, match="control character"):
                await send_outbound(f"http://127.0.0.1:{server.port}", request_)

    uvloop.run(run())


async def copy_stream(reader, writer):
    with closing(writer), suppress(OSError):
        while data := await reader.read(65536):
            writer.write(data)


@pytest.mark.parametrize(
    "reply_headers",
    [
        b"",
        b"Content-Length: 0\r\nConnection: close\r\n",
        b"Content-Length: 7\r\n",
        b"Transfer-Encoding: chunked\r\nContent-Length: 0\r\n",
    ],
)
@pytest.mark.parametrize("scheme", ["http", "https"])
def test_proxy_tunnel_needs_credentials_and_verifies_the_server(organisation, scheme, reply_headers):
    tls = organisation.issue_server()
    context = create_server_context(tls, require_client_certificate=False)

    async def run():
        async def open_tunnel(reader, writer):
            head = await reader.readuntil(b"\r\n\r\n")
            if not head.endswith(b"proxy-authorization: Basic Z2F0ZTpwQHNz\r\n\r\n"):
                writer.write(b"HTTP/1.1 407 Proxy Authentication Required\r\nContent-Length: 2\r\n\r\nno")
                writer.close()
                return
            targets.append(head.split()[:2])
            upstream_reader, upstream_writer = await asyncio.open_connection("127.0.0.1", server.port)
            writer.write(b"HTTP/1.1 200 Connection established\r\n%s\r\n" % reply_headers)
            await asyncio.gather(copy_stream(reader, upstream_writer), copy_stream(upstream_reader, writer))

        targets = []
        proxy_context = context if scheme == "https" else None
        async with (
            start_echo_server(context) as server,
            start_stream_server(open_tunnel, proxy_context) as proxy,
        ):
            url, request = f"https://127.0.0.1:{server.port}", Request("POST", "/", b"ab")
            config = OutboundConfig(ca_file=tls.ca_file, proxy_url=f"{scheme}://gate:p%40ss@{proxy}")
            async with create_outbound_client(config) as client:
                for _ in range(2):
                    assert (await client.send_request(url, request, WAIT_TIMEOUT_SECONDS)).body == b"ab"
                assert targets == [[b"CONNECT", f"127.0.0.1:{server.port}".encode()]]
                with pytest.raises(AuthorizationError, match="Hostname mismatch"):
                    await client.send_request(url.replace("127.0.0.1", "localhost"), request, 60)
            with pytest.raises(UnavailableError, match="407") as raised:
                await send_outbound(url, ca_file=tls.ca_file, proxy_url=f"{scheme}://gate:wrong@{proxy}")
            assert "wrong" not in str(raised.value)
            direct = {"proxy_url": f"{scheme}://{proxy}", "direct_hosts": ("127.0.0.1",)}
            assert (await send_outbound(url, ca_file=tls.ca_file, **direct)).status == 200

    uvloop.run(run())


def test_server_ignores_the_upgrade_header_of_a_post():
    request = b"POST / HTTP/1.1\r\nConnection: upgrade, close\r\nUpgrade: h2c\r\nContent-Length: 3\r\n\r\nabc"

    async def send_request():
        async with start_echo_server() as server:
            return await exchange_bytes(server.port, request)

    statuses, received = uvloop.run(send_request())
    assert (statuses, received[-3:]) == ([200], b"abc")


async def deliver_reads(*reads):
    """Like `exchange_bytes`, but the server's protocol gets each of `reads` in exactly one call."""
    async with start_echo_server() as server:
        reader, writer = await asyncio.open_connection("127.0.0.1", server.port)
        with closing(writer):
            await wait_until(lambda: server.connections)
            (connection,) = server.connections
            for data in reads:
                connection.data_received(data)
                await asyncio.gather(*server.scheduler.tasks.values())
            connection.retire_connection()
            received = await asyncio.wait_for(reader.read(), WAIT_TIMEOUT_SECONDS)
    return [int(status) for status in re.findall(rb"HTTP/1\.1 (\d+)", received)], received


UPGRADE_HEADERS = b"Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AAMAAABk\r\n"


@pytest.mark.parametrize("headers", [b"", UPGRADE_HEADERS], ids=["plain", "upgrade"])
@pytest.mark.parametrize("read_bytes", [1000, 65_536, 200_000])
@pytest.mark.parametrize(("head_bytes", "expected_status"), [(65_536, 200), (65_537, 400), (70_000, 400)])
def test_header_limit_does_not_depend_on_read_sizes(head_bytes, expected_status, read_bytes, headers):
    head = (b"POST / HTTP/1.1\r\n%bContent-Length: 3\r\nx: " % headers).ljust(head_bytes - 4, b"a")
    data = head + b"\r\n\r\nabc"
    reads = [data[offset : offset + read_bytes] for offset in range(0, len(data), read_bytes)]
    assert uvloop.run(deliver_reads(*reads))[0] == [expected_status]


@pytest.mark.parametrize("read_bytes", [1, 1000])
@pytest.mark.parametrize(
    ("method", "framing", "expected_statuses"),
    [
        (b"POST", b"Content-Length: 37\r\n\r\n%b", [200, 200]),
        (b"POST", b"Expect: 100-continue\r\nContent-Length: 37\r\n\r\n%b", [100, 200, 200]),
        (b"POST", b"Transfer-Encoding: chunked\r\n\r\n25\r\n%b\r\n0\r\n\r\n", [200, 200]),
        (b"POST", b"Transfer-Encoding: gzip\r\n\r\n%b", [400]),
        (b"POST", b"Transfer-Encoding: gzip\r\nTransfer-Encoding:\r\n\r\n%b", [400]),
        (b"POST", b"Transfer-Encoding: chunked\r\nContent-Length: 0\r\n\r\n%b", [400]),
        (b"POST", b"Content-Length: 37\r\nContent-Length: 0\r\n\r\n%b", [400]),
        (b"POST", b"Content-Length: 101\r\n\r\n%b", [400]),
        (b"PUT", b"Content-Length: 38\r\n\r\n%b", [404]),
    ],
)
def test_body_after_an_upgrade_header_is_never_parsed_as_a_request(
    method, framing, expected_statuses, read_bytes
):
    data = b"%b / HTTP/1.1\r\n%b%b" % (method, UPGRADE_HEADERS, framing % LAST_REQUEST)
    reads = [data[offset : offset + read_bytes] for offset in range(0, len(data), read_bytes)]
    statuses, received = uvloop.run(deliver_reads(*reads, b"GET / HTTP/1.1\r\n%b\r\n" % UPGRADE_HEADERS))
    assert statuses == expected_statuses
    assert (LAST_REQUEST in received) == (200 in statuses)


@pytest.mark.parametrize(("field_bytes", "expected_status"), [(65_000, 200), (70_000, 400)])
@pytest.mark.parametrize(
    "template",
    [
        CHUNKED_HEAD + b"\r\n1\r\na\r\n0\r\nx: %b\r\n\r\n",
        b"PUT / HTTP/1.1\r\n\r\nGET / HTTP/1.1\r\nx: %b\r\n\r\n",
        b"PUT / HTTP/1.1\r\n\r\nGET /%b HTTP/1.1\r\n\r\n",
    ],
    ids=["trailer", "pipelined-field", "pipelined-path"],
)
def test_header_limit_covers_fields_in_the_read_of_an_earlier_part(template, field_bytes, expected_status):
    assert uvloop.run(deliver_reads(template % (b"a" * field_bytes)))[0][-1] == expected_status


@pytest.mark.parametrize(
    ("content_type", "size_bytes", "expected_status"),
    [(b"json", 2**21, 100), (b"json", 2**21 + 1, 400), (b"msgpack", 2**21 + 1, 100)],
)
def test_signed_json_beyond_its_limit_is_refused_before_its_body(content_type, size_bytes, expected_status):
    async def run():
        router = Router()
        router.add_signed(Endpoint("/", Text, Text, 2**22), echo_text, "audience", derive_key("reply"))
        async with serve_http("127.0.0.1:0", router, None) as server:
            reader, writer = await asyncio.open_connection("127.0.0.1", server.port)
            with closing(writer):
                writer.write(
                    b"POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Type: application/%b\r\n"
                    b"Content-Length: %d\r\n\r\n" % (content_type, size_bytes)
                )
                return await asyncio.wait_for(reader.readline(), WAIT_TIMEOUT_SECONDS)

    assert int(uvloop.run(run()).split()[1]) == expected_status
