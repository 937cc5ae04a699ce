"""Ends a library's TCP connections once their keepalive timeouts have passed.

Linux counts no probe that the machine's own queue drops, so such a connection would otherwise never end.
"""

import socket
import struct
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

_CHECK_INTERVAL_SECONDS = 1
_TCP_INFO = struct.Struct("=B51xII")  # tcpi_state, tcpi_last_data_recv and tcpi_last_ack_recv.
_ESTABLISHED_STATE = 1  # Before that state, the times of reception have no meaning.


def _list_sockets() -> dict[str, int]:
    """Return the file descriptor of each socket of this process, by a name that has its inode."""
    descriptors = {}
    for path in Path("/proc/self/fd").glob("*") if sys.platform == "linux" else ():
        with suppress(OSError):  # It was closed after the listing.
            if (name := str(path.readlink())).startswith("socket:"):
                descriptors[name] = int(path.name)
    return descriptors


@contextmanager
def watch_new_sockets() -> Iterator[None]:
    """Watch each socket that the process opens meanwhile. The library does not expose its own."""

    def shut_down_expired_sockets() -> None:
        while not is_finished.wait(_CHECK_INTERVAL_SECONDS):
            for name, descriptor in _list_sockets().items():
                if name not in earlier_sockets:
                    # An error means that it is no TCP socket, or is closed.
                    with (
                        suppress(OSError),
                        socket.fromfd(descriptor, socket.AF_INET, socket.SOCK_STREAM) as copy,
                    ):
                        if _is_expired(copy):
                            copy.shutdown(socket.SHUT_RDWR)

    earlier_sockets, is_finished = _list_sockets(), threading.Event()
    threading.Thread(target=shut_down_expired_sockets, daemon=True).start()
    try:
        yield
    finally:
        is_finished.set()


def _is_expired(connection: socket.socket) -> bool:
    """The timeout exceeds the kernel's, so a peer that answers its probes never reaches it."""
    if not connection.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE):
        return False
    options = socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, socket.TCP_KEEPCNT, socket.TCP_USER_TIMEOUT
    idle_seconds, interval_seconds, probe_count, user_timeout_milliseconds = (
        connection.getsockopt(socket.IPPROTO_TCP, option) for option in options
    )
    timeout_seconds = idle_seconds + max(interval_seconds * probe_count, user_timeout_milliseconds / 1000)
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    state, *ages_milliseconds = _TCP_INFO.unpack(info)
    silence_seconds = min(ages_milliseconds) / 1000
    return bool(state == _ESTABLISHED_STATE and silence_seconds > timeout_seconds + interval_seconds)
