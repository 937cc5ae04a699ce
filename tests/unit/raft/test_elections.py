"""Schedules in which an election could be missed, or spend a term without electing a leader."""

import asyncio
import contextlib
import functools

import pytest

from egressgate.errors import NotLeaderError
from egressgate.raft.messages import TransferRequest, VoteRequest
from tests.simulation.raft.core_simulator import CoreSimulator
from tests.simulation.raft.group import RaftGroup
from tests.simulation.raft.scripted_schedules import create_simulator
from tests.simulation.runtime.loop import get_loop_seconds, wait_until

SLOW_BYTES_PER_SECOND = 100_000


def deliver_packets(simulator: CoreSimulator, sender_id: int, receiver_id: int) -> None:
    for packet in [each for each in simulator.packets if each[:2] == (sender_id, receiver_id)]:
        simulator.packets.remove(packet)
        simulator.deliver_packet(packet)


def list_requester_ids(simulator: CoreSimulator) -> set[int]:
    return {each.sender_id for each in simulator.packets if isinstance(each.message, VoteRequest)}


@pytest.mark.parametrize("unreachable_ids", [[2, 3], [3, 4]])
async def test_slow_leader_skips_a_successor_that_needs_its_vote(unreachable_ids: list[int]) -> None:
    group = RaftGroup(5)
    leader = await group.start_members()
    term = leader.term
    for member_id in (2, 3, 4):  # So member 1 is the first to hold the whole log.
        group.hosts[member_id].drive.wait_for_sync = functools.partial(asyncio.sleep, 0.01)
    group.network.block_links([group.names[1]], [group.names[each] for each in unreachable_ids])
    group.hosts[0].drive.wait_for_sync = functools.partial(asyncio.sleep, 4)
    proposal = asyncio.create_task(leader.propose(b"record"))
    await asyncio.sleep(0.001)
    await asyncio.gather(leader.transfer_leadership(), proposal, return_exceptions=True)
    await wait_until(lambda: group.find_leader() not in (None, leader))
    assert group.find_leader().term == term + 1


@pytest.mark.parametrize("sync_seconds", [0.4, 0.48])
async def test_shutdown_right_after_a_slow_sync_causes_one_election(sync_seconds: float) -> None:
    group = RaftGroup()
    leader = await group.start_members()
    for host in group.hosts:
        host.drive.wait_for_sync = functools.partial(asyncio.sleep, sync_seconds)
    await group.commit_records(b"record")
    await leader.transfer_leadership()
    group.hosts[0].kill_process()
    assert (await group.wait_for_leader()).term == 2


async def test_pre_vote_does_not_count_on_a_follower_with_a_slow_disk() -> None:
    group = RaftGroup(5)
    await group.start_members()
    await asyncio.sleep(1)
    group.hosts[2].drive.wait_for_sync = functools.partial(asyncio.sleep, 4)
    group.network.block_links(group.names[1:2], group.names[4:])
    group.hosts[0].kill_process()
    assert (await group.wait_for_leader()).term == 2


def test_second_reason_to_suspect_the_leader_does_not_cancel_a_granted_pre_vote() -> None:
    simulator = create_simulator(3)
    simulator.start_campaign(2, [1])
    deliver_packets(simulator, 2, 1)
    voter = simulator.members[1]
    voter.core.handle_disconnect(0, voter.now_seconds)
    voter.core.handle_timer(voter.now_seconds)
    assert not voter.core.take_ready(voter.now_seconds).messages


def test_only_one_of_two_simultaneous_pre_votes_starts_an_election() -> None:
    simulator = create_simulator(5)
    for candidate_id in (1, 2):
        simulator.start_campaign(candidate_id, [3, 4])
    simulator.run_events(
        [1, 2, 3, 4],
        is_held=lambda packet: {*packet[:2]} == {1, 2} or not getattr(packet.message, "is_pre_vote", False),
    )
    assert [member.core.election_count for member in simulator.members[1:3]] == [1, 0]


def test_retries_of_two_members_that_cannot_win_do_not_block_a_third() -> None:
    simulator = create_simulator(5)
    for period_index in range(2):
        for candidate_id, offset_seconds in ((1, 0.0), (3, 0.01), (2, 0.1)):
            simulator.members[4].now_seconds = 100 + 0.25 * period_index + offset_seconds
            simulator.start_campaign(candidate_id, [4])
            deliver_packets(simulator, candidate_id, 4)
    assert [each.message.is_granted for each in simulator.packets if each[:2] == (4, 3)] == [False, True]


