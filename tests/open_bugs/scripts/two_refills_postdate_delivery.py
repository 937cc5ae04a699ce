"""After a refill of the shard and a later one of the gate, a new auditor proves a delivery time that is
days too late.

Trigger: a release is delivered on 20 February. On the 25th the shard loses its disks, and the gate refills
it. On the 26th the gate loses its disks, and `gate recover` refills it at no cost. An auditor with a new
state directory then audits. No version has read the release. With `control`, the shard keeps its disks.
Cause: the gate's refill of a shard (gate/delivery.py) does not return the shard's original receipts, so
the shard signs new ones that nothing marks as repeated. audit/reports/report.py,
`discard_late_delivery_time`, detects them only after a merge.
"""

import shutil

from audits_support import (
    IS_CONTROL,
    find_release_row,
    release_window,
    require_exit_code,
    restore_gate,
    run_audit,
    run_scenario,
    set_clock,
)
from support import SHARDS, start_cluster


def check_scenario():
    with start_cluster() as cluster:
        index = release_window(cluster)
        expected = find_release_row(require_exit_code(run_audit(cluster)), index)["delivered_at"]
        set_clock(cluster, "2027-02-25T12:00:00Z")
        if not IS_CONTROL:
            cluster.kill_nodes(*SHARDS, is_reboot=True)
            cluster.replace_disks(*SHARDS)
            cluster.start_nodes(*SHARDS)
        release_window(cluster)
        set_clock(cluster, "2027-02-26T12:00:00Z")
        restore_gate(cluster)
        require_exit_code(cluster.run_as("owner", "gate", "recover"))
        release_window(cluster)

        shutil.rmtree(cluster.get_config("auditor").parent / "auditor/state")
        report = require_exit_code(run_audit(cluster))
        actual = find_release_row(report, index)["delivered_at"]
        return (
            actual is None or actual[:10] == expected[:10],
            f"delivered_at {expected}, or null",
            f"{actual}, {report['verdict']}",
        )


run_scenario(check_scenario)
