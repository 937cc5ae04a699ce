"""One seed of liveness: a release and an audit under a lasting combination of faults that leaves a path."""

import asyncio
import datetime
import math

from egressgate.audit.auditor import QUORUM_TIMEOUT_SECONDS
from egressgate.audit.reports.report import AuditReport
from tests.simulation.outcome import RunSummary
from tests.simulation.path_faults import ReleaseTopology, inject_faults
from tests.simulation.runtime.loop import get_loop_seconds, wait_until
from tests.simulation.system.checks import require
from tests.simulation.system.clients import HEALED_TIMEOUT_SECONDS
from tests.simulation.system.schedule import SystemSchedule, run_system_seed

FAULT_FREE_SECONDS = 0.1
# The most that one fault may add. A call leaves a lost path after 0.3 s, and a slow server after 0.6 s. A new
# leader repeats the search, and the replacement of a slow leader takes up to 2.5 s.
SECONDS_BY_FAULT_KIND = {
    "refuse": 0.5,
    "kill": 0.5,
    "drop": 1.2,
    "forget": 1.2,
    "hang": 1.2,
    "forget-twice": 2.0,
    "busy": 2.0,
    "throttle": 3.0,
    "slow-disk": 3.0,
}
# Any number of faults: an election, then two attempts on each of 5 paths to a witness and 15 to the shard.
MAX_RELEASE_SECONDS = 3.0 + 2 * (5 + 15) * 0.3
MAX_AUDIT_SECONDS = 5.0
MAX_ELECTION_COUNT = 1
_HISTOGRAM_SECONDS = (0.1, 0.5, 1, 2, 5, 10, MAX_RELEASE_SECONDS)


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
        await self._require_release(3, "fault-free", FAULT_FREE_SECONDS)
        await asyncio.sleep(self._random.uniform(0, 10))
        term = domain.get_raft_node(domain.find_leader()).term

        names = (
            [host.name for host in hosts]
            for hosts in (gates, deployment.witness_hosts, deployment.shard_hosts, deployment.model_log.hosts)
        )
        site_name = deployment.sites[0].name
        topology = ReleaseTopology(f"{site_name}-releaser", f"{site_name}-auditor", *names)
        faults = topology.draw_faults(self._random, domain.find_leader().name)
        added_seconds = sum(
            SECONDS_BY_FAULT_KIND[each.kind] for each in faults if each.source != topology.auditor
        )
        max_seconds = min(FAULT_FREE_SECONDS + added_seconds, MAX_RELEASE_SECONDS)
        # The faults begin long before the release, just before it, or during one of its steps.
        fault_seconds = self._random.choice((-30, -0.5, 0.015)) * self._random.random()
        asyncio.get_running_loop().call_later(
            max(fault_seconds, 0), inject_faults, self.world, deployment.hosts, faults
        )
        await asyncio.sleep(max(-fault_seconds, 0))
        audit = asyncio.create_task(self._sites[0].run_audit(QUORUM_TIMEOUT_SECONDS))
        await self._require_release(2, "first", max_seconds)
        await self._require_proven_audit(audit)
        await asyncio.sleep(self._random.uniform(0, 30))
        await self._require_release(1, "second", max_seconds)
        election_count = max(domain.get_raft_node(host).term for host in gates) - term
        require(election_count <= MAX_ELECTION_COUNT, "too-many-elections", f"{election_count}")
        self._history.counts.update(faults=len(faults), elections=election_count)

        self._nemesis.heal_faults()
        await wait_until(lambda: self.world.network.pending_request_count == 0, HEALED_TIMEOUT_SECONDS)
        return await self._run_healed_phase()

    async def _require_release(self, age_days: int, label: str, max_seconds: float) -> None:
        site, start_seconds = self._sites[0], get_loop_seconds()
        window = site.get_today() - datetime.timedelta(age_days)
        report = await site.release_window(window, ["tasks", "update"], 60, "delivered")
        outcomes = {(release.status, release.reason) for release in report.releases}
        require(outcomes == {("delivered", None)}, "release-stalled", f"the {label} release: {outcomes}")
        seconds = get_loop_seconds() - start_seconds
        require(seconds <= max_seconds, "release-slow", f"{label}: {seconds:.2f} s of {max_seconds:.2f} s")
        limit_seconds = next(each for each in _HISTOGRAM_SECONDS if seconds <= each)
        self._history.counts[f"{label} releases within {limit_seconds:04.1f} s"] += 1

    async def _require_proven_audit(self, audit: asyncio.Task[AuditReport]) -> None:
        """The audit may have had to wait for the release, so its time counts from the release's end."""
        start_seconds, report = get_loop_seconds(), await audit
        audit_seconds = get_loop_seconds() - start_seconds
        require(report.ok, "audit-incomplete", f"{report.warnings}")
        require(audit_seconds <= MAX_AUDIT_SECONDS, "audit-stalled", f"{audit_seconds:.1f} s")
        self._history.counts[f"audits within {math.ceil(audit_seconds)} s of the release"] += 1


def run_path_seed(seed: int) -> RunSummary:
    return run_system_seed(seed, PathSchedule)
