"""A shard with `payload_retention_days` expires the payloads that versions have used or excluded."""

import asyncio
import functools
from unittest import mock

import pytest
from msgspec.structs import replace

from egressgate.aggregator.versions import merge_releases
from egressgate.api import shard
from egressgate.api.erasure import READ_ERASURE
from egressgate.api.rosters import ADD_ROSTER, ChainRequest
from egressgate.errors import UnavailableError
from egressgate.ledger.commands import Erase
from egressgate.ledger.erasure import ErasureStatement
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.statement import parse_statement
from egressgate.shard.replica import ShardSettings
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.shard.erasure_schedule import has_bytes
from tests.unit.aggregator.test_deferred_sites import configure_shards, move_site
from tests.unit.aggregator.vendor import simulate_vendor
from tests.unit.shard.test_endpoints import fork_log
from tests.unit.shard.test_payload_files import (
    append_wide_night,
    deliver_wide_night,
    get_payload,
    upload_file,
)
from tests.unit.shard.test_quota import restart_shard


async def restart_with_retention(vendor, days):
    settings = functools.partial(ShardSettings, payload_retention_days=days)
    with mock.patch("tests.unit.aggregator.vendor.ShardSettings", settings):
        await restart_shard(vendor)


async def count_holders(vendor, payloads):
    await asyncio.sleep(10)
    return [sum(has_bytes(host, payload) for host in vendor.shards[0]) for payload in payloads]


@simulate_vendor(site_count=1)
async def test_file_expires_once_it_is_merged_and_old_and_again_after_a_refill(vendor):
    await restart_with_retention(vendor, 3)
    site, indexes = vendor.sites[0], [await deliver_wide_night(vendor, age_days) for age_days in (4, 3)]
    payloads = [get_payload(site, index)[1] for index in indexes]
    assert await count_holders(vendor, payloads) == [3, 3]
    await merge_releases(vendor.session, "first")
    payloads.append(get_payload(site, await deliver_wide_night(vendor, 5))[1])
    assert await count_holders(vendor, payloads) == [0, 3, 3]
    vendor.world.time_offset_seconds += 86_400
    assert await count_holders(vendor, payloads) == [0, 0, 3]
    request = shard.MirrorRequest(roster_notes=site.ledger.roster_notes, generation=0)
    note = (await vendor.call_shard(site, READ_ERASURE, request, site.auditor_key)).statement
    assert parse_statement(note, ErasureStatement).body.expired_sizes == (indexes[1] + 1,)

    for host in vendor.shards[0]:
        host.restore_backup(EMPTY_BACKUP)
    await restart_with_retention(vendor, 3)
    for index in (await vendor.deliver_log(site)).missing_indexes:
        await upload_file(vendor, site, index)
    assert await count_holders(vendor, payloads) == [3, 3, 3]
    assert (await merge_releases(vendor.session, "second")).release_count == 2
    assert await count_holders(vendor, payloads) == [0, 0, 0]
    head = await vendor.deliver_log(site)
    assert (head.receipted_size, head.missing_indexes) == (None, ())


@simulate_vendor(site_count=1)
async def test_small_payload_expires_only_with_the_setting_and_format_3(vendor):
    site, payloads = vendor.sites[0], []
    await restart_with_retention(vendor, 0)
    for label, age_days, expected in (("first", 5, [3]), ("second", 4, [0, 3])):
        await vendor.deliver_updates(age_days, mean=(0.1, 0.2, 0.3, age_days / 77))
        payloads.append(site.leaves[-1].payload)
        assert (await merge_releases(vendor.session, label)).release_count == 2
        assert await count_holders(vendor, payloads) == expected
        if label == "first":
            await vendor.deliver_log(site.activate_format())
            assert await count_holders(vendor, payloads) == [0]
            await restart_with_retention(vendor, None)


@simulate_vendor(site_count=1)
async def test_erasure_in_a_successor_log_removes_the_payloads_of_its_predecessor(vendor):
    site, index = vendor.sites[0], await deliver_wide_night(vendor)
    payloads = [site.leaves[index - 1].payload, get_payload(site, index)[1]]
    assert await count_holders(vendor, payloads) == [3, 3]
    site.start_successor()
    site.activate_format().append_command(Erase())
    await vendor.deliver_log(site)
    assert await count_holders(vendor, payloads) == [0, 0]


