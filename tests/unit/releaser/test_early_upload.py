"""The scheduler uploads chunked totals 50 s before its send times, 240 s and 540 s after the start."""

import asyncio
import collections
import contextlib
import datetime
import functools
import json
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np
import pytest

from egressgate.api.gate import RELEASE, TotalsUpload
from egressgate.api.gate_files import PREPARE_RELEASE, UPLOAD_TOTALS, PreparationRequest
from egressgate.api.log import Empty
from egressgate.api.path_check import CHECK_PATHS
from egressgate.api.stop import STOP
from egressgate.errors import InputError, NotFoundError
from egressgate.ledger.commands import Pause
from egressgate.releaser.config import ScheduleConfig
from egressgate.releaser.scheduling.scheduler import Scheduler
from egressgate.releaser.writer import OutcomeWriter
from egressgate.signedlog.orphan_files import SWEEP_INTERVAL_SECONDS
from egressgate.transport.interfaces import Request
from tests.support.site_log import PLAN_TOML, START_TIME_SECONDS
from tests.unit.gate.test_payload_replication import delete_files, has_durable_file, list_file_paths
from tests.unit.releaser.site import ClientSite, run_scenario
from tests.unit.releaser.test_send_times import READ_OPTIONS, WINDOW, delay_reading, no_idle_rechecks  # noqa: F401

pytestmark = pytest.mark.usefixtures("inline_threads", "no_idle_rechecks")

DIMENSION = 20_000
UPLOAD_TIME, SEND_TIME, INTERVAL_SECONDS = 190, 240, 300
run_chunked_scenario = functools.partial(
    run_scenario, plan_toml=PLAN_TOML.replace(b"dimension = 4", b"dimension = %d" % DIMENSION), log_format=3
)


def write_day(directory: Path, value: int = 1, window: datetime.date = WINDOW) -> None:
    writer = OutcomeWriter(directory, window)
    for path in writer.directory.iterdir():
        path.unlink()
    (writer.directory / "a.jsonl").write_text(json.dumps({"contract_id": "a", "update": [value] * DIMENSION}))
    writer.mark_complete()


async def sleep_until(site: ClientSite, seconds: float) -> None:
    await asyncio.sleep(START_TIME_SECONDS + seconds - site.get_time_seconds())


@contextlib.asynccontextmanager
async def run_scheduler(
    site: ClientSite, directory: Path, get_time_seconds: Callable[[], float] | None = None
) -> AsyncIterator[dict[str, set[float]]]:
    """Yield the times of all requests, by path. The scheduler then runs past both send times."""
    times: dict[str, set[float]] = collections.defaultdict(set)

    def record_request(_source: str, _destination: str, request: Request) -> None:
        times[request.path].add((site.get_time_seconds() - START_TIME_SECONDS) // 0.5 / 2)

    write_day(directory)
    await asyncio.sleep(1)
    site.world.network.request_observers.append(record_request)
    config = ScheduleConfig(
        directory=directory,
        send_time=datetime.time(3, 4),
        retry_interval_seconds=INTERVAL_SECONDS,
        equal_rows="count",
        ambiguous_rows="skip",
    )
    task = asyncio.create_task(
        Scheduler(config, site.create_client, get_time_seconds or site.get_time_seconds, READ_OPTIONS).run()
    )
    yield times
    await sleep_until(site, 600)
    assert task.cancel()


def list_stored_names(site: ClientSite) -> list[str]:
    return site.find_leader().program.log.payloads.list_names()


def list_logged_names(site: ClientSite) -> list[str]:
    return [leaf.files[0].name for leaf in site.find_leader().program.log.store.files.leaves]


@pytest.mark.parametrize(("read_seconds", "delay_seconds"), [(0, 0), (99, 0), (101, 300), (149, 300)])
def test_totals_and_requests_leave_at_fixed_times(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, read_seconds: float, delay_seconds: int
) -> None:
    async def scenario(site: ClientSite) -> None:
        upload_time, send_time = UPLOAD_TIME + delay_seconds, SEND_TIME + delay_seconds
        async with run_scheduler(site, tmp_path) as times:
            await sleep_until(site, send_time - 0.1)
            [name] = list_stored_names(site)
            assert (await site.fetch_ledger()).period.rho_spent == 0
            assert sum(f"payloads/{name}" in list_file_paths(host) for host in site.gates) >= 2
        assert list_logged_names(site) == list_stored_names(site) == [name]
        assert times[PREPARE_RELEASE.path] == times[UPLOAD_TOTALS.path] == {upload_time}
        assert times[RELEASE.path] == times["/v1/deliver"] == times["/v1/deliver-chunks"] == {send_time}
        assert times["/v1/report"] == {SEND_TIME - 1.5, upload_time, send_time - 1.5}

    delay_reading(monkeypatch, read_seconds)
    run_chunked_scenario(scenario)


async def change_charge(site: ClientSite, _directory: Path) -> None:
    await site.submit_action(msgspec.structs.replace((await site.fetch_ledger()).budget, epsilon="1"))


async def kill_leader(site: ClientSite, _directory: Path) -> None:
    site.find_leader().kill_process()


async def delete_leader_file(site: ClientSite, _directory: Path) -> None:
    delete_files(site.find_leader())


async def change_day(_site: ClientSite, directory: Path) -> None:
    write_day(directory, -1)


@pytest.mark.parametrize(
    ("change", "upload_time", "send_time"),
    [
        (change_charge, SEND_TIME, SEND_TIME),
        (kill_leader, SEND_TIME, SEND_TIME),
        (delete_leader_file, SEND_TIME, SEND_TIME),
        (change_day, UPLOAD_TIME + INTERVAL_SECONDS, SEND_TIME + INTERVAL_SECONDS),
    ],
)
def test_change_before_the_send_time_discards_the_file(
    tmp_path: Path, change, upload_time, send_time
) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path) as times:
            await sleep_until(site, UPLOAD_TIME + 5)
            [first_name] = list_stored_names(site)
            await change(site, tmp_path)
        assert times[UPLOAD_TOTALS.path] == {UPLOAD_TIME, upload_time}
        assert times["/v1/deliver-chunks"] == {send_time}
        [name] = list_logged_names(site)
        await asyncio.sleep(2 * SWEEP_INTERVAL_SECONDS)
        assert list_stored_names(site) == [name] != [first_name]

    run_chunked_scenario(scenario)


