"""HTTP and peer links, as production and the simulator implement them."""

import math
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from typing import NamedTuple, Protocol, TypeVar

import msgspec

from egressgate.errors import UnavailableError

Result = TypeVar("Result")
BulkHandler = Callable[[int, bytes], Awaitable[bytes]]  # Gets the sender's member ID and its request.


class PeerReceiver(Protocol):
    """The consumer of a replica group's frames."""

    def receive_frame(self, member_id: int, frame: bytes) -> None: ...

    def handle_partial_frame(self, member_id: int) -> None:
        """Take note that more of a large frame has arrived, which delays all later frames."""

    def handle_disconnect(self, member_id: int) -> None:
        """Take note that the connection to `member_id` closed. This is a hint: it may be late or absent."""


class LinkState(NamedTuple):
    """The kernel's view of the connections to one member. The defaults apply without a connection."""

    received_bytes: int = 0  # It includes the bytes of an incomplete TLS record.
    round_trip_seconds: float = 0.0  # The smoothed value, which includes queueing delays.
    bulk_silence_seconds: float = math.inf  # Since data last arrived on a connection of `call_bulk`.
    bulk_idle_seconds: float = math.inf  # Since data last arrived or was acknowledged on one.
    min_round_trip_seconds: float = 0.0  # It excludes queueing delays.


class PeerNetwork(Protocol):
    """Authenticated frames within one replica group. Frames may be lost, repeated or reordered."""

    def set_receiver(self, receiver: PeerReceiver) -> None: ...

    def send_frame(self, member_id: int, frame: bytes) -> None:
        """Queue `frame` without blocking. It is dropped if the link is down or its buffer is full."""

    def set_bulk_handler(self, handler: BulkHandler) -> None: ...

    async def call_bulk(
        self, member_id: int, request: bytes, timeout_seconds: float, minimum_serial: int = 0
    ) -> bytes:
        """Call a member's bulk handler on a separate connection, or raise `UnavailableError`.

        The timeout restarts whenever bytes of the reply arrive.
        Nothing is sent to a certificate whose serial is below `minimum_serial`.
        """

    def repair_link(self, member_id: int) -> bool:
        """Dial now if the link has unacknowledged data. Return whether a dial has just been accepted."""

    def read_link_state(self, member_id: int) -> LinkState: ...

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


class RequestProgress(NamedTuple):
    """How far a request has come."""

    send_time: float | None  # When it was written to a connection, in loop time; None until then.
    transfer_seconds: float = 0.0  # For how long after that its bytes, or its reply's, kept moving.
    pending_step: str = "no reply"  # For an error message.
    # The server's kernel has accepted the connection, but TLS has not finished.
    is_in_handshake: bool = False
    # Whether the server's kernel has acknowledged every byte that was sent; None if that is unknown.
    is_acknowledged: bool | None = None
    # The server has promised a reply or another heartbeat this long after `send_time`; 0 without a heartbeat.
    heartbeat_seconds: float = 0.0
    # When the connection counts as lost, unless the server's kernel acknowledges a packet first.
    loss_time: float = math.inf
    is_lossy: bool = False  # Many of its packets have been retransmitted.


@dataclass(slots=True)
class RequestMonitor:
    """Connects a caller with the `HttpClient` that sends its request. A client may ignore it."""

    read_progress: Callable[[], RequestProgress | None] = lambda: None  # Set by the client.
    # Set by the client: until when the request may be waiting in a proxy's queue, in loop time.
    get_proxy_deadline: Callable[[], float] = lambda: -math.inf
    # Set by the caller. The client calls it at a heartbeat, and if `loss_time` is unusually early.
    wake_caller: Callable[[], None] = lambda: None
    closes_on_cancel: bool = False  # Set by the caller. Otherwise the connection is kept for a later request.
    is_short_upload: bool = False  # Set by the caller. See `upload_pacer`.


class StaleConnectionError(UnavailableError):
    """A connection that had been idle failed. That says nothing against a new one to the same server."""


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
    needs_new_connection: bool = False  # Set by a client that suspects its idle connections to be dead.
    monitor: RequestMonitor | None = None
    body_sha256: bytes = b""  # Set by a client that has hashed a large body, for its signature and journal.
    # Set by a client that signs the request. It returns whether the server signed a response.
    has_valid_signature: "Callable[[Response], bool] | None" = None
    # Set by a client that journals the request. It runs before each repeat at another address of the host.
    record_repeat: Callable[[], Awaitable[None]] | None = None
    # Set by a server, if the client reads heartbeats. A call promises the reply, or another call, within the
    # given number of seconds. The client sends no hedge until then.
    send_heartbeat: Callable[[float], None] | None = None
    # Set by a server, which shares its reply memory among signers. It gets the request's verified public key.
    record_signer: Callable[[bytes], None] | None = None


class Response(msgspec.Struct, frozen=True):
    """An HTTP response. Header names are lowercase."""

    status: int
    body: bytes = b""
    headers: Mapping[str, str] = msgspec.field(default_factory=dict)


class HttpClient(Protocol):
    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        """Send one request, with no redirect, and at most once to each address of the host.

        Raises `UnavailableError` on a connection failure or timeout, and `AuthorizationError` when either
        side rejects the other's certificate. It must apply `request.check_server`.
        """


class Worker(Protocol):
    async def __call__(self, function: Callable[[], Result], /) -> Result:
        """Run CPU-heavy `function` without blocking the event loop."""
