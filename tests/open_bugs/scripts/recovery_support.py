"""Shared by the reproduction scripts in this directory. It needs scenarios/support.py on PYTHONPATH.

`cluster up` has no option for a site's own witness or a second witness group. So `Fleet` provisions the
vendor and the site `acme` with the commands of the manual, and runs each node as a `serve` process on a
loopback address.
"""

import asyncio
import datetime
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import tomllib
import traceback
import urllib.request
from contextlib import contextmanager, suppress
from pathlib import Path

from support import EXECUTABLE, PLAN, describe_result, get_port, run_cli, wait_until

IS_CONTROL = "control" in sys.argv[1:]
SITE = "acme"
GATES = [f"{SITE}/gate-{index}" for index in range(3)]


class SetupError(Exception):
    """A step before the checked behaviour failed."""


def require_condition(condition, description):
    if not condition:
        raise SetupError(f"unmet precondition: {description}")
    return condition


def require_exit_code(result, *exit_codes):
    if result["exit_code"] not in (exit_codes or (0,)):
        raise SetupError(f"expected exit code {exit_codes or 0}, got {str(result)[:800]}")
    return result


def print_result(label, result):
    print(f"{label}: {describe_result(result)}", flush=True)
    return result


@contextmanager
def open_fleet():
    with tempfile.TemporaryDirectory() as root, tempfile.TemporaryDirectory(dir="/dev/shm") as runtime_root:
        fleet = Fleet(Path(root).resolve(), runtime_root, EXECUTABLE)
        try:
            yield fleet
        finally:
            fleet.kill_nodes(*list(fleet.processes))


def run_scenario(check_scenario, open_deployment=open_fleet):
    """Exit with 0, 1, or 2 if the set-up failed.

    `check_scenario` takes the value of the context manager `open_deployment`, and returns (is_correct, expected, actual).
    """
    try:
        with open_deployment() as deployment:
            is_correct, expected, actual = check_scenario(deployment)
    except Exception as error:
        traceback.print_exc()
        print(f"expected: a complete set-up; got: {error!r}")
        sys.exit(2)
    print(f"expected: {expected}; got: {actual}")
    sys.exit(0 if is_correct else 1)


