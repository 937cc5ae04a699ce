"""Injects random faults into simulated hosts, within the fault bound under which the promises hold."""

import asyncio
import functools
from collections.abc import Callable
from dataclasses import dataclass, field

from egressgate.raft.node import RaftNode
from tests.simulation.runtime.disk import EMPTY_BACKUP, Backup
from tests.simulation.runtime.host import Host, World
from tests.simulation.runtime.network import LinkFaults


@dataclass
class FaultDomain:
    """Hosts of which at most `max_lost_count` may have lost data and not yet have recovered."""

    hosts: list[Host]
    max_lost_count: int
    get_raft_node: Callable[[Host], RaftNode] | None = None
    weight: float = 1.0
    has_checksummed_state: bool = True
    has_recovered: Callable[[Host], bool] | None = None  # For a replica group without Raft.
    # Each host that lost data, with the applied index that it must pass to count as recovered.
    lost_hosts: dict[str, int] = field(default_factory=dict)

    def find_leader(self) -> Host | None:
        hosts = [host for host in self.hosts if self.get_raft_node and host.is_running]
        return next((host for host in hosts if self.get_raft_node(host).is_leader), None)

    def reserve_data_loss(self, host: Host) -> bool:
        for other in self.hosts:
            if other.name in self.lost_hosts and other.is_running and self._is_whole(other):
                del self.lost_hosts[other.name]
        if host.name not in self.lost_hosts and len(self.lost_hosts) >= self.max_lost_count:
            return False
        if self.get_raft_node is not None:
            self.lost_hosts[host.name] = self.get_raft_node(host).applied_index
        self.lost_hosts.setdefault(host.name, 0)
        return True

    def _is_whole(self, host: Host) -> bool:
        if self.get_raft_node is None:
            return (
                self.lost_hosts[host.name] == 0
                and self.has_recovered is not None
                and self.has_recovered(host)
            )
        node = self.get_raft_node(host)
        return node.is_verified and node.applied_index > self.lost_hosts[host.name]


