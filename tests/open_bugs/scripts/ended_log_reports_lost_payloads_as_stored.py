"""After a successor log has started, audits say that the vendor stores payloads which its shard has lost,
without a warning.

Trigger: two releases are delivered and audited. The gate and the shard are restored from backups that
predate the second, and `gate recover` starts a successor log. Before that command the audit warns and
leaves `vendor_copy` null. After it, the warning is gone and the lost release is `stored` and `not-merged`,
for good. With `control`, only the gate is restored.
Cause: audit/sources/site_reader.py, `SiteReader.read_mirror`, compares the shard's size with the receipts
only if `generation == chain.roster.generation`, and audit/reports/builder.py, `build_report`, derives
`stored` from the absence of that warning.
"""

from audits_support import (
    IS_CONTROL,
    find_release_row,
    list_checks,
    release_window,
    require_condition,
    require_exit_code,
    run_audit,
    run_scenario,
)
from support import GATES, SHARDS, start_cluster


def check_scenario():
    with start_cluster() as cluster:
        release_window(cluster)
        restored_names = GATES if IS_CONTROL else GATES + SHARDS
        cluster.save_disks(*restored_names)
        index = release_window(cluster)
        require_exit_code(run_audit(cluster))
        cluster.kill_nodes(*restored_names, is_reboot=True)
        cluster.replace_disks(*restored_names, label="backup")
        cluster.start_nodes(*restored_names)
        report = run_audit(cluster, "--timeout", 20)
        print(
            f"before the recovery: vendor_copy {find_release_row(report, index)['vendor_copy']}, with {list_checks(report)}"
        )
        require_exit_code(cluster.run_as("owner", "gate", "recover"))

        merge = require_exit_code(cluster.run_as("operator", "model", "merge", "--label", "week-1"))
        report = require_exit_code(run_audit(cluster))
        row = find_release_row(report, index)
        is_at_vendor = row["usage"] == "merged"
        require_condition(
            is_at_vendor == IS_CONTROL,
            f"the merge finds the release exactly if the shard was not restored: {merge}",
        )
        print(*(finding["detail"] for finding in report["warnings"]), sep="\n")
        actual = f"vendor_copy {row['vendor_copy']}, usage {row['usage']}, {report['verdict']} with {list_checks(report)}"
        return (
            (row["vendor_copy"] == "stored") == is_at_vendor,
            "vendor_copy is `stored` only if the shard holds the payload",
            actual,
        )


run_scenario(check_scenario)
