"""A day's release describes its files as they are at the send time, and later changes are reported."""

import asyncio
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from egressgate.ledger.commands import Pause, Resume
from egressgate.privacy.payload import decode_values
from egressgate.privacy.plan import decode_plan
from egressgate.releaser.client import ReleaseClient
from egressgate.releaser.options import ReadOptions
from tests.unit.releaser.site import CSV, ClientSite, run_scenario
from tests.unit.releaser.test_scheduler import (
    INTERVAL_SECONDS,
    SEND_TIME_SECONDS,
    list_released_ages,
    publish_day,
    run_scheduler,
)

pytestmark = pytest.mark.usefixtures("inline_threads")

OTHER_CSV = CSV.replace("a,", "b,")  # Of the same size, with one unit.


def replace_file(path: Path, text: str) -> None:
    (temporary_path := path.parent.with_name("temporary")).write_text(text)
    temporary_path.replace(path)


def publish_unlisted_day(directory: Path) -> Path:
    """Publish yesterday with an empty marker, as Spark does."""
    day_directory = publish_day(directory, 1, is_complete=False).directory
    (day_directory / "_SUCCESS").touch()
    return day_directory


async def sleep_until_offset(site: ClientSite, offset_seconds: float) -> None:
    await asyncio.sleep(SEND_TIME_SECONDS + offset_seconds - site.get_time_seconds())


CHANGES: dict[str, Callable[[Path], object]] = {
    "added": lambda day: replace_file(day / "b.csv", OTHER_CSV.replace("b,", "c,")),
    "replaced": lambda day: replace_file(day / "a.csv", OTHER_CSV),
    "removed": lambda day: (day / "a.csv").unlink(),
    "marker": lambda day: replace_file(day / "_SUCCESS", '{"base_version": 0}'),
}


@pytest.fixture
def submissions(monkeypatch: pytest.MonkeyPatch) -> list[tuple[int, int | None]]:
    """The unit count and the base version of each submitted day."""
    submissions = []
    submit_totals = ReleaseClient.submit_totals

    async def record_submission(
        client: ReleaseClient, plan: bytes, payloads: Any, window: Any, **options: Any
    ) -> Any:
        (unit_count,) = decode_values(decode_plan(plan).get_query("tasks"), payloads["tasks"])
        submissions.append((round(unit_count), options["base_version"]))
        return await submit_totals(client, plan, payloads, window, **options)

    monkeypatch.setattr(ReleaseClient, "submit_totals", record_submission)
    return submissions


@pytest.mark.parametrize("change", CHANGES)
def test_change_after_reading_moves_the_day_to_the_next_attempt(
    tmp_path: Path, submissions: list[tuple[int, int | None]], caplog: pytest.LogCaptureFixture, change: str
) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path) as scheduler:
            await sleep_until_offset(site, -3)
            CHANGES[change](day_directory)
            assert await list_released_ages(site, 0) == []
            assert scheduler.metrics.day_counts == {"held_back": 1}
            assert await list_released_ages(site, 3) == [1]
        assert site.release_times == [pytest.approx(SEND_TIME_SECONDS + INTERVAL_SECONDS, abs=0.01)]
        assert not scheduler.metrics.changed_windows

    day_directory = publish_unlisted_day(tmp_path)
    run_scenario(scenario)
    expected = {"added": (3, None), "replaced": (1, None), "removed": (0, None), "marker": (2, 0)}
    assert submissions == [expected[change]]
    assert "its files changed after they were read" in caplog.text


def test_register_that_changes_after_reading_changes_neither_the_totals_nor_the_send_time(
    tmp_path: Path, submissions: list[tuple[int, int | None]]
) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path, read_options=ReadOptions(unit_register=register_file)):
            await sleep_until_offset(site, -3)
            replace_file(register_file, "contract_id\na\nb\n")
            assert await list_released_ages(site, 2) == [1]
        assert site.release_times == [pytest.approx(SEND_TIME_SECONDS, abs=0.01)]

    (register_file := tmp_path / "register/a.csv").parent.mkdir()
    register_file.write_text("contract_id\na\n")
    publish_day(tmp_path, 1)
    run_scenario(scenario)
    assert submissions == [(1, None)]


