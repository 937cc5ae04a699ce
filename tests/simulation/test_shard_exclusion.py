"""A shard that excludes a silent member and readmits it, by itself or on an administrator's command."""

import asyncio
import functools

import msgspec
import pytest

from egressgate.api.exclusion import (
    EXCLUDE_COMMAND,
    EXCLUDE_MEMBER,
    READ_MEMBERSHIP,
    ExclusionRequest,
    MembershipReport,
)
from egressgate.api.log import Empty
from egressgate.errors import ActionNeededError, ConflictError, UnavailableError, UpgradeNeededError
from egressgate.node.restore import RESTORE_TIME_FILE_NAME
from egressgate.shard.exclusion import ENABLED_FILE_NAME
from egressgate.shard.log_rewrite import ENTRY_FILE_NAME
from egressgate.shard.membership import ShardMembership, ViewPhase
from egressgate.shard.peer_messages import MEMBER_STATE_REQUEST, Answer
from egressgate.shard.records import encode_record
from egressgate.transport.config import DEFAULT_EXCLUSION_TIMEOUT_SECONDS
from tests.simulation.outcome import ViolationError
from tests.simulation.runtime.disk import EMPTY_BACKUP, Backup
from tests.simulation.runtime.loop import run_simulation, wait_until
from tests.simulation.shard import exclusion_scripts as scripts
from tests.simulation.shard.exclusion_mutations import MUTATIONS
from tests.simulation.shard.exclusion_schedule import RUNNERS, get_membership, run_exclusion_seed
from tests.simulation.shard.exclusion_scripts import ScriptedShard
from tests.simulation.small_chunks import use_small_chunks

SCRIPTS = {
    "excluded-peer-counts": functools.partial(scripts.run_delivery_with_excluded_member, 0, 2),
    "excluded-replica-counts": functools.partial(scripts.run_delivery_with_excluded_member, 2, 0),
    "without-record-copy": scripts.run_exclusion_beside_lagging_member,
    "without-file-copy": scripts.run_exclusion_before_file_copy,
    "without-releasing": scripts.run_release_that_the_partner_misses,
    "reports-unsynced-record": scripts.run_power_loss_during_release,
    "trusts-one-record": scripts.run_restore_after_readmission,
    "trusts-bound-records": scripts.run_damage_before_the_partner_has_copied,
    "catch-up-ignores-views": scripts.run_catch_up_beside_complete_partner,
    "catch-up-keeps-record": scripts.run_reboot_after_forgetting_a_view,
    "counts-without-adopting": scripts.run_delivery_after_catch_up_from_partner,
    "by-unverified-members": scripts.run_restore_before_exclusion,
    "covers-conflicting-branches": scripts.run_exclusion_with_conflicting_branches,
    "round-spans-epochs": scripts.run_answer_from_before_a_readmission,
}


def simulate(test):
    return functools.wraps(test)(lambda **arguments: run_simulation(test(**arguments)))


async def start_default_shard(member_count: int = 3) -> ScriptedShard:
    """Return a shard with the default timeout, and with one receipt that member 1 lacks."""
    shard = await ScriptedShard(0, member_count, DEFAULT_EXCLUSION_TIMEOUT_SECONDS).start_shard()
    await shard.try_delivery(0, *range(2, member_count))
    shard.connect_members(range(member_count))
    return shard


async def exclude_member(shard: ScriptedShard, member_id: int, called_id: int = 0) -> MembershipReport:
    return await shard.call_as_operator(called_id, EXCLUDE_MEMBER, ExclusionRequest(member_id=member_id))


async def read_membership(shard: ScriptedShard, member_id: int) -> MembershipReport:
    return await shard.call_as_operator(member_id, READ_MEMBERSHIP, Empty())


def test_receipts_are_kept_under_random_faults() -> None:
    assert sum(run_exclusion_seed(seed).counts["complete records"] for seed in range(len(RUNNERS))) > 10


@pytest.mark.parametrize("name", SCRIPTS)
def test_scripted_schedule_passes_and_catches_its_mutation(name: str) -> None:
    with use_small_chunks():
        run_simulation(SCRIPTS[name]())
        with MUTATIONS[f"shard-exclusion-{name}"](), pytest.raises(ViolationError) as caught:
            run_simulation(SCRIPTS[name]())
    assert caught.value.check in ("P3-rollback", "P3-fork", "receipt-without-file")


