"""Shared by the reproduction scripts in this directory. It needs scenarios/support.py on PYTHONPATH."""

import datetime
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tarfile
import tempfile
import tomllib
import traceback
import urllib.request
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from support import EXECUTABLE, PLAN, SITE, describe_result, run_cli, wait_until

IS_CONTROL = "control" in sys.argv[1:]
MODEL_LOGS = [f"model-log-{index}" for index in range(3)]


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


def print_result(label, result):
    print(f"{label}: {describe_result(result)}", flush=True)
    return result


def get_released_executable():
    return require_condition(
        os.environ.get("EGRESSGATE_0_4_0"), "EGRESSGATE_0_4_0 names an executable of 0.4.0"
    )


def list_gate_nodes(site=SITE):
    return [f"{site}-gate-{index}" for index in range(3)]


def list_shard_nodes(shard_index=0):
    return [f"shard-{shard_index}-{index}" for index in range(3)]


def is_node_ready(cluster, name):
    with suppress(OSError):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return opener.open(cluster.nodes[name]["metrics_url"] + "/readyz", timeout=2).status == 200
    return False


def wait_until_ready(cluster, *names, timeout_seconds=60):
    is_ready = wait_until(lambda: all(is_node_ready(cluster, name) for name in names), timeout_seconds)
    require_condition(is_ready, f"{names} answer /readyz with 200 within {timeout_seconds} s")


def run_on_node(cluster, name, *arguments):
    return run_cli("node", *arguments, "--config", cluster.nodes[name]["config_file"])


def write_backup(cluster, name, backup_file, timeout_seconds=4):
    return run_on_node(cluster, name, "backup", "--output", backup_file, "--timeout", timeout_seconds)


def list_archived_payloads(backup_file):
    with tarfile.open(backup_file) as archive:
        return sorted(member.name for member in archive if member.isfile() and "/payloads" in member.name)


def list_payload_files(cluster, name):
    return sorted(Path(cluster.nodes[name]["data_dir"]).glob("payloads*/*"))


def empty_disks(cluster, *names):
    """Kill the nodes, and delete their data and runtime directories."""
    cluster.kill_nodes(*names, is_reboot=True)
    for name in names:
        shutil.rmtree(cluster.nodes[name]["data_dir"], ignore_errors=True)


def restore_group(cluster, names, source_name, backup_file):
    """Follow "Restoring a group" in docs/backups.md."""
    empty_disks(cluster, *names)
    node_directory = Path(cluster.nodes[source_name]["data_dir"]).parent
    subprocess.run(["tar", "--extract", "--file", backup_file, "--directory", node_directory], check=True)
    require_exit_code(cluster.start_nodes(*names))


def repeat_while_unfinished(run_command, attempt_count=4):
    """Return the first result of `run_command` whose exit code is not 75, or the last one."""
    for _ in range(attempt_count):
        if (result := run_command())["exit_code"] != 75:
            break
    return result


