"""One seed of liveness: a release under a lasting combination of faults that leaves it a path."""

import asyncio
import datetime

from tests.simulation.outcome import RunSummary
from tests.simulation.path_faults import ReleaseTopology, inject_faults
from tests.simulation.runtime.loop import get_loop_seconds, wait_until
from tests.simulation.system.checks import require
from tests.simulation.system.clients import HEALED_TIMEOUT_SECONDS
from tests.simulation.system.schedule import SystemSchedule, run_system_seed

MAX_RELEASE_SECONDS = 60.0
MAX_ELECTION_COUNT = 1
_HISTOGRAM_SECONDS = (0.1, 0.5, 1, 2, 5, 10, 20, MAX_RELEASE_SECONDS)


class PathSchedule(SystemSchedule):
    async def run_schedule(self) -> RunSummary:
        deployment, gates = self.deployment, self.deployment.sites[0].hosts
        for host in deployment.hosts:
            host.start_process()
        await wait_until(lambda: all(host.program.is_ready() for host in deployment.hosts))
        domain = deployment.list_fault_domains()[0]
        for _ in range(self._random.randrange(3)):
            leader = domain.find_leader()
            await leader.process.create_task(leader.program.log.transfer_leadership())
        await self._require_release(3, "fault-free")
        await asyncio.sleep(self._random.uniform(0, 10))
        term = domain.get_raft_node(domain.find_leader()).term

        names = (
            [host.name for host in hosts]
            for hosts in (gates, deployment.witness_hosts, deployment.shard_hosts)
        )
        topology = ReleaseTopology(f"{deployment.sites[0].name}-releaser", *names)
        faults = topology.draw_faults(self._random, domain.find_leader().name)
        # The faults begin long before the release, just before it, or during one of its steps.
        fault_seconds = self._random.choice((-30, -0.5, 0.015)) * self._random.random()
        asyncio.get_running_loop().call_later(
            max(fault_seconds, 0), inject_faults, self.world, deployment.hosts, faults
        )
        await asyncio.sleep(max(-fault_seconds, 0))
        await self._require_release(2, "first")
        await asyncio.sleep(self._random.uniform(0, 30))
        await self._require_release(1, "second")
        election_count = max(domain.get_raft_node(host).term for host in gates) - term
        require(election_count <= MAX_ELECTION_COUNT, "too-many-elections", f"{election_count}")
        self._history.counts.update(faults=len(faults), elections=election_count)

        self._nemesis.heal_faults()
        await wait_until(lambda: self.world.network.pending_request_count == 0, HEALED_TIMEOUT_SECONDS)
        return await self._run_healed_phase()

    async def _require_release(self, age_days: int, label: str) -> None:
        site, start_seconds = self._sites[0], get_loop_seconds()
        window = site.get_today() - datetime.timedelta(age_days)
        report = await site.release_window(window, ["tasks", "update"], MAX_RELEASE_SECONDS, "delivered")
        outcomes = {(release.status, release.reason) for release in report.releases}
        require(outcomes == {("delivered", None)}, "release-stalled", f"the {label} release: {outcomes}")
        limit_seconds = next(
            each for each in _HISTOGRAM_SECONDS if get_loop_seconds() - start_seconds <= each
        )
        self._history.counts[f"{label} releases within {limit_seconds:04.1f} s"] += 1


def run_path_seed(seed: int) -> RunSummary:
    return run_system_seed(seed, PathSchedule)
