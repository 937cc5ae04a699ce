"""When the gate and the vendor hear of a release. The site starts at 03:00:00."""

import asyncio
import datetime
import itertools
import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from egressgate.api.gate import GET_ROSTER, RELEASE
from egressgate.ledger.commands import Pause
from egressgate.releaser.config import ScheduleConfig
from egressgate.releaser.options import ReadOptions
from egressgate.releaser.results import ReadTotals
from egressgate.releaser.scheduling.scheduler import Scheduler
from egressgate.releaser.writer import OutcomeWriter
from egressgate.signedlog.outbound import Outbound
from egressgate.signedlog.replica import LogReplica
from egressgate.transport.interfaces import Request
from tests.support.site_log import PLAN_TOML, START_DATE, START_TIME_SECONDS
from tests.unit.gate.test_roster_proof import delay_requests
from tests.unit.releaser.site import ClientSite, run_scenario

pytestmark = pytest.mark.usefixtures("inline_threads")

READ_OPTIONS = ReadOptions(unit_pattern=".*")

DIMENSION = 2048
WIDE_PLAN_TOML = PLAN_TOML.replace(b"dimension = 4", b"dimension = %d" % DIMENSION)
WINDOW = START_DATE - datetime.timedelta(days=1)


@pytest.fixture
def day_directory(tmp_path: Path) -> Path:
    writer = OutcomeWriter(tmp_path, WINDOW)
    (writer.directory / "a.jsonl").write_text(
        json.dumps({"contract_id": "a", "update": [1] * DIMENSION}) + "\n"
    )
    writer.mark_complete()
    return writer.directory


def record_request_times(site: ClientSite) -> dict[str, float]:
    """Return a dictionary that receives the first time of a release request."""
    times: dict[str, float] = {}

    def record_request(_source: str, _destination: str, request: Request) -> None:
        if request.path == RELEASE.path:
            times.setdefault(request.path, site.get_time_seconds())

    site.world.network.request_observers.append(record_request)
    return times


def delay_reading(monkeypatch: pytest.MonkeyPatch, read_seconds: float) -> None:
    async def run_slowly(function: Callable[..., Any], *arguments: object, **options: object) -> Any:
        result = function(*arguments, **options)
        await asyncio.sleep(read_seconds if isinstance(result, ReadTotals) else 0)
        return result

    monkeypatch.setattr("asyncio.to_thread", run_slowly)


