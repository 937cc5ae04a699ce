"""The HTTP/1.1 server, with bounded connections, requests and memory.

A connection serves one request at a time. Idle connections have no timeout, because sites keep theirs open
between nights; at the connection limit, an idle one is closed. A `Dispatcher` gets each complete request.
"""

import asyncio
import random
import resource
import ssl
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from dataclasses import asdict, dataclass
from functools import lru_cache
from http import HTTPStatus
from wsgiref.handlers import format_date_time

from httptools import HttpParserUpgrade, HttpRequestParser
from msgspec.structs import replace

from egressgate.errors import AuthorizationError, EgressGateError, FormatError, UnavailableError
from egressgate.transport import heartbeats
from egressgate.transport.deferred_response import (
    MIN_INTERVAL_SECONDS,
    DeferredResponse,
    compute_heartbeat_interval,
)
from egressgate.transport.error_body import OverloadedError, encode_error, encode_exception
from egressgate.transport.http_message import MessageReader, encode_head
from egressgate.transport.interfaces import PeerIdentity, Request, Response
from egressgate.transport.refusal_log import handshake_refusals, request_refusals
from egressgate.transport.reply_writer import ReplyWriter, UnsentReplies
from egressgate.transport.request_queue import SMALLEST_CLASS_BYTES
from egressgate.transport.request_scheduler import (
    HEARTBEAT_DELAY_SECONDS,
    BusyPolicy,
    Dispatcher,
    RequestHandler,
    RequestScheduler,
    Submission,
)
from egressgate.transport.rpc import check_request_size, is_chunk_path
from egressgate.transport.sockets import create_listener, enable_keepalive
from egressgate.transport.timing import HTTP_KEEPALIVE_INTERVAL_SECONDS, STALLED_UPLOAD_SECONDS
from egressgate.transport.tls import get_peer_identity, is_distrusted
from egressgate.transport.tls_transport import TlsTransport
from egressgate.transport.upload_admission import UploadAdmission

DRAIN_TIMEOUT_SECONDS = 0.5
# Closing a socket that still receives data resets it, which can discard the reply before the client reads it.
LINGER_SECONDS = 5.0
# An upload that waits gets its first heartbeat after this time. A reverse proxy's body is read after it.
UPLOAD_HEARTBEAT_DELAY_SECONDS = 0.5
# By the consecutive refusals on a connection. Jitter adds up to as much again.
RETRY_DELAYS_SECONDS = (1.0, 2.0, 4.0)
_MAX_EVICTION_DRAW_COUNT = 64

_STATUS_LINES = {status.value: f"HTTP/1.1 {status.value} {status.phrase}" for status in HTTPStatus}


@dataclass(frozen=True, slots=True)
class ServerLimits:
    max_connections: int = 2**16
    max_active_requests: int = 4096
    max_buffered_bytes: int = 512 << 20  # The bodies of all requests together. Uploads get half.
    max_unsent_bytes: int = 256 << 20  # The distinct bodies of all replies that wait for their clients.
    request_timeout_seconds: float = 120  # From the first byte of a request to its last.
    # A certificate is verified in the handshake only, so this bounds its use after it expires.
    max_authenticated_seconds: float = 86_400
    max_unanswered_bytes: int | None = None  # Of uploads. Default: that of `upload_admission`.


DEFAULT_LIMITS = ServerLimits()


