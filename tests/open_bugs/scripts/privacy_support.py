"""Shared by the reproduction scripts in this directory. It needs scenarios/support.py on PYTHONPATH."""

import json
import shutil
import subprocess
import sys
import tempfile
import traceback
from contextlib import contextmanager
from pathlib import Path

from support import EXECUTABLE, Cluster, run_cli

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


@contextmanager
def start_cluster_with_plan(plan_text, *options, clock="2027-02-20T12:00:00Z"):
    """Yield a cluster of one site whose approved plan is `plan_text`."""
    with tempfile.TemporaryDirectory() as name:
        cluster = Cluster(Path(name), dimension=1)
        plan_file = write_file(cluster, "initial-plan.toml", plan_text)
        try:
            require_exit_code(
                cluster.run_command("up", "--sites", 1, "--plan", plan_file, "--clock", clock, *options)
            )
            yield cluster
        finally:
            cluster.run_command("down")
            for node in cluster.nodes.values():
                shutil.rmtree(node["runtime_dir"], ignore_errors=True)


def write_file(cluster, name, text):
    (path := cluster.root / name).write_text(text)
    return path


def write_outcomes(cluster, rows):
    cluster.outcomes.write_text("".join(json.dumps(row) + "\n" for row in rows))


def set_clock(cluster, time_text):
    require_exit_code(run_cli("cluster", "clock", time_text, "--dir", cluster.directory))


def run_text_command(cluster, role, *arguments):
    """Return the exit code, and stdout followed by stderr. stdin is not a terminal."""
    command = [EXECUTABLE, *map(str, arguments), "--config", str(cluster.get_config(role))]
    process = subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)
    return process.returncode, process.stdout + process.stderr


def propose_plan(cluster, plan_text):
    """Return the proposal's SHA-256."""
    plan_file = write_file(cluster, "proposed-plan.toml", plan_text)
    return require_exit_code(cluster.run_as("operator", "plan", "propose", plan_file))["plan_sha256"]