@pytest.mark.parametrize("stop_time", [UPLOAD_TIME - 5, UPLOAD_TIME + 5, SEND_TIME - 0.5])
@pytest.mark.parametrize("is_signed", [False, True])
def test_stop_before_the_send_time_releases_nothing(
    tmp_path: Path, stop_time: float, is_signed: bool
) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path) as times:
            await sleep_until(site, stop_time)
            await (site.submit_action(Pause()) if is_signed else site.call_gate("owner", STOP, Empty()))
        assert times[UPLOAD_TOTALS.path] == ({UPLOAD_TIME} if stop_time > UPLOAD_TIME else set())
        assert not times["/v1/deliver-chunks"]
        assert (await site.fetch_ledger()).period.rho_spent == 0
        await asyncio.sleep(2 * SWEEP_INTERVAL_SECONDS)
        assert not any(map(list_file_paths, site.gates))

    run_chunked_scenario(scenario)


def test_followers_that_have_lost_the_file_copy_it_before_the_commit(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path) as times:
            await sleep_until(site, UPLOAD_TIME + 5)
            for host in set(site.gates) - {site.find_leader()}:
                delete_files(host)
        [leaf] = site.find_leader().program.log.store.files.leaves
        assert all(has_durable_file(host, leaf.files[0]) for host in site.gates)
        assert times[UPLOAD_TOTALS.path] == {UPLOAD_TIME}

    run_chunked_scenario(scenario)


def test_upload_that_outlasts_its_lead_continues_after_the_send_time(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path) as times:
            await sleep_until(site, UPLOAD_TIME - 1)
            site.world.network.slow_links.update({("releaser", host.name): 2000 for host in site.gates})
            await sleep_until(site, SEND_TIME + 1)
            site.world.network.slow_links.clear()
        assert min(times[UPLOAD_TOTALS.path]) < SEND_TIME < min(times["/v1/deliver"]) < SEND_TIME + 30
        assert len(list_logged_names(site)) == 1

    run_chunked_scenario(scenario)