@pytest.mark.parametrize(
    ("pause_offset_seconds", "resume_offset_seconds"), [(-9, -8), (-2, -1.5), (-2, -0.5)]
)
def test_day_that_is_deleted_during_a_pause_is_not_sent(
    tmp_path: Path, pause_offset_seconds: float, resume_offset_seconds: float
) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path):
            await sleep_until_offset(site, pause_offset_seconds)
            await site.submit_action(Pause())
            shutil.rmtree(day_directory)
            await sleep_until_offset(site, resume_offset_seconds)
            await site.submit_action(Resume())
            assert await list_released_ages(site, 2) == []
        assert site.release_times == []

    day_directory = publish_unlisted_day(tmp_path)
    run_scenario(scenario)


def test_pause_and_ignored_file_do_not_move_the_send_time(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path):
            await sleep_until_offset(site, -8)
            await site.submit_action(Pause())
            (day_directory / ".a.csv.crc").write_text("0")
            await site.submit_action(Resume())
            assert await list_released_ages(site, 0) == [1]
        assert site.release_times == [pytest.approx(SEND_TIME_SECONDS, abs=0.01)]

    day_directory = publish_unlisted_day(tmp_path)
    run_scenario(scenario)


@pytest.mark.parametrize(("listing_seconds", "interval_count"), [(1, 0), (2, 0), (3, 1), (25, 3)])
def test_send_time_does_not_follow_the_time_spent_listing_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, listing_seconds: float, interval_count: int
) -> None:
    async def run_slowly(function: Callable[..., Any], *arguments: object, **options: object) -> Any:
        await asyncio.sleep(listing_seconds if function.__name__ == "list_versions" else 0)
        return function(*arguments, **options)

    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path):
            assert await list_released_ages(site, 4) == [1]
        send_time_seconds = SEND_TIME_SECONDS + interval_count * INTERVAL_SECONDS
        assert site.release_times == [pytest.approx(send_time_seconds, abs=0.01)]

    monkeypatch.setattr("asyncio.to_thread", run_slowly)
    publish_unlisted_day(tmp_path)
    run_scenario(scenario)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("change", CHANGES)
def test_new_rows_of_a_sent_day_are_reported_once(
    tmp_path: Path, caplog: pytest.LogCaptureFixture, change: str, is_restarted: bool
) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path, sent_days_file=tmp_path / "sent.json") as scheduler:
            assert await list_released_ages(site, 0) == [1]
            CHANGES[change](day_directory)
            if not is_restarted:
                await list_released_ages(site, 3)
        if is_restarted:
            async with run_scheduler(site, tmp_path, sent_days_file=tmp_path / "sent.json") as scheduler:
                await list_released_ages(site, 3)
        assert scheduler.metrics.collect_metrics()["releaser_days_changed"] == expected_count
        assert (len(site.release_times), scheduler.metrics.is_ready()) == (1, True)

    expected_count = int(change in ("added", "replaced"))
    day_directory = publish_unlisted_day(tmp_path)
    run_scenario(scenario)
    assert caplog.text.count("changed after it was sent") == expected_count


@pytest.mark.parametrize("name", ["damaged.json", "damaged.json/unwritable.json"])
def test_unusable_record_file_stops_neither_releases_nor_reports(tmp_path: Path, name: str) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path, sent_days_file=tmp_path / name) as scheduler:
            assert await list_released_ages(site, 0) == [1]
            CHANGES["added"](day_directory)
            await list_released_ages(site, 1)
            shutil.rmtree(day_directory)
            await list_released_ages(site, 2)
        assert (len(scheduler.metrics.changed_windows), scheduler.metrics.error_count) == (1, 0)

    (tmp_path / "damaged.json").write_bytes(b"\xff{")
    day_directory = publish_unlisted_day(tmp_path)
    run_scenario(scenario)


def test_marker_that_is_copied_before_its_parts_holds_the_day_back_until_they_arrive(
    tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path):
            assert await list_released_ages(site, 1) == []
            path.write_text(CSV)
            assert await list_released_ages(site, 2) == [1]

    (path := publish_day(tmp_path, 1).directory / "a.csv").unlink()
    run_scenario(scenario)
    assert "a.csv: the marker lists this file, but it is missing" in caplog.text
