"""Scripted schedules in which witnesses hold a checkpoint that no reachable gate replica has stored."""

import asyncio

import pytest

from egressgate.audit.findings import Assessment
from tests.simulation.outcome import RunSummary, ViolationError
from tests.simulation.runtime.loop import wait_until
from tests.simulation.system.restore_schedule import RestoreSchedule
from tests.simulation.system.schedule import SystemSchedule, run_system_seed
from tests.support.roster_proof import assume_fresh_proof


class LostRepliesSchedule(SystemSchedule):
    """Two witnesses cosign a release, and their replies to the gate are lost for ten minutes."""

    async def run_schedule(self) -> RunSummary:
        deployment, (clients,) = self.deployment, self._sites
        for host in deployment.hosts:
            host.start_process()
        await wait_until(lambda: all(host.program.is_ready() for host in deployment.hosts))
        await clients.release_window(clients.get_today(), ["tasks"], 30)
        self.world.network.block_links(
            [host.name for host in deployment.witness_hosts[:2]],
            [host.name for host in clients.site.hosts],
            one_way=True,
        )
        await clients.release_window(clients.get_today(), ["update"], 10)
        for _ in range(3):
            report = await clients.run_audit(10)
            assert (report.verdict, report.violations, report.unread_entry_count) == ("incomplete", [], 1)
            await asyncio.sleep(200)
        self.world.network.heal_links()
        return await self._run_healed_phase()


class StaleReplicaSchedule(SystemSchedule):
    """Only a replica that missed a release is up. The shard is down, and then the witnesses too."""

    async def run_schedule(self) -> RunSummary:
        deployment, (clients,) = self.deployment, self._sites
        for host in deployment.hosts:
            host.start_process()
        await wait_until(lambda: all(host.program.is_ready() for host in deployment.hosts))
        await clients.release_window(clients.get_today(), ["tasks"], 30)
        await asyncio.sleep(5)
        stale_replica, *other_replicas = clients.site.hosts
        self.world.network.block_links([stale_replica.name], [host.name for host in other_replicas])
        await clients.release_window(clients.get_today(), ["update"], 30)
        for hosts in ([*other_replicas, *deployment.shard_hosts], deployment.witness_hosts):
            for host in hosts:
                host.kill_process()
            await clients.run_audit(10)
        self.world.network.heal_links()
        for host in deployment.hosts:
            host.start_process()
        return await self._run_healed_phase()


class SecondTreeSchedule(RestoreSchedule):
    """One witness cosigns a release, the site is restored, and it signs another tree of that size."""

    async def run_schedule(self) -> RunSummary:
        deployment, clients, network = self.deployment, self._clients, self.world.network
        for host in deployment.hosts:
            host.start_process()
        await wait_until(lambda: all(host.program.is_ready() for host in deployment.hosts))
        await clients.release_window(clients.get_today(), ["tasks"], 30)
        await asyncio.sleep(5)
        self._snapshots = [[host.drive.take_backup() for host in self._site.hosts]]
        gates = [host.name for host in self._site.hosts]
        first_witness, *other_witnesses = (host.name for host in deployment.witness_hosts)

        network.block_links(gates, other_witnesses)
        with assume_fresh_proof():
            await clients.release_window(clients.get_today(), ["update"], 3)
        network.heal_links()
        network.block_links([*gates, *other_witnesses], [first_witness])
        await self._restore_snapshot()
        await clients.release_window(clients.get_today(), ["update"], 30)
        # The witness receives the second tree, and the gate does not learn of the first until it is healed.
        network.heal_links()
        network.block_links([first_witness], gates, one_way=True)
        await wait_until(lambda: self._history.counts["witness conflicts"] > 0, 600)
        network.heal_links()
        await asyncio.sleep(120)
        return await self._run_healed_phase()


def test_honest_gate_that_loses_the_witnesses_replies_is_incomplete_and_then_proven() -> None:
    assert run_system_seed(0, LostRepliesSchedule).counts["incomplete audits"] == 3


def test_stale_replica_alone_proves_nothing_and_the_simulator_detects_if_it_does(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    assert run_system_seed(0, StaleReplicaSchedule).counts["incomplete audits"] == 2
    monkeypatch.setattr(Assessment, "state", "ok")
    with pytest.raises(ViolationError, match="P3-false-proof"):
        run_system_seed(0, StaleReplicaSchedule)


def test_second_tree_after_a_restore_is_logged_by_the_witness_and_ends_in_a_successor() -> None:
    counts = run_system_seed(0, SecondTreeSchedule).counts
    assert counts["witness conflicts"] > 0 and counts["successors"] == 1
