"""A day's release describes its files as they are at the send time, and later changes are reported."""

import asyncio
import contextlib
import datetime
import os
import shutil
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
from msgspec.structs import replace

from egressgate.errors import UnavailableError
from egressgate.gate.sequencer import Sequencer
from egressgate.ledger.commands import Pause, Resume, Withdraw
from egressgate.privacy.payload import decode_values
from egressgate.privacy.plan import decode_plan
from egressgate.releaser.client import ReleaseClient
from egressgate.releaser.config import ReleaserConfig, ScheduleConfig
from egressgate.releaser.options import ReadOptions
from egressgate.releaser.scheduling.sent_days import prepare_sent_days_file
from egressgate.releaser.sealing import seal_outcomes
from egressgate.releaser.sending.manual_days import (
    get_manual_days_file,
    read_manual_attempts,
    record_manual_attempt,
)
from egressgate.releaser.sources.files import find_outcome_files
from egressgate.storage import files
from egressgate.transport.config import TlsConfig
from tests.support.roster_proof import assume_fresh_proof
from tests.support.site_log import START_DATE
from tests.unit.releaser.outcomes import rewrite_in_place
from tests.unit.releaser.site import CSV, ClientSite, run_scenario
from tests.unit.releaser.test_scheduler import (
    INTERVAL_SECONDS,
    SEND_TIME_SECONDS,
    list_released_ages,
    publish_day,
)
from tests.unit.releaser.test_scheduler import run_scheduler as run_default_scheduler

pytestmark = pytest.mark.usefixtures("inline_threads")

OTHER_CSV = CSV.replace("a,", "b,")  # Of the same size, with one unit.

run_scheduler = partial(run_default_scheduler, completion="success-file")  # No digest reveals a change.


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
    "rewritten": lambda day: rewrite_in_place(day / "a.csv", OTHER_CSV.encode()),
    "mode": lambda day: (day / "a.csv").chmod(0o400),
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


@pytest.mark.parametrize("change", ["added", "replaced", "rewritten", "removed", "marker"])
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
    expected = {
        "added": (3, None),
        "replaced": (1, None),
        "rewritten": (1, None),
        "removed": (0, None),
        "marker": (2, 0),
    }
    assert submissions == [expected[change]]
    assert "its files changed after they were read" in caplog.text


@pytest.mark.parametrize(
    ("offset_seconds", "is_paused", "second_read_seconds", "expected_count", "interval_count"),
    [
        (-6, False, 1, 1, 0),
        (-6, False, 9, 2, 0),
        (-3, False, 0, 2, 0),
        (-3, True, 0, 1, 0),
        (-3, True, 9, 1, 1),
    ],
)
def test_new_register_applies_and_moves_the_send_time_only_with_a_command_of_the_owner(
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    submissions: list[tuple[int, int | None]],
    offset_seconds: int,
    is_paused: bool,
    second_read_seconds: int,
    expected_count: int,
    interval_count: int,
) -> None:
    async def run_slowly(function: Callable[..., Any], *arguments: object, **options: object) -> Any:
        await asyncio.sleep(second_read_seconds if function.__name__ == "compute_file_totals" else 0)
        return function(*arguments, **options)

    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path, read_options=ReadOptions(unit_register=register_file)):
            await sleep_until_offset(site, offset_seconds)
            monkeypatch.setattr("asyncio.to_thread", run_slowly)
            if is_paused:
                await site.submit_action(Pause())
            replace_file(register_file, "contract_id\na\n")
            if is_paused:
                await site.submit_action(Resume())
            assert await list_released_ages(site, 2) == [1]
        assert site.release_times == [
            pytest.approx(SEND_TIME_SECONDS + interval_count * INTERVAL_SECONDS, abs=0.01)
        ]

    (register_file := tmp_path / "register/a.csv").parent.mkdir()
    register_file.write_text("contract_id\na\nb\n")
    publish_day(tmp_path, 1)
    run_scenario(scenario)
    assert submissions == [(expected_count, None)]


