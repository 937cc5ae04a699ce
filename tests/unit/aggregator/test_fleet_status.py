"""The fleet's status judges each window by the policy of its own night."""

import asyncio
import contextlib
import datetime
import random
from unittest import mock

import msgspec
import pytest

from egressgate.aggregator.candidates import reject_candidate
from egressgate.aggregator.fleet import FleetSite, fetch_fleet_status, summarize_arrivals
from egressgate.aggregator.fleet_report import fetch_fleet_report
from egressgate.aggregator.mirror_heads import HeadReader, SiteRead
from egressgate.aggregator.versions import merge_releases
from egressgate.errors import ExhaustedError, InputError, VerificationError
from egressgate.ledger.commands import Close, Pause, Resume, SetBudget, Withdraw
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.shard.missing_sites import COUNT_INTERVAL_SECONDS
from tests.support.site_log import PLAN_TOML, START_DATE, START_TIME_SECONDS, SiteLogBuilder
from tests.unit.aggregator.vendor import SimulatedVendor, run_scenario, simulate_vendor

WIDER_PLAN_TOML = PLAN_TOML + b'[[query]]\nname = "extra"\nkind = "count"\nclip_norm = 2.0\n'


def get_window(day: int) -> datetime.date:
    return START_DATE + datetime.timedelta(days=day)


def set_day(vendor: SimulatedVendor, day: float) -> None:
    """Set every clock to `day` days after the start, which is at 03:00."""
    time_seconds = START_TIME_SECONDS + round(day * SECONDS_PER_DAY)
    vendor.world.time_offset_seconds += time_seconds - vendor.shards[0][0].program.replica.get_time_seconds()
    for site in vendor.sites:
        site.time_seconds = time_seconds


async def fetch_states(vendor: SimulatedVendor, days: range) -> list[str]:
    return [(await fetch_fleet_status(vendor.session, get_window(day)))[0].state for day in days]


def run_random_night(
    site: SiteLogBuilder, window: datetime.date, generator: random.Random
) -> tuple[str, int]:
    """Change the policy or not, release `window` or not, and return its state and its number of queries."""
    if site.ledger.needs_period(site.time_seconds):
        site.open_period()
    if generator.random() < 0.3:
        site.approve_plan(generator.choice([PLAN_TOML, WIDER_PLAN_TOML]))
    if generator.random() < (0.5 if site.ledger.is_paused else 0.1):
        site.append_command(Resume() if site.ledger.is_paused else Pause())
    state = (
        "paused"
        if site.ledger.is_paused
        else generator.choice(["delivered", "partial", "missing", "withdrawn"])
    )
    if state == "delivered":
        site.append_night(window)
    elif state == "partial":
        site.append_leaf(site.build_release("tasks", window))
    elif state == "withdrawn":
        site.append_command(Withdraw(first_window=window, last_window=window))
    return state, len(site.ledger.get_schedule().charges)


@pytest.mark.parametrize("seed", range(4))
def test_later_plans_pauses_and_periods_do_not_change_a_past_night(seed: int) -> None:
    async def check_history(vendor: SimulatedVendor) -> None:
        generator, (site,), expected = random.Random(seed), vendor.sites, []
        for day in range(60):
            set_day(vendor, day + 1)
            expected.append(run_random_night(site, get_window(day), generator))
            if generator.random() < 0.6:
                await vendor.deliver_log(site)
        await vendor.deliver_log(site)
        statuses = [(await fetch_fleet_status(vendor.session, get_window(day)))[0] for day in range(60)]
        assert [(status.state, status.query_count) for status in statuses] == expected
        assert await fetch_states(vendor, range(-3, 0)) == ["not-joined"] * 3

    run_scenario(check_history, site_count=1)


@simulate_vendor(site_count=1)
async def test_withdrawal_covers_only_its_queries_and_the_windows_up_to_its_date(
    vendor: SimulatedVendor,
) -> None:
    (site,) = vendor.sites
    set_day(vendor, 3)
    site.append_command(Withdraw(first_window=get_window(1)))
    site.append_command(Withdraw(queries=("update",)))
    await vendor.deliver_log(site)
    set_day(vendor, 9)
    assert await fetch_states(vendor, range(5)) == ["missing", *["withdrawn"] * 3, "missing"]
    assert (await fetch_fleet_status(vendor.session, START_DATE))[0].missing_queries == ["tasks"]


