"""Lets a follower apply every committed record before it answers a read."""

import asyncio
import contextlib

import msgspec

from egressgate.errors import UnavailableError
from egressgate.raft.node import RaftNode
from egressgate.signedlog.member_calls import CallDispatcher


class _ReadIndexRequest(msgspec.Struct, frozen=True, array_like=True, tag="read-index/1"):
    pass


class ReadIndex:
    def __init__(self, node: RaftNode, calls: CallDispatcher) -> None:
        self._node = node
        calls.add_handler(_ReadIndexRequest, self._handle_request)

    async def catch_up_with_leader(self, timeout_seconds: float) -> None:
        """Wait up to `timeout_seconds` for the records that committed before this call. It raises nothing."""
        node, request = self._node, msgspec.msgpack.encode(_ReadIndexRequest())
        with contextlib.suppress(TimeoutError, UnavailableError):
            async with asyncio.timeout(timeout_seconds):
                while (leader_id := node.leader_id) is None:
                    await node.wait_for_leader(0)
                if node.is_leader:
                    await node.confirm_leadership()
                else:
                    await node.wait_until_applied(
                        int(await node.call_member(leader_id, request, timeout_seconds))
                    )

    async def _handle_request(self, _sender_id: int, _request: _ReadIndexRequest) -> bytes:
        await self._node.confirm_leadership()
        return b"%d" % self._node.applied_index
