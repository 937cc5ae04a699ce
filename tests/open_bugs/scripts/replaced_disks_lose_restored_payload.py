"""A shard that replaces its disks one at a time loses a merged payload that all three replicas held.

Promises (docs/backups.md, docs/shards.md): "A single replica needs no backup: start it with an empty `data/`",
and "Replicas repair each other's records and payload files".

Trigger: a merged payload file is lost on the gate and on the shard, and the gate logs its loss. The vendor
restores the shard from its backup, so every replica has the file again and `model verify` passes. Each replica
is then emptied in turn, and is ready before the next. None copies that file, so the last copy goes with the
last disk. The control keeps the gate's copies, so that no loss is logged.

Cause: `MirrorFiles._add_row` in shard/mirror_files.py keeps a whole file after its logged loss, "because a
version may have used it", but never lists it as missing, so no repair, refill or scrub copies it from a peer.
"""

import hashlib
import time

from operator_support import (
    IS_CONTROL,
    empty_disks,
    list_payload_files,
    print_result,
    require_condition,
    require_exit_code,
    restore_group,
    run_scenario,
    wait_until_ready,
    write_backup,
)
from support import GATES, SHARDS, describe_result, start_cluster, wait_until

SCRUB_WAIT_SECONDS = 15


def find_payload_file(cluster, name, digest):
    paths = (path for path in list_payload_files(cluster, name) if not path.suffix)
    return next((path for path in paths if hashlib.sha256(path.read_bytes()).hexdigest() == digest), None)


def count_copies(cluster, digest, names=SHARDS):
    return sum(find_payload_file(cluster, name, digest) is not None for name in names)


def fetch_release_row(cluster):
    return require_exit_code(cluster.run_as("auditor", "audit"), 0, 75)["releases"][0]


def check_scenario():
    with start_cluster("--recheck-interval", 2, dimension=4096) as cluster:
        backup_file = cluster.root / "shard-0-0.tar"
        require_exit_code(cluster.release_window())
        require_exit_code(cluster.run_as("operator", "model", "merge", "--label", "week-1"))
        require_exit_code(write_backup(cluster, SHARDS[0], backup_file))
        digest = fetch_release_row(cluster)["payload_sha256"]
        require_condition(count_copies(cluster, digest, GATES + SHARDS) == 6, "every replica has the file")

        cluster.kill_nodes(*GATES, *SHARDS)
        for name in SHARDS if IS_CONTROL else GATES + SHARDS:
            find_payload_file(cluster, name, digest).unlink()
        require_exit_code(cluster.start_nodes(*GATES, *SHARDS))
        if not IS_CONTROL:
            is_logged = wait_until(lambda: fetch_release_row(cluster)["vendor_copy"] == "lost", 60)
            require_condition(is_logged, "the gate logs the loss")

        cluster.kill_nodes(*GATES)  # An idle gate's next delivery can take an hour.
        restore_group(cluster, SHARDS, SHARDS[0], backup_file)
        wait_until_ready(cluster, *SHARDS)
        require_exit_code(cluster.start_nodes(*GATES))
        require_exit_code(cluster.release_window())
        require_condition(count_copies(cluster, digest) == 3, "the restore returns the file to 3 replicas")
        require_exit_code(print_result("after the restore", cluster.run_as("operator", "model", "verify", 1)))

        for name in SHARDS:
            empty_disks(cluster, name)
            require_exit_code(cluster.start_nodes(name))
            wait_until_ready(cluster, name)
            time.sleep(SCRUB_WAIT_SECONDS)
        verification = cluster.run_as("operator", "model", "verify", 1)
        return (
            verification["exit_code"] == 0,
            "each emptied replica copies the file from its peers, and `model verify 1` exits with 0",
            f"{count_copies(cluster, digest)} replicas have it, and that has {describe_result(verification)}",
        )


run_scenario(check_scenario)
