"""Common code of the reproductions of known bugs: exit codes, site copies and a `releaser serve` wrapper."""

import json
import re
import shutil
import socket
import subprocess
import sys
import time
import traceback
from contextlib import contextmanager
from pathlib import Path

from support import EXECUTABLE, GATES, HOST, SITE, describe_result, get_port, wait_until

IS_CONTROL = "control" in sys.argv[1:]
ARGUMENTS = [argument for argument in sys.argv[1:] if argument != "control"]
LOW_NOISE_OPTIONS = ("--epsilon", 1000000)  # Sigma is about 0.01 clip norms.
COUNT_AND_SUM_PLAN = """privacy_unit = "contract_id"
[[query]]
name = "tasks"
kind = "count"
clip_norm = 4.0
[[query]]
name = "amount"
kind = "sum"
column = "amount"
clip_norm = 5000.0
"""


class SetupError(Exception):
    """A step before the trigger did not give its expected result."""


def require_condition(condition, description):
    if not condition:
        raise SetupError(description)
    return condition


def require_success(result):
    require_condition(result["exit_code"] == 0, describe_result(result))
    return result


def run_scenario(scenario):
    """Exit with 0, 1 or 2. `scenario` returns (is_passed, expected, actual)."""
    try:
        is_passed, expected, actual = scenario()
    except Exception as error:
        traceback.print_exc()
        print(f"expected a complete set-up; got {error!r}"[:600])
        sys.exit(2)
    print(f"expected {expected}; got {actual}")
    sys.exit(0 if is_passed else 1)


def allocate_port():
    with socket.socket() as probe:
        probe.bind((HOST, 0))
        return probe.getsockname()[1]


def replace_ports(path, ports):
    path.write_text(
        re.sub(
            rf"{HOST}:(\d+)", lambda match: f"{HOST}:{ports.get(int(match[1]), match[1])}", path.read_text()
        )
    )


def approve_plan(cluster, text):
    (path := cluster.root / "next-plan.toml").write_text(text)
    require_success(cluster.run_as("owner", "policy", "approve-plan", path, "--yes"))


def restore_nodes(cluster, names, label):
    """Reboot `names` with the disks saved under `label`, or with empty disks if `label` is None."""
    cluster.kill_nodes(*names, is_reboot=True)
    cluster.replace_disks(*names, label=label)
    cluster.start_nodes(*names)


def copy_site(cluster, copy_name, names=GATES):
    """Copy the site's directory while `names` are stopped. The copy's gates get unused ports and runtime directories."""
    directory = cluster.directory / "sites" / copy_name
    cluster.kill_nodes(*names)
    shutil.copytree(cluster.directory / "sites" / SITE, directory)
    ports = {
        get_port(cluster.nodes[name]["url"]) + offset: allocate_port()
        for name in GATES
        for offset in range(3)
    }
    for name in names:
        config, runtime_directory = (
            directory / f"gate-{GATES.index(name)}/node.toml",
            cluster.nodes[name]["runtime_dir"],
        )
        config.write_text(config.read_text().replace(runtime_directory, f"{runtime_directory}-{copy_name}"))
        replace_ports(config, ports)
    return directory, ports


@contextmanager
def run_processes(commands, log_path, cleanup_directories=(), **options):
    with Path(log_path).open("a") as log_file:
        processes = [
            subprocess.Popen(list(map(str, command)), stdout=log_file, stderr=log_file, **options)
            for command in commands
        ]
    try:
        yield processes
    finally:
        for process in processes:
            process.kill()
            process.wait()
        for directory in cleanup_directories:
            shutil.rmtree(directory, ignore_errors=True)


def run_site_copy(cluster, directory, names=GATES):
    commands = [
        [EXECUTABLE, "gate", "serve", "--config", directory / f"gate-{GATES.index(name)}/node.toml"]
        for name in names
    ]
    runtime_directories = [f"{cluster.nodes[name]['runtime_dir']}-{directory.name}" for name in names]
    return run_processes(commands, directory / "gates.log", runtime_directories)


def read_copy_metric(cluster, ports, name, metric):
    cluster.nodes["copy"] = {
        "metrics_url": f"http://{HOST}:{ports[get_port(cluster.nodes[name]['url']) + 2]}"
    }
    try:
        return cluster.read_metric("copy", metric) or 0
    finally:
        del cluster.nodes["copy"]


def get_real_clock_options():
    """Options for a cluster whose clock agrees with that of a process which `cluster` did not start."""
    return "--clock", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())


def get_real_window(age_days):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() - 86400 * age_days))


def format_csv(rows):
    return "contract_id,amount\n" + "".join(f"{unit},{amount}\n" for unit, amount in rows)


def create_rows(unit_count, amount=1000):
    return [(f"c{index:04}", amount) for index in range(unit_count)]


class Schedule:
    """Adds [schedule] and the top-level `settings` to releaser.toml, and runs `releaser serve`."""

    def __init__(self, cluster, retry_interval_seconds=4, settings=""):
        self.cluster, self.directory, self.log_path = (
            cluster,
            cluster.root / "days",
            cluster.root / "releaser.log",
        )
        self.directory.mkdir()
        config = cluster.get_config("releaser")
        config.write_text(
            f'field_quoting = "rfc4180"\n{settings}\n{config.read_text()}\n[schedule]\nequal_rows = \x22count\x22\ncompletion = "success-file"\ndirectory = "{self.directory}"\n'
            f"send_time = 00:00:00\nretry_interval_seconds = {retry_interval_seconds}\n"
        )

    def write_day(self, window, files, marker=""):
        (directory := self.directory / str(window)).mkdir(exist_ok=True)
        for name, content in (files | {"_SUCCESS": marker}).items():
            (directory / name).write_bytes(content if isinstance(content, bytes) else content.encode())
        return directory

    def run_releaser(self):
        return run_processes(
            [[EXECUTABLE, "releaser", "serve", "--config", self.cluster.get_config("releaser")]],
            self.log_path,
        )

    def wait_for_message(self, pattern, timeout_seconds=30):
        return wait_until(lambda: re.search(pattern, self.log_path.read_text()), timeout_seconds)

    def list_warnings(self, window):
        records = [
            json.loads(line) for line in self.log_path.read_text().splitlines() if line.startswith("{")
        ]
        return sorted(
            {
                each["message"]
                for each in records
                if each["level"] != "info" and str(window) in each["message"]
            }
        )

    def fetch_released_values(self, window):
        """Return the rounded first value of each query that an audit lists for `window`."""
        rows = [
            row for row in self.cluster.run_as("auditor", "audit")["releases"] if row["window"] == str(window)
        ]
        return {
            row["query"]: round(self.cluster.run_as("auditor", "audit", "show", row["index"])["values"][0])
            for row in rows
        }
