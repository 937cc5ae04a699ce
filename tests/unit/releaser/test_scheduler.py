"""The scheduled releaser against a simulated site. The site starts at 03:00:00 UTC on START_DATE."""

import asyncio
import contextlib
import dataclasses
import datetime
import shutil
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Any

import pytest

from egressgate.api.gate import START_SUCCESSOR
from egressgate.errors import UnavailableError
from egressgate.ledger.commands import Pause, Resume, Withdraw
from egressgate.owner.policy import build_approval
from egressgate.privacy.plan import parse_plan_toml
from egressgate.releaser.client import ReleaseClient
from egressgate.releaser.config import ScheduleConfig
from egressgate.releaser.options import DEFAULT_READ_OPTIONS, ReadOptions
from egressgate.releaser.results import ReadTotals, Totals
from egressgate.releaser.scheduling.scheduler import Scheduler
from egressgate.releaser.sealing import seal_outcomes
from egressgate.releaser.sources.files import FileListing
from egressgate.releaser.totals import compute_file_totals, compute_totals_in_thread
from egressgate.releaser.writer import OutcomeWriter
from tests.support.site_log import PLAN_TOML, START_DATE, START_TIME_SECONDS
from tests.unit.gate.test_recovery import sign_successor
from tests.unit.releaser.outcomes import write_table
from tests.unit.releaser.site import CSV, ClientSite, run_scenario

pytestmark = pytest.mark.usefixtures("inline_threads")

SEND_TIME_SECONDS = START_TIME_SECONDS + 60
INTERVAL_SECONDS = 20


def publish_day(
    directory: Path, age_days: int, text: str | None = CSV, is_complete: bool = True
) -> OutcomeWriter:
    writer = OutcomeWriter(directory, START_DATE - datetime.timedelta(days=age_days))
    if text is not None:
        (writer.directory / "a.csv").write_text(text)
    if is_complete:
        writer.mark_complete()
    return writer


@contextlib.asynccontextmanager
async def run_scheduler(
    site: ClientSite,
    directory: Path,
    interval_seconds: int = INTERVAL_SECONDS,
    completion: Any = "manifest",
    equal_rows: Any = "count",
    ambiguous_rows: Any = "skip",
    unit_pattern: str | None = ".*",
    read_options: ReadOptions = DEFAULT_READ_OPTIONS,
    **options: Any,
) -> AsyncIterator[Scheduler]:
    config = ScheduleConfig(
        directory=directory,
        send_time=datetime.time(3, 1),
        retry_interval_seconds=interval_seconds,
        catch_up_days=4,
        completion=completion,
        equal_rows=equal_rows,
        ambiguous_rows=ambiguous_rows,
    )
    read_options = dataclasses.replace(read_options, unit_pattern=unit_pattern)
    scheduler = Scheduler(config, site.create_client, site.get_time_seconds, read_options, **options)
    task = asyncio.create_task(scheduler.run())
    yield scheduler
    assert task.cancel()


async def list_released_ages(site: ClientSite, interval_count: int) -> list[int]:
    """Wait until shortly after the send time that is `interval_count` intervals after the first one."""
    await asyncio.sleep(SEND_TIME_SECONDS + interval_count * INTERVAL_SECONDS + 5 - site.get_time_seconds())
    ledger = await site.fetch_ledger()
    return [age for age in range(9) if ledger.is_released(START_DATE - datetime.timedelta(days=age), "tasks")]


@pytest.mark.parametrize(
    ("read_seconds", "delay_seconds"), [(0, 0), (4, 0), (6, 0), (9, 0), (13, INTERVAL_SECONDS)]
)
def test_send_time_does_not_follow_the_time_spent_reading(
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    caplog: pytest.LogCaptureFixture,
    read_seconds: float,
    delay_seconds: float,
) -> None:
    async def run_slowly(function: Callable[..., Any], *arguments: object, **options: object) -> Any:
        result = function(*arguments, **options)
        await asyncio.sleep(read_seconds if isinstance(result, ReadTotals) else 0)
        return result

    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path) as scheduler:
            assert await list_released_ages(site, 2) == [1]
        assert scheduler.metrics.read_seconds == pytest.approx(read_seconds, abs=0.01)
        assert ("more than half of the lead time" in caplog.text) == (read_seconds > INTERVAL_SECONDS / 4)
        assert site.release_times == [pytest.approx(SEND_TIME_SECONDS + delay_seconds, abs=0.01)]

    monkeypatch.setattr("asyncio.to_thread", run_slowly)
    publish_day(tmp_path, 0)
    publish_day(tmp_path, 1)
    run_scenario(scenario)


