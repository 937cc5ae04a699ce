"""An ingest node's calls that authorise a pull, to replicas in memory and in virtual time."""

import asyncio
import collections
import random
from unittest import mock

import msgspec

from egressgate.api.model_log import READ_MODEL_CHUNKS
from egressgate.authorization.read_calls import SignedReadDecision
from egressgate.node.worker_environment import WorkerEnvironment
from egressgate.shard.ingest_node import IngestNodeWorker
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.timing import MIN_CHUNK_OVERDUE_SECONDS, PULL_PROBE_INTERVAL_SECONDS
from tests.simulation.runtime.loop import run_simulation

URLS = ("https://first", "https://second", "https://third")
SERVICE_SECONDS = 0.005


class Replicas:
    """Each replica serves one call at a time, and also finishes those that their client has cancelled."""

    def __init__(self, service_seconds: float) -> None:
        self._service_seconds = service_seconds
        self.resume_events: dict[str, asyncio.Event] = {}  # By the URL of a replica that has hung.
        self.call_counts = collections.Counter[str]()
        self._idle_times = dict.fromkeys(URLS, 0.0)
        environment = WorkerEnvironment(random.Random(0), *[mock.Mock()] * 4)
        routes = mock.Mock(groups={"model-log": URLS})
        self._worker = IngestNodeWorker(environment, self, lambda: routes, mock.Mock())
        self._request_count = 0

    async def send_request(self, url: str, _request: Request, _timeout_seconds: float) -> Response:
        self.call_counts[url] += 1
        if url in self.resume_events:
            await self.resume_events[url].wait()
        now = asyncio.get_running_loop().time()
        self._idle_times[url] = max(now, self._idle_times[url]) + self._service_seconds
        await asyncio.sleep(self._idle_times[url] - now)
        decision = SignedReadDecision(b"", Response(200, url.encode(), {}))
        return Response(200, msgspec.msgpack.encode(decision), {})

    async def request_chunk(self, member_id: int) -> str:
        """Return the URL of the replica that has decided."""
        self._request_count += 1  # Requests for different versions share no call.
        body = msgspec.msgpack.encode({"start": 0, "end": 1, "version": self._request_count})
        request = Request("POST", f"/model-log-{member_id}{READ_MODEL_CHUNKS.path}", body, {})
        response = await self._worker.handle_request(request)
        assert response.status == 200, response
        return response.body.decode()


def test_load_that_saturates_every_replica_causes_few_hedges_and_stays_spread() -> None:
    replicas, client_count, round_count = Replicas(service_seconds=0.05), 150, 4  # A round takes 2.5 s.

    async def send_requests(member_id: int) -> None:
        for _ in range(round_count):
            await replicas.request_chunk(member_id)

    async def send_load() -> None:
        await asyncio.gather(*(send_requests(index % len(URLS)) for index in range(client_count)))

    run_simulation(send_load())
    assert max(replicas.call_counts.values()) < 1.2 * client_count * round_count / len(URLS), (
        replicas.call_counts
    )


def test_hung_replica_delays_calls_briefly_and_gets_them_back_once_it_answers() -> None:
    replicas = Replicas(SERVICE_SECONDS)

    async def hang_and_resume() -> None:
        loop = asyncio.get_running_loop()
        assert await replicas.request_chunk(0) == URLS[0]
        replicas.resume_events[URLS[0]] = asyncio.Event()
        start_time = loop.time()
        assert URLS[0] not in await asyncio.gather(*(replicas.request_chunk(0) for _ in range(32)))
        assert loop.time() - start_time < MIN_CHUNK_OVERDUE_SECONDS / 2

        for _ in range(3):  # The probes of the hung replica delay no call.
            await asyncio.sleep(PULL_PROBE_INTERVAL_SECONDS)
            start_time = loop.time()
            await replicas.request_chunk(0)
            assert loop.time() - start_time < 2 * SERVICE_SECONDS

        replicas.resume_events[URLS[0]].set()
        for _ in range(3):
            await asyncio.sleep(PULL_PROBE_INTERVAL_SECONDS)
            url = await replicas.request_chunk(0)
        assert url == URLS[0]

    run_simulation(hang_and_resume())
