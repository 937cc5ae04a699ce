"""Ends each trainer's HTTPS connection in a process of its own, and relays its requests in the clear.

`ssl` takes the GIL for each record of 16 KiB, so threads would spend most of their time on waking each other
(journal/accumulator.md). This program forks one relay for each pair of sockets that it receives on its
standard input: a trainer's, and the accumulator's. When that input ends, it kills itself and its relays.
"""

import os
import signal
import socket
import ssl
import struct
import sys
from collections.abc import Iterator
from contextlib import suppress
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from typing import Any

import msgspec

from egressgate.errors import AuthorizationError, EgressGateError, InputError
from egressgate.node.core_dumps import disable_core_dumps
from egressgate.releaser.accumulator.config import TRAINER_ROLE
from egressgate.releaser.accumulator.messages import MESSAGE_SIZE_HEADER
from egressgate.releaser.accumulator.timing import CONNECTION_TIMEOUT_SECONDS
from egressgate.transport.config import TlsConfig
from egressgate.transport.error_body import encode_error
from egressgate.transport.tls import create_server_context, parse_peer_certificate

# The sizes of the path, the message and the whole body, which follow. With an empty path, the message is the
# reason why the handshake failed.
REQUEST_HEAD = struct.Struct("<IQQ")
REPLY_HEAD = struct.Struct("<HQ")  # The status, and the size of the body that follows.

_CHUNK_SIZE_BYTES = 2**18  # It exceeds the buffer of `rfile`, and fits the processor's second-level cache.


def receive_data(connection: socket.socket, output: memoryview) -> memoryview:
    """Fill `output` from a blocking socket, without the GIL. Raise ConnectionError if that ends first."""
    offset = 0
    while offset < len(output):
        if not (size_bytes := connection.recv_into(output[offset:], 0, socket.MSG_WAITALL)):
            raise ConnectionError("the other process has closed the connection")
        offset += size_bytes
    return output


def receive_bytes(connection: socket.socket, size_bytes: int) -> bytes:
    return bytes(receive_data(connection, memoryview(bytearray(size_bytes))))


class _RelayHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    wbufsize = -1  # A reply's head and body leave together.

    def __init__(self, trainer: ssl.SSLSocket, accumulator: socket.socket) -> None:
        self._accumulator, self._chunk = accumulator, memoryview(bytearray(_CHUNK_SIZE_BYTES))
        self._identity = parse_peer_certificate(trainer.getpeercert())
        super().__init__(trainer, None, None)  # type: ignore[arg-type]

    def log_message(self, format: str, *args: Any) -> None:
        """A request line is the client's text."""

    def do_POST(self) -> None:
        size_text = self.headers.get("content-length", "")
        message_size_text = self.headers.get(MESSAGE_SIZE_HEADER, size_text)
        if not all(text.isdecimal() and len(text) < 19 for text in (size_text, message_size_text)):
            self.close_connection = True
            self._send_error(InputError("the request needs a valid Content-Length"))
        elif self._identity is None or self._identity.role != TRAINER_ROLE:
            for _ in self._read_chunks(int(size_text)):
                pass  # A client reads the reply only once it has sent the whole body.
            self._send_error(AuthorizationError(f"the request needs a certificate with role {TRAINER_ROLE}"))
        else:
            path = self.path.encode()
            self._accumulator.sendall(
                REQUEST_HEAD.pack(len(path), int(message_size_text), int(size_text)) + path
            )
            for chunk in self._read_chunks(int(size_text)):
                self._accumulator.sendall(chunk)
            status, size_bytes = REPLY_HEAD.unpack(receive_bytes(self._accumulator, REPLY_HEAD.size))
            self._send_reply(status, receive_bytes(self._accumulator, size_bytes))

    def _read_chunks(self, size_bytes: int) -> Iterator[memoryview]:
        # This empties the buffer of `rfile`, whose further layers cost as much as decrypting a record.
        yield memoryview(head := self.rfile.read1(min(size_bytes, _CHUNK_SIZE_BYTES)))
        read_record = self.connection.read
        for start in range(len(head), size_bytes, _CHUNK_SIZE_BYTES):
            chunk, offset = self._chunk[: size_bytes - start], 0
            while remaining_bytes := len(chunk) - offset:
                if not (read_size_bytes := read_record(remaining_bytes, chunk[offset:])):
                    raise ConnectionError("the trainer has closed the connection")
                offset += read_size_bytes
            yield chunk

    def _send_error(self, error: EgressGateError) -> None:
        response = encode_error(error)
        self._send_reply(response.status, response.body)

    def _send_reply(self, status: int, body: bytes) -> None:
        self.send_response_only(status)
        self.send_header("content-length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def _relay_connection(context: ssl.SSLContext, trainer: socket.socket, accumulator: socket.socket) -> None:
    trainer.settimeout(CONNECTION_TIMEOUT_SECONDS)
    try:
        _RelayHandler(context.wrap_socket(trainer, server_side=True), accumulator)
    except ssl.SSLCertVerificationError as error:
        reason = error.verify_message.encode()
        accumulator.sendall(REQUEST_HEAD.pack(0, len(reason), len(reason)) + reason)


def fork_relays(tls: TlsConfig) -> None:
    """This process leads its own process group."""
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # The kernel then reaps the relays.
    disable_core_dumps()
    context, control = create_server_context(tls, require_client_certificate=True), socket.socket(fileno=0)
    try:
        while descriptors := socket.recv_fds(control, 1, 2)[1]:
            trainer, accumulator = (socket.socket(fileno=descriptor) for descriptor in descriptors)
            with trainer, accumulator, suppress(OSError):  # The trainer retries after a failed fork.
                if os.fork() == 0:
                    try:
                        control.close()
                        _relay_connection(context, trainer, accumulator)
                    finally:
                        os._exit(0)
    finally:
        os.killpg(os.getpid(), signal.SIGKILL)


if __name__ == "__main__":
    fork_relays(msgspec.json.decode(sys.argv[1], type=TlsConfig, dec_hook=lambda _, text: Path(text)))
