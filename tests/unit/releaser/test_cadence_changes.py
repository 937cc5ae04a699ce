"""A release covers a range of days, also across a change of cadence. The site starts on a Wednesday."""

import asyncio
import datetime
from pathlib import Path

import pytest

from egressgate.api.gate import START_SUCCESSOR
from egressgate.ledger.commands import SetBudget, Withdraw
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.owner.policy import build_approval
from egressgate.privacy.plan import parse_plan_toml
from tests.support.site_log import MIXED_PLAN_TOML, PLAN_TOML, START_DATE, WEEKLY_PLAN_TOML
from tests.unit.gate.test_recovery import sign_successor
from tests.unit.releaser.site import ClientSite, run_scenario
from tests.unit.releaser.test_scheduler import list_released_ages, publish_day, run_scheduler

pytestmark = pytest.mark.usefixtures("inline_threads")

SUNDAY_AGE_DAYS = 3
TABLE_PLAN_TOML = b"""privacy_unit = "contract_id"
[[query]]
name = "tasks"
kind = "count"
clip_norm = 1.0
[[query]]
name = "update"
kind = "count"
table = "gradients"
cadence = "week"
clip_norm = 1.0
"""


async def approve_plan(site: ClientSite, plan_toml: bytes) -> None:
    action, payload = build_approval(parse_plan_toml(plan_toml))
    await site.submit_action(action, payload=payload)


async def advance_days(site: ClientSite, day_count: int) -> None:
    site.world.time_offset_seconds += day_count * SECONDS_PER_DAY
    await site.find_leader().program.log.request_round()


async def submit_query(site: ClientSite, age_days: int, name: str) -> bool:
    """Return whether the gate admits the query. Its prediction must agree."""
    window = START_DATE - datetime.timedelta(days=age_days)
    async with site.create_client() as client:
        refusals = await client.fetch_withdrawn_queries(window, [name])
        (release,) = (
            await client.submit_totals(await client.fetch_plan(), {name: bytes(8)}, window)
        ).releases
    assert release.status == ("refused" if refusals else "delivered") and release.reason == refusals.get(name)
    return not refusals


async def list_admitted_ages(site: ClientSite, ages_days: range, name: str = "tasks") -> list[int]:
    return [age_days for age_days in ages_days if await submit_query(site, age_days, name)]


@pytest.mark.parametrize("has_failover", [False, True])
def test_days_that_ended_under_a_weekly_plan_and_their_sunday_are_refused(has_failover: bool) -> None:
    async def check_days(site: ClientSite) -> None:
        await approve_plan(site, PLAN_TOML)
        if has_failover:
            site.find_leader().kill_process()
            await site.fetch_ledger()
        await advance_days(site, 12)
        assert await list_admitted_ages(site, range(-12, 11)) == [*range(-12, -4), *range(-3, 1)]

    run_scenario(check_days, plan_toml=WEEKLY_PLAN_TOML, log_format=3)


@pytest.mark.parametrize("is_week_released", [False, True])
def test_short_weekly_plan_refuses_only_earlier_sundays_and_the_week_that_it_released(
    is_week_released: bool,
) -> None:
    async def check_days(site: ClientSite) -> None:
        await approve_plan(site, WEEKLY_PLAN_TOML)
        assert not is_week_released or await submit_query(site, SUNDAY_AGE_DAYS, "tasks")
        await approve_plan(site, PLAN_TOML.replace(b'"tasks"', b'"renamed"'))
        expected = [0, 1, 2, 11] if is_week_released else [0, 1, 2, *range(4, 10), 11]
        assert await list_admitted_ages(site, range(12), "renamed") == expected

    run_scenario(check_days, log_format=3)


def test_unreleased_day_of_a_week_that_ended_under_a_weekly_plan_is_refused() -> None:
    async def check_days(site: ClientSite) -> None:
        await approve_plan(site, WEEKLY_PLAN_TOML)
        await advance_days(site, 5)
        await approve_plan(site, PLAN_TOML)
        assert await list_admitted_ages(site, range(-5, 5)) == [-5, 4]

    run_scenario(check_days, log_format=3)


