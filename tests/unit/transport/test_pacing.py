"""The kernel paces the large bodies of distant connections."""

import socket
from pathlib import Path

import pytest
import uvloop

from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.transport import sockets
from egressgate.transport.interfaces import Request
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
