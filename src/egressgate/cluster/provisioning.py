"""Creation of a whole deployment in one directory, by the same steps that separate organisations take."""

import concurrent.futures
import functools
import os
import signal
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from msgspec.structs import replace

from egressgate.cluster.clock import get_shared_clock_file, set_clock_offset
from egressgate.cluster.processes import ProcessTable
from egressgate.cluster.topology import TOPOLOGY_FILE_NAME, Node, Role, Topology, load_topology
from egressgate.errors import InputError
from egressgate.ledger.commands import SetBudget
from egressgate.owner.files import hold_lock, write_json_file
from egressgate.privacy.plan import Plan
from egressgate.provision.layout import (
    DATA_DIRECTORY_NAME,
    NODE_CONFIG_FILE_NAME,
    NodeRole,
    SiteLayout,
    VendorLayout,
    check_distinct_ports,
)
from egressgate.provision.site import initialize_site, join_site
from egressgate.provision.vendor import OPERATOR_CONFIG_FILE_NAME, enrol_sites, initialize_vendor

Result = TypeVar("Result")

MIN_PARALLEL_SITE_COUNT = 16  # Below this, starting worker processes costs more than it saves.
_ROLES: dict[NodeRole, Role] = {
    "gate": "gate",
    "witness": "witness",
    "shard": "aggregator",
    "model-log": "model-log",
    "accumulator": "accumulator",
    "ingest-node": "ingest",
}


@dataclass(frozen=True, slots=True)
class SiteDefinition:
    layout: SiteLayout
    budget: SetBudget
    plan: Plan


def provision_cluster(
    directory: Path,
    vendor: VendorLayout,
    sites: Sequence[SiteDefinition],
    *,
    clock_offset_seconds: float = 0.0,
    options: Mapping[str, str] | None = None,
    payload_uri: str | None = None,
) -> Topology:
    """Write `vendor/`, `sites/SITE/` and the topology file. The hosts in the layouts may be any machines."""
    directory = directory.resolve()
    layouts = [site.layout for site in sites]
    if len({layout.name for layout in layouts}) != len(layouts):
        raise InputError("two sites have the same name")
    check_distinct_ports(vendor.list_nodes() + [node for layout in layouts for node in layout.list_nodes()])
    clock_file = get_shared_clock_file(directory)
    operator_config = initialize_vendor(directory / "vendor", vendor, clock_file, payload_uri=payload_uri)
    site_directories = [directory / "sites" / layout.name for layout in layouts]

    requests = _map_in_parallel(initialize_site, site_directories, layouts)
    responses = enrol_sites(directory / "vendor" / OPERATOR_CONFIG_FILE_NAME, requests)
    join = functools.partial(_join_site, vendor_key=operator_config.vendor_key, clock_file=clock_file)
    _map_in_parallel(join, site_directories, responses, sites)

    set_clock_offset(directory, clock_offset_seconds)
    nodes = list_topology_nodes(vendor) + [node for layout in layouts for node in list_topology_nodes(layout)]
    topology = Topology(nodes=tuple(nodes), options=dict(options or {}))
    write_json_file(directory / TOPOLOGY_FILE_NAME, topology)
    return topology


def update_topology(organisation_directory: Path, layout: SiteLayout | VendorLayout) -> None:
    """Replace the nodes of `layout`'s organisation in the topology file, if it belongs to a cluster."""
    site = layout.name if isinstance(layout, SiteLayout) else None
    path = organisation_directory.resolve()
    directory = path.parent.parent if site else path.parent
    if (
        path == directory / (f"sites/{site}" if site else "vendor")
        and (directory / TOPOLOGY_FILE_NAME).exists()
    ):
        with hold_lock(directory / "lock"):
            topology = load_topology(directory)
            first_index = next(index for index, node in enumerate(topology.nodes) if node.site == site)
            nodes = [node for node in topology.nodes if node.site != site]
            nodes[first_index:first_index] = list_topology_nodes(layout)
            # No later command would find the process of a node that has been removed.
            removed_names = {node.name for node in topology.nodes} - {node.name for node in nodes}
            ProcessTable(directory).stop_processes(sorted(removed_names), signal.SIGTERM)
            write_json_file(directory / TOPOLOGY_FILE_NAME, replace(topology, nodes=tuple(nodes)))


def _join_site(
    directory: Path, response: str, site: SiteDefinition, vendor_key: str, clock_file: Path
) -> None:
    join_site(directory, response, vendor_key, site.budget, site.plan, clock_file)


def _map_in_parallel(
    function: Callable[..., Result], directories: Sequence[Path], *arguments: Iterable[Any]
) -> list[Result]:
    if len(directories) < MIN_PARALLEL_SITE_COUNT:
        return list(map(function, directories, *arguments))
    # Twice the cores, because a worker spends about half of its time waiting for file syncs.
    worker_count = min(2 * len(os.sched_getaffinity(0)), len(directories) // 4)
    with concurrent.futures.ProcessPoolExecutor(worker_count) as executor:
        return list(executor.map(function, directories, *arguments))


def list_topology_nodes(layout: SiteLayout | VendorLayout) -> list[Node]:
    site = layout.name if isinstance(layout, SiteLayout) else None
    parent = f"sites/{site}" if site else "vendor"
    return [
        Node(
            name=node.name,
            role=_ROLES[node.role],
            site=site,
            group=node.group,
            host=node.address.host,
            url=node.address.url,
            metrics_address=node.address.format_socket(2, layout.settings.metrics_host),
            config_file=f"{parent}/{node.directory_name}/{NODE_CONFIG_FILE_NAME}",
            data_directory=f"{parent}/{node.directory_name}/{DATA_DIRECTORY_NAME}",
            runtime_directory=f"{layout.settings.runtime_root}/{node.name}",
        )
        for node in layout.list_nodes()
    ]
