"""A shard under seeded faults, with and without mutations, and the time that one faulty member may cost."""

import asyncio
import contextlib
import dataclasses
import functools
import itertools
import mmap
from collections.abc import Callable

import pytest

from egressgate.api import vendor
from egressgate.api.shard import DELIVER
from egressgate.errors import CorruptStateError, UnavailableError, VerificationError
from egressgate.ledger.commands import Withdraw
from egressgate.shard import exchange, store
from egressgate.shard.log_rewrite import ENTRY_FILE_NAME, INDEX_FILE_NAME
from egressgate.shard.peer_messages import ChangesRequest, Restart
from egressgate.shard.repair import Repairer
from egressgate.storage.unreadable_pages import LASTING_ERROR_SECONDS
from tests.simulation.outcome import ViolationError
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.runtime.loop import get_loop_seconds, run_simulation, wait_until
from tests.simulation.shard import scripted_schedules as scripts
from tests.simulation.shard.fleet import SimulatedShard, build_branches
from tests.simulation.shard.mutations import MUTATIONS
from tests.simulation.shard.roster_schedule import run_roster_seed
from tests.simulation.shard.schedule import run_shard_seed
from tests.support.site_log import START_DATE, SiteLogBuilder

SEED_COUNT = 100
SCRIPTED_MUTATIONS = {
    "shard-counts-earlier-incarnation": functools.partial(scripts.run_answer_from_lost_disk, ChangesRequest),
    "shard-lists-before-all-are-notified": functools.partial(scripts.run_answer_from_lost_disk, Restart),
    "shard-catch-up-from-one-peer": scripts.run_empty_disk_beside_lagging_member,
    "shard-authorises-by-stale-roster": scripts.run_revoked_key_at_lagging_member,
    "shard-drops-branch-without-majority": scripts.run_receipted_branch_beside_minority_branch,
    "shard-unverified-peer-counts": scripts.run_read_beside_unverified_member,
    "shard-damage-keeps-verification": scripts.run_damaged_record_beside_lagging_member,
    "shard-unverified-replica-drops-branch": scripts.run_second_branch_beside_unverified_member,
}


def test_revocations_before_their_entries_are_kept_under_random_faults() -> None:
    assert sum(run_roster_seed(seed).counts["early revocations"] for seed in range(20)) > 20


def test_receipts_are_kept_under_random_faults() -> None:
    assert sum(run_shard_seed(seed).counts["deliver"] for seed in range(SEED_COUNT)) > 10 * SEED_COUNT


@pytest.mark.parametrize("name", sorted(MUTATIONS.keys() - SCRIPTED_MUTATIONS.keys()))
def test_mutation_is_caught_by_random_faults(name: str) -> None:
    with MUTATIONS[name](), pytest.raises(ViolationError) as caught:
        for seed in range(2 * SEED_COUNT):
            run_shard_seed(seed)
    assert caught.value.check != "unexpected-error"


@pytest.mark.parametrize("name", SCRIPTED_MUTATIONS)
def test_scripted_schedule_passes_and_catches_its_mutation(name: str) -> None:
    run_simulation(SCRIPTED_MUTATIONS[name]())
    with MUTATIONS[name](), pytest.raises(ViolationError):
        run_simulation(SCRIPTED_MUTATIONS[name]())


def test_marker_covers_a_tail_that_was_written_before_a_crash() -> None:
    run_simulation(scripts.run_restore_after_acknowledging_a_recovered_tail())


def slow_disk(shard: SimulatedShard, member_id: int) -> None:
    shard.hosts[member_id].drive.max_sync_seconds = 8.0


def isolate_member(shard: SimulatedShard, member_id: int) -> None:
    shard.world.network.block_links([shard.names[member_id]], shard.names)


def pause_member(shard: SimulatedShard, member_id: int) -> None:
    shard.hosts[member_id].process.pause()


def cut_power(shard: SimulatedShard, member_id: int) -> None:
    shard.hosts[member_id].cut_power()


