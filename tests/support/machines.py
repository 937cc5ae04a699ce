"""Machines at distinct loopback addresses. Each runs nodes or a balancer from its own directories."""

import asyncio
import contextlib
import csv
import shutil
import signal
import socket
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from msgspec.structs import replace

from egressgate.cluster.clock import compute_clock_offset
from egressgate.cluster.ports import allocate_ports
from egressgate.cluster.provisioning import SiteDefinition, provision_cluster
from egressgate.cluster.runtime import generate_runtime_root
from egressgate.cluster.topology import TOPOLOGY_FILE_NAME, Node
from egressgate.owner.files import write_json_file
from egressgate.owner.policy import build_budget
from egressgate.privacy.plan import Plan
from egressgate.provision.layout import Address, NodeSettings, SiteLayout, VendorLayout
from egressgate.transport.config import parse_address
from tests.history.background_loop import BackgroundLoop
from tests.support.cluster import START_TIME, RunningCluster, run_cli, wait_until
from tests.support.inspecting_proxy import copy_stream

NGINX = shutil.which("nginx")
HAPROXY = shutil.which("haproxy")


def allocate_addresses(*machine_numbers: int) -> tuple[Address, ...]:
    ports = allocate_ports(len(machine_numbers))
    return tuple(
        Address(f"127.0.0.{number}", port) for number, port in zip(machine_numbers, ports, strict=True)
    )


def is_listening(address: str) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(parse_address(address)) == 0


@contextlib.contextmanager
def forward_connections(old_address: str, address: str) -> Iterator[None]:
    """Run a TCP proxy from `old_address` to `address`."""

    async def forward_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            node_reader, node_writer = await asyncio.open_connection(*parse_address(address))
            await asyncio.gather(copy_stream(reader, node_writer), copy_stream(node_reader, writer))

    with contextlib.closing(BackgroundLoop()) as loop:
        server = loop.run_task(asyncio.start_server(forward_connection, *parse_address(old_address)))
        loop.start_task(server.serve_forever())
        yield


class MachineCluster(RunningCluster):
    """No node runs from its administrator's directory, so only the files that a test copies take effect."""

    def install_node(self, node: Node) -> None:
        """Copy the directory of `node` to the machine at its host, and record that in the topology."""
        directory_name = Path(node.config_file).parent.name
        source = self.directory / (f"sites/{node.site}" if node.site else "vendor") / directory_name
        target = f"machines/{node.host}/{node.site or 'vendor'}/{directory_name}"
        shutil.copytree(source, self.directory / target)
        node = replace(node, config_file=f"{target}/node.toml", data_directory=f"{target}/data")
        self.nodes = [*(other for other in self.nodes if other.name != node.name), node]
        self.topology = replace(self.topology, nodes=tuple(self.nodes))
        write_json_file(self.directory / TOPOLOGY_FILE_NAME, self.topology)

    def retire_node(self, name: str) -> str:
        self.signal_node(name, signal.SIGTERM)
        result = run_cli("node", "retire", "--config", self.get_node(name).config_file, "--json")
        return str(result.json["retirement_code"])

    def move_node(self, name: str, machine_number: int, *options: str) -> Any:
        """Follow docs/addresses.md until the node listens on its new machine. Return `node move`'s JSON."""
        (old,), (address,) = self.topology.select_by_name([name]), allocate_addresses(machine_number)
        arguments = ("node", "move", name, address.format_socket(0), "--retired", self.retire_node(name))
        result = self.run_as("owner" if old.site else "operator", *arguments, *options, site=old.site or "")
        shutil.rmtree(old.runtime_directory)  # The new machine has its own tmpfs.
        metrics_address = address.format_socket(2, "127.0.0.1")
        self.install_node(replace(old, host=address.host, url=address.url, metrics_address=metrics_address))
        shutil.copytree(self.directory / old.data_directory, self.get_node(name).data_dir)
        self.start_nodes([name])
        return result


