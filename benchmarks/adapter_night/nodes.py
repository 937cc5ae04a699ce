"""Provisions the cluster, and starts each node in its host's namespace, with the probes in each gate."""

import argparse
import itertools
import os
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from benchmarks.adapter_night import services
from benchmarks.adapter_night.inputs import AdapterSite
from benchmarks.adapter_night.links import enter_host
from benchmarks.adapter_night.machine import Machine
from benchmarks.adapter_night.phases import GATE_PROBES, enable_probes, install_probes
from egressgate.admin.accumulator_setup import add_accumulator
from egressgate.cluster import launcher
from egressgate.cluster.control import Cluster
from egressgate.cluster.processes import LAUNCHED_MESSAGE, ProcessTable
from egressgate.cluster.provisioning import SiteDefinition, provision_cluster
from egressgate.cluster.topology import TOPOLOGY_FILE_NAME, Node
from egressgate.owner.files import write_json_file
from egressgate.owner.policy import build_budget
from egressgate.provision.layout import (
    PORTS_PER_NODE,
    Address,
    NodeSettings,
    SiteLayout,
    VendorLayout,
)


def provision_nodes(
    directory: Path,
    sites: Sequence[AdapterSite],
    vendor_hosts: Sequence[str],
    arguments: argparse.Namespace,
    ingest_hosts: Sequence[str] = (),
) -> None:
    """A site's three replicas share its host. Each triple of `vendor_hosts` has one host in each zone.

    With `ingest_hosts`, the vendor has a public URL, and keeps its payloads in the store.
    """
    first_port = 10000 + arguments.port_offset
    settings = NodeSettings(
        listen_host="0.0.0.0", metrics_host="0.0.0.0", runtime_root=f"/dev/shm/egressgate-fleet/{first_port}"
    )

    def list_groups(member_count: int, port: int, group_count: int) -> tuple[tuple[Address, ...], ...]:
        """The groups take the triples of `vendor_hosts` in turn."""
        ports = [itertools.count(port, PORTS_PER_NODE) for _ in vendor_hosts]
        host_indexes = (
            [(3 * group + member % 3) % len(vendor_hosts) for member in range(member_count)]
            for group in range(group_count)
        )
        return tuple(
            tuple(Address(vendor_hosts[index], next(ports[index])) for index in indexes)
            for indexes in host_indexes
        )

    vendor = VendorLayout(
        name="vendor.example",
        witness_groups=list_groups(arguments.witnesses, first_port, vars(arguments).get("witness_groups", 1)),
        model_log=list_groups(3, first_port + 1000, 1)[0],
        shards=list_groups(3, first_port + 2000, arguments.shards),
        settings=settings,
    )
    if ingest_hosts:
        vendor = replace(
            vendor,
            public_url=f"https://{services.PUBLIC_HOST}:{services.PUBLIC_PORT + arguments.port_offset}",
            ingest=tuple(Address(host, first_port + 3000) for host in ingest_hosts),
        )
    definitions = []
    for site in sites:
        replicas = tuple(Address(site.link.host, first_port + index * PORTS_PER_NODE) for index in range(3))
        layout = SiteLayout(name=site.directory.name, replicas=replicas, settings=settings)
        definitions.append(SiteDefinition(layout, build_budget(epsilon=arguments.epsilon), site.build_plan()))
    # An earlier release, whose fleet may alternate with this one's, lacks the parameter.
    options = {"payload_uri": services.format_store_url(str(first_port))} if ingest_hosts else {}
    topology = provision_cluster(directory, vendor, definitions, **options)
    nodes = tuple(
        replace(node, metrics_address=node.metrics_address.replace(settings.metrics_host, node.host))
        for node in topology.nodes
    )
    write_json_file(directory / TOPOLOGY_FILE_NAME, replace(topology, nodes=nodes))
    (directory / "logs").mkdir()
    for site in (site for site in sites if site.input_format == "summed"):
        address = Address(site.link.host, first_port + 3 * PORTS_PER_NODE)
        add_accumulator(site.directory / "owner.toml", address, str(site.outcome_file))
    for site in () if arguments.no_phases else sites:
        enable_probes(site.directory)


def start_machine_programs(machine: Machine) -> None:
    """Start whatever is stopped. The vendor's nodes start after its store."""
    directory = machine.cluster.directory
    if machine.store and machine.name in machine.store.hosts:
        services.start_store(directory, machine.store)
    elif machine.store and not machine.sites:
        services.create_bucket()
    if machine.name in machine.ingest_hosts:
        services.start_balancer(directory, f"ingest-{machine.ingest_hosts.index(machine.name)}")
    if machine.cluster.nodes:
        start_nodes(machine.cluster)


def start_nodes(cluster: Cluster) -> None:
    """One launcher forks all stopped nodes, so that they share its memory, as in `cluster up`."""
    processes = ProcessTable(cluster.directory)
    names = [node.name for node in cluster.nodes if not processes.find_process(node.name)]
    command = [sys.executable, "-m", __name__, cluster.directory, *names]
    with subprocess.Popen(command, stdout=subprocess.PIPE).stdout as output:
        if output.read() != LAUNCHED_MESSAGE:
            raise RuntimeError("the launcher failed; see its stderr")
    # The vendor has machines of its own, so its nodes must not queue for a core behind the sites' processes.
    for node in cluster.nodes:
        if node.site is None and (process := processes.find_process(node.name)):
            Path(f"/proc/{process.pid}/autogroup").write_text("-15")
    cluster.wait_until_ready()


def main() -> None:
    run_child = launcher._run_child

    def run_child_on_host(directory: Path, table: ProcessTable, node: Node, *arguments: Any) -> None:
        enter_host(node.host)
        if node.role == "gate":
            install_probes(GATE_PROBES, directory / "sites" / node.site)
        run_child(directory, table, node, *arguments)

    launcher._run_child = run_child_on_host
    launcher.launch_nodes(Path(sys.argv[1]), os.open(os.devnull, os.O_RDONLY), sys.argv[2:])


if __name__ == "__main__":
    main()