def test_pause_and_resume_after_the_last_check_cause_another_reading(
    tmp_path: Path, submissions: list[tuple[int, int | None]]
) -> None:
    async def scenario(site: ClientSite) -> None:
        options = ReadOptions(unit_register=register_file)
        async with run_scheduler(site, tmp_path, read_options=options) as scheduler:
            await sleep_until_offset(site, -15)
            publish_day(tmp_path, 2)
            await sleep_until_offset(site, -0.8)
            await site.submit_action(Pause())
            replace_file(register_file, "contract_id\na\n")
            await site.submit_action(Resume())
            assert await list_released_ages(site, 0) == []
            assert (scheduler.metrics.error_count, scheduler.metrics.day_counts) == (0, {"waiting": 2})
            assert await list_released_ages(site, 1) == [1, 2]

    (register_file := tmp_path / "register/a.csv").parent.mkdir()
    register_file.write_text("contract_id\na\nb\n")
    publish_day(tmp_path, 1)
    run_scenario(scenario)
    assert submissions == [(2, None), (1, None), (1, None)]


def test_manual_release_reads_the_register_again_after_a_pause(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def run_slowly(function: Callable[..., Any], *arguments: object, **options: object) -> Any:
        result = function(*arguments, **options)
        await asyncio.sleep(5 if function.__name__ == "compute_file_totals" else 0)
        return result

    async def scenario(site: ClientSite) -> None:
        task = asyncio.create_task(
            site.create_client().release(day_directory, START_DATE, allow_unsealed=True)
        )
        await asyncio.sleep(1)
        await site.submit_action(Pause())
        replace_file(register_file, "contract_id\na\n")
        await site.submit_action(Resume())
        report = await task
        assert (report.exit_code, report.diagnostics.unregistered_unit_row_count) == (0, 1)

    (register_file := tmp_path / "register/a.csv").parent.mkdir()
    register_file.write_text("contract_id\na\nb\n")
    monkeypatch.setattr("asyncio.to_thread", run_slowly)
    options = ReadOptions(unit_register=register_file)
    monkeypatch.setattr(ReleaserConfig, "get_read_options", lambda _: options)
    day_directory = publish_day(tmp_path, 0).directory
    run_scenario(scenario)


@pytest.mark.parametrize(("change", "expected_count"), [("rewritten", 1), ("mode", 2)])
def test_new_change_time_causes_another_reading_before_the_send_time(
    tmp_path: Path, submissions: list[tuple[int, int | None]], change: str, expected_count: int
) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path) as scheduler:
            await sleep_until_offset(site, -6)
            CHANGES[change](day_directory)
            assert await list_released_ages(site, 0) == [1]
        assert scheduler.metrics.error_count == 0

    day_directory = publish_unlisted_day(tmp_path)
    run_scenario(scenario)
    assert submissions == [(expected_count, None)]


@pytest.mark.parametrize(
    ("age_days", "has_schedule", "is_late"),
    [
        (0, False, True),
        (1, True, True),
        (1, True, False),
    ],
)
def test_file_that_a_manual_release_lacks_is_reported(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, age_days: int, has_schedule: bool, is_late: bool
) -> None:
    async def scenario(site: ClientSite) -> None:
        client, window = site.create_client(), START_DATE - datetime.timedelta(days=age_days)
        if has_schedule:
            client.config = replace(client.config, schedule=ScheduleConfig(directory=tmp_path))
        async with run_scheduler(
            site, tmp_path, manual_days_file=get_manual_days_file(client.config)
        ) as scheduler:
            await list_released_ages(site, 0)
            CHANGES["replaced"](day_directory)
            await client.release(day_directory, window, allow_unsealed=True)
            if age_days == 0:
                await list_released_ages(site, 1)
            if is_late:
                CHANGES["added"](day_directory)
            await list_released_ages(site, 2)
        assert scheduler.metrics.changed_windows == ({window} if is_late else set())

    monkeypatch.chdir(tmp_path)
    day_directory = publish_day(tmp_path, age_days, is_complete=False).directory
    run_scenario(scenario)


def run_before_recording(
    monkeypatch: pytest.MonkeyPatch, client: ReleaseClient, action: Callable[[], Awaitable[None]]
) -> None:
    """Run `action` after `client` has read the ledger, and before it records and submits its reading."""
    record_files = client._record_files

    async def run_and_record(*arguments: Any) -> None:
        await action()
        await record_files(*arguments)

    monkeypatch.setattr(client, "_record_files", run_and_record)


def create_recording_client(site: ClientSite, directory: Path) -> ReleaseClient:
    client = site.create_client()
    client.config = replace(client.config, schedule=ScheduleConfig(directory=directory))
    return client


