"""Refuses new payload files that the disks of no majority can hold, before their first byte is written."""

import asyncio
import logging

import msgspec

from egressgate.errors import ActionNeededError, UnavailableError
from egressgate.node.payload_store import PayloadStore
from egressgate.node.waiting import open_task_scope
from egressgate.raft.node import RaftNode
from egressgate.signedlog.member_calls import CallDispatcher
from egressgate.transport.timing import PEER_TIMEOUT_SECONDS

_FITS_REPLY, _FULL_REPLY = b"fits", b"full"

logger = logging.getLogger(__name__)


class _SpaceRequest(msgspec.Struct, frozen=True, array_like=True, tag="has-space/1"):
    size_bytes: int


class SpaceCheck:
    def __init__(self, node: RaftNode, payloads: PayloadStore, calls: CallDispatcher) -> None:
        self._node = node
        self._payloads = payloads
        calls.add_handler(_SpaceRequest, self._handle_request)

    async def require_space(self, size_bytes: int, *, is_on_leader: bool = False) -> None:
        """On the leader, raise `ActionNeededError` if a lack of space would keep a majority from the files.

        If only the leader lacks it, a follower takes over. `is_on_leader` means that it has stored them.
        """
        node = self._node
        majority, has_space = node.member_count // 2 + 1, is_on_leader or self._payloads.has_space(size_bytes)
        replies = await self._collect_replies(size_bytes, majority - has_space)
        replies[node.member_id] = _FITS_REPLY if has_space else _FULL_REPLY
        full_ids = sorted(member_id for member_id, reply in replies.items() if reply == _FULL_REPLY)
        if full_ids and len(replies) - len(full_ids) < majority:
            raise ActionNeededError(
                f"the disks of members {', '.join(map(str, full_ids))} have too little free space for "
                f"{size_bytes:,} bytes of files, so nothing was logged; enlarge them"
            )
        if not has_space:
            logger.warning("transferring leadership: this disk has no space for %d bytes", size_bytes)
            await node.transfer_leadership(min(replies.keys() - full_ids))
            raise UnavailableError(f"member {node.member_id} has too little free space to lead")

    async def _collect_replies(self, size_bytes: int, fit_count: int) -> dict[int, bytes]:
        """Return once `fit_count` followers have space, or all have answered. Silent ones are omitted."""
        node, request = self._node, msgspec.msgpack.encode(_SpaceRequest(size_bytes))
        outcomes = asyncio.Queue[dict[int, bytes]]()

        async def call_member(member_id: int) -> None:
            try:
                outcomes.put_nowait(
                    {member_id: await node.call_member(member_id, request, PEER_TIMEOUT_SECONDS)}
                )
            except UnavailableError:
                outcomes.put_nowait({})

        replies: dict[int, bytes] = {}
        member_ids = [each for each in range(node.member_count) if each != node.member_id]
        with open_task_scope() as spawn:
            for member_id in member_ids:
                spawn(call_member(member_id))
            for _ in member_ids:
                if list(replies.values()).count(_FITS_REPLY) < fit_count:
                    replies |= await outcomes.get()
        return replies

    async def _handle_request(self, _leader_id: int, request: _SpaceRequest) -> bytes:
        return _FITS_REPLY if self._payloads.has_space(request.size_bytes) else _FULL_REPLY
