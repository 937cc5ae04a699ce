"""One machine's share of the fleet and of the vendor, which may be all of both."""

import json
import os
import socket
import subprocess
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace

from benchmarks.adapter_night import links, services
from benchmarks.adapter_night.inputs import AdapterSite
from benchmarks.fleet_measurements import label_processes
from egressgate.cluster.control import Cluster, NodeStatus


@dataclass(frozen=True)
class Machine:
    """If it has `sites`, its user must be in the namespace of their router."""

    name: str
    cluster: Cluster  # Its `nodes` are this machine's.
    fleet: Sequence[AdapterSite]
    sites: Sequence[AdapterSite]
    link_pids: Sequence[int]
    interface: str | None = None  # Of a vendor's machine that has no sites.
    ingest_hosts: Sequence[str] = ()
    store: services.Store | None = None  # The vendor's, on any machine.

    def label_processes(self, nodes: Sequence[NodeStatus]) -> dict[int, str]:
        """Return the label of each process of `nodes`, and of this machine's services."""
        running_services = (
            SimpleNamespace(pid=pid, role=name, is_leader=False)
            for pid, name in services.find_services(self.cluster.directory).items()
        )
        return label_processes([*nodes, *running_services])

    def read_uploaded_bytes(self) -> list[int]:
        """Return what each of `sites` has sent, or as one item, what `interface` has received."""
        if self.interface:
            return [links.read_received_bytes()[self.interface]]
        return links.read_sent_bytes([site.link for site in self.sites])

    def read_arrived_bytes(self) -> list[int]:
        """Return what each of `sites` has sent, without dropped packets. Only separate machines count it."""
        with links.use_host(self.name):
            return links.read_forwarded_bytes()

    def read_usage(self) -> dict[str, float]:
        return read_machine_usage() | {"uploaded_bytes": sum(self.read_uploaded_bytes())}


def read_machine_usage() -> dict[str, float]:
    """Return counters since the boot. CPU times are the mean of all cores."""
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    ticks_per_second = os.sysconf("SC_CLK_TCK") * os.cpu_count()
    disks = (path.parent / "stat" for path in Path("/sys/block").glob("*/device"))
    return {
        "time": time.time(),
        "busy_seconds": (sum(ticks[:3]) + sum(ticks[5:7])) / ticks_per_second,
        "iowait_seconds": ticks[4] / ticks_per_second,
        "steal_seconds": ticks[7] / ticks_per_second,
        "disk_seconds": sum(int(path.read_text().split()[9]) for path in disks) / 1000,
    }


def find_interface(other_host: str) -> str:
    command = ["ip", "-json", "route", "get", socket.gethostbyname(other_host)]
    return json.loads(subprocess.check_output(command))[0]["dev"]
