"""The scheduler never spends on an earlier period's day what this period's own days need."""

import asyncio
import datetime
from pathlib import Path

import pytest

from egressgate.ledger.commands import ActivateFormat
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.releaser.scheduling.catch_up import displaces_own_day
from tests.support.site_log import MIXED_PLAN_TOML, START_DATE, START_TIME_SECONDS, SiteLogBuilder
from tests.unit.releaser.site import ClientSite, run_scenario
from tests.unit.releaser.test_scheduler import list_released_ages, publish_day, run_scheduler

pytestmark = pytest.mark.usefixtures("inline_threads")

# START_DATE is a Wednesday. Sunday's window is sent on Monday, so it is the first of the week's own days.
SUNDAY_AGE_DAYS = 3


@pytest.mark.parametrize(("runs_per_period", "expected_ages"), [(None, [1, 2, 3]), (8, [1, 2, 3, 4])])
def test_day_of_an_earlier_period_takes_only_a_spare_run(
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    caplog: pytest.LogCaptureFixture,
    runs_per_period: int | None,
    expected_ages: list[int],
) -> None:
    async def scenario(site: ClientSite) -> None:
        await asyncio.sleep(45)  # The first attempt is then at the send time.
        async with run_scheduler(site, tmp_path) as scheduler:
            assert await list_released_ages(site, 0) == expected_ages
        is_waiting = 4 not in expected_ages
        assert scheduler.metrics.day_counts == ({"waiting": 1} if is_waiting else {})
        assert ("belongs to an earlier period" in caplog.text) == is_waiting
        report = await site.create_client().release(writers[-1].directory, START_DATE - datetime.timedelta(4))
        assert [release.status for release in report.releases] == ["delivered"] * 2

    enable_releases = SiteLogBuilder.enable_releases
    monkeypatch.setattr(
        SiteLogBuilder,
        "enable_releases",
        lambda builder, **options: enable_releases(builder, period_length="week", **options),
    )
    writers = [publish_day(tmp_path, age_days) for age_days in range(1, 5)]
    run_scenario(scenario, runs_per_period=runs_per_period)


def test_each_spare_run_admits_one_earlier_day() -> None:
    ledger = SiteLogBuilder().enable_releases(runs_per_period=9, period_length="week").ledger.copy_state()
    names, verdicts = ["tasks", "update"], []
    for age_days in (6, 5, 4, SUNDAY_AGE_DAYS):
        window = START_DATE - datetime.timedelta(age_days)
        verdicts.append(displaces_own_day(ledger, window, names, START_TIME_SECONDS, 7200))
        for name in [] if verdicts[-1] else names:
            ledger.charge_admission(window, name, START_TIME_SECONDS)
    assert verdicts == [False, False, True, False]


def test_earlier_sunday_does_not_take_the_run_of_a_weekly_query() -> None:
    (builder := SiteLogBuilder()).append_command(ActivateFormat(format=3))
    ledger = builder.enable_releases(plan_toml=MIXED_PLAN_TOML, period_length="week").ledger
    time_seconds = START_TIME_SECONDS - 2 * SECONDS_PER_DAY
    sunday = START_DATE - datetime.timedelta(SUNDAY_AGE_DAYS)
    assert not displaces_own_day(ledger, sunday, ["tasks", "update"], time_seconds, 7200)
    assert displaces_own_day(ledger, sunday - datetime.timedelta(7), ["tasks", "update"], time_seconds, 7200)
