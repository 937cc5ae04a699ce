"""An overloaded server starts or refuses every request soon. A virtual clock advances by each one's cost."""

import asyncio
import random

import pytest
import uvloop

from egressgate.transport import request_queue
from egressgate.transport.http_server import ServerLimits, serve_http
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.request_queue import MAX_ACCEPTS_PER_BATCH, MAX_WAIT_SECONDS, RequestQueue
from egressgate.transport.router import Router
from tests.unit.transport.support import wait_until

BACKLOG_BYTES, NIGHT_BYTES = 125_000, 20_000
GET_ROOT = b"GET / HTTP/1.1\r\n\r\n"


class ModelServer(asyncio.SelectorEventLoop):
    """An event loop whose time passes only while it works, or while it would otherwise sleep."""

    def __init__(self, service_seconds: float, round_trip_seconds: float = 0.0) -> None:
        super().__init__()
        self.round_trip_seconds = round_trip_seconds
        self.idle_seconds = 0.0
        self.now = 0.0
        self.service_seconds = service_seconds
        self.started: list[ModelClient] = []
        self.refusal_count = 0
        self.max_silence_seconds = 0.0
        self._selector.select = self._skip_sleep

    def time(self) -> float:
        return self.now

    def serve_burst(self, sizes_bytes: list[int]) -> None:
        async def run_clients() -> None:
            self.queue = RequestQueue(self.time)
            await asyncio.gather(*(ModelClient(self, size).send_request() for size in sizes_bytes))

        self.run_until_complete(run_clients())
        self.close()

    def _skip_sleep(self, timeout_seconds: float) -> list[object]:
        self.now += timeout_seconds
        self.idle_seconds += timeout_seconds
        return []


class ModelClient:
    def __init__(self, server: ModelServer, size_bytes: int) -> None:
        self.size_bytes = size_bytes
        self.refusal_count = 0
        self._server = server
        self._started = server.create_future()

    def send_request(self) -> asyncio.Future[None]:
        self._server.now += self._server.service_seconds / 25
        self._send_time = self._server.now
        self._server.queue.add_request(self, self.size_bytes)
        return self._started

    def start_handler(self) -> None:
        self._record_reply()
        self._server.started.append(self)
        self._server.call_soon(self._run_handler)

    def refuse_request(self, retry_delay_seconds: float) -> None:
        self._record_reply()
        self.refusal_count += 1
        self._server.refusal_count += 1
        self._server.call_later(retry_delay_seconds + self._server.round_trip_seconds, self.send_request)

    def _run_handler(self) -> None:
        self._server.now += self._server.service_seconds
        self._started.set_result(None)

    def _record_reply(self) -> None:
        server = self._server
        server.max_silence_seconds = max(server.max_silence_seconds, server.now - self._send_time)


@pytest.mark.parametrize("seed", range(12))
def test_burst_is_answered_soon_and_ends_with_little_idle_time_or_wasted_work(seed: int) -> None:
    generator = random.Random(seed)
    work_seconds, request_count = generator.uniform(1, 30), generator.randint(2000, 5000)
    server = ModelServer(work_seconds / request_count)
    server.serve_burst([NIGHT_BYTES] * request_count)
    assert len(set(server.started)) == len(server.started) == request_count
    assert server.now < 1.2 * work_seconds
    assert server.max_silence_seconds < 1.1 * MAX_WAIT_SECONDS
    assert 0 < server.refusal_count < 3 * request_count


@pytest.mark.parametrize("service_seconds", [0.0013, 0.004])
def test_night_of_340_sites_has_no_refusal(service_seconds: float) -> None:
    server = ModelServer(service_seconds)
    server.serve_burst([NIGHT_BYTES] * 340)
    assert server.refusal_count == 0


@pytest.mark.parametrize(("slowdown", "max_idle_fraction"), [(2, 0.1), (3, 0.2), (5, 0.3)])
@pytest.mark.parametrize("slow_seconds", [4, 12])
def test_estimate_from_a_slow_start_leaves_the_server_idle_only_briefly(
    slow_seconds: float, slowdown: float, max_idle_fraction: float
) -> None:
    server = ModelServer(0.004 * slowdown, round_trip_seconds=0.08)
    server.call_later(slow_seconds, setattr, server, "service_seconds", 0.004)
    server.serve_burst([NIGHT_BYTES] * 4250)
    assert server.idle_seconds < max_idle_fraction * server.now