async def is_change_reported(site: ClientSite, directory: Path) -> bool:
    path = get_manual_days_file(site.create_client().config)
    async with run_scheduler(site, directory, manual_days_file=path) as scheduler:
        await asyncio.sleep(3 * INTERVAL_SECONDS)
    assert scheduler.metrics.error_count == 0
    return bool(scheduler.metrics.changed_windows)


@pytest.mark.parametrize("committer", ["this_run", "earlier_run", "later_run", "scheduler"])
@assume_fresh_proof()
def test_files_of_a_pending_manual_release_count_only_if_its_totals_are_committed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, committer: str
) -> None:
    async def scenario(site: ClientSite) -> None:
        client = create_recording_client(site, tmp_path)
        for host in site.witnesses:
            host.kill_process()
        with monkeypatch.context() as patches:
            if committer == "earlier_run":
                await site.create_client().release(
                    day_directory, window, timeout_seconds=3, allow_unsealed=True
                )
            elif committer != "this_run":
                patches.setattr(Sequencer, "submit_request", lambda *_: asyncio.sleep(1, {}))
            report = await client.release(day_directory / "a.csv", window, timeout_seconds=3)
        assert {release.status for release in report.releases} == {"pending"}
        if committer == "later_run":
            await site.create_client().release(day_directory, window, timeout_seconds=3, allow_unsealed=True)
        async with run_scheduler(
            site, tmp_path, manual_days_file=get_manual_days_file(client.config)
        ) as scheduler:
            await asyncio.sleep(3 * INTERVAL_SECONDS)
            for host in site.witnesses:
                host.start_process()
            await asyncio.sleep(6 * INTERVAL_SECONDS)
        assert (await client.fetch_ledger()).is_released(window, "tasks")
        assert scheduler.metrics.changed_windows == ({window} if committer == "this_run" else set())

    monkeypatch.chdir(tmp_path)
    window = START_DATE - datetime.timedelta(days=1)
    CHANGES["added"](day_directory := publish_unlisted_day(tmp_path))
    run_scenario(scenario)


@pytest.mark.parametrize("is_late", [False, True])
def test_late_file_is_reported_after_a_manual_release_whose_replies_are_lost(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_late: bool
) -> None:
    async def scenario(site: ClientSite) -> None:
        client = create_recording_client(site, tmp_path)
        with (
            mock.patch.object(site, "alter_reply", side_effect=UnavailableError("the reply is lost")),
            contextlib.suppress(UnavailableError),
        ):
            await client.release(day_directory, START_DATE, timeout_seconds=3, allow_unsealed=True)
        if is_late:
            CHANGES["added"](day_directory)
        for _ in range(10):  # More than the limit of records for one window.
            report = await client.release(day_directory, START_DATE, allow_unsealed=True)
            assert all(release.duplicate for release in report.releases)
        assert await is_change_reported(site, tmp_path) == is_late

    monkeypatch.chdir(tmp_path)
    day_directory = publish_day(tmp_path, 0, is_complete=False).directory
    run_scenario(scenario)


@pytest.mark.parametrize(("committed_name", "uncommitted_name"), [("a.csv", ""), ("", "a.csv")])
@assume_fresh_proof()
def test_day_is_compared_with_the_committed_one_of_two_pending_manual_releases(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, committed_name: str, uncommitted_name: str
) -> None:
    async def scenario(site: ClientSite) -> None:
        async def release_concurrently() -> None:
            other_client = create_recording_client(site, tmp_path)
            # Its record is written, but it gets no reply.
            with mock.patch.object(site, "alter_reply", side_effect=UnavailableError("the reply is lost")):
                await other_client.release(
                    day_directory / committed_name, START_DATE, timeout_seconds=3, allow_unsealed=True
                )
            assert (await client.fetch_ledger()).is_released(START_DATE, "tasks")

        client = create_recording_client(site, tmp_path)
        for host in site.witnesses:
            host.kill_process()
        run_before_recording(monkeypatch, client, release_concurrently)
        report = await client.release(
            day_directory / uncommitted_name, START_DATE, timeout_seconds=6, allow_unsealed=True
        )
        assert {release.status for release in report.releases} == {"pending"}
        for host in site.witnesses:
            host.start_process()
        assert await is_change_reported(site, tmp_path) == (committed_name == "a.csv")

    monkeypatch.chdir(tmp_path)
    CHANGES["added"](day_directory := publish_day(tmp_path, 0, is_complete=False).directory)
    run_scenario(scenario)


