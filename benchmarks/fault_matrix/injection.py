"""Applies this host's share of a fault, with nftables, tc, ss, signals and a preloaded library."""

import contextlib
import os
import random
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Sequence
from pathlib import Path

from benchmarks.fault_matrix.rows import Fault, PacketLoss
from benchmarks.fleet_hosts import FIRST_PORT
from egressgate.cluster.control import Cluster
from egressgate.cluster.processes import ProcessTable
from egressgate.cluster.topology import Node
from egressgate.provision.layout import PORTS_PER_NODE
from tests.support.worker_processes import list_worker_pids, send_signal, throttle_processes

DEVICE_NAME = "fault-matrix"
POWER_OFF_SECONDS = 2.0  # The nodes then take about 1 s to start.
TOKEN_BUCKET = "tbf rate 10mbit burst 128kb latency 200ms"


class FaultInjector:
    """Create it before the nodes start, because they inherit LD_PRELOAD from this process."""

    def __init__(self, cluster: Cluster, host: str, interface: str) -> None:
        self._cluster, self._host, self._interface = cluster, host, interface
        self._delay_directory = cluster.directory / "sync-delays"
        self._delay_directory.mkdir()
        library_file = cluster.directory / "delays.so"
        definition = f'-DDELAY_DIRECTORY="{self._delay_directory}"'
        source_file = Path(__file__).with_name("delays.c")
        subprocess.run(["cc", "-shared", "-fPIC", definition, "-o", library_file, source_file], check=True)
        os.environ["LD_PRELOAD"] = str(library_file)
        last_port = max(int(node.url.rpartition(":")[2]) for node in cluster.topology.nodes)
        self._node_ports = f"{FIRST_PORT}-{last_port + PORTS_PER_NODE - 1}"
        self._cleanup = contextlib.ExitStack()
        self._cleanup_lock = threading.Lock()

    def apply_fault(self, fault: Fault) -> None:
        """If `fault` reboots this host, return once its nodes listen again."""
        rules = [rule for loss in fault.losses for rule in self._build_rules(loss)]
        for nodes, action in (
            (fault.refusing_nodes, "reject with tcp reset"),
            (fault.unreachable_nodes, "drop"),
        ):
            if ports := ", ".join(node.url.rpartition(":")[2] for node in nodes if node.host == self._host):
                rules.append(f"tcp dport {{ {ports} }} {action}")
        if rules:
            # Both ends drop what they receive. A drop on output would return an error to the sender.
            install_rules("fault_matrix", {"input": rules}, self._cleanup)
        if fault.capped_host == self._host:
            self._cap_link()
        processes = ProcessTable(self._cluster.directory)
        for node in fault.stopped_nodes:
            if node.host == self._host:
                processes.send_signal(node.name, signal.SIGSTOP)
                self._cleanup.callback(processes.send_signal, node.name, signal.SIGCONT)
        if fault.worker_host == self._host:
            self._fail_workers(processes, fault.worker_action)
        self._delay_calls(fault.slow_nodes, "", fault.sync_seconds)
        if fault.lookup_seconds:
            self._delay_calls(
                [node for node in self._cluster.nodes if node.site], "-lookup", fault.lookup_seconds
            )
        if self._host in fault.closing_hosts:
            self.close_site_connections()
        if self._host in fault.rebooted_hosts:
            self._reboot_nodes()

    def close_site_connections(self) -> None:
        """Reset this vendor host's connections from gate machines, as an idle timeout does."""
        hosts = {node.host for node in self._cluster.topology.nodes if node.site}
        sources = " or ".join(f"dst {socket.gethostbyname(host)}" for host in hosts)
        ports = " or ".join(f"sport = {node.url.rpartition(':')[2]}" for node in self._cluster.nodes)
        reset_connections(f"( {sources} ) and ( {ports} )")

    def remove_fault(self) -> None:
        with self._cleanup_lock:
            self._cleanup.close()

    def _fail_workers(self, processes: ProcessTable, action: str) -> None:
        replicas = [processes.find_process(n.name) for n in self._cluster.nodes if n.role == "aggregator"]
        pids = [pid for replica in replicas for pid in list_worker_pids(replica.pid)]
        if action == "slow":
            self._cleanup.enter_context(throttle_processes(pids))
        else:
            send_signal(pids, signal.SIGKILL if action == "kill" else signal.SIGSTOP)
            self._cleanup.callback(send_signal, pids, signal.SIGCONT)

    def _delay_calls(self, nodes: Sequence[Node], link_suffix: str, delay_seconds: float) -> None:
        processes = ProcessTable(self._cluster.directory)
        for node in nodes:
            if node.host == self._host:
                link = self._delay_directory / f"{processes.find_process(node.name).pid}{link_suffix}"
                link.symlink_to(str(round(delay_seconds * 1e6)))
                self._cleanup.callback(link.unlink)

    def _reboot_nodes(self) -> None:
        """Discard processes, sockets and runtime directories, sending no packet. Unsynced writes survive."""
        boot_time = time.monotonic() + POWER_OFF_SECONDS
        rules = [f"tcp {field} {self._node_ports} drop" for field in ("sport", "dport")]
        first_port, last_port = self._node_ports.split("-")
        with contextlib.ExitStack() as stack:
            install_rules("fault_matrix_reboot", {"input": rules, "output": rules}, stack)
            names = [node.name for node in self._cluster.nodes]
            ProcessTable(self._cluster.directory).stop_processes(names, signal.SIGKILL)
            for field in ("sport", "dport"):
                reset_connections(f"{field} >= {first_port} and {field} <= {last_port}")
            for node in self._cluster.nodes:
                shutil.rmtree(node.runtime_directory)
            time.sleep(max(0, boot_time - time.monotonic()))
        self._cluster.start_nodes(names)

    def _build_rules(self, loss: PacketLoss) -> list[str]:
        sources: set[str] = set()
        for hosts, other_hosts in ((loss.hosts, loss.other_hosts), (loss.other_hosts, loss.hosts)):
            if self._host in hosts:
                sources |= other_hosts - {self._host}
        addresses = ", ".join(map(socket.gethostbyname, sources))
        ports = ", ".join(map(str, loss.ports)) or self._node_ports
        sampling = f"numgen random mod 100 < {loss.percent}" if loss.percent < 100 else ""
        actions = [f"{sampling} drop"]
        if loss.admits_new_connections:
            mark = random.randrange(1, 2**31)  # Connections that an earlier fault admitted have another.
            actions[:0] = [f"tcp flags & syn == syn ct mark set {mark}", f"ct mark {mark} accept"]
        return [
            f"ip saddr {{ {addresses} }} tcp {field} {{ {ports} }} {action}"
            for action in actions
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


def reset_connections(socket_filter: str) -> None:
    """Abort this machine's TCP connections that match `socket_filter`, which has the syntax of ss(8)."""
    command = ["ss", "--kill", "--tcp", "--numeric", "state", "connected", socket_filter]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)


def install_rules(table: str, rules_by_hook: dict[str, list[str]], cleanup: contextlib.ExitStack) -> None:
    lines = [f"table inet {table} {{"]
    for hook, rules in rules_by_hook.items():
        lines += [f"chain {hook} {{ type filter hook {hook} priority 0;", *rules, "}"]
    subprocess.run(["nft", "-f", "-"], input="\n".join([*lines, "}\n"]), text=True, check=True)
    cleanup.callback(_run_command, f"nft delete table inet {table}")


def _run_command(command: str) -> None:
    subprocess.run(command.split(), check=True)
