"""TLS over a TCP transport, for a process with thousands of connections.

The event loop's own layer keeps up to 1 MiB of buffers for each connection that has carried a large message.
This one gives OpenSSL one record at a time, from a buffer that all connections share (journal/shard-cost.md).
"""

import asyncio
import contextlib
import socket
import ssl
import threading
from typing import Any, cast

from egressgate.transport.timing import HANDSHAKE_TIMEOUT_SECONDS

READ_SIZE_BYTES = 256 * 2**10
# A slow upload wakes the process once for this much, and not for each packet. It is a quarter of Linux's
# initial receive buffer, so the window stays open.
MAX_LOW_WATER_BYTES = 32 * 2**10
# Linux's own tuning can keep a distant sender at a window of 64 KiB. This one carries 130 Mbit/s at 250 ms.
MAX_RESERVED_WINDOW_BYTES = 4 * 2**20
SHUTDOWN_TIMEOUT_SECONDS = 30.0  # As in asyncio.
# From RFC 8446, section 5. A record's header has its type, a version, and the size of the rest.
_HEADER_BYTES, _MAX_PLAINTEXT_BYTES, _MAX_CIPHERTEXT_BYTES = 5, 2**14, 2**14 + 256
_RECORD_TYPES = range(20, 24)


class _ReadBuffer(threading.local):
    def __init__(self) -> None:
        self.view = memoryview(bytearray(READ_SIZE_BYTES))


_read_buffer = _ReadBuffer()


