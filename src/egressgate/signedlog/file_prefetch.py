"""Copies files to a majority before their entry is proposed, so that no later record waits for them.

Safety does not depend on it: a follower appends an entry only with its files.
"""

import asyncio
import contextlib
from collections.abc import Sequence

import msgspec

from egressgate.errors import UnavailableError
from egressgate.ledger.payload_file import PayloadFile
from egressgate.raft.node import RaftNode
from egressgate.raft.record_files import RecordFiles
from egressgate.signedlog.member_calls import CallDispatcher
from egressgate.transport.timing import MIN_OVERDUE_SECONDS, PEER_TIMEOUT_SECONDS

_COMPLETE_REPLY = b"complete"


class _PrefetchRequest(msgspec.Struct, frozen=True, array_like=True, tag="prefetch/1"):
    files: tuple[PayloadFile, ...]


class FilePrefetcher:
    def __init__(self, node: RaftNode, record_files: RecordFiles, calls: CallDispatcher) -> None:
        self._node = node
        self._record_files = record_files
        self._fetches: dict[_PrefetchRequest, asyncio.Task[bool]] = {}  # They outlast the leader's polls.
        calls.add_handler(_PrefetchRequest, self._handle_request)

    async def replicate_files(self, files: Sequence[PayloadFile]) -> None:
        """On the leader, which holds `files`, return once a majority does or the leadership has ended."""
        node, request = self._node, msgspec.msgpack.encode(_PrefetchRequest(tuple(files)))
        member_ids = [member_id for member_id in range(node.member_count) if member_id != node.member_id]
        polls = {asyncio.create_task(self._poll_member(member_id, request)) for member_id in member_ids}
        try:
            while len(polls) > node.member_count // 2:
                _, polls = await asyncio.wait(polls, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for poll in polls:
                poll.cancel()

    async def _poll_member(self, member_id: int, request: bytes) -> None:
        while self._node.is_leader:
            try:
                if await self._node.call_member(member_id, request, PEER_TIMEOUT_SECONDS) == _COMPLETE_REPLY:
                    return
            except UnavailableError:
                await asyncio.sleep(MIN_OVERDUE_SECONDS)

    async def _handle_request(self, leader_id: int, request: _PrefetchRequest) -> bytes:
        if (fetch := self._fetches.get(request)) is None:
            fetch = self._fetches[request] = asyncio.create_task(self._fetch_files(leader_id, request))
            fetch.add_done_callback(lambda _: self._fetches.pop(request))
        await asyncio.wait([fetch], timeout=PEER_TIMEOUT_SECONDS / 2)
        if fetch.done() and not fetch.result():
            raise UnavailableError("the files could not be copied")
        return _COMPLETE_REPLY if fetch.done() else b""

    async def _fetch_files(self, leader_id: int, request: _PrefetchRequest) -> bool:
        """Return False if another attempt may succeed. Raft handles a disk error or an absent file."""
        node = self._node
        other_ids = [each for each in range(node.member_count) if each not in (node.member_id, leader_id)]
        try:
            with contextlib.suppress(OSError):
                await self._record_files.fetch_files(request.files, [leader_id, *other_ids])
        except UnavailableError:
            return False
        return True