def test_member_that_granted_a_pre_vote_does_not_become_a_rival_after_refusing_another() -> None:
    simulator = create_simulator(5)
    for member_id in simulator.member_ids:
        simulator.reboot_host(member_id)
    for candidate_id, now_seconds in ((0, 0.0), (0, 0.25), (2, 0.26)):
        simulator.members[1].now_seconds = now_seconds
        simulator.fire_timer(candidate_id)
        deliver_packets(simulator, candidate_id, 1)
    assert list_requester_ids(simulator) == {0, 2}


async def propose_forever(group: RaftGroup) -> None:
    while True:
        with contextlib.suppress(NotLeaderError):
            await group.commit_records(b"record")
        await asyncio.sleep(0.01)


@pytest.mark.parametrize("member_count", [3, 5])
@pytest.mark.parametrize("idle_seconds", [0, 10])
async def test_slow_leader_is_replaced_although_its_quorum_needs_its_own_sync(
    member_count: int, idle_seconds: float
) -> None:
    group = RaftGroup(member_count)
    leader = await group.start_members()
    group.network.block_links(group.names[:1], group.names[1::2])
    group.hosts[0].drive.wait_for_sync = functools.partial(asyncio.sleep, 4)
    await asyncio.sleep(idle_seconds)
    load = asyncio.create_task(propose_forever(group))
    await wait_until(lambda: group.find_leader() not in (None, leader), 0.5 if idle_seconds else 2.5)
    assert group.find_leader().term == 2
    load.cancel()


@pytest.mark.parametrize("sync_seconds", [0.5, 1, 4])
async def test_slow_leader_keeps_working_while_a_follower_is_down(sync_seconds: float) -> None:
    group = RaftGroup()
    leader = await group.start_members()
    group.hosts[2].kill_process()
    group.hosts[0].drive.wait_for_sync = functools.partial(asyncio.sleep, sync_seconds)
    await group.commit_records(*[b"record"] * 20)
    assert leader.is_leader and leader.term == 1


@pytest.mark.parametrize("is_fifth_member_down", [False, True])
async def test_unverified_member_does_not_keep_a_verified_majority_idle(is_fifth_member_down: bool) -> None:
    """If member 4 is up, it stops once member 0 is elected, and before that one is verified."""
    group = RaftGroup(5)
    await group.start_members()
    if is_fifth_member_down:
        group.hosts[4].kill_process()
    group.hosts[0].cut_power()
    node = group.hosts[0].start_process()
    for name in group.names[1:]:
        group.network.block_links([name], group.names[1:])
    assert await node._requests.changes.wait_until(lambda: node.is_leader, 30) != is_fifth_member_down
    group.hosts[4].kill_process()
    group.network.heal_links()
    await wait_until(lambda: group.find_leader() not in (None, node), 5)
    assert group.find_leader().is_verified


@pytest.mark.parametrize("has_progress", [False, True])
async def test_leader_outlasts_a_large_frame_only_while_that_makes_progress(has_progress: bool) -> None:
    group = RaftGroup()
    leader = await group.start_members()
    group.network.faults.bytes_per_second = SLOW_BYTES_PER_SECOND
    group.network.block_links(group.names[:1], group.names[1:], one_way=True)
    for _ in range(200):
        for follower in group.nodes[1:] if has_progress else ():
            follower._driver.handle_partial_frame(0)
        await asyncio.sleep(0.1)
    group.network.heal_links()
    await asyncio.sleep(5)
    assert (leader.is_leader and leader.term == 1) == has_progress


@pytest.mark.parametrize("member_count", [3, 5])
@pytest.mark.parametrize("sync_seconds", [0.6, 12, 70])
async def test_leader_stays_if_every_disk_is_equally_slow(member_count: int, sync_seconds: float) -> None:
    group = RaftGroup(member_count)
    await group.start_members()
    for host in group.hosts:
        host.drive.wait_for_sync = functools.partial(asyncio.sleep, sync_seconds)
    group.hosts[0].start_process()
    await wait_until(group.find_leader, 30 * sync_seconds)
    term = group.find_leader().term
    await group.commit_records(*[b"record"] * 5)
    assert group.find_leader().term == term


