"""A watch stays `proven` after a rollback that its own state directory proves, and shows less than an
earlier audit.

Trigger: between two cross-checks of a watch, the vendor merges a version, another audit with the same
state directory stores it, and the vendor restores the model log, the shard and the witnesses. SIGSTOP
stands in for the 250 s between two cross-checks. With `control`, the watch starts after the restore.
Cause: audit/sources/follower.py calls `LogFollower.load_stored` only at the start, and if a source shows
more than the copy in memory. `find_known_position` does not read the heads that other audits have stored.
"""

import signal
import time
from contextlib import ExitStack

from audits_support import (
    IS_CONTROL,
    list_checks,
    read_events,
    release_window,
    require_condition,
    require_exit_code,
    run_audit,
    run_scenario,
    set_cross_check_interval,
    start_watch,
    stop_watch,
)  # fmt: skip
from support import GATES, start_cluster, wait_until

OBSERVATION_SECONDS = 40


def check_scenario():
    with start_cluster() as cluster, ExitStack() as stack:
        release_window(cluster)
        set_cross_check_interval(cluster, 3)
        vendor_names, events_file = (
            [name for name in cluster.nodes if name not in GATES],
            cluster.root / "events.jsonl",
        )
        if not IS_CONTROL:
            watch = stack.enter_context(start_watch(cluster, "--events", events_file))
            require_condition(
                wait_until(lambda: read_events(events_file, "verdict")), "the watch has started"
            )
            watch.send_signal(signal.SIGSTOP)
        cluster.save_disks(*vendor_names)
        require_exit_code(cluster.run_as("operator", "model", "merge", "--label", "week-1"))
        require_condition(
            require_exit_code(run_audit(cluster))["releases"][0]["usage"] == "merged",
            "the audit has stored the version",
        )
        cluster.kill_nodes(*vendor_names, is_reboot=True)
        cluster.replace_disks(*vendor_names, label="backup")
        require_exit_code(cluster.start_nodes(*vendor_names))

        if IS_CONTROL:
            watch = stack.enter_context(start_watch(cluster, "--events", events_file))
        watch.send_signal(signal.SIGCONT)
        time.sleep(OBSERVATION_SECONDS)
        report, single = stop_watch(watch), run_audit(cluster)
        print(
            f"a single audit with the same state directory is {single['verdict']} with {list_checks(single)}"
        )
        usage = report["releases"][0]["usage"]
        return (
            report["verdict"] != "proven" and usage == "merged",
            "the watch is not proven, and usage stays merged",
            f"{report['verdict']}, usage {usage}",
        )


run_scenario(check_scenario)
