"""Elections, replication and the node's interface, in virtual time."""

import asyncio

import pytest

from egressgate.errors import InputError, NotLeaderError, RefusedError, UnavailableError
from egressgate.raft.messages import decode_frame
from egressgate.raft.requests import MAX_PROPOSAL_COUNT
from egressgate.storage.entries import MAX_DATA_SIZE_BYTES
from tests.simulation.raft.group import RaftGroup
from tests.simulation.runtime.loop import get_loop_seconds, wait_until


@pytest.mark.parametrize("member_count", [3, 5])
@pytest.mark.parametrize("last_started_id", [0, 1, 2])
async def test_member_zero_wins_a_fresh_group_in_any_start_order(member_count, last_started_id):
    group = RaftGroup(member_count)
    for member_id, host in enumerate(group.hosts):
        if member_id != last_started_id:
            host.start_process()
    await asyncio.sleep(5)
    assert group.find_leader() is None
    leader = await group.start_members()
    assert (leader.member_id, leader.term) == (0, 1)
    assert get_loop_seconds() < 5.4


async def test_records_apply_in_order_on_every_member():
    group = RaftGroup()
    leader = await group.start_members()
    indexes = await group.commit_records(b"a", b"", b"c")
    await group.wait_for_convergence()
    assert [node.read_record(index) for node in group.nodes for index in indexes] == [b"a", b"", b"c"] * 3
    with pytest.raises(NotLeaderError) as caught:
        await group.nodes[1].propose(b"d")
    assert caught.value.leader_id == leader.member_id


async def test_concurrent_proposals_share_one_sync_per_member():
    group = RaftGroup()
    leader = await group.start_members()
    await asyncio.sleep(0.1)
    sync_counts = [host.drive.sync_count for host in group.hosts]
    await asyncio.gather(*(leader.propose(b"%d" % number) for number in range(100)))
    await group.wait_for_convergence()
    assert [host.drive.sync_count - 1 for host in group.hosts] == sync_counts


async def test_idle_group_sends_only_heartbeats_and_never_syncs():
    group = RaftGroup()
    await group.start_members()
    await asyncio.sleep(5.1)
    frame_count, sync_count = group.network.frame_count, group.hosts[0].drive.sync_count
    await asyncio.sleep(40)
    heartbeat_count, reply_count = 100, 25  # For each of two followers.
    assert group.network.frame_count - frame_count == 2 * (heartbeat_count + reply_count)
    assert group.hosts[0].drive.sync_count == sync_count


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("member_count", [3, 5])
async def test_killed_leader_is_replaced_in_one_election_without_a_timeout(member_count, seed):
    group = RaftGroup(member_count, seed)
    await group.start_members()
    await group.commit_records(b"a")
    group.hosts[0].kill_process()
    start_seconds = get_loop_seconds()
    await group.commit_records(b"b")
    assert get_loop_seconds() - start_seconds < 0.1
    assert group.find_leader().term == 2


async def test_paused_leader_is_replaced_and_cannot_confirm_a_stale_read():
    group = RaftGroup()
    old_leader = await group.start_members()
    group.hosts[0].process.pause()
    start_seconds = get_loop_seconds()
    await group.commit_records(b"a")
    assert get_loop_seconds() - start_seconds < 1.1
    group.network.block_links(group.names[1:], group.names[:1], one_way=True)
    group.hosts[0].process.resume()
    assert old_leader.is_leader
    with pytest.raises(NotLeaderError):
        await old_leader.confirm_leadership()


@pytest.mark.parametrize("pause_seconds", [0.5, 0.7, 0.9, 1.0, 2.0, 30.0])
@pytest.mark.parametrize("idle_seconds", [0.0, 5.0, 5.15, 5.3])
async def test_stall_of_the_whole_machine_causes_no_election(pause_seconds, idle_seconds):
    group = RaftGroup()
    await group.start_members()
    await asyncio.sleep(idle_seconds)
    for host in group.hosts:
        host.process.pause()
    await asyncio.sleep(pause_seconds)
    for host in reversed(group.hosts):
        host.process.resume()
        await asyncio.sleep(0.05)
    await asyncio.sleep(5)
    assert [node.term for node in group.nodes] == [1, 1, 1]


