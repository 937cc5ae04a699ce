"""A site whose days are released by an `egressgate releaser serve` process."""

import asyncio
import contextlib
import datetime
import sys
import time
import tomllib
from pathlib import Path

import tomli_w

from egressgate.errors import UnavailableError
from egressgate.releaser.writer import OutcomeWriter
from tests.history.events import ScheduledDay
from tests.history.recorder import Recorder
from tests.load.clients import WINDOW_COUNT, Batch, SiteClients
from tests.load.workload import LOAD_PLAN

RETRY_INTERVAL_SECONDS = 2
# A day that is marked just after reading began is read one interval later, and sent after the lead time.
MAX_DELAY_SECONDS = 1.5 * RETRY_INTERVAL_SECONDS
POLL_INTERVAL_SECONDS = 0.5


async def run_scheduled_releaser(
    directory: Path, clients: SiteClients, recorder: Recorder, duration_seconds: float, timeout_seconds: float
) -> None:
    """Complete one day after another, alternately in both formats. Then retry the last with other input."""
    outcome_directory = recorder.path.with_name(f"{clients.site}-days")
    config_file = _write_config(directory / "sites" / clients.site / "releaser.toml", outcome_directory)
    command = [sys.executable, "-m", "egressgate", "releaser", "serve", "--config", str(config_file)]
    day_count = min(WINDOW_COUNT - 1, int(duration_seconds / RETRY_INTERVAL_SECONDS))
    batches: list[Batch] = []
    async with contextlib.AsyncExitStack() as stack:
        log_file = stack.enter_context(outcome_directory.with_suffix(".log").open("ab"))
        process = await asyncio.create_subprocess_exec(*command, stderr=log_file)
        stack.push_async_callback(process.wait)
        stack.callback(process.terminate)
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


def _write_config(releaser_file: Path, outcome_directory: Path) -> Path:
    outcome_directory.mkdir()
    schedule = {
        "directory": str(outcome_directory.resolve()),
        "send_time": datetime.time(0),
        "retry_interval_seconds": RETRY_INTERVAL_SECONDS,
        "catch_up_days": WINDOW_COUNT,
    }
    config_file = releaser_file.with_name("scheduled-releaser.toml")
    config_file.write_text(tomli_w.dumps(tomllib.loads(releaser_file.read_text()) | {"schedule": schedule}))
    return config_file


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