class HttpServer:
    """The state that all connections share. By default, `dispatcher` is `scheduler`."""

    def __init__(
        self, scheduler: RequestScheduler, limits: ServerLimits, dispatcher: Dispatcher | None = None
    ) -> None:
        self.scheduler = scheduler
        self.dispatcher = dispatcher or scheduler
        self.limits = limits
        self.port = 0
        self.loop = asyncio.get_running_loop()
        self.connections: list[_HttpConnection] = []  # Each knows its index.
        self.unanswered: set[_HttpConnection] = set()  # They have a request, and may be closed.
        self._is_drained = asyncio.Event()
        self.buffered_bytes = 0
        self.unsent_replies = UnsentReplies(limits.max_unsent_bytes)
        self.request_count = 0
        self.uploads = UploadAdmission(limits.max_buffered_bytes // 2, limits.max_unanswered_bytes)
        self.overload_count = 0
        self._connection_count = 0
        # The remaining descriptors are for the log's files and for peer links.
        max_open_files, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._max_connections = min(limits.max_connections, max_open_files * 3 // 4)

    def collect_metrics(self) -> dict[str, float]:
        queue = self.scheduler.queue
        queued_count = len(queue) + len(self.uploads.waiting) + len(self.uploads.paused)
        return {
            "http_requests_total": self.request_count,
            "http_overload_rejections_total": self.overload_count,
            "refused_credentials_total": handshake_refusals.refusal_count + request_refusals.refusal_count,
            "http_active_requests": len(self.unanswered) - len(queue),
            "http_queued_requests": queued_count,
            "http_connections_total": self._connection_count,
            "http_open_connections": len(self.connections),
        }

    def create_connection(self) -> asyncio.Protocol:
        return _HttpConnection(self)

    async def close_connections(self) -> None:
        """Complete requests get `DRAIN_TIMEOUT_SECONDS` to finish."""
        with suppress(TimeoutError):
            async with asyncio.timeout(DRAIN_TIMEOUT_SECONDS):
                while self.unanswered:
                    self._is_drained.clear()
                    await self._is_drained.wait()
        for connection in list(self.unanswered):
            connection.drop_request()
        self.scheduler.cancel_handlers()
        for connection in list(self.connections):
            connection.transport.abort()

    def record_answer(self, connection: "_HttpConnection") -> None:
        self.unanswered.discard(connection)
        if not self.unanswered:
            self._is_drained.set()

    def add_connection(self, connection: "_HttpConnection") -> None:
        self._connection_count += 1
        if len(self.connections) < self._max_connections or self._evict_connection():
            connection.index = len(self.connections)
            self.connections.append(connection)
        else:
            connection.transport.abort()

    def remove_connection(self, connection: "_HttpConnection") -> None:
        if connection.index is not None:
            if (last := self.connections.pop()) is not connection:
                self.connections[connection.index], last.index = last, connection.index
            connection.index = None

    def retire_connections(self) -> None:
        for connection in list(self.connections):
            connection.retire_connection()

    def _evict_connection(self) -> bool:
        """Close a random idle connection. Clients return in turn, so the least recently used is due next."""
        for _ in range(_MAX_EVICTION_DRAW_COUNT):
            if not (connection := random.choice(self.connections)).has_request:
                self.remove_connection(connection)
                connection.transport.abort()
                return True
        return False


class _HttpConnection(MessageReader[HttpRequestParser]):
    """One client. If it disconnects, its queued request is dropped, but a started handler keeps running."""

    def __init__(self, server: HttpServer) -> None:
        super().__init__(HttpRequestParser)
        server.scheduler.queue.record_accept()
        self.index: int | None = None  # In `server.connections`.
        self.has_request = False  # A complete request is queued, or its handler is running.
        self._refusal_count = 0  # Since the last request that was started.
        self._server = server
        self._peer: PeerIdentity | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._retirement_timer: asyncio.TimerHandle | None = None
        self._is_receiving = False
        self._is_upload = False  # Whether `server.uploads` knows the current request.
        self._has_skipped_admission = False  # The current upload then waits in the request queue.
        self._submission: Submission | None = None
        self._url = b""
        self._head_without_upgrade: bytes | None = None  # Set until `feed_parser` has parsed it.
        self._request = Request("", "")  # The current request, without its body.
        self._heartbeat_time = 0.0  # Of the request's head, or of the last heartbeat during its body.
        self._deferred: DeferredResponse | None = None  # From the current request's first heartbeat.
        self._is_http_1_1 = False
        self._max_request_bytes = self._content_length = 0
        self._buffered_bytes = 0
        self._refusal: Response | None = None
        self._should_keep_alive = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._writer = ReplyWriter(self.transport, self._server.unsent_replies)
        self._peer = get_peer_identity(transport)
        self._server.add_connection(self)
        self._expect_body()
        if self._peer is not None:
            delay_seconds = self._server.limits.max_authenticated_seconds
            self._retirement_timer = self._server.loop.call_later(delay_seconds, self.retire_connection)
            if is_distrusted(transport):
                self.transport.abort()

    def retire_connection(self) -> None:
        """Close the connection after its active request, if any."""
        if self.has_request:
            self._should_keep_alive = False
        else:
            self.is_parsing = False
            self._writer.close_after_reply()

    def connection_lost(self, error: Exception | None) -> None:
        super().connection_lost(error)
        self._server.remove_connection(self)
        self._writer.discard_reply()
        self._cancel_timer()
        if self._retirement_timer is not None:
            self._retirement_timer.cancel()
        if self.has_request:
            self.drop_request()
        else:
            self._release_body()
        self._request = Request("", "")  # Its `send_heartbeat` forms a reference cycle.

    def drop_request(self) -> None:
        if self._submission is not None:
            self._submission.handle_disconnect()

    def data_received(self, data: bytes) -> None:
        super().data_received(data)
        if self._is_receiving and self.is_parsing:  # Most requests arrive in one read and need no timer.
            if self._refusal is not None:
                self._refuse_and_close(self._refusal)
            elif self._timer is None:
                self._wait_for_body()
            elif self._is_upload and not self._server.uploads.record_received_bytes(
                self, self._buffered_bytes
            ):
                self._pause_upload()
        self._expect_body()

    def _expect_body(self) -> None:
        # A client with a certificate gets heartbeats for its progress, so its bytes are read at once.
        if self._peer is None and isinstance(self.transport, TlsTransport):
            missing_bytes = max(self._content_length - self._buffered_bytes, 0)
            self.transport.expect_plaintext(missing_bytes if self.is_parsing else 0)

    def resume_upload(self) -> None:
        self._start_request_timer()
        self.transport.resume_reading()

    def refuse_upload(self) -> None:
        self._expire_request()

    def _wait_for_body(self) -> None:
        self._is_upload = bool(self._content_length) and is_chunk_path(self._request.path)
        if not self._is_upload or self._server.uploads.admit_upload(self, self._content_length):
            self._start_request_timer()
        else:
            self._pause_upload()

    def _pause_upload(self) -> None:
        self.transport.pause_reading()
        self._start_upload_timer()

    def _start_upload_timer(self, delay_seconds: float = UPLOAD_HEARTBEAT_DELAY_SECONDS) -> None:
        self._cancel_timer()
        self._timer = self._server.loop.call_later(delay_seconds, self._report_upload_wait)

    def _report_upload_wait(self) -> None:
        """Keep the sender from repeating an upload that is paused or complete, while others advance."""
        server, uploads = self._server, self._server.uploads
        if self._request.send_heartbeat is None:
            return
        if self.has_request or self._request.headers.get("connection") == heartbeats.DUPLEX_OPTION:
            interval_seconds = max(compute_heartbeat_interval(len(uploads)), UPLOAD_HEARTBEAT_DELAY_SECONDS)
            # With a hung disk or state process, the sender must try another replica.
            deadline = uploads.progress_time + STALLED_UPLOAD_SECONDS
            if self.has_request:
                deadline = uploads.answer_time + interval_seconds
            if server.loop.time() < deadline:
                self._defer_response().send_heartbeat(2 * interval_seconds)
            elif self.has_request and self._deferred is None:  # Behind a proxy, only this shows the arrival.
                self._defer_response().send_heartbeat(MIN_INTERVAL_SECONDS)
            self._start_upload_timer(interval_seconds)
        elif self in uploads.waiting:
            self._has_skipped_admission = True
            uploads.skip_wait(self)

    def _start_request_timer(self) -> None:
        self._cancel_timer()
        timeout_seconds = self._server.limits.request_timeout_seconds
        self._timer = self._server.loop.call_later(timeout_seconds, self._expire_request)

    def _expire_request(self) -> None:
        self._refuse_and_close(encode_error(UnavailableError("the request did not arrive in time")))

    def feed_parser(self, data: memoryview) -> int:
        """Ignore an `Upgrade` header. httptools skips the body after one, so a new parser gets the rest."""
        try:
            return super().feed_parser(data)
        except HttpParserUpgrade as upgrade:
            if self._head_without_upgrade is None:
                raise
            body_offset: int = upgrade.args[0]
        head, self._head_without_upgrade = self._head_without_upgrade, None
        self.parser = HttpRequestParser(self)
        self.parser.feed_data(head)
        return body_offset

    def pause_writing(self) -> None:
        self._writer.pause_writing()

    def resume_writing(self) -> None:
        self._writer.resume_writing()

    def on_message_begin(self) -> None:
        if self.has_request or self._writer.is_busy:
            raise FormatError("pipelined requests are not supported")
        self._is_receiving, self._is_upload, self._has_skipped_admission = True, False, False
        self._url = b""

    def on_url(self, part: bytes) -> None:
        self._url += part

    def on_headers_complete(self) -> None:
        self.check_field_size(len(self._url))
        if not (self.parser.should_upgrade() and b"upgrade" in dict(self.header_fields)):
            super().on_headers_complete()
            return
        # Repeated fields keep their order, so that the body has the same framing as without `Upgrade`.
        version = self.parser.get_http_version().encode()
        start_line = b"%b %b HTTP/%b" % (self.parser.get_method(), self._url, version)
        lines = [b"%b:%b" % field for field in self.header_fields if field[0] != b"upgrade"]
        self._head_without_upgrade = b"\r\n".join([start_line, *lines, b"", b""])
        self.header_fields.clear()

    def on_message_complete(self) -> None:
        if self._head_without_upgrade is None:
            super().on_message_complete()

    def receive_headers(self, headers: dict[str, str]) -> None:
        server = self._server
        server.request_count += 1
        self._heartbeat_time = server.loop.time()
        self._is_http_1_1 = self.parser.get_http_version() == "1.1"
        self._should_keep_alive = self.parser.should_keep_alive() and self._is_http_1_1
        method, path = self.parser.get_method().decode(), self._url.decode("latin-1")
        reads_heartbeats = headers.get(heartbeats.HEARTBEATS_HEADER) == heartbeats.HEARTBEATS_VERSION
        send_heartbeat = self._send_heartbeat if reads_heartbeats and method != "HEAD" else None
        self._writer.record_signer(None)
        self._request = Request(
            method,
            path,
            b"",
            headers,
            self._peer,
            send_heartbeat=send_heartbeat,
            record_signer=self._writer.record_signer,
        )
        try:
            self._max_request_bytes = server.dispatcher.get_max_request_bytes(self._request)
            self._content_length = int(headers.get("content-length", 0))
            check_request_size(self._content_length, self._max_request_bytes)
        except Exception as error:
            self._refusal = encode_exception(error)
            if isinstance(error, AuthorizationError):
                peer = self._peer and asdict(self._peer)
                request_refusals.record_refusal(
                    str(error), peer=peer, address=self.transport.get_extra_info("peername")
                )
        else:
            if headers.get("expect", "").lower() == "100-continue":
                self.transport.write(encode_head(_STATUS_LINES[100], {}))

    def admit_chunk(self, chunk_bytes: int, body_bytes: int) -> bool:
        if self._refusal is not None:
            return False
        check_request_size(body_bytes, self._max_request_bytes)
        while self._server.buffered_bytes + chunk_bytes > self._server.limits.max_buffered_bytes:
            self._refuse_largest_body(body_bytes)
        self._server.buffered_bytes += chunk_bytes
        self._buffered_bytes += chunk_bytes
        # A reverse proxy may end an upload at the response's head, but it has no client certificate.
        if self._peer is not None and self._request.send_heartbeat is not None:
            self._report_progress()
        return True

    def receive_body(self, body: bytes) -> None:
        server = self._server
        refusal, self._refusal = self._refusal, None
        self._is_receiving, self._content_length = False, 0
        self._cancel_timer()
        if refusal is not None:
            self.send_response(refusal)
            return
        policy, is_large = BusyPolicy.QUEUE, len(body) >= SMALLEST_CLASS_BYTES
        if is_large and is_chunk_path(self._request.path):
            server.uploads.record_complete_body(self, len(body))
            if not self._has_skipped_admission:
                policy = BusyPolicy.START
                self._start_upload_timer()
        else:
            server.uploads.remove_upload(self)
            if is_large and server.buffered_bytes > server.limits.max_buffered_bytes / 2:
                policy = BusyPolicy.REFUSE  # Queued bodies cannot be evicted, so leave room for small ones.
        self.has_request = True
        server.unanswered.add(self)
        submission = server.dispatcher.submit_request(replace(self._request, body=body), self, policy)
        self._submission = submission if self.has_request else None

    def send_response(self, response: Response) -> None:
        self._refusal_count = 0
        self._send_response(response)

    def refuse_request(self) -> None:
        if self.transport.is_closing():
            self._end_request()
        else:
            self._send_response(encode_error(self._create_overload_error()))

    def handle_error(self, error: EgressGateError) -> None:
        if not self.has_request:  # Otherwise the connection closes after that request's response.
            self._refuse_and_close(encode_error(error))

    def _create_overload_error(self) -> OverloadedError:
        self._server.overload_count += 1
        self._refusal_count += 1
        delay_seconds = RETRY_DELAYS_SECONDS[: self._refusal_count][-1] * random.uniform(1, 2)
        return OverloadedError("the server is overloaded", delay_seconds)

    def _report_progress(self) -> None:
        """Show the progress of an upload that a TCP relay has buffered, which its acknowledgements hide."""
        if (now := self._server.loop.time()) - self._heartbeat_time >= HEARTBEAT_DELAY_SECONDS:
            self._heartbeat_time = now
            self._defer_response().send_heartbeat(0)

    def _send_heartbeat(self, timeout_seconds: float) -> None:
        if self.has_request and self._request.send_heartbeat is not None:
            self._defer_response().send_heartbeat(timeout_seconds)

    def _defer_response(self) -> DeferredResponse:
        if self._deferred is None:
            self._deferred = DeferredResponse(self._writer, is_chunked=self._is_http_1_1)
        return self._deferred

    def _refuse_largest_body(self, own_body_bytes: int) -> None:
        """Free the largest incomplete body, so that slow senders of large ones cannot exclude small ones."""
        server = self._server
        receivers = (other for other in server.connections if not other.has_request)
        largest = max(receivers, key=lambda other: other._buffered_bytes, default=self)
        if largest._buffered_bytes <= own_body_bytes:
            raise self._create_overload_error()
        largest._refuse_and_close(encode_error(largest._create_overload_error()))

    def _refuse_and_close(self, response: Response) -> None:
        """Reply to a request that has not arrived completely. The rest of it is discarded unparsed."""
        self.is_parsing = False
        self._send_response(response)
        if self._is_upload and not self.transport.is_closing():
            self.transport.resume_reading()

    def _end_request(self) -> None:
        self.has_request, self._submission = False, None
        self._server.record_answer(self)
        self._cancel_timer()
        self._release_body()

    def _send_response(self, response: Response) -> None:
        self._end_request()
        if self.transport.is_closing():
            return
        headers = {
            "date": _format_date(int(time.time())),
            "x-content-type-options": "nosniff",
            **response.headers,
            "content-length": str(len(response.body)),
        }
        if not (self.is_parsing and self._should_keep_alive):
            headers["connection"] = "close"
        if self._deferred is not None:
            self._deferred.send_response(replace(response, headers=headers))
            self._deferred = None
        else:
            body = b"" if self._request.method == "HEAD" else response.body
            self._writer.write_reply(encode_head(_STATUS_LINES[response.status], headers), body)
        if not self.is_parsing:
            self._timer = self._server.loop.call_later(LINGER_SECONDS, self._writer.close_after_reply)
        elif not self._should_keep_alive:
            self._writer.close_after_reply()

    def _release_body(self) -> None:
        self.discard_body()
        self._server.uploads.remove_upload(self)
        self._server.buffered_bytes -= self._buffered_bytes
        self._buffered_bytes = 0

    def _cancel_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None


@lru_cache(maxsize=1)
def _format_date(time_seconds: int) -> str:
    return format_date_time(time_seconds)


@asynccontextmanager
async def serve_http(
    address: str,
    handler: RequestHandler,
    context: ssl.SSLContext | None,
    limits: ServerLimits = DEFAULT_LIMITS,
) -> AsyncIterator[HttpServer]:
    """Listen on `address`. On exit, active requests get `DRAIN_TIMEOUT_SECONDS` to finish."""
    server = HttpServer(RequestScheduler(handler, limits.max_active_requests), limits)
    listener = await create_listener(address, server.create_connection, context)
    for listening_socket in listener.sockets:  # Accepted sockets inherit its options.
        enable_keepalive(listening_socket, HTTP_KEEPALIVE_INTERVAL_SECONDS)
    server.port = listener.sockets[0].getsockname()[1]
    try:
        yield server
    finally:
        listener.close()
        await server.close_connections()
