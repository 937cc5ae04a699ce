"""The I/O interfaces that the logic of a node's worker process runs on.

As with `Environment`, production passes real implementations and the simulator passes fake ones.
"""

import random
from collections.abc import Awaitable, Callable, Container, Mapping
from dataclasses import dataclass
from typing import Protocol

import msgspec

from egressgate.storage.interfaces import Directory, ObjectClient
from egressgate.transport.interfaces import BulkHandler, HttpClient, PeerIdentity, Request, Response, Worker
from egressgate.transport.router import RouteRule
from egressgate.transport.rpc import Call, Endpoint, Message, Reply

# `Request.peer` of a worker's own calls. The state process's endpoints for workers allow only this role.
WORKER_ROLE = "ingest"
WORKER_IDENTITY = PeerIdentity(WORKER_ROLE, "worker")


class WorkerNetwork(Protocol):
    """Calls between the workers of a group's replicas. Any worker of the other member may answer."""

    def set_bulk_handler(self, handler: BulkHandler) -> None: ...

    async def call_bulk(self, member_id: int, request: bytes, timeout_seconds: float) -> bytes:
        """Like `PeerNetwork.call_bulk`. A member without workers causes `UnavailableError`."""


@dataclass(frozen=True, slots=True)
class WorkerEnvironment:
    """Everything outside a worker's own memory. It has no durable state and no signing key."""

    random: random.Random
    open_directory: Callable[[str], Directory]  # As `Disk.open_directory` of the state process.
    # Passes a client's request to the state process, with its `peer` and `send_heartbeat`. Neither this nor
    # `call_state` has a timeout, because a worker ends with its state process.
    send_to_state: Callable[[Request], Awaitable[Response]]
    peers: WorkerNetwork
    run_in_worker: Worker
    object_client: ObjectClient | None = None  # As `Environment.object_client`.
    # With the node's certificate, to the vendor's replicas. Only an ingest node has it.
    replica_http: HttpClient | None = None

    async def call_state(
        self,
        endpoint: Endpoint[Message, Reply],
        message: Message,
        send_heartbeat: Callable[[float], None] | None = None,
    ) -> Reply:
        """Call an endpoint for `WORKER_ROLE`, and raise its error. An overloaded state process delays it."""
        call = Call(endpoint, message, None)
        request = msgspec.structs.replace(call.request, peer=WORKER_IDENTITY, send_heartbeat=send_heartbeat)
        return call.decode_reply(await self.send_to_state(request))


class StateService(Protocol):
    """What a `Service` needs in addition, if workers serve its clients."""

    def list_route_rules(self) -> list[RouteRule]: ...


class WorkerService(Protocol):
    """The logic of a worker. The requests for all other paths go to the state process."""

    @property
    def paths(self) -> Container[str]: ...

    async def run(self) -> None:
        """Run until the worker ends. An exception is fatal to the worker."""

    def get_max_request_bytes(self, request: Request) -> int: ...

    async def handle_request(self, request: Request) -> Response: ...

    def collect_metrics(self) -> Mapping[str, float]:
        """Return current values, which the state process adds over its workers."""