@simulate_vendor(site_count=1)
async def test_shard_whose_erased_payloads_are_back_signs_an_empty_statement(vendor):
    site, index = vendor.sites[0], await deliver_wide_night(vendor)
    request = shard.MirrorRequest(roster_notes=site.ledger.roster_notes, generation=0)

    async def restore_and_read(backups):
        for host, backup in zip(vendor.shards[0], backups, strict=True):
            host.restore_backup(backup)
        await restart_shard(vendor)
        return (await vendor.call_shard(site, READ_ERASURE, request, site.auditor_key)).statement

    assert await count_holders(vendor, payloads := [get_payload(site, index)[1]]) == [3]
    backups = [host.drive.take_backup() for host in vendor.shards[0]]
    site.append_command(Erase())
    await vendor.deliver_log(site)
    assert await count_holders(vendor, payloads) == [0]
    note = await restore_and_read(backups)
    assert await count_holders(vendor, payloads) == [3]
    assert note and parse_statement(note, ErasureStatement).body.is_empty
    assert await restore_and_read([EMPTY_BACKUP] * 3) is None  # The earlier statement is still true.


@pytest.mark.parametrize("shard_index", [1, 0], ids=["present", "former"])
def test_payload_that_is_merged_after_a_move_expires(shard_index):
    @simulate_vendor(site_count=1, shard_count=2)
    async def run_scenario(vendor):
        vendor.sites[0].activate_format()
        await vendor.deliver_updates(5, mean=(0.1, 0.2, 0.3, 0.4))
        payload, hosts = vendor.sites[0].leaves[-1].payload, vendor.shards[shard_index]
        await move_site(vendor, 1)
        assert any(has_bytes(host, payload) for host in hosts)
        mirrors = [
            replace(each, key=each.shard) for each in vendor.mirrors
        ]  # The simulated ones share a key.
        assert (await merge_releases(configure_shards(vendor.session, *mirrors), "first")).release_count == 2
        await asyncio.sleep(10)
        assert not any(has_bytes(host, payload) for host in hosts)

    settings = functools.partial(ShardSettings, payload_retention_days=0)
    with mock.patch("tests.unit.aggregator.vendor.ShardSettings", settings):
        run_scenario()


@pytest.mark.parametrize("has_version", [True, False])
def test_shard_whose_sites_are_all_deferred_expires_their_merged_payloads(has_version):
    @simulate_vendor(site_count=1)
    async def run_scenario(vendor):
        site = vendor.sites[0]
        payload = get_payload(site, await deliver_wide_night(vendor, 5))[1]
        if not has_version:  # Only the merge that adds none can then report the heads.
            await merge_releases(vendor.session, "first")
        await restart_with_retention(vendor, 3)
        append_wide_night(site, 4)
        await vendor.deliver_log(site)
        if has_version:
            assert list((await merge_releases(vendor.session, "first")).deferred_sites) == ["site-0000"]
        else:
            with pytest.raises(UnavailableError, match="no release is ready"):
                await merge_releases(vendor.session, "second")
        assert await count_holders(vendor, [payload]) == [0]

    run_scenario()


@simulate_vendor(site_count=1)
async def test_erasure_removes_the_payloads_of_a_dropped_successor_log(vendor):
    site, hosts = vendor.sites[0], vendor.shards[0]
    await vendor.deliver_log(site.activate_format())
    await asyncio.sleep(6)
    fork, backups = fork_log(site), [host.drive.take_backup() for host in hosts]
    fork.start_successor()
    fork.activate_format().enable_releases()
    fork.time_seconds += 100 * 86_400  # The first period is forfeited.
    fork.open_period()
    fork.append_leaf(fork.build_release("tasks", convert_to_date(fork.time_seconds), [1234567891]))
    vendor.world.time_offset_seconds += 100 * 86_400
    await vendor.deliver_log(fork)
    assert await count_holders(vendor, payloads := [fork.leaves[-1].payload]) == [3]
    dropped_backup = hosts[0].drive.take_backup()

    for host, backup in zip(hosts, backups, strict=True):
        host.restore_backup(backup)
    await vendor.start_hosts(hosts)
    notes = (*site.ledger.roster_notes, site.sign_roster())
    await vendor.replace_witness_chains(notes)
    await vendor.call_shard(site, ADD_ROSTER, ChainRequest(roster_notes=notes))
    await asyncio.sleep(6)
    hosts[0].restore_backup(dropped_backup)
    hosts[0].start_process()
    await asyncio.sleep(30)
    assert hosts[0].program.replica.store.dropped_branch_count == 1

    site.time_seconds = fork.time_seconds
    site.append_command(Erase())
    await vendor.deliver_log(site)
    assert await count_holders(vendor, payloads) == [0]
