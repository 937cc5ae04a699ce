"""Bounds, in virtual time, on what a hung, slow or isolated gate replica adds to a release."""

import asyncio
import functools
import random
from collections.abc import Awaitable, Callable
from typing import Any
from unittest import mock

import pytest

from egressgate.api import gate
from egressgate.authorization.replica_serials import refuse_replaced_replicas
from egressgate.errors import NotLeaderError, UnavailableError
from egressgate.transport.group_client import GroupClient
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.timing import MIN_OVERDUE_SECONDS
from tests.simulation.path_faults import Fault, FaultKind, inject_faults
from tests.simulation.runtime.host import Host
from tests.simulation.runtime.loop import get_loop_seconds, run_simulation, wait_until
from tests.support.policy_version import FixedVersionClient
from tests.unit.gate.site import SimulatedSite, list_statuses

FAULT_FREE_SECONDS = 0.03
# Negative: the fault precedes the request by this time. The others arrive during each step of a release.
FAULT_TIMES_SECONDS = [-0.3, -0.01, 0.001, 0.003, 0.005, 0.007, 0.009, 0.011]


class Night:
    """A site and its releaser."""

    def __init__(self) -> None:
        self.site = site = SimulatedSite()
        http = site.world.create_client("releaser", PeerIdentity("releaser", "releaser"))
        http = refuse_replaced_replicas(http, lambda: site.keys.ledger.chain)
        self._client = GroupClient(FixedVersionClient(http), [host.url for host in site.gates])
        self._release_count = 0

    async def measure_added_seconds(self) -> float:
        self._release_count += 1
        start_seconds = get_loop_seconds()
        reply = await self._client.call(gate.RELEASE, self.site.build_request(self._release_count), 60)
        assert list_statuses(reply.outcomes) == ["delivered"] * 2
        return get_loop_seconds() - start_seconds - FAULT_FREE_SECONDS

    async def require_bounds(
        self, inject_fault: Callable[[], object], fault_seconds: float, bound_seconds: float
    ) -> None:
        """The fault adds at most `bound_seconds` to one of the first two releases, and 0.05 s to others."""
        asyncio.get_running_loop().call_later(max(fault_seconds, 0), inject_fault)
        await asyncio.sleep(max(-fault_seconds, 0))
        added_seconds = []
        for pause_seconds in (0.5, 0.5, 20, 70, 70, 0):
            added_seconds.append(await self.measure_added_seconds())
            await asyncio.sleep(pause_seconds)
        assert max(added_seconds[:2]) <= bound_seconds
        assert max(min(added_seconds[:2]), *added_seconds[2:]) <= 0.05

    def get_leader(self) -> Host[Any]:
        return max(self.site.gates, key=lambda host: host.program.log._replica.leader_term or 0)

    def count_elections(self) -> int:
        return sum(host.program.log._replica.node.election_count for host in self.site.gates)

    def cut_outside_path(self, host: Host[Any], target: str = "both") -> None:
        site = self.site
        hosts = {"both": site.witnesses + site.shards, "witnesses": site.witnesses, "mirror": site.shards}
        site.world.network.block_links([host.name], [each.name for each in hosts[target]])


def simulate_night(scenario: Callable[[Night], Awaitable[None]], leader_id: int = 0) -> None:
    async def run_scenario() -> None:
        night = Night()
        await night.site.start_hosts()
        for _ in range(20):  # A transfer may select either follower.
            if night.get_leader() is night.site.gates[leader_id]:
                break
            await night.get_leader().program.log.transfer_leadership()
            await asyncio.sleep(1)
        assert night.get_leader() is night.site.gates[leader_id]
        assert await night.measure_added_seconds() <= 0
        await asyncio.sleep(10)
        await scenario(night)

    run_simulation(run_scenario())


def delay_syncs(host: Host[Any], seconds: float) -> None:
    host.drive.wait_for_sync = functools.partial(asyncio.sleep, seconds)


@pytest.mark.parametrize("leader_id", range(3))
@pytest.mark.parametrize("fault_seconds", FAULT_TIMES_SECONDS)
@pytest.mark.parametrize("fault", ["hang", "power loss"])
def test_silent_leader_costs_half_a_second_once(fault: str, fault_seconds: float, leader_id: int) -> None:
    async def run_scenario(night: Night) -> None:
        leader = night.get_leader()

        def cut_off_machine() -> None:
            others = ["releaser", *(host.name for host in night.site.gates)]
            night.site.world.network.block_links([leader.name], others)
            leader.cut_power()

        await night.require_bounds(
            leader.process.pause if fault == "hang" else cut_off_machine, fault_seconds, 0.5
        )

    simulate_night(run_scenario, leader_id)


