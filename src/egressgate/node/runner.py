"""Runs one `Service` as a process: real sockets, disks, clocks and signals.

Importing this module starts no thread and creates no random state, so a parent may preload it and fork.
"""

import asyncio
import gc
import logging
import os
import random
import resource
import signal
import time
from collections.abc import Callable, Mapping
from contextlib import AsyncExitStack
from functools import partial
from typing import cast

import uvloop

from egressgate.errors import EgressGateError, InputError
from egressgate.node.core_dumps import disable_core_dumps
from egressgate.node.disk import open_disk
from egressgate.node.environment import Environment, Service
from egressgate.node.file_follower import FileFollower
from egressgate.node.highest_serial import HighestSerialHandler
from egressgate.node.logs import configure_logging, get_log_stream, log_loop_exception, log_version
from egressgate.node.marker_owner import delete_foreign_marker
from egressgate.node.monitoring import create_monitoring_router
from egressgate.node.restore import finish_restore
from egressgate.node.revocations import get_revocations_file, load_revocations
from egressgate.node.thread_pool import ThreadPool
from egressgate.node.worker_environment import StateService
from egressgate.node.worker_supervisor import ChildProcess, WorkerOptions, WorkerSupervisor, fork_workers
from egressgate.storage.group_identity import GroupBinding, bind_data_directory
from egressgate.transport.certificates import read_expiry_time
from egressgate.transport.config import NodeConfig, ReplicaConfig
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.http_server import DEFAULT_LIMITS, serve_http
from egressgate.transport.interfaces import PeerNetwork
from egressgate.transport.peer_network import TlsPeerNetwork
from egressgate.transport.request_scheduler import RequestScheduler
from egressgate.transport.tls import ReloadableContext, create_server_context

SHUTDOWN_TIMEOUT_SECONDS = 5.0
MAX_THREAD_COUNT = min(32, (os.cpu_count() or 1) + 4)  # As in `ThreadPoolExecutor`.

CreateService = Callable[[Environment, PeerNetwork | None], Service]

logger = logging.getLogger(__name__)


def run_node(
    config: NodeConfig,
    create_service: CreateService,
    *,
    binding: GroupBinding,
    require_client_certificate: bool,
    get_time_seconds: Callable[[], float] = time.time,
    workers: WorkerOptions | None = None,
) -> None:
    """Serve until SIGTERM or SIGINT, then return. SIGHUP reloads the certificates.

    With `workers`, the node's service is a `StateService`, and they serve its clients.
    Raises `InputError` if the node cannot start, and `SystemExit` with a non-zero code if the service fails.
    """
    disable_core_dumps()
    _, max_open_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_open_files, max_open_files))
    with fork_workers(workers.count if workers else 0) as children:
        configure_logging(config.name)
        log_version()
        arguments = (binding, require_client_certificate, get_time_seconds, workers, children)
        try:
            exit_code = uvloop.run(_serve_node(config, create_service, *arguments))
        finally:
            get_log_stream().wait_until_written()  # A forked node exits without `atexit`.
    if exit_code != 0:
        raise SystemExit(exit_code)


def reduce_collections() -> None:
    """Tune the garbage collector for a node that holds a fleet's state, and no un-noised totals.

    By default each burst promotes enough short-lived objects to start a full collection, which stops the
    event loop for longer than a client waits before it hedges (journal/overload.md).
    """
    gc.set_threshold(20_000, 10, 50)


class _NodeState:
    """The certificates and metric sources of the running node."""

    def __init__(self, config: NodeConfig) -> None:
        self.contexts: list[ReloadableContext] = []
        self.metric_sources: list[Callable[[], Mapping[str, float]]] = []
        self.supervisor: WorkerSupervisor | None = None
        self._config = config
        self._expiry_time_seconds = self._read_expiry_time_seconds()
        self._has_reload_failed = False

    def reload_certificates(self) -> None:
        if self.supervisor is not None:
            self.supervisor.reload_certificates()
        try:
            for context in self.contexts:
                context.reload_files()
            self._expiry_time_seconds = self._read_expiry_time_seconds()
        except InputError as error:
            self._has_reload_failed = True
            logger.error("certificate reload failed: %s", error)
        else:
            self._has_reload_failed = False
            logger.info("reloaded certificates")

    def collect_metrics(self) -> dict[str, float]:
        metrics = {
            "certificate_expiry_timestamp_seconds": self._expiry_time_seconds,
            "certificate_reload_failed": float(self._has_reload_failed),
            "dropped_log_lines_total": get_log_stream().dropped_line_count,
        }
        for collect_metrics in self.metric_sources:
            metrics.update(collect_metrics())
        for name, value in self.supervisor.collect_metrics().items() if self.supervisor else ():
            metrics[name] = metrics.get(name, 0) + value
        return metrics | {"certificate_reload_failed": min(metrics["certificate_reload_failed"], 1)}

    async def refresh_metrics(self) -> None:
        if self.supervisor is not None:
            await self.supervisor.refresh_metrics()

    def _read_expiry_time_seconds(self) -> float:
        return read_expiry_time(self._config.tls).timestamp()


