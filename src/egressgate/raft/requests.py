"""Local callers that wait for the group: proposals, read barriers and conditions on the node's state."""

import asyncio
import logging

from egressgate.errors import InputError, NotLeaderError, UnavailableError
from egressgate.node.waiting import ChangeSignal
from egressgate.raft.core import RaftCore
from egressgate.raft.leader import Leadership
from egressgate.storage.entries import MAX_DATA_SIZE_BYTES, EntryKind

MAX_PROPOSAL_COUNT = 8192
MAX_PROPOSAL_SIZE_BYTES = 256 << 20

logger = logging.getLogger(__name__)


class PendingRequests:
    def __init__(self) -> None:
        self.leadership: Leadership | None = None
        # By log index. A cancelled proposal counts until it is applied, because its entry stays in memory.
        self._proposals: dict[int, tuple[asyncio.Future[object], int]] = {}
        self._proposal_size_bytes = 0
        self._leader_tasks: list[asyncio.Task[None]] = []
        self.changes = ChangeSignal()  # Notified after each step of the node.

    @property
    def proposal_count(self) -> int:
        return len(self._proposals)

    def add_proposal(self, leadership: Leadership, data: bytes) -> asyncio.Future[object]:
        if len(data) > MAX_DATA_SIZE_BYTES:
            raise InputError(f"a record has {len(data)} bytes; the limit is {MAX_DATA_SIZE_BYTES}")
        size_bytes = self._proposal_size_bytes + len(data)
        if len(self._proposals) >= MAX_PROPOSAL_COUNT or size_bytes > MAX_PROPOSAL_SIZE_BYTES:
            raise UnavailableError(
                f"the proposal queue is full ({len(self._proposals)} records, {size_bytes} bytes)"
            )
        future = asyncio.get_running_loop().create_future()
        self._proposals[leadership.append_entry(EntryKind.APPLICATION, data)] = (future, len(data))
        self._proposal_size_bytes = size_bytes
        return future

    def add_leader_task(self, task: asyncio.Task[None]) -> None:
        """Cancel `task` in the step that ends the current leadership, before any state changes under it."""
        self._leader_tasks = [*(each for each in self._leader_tasks if not each.done()), task]

    def resolve_proposals(self, results: list[tuple[int, object]]) -> None:
        for index, result in results:
            if index in self._proposals:
                future, size_bytes = self._proposals.pop(index)
                self._proposal_size_bytes -= size_bytes
                if not future.done():
                    future.set_result(result)

    def track_leadership(self, core: RaftCore) -> None:
        leadership = core.role if isinstance(core.role, Leadership) else None
        if leadership is not self.leadership:
            logger.info(
                "leadership %s in term %d", "began" if leadership else "ended", core.replica.vote.term
            )
            self.change_leadership(leadership, core.leader_id)

    def change_leadership(self, leadership: Leadership | None, leader_id: int | None) -> None:
        self.leadership = leadership
        while self._leader_tasks:
            self._leader_tasks.pop().cancel()
        for future, _ in self._proposals.values():
            if not future.done():
                future.set_exception(NotLeaderError(leader_id))
        self._proposals.clear()
        self._proposal_size_bytes = 0
        self.changes.notify_waiters()
