"""A version that does not fit is refused before its commit, and stops no replica."""

import pytest

from egressgate.errors import ActionNeededError
from tests.simulation.test_system import simulate_deployment, wait_until_ready
from tests.simulation.test_version_files import MODEL_SIZE_BYTES, add_large_version
from tests.unit.gate.test_payload_replication import get_node


@pytest.mark.parametrize("group", ["model-log", "followers", "mirror"])
def test_version_that_does_not_fit_is_refused_until_the_disks_grow(group: str) -> None:
    async def run_scenario(deployment, _) -> None:
        await wait_until_ready(deployment)
        replicas = deployment.model_log.hosts
        followers = [host for host in replicas if not get_node(host).is_leader]
        hosts = {"model-log": replicas, "followers": followers, "mirror": deployment.shard_hosts}[group]
        for host in hosts:
            host.drive.capacity_bytes = MODEL_SIZE_BYTES
        with pytest.raises(ActionNeededError, match="too little free space"):
            await add_large_version(deployment)
        assert not any(host.program.log.store.state.versions for host in replicas)
        for host in hosts:
            host.drive.capacity_bytes = 2**40
        assert (await add_large_version(deployment)).version == 1

    simulate_deployment(run_scenario)()
