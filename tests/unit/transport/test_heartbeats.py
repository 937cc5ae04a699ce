"""A queued request gets heartbeats and then its own response, directly and through real reverse proxies."""

import asyncio
import contextlib
import random
import shutil
import subprocess
import tracemalloc
from collections import Counter
from collections.abc import AsyncIterator
from pathlib import Path

import pytest
import uvloop

from egressgate.errors import FormatError, UnavailableError
from egressgate.transport import deferred_response, heartbeats, request_queue, request_scheduler
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.calls import Attempt, run_call
from egressgate.transport.config import OutboundConfig
from egressgate.transport.deferred_response import PROBE_COUNT
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.http_message import MAX_HEADER_BYTES, encode_head
from egressgate.transport.http_server import ServerLimits, serve_http
from egressgate.transport.interfaces import Request, RequestMonitor, Response
from egressgate.transport.router import Router
from tests.support.machines import is_listening
from tests.unit.transport.support import WAIT_TIMEOUT_SECONDS, allocate_addresses, wait_until

NGINX_CONFIG = """
user root; daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
http {
  access_log off; client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp;
  scgi_temp_path tmp; upstream node { server NODE; keepalive 1; }
  server { listen LISTEN; location / { proxy_pass http://node; %s } }
}
"""
HAPROXY_CONFIG = """
global
  maxconn 1000  # Idle connections are kept only below a fifth of the file limit that this sets.
listen node
  mode http
  timeout connect 60s
  timeout client 60s
  timeout server 60s
  bind LISTEN
  server node NODE
"""
NGINX_COMMAND = "nginx -p . -c proxy.conf -e stderr"
PROXIES = {
    "nginx-defaults": (NGINX_COMMAND, NGINX_CONFIG % ""),
    "nginx-keepalive": (
        NGINX_COMMAND,
        NGINX_CONFIG % 'proxy_http_version 1.1; proxy_set_header Connection "";',
    ),
    "haproxy": ("haproxy -db -f proxy.conf", HAPROXY_CONFIG),
}


def encode_deferred_response(response: Response) -> bytes:
    return heartbeats.encode_deferred_prefix(response) + response.body


@contextlib.asynccontextmanager
async def run_proxy(name: str | None, directory: Path, node_port: int) -> AsyncIterator[str]:
    if name is None:
        yield f"http://127.0.0.1:{node_port}"
        return
    (command, config), (address,) = PROXIES[name], allocate_addresses(1)
    if shutil.which(command.split()[0]) is None:
        pytest.skip(f"{command.split()[0]} is not installed")
    config = config.replace("LISTEN", address).replace("NODE", f"127.0.0.1:{node_port}")
    (directory / "proxy.conf").write_text(config)
    with await asyncio.to_thread(subprocess.Popen, command.split(), cwd=directory) as process:
        try:
            await wait_until(lambda: is_listening(address))
            yield f"http://{address}"
        finally:
            process.kill()


def create_router(bodies: list[bytes]) -> Router:
    async def echo_body(request: Request) -> Response:
        bodies.append(request.body)
        return Response(409, request.body, {"x-handler": "echo"})

    router = Router()
    router.add_raw("POST", "/", echo_body, None, 2**20)
    return router


@pytest.fixture
def is_queue_running(monkeypatch: pytest.MonkeyPatch) -> asyncio.Event:
    """Every request is queued, and none starts while the event is clear."""
    event, start_batch = asyncio.Event(), request_queue._SizeClass.start_batch
    monkeypatch.setattr(request_scheduler, "MIN_BATCH_SIZE", 0)
    monkeypatch.setattr(
        request_queue._SizeClass, "start_batch", lambda *arguments: event.is_set() and start_batch(*arguments)
    )
    return event


def read_heartbeat_seconds(monitor: RequestMonitor) -> float:
    return progress.heartbeat_seconds if (progress := monitor.read_progress()) else 0.0


@pytest.mark.parametrize("proxy_name", [None, *PROXIES])
def test_queued_request_gets_heartbeats_and_then_its_response(
    proxy_name: str | None, is_queue_running: asyncio.Event, tmp_path: Path
) -> None:
    async def check_request(http, url: str, body: bytes) -> None:
        is_queue_running.clear()
        request = Request("POST", "/", body, monitor=(monitor := RequestMonitor()))
        task = asyncio.create_task(http.send_request(url, request, WAIT_TIMEOUT_SECONDS))
        await wait_until(lambda: read_heartbeat_seconds(monitor))
        first_seconds = read_heartbeat_seconds(monitor)
        await wait_until(lambda: read_heartbeat_seconds(monitor) > first_seconds)
        is_queue_running.set()
        response = await task
        assert (response.status, response.body, response.headers["x-handler"]) == (409, body, "echo")

    async def run() -> None:
        expected_bodies, bodies = [b"\x01\x02", random.Random(0).randbytes(500_000), b""], []
        async with (
            serve_http("127.0.0.1:0", create_router(bodies), None) as server,
            run_proxy(proxy_name, tmp_path, server.port) as url,
            create_outbound_client(OutboundConfig()) as http,
        ):
            for body in expected_bodies:
                await check_request(http, url, body)
            assert (bodies, server.overload_count, server.buffered_bytes) == (expected_bodies, 0, 0)
            connection_count = server.collect_metrics()["http_connections_total"]
            assert connection_count == 1 or proxy_name == "nginx-defaults"

    uvloop.run(run())