class Fleet:
    """A node is identified by its path in the administrators' directories, such as `acme/gate-0`.

    Each node runs from a copy of that directory. Only the child processes in `processes` receive signals.
    """

    def __init__(self, root, runtime_root, executable):
        self.root, self.executable = root, executable
        self.host = "127.91." + ".".join(str(random.SystemRandom().randint(1, 254)) for _ in range(2))
        self.next_port, self.processes, self.window_count = 17400, {}, 0
        self.plan_file, self.outcomes_file = root / "plan.toml", root / "outcomes.jsonl"
        self.plan_file.write_text(PLAN.format(dimension=3))
        self.outcomes_file.write_text(json.dumps({"contract_id": "c1", "update": [0.001] * 3}) + "\n")
        self.node_options = "--metrics-host", self.host, "--runtime-root", runtime_root

    def allocate_addresses(self, count):
        self.next_port += 3 * count
        return ",".join(f"{self.host}:{self.next_port - 3 * index}" for index in range(count, 0, -1))

    def run_command(self, *arguments):
        return run_cli(*arguments, executable=self.executable)

    def run_as(self, role, *arguments):
        return self.run_command(
            *arguments, "--config", self.root / ("vendor" if role == "operator" else SITE) / f"{role}.toml"
        )

    def create_vendor(self, witness_group_count=1, shard_count=1):
        options = ["--model-log", self.allocate_addresses(3), *self.node_options]
        for option, size in [("--witnesses", 4)] * witness_group_count + [("--shard", 3)] * shard_count:
            options += option, self.allocate_addresses(size)
        result = self.run_command(
            "vendor", "init", "--dir", self.root / "vendor", "--name", "vendor.example", *options
        )
        self.vendor_key = require_exit_code(result)["vendor_key"]
        self.install_nodes(*self.list_nodes("vendor/*"))

    def add_site(self, init_options=(), join_options=()):
        directory, response_file = self.root / SITE, self.root / "enrolment-response.txt"
        options = "--name", SITE, "--replicas", self.allocate_addresses(3), *self.node_options, *init_options
        require_exit_code(self.run_command("site", "init", "--dir", directory, *options))
        request_file = directory / "enrolment-request.json"
        require_exit_code(self.run_as("operator", "vendor", "enrol", request_file, "--output", response_file))
        options = "--vendor-key", self.vendor_key, "--plan", self.plan_file, "--epsilon", 8, *join_options
        require_exit_code(self.run_command("site", "join", response_file, "--dir", directory, *options))
        self.install_nodes(*self.list_nodes(f"{SITE}/*"))

    def list_nodes(self, pattern):
        return sorted(
            str(path.parent.relative_to(self.root)) for path in self.root.glob(f"{pattern}/node.toml")
        )

    def get_machine_directory(self, node):
        return self.root / "machines" / node

    def get_log_file(self, node):
        return self.root / f"{node.replace('/', '-')}.log"

    def read_node_config(self, node):
        return tomllib.loads((self.get_machine_directory(node) / "node.toml").read_text())

    def install_nodes(self, *nodes):
        """Copy the administrator's directory of each of `nodes` to its machine, and start it."""
        for node in nodes:
            shutil.copytree(self.root / node, self.get_machine_directory(node), dirs_exist_ok=True)
        self.start_nodes(*nodes)

    def copy_node_file(self, node, relative_path):
        """Replace `relative_path` on the machine of `node` atomically with the administrator's copy."""
        temporary_file = shutil.copy(self.root / node / relative_path, self.root / "copied-file")
        os.replace(temporary_file, self.get_machine_directory(node) / relative_path)  # noqa: PTH105

    def start_nodes(self, *nodes, probe_path="/readyz"):
        environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
        for node in nodes:
            role = next(
                (each for each in ("gate", "witness") if Path(node).name.startswith(each)), "aggregator"
            )
            command = [
                self.executable,
                role,
                "serve",
                "--config",
                self.get_machine_directory(node) / "node.toml",
            ]
            with self.get_log_file(node).open("ab") as log_file:
                self.processes[node] = subprocess.Popen(
                    command, stdout=log_file, stderr=log_file, env=environment
                )
        for node in nodes:
            process = self.processes[node]
            wait_until(
                lambda: process.poll() is not None or self.fetch_page(node, probe_path) is not None,
                60,
            )
            if self.fetch_page(node, "/metrics") is None:
                raise SetupError(f"{node} did not start: {self.get_log_file(node).read_text()[-500:]}")

    def kill_nodes(self, *nodes, is_reboot=False):
        """With `is_reboot`, also remove the runtime directories, which are on tmpfs."""
        processes = [self.processes.pop(node) for node in nodes if node in self.processes]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
        for node in nodes if is_reboot else ():
            runtime_directory = (
                self.get_machine_directory(node) / self.read_node_config(node)["runtime_directory"]
            )
            shutil.rmtree(runtime_directory, ignore_errors=True)

    def back_up_nodes(self, label, *nodes):
        """Copy the data directories of `nodes` at one instant, while their processes are suspended."""
        processes = [self.processes[node] for node in nodes if node in self.processes]
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        for process in processes:
            os.waitid(os.P_PID, process.pid, os.WSTOPPED)
        for node in nodes:
            shutil.copytree(self.get_machine_directory(node) / "data", self.root / "backups" / label / node)
        for process in processes:
            process.send_signal(signal.SIGCONT)

    def replace_disks(self, label, *nodes):
        """Kill `nodes` as in a reboot. Restore the backup `label`, or empty their data directories if it is None."""
        self.kill_nodes(*nodes, is_reboot=True)
        for node in nodes:
            shutil.rmtree(data_directory := self.get_machine_directory(node) / "data")
            if label:
                shutil.copytree(self.root / "backups" / label / node, data_directory)

    def restore_nodes(self, label, *nodes):
        self.replace_disks(label, *nodes)
        self.start_nodes(*nodes, probe_path="/metrics")

    def fetch_page(self, node, path):
        with suppress(OSError):
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return (
                opener.open(f"http://{self.read_node_config(node)['metrics_listen']}{path}", timeout=2)
                .read()
                .decode()
            )
        return None

    def read_metric(self, node, metric):
        page = self.fetch_page(node, "/metrics") or ""
        return float(page.partition(f"\negressgate_{metric} ")[2].partition("\n")[0] or 0)

    def read_largest_metric(self, nodes, metric):
        return max(self.read_metric(node, metric) for node in nodes)

    def find_leader(self, nodes=GATES):
        leader = wait_until(
            lambda: next((node for node in nodes if self.read_metric(node, "raft_is_leader")), None)
        )
        return require_condition(leader, f"{nodes} elect a leader")

    def wait_until_halted(self):
        require_condition(
            wait_until(lambda: self.read_largest_metric(GATES, "is_halted")), "the restored gate halts"
        )

    def wait_for_log_message(self, nodes, text, offsets):
        """Return the first of `nodes` whose log file has `text` after its byte offset in `offsets`."""

        def find_node():
            return next(
                (
                    node
                    for node in nodes
                    if text.encode() in self.get_log_file(node).read_bytes()[offsets[node] :]
                ),
                None,
            )

        return require_condition(wait_until(find_node, 60), f"one of {nodes} logs {text!r}")

    def allocate_window(self):
        self.window_count += 1
        return datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(self.window_count)

    def release_window(self, window=None, timeout_seconds=30):
        options = "--window", window or self.allocate_window(), "--timeout", timeout_seconds
        return self.run_as("releaser", "release", self.outcomes_file, *options)

    def write_witness_file(self, group_index, keeps_mandatory=False):
        """Write the argument of `roster set-witnesses`, which lists the vendor's witness group `group_index`."""
        witnesses = json.loads((self.root / "vendor/vendor.json").read_text())["witness_groups"][group_index]
        if keeps_mandatory:
            roster = require_exit_code(self.run_as("owner", "roster", "show"))
            witnesses += [each for each in roster.get("roster", roster)["witnesses"] if each["is_mandatory"]]
        tables = (
            "".join(f"{name} = {json.dumps(value)}\n" for name, value in each.items()) for each in witnesses
        )
        (witness_file := self.root / "witnesses.toml").write_text(
            "".join(f"[[witness]]\n{table}" for table in tables)
        )
        return witness_file

    def delay_peer_links(self, delay_seconds):
        """Route the replication traffic of the gate replicas through relays, from their next start."""
        addresses = self.read_node_config(GATES[0])["peer_addresses"]
        relays = [DelayRelay(self.host, get_port(address), delay_seconds) for address in addresses]
        for node in GATES:
            config_file = self.get_machine_directory(node) / "node.toml"
            head, separator, tail = config_file.read_text().partition("peer_addresses")
            for address, relay in zip(addresses, relays, strict=False):
                tail = tail.replace(f'"{address}"', f'"{self.host}:{relay.port}"', 1)
            config_file.write_text(head + separator + tail)


