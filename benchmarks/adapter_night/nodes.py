"""Provisions the cluster, and starts each node in its host's namespace, with the probes in each gate."""

import os
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from benchmarks.adapter_night.links import enter_host
from benchmarks.adapter_night.phases import GATE_PROBES, install_probes
from egressgate.cluster import launcher
from egressgate.cluster.control import Cluster
from egressgate.cluster.processes import LAUNCHED_MESSAGE, ProcessTable
from egressgate.cluster.provisioning import SiteDefinition, provision_cluster
from egressgate.cluster.topology import TOPOLOGY_FILE_NAME, Node
from egressgate.owner.files import write_json_file
from egressgate.owner.policy import build_budget
from egressgate.privacy.plan import Plan
from egressgate.provision.layout import (
    PORTS_PER_NODE,
    Address,
    NodeSettings,
    SiteLayout,
    VendorLayout,
    repeat_groups,
)

_SETTINGS = NodeSettings(metrics_host="0.0.0.0", runtime_root="/dev/shm/egressgate-fleet")


def provision_nodes(
    directory: Path, hosts_by_site: dict[str, str], plan: Plan, epsilon: str | None, shard_count: int
) -> Cluster:
    """A site's three replicas share its host. The vendor's groups are spread over vendor0 to vendor3."""

    def list_vendor_addresses(count: int, port: int) -> tuple[Address, ...]:
        return tuple(Address(f"vendor{index}", port) for index in range(count))

    vendor = VendorLayout(
        name="vendor.example",
        witness_groups=(list_vendor_addresses(4, 10000),),
        model_log=list_vendor_addresses(3, 11000),
        shards=repeat_groups([list_vendor_addresses(3, 12000)], shard_count),
        settings=_SETTINGS,
    )
    definitions = []
    for name, host in hosts_by_site.items():
        replicas = tuple(Address(host, 10000 + index * PORTS_PER_NODE) for index in range(3))
        layout = SiteLayout(name=name, replicas=replicas, settings=_SETTINGS)
        definitions.append(SiteDefinition(layout, build_budget(epsilon=epsilon), plan))
    topology = provision_cluster(directory, vendor, definitions)
    nodes = tuple(
        replace(node, metrics_address=node.metrics_address.replace(_SETTINGS.metrics_host, node.host))
        for node in topology.nodes
    )
    write_json_file(directory / TOPOLOGY_FILE_NAME, replace(topology, nodes=nodes))
    (directory / "logs").mkdir()
    return Cluster(directory)


def start_nodes(cluster: Cluster, names: Sequence[str]) -> None:
    """One launcher forks all of `names`, so that they share its memory, as in `cluster up`."""
    command = [sys.executable, "-m", __name__, cluster.directory, *names]
    with subprocess.Popen(command, stdout=subprocess.PIPE).stdout as output:
        if output.read() != LAUNCHED_MESSAGE:
            raise RuntimeError("the launcher failed; see its stderr")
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
