"""Lets a follower apply every committed record before it answers a read."""

import asyncio
import contextlib
from collections.abc import Callable

import msgspec

from egressgate.api.node_status import ConfirmedCopy
from egressgate.errors import UnavailableError
from egressgate.raft.node import RaftNode
from egressgate.signedlog.member_calls import CallDispatcher
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS


class _ReadIndexRequest(msgspec.Struct, frozen=True, array_like=True, tag="read-index/1"):
    pass


class _CompleteIndexRequest(msgspec.Struct, frozen=True, array_like=True, tag="complete-index/1"):
    """The leader refuses it if its log may have lost entries."""


_Request = _ReadIndexRequest | _CompleteIndexRequest


class ReadIndex:
    def __init__(
        self, node: RaftNode, calls: CallDispatcher, require_complete_log: Callable[[], None]
    ) -> None:
        self._node = node
        self._require_complete_log = require_complete_log
        calls.add_handler(_ReadIndexRequest, self._handle_request)
        calls.add_handler(_CompleteIndexRequest, self._handle_request)

    async def catch_up_with_leader(self, timeout_seconds: float) -> None:
        """Wait up to `timeout_seconds` for the records that committed before this call. It raises nothing."""
        with contextlib.suppress(TimeoutError, UnavailableError):
            await self._apply_committed_records(_ReadIndexRequest(), timeout_seconds)

    async def confirm_copy(self) -> ConfirmedCopy:
        """Raise unless this replica is verified, and has every committed record of a complete log."""
        try:
            await self._apply_committed_records(_CompleteIndexRequest(), CALL_TIMEOUT_SECONDS)
        except TimeoutError:
            raise UnavailableError(
                "this replica has not received all that its leader has committed"
            ) from None
        if not self._node.is_verified:
            raise UnavailableError("this replica is unverified, and is catching up")
        return ConfirmedCopy(record_index=self._node.applied_index)

    async def _apply_committed_records(self, request: _Request, timeout_seconds: float) -> None:
        node = self._node
        async with asyncio.timeout(timeout_seconds):
            while (leader_id := node.leader_id) is None:
                await node.wait_for_leader(0)
            if node.is_leader:
                await self._handle_request(leader_id, request)
            else:
                reply = await node.call_member(leader_id, msgspec.msgpack.encode(request), timeout_seconds)
                await node.wait_until_applied(int(reply))

    async def _handle_request(self, _sender_id: int, request: _Request) -> bytes:
        await self._node.confirm_leadership()
        if isinstance(request, _CompleteIndexRequest):
            self._require_complete_log()
        return b"%d" % self._node.applied_index
