"""Lets a follower send the leader's request across the boundary, when the leader's own path is broken.

The leader has made every check and signed the request, and it verifies the raw reply. The follower journals
the request, sends it once and never retries. It reports the progress of a slow transfer, and stops when the
leader cancels, so that the leader schedules a relayed attempt like one of its own.
"""

import asyncio
import math
import random
from dataclasses import dataclass
from typing import Any

import msgspec

from egressgate.errors import UnavailableError
from egressgate.raft.node import RaftNode
from egressgate.signedlog.member_calls import CallDispatcher
from egressgate.signedlog.outbound import Outbound
from egressgate.transport.interfaces import (
    HttpClient,
    Request,
    RequestMonitor,
    RequestProgress,
    Response,
    StaleConnectionError,
)
from egressgate.transport.rpc import is_chunk_path
from egressgate.transport.timing import MIN_BYTES_PER_SECOND, MIN_OVERDUE_SECONDS

# Requests without chunks share a link with replication. Beyond this size, a follower gets no further one.
MAX_PENDING_BYTES = 4 * 2**20


class _RelayRequest(msgspec.Struct, frozen=True, array_like=True, tag="relay/1"):
    term: int
    request_id: int
    relay_id: int  # The member that sends it across the boundary.
    base_url: str
    path: str
    body: bytes
    headers: dict[str, str]
    needs_new_connection: bool
    timeout_seconds: float
    description: dict[str, int | bytes]  # The fields of its `SendRecord` that say what it carries.


class _ProgressNotice(msgspec.Struct, frozen=True, array_like=True, tag="relay-progress/1"):
    request_id: int
    # The first fields of `RequestProgress`. Its `send_time` is on the sender's clock.
    progress: tuple[float | None, float, str, bool, bool | None]
    heartbeat_seconds: float = 0.0
    is_lost: bool = False  # The leader has another clock, so it learns only whether the loss time has passed.
    proxy_seconds: float = 0.0  # From the request's arrival to its monitor's proxy deadline.


class _CancelNotice(msgspec.Struct, frozen=True, array_like=True, tag="relay-cancel/1"):
    request_id: int
    closes_connection: bool


@dataclass(slots=True)
class _PendingRelay:
    follower_id: int
    size_bytes: int  # On the link that carries replication.
    progress: RequestProgress
    monitor: RequestMonitor
    proxy_seconds: float = 0.0


class RelayClient:
    """The leader's side. It implements `outbound.Relays`."""

    def __init__(self, node: RaftNode, calls: CallDispatcher, random_source: random.Random) -> None:
        self._node = node
        self._random = random_source
        self._pending: dict[int, _PendingRelay] = {}  # By request ID.
        calls.add_handler(_ProgressNotice, self._record_progress)

    def list_relay_ids(self) -> list[int]:
        """Followers that have synced the whole log come first, because a delivery needs a sync too."""
        node = self._node
        if not node.is_leader:
            return []
        member_ids = dict.fromkeys((*node.list_current_followers(), *range(node.member_count)))
        return [member_id for member_id in member_ids if member_id != node.member_id]

    def create_client(self, member_id: int, **description: Any) -> HttpClient:
        return _RelayPath(self, self._node.term, member_id, description)

    async def send_request(
        self,
        term: int,
        relay_id: int,
        description: dict[str, Any],
        base_url: str,
        request: Request,
        timeout_seconds: float,
    ) -> Response:
        # A silent follower may be cut off from this leader alone, so another one passes the request on.
        next_ids = self._node.list_current_followers() if self._node.is_follower_silent(relay_id) else []
        follower_id = self._random.choice(next_ids or [relay_id])
        if not self._node.has_link(follower_id):
            raise UnavailableError(f"there is no link to member {follower_id}")
        sizes = (each.size_bytes for each in self._pending.values() if each.follower_id == follower_id)
        if sum(sizes) > MAX_PENDING_BYTES:
            raise UnavailableError(f"member {follower_id} is relaying over {MAX_PENDING_BYTES} bytes already")
        request_id = self._random.getrandbits(63)
        # A follower that has the request reports its progress within half of MIN_OVERDUE_SECONDS.
        loss_seconds = MIN_OVERDUE_SECONDS + len(request.body) / MIN_BYTES_PER_SECOND
        start_time = asyncio.get_running_loop().time()
        loss_time = start_time + loss_seconds
        progress = RequestProgress(
            None, pending_step=f"member {follower_id} did not answer", loss_time=loss_time
        )
        monitor = request.monitor or RequestMonitor()
        has_chunks = is_chunk_path(request.path)
        pending = _PendingRelay(follower_id, 0 if has_chunks else len(request.body), progress, monitor)
        self._pending[request_id] = pending
        monitor.read_progress = lambda: pending.progress
        monitor.get_proxy_deadline = lambda: start_time + pending.proxy_seconds
        message = _RelayRequest(
            term,
            request_id,
            relay_id,
            base_url,
            request.path,
            request.body,
            dict(request.headers),
            request.needs_new_connection,
            timeout_seconds,
            description,
        )
        call_member = self._node.call_bulk if has_chunks else self._node.call_member
        try:
            reply = await call_member(follower_id, msgspec.msgpack.encode(message), timeout_seconds)
        except asyncio.CancelledError:
            notice = _CancelNotice(request_id, monitor.closes_on_cancel)
            self._node.notify_member(follower_id, msgspec.msgpack.encode(notice))
            raise
        finally:
            del self._pending[request_id]
        if not reply:
            raise StaleConnectionError(f"the idle connection of member {relay_id} to {base_url} failed")
        return msgspec.msgpack.decode(reply, type=Response)

    async def _record_progress(self, _follower_id: int, notice: _ProgressNotice) -> bytes:
        if (pending := self._pending.get(notice.request_id)) is not None:
            loss_time = -math.inf if notice.is_lost else math.inf
            progress = RequestProgress(*notice.progress, notice.heartbeat_seconds, loss_time)
            send_time = pending.progress.send_time
            if send_time is None and progress.send_time is not None:
                send_time = asyncio.get_running_loop().time()
            pending.progress = progress._replace(send_time=send_time)
            pending.proxy_seconds = notice.proxy_seconds
            if notice.is_lost:
                pending.monitor.wake_caller()
        return b""


