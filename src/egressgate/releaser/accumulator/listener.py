"""Accepts trainers' connections, and serves each on a thread, behind a relay that ends its TLS."""

import logging
import os
import signal
import socket
import socketserver
import struct
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http import HTTPStatus
from typing import Any

import msgspec

from egressgate.errors import InputError
from egressgate.releaser.accumulator import relay
from egressgate.releaser.accumulator.messages import MAX_MESSAGE_SIZE_BYTES, OutdatedSumError
from egressgate.releaser.accumulator.relay import REPLY_HEAD, REQUEST_HEAD, receive_bytes
from egressgate.releaser.accumulator.service import AccumulatorService
from egressgate.releaser.accumulator.timing import UPLOAD_POLL_SECONDS
from egressgate.transport.config import TlsConfig, parse_address
from egressgate.transport.error_body import encode_exception
from egressgate.transport.interfaces import Response
from egressgate.transport.timing import POLL_INTERVAL_SECONDS
from egressgate.transport.tls import create_server_context

_MAX_CONNECTION_COUNT = 256  # Each has a process. A further trainer waits in the listening socket's queue.
_DISCARD_SIZE_BYTES = 2**18
_RELAY_BUFFER_SIZE_BYTES = 2**20  # The kernel may grant less.

logger = logging.getLogger(__name__)


class _RelayParent:
    """The process that forks the relays. Any thread may call its methods."""

    def __init__(self, tls: TlsConfig) -> None:
        self._tls, self._lock = tls, threading.RLock()
        self._process: subprocess.Popen[bytes] | None = None

    def restart_process(self) -> None:
        """End every connection, whose trainer then repeats its request. An invalid certificate ends none."""
        with self._lock:
            create_server_context(self._tls, require_client_certificate=True)
            self.stop_process()
            self._control, own_end = socket.socketpair()
            with own_end:
                arguments = [
                    "-P",
                    "-m",
                    relay.__name__,
                    msgspec.json.encode(self._tls, enc_hook=str).decode(),
                ]
                self._process = subprocess.Popen(
                    [sys.executable, *arguments], stdin=own_end.fileno(), process_group=0
                )

    def stop_process(self) -> None:
        with self._lock:
            if self._process is not None:
                if self._process.poll() is None:
                    os.killpg(self._process.pid, signal.SIGKILL)
                self._process.wait()
                self._control.close()

    def start_relay(self, trainer: socket.socket) -> socket.socket:
        """Return the connection on which the requests of `trainer` arrive."""
        connection, relay_end = socket.socketpair()
        relay_end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _RELAY_BUFFER_SIZE_BYTES)
        with relay_end, self._lock:
            if self._process is None or self._process.poll() is not None:
                self.restart_process()
            socket.send_fds(self._control, [b"\0"], [trainer.fileno(), relay_end.fileno()])
        return connection


class TrainerListener(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True
    request_queue_size = 1024

    def __init__(self, address: str, tls: TlsConfig, service: AccumulatorService) -> None:
        self._service, self._relays = service, _RelayParent(tls)
        self._connection_slots = threading.BoundedSemaphore(_MAX_CONNECTION_COUNT)
        try:
            self.address_family, *_, socket_address = socket.getaddrinfo(*parse_address(address))[0]
            super().__init__(socket_address, socketserver.BaseRequestHandler)  # type: ignore[arg-type]
        except OSError as error:
            raise InputError(f"cannot listen on {address}: {error.strerror}") from None

    def reload_certificates(self) -> None:
        """Raises InputError, and keeps the previous ones, if a file is invalid."""
        self._relays.restart_process()

    @contextmanager
    def serve_connections(self) -> Iterator[None]:
        with self:
            self._relays.restart_process()
            threading.Thread(target=self.serve_forever, args=(POLL_INTERVAL_SECONDS,), daemon=True).start()
            try:
                yield
            finally:
                self.shutdown()
                self._relays.stop_process()

    def get_request(self) -> tuple[socket.socket, Any]:
        """Accept no connection without a slot. The caller ignores an OSError, and polls again."""
        if not self._connection_slots.acquire(timeout=POLL_INTERVAL_SECONDS):
            raise BlockingIOError
        try:
            return super().get_request()
        except OSError:
            self._connection_slots.release()
            raise

    def shutdown_request(self, request: Any) -> None:
        request.close()
        self._connection_slots.release()

    def finish_request(self, request: Any, client_address: Any) -> None:
        with suppress(ConnectionError, _BrokenRequestError), self._relays.start_relay(request) as connection:
            request.close()
            while True:
                path_size_bytes, *sizes = REQUEST_HEAD.unpack(receive_bytes(connection, REQUEST_HEAD.size))
                if not (path := receive_bytes(connection, path_size_bytes).decode()):
                    reason = receive_bytes(connection, sizes[0]).decode()
                    logger.warning("refused the certificate of %s: %s", client_address[0], reason)
                    return
                response = self._serve_request(connection, path, *sizes)
                connection.sendall(REPLY_HEAD.pack(response.status, len(response.body)) + response.body)

    def handle_error(self, request: Any, client_address: Any) -> None:
        logger.exception("the connection of %s failed", client_address[0])

    def _serve_request(
        self, connection: socket.socket, path: str, message_size_bytes: int, unread_size_bytes: int
    ) -> Response:
        def read_data(output: memoryview) -> int:
            nonlocal unread_size_bytes
            if len(output) > unread_size_bytes:
                raise InputError("the body is shorter than its message and its cells")
            try:
                if not (size_bytes := connection.recv_into(output, 0, socket.MSG_WAITALL)):
                    raise _BrokenRequestError
            except BlockingIOError:
                return 0
            except OSError:
                raise _BrokenRequestError from None
            unread_size_bytes -= size_bytes
            return size_bytes

        _set_receive_timeout(connection, UPLOAD_POLL_SECONDS)
        try:
            if message_size_bytes > MAX_MESSAGE_SIZE_BYTES:
                raise InputError(f"the message exceeds the limit of {MAX_MESSAGE_SIZE_BYTES:,} bytes")
            message = remainder = memoryview(bytearray(message_size_bytes))
            while remainder:
                remainder = remainder[read_data(remainder) :]
            reply = self._service.handle_request(path, bytes(message), read_data)
            response = Response(HTTPStatus.OK, msgspec.msgpack.encode(reply), {})
        except OutdatedSumError:
            response = Response(HTTPStatus.GONE, b"", {})
        except _BrokenRequestError:
            raise
        except Exception as error:
            response = encode_exception(error)
        while unread_size_bytes:
            read_data(memoryview(bytearray(min(unread_size_bytes, _DISCARD_SIZE_BYTES))))
        _set_receive_timeout(connection, 0)
        return response


def _set_receive_timeout(connection: socket.socket, seconds: float) -> None:
    """Unlike `settimeout`, this keeps the socket blocking, so one call can fill a whole row. 0 removes it."""
    timeval = struct.pack("ll", *divmod(round(seconds * 10**6), 10**6))
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, timeval)


class _BrokenRequestError(Exception):
    """The connection ended or timed out inside a body."""