def test_catch_up_shows_the_vendor_no_duration_of_an_upload(tmp_path: Path) -> None:
    """The duration depends on the packed size of the un-noised totals."""

    async def scenario(site: ClientSite) -> None:
        for age_days in (1, 2):
            write_day(tmp_path, window=WINDOW - datetime.timedelta(days=age_days))
        async with run_scheduler(site, tmp_path) as times:
            await sleep_until(site, UPLOAD_TIME - 1)
            site.world.network.slow_links.update({("releaser", host.name): 30_000 for host in site.gates})
            await sleep_until(site, SEND_TIME - 10)
            site.world.network.slow_links.clear()
            names = list_stored_names(site)
        assert len(names) == 3 and sorted(list_logged_names(site)) == names
        assert times["/v1/report"] == {UPLOAD_TIME, SEND_TIME - 1.5}

    run_chunked_scenario(scenario)


@pytest.mark.parametrize("step_seconds", [400, 1000])
@pytest.mark.parametrize("step_time", [100, UPLOAD_TIME + 5, SEND_TIME - 0.5])
def test_day_waits_for_its_send_time_after_the_clock_steps_back(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, step_time: float, step_seconds: int
) -> None:
    async def scenario(site: ClientSite) -> None:
        offset_seconds = 0
        async with run_scheduler(site, tmp_path, lambda: site.get_time_seconds() - offset_seconds) as times:
            await sleep_until(site, step_time)
            offset_seconds = step_seconds
            await sleep_until(site, SEND_TIME + step_seconds + 5)
        assert times[RELEASE.path] == {SEND_TIME + step_seconds}
        # Reading lasts from 90 s to 110 s.
        assert not [time for time in times[CHECK_PATHS.path] if 100 <= time <= 111]

    delay_reading(monkeypatch, 20)
    run_chunked_scenario(scenario)


def test_clock_that_steps_forward_during_reading_does_not_block_the_event_loop(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def scenario(site: ClientSite) -> None:
        def read_clock() -> float:
            read_counts[time_seconds := site.get_time_seconds()] += 1
            return time_seconds + 1000 * INTERVAL_SECONDS * (time_seconds > START_TIME_SECONDS + 100)

        async with run_scheduler(site, tmp_path, read_clock) as times:
            await sleep_until(site, SEND_TIME + 5)
            assert times[RELEASE.path] == {SEND_TIME}

    read_counts = collections.Counter[float]()  # By virtual time, which passes only while the loop is idle.
    delay_reading(monkeypatch, 20)
    run_chunked_scenario(scenario)
    assert max(read_counts.values()) < 100


def test_gate_of_0_6_0_gets_the_totals_at_the_send_time(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path) as times:
            pass
        assert times[UPLOAD_TOTALS.path] == times["/v1/deliver-chunks"] == {SEND_TIME}
        assert times["/v1/report"] == {SEND_TIME - 1.5}

    with mock.patch("egressgate.gate.service.prepare_release", side_effect=NotFoundError("no such path")):
        run_chunked_scenario(scenario)


def test_prepared_totals_serve_only_a_submission_of_the_same_totals() -> None:
    async def scenario(site: ClientSite) -> None:
        client = site.create_client()
        plan = await client.fetch_plan()
        prepared, submitted = ({"update": np.full(DIMENSION, total).tobytes()} for total in (2**55, -(2**55)))
        await client.prepare_totals(plan, prepared, WINDOW, 10)
        [release] = (await client.submit_totals(plan, submitted, WINDOW)).releases
        assert release.status == "delivered" and max(release.values) < 0
        with pytest.raises(InputError, match="lead_seconds must be over 0 and up to 300, not 301"):
            await client.prepare_totals(plan, prepared, WINDOW, 301)
        with pytest.raises(InputError, match="do not have the size that the plan fixes"):
            day_before = WINDOW - datetime.timedelta(days=1)
            await client.prepare_totals(plan, {"update": prepared["update"][8:]}, day_before, 10)

    run_chunked_scenario(scenario)


def test_window_in_the_year_9999_is_not_prepared() -> None:
    async def scenario(site: ClientSite) -> None:
        request = PreparationRequest(
            window=datetime.date.max,
            plan_sha256=(await site.fetch_ledger()).get_schedule().plan_sha256,
            upload=TotalsUpload(reading_id=bytes(16), sizes_bytes={"update": 8 * DIMENSION}),
            lead_seconds=10,
        )
        assert not (await site.call_gate("releaser", PREPARE_RELEASE, request)).needs_totals
        request = msgspec.structs.replace(request, window=WINDOW)
        assert (await site.call_gate("releaser", PREPARE_RELEASE, request)).needs_totals

    run_chunked_scenario(scenario)