@pytest.mark.parametrize("name", sorted(MUTATIONS.keys() - {f"shard-exclusion-{name}" for name in SCRIPTS}))
def test_mutation_is_caught_by_random_faults(name: str) -> None:
    with MUTATIONS[name](), pytest.raises(ViolationError) as caught:
        for seed in range(30):
            run_exclusion_seed(seed)
    assert caught.value.check != "unexpected-error"


@simulate
async def test_silent_member_is_excluded_after_the_timeout_and_readmitted() -> None:
    shard = await start_default_shard()
    shard.hosts[2].cut_power()
    await asyncio.sleep(DEFAULT_EXCLUSION_TIMEOUT_SECONDS / 2)
    shard.hosts[1].start_process()  # Its timer starts again, and that of member 0 decides.
    await asyncio.sleep(DEFAULT_EXCLUSION_TIMEOUT_SECONDS / 2 - 1)
    assert await read_membership(shard, 0) == MembershipReport(excluded_ids=())
    await asyncio.sleep(6)
    assert shard.has_view((0, 1))
    assert await read_membership(shard, 1) == MembershipReport(excluded_ids=(2,))
    assert shard.get_replica(0).collect_metrics()["excluded_members"] == 1
    verdict = await shard.get_replica(0).check_stop()
    assert (verdict.is_safe, [peer.unavailable_reason for peer in verdict.peers]) == (
        False,
        [None, "excluded"],
    )
    shard.hosts[2].start_process()
    await asyncio.sleep(2)
    assert shard.has_view((0, 1, 2))
    assert await shard.check_receipt(1, 2) == 2


@simulate
async def test_member_that_returns_to_five_counts_while_another_stays_dead() -> None:
    shard = await start_default_shard(member_count=5)
    for host in shard.hosts[3:]:
        host.cut_power()
    await asyncio.sleep(DEFAULT_EXCLUSION_TIMEOUT_SECONDS + 5)
    assert shard.has_view((0, 1, 2))
    await shard.reboot_member(3, EMPTY_BACKUP)
    await asyncio.sleep(2)
    assert shard.has_view((0, 1, 2, 3))
    shard.hosts[0].cut_power()
    assert await shard.check_receipt(1, 2, 3) == 3


@simulate
async def test_replica_that_shuts_down_first_excludes_a_silent_member() -> None:
    shard = await start_default_shard()
    shard.hosts[2].cut_power()
    await asyncio.sleep(6)
    await shard.hosts[0].process.create_task(shard.hosts[0].program.prepare_shutdown())
    await shard.reboot_member(0)
    assert await shard.check_receipt(0, 1) == 2


