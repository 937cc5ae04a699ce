"""Copies files to a majority before their entry is proposed, so that no later record waits for them.

A follower appends an entry without a file that no member has, so only this keeps one damaged disk from
losing a new payload.
"""

import asyncio
import math
from collections.abc import Sequence

import msgspec

from egressgate.errors import UnavailableError
from egressgate.ledger.payload_file import PayloadFile
from egressgate.raft.node import RaftNode
from egressgate.raft.record_files import RecordFiles
from egressgate.signedlog.chunk_push import ChunkPush
from egressgate.signedlog.member_calls import CallDispatcher
from egressgate.signedlog.slow_leader import SlowLeaderDetector
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, MIN_OVERDUE_SECONDS, PEER_TIMEOUT_SECONDS

_COMPLETE_REPLY = b"complete"
_ABSENT_REPLY = b"absent"  # Every member has answered that it lacks a chunk, or cannot read it.


class _PrefetchRequest(msgspec.Struct, frozen=True, array_like=True, tag="prefetch/1"):
    files: tuple[PayloadFile, ...]


class FilePrefetcher:
    def __init__(
        self,
        node: RaftNode,
        record_files: RecordFiles,
        calls: CallDispatcher,
        detector: SlowLeaderDetector,
        chunk_push: ChunkPush,
    ) -> None:
        self._node = node
        self._detector = detector
        self._chunk_push = chunk_push
        self._poll_states: list[dict[int, str]] = []  # For each replication: why each member lacks the files.
        self._record_files = record_files
        # By leader ID and request. They outlast the leader's polls.
        self._fetches: dict[tuple[int, _PrefetchRequest], asyncio.Task[bytes | UnavailableError]] = {}
        calls.add_handler(_PrefetchRequest, self._handle_request)

    @property
    def delay_reason(self) -> str | None:
        """Name the disk or the members for which a payload file waits."""
        return _describe_states(self._poll_states[0]) if self._poll_states else self._detector.delay_reason

    async def replicate_files(self, files: Sequence[PayloadFile], timeout_seconds: float = math.inf) -> None:
        """On the leader, which holds `files`, return once a majority does or the leadership has ended.

        Raise `UnavailableError` if the only copy was damaged first. Its entry must not be proposed.
        After `timeout_seconds`, raise one that names the members. Their copies continue.
        """
        node, request = self._node, msgspec.msgpack.encode(_PrefetchRequest(tuple(files)))
        member_ids = [member_id for member_id in range(node.member_count) if member_id != node.member_id]
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_seconds
        states = {member_id: f"member {member_id} has not answered" for member_id in member_ids}
        self._poll_states.append(states)
        polls = {asyncio.create_task(self._poll_member(each, request, states)) for each in member_ids}
        try:
            while len(polls) > node.member_count // 2:
                if loop.time() >= deadline:
                    raise UnavailableError(_describe_states(states))
                finished_polls, polls = await asyncio.wait(
                    polls,
                    timeout=min(deadline - loop.time(), CALL_TIMEOUT_SECONDS),
                    return_when=asyncio.FIRST_COMPLETED,
                )
                if _ABSENT_REPLY in [poll.result() for poll in finished_polls]:
                    raise UnavailableError("a payload file was damaged on the leader before its replication")
        finally:
            self._poll_states = [each for each in self._poll_states if each is not states]
            for poll in polls:
                poll.cancel()

    async def _poll_member(self, member_id: int, request: bytes, states: dict[int, str]) -> bytes:
        """Return the member's final reply, or nothing once the leadership has ended."""
        while self._node.is_leader:
            try:
                if reply := await self._node.call_member(member_id, request, PEER_TIMEOUT_SECONDS):
                    del states[member_id]
                    return reply
                states[member_id] = f"member {member_id} is copying them"
            except UnavailableError as error:
                states[member_id] = str(error)
                await asyncio.sleep(MIN_OVERDUE_SECONDS)
        return b""

    async def _handle_request(self, leader_id: int, request: _PrefetchRequest) -> bytes:
        # A copy keeps its source while bytes arrive, and a former leader may be slow. Stored chunks remain.
        for (source_id, _), task in self._fetches.items():
            if source_id != leader_id == self._node.leader_id:
                task.cancel()
        if (fetch := self._fetches.get(key := (leader_id, request))) is None:
            fetch = self._fetches[key] = asyncio.create_task(self._fetch_files(leader_id, request))
            fetch.add_done_callback(lambda _: self._fetches.pop(key))
        await asyncio.wait([fetch], timeout=PEER_TIMEOUT_SECONDS / 2)
        if not fetch.done() or fetch.cancelled():
            return b""
        if isinstance(outcome := fetch.result(), UnavailableError):
            raise outcome
        return outcome

    async def _fetch_files(self, leader_id: int, request: _PrefetchRequest) -> bytes | UnavailableError:
        """Return the reply, or an error if another attempt may succeed. A disk error stops the replica."""
        node = self._node
        other_ids = [each for each in range(node.member_count) if each not in (node.member_id, leader_id)]
        try:
            for file in request.files:
                await self._chunk_push.store_chunks(file)
            with node.link_detector.track_copy(sum(file.size_bytes for file in request.files)):
                absent_files = await self._record_files.fetch_files(request.files, [leader_id, *other_ids])
        except (UnavailableError, OSError) as error:
            return UnavailableError(f"it could not copy the files: {error}")
        return _ABSENT_REPLY if absent_files else _COMPLETE_REPLY


def _describe_states(states: dict[int, str]) -> str:
    return "no replica majority has the payload files yet: " + "; ".join(states.values())
