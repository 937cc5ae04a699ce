"""`audit --watch` writes no `erasure` event, and its HTML and CSV reports never show the erasure as done.

Trigger: the owner closes the site and runs `policy erase` while a watch runs. No node fails. The watch
verifies the statement at its next cross-check, and writes nothing until an unrelated change, of which a
closed site has none. With `control`, the watch starts after the erasure.
Cause: audit/watch.py, `Watcher.run`, calls `handle_change` only if `AuditStatus` differs, and
audit/auditor.py, `Auditor._build_status`, omits the statements of erasure from that status.
"""

import csv

from audits_support import (
    IS_CONTROL,
    close_site,
    read_events,
    release_window,
    require_condition,
    require_exit_code,
    run_scenario,
    set_cross_check_interval,
    start_watch,
    stop_watch,
)  # fmt: skip
from support import start_cluster, wait_until

CROSS_CHECK_INTERVAL_SECONDS, CROSS_CHECK_COUNT = 15, 3
# A cross-check that coincides with an erasure hides the bug, so the script erases up to three times.
WINDOWS = ("2027-02-17", "2027-02-18", "2027-02-19")


def check_scenario():
    with start_cluster() as cluster:
        for window in WINDOWS:
            release_window(cluster, window)
        require_exit_code(close_site(cluster))
        set_cross_check_interval(cluster, CROSS_CHECK_INTERVAL_SECONDS)
        events_file, csv_file = cluster.root / "events.jsonl", cluster.root / "report.csv"

        def erase_window(window):
            require_exit_code(
                cluster.run_as("owner", "policy", "erase", "--from", window, "--to", window, "--yes")
            )

        def read_outputs(window):
            rows = csv.DictReader(csv_file.read_text().splitlines())
            has_event = any(window in str(event["windows"]) for event in read_events(events_file, "erasure"))
            return {
                "has_event": has_event,
                "vendor_copy": next(row["vendor_copy"] for row in rows if row["window"] == window),
            }

        if IS_CONTROL:
            erase_window(WINDOWS[0])
        expected = {"has_event": True, "vendor_copy": "erased"}
        with start_watch(cluster, "--events", events_file, "--csv", csv_file) as watch:
            require_condition(wait_until(csv_file.exists), "the watch has started")
            for window in WINDOWS[:1] if IS_CONTROL else WINDOWS:
                if not IS_CONTROL:
                    erase_window(window)
                wait_until(
                    lambda: read_outputs(window) == expected,
                    CROSS_CHECK_COUNT * CROSS_CHECK_INTERVAL_SECONDS,
                )
                if (actual := read_outputs(window)) != expected:
                    break
            statuses = {row["status"] for row in stop_watch(watch)["erasures"]}
        require_condition(statuses == {"erased"}, f"the watch's final report has the statement: {statuses}")
        return actual == expected, f"{expected} in the events and the CSV file", actual


run_scenario(check_scenario)
