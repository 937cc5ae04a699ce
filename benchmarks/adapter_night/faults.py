"""One machine's share of the faults at a night's peak. The uploaded bytes trigger them, not the time."""

import contextlib
import os
import random
import signal
import time
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

from benchmarks.adapter_night.inputs import count_payload_bytes
from benchmarks.adapter_night.links import Link, use_host
from benchmarks.adapter_night.machine import Machine
from benchmarks.adapter_night.power_loss import cut_power, move_to_own_disk, silence_machine
from benchmarks.adapter_night.slow_machine import slow_processes
from benchmarks.fault_matrix.injection import install_rules, reset_connections
from benchmarks.fleet_measurements import label_processes
from egressgate.cluster.topology import Node

FAULT_KINDS = ("faults", "zone", "slow", "ingest-faults", "serve-ingest-faults")
_LOSS_RULE = "numgen random mod 1000 < 5 drop"
_POWER_LOSS_NODE_NAME = "shard-0-1"  # Its host is also the zone that is lost or slow.


class _Trigger(NamedTuple):
    name: str
    counters: slice  # Of `Machine.read_uploaded_bytes`.
    threshold_bytes: float  # For their sum.
    apply_fault: Callable[[], None]


class PeakFaults:
    """Closing `stack` ends the faults, after which the killed nodes may start.

    "faults" kills or pauses 10% of gate leaders, resets another 10% of sites, drops 0.5% of the sites'
    packets each way, and cuts a shard replica's power. "zone" cuts a vendor host's. "slow" runs that host's
    nodes at a quarter of their speed for the whole night. "ingest-faults" kills 10% of gate leaders, resets
    another 10% of sites, silences an ingest machine and a store machine, and slows another ingest machine.
    Those use the API, and "serve-ingest-faults" the scheduler. Other kinds have none.
    """

    def __init__(self, machine: Machine, kind: str, seed: int, stack: contextlib.ExitStack) -> None:
        self._machine, self._stack = machine, stack
        self._half_payload_bytes = count_payload_bytes(machine.fleet[0].build_plan()) / 2
        self._triggers: list[_Trigger] = []
        self._counts = Counter[str]()
        self.victim_names: set[str] = set()
        self.power_loss_time: float | None = None
        cluster, kind = machine.cluster, kind.removeprefix("serve-")
        [replica] = cluster.topology.select_by_name([_POWER_LOSS_NODE_NAME])
        if kind == "zone" and replica in cluster.nodes:
            self._add_power_loss("zone", cluster.topology.select_by_host(replica.host))
        if kind == "slow" and replica in cluster.nodes:
            names = {node.name for node in cluster.topology.select_by_host(replica.host)}
            pids = label_processes(node for node in cluster.get_status() if node.name in names)
            slow_processes(pids, stack)
            self._counts["slow_processes"] = len(pids)
        if kind == "faults" and replica in cluster.nodes:
            move_to_own_disk(cluster, replica)
            self._add_power_loss("power", [replica])
        if kind == "faults" and machine.sites:
            self._add_site_faults(random.Random(seed), pauses_leaders=True)
            install_rules("adapter_night_loss", {"forward": [_LOSS_RULE]}, stack)
        if kind == "ingest-faults" and machine.sites:
            self._add_site_faults(random.Random(seed), pauses_leaders=False)
        elif kind == "ingest-faults":
            self._add_ingest_faults()

    def _add_ingest_faults(self) -> None:
        machine = self._machine
        pids = machine.label_processes(machine.cluster.get_status())
        if machine.name == machine.ingest_hosts[0]:
            slow_processes(pids, self._stack)
            self._counts["slow_processes"] = len(pids)
        for name, hosts in (("ingest", machine.ingest_hosts), ("store", machine.store.hosts)):
            if machine.name == hosts[1]:
                self.victim_names |= {machine.name, *(node.name for node in machine.cluster.nodes)}
                # The fast links send about half of the night's bytes, and this is half of those.
                threshold_bytes = len(machine.fleet) * self._half_payload_bytes / 2 / len(hosts)
                apply_fault = partial(silence_machine, machine, pids, self._stack)
                self._triggers.append(_Trigger(name, slice(None), threshold_bytes, apply_fault))

    def _add_power_loss(self, name: str, nodes: Sequence[Node]) -> None:
        cluster, names = self._machine.cluster, {node.name for node in nodes}
        statuses = [node for node in cluster.get_status() if node.name in names]
        self.victim_names |= names

        def apply_fault() -> None:
            self.power_loss_time = time.time()
            cut_power(cluster, statuses, self._stack)

        threshold_bytes = len(self._machine.fleet) * self._half_payload_bytes
        self._triggers.append(_Trigger(name, slice(None), threshold_bytes, apply_fault))

    def _add_site_faults(self, generator: random.Random, *, pauses_leaders: bool) -> None:
        machine, count = self._machine, -(-len(self._machine.fleet) // 10)
        leaders = {node.site: node for node in machine.cluster.get_status() if node.is_leader}
        for position, site in enumerate(generator.sample(machine.fleet, len(machine.fleet))[: 2 * count]):
            if site not in machine.sites:
                continue
            name, apply_fault = "reset", partial(reset_vendor_connections, site.link)
            if position < count:
                leader = leaders[site.directory.name]
                name, signal_number = (
                    ("pause", signal.SIGSTOP) if pauses_leaders and position % 2 else ("kill", signal.SIGKILL)
                )
                apply_fault = partial(os.kill, leader.pid, signal_number)
                self.victim_names.add(leader.name)
                self._stack.callback(machine.cluster.signal_node, leader.name, signal.SIGCONT)
            index = machine.sites.index(site)
            self._triggers.append(
                _Trigger(name, slice(index, index + 1), self._half_payload_bytes, apply_fault)
            )

    def apply_due_faults(self, initial_bytes: Sequence[int]) -> None:
        current_bytes = self._machine.read_uploaded_bytes() if self._triggers else []
        for trigger in list(self._triggers):
            size_bytes = sum(current_bytes[trigger.counters]) - sum(initial_bytes[trigger.counters])
            if size_bytes >= trigger.threshold_bytes:
                trigger.apply_fault()
                self._counts[trigger.name] += 1
                self._triggers.remove(trigger)

    def count_faults(self) -> Counter[str]:
        return self._counts + Counter(missed=len(self._triggers))


def reset_vendor_connections(link: Link) -> None:
    with use_host(link.host):
        reset_connections(f"not dst {link.host}")
