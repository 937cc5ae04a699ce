"""On a slow link between the gate's replicas, a release of four payload files never commits, and blocks
later ones.

Trigger: five replicas, each of which sends to its peers at 1 Mbit/s, and one release of four files of 256
KiB. Copying them to all four followers needs 35 s. The script shapes the loopback interface of a private
network namespace, so it needs `unshare`, `ip` and `tc`.
Cause: each follower fetches `CONCURRENT_FILE_COUNT` = 4 files at once (`RecordFiles.fetch_files`,
raft/record_files.py), and each file has its own `TransferWindow` of two chunks. The 32 chunks share the
leader's link and need 34 s, but `PeerFiles._call_member` (node/peer_files.py) ends each request after 20
s, also while its bytes arrive. So every request fails, its bytes are discarded, and the next attempt has
the same concurrency.
Expected: the release is delivered within 150 s. With `control`, the same 1 MiB is one file.
"""

import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

from payloads_support import (
    IS_CONTROL,
    list_statuses,
    release_queries,
    require_exit_code,
    run_scenario,
    start_vector_cluster,
)
from support import SITE

GATES = [f"{SITE}-gate-{index}" for index in range(5)]
VALUE_COUNT = 2**20 // 8
TIMEOUT_SECONDS = 150


def run_command(command):
    return subprocess.run(command.split(), check=True, capture_output=True, text=True).stdout


def enter_network_namespace():
    if not os.environ.get("IS_IN_NETWORK_NAMESPACE"):
        options = ["--net"] + ["--map-root-user"] * bool(os.geteuid())
        os.execvpe(
            "unshare",
            ["unshare", *options, sys.executable, *sys.argv],
            os.environ | {"IS_IN_NETWORK_NAMESPACE": "1"},
        )
    run_command("ip link set lo mtu 1500 gso_max_segs 1 up")


def limit_peer_ports(cluster):
    """Limit what each replica sends from its replication port to 1 Mbit/s, with a queue of 60 packets."""
    run_command("tc qdisc add dev lo root handle 1: htb")
    for class_id, name in enumerate(GATES, 1):
        port = tomllib.loads(Path(cluster.nodes[name]["config_file"]).read_text())["peer_listen"].rpartition(
            ":"
        )[2]
        run_command(f"tc class add dev lo parent 1: classid 1:{class_id} htb rate 1mbit")
        run_command(f"tc qdisc add dev lo parent 1:{class_id} pfifo limit 60")
        run_command(
            f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:{class_id}"
        )


def check_scenario():
    enter_network_namespace()
    names = [f"update-{index}" for index in range(1 if IS_CONTROL else 4)]
    with start_vector_cluster(
        "--replicas", 5, dimension=VALUE_COUNT // len(names), vector_names=names
    ) as cluster:
        require_exit_code(release_queries(cluster, "tasks"))
        limit_peer_ports(cluster)
        result = release_queries(cluster, *names, timeout_seconds=TIMEOUT_SECONDS)
        sent_bytes = max(map(int, re.findall(r"Sent (\d+)", run_command("tc -s class show dev lo"))))
        release_queries(cluster, "tasks", timeout_seconds=15)
        statuses = sorted(set(list_statuses(result)))
        return (
            statuses == ["delivered"],
            f"1 MiB is delivered within {TIMEOUT_SECONDS} s",
            f"{statuses} after {result['seconds']} s, in which the leader sent {sent_bytes / 2**20:.1f} MiB to its peers",
        )


run_scenario(check_scenario)
