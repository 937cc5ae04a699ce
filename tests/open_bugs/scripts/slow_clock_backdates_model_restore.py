"""One slow clock at the start of an emptied model log lets a merge use a withdrawn release.

Promise (docs/models.md, "Deferred sites"): after restores of the model log and of a shard from `node backup`,
a site is deferred until its mirror has a later checkpoint, so an acknowledged withdrawal still binds.

Trigger: the vendor loses its disks while the site's gate is unreachable. The shard and the witnesses are
restored from backups that predate a withdrawal. The model log's first leader starts with a clock that is two
hours slow, which is corrected before `model recover`. In the control, every clock is right.

Cause: `commit_unrecorded_restore` (signedlog/restore_check.py) dates the restore by the clock that the leader
had at its election, and distrusts only a time in the future.
"""

import subprocess
import time
from pathlib import Path

from operator_support import (
    IS_CONTROL,
    MODEL_LOGS,
    empty_disks,
    print_result,
    require_condition,
    require_exit_code,
    run_scenario,
    write_backup,
)
from support import GATES, SHARDS, WITNESSES, describe_result, start_cluster


def check_scenario():
    with start_cluster() as cluster:
        require_exit_code(cluster.release_window())
        require_exit_code(cluster.run_as("operator", "model", "merge", "--label", "week-1"))
        require_exit_code(cluster.release_window(window := cluster.allocate_window()))
        backup_files = {name: cluster.root / f"{name}.tar" for name in (SHARDS[0], *WITNESSES)}
        for name, backup_file in backup_files.items():
            require_exit_code(write_backup(cluster, name, backup_file, 30))
        require_exit_code(cluster.run_as("owner", "policy", "withdraw", "--from", window, "--to", window))
        cluster.kill_nodes(*GATES)
        empty_disks(cluster, *SHARDS, *WITNESSES, *MODEL_LOGS)
        require_exit_code(cluster.run_command("clock", "2027-02-20T13:00:00Z"))
        for name, backup_file in backup_files.items():
            directory = Path(cluster.nodes[name]["data_dir"]).parent
            subprocess.run(["tar", "--extract", "--file", backup_file, "--directory", directory], check=True)
        require_exit_code(cluster.start_nodes(*SHARDS, *WITNESSES))
        if not IS_CONTROL:
            require_exit_code(cluster.run_command("clock", "2027-02-20T11:00:00Z", "--node", MODEL_LOGS[0]))
        for _ in range(5):
            empty_disks(cluster, *MODEL_LOGS)
            cluster.start_nodes(*MODEL_LOGS, "--timeout", 3)
            if (leader := cluster.find_leader(MODEL_LOGS)) == MODEL_LOGS[0]:
                break
        require_condition(leader == MODEL_LOGS[0], f"{MODEL_LOGS[0]} leads")
        time.sleep(2)  # The leader's restore check has no metric.
        require_exit_code(cluster.run_command("clock", "2027-02-20T13:10:00Z"))
        require_exit_code(print_result("model recover", cluster.run_as("operator", "model", "recover")))
        merge = print_result("merge", cluster.run_as("operator", "model", "merge", "--label", "week-2"))
        return (
            "may have lost a withdrawal" in str(merge),
            "the merge defers the site",
            f"it uses {merge.get('release_count', 0)} withdrawn releases: {describe_result(merge)}",
        )


run_scenario(check_scenario)
