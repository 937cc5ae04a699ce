"""Passes complete requests from a worker to its state process, many at once over one stream.

The worker keeps the connection and its limits. The state process keeps the queue and decides each heartbeat,
so a client hears nothing while that process hangs.
"""

import asyncio
import functools
import itertools
from collections.abc import Callable
from typing import cast

import msgspec

from egressgate.errors import UnavailableError
from egressgate.transport.frame_parser import HEADER_SIZE_BYTES, FrameParser
from egressgate.transport.interfaces import PeerIdentity, Request, Response
from egressgate.transport.request_scheduler import BusyPolicy, RequestScheduler, Responder, Submission

MAX_MESSAGE_BYTES = 2**30  # The endpoints set the real limits.
# A worker that reads nothing is soon killed. Until then, replies beyond this backlog become refusals.
MAX_UNSENT_BYTES = 256 * 2**20


class _RelayMessage(msgspec.Struct, frozen=True, array_like=True, tag=True, gc=False):
    request_id: int


class _Submit(_RelayMessage, frozen=True):
    method: str
    path: str
    headers: dict[str, str]
    peer: PeerIdentity | None
    reads_heartbeats: bool
    policy: BusyPolicy
    body: bytes


class _Disconnect(_RelayMessage, frozen=True):
    pass


class _Heartbeat(_RelayMessage, frozen=True):
    timeout_seconds: float


class _Reply(_RelayMessage, frozen=True):
    response: Response | None  # None is a refusal.
    signer: bytes | None


_ENCODER = msgspec.msgpack.Encoder()
_CLIENT_DECODER = msgspec.msgpack.Decoder(_Heartbeat | _Reply)
_SERVER_DECODER = msgspec.msgpack.Decoder(_Submit | _Disconnect)


class _MessageStream(asyncio.Protocol):
    transport: asyncio.Transport

    def __init__(self) -> None:
        self.is_closed = asyncio.Event()
        self.parser = FrameParser(MAX_MESSAGE_BYTES)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def send_message(self, message: _RelayMessage) -> None:
        """uvloop sends the messages of one loop iteration in one system call."""
        if not self.transport.is_closing():
            frame = _ENCODER.encode(message)
            self.transport.writelines((len(frame).to_bytes(HEADER_SIZE_BYTES), frame))


class _RelayedRequest:
    def __init__(self, stream: _MessageStream, request_id: int, request: Request, responder: Responder):
        self.responder = responder
        self.send_heartbeat, self.record_signer = request.send_heartbeat, request.record_signer
        self._stream = stream
        self._request_id = request_id

    def handle_disconnect(self) -> None:
        self._stream.send_message(_Disconnect(self._request_id))


class _FutureResponder:
    def __init__(self) -> None:
        self.future: asyncio.Future[Response] = asyncio.get_running_loop().create_future()

    def send_response(self, response: Response) -> None:
        if not self.future.done():
            self.future.set_result(response)

    def refuse_request(self) -> None:
        if not self.future.done():
            self.future.set_exception(UnavailableError("the state process refused the request"))


class WorkerRelayClient(_MessageStream):
    """The worker's end."""

    def __init__(self) -> None:
        super().__init__()
        self._requests: dict[int, _RelayedRequest] = {}
        self._request_ids = itertools.count()

    def submit_request(self, request: Request, responder: Responder, policy: BusyPolicy) -> Submission:
        request_id = next(self._request_ids)
        relayed = self._requests[request_id] = _RelayedRequest(self, request_id, request, responder)
        headers, reads_heartbeats = cast(dict[str, str], request.headers), request.send_heartbeat is not None
        self.send_message(
            _Submit(
                request_id,
                request.method,
                request.path,
                headers,
                request.peer,
                reads_heartbeats,
                policy,
                request.body,
            )
        )
        return relayed

    async def send_request(self, request: Request) -> Response:
        """For a handler of the worker. Its own request has had its turn, so this one skips the queue."""
        self.submit_request(request, responder := _FutureResponder(), BusyPolicy.START)
        return await responder.future

    def data_received(self, data: bytes) -> None:
        for message in map(_CLIENT_DECODER.decode, self.parser.parse_frames(data)):
            if isinstance(message, _Heartbeat):
                if (relayed := self._requests.get(message.request_id)) and relayed.send_heartbeat:
                    relayed.send_heartbeat(message.timeout_seconds)
                continue
            relayed = self._requests.pop(message.request_id)
            if message.signer is not None and relayed.record_signer is not None:
                relayed.record_signer(message.signer)
            if message.response is None:
                relayed.responder.refuse_request()
            else:
                relayed.responder.send_response(message.response)

    def connection_lost(self, error: Exception | None) -> None:
        self.is_closed.set()


class _RemoteResponder:
    def __init__(self, request_id: int, send_reply: Callable[[_Reply], None]) -> None:
        self.is_answered = False
        self._request_id = request_id
        self._send_reply = send_reply
        self._signer: bytes | None = None

    def record_signer(self, public_key: bytes) -> None:
        self._signer = public_key

    def send_response(self, response: Response | None) -> None:
        self._send_reply(_Reply(self._request_id, response, self._signer))
        self.is_answered = True

    def refuse_request(self) -> None:
        self.send_response(None)


class WorkerRelayServer(_MessageStream):
    """The state process's end. It trusts the identity that the worker reports for each client."""

    def __init__(self, scheduler: RequestScheduler) -> None:
        super().__init__()
        self._scheduler = scheduler
        self._submissions: dict[int, Submission] = {}

    def data_received(self, data: bytes) -> None:
        for message in map(_SERVER_DECODER.decode, self.parser.parse_frames(data)):
            if isinstance(message, _Submit):
                self._submit_request(message)
            elif (submission := self._submissions.get(message.request_id)) is not None:
                submission.handle_disconnect()

    def connection_lost(self, error: Exception | None) -> None:
        for submission in list(self._submissions.values()):
            submission.handle_disconnect()
        self.is_closed.set()

    def _submit_request(self, message: _Submit) -> None:
        responder = _RemoteResponder(message.request_id, self._send_reply)
        send_heartbeat = functools.partial(self._send_heartbeat, message.request_id)
        request = Request(
            message.method,
            message.path,
            message.body,
            message.headers,
            message.peer,
            send_heartbeat=send_heartbeat if message.reads_heartbeats else None,
            record_signer=responder.record_signer,
        )
        submission = self._scheduler.submit_request(request, responder, message.policy)
        if not responder.is_answered:
            self._submissions[message.request_id] = submission

    def _send_heartbeat(self, request_id: int, timeout_seconds: float) -> None:
        self.send_message(_Heartbeat(request_id, timeout_seconds))

    def _send_reply(self, reply: _Reply) -> None:
        self._submissions.pop(reply.request_id, None)
        if not self.transport.is_closing() and self.transport.get_write_buffer_size() > MAX_UNSENT_BYTES:
            reply = _Reply(reply.request_id, None, None)
        self.send_message(reply)
