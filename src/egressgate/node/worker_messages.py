"""The messages on the control socket between a state process and one of its workers.

It is a `SOCK_SEQPACKET` pair, so each message can carry a descriptor. Requests have a stream of their own.
"""

import enum
from collections.abc import Callable
from dataclasses import dataclass

import msgspec

from egressgate.node.worker_environment import WorkerEnvironment, WorkerService
from egressgate.storage.group_identity import GroupIdentity
from egressgate.transport.config import NodeConfig
from egressgate.transport.router import RouteRule

MAX_MESSAGE_BYTES = 2**16

CreateWorkerService = Callable[[WorkerEnvironment], WorkerService]


@dataclass(frozen=True, slots=True)
class WorkerSetup:
    """The first message, pickled, with the worker's end of the request stream."""

    version: str
    index: int
    config: NodeConfig
    group: GroupIdentity
    create_service: CreateWorkerService
    state_routes: list[RouteRule]
    reload_count: int


class SocketKind(enum.IntEnum):
    CLIENT = 0
    PEER = 1


class Instruction(msgspec.Struct, frozen=True, array_like=True):
    """Each repeats the settings, so a dropped one loses none, and no connection overtakes a change."""

    reload_count: int  # Of the certificates.
    minimum_serials: dict[int, int]  # By member ID.
    socket_kind: SocketKind | None  # Of the attached connection. None asks for a `WorkerReport`.


class WorkerReport(msgspec.Struct, frozen=True, array_like=True, tag=True):
    metrics: dict[str, float]


class LogLine(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Processes that shared stderr could interleave their lines."""

    text: str
