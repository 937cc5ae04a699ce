"""An HTTPS server with one thread for each connection, which decrypts a row straight into its buffer.

The nodes' own server would decrypt every trainer's rows on one core (journal/accumulator.md).
"""

import logging
import socket
import socketserver
import ssl
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from typing import Any

import msgspec

from egressgate.errors import AuthorizationError, InputError
from egressgate.releaser.accumulator.config import TRAINER_ROLE
from egressgate.releaser.accumulator.messages import (
    MAX_MESSAGE_SIZE_BYTES,
    MESSAGE_SIZE_HEADER,
    OutdatedSumError,
)
from egressgate.releaser.accumulator.service import AccumulatorService
from egressgate.releaser.accumulator.timing import CONNECTION_TIMEOUT_SECONDS
from egressgate.transport.config import TlsConfig, parse_address
from egressgate.transport.error_body import encode_error, encode_exception
from egressgate.transport.interfaces import Response
from egressgate.transport.rpc import MSGPACK_CONTENT_TYPE
from egressgate.transport.timing import POLL_INTERVAL_SECONDS
from egressgate.transport.tls import create_server_context, parse_peer_certificate

_MAX_CONNECTION_COUNT = 1024
_DISCARD_SIZE_BYTES = 2**18

logger = logging.getLogger(__name__)


class TrainerListener(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True
    request_queue_size = _MAX_CONNECTION_COUNT

    def __init__(self, address: str, tls: TlsConfig, service: AccumulatorService) -> None:
        self.service, self._tls = service, tls
        self._connection_slots = threading.BoundedSemaphore(_MAX_CONNECTION_COUNT)
        self.reload_certificates()
        try:
            self.address_family, *_, socket_address = socket.getaddrinfo(*parse_address(address))[0]
            super().__init__(socket_address, _TrainerHandler)  # type: ignore[arg-type]
        except OSError as error:
            raise InputError(f"cannot listen on {address}: {error.strerror}") from None

    def reload_certificates(self) -> None:
        """Raises InputError, and keeps the previous ones, if a file is invalid."""
        self.context = create_server_context(self._tls, require_client_certificate=True)

    @contextmanager
    def serve_connections(self) -> Iterator[None]:
        with self:
            threading.Thread(target=self.serve_forever, args=(POLL_INTERVAL_SECONDS,), daemon=True).start()
            try:
                yield
            finally:
                self.shutdown()

    def finish_request(self, request: Any, client_address: Any) -> None:
        """This runs on the connection's thread, so a slow handshake delays no other."""
        if self._connection_slots.acquire(blocking=False):
            try:
                request.settimeout(CONNECTION_TIMEOUT_SECONDS)
                with self.context.wrap_socket(request, server_side=True) as connection:
                    super().finish_request(connection, client_address)
            finally:
                self._connection_slots.release()

    def handle_error(self, request: Any, client_address: Any) -> None:
        if isinstance(error := sys.exception(), ssl.SSLCertVerificationError):
            logger.warning("refused the certificate of %s: %s", client_address[0], error.verify_message)
        elif not isinstance(error, OSError):
            logger.exception("the connection of %s failed", client_address[0])


class _BrokenRequestError(BaseException):
    """The connection ended or timed out inside a body. No handler of the service's errors catches it."""


class _TrainerHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    wbufsize = -1  # A reply's head and body leave together.
    server: TrainerListener

    def log_message(self, format: str, *args: Any) -> None:
        """A request line is the client's text."""

    def do_POST(self) -> None:
        size_text = self.headers.get("content-length", "")
        message_size_text = self.headers.get(MESSAGE_SIZE_HEADER, size_text)
        if not all(text.isdecimal() and len(text) < 20 for text in (size_text, message_size_text)):
            self.close_connection = True
            self._send_response(encode_error(InputError("the request needs a valid Content-Length")))
            return
        self._unread_size_bytes = int(size_text)
        try:
            response = self._handle_request(int(message_size_text))
            # A client reads the reply only once it has sent the whole body.
            while self._unread_size_bytes:
                self._read_data(memoryview(bytearray(min(self._unread_size_bytes, _DISCARD_SIZE_BYTES))))
        except _BrokenRequestError:
            self.close_connection = True
            return
        # After a reload, the client's next connection meets the new authorities.
        self.close_connection |= self.connection.context is not self.server.context
        self._send_response(response)

    def _handle_request(self, message_size_bytes: int) -> Response:
        try:
            identity = parse_peer_certificate(self.connection.getpeercert())
            if identity is None or identity.role != TRAINER_ROLE:
                raise AuthorizationError(f"the request needs a certificate with role {TRAINER_ROLE}")
            if message_size_bytes > MAX_MESSAGE_SIZE_BYTES:
                raise InputError(f"the message exceeds the limit of {MAX_MESSAGE_SIZE_BYTES:,} bytes")
            self._read_data(message := memoryview(bytearray(message_size_bytes)))
            reply = self.server.service.handle_request(self.path, bytes(message), self._read_data)
            return Response(
                HTTPStatus.OK, msgspec.msgpack.encode(reply), {"content-type": MSGPACK_CONTENT_TYPE}
            )
        except OutdatedSumError:
            return Response(HTTPStatus.GONE, b"", {})
        except Exception as error:
            return encode_exception(error)

    def _read_data(self, output: memoryview) -> None:
        if len(output) > self._unread_size_bytes:
            raise InputError("the body is shorter than its message and its cells")
        try:
            # This empties the buffer of `rfile`, whose further layers would hold the GIL for each TLS record.
            head = self.rfile.read1(min(len(output), _DISCARD_SIZE_BYTES))
            output[: (offset := len(head))] = head
            read_record, size_bytes = self.connection.read, len(output)
            while offset < size_bytes:
                if not (read_size_bytes := read_record(size_bytes - offset, output[offset:])):
                    raise _BrokenRequestError
                offset += read_size_bytes
        except OSError:
            raise _BrokenRequestError from None
        self._unread_size_bytes -= len(output)

    def _send_response(self, response: Response) -> None:
        self.send_response_only(response.status)
        headers = {**response.headers, "content-length": str(len(response.body))}
        for name, value in (headers | ({"connection": "close"} if self.close_connection else {})).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(response.body)
