"""A site whose days are released by an `egressgate releaser serve` process."""

import asyncio
import contextlib
import datetime
import os
import random
import sys
import time
import tomllib
from collections.abc import AsyncIterator, Mapping
from pathlib import Path

import tomli_w

from egressgate.errors import UnavailableError
from egressgate.releaser.writer import OutcomeWriter
from tests.history.events import ScheduledDay
from tests.history.recorder import Recorder
from tests.load.clients import WINDOW_COUNT, Batch, SiteClients
from tests.load.workload import LOAD_PLAN, write_outcomes
from tests.support.object_store import serve_object_store

RETRY_INTERVAL_SECONDS = 2
# A day that is marked just after reading began is read one interval later, and sent after the lead time.
MAX_DELAY_SECONDS = 1.5 * RETRY_INTERVAL_SECONDS
POLL_INTERVAL_SECONDS = 0.5
# Reading starts 8 s before each send time, and the last listing is 5 s before it.
STORE_INTERVAL_SECONDS = 16
MARKER_LEAD_SECONDS = 11
CHANGE_LEAD_SECONDS = (7, 8.2)
STORE_ROW_COUNTS = (500, 3000)  # Before and after the change. They differ by far more than the noise.


async def run_scheduled_releaser(
    directory: Path, clients: SiteClients, recorder: Recorder, duration_seconds: float, timeout_seconds: float
) -> None:
    """Complete one day after another, alternately in both formats. Then retry the last with other input."""
    outcome_directory = recorder.path.with_name(f"{clients.site}-days")
    outcome_directory.mkdir()
    schedule = {
        "directory": str(outcome_directory.resolve()),
        "retry_interval_seconds": RETRY_INTERVAL_SECONDS,
    }
    day_count = min(WINDOW_COUNT - 1, int(duration_seconds / RETRY_INTERVAL_SECONDS))
    batches: list[Batch] = []
    async with _run_scheduler(directory / "sites" / clients.site, schedule):
        for index in range(day_count):
            await asyncio.sleep(0.9 * duration_seconds / day_count)
            batches.append(batch := clients.take_batch(len(LOAD_PLAN.queries)))
            writer, source = OutcomeWriter(outcome_directory, batch.window), clients.inputs[index % 2]
            (writer.directory / source.name).hardlink_to(source)
            writer.mark_complete()
            recorder.write_event(
                ScheduledDay(
                    clients.site, str(batch.window), list(batch.query_names), time.time(), MAX_DELAY_SECONDS
                )
            )
        # A retry of a day that the scheduler missed would release it, and so hide that.
        if await _wait_for_releases(clients, batches, timeout_seconds) and batches:
            await clients.release_batch(batches[-1], timeout_seconds, len(batches) % 2)


async def run_store_releaser(
    directory: Path, clients: SiteClients, recorder: Recorder, duration_seconds: float, timeout_seconds: float
) -> None:
    """Publish a day to an object store before each send time. Replace its part before the last listing."""
    root, random_source = recorder.path.with_name(f"{clients.site}-store"), random.Random(clients.site)
    (root / "bucket/days").mkdir(parents=True)
    sources = [root / f"{row_count}.parquet" for row_count in STORE_ROW_COUNTS]
    for source, row_count in zip(sources, STORE_ROW_COUNTS, strict=True):
        recorder.write_event(
            write_outcomes(source, clients.site, random_source, row_count, clients.has_files)
        )
    counts = {query.name: STORE_ROW_COUNTS[1] for query in LOAD_PLAN.queries if query.kind == "count"}
    batches: list[Batch] = []
    with serve_object_store(root) as url_template:
        schedule = {
            "uri": url_template.format("bucket/days"),
            "completion": "success-file",
            "retry_interval_seconds": STORE_INTERVAL_SECONDS,
        }
        async with _run_scheduler(directory / "sites" / clients.site, schedule):
            for _ in range(min(WINDOW_COUNT - 1, int(duration_seconds / STORE_INTERVAL_SECONDS) - 2)):
                await asyncio.sleep((-time.time() - MARKER_LEAD_SECONDS) % STORE_INTERVAL_SECONDS)
                batches.append(batch := clients.take_batch(len(LOAD_PLAN.queries)))
                (day := root / f"bucket/days/{batch.window}").mkdir()
                (day / "part.parquet").hardlink_to(sources[0])
                (day / "_SUCCESS").touch()
                await asyncio.sleep(MARKER_LEAD_SECONDS - random_source.uniform(*CHANGE_LEAD_SECONDS))
                (root / "replacement").hardlink_to(sources[1])
                (root / "replacement").replace(day / "part.parquet")
                names, delay_seconds = list(batch.query_names), 1.5 * STORE_INTERVAL_SECONDS
                recorder.write_event(
                    ScheduledDay(clients.site, str(batch.window), names, time.time(), delay_seconds, counts)
                )
            await _wait_for_releases(clients, batches, timeout_seconds)


@contextlib.asynccontextmanager
async def _run_scheduler(site_directory: Path, schedule: Mapping[str, object]) -> AsyncIterator[None]:
    config = tomllib.loads((site_directory / "releaser.toml").read_text())
    config["unit_pattern"] = ".*"
    config["schedule"] = {
        "send_time": datetime.time(0),
        "catch_up_days": WINDOW_COUNT,
        "equal_rows": "count",
        "ambiguous_rows": "skip",
        **schedule,
    }
    config_file = site_directory / "scheduled-releaser.toml"
    config_file.write_text(tomli_w.dumps(config))
    command = [sys.executable, "-m", "egressgate", "releaser", "serve", "--config", str(config_file)]
    with config_file.with_suffix(".log").open("ab") as log_file:
        process = await asyncio.create_subprocess_exec(*command, stderr=log_file, env=dict(os.environ))
    try:
        yield
    finally:
        process.terminate()
        await process.wait()


async def _wait_for_releases(clients: SiteClients, batches: list[Batch], timeout_seconds: float) -> bool:
    """Return whether every key of `batches` was released within `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(UnavailableError):
            ledger = await clients.releaser.fetch_ledger(deadline - time.monotonic())
            if all(ledger.is_released(batch.window, name) for batch in batches for name in batch.query_names):
                return True
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
    return False
