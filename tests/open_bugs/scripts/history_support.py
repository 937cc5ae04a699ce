"""Shared by the reproduction scripts in this directory. It needs scenarios/support.py on PYTHONPATH."""

import sys
import traceback

from support import GATES, SITE, run_cli

IS_CONTROL = "control" in sys.argv[1:]


class SetupError(Exception):
    """A step before the checked behaviour failed."""


def require_exit_code(result, *exit_codes):
    if result["exit_code"] not in (exit_codes or (0,)):
        raise SetupError(f"expected exit code {exit_codes or 0}, got {str(result)[:600]}")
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


def list_statuses(result):
    return [release["status"] for release in result.get("releases", [])]


def set_clock(cluster, time_text):
    require_exit_code(run_cli("cluster", "clock", time_text, "--dir", cluster.directory))


def move_site(cluster, shard_index, timeout_seconds=60):
    proposal = require_exit_code(
        cluster.run_as("operator", "vendor", "propose", "--site", SITE, "--shard", f"shard-{shard_index}")
    )
    return cluster.run_as(
        "owner", "roster", "accept-proposal", proposal["pending_sites"][SITE], "--timeout", timeout_seconds
    )


def restore_gate(cluster, label=None):
    """Reboot every gate replica with the copy under `label`, or with an empty data directory."""
    cluster.kill_nodes(*GATES, is_reboot=True)
    cluster.replace_disks(*GATES, label=label)
    cluster.start_nodes(*GATES)
