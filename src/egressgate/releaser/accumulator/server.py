"""The process behind `egressgate accumulator serve`."""

import asyncio
import logging
import signal
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack
from pathlib import Path

import uvloop

from egressgate.errors import InputError
from egressgate.node.core_dumps import disable_core_dumps
from egressgate.node.logs import configure_logging, get_log_stream, log_version
from egressgate.node.monitoring import create_monitoring_router
from egressgate.releaser.accumulator.config import AccumulatorConfig, load_unit_hash_key
from egressgate.releaser.accumulator.plan_source import PlanSource
from egressgate.releaser.accumulator.timing import CHECKPOINT_INTERVAL_SECONDS
from egressgate.transport.certificates import read_expiry_time
from egressgate.transport.config import load_config, load_signing_key
from egressgate.transport.http_client import CertificateReloadingClient, create_internal_client
from egressgate.transport.http_server import serve_http

logger = logging.getLogger(__name__)


def serve_accumulator(config_path: Path, _: Callable[[], float] | None = None) -> None:
    """Serve until SIGTERM or SIGINT, and then flush. SIGHUP reloads the certificates. It reads no clock."""
    config = load_config(config_path, AccumulatorConfig)
    configure_logging(config.name)
    log_version()
    disable_core_dumps()
    try:
        uvloop.run(_serve_trainers(config))
    finally:
        get_log_stream().wait_until_written()  # A forked node exits without `atexit`.


async def _serve_trainers(config: AccumulatorConfig) -> None:
    # pyarrow starts threads, which a cluster's launcher must not have when it forks.
    from egressgate.releaser.accumulator.listener import TrainerListener
    from egressgate.releaser.accumulator.open_sums import OpenSums
    from egressgate.releaser.accumulator.service import AccumulatorService
    from egressgate.releaser.accumulator.stored_sum import SumSettings
    from egressgate.releaser.parts.summed_format import UnitRules
    from egressgate.releaser.sources.checksums import count_hashing_threads
    from egressgate.releaser.stores.locations import resolve_location

    def record_certificates() -> None:
        certificate_metrics["certificate_expiry_timestamp_seconds"] = read_expiry_time(config.tls).timestamp()
        certificate_metrics["certificate_reload_failed"] = False

    def reload_certificates() -> None:
        try:
            listener.reload_certificates()
            record_certificates()
            logger.info("reloaded certificates")
        except InputError as error:
            logger.error("certificate reload failed: %s", error)
            certificate_metrics["certificate_reload_failed"] = True

    def is_ready() -> bool:
        return plans.has_answer and not is_stopping.is_set()

    def collect_metrics() -> dict[str, float]:
        own_metrics = {"ready": is_ready(), "dropped_log_lines_total": get_log_stream().dropped_line_count}
        return certificate_metrics | own_metrics | service.collect_metrics()

    loop, is_stopping, certificate_metrics = asyncio.get_running_loop(), asyncio.Event(), dict[str, float]()
    resolve_location(config.get_location())  # An invalid URL stops the start, not the first trainer.
    settings = SumSettings(
        load_signing_key(config.key_file),
        load_unit_hash_key(config.unit_hash_key_file),
        UnitRules.from_options(config.get_read_options()),
        ThreadPoolExecutor(count_hashing_threads(), "columns"),
    )
    async with AsyncExitStack() as stack:
        http = await stack.enter_async_context(create_internal_client(config.tls, ["gate"]))
        plans = PlanSource(config, CertificateReloadingClient(http))
        service = AccumulatorService(OpenSums(config, settings, plans.fetch_plan), settings.unit_hash_key)
        listener = TrainerListener(config.listen, config.tls, service)
        record_certificates()
        loop.add_signal_handler(signal.SIGTERM, is_stopping.set)
        loop.add_signal_handler(signal.SIGINT, is_stopping.set)
        loop.add_signal_handler(signal.SIGHUP, reload_certificates)
        if config.metrics_listen is not None:
            router = create_monitoring_router(is_ready, collect_metrics)
            await stack.enter_async_context(serve_http(config.metrics_listen, router, context=None))
        stack.callback(loop.create_task(plans.poll_forever()).cancel)
        with listener.serve_connections():
            logger.info("listening on %s", config.listen)
            while not is_stopping.is_set():
                try:
                    await asyncio.wait_for(is_stopping.wait(), CHECKPOINT_INTERVAL_SECONDS)
                except TimeoutError:
                    await asyncio.to_thread(service.write_checkpoints)
        logger.info("stopping")
        await asyncio.to_thread(service.write_checkpoints, is_stopping=True)
