"""Sends a payload's chunks to the followers while the leader still computes the rest.

The file has no name yet, so a follower keeps them in memory, by their digests. It stores those that a file's
description lists, and `file_prefetch` copies whatever is missing. So a lost push costs only time.
"""

import asyncio
import contextlib
import functools
import weakref
from collections.abc import Callable, Sequence
from typing import cast

import msgspec

from egressgate.errors import UnavailableError
from egressgate.ledger.payload_file import PayloadFile, compute_chunk_digests, count_chunks
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_PLAN_PAYLOAD_BYTES
from egressgate.node.environment import Environment
from egressgate.node.payload_store import PayloadStore
from egressgate.node.waiting import ChangeSignal
from egressgate.raft.node import RaftNode
from egressgate.signedlog.member_calls import CallDispatcher
from egressgate.tlog.encoding import HASH_SIZE_BYTES
from egressgate.transport.interfaces import PeerNetwork
from egressgate.transport.timing import MAX_CALL_SECONDS, MIN_OVERDUE_SECONDS, PEER_TIMEOUT_SECONDS

MAX_KEPT_BYTES = MAX_PLAN_PAYLOAD_BYTES
MAX_PUSH_CHUNK_COUNT = 16

# Returns the leading bytes of a payload that are final, and whether they are all of it.
ReadPrefix = Callable[[], tuple[memoryview, bool]]


class _PushRequest(msgspec.Struct, frozen=True, array_like=True, tag="push-chunks/1"):
    data: memoryview


class _StoreNotice(msgspec.Struct, frozen=True, array_like=True, tag="store-chunks/1"):
    file: PayloadFile


class ChunkPush:
    def __init__(
        self,
        node: RaftNode,
        peers: PeerNetwork,
        calls: CallDispatcher,
        payloads: PayloadStore,
        environment: Environment,
    ) -> None:
        self._node, self._peers, self._payloads = node, peers, payloads
        self._run_in_worker = environment.run_in_worker
        self._follower_ids = [
            member_id for member_id in range(node.member_count) if member_id != node.member_id
        ]
        # The digests and the bytes of each request, by its first digest, the oldest first.
        self._ranges: dict[bytes, tuple[bytes, memoryview]] = {}
        self._kept_bytes = 0
        self._expiry_timer: asyncio.TimerHandle | None = None
        self._file_locks = weakref.WeakValueDictionary[PayloadFile, asyncio.Lock]()
        calls.add_handler(_PushRequest, self._keep_chunks)
        calls.add_handler(_StoreNotice, self._handle_notice)

    async def push_payloads(self, readers: Sequence[ReadPrefix], changes: ChangeSignal) -> None:
        """On the leader, follow each payload in turn. `changes` is notified when a prefix has grown."""
        await asyncio.gather(*(self._push_to_member(each, readers, changes) for each in self._follower_ids))

    def announce_file(self, file: PayloadFile) -> None:
        """Let the followers write their chunks of `file` while the leader writes its own."""
        for member_id in self._follower_ids:
            self._node.notify_member(member_id, msgspec.msgpack.encode(_StoreNotice(file)))

    async def store_chunks(self, file: PayloadFile) -> None:
        """On a follower, write the pushed chunks of `file`."""
        async with self._file_locks.setdefault(file, asyncio.Lock()):
            for index in range(file.chunk_count if self._ranges else 0):
                if (key := file.get_chunk_digests(range(index, index + 1))) in self._ranges:
                    digests, data = self._take_range(key)
                    if digests == file.get_chunk_digests(range(index, index + count_chunks(len(data)))):
                        await self._payloads.write_verified_chunks(file, index, cast(bytes, data))

    async def _push_to_member(
        self, member_id: int, readers: Sequence[ReadPrefix], changes: ChangeSignal
    ) -> None:
        """Stop after an error, as from a member of 0.6.0, or one request after the last payload ends."""
        loop, chunk_count = asyncio.get_running_loop(), 1
        with contextlib.suppress(UnavailableError):
            for read_prefix in readers:
                offset, is_pending = 0, True
                while is_pending and self._node.is_leader:
                    min_end = offset + -(-chunk_count // 2) * CHUNK_SIZE_BYTES
                    await changes.wait_until(functools.partial(_has_prefix, read_prefix, min_end))
                    (prefix, is_complete), is_last = read_prefix(), readers[-1]()[1]
                    data = prefix[offset : offset + chunk_count * CHUNK_SIZE_BYTES]
                    data = data if is_complete else data[: len(data) - len(data) % CHUNK_SIZE_BYTES]
                    start_time, request = loop.time(), msgspec.msgpack.encode(_PushRequest(data))
                    await self._peers.call_bulk(member_id, request, PEER_TIMEOUT_SECONDS)
                    if is_last:
                        return
                    is_fast = loop.time() - start_time < MIN_OVERDUE_SECONDS
                    chunk_count = (
                        min(2 * chunk_count, MAX_PUSH_CHUNK_COUNT) if is_fast else -(-chunk_count // 2)
                    )
                    offset += len(data)
                    is_pending = not is_complete or offset < len(prefix)

    async def _keep_chunks(self, _leader_id: int, request: _PushRequest) -> bytes:
        digests = await self._run_in_worker(functools.partial(compute_chunk_digests, request.data))
        if digests and (key := digests[:HASH_SIZE_BYTES]) not in self._ranges:
            self._ranges[key] = digests, request.data
            self._kept_bytes += len(request.data)
        self._discard_ranges(MAX_KEPT_BYTES)
        if self._expiry_timer is not None:
            self._expiry_timer.cancel()
        self._expiry_timer = asyncio.get_running_loop().call_later(MAX_CALL_SECONDS, self._discard_ranges, 0)
        return b""

    async def _handle_notice(self, _leader_id: int, notice: _StoreNotice) -> bytes:
        with contextlib.suppress(OSError):  # The store's `write_failure` stops the node.
            await self.store_chunks(notice.file)
        return b""

    def _take_range(self, key: bytes) -> tuple[bytes, memoryview]:
        digests, data = self._ranges.pop(key)
        self._kept_bytes -= len(data)
        return digests, data

    def _discard_ranges(self, max_kept_bytes: int) -> None:
        while self._kept_bytes > max_kept_bytes:
            self._take_range(next(iter(self._ranges)))


def _has_prefix(read_prefix: ReadPrefix, size_bytes: int) -> bool:
    """A request waits until it is half full, because each costs both ends as much as several chunks."""
    prefix, is_complete = read_prefix()
    return is_complete or len(prefix) >= size_bytes
