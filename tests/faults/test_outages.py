"""Killed, paused and partitioned nodes, under load."""

import datetime
import signal
from collections.abc import Callable

import pytest

from tests.faults.scenario import GATE, GROUPS, OTHER_SITE, SHARD, WITNESSES, Scenario
from tests.history.proxy import ProxiedRequest
from tests.load.clients import Batch
from tests.support.cluster import SITE, START_TIME, TODAY, wait_until
from tests.support.roster_proof import assume_fresh_proof

CreateScenario = Callable[..., Scenario]


@pytest.mark.parametrize("group", GROUPS)
def test_work_continues_while_each_leader_in_turn_is_killed(scenario: Scenario, group: str) -> None:
    for _ in range(3):
        leader = scenario.cluster.get_leader(group)
        scenario.cluster.kill_nodes(leader)
        scenario.require_progress()
        scenario.cluster.restore_service()
    scenario.verify_history()


@pytest.mark.parametrize("group", GROUPS)
def test_paused_leader_is_replaced_and_changes_nothing_when_it_resumes(
    scenario: Scenario, group: str
) -> None:
    for _ in range(2):
        leader = scenario.cluster.get_leader(group)
        scenario.cluster.signal_node(leader, signal.SIGSTOP)
        scenario.require_progress()
        scenario.cluster.signal_node(leader, signal.SIGCONT)
        scenario.require_progress()
    scenario.verify_history()


@pytest.mark.parametrize("path", ["/add-checkpoint", "/v1/deliver"])
def test_late_request_of_a_deposed_leader_changes_nothing(scenario: Scenario, path: str) -> None:
    leader = scenario.cluster.get_leader(GATE)
    delayed_requests: list[ProxiedRequest] = []

    async def delay_request(request: ProxiedRequest) -> bool:
        is_delayed = (request.sender, request.path, request.response) == (leader, path, None)
        delayed_requests.extend([request] * is_delayed)
        return not is_delayed

    scenario.proxy.interceptors.append(delay_request)
    wait_until(lambda: delayed_requests)
    scenario.cluster.signal_node(leader, signal.SIGSTOP)
    scenario.require_progress()
    scenario.proxy.interceptors.clear()
    scenario.cluster.signal_node(leader, signal.SIGCONT)
    for request in delayed_requests:
        scenario.proxy.replay_request(request, request.address)
    scenario.verify_history()


@pytest.mark.parametrize("group", GROUPS)
def test_work_continues_through_two_way_and_one_way_partitions(
    create_scenario: CreateScenario, group: str
) -> None:
    scenario = create_scenario(has_forwarders=True)
    scenario.start_load()
    for is_send_blocked, is_receive_blocked, peer_count in [(1, 1, 2), (1, 0, 2), (0, 1, 2), (1, 1, 1)]:
        leader = scenario.cluster.get_leader(group)
        peers = [name for name in scenario.cluster.list_members(group) if name != leader][:peer_count]
        scenario.network.block_links([leader] * is_send_blocked, peers)
        scenario.network.block_links(peers, [leader] * is_receive_blocked)
        scenario.require_progress()
        scenario.network.heal_links()
        scenario.cluster.restore_service()
    scenario.verify_history()


def test_nothing_leaves_while_every_gate_replica_is_isolated(create_scenario: CreateScenario) -> None:
    scenario = create_scenario(has_forwarders=True)
    scenario.start_load()
    scenario.release()
    members = scenario.cluster.list_members(GATE)
    scenario.network.block_links(members, members)
    with scenario.record_quorum_loss():
        for _ in range(2):
            scenario.release(status="pending")
        scenario.release(site=OTHER_SITE)
    scenario.network.heal_links()
    scenario.verify_history()


def test_leader_that_cannot_reach_the_outside_is_replaced(scenario: Scenario) -> None:
    leader = scenario.cluster.get_leader(GATE)

    async def block_leader(request: ProxiedRequest) -> bool:
        return request.sender != leader

    scenario.proxy.interceptors.append(block_leader)
    scenario.require_progress()
    scenario.proxy.interceptors.clear()
    scenario.verify_history()


@pytest.mark.parametrize("is_leader_killed", [False, True], ids=["leader-survives", "follower-survives"])
@pytest.mark.parametrize("replica_count", [3, 5])
def test_quorum_loss_sends_nothing_audits_still_read_and_one_restart_resumes(
    create_scenario: CreateScenario, replica_count: int, is_leader_killed: bool
) -> None:
    scenario = create_scenario(replica_count=replica_count)
    scenario.start_load()
    index = scenario.release().releases[-1].index
    members = scenario.cluster.list_members(GATE)
    wait_until(
        lambda: all(scenario.cluster.get_metric(name, "log_witnessed_size") > index for name in members)
    )
    members.sort(key=scenario.cluster.get_leader(GATE).__eq__, reverse=is_leader_killed)
    killed = members[: replica_count // 2 + 1]
    scenario.cluster.kill_nodes(*killed)
    with scenario.record_quorum_loss():
        batch = scenario.take_batch()
        scenario.release(batch, status="pending")
        scenario.require_incomplete_audit("no-quorum", covered_index=index)
        scenario.release(site=OTHER_SITE)
    scenario.cluster.start_nodes(killed[:1])
    scenario.release(batch, input_index=1)
    scenario.verify_history()


def test_one_witness_down_changes_nothing_and_two_delay_releases(scenario: Scenario) -> None:
    scenario.cluster.kill_nodes(WITNESSES[0])
    scenario.require_progress()
    scenario.cluster.kill_nodes(WITNESSES[1])
    batch = scenario.take_batch()
    scenario.release(status="pending")
    with assume_fresh_proof():
        scenario.release(batch, status="pending")
    scenario.require_incomplete_audit("witness-quorum-unavailable")
    # The first witness is now behind the size that the gates assume.
    scenario.cluster.start_nodes(WITNESSES[:1])
    scenario.release(batch, input_index=1)
    scenario.verify_history()


def test_several_nights_are_delivered_unprompted_when_the_aggregator_returns(
    create_scenario: CreateScenario,
) -> None:
    scenario = create_scenario()
    scenario.release()
    shard_replicas = scenario.cluster.list_members(SHARD)
    scenario.cluster.kill_nodes(*shard_replicas)
    for night in range(1, 5):
        offset = datetime.timedelta(days=night)
        scenario.cluster.set_clock(START_TIME + offset)
        last_indexes = {}
        for site in scenario.sites:
            report = scenario.release(Batch(TODAY + offset, [f"q{i}" for i in range(2, 40)]), "logged", site)
            last_indexes[site] = report.releases[-1].index
        scenario.cluster.kill_nodes(scenario.cluster.get_leader(GATE))
        scenario.cluster.start_nodes(scenario.cluster.list_members(GATE))
        scenario.require_incomplete_audit("unavailable", covered_index=last_indexes[SITE])
    scenario.cluster.start_nodes(shard_replicas)
    scenario.wait_for_delivery(report.releases[-1].index + 1)
    for clients in scenario.clients.values():
        clients.reset_windows(1)
    scenario.verify_history()