def test_catches_up_waits_for_markers_and_releases_empty_days(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path) as scheduler:
            assert await list_released_ages(site, 0) == [3, 4]
            assert scheduler.metrics.day_counts == {"incomplete": 1}
            incomplete_day.mark_complete(base_version=0)
            assert await list_released_ages(site, 1) == [1, 3, 4]
        site.totals_sizes_bytes.clear()
        async with run_scheduler(site, tmp_path) as restarted:
            assert await list_released_ages(site, 3) == [1, 3, 4]
        assert restarted.metrics.attempt_count == 2
        # Without records, it asks once for the time of each day's release, and sends no totals.
        assert site.totals_sizes_bytes == [0, 0, 0]

    incomplete_day = publish_day(tmp_path, 1, is_complete=False)
    publish_day(tmp_path, 3, text=None)
    publish_day(tmp_path, 4)
    publish_day(tmp_path, 6)
    run_scenario(scenario)


def test_catch_up_holds_only_the_totals_that_fit_the_memory_limit(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def compute_wide_totals(*arguments: Any, options: ReadOptions, **keywords: Any) -> ReadTotals:
        limits_mib.append(options.memory_limit_mib)
        totals = await compute_totals_in_thread(*arguments, options=options, **keywords)
        return ReadTotals(totals.payloads | {"padding": bytes(100 * 2**20)}, totals.diagnostics)

    async def submit_without_padding(scheduler: Scheduler, client: ReleaseClient, day: Any) -> Any:
        del day.totals.payloads["padding"]
        return await submit_day(scheduler, client, day)

    async def scenario(site: ClientSite) -> None:
        await asyncio.sleep(SEND_TIME_SECONDS - site.get_time_seconds())  # All four days are then due.
        async with run_scheduler(site, tmp_path):
            assert await list_released_ages(site, 1) == [3, 4]
            assert await list_released_ages(site, 2) == [1, 2, 3, 4]

    limits_mib: list[int] = []
    submit_day = Scheduler._submit_day
    monkeypatch.setattr(Scheduler, "_submit_day", submit_without_padding)
    monkeypatch.setattr(
        "egressgate.releaser.scheduling.scheduler.compute_totals_in_thread", compute_wide_totals
    )
    for age_days in range(1, 5):
        publish_day(tmp_path, age_days)
    run_scenario(scenario)
    assert limits_mib == [1024, 924] * 2


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (CSV + "SECRET-MARKER", "truncated"),
        (CSV + 'c,"SECRET-MARKER\n', "stray quote"),
        (CSV + "c,1,2,SECRET-MARKER\n", "differ in field count"),
        (CSV.replace("update", "other") + "SECRET-MARKER,1\n", "missing column 'update'"),
    ],
)
def test_unreadable_day_delays_only_itself_and_logs_no_data(
    tmp_path: Path, caplog: pytest.LogCaptureFixture, text: str, message: str
) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path) as scheduler:
            assert await list_released_ages(site, 0) == [1]
            assert (scheduler.metrics.day_counts, scheduler.metrics.is_ready()) == ({"held_back": 1}, False)
            (broken_day.directory / "a.csv").write_text(CSV.replace(",0]", "]"))
            seal_outcomes(broken_day.directory)
            assert await list_released_ages(site, 1) == [1, 2]
            assert scheduler.metrics.warning_count == 2  # The cause, and the query that it affects.
            assert (scheduler.metrics.day_counts, scheduler.metrics.is_ready()) == ({}, True)

    publish_day(tmp_path, 1)
    broken_day = publish_day(tmp_path, 2, text=text)
    run_scenario(scenario)
    assert "is held back" in caplog.text and message in caplog.text
    assert "every matching row is unusable (wrong length)" in caplog.text
    assert "SECRET-MARKER" not in caplog.text


