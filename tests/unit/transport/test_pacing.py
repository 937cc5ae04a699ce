"""The kernel paces the large bodies of distant connections."""

import asyncio
import random
import socket
from pathlib import Path
from unittest import mock

import pytest
import uvloop

from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.transport import http_connection, sockets, upload_pacer
from egressgate.transport.chunk_transfer import FileUpload, deliver_files
from egressgate.transport.config import OutboundConfig
from egressgate.transport.group_client import ShardClient
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.http_server import serve_http
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.replica_race import RangeRoute
from egressgate.transport.router import Router
from egressgate.transport.rpc import Call, Endpoint
from egressgate.transport.timing import PACING_INTERVAL_SECONDS, STALE_RATE_SECONDS
from egressgate.transport.transfer_window import DeliveryPath
from tests.simulation.runtime.loop import get_loop_seconds, run_simulation
from tests.unit.transport.support import Text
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


def build_state(
    delivered_bytes: float, delay_seconds: float, lost_fraction: float = 0
) -> sockets.TransferState:
    return sockets.read_transfer_state(None)._replace(
        delivered_bytes=delivered_bytes,
        sent_bytes=delivered_bytes,
        retransmitted_bytes=lost_fraction * delivered_bytes,
        has_unacknowledged_data=True,
        round_trip_seconds=0.15 + delay_seconds,
        min_round_trip_seconds=0.15,
    )


@pytest.mark.parametrize(
    ("bytes_per_second", "delay_seconds", "lost_fraction", "is_short_upload", "expected_limit"),
    [
        pytest.param(10e6, 0.04, 0.1, False, 9e6, id="overflowing queue"),
        pytest.param(100e3, 0.04, 0.1, False, upload_pacer.MIN_LIMIT_BYTES_PER_SECOND, id="least limit"),
        pytest.param(10e6, 0.005, 0.1, False, sockets.UNLIMITED_BYTES_PER_SECOND, id="random loss"),
        pytest.param(10e6, 0.5, 0.01, False, sockets.UNLIMITED_BYTES_PER_SECOND, id="other traffic"),
        pytest.param(10e6, 0.04, 0, True, 9e6, id="short upload and a queue"),
        pytest.param(10e6, 0.02, 0, True, sockets.UNLIMITED_BYTES_PER_SECOND, id="short upload and none"),
    ],
)
def test_limit_is_below_the_delivery_rate_only_during_a_congestion(
    bytes_per_second: float,
    delay_seconds: float,
    lost_fraction: float,
    is_short_upload: bool,
    expected_limit: float,
) -> None:
    (limit := upload_pacer.PacingLimit()).start_request(0, is_short_upload=is_short_upload)
    for now in range(3):
        limit.record_state(build_state(now * bytes_per_second, delay_seconds, lost_fraction), now)
    assert limit.bytes_per_second == pytest.approx(expected_limit)
    limit.record_state(build_state(3 * bytes_per_second, 0, lost_fraction), 3)
    assert limit.bytes_per_second >= min(1.09 * expected_limit, sockets.UNLIMITED_BYTES_PER_SECOND)


@pytest.mark.parametrize(("pause_seconds", "is_limit_kept"), [(1, True), (STALE_RATE_SECONDS, False)])
def test_limit_ends_with_its_request_and_returns_for_the_next_one_of_that_upload(
    monkeypatch: pytest.MonkeyPatch, pause_seconds: float, is_limit_kept: bool
) -> None:
    async def list_limited_steps() -> list[bool]:
        def is_limited() -> bool:
            rate = tcp_socket.getsockopt(socket.SOL_SOCKET, sockets.SO_MAX_PACING_RATE)
            return rate < sockets.UNLIMITED_BYTES_PER_SECOND

        with socket.socket() as tcp_socket:
            (pacer := upload_pacer.UploadPacer(tcp_socket)).start_pacing(is_short_upload=False)
            await asyncio.sleep(1)
            steps = [is_limited()]
            pacer.stop_pacing()
            await asyncio.sleep(pause_seconds)
            steps.append(is_limited())
            pacer.start_pacing(is_short_upload=False)
            return [*steps, is_limited()]

    monkeypatch.setattr(
        upload_pacer, "read_transfer_state", lambda _: build_state(1e6 * get_loop_seconds(), 0.5, 0.1)
    )
    assert run_simulation(list_limited_steps()) == [True, False, is_limit_kept]


