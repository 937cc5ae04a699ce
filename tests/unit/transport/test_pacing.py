"""The kernel paces the large bodies of distant connections."""

import socket
from pathlib import Path

import pytest
import uvloop

from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.transport import sockets
from egressgate.transport.config import OutboundConfig
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.http_server import serve_http
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.router import Router
from tests.unit.transport.test_connections import WAIT_TIMEOUT_SECONDS, Organisation, serve_echo


@pytest.mark.parametrize(
    ("size_bytes", "is_distant", "is_paced"),
    [(CHUNK_SIZE_BYTES, True, True), (CHUNK_SIZE_BYTES, False, False), (100, True, False)],
)
def test_only_a_large_body_to_a_distant_server_is_paced(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, size_bytes: int, is_distant: bool, is_paced: bool
) -> None:
    async def read_max_rate() -> int:
        async with serve_echo(Organisation(tmp_path)) as (http, url):
            await http.send_request(url, Request("GET", "/"), WAIT_TIMEOUT_SECONDS)
            (connection,) = http._pools[url].connections
            with connection.detector.socket.dup() as tcp_socket:
                await http.send_request(url, Request("POST", "/", bytes(size_bytes)), WAIT_TIMEOUT_SECONDS)
                return tcp_socket.getsockopt(socket.SOL_SOCKET, sockets.SO_MAX_PACING_RATE)

    monkeypatch.setattr(sockets, "MIN_PACED_ROUND_TRIP_SECONDS", 0 if is_distant else 1000)
    assert (uvloop.run(read_max_rate()) > 0) == is_paced


@pytest.mark.parametrize(("stale_rate_seconds", "expected_name"), [(0, b"reno"), (1000, b"bbr")])
def test_idle_connection_leaves_bbr_until_its_next_large_body(
    monkeypatch: pytest.MonkeyPatch, stale_rate_seconds: float, expected_name: bytes
) -> None:
    async def accept_request(_: Request) -> Response:
        return Response(200)

    async def list_algorithm_names() -> list[bytes]:
        names, router = [], Router()
        router.add_raw("POST", "/", accept_request, None, max_request_bytes=CHUNK_SIZE_BYTES)
        async with (
            serve_http("127.0.0.1:0", router, None) as server,
            create_outbound_client(OutboundConfig()) as http,
        ):
            url = f"http://127.0.0.1:{server.port}"
            for size_bytes in (CHUNK_SIZE_BYTES, 100, CHUNK_SIZE_BYTES):
                await http.send_request(url, Request("POST", "/", bytes(size_bytes)), WAIT_TIMEOUT_SECONDS)
                (connection,) = http._pools[url].connections
                name = connection.detector.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16)
                names.append(name.rstrip(b"\0"))
        return names

    with socket.socket() as tcp_socket:
        try:
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
        except OSError:
            pytest.skip("this host does not allow BBR")
    monkeypatch.setattr(sockets, "MIN_PACED_ROUND_TRIP_SECONDS", 0)
    monkeypatch.setattr(sockets, "STALE_RATE_SECONDS", stale_rate_seconds)
    assert uvloop.run(list_algorithm_names()) == [b"bbr", expected_name, b"bbr"]
