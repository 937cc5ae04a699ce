"""The state process's side of its workers: it starts them, hands them connections, and replaces them.

Only the state process listens. So its port closes when it dies, and a paused worker gets no further
connection. journal/ingest-processes.md compares the alternatives.
"""

import asyncio
import collections
import contextlib
import fcntl
import logging
import os
import pickle
import random
import signal
import socket
import sys
import termios
from collections.abc import AsyncIterator, Callable, Iterator, Mapping
from dataclasses import dataclass, replace
from typing import NamedTuple

import msgspec

from egressgate import __version__
from egressgate.node import worker_process
from egressgate.node.logs import get_log_stream
from egressgate.node.worker_messages import (
    MAX_MESSAGE_BYTES,
    CreateWorkerService,
    Instruction,
    LogLine,
    SocketKind,
    WorkerReport,
    WorkerSetup,
)
from egressgate.storage.group_identity import GroupIdentity
from egressgate.transport.config import NodeConfig
from egressgate.transport.http_server import DRAIN_TIMEOUT_SECONDS
from egressgate.transport.request_relay import WorkerRelayServer
from egressgate.transport.request_scheduler import RequestScheduler
from egressgate.transport.router import RouteRule
from egressgate.transport.socket_acceptor import accept_sockets
from egressgate.transport.sockets import enable_keepalive
from egressgate.transport.timing import (
    HTTP_KEEPALIVE_INTERVAL_SECONDS,
    MAX_CALL_SECONDS,
    MIN_OVERDUE_SECONDS,
    WORKER_CHECK_INTERVAL_SECONDS,
    WORKER_TIMEOUT_SECONDS,
    draw_backoff_seconds,
)

_MESSAGE_DECODER = msgspec.msgpack.Decoder(WorkerReport | LogLine)

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class WorkerOptions:
    count: int
    create_service: CreateWorkerService  # It must be picklable.


class ChildProcess(NamedTuple):
    pid: int
    control_socket: socket.socket


@contextlib.contextmanager
def fork_workers(count: int) -> Iterator[list[ChildProcess]]:
    """Enter this before the process has a thread, a signing key or a locked file, which a child would share.

    On exit, it ends the children that `WorkerSupervisor.serve_clients` has not taken from the list.
    """
    children: list[ChildProcess] = []
    try:
        for _ in range(count):
            own_socket, child_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
            if (pid := os.fork()) == 0:
                for unix_socket in (own_socket, *(child.control_socket for child in children)):
                    unix_socket.close()
                worker_process.run_worker(child_socket)
            child_socket.close()
            children.append(ChildProcess(pid, own_socket))
        yield children
    finally:
        for child in children:
            os.kill(child.pid, signal.SIGKILL)
            os.waitpid(child.pid, 0)
            child.control_socket.close()