def remove_attempt_ids(site: ClientSite) -> None:
    """Reply as a gate does that was refilled from its shard."""
    site.alter_reply = lambda reply: replace(
        reply, outcomes=[replace(each, is_duplicate=each.index is not None) for each in reply.outcomes]
    )


@pytest.mark.parametrize(
    ("has_reply", "is_late"),
    [
        (True, False),
        (True, True),
    ],
)
def test_late_file_is_reported_after_a_manual_release_and_a_refill(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, has_reply: bool, is_late: bool
) -> None:
    async def scenario(site: ClientSite) -> None:
        if not has_reply:
            site.alter_reply = mock.Mock(side_effect=UnavailableError("the reply is lost"))
        await create_recording_client(site, tmp_path).release(
            day_directory, START_DATE, timeout_seconds=3, allow_unsealed=True
        )
        if is_late:
            CHANGES["added"](day_directory)
        remove_attempt_ids(site)
        assert await is_change_reported(site, tmp_path) == is_late

    monkeypatch.chdir(tmp_path)
    day_directory = publish_day(tmp_path, 0, is_complete=False).directory
    run_scenario(scenario)


@pytest.mark.parametrize("is_refilled", [False, True])
@pytest.mark.parametrize(("first_name", "second_name"), [("a.csv", ""), ("", "a.csv")])
def test_day_is_compared_with_the_first_of_two_manual_releases_of_different_queries(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, first_name: str, second_name: str, is_refilled: bool
) -> None:
    async def scenario(site: ClientSite) -> None:
        async def release_concurrently() -> None:
            other_client = create_recording_client(site, tmp_path)
            await other_client.release(
                day_directory / first_name, START_DATE, query_names=[first_query], allow_unsealed=True
            )

        client = create_recording_client(site, tmp_path)
        second_query, first_query, *_ = decode_plan(await client.fetch_plan()).queries_by_name
        run_before_recording(monkeypatch, client, release_concurrently)
        report = await client.release(
            day_directory / second_name, START_DATE, query_names=[second_query], allow_unsealed=True
        )
        assert (report.exit_code, report.releases[0].duplicate) == (0, False)
        assert len(read_manual_attempts(get_manual_days_file(client.config))[START_DATE]) == 2
        if is_refilled:
            remove_attempt_ids(site)
        assert await is_change_reported(site, tmp_path) == (first_name == "a.csv")

    monkeypatch.chdir(tmp_path)
    CHANGES["added"](day_directory := publish_day(tmp_path, 0, is_complete=False).directory)
    run_scenario(scenario)


def test_concurrent_manual_releases_keep_all_records(tmp_path: Path) -> None:
    def record_attempt(index: int) -> None:
        record_manual_attempt(path, schedule, START_DATE, bytes([index] * 16), entries, START_DATE)

    entries = find_outcome_files(publish_day(tmp_path, 0).directory).entries
    path, schedule = tmp_path / "manual-days.json", ScheduleConfig(directory=tmp_path)
    with mock.patch.object(files, "_MAX_LOCK_POLL_COUNT", 10**6), ThreadPoolExecutor(8) as executor:
        list(executor.map(record_attempt, range(8)))
    assert len(read_manual_attempts(path)[START_DATE]) == 8


@pytest.mark.parametrize(
    ("delay_seconds", "is_late"), [(-1, False), (200, False), (400, True), (9000, False)]
)
@pytest.mark.parametrize("has_later_entry", [False, True])
def test_file_that_was_modified_after_an_unrecorded_release_is_reported(
    tmp_path: Path, delay_seconds: int, is_late: bool, has_later_entry: bool
) -> None:
    async def scenario(site: ClientSite) -> None:
        await site.create_client().release(
            day_directory, START_DATE - datetime.timedelta(days=1), allow_unsealed=True
        )
        os.utime(day_directory / "a.csv", (0, site.get_time_seconds() + delay_seconds))
        await asyncio.sleep(120)  # The file system's clock may be ahead.
        if has_later_entry:
            await asyncio.sleep(600)
            other_directory = publish_day(tmp_path / "other", 2).directory
            await site.create_client().release(other_directory, START_DATE - datetime.timedelta(days=2))
        async with run_scheduler(site, tmp_path) as scheduler:
            await asyncio.sleep(2 * INTERVAL_SECONDS)
        assert bool(scheduler.metrics.changed_windows) == is_late

    day_directory = publish_unlisted_day(tmp_path)
    run_scenario(scenario)


