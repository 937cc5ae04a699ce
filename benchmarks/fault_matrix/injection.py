"""Applies this host's share of a fault, with nftables, tc, signals and a preloaded library."""

import contextlib
import os
import signal
import socket
import subprocess
import threading
from pathlib import Path

from benchmarks.fault_matrix.rows import Fault, PacketLoss
from benchmarks.fleet_hosts import FIRST_PORT
from egressgate.cluster.control import Cluster
from egressgate.cluster.processes import ProcessTable
from egressgate.provision.layout import PORTS_PER_NODE

DEVICE_NAME = "fault-matrix"
TABLE = "inet fault_matrix"
TOKEN_BUCKET = "tbf rate 10mbit burst 128kb latency 200ms"


class FaultInjector:
    """Create it before the nodes start, because they inherit LD_PRELOAD from this process."""

    def __init__(self, cluster: Cluster, host: str, interface: str) -> None:
        self._cluster, self._host, self._interface = cluster, host, interface
        self._delay_directory = cluster.directory / "sync-delays"
        self._delay_directory.mkdir()
        library_file = cluster.directory / "slow_sync.so"
        definition = f'-DDELAY_DIRECTORY="{self._delay_directory}"'
        source_file = Path(__file__).with_name("slow_sync.c")
        subprocess.run(["cc", "-shared", "-fPIC", definition, "-o", library_file, source_file], check=True)
        os.environ["LD_PRELOAD"] = str(library_file)
        last_port = max(int(node.url.rpartition(":")[2]) for node in cluster.topology.nodes)
        self._node_ports = f"{FIRST_PORT}-{last_port + PORTS_PER_NODE - 1}"
        self._cleanup = contextlib.ExitStack()
        self._cleanup_lock = threading.Lock()

    def apply_fault(self, fault: Fault) -> None:
        if rules := [rule for loss in fault.losses for rule in self._build_rules(loss)]:
            # Both ends drop what they receive. A drop on output would return an error to the sender.
            chain = "\n".join(["chain input { type filter hook input priority 0;", *rules, "}"])
            subprocess.run(
                ["nft", "-f", "-"], input=f"table {TABLE} {{\n{chain}\n}}\n", text=True, check=True
            )
            self._cleanup.callback(_run_command, f"nft delete table {TABLE}")
        if fault.capped_host == self._host:
            self._cap_link()
        processes = ProcessTable(self._cluster.directory)
        for node in fault.stopped_nodes:
            if node.host == self._host:
                processes.send_signal(node.name, signal.SIGSTOP)
                self._cleanup.callback(processes.send_signal, node.name, signal.SIGCONT)
        for node in fault.slow_nodes:
            if node.host == self._host:
                link = self._delay_directory / str(processes.find_process(node.name).pid)
                link.symlink_to(str(round(fault.sync_seconds * 1e6)))
                self._cleanup.callback(link.unlink)

    def remove_fault(self) -> None:
        with self._cleanup_lock:
            self._cleanup.close()

    def _build_rules(self, loss: PacketLoss) -> list[str]:
        sources: set[str] = set()
        for hosts, other_hosts in ((loss.hosts, loss.other_hosts), (loss.other_hosts, loss.hosts)):
            if self._host in hosts:
                sources |= other_hosts - {self._host}
        addresses = ", ".join(map(socket.gethostbyname, sources))
        ports = ", ".join(map(str, loss.ports)) or self._node_ports
        sampling = f"numgen random mod 100 < {loss.percent}" if loss.percent < 100 else ""
        return [
            f"ip saddr {{ {addresses} }} tcp {field} {{ {ports} }} {sampling} drop"
            for field in (("sport", "dport") if sources else ())
        ]

    def _cap_link(self) -> None:
        """Shape both directions. Incoming packets can be queued only on an intermediate device."""
        device = f"dev {self._interface}"
        mtu = Path(f"/sys/class/net/{self._interface}/mtu").read_text()
        for command, undo_command in (
            (f"ip link add {DEVICE_NAME} mtu {mtu} up type ifb", f"ip link delete {DEVICE_NAME}"),
            (f"tc qdisc add {device} root {TOKEN_BUCKET}", f"tc qdisc delete {device} root"),
            (f"tc qdisc add {device} ingress", f"tc qdisc delete {device} ingress"),
        ):
            _run_command(command)
            self._cleanup.callback(_run_command, undo_command)
        _run_command(f"tc qdisc add dev {DEVICE_NAME} root {TOKEN_BUCKET}")
        action = f"mirred egress redirect dev {DEVICE_NAME}"
        _run_command(f"tc filter add {device} ingress u32 match u32 0 0 action {action}")


def _run_command(command: str) -> None:
    subprocess.run(command.split(), check=True)
