"""A site that has used its storage is refused and deferred, until the vendor gives it more."""

import asyncio
import contextlib
from unittest import mock

import pytest

from egressgate.aggregator.versions import merge_releases
from egressgate.api.vendor import READ_MIRRORED_LOGS, SitesRequest
from egressgate.errors import UnavailableError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.commands import ApprovePlan, Pause, Withdraw
from egressgate.shard import replica
from tests.simulation.runtime.disk import EMPTY_BACKUP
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a replica knows only its own free space")
@simulate_vendor()
async def test_one_site_cannot_fill_the_smaller_disks_of_a_shard(vendor: SimulatedVendor) -> None:
    site, capacity_bytes, start = vendor.sites[0], 2**17, 0
    for host in (small_hosts := vendor.shards[0][1:]):
        host.drive.capacity_bytes = capacity_bytes
    with contextlib.suppress(UnavailableError):
        while sum(len(leaf.entry) for leaf in site.leaves) < capacity_bytes:
            for _ in range(20):
                site.append_command(Pause())
            start = (await vendor.deliver_log(site, start)).size
    for host in small_hosts:
        assert sum(len(file.content) for file in host.drive.files.values()) <= capacity_bytes