@simulate_vendor(site_count=1)
async def test_night_without_budget_keeps_its_state_after_a_new_period_and_a_recovery(
    vendor: SimulatedVendor,
) -> None:
    (site,) = vendor.sites
    site.append_command(SetBudget(epsilon="8", delta="1e-6", runs_per_period=2))
    for day in (0, 2, 50):  # The next quarter starts on day 50.
        set_day(vendor, day + 1)
        site.append_night(get_window(day))
        await vendor.deliver_log(site)
    set_day(vendor, 54)
    site.start_successor()
    await vendor.deliver_log(site.enable_releases())
    assert await fetch_states(vendor, range(4)) == ["delivered", "missing", "delivered", "out-of-budget"]
    assert await fetch_states(vendor, range(50, 54)) == ["delivered", "missing", "missing", "out-of-budget"]


@simulate_vendor()
async def test_arrival_is_that_of_the_window_and_a_missing_site_shows_what_is_known(
    vendor: SimulatedVendor,
) -> None:
    for day in range(3):
        set_day(vendor, day + 1)
        for site in vendor.sites:
            site.append_night(get_window(day))
            await vendor.witness_log(site)
        await asyncio.gather(*map(vendor.deliver_log, vendor.sites[: 1 if day else 2]))
    delivered, behind = await fetch_fleet_status(vendor.session, get_window(1))
    assert delivered.arrival_time == pytest.approx(START_TIME_SECONDS + 2 * SECONDS_PER_DAY, abs=5)
    assert (behind.state, behind.undelivered_count, behind.last_window) == ("behind", 4, START_DATE)


@simulate_vendor(site_count=3)
async def test_log_format_is_shown_for_each_site_that_has_joined(vendor: SimulatedVendor) -> None:
    await vendor.deliver_log(vendor.sites[0])
    await vendor.deliver_log(vendor.sites[1].activate_format())
    sites = await fetch_fleet_status(vendor.session, START_DATE)
    assert [site.log_format for site in sites] == [1, 4, msgspec.UNSET]


def test_arrival_percentiles_cover_only_complete_nights() -> None:
    sites = [
        FleetSite(site=f"s{time}", shard="a", state="delivered", arrival_time=time) for time in range(1, 201)
    ]
    partial = FleetSite(site="partial", shard="a", state="partial", arrival_time=999)
    summary = summarize_arrivals([partial, *sites])
    assert (summary.p50_time, summary.p99_time) == (100, 198)
    assert list(summary.latest_sites) == ["s200", "s199", "s198", "s197", "s196"]
    assert summarize_arrivals([partial]) is None


@simulate_vendor(site_count=5)
async def test_metric_counts_sites_that_are_overdue_without_a_reason(vendor: SimulatedVendor) -> None:
    async def count_missing_sites(day: float) -> int:
        await asyncio.gather(*map(vendor.deliver_log, vendor.sites))
        set_day(vendor, day)
        await asyncio.sleep(COUNT_INTERVAL_SECONDS + 1)
        return vendor.shards[0][0].program.collect_metrics()["shard_missing_sites"]

    punctual, _stopped, paused, withdrawing, _never_releasing = vendor.sites
    assert await count_missing_sites(1) == 0
    for site in vendor.sites[:4]:
        site.append_night(get_window(0))
    paused.append_command(Pause())
    withdrawing.append_command(Withdraw())
    assert await count_missing_sites(2) == 1
    punctual.append_night(get_window(1))
    assert await count_missing_sites(2.1) == 2


