"""A shard's backup is called complete without a merged payload that two replicas hold.

Promise (docs/backups.md): a complete backup has intact payload files. It "may lack files that the shard has
not received, if every replica confirms that".

Trigger: a departed site's first payload file is missing on every replica, as after a restore from
`FILE.incomplete`. Replica 0 then loses a later file of that site, which a version has used and both peers
hold. `node backup` on replica 0 exits with 0 until the scrub has passed all of the site's files, which takes
at least 1 s for each. `verify-backup` agrees, and a restore loses that payload for good.
The control keeps the first file.

Cause: `confirm_copy` in shard/copy_check.py reports only each replica's first missing index, and
`add_logged_files` in admin/backup/contents.py takes every later file for undelivered.
"""

import hashlib

from operator_support import (
    IS_CONTROL,
    list_archived_payloads,
    list_payload_files,
    print_result,
    require_condition,
    require_exit_code,
    restore_group,
    run_on_node,
    run_scenario,
    wait_until_ready,
    write_backup,
)
from support import GATES, PLAN, SHARDS, start_cluster, wait_until

DIMENSION, QUERY_COUNT = 4096, 36


def find_payload_file(cluster, name, digest):
    paths = (path for path in list_payload_files(cluster, name) if not path.suffix)
    return next((path for path in paths if hashlib.sha256(path.read_bytes()).hexdigest() == digest), None)


def check_scenario():
    with start_cluster(dimension=DIMENSION) as cluster:
        require_exit_code(cluster.release_window())
        require_exit_code(cluster.run_as("operator", "model", "merge", "--label", "week-1"))
        header, _, query = PLAN.format(dimension=DIMENSION).partition("\n")
        queries = (query.replace('name = "update"', f'name = "q{index}"') for index in range(QUERY_COUNT))
        (plan_file := cluster.root / "wide-plan.toml").write_text("\n".join([header, *queries]))
        require_exit_code(cluster.run_as("owner", "policy", "approve-plan", plan_file, "--yes"))
        for _ in range(2):
            require_exit_code(cluster.release_window())
        require_exit_code(cluster.run_as("operator", "model", "merge", "--label", "week-2"))
        rows = require_exit_code(cluster.run_as("auditor", "audit"))["releases"]
        first_digest, last_digest = rows[0]["payload_sha256"], rows[-1]["payload_sha256"]
        is_replicated = wait_until(
            lambda: all(find_payload_file(cluster, name, last_digest) for name in SHARDS)
        )
        require_condition(is_replicated, "every replica has the last file")

        cluster.kill_nodes(*GATES, *SHARDS)
        for name in () if IS_CONTROL else SHARDS:
            find_payload_file(cluster, name, first_digest).unlink()
        require_exit_code(cluster.start_nodes(*SHARDS))
        wait_until_ready(cluster, *SHARDS)
        (lost_file := find_payload_file(cluster, SHARDS[0], last_digest)).unlink()

        backup = print_result("backup", write_backup(cluster, SHARDS[0], cluster.root / "shard.tar", 60))
        is_archived = any(name.endswith(lost_file.name) for name in list_archived_payloads(backup["file"]))
        check = print_result(
            "verify-backup", run_on_node(cluster, SHARDS[0], "verify-backup", backup["file"])
        )
        before = print_result("before the restore", cluster.run_as("operator", "model", "verify", 2))
        restore_group(cluster, SHARDS, SHARDS[0], backup["file"])
        wait_until_ready(cluster, *SHARDS)
        after = print_result("after the restore", cluster.run_as("operator", "model", "verify", 2))
        return (
            is_archived or backup["exit_code"] == 75,
            "the backup has the file that both peers hold, or exits with 75",
            f"it has that file: {is_archived}; it exits with {backup['exit_code']} and warns "
            f"{backup['warnings']}; verify-backup exits with {check['exit_code']}; `model verify 2` exits "
            f"with {before['exit_code']} before the restore and with {after['exit_code']} after it",
        )


run_scenario(check_scenario)
