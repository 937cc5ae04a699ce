"""Emulates a power loss of some nodes: their connections go silent, and their unsynced writes are lost."""

import contextlib
import fcntl
import os
import shutil
import signal
import socket
import struct
import subprocess
from collections.abc import Collection, Sequence
from pathlib import Path
from urllib.parse import urlsplit

from benchmarks.adapter_night.links import use_host
from benchmarks.adapter_night.machine import Machine
from benchmarks.adapter_night.nodes import start_nodes
from benchmarks.adapter_night.services import PUBLIC_PORT, STORE_PORT
from benchmarks.adapter_night.slow_machine import signal_processes
from benchmarks.fault_matrix.injection import install_rules, reset_connections
from benchmarks.fleet_measurements import label_processes
from egressgate.cluster.control import Cluster, NodeStatus
from egressgate.cluster.processes import ProcessTable
from egressgate.cluster.topology import Node

_EXT4_IOC_SHUTDOWN, _EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2  # From linux/ext4.h.
_LOOP_DEVICE_MAJOR = 7
_MAX_PORT_OFFSET = 500
_IMAGE_SIZE = "32G"  # The file is sparse.


def move_to_own_disk(cluster: Cluster, node: Node) -> None:
    """Restart `node` with its data in an ext4 image, unless it is already there."""
    data_directory = cluster.directory / node.data_directory
    if data_directory.is_mount():
        return
    cluster.signal_node(node.name, signal.SIGTERM)
    command = ["mkfs.ext4", "-q", "-d", data_directory, data_directory.with_suffix(".ext4"), _IMAGE_SIZE]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    shutil.rmtree(data_directory)
    _mount_disk(data_directory)
    os.sync()
    start_nodes(cluster)


def unmount_disks(cluster: Cluster) -> None:
    for node in cluster.nodes:
        if (cluster.directory / node.data_directory).is_mount():
            subprocess.run(["umount", cluster.directory / node.data_directory], check=True)


def cut_power(cluster: Cluster, nodes: Sequence[NodeStatus], stack: contextlib.ExitStack) -> None:
    """`nodes` share a host, and may start once `stack` closes. Only those with own disks lose writes."""
    host = urlsplit(nodes[0].url).hostname
    # A group's members have equal ports, so these also match the connections that `nodes` opened to peers.
    ports = [urlsplit(node.url).port + offset for node in nodes for offset in (0, 1)]
    rules = [f"tcp {field} {{ {', '.join(map(str, ports))} }} drop" for field in ("sport", "dport")]
    rule_stack, pids = contextlib.ExitStack(), label_processes(nodes)

    def restore_power() -> None:
        signal_processes(pids, signal.SIGKILL)
        for node in nodes:
            cluster.signal_node(node.name, signal.SIGKILL)
            shutil.rmtree(node.runtime_dir)
            if node.data_dir.is_mount():
                subprocess.run(["umount", node.data_dir], check=True)
                _mount_disk(node.data_dir)
        with use_host(host), rule_stack:
            reset_connections(" or ".join(f"sport = {port} or dport = {port}" for port in ports))

    stack.callback(restore_power)
    signal_processes(pids, signal.SIGSTOP)  # SIGKILL would close connections that `rules` do not match.
    with use_host(host):
        install_rules("adapter_night_power", {"input": rules, "output": rules}, rule_stack)
    for node in nodes:
        if node.data_dir.is_mount():
            _discard_unsynced_writes(node.data_dir)


def silence_machine(machine: Machine, pids: Collection[int], stack: contextlib.ExitStack) -> None:
    """Stop `pids`, and drop the machine's TCP traffic with the fleet. Closing `stack` kills them."""
    hosts = {node.host for node in machine.cluster.topology.nodes if node.site is None} | {
        *machine.store.hosts
    }
    addresses = ", ".join(map(socket.gethostbyname, hosts))
    # A site's packets have the address of its machine, and reach only these ports.
    ports = f"{STORE_PORT}, {PUBLIC_PORT}-{PUBLIC_PORT + _MAX_PORT_OFFSET}"
    rules = {
        hook: [f"ip {address} {{ {addresses} }} ip protocol tcp drop", f"tcp {port} {{ {ports} }} drop"]
        for hook, address, port in (("input", "saddr", "dport"), ("output", "daddr", "sport"))
    }
    install_rules("adapter_night_silence", rules, stack)
    processes = ProcessTable(machine.cluster.directory)
    stack.callback(processes.stop_processes, processes.list_names(), signal.SIGKILL)
    signal_processes(pids, signal.SIGSTOP)


def _mount_disk(directory: Path) -> None:
    subprocess.run(["mount", "--mkdir", "-o", "loop", directory.with_suffix(".ext4"), directory], check=True)


def _discard_unsynced_writes(directory: Path) -> None:
    """Shut the file system down without flushing its data or its journal."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        if os.major(os.fstat(descriptor).st_dev) != _LOOP_DEVICE_MAJOR:
            raise ValueError(f"{directory} is not on a loop device")
        fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, struct.pack("I", _EXT4_GOING_FLAGS_NOLOGFLUSH))
    finally:
        os.close(descriptor)