@pytest.mark.parametrize("leader_id", range(3))
@pytest.mark.parametrize("fault_seconds", FAULT_TIMES_SECONDS)
@pytest.mark.parametrize("sync_seconds", [2, 8])
def test_leader_with_slow_syncs_transfers_leadership_once(
    sync_seconds: float, fault_seconds: float, leader_id: int
) -> None:
    async def run_scenario(night: Night) -> None:
        leader, election_count = night.get_leader(), night.count_elections()
        await night.require_bounds(lambda: delay_syncs(leader, sync_seconds), fault_seconds, 1.0)
        assert night.get_leader() is not leader and night.count_elections() == election_count + 1

    simulate_night(run_scenario, leader_id)


@pytest.mark.parametrize("leader_id", range(3))
@pytest.mark.parametrize("fault_seconds", [-0.3, 0.005, 0.009])
@pytest.mark.parametrize("target", ["both", "witnesses", "mirror"])
def test_leader_that_alone_is_cut_off_relays(target: str, fault_seconds: float, leader_id: int) -> None:
    async def run_scenario(night: Night) -> None:
        leader, election_count = night.get_leader(), night.count_elections()
        await night.require_bounds(lambda: night.cut_outside_path(leader, target), fault_seconds, 1.0)
        assert night.count_elections() == election_count

    simulate_night(run_scenario, leader_id)


def test_release_that_waits_for_a_new_leader_takes_the_time_from_its_first_round() -> None:
    async def run_scenario(night: Night) -> None:
        paths, witness = [], night.site.witnesses[0]
        night.site.world.network.request_observers.append(
            lambda _, target, request: paths.append((target, request.path))
        )
        for host in night.site.witnesses:  # So the release reaches the new leader before that round ends.
            host.process.pause()
            asyncio.get_running_loop().call_later(0.15, host.process.resume)
        night.get_leader().kill_process()
        await night.measure_added_seconds()
        assert paths.count((witness.name, "/add-checkpoint")) == 2

    simulate_night(run_scenario)


@pytest.mark.parametrize("other_fault", ["cut off", "slow disk", "no relay"])
def test_isolated_leader_skips_an_unfit_follower(other_fault: str) -> None:
    async def run_scenario(night: Night) -> None:
        leader, unfit, _ = night.site.gates
        if other_fault == "no relay":  # As in version 0.2.0.
            unfit.program.log._replica.outbound.create_relay_client = mock.Mock(
                side_effect=UnavailableError()
            )
        else:
            night.cut_outside_path(unfit) if other_fault == "cut off" else delay_syncs(unfit, 8)
        await night.require_bounds(lambda: night.cut_outside_path(leader), -0.1, 1.5)
        assert night.get_leader() is leader

    simulate_night(run_scenario)


@pytest.mark.parametrize("leader_id", range(3))
@pytest.mark.parametrize("fault_seconds", [-0.3, 0.003])
@pytest.mark.parametrize(("kind", "bound_seconds"), [("drop", 0.3), ("refuse", 0.05)])
def test_releaser_that_cannot_reach_the_leader_is_served_by_a_follower(
    kind: FaultKind, bound_seconds: float, fault_seconds: float, leader_id: int
) -> None:
    async def run_scenario(night: Night) -> None:
        faults, election_count = [Fault(kind, night.get_leader().name, "releaser")], night.count_elections()
        cut_path = functools.partial(inject_faults, night.site.world, night.site.gates, faults)
        await night.require_bounds(cut_path, fault_seconds, bound_seconds)
        assert night.count_elections() == election_count

    simulate_night(run_scenario, leader_id)


@pytest.mark.parametrize("isolated_ids", [[0], [1], [2], [1, 2], [0, 1], [0, 2]])
def test_missed_leader_and_isolated_replicas_cause_no_election(isolated_ids: list[int]) -> None:
    async def run_scenario(night: Night) -> None:
        def cut_paths() -> None:
            night.site.world.network.block_links(["gate-0"], ["releaser"])
            for member_id in isolated_ids:
                night.cut_outside_path(night.site.gates[member_id])

        election_count = night.count_elections()
        await night.require_bounds(cut_paths, -0.01, 1.0)
        assert night.count_elections() == election_count

    simulate_night(run_scenario)


