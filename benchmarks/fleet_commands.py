"""One site's night as sites run it: under the scheduler of `releaser serve`, or as the `release` command."""

import asyncio
import contextlib
import dataclasses
import datetime
import sys
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec

from egressgate.releaser.client import ReleaseClient
from egressgate.releaser.config import ReleaserConfig, ScheduleConfig
from egressgate.releaser.reports import ReleaseReport
from egressgate.releaser.scheduling.scheduler import Scheduler
from egressgate.releaser.writer import OutcomeWriter
from egressgate.transport.config import load_config

RELEASE_TIMEOUT_SECONDS = 600.0
RETRY_INTERVAL_SECONDS = 8  # The scheduler starts to read half of it before the send time.
_STARTUP_SECONDS = 1
SCHEDULER_START_LEAD_SECONDS = RETRY_INTERVAL_SECONDS / 2 + _STARTUP_SECONDS

Call = tuple[float, float, ReleaseReport]  # The start and the end are in POSIX seconds.


async def run_scheduled_release(
    config_file: Path,
    outcome_file: Path,
    window: datetime.date,
    send_time: float,
    resources: contextlib.AsyncExitStack,
) -> Call:
    """Complete a day that has only `outcome_file`, and release it with `run_scheduler`."""
    config = ScheduleConfig(
        directory=outcome_file.with_suffix(""),
        retry_interval_seconds=RETRY_INTERVAL_SECONDS,
        catch_up_days=1,
        equal_rows="count",
    )
    writer = OutcomeWriter(config.directory, window)
    (writer.directory / outcome_file.name).hardlink_to(outcome_file)
    writer.mark_complete()
    return await run_scheduler(config_file, config, window, send_time, resources)


async def run_scheduler(
    config_file: Path,
    config: ScheduleConfig,
    window: datetime.date,
    send_time: float,
    resources: contextlib.AsyncExitStack,
) -> Call:
    """Run the scheduler with its send time at `send_time`. It keeps running until `resources` closes."""
    result: asyncio.Future[Call] = asyncio.get_running_loop().create_future()

    class RecordingClient(ReleaseClient):
        async def submit_totals(
            self, encoded_plan: bytes, payloads: Mapping[str, bytes], window: datetime.date, **options: Any
        ) -> ReleaseReport:
            # The scheduler itself stops waiting at "logged", but the benchmark times the receipt.
            options |= {"wait_for": "delivered", "timeout_seconds": RELEASE_TIMEOUT_SECONDS}
            report = await super().submit_totals(encoded_plan, payloads, window, **options)
            result.set_result((send_time, time.time(), report))
            return report

    # Each night has another window, so the scheduler's clock shows the day after it.
    due_time = datetime.datetime.combine(window + datetime.timedelta(days=1), config.send_time, datetime.UTC)
    offset_seconds = due_time.timestamp() - send_time
    await asyncio.sleep(send_time - config.retry_interval_seconds / 2 - _STARTUP_SECONDS - time.time())
    scheduler = Scheduler(
        msgspec.structs.replace(config, ambiguous_rows="skip"),
        lambda: RecordingClient.from_config_file(config_file),
        lambda: time.time() + offset_seconds,
        dataclasses.replace(load_config(config_file, ReleaserConfig).get_read_options(), unit_pattern=".*"),
    )
    resources.callback(asyncio.create_task(scheduler.run()).cancel)
    return await asyncio.wait_for(result, RELEASE_TIMEOUT_SECONDS)


async def run_release_command(
    config_file: Path, outcome_file: Path, window: datetime.date, start_time: float
) -> Call:
    """Start `egressgate release` at `start_time`. The call ends when the process has exited."""
    await asyncio.sleep(start_time - time.time())
    process = await asyncio.create_subprocess_exec(
        Path(sys.executable).with_name("egressgate"),
        *("release", outcome_file, "--window", str(window), "--config", config_file, "--json"),
        *("--timeout", str(RELEASE_TIMEOUT_SECONDS)),
        stdout=asyncio.subprocess.PIPE,
    )
    output, _ = await process.communicate()
    return start_time, time.time(), msgspec.json.decode(output, type=ReleaseReport)