@pytest.mark.parametrize("faulty_id", range(3))
@pytest.mark.parametrize("inject_fault", [slow_disk, isolate_member, pause_member, cut_power])
def test_one_faulty_member_costs_a_delivery_no_time(
    inject_fault: Callable[[SimulatedShard, int], None], faulty_id: int
) -> None:
    async def run_scenario() -> None:
        shard, branch = SimulatedShard(0, 3), build_branches(0)[0]
        await shard.start_hosts()
        inject_fault(shard, faulty_id)
        # A replica with a slow disk still serves, from the syncs of the other two.
        member_ids = [each for each in range(3) if each != faulty_id or inject_fault is slow_disk]
        for index, (start, end) in enumerate(zip([0, *branch.sizes], branch.sizes, strict=False)):
            start_seconds = get_loop_seconds()
            assert (
                await shard.deliver_range(member_ids[index % len(member_ids)], branch, start, end)
            ).size == end
            assert get_loop_seconds() - start_seconds < 0.02

    run_simulation(run_scenario())


async def stop_one_and_reboot_another(shard: SimulatedShard) -> None:
    await shard.start_hosts()
    await wait_until(lambda: all(host.drive.marker for host in shard.hosts))
    shard.hosts[0].kill_process()
    shard.hosts[1].cut_power()
    shard.hosts[1].start_process()
    await asyncio.sleep(0.2)


def test_delivery_waits_with_one_member_down_and_another_rebooted() -> None:
    async def run_scenario() -> None:
        shard, branch = SimulatedShard(0, 3), build_branches(0)[0]
        await stop_one_and_reboot_another(shard)
        for member_id in (1, 2):
            with pytest.raises(UnavailableError):
                await shard.deliver_range(member_id, branch, 0, branch.sizes[0])
        await shard.start_hosts()
        assert (await shard.deliver_range(1, branch, 0, branch.sizes[0])).size == branch.sizes[0]

    run_simulation(run_scenario())


def test_merge_sees_a_withdrawal_that_only_a_rebooted_member_holds() -> None:
    async def run_scenario() -> None:
        shard, log = SimulatedShard(0, 3), SiteLogBuilder().enable_releases()
        log.append_night()
        log.append_command(Withdraw(first_window=START_DATE, last_window=START_DATE))
        size = log.ledger.size
        checkpoints = {size: (log.sign_checkpoint(), log.ledger.roster_notes)}
        branch = dataclasses.replace(build_branches(0)[0], leaves=log.leaves, checkpoints=checkpoints)
        await shard.start_hosts()
        shard.hosts[0].kill_process()
        assert (await shard.deliver_range(2, branch, 0, size)).size == size
        shard.hosts[1].cut_power()
        shard.hosts[1].start_process()
        request = vendor.SitesRequest(origins=[branch.origin])
        with pytest.raises(UnavailableError):
            await shard.call_as_operator(2, vendor.READ_MIRRORED_LOGS, request)
        # The only verified holder loses its disk, so the leaves must come from the rebooted member.
        shard.hosts[2].restore_backup(EMPTY_BACKUP)
        await shard.start_hosts()
        for member_id in range(3):
            (mirrored,) = (await shard.call_as_operator(member_id, vendor.READ_MIRRORED_LOGS, request)).logs
            assert branch.has_checkpoint(size, mirrored.checkpoint)

    run_simulation(run_scenario())


def test_revoked_key_gets_no_reply_from_an_emptied_member_and_a_lagging_one() -> None:
    async def run_scenario() -> None:
        shard, branch = SimulatedShard(0, 3), build_branches(0)[0]
        await scripts.lose_both_holders(shard, branch)
        delivery = branch.build_delivery(0, branch.sizes[0])
        for member_id in (1, 2):
            with pytest.raises(UnavailableError):
                await shard.call_signed(member_id, DELIVER, delivery, branch.replaced_key)

    run_simulation(run_scenario())