def request_transfer() -> CoreSimulator:
    """Return a group in which member 1 has just received a `TransferRequest`, and member 2 is silent."""
    simulator = create_simulator(3)
    simulator.members[0].leadership.start_transfer()
    simulator.fire_timer(0)
    simulator.run_events([0, 1], is_held=lambda packet: isinstance(packet.message, VoteRequest))
    assert list_requester_ids(simulator) == {1}
    return simulator


@pytest.mark.parametrize("trigger", ["none", "leader probe", "late reply"])
def test_cancelled_transfer_starts_no_election(trigger: str) -> None:
    simulator = request_transfer()
    successor = simulator.members[1]
    simulator.members[0].leadership.cancel_transfer()
    if trigger != "none":
        simulator.packets[:] = [each for each in simulator.packets if each.receiver_id != 0]
    if trigger == "leader probe":
        successor.core.probe_leader()
        simulator._flush_effects(successor)
    elif trigger == "late reply":
        successor.now_seconds += 10
    voter_id = 2 if trigger == "late reply" else 0
    deliver_packets(simulator, 1, voter_id)
    deliver_packets(simulator, voter_id, 1)
    assert successor.core.election_count == 0


@pytest.mark.parametrize("sync_seconds", [0.6, 4])
async def test_slow_leader_without_a_successor_stays_while_a_client_waits(sync_seconds: float) -> None:
    group = RaftGroup()
    leader = await group.start_members()
    group.hosts[2].kill_process()
    group.hosts[0].drive.wait_for_sync = functools.partial(asyncio.sleep, sync_seconds)
    with group.nodes[1].monitor_leader():
        for _ in range(5):
            await asyncio.sleep(6)
            await group.commit_records(b"record")
    assert leader.is_leader and leader.term == 1


@pytest.mark.parametrize("is_down", [False, True])
async def test_leader_whose_quorum_needs_a_slow_follower_is_replaced_only_by_a_faster_quorum(
    is_down: bool,
) -> None:
    group = RaftGroup(5)
    await group.start_members()
    group.network.block_links(group.names[:1], group.names[3:])
    for host in group.hosts[3:] if is_down else ():
        host.kill_process()
    group.hosts[2].drive.wait_for_sync = functools.partial(asyncio.sleep, 4)
    load = asyncio.create_task(propose_forever(group))
    await asyncio.sleep(30 if is_down else 3)
    load.cancel()
    assert group.find_leader().term == (1 if is_down else 2)


def test_leader_probe_that_crosses_the_last_transfer_request_starts_no_election() -> None:
    simulator = create_simulator(3)
    simulator.members[0].leadership.start_transfer()
    simulator.fire_timer(0)
    simulator.run_events([0, 1], is_held=lambda packet: isinstance(packet.message, TransferRequest))
    simulator.members[0].leadership.cancel_transfer()
    simulator.members[1].core.probe_leader()
    for sender_id in (0, 1, 0):
        deliver_packets(simulator, sender_id, 1 - sender_id)
    assert simulator.members[1].core.election_count == 0


async def count_elections(slow_ids: list[int], down_ids: list[int], seconds: float, jitter: float) -> int:
    """Commit for 60 s in a group of five. A slow sync takes `seconds`, within the fraction `jitter`."""
    group = RaftGroup(5)
    await group.start_members()
    await asyncio.sleep(1)
    for member_id in slow_ids:
        group.hosts[member_id].drive.wait_for_sync = lambda: asyncio.sleep(
            seconds * (group.world.random.uniform(1 - jitter, 1 + jitter) if jitter else 1)
        )
    for member_id in down_ids:
        group.hosts[member_id].kill_process()
    await wait_until(group.find_leader, 60)
    term = group.find_leader().term
    load = asyncio.create_task(propose_forever(group))
    await asyncio.sleep(60)
    load.cancel()
    assert len(group.history) >= 5
    return max(node.term for node in group.nodes) - term


