"""The statistics of unmerged releases, and the number of sites that a merge requires."""

import dataclasses

import pytest

from egressgate.aggregator.inspection import list_versions
from egressgate.aggregator.statistics_export import export_pending_statistics, export_statistics
from egressgate.aggregator.versions import merge_releases, preview_merge
from egressgate.errors import UnavailableError
from egressgate.ledger.commands import Withdraw
from tests.unit.aggregator.vendor import SimulatedVendor, append_update, simulate_vendor

RATIOS = [("update", "tasks")]


@simulate_vendor()
async def test_pending_statistics_are_those_that_the_next_merge_records(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates(age_days=2)
    await merge_releases(vendor.session, "first")
    assert (await export_pending_statistics(vendor.session)).release_count == 0
    await vendor.deliver_updates(age_days=1, base_version=1)
    await vendor.deliver_updates(base_version=7)  # The merge excludes these updates.
    pending = await export_pending_statistics(vendor.session, RATIOS, include_updates=True)
    assert (pending.release_count, len(await list_versions(vendor.session))) == (6, 1)
    await merge_releases(vendor.session, "second")
    merged = await export_statistics(vendor.session, ratios=RATIOS, include_updates=True)
    assert pending == dataclasses.replace(merged, label="pending", is_pending=True)


@simulate_vendor()
async def test_withdrawn_release_is_in_no_pending_statistic(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    vendor.sites[0].append_command(Withdraw(queries=("tasks",)))
    await vendor.deliver_log(vendor.sites[0])
    (statistic,) = (await export_pending_statistics(vendor.session)).statistics
    assert (statistic.query.name, statistic.site_count) == ("tasks", 1)


@simulate_vendor(shard_count=2)
async def test_pending_statistics_name_the_sites_of_a_silent_shard(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    for host in vendor.shards[1]:
        host.kill_process()
    pending = await export_pending_statistics(vendor.session)
    assert (pending.release_count, list(pending.deferred_sites)) == (2, ["site-0001"])
    for host in vendor.shards[0]:
        host.kill_process()
    with pytest.raises(UnavailableError, match="site-0000 is deferred"):
        await export_pending_statistics(vendor.session)


@simulate_vendor(site_count=3)
async def test_merge_counts_only_the_sites_whose_update_enters_the_step(vendor: SimulatedVendor) -> None:
    with pytest.raises(UnavailableError, match="0 of the required 1 sites"):
        await merge_releases(vendor.session, "week", min_site_count=1)
    for site, base_version in zip(vendor.sites, (None, None, 7), strict=True):
        append_update(site, 1, base_version=base_version)
        await vendor.deliver_log(site)
    for merge in (merge_releases, preview_merge):
        with pytest.raises(UnavailableError, match=r"2 of the required 3 sites.*excluded as stale"):
            await merge(vendor.session, "week", min_site_count=3)
    await vendor.deliver_updates()
    assert (await merge_releases(vendor.session, "week", min_site_count=3)).version == 1
    assert (await merge_releases(vendor.session, "week", min_site_count=4)).duplicate


@simulate_vendor(shard_count=2)
async def test_merge_without_enough_sites_names_a_deferred_one(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    for host in vendor.shards[1]:
        host.kill_process()
    with pytest.raises(UnavailableError, match=r"1 of the required 2 sites.*deferred, such as site-0001"):
        await merge_releases(vendor.session, "week", min_site_count=2)
