"""A leader of five finds the one follower that reaches the vendor, behind paths that give no error."""

import asyncio
import contextlib

import pytest

from tests.simulation.path_faults import Fault, inject_faults, list_path_faults
from tests.simulation.runtime.host import World
from tests.simulation.runtime.loop import get_loop_seconds, run_simulation, wait_until
from tests.simulation.system.clients import ClientHistory, SiteClients
from tests.simulation.system.deployment import Deployment
from tests.support.site_log import START_TIME_SECONDS


@pytest.mark.parametrize("healthy_id", range(1, 5))
@pytest.mark.parametrize(("kind", "hung_count", "max_seconds"), [("throttle", 0, 3), ("refuse", 2, 1.5)])
def test_slow_paths_and_hung_relays_do_not_lengthen_the_search(kind, hung_count, max_seconds, healthy_id):
    async def run_scenario() -> None:
        deployment = Deployment(World(0, START_TIME_SECONDS), site_count=1, replica_count=5)
        for host in deployment.hosts:
            host.start_process()
        await wait_until(lambda: all(host.program.is_ready() for host in deployment.hosts))
        await asyncio.sleep(5)
        site, network = deployment.sites[0], deployment.world.network
        names = [host.name for host in site.hosts if host is not site.hosts[healthy_id]]
        faults = list_path_faults(kind, names, [host.name for host in deployment.shard_hosts])
        inject_faults(deployment.world, deployment.hosts, faults)
        faults = [Fault("hang", name) for name in names[1 : 1 + hung_count]]

        def hang_followers(_source, _destination, request) -> None:
            """The hung followers then hold the whole log, so the leader prefers them."""
            if request.path == "/v1/deliver":
                inject_faults(deployment.world, deployment.hosts, faults)
                faults.clear()

        network.request_observers.append(hang_followers)
        with contextlib.ExitStack() as cleanup:
            clients, start_seconds = (
                SiteClients(deployment, site, ClientHistory(), cleanup),
                get_loop_seconds(),
            )
            report = await clients.release_window(clients.get_today(), ["tasks"], 60, "delivered")
        assert report.releases[0].status == "delivered" and get_loop_seconds() - start_seconds < max_seconds

    run_simulation(run_scenario())
