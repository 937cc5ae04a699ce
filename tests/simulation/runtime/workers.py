"""The worker processes of a simulated shard replica, which can be killed, paused or slow by themselves."""

import asyncio
import random
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar

from egressgate.errors import UnavailableError
from egressgate.node.environment import Environment
from egressgate.node.worker_environment import WorkerEnvironment
from egressgate.shard.ingest_worker import IngestSettings, IngestWorker
from egressgate.shard.service import ShardService
from egressgate.transport.interfaces import BulkHandler, Request, Response
from tests.simulation.runtime.disk import Drive, FakeDisk
from tests.simulation.runtime.loop import Process
from tests.simulation.runtime.network import FakePeerNetwork

WORKER_COUNT = 2
MAX_STEP_SECONDS = 0.0002  # Of a write, and of each direction of a call to the state process.
_WORKER_CALL_PREFIX = b"\xc1"  # No MessagePack value starts with it.

Result = TypeVar("Result")


async def _run_in_process(process: Process, coroutine: Coroutine[Any, Any, Result]) -> Result:
    """The task outlasts a caller that is cancelled, as the handler of a closed connection does."""
    await asyncio.wait([task := process.create_task(coroutine)])
    if task.cancelled() or not process.is_alive:
        raise UnavailableError(f"a process on {process.name} has died")
    return task.result()


class SimulatedWorker:
    """Its pool's `environment` and `peers` are those of the state process."""

    def __init__(self, pool: "WorkerPool") -> None:
        self.process = Process(pool.state_process.name)
        self.max_step_seconds = MAX_STEP_SECONDS
        self.bulk_handler: BulkHandler
        self._pool = pool
        self.disk = disk = FakeDisk(pool.drive)
        disk.wait_for_write = self._wait_for_step
        self.process.exit_callbacks.append(disk.detach)
        environment = WorkerEnvironment(
            random.Random(pool.random.getrandbits(64)),
            disk.open_directory,
            self._send_to_state,
            self,
            pool.environment.run_in_worker,
            pool.environment.object_client,
        )
        settings = pool.service.replica.settings
        self.logic = IngestWorker(IngestSettings(settings.shard, settings.member_count), environment)
        task = self.process.create_task(self.logic.run())
        task.add_done_callback(lambda _: task.cancelled() or task.result())  # An error ends the simulation.

    def set_bulk_handler(self, handler: BulkHandler) -> None:
        self.bulk_handler = handler

    async def call_bulk(self, member_id: int, request: bytes, timeout_seconds: float) -> bytes:
        return await self._pool.peers.call_bulk(member_id, _WORKER_CALL_PREFIX + request, timeout_seconds)

    async def _send_to_state(self, request: Request) -> Response:
        await self._wait_for_step()
        response = await _run_in_process(self._pool.state_process, self._pool.service.handle_request(request))
        await self._wait_for_step()
        return response

    def _wait_for_step(self) -> Awaitable[None]:
        return asyncio.sleep(self._pool.random.random() * self.max_step_seconds)


class WorkerPool:
    """Serves a replica's port. Each request and each call of a peer's worker goes to any live worker."""

    def __init__(
        self,
        service: ShardService,
        state_process: Process,
        environment: Environment,
        peers: FakePeerNetwork,
        drive: Drive,
        generator: random.Random,
    ) -> None:
        self.service = service
        self.state_process = state_process
        self.environment = environment
        self.peers = peers
        self.drive = drive
        self.random = generator
        self.workers = [SimulatedWorker(self) for _ in range(WORKER_COUNT)]
        self._state_handler = peers._bulk_handler
        peers.set_bulk_handler(self._handle_bulk_call)
        state_process.exit_callbacks.append(self.kill_workers)

    def get_max_request_bytes(self, request: Request) -> int:
        return self.service.get_max_request_bytes(request)

    async def handle_request(self, request: Request) -> Response:
        if request.path not in IngestWorker.paths or (worker := self._select_worker()) is None:
            return await self.service.handle_request(request)
        try:
            return await _run_in_process(worker.process, worker.logic.handle_request(request))
        except UnavailableError:
            raise asyncio.CancelledError from None  # The client sees its connection close.

    def collect_metric(self, name: str) -> float:
        return sum(worker.logic.collect_metrics()[name] for worker in self.workers)

    def inject_fault(self, schedule_undo: Callable[[Callable[[], None]], None]) -> str:
        """Kill, pause or slow a worker, and return which of these it did."""
        worker = self.random.choice(self.workers)
        if (fault := self.random.choice(("kill", "pause", "slow"))) == "kill":
            worker.process.kill()
        elif fault == "pause":
            worker.process.pause()
        else:
            worker.max_step_seconds = self.random.choice((0.02, 0.5, 3.0))
        schedule_undo(lambda: self._heal_worker(worker))
        return fault

    def heal_workers(self) -> None:
        for worker in list(self.workers):
            self._heal_worker(worker)

    def _heal_worker(self, worker: SimulatedWorker) -> None:
        worker.max_step_seconds = MAX_STEP_SECONDS
        worker.process.resume()
        if self.state_process.is_alive and not worker.process.is_alive and worker in self.workers:
            self.workers[self.workers.index(worker)] = SimulatedWorker(self)

    def kill_workers(self) -> None:
        for worker in self.workers:
            worker.process.kill()

    def _select_worker(self) -> SimulatedWorker | None:
        live_workers = [worker for worker in self.workers if worker.process.is_alive]
        return self.random.choice(live_workers) if live_workers else None

    async def _handle_bulk_call(self, sender_id: int, data: bytes) -> bytes:
        request = data.removeprefix(_WORKER_CALL_PREFIX)
        if len(request) == len(data) or (worker := self._select_worker()) is None:
            return await self._state_handler(sender_id, request)
        return await _run_in_process(worker.process, worker.bulk_handler(sender_id, request))
