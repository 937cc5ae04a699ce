"""After a former shard is restored, audits report `erasure-overdue` for good, although it holds no
payload.

Trigger: a site with a retention period moves to another shard. Its former shard is then restored from a
backup that precedes the site's last delivery there. No gate refills a former shard.
Cause: `audit/checks/erasures.py`, `list_erasures`, expects a statement up to the date of that shard's last
receipt. `find_last_ended_window` (`shard/erasure_rule.py`) stops at the date of the shard's last stored
entry, and `ErasureNotice.verify_policy` (`api/erasure.py`) at the date of the command.
With `control`, the former shard is only restarted.
"""

import subprocess
import time

from shards_support import (
    IS_CONTROL,
    encode_payload_prefix,
    get_date,
    list_gate_nodes,
    list_shard_nodes,
    require_condition,
    require_exit_code,
    run_scenario,
    start_shard_cluster,
)
from support import run_cli, wait_until


def check_scenario():
    names = list_shard_nodes(0)
    with start_shard_cluster("--shards", 2) as cluster:
        node_directory, backup_file = cluster.directory / "vendor" / names[0], cluster.root / "shard.tar"
        require_exit_code(cluster.run_as("owner", "policy", "set-retention", "--days", 10, "--yes"))
        releases = require_exit_code(cluster.release_window(get_date(-1)))["releases"]
        time.sleep(1)
        require_exit_code(
            run_cli("node", "backup", "--output", backup_file, "--config", node_directory / "node.toml")
        )
        cluster.set_day(2)
        releases += require_exit_code(cluster.release_window(get_date(1)))["releases"]
        require_exit_code(cluster.move_site(1))
        time.sleep(3)

        cluster.kill_nodes(*names, is_reboot=True)
        if not IS_CONTROL:
            cluster.replace_disks(*names)
            subprocess.run(
                ["tar", "--extract", "--file", backup_file, "--directory", node_directory], check=True
            )
        require_exit_code(cluster.start_nodes(*names))
        cluster.set_day(30)
        cluster.restart_nodes(*list_gate_nodes())  # A new leader sends its erasure notices again.
        time.sleep(5)

        def list_warnings():
            return [
                each["detail"]
                for each in cluster.run_as("auditor", "audit")["warnings"]
                if "erasure" in each["check"]
            ]

        wait_until(lambda: not list_warnings(), 30)
        warnings = list_warnings()
        copies = [
            cluster.find_bytes(encode_payload_prefix(each), names + list_shard_nodes(1)) for each in releases
        ]
        require_condition(not any(copies), "no shard holds a payload")
    return not warnings, "no warning, because no shard holds a payload", warnings


run_scenario(check_scenario)
