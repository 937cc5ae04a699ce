"""No request's content stops a node, goes without a reply, or ends in an internal error."""

import asyncio
import contextlib
import datetime
import os

import pytest

from egressgate.api.gate import RELEASE
from egressgate.errors import UnavailableError
from tests.simulation.request_fuzzer import RequestFuzzer
from tests.simulation.runtime.host import World
from tests.simulation.runtime.loop import run_simulation
from tests.simulation.system.clients import ClientHistory, OperatorClient, SiteClients
from tests.simulation.system.deployment import Deployment
from tests.simulation.test_system import START_TIME_SECONDS, wait_until_ready

SEEDS = range(int(os.environ.get("FUZZ_SEED_COUNT", "4")))
ROUND_COUNT = 4  # Each sends one request to every route of every host.
RELEASE_COUNT = 200  # A release also passes through the sequencer, a task whose failure stops its node.
REPLY_TIMEOUT_SECONDS = 1000  # Longer than any wait that a request may ask for.


async def run_fuzzer(seed: int, cleanup: contextlib.ExitStack) -> None:
    world, fuzzer, history = World(seed, START_TIME_SECONDS), RequestFuzzer(seed), ClientHistory()
    deployment = Deployment(world, site_count=1, replica_count=3, log_format=4)
    clients = SiteClients(deployment, deployment.sites[0], history, cleanup)
    world.network.request_observers.append(fuzzer.record_request)
    with fuzzer.record_calls():
        for host in deployment.hosts:
            fuzzer.start_host(host)
        await wait_until_ready(deployment)
        await clients.change_roster()
        await clients.release_window(clients.get_today(), ["tasks", "update"], 30, "delivered")
        await OperatorClient(deployment, history).merge_version("first", 60)
        await clients.change_policy()
        await clients.run_audit(30)
        await clients.release_window(clients.get_today() - datetime.timedelta(1), ["tasks"], 30, "delivered")
    world.network.request_observers.remove(fuzzer.record_request)

    async def send_request(host, route) -> None:
        request, identity = fuzzer.build_request(route)
        try:
            response = await world.create_client("fuzzer", identity).send_request(
                host.url, request, REPLY_TIMEOUT_SECONDS
            )
        except UnavailableError as error:
            raise AssertionError(f"{host.name} did not answer {request}") from error
        assert b"internal server error" not in response.body, request
        fuzzer.status_counts[route.path][response.status] += 1

    gate = deployment.sites[0].hosts[0]
    release_route = next(route for route in fuzzer.routes[gate.name] if route.path == RELEASE.path)
    for _ in range(RELEASE_COUNT):
        await send_request(gate, release_route)
    for _ in range(ROUND_COUNT):
        await asyncio.gather(
            *(send_request(host, route) for host in deployment.hosts for route in fuzzer.routes[host.name])
        )
    await asyncio.sleep(30)
    assert all(host.is_running for host in deployment.hosts)
    successes = [path for path, counts in fuzzer.status_counts.items() if counts[200]]
    assert len(successes) > len(fuzzer.status_counts) / 2, "too few requests reach a handler"


@pytest.mark.parametrize("seed", SEEDS)
def test_every_endpoint_answers_fuzzed_requests(seed: int) -> None:
    with contextlib.ExitStack() as cleanup:
        run_simulation(run_fuzzer(seed, cleanup))