def test_sites_with_one_tls_directory_have_their_own_records_of_manual_releases(tmp_path: Path) -> None:
    tls = TlsConfig(ca_file=tmp_path / "ca.pem", certificate_file=tmp_path, key_file=tmp_path)
    configs = (
        ReleaserConfig(site=site, gate_urls=("https://127.0.0.1:1",), tls=tls, trust_file=tmp_path)
        for site in "ab"
    )
    assert len(set(map(get_manual_days_file, configs))) == 2


def test_sites_with_one_directory_have_their_own_records_of_sent_days(tmp_path: Path) -> None:
    (old_path := tmp_path / "sent-days.json").write_text("first")
    assert prepare_sent_days_file(tmp_path, "a").read_text() == "first"
    assert not prepare_sent_days_file(tmp_path, "b").exists()
    old_path.write_text("from a site that still has 0.3.0")
    assert prepare_sent_days_file(tmp_path, "a").read_text() == "first"


def test_file_that_only_the_scheduler_read_is_reported_once_after_a_manual_release(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    async def scenario(site: ClientSite) -> None:
        client = site.create_client()
        client.config = replace(client.config, schedule=ScheduleConfig(directory=tmp_path))
        async with run_scheduler(site, tmp_path, manual_days_file=get_manual_days_file(client.config)):
            await sleep_until_offset(site, -8)
            await client.release(day_directory / "a.csv", START_DATE - datetime.timedelta(days=1))
            await list_released_ages(site, 3)

    monkeypatch.chdir(tmp_path)
    CHANGES["added"](day_directory := publish_unlisted_day(tmp_path))
    run_scenario(scenario)
    assert caplog.text.count("changed after it was sent") == 1


@pytest.mark.parametrize("offset_seconds", [-15, -8, -3])
def test_withdrawn_day_whose_part_is_deleted_is_no_error(tmp_path: Path, offset_seconds: int) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path) as scheduler:
            await sleep_until_offset(site, offset_seconds)
            await site.submit_action(Withdraw(last_window=START_DATE))
            CHANGES["removed"](day_directory)
            assert await list_released_ages(site, 1) == []
        assert (scheduler.metrics.error_count, scheduler.metrics.day_counts) == (0, {})

    day_directory = publish_day(tmp_path, 1).directory
    run_scenario(scenario)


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
@pytest.mark.parametrize("change", ["added", "replaced", "removed", "marker", "mode"])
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


@pytest.mark.parametrize("marker_text", ["", '{"committer": "magic"}'])
def test_empty_marker_that_precedes_its_files_releases_no_empty_table(
    tmp_path: Path,
    submissions: list[tuple[int, int | None]],
    caplog: pytest.LogCaptureFixture,
    marker_text: str,
) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_default_scheduler(site, tmp_path) as scheduler:
            assert await list_released_ages(site, 0) == []
            path.write_text(CSV)
            assert await list_released_ages(site, 1) == []
            assert scheduler.metrics.day_counts == {"held_back": 1}
            seal_outcomes(path.parent)
            assert await list_released_ages(site, 2) == [1]

    (path := publish_unlisted_day(tmp_path) / "a.csv").unlink()
    path.with_name("_SUCCESS").write_text(marker_text)
    run_scenario(scenario)
    assert submissions == [(2, None)]
    assert "egressgate outcomes seal" in caplog.text and 'completion = "success-file"' in caplog.text


@pytest.mark.parametrize("offset_seconds", [-15, -3])
def test_changed_file_of_a_manifest_holds_the_day_back_until_it_is_sealed_again(
    tmp_path: Path,
    submissions: list[tuple[int, int | None]],
    caplog: pytest.LogCaptureFixture,
    offset_seconds: int,
) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_default_scheduler(site, tmp_path):
            await sleep_until_offset(site, offset_seconds)
            CHANGES["rewritten"](day_directory)
            assert await list_released_ages(site, 1) == []
            seal_outcomes(day_directory)
            assert await list_released_ages(site, 2) == [1]

    day_directory = publish_day(tmp_path, 1).directory
    run_scenario(scenario)
    assert submissions == [(1, None)]
    assert "a.csv: the file does not match its sha256 checksum" in caplog.text