@simulate_vendor(site_count=1)
async def test_metric_counts_an_overdue_site_whose_previous_day_is_withdrawn(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    site.append_command(Withdraw(first_window=START_DATE, last_window=START_DATE))
    await vendor.deliver_log(site)
    set_day(vendor, 2)
    await asyncio.sleep(COUNT_INTERVAL_SECONDS + 1)
    assert vendor.shards[0][0].program.collect_metrics()["shard_missing_sites"] == 1


@simulate_vendor(site_count=1)
async def test_later_release_of_a_cheaper_query_keeps_a_night_out_of_budget(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    site.approve_plan(WIDER_PLAN_TOML + b"weight = 100\n")
    site.append_command(SetBudget(epsilon="8", delta="1e-6", runs_per_period=2))
    site.append_night()
    for day in (1, 2, 3):
        set_day(vendor, day + 1)
        for query in ("tasks", "update"):
            site.append_leaf(site.build_release(query, get_window(day)))
    await vendor.deliver_log(site)
    assert await fetch_states(vendor, range(4)) == ["delivered", "partial", *["out-of-budget"] * 2]


@simulate_vendor(site_count=1)
async def test_plan_change_keeps_the_state_and_base_versions_of_todays_run(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    site.append_leaf(site.build_release("update", base_version=7))
    site.append_leaf(site.build_release("tasks"))
    site.approve_plan(PLAN_TOML.replace(b'name = "update"', b'name = "renamed"'))
    await vendor.deliver_log(site)
    (status,) = await fetch_fleet_status(vendor.session, START_DATE)
    assert (status.state, status.unknown_base_versions) == ("delivered", [7])


@simulate_vendor(site_count=1)
async def test_report_warns_of_a_site_that_ran_a_rejected_version(vendor: SimulatedVendor) -> None:
    async def list_warnings() -> list[str]:
        report = await fetch_fleet_report(vendor.session, START_DATE, START_TIME_SECONDS, is_since_merge=True)
        return report.list_warnings()

    await merge_releases(vendor.session, "stable")
    await merge_releases(vendor.session, "candidate", is_candidate=True)
    await vendor.deliver_updates(base_version=2)
    assert await list_warnings() == []
    await reject_candidate(vendor.session, 2)
    (warning,) = await list_warnings()
    assert "such as site-0000, name the rejected version 2" in warning


@simulate_vendor(site_count=1)
async def test_unknown_base_versions_are_those_of_the_requested_window(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    for day, base_version in ((-1, 7), (0, 8)):
        site.append_leaf(site.build_release("update", get_window(day), base_version=base_version))
    await vendor.deliver_log(site)
    for day, expected in ((-2, []), (-1, [7]), (0, [8])):
        (status,) = await fetch_fleet_status(vendor.session, get_window(day))
        assert status.unknown_base_versions == expected


@simulate_vendor(site_count=1)
async def test_later_delivery_of_a_closed_successor_keeps_past_nights_closed(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    await vendor.deliver_log(site)
    set_day(vendor, 2)
    site.start_successor()
    site.approve_plan()
    site.append_command(Close())
    await vendor.deliver_log(site)
    set_day(vendor, 9)
    site.append_command(Withdraw(last_window=START_DATE))
    await vendor.deliver_log(site)
    assert await fetch_states(vendor, range(4, 5)) == ["closed"]


@simulate_vendor(site_count=1)
async def test_shard_that_is_emptied_after_its_heads_were_read_is_detected(vendor: SimulatedVendor) -> None:
    hosts, fetch_heads = vendor.shards[0], HeadReader.fetch_heads
    backups = [host.drive.take_backup() for host in hosts]
    await vendor.deliver_updates()

    async def fetch_heads_and_restore_shard(reader: HeadReader, reads: list[SiteRead]) -> None:
        await fetch_heads(reader, reads)
        for host, backup in zip(hosts, backups, strict=True):
            host.restore_backup(backup)
        await vendor.start_hosts(hosts)

    with mock.patch.object(HeadReader, "fetch_heads", fetch_heads_and_restore_shard):
        (site,) = await fetch_fleet_status(vendor.session, START_DATE)
    assert site.state in ("behind", "unknown")


@simulate_vendor(site_count=1)
async def test_site_without_lookback_is_out_of_budget(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    site.append_command(SetBudget(epsilon="8", delta="1e-6", runs_per_period=2, lookback_days=0))
    for day in (0, 3):
        set_day(vendor, day)
        site.append_night(get_window(day))
    await vendor.deliver_log(site)
    set_day(vendor, 7)
    states = await fetch_states(vendor, range(7))
    assert states[:2] == ["delivered", "missing"]
    assert states[3:] == ["delivered", *["out-of-budget"] * 3]


@simulate_vendor(site_count=1)
async def test_next_day_spend_does_not_hide_a_missing_window(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    site.append_command(SetBudget(epsilon="8", delta="1e-6", runs_per_period=2, lookback_days=0))
    for day in (0, 2):
        set_day(vendor, day)
        site.append_night(get_window(day))
    await vendor.deliver_log(site)
    set_day(vendor, 7)
    assert await fetch_states(vendor, range(4)) == ["delivered", "missing", "delivered", "out-of-budget"]


@simulate_vendor(site_count=1)
async def test_later_release_does_not_hide_a_pause_without_lookback(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    site.append_command(SetBudget(epsilon="8", delta="1e-6", lookback_days=0))
    site.append_command(Pause())
    set_day(vendor, 2)
    site.append_command(Resume())
    for day in (2, 3):
        set_day(vendor, day)
        site.append_night(get_window(day))
    await vendor.deliver_log(site)
    set_day(vendor, 7)
    assert await fetch_states(vendor, range(1, 2)) == ["paused"]


@simulate_vendor(site_count=1)
async def test_later_release_keeps_a_window_missing_after_a_raised_lookback(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    site.append_command(SetBudget(epsilon="8", delta="1e-6", lookback_days=0))
    site.append_command(Pause())
    set_day(vendor, 2)
    site.append_command(SetBudget(epsilon="8", delta="1e-6", lookback_days=7))
    site.append_command(Resume())
    set_day(vendor, 3)
    site.append_night(get_window(3))
    await vendor.deliver_log(site)
    set_day(vendor, 7)
    assert await fetch_states(vendor, range(1, 2)) == ["missing"]


@simulate_vendor(site_count=1)
async def test_later_release_keeps_a_window_state_after_a_lowered_lookback(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    site.append_command(SetBudget(epsilon="8", delta="1e-6", lookback_days=7))
    site.append_command(Pause())
    set_day(vendor, 2)
    site.append_command(SetBudget(epsilon="8", delta="1e-6", lookback_days=0))
    site.append_command(Resume())
    await vendor.deliver_log(site)
    set_day(vendor, 3)
    earlier_states = await fetch_states(vendor, range(1, 2))
    site.append_night(get_window(3))
    await vendor.deliver_log(site)
    assert await fetch_states(vendor, range(1, 2)) == earlier_states


def append_random_entries(site: SiteLogBuilder, day: int, generator: random.Random) -> None:
    """Append some commands and runs. Those that the ledger refuses are skipped."""
    if site.ledger.needs_period(site.time_seconds):
        site.open_period()
    kinds = [kind for kind in ("run", "budget", "pause", "plan", "run") if generator.random() < 0.6]
    for kind in kinds:
        with contextlib.suppress(VerificationError):
            if kind == "budget":
                budget = SetBudget(
                    epsilon=generator.choice(["8", str(9 + day)]),
                    delta="1e-6",
                    runs_per_period=2 if 35 <= day < 45 else 200,
                    lookback_days=generator.choice([0, 0, 1, 7]),
                )
                site.append_command(budget)
            elif kind == "pause":
                site.append_command(Resume() if site.ledger.is_paused else Pause())
            elif kind == "plan":
                site.approve_plan(generator.choice([PLAN_TOML, WIDER_PLAN_TOML]))
            else:
                window = get_window(day - generator.choice([0, 0, 1, 2]))
                for query in list(site.ledger.get_schedule().charges)[: generator.choice([1, 3, 3])]:
                    site.append_leaf(site.build_release(query, window))


def find_refusal_by_full_replay(site: SiteLogBuilder, day: int, queries: list[str]) -> str | None:
    for day_count in (2, 1):  # The night's end, and without lookback the window's end.
        end_seconds = (START_TIME_SECONDS // SECONDS_PER_DAY + day + day_count) * SECONDS_PER_DAY
        ledger = SiteLedger()
        for leaf in site.leaves:
            if SiteLedger.decode_entry(leaf.entry).time < end_seconds:
                ledger.apply_leaf(leaf)
        if ledger.budget.lookback_days > 0:
            break
    for query in queries:
        try:
            ledger.verify_admission(get_window(day), query, min(site.time_seconds, end_seconds - 1))
        except ExhaustedError:
            return "out-of-budget"
        except VerificationError as error:
            if error.check == "paused":
                return "paused"
    return None


@pytest.mark.parametrize("seed", range(4))
def test_refusals_in_a_random_history_are_those_of_a_full_replay(seed: int) -> None:
    async def check_history(vendor: SimulatedVendor) -> None:
        generator = random.Random(seed)
        for today in range(60):
            set_day(vendor, today)
            for site in vendor.sites:
                append_random_entries(site, today, generator)
                if today % 20 == 19 or generator.random() < 0.3:
                    await vendor.deliver_log(site)
            for day in range(today + 1) if today % 20 == 19 else ():
                statuses = await fetch_fleet_status(vendor.session, get_window(day))
                for site, status in zip(vendor.sites, statuses, strict=True):
                    refusal = None if status.state in ("delivered", "partial", "missing") else status.state
                    assert refusal == find_refusal_by_full_replay(site, day, status.missing_queries), day

    run_scenario(check_history, site_count=4)


@simulate_vendor()
async def test_window_at_either_end_of_the_calendar_is_bad_input(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    for window in (datetime.date.min, datetime.date.max):
        with pytest.raises(InputError, match="outside the years"):
            await fetch_fleet_status(vendor.session, window)
