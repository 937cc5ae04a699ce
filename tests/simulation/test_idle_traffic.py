"""What the real services send to the vendor between nights."""

import asyncio
import collections
from unittest import mock

from egressgate.api.witness import ADD_CHECKPOINT_PATH, REPORT_LOG
from egressgate.signedlog.config import DEFAULT_RECHECK_INTERVAL_SECONDS
from tests.simulation.system import deployment as deployment_module
from tests.simulation.system.clients import SiteClients
from tests.simulation.system.deployment import Deployment
from tests.simulation.test_system import simulate_deployment, wait_until_ready


@mock.patch.object(deployment_module, "RECHECK_INTERVAL_SECONDS", DEFAULT_RECHECK_INTERVAL_SECONDS)
@simulate_deployment
async def test_gate_rechecks_soon_after_a_night_and_then_rarely(
    deployment: Deployment, clients: SiteClients
) -> None:
    await clients.release_window(clients.get_today(), ["tasks"], 30)
    await asyncio.sleep(1)
    counts: collections.Counter[tuple[bool, str, str]] = collections.Counter()
    deployment.world.network.request_observers.append(
        lambda source, target, request: counts.update([(source.startswith("site"), target, request.path)])
    )
    key = (True, deployment.witness_hosts[0].name, ADD_CHECKPOINT_PATH)
    await asyncio.sleep(60)
    assert counts[key] == 1
    await asyncio.sleep(840)
    assert 4 <= counts[key] <= 8


@simulate_deployment
async def test_watch_asks_a_model_witness_only_while_the_model_log_cannot(
    deployment: Deployment, clients: SiteClients
) -> None:
    await wait_until_ready(deployment)
    auditor, origin, asked_names = clients.auditor, deployment.model_log.origin.encode(), set()

    def record_request(source, target, request) -> None:
        if source.endswith("auditor") and request.path == REPORT_LOG.path and origin in request.body:
            asked_names.add(target)

    async def list_asked_witnesses() -> set[str]:
        await asyncio.sleep(60)
        await auditor.poll()  # It collects any previous cross-check, and the next poll starts one.
        await auditor.poll()
        await asyncio.sleep(5)
        report = auditor.build_summary()
        assert report.ok and deployment.world.get_time_seconds() - report.model_witnessed_at.timestamp() < 30
        return asked_names

    assert (await auditor.run_audit()).ok
    deployment.world.network.request_observers.append(record_request)
    assert await list_asked_witnesses() == set()
    deployment.witness_hosts[0].process.pause()
    assert await list_asked_witnesses() == {deployment.witness_hosts[0].name}
