"""A release whose payload file does not fit the gate's disks stops a majority of its replicas, and
restarts do not help.

Trigger: three replicas with disks of 6 MiB, and the third release of 2.4 MB. The script mounts them in a
private mount namespace, so it needs `unshare`.
Cause: `Sequencer._store_file` (gate/sequencer.py) writes without checking the free space, unlike a shard.
ENOSPC stops the leader (`PayloadStore._run_write`, node/payload_store.py), and the releaser's retry then
stops the next leader. Each leaves a partial file that takes the last free block. `OrphanCollector` would
delete it only after 600 s of uptime.
Expected: the release is refused or stays pending, and the audit is `proven`, at the latest after the
stopped replicas are started again. With `control`, the disks have 60 MiB.
"""

import os
import shutil
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from payloads_support import (
    IS_CONTROL,
    release_queries,
    require_exit_code,
    run_scenario,
    start_vector_cluster,
    wait_until_ready,
)
from support import GATES

DISK_SIZE_MIB = 60 if IS_CONTROL else 6
RESTART_COUNT = 3


def enter_mount_namespace():
    if not os.environ.get("IS_IN_MOUNT_NAMESPACE"):
        options = ["--mount"] + ["--map-root-user"] * bool(os.geteuid())
        os.execvpe(
            "unshare",
            ["unshare", *options, sys.executable, *sys.argv],
            os.environ | {"IS_IN_MOUNT_NAMESPACE": "1"},
        )


def move_to_small_disks(cluster, stack):
    cluster.kill_nodes(*GATES)
    for name in GATES:
        data_directory = Path(cluster.nodes[name]["data_dir"])
        shutil.copytree(data_directory, cluster.root / name)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE_MIB}m,mode=700", "tmpfs", data_directory],
            check=True,
        )
        stack.callback(subprocess.run, ["umount", "--lazy", data_directory], check=True)
        shutil.copytree(cluster.root / name, data_directory, dirs_exist_ok=True)
    require_exit_code(cluster.start_nodes(*GATES))
    wait_until_ready(cluster, GATES)


def list_stopped_gates(cluster):
    cluster.refresh_nodes()
    return [name for name in GATES if cluster.nodes[name]["pid"] is None]


def check_scenario():
    enter_mount_namespace()
    with start_vector_cluster(dimension=300_000) as cluster, ExitStack() as stack:
        move_to_small_disks(cluster, stack)
        for _ in range(2):
            require_exit_code(release_queries(cluster, "update"))
        release_queries(cluster, "update", timeout_seconds=15)
        for _ in range(RESTART_COUNT):
            if names := list_stopped_gates(cluster):
                print(
                    "restarting",
                    {
                        name: f"{shutil.disk_usage(cluster.nodes[name]['data_dir']).free} free bytes"
                        for name in names
                    },
                )
                cluster.start_nodes(*names)
                time.sleep(10)
        audit = cluster.run_as("auditor", "audit", "--timeout", 15)
        pause = cluster.run_as("owner", "policy", "pause", "--timeout", 10)
        return (
            audit["exit_code"] == 0,
            "the gate keeps a majority, and the audit is proven",
            f"stopped replicas {list_stopped_gates(cluster)}, verdict {audit.get('verdict')}, `policy pause` exits with {pause['exit_code']}",
        )


run_scenario(check_scenario)
