"""The I/O interfaces that every node runs on.

Node logic reaches clocks, disks, sockets and randomness only through an `Environment`, and timers only
through the running asyncio loop. Production passes real implementations. The simulator passes fake ones and
a virtual-time loop, so both run the same node code.
"""

import random
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from typing import Protocol

from egressgate.node.revocations import Revocations
from egressgate.storage.interfaces import Disk, ObjectClient
from egressgate.transport.interfaces import (
    HttpClient,
    Request,
    Response,
    Worker,
)


async def _assume_connection(base_url: str, timeout_seconds: float) -> None:
    """The default for an `http` that has no connections."""


@dataclass(frozen=True, slots=True)
class Environment:
    """Everything outside a node's own memory."""

    get_time_seconds: Callable[[], float]  # POSIX time. It may be wrong, and it may jump.
    random: random.Random  # For identifiers, nonces and jitter; never for noise.
    disk: Disk
    http: HttpClient  # For connections that leave the organisation.
    run_in_worker: Worker
    # Starts connections of `http` to a base URL, up to a count. It sends no request, and raises nothing.
    open_connection: Callable[[str, int], None] = lambda *_: None
    # Raises unless `http` can connect to a base URL within a timeout, in seconds. It sends no request.
    check_connection: Callable[[str, float], Awaitable[None]] = _assume_connection
    # The CPU time of the event loop's thread. In virtual time, work takes none.
    get_cpu_seconds: Callable[[], float] = lambda: 0.0
    get_revocations: Callable[[], Revocations] = Revocations
    # The DER certificates of the authorities that new connections of `http` trust.
    list_outbound_authorities: Callable[[], list[bytes]] = list
    object_client: ObjectClient | None = None  # For a shard's `payload_uri`.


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