def test_retries_after_a_pause_and_after_a_gate_outage(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        await site.submit_action(Pause())
        async with run_scheduler(site, tmp_path) as scheduler:
            assert await list_released_ages(site, 0) == []
            assert (scheduler.metrics.day_counts, scheduler.metrics.is_ready()) == ({"waiting": 1}, True)
            await site.submit_action(Resume())
            for host in site.gates:
                host.kill_process()
            await asyncio.sleep(90)
            assert not scheduler.metrics.is_ready()
            for host in site.gates:
                host.start_process()
            assert await list_released_ages(site, 7) == [1]
            assert scheduler.metrics.is_ready()
        assert (site.release_times[0] - SEND_TIME_SECONDS + 0.01) % INTERVAL_SECONDS < 0.02

    publish_day(tmp_path, 1)
    run_scenario(scenario)


def test_is_not_ready_before_the_gate_and_the_directory_have_answered(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path / "outcomes", interval_seconds=86_400) as scheduler:
            await asyncio.sleep(30)
            assert not scheduler.metrics.is_ready()
            (tmp_path / "outcomes").mkdir()
            await asyncio.sleep(30)
            assert scheduler.metrics.is_ready()
            for host in site.gates:
                host.kill_process()
            scheduler.request_check()
            await asyncio.sleep(30)
            assert (scheduler.metrics.is_ready(), scheduler.metrics.attempt_count) == (False, 0)

    run_scenario(scenario)


def test_internal_error_holds_back_only_its_day(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def compute_unless_oldest(plan: bytes, files: FileListing, *arguments: Any, **options: Any) -> Totals:
        if files[0].path.startswith(str(oldest_day.directory)):
            raise MemoryError
        return compute_file_totals(plan, files, *arguments, **options)

    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path) as scheduler:
            assert await list_released_ages(site, 0) == [1]
            assert scheduler.metrics.day_counts == {"held_back": 1}

    monkeypatch.setattr("egressgate.releaser.totals.compute_file_totals", compute_unless_oldest)
    publish_day(tmp_path, 1)
    oldest_day = publish_day(tmp_path, 2)
    run_scenario(scenario)


def test_skipped_rows_are_counted_once_although_the_day_is_read_again(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        async def refuse_once(*_: object, **__: object) -> None:
            patch.undo()
            raise UnavailableError("no reply")

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(ReleaseClient, "submit_totals", refuse_once)
            async with run_scheduler(site, tmp_path) as scheduler:
                assert await list_released_ages(site, 1) == [1]
        assert scheduler.metrics.error_count == 1
        assert scheduler.metrics.skip_counts == {"null_unit": 1, "wrong_length": 2}

    publish_day(tmp_path, 1, text=CSV + ',"[1,1,1,1]"\nc,[1]\nd,[1]\n')
    run_scenario(scenario)


def test_withdrawn_day_is_not_offered_and_is_no_error(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        window = START_DATE - datetime.timedelta(days=2)
        await site.submit_action(Withdraw(first_window=window, last_window=window))
        async with run_scheduler(site, tmp_path) as scheduler:
            assert await list_released_ages(site, 3) == [1]
        assert len(site.release_times) == 1
        assert (scheduler.metrics.error_count, scheduler.metrics.logged_day_count) == (0, 1)

    publish_day(tmp_path, 1)
    publish_day(tmp_path, 2)
    run_scenario(scenario)


@pytest.mark.parametrize("row", ['c,"[5%,0,0,0]"', "A,", "NULL,"])
def test_ambiguous_row_is_counted_and_does_not_move_the_send_time(tmp_path: Path, row: str) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path) as scheduler:
            assert await list_released_ages(site, 0) == [1]
        assert site.release_times == [pytest.approx(SEND_TIME_SECONDS, abs=0.01)]
        assert scheduler.metrics.skip_counts and scheduler.metrics.warning_count
        assert scheduler.metrics.is_ready()

    publish_day(tmp_path, 1, text=f"{CSV}{row}\n")
    run_scenario(scenario)


def test_unreleased_days_beyond_catch_up_days_are_reported_until_released_or_removed(
    tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    async def scenario(site: ClientSite) -> None:
        await site.submit_action(Withdraw(first_window=windows[8], last_window=windows[8]))
        await asyncio.sleep(SEND_TIME_SECONDS - INTERVAL_SECONDS - site.get_time_seconds())
        async with run_scheduler(site, tmp_path) as scheduler:
            assert await list_released_ages(site, 1) == [4]
            assert scheduler.metrics.expired_windows == {windows[age] for age in (5, 6, 7, 35)}
            await site.create_client().release(writers[5].directory, windows[5])
            shutil.rmtree(writers[35].directory)
            assert await list_released_ages(site, 3) == [4, 5]
        assert scheduler.metrics.collect_metrics()["releaser_days_expired"] == 2
        assert scheduler.metrics.is_ready()

    windows = [START_DATE - datetime.timedelta(days=age) for age in range(36)]
    writers = {age: publish_day(tmp_path, age) for age in (4, 5, 8, 35, 36)}
    publish_day(tmp_path, 6, text="unreadable\n")
    publish_day(tmp_path, 7, is_complete=False)
    run_scenario(scenario)
    assert caplog.text.count("has expired") == 4
    assert f"window {windows[5]} has expired" in caplog.text


def test_log_holds_no_partition_value(tmp_path: Path, caplog: pytest.LogCaptureFixture) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path):
            assert await list_released_ages(site, 0) == [1]

    for age_days, text in ((1, CSV), (2, "unreadable\n")):
        writer = publish_day(tmp_path, age_days, text=None, is_complete=False)
        (partition := writer.directory / "client=SECRET: a=SECRET/verdict=SECRET").mkdir(parents=True)
        (partition / "a.csv").write_text(text)
        (partition / ".keep").touch()
        writer.mark_complete()
    with caplog.at_level("INFO", "egressgate.releaser"):
        run_scenario(scenario)
    text = str([vars(record) for record in caplog.records])
    assert (
        "SECRET" not in text and "verdict=***/.keep" in text and "verdict=***/a.csv: missing column" in text
    )


async def start_successor_after_restore(site: ClientSite, backups: list[Any]) -> None:
    for host in site.shards:
        host.kill_process()
    await site.release_window(2)  # It is never delivered, so this day does wait.
    await site.restore_gates(backups)
    for host in site.shards:
        host.start_process()
    reply = await site.refill_log()
    await site.call_gate("owner", START_SUCCESSOR, sign_successor(site, reply.last_witnessed))


def test_day_that_a_predecessor_log_delivered_does_not_wait(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        backups = [host.drive.take_backup() for host in site.gates]
        await site.release_window(1)
        await start_successor_after_restore(site, backups)
        async with run_scheduler(site, tmp_path) as scheduler:
            await asyncio.sleep(5 * INTERVAL_SECONDS)
        assert (scheduler.metrics.error_count, scheduler.metrics.day_counts) == (0, {"waiting": 1})

    publish_day(tmp_path, 1)
    publish_day(tmp_path, 2)
    run_scenario(scenario)


def test_day_that_a_predecessor_log_delivered_without_one_query_does_not_wait(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        backups = [host.drive.take_backup() for host in site.gates]
        window = START_DATE - datetime.timedelta(days=1)
        await site.create_client().release(day_directory, window, query_names=["tasks"])
        await start_successor_after_restore(site, backups)
        async with run_scheduler(site, tmp_path) as scheduler:
            await asyncio.sleep(5 * INTERVAL_SECONDS)
        assert scheduler.metrics.day_counts == {}
        assert (scheduler.metrics.partial_windows, scheduler.metrics.error_count) == ({window}, 0)

    day_directory = publish_day(tmp_path, 1).directory
    run_scenario(scenario)


def test_day_that_a_predecessor_log_delivered_with_only_other_queries_does_not_wait(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        backups = [host.drive.take_backup() for host in site.gates]
        await site.release_window(1)
        await start_successor_after_restore(site, backups)
        action, payload = build_approval(
            parse_plan_toml(PLAN_TOML.replace(b'"tasks"', b'"a"').replace(b'name = "update"', b'name = "b"'))
        )
        await site.submit_action(action, payload=payload)
        async with run_scheduler(site, tmp_path) as scheduler:
            await asyncio.sleep(5 * INTERVAL_SECONDS)
        assert scheduler.metrics.day_counts == {}

    publish_day(tmp_path, 1)
    run_scenario(scenario)


@pytest.mark.parametrize(
    ("equal_rows", "row_id_column", "expected_ages"),
    [
        (None, None, [2]),
        ("never", None, [1, 2, 3]),
        ("count", None, [1, 2, 3, 4]),
        (None, "id", [1, 2, 3, 4]),
    ],
)
@pytest.mark.parametrize("part_names", [[], ["b.egrows"]])
def test_exported_day_is_held_back_until_the_site_rules_out_repeated_rows(
    tmp_path: Path,
    caplog: pytest.LogCaptureFixture,
    equal_rows: str | None,
    row_id_column: str | None,
    expected_ages: list[int],
    part_names: list[str],
) -> None:
    async def scenario(site: ClientSite) -> None:
        options = ReadOptions(row_id_column=row_id_column)
        async with run_scheduler(site, tmp_path, equal_rows=equal_rows, read_options=options):
            assert await list_released_ages(site, 0) == expected_ages

    if part_names and equal_rows is None and row_id_column is None:
        expected_ages = []  # The part was not written with a name and the plan.
    columns = {"contract_id": ["a"], "id": [1], "update": [[1.0, 0, 0, 0]]}
    days = [
        ["a.egrows", "_tables/unread/a.csv"],
        ["import.parquet", *part_names],
        ["a.csv"],
        ["import.parquet", "retry/import.parquet"],
    ]
    for age_days, names in enumerate(days, 1):
        directory = publish_day(tmp_path, age_days, text=None, is_complete=False).directory
        for name in names:
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            write_table(directory / name, columns)
        seal_outcomes(directory)
    run_scenario(scenario)
    assert ("set row_id_column, or set equal_rows" in caplog.text) == (len(expected_ages) < 2)
    assert ("same content" in caplog.text) == (equal_rows is not None)
