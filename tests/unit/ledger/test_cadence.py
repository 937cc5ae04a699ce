"""Weekly queries in the ledger: their windows, charges, withdrawals and forecasts."""

import contextlib
import datetime
import itertools
import random
from typing import get_args

import msgspec
import pytest
from msgspec.structs import replace

from egressgate.errors import ExhaustedError
from egressgate.ledger.cadence import count_period_runs, list_due_names, list_week_days
from egressgate.ledger.commands import PeriodLength, Resume, SetBudget, Withdraw
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.ledger.plan_text import explain_plan, format_explanation, list_plan_changes
from egressgate.ledger.remaining_runs import count_lifetime_runs, count_remaining_runs, find_exhausted_cap
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.ledger.weakening import list_weakenings
from egressgate.owner.policy import DEFAULT_BUDGET
from egressgate.privacy.plan import parse_plan_toml
from tests.support.site_log import (
    MIXED_PLAN_TOML,
    PLAN_TOML,
    START_DATE,
    START_TIME_SECONDS,
    WEEKLY_PLAN_TOML,
    SiteLogBuilder,
    assert_rejected,
)
from tests.support.successor import begin_successor, build_start
from tests.unit.ledger.test_lifetime_cap import build_cap

DAY = datetime.timedelta(days=1)
MONDAY, SUNDAY = datetime.date(2027, 2, 1), datetime.date(2027, 2, 7)
BOTH_PLANS = pytest.mark.parametrize(
    "plan_toml", [MIXED_PLAN_TOML, WEEKLY_PLAN_TOML], ids=["mixed", "weekly"]
)


def create_log(plan_toml: bytes = MIXED_PLAN_TOML, **options) -> SiteLogBuilder:
    return SiteLogBuilder().activate_format().enable_releases(plan_toml=plan_toml, **options)


def build_days(start: str, day_count: int) -> range:
    first_day = (datetime.date.fromisoformat(start) - convert_to_date(0)).days
    return range(first_day, first_day + day_count)


def run_next_day(log: SiteLogBuilder, delay_days: int = 1) -> bool:
    """Return whether any query was due."""
    log.time_seconds += SECONDS_PER_DAY
    log.append_night(window := convert_to_date(log.time_seconds) - delay_days * DAY)
    return bool(list_due_names(log.ledger.get_schedule().plan, window))


def count_runs_until_refusal(log: SiteLogBuilder) -> int:
    run_count = 0
    with contextlib.suppress(ExhaustedError):
        for _ in range(1000):
            run_count += run_next_day(log)
    return run_count


@pytest.mark.parametrize(
    ("start", "day_count", "runs_per_period", "expected"),
    [
        ("2027-01-01", 90, None, (90, 13)),
        ("2027-02-01", 7, None, (7, 1)),
        ("2027-04-01", 30, None, (30, 4)),
        ("2027-01-01", 31, None, (31, 5)),  # Five Sundays and four Mondays.
        ("2027-03-01", 31, None, (31, 5)),  # Four Sundays and five Mondays.
        ("2027-03-30", 2, None, (2, 1)),  # A shortened period with neither.
        ("2027-01-01", 90, 2, (2, 2)),
        ("2027-01-01", 90, 30, (30, 13)),
        ("2027-01-01", 90, 126, (126, 18)),
    ],
)
def test_run_counts(start: str, day_count: int, runs_per_period: int | None, expected: tuple) -> None:
    assert count_period_runs(build_days(start, day_count), runs_per_period) == expected


