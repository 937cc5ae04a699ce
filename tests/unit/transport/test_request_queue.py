"""An overloaded server keeps reading while requests wait. A virtual clock advances by each one's cost."""

import asyncio
import random
from collections import Counter

import pytest
import uvloop

from egressgate.transport import request_queue, request_scheduler
from egressgate.transport.http_server import ServerLimits, serve_http
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.request_queue import MAX_ACCEPTS_PER_BATCH, MAX_BATCH_SECONDS, RequestQueue
from egressgate.transport.router import Router
from tests.unit.transport.support import wait_until

BACKLOG_BYTES, NIGHT_BYTES = 125_000, 20_000
GET_ROOT = b"GET / HTTP/1.1\r\n\r\n"


class ModelServer(asyncio.SelectorEventLoop):
    """An event loop whose time passes only while it works."""

    def __init__(self, service_seconds: float) -> None:
        super().__init__()
        self.now = 0.0
        self.service_seconds = service_seconds
        self.started: list[ModelClient] = []

    def time(self) -> float:
        return self.now

    def serve_burst(self, sizes_bytes: list[int]) -> list["ModelClient"]:
        async def run_clients() -> None:
            self.queue = RequestQueue(self.time)
            for client in clients:
                self.queue.add_request(client, client.size_bytes)
            await asyncio.gather(*(client.reply for client in clients))

        clients = [ModelClient(self, size_bytes) for size_bytes in sizes_bytes]
        self.run_until_complete(run_clients())
        self.close()
        return clients

    def list_batch_sizes(self) -> list[int]:
        return list(Counter(client.start_time for client in self.started).values())


class ModelClient:
    def __init__(self, server: ModelServer, size_bytes: int) -> None:
        self.size_bytes = size_bytes
        self.reply = server.create_future()
        self._server = server

    def start_handler(self) -> None:
        self.start_time = self._server.now
        self._server.started.append(self)
        self._server.call_soon(self._run_handler)

    def _run_handler(self) -> None:
        self._server.now += self._server.service_seconds
        self.reply.set_result(None)


@pytest.mark.parametrize("seed", range(12))
def test_burst_is_started_in_order_and_in_short_batches(seed: int) -> None:
    generator = random.Random(seed)
    work_seconds, request_count = generator.uniform(1, 30), generator.randint(2000, 5000)
    server = ModelServer(work_seconds / request_count)
    assert server.serve_burst([NIGHT_BYTES] * request_count) == server.started
    batch_seconds = max(server.list_batch_sizes()[1:]) * server.service_seconds
    assert MAX_BATCH_SECONDS <= batch_seconds <= MAX_BATCH_SECONDS + server.service_seconds


def test_batch_size_recovers_after_a_pause_of_the_server() -> None:
    server = ModelServer(0.0011)
    server.call_later(0.1, lambda: setattr(server, "now", server.now + 2))
    server.serve_burst([NIGHT_BYTES] * 2000)
    sizes = server.list_batch_sizes()
    assert sizes[sizes.index(1) + 3] == max(sizes)


@pytest.mark.parametrize(
    ("queued_bytes", "late_bytes"),
    [
        (9000, 1000),
        (BACKLOG_BYTES, NIGHT_BYTES),
        (NIGHT_BYTES, BACKLOG_BYTES),
        (8 * BACKLOG_BYTES, BACKLOG_BYTES),
    ],
)
def test_body_does_not_wait_for_the_queue_of_another_size(queued_bytes: int, late_bytes: int) -> None:
    server = ModelServer(0.001)
    server.serve_burst([*[queued_bytes] * 2000, late_bytes])
    assert [client.size_bytes for client in server.started].index(late_bytes) < 20


def count_accepts_during_burst(sizes_bytes: list[int], handshake_seconds: float) -> int:
    server, accept_count = ModelServer(0.001), 0

    def accept_connection() -> None:
        nonlocal accept_count
        if hasattr(server, "queue"):
            accept_count += 1
            server.now += handshake_seconds
            server.queue.record_accept()
        server.call_soon(accept_connection)

    server.call_soon(accept_connection)
    server.serve_burst(sizes_bytes)
    return accept_count


def test_batch_yields_to_a_bounded_number_of_new_connections() -> None:
    accept_count = count_accepts_during_burst([BACKLOG_BYTES] * 10, 0)
    assert 10 * MAX_ACCEPTS_PER_BATCH <= accept_count < 20 * MAX_ACCEPTS_PER_BATCH


def test_requests_are_started_faster_than_slow_handshakes_add_them() -> None:
    assert count_accepts_during_burst([NIGHT_BYTES] * 1000, 0.01) < 1000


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
                patch.setattr(request_scheduler, "MAX_SILENT_BACKLOG", 0)
                patch.setattr(request_scheduler, "MAX_SILENT_WAIT_SECONDS", 600)
                patch.setattr(random, "uniform", lambda *_: 1.75)
                patch.setattr(request_queue._SizeClass, "start_batch", lambda *_: None)
                for count, (_, writer) in enumerate(clients, 1):
                    writer.write(GET_ROOT)
                    await wait_until(lambda count=count: server.request_count == count)
                reader, writer = clients[9]
                head = await reader.readuntil(b"}")
                assert head.startswith(b"HTTP/1.1 503") and b"connection: close" not in head
                assert b"\r\nretry-after: 1\r\negressgate-retry-after-ms: 1750\r\n" in head
                clients[8][1].close()
                await wait_until(lambda: len(server.connections) == 9)
            is_released.set()
            writer.write(GET_ROOT)
            assert (await reader.readline()).startswith(b"HTTP/1.1 200")
            assert (len(requests), len(server.scheduler.queue)) == (9, 0)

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
