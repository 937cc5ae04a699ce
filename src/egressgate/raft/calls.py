"""Requests and replies between members, over the link that carries Raft's own frames."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

from egressgate.errors import EgressGateError, InputError, UnavailableError
from egressgate.raft.messages import (
    CallKind,
    CallReply,
    CallRequest,
    CommitNotice,
    encode_frame,
)
from egressgate.storage.entries import HEADER_SIZE_BYTES, MAX_DATA_SIZE_BYTES

CallHandler = Callable[[int, bytes], Awaitable[bytes]]
MAX_CALL_COUNT = 1024  # In each direction.
MAX_BODY_SIZE_BYTES = HEADER_SIZE_BYTES + MAX_DATA_SIZE_BYTES

logger = logging.getLogger(__name__)


def _expire_call(reply: asyncio.Future[bytes], member_id: int, timeout_seconds: float) -> None:
    if not reply.done():
        reply.set_exception(
            UnavailableError(f"member {member_id} did not reply in {timeout_seconds} seconds")
        )


class CallChannel:
    def __init__(
        self, send_frame: Callable[[int, bytes], None], has_link: Callable[[int], bool], incarnation: int
    ) -> None:
        self.has_link = has_link
        self._send_frame = send_frame
        self._incarnation = incarnation  # It keeps replies to an earlier process from matching a call ID.
        self.handlers: dict[CallKind, CallHandler] = {}
        self._call_count = 0
        self._replies: dict[tuple[int, int], asyncio.Future[bytes]] = {}  # By member ID and call ID.
        self._request_count = 0
        self._handler_tasks: dict[int, asyncio.Task[None]] = {}  # By request number.

    def call_member(
        self, member_id: int, kind: CallKind, body: bytes, timeout_seconds: float, notice: CommitNotice | None
    ) -> asyncio.Future[bytes]:
        """Send the request before returning. Cancelling the future abandons the call."""
        if len(body) > MAX_BODY_SIZE_BYTES:
            raise InputError(f"a call has {len(body)} bytes; the limit is {MAX_BODY_SIZE_BYTES}")
        if len(self._replies) >= MAX_CALL_COUNT:
            raise UnavailableError(f"{MAX_CALL_COUNT} calls to other members are already pending")
        self._call_count += 1
        key = (member_id, self._call_count)
        loop = asyncio.get_running_loop()
        reply: asyncio.Future[bytes] = loop.create_future()
        self._replies[key] = reply
        timer = loop.call_later(timeout_seconds, _expire_call, reply, member_id, timeout_seconds)

        def remove_call(_: object) -> None:
            timer.cancel()
            del self._replies[key]

        reply.add_done_callback(remove_call)
        request = CallRequest(self._incarnation, self._call_count, kind, notice, body)
        self._send_frame(member_id, encode_frame(request))
        return reply

    def handle_request(self, sender_id: int, request: CallRequest) -> None:
        if len(self._handler_tasks) >= MAX_CALL_COUNT:
            self._send_reply(sender_id, request, f"{MAX_CALL_COUNT} calls are already running", b"")
            return
        self._request_count += 1
        handler = self._run_handler(self._request_count, sender_id, request)
        self._handler_tasks[self._request_count] = asyncio.get_running_loop().create_task(handler)

    def handle_reply(self, sender_id: int, reply: CallReply) -> None:
        future = self._replies.get((sender_id, reply.call_id))
        if future is None or future.done() or reply.requester_incarnation != self._incarnation:
            return
        if reply.error is None:
            future.set_result(reply.body)
        else:
            future.set_exception(UnavailableError(f"member {sender_id} refused a call: {reply.error}"))

    def handle_disconnect(self, member_id: int) -> None:
        for (callee_id, _), future in self._replies.items():
            if callee_id == member_id and not future.done():
                future.set_exception(UnavailableError(f"the connection to member {member_id} closed"))

    def cancel_handlers(self) -> None:
        for task in self._handler_tasks.values():
            task.cancel()

    async def _run_handler(self, request_number: int, sender_id: int, request: CallRequest) -> None:
        try:
            if request.kind not in self.handlers:
                raise UnavailableError(f"no handler is set for {request.kind.name} calls")
            self._send_reply(
                sender_id, request, None, await self.handlers[request.kind](sender_id, request.body)
            )
        except EgressGateError as error:
            self._send_reply(sender_id, request, str(error), b"")
        except Exception:
            logger.exception("the handler of a call from member %d failed", sender_id)
            self._send_reply(sender_id, request, "internal error", b"")
        finally:
            del self._handler_tasks[request_number]

    def _send_reply(self, sender_id: int, request: CallRequest, error: str | None, body: bytes) -> None:
        reply = CallReply(self._incarnation, request.incarnation, request.call_id, error, body)
        self._send_frame(sender_id, encode_frame(reply))