class DelayRelay:
    """A TCP relay on `host` that delays each chunk to and from `target_port` by `delay_seconds`, as a slow link does."""

    def __init__(self, host, target_port, delay_seconds):
        self.host, self.target_port, self.delay_seconds = host, target_port, delay_seconds
        self.loop, self.tasks = asyncio.new_event_loop(), set()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        server = asyncio.run_coroutine_threadsafe(
            asyncio.start_server(self.serve_connection, host, 0), self.loop
        ).result()
        self.port = server.sockets[0].getsockname()[1]

    async def serve_connection(self, client_reader, client_writer):
        self.tasks.add(asyncio.current_task())
        with suppress(OSError):
            server_reader, server_writer = await asyncio.open_connection(self.host, self.target_port)
            await asyncio.gather(
                self.forward_bytes(client_reader, server_writer),
                self.forward_bytes(server_reader, client_writer),
            )
        client_writer.close()
        self.tasks.discard(asyncio.current_task())

    async def forward_bytes(self, reader, writer):
        with suppress(OSError):
            while data := await reader.read(1 << 20):
                self.loop.call_later(
                    self.delay_seconds, lambda data=data: writer.is_closing() or writer.write(data)
                )
        self.loop.call_later(self.delay_seconds, writer.close)


def get_release(result):
    """Return the only release of a `release` result, or an empty dictionary if the command reported none."""
    return next(iter(result.get("releases") or [{}]))


def start_in_background(function, delay_seconds):
    timer = threading.Timer(delay_seconds, function)
    timer.start()
    return timer


def repeat_recovery(fleet, *options, attempt_count=2):
    """Run `gate recover` with its default timeout until a run ends without a timeout. Return each result."""
    results = []
    for _ in range(attempt_count):
        results.append(print_result("gate recover", fleet.run_as("owner", "gate", "recover", *options)))
        if "did not complete" not in str(results[-1].get("error")):
            break
    return results


def describe_attempts(results):
    return f"the exit codes {[result['exit_code'] for result in results]}; the last run had {describe_result(results[-1])}"
