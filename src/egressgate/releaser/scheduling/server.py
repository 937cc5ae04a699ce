"""The process behind `egressgate releaser serve`."""

import asyncio
import logging
import os
import signal
from contextlib import AsyncExitStack, suppress
from functools import partial
from pathlib import Path

import uvloop

from egressgate.authorization.replica_serials import get_serials_file
from egressgate.errors import InputError
from egressgate.node.logs import configure_logging, log_version
from egressgate.node.monitoring import create_monitoring_router
from egressgate.releaser.client import ReleaseClient
from egressgate.releaser.config import ReleaserConfig, ScheduleConfig
from egressgate.releaser.scheduling.scheduler import Scheduler
from egressgate.releaser.scheduling.sent_days import prepare_sent_days_file
from egressgate.releaser.sending.manual_days import get_manual_days_file
from egressgate.transport.certificates import read_expiry_time
from egressgate.transport.config import load_config
from egressgate.transport.http_server import serve_http
from egressgate.transport.site_config import read_time_seconds

logger = logging.getLogger(__name__)


def serve_releaser(config_path: Path, state_directory: Path | None = None) -> None:
    """Run the schedule until SIGTERM or SIGINT. Stopping is always safe. SIGHUP checks the certificates."""
    config = load_config(config_path, ReleaserConfig)
    if config.schedule is None:
        raise InputError(f'{config_path} needs a [schedule] table with directory = "..." or uri = "..."')
    if state_directory is not None and not (state_directory.is_dir() and os.access(state_directory, os.W_OK)):
        raise InputError(f"--state-directory {state_directory} is not a writable directory")
    sent_days_file = prepare_sent_days_file(
        state_directory or get_serials_file(config.tls).parent, config.site
    )
    configure_logging(f"{config.site}-releaser")
    log_version()
    uvloop.run(_run_schedule(config, config.schedule, sent_days_file))


async def _run_schedule(config: ReleaserConfig, schedule: ScheduleConfig, sent_days_file: Path) -> None:
    scheduler = Scheduler(
        schedule,
        partial(ReleaseClient, config),
        partial(read_time_seconds, config.clock_file),
        config.get_read_options(),
        sent_days_file,
        get_manual_days_file(config),
    )
    async with AsyncExitStack() as stack:
        async with ReleaseClient(config):
            pass  # An unreadable certificate or trust file stops the start, not the first night.
        if schedule.metrics_listen is not None:
            metrics = scheduler.metrics
            router = create_monitoring_router(
                metrics.is_ready, lambda: metrics.collect_metrics() | _read_expiry_metric(config), metrics
            )
            await stack.enter_async_context(serve_http(schedule.metrics_listen, router, context=None))
        task = asyncio.create_task(scheduler.run())
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, scheduler.request_check)
        logger.info("sending each completed day at %s UTC", schedule.send_time)
        with suppress(asyncio.CancelledError):
            await task


def _read_expiry_metric(config: ReleaserConfig) -> dict[str, float]:
    with suppress(InputError):  # The next attempt reports an unreadable certificate.
        return {"certificate_expiry_timestamp_seconds": read_expiry_time(config.tls).timestamp()}
    return {}
