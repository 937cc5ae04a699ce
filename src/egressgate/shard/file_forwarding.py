"""Passes each uploaded range on to the other replicas, so that they finish a file together.

It only saves time. A receipt rests on `file_quorum`, which also copies whatever a peer has not stored.
"""

import asyncio
import collections
import contextlib
import functools

import msgspec

from egressgate.errors import UnavailableError
from egressgate.ledger.payload_file import PayloadFile
from egressgate.shard.mirror_files import Position
from egressgate.shard.peers import Peer
from egressgate.shard.quorum import Quorum
from egressgate.transport.interfaces import PeerNetwork
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS

# Of the ranges that one peer has not acknowledged. A peer that is further behind copies the files later.
MAX_PENDING_BYTES = 32 * 2**20


class ForwardedChunks(msgspec.Struct, frozen=True, array_like=True, tag="forwarded-chunks/1"):
    """The sender has verified `data` against the chunk digests of `file`."""

    key: str
    position: Position
    file: PayloadFile
    start: int
    data: bytes


class ChunkForwarder:
    def __init__(self, quorum: Quorum, network: PeerNetwork) -> None:
        self._quorum = quorum
        self._network = network
        self._calls: dict[tuple[Peer, str], list[asyncio.Task[bool]]] = {}  # By peer and key.
        self._pending_bytes: collections.Counter[Peer] = collections.Counter()

    def start_calls(self, message: ForwardedChunks) -> list[asyncio.Task[bool]]:
        """The result of each call is whether its peer has replied."""
        request, calls = msgspec.msgpack.encode(message), []
        for peer in self._quorum.group.peers.values():
            if peer not in self._quorum.silent_peers and self._pending_bytes[peer] < MAX_PENDING_BYTES:
                self._pending_bytes[peer] += len(request)
                calls.append(call := asyncio.create_task(self._call_peer(peer, request)))
                self._calls.setdefault((peer, message.key), []).append(call)
                call.add_done_callback(functools.partial(self._finish_call, peer, message.key, len(request)))
        return calls

    async def wait_for_majority(self, calls: list[asyncio.Task[bool]], timeout_seconds: float) -> None:
        """Hold an upload back to the rate of the fastest majority."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_seconds
        while (pending := [call for call in calls if not call.done()]) and loop.time() < deadline:
            if 1 + sum(call.result() for call in calls if call.done()) >= self._quorum.group.majority:
                return
            await asyncio.wait(pending, timeout=deadline - loop.time(), return_when=asyncio.FIRST_COMPLETED)

    async def wait_for_peer(self, peer: Peer, key: str, timeout_seconds: float) -> None:
        """Wait for the ranges of `key` that are on their way to `peer`, which would otherwise copy them."""
        if calls := self._calls.get((peer, key)):
            await asyncio.wait(calls, timeout=timeout_seconds)

    async def _call_peer(self, peer: Peer, request: bytes) -> bool:
        with contextlib.suppress(UnavailableError):
            await self._network.call_bulk(peer.member_id, request, CALL_TIMEOUT_SECONDS)
            return True
        return False

    def _finish_call(self, peer: Peer, key: str, size_bytes: int, call: asyncio.Task[bool]) -> None:
        self._pending_bytes[peer] -= size_bytes
        self._calls[peer, key].remove(call)
        if not self._calls[peer, key]:
            del self._calls[peer, key]
