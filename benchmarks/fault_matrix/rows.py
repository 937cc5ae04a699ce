"""The rows of the matrix: which fault each one injects, and where. No I/O."""

import collections
import functools
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, replace
from typing import Literal

from egressgate.cluster.topology import Node

FAULTY_SITE_INTERVAL = 10  # A fault of gate leaders affects one site in this many, so that the p99 shows it.


@dataclass(frozen=True)
class PacketLoss:
    """Between each of `hosts` and each of `other_hosts`, in both directions."""

    hosts: frozenset[str]
    other_hosts: frozenset[str]
    percent: int = 100
    ports: frozenset[int] = frozenset()  # If empty, those of all nodes.
    admits_new_connections: bool = False  # As a firewall that has lost its connection table.


@dataclass(frozen=True)
class Fault:
    losses: tuple[PacketLoss, ...] = ()
    capped_host: str | None = None
    stopped_nodes: tuple[Node, ...] = ()
    slow_nodes: tuple[Node, ...] = ()
    sync_seconds: float = 0
    lookup_seconds: float = 0  # Of every gate's name lookups.
    refusing_nodes: tuple[Node, ...] = ()  # Their client ports answer with a reset. Replication works.
    unreachable_nodes: tuple[Node, ...] = ()  # Their client ports drop packets. Replication works.
    closing_hosts: frozenset[str] = frozenset()  # They reset their connections from the sites.
    rebooted_hosts: frozenset[str] = frozenset()
    worker_host: str | None = None  # All workers of its shard replicas get `worker_action`.
    worker_action: Literal["kill", "pause", "slow"] = "kill"


@dataclass(frozen=True)
class Fleet:
    """The fleet at the start of a trial. Successive values of `turn` aim a row at successive replicas."""

    nodes: Sequence[Node]
    leader_names: Collection[str]
    client_hosts: frozenset[str]
    turn: int

    @property
    def vendor_hosts(self) -> frozenset[str]:
        return frozenset(node.host for node in self.nodes if node.site is None)

    @property
    def site_hosts(self) -> frozenset[str]:
        return frozenset(node.host for node in self.nodes if node.site) | self.client_hosts

    @property
    def hosts(self) -> frozenset[str]:
        return self.site_hosts | self.vendor_hosts

    def choose_shard_host(self, *, is_leader: bool) -> str:
        """Return a host of the first shard. `is_leader` applies only to a build whose shards have leaders."""
        replicas = [node for node in self.nodes if node.group == "shard-0"]
        matching = [node for node in replicas if (node.name in self.leader_names) == is_leader] or replicas
        return matching[self.turn % len(matching)].host

    def choose_gate_host(self) -> str:
        """Return a host without clients, and not one whose gate leaders an earlier fault has moved away."""
        leaders = [node for node in self.nodes if node.site and node.name in self.leader_names]
        counts = collections.Counter(node.host for node in leaders if node.host not in self.client_hosts)
        if not counts:
            raise ValueError("the row needs a gate host that has leaders and is not in --client-hosts")
        hosts = sorted(host for host, count in counts.items() if 2 * count > max(counts.values()))
        return hosts[self.turn % len(hosts)]

    def choose_gate_leaders(self) -> tuple[Node, ...]:
        """Return the same sites' leaders in every turn, so that each successor is the next one affected."""
        chosen = choose_faulty_sites(self.nodes)
        return tuple(node for node in self.nodes if node.site in chosen and node.name in self.leader_names)

    def cut_links(self, hosts: Collection[str], other_hosts: frozenset[str] | None = None) -> Fault:
        """Cut `hosts` off from `other_hosts`, by default from all."""
        return Fault(losses=(PacketLoss(frozenset(hosts), other_hosts or self.hosts),))

    def cut_shards(self) -> Fault:
        """Ports are assigned for each host, so a witness elsewhere may have the port of a shard replica."""
        ports = collections.defaultdict(set)
        for node in self.nodes:
            if node.role == "aggregator":
                ports[node.host].add(int(node.url.rpartition(":")[2]))
        return Fault(
            losses=tuple(
                PacketLoss(frozenset([host]), self.site_hosts, ports=frozenset(ports[host])) for host in ports
            )
        )