async def test_partitioned_follower_does_not_disrupt_the_leader_when_it_returns():
    group = RaftGroup()
    leader = await group.start_members()
    group.network.block_links(group.names[:1], group.names[1:2])
    await asyncio.sleep(10)
    group.network.heal_links()
    await group.commit_records(b"a")
    await group.wait_for_convergence()
    assert leader.is_leader and leader.term == 1


async def test_isolated_leader_steps_down_and_its_uncommitted_records_are_replaced():
    group = RaftGroup()
    leader = await group.start_members()
    group.network.block_links(group.names[:1], group.names[1:])
    outcomes = await asyncio.gather(*(leader.propose(b"lost") for _ in range(50)), return_exceptions=True)
    assert all(isinstance(outcome, NotLeaderError) for outcome in outcomes)
    await group.commit_records(*[b"kept"] * 60)
    group.network.heal_links()
    await group.wait_for_convergence()
    assert set(group.history.values()) == {b"kept"}


async def test_leader_with_a_hung_disk_steps_down():
    group = RaftGroup()
    leader = await group.start_members()
    group.hosts[0].drive.wait_for_sync = asyncio.Event().wait
    with pytest.raises(NotLeaderError):
        await leader.propose(b"a")
    await group.commit_records(b"b")
    assert group.find_leader() is not leader


async def test_failed_sync_stops_the_node_without_an_acknowledgement():
    group = RaftGroup()
    leader = await group.start_members()
    for host in group.hosts[1:]:
        host.drive.is_sync_failing = True
    with pytest.raises(NotLeaderError):
        await leader.propose(b"a")
    assert [type(host.exit_error) for host in group.hosts[1:]] == [OSError, OSError]
    assert not group.history


async def test_full_proposal_queue_refuses_at_once_even_if_the_proposers_cancelled():
    group = RaftGroup()
    leader = await group.start_members()
    proposals = [asyncio.create_task(leader.propose(b"a")) for _ in range(MAX_PROPOSAL_COUNT)]
    await asyncio.sleep(0)
    for proposal in proposals:
        proposal.cancel()
    with pytest.raises(UnavailableError, match="queue is full"):
        await leader.propose(b"b")
    await wait_until(lambda: len(leader.machine.records) == MAX_PROPOSAL_COUNT)
    await leader.propose(b"b")


async def test_largest_record_commits_over_a_slow_link_and_a_larger_one_is_refused():
    group = RaftGroup()
    leader = await group.start_members()
    group.network.faults.bytes_per_second = 10e6
    with pytest.raises(InputError):
        await leader.propose(bytes(MAX_DATA_SIZE_BYTES + 1))
    index = await leader.propose(bytes(MAX_DATA_SIZE_BYTES))
    assert len(leader.read_record(index)) == MAX_DATA_SIZE_BYTES


async def test_concurrent_read_barriers_share_one_round():
    group = RaftGroup()
    leader = await group.start_members()
    await asyncio.sleep(0.1)
    frame_count = group.network.frame_count
    await asyncio.gather(*(leader.confirm_leadership() for _ in range(100)))
    assert group.network.frame_count - frame_count == 4


async def test_transfer_moves_leadership_and_leader_task_to_a_follower():
    group = RaftGroup()
    leader = await group.start_members()
    active_ids = []

    async def run_leader_task(member_id: int) -> None:
        active_ids.append(member_id)
        try:
            await asyncio.Event().wait()
        finally:
            active_ids.remove(member_id)

    for host, node in zip(group.hosts, group.nodes, strict=True):
        host.process.create_task(node.run_while_leader(lambda node=node: run_leader_task(node.member_id)))
    await wait_until(lambda: active_ids == [0])
    await leader.transfer_leadership()
    assert leader.leader_id in (1, 2)
    await wait_until(lambda: active_ids == [leader.leader_id])


