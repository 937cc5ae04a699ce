"""Backs up and verifies a running shard replica through the commands, beside `tar` and a sync of its archive.

It then restores the backup on an emptied shard, and checks that all three replicas have every entry and file.
"""

import argparse
import contextlib
import json
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.fleet_measurements import sum_metric
from benchmarks.shard_history import TIMEOUT_SECONDS, add_history, list_replicas
from benchmarks.shard_refill import is_refilled, list_stored_files
from egressgate.cluster.control import Cluster
from egressgate.cluster.local import ClusterOptions, start_cluster
from tests.support.cluster import wait_until


def time_command(name: str, *command: str | Path) -> dict[str, float]:
    start_time = time.monotonic()
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    return {f"{name}_seconds": round(time.monotonic() - start_time, 2)}


def time_restore(cluster: Cluster, file: Path) -> float:
    source, *_ = nodes = list_replicas(cluster)
    leaf_count, paths = sum_metric([source], "shard_leaves_total"), set(list_stored_files(source))
    cluster.signal_node(source.name, signal.SIGKILL)
    shutil.rmtree(source.data_dir)
    start_time = time.monotonic()
    subprocess.run(["tar", "-xf", file, "-C", source.data_dir.parent], check=True)
    file.unlink()
    cluster.restart_nodes(TIMEOUT_SECONDS)
    wait_until(lambda: all(map(is_refilled, nodes)), TIMEOUT_SECONDS)
    seconds = time.monotonic() - start_time
    for node in nodes:
        if sum_metric([node], "shard_leaves_total") < leaf_count or set(list_stored_files(node)) != paths:
            raise RuntimeError(f"{node.name} lacks an entry or a file after the restore")
    return round(seconds, 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, default=340)
    parser.add_argument("--nights", type=int, default=365)
    parser.add_argument("--rank", type=int, default=0, help="of each night's adapter; 0 for none")
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="node-backup-")))
        stack.callback((cluster := start_cluster(directory, ClusterOptions(site_count=1))).stop_nodes)
        add_history(cluster, range(arguments.sites), arguments.nights, arguments.rank)
        (node, *peers), file = list_replicas(cluster), directory / "backup.tar"
        for peer in peers:  # The archive takes their disk space.
            cluster.signal_node(peer.name, signal.SIGKILL)
            shutil.rmtree(peer.data_dir)
        program, config = (sys.executable, "-m", "egressgate", "node"), ("--config", node.config_file)
        for _ in range(arguments.runs):
            file.unlink(missing_ok=True)
            script = 'tar -cf "$0" --exclude "derived.*" -C "$1" . && sync "$0"'
            result = time_command("tar", "sh", "-c", script, file, node.data_dir)
            file.unlink()
            result |= time_command("backup", *program, "backup", "--output", file, *config)
            result |= time_command("verify", *program, "verify-backup", file, *config)
            print(json.dumps({"size_mib": round(file.stat().st_size / 2**20, 1)} | result), flush=True)
        print(json.dumps({"restore_seconds": time_restore(cluster, file)}))


if __name__ == "__main__":
    main()
