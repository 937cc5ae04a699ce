"""A worker passes each uploaded range on to the other replicas' workers, so that they finish a file together.

It only saves time. A receipt rests on `file_quorum`, and each replica copies what it has not been sent.
"""

import asyncio
import contextlib
import functools
from collections.abc import Iterable
from dataclasses import dataclass

import msgspec

from egressgate.errors import EgressGateError, UnavailableError
from egressgate.ledger.payload_file import PayloadFile
from egressgate.node.worker_environment import WorkerEnvironment
from egressgate.shard.payload_stores import Position
from egressgate.shard.timing import COPY_WAIT_SECONDS, RANGE_TIMEOUT_SECONDS
from egressgate.shard.worker_calls import REPORT_FORWARDS, ForwardReport

# Of one worker's forwards to one member that have outlasted their uploads. Back-pressure bounds the others.
MAX_LAGGING_BYTES = 32 * 2**20


class ForwardedChunks(msgspec.Struct, frozen=True, array_like=True, tag="forwarded-chunks/1"):
    """The sender has verified `data` against the chunk digests of `file`."""

    key: str
    position: Position
    file: PayloadFile
    start: int
    data: memoryview


@dataclass(frozen=True, slots=True, eq=False)
class Forward:
    member_id: int
    key: str
    position: Position
    size_bytes: int
    start_time: float
    call: asyncio.Task[bool]  # Whether the member has accepted the range.


class ChunkForwarder:
    def __init__(self, environment: WorkerEnvironment, member_count: int) -> None:
        self.forwarded_bytes = 0
        self._environment = environment
        self._needed_count = member_count // 2  # With this replica, they are a majority.
        self._worker_id = environment.random.getrandbits(62)
        self._report_count = 0
        self._lagging: list[dict[Forward, None]] = [{} for _ in range(member_count)]  # By member ID.
        self._report_task: asyncio.Task[None] | None = None
        self._is_report_due = False

    def start_forwards(self, message: ForwardedChunks, member_ids: Iterable[int]) -> list[Forward]:
        """Skip a member that is behind, unless a majority needs it. It copies the range at its own pace."""
        request, forwards = msgspec.msgpack.encode(message), list[Forward]()
        now, size_bytes = asyncio.get_running_loop().time(), len(message.data)
        lag_seconds = {
            member_id: max((now - forward.start_time for forward in self._lagging[member_id]), default=0.0)
            for member_id in member_ids
        }
        for member_id in sorted(lag_seconds, key=lag_seconds.__getitem__):
            is_late = lag_seconds[member_id] > COPY_WAIT_SECONDS and len(forwards) >= self._needed_count
            if (
                is_late
                or sum(forward.size_bytes for forward in self._lagging[member_id]) >= MAX_LAGGING_BYTES
            ):
                continue
            call = asyncio.create_task(self._call_member(member_id, request))
            forwards.append(Forward(member_id, message.key, message.position, size_bytes, now, call))
            self.forwarded_bytes += size_bytes
        return forwards

    async def wait_for_majority(self, forwards: list[Forward]) -> bool:
        """Hold an upload back to the rate of the fastest majority. Return whether that has the range."""
        loop = asyncio.get_running_loop()
        calls, deadline = [forward.call for forward in forwards], loop.time() + COPY_WAIT_SECONDS
        while sum(call.result() for call in calls if call.done()) < self._needed_count:
            if not (pending := [call for call in calls if not call.done()]) or loop.time() >= deadline:
                return False
            await asyncio.wait(pending, timeout=deadline - loop.time(), return_when=asyncio.FIRST_COMPLETED)
        return True

    def detach_forwards(self, forwards: list[Forward]) -> None:
        """Let the unfinished ones outlast their upload. `build_report` lists them until they end."""
        for forward in forwards:
            if not forward.call.done():
                self._lagging[forward.member_id][forward] = None
                forward.call.add_done_callback(functools.partial(self._finish_forward, forward))

    def build_report(self) -> ForwardReport:
        self._report_count, self._is_report_due = self._report_count + 1, False
        pending = {
            (forward.member_id, forward.key, forward.position): None
            for forwards in self._lagging
            for forward in forwards
        }
        return ForwardReport(self._worker_id, self._report_count, list(pending))

    async def _call_member(self, member_id: int, request: bytes) -> bool:
        with contextlib.suppress(UnavailableError):
            await self._environment.peers.call_bulk(member_id, request, RANGE_TIMEOUT_SECONDS)
            return True
        return False

    def _finish_forward(self, forward: Forward, call: asyncio.Task[bool]) -> None:
        del (lagging := self._lagging[forward.member_id])[forward]
        leaf = (forward.key, forward.position)
        if not call.cancelled() and all((other.key, other.position) != leaf for other in lagging):
            self._is_report_due = True
            if self._report_task is None or self._report_task.done():
                self._report_task = asyncio.create_task(self._send_reports())

    async def _send_reports(self) -> None:
        while self._is_report_due:
            with contextlib.suppress(EgressGateError):  # The earlier report expires.
                await self._environment.call_state(REPORT_FORWARDS, self.build_report())