async def _serve_node(
    config: NodeConfig,
    create_service: CreateService,
    binding: GroupBinding,
    require_client_certificate: bool,
    get_time_seconds: Callable[[], float],
    workers: WorkerOptions | None,
    children: list[ChildProcess],
) -> int:
    loop = asyncio.get_running_loop()
    loop.set_exception_handler(log_loop_exception)
    state = _NodeState(config)
    is_stopping = asyncio.Event()
    loop.add_signal_handler(signal.SIGTERM, is_stopping.set)
    loop.add_signal_handler(signal.SIGINT, is_stopping.set)
    loop.add_signal_handler(signal.SIGHUP, state.reload_certificates)
    context = ReloadableContext(
        partial(create_server_context, config.tls, require_client_certificate=require_client_certificate)
    )
    # Resources close in reverse order: requests drain while the service and its links still run.
    async with AsyncExitStack() as stack:
        threads = ThreadPool("worker", MAX_THREAD_COUNT)
        stack.callback(threads.close_pool)
        disk = stack.enter_context(open_disk(config.data_directory, config.runtime_directory))
        bind_data_directory(config.data_directory, binding)
        finish_restore(config.data_directory, disk, get_time_seconds())
        delete_foreign_marker(config, disk)
        http = await stack.enter_async_context(create_outbound_client(config.outbound))
        network = TlsPeerNetwork(config, binding.identity) if isinstance(config, ReplicaConfig) else None
        environment = Environment(
            get_time_seconds,
            random.SystemRandom(),
            disk,
            http,
            threads.run_job,
            http.open_connection,
            http.check_connection,
            time.thread_time,
            FileFollower(get_revocations_file(config.tls), load_revocations).get_content,
            http.context.list_authorities,
        )
        service = create_service(environment, network)
        state.contexts.append(context)

        def is_ready() -> bool:
            return service.is_ready() and (state.supervisor is None or state.supervisor.is_ready())

        state.metric_sources += [service.collect_metrics, lambda: {"ready": float(is_ready())}]

        tasks = [loop.create_task(service.run())]
        stack.push_async_callback(_cancel_tasks, tasks)
        await asyncio.sleep(0)  # The service opens its stored state before any frame or request arrives.
        if network is not None:
            await stack.enter_async_context(network.serve_links())
            tasks.append(loop.create_task(network.wait_for_failure()))
            state.contexts += [network.server_context, network.client_context]
            state.metric_sources.append(network.collect_metrics)
        state.contexts.append(http.context)  # Last, so that an invalid `outbound.ca_file` delays no other.
        handler = HighestSerialHandler(service, network, environment.get_revocations)
        if workers is not None:
            supervisor = state.supervisor = WorkerSupervisor(
                config,
                binding.identity,
                workers.create_service,
                RequestScheduler(handler, DEFAULT_LIMITS.max_active_requests),
                handler.list_own_rules() + cast(StateService, service).list_route_rules(),
                network.get_minimum_serials if network else dict,
            )
            if network is not None:
                network.hand_over_socket = supervisor.hand_over_peer
            tasks += await stack.enter_async_context(supervisor.serve_clients(children))
        else:
            server = await stack.enter_async_context(serve_http(config.listen, handler, context))
            state.metric_sources.append(server.collect_metrics)
            context.on_authority_removed = server.retire_connections
        if config.metrics_listen is not None:
            router = create_monitoring_router(
                lambda: is_ready() and not is_stopping.is_set(),
                state.collect_metrics,
                refresh_metrics=state.refresh_metrics,
            )
            await stack.enter_async_context(serve_http(config.metrics_listen, router, context=None))
        logger.info("listening on %s", config.listen)

        tasks.append(loop.create_task(_stop_when_signalled(service, is_stopping)))
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return _report_exit(tasks)


async def _stop_when_signalled(service: Service, is_stopping: asyncio.Event) -> None:
    await is_stopping.wait()
    logger.info("stopping")
    try:
        async with asyncio.timeout(SHUTDOWN_TIMEOUT_SECONDS):
            await service.prepare_shutdown()
    except TimeoutError:
        logger.warning("shutdown preparation did not finish within %g s", SHUTDOWN_TIMEOUT_SECONDS)


def _report_exit(tasks: list[asyncio.Task[None]]) -> int:
    """Return the exit code. The last task is the only one that may finish."""
    for task in tasks:
        if not task.done():
            continue
        error = None if task.cancelled() else task.exception()
        if error is None and task is tasks[-1]:
            return 0
        logger.critical("the service failed", exc_info=error)
        return error.exit_code if isinstance(error, EgressGateError) else 1
    raise RuntimeError("no task has finished")


async def _cancel_tasks(tasks: list[asyncio.Task[None]]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks, timeout=SHUTDOWN_TIMEOUT_SECONDS)
