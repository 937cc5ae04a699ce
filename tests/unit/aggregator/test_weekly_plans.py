"""Weekly queries in the fleet's status, in proposals and in noise forecasts."""

import math

import numpy as np
import pytest

from egressgate.aggregator.fleet import check_log_formats
from egressgate.aggregator.forecast import SiteGroup, estimate_rounding_variance, forecast_noise
from egressgate.errors import RefusedError
from egressgate.ledger.cadence import RunCounts
from egressgate.ledger.commands import Pause, Withdraw
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.privacy.block_encoding import decode_blocks, encode_blocks
from egressgate.privacy.plan import Query, parse_plan_toml
from tests.support.site_log import MIXED_PLAN_TOML, PLAN_TOML, START_DATE, WEEKLY_PLAN_TOML
from tests.unit.aggregator.test_fleet_status import fetch_states, get_window, set_day
from tests.unit.aggregator.vendor import SimulatedVendor, simulate_vendor


@simulate_vendor(site_count=1)
async def test_status_expects_a_weekly_plan_on_sundays_alone(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    site.activate_format().approve_plan(WEEKLY_PLAN_TOML)
    set_day(vendor, 7)
    site.append_command(Pause())
    await vendor.deliver_log(site)
    # The site joined after the Sunday before day 3. Day 4 is a Sunday, whose state Monday shows too.
    assert await fetch_states(vendor, range(3, 7)) == ["delivered", "missing", "missing", "paused"]


@simulate_vendor(site_count=1)
async def test_day_that_ended_under_a_weekly_plan_is_not_missing(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    site.activate_format().approve_plan(WEEKLY_PLAN_TOML)
    set_day(vendor, 5)
    site.append_night(get_window(4))
    set_day(vendor, 7)
    site.approve_plan(PLAN_TOML)
    set_day(vendor, 14)
    await vendor.deliver_log(site)
    # The gate refuses day 6, and day 11, which is the Sunday of the change's week.
    assert await fetch_states(vendor, range(6, 13)) == ["delivered", *["missing"] * 4, "delivered", "missing"]


@simulate_vendor(site_count=1)
async def test_earlier_withdrawal_covers_only_the_weekly_queries_of_its_week(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    site.activate_format().approve_plan(MIXED_PLAN_TOML)
    site.append_command(Withdraw())
    set_day(vendor, 13)
    await vendor.deliver_log(site)
    assert await fetch_states(vendor, range(4, 12, 7)) == ["missing", "missing"]
    for day in (3, 4, 11):
        site.append_leaf(site.build_release("daily", get_window(day)))
    await vendor.deliver_log(site)
    assert await fetch_states(vendor, [3, 4, 11]) == ["delivered", "withdrawn", "partial"]


@simulate_vendor(site_count=2)
async def test_proposal_names_the_remedy_for_sites_in_an_older_format(vendor: SimulatedVendor) -> None:
    plan = parse_plan_toml(WEEKLY_PLAN_TOML)
    for site in vendor.sites:
        await vendor.deliver_log(site)
    assert await check_log_formats(vendor.session, parse_plan_toml(PLAN_TOML), START_DATE) == []
    with pytest.raises(RefusedError, match=r"no site can approve it.*policy activate-format"):
        await check_log_formats(vendor.session, plan, START_DATE)
    await vendor.deliver_log(vendor.sites[0].activate_format())
    (warning,) = await check_log_formats(vendor.session, plan, START_DATE)
    assert warning.startswith("site-0001 cannot approve it yet")
    await vendor.deliver_log(vendor.sites[1].activate_format())
    assert await check_log_formats(vendor.session, plan, START_DATE) == []


def test_weekly_release_has_a_seventh_of_the_noise_of_seven_daily_ones() -> None:
    def compute_error(plan_toml: bytes, unit_count: int) -> float:
        groups = [SiteGroup(sites=10, units=unit_count, epsilon=8)]
        forecasts = forecast_noise(
            parse_plan_toml(plan_toml), groups, "1e-6", RunCounts(91, 13), RunCounts(7, 1)
        )
        return forecasts[1].mean_standard_error

    assert compute_error(PLAN_TOML, 100) == pytest.approx(7 * compute_error(WEEKLY_PLAN_TOML, 700))


@pytest.mark.parametrize("encoding", ["int8", "int16"])
@pytest.mark.parametrize("unit_count", [1, 10_000])
def test_rounding_forecast_matches_the_encoder(encoding: str, unit_count: int) -> None:
    query = Query(name="a", kind="vector_sum", column="a", dimension=65_536, clip_norm=1, encoding=encoding)
    values = np.random.default_rng(0).normal(unit_count / math.sqrt(query.size), 1, query.size)
    grid_values = (values * GRID_BOUND).astype(np.int64)
    errors = decode_blocks(encode_blocks(grid_values, encoding), query.size, encoding) / GRID_BOUND - values
    assert estimate_rounding_variance(query, 1, unit_count) == pytest.approx(errors.var(), rel=0.2)
