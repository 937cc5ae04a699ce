"""A site that has used its storage is refused and deferred, until the vendor gives it more."""

import asyncio
import datetime
from contextlib import suppress
from unittest import mock

import pytest

from egressgate.aggregator.fleet import fetch_fleet_status
from egressgate.aggregator.fleet_report import FleetReport
from egressgate.aggregator.versions import merge_releases
from egressgate.api.vendor import READ_MIRRORED_LOGS, SitesRequest
from egressgate.errors import UnavailableError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.commands import ApprovePlan, Pause, Withdraw
from egressgate.shard import replica
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.support.site_log import START_DATE
from tests.unit.aggregator.vendor import SimulatedVendor, simulate_vendor
from tests.unit.shard.test_reply_limits import call_as_operator


async def deliver_one_mebibyte(vendor: SimulatedVendor) -> None:
    site = vendor.sites[0]
    for _ in range(4):
        site.append_command(ApprovePlan(plan_sha256=compute_digest(site.ledger.plan)), site.ledger.plan)
        await vendor.deliver_log(site)
    await vendor.deliver_updates()
    await asyncio.sleep(2)


async def restart_shard(vendor: SimulatedVendor) -> None:
    for host in vendor.shards[0]:
        host.kill_process()
    await vendor.start_hosts(vendor.shards[0])


async def check_refused_withdrawal(vendor: SimulatedVendor, reason: str) -> None:
    """Neither a witness of the vendor nor the model log knows of the withdrawal."""
    site = vendor.sites[0]
    site.append_command(Withdraw())
    with pytest.raises(UnavailableError, match=reason):
        await vendor.deliver_log(site)
    result = await merge_releases(vendor.session, "first")
    assert result.release_count == 2
    assert reason in result.deferred_sites["site-0000"]
    request = SitesRequest(origins=[vendor.enrolments[0].origin])
    assert (await call_as_operator(vendor, READ_MIRRORED_LOGS, request)).logs == []


async def check_delivered_withdrawal(vendor: SimulatedVendor) -> None:
    await vendor.deliver_log(vendor.sites[0])
    assert (await merge_releases(vendor.session, "second")).exclusion_counts == {"withdrawn": 2}


@simulate_vendor()
async def test_quota_outlasts_a_restart_and_an_emptied_replica_copies_the_site(
    vendor: SimulatedVendor,
) -> None:
    await deliver_one_mebibyte(vendor)
    vendor.shards[0][0].restore_backup(EMPTY_BACKUP)
    with mock.patch.object(replica, "DEFAULT_SITE_QUOTA_MIB", 1):
        await restart_shard(vendor)
    await check_refused_withdrawal(vendor, "raise site_quota_mib")
    await restart_shard(vendor)
    await check_delivered_withdrawal(vendor)


@simulate_vendor()
async def test_nearly_full_disk_refuses_only_the_larger_site(vendor: SimulatedVendor) -> None:
    await deliver_one_mebibyte(vendor)
    for host in vendor.shards[0]:
        host.drive.capacity_bytes = 2**17
    vendor.sites[1].append_command(Withdraw(queries=("other",)))
    await vendor.deliver_log(vendor.sites[1])
    await check_refused_withdrawal(vendor, "too little free space")
    for host in vendor.shards[0]:
        host.drive.capacity_bytes = 2**20
    await check_delivered_withdrawal(vendor)


@simulate_vendor()
async def test_one_site_cannot_fill_the_smaller_disks_of_a_shard(vendor: SimulatedVendor) -> None:
    site, capacity_bytes, start = vendor.sites[0], 2**17, 0
    for host in (small_hosts := vendor.shards[0][1:]):
        host.drive.capacity_bytes = capacity_bytes
    await restart_shard(vendor)
    with pytest.raises(UnavailableError, match="too little free space"):
        while sum(len(leaf.entry) for leaf in site.leaves) < capacity_bytes:
            for _ in range(20):
                site.append_command(Pause())
            start = (await vendor.deliver_log(site, start)).size
    for host in small_hosts:
        assert sum(len(file.content) for file in host.drive.files.values()) <= capacity_bytes
    await vendor.deliver_log(vendor.sites[1])


@simulate_vendor(site_count=1)
async def test_one_site_cannot_fill_the_only_small_disk_of_a_shard(vendor: SimulatedVendor) -> None:
    site, drive, start = vendor.sites[0], vendor.shards[0][2].drive, 0
    drive.capacity_bytes = 2**17
    await restart_shard(vendor)
    with suppress(UnavailableError):
        while sum(len(leaf.entry) for leaf in site.leaves) < drive.capacity_bytes:
            for _ in range(20):
                site.append_command(Pause())
            start = (await vendor.deliver_log(site, start)).size
    await asyncio.sleep(2)
    assert sum(len(file.content) for file in drive.files.values()) <= drive.capacity_bytes
    assert start == len(site.leaves)
    drive.capacity_bytes = 2**20
    await asyncio.sleep(5)
    assert len({host.program.collect_metrics()["shard_leaves_total"] for host in vendor.shards[0]}) == 1


@simulate_vendor()
async def test_one_full_disk_refuses_a_site_only_while_the_majority_needs_it(vendor: SimulatedVendor) -> None:
    await deliver_one_mebibyte(vendor)
    vendor.shards[0][0].drive.capacity_bytes = 2**17
    await asyncio.sleep(2)
    await vendor.deliver_updates(age_days=1)
    vendor.shards[0][1].kill_process()
    await asyncio.sleep(2)
    vendor.sites[0].append_command(Pause())
    with pytest.raises(UnavailableError):
        await vendor.deliver_log(vendor.sites[0])
    assert vendor.shards[0][2].program.collect_metrics()["shard_refused_sites"] == 1


@simulate_vendor()
async def test_replica_stores_no_delivery_before_a_peer_reports_its_disk(vendor: SimulatedVendor) -> None:
    for host in vendor.shards[0]:
        host.kill_process()
    (host := vendor.shards[0][0]).start_process()
    with pytest.raises(UnavailableError):
        await vendor.deliver_log(vendor.sites[0])
    assert host.program.collect_metrics()["shard_leaves_total"] == 0


@simulate_vendor()
async def test_fleet_status_and_metrics_report_a_refusal(vendor: SimulatedVendor) -> None:
    def list_refused_counts() -> list[float]:
        return [host.program.collect_metrics()["shard_refused_sites"] for host in vendor.shards[0]]

    await deliver_one_mebibyte(vendor)
    for host in vendor.shards[0]:
        host.drive.capacity_bytes = 2**17
    await check_refused_withdrawal(vendor, "too little free space")
    assert list_refused_counts() == [1] * 3
    for expected_state in ("missing", "behind"):
        sites = await fetch_fleet_status(vendor.session, START_DATE + datetime.timedelta(days=1))
        assert sites[0].state == expected_state
        report = FleetReport(0, START_DATE, sites, [])
        (cause,) = report.list_delay_causes()
        assert cause.endswith("the vendor must enlarge it")
        assert report.list_notes(sites[0])[0].endswith("the vendor must enlarge it.")
        await vendor.witness_log(vendor.sites[0])
    for host in vendor.shards[0]:
        host.drive.capacity_bytes = 2**20
    await check_delivered_withdrawal(vendor)
    assert list_refused_counts() == [0] * 3