@contextlib.contextmanager
def provision_machines(
    directory: Path, plans: Sequence[Plan], public_url: str | None = None, payload_uri: str | None = None
) -> Iterator[MachineCluster]:
    """Yield a stopped vendor on machines 11 to 14, and a site for each plan. The first has a witness."""
    settings = NodeSettings(runtime_root=str(generate_runtime_root()))
    vendor = VendorLayout(
        name="vendor.example",
        witness_groups=(allocate_addresses(11, 12, 13, 14),),
        shards=(allocate_addresses(11, 12, 13),),
        model_log=allocate_addresses(12, 13, 14),
        settings=settings,
        public_url=public_url,
    )
    sites = []
    for index, plan in enumerate(plans):
        *replicas, witness = allocate_addresses(21, 22, 23, 24)
        layout = SiteLayout(
            name=f"site-{index:04}",
            replicas=tuple(replicas),
            witness=None if index else witness,
            settings=settings,
        )
        sites.append(SiteDefinition(layout, build_budget(), plan))
    provision_cluster(
        directory,
        vendor,
        sites,
        clock_offset_seconds=compute_clock_offset(START_TIME),
        payload_uri=payload_uri,
    )
    cluster = MachineCluster(directory)
    for node in cluster.topology.nodes:
        cluster.install_node(node)
    try:
        yield cluster
    finally:
        cluster.stop_nodes()


class Balancer:
    """nginx, on a copy of the vendor's `balancer/`."""

    config_name = "nginx.conf"
    failure_status = 502  # For a node to which it cannot connect.
    _reload_signal = signal.SIGHUP

    def __init__(
        self, cluster: RunningCluster, public_url: str, ingest_node: str = "", process_count: int = 1
    ) -> None:
        """With `ingest_node`, it is the balancer on that node's machine."""
        self._source, self._directory = cluster.directory / "vendor/balancer", cluster.directory / "balancer"
        port = urlsplit(public_url).port
        self._address = f"127.0.0.1:{port}"
        self.config_text = (
            (self._source / self.config_name)
            .read_text()
            .replace(f"listen {port} ", f"listen {self._address} ")
            .replace(f"bind :{port} ", f"bind {self._address} ")
            .replace("worker_processes auto", f"worker_processes {process_count}")
        )
        assert self._address in self.config_text
        (self._source / self.config_name).write_text(self.config_text)
        shutil.copytree(self._source, self._directory, symlinks=True)
        self._source, self._directory = self._source / ingest_node, self._directory / ingest_node

    def _build_command(self) -> list[str | Path]:
        return ["nginx", "-p", self._directory, "-c", self.config_name, "-e", "stderr", "-g", "daemon off;"]

    def __enter__(self) -> "Balancer":
        self._process = subprocess.Popen(self._build_command())
        wait_until(lambda: self._process.poll() is not None or is_listening(self._address))
        assert self._process.poll() is None
        return self

    def __exit__(self, *_: object) -> None:
        self.stop_process()

    def wait_for_ingest_nodes(self) -> None:
        """Return once it routes to all of them. nginx has no health checks, so it does from its start."""

    def stop_process(self) -> None:
        self._process.terminate()
        self._process.wait()

    def reload_routes(self) -> None:
        for name in ("upstreams.conf", "locations.conf", "backends.conf"):
            shutil.copy(self._source / name, self._directory)
        self._process.send_signal(self._reload_signal)


class HaproxyBalancer(Balancer):
    config_name = "haproxy.cfg"
    failure_status = 503
    _reload_signal = signal.SIGUSR2

    def _build_command(self) -> list[str | Path]:
        self._stats_address = f"127.0.0.1:{allocate_ports(1)[0]}"
        (self._directory / "stats.conf").write_text(f"global\n    stats socket {self._stats_address}\n")
        names = ("stats.conf", self.config_name, "backends.conf")
        return ["haproxy", "-W", *(part for name in names for part in ("-f", self._directory / name))]

    def wait_for_ingest_nodes(self) -> None:
        """A node that started after the balancer is down until its next health check."""
        wait_until(lambda: self._list_ingest_states() == {"UP"})

    def _list_ingest_states(self) -> set[str]:
        with socket.create_connection(parse_address(self._stats_address)) as connection:
            connection.sendall(b"show stat\n")
            with connection.makefile() as lines:
                return {row["status"] for row in csv.DictReader(lines) if row["# pxname"] == "ingest"}
