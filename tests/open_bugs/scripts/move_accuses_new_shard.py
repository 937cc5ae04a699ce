"""After a move, audits accuse the new shard of losing entries that it never signed for.

Trigger: a site with 12 payload files of 1 MB moves to another shard over an uplink of 4 Mbit/s, and is
audited while the gate copies its history to that shard. No node fails. With `control`, the site does not
move.
Cause: audit/sources/site_reader.py, `SiteReader.read_mirror`, compares the present shard's head with
`receipts.get_delivered_size`, which includes the former shard's receipts. `build_report` then also clears
every `vendor_copy`.
"""

from history_support import IS_CONTROL, move_site, require_condition, require_exit_code, run_scenario
from support import start_cluster

RELEASE_COUNT, UPLINK_BYTES_PER_SECOND = 12, 500_000


def check_scenario():
    with start_cluster("--shards", 2, dimension=131_072) as cluster:
        cluster.route_gates_through_proxy()
        for _ in range(RELEASE_COUNT):
            require_exit_code(cluster.release_window())
        report = require_exit_code(cluster.run_as("auditor", "audit"))
        require_condition(not report["warnings"], f"the first audit has no warning: {report['warnings']}")
        cluster.proxy.upload_bytes_per_second = UPLINK_BYTES_PER_SECOND
        if not IS_CONTROL:
            require_exit_code(move_site(cluster, 1))
        report = require_exit_code(cluster.run_as("auditor", "audit"), 0, 75)
        print("vendor_copy:", [row["vendor_copy"] for row in report["releases"]])
        details = [each["detail"] for each in report["warnings"] if each["check"] == "mirror-behind"]
        return not details, "no mirror-behind warning, because no shard lost anything", details or "none"


run_scenario(check_scenario)
