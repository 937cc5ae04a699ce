"""Shared by the reproduction scripts in this directory. It needs scenarios/support.py on PYTHONPATH."""

import json
import re
import subprocess
import sys
import traceback
from contextlib import contextmanager

from support import EXECUTABLE, GATES, SITE, run_cli

IS_CONTROL = "control" in sys.argv[1:]
FILE_DIMENSION = 4096  # An int64 payload of 32 KiB, which is stored as a payload file.


class SetupError(Exception):
    """A step before the checked behaviour failed."""


def require_exit_code(result, *exit_codes):
    if result["exit_code"] not in (exit_codes or (0,)):
        raise SetupError(f"expected exit code {exit_codes or 0}, got {str(result)[:900]}")
    return result


def require_condition(condition, description):
    if not condition:
        raise SetupError(f"unmet precondition: {description}")
    return condition


def run_scenario(check_scenario):
    """`check_scenario` returns (is_correct, expected, actual). Exit with 0, 1, or 2 if the set-up failed."""
    try:
        is_correct, expected, actual = check_scenario()
    except Exception as error:
        traceback.print_exc()
        print(f"expected: a complete set-up; got: {error!r}")
        sys.exit(2)
    print(f"expected: {expected}; got: {actual}")
    sys.exit(0 if is_correct else 1)


def run_audit(cluster, *arguments):
    return cluster.run_as("auditor", "audit", *arguments)


def run_text_command(cluster, role, *arguments):
    command = [EXECUTABLE, *map(str, arguments), "--config", cluster.get_config(role)]
    process = subprocess.run(command, capture_output=True, text=True)
    return process.stdout + process.stderr


def list_checks(report):
    return sorted({finding["check"] for finding in report.get("violations", []) + report.get("warnings", [])})


def find_release_row(report, index, generation=0):
    return next(row for row in report["releases"] if (row["generation"], row["index"]) == (generation, index))


def release_window(cluster, window=None):
    """Return the log index of the delivered release."""
    return require_exit_code(cluster.release_window(window))["releases"][0]["index"]


def set_clock(cluster, time_text):
    require_exit_code(run_cli("cluster", "clock", time_text, "--dir", cluster.directory))


def move_site(cluster, shard_index):
    proposal = require_exit_code(
        cluster.run_as("operator", "vendor", "propose", "--site", SITE, "--shard", f"shard-{shard_index}")
    )
    require_exit_code(cluster.run_as("owner", "roster", "accept-proposal", proposal["pending_sites"][SITE]))


def close_site(cluster, *arguments):
    return cluster.run_as(
        "owner", "site", "close", "--confirm", SITE, "--export", cluster.root / "final.jsonl", *arguments
    )


def restore_gate(cluster, label=None):
    """Reboot every gate replica with the copy under `label`, or with an empty data directory."""
    cluster.kill_nodes(*GATES, is_reboot=True)
    cluster.replace_disks(*GATES, label=label)
    cluster.start_nodes(*GATES)


def set_cross_check_interval(cluster, interval_seconds):
    path = cluster.get_config("auditor")
    path.write_text(
        re.sub(r"(?m)^(cross_check_interval_seconds =).*", rf"\1 {interval_seconds}", path.read_text())
    )


def read_events(events_file, event_type):
    lines = events_file.read_text().split("\n")[:-1] if events_file.exists() else []
    return [event for event in map(json.loads, lines) if event["type"] == event_type]


@contextmanager
def start_watch(cluster, *arguments):
    command = [
        EXECUTABLE,
        "audit",
        "--watch",
        "--json",
        *map(str, arguments),
        "--config",
        cluster.get_config("auditor"),
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as watch:
        try:
            yield watch
        finally:
            watch.kill()


def stop_watch(watch):
    """Return the final report."""
    watch.terminate()
    return json.loads(watch.communicate(timeout=30)[0]) | {"exit_code": watch.returncode}
