"""A merge applies what earlier versions have read: used updates, and a successor's withdrawals."""

import copy
import datetime

import pytest

from egressgate.aggregator.inspection import describe_version, recompute_version
from egressgate.aggregator.statistics_export import export_statistics
from egressgate.aggregator.versions import merge_preview, merge_releases, preview_merge
from egressgate.api.vendor import READ_RANGES, RangesRequest
from egressgate.errors import NotFoundError, UnavailableError
from egressgate.ledger.commands import Withdraw
from egressgate.lineage.recipe import Recipe
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.shard import operator_endpoints
from egressgate.transport.interfaces import Request
from egressgate.transport.rpc import decode_body
from tests.support.site_log import PLAN_TOML, START_DATE
from tests.unit.aggregator.vendor import (
    SimulatedVendor,
    append_update,
    intercept_requests,
    run_scenario,
    simulate_vendor,
    start_successor,
)


@pytest.mark.parametrize("page_size_bytes", [1, 2**20])
def test_renamed_update_is_used_only_if_no_version_has_used_its_window(
    monkeypatch: pytest.MonkeyPatch, page_size_bytes: int
) -> None:
    monkeypatch.setattr(operator_endpoints, "PAGE_SIZE_BYTES", page_size_bytes)

    async def merge_repeats(vendor: SimulatedVendor) -> None:
        await vendor.deliver_updates(3)
        await vendor.deliver_updates(2, base_version=99)
        assert (await merge_releases(vendor.session, "first")).exclusion_counts == {"stale": 2}
        await vendor.deliver_updates(1)
        for site in vendor.sites:
            site.approve_plan(
                PLAN_TOML.replace(b'"tasks"', b'"total"').replace(b'name = "update"', b'name = "gradient"')
            )
            await vendor.deliver_log(site)
        await merge_releases(vendor.session, "second")
        for site in vendor.sites:
            for age_days in (4, 3, 2, 1):
                window = START_DATE - datetime.timedelta(age_days)
                site.append_leaf(site.build_release("total", window, [100 * GRID_BOUND]))
                site.append_leaf(site.build_release("gradient", window, [50 * GRID_BOUND, 0, 0, 0]))
            await vendor.deliver_log(site)
        await merge_preview(vendor.session, "third", (await preview_merge(vendor.session, "third"))[1])
        for site in vendor.sites:
            (usage_range,) = (await vendor.read_lineage(site))[-1].ranges
            exclusions = [(item.index - usage_range.start, item.reason) for item in usage_range.exclusions]
            assert exclusions == [(3, "stale"), (7, "stale")]
        assert (await recompute_version(vendor.session)).summary.release_count == 12

    run_scenario(merge_repeats)


@simulate_vendor(site_count=1)
async def test_nightly_site_is_searched_only_back_to_the_previous_night(vendor: SimulatedVendor) -> None:
    async def record_starts(request: Request) -> None:
        if request.path == READ_RANGES.path:
            starts.extend(
                item.start for item in decode_body(request.body, RangesRequest, is_json=False).ranges
            )

    (site,), starts = vendor.sites, []
    for night in range(12):
        site.time_seconds += 86_400
        append_update(site, -night)
        await vendor.deliver_log(site)
        if night == 9:
            await merge_releases(vendor.session, "first")
            cursor = site.ledger.size
    assert (
        await merge_releases(intercept_requests(vendor.session, record_starts), "second")
    ).release_count == 4
    assert min(starts) == cursor - 3


@simulate_vendor(site_count=1)
async def test_refilled_predecessor_is_used_except_for_what_its_successor_withdrew(
    vendor: SimulatedVendor,
) -> None:
    (site,) = vendor.sites
    for age_days in range(2):
        append_update(site, age_days)
    predecessor = copy.copy(site)
    start_successor(site)
    site.append_command(Withdraw(first_window=START_DATE))
    await vendor.deliver_log(site)
    assert (await merge_releases(vendor.session, "first")).release_count == 0
    await vendor.deliver_log(predecessor)
    assert (await merge_releases(vendor.session, "second", Recipe(algorithm=2))).release_count == 0
    result = await merge_releases(vendor.session, "third")
    assert (result.release_count, result.exclusion_counts) == (2, {"excluded-site": 2})
    assert (await recompute_version(vendor.session)).statistics[0].last_window < START_DATE


@simulate_vendor(site_count=1)
async def test_version_with_lost_entries_is_not_found_once_the_mirror_has_a_successor(
    vendor: SimulatedVendor,
) -> None:
    (site,), hosts, session = vendor.sites, vendor.shards[0], vendor.session
    await vendor.deliver_log(site)
    backups = [host.drive.take_backup() for host in hosts]
    append_update(site)
    await vendor.deliver_log(site)
    await merge_releases(session, "first")
    for host, backup in zip(hosts, backups, strict=True):
        host.restore_backup(backup)
    await vendor.start_hosts(hosts)
    with pytest.raises(UnavailableError, match="until its gate refills it"):
        await export_statistics(session)
    predecessor = copy.copy(site)
    start_successor(site)
    await vendor.deliver_log(site)
    await merge_releases(session, "second")
    with pytest.raises(NotFoundError, match="needs 6 entries of generation 0, but the mirror has 4"):
        await export_statistics(session, 1, 1)
    with pytest.raises(NotFoundError, match="successor log"):
        await describe_version(session, 1, include_releases=True)
    assert (await export_statistics(session, 2)).release_count == 0
    await vendor.deliver_log(predecessor)
    assert (await export_statistics(session, 1, 1)).release_count > 0


@simulate_vendor(site_count=1)
async def test_predecessor_stays_unused_while_its_mirror_lacks_a_successor_that_a_version_read(
    vendor: SimulatedVendor,
) -> None:
    (site,), hosts = vendor.sites, vendor.shards[0]
    empty_backups = [host.drive.take_backup() for host in hosts]
    for age_days in range(2):
        append_update(site, age_days)
    predecessor = copy.copy(site)
    start_successor(site)
    site.append_command(Withdraw(first_window=START_DATE))
    await vendor.deliver_log(site)
    await merge_releases(vendor.session, "first")
    for host, backup in zip(hosts, empty_backups, strict=True):
        host.restore_backup(backup)
    await vendor.start_hosts(hosts)
    await vendor.deliver_log(predecessor)
    lost_successor = copy.copy(site)
    start_successor(site)
    await vendor.deliver_log(site)
    result = await merge_releases(vendor.session, "second")
    assert (result.release_count, result.exclusion_counts, result.deferred_sites) == (0, {}, {})
    assert (await vendor.read_lineage(site))[-1].ranges[0].end == 0
    await recompute_version(vendor.session)
    await vendor.deliver_log(lost_successor)
    result = await merge_releases(vendor.session, "third")
    assert (result.release_count, result.exclusion_counts) == (2, {"excluded-site": 2})
