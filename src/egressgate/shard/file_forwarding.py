"""A worker passes each uploaded range on to the other replicas' workers, so that they finish a file together.

It only saves time. A receipt rests on `file_quorum`, and each replica copies what it has not been sent.
"""

import asyncio
import collections
import contextlib
import functools
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import msgspec

from egressgate.errors import EgressGateError, UnavailableError
from egressgate.ledger.payload_file import PayloadFile
from egressgate.node.worker_environment import WorkerEnvironment, WorkerNetwork
from egressgate.shard.payload_stores import Position
from egressgate.shard.timing import COPY_WAIT_SECONDS, FORWARD_TIMEOUT_SECONDS, RANGE_TIMEOUT_SECONDS
from egressgate.shard.worker_calls import REPORT_FORWARDS, ForwardReport

# Both are of one worker's forwards to one member. Further ones queue, so each call is short under any load.
MAX_ACTIVE_BYTES = 16 * 2**20
# Those that have outlasted their uploads. Back-pressure bounds the others.
MAX_LAGGING_BYTES = 32 * 2**20


class ForwardedChunks(msgspec.Struct, frozen=True, array_like=True, tag="forwarded-chunks/1"):
    """The sender has verified `data` against the chunk digests of `file`."""

    key: str
    position: Position
    file: PayloadFile
    start: int
    data: memoryview


@dataclass(slots=True, eq=False)
class Forward:
    member_id: int
    key: str
    position: Position
    request: bytes
    is_accepted: asyncio.Future[bool]
    start_time: float | None = None  # Of its call.


class _MemberQueue:
    """Sends one worker's forwards to one member, in their order."""

    def __init__(self, network: WorkerNetwork) -> None:
        self.lagging: dict[Forward, None] = {}
        self.start_time = 0.0  # Of the latest call.
        self.acceptance_time = 0.0  # Of the latest forward that the member has accepted.
        self._network = network
        self._queued: collections.deque[Forward] = collections.deque()
        self._calls: dict[Forward, asyncio.Task[None]] = {}
        self._active_bytes = 0

    def add_forward(self, forward: Forward) -> None:
        self._queued.append(forward)
        self._start_calls()

    def _start_calls(self) -> None:
        while self._queued and self._active_bytes < MAX_ACTIVE_BYTES:
            forward = self._queued.popleft()
            self._active_bytes += len(forward.request)
            self.start_time = forward.start_time = asyncio.get_running_loop().time()
            self._calls[forward] = asyncio.create_task(self._call_member(forward))

    async def _call_member(self, forward: Forward) -> None:
        is_accepted = False
        with contextlib.suppress(UnavailableError):
            await self._network.call_bulk(forward.member_id, forward.request, FORWARD_TIMEOUT_SECONDS)
            is_accepted, self.acceptance_time = True, asyncio.get_running_loop().time()
        forward.is_accepted.set_result(is_accepted)
        self._active_bytes -= len(forward.request)
        del self._calls[forward]
        self._start_calls()


class ChunkForwarder:
    def __init__(self, environment: WorkerEnvironment, member_count: int) -> None:
        self.forwarded_bytes = 0
        self._environment = environment
        self._needed_count = member_count // 2  # With this replica, they are a majority.
        self._queues = [_MemberQueue(environment.peers) for _ in range(member_count)]  # By member ID.
        self._worker_id = environment.random.getrandbits(62)
        self._report_count = 0
        self._report_time = 0.0
        self._report_task: asyncio.Task[None] | None = None
        self._is_report_due = False

    def start_forwards(self, message: ForwardedChunks, member_ids: Sequence[int]) -> list[Forward]:
        """Skip a member that is far behind. It copies the range later, at its own pace."""
        if not member_ids:  # The encoding would copy the range.
            return []
        request, forwards, loop = msgspec.msgpack.encode(message), [], asyncio.get_running_loop()
        for member_id in member_ids:
            queue = self._queues[member_id]
            if sum(len(forward.request) for forward in queue.lagging) < MAX_LAGGING_BYTES:
                forwards.append(
                    Forward(member_id, message.key, message.position, request, loop.create_future())
                )
                queue.add_forward(forwards[-1])
                self.forwarded_bytes += len(message.data)
        return forwards

    async def wait_for_majority(
        self, forwards: list[Forward], send_heartbeat: Callable[[float], None] | None
    ) -> bool:
        """Hold an upload back to the rate of the fastest majority. Return whether that has the range.

        An early reply lets the gate outrun the forwards, and then repeat their bytes. So the wait lasts as
        long as the queues advance, and then `RANGE_TIMEOUT_SECONDS` for the range's own calls. Heartbeats
        last only while those members accept other ranges, so that the gate tries another replica.
        """
        loop, results = asyncio.get_running_loop(), [forward.is_accepted for forward in forwards]
        while sum(result.result() for result in results if result.done()) < self._needed_count:
            pending, now = [forward for forward in forwards if not forward.is_accepted.done()], loop.time()
            times = [forward.start_time or self._queues[forward.member_id].start_time for forward in pending]
            if not pending or now >= max(times) + RANGE_TIMEOUT_SECONDS:
                return False
            finished, _ = await asyncio.wait(
                [forward.is_accepted for forward in pending],
                timeout=COPY_WAIT_SECONDS / 2,
                return_when=asyncio.FIRST_COMPLETED,
            )
            is_advancing = any(self._queues[forward.member_id].acceptance_time > now for forward in pending)
            if is_advancing and not finished and send_heartbeat is not None:
                send_heartbeat(COPY_WAIT_SECONDS)
        return True

    def detach_forwards(self, forwards: list[Forward]) -> None:
        """Let the unfinished ones outlast their upload. `build_report` lists them until they end."""
        for forward in forwards:
            if not forward.is_accepted.done():
                self._queues[forward.member_id].lagging[forward] = None
                forward.is_accepted.add_done_callback(functools.partial(self._finish_forward, forward))

    def build_report(self) -> ForwardReport:
        self._report_count, self._is_report_due = self._report_count + 1, False
        self._report_time = asyncio.get_running_loop().time()
        pending = {
            (forward.member_id, forward.key, forward.position): None
            for queue in self._queues
            for forward in queue.lagging
        }
        return ForwardReport(self._worker_id, self._report_count, list(pending))

    def _finish_forward(self, forward: Forward, _: asyncio.Future[bool]) -> None:
        """Report the end of a leaf's forwards. While they advance, also renew the report."""
        del (lagging := self._queues[forward.member_id].lagging)[forward]
        is_last = all((other.key, other.position) != (forward.key, forward.position) for other in lagging)
        if is_last or asyncio.get_running_loop().time() > self._report_time + COPY_WAIT_SECONDS:
            self._is_report_due = True
            if self._report_task is None or self._report_task.done():
                self._report_task = asyncio.create_task(self._send_reports())

    async def _send_reports(self) -> None:
        while self._is_report_due:
            with contextlib.suppress(EgressGateError):  # The earlier report expires.
                await self._environment.call_state(REPORT_FORWARDS, self.build_report())
