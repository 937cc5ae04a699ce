"""A site that moved after 32 or more rosters can never refill its shard, so nothing is delivered again.

Promises (docs/runbooks.md, docs/backups.md): a shard with no data refills by itself, and running gates deliver
what a restored shard lacks. A site's rosters can change about 6,800 times (docs/keys.md).

Trigger: a site rotates a key 32 times, and then moves to shard-1. That shard loses its disks. It then refuses
the site for good with "is not enrolled on shard-1": releases stay `logged`, the merged payloads do not return,
withdrawals and audits exit with 75, and a repeated `vendor propose` changes nothing.
With the argument `restore`, the shard is restored from a backup that precedes the proposal.
The control moves the site before the rotations.

Cause: the gate sends its chain in pages of 32 links (`add_rosters` in api/rosters.py), and the first page
names only the former shard. `_select_chain` in shard/site_endpoints.py accepts such a page only if it has
stored the site's first link. Only `vendor propose` stores that link, and only before the move.
"""

import sys

from operator_support import (
    IS_CONTROL,
    empty_disks,
    list_shard_nodes,
    print_result,
    require_exit_code,
    restore_group,
    run_scenario,
    wait_until_ready,
    write_backup,
)
from support import SITE, describe_result, start_cluster

USES_RESTORE = "restore" in sys.argv[1:]
ROTATION_COUNT, NEW_SHARDS = 32, list_shard_nodes(1)


def propose_move(cluster):
    arguments = "vendor", "propose", "--site", SITE, "--shard", "shard-1"
    return require_exit_code(cluster.run_as("operator", *arguments))["pending_sites"].get(SITE)


def move_site(cluster):
    require_exit_code(cluster.run_as("owner", "roster", "accept-proposal", propose_move(cluster)))


def rotate_keys(cluster):
    for _ in range(ROTATION_COUNT):
        require_exit_code(cluster.run_as("owner", "roster", "rotate-key", "auditor"))


def check_scenario():
    with start_cluster("--shards", 2, "--recheck-interval", 2, site_count=2) as cluster:
        backup_file = cluster.root / "shard-1-0.tar"
        for site in (SITE, "site-0001"):
            require_exit_code(cluster.release_window(site=site))
        require_exit_code(write_backup(cluster, NEW_SHARDS[0], backup_file))
        for step in (move_site, rotate_keys) if IS_CONTROL else (rotate_keys, move_site):
            step(cluster)
        require_exit_code(cluster.release_window())
        require_exit_code(cluster.run_as("operator", "model", "merge", "--label", "week-1"))

        if USES_RESTORE:
            restore_group(cluster, NEW_SHARDS, NEW_SHARDS[0], backup_file)
        else:
            empty_disks(cluster, *NEW_SHARDS)
            require_exit_code(cluster.start_nodes(*NEW_SHARDS))
        wait_until_ready(cluster, *NEW_SHARDS)
        require_exit_code(cluster.release_window(site="site-0001"))
        print_result("release", cluster.release_window(timeout_seconds=15))
        propose_move(cluster)
        release = cluster.release_window(timeout_seconds=15)
        audit = print_result("audit", cluster.run_as("auditor", "audit", "--timeout", 15))
        verification = print_result("model verify", cluster.run_as("operator", "model", "verify", 1))
        return (
            release["exit_code"] == 0,
            "the gate refills the shard, and its next release is delivered",
            f"that release has {describe_result(release)}; the audit exits with {audit['exit_code']}, and "
            f"`model verify 1` with {verification['exit_code']}",
        )


run_scenario(check_scenario)
