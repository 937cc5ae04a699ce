"""Merges exclude erased releases, and a recomputation names the erased inputs that it needs."""

import datetime

import pytest

from egressgate.aggregator.inspection import describe_version, recompute_version
from egressgate.aggregator.statistics_export import export_statistics
from egressgate.aggregator.versions import merge_preview, merge_releases, preview_merge
from egressgate.api.vendor import READ_RANGES, READ_SITE_LOGS
from egressgate.errors import NotFoundError, RefusedError
from egressgate.ledger.commands import Erase, SetRetention
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.transport.interfaces import Request
from tests.support.site_log import START_DATE
from tests.unit.aggregator.vendor import SimulatedVendor, append_update, intercept_requests, simulate_vendor


@simulate_vendor()
async def test_merge_excludes_erased_and_ended_releases_and_stays_verifiable(vendor: SimulatedVendor) -> None:
    site, other = vendor.sites
    for age_days in (6, 5, 0):
        await vendor.deliver_updates(age_days)
    site.activate_format().append_command(SetRetention(days=5))
    site.append_command(Erase(first_window=START_DATE))
    await vendor.deliver_log(site)
    result = await merge_releases(vendor.session, "first")
    assert (result.release_count, result.exclusion_counts) == (8, {"erased": 2, "withdrawn": 2})
    assert (await vendor.read_lineage(other))[-1].ranges[0].exclusions == ()
    assert (await recompute_version(vendor.session)).summary.model_sha256 == result.model_sha256


@simulate_vendor()
async def test_erased_inputs_are_named_and_never_omitted_silently(vendor: SimulatedVendor) -> None:
    site, _ = vendor.sites
    for age_days in (1, 0):
        await vendor.deliver_updates(age_days)
    await merge_releases(vendor.session, "first")
    releases = (await describe_version(vendor.session, include_releases=True)).releases
    site.activate_format().append_command(Erase(last_window=(window := START_DATE - datetime.timedelta(1))))
    await vendor.deliver_log(site)
    for operation in (recompute_version, export_statistics):
        with pytest.raises(
            NotFoundError, match=rf"site-0000, windows {window} to {window} \(2 of tasks, update"
        ):
            await operation(vendor.session)
    partial = await export_statistics(vendor.session, allow_partial=True)
    assert [(each.site, each.release_count) for each in partial.erased_inputs] == [("site-0000", 2)]
    assert (partial.release_count, list(partial.statistics[0].totals)) == (6, [300])
    assert (await describe_version(vendor.session, include_releases=True)).releases == releases


@simulate_vendor()
async def test_pinned_merge_refuses_a_release_whose_retention_has_ended_since(
    vendor: SimulatedVendor,
) -> None:
    site, _ = vendor.sites
    site.activate_format().append_command(SetRetention(days=5))
    append_update(site, 5)
    await vendor.deliver_log(site)
    _, pin = await preview_merge(vendor.session, "first")
    vendor.world.time_offset_seconds += SECONDS_PER_DAY
    with pytest.raises(RefusedError, match="payloads of site-0000"):
        await merge_preview(vendor.session, "first", pin)


@simulate_vendor(site_count=1)
async def test_merge_during_a_refill_excludes_payloads_that_the_gate_omitted(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    append_update(site.activate_format())
    await vendor.deliver_log(
        site, leaves=[*site.leaves[:-2], *(Leaf(leaf.entry) for leaf in site.leaves[-2:])]
    )
    result = await merge_releases(vendor.session, "first")
    assert result.exclusion_counts == {"erased": 2}
    assert (await recompute_version(vendor.session)).summary.model_sha256 == result.model_sha256


@simulate_vendor(site_count=1)
async def test_pinned_merge_refuses_a_retention_that_arrives_during_its_reads(
    vendor: SimulatedVendor,
) -> None:
    async def deliver_retention(request: Request) -> None:
        if request.path == READ_SITE_LOGS.path and READ_RANGES.path in paths:
            await vendor.deliver_log(site)
        paths.add(request.path)

    (site,), paths = vendor.sites, set()
    await vendor.deliver_updates(6)
    _, pin = await preview_merge(vendor.session, "first")
    site.activate_format().append_command(SetRetention(days=5))
    with pytest.raises(RefusedError, match="payloads of site-0000"):
        await merge_preview(intercept_requests(vendor.session, deliver_retention), "first", pin)
