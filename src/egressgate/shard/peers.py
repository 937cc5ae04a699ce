"""Calls between the replicas of a shard. All calls and replies of one loop iteration share a frame."""

import asyncio
import contextlib
import logging
import random
from collections.abc import Callable
from typing import Any

import msgspec

from egressgate.errors import EgressGateError, UnavailableError
from egressgate.shard.peer_messages import (
    FRAME_VERSION,
    Answer,
    Call,
    DiskUsage,
    PeerReply,
    PeerRequest,
    Refusal,
)
from egressgate.transport.interfaces import PeerNetwork

# A frame ends before it exceeds this size. A single larger message has a frame of its own.
_FRAME_SIZE_BYTES = 1 << 20
_VERSION_PREFIX = bytes([FRAME_VERSION])
_ENCODER = msgspec.msgpack.Encoder()
_DECODER = msgspec.msgpack.Decoder(list[Call])

logger = logging.getLogger(__name__)


class Peer:
    """Another member. A frame can be lost without notice, so each caller has a timeout."""

    def __init__(self, member_id: int, network: PeerNetwork, first_call_id: int) -> None:
        self.member_id = member_id
        self.incarnation: int | None = None  # From its last `Restart`.
        self.restart_count = 0
        self.epoch = 0  # Of its `ShardMembership`, in its last reply.
        self.epoch_change_count = 0
        self.disk_usage: DiskUsage | Answer | None = None  # Its last reply to `DISK_USAGE_REQUEST`.
        self.feature_names: tuple[str, ...] | None = None  # From its last reply to `FEATURES_REQUEST`.
        self._network = network
        self._call_id = first_call_id  # Random, so that a reply to an earlier process matches no call.
        self._replies: dict[int, asyncio.Future[PeerReply]] = {}
        self._queue: list[msgspec.Raw] = []
        self._queue_size_bytes = 0

    async def call(self, request: PeerRequest) -> Any:
        """Return the reply of the type that `request` asks for, or raise `UnavailableError`."""
        call_id = self._call_id = self._call_id + 1
        future = self._replies[call_id] = asyncio.get_running_loop().create_future()
        try:
            self.send_message(call_id, request)
            reply = await future
        finally:
            del self._replies[call_id]
        if isinstance(reply, Refusal):
            raise UnavailableError(f"member {self.member_id}: {reply.reason}")
        return reply

    def send_message(self, call_id: int, message: PeerRequest | PeerReply) -> None:
        encoded = _ENCODER.encode((call_id, message))
        if self._queue_size_bytes + len(encoded) > _FRAME_SIZE_BYTES:
            self._send_frame()
        if not self._queue:
            asyncio.get_running_loop().call_soon(self._send_frame)
        self._queue.append(msgspec.Raw(encoded))
        self._queue_size_bytes += len(encoded)

    def handle_reply(self, call_id: int, reply: PeerReply) -> None:
        if (future := self._replies.get(call_id)) is not None and not future.done():
            future.set_result(reply)

    def handle_restart(self, incarnation: int) -> None:
        if incarnation != self.incarnation:
            self.incarnation = incarnation
            self.restart_count += 1
            self.fail_calls("it restarted")

    def record_epoch(self, epoch: int) -> None:
        self.epoch_change_count += epoch != self.epoch
        self.epoch = epoch

    def fail_calls(self, reason: str) -> None:
        for call_id in self._replies:
            self.handle_reply(call_id, Refusal(reason))

    def _send_frame(self) -> None:
        if self._queue:
            self._network.send_frame(self.member_id, _VERSION_PREFIX + _ENCODER.encode(self._queue))
            self._queue, self._queue_size_bytes = [], 0


# Returns the reply, or None if it calls `Peer.send_message` later.
RequestHandler = Callable[[Peer, int, PeerRequest], PeerReply | None]


class PeerGroup:
    """The other members, and the receiver of their frames."""

    def __init__(
        self, member_id: int, member_count: int, network: PeerNetwork, random_source: random.Random
    ) -> None:
        self.majority = member_count // 2 + 1
        self.peers = {
            peer_id: Peer(peer_id, network, random_source.getrandbits(62))
            for peer_id in range(member_count)
            if peer_id != member_id
        }
        self.rejected_frame_count = 0
        self._network = network

    def count_restarts(self) -> int:
        return sum([peer.restart_count for peer in self.peers.values()])

    def count_epoch_changes(self) -> int:
        return sum([peer.epoch_change_count for peer in self.peers.values()])

    def start_receiving(self, handle_request: RequestHandler) -> None:
        self._handle_request = handle_request
        self._network.set_receiver(self)

    def receive_frame(self, member_id: int, frame: bytes) -> None:
        peer = self.peers[member_id]
        for call_id, message in self._decode_frame(member_id, frame):
            if not isinstance(message, PeerRequest):
                peer.handle_reply(call_id, message)
                continue
            try:
                reply = self._handle_request(peer, call_id, message)
            except EgressGateError as error:
                reply = Refusal(str(error))
            if reply is not None:
                peer.send_message(call_id, reply)

    def handle_partial_frame(self, member_id: int) -> None:
        """Do nothing: a shard has no leader whose silence must be explained."""

    def handle_disconnect(self, member_id: int) -> None:
        self.peers[member_id].fail_calls("the connection closed")

    def _decode_frame(self, member_id: int, frame: bytes) -> list[Call]:
        if frame[:1] == _VERSION_PREFIX:
            with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
                return _DECODER.decode(memoryview(frame)[1:])
        self.rejected_frame_count += 1
        if self.rejected_frame_count.bit_count() == 1:
            logger.warning("member %d sent a frame that is not of version %d", member_id, FRAME_VERSION)
        return []