class TlsTransport(asyncio.Transport, asyncio.BufferedProtocol):
    """The protocol of a TCP transport, and, after the handshake, the transport of `protocol`."""

    def __init__(
        self, protocol: asyncio.Protocol, context: ssl.SSLContext, server_hostname: str | None = None
    ) -> None:
        """A client has a `server_hostname`, which is empty if `context` checks none."""
        super().__init__()
        self._loop = asyncio.get_running_loop()
        # Its result is the error of the handshake, or None once `protocol` is connected.
        self.handshake_outcome: asyncio.Future[OSError | None] = self._loop.create_future()
        self._protocol = protocol
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(
            self._incoming,
            self._outgoing,
            server_side=server_hostname is None,
            server_hostname=server_hostname or None,
        )
        # `SSLObject` would add a Python call for each record.
        self._codec: ssl.SSLObject = self._tls._sslobj  # type: ignore[attr-defined]
        self._partial_record = b""
        self._is_established = self._is_closing = False
        self._read_size_bytes, self._low_water_bytes = READ_SIZE_BYTES, 1
        self._window_bytes = 2 * MAX_LOW_WATER_BYTES
        # `_outgoing` keeps its largest size. A client has few connections, and each call releases the GIL.
        self._write_size_bytes = _MAX_PLAINTEXT_BYTES if server_hostname is None else READ_SIZE_BYTES

    def expect_plaintext(self, size_bytes: int) -> None:
        """Declare that `protocol` waits for `size_bytes` more. At most one record beyond them is read."""
        self._read_size_bytes = size_bytes + _HEADER_BYTES + _MAX_CIPHERTEXT_BYTES
        self._open_window(min(size_bytes, MAX_RESERVED_WINDOW_BYTES))
        self._set_low_water_mark(min(max(size_bytes - len(self._partial_record), 1), MAX_LOW_WATER_BYTES))

    def _open_window(self, size_bytes: int) -> None:
        """Let the peer have `size_bytes` in flight. See journal/metadata-path.md.

        Linux enlarges the receive buffer to hold a low-water mark. SO_RCVBUF would end its own tuning, and
        is limited by `net.core.rmem_max`. A paused body stays with its sender.
        """
        if size_bytes > self._window_bytes and self._tcp.is_reading():
            self._window_bytes = size_bytes
            self._set_low_water_mark(size_bytes)

    def _set_low_water_mark(self, size_bytes: int) -> None:
        if size_bytes != self._low_water_bytes and not self._tcp.is_closing():
            self._low_water_bytes = size_bytes
            self._tcp.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size_bytes)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._tcp = cast(asyncio.Transport, transport)
        self._timer = self._loop.call_later(HANDSHAKE_TIMEOUT_SECONDS, self._expire_handshake)
        self._continue_handshake()

    def get_buffer(self, _size_hint: int) -> memoryview:
        view, size_bytes = _read_buffer.view, len(self._partial_record)
        view[:size_bytes] = self._partial_record
        return view[size_bytes : self._read_size_bytes]

    def buffer_updated(self, size_bytes: int) -> None:
        data = _read_buffer.view[: len(self._partial_record) + size_bytes]
        start, parts, has_ended = 0, [], False
        while not has_ended and (end := _find_record_end(data, start)) <= len(data):
            self._incoming.write(data[start:end])
            start = end
            if not self._is_established:
                self._continue_handshake()
                if self._tcp.is_closing():
                    return
                continue
            try:
                parts.append(self._codec.read(_MAX_PLAINTEXT_BYTES))
                has_ended = not parts[-1]
            except ssl.SSLWantReadError:  # The record has no application data.
                self._send_records()
            except ssl.SSLZeroReturnError:
                has_ended = True
            except ssl.SSLError as error:
                self._fail_connection(error)
                return
        self._partial_record = bytes(data[start:])
        if (plaintext := b"".join(parts)) and not self._is_closing:
            self._protocol.data_received(plaintext)
        elif self._low_water_bytes > 1:  # `_partial_record` has grown, so fewer bytes are still to arrive.
            self.expect_plaintext(self._read_size_bytes - _HEADER_BYTES - _MAX_CIPHERTEXT_BYTES)
        if has_ended:
            if not self._is_closing:
                self._protocol.eof_received()
            self.close()
            self._tcp.close()

    def eof_received(self) -> None:
        """Let the TCP transport close. Only an authenticated end of the stream is reported as one."""

    def connection_lost(self, error: Exception | None) -> None:
        self._is_closing = True
        self._timer.cancel()
        self._end_handshake(ConnectionResetError("the connection closed during the TLS handshake"))
        protocol, self._protocol = self._protocol, asyncio.Protocol()  # The two form a reference cycle.
        if self._is_established:
            protocol.connection_lost(error)

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if not self.is_closing():
            view, records = memoryview(data), []
            encrypt, take_records, size_bytes = self._codec.write, self._outgoing.read, self._write_size_bytes
            while view:
                view = view[encrypt(view[:size_bytes]) :]
                records.append(take_records())
            self._tcp.writelines(records)

    def get_write_buffer_size(self) -> int:
        return self._tcp.get_write_buffer_size()

    def pause_reading(self) -> None:
        self._tcp.pause_reading()

    def resume_reading(self) -> None:
        self._tcp.resume_reading()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        if name == "peercert":
            return self._tls.getpeercert()
        return self._tls if name == "ssl_object" else self._tcp.get_extra_info(name, default)

    def is_closing(self) -> bool:
        return self._is_closing or self._tcp.is_closing()

    def close(self) -> None:
        """Send `close_notify`, and discard what arrives until the other end closes too."""
        if not self.is_closing():
            self._is_closing = True
            self._timer = self._loop.call_later(SHUTDOWN_TIMEOUT_SECONDS, self.abort)
            with contextlib.suppress(ssl.SSLError):
                self._tls.unwrap()
            self._send_records()

    def abort(self) -> None:
        self._is_closing = True
        self._tcp.abort()

    def _continue_handshake(self) -> None:
        try:
            self._tls.do_handshake()
        except ssl.SSLWantReadError:
            self._send_records()
        except ssl.SSLError as error:
            self._fail_connection(error)
        else:
            self._send_records()
            self._timer.cancel()
            self._is_established = True
            self._end_handshake(None)
            self._protocol.connection_made(self)

    def _expire_handshake(self) -> None:
        self._fail_connection(TimeoutError(f"the TLS handshake took over {HANDSHAKE_TIMEOUT_SECONDS:g} s"))

    def _end_handshake(self, error: OSError | None) -> None:
        if not self.handshake_outcome.done():
            self.handshake_outcome.set_result(error and error.with_traceback(None))

    def _fail_connection(self, error: OSError) -> None:
        self._end_handshake(error)
        self.abort()

    def _send_records(self) -> None:
        if (records := self._outgoing.read()) and not self._tcp.is_closing():
            self._tcp.write(records)


async def connect_tls(
    tcp_socket: socket.socket, protocol: asyncio.Protocol, context: ssl.SSLContext, server_hostname: str
) -> None:
    """Connect `protocol` as a client. After an `OSError` or a cancellation, `tcp_socket` is closed."""
    transport = TlsTransport(protocol, context, server_hostname)
    await asyncio.get_running_loop().create_connection(lambda: transport, sock=tcp_socket)
    try:
        if (error := await transport.handshake_outcome) is not None:
            raise error
    except asyncio.CancelledError:
        transport.abort()
        raise


def _find_record_end(data: memoryview, start: int) -> int:
    """Return an offset beyond `data` if the record is incomplete. OpenSSL gets an invalid header at once."""
    if (end := start + _HEADER_BYTES) > len(data):
        return end
    size_bytes = data[end - 2] << 8 | data[end - 1]
    return end + size_bytes if data[start] in _RECORD_TYPES and size_bytes <= _MAX_CIPHERTEXT_BYTES else end
