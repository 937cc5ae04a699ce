"""An audit that starts while a shard replica is still catching up after its reboot."""

import asyncio

from tests.simulation.system.clients import SiteClients
from tests.simulation.system.deployment import Deployment
from tests.simulation.test_system import simulate_deployment, wait_until_ready


@simulate_deployment
async def test_audit_outlasts_the_catch_up_of_rebooted_replicas(
    deployment: Deployment, clients: SiteClients
) -> None:
    await wait_until_ready(deployment)
    await clients.release_window(clients.get_today(), ["tasks"], 30, "delivered")
    await asyncio.sleep(5)
    *early_hosts, late_host = deployment.shard_hosts
    for host in deployment.shard_hosts:
        host.cut_power()
    for host in early_hosts:  # They refuse every read until the last one has started.
        host.start_process()
    await asyncio.sleep(0.5)
    asyncio.get_running_loop().call_later(1, late_host.start_process)
    report = await clients.auditor.run_audit(30)
    assert report.ok, report.warnings
