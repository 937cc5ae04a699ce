"""A site's rows enter the model once, although a change of cadence released them as days and as a week."""

import datetime

import pytest

from egressgate.aggregator.inspection import fetch_model, recompute_version
from egressgate.aggregator.results import VersionResult
from egressgate.aggregator.versions import merge_releases
from egressgate.ledger.commands import Withdraw
from egressgate.lineage.model_file import decode_model
from egressgate.lineage.recipe import Recipe
from egressgate.privacy.accounting import GRID_BOUND
from tests.support.site_log import PLAN_TOML, START_DATE, WEEKLY_PLAN_TOML
from tests.unit.aggregator.vendor import SimulatedVendor, run_scenario, simulate_vendor

SUNDAY = START_DATE - datetime.timedelta(days=3)
RENAMED_PLAN_TOML = WEEKLY_PLAN_TOML.replace(b'"tasks"', b'"total"').replace(b'e = "update"', b'e = "week"')
WEEK_MEAN, DAY_MEAN = [0.5, 0, 0, 0], [0, 0.5, 0, 0]


async def deliver_week(vendor: SimulatedVendor) -> None:
    site = vendor.sites[0].activate_format()
    site.approve_plan(RENAMED_PLAN_TOML)
    site.append_leaf(site.build_release("total", SUNDAY, [700 * GRID_BOUND]))
    site.append_leaf(site.build_release("week", SUNDAY, [350 * GRID_BOUND, 0, 0, 0]))
    await vendor.deliver_log(site)


async def deliver_day(vendor: SimulatedVendor, age_days: int) -> None:
    """`age_days` counts from SUNDAY."""
    site, window = vendor.sites[0], SUNDAY - datetime.timedelta(days=age_days)
    site.approve_plan(PLAN_TOML)
    site.append_leaf(site.build_release("tasks", window, [100 * GRID_BOUND]))
    site.append_leaf(site.build_release("update", window, [0, 50 * GRID_BOUND, 0, 0]))
    await vendor.deliver_log(site)


async def merge_and_verify(vendor: SimulatedVendor, label: str, **settings: int) -> VersionResult:
    result = await merge_releases(vendor.session, label, Recipe(weighting="plain", **settings))
    await recompute_version(vendor.session)
    return result


async def fetch_weights(vendor: SimulatedVendor) -> list[float]:
    (weights,) = decode_model(await fetch_model(vendor.session)).values()
    return weights.tolist()


@pytest.mark.parametrize("has_earlier_merge", [False, True])
@pytest.mark.parametrize("is_week_first", [False, True])
@pytest.mark.parametrize("age_days", [-1, 0, 3, 6, 7])
def test_day_and_week_count_once_exactly_if_they_overlap(
    age_days: int, is_week_first: bool, has_earlier_merge: bool
) -> None:
    async def merge_both(vendor: SimulatedVendor) -> None:
        await (deliver_week(vendor) if is_week_first else deliver_day(vendor, age_days))
        if has_earlier_merge:
            await merge_and_verify(vendor, "first")
        await (deliver_day(vendor, age_days) if is_week_first else deliver_week(vendor))
        result = await merge_and_verify(vendor, "second")
        if not 0 <= age_days < 7:
            expected = [0.5, 0.5, 0, 0] if has_earlier_merge else [350 / 800, 50 / 800, 0, 0], {}
        elif has_earlier_merge:
            expected = WEEK_MEAN if is_week_first else DAY_MEAN, {"stale": 1}
        else:
            expected = WEEK_MEAN, {}
        assert (await fetch_weights(vendor), result.exclusion_counts) == expected

    run_scenario(merge_both, site_count=1)


@simulate_vendor(site_count=1)
async def test_days_are_used_with_their_own_counts_if_the_week_is_withdrawn(vendor: SimulatedVendor) -> None:
    await deliver_day(vendor, 0)
    await deliver_week(vendor)
    vendor.sites[0].append_command(Withdraw(queries=("week",)))
    await vendor.deliver_log(vendor.sites[0])
    await merge_and_verify(vendor, "week")
    assert await fetch_weights(vendor) == DAY_MEAN


@pytest.mark.parametrize("has_earlier_merge", [False, True])
def test_algorithm_4_still_compares_only_windows(has_earlier_merge: bool) -> None:
    async def merge_both(vendor: SimulatedVendor) -> None:
        await deliver_day(vendor, 3)
        if has_earlier_merge:
            await merge_and_verify(vendor, "first", algorithm=4)
        await deliver_week(vendor)
        await merge_and_verify(vendor, "second", algorithm=4)
        assert await fetch_weights(vendor) == (
            [0.5, 0.5, 0, 0] if has_earlier_merge else [7 / 16, 1 / 16, 0, 0]
        )

    run_scenario(merge_both, site_count=1)