@pytest.mark.parametrize("sync_seconds", [0.6, 1.5, 4])
@pytest.mark.parametrize(
    ("slow_ids", "down_ids"),
    [([0, 1], [2]), ([1, 2], [0]), ([3, 4], [0]), ([0, 1, 2], []), ([0, 3], [1, 2]), ([0, 1, 4], [3])],
)
async def test_leader_stays_if_every_majority_has_a_slow_disk(
    slow_ids: list[int], down_ids: list[int], sync_seconds: float
) -> None:
    assert await count_elections(slow_ids, down_ids, sync_seconds, 0) == 0


@pytest.mark.parametrize("sync_seconds", [0.4, 0.8, 2])
async def test_leader_stays_if_the_slow_syncs_of_every_majority_vary(sync_seconds: float) -> None:
    assert await count_elections([0, 1], [2], sync_seconds, 0.05) == 0


async def test_long_round_trip_causes_no_suspicion_while_a_client_waits(
    caplog: pytest.LogCaptureFixture,
) -> None:
    group = RaftGroup()
    group.network.faults.base_latency_seconds = 0.15
    await group.start_members()
    with group.nodes[1].monitor_leader(), group.nodes[2].monitor_leader():
        await asyncio.sleep(30)
    assert "does not answer" not in caplog.text
    assert group.find_leader().term == 1


@pytest.mark.parametrize("transfer_seconds", [0.01, 0.3])
async def test_slow_tls_record_causes_no_election_while_a_client_waits(transfer_seconds: float) -> None:
    """A TLS record exceeds TCP's initial window, so it shows no progress for one round trip."""
    group, record = RaftGroup(5), bytes(16 << 10)
    leader = await group.start_members()
    group.network.faults.bytes_per_second = len(record) / transfer_seconds
    with contextlib.ExitStack() as monitors, contextlib.suppress(NotLeaderError):
        for node in group.nodes:
            monitors.enter_context(node.monitor_leader())
        for index in range(10):
            await asyncio.sleep(5 + 0.05 * index)
            await leader.propose(record)
    assert leader.is_leader and leader.term == 1


@pytest.mark.parametrize("member_count", [3, 5])
@pytest.mark.parametrize("round_trip_seconds", [0.08, 0.3])
@pytest.mark.parametrize("skew_seconds", [0, 0.15, 0.6])
async def test_leader_is_replaced_in_one_term_on_long_links(
    member_count: int, round_trip_seconds: float, skew_seconds: float
) -> None:
    group = RaftGroup(member_count)
    await group.start_members()
    group.network.faults.base_latency_seconds = round_trip_seconds / 2
    await asyncio.sleep(2)
    group.network.block_links(group.names[:1], group.names[1:2])
    await asyncio.sleep(skew_seconds)
    group.hosts[0].cut_power()
    await asyncio.sleep(4)
    assert [node.term for node in group.nodes[1:] if node.is_leader] == [2]


async def send_slow_frame(group: RaftGroup, duration_seconds: int) -> None:
    """Occupy the leader's outbound links with one frame at `SLOW_BYTES_PER_SECOND`."""
    leader = group.find_leader()
    group.network.block_links([group.names[leader.member_id]], group.names, one_way=True)
    for _ in range(10 * duration_seconds):
        for node in group.nodes:
            if node is not leader:
                node._driver.handle_partial_frame(leader.member_id)
        await asyncio.sleep(0.1)


@pytest.mark.parametrize("member_count", [3, 5])
async def test_leader_is_replaced_while_a_client_waits_if_only_its_links_are_slow(member_count: int) -> None:
    group = RaftGroup(member_count)
    await group.start_members()
    with group.nodes[1].monitor_leader(), group.nodes[2].monitor_leader():
        await send_slow_frame(group, 3)
    assert [node.term for node in group.nodes[1:] if node.is_leader] == [2]


@pytest.mark.parametrize(("bytes_per_second", "expected_term"), [(1e9, 2), (2 * SLOW_BYTES_PER_SECOND, 1)])
async def test_link_probe_allows_for_the_round_trip_time(bytes_per_second: float, expected_term: int) -> None:
    group = RaftGroup()
    await group.start_members()
    group.network.faults.base_latency_seconds, group.network.faults.bytes_per_second = 0.11, bytes_per_second
    await send_slow_frame(group, 5)
    assert [node.term for node in group.nodes[1:]] == [expected_term] * 2


