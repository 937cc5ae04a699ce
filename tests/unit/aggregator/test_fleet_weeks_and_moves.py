"""The fleet's status and its metric, for weekly queries and for a site that has moved to another shard."""

import asyncio

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from egressgate.aggregator.fleet import fetch_fleet_status, summarize_arrivals
from egressgate.ledger.commands import Pause
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.shard.missing_sites import COUNT_INTERVAL_SECONDS
from tests.support.site_log import MIXED_PLAN_TOML, START_DATE, START_TIME_SECONDS, WEEKLY_PLAN_TOML
from tests.unit.aggregator.test_deferred_sites import configure_shards, move_site
from tests.unit.aggregator.test_fleet_status import get_window, set_day
from tests.unit.aggregator.vendor import SimulatedVendor, simulate_vendor

FIRST_SUNDAY, SECOND_SUNDAY = 4, 11  # In days since the start.
WEEKLY_NAMES = ["tasks", "update"]


async def run_until_second_sunday(vendor: SimulatedVendor, plan_toml: bytes) -> None:
    """Every site sends each earlier window at 03:00 on the next day."""
    for site in vendor.sites:
        site.activate_format().approve_plan(plan_toml)
    for day in range(SECOND_SUNDAY):
        set_day(vendor, day + 1)
        for site in vendor.sites:
            site.append_night(get_window(day))
        if plan_toml == MIXED_PLAN_TOML or day == FIRST_SUNDAY:
            await deliver_logs(vendor)


async def deliver_logs(vendor: SimulatedVendor) -> None:
    await asyncio.gather(*map(vendor.deliver_log, vendor.sites))


async def count_missing_sites(vendor: SimulatedVendor, day: float) -> int:
    set_day(vendor, day)
    await asyncio.sleep(COUNT_INTERVAL_SECONDS + 1)
    return vendor.shards[0][0].program.collect_metrics()["shard_missing_sites"]


@simulate_vendor(site_count=3)
async def test_weekly_site_has_the_state_of_its_last_sunday(vendor: SimulatedVendor) -> None:
    punctual, late, paused = vendor.sites
    await run_until_second_sunday(vendor, WEEKLY_PLAN_TOML)
    assert await count_missing_sites(vendor, SECOND_SUNDAY + 0.95) == 0  # Monday, before the send time.
    set_day(vendor, SECOND_SUNDAY + 1)
    punctual.append_night(sunday := get_window(SECOND_SUNDAY))
    paused.append_command(Pause())
    await deliver_logs(vendor)
    for day in (SECOND_SUNDAY + 2, SECOND_SUNDAY + 7):  # Tuesday and Sunday.
        assert await count_missing_sites(vendor, day) == 1
        sites = await fetch_fleet_status(vendor.session, get_window(day - 1))
        assert [(site.state, site.window, site.late_queries, site.delivered_count) for site in sites] == [
            ("delivered", sunday, UNSET, 2),
            ("missing", sunday, WEEKLY_NAMES, 0),
            ("paused", UNSET, UNSET, 0),
        ]
    late.append_night(sunday)
    await deliver_logs(vendor)
    assert await count_missing_sites(vendor, SECOND_SUNDAY + 7.1) == 0


@simulate_vendor(site_count=2)
async def test_daily_releases_do_not_hide_a_missed_weekly_one(vendor: SimulatedVendor) -> None:
    punctual, late = vendor.sites
    await run_until_second_sunday(vendor, MIXED_PLAN_TOML)
    set_day(vendor, SECOND_SUNDAY + 1)
    punctual.append_night(get_window(SECOND_SUNDAY))
    late.append_leaf(late.build_release("daily", get_window(SECOND_SUNDAY)))
    set_day(vendor, SECOND_SUNDAY + 2)
    for site in vendor.sites:
        site.append_night(monday := get_window(SECOND_SUNDAY + 1))
    await deliver_logs(vendor)
    sites = await fetch_fleet_status(vendor.session, monday)
    assert [(site.state, site.window, site.late_queries) for site in sites] == [
        ("delivered", UNSET, UNSET),
        ("delivered", UNSET, WEEKLY_NAMES),
    ]
    assert await count_missing_sites(vendor, SECOND_SUNDAY + 2.1) == 1


@pytest.mark.parametrize("is_former_shard_up", [True, False])
def test_arrival_before_a_move_is_that_at_the_former_shard(is_former_shard_up: bool) -> None:
    @simulate_vendor(site_count=1, shard_count=2)
    async def run_scenario(vendor: SimulatedVendor) -> None:
        await vendor.deliver_updates()
        (before,) = await fetch_fleet_status(vendor.session, START_DATE)
        set_day(vendor, 7)
        await move_site(vendor, 1)
        vendor.sites[0].append_night(get_window(6))
        await vendor.deliver_log(vendor.sites[0])
        for host in () if is_former_shard_up else vendor.shards[0]:
            host.kill_process()
        # A session selects URLs by key, and the simulated shards share theirs.
        session = configure_shards(
            vendor.session, *(replace(each, key=each.shard) for each in vendor.mirrors)
        )
        (moved,) = await fetch_fleet_status(session, START_DATE)
        assert (moved.shard, moved.state) == ("shard-1", "delivered")
        assert moved.arrival_time == (before.arrival_time if is_former_shard_up else None)
        summary = summarize_arrivals(await fetch_fleet_status(session, get_window(6)))
        assert summary.p99_time == pytest.approx(START_TIME_SECONDS + 7 * SECONDS_PER_DAY, abs=60)

    run_scenario()