@pytest.mark.parametrize("has_backlog", [False, True])
def test_shard_outage_causes_no_election_and_delays_no_later_relay(has_backlog: bool) -> None:
    async def run_scenario(night: Night) -> None:
        site, election_count = night.site, night.count_elections()
        for host in site.shards:
            host.kill_process()
        await site.release_window()
        await asyncio.sleep(200)
        assert night.count_elections() == election_count
        for host in site.shards:
            host.start_process()
        leader = night.get_leader()
        await wait_until(lambda: all(host.program.is_ready() for host in site.shards))
        await asyncio.sleep(0 if has_backlog else 10)
        await night.require_bounds(lambda: night.cut_outside_path(leader), 0, 1.5)

    simulate_night(run_scenario)


@pytest.mark.parametrize("fault", ["slow vendor", "slow disks", "saturated machine"])
def test_slowness_that_all_replicas_share_causes_no_election(fault: str) -> None:
    async def saturate_machine(hosts: list[Host[Any]]) -> None:
        """Followers wait up to 30 ms for a CPU, and the busier leader for up to 0.5 s."""
        generator = random.Random(1)

        async def deschedule_forever(host: Host[Any], max_seconds: float) -> None:
            while True:
                host.process.pause()
                await asyncio.sleep(generator.uniform(max_seconds / 2, max_seconds))
                host.process.resume()
                await asyncio.sleep(0.001)

        await asyncio.gather(*map(deschedule_forever, hosts, (0.5, 0.03, 0.03)))

    async def run_scenario(night: Night) -> None:
        site, election_count = night.site, night.count_elections()
        for host in {"slow vendor": site.witnesses + site.shards, "slow disks": site.gates}.get(fault, []):
            delay_syncs(host, 0.7)
        load = asyncio.create_task(saturate_machine(site.gates if fault == "saturated machine" else []))
        for age_days in range(2, 12):
            request = site.build_request(age_days, wait_seconds=10)
            await night._client.call(gate.RELEASE, request, 60)
        load.cancel()
        assert night.count_elections() == election_count

    simulate_night(run_scenario)


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_failed_request_to_a_witness_is_repeated_while_another_hangs(has_new_leader: bool) -> None:
    async def run_scenario(night: Night) -> None:
        hung, failing = night.site.witnesses[:2]
        hung.process.pause()
        failing.kill_process()
        asyncio.get_running_loop().call_later(0.1, failing.start_process)
        if has_new_leader:
            await night.get_leader().program.log.transfer_leadership()
        assert await night.measure_added_seconds() <= 0.6

    simulate_night(run_scenario)


@pytest.mark.parametrize("latency_seconds", [0.3, 0.5, 1.0])
def test_long_poll_that_the_releaser_abandoned_causes_no_election(latency_seconds: float) -> None:
    async def run_scenario(night: Night) -> None:
        site, election_count = night.site, night.count_elections()
        for host in site.shards:
            delay_syncs(host, latency_seconds)
        for pause_seconds in (5, 1.7, 2, 5):
            assert await night.measure_added_seconds() > MIN_OVERDUE_SECONDS
            await asyncio.sleep(pause_seconds)
        assert night.count_elections() == election_count

    simulate_night(run_scenario)


def test_wait_ends_when_the_leader_tasks_restart_in_the_same_term() -> None:
    async def run_scenario(night: Night) -> None:
        log = night.get_leader().program.log
        term, old_publisher = log._replica.leader_term, log._publisher
        waiter = asyncio.create_task(log.wait_as_leader(lambda: False))
        await asyncio.sleep(0.01)

        async def end_leader_tasks() -> None:
            raise NotLeaderError(None)

        # Without notifications, the waiter first runs after the tasks have restarted.
        with mock.patch.object(log._replica.changes, "notify_waiters"):
            old_publisher.spawn(end_leader_tasks())
            await asyncio.sleep(0.5)
        assert log._replica.leader_term == term
        log.notify_waiters()
        with pytest.raises(NotLeaderError):
            await asyncio.wait_for(waiter, 1)
        with pytest.raises(NotLeaderError):
            await asyncio.wait_for(old_publisher.request_round(), 1)

    simulate_night(run_scenario)


def test_release_is_delivered_if_every_sync_exceeds_the_call_timeout() -> None:
    sync_seconds = 9

    async def run_scenario(night: Night) -> None:
        for host in night.site.gates:
            delay_syncs(host, sync_seconds)
        store = night.get_leader().program.log.store
        first_size = store.head.delivered_size
        await night.site.release_window(2)
        await wait_until(lambda: store.head.delivered_size > first_size, 10 * sync_seconds)

    simulate_night(run_scenario)