class Deployment:
    """A vendor and its sites, set up as in the manual. Each node runs from a copy of its directory.

    A node's name is its path below `root`, such as "vendor/witness-0" or "acme/gate-1".
    """

    def __init__(self, root, runtime_root, executable, dimension):
        self.root, self.runtime_root, self.executable = root, runtime_root, executable
        self.processes, self.machine_directories, self.used_ports, self.window_count = {}, {}, set(), 0
        self.plan_file, self.outcomes = root / "plan.toml", root / "outcomes.jsonl"
        self.plan_file.write_text(PLAN.format(dimension=dimension))
        self.outcomes.write_text(json.dumps({"contract_id": "c1", "update": [0.001] * dimension}) + "\n")

    def allocate_addresses(self, count=1, host="127.0.0.1"):
        """Return a comma-separated list. Each address has three free ports below the ephemeral range."""
        ports = []
        while len(ports) < count:
            port = random.randrange(20000, 32000, 3)
            with suppress(OSError), ExitStack() as stack:
                for offset in range(3):
                    stack.enter_context(socket.socket()).bind(("127.0.0.1", port + offset))
                if port not in self.used_ports:
                    self.used_ports.add(port)
                    ports.append(port)
        return ",".join(f"{host}:{port}" for port in ports)

    def run_command(self, *arguments, executable=None):
        return run_cli(*arguments, executable=executable or self.executable)

    def run_as(self, role, *arguments, site="acme", executable=None):
        config_file = self.root / ("vendor" if role == "operator" else site) / f"{role}.toml"
        return self.run_command(*arguments, "--config", config_file, executable=executable)

    def run_on_node(self, name, *arguments, executable=None):
        config_file = self.machine_directories[name] / "node.toml"
        return self.run_command("node", *arguments, "--config", config_file, executable=executable)

    def list_node_names(self, prefix):
        names = (str(path.parent.relative_to(self.root)) for path in self.root.glob("*/*/node.toml"))
        return sorted(name for name in names if name.startswith(prefix) and ".replaced" not in name)

    def create_vendor(self, *options, witness_count=4, shard_count=1):
        shard_options = [part for _ in range(shard_count) for part in ("--shard", self.allocate_addresses(3))]
        require_exit_code(
            self.run_command(
                "vendor",
                "init",
                "--dir",
                self.root / "vendor",
                "--name",
                "vendor.example",
                *shard_options,
                "--witnesses",
                self.allocate_addresses(witness_count),
                "--model-log",
                self.allocate_addresses(3),
                "--runtime-root",
                self.runtime_root,
                *options,
            )
        )
        self.install_nodes(*self.list_node_names("vendor/"))

    def create_site(self, site="acme", *options, enrol_options=(), executable=None):
        directory, response_file = self.root / site, self.root / f"{site}-response.txt"
        require_exit_code(
            self.run_command(
                "site",
                "init",
                "--dir",
                directory,
                "--name",
                site,
                "--replicas",
                self.allocate_addresses(3),
                "--runtime-root",
                self.runtime_root,
                *options,
                executable=executable,
            )
        )
        request_file = directory / "enrolment-request.json"
        require_exit_code(
            self.run_as(
                "operator", "vendor", "enrol", request_file, "--output", response_file, *enrol_options
            )
        )
        vendor_key = tomllib.loads((self.root / "vendor/operator.toml").read_text())["vendor_key"]
        require_exit_code(
            self.run_command(
                "site",
                "join",
                response_file,
                "--dir",
                directory,
                "--vendor-key",
                vendor_key,
                "--plan",
                self.plan_file,
                executable=executable,
            )
        )
        self.install_nodes(*self.list_node_names(f"{site}/"), executable=executable)

    def copy_node_directory(self, name, directory=None):
        """Copy the administrator's directory of `name` to `directory`, by default on a new machine."""
        (self.root / "machines").mkdir(exist_ok=True)
        directory = directory or Path(tempfile.mkdtemp(dir=self.root / "machines")) / Path(name).name
        self.machine_directories[name] = shutil.copytree(self.root / name, directory, dirs_exist_ok=True)
        self.copy_node_config(name)

    def copy_node_config(self, name):
        """Copy node.toml, and give each machine its own runtime directory on the shared tmpfs."""
        directory, text = self.machine_directories[name], (self.root / name / "node.toml").read_text()
        machine_root = self.runtime_root / directory.parent.name
        (directory / "node.toml").write_text(text.replace(str(self.runtime_root), str(machine_root)))

    def install_nodes(self, *names, executable=None):
        for name in names:
            self.copy_node_directory(name)
        self.start_nodes(*names, executable=executable)
        self.wait_until_ready(*names)

    def read_node_config(self, name):
        return tomllib.loads((self.machine_directories[name] / "node.toml").read_text())

    def get_log_file(self, name):
        return self.root / f"{name.replace('/', '-')}.log"

    def start_nodes(self, *names, executable=None):
        for name in names:
            program = "witness" if "witness" in name else "gate" if "/gate-" in name else "aggregator"
            command = [
                executable or self.executable,
                program,
                "serve",
                "--config",
                self.machine_directories[name] / "node.toml",
            ]
            with self.get_log_file(name).open("ab") as log_file:
                self.processes[name] = subprocess.Popen(command, stdout=log_file, stderr=log_file)

    def stop_nodes(self, *names, signal_number=signal.SIGTERM):
        processes = [self.processes.pop(name) for name in names if name in self.processes]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait()

    def restart_nodes(self, *names, executable=None):
        """Restart one node at a time."""
        for name in names:
            self.stop_nodes(name)
            self.start_nodes(name, executable=executable)
            self.wait_until_ready(name)

    def empty_disks(self, *names):
        self.stop_nodes(*names, signal_number=signal.SIGKILL)
        for name in names:
            shutil.rmtree(self.machine_directories[name] / "data", ignore_errors=True)
            shutil.rmtree(self.read_node_config(name)["runtime_directory"], ignore_errors=True)

    def is_node_ready(self, name):
        with suppress(OSError):
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return (
                opener.open(
                    f"http://{self.read_node_config(name)['metrics_listen']}/readyz", timeout=2
                ).status
                == 200
            )
        return False

    def wait_until_ready(self, *names, timeout_seconds=60):
        is_ready = wait_until(lambda: all(map(self.is_node_ready, names)), timeout_seconds)
        require_condition(is_ready, f"{names} answer /readyz with 200 within {timeout_seconds} s")

    def move_node(self, name, address, *options):
        organisation, _, directory_name = name.partition("/")
        role = "operator" if organisation == "vendor" else "owner"
        return self.run_as(role, "node", "move", directory_name, address, *options, site=organisation)

    def retire_node(self, name):
        """Stop the node, and return its retirement code."""
        self.stop_nodes(name)
        return require_exit_code(self.run_on_node(name, "retire"))["retirement_code"]

    def distribute_changed_files(self, move_result):
        """Copy each changed node.toml to its machine, and restart that node if it is running."""
        for path in map(Path, move_result["changed_files"]):
            if path.name == "node.toml":
                self.copy_node_config(name := str(path.parent.relative_to(self.root)))
                if name in self.processes:
                    self.stop_nodes(name)
                    self.start_nodes(name)

    def release_window(self, site="acme", timeout_seconds=20, executable=None):
        self.window_count += 1
        window = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(self.window_count)
        options = "--window", window, "--timeout", timeout_seconds
        return self.run_as("releaser", "release", self.outcomes, *options, site=site, executable=executable)


@contextmanager
def open_deployment(executable=EXECUTABLE, dimension=7):
    with tempfile.TemporaryDirectory() as root, tempfile.TemporaryDirectory(dir="/dev/shm") as runtime_root:
        deployment = Deployment(Path(root), Path(runtime_root), executable, dimension)
        try:
            yield deployment
        finally:
            deployment.stop_nodes(*list(deployment.processes), signal_number=signal.SIGKILL)