@pytest.mark.parametrize(("is_listed", "expected_warning"), [(False, "unlisted_file"), (True, "equal_files")])
def test_copy_of_a_file_raises_an_alert_and_does_not_delay_the_day(
    tmp_path: Path, caplog: pytest.LogCaptureFixture, is_listed: bool, expected_warning: str
) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_default_scheduler(site, tmp_path) as scheduler:
            assert await list_released_ages(site, 0) == [1]
        assert scheduler.metrics.warning_count == 1

    text = CSV + "".join(f'{index},"[1,0,0,0]"\n' for index in range(200))
    writer = publish_day(tmp_path, 1, text, is_complete=not is_listed)
    (writer.directory / "b.csv").write_text(text)
    writer.mark_complete()
    run_scenario(scenario)
    assert expected_warning in caplog.text


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("run", ["another host", "pending before a refill"])
def test_file_that_a_manifest_lacks_is_reported_without_a_record_of_the_release(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, run: str, is_late: bool
) -> None:
    async def scenario(site: ClientSite) -> None:
        window = START_DATE - datetime.timedelta(days=1)
        if run == "another host":
            await site.create_client().release(day_directory, window, allow_unsealed=True)
        else:
            site.alter_reply = mock.Mock(side_effect=UnavailableError("the reply is lost"))
            await create_recording_client(site, tmp_path).release(
                day_directory, window, timeout_seconds=3, allow_unsealed=True
            )
            remove_attempt_ids(site)
        if is_late:
            CHANGES["added"](day_directory)
        assert await is_change_reported(site, tmp_path) == is_late

    monkeypatch.chdir(tmp_path)
    (day_directory := publish_unlisted_day(tmp_path)).joinpath("superseded.csv").write_text(CSV)
    seal_outcomes(day_directory, ["a.csv"])
    run_scenario(scenario)


@pytest.mark.parametrize("offset_seconds", [-15, -8])
def test_link_to_the_outcome_directory_is_followed_anew(
    tmp_path: Path, submissions: list[tuple[int, int | None]], offset_seconds: int
) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, link):
            await sleep_until_offset(site, offset_seconds)
            link.unlink()
            link.symlink_to("new")
            assert await list_released_ages(site, 1) == [1]

    publish_day(tmp_path / "old", 1)
    publish_day(tmp_path / "new", 1, text=OTHER_CSV + "b,\n")
    (link := tmp_path / "current").symlink_to("old")
    run_scenario(scenario)
    assert submissions == [(1, None)]


def test_changed_day_stays_reported_after_a_restart(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path, sent_days_file=tmp_path / "sent.json"):
            await list_released_ages(site, 0)
            CHANGES["added"](day_directory)
            await list_released_ages(site, 1)
        async with run_scheduler(site, tmp_path, sent_days_file=tmp_path / "sent.json") as scheduler:
            await list_released_ages(site, 2)
        assert len(scheduler.metrics.changed_windows) == 1

    day_directory = publish_unlisted_day(tmp_path)
    run_scenario(scenario)


def test_temporary_file_in_the_register_directory_does_not_move_the_send_time(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path, read_options=ReadOptions(unit_register=directory)):
            await sleep_until_offset(site, -8)
            (directory / ".a.csv.tmp").write_text("contract_id\na\n")
            assert await list_released_ages(site, 0) == [1]

    (directory := tmp_path / "register").mkdir()
    (directory / "a.csv").write_text("contract_id\na\nb\n")
    publish_day(tmp_path, 1)
    run_scenario(scenario)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_changed_register_that_cannot_be_listed_holds_the_day_back(tmp_path: Path, is_replaced: bool) -> None:
    async def scenario(site: ClientSite) -> None:
        options = ReadOptions(unit_register=register_file.parent)
        async with run_scheduler(site, tmp_path, read_options=options) as scheduler:
            await sleep_until_offset(site, -8)
            register_file.rename(f"{register_file}~")
            if is_replaced:
                register_file.write_text("contract_id\na\n")
            assert await list_released_ages(site, 0) == []
            assert scheduler.metrics.day_counts == {"held_back": 1}

    (register_file := tmp_path / "register/a.csv").parent.mkdir()
    register_file.write_text("contract_id\na\nb\n")
    publish_day(tmp_path, 1)
    run_scenario(scenario)


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize(("is_empty", "is_url"), [(True, False), (True, True), (False, True)])
def test_late_file_is_reported_after_a_manual_release_of_an_empty_or_linked_day(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_empty: bool, is_url: bool, is_late: bool
) -> None:
    async def scenario(site: ClientSite) -> None:
        location = day_directory.as_uri() if is_url else day_directory
        await create_recording_client(site, root).release(
            location, START_DATE - datetime.timedelta(days=1), allow_unsealed=True
        )
        if is_late:
            CHANGES["added"](day_directory)
        assert await is_change_reported(site, root) == is_late

    monkeypatch.chdir(tmp_path)
    (tmp_path / "volume").mkdir()
    (root := tmp_path / "days").symlink_to("volume")
    day_directory = root / publish_unlisted_day(root).name
    if is_empty:
        (day_directory / "a.csv").unlink()
    run_scenario(scenario)