async def store_conflicting_branches(shard: SimulatedShard) -> int:
    """Leave the fork on member 0 alone, and the other branch with a receipt on the others, of that size."""
    branch, fork = build_branches(0)
    await shard.start_hosts()
    await shard.deliver_range(0, branch, 0, branch.sizes[2])
    await asyncio.sleep(2)
    isolate_member(shard, 0)
    with pytest.raises(UnavailableError):
        await shard.deliver_range(0, fork, fork.sizes[2], fork.sizes[3])
    return (await shard.deliver_range(1, branch, branch.sizes[2], branch.sizes[3])).size


async def list_refused_checkpoints(shard: SimulatedShard, member_id: int) -> list[bytes]:
    request = vendor.StatusRequest(origins=[build_branches(0)[0].origin], window=START_DATE)
    reply = await shard.call_as_operator(member_id, vendor.READ_WINDOW_STATUS, request)
    return [conflict.refused_checkpoint.encode() for conflict in reply.sites[0].conflicts]


def test_branch_of_a_minority_is_dropped_and_kept_as_evidence() -> None:
    async def run_scenario() -> None:
        shard, (branch, fork) = SimulatedShard(0, 3), build_branches(0)
        size = await store_conflicting_branches(shard)
        shard.world.network.heal_links()
        await wait_until(lambda: shard.get_stored_size(0, branch) == size)
        shard.hosts[0].start_process()
        await shard.start_hosts()
        for member_id in range(3):
            assert branch.has_checkpoint(size, (await shard.read_head(member_id, branch)).checkpoint)
            assert await list_refused_checkpoints(shard, member_id) == [fork.checkpoints[fork.sizes[3]][0]]
        with pytest.raises(VerificationError, match="checkpoint-root"):
            await shard.deliver_range(0, fork, fork.sizes[2], fork.sizes[3])

    run_simulation(run_scenario())


def test_branches_that_no_majority_decides_stop_that_site_alone() -> None:
    async def run_scenario() -> None:
        shard, branch, other = SimulatedShard(0, 3), build_branches(0)[0], build_branches(1)[0]
        await store_conflicting_branches(shard)
        shard.hosts[1].restore_backup(EMPTY_BACKUP)
        shard.world.network.heal_links()
        await shard.start_hosts()
        for member_id in range(3):
            with pytest.raises(UnavailableError):
                await shard.read_head(member_id, branch)
        await shard.deliver_range(1, other, 0, other.sizes[0])
        request = vendor.SitesRequest(origins=[branch.origin, other.origin])
        reply = await shard.call_as_operator(2, vendor.READ_MIRRORED_LOGS, request)
        assert [log.origin for log in reply.logs] == [other.origin]
        assert await list_refused_checkpoints(shard, 2)

    run_simulation(run_scenario())


def test_replicas_that_each_took_one_delivery_sign_the_same_tree() -> None:
    async def run_scenario() -> None:
        shard, branch = SimulatedShard(0, 3), build_branches(0)[0]
        await shard.start_hosts()
        shard.hosts[1].clock_skew_seconds = 5
        # Each must store the delivery before the other's copy arrives.
        shard.world.network.block_links(shard.names[:1], shard.names[1:2])
        deliveries = [shard.deliver_range(member_id, branch, 0, branch.sizes[0]) for member_id in (0, 1)]
        first, second = await asyncio.gather(*deliveries)
        assert first.checkpoint == second.checkpoint and first.receipt != second.receipt
        shard.world.network.heal_links()
        # Each replica repeats its own receipt, also after a restart.
        shard.hosts[1].start_process()
        await shard.start_hosts()
        assert [await shard.read_head(member_id, branch) for member_id in (0, 1)] == [first, second]

    run_simulation(run_scenario())