def record_outside_requests(site: ClientSite) -> list[tuple[float, str]]:
    """Return a list that receives the time and path of each request that leaves the site."""
    requests: list[tuple[float, str]] = []

    def record_request(source: str, _destination: str, request: Request) -> None:
        if source.startswith("gate-"):
            requests.append(((site.get_time_seconds() - START_TIME_SECONDS) // 0.25 / 4, request.path))

    site.world.network.request_observers.append(record_request)
    return requests


@pytest.fixture
def no_idle_rechecks(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(LogReplica, "draw_recheck_delay_seconds", lambda _, **options: 3600)


@pytest.mark.usefixtures("no_idle_rechecks")
def test_vendor_hears_nothing_during_the_read_or_of_a_refused_release(
    day_directory: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def scenario(site: ClientSite) -> None:
        await asyncio.sleep(1)
        requests = record_outside_requests(site)
        release = asyncio.create_task(
            site.create_client().release(day_directory, WINDOW, query_names=["tasks"])
        )
        await asyncio.sleep(9.9)
        assert (requests, connection_times) == ([], [])
        assert (await release).exit_code == 0
        assert len(connection_times) == 1
        await site.submit_action(Pause())
        next_directory = await asyncio.to_thread(
            day_directory.rename, day_directory.with_name(str(START_DATE))
        )
        assert (await site.create_client().release(next_directory, START_DATE)).exit_code == 3
        assert len(connection_times) == 1

    connection_times: list[float] = []
    monkeypatch.setattr(
        Outbound,
        "open_mirror_connection",
        lambda _: connection_times.append(asyncio.get_running_loop().time()),
    )
    delay_reading(monkeypatch, 10)
    run_scenario(scenario, plan_toml=WIDE_PLAN_TOML)


@pytest.mark.usefixtures("no_idle_rechecks", "day_directory")
@pytest.mark.parametrize(
    ("read_seconds", "send_times"),
    [(0, [240]), (145, [240]), (149.5, [240]), (151, [240, 540]), (449, [240, 540])],
)
def test_vendor_sees_requests_only_at_fixed_offsets_from_send_times(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, read_seconds: float, send_times: list[int]
) -> None:
    async def scenario(site: ClientSite) -> None:
        await asyncio.sleep(1)
        requests = record_outside_requests(site)
        config = ScheduleConfig(
            directory=tmp_path,
            send_time=datetime.time(3, 4),
            retry_interval_seconds=300,
            equal_rows="count",
            ambiguous_rows="skip",
        )
        scheduler = asyncio.create_task(
            Scheduler(config, site.create_client, site.get_time_seconds, READ_OPTIONS).run()
        )
        await asyncio.sleep(1000)
        assert scheduler.cancel()
        check_times = [time - lead_seconds for time in send_times for lead_seconds in (10, 1.5)]
        assert set(requests) == {
            *itertools.product(check_times, ("/add-checkpoint", "/v1/mirror-head")),
            *((time - 1.5, "/v1/report") for time in send_times),
            *itertools.product(send_times[-1:], ("/add-checkpoint", "/v1/deliver")),
        }

    delay_reading(monkeypatch, read_seconds)
    run_scenario(scenario, plan_toml=WIDE_PLAN_TOML)


@pytest.mark.usefixtures("no_idle_rechecks", "day_directory")
def test_slow_proof_that_arrives_before_the_send_time_is_not_repeated(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        await asyncio.sleep(1)
        delay_requests(site.witnesses, 1.2)
        requests = record_outside_requests(site)
        config = ScheduleConfig(
            directory=tmp_path,
            send_time=datetime.time(3, 4),
            retry_interval_seconds=300,
            equal_rows="count",
            ambiguous_rows="skip",
        )
        scheduler = asyncio.create_task(
            Scheduler(config, site.create_client, site.get_time_seconds, READ_OPTIONS).run()
        )
        await asyncio.sleep(300)
        assert scheduler.cancel()
        assert "/v1/deliver" in {path for _, path in requests}
        assert max(time for time, path in requests if path == "/v1/report") < 240

    run_scenario(scenario, plan_toml=WIDE_PLAN_TOML)


@pytest.mark.parametrize("read_seconds", [0, 100, 140])
def test_scheduled_release_time_does_not_follow_the_time_spent_reading(
    day_directory: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, read_seconds: float
) -> None:
    async def scenario(site: ClientSite) -> None:
        times = record_request_times(site)
        config = ScheduleConfig(
            uri=tmp_path.as_uri(),
            send_time=datetime.time(3, 4),
            retry_interval_seconds=300,
            equal_rows="count",
            ambiguous_rows="skip",
        )
        scheduler = asyncio.create_task(
            Scheduler(config, site.create_client, site.get_time_seconds, READ_OPTIONS).run()
        )
        await asyncio.sleep(600)
        assert scheduler.cancel()
        expected = {RELEASE.path: START_TIME_SECONDS + 240}
        assert times == pytest.approx(expected, abs=0.1)

    delay_reading(monkeypatch, read_seconds)
    run_scenario(scenario, plan_toml=WIDE_PLAN_TOML)


@pytest.mark.parametrize("read_seconds", [0, 149.5])
def test_scheduled_narrow_release_has_its_vouchers_before_the_send_time(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, read_seconds: float
) -> None:
    writer = OutcomeWriter(tmp_path, WINDOW)
    writer.write_rows([{"contract_id": "a", "update": [1] * 4}])
    writer.mark_complete()

    async def scenario(site: ClientSite) -> None:
        times = record_request_times(site)
        config = ScheduleConfig(
            uri=tmp_path.as_uri(),
            send_time=datetime.time(3, 4),
            retry_interval_seconds=300,
            equal_rows="count",
            ambiguous_rows="skip",
        )
        scheduler = asyncio.create_task(
            Scheduler(config, site.create_client, site.get_time_seconds, READ_OPTIONS).run()
        )
        await asyncio.sleep(START_TIME_SECONDS + 239.8 - site.get_time_seconds())
        later_paths: list[str] = []
        site.world.network.request_observers.append(lambda *arguments: later_paths.append(arguments[2].path))
        await asyncio.sleep(5)
        assert scheduler.cancel()
        expected = {RELEASE.path: START_TIME_SECONDS + 240}
        assert times == pytest.approx(expected, abs=0.1)
        assert GET_ROSTER.path not in later_paths

    delay_reading(monkeypatch, read_seconds)
    run_scenario(scenario)
