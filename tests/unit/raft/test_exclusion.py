"""Exclusion, readmission and the administrator's forced exclusion, in virtual time."""

import asyncio

import pytest

from egressgate.api.exclusion import ExclusionRequest
from egressgate.errors import ActionNeededError, ConflictError, UnavailableError, UpgradeNeededError
from egressgate.raft.membership import MAX_ENTRY_DISTANCE, Membership, decode_membership
from egressgate.raft.timing import RaftTiming
from tests.simulation.raft.group import RaftGroup
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.runtime.loop import get_loop_seconds, wait_until

TIMEOUT_SECONDS = 10.0


async def create_group(member_count: int = 3) -> RaftGroup:
    group = RaftGroup(member_count, timing=RaftTiming(exclusion_timeout_seconds=TIMEOUT_SECONDS))
    await group.start_members()
    await group.commit_records(b"first")
    await group.wait_for_convergence()
    return group


def get_excluded_ids(group: RaftGroup, member_id: int) -> tuple[int, ...]:
    return group.nodes[member_id].excluder.build_report().excluded_ids


async def wait_for_exclusion(group: RaftGroup, *member_ids: int) -> None:
    other_ids = [member_id for member_id in range(len(group.hosts)) if member_id not in member_ids]
    await wait_until(lambda: all(get_excluded_ids(group, other_id) == member_ids for other_id in other_ids))
    await group.commit_records(b"excluded %r" % (member_ids,))


def reboot_members(group: RaftGroup, *member_ids: int) -> None:
    for member_id in member_ids:
        group.hosts[member_id].cut_power()
        group.hosts[member_id].start_process()


async def force_exclusion(group: RaftGroup, caller_id: int, member_id: int) -> tuple[int, ...]:
    node = group.nodes[caller_id]
    report = await group.call_on(node, node.excluder.exclude_member(ExclusionRequest(member_id=member_id)))
    return report.excluded_ids


async def require_stall(group: RaftGroup, *awaited_ids: int) -> None:
    await asyncio.sleep(3 * TIMEOUT_SECONDS)
    reports = [host.program.excluder.build_report() for host in group.hosts if host.is_running]
    assert group.find_leader() is None and awaited_ids in [report.awaited_ids for report in reports]


@pytest.mark.parametrize(("member_count", "dead_ids"), [(3, (0,)), (3, (2,)), (5, (1,)), (5, (0, 3))])
async def test_survivors_reboot_in_turn_and_together_and_readmit_the_dead(member_count, dead_ids) -> None:
    group = await create_group(member_count)
    for member_id in dead_ids:
        group.hosts[member_id].cut_power()
    await wait_for_exclusion(group, *dead_ids)
    await group.commit_records(*[b"later"] * (3 * MAX_ENTRY_DISTANCE))
    survivor_ids = [member_id for member_id in range(member_count) if member_id not in dead_ids]
    for member_ids in (*zip(survivor_ids), survivor_ids):
        start_seconds = get_loop_seconds()
        reboot_members(group, *member_ids)
        await wait_until(lambda: all(group.nodes[member_id].is_verified for member_id in survivor_ids))
        await group.commit_records(b"rebooted")
        assert get_loop_seconds() - start_seconds < 5
    await group.start_members()
    await wait_for_exclusion(group)
    await group.wait_for_convergence()


async def test_stopped_member_reads_no_membership_from_its_closed_files() -> None:
    group = await create_group()
    node = group.nodes[0]
    group.hosts[0].kill_process()
    await group.commit_records(b"second")
    with pytest.raises(UnavailableError, match="storage is not open"):
        node.membership_control.get_membership()
    assert node.excluder.build_report().awaited_ids == ()


async def test_member_is_not_excluded_before_the_timeout_or_while_it_is_idle() -> None:
    group = await create_group()
    index = group.nodes[0].applied_index
    await asyncio.sleep(10 * TIMEOUT_SECONDS)
    group.hosts[0].process.pause()  # The leader's own pause is no silence of the others.
    await asyncio.sleep(0.5)
    group.hosts[0].process.resume()
    group.hosts[2].cut_power()
    await asyncio.sleep(TIMEOUT_SECONDS - 2)
    assert group.nodes[0].applied_index == index


async def test_member_that_only_the_leader_cannot_reach_stays_included() -> None:
    group = await create_group()
    group.network.blocked_links |= {(group.names[0], group.names[2]), (group.names[2], group.names[0])}
    await asyncio.sleep(3 * TIMEOUT_SECONDS)
    group.hosts[0].cut_power()
    await group.commit_records(b"without the former leader")