def test_manual_release_of_another_directory_is_not_recorded(tmp_path: Path) -> None:
    publish_day(tmp_path / "days", 0)
    entries = find_outcome_files(publish_day(tmp_path / "copy", 0).directory).entries
    path, schedule = tmp_path / "manual-days.json", ScheduleConfig(directory=tmp_path / "days")
    record_manual_attempt(path, schedule, START_DATE, bytes(16), entries, START_DATE)
    assert read_manual_attempts(path) == {}


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("link_type", ["only_file", "second_file", "directory", "into_day"])
def test_manual_release_records_a_named_symbolic_link(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, link_type: str, is_late: bool
) -> None:
    async def scenario(site: ClientSite) -> None:
        client = create_recording_client(site, root)
        await client.release(locations, START_DATE - datetime.timedelta(days=1), allow_unsealed=True)
        if is_late:
            CHANGES["added"](day_directory)
        assert await is_change_reported(site, root) == is_late

    monkeypatch.chdir(tmp_path)
    day_directory = publish_unlisted_day(root := tmp_path / "days")
    (volume := tmp_path / "volume").mkdir()
    (volume / "export.csv").write_text(OTHER_CSV)
    link, target = {
        "only_file": (day_directory / "link.csv", volume / "export.csv"),
        "second_file": (day_directory / "link.csv", volume / "export.csv"),
        "directory": (day_directory / "link", volume),
        "into_day": (volume / "link.csv", day_directory / "a.csv"),
    }[link_type]
    link.symlink_to(target)
    if link_type == "only_file":
        (day_directory / "a.csv").unlink()
    locations = [link] if link_type in ("only_file", "into_day") else [link, day_directory / "a.csv"]
    run_scenario(scenario)


@pytest.mark.parametrize("change", [None, "replaced_link", "modified_target"])
@pytest.mark.parametrize("link_method", ["symlink_to", "hardlink_to"])
def test_second_link_to_a_manually_released_file_is_not_a_late_file(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, link_method: str, change: str | None
) -> None:
    async def scenario(site: ClientSite) -> None:
        client = create_recording_client(site, root)
        await client.release([day_directory / "a.csv", links[0]], START_DATE - datetime.timedelta(days=1))
        if change == "replaced_link":
            links[1].unlink()
        if change:
            links[1].write_text(OTHER_CSV + "\n")
        assert await is_change_reported(site, root) == bool(change)

    monkeypatch.chdir(tmp_path)
    day_directory = publish_unlisted_day(root := tmp_path / "days")
    (target := tmp_path / "export.csv").write_text(OTHER_CSV)
    links = [day_directory / "first.csv", day_directory / "second.csv"]
    for link in links:
        getattr(link, link_method)(target)
    run_scenario(scenario)