@pytest.mark.parametrize(
    ("chunk_count", "round_trip_seconds", "is_short_upload"),
    [(9, 0.25, True), (9, 0.02, True), (40, 0.25, False)],
)
def test_pacing_knows_whether_an_upload_is_short(
    monkeypatch: pytest.MonkeyPatch, chunk_count: int, round_trip_seconds: float, is_short_upload: bool
) -> None:
    async def accept_request(_: Request) -> Response:
        return Response(200, Call(endpoint, Text("stored"), None).request.body)

    async def upload_file(client: ShardClient, url: str) -> None:
        async def send_range(chunks: range, route: RangeRoute) -> set[int]:
            call = Call(endpoint, Text("a" * len(chunks) * CHUNK_SIZE_BYTES), None)
            await client.send_call(call, WAIT_TIMEOUT_SECONDS, route=route)
            missing_indexes.difference_update(chunks)
            return missing_indexes

        missing_indexes = set(range(chunk_count))
        await deliver_files(
            [FileUpload(chunk_count, send_range)], [url, url], DeliveryPath(round_trip_seconds)
        )

    async def upload_files() -> None:
        router = Router()
        router.add_raw("POST", endpoint.path, accept_request, None, max_request_bytes=2**23)
        async with (
            serve_http("127.0.0.1:0", router, None) as server,
            create_outbound_client(OutboundConfig()) as http,
        ):
            url = f"http://127.0.0.1:{server.port}"
            await upload_file(ShardClient(http, [url], None), url)

    endpoint = Endpoint("/v1/test-chunks", Text, Text, 2**23)
    monkeypatch.setattr(sockets, "MIN_PACED_ROUND_TRIP_SECONDS", 0)
    monkeypatch.setattr(upload_pacer.UploadPacer, "start_pacing", start_pacing := mock.Mock())
    uvloop.run(upload_files())
    assert {call.kwargs["is_short_upload"] for call in start_pacing.call_args_list} == {is_short_upload}


@pytest.mark.parametrize(
    ("is_short_upload", "jitter_factor"),
    [
        (False, 1),
        (False, 4),
        pytest.param(True, 1, marks=pytest.mark.xfail(strict=True, reason="it takes the jitter for a queue")),
    ],
)
def test_jitter_without_a_queue_does_not_limit_an_upload(is_short_upload: bool, jitter_factor: int) -> None:
    limit, bytes_per_second = upload_pacer.PacingLimit(), 10e6
    limit.start_request(0, is_short_upload=is_short_upload)
    delivered_bytes = 0.0
    for index, round_trip_seconds in enumerate([0.06, 0.09, 0.04, 0.08] * 10):
        limit.record_state(
            build_state(delivered_bytes, jitter_factor * (round_trip_seconds - 0.02)),
            index * PACING_INTERVAL_SECONDS,
        )
        delivered_bytes += min(bytes_per_second, limit.bytes_per_second) * PACING_INTERVAL_SECONDS
    assert limit.bytes_per_second > bytes_per_second / 2


def test_transfer_state_has_the_kernels_counts_of_sent_bytes() -> None:
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as client,
    ):
        client.sendall(bytes(1000))
        state = sockets.read_transfer_state(client)
    assert state.sent_bytes - state.retransmitted_bytes == 1000


@pytest.mark.parametrize(
    ("acknowledged_bytes", "retransmitted_bytes", "is_lossy"),
    [(10**5, 50_000, True), (10**5, 15_000, False), (0, 50_000, False)],
    ids=["lossy link", "one lost flight", "dead server"],
)
def test_link_is_lossy_only_by_retransmissions_before_the_last_acknowledgement(
    tmp_path: Path, acknowledged_bytes: int, retransmitted_bytes: int, is_lossy: bool
) -> None:
    async def read_is_lossy() -> bool:
        async with serve_echo(Organisation(tmp_path)) as (http, url):
            await http.send_request(url, Request("GET", "/"), WAIT_TIMEOUT_SECONDS)
            (connection,) = http._pools[url].connections
            with (
                mock.patch.object(http_connection, "read_transfer_state", side_effect=[start, end]),
                mock.patch.object(connection, "_exchange", mock.Mock()),
            ):
                return connection.track_progress(has_proxy=False)().is_lossy

    start = sockets.read_transfer_state(None)
    end = start._replace(
        acknowledged_bytes=acknowledged_bytes,
        sent_bytes=2 * retransmitted_bytes,
        retransmitted_bytes=retransmitted_bytes,
    )
    assert uvloop.run(read_is_lossy()) == is_lossy


def test_random_loss_of_one_percent_beside_jitter_does_not_limit_a_slow_start() -> None:
    (limit := upload_pacer.PacingLimit()).start_request(0, is_short_upload=False)
    for index in range(100):
        state = build_state(10 * index * 1448, 0.05)._replace(retransmitted_bytes=index // 10 * 1448)
        limit.record_state(state, index * PACING_INTERVAL_SECONDS)
    assert limit.bytes_per_second == sockets.UNLIMITED_BYTES_PER_SECOND


@pytest.mark.parametrize(
    "lost_fraction",
    [
        0.005,
        pytest.param(0.03, marks=pytest.mark.xfail(strict=True, reason="it takes the jitter for a queue")),
    ],
)
def test_random_loss_beside_jitter_does_not_limit_a_large_upload(lost_fraction: float) -> None:
    """One of four connections has 2.5 MB/s without any queue, and round trips that vary by 80 ms."""
    (limit := upload_pacer.PacingLimit()).start_request(0, is_short_upload=False)
    generator, packet_count, packet_bytes, lost_count = random.Random(0), 86, 1448, 0
    for index in range(100):
        state = build_state(index * packet_count * packet_bytes, generator.uniform(0, 0.08))
        state = state._replace(retransmitted_bytes=lost_count * packet_bytes)
        limit.record_state(state, index * PACING_INTERVAL_SECONDS)
        assert limit.bytes_per_second >= packet_count * packet_bytes / PACING_INTERVAL_SECONDS
        lost_count += sum(generator.random() < lost_fraction for _ in range(packet_count))
