"""A shard removes erased payloads from every disk, and no other byte, under faults at any step."""

import asyncio
import contextlib
import functools
import itertools
from unittest import mock

import msgspec
import pytest

from egressgate.api import shard, vendor
from egressgate.api.erasure import ADD_ERASURE_PROOF
from egressgate.errors import UnavailableError
from egressgate.ledger.commands import SetRetention
from egressgate.ledger.period import convert_to_date
from egressgate.shard.log_rewrite import ENTRY_FILE_NAME, INDEX_FILE_NAME
from egressgate.shard.repair import Repairer
from tests.simulation.outcome import ViolationError
from tests.simulation.runtime.disk import EMPTY_BACKUP, FakeDirectory, FakeDisk
from tests.simulation.runtime.loop import run_simulation
from tests.simulation.shard.erasure_schedule import MUTATIONS, ErasureSchedule, has_bytes, run_erasure_seed
from tests.simulation.small_chunks import use_small_chunks

SEED_COUNT = 12


def run_scenario(scenario, *arguments):
    async def start_and_run():
        schedule = ErasureSchedule(0)
        await schedule.shard.start_hosts()
        await schedule.deliver_nights(3)
        await schedule.check_disks()
        return await scenario(schedule, *arguments)

    with use_small_chunks():
        return run_simulation(start_and_run())


def simulate_shard(scenario):
    """Run `scenario` on a shard that holds three nights of two sites."""
    return lambda: run_scenario(scenario)


def test_erasures_remove_exactly_their_payloads_under_random_faults() -> None:
    assert sum(run_erasure_seed(seed).counts["statements"] for seed in range(SEED_COUNT)) > SEED_COUNT


@pytest.mark.parametrize("name", MUTATIONS)
def test_mutation_fails_the_check_of_its_name(name: str) -> None:
    with MUTATIONS[name](), pytest.raises(ViolationError) as caught:
        for seed in range(SEED_COUNT):
            run_erasure_seed(seed)
    assert caught.value.check == name


def test_worker_that_creates_files_brings_an_erased_payload_back() -> None:
    async def write_and_create(directory, name, offset, data, needs_sync) -> None:
        directory.create_file(name)
        await write_existing_range(directory, name, offset, data, needs_sync)

    write_existing_range = FakeDirectory.write_existing_range
    with (
        mock.patch.object(FakeDirectory, "write_existing_range", write_and_create),
        pytest.raises(ViolationError) as caught,
    ):
        for seed in range(SEED_COUNT):
            run_erasure_seed(seed)
    assert caught.value.check in ("statement-before-removal", "erased-payload-kept")


async def erase_with_crash(schedule: ErasureSchedule, step: int, is_power_loss: bool) -> bool:
    """Stop every replica before its own disk operation `step`. Return whether any reached it."""
    hosts, require_attached = schedule.shard.hosts, FakeDisk.require_attached
    counters, stopped_drives = {host.drive: itertools.count() for host in hosts}, []

    def count_operation(disk: FakeDisk) -> None:
        if next(counters[disk.drive]) == step:
            stopped_drives.append(disk.drive)
            disk.detach()
        require_attached(disk)

    for host in hosts:
        host.expected_exit_texts.append("the process that opened this disk is dead")
    schedule.append_erasure(2, 1)
    with mock.patch.object(FakeDisk, "require_attached", count_operation):
        await schedule.site.deliver_log()
        await asyncio.sleep(2)
    for host in hosts:
        host.cut_power() if is_power_loss else host.kill_process()
        assert schedule.other_site.list_stored_indexes(host) == schedule.other_site.payloads.keys()
    await schedule.shard.start_hosts()
    for member_id in range(len(hosts)):  # No gate has refilled the shard.
        page = await schedule.other_site.call_shard(member_id, shard.READ_MIRROR, start=0)
        assert (page.leaves, len(page.receipts)) == (schedule.other_site.log.leaves, 3)
    await schedule.check_disks()
    return bool(stopped_drives)


@pytest.mark.parametrize("is_power_loss", [False, True])
def test_crash_of_all_replicas_at_each_disk_operation_loses_no_other_payload(is_power_loss: bool) -> None:
    run_step = functools.partial(run_scenario, erase_with_crash)
    assert next(step for step in itertools.count() if not run_step(step, is_power_loss)) > 15


