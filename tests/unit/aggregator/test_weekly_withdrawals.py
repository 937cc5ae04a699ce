"""Merges and audits apply a withdrawal from before a weekly release that the gate did not refuse."""

import datetime
from pathlib import Path

import pytest

from egressgate.aggregator.inspection import recompute_version
from egressgate.aggregator.versions import merge_preview, merge_releases, preview_merge
from egressgate.ledger.commands import Withdraw
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.lineage.recipe import Recipe
from egressgate.lineage.usage import Exclusion
from tests.support.audit_site import FakeSite, list_checks
from tests.support.site_log import MIXED_PLAN_TOML, START_DATE, SiteLogBuilder
from tests.unit.aggregator.vendor import SimulatedVendor, run_scenario

SUNDAY = datetime.date(2027, 2, 14)  # START_DATE is the Wednesday before it.
ANY_CURSOR = pytest.mark.parametrize("has_midweek_merge", [False, True])


def append_two_weeks(log: SiteLogBuilder) -> list[Exclusion]:
    """Change to a plan with weekly queries, and return the exclusions for a withdrawal of START_DATE."""
    log.activate_format().approve_plan(MIXED_PLAN_TOML)
    indexes = []
    for offset in range(12):
        if (window := START_DATE + datetime.timedelta(offset)) == SUNDAY:
            indexes = [log.ledger.size, log.ledger.size + 1]
        log.time_seconds += SECONDS_PER_DAY
        log.append_night(window)
    return [Exclusion(index, "withdrawn") for index in indexes]


@ANY_CURSOR
@pytest.mark.parametrize("algorithm", [3, 4, 5])
def test_merge_excludes_only_the_week_of_the_withdrawal(has_midweek_merge: bool, algorithm: int) -> None:
    async def merge_weeks(vendor: SimulatedVendor) -> None:
        (site,) = vendor.sites
        site.append_night(START_DATE - datetime.timedelta(1))
        site.append_command(Withdraw(first_window=START_DATE))
        site.append_night(START_DATE - datetime.timedelta(2))
        await vendor.deliver_log(site)
        if has_midweek_merge:
            await merge_releases(vendor.session, "midweek")
        expected = append_two_weeks(site)
        await vendor.deliver_log(site)
        _, pin = await preview_merge(vendor.session, "weeks", Recipe(algorithm=algorithm))
        result = await merge_preview(vendor.session, "weeks", pin)
        (usage_range,) = (await vendor.read_lineage(site))[-1].ranges
        assert [each for each in usage_range.exclusions if each.reason == "withdrawn"] == expected
        assert (await recompute_version(vendor.session)).summary.model_sha256 == result.model_sha256

    run_scenario(merge_weeks, site_count=1)


@ANY_CURSOR
@pytest.mark.parametrize("is_vendor_honest", [False, True])
def test_audit_requires_the_exclusion(
    tmp_path: Path, has_midweek_merge: bool, is_vendor_honest: bool
) -> None:
    site = FakeSite(tmp_path)
    site.log.append_command(Withdraw())
    if has_midweek_merge:
        site.merge_version("midweek")
    expected = append_two_weeks(site.log)
    site.publish_checkpoint()
    site.deliver_log()
    withdrawn_indexes = [row.index for row in site.run_audit().releases if row.usage == "withdrawn"]
    assert withdrawn_indexes == [each.index for each in expected]
    site.merge_version(exclusions=expected if is_vendor_honest else ())
    assert list_checks(site.run_audit().violations) == ([] if is_vendor_honest else ["usage-withdrawn"])
