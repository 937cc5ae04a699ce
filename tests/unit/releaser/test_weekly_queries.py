"""Weekly queries in the releaser and the gate. The site starts on a Wednesday, so Sunday has age 3."""

import datetime
from pathlib import Path

import pytest

from egressgate.errors import InputError
from egressgate.ledger.commands import Withdraw
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.releaser import OutcomeWriter
from tests.support.site_log import MIXED_PLAN_TOML, START_DATE, WEEKLY_PLAN_TOML
from tests.unit.releaser.site import CSV, ClientSite, run_scenario
from tests.unit.releaser.test_scheduler import list_released_ages, publish_day, run_scheduler

pytestmark = pytest.mark.usefixtures("inline_threads")

DAY = datetime.timedelta(days=1)
WEEKDAY_CSV = "contract_id\na\nb\n"  # It lacks the column of the weekly query.


@pytest.mark.parametrize("has_daily_query", [False, True])
def test_scheduler_omits_weekly_queries_on_other_days_without_an_alert(
    tmp_path: Path, caplog: pytest.LogCaptureFixture, has_daily_query: bool
) -> None:
    async def check_days(site: ClientSite) -> None:
        for age_days in range(1, 5 if has_daily_query else 8):
            publish_day(tmp_path, age_days, CSV if age_days == 3 else WEEKDAY_CSV)
        async with run_scheduler(site, tmp_path) as scheduler:
            assert await list_released_ages(site, 2) == [3]
        metrics = scheduler.metrics
        assert metrics.logged_day_count == (4 if has_daily_query else 1)
        assert not (metrics.partial_windows or metrics.expired_windows or metrics.day_counts.total())
        assert not [each for each in caplog.records if "releaser" in each.name and each.levelname != "INFO"]

    run_scenario(check_days, plan_toml=MIXED_PLAN_TOML if has_daily_query else WEEKLY_PLAN_TOML, log_format=3)


def test_day_without_a_due_query_releases_nothing_and_the_gate_refuses_it(tmp_path: Path) -> None:
    async def check_weekday(site: ClientSite) -> None:
        (path := tmp_path / "a.csv").write_text(CSV)
        async with site.create_client() as client:
            for outcomes in (path, tmp_path / "absent"):
                report = await client.release(outcomes, START_DATE)
                assert (report.releases, report.warnings, report.exit_code) == ([], [], 0)
            assert (await client.dry_run(path, START_DATE)).estimates == []
            with pytest.raises(InputError, match="its window must be a Sunday"):
                await client.release(path, START_DATE, query_names=["tasks"])
            report = await client.submit_totals(await client.fetch_plan(), {"tasks": bytes(8)}, START_DATE)
            assert report.releases[0].status == "refused" and "Sunday" in report.releases[0].reason

    run_scenario(check_weekday, plan_toml=WEEKLY_PLAN_TOML, log_format=3)


def test_withdrawal_before_a_sunday_refuses_that_week_alone(tmp_path: Path) -> None:
    async def check_sundays(site: ClientSite) -> None:
        (path := tmp_path / "a.csv").write_text(CSV)
        await site.submit_action(Withdraw())
        site.find_leader().kill_process()
        site.world.time_offset_seconds += 12 * SECONDS_PER_DAY
        async with site.create_client() as client:
            for day_count, status in ((4, "refused"), (11, "delivered")):
                releases = (await client.release(path, START_DATE + day_count * DAY)).releases
                assert [each.status for each in releases] == [status, status, "delivered"]
            estimates = (await client.dry_run(path, START_DATE + 4 * DAY)).estimates
            assert [each.status for each in estimates] == ["refused", "refused", "duplicate"]

    run_scenario(check_sundays, plan_toml=MIXED_PLAN_TOML, log_format=3)


@pytest.mark.parametrize("plan_toml", [WEEKLY_PLAN_TOML, MIXED_PLAN_TOML], ids=["weekly", "mixed"])
def test_weekday_with_rows_of_a_weekly_table_is_reported(tmp_path: Path, plan_toml: bytes) -> None:
    async def check_warnings(site: ClientSite) -> None:
        for age_days in (1, 2):
            writer = OutcomeWriter(tmp_path, START_DATE - age_days * DAY)
            writer.write_rows([{"contract_id": "a"}])
            if age_days == 2:
                writer.write_rows([{"contract_id": "a"}], table_name="gradients")
            writer.mark_complete()
        async with run_scheduler(site, tmp_path) as scheduler:
            assert await list_released_ages(site, 2) == []
        assert scheduler.metrics.warning_count == 1
        async with site.create_client() as client:
            for run_command in (client.dry_run, client.release):
                (warning,) = (await run_command(writer.directory, START_DATE - 2 * DAY)).warnings
                assert warning.startswith("weekly_table: ") and "'gradients'" in warning

    plan_toml = plan_toml.replace(b"cadence", b'table = "gradients"\ncadence')
    run_scenario(check_warnings, plan_toml=plan_toml, log_format=3)