@pytest.mark.parametrize("member_count", [3, 5])
@pytest.mark.parametrize(("interval_seconds", "expected_term"), [(10, 2), (70, 1)])
async def test_recent_verdicts_of_a_majority_replace_a_slow_leader(
    member_count: int, interval_seconds: int, expected_term: int
) -> None:
    group = RaftGroup(member_count)
    await group.start_members()
    for node in group.nodes[1 : member_count // 2 + 2]:
        await asyncio.sleep(interval_seconds)
        assert group.find_leader().term == 1
        node._driver.distrust_leader(0)
    await asyncio.sleep(5)
    assert group.find_leader().term == expected_term


async def test_probes_that_always_overestimate_the_links_let_a_transfer_end() -> None:
    group = RaftGroup()
    await group.start_members()
    for _ in range(10):
        term = group.find_leader().term
        await send_slow_frame(group, 10)
        group.network.heal_links()
        await asyncio.sleep(1)
        if group.find_leader().term == term:
            return
    pytest.fail("each of 10 attempts at one transfer caused an election")


async def test_member_that_has_just_replaced_a_hung_leader_hands_over_if_its_own_disk_stalls() -> None:
    group = RaftGroup()
    await group.start_members()
    await asyncio.sleep(1)
    with group.nodes[1].monitor_leader(), group.nodes[2].monitor_leader():
        group.network.block_links(group.names[:1], group.names[1:])
        await wait_until(lambda: group.find_leader().term == 2)
    group.network.heal_links()
    await asyncio.sleep(0.5)
    leader = group.find_leader()
    group.hosts[leader.member_id].drive.wait_for_sync = functools.partial(asyncio.sleep, 60)
    with contextlib.suppress(NotLeaderError):
        async with asyncio.timeout(1):
            await group.call_on(leader, leader.propose(b"record"))
    assert not leader.is_leader


@pytest.mark.parametrize("member_count", [3, 5])
async def test_leader_is_replaced_once_its_slow_frame_stops(member_count: int) -> None:
    group = RaftGroup(member_count)
    leader = await group.start_members()
    group.network.faults.bytes_per_second = SLOW_BYTES_PER_SECOND
    with group.nodes[1].monitor_leader(), group.nodes[2].monitor_leader():
        await send_slow_frame(group, 3)
        assert leader.is_leader and leader.term == 1
        await asyncio.sleep(3)
    assert [node.term for node in group.nodes[1:] if node.is_leader] == [2]


@pytest.mark.parametrize(("member_count", "down_ids"), [(3, [2]), (5, [3, 4])])
async def test_leader_with_slow_links_stays_if_every_majority_needs_it(
    member_count: int, down_ids: list[int]
) -> None:
    group = RaftGroup(member_count)
    leader = await group.start_members()
    for member_id in down_ids:
        group.hosts[member_id].kill_process()
    await send_slow_frame(group, 20)
    assert leader.is_leader and leader.term == 1


async def send_frame_in_slow_start(group: RaftGroup, round_trip_seconds: float) -> None:
    group.network.faults.base_latency_seconds = round_trip_seconds / 2
    group.network.block_links(group.names[:1], group.names[1:], one_way=True)
    for _ in range(9):
        await asyncio.sleep(round_trip_seconds)
        for follower in group.nodes[1:]:
            follower._driver.handle_partial_frame(0)
    group.network.heal_links()


async def test_slow_start_on_long_links_causes_no_election() -> None:
    group = RaftGroup()
    leader = await group.start_members()
    await send_frame_in_slow_start(group, 0.3)
    await asyncio.sleep(5)
    assert leader.is_leader and leader.term == 1


@pytest.mark.parametrize("burst_bytes", [0, 2**20])
async def test_equal_traffic_shapers_cause_no_election(
    burst_bytes: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    def draw_shaped_arrival_times(source: str, destination: str, size_bytes: int = 0) -> list[float]:
        unshaped_bytes = min(size_bytes, remaining_burst_bytes[source])
        remaining_burst_bytes[source] -= unshaped_bytes
        return draw_arrival_times(source, destination, size_bytes - unshaped_bytes)

    group = RaftGroup()
    await group.start_members()
    group.network.faults.bytes_per_second = 2 * SLOW_BYTES_PER_SECOND
    remaining_burst_bytes = dict.fromkeys(group.names, burst_bytes)
    draw_arrival_times = group.network.draw_arrival_times
    monkeypatch.setattr(group.network, "draw_arrival_times", draw_shaped_arrival_times)
    await send_slow_frame(group, 5)
    assert [node.term for node in group.nodes[1:]] == [1, 1]


async def test_leader_stays_if_equally_congested_links_delay_each_tls_record() -> None:
    group, record_size_bytes, record_seconds = RaftGroup(), 16 << 10, 1.5
    leader = await group.start_members()
    group.network.faults.bytes_per_second = record_size_bytes / record_seconds
    group.network.block_links(group.names[:1], group.names[1:], one_way=True)
    for _ in range(5):
        for follower in group.nodes[1:]:
            follower._driver.handle_partial_frame(0)
        await asyncio.sleep(record_seconds)
    assert leader.is_leader and leader.term == 1


async def test_leader_stays_if_a_transfer_fills_the_queue_of_every_link() -> None:
    group = RaftGroup()
    leader = await group.start_members()
    await asyncio.sleep(2)
    group.network.faults.base_latency_seconds = 1.5
    await asyncio.sleep(10)
    assert leader.is_leader and leader.term == 1


async def displace_frames_with_bulk_bytes(group: RaftGroup, duration_seconds: float) -> None:
    """Drop all frames to and from member 0, while the bytes of its bulk connections keep arriving."""
    leader_name, *follower_names = group.names
    group.network.block_links([leader_name], follower_names)
    for _ in range(round(10 * duration_seconds)):
        await asyncio.sleep(0.1)
        for name in follower_names:
            for link in ((leader_name, name), (name, leader_name)):
                group.network.bulk_arrival_times[link] = get_loop_seconds()


@pytest.mark.parametrize("member_count", [3, 5])
@pytest.mark.parametrize("has_client", [False, True])
async def test_leader_stays_while_bulk_bytes_displace_its_frames(member_count: int, has_client: bool) -> None:
    group = RaftGroup(member_count)
    leader = await group.start_members()
    with contextlib.ExitStack() as monitors:
        for node in group.nodes if has_client else []:
            monitors.enter_context(node.monitor_leader())
        await displace_frames_with_bulk_bytes(group, 3)
        group.network.heal_links()
        await asyncio.sleep(5)
    assert leader.is_leader and leader.term == 1


@pytest.mark.parametrize(("has_client", "max_seconds"), [(False, 1.1), (True, 0.6)])
async def test_leader_that_hangs_in_a_bulk_transfer_is_replaced_without_delay(
    has_client: bool, max_seconds: float
) -> None:
    group = RaftGroup()
    await group.start_members()
    with contextlib.ExitStack() as monitors:
        for node in group.nodes if has_client else []:
            monitors.enter_context(node.monitor_leader())
        await displace_frames_with_bulk_bytes(group, 2)
        assert [node.term for node in group.nodes] == [1, 1, 1]
        await asyncio.sleep(max_seconds)
    assert [node.term for node in group.nodes[1:] if node.is_leader] == [2]


async def test_bulk_bytes_alone_do_not_keep_a_leader() -> None:
    group = RaftGroup()
    leader = await group.start_members()
    await displace_frames_with_bulk_bytes(group, 7)
    assert not leader.is_leader
    assert [node.term for node in group.nodes[1:] if node.is_leader] == [2]


@pytest.mark.parametrize("receiver_ids", [(1, 2, 1, 2), (2, 1, 2, 1)])
async def test_leader_stays_while_its_followers_get_bulk_bytes_in_turn(receiver_ids: tuple[int, ...]) -> None:
    group = RaftGroup()
    leader = await group.start_members()
    with group.nodes[1].monitor_leader(), group.nodes[2].monitor_leader():
        group.network.block_links(group.names[:1], group.names[1:], one_way=True)
        for index, member_id in enumerate(receiver_ids, 1):
            if index == len(receiver_ids):  # Frames pass again before the transfer ends.
                group.network.heal_links()
            link = (group.names[0], group.names[member_id])
            group.network.bulk_arrival_times[link[::-1]] = get_loop_seconds()  # The request for a chunk.
            for _ in range(70):
                group.network.bulk_arrival_times[link] = get_loop_seconds()
                await asyncio.sleep(0.01)
        await asyncio.sleep(5)
    assert leader.is_leader and leader.term == 1