def test_sunday_is_refused_if_its_monday_began_under_a_weekly_plan() -> None:
    async def check_days(site: ClientSite) -> None:
        await advance_days(site, 5)
        await approve_plan(site, PLAN_TOML)
        await advance_days(site, 14)
        assert await list_admitted_ages(site, range(-18, -3)) == [*range(-18, -11), *range(-10, -4)]

    run_scenario(check_days, plan_toml=WEEKLY_PLAN_TOML, log_format=3)


@pytest.mark.parametrize(
    ("first_plan_toml", "plan_toml"),
    [(PLAN_TOML, PLAN_TOML), (WEEKLY_PLAN_TOML, PLAN_TOML), (TABLE_PLAN_TOML, TABLE_PLAN_TOML)],
    ids=["daily", "formerly-weekly", "daily-and-weekly"],
)
def test_successor_refuses_the_sunday_of_a_predecessor_week(first_plan_toml: bytes, plan_toml: bytes) -> None:
    async def check_days(site: ClientSite) -> None:
        # The forfeited period is the first quarter, which ends on a Wednesday.
        end_age_days = (START_DATE - convert_to_date((await site.fetch_ledger()).period.end)).days
        await advance_days(site, -end_age_days - 1)
        await approve_plan(site, plan_toml)
        backups = [host.drive.take_backup() for host in site.gates]
        site.keys.ledger = await site.fetch_ledger()  # The successor starts with its plan.
        site.schedule = site.keys.ledger.get_schedule()
        for host in site.shards:
            host.kill_process()
        await site.release_window(end_age_days + 1)  # Only the witnesses will know of it.
        await site.restore_gates(backups)
        for host in site.shards:
            host.start_process()
        reply = await site.refill_log()
        await site.call_gate("owner", START_SUCCESSOR, sign_successor(site, reply.last_witnessed))
        await advance_days(site, 12)
        ages_days = [end_age_days - count for count in (2, 3, 10)]  # A Saturday and two Sundays.
        admissions = [await submit_query(site, age_days, "tasks") for age_days in ages_days]
        assert admissions == [True, False, True]
        # The scheduler skips a day only if the gate predicts the refusal of every query.
        for name in parse_plan_toml(plan_toml).queries_by_name:
            assert not await submit_query(site, end_age_days - 3, name)

    run_scenario(check_days, plan_toml=first_plan_toml, log_format=3)


def test_successor_refuses_the_sunday_of_a_weekly_plan_in_lost_entries() -> None:
    async def check_sunday(site: ClientSite) -> None:
        end_age_days = (START_DATE - convert_to_date((await site.fetch_ledger()).period.end)).days
        await advance_days(site, -end_age_days - 3)
        backups = [host.drive.take_backup() for host in site.gates]
        site.keys.ledger = await site.fetch_ledger()
        site.schedule = site.keys.ledger.get_schedule()
        for host in site.shards:
            host.kill_process()
        await approve_plan(site, WEEKLY_PLAN_TOML)  # Producers write Monday's rows to the Sunday.
        await advance_days(site, 2)
        await approve_plan(site, PLAN_TOML)
        await site.release_window(end_age_days + 1)
        await site.restore_gates(backups)
        for host in site.shards:
            host.start_process()
        reply = await site.refill_log()
        await site.call_gate("owner", START_SUCCESSOR, sign_successor(site, reply.last_witnessed))
        await advance_days(site, 12)
        assert await submit_query(site, end_age_days - 2, "tasks")
        assert not await submit_query(site, end_age_days - 3, "tasks")

    run_scenario(check_sunday, plan_toml=PLAN_TOML, log_format=3)


def test_only_queries_of_the_weekly_rows_are_refused() -> None:
    async def check_queries(site: ClientSite) -> None:
        plan_toml = TABLE_PLAN_TOML.replace(b'cadence = "week"\nclip_norm = 1.0', b"clip_norm = 2.0")
        added = b'[[query]]\nname = "added"\nkind = "count"\nclip_norm = 3.0\n'
        await approve_plan(site, plan_toml.replace(b'"update"', b'"renamed"') + added)
        admissions = [
            await submit_query(site, SUNDAY_AGE_DAYS, name) for name in ("tasks", "added", "renamed")
        ]
        assert admissions == [True, True, False]

    run_scenario(check_queries, plan_toml=TABLE_PLAN_TOML, log_format=3)


