"""`model verify` and `stats export` declare an intact version permanently unverifiable while a shard is
being refilled.

Trigger: version 1 uses one release, and excludes another that its owner erased. The gate loses its disks
and is recovered, so it logs the erased file as lost. The site then moves to another shard, and both
commands run before the used file has arrived. With `control`, the gate keeps its disks.
Cause: aggregator/lost_payloads.py, `check_lost_payloads`, takes any later loss inside the version's ranges
for the missing file, without checking that the version used that release, or that it is the file which the
shard lacked.
"""

from history_support import (
    IS_CONTROL,
    list_statuses,
    move_site,
    require_condition,
    require_exit_code,
    restore_gate,
    run_scenario,
)
from support import describe_result, start_cluster, wait_until

UPLINK_BYTES_PER_SECOND = 50_000


def check_scenario():
    with start_cluster("--shards", 2, dimension=131_072) as cluster:
        cluster.route_gates_through_proxy()
        require_exit_code(cluster.release_window(used_window := cluster.allocate_window()))
        require_exit_code(cluster.release_window(erased_window := cluster.allocate_window()))
        require_exit_code(
            cluster.run_as(
                "owner", "policy", "erase", "--from", erased_window, "--to", erased_window, "--yes"
            )
        )
        merge = require_exit_code(cluster.run_as("operator", "model", "merge", "--label", "week-1"))
        require_condition(
            (merge["release_count"], merge["exclusion_counts"]) == (1, {"withdrawn": 1}),
            f"one release is used: {merge}",
        )
        if not IS_CONTROL:
            restore_gate(cluster)
            require_exit_code(cluster.run_as("owner", "gate", "recover"))
            wait_until(lambda: list_statuses(cluster.release_window(erased_window)) == ["lost"], 15)
            require_exit_code(cluster.release_window(used_window))
        require_exit_code(cluster.run_as("operator", "model", "verify", 1))

        cluster.proxy.upload_bytes_per_second = UPLINK_BYTES_PER_SECOND
        require_exit_code(move_site(cluster, 1))
        wait_until(
            lambda: (
                cluster.run_as("operator", "fleet", "status", "--window", used_window)["sites"][0]["state"]
                != "behind"
            )
        )
        results = [
            cluster.run_as("operator", *command, "--timeout", 5)
            for command in (("model", "verify", 1), ("stats", "export"))
        ]
        for result in results:
            print("during the refill:", describe_result(result))
        cluster.proxy.upload_bytes_per_second = None
        is_verified = wait_until(
            lambda: cluster.run_as("operator", "model", "verify", 1)["exit_code"] == 0, 60
        )
        require_condition(is_verified, "version 1 is recomputed after the refill")
        exit_codes = [result["exit_code"] for result in results]
        return (
            set(exit_codes) <= {0, 75},
            "exit code 75 or 0 for a version that is recomputed after the refill",
            f"exit codes {exit_codes}",
        )


run_scenario(check_scenario)