def test_client_that_reads_no_heartbeats_is_refused_with_growing_delays(
    is_queue_running: asyncio.Event, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def run() -> None:
        async with serve_http("127.0.0.1:0", create_router([]), None) as server:
            reader, writer = await asyncio.open_connection("127.0.0.1", server.port)
            for expected_seconds in (1, 2, 4, 4):
                writer.write(b"POST / HTTP/1.1\r\n\r\n")
                response = await reader.readuntil(b"}")
                assert response.startswith(b"HTTP/1.1 503")
                assert b"\r\nretry-after: %d\r\n" % expected_seconds in response
            assert not server.scheduler.queue

    monkeypatch.setattr(request_scheduler, "MAX_SILENT_WAIT_SECONDS", 0.1)
    monkeypatch.setattr(random, "uniform", min)
    uvloop.run(run())


def test_queued_large_bodies_leave_memory_for_small_ones(is_queue_running: asyncio.Event) -> None:
    async def run() -> None:
        limits, tasks = ServerLimits(max_buffered_bytes=450_000), []
        async with (
            serve_http("127.0.0.1:0", create_router([]), None, limits) as server,
            create_outbound_client(OutboundConfig()) as http,
        ):
            for size_bytes in [100_000] * 5 + [20_000] * 5:
                url, request = f"http://127.0.0.1:{server.port}", Request("POST", "/", bytes(size_bytes))
                tasks.append(asyncio.create_task(http.send_request(url, request, WAIT_TIMEOUT_SECONDS)))
                await wait_until(lambda: len(server.scheduler.queue) + server.overload_count == len(tasks))
            is_queue_running.set()
            assert [(await task).status for task in tasks] == [409] * 2 + [503] * 3 + [409] * 5

    uvloop.run(run())


@pytest.mark.parametrize(("is_served_elsewhere", "expected_pause_count"), [(True, 30), (False, PROBE_COUNT)])
def test_pauses_spread_only_if_their_clients_disconnect(
    is_served_elsewhere: bool,
    expected_pause_count: int,
    is_queue_running: asyncio.Event,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def send_request(http, url: str) -> None:
        monitor = RequestMonitor(closes_on_cancel=True)
        request = Request("POST", "/", monitor=monitor)
        task = asyncio.create_task(http.send_request(url, request, WAIT_TIMEOUT_SECONDS))
        await wait_until(lambda: read_heartbeat_seconds(monitor))
        first_seconds = read_heartbeat_seconds(monitor)
        counts["queued"] += 1
        await wait_until(lambda: read_heartbeat_seconds(monitor) != first_seconds)
        counts["paused"] += read_heartbeat_seconds(monitor) > 0
        if is_served_elsewhere:
            task.cancel()
        await asyncio.wait([task])

    async def run() -> None:
        async with (
            serve_http("127.0.0.1:0", create_router(bodies), None) as server,
            create_outbound_client(OutboundConfig()) as http,
        ):
            clients = asyncio.gather(
                *(send_request(http, f"http://127.0.0.1:{server.port}") for _ in range(30))
            )
            await wait_until(lambda: counts["queued"] == 30)
            server.scheduler.queued_responses._start_probes()
            await wait_until(lambda: counts["paused"] >= expected_pause_count)
            await wait_until(lambda: not (is_served_elsewhere and server.scheduler.queue))
            is_queue_running.set()
            await clients

    counts, bodies = Counter(), []
    for name in ("MIN_INTERVAL_SECONDS", "MAX_INTERVAL_SECONDS", "PROBE_INTERVAL_SECONDS", "PAUSE_SECONDS"):
        monkeypatch.setattr(deferred_response, name, 600)
    uvloop.run(run())
    assert (counts["paused"], len(bodies)) == (expected_pause_count, 0 if is_served_elsewhere else 30)


def test_clients_of_a_lone_busy_replica_are_served_by_its_peer(monkeypatch: pytest.MonkeyPatch) -> None:
    async def call_replicas(urls: list[str]) -> list[str]:
        def send_request(attempt: Attempt[str]):
            client = attempt.bind_client(http)
            return client.send_request(attempt.target, Request("POST", "/"), attempt.timeout_seconds)

        async with create_outbound_client(OutboundConfig()) as http:
            history, candidates = CallHistory(random.Random(0)), list(map(Candidate, urls))
            return list((await run_call(history, candidates, send_request, 3600)).replies)

    async def run() -> None:
        async with (
            serve_http("127.0.0.1:0", create_router([]), None) as busy_server,
            serve_http("127.0.0.1:0", create_router([]), None) as idle_server,
            asyncio.timeout(WAIT_TIMEOUT_SECONDS),
        ):
            monkeypatch.setattr(busy_server.scheduler.queue, "_start_batches", lambda _: None)
            urls = [f"http://127.0.0.1:{server.port}" for server in (busy_server, idle_server)]
            assert await asyncio.gather(*(call_replicas(urls) for _ in range(100))) == [urls[1:]] * 100

    monkeypatch.setattr(request_scheduler, "MIN_BATCH_SIZE", 0)
    uvloop.run(run())


def test_handler_sends_a_heartbeat_and_retired_connection_is_not_reused() -> None:
    async def run() -> None:
        async def wait_for_client(request: Request) -> Response:
            request.send_heartbeat(3600)
            await wait_until(lambda: read_heartbeat_seconds(monitor))
            timeouts_seconds.append(read_heartbeat_seconds(monitor))
            server.retire_connections()
            return Response(200)

        router, monitor, timeouts_seconds = Router(), RequestMonitor(), []
        router.add_raw("GET", "/", wait_for_client, None)
        async with (
            serve_http("127.0.0.1:0", router, None) as server,
            create_outbound_client(OutboundConfig()) as http,
        ):
            url, request = f"http://127.0.0.1:{server.port}", Request("GET", "/", monitor=monitor)
            for _ in range(2):
                assert (await http.send_request(url, request, WAIT_TIMEOUT_SECONDS)).status == 200
        assert all(12.6 < seconds < 13 + WAIT_TIMEOUT_SECONDS for seconds in timeouts_seconds)

    uvloop.run(run())


@pytest.mark.parametrize("seed", range(20))
def test_deferred_response_is_read_in_any_chunks_and_a_truncated_one_fails(seed: int) -> None:
    generator = random.Random(seed)
    expected = Response(200, generator.randbytes(generator.randrange(300)), {"name": "value"})
    stream = bytes(generator.choices(range(128), k=5)) + encode_deferred_response(expected)

    async def send_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        for remainder in (stream, stream[: generator.randrange(len(stream))]):
            await reader.readuntil(b"\r\n\r\n")
            headers = heartbeats.DEFERRED_HEADERS | {"transfer-encoding": "chunked"}
            writer.write(encode_head("HTTP/1.1 202 Accepted", headers))
            while chunk := remainder[: generator.randint(1, 8)]:
                writer.write(b"%x\r\n%b\r\n" % (len(chunk), chunk))
                remainder = remainder[len(chunk) :]
            writer.write(b"0\r\n\r\n")
        writer.close()

    async def run() -> None:
        async with (
            await asyncio.start_server(send_stream, "127.0.0.1", 0) as server,
            create_outbound_client(OutboundConfig()) as http,
        ):
            url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            assert await http.send_request(url, Request("GET", "/"), WAIT_TIMEOUT_SECONDS) == expected
            with pytest.raises(UnavailableError, match="invalid deferred response"):
                await http.send_request(url, Request("GET", "/"), WAIT_TIMEOUT_SECONDS)

    uvloop.run(run())


@pytest.mark.parametrize("has_length", [True, False])
@pytest.mark.parametrize(
    "stream",
    [
        *(encode_deferred_response(Response(status)) for status in (-1, 199, 1000, 2**16)),
        encode_deferred_response(Response(200, b"", {"name": "a" * MAX_HEADER_BYTES})),
        heartbeats.encode_heartbeat(1),
    ],
    ids=["negative-status", "interim-status", "four-digit-status", "17-bit-status", "headers", "truncated"],
)
def test_deferred_response_that_http_cannot_express_fails_its_request(
    stream: bytes, has_length: bool
) -> None:
    async def send_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await reader.readuntil(b"\r\n\r\n")
        headers = heartbeats.DEFERRED_HEADERS | ({"content-length": str(len(stream))} if has_length else {})
        writer.write(encode_head("HTTP/1.1 202 Accepted", headers) + stream)
        writer.close()

    async def run() -> None:
        loop_errors: list[object] = []
        asyncio.get_running_loop().set_exception_handler(lambda _, context: loop_errors.append(context))
        async with (
            await asyncio.start_server(send_stream, "127.0.0.1", 0) as server,
            create_outbound_client(OutboundConfig()) as http,
        ):
            url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            with pytest.raises(UnavailableError, match="invalid deferred response"):
                await http.send_request(url, Request("GET", "/"), WAIT_TIMEOUT_SECONDS)
        assert loop_errors == []

    uvloop.run(run())


def test_oversized_headers_are_refused_before_they_are_decoded() -> None:
    headers = dict.fromkeys(map(str, range(100_000)), "")
    stream = encode_deferred_response(Response(200, b"", headers))
    tracemalloc.start()
    try:
        with pytest.raises(FormatError):
            heartbeats.decode_deferred_response(stream)
        assert tracemalloc.get_traced_memory()[1] < len(stream)
    finally:
        tracemalloc.stop()