@pytest.mark.parametrize("has_spend", [False, True])
def test_plan_with_another_privacy_unit_counts_from_the_day_on_which_it_takes_effect(has_spend: bool) -> None:
    async def check_days(site: ClientSite) -> None:
        assert not has_spend or await submit_query(site, 1, "daily")
        ledger = await site.fetch_ledger()
        await site.submit_action(SetBudget(epsilon="8", delta=ledger.budget.delta, period_length="year"))
        await approve_plan(site, PLAN_TOML.replace(b"contract_id", b"customer_id"))
        age_days = (START_DATE - convert_to_date(ledger.period.end)).days
        await advance_days(site, -age_days)
        await site.submit_action(Withdraw(last_window=datetime.date(2000, 1, 1)))  # It opens the period.
        admitted = await list_admitted_ages(site, range(age_days, age_days + 2))
        assert admitted == ([age_days] if has_spend else [age_days, age_days + 1])

    run_scenario(check_days, plan_toml=MIXED_PLAN_TOML, log_format=3)


def test_scheduler_sends_no_old_day_under_a_daily_plan_and_the_week_under_a_weekly_one(
    tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    async def check_days(site: ClientSite) -> None:
        await approve_plan(site, PLAN_TOML)
        async with run_scheduler(site, tmp_path) as scheduler:
            assert await list_released_ages(site, 1) == []
            await approve_plan(site, WEEKLY_PLAN_TOML)
            assert await list_released_ages(site, 3) == [SUNDAY_AGE_DAYS]
        assert not (scheduler.metrics.partial_windows or scheduler.metrics.expired_windows)
        assert not [each for each in caplog.records if "releaser" in each.name and each.levelname != "INFO"]

    for age_days in range(1, 8):
        publish_day(tmp_path, age_days)
    run_scenario(check_days, plan_toml=WEEKLY_PLAN_TOML, log_format=3)


@pytest.mark.parametrize("has_spare_runs", [True, False])
def test_sunday_whose_weekly_query_lacks_budget_waits_only_for_a_period_with_spare_runs(
    tmp_path: Path, has_spare_runs: bool
) -> None:
    async def check_sunday(site: ClientSite) -> None:
        if has_spare_runs:  # A new delta waits for the next period.
            await site.submit_action(SetBudget(epsilon="8", delta="1e-7", runs_per_period=120))
        # The period is the first quarter, which ends on a Wednesday, and has 13 Sundays.
        end_age_days = (START_DATE - convert_to_date((await site.fetch_ledger()).period.end)).days
        sunday_age_days = end_age_days + 4
        await submit_query(site, SUNDAY_AGE_DAYS + 28, "update")  # Like a Sunday of the previous period.
        await advance_days(site, 1 - sunday_age_days)
        for age_days in range(sunday_age_days + 7, sunday_age_days + 35, 7):
            assert await submit_query(site, age_days, "update")
        writer = publish_day(tmp_path, sunday_age_days, is_complete=False)
        writer.write_rows([{"contract_id": "a"}], table_name="gradients")
        writer.mark_complete()
        async with run_scheduler(site, tmp_path) as scheduler:
            await asyncio.sleep(120)
            await advance_days(site, 3)
            await asyncio.sleep(120)
        ledger = await site.fetch_ledger()
        window = START_DATE - datetime.timedelta(days=sunday_age_days)
        assert [ledger.is_released(window, name) for name in ("tasks", "update")] == [True, has_spare_runs]
        assert scheduler.metrics.partial_windows == (set() if has_spare_runs else {window})

    plan_toml = TABLE_PLAN_TOML + b"weight = 9\n"
    run_scenario(check_sunday, plan_toml=plan_toml, log_format=3, runs_per_period=5)
