"""The audit keeps reporting a payload as erased while every replica of the restored shard holds it.

Trigger: the shard is restored from a backup that precedes an erasure, onto disks that lack the 64 MiB for
a compaction. The gate delivers the command again before the next audit. With `control`, the disks have
enough space.
Cause: shard/erasure_endpoints.py, `_find_common_removals`, returns nothing while no removal has finished,
so `_read_statement` signs no statement, and `ErasureReader._read_statement` keeps the one from before the
restore.
"""

import time

from access_support import (
    IS_CONTROL,
    enter_mount_namespace,
    list_nodes_with_bytes,
    mount_data_directories,
    read_payloads,
    require_condition,
    require_exit_code,
    run_scenario,
    set_clock,
)
from support import SHARDS, start_cluster, wait_until


def check_scenario():
    with start_cluster("--recheck-interval", 1) as cluster:
        index = require_exit_code(cluster.release_window())["releases"][0]["index"]
        (payload,) = read_payloads(cluster, SHARDS[0])
        time.sleep(2)
        cluster.save_disks(*SHARDS)
        require_exit_code(cluster.run_as("owner", "policy", "erase", "--all", "--yes"))
        require_exit_code(cluster.run_as("auditor", "audit"))
        leaf_count = max(cluster.read_metric(name, "shard_leaves_total") for name in SHARDS)
        cluster.kill_nodes(*SHARDS, is_reboot=True)
        with mount_data_directories(cluster, SHARDS, 256 if IS_CONTROL else 48, "backup"):
            cluster.start_nodes(*SHARDS)
            is_refilled = wait_until(
                lambda: all(cluster.read_metric(name, "shard_leaves_total") == leaf_count for name in SHARDS)
            )
            require_condition(is_refilled, "the gate delivers the erasure again")
            set_clock(cluster, "2027-02-23T12:00:00Z")
            time.sleep(5)
            audit = cluster.run_as("auditor", "audit")
            vendor_copy = next(each["vendor_copy"] for each in audit["releases"] if each["index"] == index)
            holders = list_nodes_with_bytes(cluster, SHARDS, payload)
            is_correct = not holders or vendor_copy != "erased" or bool(audit["warnings"])
            actual = f"vendor_copy {vendor_copy}, verdict {audit['verdict']}, warnings {audit['warnings']}; the payload is on {holders}"
            return (
                is_correct,
                "the audit reports a payload as erased, without a warning, only if the shard lacks it",
                actual,
            )


enter_mount_namespace()
run_scenario(check_scenario)