@pytest.mark.parametrize("offset_seconds", [-6, -3])
@pytest.mark.parametrize("is_sealed", [False, True])
def test_file_that_the_manifest_lacks_does_not_move_the_send_time(
    tmp_path: Path, submissions: list[tuple[int, int | None]], offset_seconds: int, is_sealed: bool
) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_default_scheduler(site, tmp_path) as scheduler:
            await sleep_until_offset(site, offset_seconds)
            CHANGES["added"](day_directory)
            assert await list_released_ages(site, 0) == [1]
            await list_released_ages(site, 1)
        assert (len(scheduler.metrics.changed_windows), scheduler.metrics.error_count) == (1, 0)

    day_directory = publish_day(tmp_path, 1).directory
    if is_sealed:
        seal_outcomes(day_directory)
    run_scenario(scenario)
    assert submissions == [(2, None)]


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("committer", ["delayed_request", "second_attempt"])
def test_day_is_compared_with_the_reading_that_the_gate_committed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, committer: str, is_restarted: bool
) -> None:
    async def submit_without_reply(client: ReleaseClient, *arguments: Any, **options: Any) -> Any:
        requests.append(lambda client: submit_totals(client, *arguments, **options))
        raise UnavailableError("the request is delayed")

    async def scenario(site: ClientSite) -> None:
        async with contextlib.AsyncExitStack() as stack:
            start_scheduler = partial(run_scheduler, site, tmp_path, sent_days_file=tmp_path / "sent.json")
            scheduler = await stack.enter_async_context(start_scheduler())
            assert await list_released_ages(site, 0) == []
            CHANGES["added"](day_directory)
            if is_restarted:
                await stack.aclose()
                scheduler = await stack.enter_async_context(start_scheduler())
            assert await list_released_ages(site, 1) == []
            await requests[committer == "second_attempt"](site.create_client())
            assert await list_released_ages(site, 3) == [1]
        assert bool(scheduler.metrics.changed_windows) == (committer == "delayed_request")

    async def scenario_with_late_request(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path) as scheduler:
            await list_released_ages(site, 0)
            CHANGES["replaced"](day_directory)
            await sleep_until_offset(site, INTERVAL_SECONDS - 5)
            await requests[-1](site.create_client())
            assert await list_released_ages(site, 3) == [1]
        assert scheduler.metrics.changed_windows

    requests: list[Callable[[ReleaseClient], Any]] = []
    submit_totals = ReleaseClient.submit_totals
    monkeypatch.setattr(ReleaseClient, "submit_totals", submit_without_reply)
    day_directory = publish_unlisted_day(tmp_path)
    run_scenario(scenario)
    run_scenario(scenario_with_late_request)


@pytest.mark.parametrize("request_index", [0, 1])
def test_delayed_request_of_a_file_that_was_since_left_out_is_reported(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, request_index: int
) -> None:
    async def submit_without_reply(client: ReleaseClient, *arguments: Any, **options: Any) -> Any:
        requests.append(lambda client: submit_totals(client, *arguments, **options))
        raise UnavailableError("the request is delayed")

    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path) as scheduler:
            assert await list_released_ages(site, 0) == []
            seal_outcomes(day_directory, ["a.csv"])
            assert await list_released_ages(site, 1) == []
            await requests[request_index](site.create_client())
            assert await list_released_ages(site, 3) == [1]
        assert bool(scheduler.metrics.changed_windows) == (request_index == 0)

    requests: list[Callable[[ReleaseClient], Any]] = []
    submit_totals = ReleaseClient.submit_totals
    monkeypatch.setattr(ReleaseClient, "submit_totals", submit_without_reply)
    CHANGES["added"](day_directory := publish_unlisted_day(tmp_path))
    seal_outcomes(day_directory)
    run_scenario(scenario)


def test_late_file_of_a_day_beyond_catch_up_days_is_reported_for_that_many_days(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path) as scheduler:
            assert await list_released_ages(site, 0) == [1]
            for day_count, is_changed, expected_count in (
                (8, False, 0),
                (8, True, 1),
                (11, False, 1),
                (13, False, 0),
            ):
                offset_seconds[0] = day_count * 86_400
                if is_changed:
                    CHANGES["added"](day_directory)
                await asyncio.sleep(3 * INTERVAL_SECONDS)
                assert len(scheduler.metrics.changed_windows) == expected_count

    offset_seconds, get_time_seconds = [0], ClientSite.get_time_seconds
    monkeypatch.setattr(
        ClientSite, "get_time_seconds", lambda site: get_time_seconds(site) + offset_seconds[0]
    )
    day_directory = publish_unlisted_day(tmp_path)
    run_scenario(scenario)


@pytest.mark.parametrize("is_changed", [False, True])
def test_change_is_reported_after_a_scheduled_release_that_spans_a_refill(
    tmp_path: Path, caplog: pytest.LogCaptureFixture, is_changed: bool
) -> None:
    async def scenario(site: ClientSite) -> None:
        def alter_reply(reply: Any) -> Any:
            is_duplicate = None if site.totals_sizes_bytes[-1] else True  # A later check sends no totals.
            outcomes = [replace(each, is_duplicate=is_duplicate) for each in reply.outcomes]
            return replace(reply, outcomes=outcomes)

        site.alter_reply = alter_reply
        async with run_scheduler(site, tmp_path):
            assert await list_released_ages(site, 0) == [1]
            if is_changed:
                CHANGES["replaced"](day_directory)
            await list_released_ages(site, 3)

    day_directory = publish_unlisted_day(tmp_path)
    run_scenario(scenario)
    assert caplog.text.count("changed after it was sent") == is_changed
