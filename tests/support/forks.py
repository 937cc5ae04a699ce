"""Lets a restored gate log entries that contradict its mirror."""

import shutil
from collections.abc import Callable, Sequence

from tests.support.cluster import RunningCluster, wait_until


def pass_mirror_check(
    cluster: RunningCluster, shard_names: Sequence[str], is_done: Callable[[], object] = lambda: True
) -> None:
    """Show the gate an empty shard until `is_done`. Before and afterwards, it is stopped with its data."""
    nodes = cluster.topology.select_by_name(shard_names)
    directories = [cluster.directory / node.data_directory for node in nodes]
    for directory in directories:
        shutil.copytree(directory, directory.with_name("kept-data"))
    cluster.erase_disks(*shard_names)
    cluster.start_nodes(shard_names)
    wait_until(lambda: any(cluster.read_metrics(name)["shard_deliveries_total"] for name in shard_names))
    wait_until(is_done)
    cluster.erase_disks(*shard_names)
    for directory in directories:
        directory.with_name("kept-data").rename(directory)
