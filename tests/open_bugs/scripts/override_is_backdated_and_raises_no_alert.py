"""A witness override is dated at the previous log entry, so `EgressgatePolicyWeakened` never fires if that
entry is three days old.

Trigger: two of four witnesses are lost, so the site logs nothing, and five days later the owner's key runs
the runbook's `roster set-witnesses --override`. With `control`, the override follows the last entry at
once.
Cause: signedlog/log.py, `_commit_without_witnesses`, always repeats the previous entry's time.
audit/reports/policy_changes.py, `list_policy_changes`, reports that lower bound as `logged_at`, and
audit/watch.py, `_find_weakening_time`, exports it.
"""

import datetime
import socket
import time
import tomllib
import urllib.request
from contextlib import suppress

import msgspec
from audits_support import (
    IS_CONTROL,
    release_window,
    require_condition,
    require_exit_code,
    run_scenario,
    run_text_command,
    set_clock,
    start_watch,
    stop_watch,
)  # fmt: skip
from support import CLOCK, HOST, WITNESSES, start_cluster, wait_until

ALERT_DURATION_SECONDS = 3 * 86400
OVERRIDE_TIME = CLOCK if IS_CONTROL else "2027-02-25T12:00:00Z"


def read_weakening_time(port):
    with suppress(OSError):
        page = (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://{HOST}:{port}/metrics", timeout=1)
            .read()
            .decode()
        )
        return float(
            page.partition("\negressgate_audit_policy_weakened_timestamp_seconds ")[2].partition("\n")[0] or 0
        )
    return None


def check_scenario():
    with start_cluster() as cluster, socket.create_server((HOST, 0)) as listener:
        release_window(cluster)
        settings = tomllib.loads(run_text_command(cluster, "owner", "roster", "show", "--witnesses"))
        remaining_urls = [cluster.nodes[name]["url"] for name in WITNESSES[:2]]
        settings |= {
            "threshold": 2,
            "witness": [each for each in settings["witness"] if each["url"] in remaining_urls],
        }
        (witness_file := cluster.root / "witnesses.toml").write_bytes(msgspec.toml.encode(settings))
        port = listener.getsockname()[1]
        listener.close()
        with start_watch(cluster, "--metrics-listen", f"{HOST}:{port}") as watch:
            require_condition(
                wait_until(lambda: read_weakening_time(port) is not None), "the watch serves metrics"
            )
            cluster.kill_nodes(*WITNESSES[2:])
            if not IS_CONTROL:
                set_clock(cluster, OVERRIDE_TIME)
            require_exit_code(cluster.run_as("owner", "roster", "set-witnesses", witness_file, "--override"))
            release_window(cluster)
            require_condition(
                wait_until(lambda: read_weakening_time(port), 60), "the watch has verified the override"
            )
            time.sleep(3)  # The watch polls each second.
            metric, report = read_weakening_time(port), stop_watch(watch)
        (override,) = (each for each in report["policy_changes"] if each["weakenings"])
        age_seconds = datetime.datetime.fromisoformat(OVERRIDE_TIME).timestamp() - metric
        print(f"overridden at {OVERRIDE_TIME}; logged_at {override['logged_at']}: {override['weakenings']}")
        return (
            age_seconds < ALERT_DURATION_SECONDS,
            "the alert's expression is true",
            f"a metric that is {max(0, age_seconds) / 86400:.1f} days old",
        )


run_scenario(check_scenario)
