"""The replication, repair and deletion of a gate's payload files."""

import asyncio
import errno
import math
from unittest import mock

import pytest

from egressgate import limits
from egressgate.gate.policy_version import OutdatedRequestError, build_reply_version
from egressgate.ledger.commands import Pause
from egressgate.ledger.payload_file import describe_payload
from egressgate.signedlog.orphan_files import SWEEP_INTERVAL_SECONDS
from tests.simulation.runtime.disk import EMPTY_BACKUP, FakeDirectory
from tests.simulation.runtime.loop import get_loop_seconds, wait_until
from tests.support.site_log import PLAN_TOML
from tests.unit.gate.site import simulate_site

PAYLOAD_SIZE_BYTES = 4 * 2**20
simulate_wide_site = simulate_site(
    plan_toml=PLAN_TOML.replace(b"dimension = 4", b"dimension = %d" % (PAYLOAD_SIZE_BYTES // 8)), log_format=3
)


def start_release(site, age_days=0):
    """Submit totals to the leader's sequencer, and return the task that ends with their commit."""
    leader, request = site.find_leader(), site.build_request(age_days, wait_seconds=120)
    sequencer = leader.program._sequencer
    return leader.process.create_task(
        sequencer.submit_request(
            request, list(request.totals), build_reply_version(leader.program.log, None), False
        )
    )


async def commit_release(site, age_days=0):
    """Return the new file, once every running replica has applied its entry."""
    assert await start_release(site, age_days) == {}
    leaves = site.find_leader().program.log.store.files.leaves
    hosts = [host for host in site.gates if host.is_running]
    await wait_until(lambda: all(host.program.log.store.files.leaves == leaves for host in hosts))
    return leaves[-1].files[0]


def list_followers(site):
    return [host for host in site.gates if host is not site.find_leader()]


def list_file_paths(host):
    return [path for path in host.drive.files if path.startswith("payloads")]


def delete_files(host):
    for path in list_file_paths(host):
        del host.drive.files[path]


def has_durable_file(host, file):
    stored = host.drive.files.get(f"payloads/{file.name}")
    return (
        stored is not None
        and not host.drive.unsynced_links
        and describe_payload(bytes(stored.durable)) == file
    )


def get_node(host):
    return host.program.log._replica.node


@simulate_wide_site
async def test_each_replica_stores_one_copy_outside_its_raft_log(site):
    file = await commit_release(site)
    for host in site.gates:
        host.cut_power()
        assert has_durable_file(host, file)
        assert sum(len(stored.content) for stored in host.drive.files.values()) < 1.1 * PAYLOAD_SIZE_BYTES


@simulate_wide_site
async def test_slow_copy_delays_the_commit_but_no_read_and_causes_no_election(site):
    leader = site.find_leader()
    term, site.world.network.faults.bytes_per_second = get_node(leader).term, 62_500
    release = start_release(site)
    await asyncio.sleep(10)
    start_seconds = get_loop_seconds()
    assert (await site.fetch_ledger()).period.rho_spent == 0
    assert get_loop_seconds() - start_seconds < 0.1
    assert await release == {}
    [leaf] = leader.program.log.store.files.leaves
    assert sum(has_durable_file(host, leaf.files[0]) for host in site.gates) >= 2
    assert [get_node(host).term for host in site.gates] == [term] * 3


@simulate_wide_site
async def test_pause_passes_a_slow_copy_and_refuses_its_release(site):
    site.world.network.faults.bytes_per_second = 187_500
    release = start_release(site)
    await asyncio.sleep(3)
    start_seconds = get_loop_seconds()
    await site.submit_action(Pause())
    assert get_loop_seconds() - start_seconds < 1
    with pytest.raises(OutdatedRequestError):
        await release
    assert (await site.fetch_ledger()).period.rho_spent == 0


@simulate_wide_site
async def test_small_release_passes_a_slow_copy_and_a_repeated_request_draws_no_second_file(site):
    site.world.network.faults.bytes_per_second = 187_500
    release = start_release(site)
    await asyncio.sleep(3)
    repeat, start_seconds = start_release(site), get_loop_seconds()
    [outcome] = await site.release_window(1, totals={"tasks": bytes(8)}, wait_for="logged")
    assert outcome.status in ("logged", "delivered") and get_loop_seconds() - start_seconds < 0.5
    assert not release.done()
    assert await asyncio.gather(release, repeat) == [{}, {}]
    assert len(site.find_leader().program.log.payloads.list_names()) == 1


@simulate_wide_site
async def test_slow_copy_commits_after_its_client_has_stopped_waiting(site):
    site.world.network.faults.bytes_per_second = 187_500
    release = start_release(site)
    await asyncio.sleep(3)
    release.cancel()
    await wait_until(lambda: site.find_leader().program.log.store.files.leaves, 60)
    await wait_until(lambda: not site.find_leader().program.log.payloads._hold_counts, 1)


@simulate_wide_site
async def test_release_is_not_charged_if_its_leader_dies_during_the_copy(site):
    leader, followers = site.find_leader(), list_followers(site)
    site.world.network.faults.bytes_per_second = 1e6
    start_release(site)
    await wait_until(lambda: all(map(list_file_paths, followers)))
    leader.cut_power()
    site.world.network.faults.bytes_per_second = math.inf
    await wait_until(site.find_leader, 2)
    assert (await site.fetch_ledger()).period.rho_spent == 0
    file = await commit_release(site)
    leader.start_process()
    await asyncio.sleep(2.1 * SWEEP_INTERVAL_SECONDS)
    assert [list_file_paths(host) for host in site.gates] == [[f"payloads/{file.name}"]] * 3


@simulate_wide_site
async def test_damage_to_the_leaders_copy_before_its_replication_loses_no_release(site):
    leader, followers = site.find_leader(), list_followers(site)
    site.world.network.faults.bytes_per_second = 1e6
    release = start_release(site)
    await wait_until(lambda: all(map(list_file_paths, followers)))
    leader.drive.flip_bit(*list_file_paths(leader), 8 * PAYLOAD_SIZE_BYTES - 1)
    assert await release == {}
    [leaf] = leader.program.log.store.files.leaves
    assert sum(has_durable_file(host, leaf.files[0]) for host in site.gates) >= 2


@simulate_wide_site
async def test_replica_with_an_empty_old_or_incomplete_disk_is_verified_only_with_its_files(site):
    follower = list_followers(site)[0]
    old_backup, file = follower.drive.take_backup(), await commit_release(site)
    site.world.network.faults.bytes_per_second = 1e6
    for damage_disk in (
        lambda: follower.restore_backup(old_backup),
        lambda: follower.restore_backup(EMPTY_BACKUP),
        lambda: delete_files(follower),
        lambda: follower.drive.files[f"payloads/{file.name}"].write(1000, None),
    ):
        await asyncio.sleep(5)
        follower.kill_process()
        damage_disk()
        follower.start_process()
        await wait_until(lambda: get_node(follower).is_verified)
        assert has_durable_file(follower, file)


@simulate_wide_site
async def test_scrub_repairs_a_file_that_is_damaged_differently_on_every_replica(site):
    file = await commit_release(site)
    for index, host in enumerate(site.gates):
        host.drive.flip_bit(f"payloads/{file.name}", 8 * index * limits.CHUNK_SIZE_BYTES)
    await asyncio.sleep(120)
    assert all(has_durable_file(host, file) and host.program.is_ready() for host in site.gates)


@simulate_wide_site
async def test_file_that_every_member_lacks_stops_no_later_release(site):
    await commit_release(site)
    for host in site.gates:
        host.cut_power()
        delete_files(host)
    site.gates[2].restore_backup(EMPTY_BACKUP)
    for host in site.gates:
        host.start_process()
    await wait_until(lambda: all(host.program.is_ready() for host in site.gates))
    assert has_durable_file(site.gates[2], await commit_release(site, age_days=1))


@simulate_wide_site
async def test_halted_log_deletes_no_file(site):
    backups = [host.drive.take_backup() for host in site.gates]
    file = await commit_release(site)
    await asyncio.sleep(5)
    for host, backup in zip(site.gates, backups, strict=True):
        backup.files.update({path: bytes(host.drive.files[path].content) for path in list_file_paths(host)})
    await site.restore_gates(backups)
    await asyncio.sleep(1.1 * SWEEP_INTERVAL_SECONDS)
    assert all(has_durable_file(host, file) for host in site.gates)


@simulate_wide_site
async def test_followers_that_cannot_sync_a_new_file_stop_and_its_entry_does_not_commit(site):
    leader, followers, sync_file = site.find_leader(), list_followers(site), FakeDirectory.sync_file
    failing_drives = [host.drive for host in followers]

    async def fail_first_sync(directory, *arguments):
        if directory._drive in failing_drives:
            failing_drives.remove(directory._drive)
            raise OSError(errno.EIO, "simulated sync failure")
        return await sync_file(directory, *arguments)

    with mock.patch.object(FakeDirectory, "sync_file", fail_first_sync):
        release = start_release(site)
        await wait_until(lambda: release.done() or not any(host.is_running for host in followers))
    assert not any(host.is_running for host in followers)
    assert not leader.program.log.store.files.leaves
    release.cancel()