@pytest.mark.parametrize("member_id", [0, 1])
async def test_shutdown_excludes_a_member_that_is_already_silent(member_id: int) -> None:
    group = await create_group()
    group.hosts[2].cut_power()
    await asyncio.sleep(2)
    await group.call_on(group.nodes[member_id], group.nodes[member_id].excluder.prepare_shutdown())
    reboot_members(group, member_id)
    await wait_until(lambda: group.nodes[member_id].is_verified)
    await group.commit_records(b"rebooted")


async def test_shutdown_excludes_nobody_from_a_healthy_group() -> None:
    group = await create_group()
    await group.call_on(group.nodes[1], group.nodes[1].excluder.prepare_shutdown())
    assert get_excluded_ids(group, 0) == ()


@pytest.mark.parametrize("member_id", [0, 1])
@pytest.mark.parametrize("is_disk_empty", [False, True])
async def test_survivor_refills_the_other_while_both_are_unverified(member_id, is_disk_empty) -> None:
    group = await create_group()
    backup = EMPTY_BACKUP if is_disk_empty else group.hosts[member_id].drive.take_backup()
    group.hosts[2].cut_power()
    await wait_for_exclusion(group, 2)
    group.hosts[member_id].restore_backup(backup)
    reboot_members(group, 0, 1)
    await wait_until(
        lambda: all(node.is_verified and node.machine.records == group.history for node in group.nodes[:2])
    )


async def test_intact_third_member_wins_against_a_pair_that_is_restored_to_its_exclusion() -> None:
    group = await create_group()
    group.hosts[2].kill_process()
    await wait_for_exclusion(group, 2)
    backups = [host.drive.take_backup() for host in group.hosts[:2]]
    await group.start_members()
    await wait_for_exclusion(group)
    await group.commit_records(b"only on the third disk")
    await group.wait_for_convergence()
    for host, backup in zip(group.hosts, backups, strict=False):
        host.restore_backup(backup)
    await group.start_members()
    await group.wait_for_convergence()


@pytest.mark.parametrize(("member_count", "dead_ids"), [(3, (0,)), (3, (2,)), (5, (4,)), (5, (0, 3))])
async def test_power_cut_needs_the_statement_and_then_counts_as_a_weak_election(
    member_count, dead_ids
) -> None:
    group = await create_group(member_count)
    reboot_members(group, *range(member_count))
    for member_id in dead_ids:
        group.hosts[member_id].cut_power()
    await require_stall(group, *dead_ids)
    assert await force_exclusion(group, 1, dead_ids[0]) == dead_ids
    await group.commit_records(b"forced")
    assert group.find_leader().has_weak_election_since(lambda record: record == b"first")
    reboot_members(group, *(member_id for member_id in range(member_count) if member_id not in dead_ids))
    await group.commit_records(b"rebooted")
    await group.start_members()
    await wait_for_exclusion(group)
    await group.wait_for_convergence()


async def test_excluded_member_that_returns_as_another_dies_needs_the_statement() -> None:
    group = await create_group()
    group.hosts[2].kill_process()
    await wait_for_exclusion(group, 2)
    group.hosts[0].cut_power()
    group.hosts[2].start_process()
    await require_stall(group, 0)
    assert await force_exclusion(group, 2, 0) == (0,)
    await group.commit_records(b"forced")
    # Both voters were verified, and the mirror is compared nevertheless.
    assert group.find_leader().has_weak_election_since(lambda record: record == b"first")
    await group.start_members()
    await group.wait_for_convergence()


async def test_statement_is_refused_if_it_is_evidently_false_or_cannot_help() -> None:
    group = await create_group()
    with pytest.raises(ConflictError, match="member 2 is running"):
        await force_exclusion(group, 0, 2)
    with pytest.raises(ConflictError, match="no member 3"):
        await force_exclusion(group, 0, 3)
    for host in group.hosts[1:]:
        host.cut_power()
    with pytest.raises(ActionNeededError, match="needs 2 running members"):
        await force_exclusion(group, 0, 2)
    group.hosts[1].restore_backup(EMPTY_BACKUP)
    group.hosts[1].start_process()
    with pytest.raises(ConflictError, match="member 1 was restored or emptied"):
        await force_exclusion(group, 0, 2)


def test_membership_entry_of_another_group_size_needs_an_upgrade() -> None:
    joint = Membership.include_all(5).begin_change(frozenset({0, 2, 4}))
    assert decode_membership(joint.encode(), 5) == joint
    with pytest.raises(UpgradeNeededError):
        decode_membership(joint.encode(), 3)