def _spawn_worker() -> ChildProcess:
    own_socket, child_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with child_socket:
        pid = os.posix_spawn(
            sys.executable,
            [sys.executable, "-P", "-m", worker_process.__name__],
            {**os.environ, "PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))},
            file_actions=[(os.POSIX_SPAWN_DUP2, child_socket.fileno(), 0)],
        )
    return ChildProcess(pid, own_socket)


class _WorkerHandle:
    """One process. Its `pid` cannot be reused until `wait_for_exit` has reaped it."""

    def __init__(self, child: ChildProcess, scheduler: RequestScheduler) -> None:
        self.pid, self._socket = child
        self.relay = WorkerRelayServer(scheduler)
        self.metrics: dict[str, float] = {}  # Empty until the worker has started.
        # Checks are counted, not timed, so a pause of the whole machine kills no worker.
        self.unanswered_check_count = 0
        self.has_reported = asyncio.Event()  # Since the last request for a report.
        self._socket.setblocking(False)

    async def send_setup(self, setup: WorkerSetup) -> None:
        loop, (own_stream, child_stream) = asyncio.get_running_loop(), socket.socketpair()
        with child_stream, contextlib.suppress(OSError):  # If the worker has died, `relay` closes at once.
            socket.send_fds(self._socket, [pickle.dumps(setup)], [child_stream.fileno()])
        loop.add_reader(self._socket, self._read_messages)
        await loop.create_unix_connection(lambda: self.relay, sock=own_stream)

    def send_instruction(self, instruction: Instruction, *descriptors: int) -> bool:
        with contextlib.suppress(OSError):
            return bool(socket.send_fds(self._socket, [msgspec.msgpack.encode(instruction)], descriptors))
        return False

    def is_running(self) -> bool:
        return bool(self.metrics) and self.unanswered_check_count <= 1

    def count_unread_bytes(self) -> int:
        return int.from_bytes(fcntl.ioctl(self._socket, termios.TIOCOUTQ, bytes(4)), sys.byteorder)

    async def wait_for_exit(self) -> int:
        """Kill the process if it still runs, and return its exit code."""
        os.kill(self.pid, signal.SIGKILL)
        _, status = await asyncio.to_thread(os.waitpid, self.pid, 0)
        self._read_messages()
        asyncio.get_running_loop().remove_reader(self._socket)
        self._socket.close()
        return os.waitstatus_to_exitcode(status)

    def _read_messages(self) -> None:
        while True:
            try:
                data = self._socket.recv(MAX_MESSAGE_BYTES)
            except BlockingIOError:
                return
            except ConnectionResetError:  # The worker left instructions unread. Its last lines follow.
                continue
            if not data:
                asyncio.get_running_loop().remove_reader(self._socket)
                return
            if isinstance(message := _MESSAGE_DECODER.decode(data), LogLine):
                get_log_stream().write(message.text)
            else:
                self.metrics = message.metrics
                self.unanswered_check_count = 0
                self.has_reported.set()


class WorkerSupervisor:
    def __init__(
        self,
        config: NodeConfig,
        group: GroupIdentity,
        create_service: CreateWorkerService,
        scheduler: RequestScheduler,
        state_routes: list[RouteRule],
        get_minimum_serials: Callable[[], dict[int, int]],
    ) -> None:
        self._setup = WorkerSetup(__version__, 0, config, group, create_service, state_routes, 0)
        self._address = config.listen
        self._scheduler = scheduler
        self._get_minimum_serials = get_minimum_serials
        self._workers: collections.deque[_WorkerHandle] = collections.deque()  # Least recently chosen first.
        self._tasks: list[asyncio.Task[None]] = []
        self._reload_count = self._restart_count = 0
        self._former_totals: collections.Counter[str] = collections.Counter()  # The dead workers' counters.
        self._is_stopping = False

    @contextlib.asynccontextmanager
    async def serve_clients(self, children: list[ChildProcess]) -> AsyncIterator[list[asyncio.Task[None]]]:
        """Yield tasks that end only on a defect. On exit, complete requests get time to finish."""
        self._tasks = [asyncio.create_task(self._keep_worker(*pair)) for pair in enumerate(children)]
        children.clear()
        try:
            with accept_sockets(self._address, self._hand_over_client) as listeners:
                for listener in listeners:
                    enable_keepalive(listener, HTTP_KEEPALIVE_INTERVAL_SECONDS)
                yield self._tasks
        finally:
            self._is_stopping = True
            for worker in self._workers:
                os.kill(worker.pid, signal.SIGTERM)
            await asyncio.wait(self._tasks, timeout=2 * DRAIN_TIMEOUT_SECONDS)
            for worker in self._workers:
                os.kill(worker.pid, signal.SIGKILL)
            await asyncio.wait(self._tasks, timeout=WORKER_TIMEOUT_SECONDS)
            self._scheduler.cancel_handlers()

    def hand_over_peer(self, tcp_socket: socket.socket) -> None:
        if not self._hand_over_socket(tcp_socket, SocketKind.PEER):
            tcp_socket.close()

    def reload_certificates(self) -> None:
        self._reload_count += 1
        for worker in self._workers:
            self._request_report(worker)

    def is_ready(self) -> bool:
        return any(worker.metrics for worker in self._workers)

    async def refresh_metrics(self) -> None:
        """A worker that does not report in time keeps its last values."""
        for worker in (workers := list(self._workers)):
            self._request_report(worker)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(MIN_OVERDUE_SECONDS):
                for worker in workers:
                    await worker.has_reported.wait()

    def collect_metrics(self) -> Mapping[str, float]:
        metrics = self._former_totals.copy()
        metrics.update(
            workers_configured=len(self._tasks),
            workers_running=sum(worker.is_running() for worker in self._workers),
            worker_restarts_total=self._restart_count,
            http_active_requests=-len(self._scheduler.queue),  # A worker counts these as active.
            http_queued_requests=len(self._scheduler.queue),
        )
        for worker in self._workers:
            metrics.update(worker.metrics)
        return metrics

    def _hand_over_client(self, tcp_socket: socket.socket) -> bool:
        return self._hand_over_socket(tcp_socket, SocketKind.CLIENT)

    def _hand_over_socket(self, tcp_socket: socket.socket, kind: SocketKind) -> bool:
        """The workers take turns, except that one with a backlog, such as a paused one, is passed over."""
        instruction = Instruction(self._reload_count, self._get_minimum_serials(), kind)
        running = [worker for worker in self._workers if worker.is_running()]
        worker = min(running or self._workers, key=_WorkerHandle.count_unread_bytes, default=None)
        if worker is None or not worker.send_instruction(instruction, tcp_socket.fileno()):
            return False
        tcp_socket.close()
        self._workers.remove(worker)
        self._workers.append(worker)
        return True

    def _request_report(self, worker: _WorkerHandle) -> None:
        worker.has_reported.clear()
        worker.send_instruction(Instruction(self._reload_count, self._get_minimum_serials(), None))

    async def _keep_worker(self, index: int, child: ChildProcess | None) -> None:
        failure_count = 0
        while child is not None or not self._is_stopping:
            try:
                worker = _WorkerHandle(child or _spawn_worker(), self._scheduler)
            except OSError as error:
                logger.error("cannot start worker %d: %s", index, error)
            else:
                exit_code = await self._run_worker(index, worker)
                if self._is_stopping:
                    return
                logger.warning("worker %d (process %d) ended with code %d", index, worker.pid, exit_code)
                self._restart_count += 1
                failure_count = 0 if worker.metrics else failure_count
            child, failure_count = None, failure_count + 1
            await asyncio.sleep(draw_backoff_seconds(failure_count, random.SystemRandom()))

    async def _run_worker(self, index: int, worker: _WorkerHandle) -> int:
        await worker.send_setup(replace(self._setup, index=index, reload_count=self._reload_count))
        self._workers.append(worker)
        while not (worker.relay.is_closed.is_set() or self._is_stopping):
            self._request_report(worker)
            worker.unanswered_check_count += 1
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(WORKER_CHECK_INTERVAL_SECONDS):
                    await worker.relay.is_closed.wait()
            silent_seconds = worker.unanswered_check_count * WORKER_CHECK_INTERVAL_SECONDS
            if silent_seconds >= (WORKER_TIMEOUT_SECONDS if worker.metrics else MAX_CALL_SECONDS):
                logger.warning("killing worker %d, which has not answered for %g s", index, silent_seconds)
                break
        else:
            await worker.relay.is_closed.wait()
        self._workers.remove(worker)
        self._former_totals.update(
            {key: value for key, value in worker.metrics.items() if key.endswith("_total")}
        )
        return await worker.wait_for_exit()
