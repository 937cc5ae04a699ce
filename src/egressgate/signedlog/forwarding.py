"""Lets any replica serve any client: a follower forwards, one hop, what only the leader can answer.

A request is forwarded only after the follower's own handler has answered 421, so a replica's roster view and
send journal always come from that replica. journal/routing.md has the alternatives.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Awaitable, Callable, Collection, Iterator
from http import HTTPStatus
from typing import Any

import msgspec

from egressgate.api.exclusion import EXCLUDE_MEMBER, describe_stall
from egressgate.api.log import LEADER_HEADER
from egressgate.api.policy_version import POLICY_VERSION_HEADER
from egressgate.api.stop import STOP
from egressgate.authorization.replica_serials import parse_minimum_serials
from egressgate.errors import EgressGateError, NotLeaderError, UnavailableError
from egressgate.node.waiting import open_task_scope
from egressgate.signedlog.replica import LogReplica
from egressgate.transport.error_body import OverloadedError, decode_error, encode_error
from egressgate.transport.interfaces import PeerIdentity, Request, Response
from egressgate.transport.rpc import Endpoint, is_chunk_path
from egressgate.transport.timing import LIVE_SERVER_OVERDUE_SECONDS, MAX_CALL_SECONDS, MIN_OVERDUE_SECONDS

# A copy of a larger request would cross the links that replicate it, and delay it further.
MAX_HEDGED_BYTES = 2 * 2**20
# A follower forwards one copy of a larger release or version at a time. Hedges and polls can arrive faster
# than a slow link carries them, and its acknowledgements and cosignatures would queue behind all of them.
MAX_CONCURRENTLY_FORWARDED_BYTES = 64 * 2**10
_FORWARD_RETRY_SECONDS = 1.0
# Heartbeats resume once timers have been on time for this long, so a single stall causes no copy.
_MAX_LAG_SECONDS = 0.5


class _ForwardedRequest(msgspec.Struct, frozen=True, array_like=True, tag="forward/1"):
    method: str
    path: str
    body: bytes
    headers: dict[str, str]
    peer: PeerIdentity | None  # The subject of the certificate that the client presented to the follower.
    applied_index: int  # The follower's.

    def __repr__(self) -> str:
        return f"_ForwardedRequest(path={self.path})"  # The body may hold totals.


class Forwarder:
    def __init__(
        self,
        replica: LogReplica[Any],
        handle_request: Callable[[Request], Awaitable[Response]],
        write_endpoints: Collection[Endpoint[Any, Any]],
        secret_endpoints: Collection[Endpoint[Any, Any]],
        is_computing: Callable[[], bool] = lambda: False,
    ) -> None:
        """`handle_request` authorises and serves a request on this replica, whichever replica received it.

        A request for `secret_endpoints` is forwarded only if it states the replicas' minimum serials.
        `is_computing` returns whether requests wait for this replica's CPU, and not for a link.
        """
        self._replica = replica
        self._handle_request = handle_request
        self._write_paths = frozenset(endpoint.path for endpoint in write_endpoints)
        self._secret_paths = frozenset(endpoint.path for endpoint in secret_endpoints)
        self._is_computing = is_computing
        self._running_writes: dict[tuple[object, ...], asyncio.Task[Response]] = {}
        self._forwarded_large_bodies: set[bytes] = set()
        # A former leader may have slow links, so it redirects one request above `MAX_HEDGED_BYTES`.
        self._is_redirect_due = False
        self.forwarded_count = 0
        replica.calls.add_handler(_ForwardedRequest, self._serve_forwarded_request)

    async def serve_request(self, request: Request) -> Response:
        """Serve a client. The reply is 421 only if no leader has served the request."""
        with open_task_scope() as spawn:
            if request.send_heartbeat is not None and len(request.body) > MAX_HEDGED_BYTES:
                spawn(_send_heartbeats_forever(request.send_heartbeat, self._is_waiting_for_peers))
            response = await self._serve_or_forward(request)
        is_delayed = response.status in (HTTPStatus.MISDIRECTED_REQUEST, HTTPStatus.SERVICE_UNAVAILABLE)
        if is_delayed and request.path != EXCLUDE_MEMBER.path:
            return self._explain_stall(response)
        return response

    def _explain_stall(self, response: Response) -> Response:
        """A client drops the text of a 421, so that becomes a 503."""
        if awaited_ids := self._replica.excluder.build_report().awaited_ids:
            return encode_error(UnavailableError(f"{decode_error(response)}: {describe_stall(awaited_ids)}"))
        return response

    def _is_waiting_for_peers(self) -> bool:
        """Return whether this replica forwards, or has leaves to replicate, witness or deliver."""
        store = self._replica.store
        if not self._replica.node.is_leader or not store.state.size:
            return True
        is_model_log = store.state.chain.enrolment.is_model_log
        finished_size = store.head.witnessed_size if is_model_log else store.head.delivered_size
        has_pending_leaves = store.proposed_draft is not None or finished_size < store.head.size
        return has_pending_leaves and not self._is_computing()

    async def _serve_or_forward(self, request: Request) -> Response:
        node, loop = self._replica.node, asyncio.get_running_loop()
        deadline = loop.time() + MAX_CALL_SECONDS  # So a replica that hung does not forward an old stop.
        is_unhedged = len(request.body) > MAX_HEDGED_BYTES
        self._is_redirect_due |= is_unhedged and node.is_leader
        response = await self._serve_locally(request)
        if response.status != HTTPStatus.MISDIRECTED_REQUEST:
            return response
        if is_unhedged and self._is_redirect_due:
            self._is_redirect_due = False
            return response
        # 1. This replica's roster may be stale, so it cannot tell by itself that its leader is not revoked.
        minimum_serials = parse_minimum_serials(request, node.member_count)
        has_needed_serials = minimum_serials is not None or request.path not in self._secret_paths
        is_large = request.path in self._secret_paths and len(request.body) > MAX_CONCURRENTLY_FORWARDED_BYTES
        if is_large and has_needed_serials and request.body in self._forwarded_large_bodies:
            detail = f"this replica is forwarding a request with the same {len(request.body)} bytes"
            return encode_error(OverloadedError(detail, _FORWARD_RETRY_SECONDS))
        with (
            node.monitor_leader(),
            node.ignore_partial_frames() if request.path == STOP.path else contextlib.nullcontext(),
            self._track_body(request.body) if is_large and has_needed_serials else contextlib.nullcontext(),
            contextlib.suppress(UnavailableError, TimeoutError),
        ):
            if has_needed_serials and node.is_verified and loop.time() < deadline:
                async with asyncio.timeout_at(deadline):
                    return await self._send_to_leader(request, minimum_serials or [0] * node.member_count)
        return encode_error(NotLeaderError(node.leader_id))

    @contextlib.contextmanager
    def _track_body(self, body: bytes) -> Iterator[None]:
        self._forwarded_large_bodies.add(body)
        try:
            yield
        finally:
            self._forwarded_large_bodies.remove(body)

    async def _send_to_leader(self, request: Request, minimum_serials: list[int]) -> Response:
        """Send `request` at most once in each term. Raise `UnavailableError` if no leader serves it."""
        node, term = self._replica.node, 0
        response: Response | None = None
        while response is None or response.status == HTTPStatus.MISDIRECTED_REQUEST:
            leader_id, term = await node.wait_for_leader(after_term=term)
            if leader_id == node.member_id:
                response = await self._serve_as_leader(request)
            else:
                response = await self._forward_request(request, leader_id, minimum_serials[leader_id])
        return response

    async def _forward_request(
        self, request: Request, leader_id: int, minimum_serial: int
    ) -> Response | None:
        """Return None if the leader is lost or replaced before it replies."""
        node = self._replica.node
        self.forwarded_count += 1
        message = _ForwardedRequest(
            request.method,
            request.path,
            request.body,
            dict(request.headers),
            request.peer,
            node.applied_index,
        )
        # 2. The leader's certificate on the link must meet the serial that the client requires.
        data = await node.call_leader(
            msgspec.msgpack.encode(message),
            MAX_CALL_SECONDS,
            minimum_serial,
            is_bulk=is_chunk_path(request.path),
        )
        if data is None:
            return None
        applied_index, response = msgspec.msgpack.decode(data, type=tuple[int, Response])
        # 5. This replica catches up first, so that its own later replies never show less than this one.
        await node.wait_until_applied(applied_index)
        return Response(response.status, response.body, {**response.headers, LEADER_HEADER: str(leader_id)})

    async def _serve_forwarded_request(self, follower_id: int, message: _ForwardedRequest) -> bytes:
        # 3. A leader with a slow disk can lag behind the follower, whose replies must never roll back.
        try:
            async with asyncio.timeout(MAX_CALL_SECONDS):
                await self._replica.node.wait_until_applied(message.applied_index)
        except TimeoutError:
            raise UnavailableError(f"entry {message.applied_index} is not applied yet") from None
        # 4. The leader checks the client's role and serial against its own roster, and forwards no further.
        request = Request(message.method, message.path, message.body, message.headers, message.peer)
        response = await self._serve_as_leader(request)
        self._replica.node.send_commit_notice(follower_id)
        return msgspec.msgpack.encode((self._replica.node.applied_index, response))

    async def _serve_as_leader(self, request: Request) -> Response:
        await self._replica.wait_for_leader_tasks()
        return await self._serve_locally(request)

    async def _serve_locally(self, request: Request) -> Response:
        """Concurrent copies of a write share one run. A read cannot join one that began before it."""
        if request.path not in self._write_paths:
            return await self._run_handler(request)
        headers = map(request.headers.get, ("content-type", POLICY_VERSION_HEADER))
        key = (request.path, request.peer, *headers, request.body)
        if (task := self._running_writes.get(key)) is None:
            task = self._running_writes[key] = asyncio.create_task(self._run_handler(request))
            task.add_done_callback(lambda _: self._running_writes.pop(key))
        return await asyncio.shield(task)

    async def _run_handler(self, request: Request) -> Response:
        try:
            return await self._handle_request(request)
        except EgressGateError as error:
            return encode_error(error)


async def _send_heartbeats_forever(
    send_heartbeat: Callable[[float], None], is_waiting_for_peers: Callable[[], bool]
) -> None:
    """Keep the client from sending copies, unless this replica hangs, loses its leader or lacks CPU time.

    Timers that are late by more than their interval, on average, show that this replica is the bottleneck.
    """
    loop, interval_seconds, lag_seconds = asyncio.get_running_loop(), MIN_OVERDUE_SECONDS / 2, 0.0
    for index in itertools.count():
        due_time = loop.time() + interval_seconds
        await asyncio.sleep(interval_seconds)
        lag_seconds += loop.time() - due_time - interval_seconds
        lag_seconds = min(max(lag_seconds, 0.0), _MAX_LAG_SECONDS)
        if index == 0 or (lag_seconds == 0 and is_waiting_for_peers()):
            send_heartbeat(LIVE_SERVER_OVERDUE_SECONDS)
