"""Lasting faults of paths and hosts, and the combinations of them under which a release must still finish."""

import asyncio
import functools
import itertools
import random
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple

from egressgate.transport.error_body import OverloadedError, encode_error
from egressgate.transport.interfaces import Request, Response
from tests.simulation.runtime.host import Host, World
from tests.simulation.runtime.loop import get_loop_seconds

SLOW_LINK_BYTES_PER_SECOND = 500
SLOW_SYNC_SECONDS = 4.0
BUSY_SECONDS = 1.0
WITNESS_THRESHOLD = 3

# After "forget", a new connection works; after "forget-twice", the second new one does. A "busy" server says
# when to return. None of these removes a path.
FaultKind = Literal[
    "drop", "refuse", "forget", "forget-twice", "throttle", "kill", "hang", "slow-disk", "busy"
]
_TRANSIENT_KINDS = ("forget", "forget-twice", "busy")
_LINK_KINDS = ("drop", "drop", "refuse", "forget", "forget-twice", "throttle")


class Fault(NamedTuple):
    """A fault of the path from `source` to `destination`, or without a source, of the host `destination`."""

    kind: FaultKind
    destination: str
    source: str | None = None


def list_path_faults(kind: FaultKind, sources: Iterable[str], destinations: Iterable[str]) -> list[Fault]:
    pairs = itertools.product(sources, destinations)
    return [Fault(kind, destination, source) for source, destination in pairs if source != destination]


@dataclass(frozen=True)
class ReleaseTopology:
    """The names of the hosts on the paths of a release and of its audit."""

    client: str
    auditor: str
    gates: Sequence[str]
    witnesses: Sequence[str]
    shards: Sequence[str]
    model_logs: Sequence[str]

    def is_release_possible(self, faults: Collection[Fault]) -> bool:
        """Whether the client reaches a healthy majority that reaches a witness and a shard quorum.

        The auditor must reach the same groups, and the model log.
        """
        broken = {(each.source, each.destination) for each in faults if each.kind not in _TRANSIENT_KINDS}

        def has_path(source: str, destination: str) -> bool:
            return broken.isdisjoint(
                [(source, destination), (destination, source), (None, source), (None, destination)]
            )

        def list_majorities(names: Sequence[str]) -> list[tuple[str, ...]]:
            sizes = range(len(names) // 2 + 1, len(names) + 1)
            groups = (group for size in sizes for group in itertools.combinations(names, size))
            return [
                each for each in groups if all(itertools.starmap(has_path, itertools.combinations(each, 2)))
            ]

        def count_reachable(sources: Sequence[str], destinations: Sequence[str]) -> int:
            return sum(any(has_path(source, each) for source in sources) for each in destinations)

        def can_reach_vendor(sources: Sequence[str]) -> bool:
            return count_reachable(sources, self.witnesses) >= WITNESS_THRESHOLD and any(
                count_reachable(sources, shards) for shards in list_majorities(self.shards)
            )

        return any(
            count_reachable([self.client], gates) > len(self.gates) // 2
            and can_reach_vendor(gates)
            and count_reachable([self.auditor], gates) > len(self.gates) // 2
            and count_reachable([self.auditor], self.model_logs)
            and can_reach_vendor([self.auditor])
            for gates in list_majorities(self.gates)
        )

    def draw_faults(self, generator: random.Random, leader: str) -> list[Fault]:
        """Add random sets of faults, each unless it would make a release impossible."""
        faults: list[Fault] = []
        for _ in range(generator.choice((1, 2, 3, 5, 10, 40))):
            if self.is_release_possible(combined := faults + self._draw_fault_set(generator, leader)):
                faults = list(dict.fromkeys(combined))
        return faults

    def _draw_fault_set(self, generator: random.Random, leader: str) -> list[Fault]:
        choose, vendor = generator.choice, [*self.witnesses, *self.shards]
        gate = choose((leader, choose(self.gates)))
        destinations = choose((vendor, self.witnesses, self.shards, [choose(vendor)]))
        replicas = choose(([gate], self.gates, [choose(self.model_logs)], self.model_logs))
        return choose(
            (
                list_path_faults(choose(_LINK_KINDS), [self.client], choose(([gate], [gate], self.gates))),
                list_path_faults(choose(_LINK_KINDS), [gate], destinations),
                list_path_faults(choose(_LINK_KINDS), choose(([gate], self.gates)), destinations),
                list_path_faults(choose(_LINK_KINDS), [self.auditor], choose((destinations, replicas))),
                list_path_faults("drop", [gate], choose((self.gates, [choose(self.gates)]))),
                list_path_faults("drop", [choose(self.shards)], choose((self.shards, [choose(self.shards)]))),
                [Fault(choose(("kill", "hang", "slow-disk")), gate)],
                [Fault(choose(("kill", "hang", "slow-disk", "busy", "busy")), choose(vendor))],
            )
        )


class _BusyService:
    """Refuses requests for `BUSY_SECONDS`, as a server with a full queue does."""

    def __init__(self, host: Host) -> None:
        self._service = host.program
        self._end_seconds = get_loop_seconds() + BUSY_SECONDS
        self.get_max_request_bytes = host.program.get_max_request_bytes

    async def handle_request(self, request: Request) -> Response:
        if (remaining_seconds := self._end_seconds - get_loop_seconds()) > 0:
            return encode_error(OverloadedError("the queue is full", remaining_seconds))
        return await self._service.handle_request(request)


def inject_faults(world: World, hosts: Iterable[Host], faults: Iterable[Fault]) -> None:
    network, hosts_by_name = world.network, {host.name: host for host in hosts}
    for kind, destination, source in faults:
        world.trace_event(f"fault {kind} of {destination}" + f" from {source}" * bool(source))
        host = hosts_by_name[destination]
        match kind:
            case "drop":
                network.block_links([source], [destination])
            case "refuse":
                network.refused_links.add((source, destination))
            case "forget" | "forget-twice":
                network.lost_connect_counts[source, destination] += kind == "forget-twice"
                network.forget_times[source, destination] = get_loop_seconds()
            case "throttle":
                network.slow_links[source, destination] = SLOW_LINK_BYTES_PER_SECOND
            case "kill":
                host.kill_process()
            case "hang":
                host.process.pause()
            case "slow-disk":
                host.drive.wait_for_sync = functools.partial(asyncio.sleep, SLOW_SYNC_SECONDS)
            case "busy":
                network.services[destination] = (host.process, _BusyService(host))