def test_pause_of_the_server_does_not_lengthen_the_retry_delays() -> None:
    server = ModelServer(0.001)
    server.call_later(0.1, lambda: setattr(server, "now", server.now + 2))
    server.serve_burst([NIGHT_BYTES] * 2000)
    assert server.now < 2 + 1.2 * 2


@pytest.mark.parametrize(
    ("queued_bytes", "late_bytes"),
    [(BACKLOG_BYTES, NIGHT_BYTES), (NIGHT_BYTES, BACKLOG_BYTES), (8 * BACKLOG_BYTES, BACKLOG_BYTES)],
)
def test_body_does_not_wait_for_the_queue_of_another_size(queued_bytes: int, late_bytes: int) -> None:
    server = ModelServer(0.001)
    server.serve_burst([*[queued_bytes] * 2000, late_bytes])
    assert [client.size_bytes for client in server.started].index(late_bytes) < 20


def test_batch_yields_to_a_bounded_number_of_new_connections() -> None:
    server, accept_count = ModelServer(0.001), 0

    def accept_connection() -> None:
        nonlocal accept_count
        if hasattr(server, "queue"):
            accept_count += 1
            server.queue.record_accept()
        server.call_soon(accept_connection)

    server.call_soon(accept_connection)
    server.serve_burst([BACKLOG_BYTES] * 10)
    assert 10 * MAX_ACCEPTS_PER_BATCH <= accept_count < 20 * MAX_ACCEPTS_PER_BATCH


def create_router(requests: list[Request], is_released: asyncio.Event) -> Router:
    async def record_request(request: Request) -> Response:
        requests.append(request)
        await is_released.wait()
        return Response(200)

    router = Router()
    router.add_raw("GET", "/", record_request, None)
    return router


def test_refused_client_keeps_its_connection_and_departed_client_is_not_served(monkeypatch) -> None:
    async def run() -> None:
        requests, is_released = [], asyncio.Event()
        async with serve_http("127.0.0.1:0", create_router(requests, is_released), None) as server:
            clients = [await asyncio.open_connection("127.0.0.1", server.port) for _ in range(10)]
            with monkeypatch.context() as patch:  # The queue then holds one request, and never starts it.
                patch.setattr(request_queue, "USUAL_SERVICE_SECONDS", 10.0)
                patch.setattr(request_queue._SizeClass, "start_batch", lambda *_: 0)
                for count, (_, writer) in enumerate(clients, 1):
                    writer.write(GET_ROOT)
                    await wait_until(lambda count=count: server.request_count == count)
                reader, writer = clients[9]
                head = await reader.readuntil(b"}")
                assert head.startswith(b"HTTP/1.1 503") and b"connection: close" not in head
                assert b"\r\nretry-after: 8\r\negressgate-retry-after-ms: 8953\r\n" in head
                clients[8][1].close()
                await wait_until(lambda: len(server.connections) == 9)
            is_released.set()
            writer.write(GET_ROOT)
            assert (await reader.readline()).startswith(b"HTTP/1.1 200")
            assert (len(requests), len(server.queue)) == (9, 0)

    uvloop.run(run())


def test_few_clients_reconnect_when_slightly_more_than_the_limit_take_turns() -> None:
    async def run() -> None:
        (is_released := asyncio.Event()).set()
        limits, clients = ServerLimits(max_connections=100), {}
        async with serve_http("127.0.0.1:0", create_router([], is_released), None, limits) as server:
            for index in [*range(105)] * 10:
                if index not in clients or clients[index][0].at_eof() or clients[index][0].exception():
                    clients[index] = await asyncio.open_connection("127.0.0.1", server.port)
                clients[index][1].write(GET_ROOT)
                await clients[index][0].readuntil(b"\r\n\r\n")
            assert len(server.connections) == 100
            assert server.collect_metrics()["http_connections_total"] < 300

    uvloop.run(run())
