"""A worker process: it terminates TLS for the connections that its state process hands to it.

It serves the paths of its `WorkerService`, and relays every other request. A replacement for a dead worker
runs this module as a program, with the control socket as stdin.
"""

import asyncio
import contextlib
import ctypes
import dataclasses
import gc
import logging
import os
import pickle
import random
import signal
import socket
import sys
import time
import traceback
from functools import partial
from typing import NoReturn

import msgspec
import uvloop

from egressgate import __version__
from egressgate.errors import EgressGateError, InputError, UnavailableError, UpgradeNeededError
from egressgate.node.allocator import reuse_freed_memory
from egressgate.node.directory import LocalDirectory
from egressgate.node.disk import MAX_CONCURRENT_DIRECTORY_JOBS
from egressgate.node.logs import configure_logging, log_loop_exception
from egressgate.node.thread_pool import ThreadPool
from egressgate.node.worker_environment import WORKER_ROLE, WorkerEnvironment, WorkerService
from egressgate.node.worker_messages import (
    MAX_MESSAGE_BYTES,
    Instruction,
    LogLine,
    SocketKind,
    WorkerReport,
    WorkerSetup,
)
from egressgate.transport.config import ReplicaConfig
from egressgate.transport.http_client import PooledHttpClient
from egressgate.transport.http_server import HttpServer, ServerLimits
from egressgate.transport.interfaces import BulkHandler, Request
from egressgate.transport.peer_network import WorkerPeerNetwork
from egressgate.transport.request_relay import WorkerRelayClient
from egressgate.transport.request_scheduler import BusyPolicy, RequestScheduler, Responder, Submission
from egressgate.transport.router import Router, RouteRule
from egressgate.transport.sockets import serve_socket
from egressgate.transport.timing import WORKER_CHECK_INTERVAL_SECONDS
from egressgate.transport.tls import ReloadableContext, create_client_context, create_server_context

LIMITS = ServerLimits(max_buffered_bytes=256 << 20, max_unsent_bytes=128 << 20)
# At a worker's full rate, this lasts a write to a cloud's object store, and a call to a replica.
INGEST_NODE_LIMITS = dataclasses.replace(LIMITS, max_unanswered_bytes=64 << 20)
MAX_THREAD_COUNT = 2
# Each connection brings a handshake, which delays the requests on the others.
MAX_INSTRUCTIONS_PER_ITERATION = 8
_PR_SET_PDEATHSIG = 1  # From linux/prctl.h.

logger = logging.getLogger("egressgate.node.worker_process")


class _ControlSocket:
    """Sends without blocking, from any thread. A message is dropped while the state process reads none."""

    def __init__(self, unix_socket: socket.socket) -> None:
        self.socket = unix_socket
        self.dropped_line_count = 0

    def send_message(self, message: WorkerReport | LogLine) -> bool:
        with contextlib.suppress(OSError):
            if len(data := msgspec.msgpack.encode(message)) <= MAX_MESSAGE_BYTES:
                return bool(self.socket.send(data))
        return False

    def write(self, line: str) -> None:
        self.dropped_line_count += not self.send_message(LogLine(line))


class _AbsentNetwork:
    """The `WorkerNetwork` of a node without peers."""

    def set_bulk_handler(self, handler: BulkHandler) -> None:
        """Do nothing: no call arrives."""

    async def call_bulk(self, member_id: int, request: bytes, timeout_seconds: float) -> bytes:
        raise UnavailableError("this node has no peers")


class _PathDispatcher:
    def __init__(
        self, service: WorkerService, relay: WorkerRelayClient, state_routes: list[RouteRule]
    ) -> None:
        self.scheduler = RequestScheduler(service, LIMITS.max_active_requests)
        self._paths = service.paths
        self._relay = relay
        self._state_router = Router()
        for rule in state_routes:
            self._state_router.add_route(rule, relay.send_request)

    def get_max_request_bytes(self, request: Request) -> int:
        handler = self.scheduler if request.path in self._paths else self._state_router
        return handler.get_max_request_bytes(request)

    def submit_request(self, request: Request, responder: Responder, policy: BusyPolicy) -> Submission:
        if request.peer is not None and request.peer.role == WORKER_ROLE:
            request = msgspec.structs.replace(request, peer=None)  # No certificate confers this role.
        dispatcher = self.scheduler if request.path in self._paths else self._relay
        return dispatcher.submit_request(request, responder, policy)


