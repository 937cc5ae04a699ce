"""One flipped bit in one site's record stops the whole shard while another replica is down.

Trigger: shard-0-2 is down, and one bit of `mirrors.log` on shard-0-1 flips, which the next merge reads.
Every site's releases then stay `logged`, until the third replica returns. In `control`, no replica is
down.
Cause: `_replay_batch` in shard/record_log.py deletes the marker, so the replica is unverified for every
site, and then needs every member's acknowledgement.
"""

import time
from pathlib import Path

from known_support import IS_CONTROL, require_condition, require_exit_code, run_scenario
from support import SHARDS, describe_result, start_cluster

SITES = "site-0000", "site-0001"


def check_scenario():
    with start_cluster(site_count=2, dimension=2000) as cluster:
        for site in SITES * 3:
            require_exit_code(cluster.release_window(site=site))
        time.sleep(3)
        if not IS_CONTROL:
            cluster.kill_nodes(SHARDS[2])
        path = Path(cluster.nodes[SHARDS[1]]["data_dir"], "mirrors.log")
        content = path.read_bytes().rstrip(b"\0")
        with path.open("r+b") as file:
            file.seek(len(content) // 2)
            file.write(bytes([content[len(content) // 2] ^ 1]))
        for _ in range(12):  # Each command reads from any one replica.
            if not cluster.list_log_messages(SHARDS[1], "is damaged"):
                cluster.run_as("operator", "model", "merge", "--label", "week-1", "--timeout", 8)
                cluster.run_as("operator", "model", "verify", "--timeout", 8)
        require_condition(
            IS_CONTROL or cluster.list_log_messages(SHARDS[1], "is damaged"),
            "the replica has read the damaged record",
        )
        results = [cluster.release_window(site=site, timeout_seconds=30) for site in SITES]
    return (
        any(not each["exit_code"] for each in results),
        "a site's release is delivered",
        [describe_result(each)[:200] for each in results],
    )


run_scenario(check_scenario)
