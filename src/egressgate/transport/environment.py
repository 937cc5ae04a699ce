"""The I/O interfaces that every node runs on.

Node logic reaches clocks, disks, sockets and randomness only through an `Environment`, and timers only
through the running asyncio loop. Production passes real implementations. The simulator passes fake ones and
a virtual-time loop, so both run the same node code.
"""

import random
import sqlite3
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Protocol, TypeVar

import msgspec

Result = TypeVar("Result")
PreverifyClaims = Callable[[Sequence[bytes]], Awaitable[None]]  # `tlog.ed25519` defines a claim.


class File(Protocol):
    """A file in the data directory. A write survives power loss only after `sync` returns."""

    def get_size_bytes(self) -> int: ...

    def read(self, offset: int, size_bytes: int) -> bytes:
        """Return up to `size_bytes` bytes; fewer at the end of the file."""

    def append(self, data: bytes) -> None: ...

    def overwrite(self, offset: int, data: bytes) -> None:
        """Replace bytes in place. `offset + len(data)` must not exceed the size of the file."""

    def truncate(self, size_bytes: int) -> None: ...

    async def sync(self) -> None:
        """Make all earlier writes durable. After an `OSError` the contents are unknown: stop the node."""

    def close(self) -> None: ...


class Disk(Protocol):
    """One node's data directory, and its marker in the runtime directory, which a reboot erases."""

    def open_file(self, name: str) -> File:
        """Open `name`, durably creating it if it is absent."""

    def replace_file(self, source_name: str, target_name: str) -> None:
        """Atomically and durably rename the synced file `source_name` to `target_name`."""

    def open_database(self, name: str) -> sqlite3.Connection:
        """Open a database for derived state. Power loss may drop its latest transactions, each as a whole."""

    def delete_database(self, name: str) -> None: ...

    def read_marker(self) -> bytes | None: ...

    def write_marker(self, marker: bytes) -> None:
        """Replace the marker atomically with respect to a process crash."""

    def delete_marker(self) -> None: ...


class PeerReceiver(Protocol):
    """The consumer of a replica group's frames."""

    def receive_frame(self, member_id: int, frame: bytes) -> None: ...

    def handle_disconnect(self, member_id: int) -> None:
        """Take note that the connection to `member_id` closed. This is a hint: it may be late or absent."""


class PeerNetwork(Protocol):
    """Authenticated frames between the members of one replica group. Frames may be lost or reordered."""

    def set_receiver(self, receiver: PeerReceiver) -> None: ...

    def send_frame(self, member_id: int, frame: bytes) -> None:
        """Queue `frame` without blocking. It is dropped if the link is down or its buffer is full."""

    def set_minimum_serial(self, member_id: int, serial: int) -> None:
        """Refuse certificates of `member_id` whose identity has a `serial` below this one."""


@dataclass(frozen=True, slots=True)
class PeerIdentity:
    """The subject of a certificate issued by this organisation's own authority."""

    role: str  # gate, releaser, auditor, owner, shard, model-log, witness or operator
    name: str
    serial: int = 0  # Incremented each time that the named member is replaced, or the client is revoked.


CheckServer = Callable[[PeerIdentity | None], None]


class Request(msgspec.Struct, frozen=True):
    """An HTTP request. Header names are lowercase; `peer` is set if the client had a certificate."""

    method: str
    path: str
    body: bytes = b""
    headers: Mapping[str, str] = msgspec.field(default_factory=dict)
    peer: PeerIdentity | None = None
    # Set by a client. It gets the server's identity on the connection that is about to carry the request,
    # and raises to keep the request from being sent.
    check_server: CheckServer | None = None


class Response(msgspec.Struct, frozen=True):
    """An HTTP response. Header names are lowercase."""

    status: int
    body: bytes = b""
    headers: Mapping[str, str] = msgspec.field(default_factory=dict)


class HttpClient(Protocol):
    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        """Send one request, with no retry or redirect.

        Raises `UnavailableError` on a connection failure or timeout, and `AuthorizationError` when either
        side rejects the other's certificate. It must apply `request.check_server`.
        """


class Worker(Protocol):
    async def __call__(self, function: Callable[[], Result], /) -> Result:
        """Run CPU-heavy `function` without blocking the event loop."""


@dataclass(frozen=True, slots=True)
class Environment:
    """Everything outside a node's own memory."""

    get_time_seconds: Callable[[], float]  # POSIX time. It may be wrong, and it may jump.
    random: random.Random  # For identifiers, nonces and jitter; never for noise.
    disk: Disk
    http: HttpClient  # For connections that leave the organisation.
    run_in_worker: Worker
    # May verify claims on other cores and cache the valid ones. It checks nothing: the caller still must.
    preverify_claims: PreverifyClaims


class Service(Protocol):
    """A node, as the process runner and the simulator drive it."""

    async def run(self) -> None:
        """Open stored state and run until cancelled. An exception is fatal to the process."""

    def get_max_request_bytes(self, request: Request) -> int:
        """Return the body limit for `request`, whose body is unread, or raise the error that refuses it."""

    async def handle_request(self, request: Request) -> Response: ...

    async def prepare_shutdown(self) -> None:
        """Transfer leadership, if any, before a graceful stop."""

    def is_ready(self) -> bool: ...

    def collect_metrics(self) -> Mapping[str, float]:
        """Return current values by Prometheus name, without the `egressgate_` prefix."""
