"""Who is due, late or paused, each site's budget and base version, and the windows since the last merge."""

import datetime

import pytest
from msgspec.structs import replace

from egressgate.aggregator.fleet_report import FleetReport, fetch_fleet_report
from egressgate.aggregator.versions import merge_releases
from egressgate.errors import VerificationError
from egressgate.ledger.commands import Close, Pause, Resume, SetLifetimeCap
from egressgate.ledger.period import convert_to_date
from egressgate.lineage.recipe import Recipe
from tests.support.site_log import WEEKLY_PLAN_TOML, SiteLogBuilder
from tests.unit.aggregator.test_fleet_status import get_window, set_day
from tests.unit.aggregator.test_removed_sites import remove_first_site
from tests.unit.aggregator.vendor import SimulatedVendor, append_update, simulate_vendor

HOUR_DAYS = 1 / 24


async def fetch_report(vendor: SimulatedVendor, *, is_since_merge: bool = False) -> FleetReport:
    """Return the report of yesterday's window."""
    time_seconds = vendor.sites[0].time_seconds
    window = convert_to_date(time_seconds) - datetime.timedelta(days=1)
    return await fetch_fleet_report(vendor.session, window, time_seconds, is_since_merge=is_since_merge)


def list_cells(report: FleetReport, title: str) -> list[str | None]:
    return list(map(report.list_columns()[title], report.sites))


async def deliver_night(vendor: SimulatedVendor, day: int, *sites: SiteLogBuilder) -> None:
    set_day(vendor, day)
    for site in sites:
        site.append_night(get_window(day - 1))
        await vendor.deliver_log(site)


@simulate_vendor(site_count=3)
async def test_site_is_due_until_two_hours_after_its_usual_time(vendor: SimulatedVendor) -> None:
    punctual, silent, paused = vendor.sites
    await deliver_night(vendor, 1, *vendor.sites)
    await deliver_night(vendor, 2, punctual, paused)
    paused.append_command(Pause())
    await vendor.deliver_log(paused)
    set_day(vendor, 2 + 1.9 * HOUR_DAYS)
    assert list_cells(await fetch_report(vendor), "Now") == [None, "due by 02-12 05:00", "paused"]
    set_day(vendor, 2 + 2.1 * HOUR_DAYS)
    assert list_cells(await fetch_report(vendor), "Now") == [None, "late", "paused"]
    set_day(vendor, 3 - 2 * HOUR_DAYS)  # A site that has missed a night stays late before its send time.
    assert list_cells(await fetch_report(vendor), "Now") == ["due by 02-13 05:00", "late", "paused"]
    await deliver_night(vendor, 3, silent)
    assert list_cells(await fetch_report(vendor), "Now")[1] is None


@simulate_vendor(site_count=1)
async def test_weekly_site_is_due_on_monday_and_late_for_the_rest_of_the_week(
    vendor: SimulatedVendor,
) -> None:
    (site,) = vendor.sites
    site.activate_format().approve_plan(WEEKLY_PLAN_TOML)
    await deliver_night(vendor, 5, site)  # Day 4 is a Sunday.
    cells = []
    for day in (11, 12, 12 + 3 * HOUR_DAYS, 15):
        set_day(vendor, day)
        cells += list_cells(await fetch_report(vendor), "Now")
    assert cells == [None, "due by 02-22 05:00", "late", "late"]