class _WorkerRuntime:
    def __init__(self, setup: WorkerSetup, control: _ControlSocket, relay: WorkerRelayClient) -> None:
        config = setup.config
        self._control = control
        self._reload_count = setup.reload_count
        self._has_reload_failed = False
        self._report_time = 0.0  # When the next report is due, on the monotonic clock.
        self._context = ReloadableContext(
            partial(create_server_context, config.tls, require_client_certificate=False)
        )
        self._contexts = [self._context]
        self._network, replica_http = None, None
        if isinstance(config, ReplicaConfig):
            self._network = WorkerPeerNetwork(config, setup.group)
            self._contexts += [self._network.server_context, self._network.client_context]
        else:
            self._contexts.append(ReloadableContext(partial(create_client_context, config.tls)))
            replica_http = PooledHttpClient(self._contexts[-1], config.tls, ("shard", "model-log"))
        directory_pool = ThreadPool("directory", MAX_CONCURRENT_DIRECTORY_JOBS)
        environment = WorkerEnvironment(
            random.SystemRandom(),
            lambda name: LocalDirectory(config.data_directory / name, directory_pool),
            relay.send_request,
            self._network or _AbsentNetwork(),
            ThreadPool("worker", MAX_THREAD_COUNT).run_job,
            replica_http=replica_http,
        )
        self.service = setup.create_service(environment)
        dispatcher = _PathDispatcher(self.service, relay, setup.state_routes)
        limits = LIMITS if isinstance(config, ReplicaConfig) else INGEST_NODE_LIMITS
        self.server = HttpServer(dispatcher.scheduler, limits, dispatcher)
        self._context.on_authority_removed = self.server.retire_connections

    def read_instructions(self) -> None:
        for _ in range(MAX_INSTRUCTIONS_PER_ITERATION):
            try:
                data, descriptors, *_ = socket.recv_fds(self._control.socket, MAX_MESSAGE_BYTES, 1)
            except BlockingIOError:
                return
            if not data:  # The state process has ended.
                os._exit(0)
            instruction = msgspec.msgpack.decode(data, type=Instruction)
            self._apply_settings(instruction)
            # Under overload, connections fill the control socket, and no request for a report gets through.
            if instruction.socket_kind is None or time.monotonic() >= self._report_time:
                self._send_report()
            for descriptor in descriptors:  # None arrives if this process has too many open files.
                tcp_socket = socket.socket(fileno=descriptor)
                if instruction.socket_kind is SocketKind.PEER and self._network is not None:
                    self._network.serve_socket(tcp_socket)
                else:
                    serve_socket(tcp_socket, self.server.create_connection, self._context)

    def _apply_settings(self, instruction: Instruction) -> None:
        if self._network is not None:
            self._network.raise_minimum_serials(instruction.minimum_serials)
        if instruction.reload_count != self._reload_count:
            self._reload_count, self._has_reload_failed = instruction.reload_count, False
            try:
                for context in self._contexts:
                    context.reload_files()
            except InputError as error:
                self._has_reload_failed = True
                logger.error("certificate reload failed: %s", error)

    def _send_report(self) -> None:
        self._report_time = time.monotonic() + WORKER_CHECK_INTERVAL_SECONDS
        metrics = {
            **self.service.collect_metrics(),
            **self.server.collect_metrics(),
            "certificate_reload_failed": float(self._has_reload_failed),
            "dropped_log_lines_total": self._control.dropped_line_count,
            "worker_cpu_seconds_total": time.process_time(),
        }
        self._control.send_message(WorkerReport(metrics))


async def _serve_connections(setup: WorkerSetup, control: _ControlSocket, stream: socket.socket) -> NoReturn:
    loop = asyncio.get_running_loop()
    loop.set_exception_handler(log_loop_exception)
    _, relay = await loop.create_unix_connection(WorkerRelayClient, sock=stream)
    runtime = _WorkerRuntime(setup, control, relay)
    loop.add_signal_handler(signal.SIGTERM, relay.is_closed.set)
    loop.add_reader(control.socket, runtime.read_instructions)
    service_task = loop.create_task(runtime.service.run())
    service_task.add_done_callback(lambda _: relay.is_closed.set())
    await relay.is_closed.wait()
    if service_task.done():
        logger.critical("the worker's service failed", exc_info=service_task.exception())
        os._exit(1)
    loop.remove_reader(control.socket)
    await runtime.server.close_connections()
    os._exit(0)  # A worker has nothing to save, and a thread may wait for a hung disk.


def run_worker(control_socket: socket.socket) -> NoReturn:
    """Serve until SIGTERM, or until the parent ends. This never returns into a forked caller's stack."""
    try:
        # Unlike the end of the control socket, this also ends a worker that is paused or hangs.
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0)
        reuse_freed_memory()
        for signal_number in (signal.SIGINT, signal.SIGHUP):  # The state process handles them.
            signal.signal(signal_number, signal.SIG_IGN)
        data, descriptors, *_ = socket.recv_fds(control_socket, MAX_MESSAGE_BYTES, 1)
        if not data:  # The state process has failed to start.
            os._exit(0)
        control_socket.setblocking(False)
        control = _ControlSocket(control_socket)
        setup: WorkerSetup = pickle.loads(data)
        configure_logging(setup.config.name, control, worker=setup.index)
        gc.freeze()  # A collection would write to, and so copy, the pages that it shares with its parent.
        try:
            if setup.version != __version__:
                raise UpgradeNeededError(f"egressgate {__version__} is installed; restart this node")
            uvloop.run(_serve_connections(setup, control, socket.socket(fileno=descriptors[0])))
        except Exception as error:
            logger.critical("the worker failed", exc_info=error)
            os._exit(error.exit_code if isinstance(error, EgressGateError) else 1)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(1)


if __name__ == "__main__":
    run_worker(socket.socket(fileno=sys.stdin.fileno()))