@dataclass(frozen=True, slots=True)
class _RelayPath:
    client: RelayClient
    term: int  # When the call started. A deposed leader's later attempts must not carry its successor's term.
    relay_id: int
    description: dict[str, Any]

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        return await self.client.send_request(
            self.term, self.relay_id, self.description, base_url, request, timeout_seconds
        )


class RelayServer:
    """The follower's side."""

    def __init__(self, node: RaftNode, calls: CallDispatcher, outbound: Outbound) -> None:
        self._node = node
        self._outbound = outbound
        self._running: dict[int, tuple[asyncio.Task[Response], RequestMonitor]] = {}  # By request ID.
        self.relayed_count = 0
        calls.add_handler(_RelayRequest, self._relay_request)
        calls.add_handler(_CancelNotice, self._cancel_request)

    async def _relay_request(self, sender_id: int, message: _RelayRequest) -> bytes:
        # The end of a bulk connection cancels this call, and may precede the leader's notice.
        node, monitor = self._node, RequestMonitor(closes_on_cancel=is_chunk_path(message.path))
        if not node.is_verified or message.term != node.term:
            raise UnavailableError(f"member {node.member_id} is unverified or not in term {message.term}")
        via = None if message.relay_id == node.member_id else message.relay_id
        client = self._outbound.create_relay_client(message.base_url, message.path, via, message.description)
        self.relayed_count += 1
        request = Request(
            "POST",
            message.path,
            message.body,
            message.headers,
            needs_new_connection=message.needs_new_connection,
            monitor=monitor,
        )
        task = asyncio.create_task(client.send_request(message.base_url, request, message.timeout_seconds))
        self._running[message.request_id], last_notice = (task, monitor), None
        start_time = asyncio.get_running_loop().time()
        try:
            while not (await asyncio.wait((task,), timeout=MIN_OVERDUE_SECONDS / 2))[0]:
                notice = _create_notice(message.request_id, monitor, start_time)
                if notice and notice != last_notice:
                    last_notice = notice
                    node.notify_member(sender_id, msgspec.msgpack.encode(notice))
        finally:
            self._running.pop(message.request_id, None)
            task.cancel()
        if task.cancelled():
            raise UnavailableError("the leader cancelled the request")
        return (
            b""
            if isinstance(task.exception(), StaleConnectionError)
            else msgspec.msgpack.encode(task.result())
        )

    async def _cancel_request(self, _leader_id: int, notice: _CancelNotice) -> bytes:
        if notice.request_id in self._running:
            task, monitor = self._running[notice.request_id]
            monitor.closes_on_cancel = notice.closes_connection
            task.cancel()
        return b""


def _create_notice(request_id: int, monitor: RequestMonitor, start_time: float) -> _ProgressNotice | None:
    if (progress := monitor.read_progress()) is None:
        return None
    is_lost = progress.loss_time <= asyncio.get_running_loop().time()
    proxy_seconds = max(0.0, monitor.get_proxy_deadline() - start_time)
    return _ProgressNotice(request_id, progress[:5], progress.heartbeat_seconds, is_lost, proxy_seconds)
