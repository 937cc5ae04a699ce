"""A day with a release of only some queries is reported, and is never charged again."""

import asyncio
import datetime
from pathlib import Path

import pytest

from egressgate.ledger.commands import Withdraw
from egressgate.owner.policy import build_approval
from egressgate.privacy.plan import parse_plan_toml
from tests.support.site_log import PLAN_TOML, START_DATE
from tests.unit.releaser.site import ClientSite, run_scenario
from tests.unit.releaser.test_scheduler import (
    INTERVAL_SECONDS,
    SEND_TIME_SECONDS,
    list_released_ages,
    publish_day,
    run_scheduler,
)

pytestmark = pytest.mark.usefixtures("inline_threads")

WINDOW = START_DATE - datetime.timedelta(days=1)
LARGER_PLAN_TOML = PLAN_TOML + b'[[query]]\nname = "added"\nkind = "count"\nclip_norm = 1.0\n'


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_partial_day_is_reported_until_the_rest_is_released_or_withdrawn(
    tmp_path: Path, caplog: pytest.LogCaptureFixture, is_withdrawn: bool
) -> None:
    async def scenario(site: ClientSite) -> None:
        await site.create_client().release(directory, WINDOW, query_names=["tasks"])
        async with run_scheduler(site, tmp_path) as scheduler:
            await list_released_ages(site, 1)
            assert caplog.text.count(f"window {WINDOW} is partly released, and lacks update") == 1
            assert scheduler.metrics.collect_metrics()["releaser_days_partial"] == 1
            if is_withdrawn:
                await site.submit_action(Withdraw(last_window=WINDOW, queries=("update",)))
            else:
                await site.create_client().release(directory, WINDOW)
            await list_released_ages(site, 3)
        assert (scheduler.metrics.partial_windows, scheduler.metrics.error_count) == (set(), 0)

    directory = publish_day(tmp_path, 1).directory
    run_scenario(scenario)


def test_release_of_one_query_does_not_clear_the_report_of_an_expired_day(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        await asyncio.sleep(SEND_TIME_SECONDS - INTERVAL_SECONDS - site.get_time_seconds())
        async with run_scheduler(site, tmp_path) as scheduler:
            await list_released_ages(site, 0)
            (window,) = scheduler.metrics.expired_windows
            await site.create_client().release(directory, window, query_names=["tasks"])
            await list_released_ages(site, 2)
        assert (scheduler.metrics.expired_windows, scheduler.metrics.partial_windows) == (set(), {window})

    directory = publish_day(tmp_path, 6).directory
    run_scenario(scenario)


@pytest.mark.parametrize("has_records", [True, False])
def test_new_plan_is_not_charged_for_a_day_that_was_fully_sent(tmp_path: Path, has_records: bool) -> None:
    async def scenario(site: ClientSite) -> None:
        sent_days_file = tmp_path / "sent.json" if has_records else None
        async with run_scheduler(site, tmp_path, sent_days_file=sent_days_file):
            assert await list_released_ages(site, 0) == [1]
        action, payload = build_approval(parse_plan_toml(LARGER_PLAN_TOML))
        await site.submit_action(action, payload=payload)
        async with run_scheduler(site, tmp_path, sent_days_file=sent_days_file) as scheduler:
            await list_released_ages(site, 3)
        # Without records, it asks for the time of the release, and sends no totals.
        assert (site.totals_sizes_bytes[1:], scheduler.metrics.error_count) == ([] if has_records else [0], 0)
        assert scheduler.metrics.partial_windows == (set() if has_records else {WINDOW})

    publish_day(tmp_path, 1)
    run_scenario(scenario)


def test_day_that_is_partly_released_while_its_totals_wait_is_not_completed(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path) as scheduler:
            await asyncio.sleep(SEND_TIME_SECONDS - 2 - site.get_time_seconds())
            await site.create_client().release(directory, WINDOW, query_names=["tasks"])
            await list_released_ages(site, 1)
        # The manual run sends empty totals before it has a proof of the roster. The scheduler sends none,
        # and then asks twice with empty totals: for the committed attempt, and for the release's time.
        assert [size_bytes > 0 for size_bytes in site.totals_sizes_bytes] == [False, True, False, False]
        assert scheduler.metrics.partial_windows == {WINDOW}

    directory = publish_day(tmp_path, 1).directory
    run_scenario(scenario)


def test_day_that_is_partly_released_while_its_request_is_delayed_is_not_completed(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path) as scheduler:
            await asyncio.sleep(SEND_TIME_SECONDS - 0.5 - site.get_time_seconds())  # After the last check.
            await site.create_client().release(directory, WINDOW, query_names=["tasks"])
            await list_released_ages(site, 1)
        assert [size_bytes > 0 for size_bytes in site.totals_sizes_bytes] == [False, True, True, False, False]
        assert scheduler.metrics.partial_windows == {WINDOW}
        assert not (await site.fetch_ledger()).is_released(WINDOW, "update")

    directory = publish_day(tmp_path, 1).directory
    run_scenario(scenario)