@pytest.mark.parametrize("has_whole_plan", [False, True], ids=["current", "0.2.0"])
def test_saved_ledger_is_loaded_with_its_plan_and_without_a_rebuild(
    monkeypatch, has_whole_plan: bool
) -> None:
    async def run_scenario() -> None:
        shard, branch = SimulatedShard(0, 3), build_branches(0)[0]
        await shard.start_hosts()
        await shard.deliver_range(0, branch, 0, branch.sizes[0])
        expected = shard.get_replica(0).store.find_mirror(branch.origin)
        await asyncio.sleep(10)
        monkeypatch.delattr(store.ShardStore, "replay_leaves")
        shard.hosts[0].start_process()
        await shard.start_hosts()
        assert shard.get_replica(0).store.find_mirror(branch.origin) == expected

    if has_whole_plan:
        monkeypatch.setattr(store, "_remove_plan", lambda mirror: mirror)
    run_simulation(run_scenario())


@pytest.mark.parametrize("is_restarted", [True, False])
def test_records_that_are_briefly_unreadable_on_every_member_are_served_again(is_restarted: bool) -> None:
    async def run_scenario() -> None:
        shard, branch = SimulatedShard(0, 3), build_branches(0)[0]
        await shard.start_hosts()
        for start, end in itertools.pairwise([0, *branch.sizes]):
            head = await shard.deliver_range(0, branch, start, end)
        for host in shard.hosts:
            host.drive.files[ENTRY_FILE_NAME].unreadable_offsets.add(0)
        await asyncio.sleep(60)
        assert all(shard.get_replica(member_id).store.totals.damaged_indexes for member_id in range(3))
        for host in shard.hosts:
            host.drive.files[ENTRY_FILE_NAME].unreadable_offsets.clear()
            if is_restarted:
                host.start_process()
        await asyncio.sleep(2 if is_restarted else 60)
        assert await shard.read_head(0, branch) == head

    run_simulation(run_scenario())


def test_record_that_stays_damaged_does_not_hide_an_earlier_recovered_one() -> None:
    async def run_scenario() -> None:
        shard, branch = SimulatedShard(0, 3), build_branches(0)[0]
        await shard.start_hosts()
        ranges = itertools.pairwise([0, *branch.sizes])
        heads = [await shard.deliver_range(0, branch, start, end) for start, end in ranges]
        await asyncio.sleep(2)
        contents = [host.drive.files[ENTRY_FILE_NAME].content for host in shard.hosts]
        for content, offset in itertools.product(contents, (100, -100)):
            content[offset] ^= 1
        await asyncio.sleep(60)
        assert (await shard.read_head(0, branch)).size == 0
        for content in contents:
            content[100] ^= 1
        await asyncio.sleep(60)
        assert await shard.read_head(0, branch) == heads[-2]

    run_simulation(run_scenario())


@pytest.mark.parametrize("has_other_copy", [True, False])
def test_damaged_record_needs_only_a_member_that_has_it(has_other_copy: bool) -> None:
    async def run_scenario() -> None:
        shard, branch = SimulatedShard(0, 3), build_branches(0)[0]
        await shard.start_hosts()
        await asyncio.sleep(2)
        first_host, last_host = shard.hosts[2], shard.hosts[2 if has_other_copy else 1]
        first_host.kill_process()
        head = await shard.deliver_range(0, branch, 0, branch.sizes[0])
        last_host.kill_process()
        shard.hosts[0].drive.files[ENTRY_FILE_NAME].content[100] ^= 1
        await asyncio.sleep(30)
        assert shard.get_replica(0).store.totals.damaged_indexes
        if not has_other_copy:
            first_host.start_process()
            await asyncio.sleep(30)
            with pytest.raises(UnavailableError):
                await shard.read_head(0, branch)
            last_host.start_process()
            await asyncio.sleep(30)
        assert await shard.read_head(0, branch) == head

    run_simulation(run_scenario())