@simulate_shard
async def test_replica_that_was_down_restored_or_emptied_removes_before_it_is_ready(schedule) -> None:
    host, site = schedule.shard.hosts[2], schedule.site
    backup = host.drive.take_backup()
    host.kill_process()
    schedule.append_erasure(2, 1)
    await schedule.check_disks()
    for disk in (None, backup, EMPTY_BACKUP):
        if disk is not None:
            host.restore_backup(disk)
        await schedule.shard.start_hosts()
        assert site.list_stored_indexes(host).isdisjoint(schedule.erased_indexes)
        await schedule.check_disks()


@simulate_shard
async def test_statement_waits_for_a_reachable_replica_whose_disk_is_too_full_to_compact(schedule) -> None:
    (host := schedule.shard.hosts[2]).drive.capacity_bytes = 2**20
    schedule.append_erasure(2, 0)
    await schedule.site.complete_mirror()
    await asyncio.sleep(10)
    # It retracts any statement from before a restore.
    assert (await schedule.site.read_statement()).is_empty
    assert host.program.collect_metrics()["shard_pending_erasures"] == 1
    page = await schedule.site.call_shard(2, shard.READ_MIRROR, start=0)
    assert not any(page.leaves[index].payload for index in schedule.erased_indexes)
    host.drive.capacity_bytes = 2**30
    await schedule.check_disks()
    assert host.program.collect_metrics()["shard_pending_erasures"] == 0


@simulate_shard
async def test_receipts_survive_and_the_refund_outlasts_a_rebuild_of_index_and_state(schedule) -> None:
    site, host = schedule.site, schedule.shard.hosts[0]

    def count_charged_bytes() -> int:
        store = host.program.replica.store
        file_bytes = store.files.count_charged_bytes(site.origin, (1, 0))
        return store.get_snapshot(site.origin).count_stored_bytes() + file_bytes

    receipts = (await site.call_shard(0, shard.READ_MIRROR, start=0)).receipts
    host.drive.capacity_bytes = 2**20  # It delays the compaction.
    schedule.append_erasure(2, 0)
    await site.complete_mirror()
    expected = count_charged_bytes() - sum(len(site.log.leaves[index].payload) for index in site.payloads)
    assert host.program.replica.store.files.count_charged_bytes(site.origin, (1, 0)) == 0
    host.drive.capacity_bytes = 2**30
    await schedule.check_disks()
    assert (charged_bytes := count_charged_bytes()) in range(expected - len(site.payloads), expected + 1)
    host.kill_process()
    host.drive.databases.clear()
    del host.drive.files[INDEX_FILE_NAME]
    await schedule.shard.start_hosts()
    page = await site.call_shard(0, shard.READ_MIRROR, start=0)
    assert [leaf.entry for leaf in page.leaves] == [leaf.entry for leaf in site.log.leaves]
    assert (page.receipts[:-1], count_charged_bytes()) == (receipts, charged_bytes)
    assert host.program.collect_metrics()["shard_compactions_total"] == 0


@simulate_shard
async def test_partial_upload_and_damaged_record_are_removed_too(schedule) -> None:
    site, host = schedule.site, schedule.shard.hosts[0]
    small_payload = site.payloads[min(site.payloads)][1]
    host.drive.flip_bit(ENTRY_FILE_NAME, 8 * host.drive.files[ENTRY_FILE_NAME].content.index(small_payload))
    site.append_night()
    [index] = (await site.deliver_entries()).missing_indexes
    [file] = site.log.ledger.list_files(site.log.leaves[index])
    await site.send_chunks(0, index, chunks := site.payloads[index][1][file.locate_chunks(range(2))])
    assert has_bytes(host, chunks)
    schedule.append_erasure(3, 0)
    await schedule.check_disks()
    await site.send_chunks(1, index, chunks)
    assert not any(has_bytes(each, chunks) for each in schedule.shard.hosts)


@simulate_shard
async def test_notice_erases_without_its_entry_also_on_a_replica_that_missed_it(schedule) -> None:
    site = schedule.site
    schedule.shard.hosts[2].kill_process()
    schedule.append_erasure(2, 1)
    proof = site.log.prove_erasure()
    await site.call_shard(0, ADD_ERASURE_PROOF, checkpoint=proof.checkpoint, entries=proof.entries)
    await site.wait_for_removal(schedule.erased_indexes)
    await schedule.shard.start_hosts()
    assert site.list_stored_indexes(schedule.shard.hosts[2]).isdisjoint(schedule.erased_indexes)