def test_weekly_release_needs_a_sunday_and_names_its_monday() -> None:
    log = create_log()
    assert_rejected(log, log.build_release("update", START_DATE), "cadence")
    weekly, daily = log.build_release("update", SUNDAY), log.build_release("daily", SUNDAY)
    assert b'"base_version":null,"first_window":"2027-02-01","replay_sha256":' in weekly.entry
    assert b'"base_version":null,"replay_sha256":' in daily.entry
    for leaf, first_window in ((weekly, msgspec.UNSET), (weekly, SUNDAY), (daily, MONDAY), (daily, SUNDAY)):
        entry = replace(SiteLedger.decode_entry(leaf.entry), first_window=first_window)
        assert_rejected(log, entry.build_leaf(leaf.payload), "cadence")
    log.append_leaf(weekly)
    schedule, rho_cap = log.ledger.get_schedule(), log.ledger.period.rho_cap
    assert (log.ledger.period.rho_spent, schedule.charges["daily"].rho) == (rho_cap // 39, rho_cap // 270)
    assert schedule.payload_cap_bytes == 2 * (13 * 40 + 90 * 8)


@BOTH_PLANS
@pytest.mark.parametrize("delay_days", [0, 1])
@pytest.mark.parametrize("period_length", get_args(PeriodLength))
def test_no_regular_run_is_refused(plan_toml: bytes, period_length: str, delay_days: int) -> None:
    log = create_log(plan_toml, period_length=period_length)
    run_count = sum(run_next_day(log, delay_days) for _ in range(700))
    assert run_count == (100 if plan_toml == WEEKLY_PLAN_TOML else 700)


@BOTH_PLANS
@pytest.mark.parametrize("seed", range(7))
def test_forecasts_equal_the_runs_that_the_ledger_admits(plan_toml: bytes, seed: int) -> None:
    generator = random.Random(seed)
    byte_log, lifetime_log = (
        create_log(plan_toml, period_length="year"),
        create_log(plan_toml, epsilon="1", period_length="week"),
    )
    byte_log.append_command(replace(byte_log.ledger.budget, payload_cap_bytes=generator.randrange(100, 900)))
    lifetime_log.append_command(build_cap(f"{generator.uniform(2, 4):.2f}"))
    for log, _ in itertools.product((byte_log, lifetime_log), range(seed + 1)):
        run_next_day(log)
    time_seconds = byte_log.time_seconds + SECONDS_PER_DAY
    assert count_remaining_runs(byte_log.ledger, time_seconds)["bytes"] == count_runs_until_refusal(byte_log)
    assert count_lifetime_runs(lifetime_log.ledger, time_seconds) == count_runs_until_refusal(lifetime_log)


def test_budget_is_not_exhausted_if_the_next_sunday_is_sent_in_the_next_period() -> None:
    log = create_log(WEEKLY_PLAN_TOML, period_length="week")
    log.append_night(SUNDAY)
    assert count_remaining_runs(log.ledger)["period"] == 0
    assert find_exhausted_cap(log.ledger, log.time_seconds) is None


def test_withdrawal_matches_exactly_the_weeks_that_share_a_day_with_it() -> None:
    bounds = [None, *(MONDAY + offset * DAY for offset in range(-2, 9))]
    week = [MONDAY + offset * DAY for offset in range(7)]
    for first, last in itertools.product(bounds, repeat=2):
        expected = any((first or day) <= day <= (last or day) for day in week)
        assert Withdraw(first_window=first, last_window=last).matches_release(MONDAY, SUNDAY, "a") == expected


def test_successor_refuses_a_week_that_has_a_closed_day() -> None:
    log = create_log()
    log.time_seconds = log.ledger.period.end - SECONDS_PER_DAY  # A Wednesday.
    begin_successor(log, build_start(log.ledger))
    log.open_period()
    log.append_command(Resume())
    log.time_seconds += 12 * SECONDS_PER_DAY
    log.append_night(datetime.date(2027, 4, 11))
    log.append_leaf(log.build_release("daily", sunday := datetime.date(2027, 4, 4)))
    assert_rejected(log, log.build_release("update", sunday), "closed-window")


def test_change_from_weekly_to_daily_is_described_and_needs_confirmation() -> None:
    daily, weekly = parse_plan_toml(PLAN_TOML), parse_plan_toml(WEEKLY_PLAN_TOML)
    daily_ledger, weekly_ledger = create_log(PLAN_TOML).ledger, create_log(WEEKLY_PLAN_TOML).ledger
    assert not list_weakenings(daily_ledger, weekly_ledger, START_TIME_SECONDS)
    assert "The planned runs grow from 2,080 to 14,400 payload bytes a year." in list_weakenings(
        weekly_ledger, daily_ledger, START_TIME_SECONDS
    )
    changes = list_plan_changes(weekly, daily, DEFAULT_BUDGET, build_days("2027-01-01", 90))
    assert 'update: cadence changes from "week" to "day".' in changes
    assert changes[-1] == "One week sends 280 bytes instead of 40."


def test_explanation_counts_sundays() -> None:
    budget, days = SetBudget(epsilon="8", delta="1e-6"), build_days("2027-01-01", 90)
    text = format_explanation(explain_plan(parse_plan_toml(MIXED_PLAN_TOML), budget, days))
    assert "tasks: the number of rows, once a week." in text
    assert "other days send 8. This quarter allows 90 runs (13 for Sundays) and at most 2,480 bytes." in text


def test_last_week_of_the_calendar_ends_on_its_last_date() -> None:
    days = list_week_days(datetime.date.max)
    assert (days[0].weekday(), len(days), days[-1]) == (0, 5, datetime.date.max)