class Nemesis:
    def __init__(self, world: World, domains: list[FaultDomain], max_clock_skew_seconds: float = 0.0) -> None:
        self._random = world.create_generator()
        self._world = world
        self._domains = domains
        self._hosts = [host for domain in domains for host in domain.hosts]
        self._max_clock_skew_seconds = max_clock_skew_seconds
        self._backups: dict[str, list[Backup]] = {host.name: [EMPTY_BACKUP] for host in self._hosts}
        self._undo_timers: list[asyncio.TimerHandle] = []
        self.fault_count = 0
        base_weights = {
            self._kill_process: 4,
            self._transfer_leadership: 1,
            self._cut_power: 2,
            self._cut_power_in_domain: 0.5,
            self._pause_process: 3,
            self._partition_host: 4,
            self._degrade_network: 2,
            self._restore_backup: 2,
            self._flip_bit: 1,
            self._restore_derived_state: 1,
            self._damage_derived_state: 1,
            self._break_disk: 1,
            self._slow_disk: 1,
            self._skew_clock: 2 if max_clock_skew_seconds else 0,
        }
        if len(domains) > 1:
            base_weights[self._break_paths] = 4
        # Each seed has its own mix, with some faults absent, which reaches more states than an even mix.
        self._faults = list(base_weights)
        self._weights = [weight * self._random.choice((0.01, 0.5, 1.0)) for weight in base_weights.values()]

    def inject_fault(self) -> None:
        domain = self._random.choices(self._domains, [domain.weight for domain in self._domains])[0]
        leader = domain.find_leader() if self._random.random() < 0.5 else None
        host = leader or self._random.choice(domain.hosts)
        backup_host = self._random.choice(domain.hosts)
        self._backups[backup_host.name].append(backup_host.drive.take_backup())
        fault = self._random.choices(self._faults, self._weights)[0]
        self._world.trace_event(f"fault {fault.__name__} on {host.name}")
        self.fault_count += 1
        fault(domain, host)
        self._inject_worker_faults()

    def cut_all_power(self) -> None:
        for domain in self._domains:
            self._cut_power_in_domain(domain, domain.hosts[0])

    def heal_faults(self) -> None:
        self._world.trace_event("healing all faults")
        for timer in self._undo_timers:
            timer.cancel()
        self._world.network.heal_links()
        for host in self._hosts:
            host.clock_skew_seconds = 0.0
            host.drive.max_sync_seconds = 0.002
            host.drive.wait_for_sync = host.drive._sleep_for_sync
            host.process.resume()
            self._start_if_stopped(host)
            if host.workers is not None:
                host.workers.heal_workers()

    def _inject_worker_faults(self) -> None:
        """These come on top of the other faults, and may outlast every timeout of a transfer."""
        for host in self._hosts:
            if (pool := host.workers) is not None and host.is_running and pool.random.random() < 0.15:
                delay_seconds = pool.random.choice((0.01, 0.3, 1.5, 8.0)) * pool.random.random()
                fault = pool.inject_fault(functools.partial(self._call_later, delay_seconds))
                self._world.trace_event(f"fault {fault} of a worker on {host.name}")

    def _schedule_undo(self, undo: Callable[..., None], *arguments: object) -> None:
        self._call_later(self._random.choice((0.01, 0.3, 1.5, 4.0)) * self._random.random(), undo, *arguments)

    def _call_later(self, delay_seconds: float, undo: Callable[..., None], *arguments: object) -> None:
        context = self._world.network.context
        self._undo_timers.append(
            asyncio.get_running_loop().call_later(delay_seconds, undo, *arguments, context=context)
        )

    def _start_if_stopped(self, host: Host) -> None:
        if host.drive.is_full or host.drive.is_sync_failing:
            host.drive.is_full = host.drive.is_sync_failing = False
            host.kill_process()
        if not host.is_running:
            self._world.trace_event(f"starting {host.name}")
            host.start_process()

    def _kill_process(self, _domain: FaultDomain, host: Host) -> None:
        host.kill_process()
        self._schedule_undo(self._start_if_stopped, host)

    def _transfer_leadership(self, domain: FaultDomain, _host: Host) -> None:
        if (leader := domain.find_leader()) is not None:
            leader.process.create_task(domain.get_raft_node(leader).transfer_leadership())

    def _cut_power(self, _domain: FaultDomain, host: Host) -> None:
        host.cut_power()
        self._schedule_undo(self._start_if_stopped, host)

    def _cut_power_in_domain(self, domain: FaultDomain, _host: Host) -> None:
        for host in domain.hosts:
            self._cut_power(domain, host)

    def _pause_process(self, _domain: FaultDomain, host: Host) -> None:
        host.process.pause()
        self._schedule_undo(host.process.resume)

    def _partition_host(self, domain: FaultDomain, host: Host) -> None:
        inside = [
            host,
            *self._random.sample(domain.hosts, self._random.randrange(len(domain.hosts) // 2 + 1)),
        ]
        outside = [other for other in self._random.choice((domain.hosts, self._hosts)) if other not in inside]
        outgoing = {(source.name, destination.name) for source in inside for destination in outside}
        incoming = {(destination, source) for source, destination in outgoing}
        links = self._random.choice((outgoing, incoming, outgoing | incoming))
        self._world.network.blocked_links |= links
        self._schedule_undo(self._world.network.blocked_links.difference_update, links)

    def _break_paths(self, domain: FaultDomain, host: Host) -> None:
        """Break paths to clients and other groups, but not to peers, so that requests go through those."""
        network = self._world.network
        names = sorted(network.list_neighbours(host.name) - {peer.name for peer in domain.hosts})
        fraction = self._random.choice((0.5, 1.0))
        others = [name for name in names if self._random.random() < fraction]
        links = {link for other in others for link in ((host.name, other), (other, host.name))}
        broken_links = self._random.choice((network.blocked_links, network.refused_links))
        broken_links |= links
        self._schedule_undo(broken_links.difference_update, links)

    def _degrade_network(self, _domain: FaultDomain, _host: Host) -> None:
        loss, duplication, reordering = (self._random.choice((0.0, 0.03, 0.2)) for _ in range(3))
        max_reordering_seconds = self._random.choice((0.01, 0.3, 3.0))
        self._world.network.faults = LinkFaults(loss, duplication, reordering, max_reordering_seconds)
        self._schedule_undo(setattr, self._world.network, "faults", LinkFaults())

    def _restore_backup(self, domain: FaultDomain, host: Host) -> None:
        if domain.reserve_data_loss(host):
            if self._random.random() < 0.3:
                host.cut_power()
            host.restore_backup(self._random.choice(self._backups[host.name]))
            self._schedule_undo(self._start_if_stopped, host)

    def _flip_bit(self, domain: FaultDomain, host: Host) -> None:
        """Damage may cost a replica its last entries at any later start, so it counts as lost for good."""
        names = [name for name, stored in host.drive.files.items() if stored.content]
        if names and domain.reserve_data_loss(host):
            domain.lost_hosts[host.name] = 2**62
            name = self._random.choice(names)
            host.drive.flip_bit(name, self._random.randrange(8 * len(host.drive.files[name].content)))

    def _restore_derived_state(self, domain: FaultDomain, host: Host) -> None:
        if domain.get_raft_node or domain.has_recovered:
            self._kill_process(domain, host)
            host.drive.databases = dict(self._random.choice(self._backups[host.name]).databases)

    def _damage_derived_state(self, domain: FaultDomain, host: Host) -> None:
        """Flip a bit of the database. Most of its bytes are unused zeros, so choose among the others."""
        self._kill_process(domain, host)
        for name, image in host.drive.databases.items() if domain.has_checksummed_state else ():
            samples = self._random.choices(range(len(image)), k=200) if image else []
            if offsets := [offset for offset in samples if image[offset]]:
                damaged = bytearray(image)
                damaged[offsets[0]] ^= 1 << self._random.randrange(8)
                host.drive.databases[name] = bytes(damaged)

    def _break_disk(self, _domain: FaultDomain, host: Host) -> None:
        setattr(host.drive, self._random.choice(("is_full", "is_sync_failing")), True)
        self._schedule_undo(self._start_if_stopped, host)

    def _slow_disk(self, _domain: FaultDomain, host: Host) -> None:
        host.drive.max_sync_seconds = self._random.choice((0.05, 1.0))
        self._schedule_undo(setattr, host.drive, "max_sync_seconds", 0.002)

    def _skew_clock(self, _domain: FaultDomain, host: Host) -> None:
        scale_seconds = self._random.choice((1.0, 1000.0, self._max_clock_skew_seconds))
        host.clock_skew_seconds = self._random.uniform(-1, 1) * scale_seconds
        self._schedule_undo(setattr, host, "clock_skew_seconds", 0.0)