@pytest.mark.parametrize(
    "endpoint",
    [vendor.READ_RANGES, vendor.READ_SITE_CHUNKS, shard.READ_MIRROR, shard.READ_MIRROR_CHUNKS],
    ids=lambda each: each.path,
)
def test_replica_that_missed_a_notice_serves_no_erased_payload(endpoint) -> None:
    async def read_payloads(schedule) -> None:
        site, simulated = schedule.site, schedule.shard
        simulated.hosts[2].kill_process()
        schedule.append_erasure(2, 1)
        proof = site.log.prove_erasure()
        await site.call_shard(0, ADD_ERASURE_PROOF, checkpoint=proof.checkpoint, entries=proof.entries)
        await site.wait_for_removal(schedule.erased_indexes)
        file_index = max(schedule.erased_indexes)
        whole_log = vendor.LeafRange(origin=site.origin, generation=0, start=0, end=file_index + 1)
        chunk_fields = {"index": file_index, "start": 0, "end": 1}
        send_request = {
            vendor.READ_RANGES.path: lambda: simulated.call_as_operator(
                2, endpoint, vendor.RangesRequest(ranges=[whole_log])
            ),
            vendor.READ_SITE_CHUNKS.path: lambda: simulated.call_as_operator(
                2, endpoint, vendor.SiteChunksRequest(origin=site.origin, generation=0, **chunk_fields)
            ),
            shard.READ_MIRROR.path: lambda: site.call_shard(2, endpoint, start=0),
            shard.READ_MIRROR_CHUNKS.path: lambda: site.call_shard(2, endpoint, file_index=0, **chunk_fields),
        }[endpoint.path]
        reply = None
        with mock.patch.object(Repairer, "_exchange_differences", mock.AsyncMock()):  # A slow repair.
            simulated.hosts[2].start_process()
            while reply is None:
                await asyncio.sleep(0.01)
                with contextlib.suppress(UnavailableError):
                    reply = msgspec.msgpack.encode(await send_request())
        assert not [index for index in schedule.erased_indexes if site.payloads[index][1][:8] in reply]

    run_scenario(read_payloads)


@simulate_shard
async def test_retention_of_an_idle_site_ends_by_the_clocks_of_a_majority(schedule) -> None:
    site, hosts = schedule.site, schedule.shard.hosts
    site.log.append_command(SetRetention(days=30))
    await site.complete_mirror()
    hosts[0].clock_skew_seconds = 400 * 86_400
    await asyncio.sleep(10)
    await site.wait_for_removal(set())
    hosts[1].clock_skew_seconds = 400 * 86_400
    schedule.erased_indexes = set(site.payloads)
    await schedule.check_disks()
    # Even that date erases no release that follows the correction of the clocks.
    hosts[0].clock_skew_seconds = hosts[1].clock_skew_seconds = 0
    await schedule.deliver_nights(1)
    await schedule.check_disks()


@simulate_shard
async def test_replica_with_a_slow_clock_dates_no_statement_before_its_retention_ended(schedule) -> None:
    site, hosts = schedule.site, schedule.shard.hosts
    site.log.append_command(SetRetention(days=30))
    await site.complete_mirror()
    hosts[1].clock_skew_seconds = hosts[2].clock_skew_seconds = 400 * 86_400
    schedule.erased_indexes = set(site.payloads)
    await schedule.check_disks()
    statement = await site.read_statement(member_id=0)
    assert (convert_to_date(statement.time) - statement.windows.ended_through).days == 31


@simulate_shard
async def test_disk_holds_only_entries_and_a_month_of_payloads_throughout_a_year(schedule) -> None:
    site, host = schedule.site, schedule.shard.hosts[0]
    site.log.append_command(SetRetention(days=30))
    sizes = []
    for night in range(1, 366):
        site.append_night()
        await site.complete_mirror()
        if night % 73 == 0:
            await site.wait_for_removal(set(sorted(site.payloads)[: -2 * 31]))
            files = host.drive.files.items()
            names = (ENTRY_FILE_NAME, INDEX_FILE_NAME)
            sizes.append(sum(len(each.content) for name, each in files if name not in names))
    assert len(set(sizes)) == 1
