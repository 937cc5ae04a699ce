"""A simulated machine: a drive, a wall clock and at most one process, with the faults that they can have."""

import asyncio
import logging
import random
import sys
from collections.abc import Callable
from typing import Generic, Protocol, TypeVar

from egressgate.node.environment import Environment
from egressgate.shard.service import ShardService
from egressgate.storage.interfaces import ObjectClient
from egressgate.transport.interfaces import PeerIdentity
from tests.simulation.runtime.disk import Backup, Drive
from tests.simulation.runtime.loop import CURRENT_PROCESS, Process
from tests.simulation.runtime.network import FakeHttpClient, FakePeerNetwork, Network
from tests.simulation.runtime.workers import WorkerPool

START_TIME_SECONDS = 1_800_000_000.0  # 2027-01-15T08:00:00Z
Result = TypeVar("Result")

logger = logging.getLogger(__name__)


def enable_tracing() -> None:
    """Print every log record with its virtual time and simulated process."""

    def add_origin(record: logging.LogRecord) -> bool:
        loop, process = asyncio._get_running_loop(), CURRENT_PROCESS.get()
        record.origin = f"{loop.time() if loop else 0:9.4f} {process.name if process else '-':12}"
        return process is None or process.is_alive

    handler = logging.StreamHandler(sys.stdout)
    handler.addFilter(add_origin)
    logging.basicConfig(level=logging.DEBUG, format="%(origin)s %(message)s", handlers=[handler])


class Program(Protocol):
    async def run(self) -> None: ...


ProgramType = TypeVar("ProgramType", bound=Program)


class World:
    """The network, the true time and the source of all randomness in one simulation."""

    def __init__(self, seed: int, start_time_seconds: float = START_TIME_SECONDS) -> None:
        self.random = random.Random(seed)
        self.network = Network(self.create_generator())
        self.time_offset_seconds = start_time_seconds  # Raising it skips time without running any timer.

    def create_generator(self) -> random.Random:
        return random.Random(self.random.getrandbits(64))

    def get_time_seconds(self) -> float:
        return self.time_offset_seconds + asyncio.get_running_loop().time()

    def trace_event(self, description: str) -> None:
        logger.info("%s", description)

    def compute_run_digest(self) -> str:
        """Summarise the run so far. Any difference in the order of events changes the result."""
        loop = asyncio.get_running_loop()
        return f"{loop.callback_count}-{self.network.frame_count}-{loop.time().hex()}"

    def create_client(self, name: str, identity: PeerIdentity | None = None) -> FakeHttpClient:
        return FakeHttpClient(self.network, Process(name), identity)


class Host(Generic[ProgramType]):
    """Runs `create_program(environment, peers).run()` at each start, and serves it if it is a `Service`."""

    def __init__(
        self,
        world: World,
        name: str,
        create_program: Callable[[Environment, FakePeerNetwork], ProgramType],
        member_names: list[str] | None = None,
        identity: PeerIdentity | None = None,
    ) -> None:
        self._world = world
        self._create_program = create_program
        self._member_names = member_names or [name]
        self._identity = identity
        self._random = world.create_generator()
        self.name = name
        self.url = f"https://{name}"
        self.drive = Drive(world.create_generator())
        self.clock_skew_seconds = 0.0
        self.object_client: ObjectClient | None = None  # A shard's `payload_uri`, from its next start.
        # An error that `run` raises ends the simulation, unless its message has one of these texts.
        self.expected_exit_texts = ["simulated full disk", "simulated sync failure"]
        self.exit_error: BaseException | None = None
        self.process: Process | None = None
        self.program: ProgramType
        self.workers: WorkerPool | None = None  # Of a shard replica.

    @property
    def is_running(self) -> bool:
        return self.process is not None and self.process.is_alive

    def start_process(self) -> ProgramType:
        self.kill_process()
        network = self._world.network
        process = self.process = Process(self.name)
        process.exit_callbacks.append(self.drive.detach_disk)
        environment = Environment(
            get_time_seconds=lambda: self._world.get_time_seconds() + self.clock_skew_seconds,
            random=random.Random(seed := self._random.getrandbits(64)),
            disk=self.drive.attach_disk(),
            http=FakeHttpClient(network, process, self._identity),
            run_in_worker=self._run_in_worker,
            object_client=self.object_client,
        )
        peers = FakePeerNetwork(network, process, self._member_names)
        self.program = process.context.copy().run(self._create_program, environment, peers)
        if isinstance(self.program, ShardService):
            generator = random.Random(seed + 1)
            self.workers = WorkerPool(self.program, process, environment, peers, self.drive, generator)
        if hasattr(self.program, "handle_request"):
            network.services[self.name] = (process, self.workers or self.program)
        task = process.create_task(self.program.run())
        task.add_done_callback(lambda _: self._handle_exit(process, task), context=network.context)
        return self.program

    def kill_process(self) -> None:
        """SIGKILL: written data survives, and peers see the connections close."""
        if self.is_running:
            self.process.kill()
            self._world.network.peer_endpoints[self.name].close_connections()

    def cut_power(self) -> None:
        """Unsynced writes and the marker are lost, and peers see only silence."""
        if self.process is not None:
            self.process.kill()
        self.drive.lose_power()

    def restore_backup(self, backup: Backup) -> None:
        self.kill_process()
        self.drive.restore_backup(backup)

    def _handle_exit(self, process: Process, task: asyncio.Task[None]) -> None:
        if process.is_alive and not task.cancelled():
            self.exit_error = task.exception() or RuntimeError(f"the program on {self.name} returned")
            self.kill_process()
            if not self._is_exit_expected(self.exit_error):
                raise self.exit_error

    def _is_exit_expected(self, error: BaseException) -> bool:
        if isinstance(error, BaseExceptionGroup):
            return all(map(self._is_exit_expected, error.exceptions))
        return any(text in str(error) for text in self.expected_exit_texts)

    async def _run_in_worker(self, function: Callable[[], Result], /) -> Result:
        await asyncio.sleep(self._random.uniform(0.0001, 0.003))
        return function()
