"""HTTP and peer links, as production and the simulator implement them."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Protocol, TypeVar

import msgspec

Result = TypeVar("Result")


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

    def get_link_serial(self, member_id: int) -> int | None:
        """Return the serial of the certificate to which `send_frame` would send now; None without a link."""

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