@pytest.mark.parametrize("member_count", [3, 5])
@simulate
async def test_command_resumes_a_shard_after_a_power_cut(member_count: int) -> None:
    shard, running_ids = await start_default_shard(member_count), range(member_count // 2 + 1)
    dead_ids = tuple(range(running_ids.stop, member_count))
    for host in shard.hosts:
        host.cut_power()
    for member_id in running_ids:
        shard.hosts[member_id].start_process()
    await asyncio.sleep(2 * DEFAULT_EXCLUSION_TIMEOUT_SECONDS)
    with pytest.raises(UnavailableError, match=f"waits for members? {dead_ids[0]}.*{EXCLUDE_COMMAND}"):
        await shard.read_head(1, shard.branch)
    assert await read_membership(shard, 0) == MembershipReport(excluded_ids=(), awaited_ids=dead_ids)
    for _ in range(2):
        assert await exclude_member(shard, dead_ids[0], called_id=1) == MembershipReport(
            excluded_ids=dead_ids
        )
    assert (await shard.read_head(1, shard.branch)).size == shard.receipted_size
    for member_id in running_ids:
        await shard.reboot_member(member_id)
    assert await shard.check_receipt(*running_ids) == len(running_ids)


@pytest.mark.parametrize("backup", [None, EMPTY_BACKUP])
@simulate
async def test_command_resumes_a_shard_whose_excluded_member_returns_as_another_dies(
    backup: Backup | None,
) -> None:
    shard = await ScriptedShard().start_shard()
    await shard.form_view(0, 1)
    await shard.try_delivery(0, 1)
    shard.hosts[1].cut_power()
    await shard.reboot_member(2, backup)
    assert await shard.check_receipt(0, 2) == 0
    for member_id in (0, 2):
        with pytest.raises(UnavailableError, match=f"waits for member 1,.*{EXCLUDE_COMMAND}"):
            await shard.read_head(member_id, shard.branch)
    assert await exclude_member(shard, 1, called_id=2) == MembershipReport(excluded_ids=(1,))
    assert await shard.check_receipt(0, 2) == 2
    shard.hosts[1].start_process()
    await shard.form_view(0, 1, 2)
    assert await shard.check_receipt(1, 2) == 2


@simulate
async def test_command_is_refused_for_a_running_member_a_known_restore_and_a_minority() -> None:
    shard = await start_default_shard()
    with pytest.raises(ConflictError, match="member 2 is running"):
        await exclude_member(shard, 2)
    shard.hosts[2].cut_power()
    await asyncio.sleep(3)
    old = shard.backups[0, ViewPhase.OPEN]
    for backup in (EMPTY_BACKUP, Backup(old.files | {RESTORE_TIME_FILE_NAME: b"1"}, {})):
        await shard.reboot_member(0, backup)
        await asyncio.sleep(1)
        with pytest.raises(ConflictError, match="member 0 was restored or emptied"):
            await exclude_member(shard, 2, called_id=1)
    shard.hosts[0].cut_power()
    await asyncio.sleep(3)
    with pytest.raises(ActionNeededError, match="needs 2 running members"):
        await exclude_member(shard, 2, called_id=1)


@simulate
async def test_pair_that_is_known_to_be_restored_waits_for_the_excluded_member() -> None:
    shard = await ScriptedShard().start_shard()
    await shard.form_view(0, 1)
    await shard.form_view(0, 1, 2)
    await shard.try_delivery(0, 2)
    shard.connect_members()
    backup = Backup(shard.backups[0, ViewPhase.COMPLETE].files | {RESTORE_TIME_FILE_NAME: b"1"}, {})
    await shard.reboot_member(0, backup)
    await shard.reboot_member(1, EMPTY_BACKUP)
    assert await shard.check_receipt(0, 1) == 0
    assert (await read_membership(shard, 0)).awaited_ids == (2,)
    assert await shard.check_receipt(0, 1, 2) == 3


@simulate
async def test_pair_resumes_after_damage_to_a_membership_record() -> None:
    shard = await ScriptedShard().start_shard()
    await shard.form_view(0, 1)
    await shard.try_delivery(0, 1)
    replica, drive = shard.get_replica(0), shard.hosts[0].drive
    offset = drive.files[ENTRY_FILE_NAME].content.index(encode_record(get_membership(shard.hosts[0])))
    drive.flip_bit(ENTRY_FILE_NAME, 8 * offset)
    await asyncio.sleep(60)
    assert replica.store.totals.damaged_indexes
    assert await shard.check_receipt(0, 1) == 2


@simulate
async def test_nothing_is_excluded_while_a_member_runs_release_0_6_0() -> None:
    shard = await ScriptedShard().start_shard()
    replica = shard.get_replica(2)
    handle_request = replica._group._handle_request
    replica._group._handle_request = lambda peer, call_id, request: (
        replica._exchanger.answer_offer if request == MEMBER_STATE_REQUEST else handle_request
    )(peer, call_id, request)
    await wait_until(lambda: not any(ENABLED_FILE_NAME in host.drive.files for host in shard.hosts[:2]))
    shard.hosts[2].cut_power()
    for host in shard.hosts[:2]:
        host.start_process()
    await asyncio.sleep(60)
    assert [*map(get_membership, shard.hosts[:2])] == [ShardMembership()] * 2
    with pytest.raises(UpgradeNeededError):
        await exclude_member(shard, 2)
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(Answer((), [], [], True))) == [1, [], [], [], True]