@simulate_vendor(site_count=1)
async def test_missing_site_shows_the_base_version_of_its_newest_window(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    append_update(site, age_days=1, base_version=7)
    append_update(site, age_days=2, base_version=6)
    await vendor.deliver_log(site)
    set_day(vendor, 3)
    report = await fetch_report(vendor)
    assert (list_cells(report, "State"), list_cells(report, "Base version")) == (["missing"], ["7"])


@pytest.mark.parametrize(
    ("run_count", "lifetime_epsilon", "cap"),
    [(10, None, "period"), (None, "3e5", "lifetime"), (None, "9e5", "lifetime")],
)
def test_budget_runs_out_on_the_first_day_whose_run_is_refused(
    run_count: int | None, lifetime_epsilon: str | None, cap: str
) -> None:
    @simulate_vendor(site_count=1)
    async def compare_forecast(vendor: SimulatedVendor) -> None:
        (site,) = vendor.sites
        site.append_command(replace(site.ledger.budget, runs_per_period=run_count))
        if lifetime_epsilon:
            site.activate_format().append_command(SetLifetimeCap(epsilon=lifetime_epsilon, delta="1e-6"))
        await deliver_night(vendor, day := 1, site)
        (cell,) = list_cells(await fetch_report(vendor), "Runs out")
        with pytest.raises(VerificationError):
            while True:
                set_day(vendor, day := day + 1)
                site.append_night(get_window(day - 1))
        assert cell == f"{get_window(day)} ({cap})"

    compare_forecast()


@simulate_vendor(site_count=1)
async def test_budget_is_that_of_the_period_that_is_open_now(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    await deliver_night(vendor, 1, site)
    period_end = convert_to_date(site.ledger.period.end)
    assert list_cells(report := await fetch_report(vendor), "Runs out") == [f"renews {period_end}"]
    assert 0 < report.sites[0].budget.epsilon_spent < report.sites[0].budget.epsilon
    set_day(vendor, (period_end - get_window(0)).days)
    assert list_cells(report := await fetch_report(vendor), "Epsilon spent") == ["0 of 1,000,000"]
    assert report.sites[0].budget.renews_on > period_end


@simulate_vendor(site_count=2)
async def test_windows_since_the_last_merge_are_listed(vendor: SimulatedVendor) -> None:
    punctual, other = vendor.sites
    await deliver_night(vendor, 1, punctual, other)
    await deliver_night(vendor, 2, punctual)
    report = await fetch_report(vendor, is_since_merge=True)  # Without a merge, they start with the sites.
    assert list_cells(report, "Since merge") == ["2/2", "1/2"]

    await merge_releases(vendor.session, "first", Recipe())
    for day in (3, 4):
        await deliver_night(vendor, day, punctual)
    for day, command in ((5, Pause()), (6, Resume())):
        await deliver_night(vendor, day, punctual)
        other.append_command(command)
        await vendor.deliver_log(other)
    await deliver_night(vendor, 7, punctual, other)
    report = await fetch_report(vendor, is_since_merge=True)
    assert list(report.count_window_states()) == [get_window(day) for day in range(2, 7)]
    assert list_cells(report, "Since merge") == ["5/5", "1/5"]
    gaps = (
        f"{get_window(2)} to {get_window(3)} (missing), {get_window(4)} (paused), {get_window(5)} (missing)"
    )
    notes = [report.list_notes(site) for site in report.sites]
    assert notes == [[], [f"{report.sites[1].site} lacks earlier windows: {gaps}."]]


@simulate_vendor(site_count=1)
async def test_lifetime_date_counts_the_days_on_which_the_period_refuses_runs(
    vendor: SimulatedVendor,
) -> None:
    (site,) = vendor.sites
    site.append_command(replace(site.ledger.budget, epsilon="8", runs_per_period=10))
    site.activate_format().append_command(SetLifetimeCap(epsilon="9", delta="1e-6"))
    await deliver_night(vendor, 1, site)
    budget, refusal_dates = (await fetch_report(vendor)).sites[0].budget, []
    for day in range(2, 60):
        set_day(vendor, day)
        try:
            site.append_night(get_window(day - 1))
        except VerificationError as error:
            refusal_dates += [get_window(day)] * ("lifetime cap" in str(error))
    assert budget.lifetime_exhausted_on == refusal_dates[0]


@simulate_vendor(site_count=1)
async def test_site_whose_budget_renews_is_due_at_its_usual_time(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    site.append_command(replace(site.ledger.budget, runs_per_period=1))
    await deliver_night(vendor, 1, site)
    renewal_day, cells = (convert_to_date(site.ledger.period.end) - get_window(0)).days, []
    for day in (-1, -2 * HOUR_DAYS, 3 * HOUR_DAYS, 1 - 2 * HOUR_DAYS):
        set_day(vendor, renewal_day + day)
        cells += list_cells(await fetch_report(vendor), "Now")
    assert cells == [None, "due by 04-01 05:00", "late", "late"]


@simulate_vendor(site_count=2)
async def test_site_that_has_left_is_not_paused(vendor: SimulatedVendor) -> None:
    for site in vendor.sites:
        site.activate_format().append_command(Pause())
    vendor.sites[1].append_command(Close())
    for site in vendor.sites:
        await vendor.deliver_log(site)
    await remove_first_site(vendor)
    set_day(vendor, 1)
    report = await fetch_report(vendor)
    assert (list_cells(report, "State"), list_cells(report, "Now")) == (["removed", "closed"], [None, None])


@simulate_vendor(site_count=2, shard_count=2)
async def test_each_window_since_the_merge_counts_the_unknown_sites(vendor: SimulatedVendor) -> None:
    for day in (1, 2):
        await deliver_night(vendor, day, *vendor.sites)
    for host in vendor.shards[1]:
        host.kill_process()
    counts = (await fetch_report(vendor, is_since_merge=True)).count_window_states()
    assert counts == {get_window(day): {"delivered": 1, "unknown": 1} for day in (0, 1)}
