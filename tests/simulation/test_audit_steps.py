"""A server, or the auditor's path to it, fails at each request of an audit."""

import asyncio
import contextlib

import pytest

from egressgate.audit.auditor import QUORUM_TIMEOUT_SECONDS
from tests.simulation.path_faults import Fault, FaultKind, inject_faults, list_path_faults
from tests.simulation.runtime.host import World
from tests.simulation.runtime.loop import get_loop_seconds, run_simulation, wait_until
from tests.simulation.system.clients import ClientHistory, SiteClients
from tests.simulation.system.deployment import Deployment
from tests.support.site_log import START_TIME_SECONDS

MAX_AUDIT_SECONDS = 2


async def run_audit(kind: FaultKind, fault_index: int | None) -> int:
    """Inject the fault at the auditor's request with `fault_index`. Return the number of its requests."""
    deployment = Deployment(World(0, START_TIME_SECONDS), site_count=1, replica_count=3)
    for host in deployment.hosts:
        host.start_process()
    await wait_until(lambda: all(host.program.is_ready() for host in deployment.hosts))
    await asyncio.sleep(5)
    paths: list[str] = []

    def observe_request(source, destination, request) -> None:
        if source.endswith("-auditor"):
            if len(paths) == fault_index:
                is_hung = kind == "hang"
                faults = (
                    [Fault(kind, destination)] if is_hung else list_path_faults(kind, [source], [destination])
                )
                inject_faults(deployment.world, deployment.hosts, faults)
            paths.append(request.path)

    with contextlib.ExitStack() as cleanup:
        clients = SiteClients(deployment, deployment.sites[0], ClientHistory(), cleanup)
        await clients.release_window(clients.get_today(), ["tasks"], 60, "delivered")
        await asyncio.sleep(3)
        deployment.world.network.request_observers.append(observe_request)
        start_seconds = get_loop_seconds()
        report = await clients.run_audit(QUORUM_TIMEOUT_SECONDS)
    audit_seconds = get_loop_seconds() - start_seconds
    assert report.ok and audit_seconds < MAX_AUDIT_SECONDS, f"fault_index {fault_index} of {paths}"
    for host in deployment.hosts:
        host.process.resume()
    await asyncio.sleep(0.1)
    return len(paths)


@pytest.mark.parametrize("kind", ["hang", "drop", "forget"])
def test_fault_at_any_request_of_an_audit_costs_no_timeout(kind: FaultKind) -> None:
    request_count = run_simulation(run_audit(kind, None))
    assert request_count > 10
    for fault_index in range(request_count):
        run_simulation(run_audit(kind, fault_index))