@pytest.mark.parametrize("is_read_again", [False, True])
def test_damaged_record_that_a_peer_sends_unasked_verifies_the_member(
    monkeypatch, is_read_again: bool
) -> None:
    async def run_scenario() -> None:
        shard, branch = SimulatedShard(0, 3), build_branches(0)[0]
        await shard.start_hosts()
        head = await shard.deliver_range(0, branch, 0, branch.sizes[0])
        await asyncio.sleep(5)
        shard.hosts[2].kill_process()
        monkeypatch.setattr(Repairer, "_list_differences", lambda _: asyncio.sleep(0))
        shard.hosts[0].drive.files[ENTRY_FILE_NAME].content[100] ^= 1
        await asyncio.sleep(30)
        if is_read_again:  # As by a request that began before the reload.
            with pytest.raises(CorruptStateError):
                shard.get_replica(0).log.read_record(1)
            await asyncio.sleep(5)
        assert not shard.get_replica(0).verification.is_complete
        with contextlib.suppress(UnavailableError):  # The peer offers its state for this read.
            await shard.read_head(1, branch)
        await asyncio.sleep(5)
        assert await shard.read_head(0, branch) == head

    run_simulation(run_scenario())


def test_member_starts_after_a_failed_write_left_an_unreadable_tail() -> None:
    async def run_scenario() -> None:
        shard = SimulatedShard(0, 3)
        await shard.start_hosts()
        await asyncio.sleep(1)
        stored = shard.hosts[0].drive.files[ENTRY_FILE_NAME]
        stored.write(0, b"unacknowledged")
        stored.unreadable_offsets.add(0)
        shard.hosts[0].start_process()
        await asyncio.sleep(1)
        assert not stored.content and shard.get_replica(0).is_ready()

    run_simulation(run_scenario())


@pytest.mark.parametrize("is_lasting", [True, False])
@pytest.mark.parametrize("is_tail_unindexed", [True, False])
def test_member_recovers_from_an_unreadable_last_page(is_lasting: bool, is_tail_unindexed: bool) -> None:
    async def run_scenario() -> None:
        shard, branch = SimulatedShard(0, 3), build_branches(0)[0]
        await shard.start_hosts()
        await shard.deliver_range(0, branch, 0, branch.sizes[-2])
        await asyncio.sleep(5)
        shard.hosts[0].kill_process()
        files = shard.hosts[0].drive.files
        stored, content = files[ENTRY_FILE_NAME], bytes(files[ENTRY_FILE_NAME].content)
        stored.unreadable_offsets.add(len(content) - len(content) % mmap.PAGESIZE)
        if is_tail_unindexed:
            files[INDEX_FILE_NAME].write(0, None)
        shard.hosts[0].start_process()
        await asyncio.sleep(LASTING_ERROR_SECONDS - 10)
        assert stored.content == content
        if not is_lasting:
            stored.unreadable_offsets.clear()
        await asyncio.sleep(60)
        assert not stored.unreadable_offsets and shard.get_replica(0).is_ready()
        assert shard.get_stored_size(0, branch) == branch.sizes[-2]
        await shard.deliver_range(0, branch, *branch.sizes[-2:])
        assert shard.get_stored_size(0, branch) == branch.sizes[-1]

    run_simulation(run_scenario())


def test_peers_divide_the_refill_of_an_empty_member(monkeypatch) -> None:
    async def run_scenario() -> None:
        shard, branches = SimulatedShard(0, 3), [build_branches(slot)[0] for slot in range(64)]
        await shard.start_hosts()
        for branch in branches:
            await shard.deliver_range(0, branch, 0, branch.sizes[0])
        await asyncio.sleep(5)
        pages, read_page = [], exchange.Exchanger._read_page
        monkeypatch.setattr(
            exchange.Exchanger, "_read_page", lambda *each: pages.append(each) or read_page(*each)
        )
        shard.hosts[0].restore_backup(EMPTY_BACKUP)
        await shard.start_hosts()
        assert all(shard.get_stored_size(0, branch) == branch.sizes[0] for branch in branches)
        assert len(pages) <= 1.25 * len(branches)

    run_simulation(run_scenario())
