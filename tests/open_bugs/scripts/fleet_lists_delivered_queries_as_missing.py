"""After a move, `fleet status` lists the queries of a delivered and merged window under `missing_queries`.

Trigger: a site with one delivered and merged payload file moves to another shard over a slow uplink.
`fleet status` runs while the gate copies that file. No node fails. With `control`, the site does not move.
Cause: shard/site_status.py, `build_window_status`: `list_missing` returns each query without an arrival
time, which only a release within the present shard's receipt has. The queries that are outstanding or lost
are not subtracted.
"""

from history_support import IS_CONTROL, move_site, require_condition, require_exit_code, run_scenario
from support import start_cluster, wait_until

UPLINK_BYTES_PER_SECOND = 50_000


def check_scenario():
    with start_cluster("--shards", 2, dimension=131_072) as cluster:
        cluster.route_gates_through_proxy()
        require_exit_code(cluster.release_window(window := cluster.allocate_window()))
        merge = require_exit_code(cluster.run_as("operator", "model", "merge", "--label", "week-1"))
        require_condition(merge["release_count"] == 1, f"version 1 uses the release: {merge}")
        cluster.proxy.upload_bytes_per_second = UPLINK_BYTES_PER_SECOND
        if not IS_CONTROL:
            require_exit_code(move_site(cluster, 1))

        def fetch_current_row():
            result = cluster.run_as("operator", "fleet", "status", "--window", window)
            return result["sites"][0] if result["exit_code"] == 0 else None

        row = require_condition(wait_until(fetch_current_row, 60), "fleet status exits with 0")
        print(
            {
                name: row.get(name)
                for name in ("shard", "state", "delivered_count", "missing_queries", "outstanding_queries")
            }
        )
        return (
            not row["missing_queries"],
            "missing_queries [] for a released query",
            f"missing_queries {row['missing_queries']}, state {row['state']}",
        )


run_scenario(check_scenario)
