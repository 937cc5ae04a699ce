"""Accepts TCP connections without reading from them, so that another process can take them over."""

import asyncio
import contextlib
import socket
from collections.abc import Callable, Iterator

from egressgate.errors import InputError
from egressgate.transport.config import parse_address
from egressgate.transport.sockets import LISTEN_BACKLOG
from egressgate.transport.timing import HANDSHAKE_TIMEOUT_SECONDS, MIN_BACKOFF_SECONDS

MAX_ACCEPTS_PER_ITERATION = 256

# Takes ownership of the socket and returns True, or returns False to be offered it again later.
TakeSocket = Callable[[socket.socket], bool]


class _Acceptor:
    def __init__(self, listener: socket.socket, take_socket: TakeSocket) -> None:
        self._listener = listener
        self._take_socket = take_socket
        self._loop = asyncio.get_running_loop()
        self._untaken_socket: socket.socket | None = None
        self._retry_timer: asyncio.TimerHandle | None = None
        self._resume_accepting()

    def close(self) -> None:
        self._loop.remove_reader(self._listener)
        if self._retry_timer is not None:
            self._retry_timer.cancel()
        if self._untaken_socket is not None:
            self._untaken_socket.close()

    def _resume_accepting(self) -> None:
        self._loop.add_reader(self._listener, self._accept_connections)
        self._accept_connections()

    def _accept_connections(self) -> None:
        for _ in range(MAX_ACCEPTS_PER_ITERATION):
            try:
                tcp_socket, self._untaken_socket = self._untaken_socket or self._listener.accept()[0], None
            except BlockingIOError:
                return
            except OSError:  # Such as EMFILE.
                break
            if not self._take_socket(tcp_socket):
                self._untaken_socket = tcp_socket
                break
        else:
            return
        # Meanwhile, connections wait in the kernel's accept queue.
        self._loop.remove_reader(self._listener)
        self._retry_timer = self._loop.call_later(MIN_BACKOFF_SECONDS, self._resume_accepting)


@contextlib.contextmanager
def accept_sockets(address: str, take_socket: TakeSocket) -> Iterator[list[socket.socket]]:
    """Listen on `address`, and yield the listening sockets, whose options the accepted ones inherit."""
    with contextlib.ExitStack() as stack:
        try:
            host, port = parse_address(address)
            entries = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
            listeners = [
                stack.enter_context(
                    socket.create_server(
                        endpoint, family=family, backlog=LISTEN_BACKLOG, dualstack_ipv6=host == "::"
                    )
                )
                for family, endpoint in {(entry[0], entry[4]) for entry in entries}
            ]
        except (OSError, ValueError) as error:
            raise InputError(f"cannot listen on {address}: {getattr(error, 'strerror', error)}") from error
        for listener in listeners:
            listener.setblocking(False)
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            stack.callback(_Acceptor(listener, take_socket).close)
        yield listeners


def peek_first_byte(tcp_socket: socket.socket, callback: Callable[[bytes], None]) -> None:
    """Call `callback` with the first byte, which stays unread. Close a connection that sends none in time."""
    loop = asyncio.get_running_loop()

    def finish_wait() -> None:
        timer.cancel()
        loop.remove_reader(tcp_socket)
        first_byte = b""
        with contextlib.suppress(OSError):
            first_byte = tcp_socket.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)
        if first_byte:
            callback(first_byte)
        else:
            tcp_socket.close()

    timer = loop.call_later(HANDSHAKE_TIMEOUT_SECONDS, finish_wait)
    loop.add_reader(tcp_socket, finish_wait)