def choose_faulty_sites(nodes: Sequence[Node]) -> set[str]:
    sites = sorted({node.site for node in nodes if node.site})
    return set(sites[FAULTY_SITE_INTERVAL // 2 :: FAULTY_SITE_INTERVAL])


def _cut_leaders_from_clients(fleet: Fleet) -> Fault:
    leaders = [node for node in fleet.nodes if node.role == "model-log" and node.name in fleet.leader_names]
    return Fault(unreachable_nodes=(*fleet.choose_gate_leaders(), *leaders))


def _cut_client_and_vendor_paths(fleet: Fleet) -> Fault:
    """One machine's leaders cannot reach the vendor, and their clients cannot reach one follower."""
    host = fleet.choose_gate_host()
    sites = {node.site for node in fleet.nodes if node.host == host and node.name in fleet.leader_names}
    groups = [[node for node in fleet.nodes if node.site == site and node.host != host] for site in sites]
    return replace(
        fleet.cut_links([host], fleet.vendor_hosts),
        unreachable_nodes=tuple(followers[fleet.turn % len(followers)] for followers in groups),
    )


def _drop_open_connections(hosts: frozenset[str], other_hosts: frozenset[str]) -> Fault:
    return Fault(losses=(PacketLoss(hosts, other_hosts, admits_new_connections=True),))


def _slow_shard_host(fleet: Fleet) -> Fault:
    host = fleet.choose_shard_host(is_leader=True)
    return Fault(slow_nodes=tuple(node for node in fleet.nodes if node.host == host), sync_seconds=0.4)


def _fail_workers(action: Literal["kill", "pause", "slow"], fleet: Fleet) -> Fault:
    return Fault(worker_host=fleet.choose_shard_host(is_leader=True), worker_action=action)


ROWS: dict[str, Callable[[Fleet], Fault]] = {
    "shard-unreachable": lambda fleet: fleet.cut_links(
        [fleet.choose_shard_host(is_leader=True)], fleet.site_hosts
    ),
    "shard-link-capped": lambda fleet: Fault(capped_host=fleet.choose_shard_host(is_leader=True)),
    "shard-slow-sync": _slow_shard_host,
    "shard-workers-killed": functools.partial(_fail_workers, "kill"),
    "shard-workers-paused": functools.partial(_fail_workers, "pause"),
    "shard-workers-slow": functools.partial(_fail_workers, "slow"),
    "vendor-host-cut": lambda fleet: fleet.cut_links([fleet.choose_shard_host(is_leader=False)]),
    "two-hosts-cut": lambda fleet: fleet.cut_links(
        [fleet.choose_gate_host(), fleet.choose_shard_host(is_leader=True)]
    ),
    "gate-leader-hung": lambda fleet: Fault(stopped_nodes=fleet.choose_gate_leaders()),
    "gate-sync-2s": lambda fleet: Fault(slow_nodes=fleet.choose_gate_leaders(), sync_seconds=2),
    "gate-sync-8s": lambda fleet: Fault(slow_nodes=fleet.choose_gate_leaders(), sync_seconds=8),
    "gate-outside-cut": lambda fleet: fleet.cut_links([fleet.choose_gate_host()], fleet.vendor_hosts),
    "packet-loss": lambda fleet: Fault(losses=(PacketLoss(fleet.site_hosts, fleet.vendor_hosts, percent=2),)),
    "leader-refuses-clients": lambda fleet: Fault(refusing_nodes=fleet.choose_gate_leaders()),
    "leader-unreachable": _cut_leaders_from_clients,
    "client-and-vendor-paths-cut": _cut_client_and_vendor_paths,
    "shard-cut-after-outage": lambda fleet: fleet.cut_links([fleet.choose_shard_host(is_leader=True)]),
    "vendor-connections-dropped": lambda fleet: _drop_open_connections(fleet.site_hosts, fleet.vendor_hosts),
    "all-connections-dropped": lambda fleet: _drop_open_connections(fleet.hosts, fleet.hosts),
    "vendor-connections-closed": lambda fleet: Fault(closing_hosts=fleet.vendor_hosts),
    "slow-lookups": lambda fleet: Fault(closing_hosts=fleet.vendor_hosts, lookup_seconds=5),
    "vendor-reboot": lambda fleet: Fault(rebooted_hosts=fleet.vendor_hosts),
}
AUDITED_ROWS = {"leader-refuses-clients", "leader-unreachable"}  # These also time `egressgate audit`.
ROWS_AFTER_OUTAGE = {"shard-cut-after-outage"}
