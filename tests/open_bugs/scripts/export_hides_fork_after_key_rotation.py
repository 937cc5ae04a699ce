"""After a fork and a rotation of the auditor's key, `audit --export` exits with 2 and prints no verdict.

Trigger: the gate, the witnesses and the shard are restored, and the log continues on another branch than
the auditor's copy. The owner then rotates the auditor's key. With `control`, the key is not rotated.
Cause: audit/bundles/writer.py, `BundleWriter.__init__`, raises `InputError` because only the other branch
lists the new key, and cli/audit.py, `audit_site`, exports before it prints the report. admin/closure.py
handles the same case for `site close`.
"""

from audits_support import (
    IS_CONTROL,
    list_checks,
    release_window,
    require_condition,
    require_exit_code,
    run_audit,
    run_scenario,
)
from support import GATES, SHARDS, WITNESSES, start_cluster


def check_scenario():
    with start_cluster() as cluster:
        release_window(cluster)
        cluster.save_disks(*(names := GATES + WITNESSES + SHARDS))
        release_window(cluster)
        require_exit_code(run_audit(cluster))
        cluster.kill_nodes(*names, is_reboot=True)
        cluster.replace_disks(*names, label="backup")
        cluster.start_nodes(*names)
        release_window(cluster)
        if not IS_CONTROL:
            require_exit_code(cluster.run_as("owner", "roster", "rotate-key", "auditor"))
        require_condition(
            "fork" in list_checks(require_exit_code(run_audit(cluster), 1)), "a plain audit reports the fork"
        )
        report = run_audit(cluster, "--export", cluster.root / "bundle.jsonl")
        is_correct = report["exit_code"] == 1 and "fork" in str(report)
        return (
            is_correct,
            "exit code 1, and the fork",
            f"exit code {report['exit_code']}, {report.get('error') or list_checks(report)}",
        )


run_scenario(check_scenario)