async def test_transfer_skips_a_follower_that_has_just_stopped():
    group = RaftGroup()
    leader = await group.start_members()
    await asyncio.sleep(5)
    group.hosts[1].process.pause()
    start_seconds = get_loop_seconds()
    await leader.transfer_leadership()
    assert leader.leader_id == 2 and get_loop_seconds() - start_seconds < 0.1


async def test_failed_transfer_leaves_the_leader_working():
    group = RaftGroup()
    leader = await group.start_members()
    for host in group.hosts[1:]:
        host.kill_process()
    await leader.transfer_leadership()
    await group.start_members()
    await leader.propose(b"a")
    assert leader.term == 1


async def test_call_carries_the_commit_index_and_returns_errors_as_unavailable():
    group = RaftGroup()
    leader = await group.start_members()
    follower = group.nodes[1]

    async def read_record(sender_id: int, request: bytes) -> bytes:
        if not request:
            raise RefusedError("empty request")
        await follower.wait_until_applied(int(request))
        return b"%d:" % sender_id + follower.read_record(int(request))

    follower.set_call_handler(read_record)
    index = await leader.propose(b"a")
    assert await leader.call_member(1, b"%d" % index, timeout_seconds=0.01) == b"0:a"
    with pytest.raises(UnavailableError, match="empty request"):
        await leader.call_member(1, b"", timeout_seconds=1)
    with pytest.raises(UnavailableError, match="did not reply"):
        await leader.call_member(1, b"99", timeout_seconds=1)


async def test_steady_commits_replace_the_heartbeats():
    group = RaftGroup()
    leader = await group.start_members()
    await group.commit_records(b"first")
    empty_requests = []
    send_frame = leader._peers.send_frame

    def record_frame(member_id, encoded):
        if not decode_frame(encoded).entries:
            empty_requests.append(member_id)
        send_frame(member_id, encoded)

    leader._peers.send_frame = record_frame
    for _ in range(50):
        await group.commit_records(b"a")
        await asyncio.sleep(0.2)
    assert empty_requests == []
    await group.wait_for_convergence()
    assert [node.term for node in group.nodes] == [1, 1, 1]


@pytest.mark.parametrize("operation", ["propose", "read", "both"])
@pytest.mark.parametrize(("fault", "max_seconds"), [("partition", 2.75), ("hung-disk", 10.75)])
async def test_steady_requests_do_not_postpone_the_step_down_of_a_failed_leader(
    operation, fault, max_seconds
):
    group = RaftGroup()
    leader = await group.start_members()
    await group.commit_records(b"first")
    if fault == "partition":
        group.network.block_links(group.names[:1], group.names[1:])
    else:
        group.hosts[0].drive.wait_for_sync = asyncio.Event().wait
    calls = [asyncio.create_task(leader.propose(b"pending"))]
    for _ in range(round(max_seconds / 0.125)):
        if operation != "read":
            calls.append(asyncio.create_task(leader.propose(b"a")))
        if operation != "propose":
            calls.append(asyncio.create_task(leader.confirm_leadership()))
        await asyncio.sleep(0.125)
    assert not leader.is_leader
    await asyncio.gather(*calls, return_exceptions=True)


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("sync_seconds", [0.6, 1.5, 4])
@pytest.mark.parametrize("member_count", [3, 5])
async def test_election_completes_when_storing_the_votes_outlasts_its_timeout(
    member_count, sync_seconds, seed
):
    group = RaftGroup(member_count, seed)
    await group.start_members()
    await group.commit_records(b"a")
    await group.wait_for_convergence()
    for host in group.hosts:
        host.drive.wait_for_sync = lambda: asyncio.sleep(sync_seconds * group.world.random.uniform(0.9, 1.1))
    group.hosts[0].kill_process()
    await wait_until(group.find_leader, 30 * sync_seconds)
    await group.commit_records(b"b")
