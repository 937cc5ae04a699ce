"""A marker verifies only the copy of a node that wrote it."""

import json
import shutil
from pathlib import Path

import pytest

from egressgate.cluster.local import DEFAULT_PLAN
from egressgate.transport.config import parse_address
from tests.support.cluster import SITE, wait_until
from tests.support.machines import MachineCluster, allocate_addresses, provision_machines

METRIC_BY_NODE = {
    f"{SITE}-gate-1": "raft_is_verified",
    "model-log-1": "raft_is_verified",
    "shard-0-1": "shard_is_verified",
}
WITNESS = "witness-1"
NODE_NAMES = [*METRIC_BY_NODE, WITNESS]


def get_runtime_directory(cluster: MachineCluster, name: str) -> Path:
    return Path(cluster.topology.select_by_name([name])[0].runtime_directory)


def read_witness_marker_id(cluster: MachineCluster) -> str | None:
    path = get_runtime_directory(cluster, WITNESS) / "marker"
    return json.loads(path.read_bytes().splitlines()[-1])["marker_id"] if path.exists() else None


def install_files(cluster: MachineCluster, name: str) -> None:
    """Copy the administrator's directory of the node over that of its machine, which keeps its data."""
    node = cluster.get_node(name)
    source = (
        cluster.directory / (f"sites/{node.site}" if node.site else "vendor") / node.config_file.parent.name
    )
    shutil.copytree(source, node.config_file.parent, dirs_exist_ok=True)


def move_away_and_back(cluster: MachineCluster, name: str, *, is_retired: bool) -> None:
    node = cluster.get_node(name)
    role, addresses = "owner" if node.site else "operator", [allocate_addresses(30)[0].format_socket(0)]
    addresses.append("{}:{}".format(*parse_address(node.url.removeprefix("https://"))))
    first_option = ("--retired", cluster.retire_node(name)) if is_retired else ("--disk-destroyed",)
    for address, option in zip(addresses, (first_option, ("--disk-destroyed",)), strict=True):
        options = (*option, "--allow-direct-sites", "--timeout", 0.1)
        cluster.run_as(role, "node", "move", name, address, *options)
    install_files(cluster, name)


@pytest.mark.parametrize("change", ["retired", "destroyed", "destroyed-under-0.5.0", "upgrade", "new-key"])
def test_only_a_move_ends_the_verification_of_each_role(change: str, tmp_path: Path) -> None:
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.restart_nodes()
        cluster.run_release()
        wait_until(lambda: all(cluster.read_metrics(name)[metric] for name, metric in METRIC_BY_NODE.items()))
        cluster.kill_nodes(*(node.name for node in cluster.nodes))
        marker_id, is_moved = read_witness_marker_id(cluster), change not in ("upgrade", "new-key")
        for name in NODE_NAMES:
            if change in ("destroyed-under-0.5.0", "upgrade"):
                (get_runtime_directory(cluster, name) / "marker-serial").unlink(missing_ok=True)
            if is_moved:
                move_away_and_back(cluster, name, is_retired=change == "retired")
        if change == "new-key":
            cluster.run_as("owner", "site", "renew-certificates", "--new-authority")
            install_files(cluster, NODE_NAMES[0])

        cluster.start_nodes(NODE_NAMES)
        for name, metric in METRIC_BY_NODE.items():
            if is_moved:
                assert not (get_runtime_directory(cluster, name) / "marker").exists()
                assert not cluster.read_metrics(name)[metric]
            else:
                wait_until(lambda: cluster.read_metrics(name)[metric])  # noqa: B023
        wait_until(lambda: read_witness_marker_id(cluster) not in (None, marker_id if is_moved else None))
        assert is_moved or read_witness_marker_id(cluster) == marker_id
