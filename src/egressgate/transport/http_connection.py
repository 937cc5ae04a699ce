"""One HTTP/1.1 connection of a client."""

import asyncio
import math
from collections.abc import Callable
from functools import cached_property

from httptools import HttpResponseParser

from egressgate.errors import EgressGateError, FormatError
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.transport import heartbeats
from egressgate.transport.http_message import MessageReader
from egressgate.transport.interfaces import CheckServer, PeerIdentity, RequestProgress, Response
from egressgate.transport.loss_detector import LossDetector
from egressgate.transport.resolver import SocketAddress
from egressgate.transport.sliced_write import write_message
from egressgate.transport.sockets import (
    TransferState,
    discard_stale_rate,
    discard_unsent_data,
    enable_pacing,
    read_transfer_state,
)
from egressgate.transport.timing import MIN_BYTES_PER_SECOND
from egressgate.transport.tls import get_peer_identity
from egressgate.transport.upload_pacer import UploadPacer

MAX_REPLY_BYTES = 128 << 20
# Beyond this share of an exchange's bytes, a second of silence may only be lost retransmissions.
MAX_RETRANSMITTED_FRACTION = 0.2


class ClientConnection(MessageReader[HttpResponseParser]):
    """Carries one exchange at a time. An exchange outlives a cancelled caller, so the connection is kept."""

    def __init__(self, detector: LossDetector) -> None:
        super().__init__(HttpResponseParser)
        self.detector = detector
        self.open_time = asyncio.get_running_loop().time()
        # Set by its pool, and called after each exchange and when the connection has failed.
        self.on_idle: Callable[[ClientConnection], None] = lambda _: None
        self.on_close: Callable[[ClientConnection], None] = lambda _: None
        self.on_heartbeat: Callable[[], None] = lambda: None  # Set for each exchange.
        # Set by its handshake, if the host has several addresses. Later handshakes avoid a demoted one.
        self.address: SocketAddress | None = None
        self.address_count = 1
        self.demote_address: Callable[..., None] = lambda **_: None  # See `Resolver.demote_address`.
        self._exchange: tuple[asyncio.Future[Response], asyncio.TimerHandle] | None = None
        self._response_headers: dict[str, str] | None = None
        self._is_deferred = self._expects_heartbeats = self._is_paced = False
        self._send_time = self._heartbeat_deadline = 0.0  # In loop time.
        self._pacer = UploadPacer(detector.socket)

    @cached_property
    def server_identity(self) -> PeerIdentity | None:
        return get_peer_identity(self.transport)

    def send_message(
        self, head: bytes, body: bytes, deadline: float, *, is_short_upload: bool = False
    ) -> asyncio.Future[Response]:
        if not self.is_parsing or self.transport.is_closing():
            raise ConnectionResetError("the server closed the connection")
        loop = asyncio.get_running_loop()
        response, self._send_time, self._heartbeat_deadline = loop.create_future(), loop.time(), 0.0
        self._exchange = response, loop.call_at(deadline, self._fail_exchange, TimeoutError())
        if self._is_paced:
            discard_stale_rate(self.detector.socket)
        write_message(self.transport, head, body)  # Under BBR, this would not restart the window.
        if len(body) >= CHUNK_SIZE_BYTES:
            self._is_paced = enable_pacing(self.detector.socket)
            if self._is_paced:
                self._pacer.start_pacing(is_short_upload=is_short_upload)
        return response

    def get_wait_start_time(self) -> float:
        """Return when the request was sent, or infinity if its response has begun."""
        return self._send_time if self._exchange and self._response_headers is None else math.inf

    def is_exchange_lost(self, now: float) -> bool:
        """Return whether the server's kernel has stopped acknowledging the running exchange."""
        if self._exchange is None or self.detector.probe_time == math.inf:
            return False
        state = read_transfer_state(self.detector.socket)
        return self.detector.get_loss_time(state, self._send_time, now) <= now

    def abandon_exchange(self) -> None:
        """Close the connection, unless the reply has arrived and so another request may be using it."""
        if self._exchange is not None and self._exchange[0].cancelled():
            discard_unsent_data(self.detector.socket)
            self.transport.abort()

    def track_progress(self, *, has_proxy: bool) -> Callable[[], RequestProgress]:
        """Return a reader of the progress of the exchange that starts now."""
        loop, tcp_socket = asyncio.get_running_loop(), self.detector.socket
        send_time, start = loop.time(), read_transfer_state(tcp_socket)
        last_advance = start  # Retransmissions to a dead server say nothing about the link.

        def read_progress() -> RequestProgress:
            nonlocal last_advance
            if self._exchange is None or self.transport.is_closing():
                return RequestProgress(send_time)
            now, state = loop.time(), read_transfer_state(tcp_socket)
            if state.acknowledged_bytes > last_advance.acknowledged_bytes:
                last_advance = state
            moved_bytes = state.acknowledged_bytes - start.acknowledged_bytes
            moved_bytes += state.received_bytes - start.received_bytes
            active_seconds = max(0.0, now - state.idle_seconds - send_time)
            is_acknowledged = not state.has_unacknowledged_data
            return RequestProgress(
                send_time,
                min(active_seconds, moved_bytes / MIN_BYTES_PER_SECOND),
                is_acknowledged=None if is_acknowledged and has_proxy else is_acknowledged,
                heartbeat_seconds=max(0.0, self._heartbeat_deadline - send_time),
                loss_time=self.detector.get_loss_time(state, send_time, now),
                is_lossy=_is_lossy(start, last_advance),
            )

        return read_progress

    def check_server(self, check_identity: CheckServer) -> None:
        """Close the connection if `check_identity` raises, so that the next request reconnects."""
        try:
            check_identity(self.server_identity)
        except EgressGateError:
            self.transport.abort()
            raise

    def on_message_begin(self) -> None:
        if self._exchange is None:
            raise FormatError("the server sent a response without a request")

    def receive_headers(self, headers: dict[str, str]) -> None:
        self._response_headers = headers
        self._is_deferred = headers.get("content-type") == heartbeats.DEFERRED_CONTENT_TYPE
        self._expects_heartbeats = self._is_deferred

    def on_body(self, chunk: bytes) -> None:
        if self._expects_heartbeats:
            timeout_seconds, chunk = heartbeats.split_heartbeats(chunk)
            self._expects_heartbeats = not chunk
            if timeout_seconds:
                self._heartbeat_deadline = asyncio.get_running_loop().time() + timeout_seconds
                self.on_heartbeat()
        super().on_body(chunk)

    def admit_chunk(self, chunk_bytes: int, body_bytes: int) -> bool:
        if body_bytes > MAX_REPLY_BYTES:
            raise FormatError(f"the reply exceeds {MAX_REPLY_BYTES} bytes")
        return True

    def receive_body(self, body: bytes) -> None:
        headers, self._response_headers = self._response_headers, None
        status = self.parser.get_status_code()
        if status < 200:
            return
        response = Response(status, body, headers or {})
        if self._is_deferred:
            try:
                response = heartbeats.decode_deferred_response(body)
            except FormatError as error:  # The caller may be `eof_received`, and not the parser.
                self.handle_error(error)
                return
        is_closing = response.headers.get("connection") == "close" or self.transport.is_closing()
        if self.parser.should_keep_alive() and not is_closing:
            self.on_idle(self)
        else:
            if status == 413:  # It arrives before most of the request's body has left.
                discard_unsent_data(self.detector.socket)
            self.transport.abort()
        self._finish_exchange(response)

    def handle_error(self, error: EgressGateError) -> None:
        self._fail_exchange(ConnectionError(str(error)))

    def eof_received(self) -> None:
        headers = self._response_headers
        if headers is not None and "content-length" not in headers and "transfer-encoding" not in headers:
            self.on_message_complete()  # Such a body ends with the connection.
        self.connection_lost(None)

    def connection_lost(self, error: Exception | None) -> None:
        super().connection_lost(error)
        self._fail_exchange(ConnectionResetError("the server closed the connection"))

    def _fail_exchange(self, error: OSError) -> None:
        self.is_parsing = False
        if self._exchange is not None and not self._exchange[0].cancelled():
            self.demote_address()
        self.transport.abort()
        self.on_close(self)
        self._finish_exchange(error)

    def _finish_exchange(self, outcome: Response | OSError) -> None:
        if self._exchange is None:
            return
        (response, timer), self._exchange = self._exchange, None
        timer.cancel()
        self._pacer.stop_pacing()
        self.detector.stop_probes()
        if response.cancelled():
            return
        if isinstance(outcome, Response):
            response.set_result(outcome)
        else:
            response.set_exception(outcome)


def _is_lossy(start: TransferState, end: TransferState) -> bool:
    retransmitted_bytes = end.retransmitted_bytes - start.retransmitted_bytes
    sent_bytes = max(end.sent_bytes - start.sent_bytes, CHUNK_SIZE_BYTES)  # One lost flight proves nothing.
    return retransmitted_bytes > MAX_RETRANSMITTED_FRACTION * sent_bytes


class TunnelConnection(ClientConnection):
    """Sends CONNECT to a proxy. The response ends with its headers; what follows belongs to the tunnel."""

    def __init__(self, detector: LossDetector) -> None:
        super().__init__(detector)
        self.parser.set_dangerous_leniencies(lenient_chunked_length=True)  # Both headers are ignored.

    def receive_body(self, body: bytes) -> None:
        """Keep the connection open, whatever the headers say about a body (RFC 9110, 9.3.6)."""

    def receive_headers(self, headers: dict[str, str]) -> None:
        if self.parser.get_status_code() >= 200:
            self._finish_exchange(Response(self.parser.get_status_code()))
