"""After a site moves away with an undelivered file, its former shard reports that file as missing for good.

Promises (docs/backups.md, docs/runbooks.md): a verified, stopped replica's backup is complete, with a warning.
`PayloadFilesMissing` ends once the gate and its shards run and have space.

Trigger: shard-0 stores a release's entry, and refuses its payload file for `site_quota_mib`. The vendor moves
the site to shard-1, which gets the file, and raises the quota. No gate sends a file to a former shard, so
shard-0 keeps the metric of `EgressgatePayloadFilesMissing` above 0. Each of its backups also exits with 75
unless all three replicas run. The control raises the quota before the move.

Cause: `MirrorFiles._add_row` in shard/mirror_files.py and `add_logged_files` in admin/backup/contents.py need
every logged file, also those of a site whose stored chain names another shard.
"""

from pathlib import Path

from operator_support import (
    IS_CONTROL,
    print_result,
    require_condition,
    require_exit_code,
    run_scenario,
    wait_until_ready,
    write_backup,
)
from support import GATES, SHARDS, SITE, start_cluster, wait_until

METRIC = "shard_missing_files"


def set_quota(cluster, quota_mib):
    cluster.kill_nodes(*SHARDS)
    for name in SHARDS:
        path = Path(cluster.nodes[name]["config_file"])
        lines = [line for line in path.read_text().splitlines() if not line.startswith("site_quota_mib")]
        path.write_text("\n".join([f"site_quota_mib = {quota_mib}", *lines]))
    require_exit_code(cluster.start_nodes(*SHARDS))
    wait_until_ready(cluster, *SHARDS)


def check_scenario():
    with start_cluster("--shards", 2, "--recheck-interval", 2, dimension=130_000) as cluster:
        require_exit_code(cluster.release_window())
        set_quota(cluster, 2)
        require_exit_code(print_result("release", cluster.release_window(timeout_seconds=5)), 75)
        require_condition(cluster.read_metric(SHARDS[0], METRIC), "shard-0 lacks the second file")
        if IS_CONTROL:
            set_quota(cluster, 1024)
            require_exit_code(cluster.release_window())
        proposal = cluster.run_as("operator", "vendor", "propose", "--site", SITE, "--shard", "shard-1")
        digest = require_exit_code(proposal)["pending_sites"][SITE]
        require_exit_code(cluster.run_as("owner", "roster", "accept-proposal", digest))
        require_exit_code(cluster.release_window())
        merge = require_exit_code(cluster.run_as("operator", "model", "merge", "--label", "week-1"))
        require_condition(not merge["deferred_sites"], "shard-1 has every file")
        set_quota(cluster, 1024)
        cluster.kill_nodes(*GATES)
        require_exit_code(cluster.start_nodes(*GATES))
        wait_until(lambda: cluster.read_metric(SHARDS[0], METRIC) == 0, 20)
        missing_count = cluster.read_metric(SHARDS[0], METRIC)
        cluster.kill_nodes(SHARDS[2])
        running = print_result("running", write_backup(cluster, SHARDS[0], cluster.root / "running.tar"))
        stopped = print_result("stopped", write_backup(cluster, SHARDS[2], cluster.root / "stopped.tar"))
        return (
            (missing_count, running["exit_code"], stopped["exit_code"]) == (0, 0, 0),
            "shard-0 reports no missing file, and its backups exit with 0 while one replica is stopped",
            f"{METRIC} is {missing_count}; a running replica's backup exits with {running['exit_code']}, and "
            f"the stopped one's with {stopped['exit_code']}: {stopped['problems']}",
        )


run_scenario(check_scenario)
