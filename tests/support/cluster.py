"""A running local cluster, with the operations that integration and fault tests need."""

import csv
import datetime
import json
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from egressgate.cluster.control import Cluster, NodeStatus

Value = TypeVar("Value")

# Far from a period boundary, so that no test depends on the day on which it runs.
START_TIME = datetime.datetime(2030, 2, 15, 12, tzinfo=datetime.UTC)
TODAY = START_TIME.date()
SITE = "site-0000"
COMMAND_TIMEOUT_SECONDS = 300


@dataclass(frozen=True)
class CommandResult:
    exit_code: int
    stdout: str
    stderr: str

    @property
    def json(self) -> Any:
        return json.loads(self.stdout)


def run_cli(
    *arguments: object, expected_exit_code: int | None = 0, env: Mapping[str, str] | None = None
) -> CommandResult:
    """Run `egressgate` in a new process, and check its exit code unless `expected_exit_code` is None."""
    command = [sys.executable, "-m", "egressgate", *map(str, arguments)]
    process = subprocess.run(
        command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS, env=env
    )
    assert expected_exit_code in (None, process.returncode), (
        f"{command[3:]} exited with {process.returncode}:\n{process.stdout}\n{process.stderr}"
    )
    return CommandResult(process.returncode, process.stdout, process.stderr)


def wait_until(get_value: Callable[[], Value | None], timeout_seconds: float = 60) -> Value:
    """Return the first true value of `get_value`."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"{get_value} was not true within {timeout_seconds} s"
        time.sleep(0.05)
    return value


def write_outcomes(path: Path, contract_count: int = 10) -> Path:
    """Write a CSV file for the default plan: one accepted indemnity row for each contract."""
    with path.open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["contract_id", "clause_type", "verdict"])
        writer.writerows([f"c{index}", "indemnity", "accepted"] for index in range(contract_count))
    return path


class RunningCluster(Cluster):
    """Groups are named `site-0000-gate`, `shard-0` and `model-log`; a member adds `-<member ID>`."""

    @property
    def operator_config(self) -> Path:
        return self.directory / "vendor" / "operator.toml"

    def get_config(self, name: str, site: str = SITE) -> Path:
        """Return `releaser.toml`, `auditor.toml`, `owner.toml` or `trust.toml`, given its stem."""
        return self.directory / "sites" / site / f"{name}.toml"

    def run_as(
        self, role: str, *arguments: object, site: str = SITE, expected_exit_code: int | None = 0
    ) -> Any:
        """Run a command with `--json` and the configuration of `role`, and return its JSON."""
        config = self.operator_config if role == "operator" else self.get_config(role, site)
        return run_cli(*arguments, "--config", config, "--json", expected_exit_code=expected_exit_code).json

    def run_release(
        self, age_days: int = 0, *arguments: object, site: str = SITE, expected_exit_code: int | None = 0
    ) -> Any:
        """Release the default plan's queries for the window that is `age_days` before `TODAY`."""
        outcomes = self.directory / "outcomes.csv"
        if not outcomes.exists():
            write_outcomes(outcomes)
        window = TODAY - datetime.timedelta(days=age_days)
        arguments = ("release", outcomes, "--window", window, *arguments)
        return self.run_as("releaser", *arguments, site=site, expected_exit_code=expected_exit_code)

    def read_new_events(self, last_type: str) -> list[Any]:
        """Return the events of `audit --watch` that follow its stored cursor, up to one of `last_type`."""
        command = [sys.executable, "-m", "egressgate", "audit", "--watch", "--events", "-"]
        events = []
        with subprocess.Popen(
            [*command, "--config", self.get_config("auditor")], stdout=subprocess.PIPE
        ) as process:
            assert process.stdout is not None
            for line in process.stdout:
                events.append(json.loads(line))
                if events[-1]["type"] == last_type:
                    break
            process.terminate()
            process.communicate()
        return events

    def get_node(self, name: str) -> NodeStatus:
        return next(node for node in self.get_status() if node.name == name)

    def list_members(self, group: str) -> list[str]:
        return [node.name for node in self.nodes if node.group == group]

    def wait_for_leader(self, group: str) -> NodeStatus:
        return wait_until(
            lambda: next((node for node in self.get_status() if node.group == group and node.is_leader), None)
        )

    def kill_nodes(self, *names: str) -> None:
        for name in names:
            self.signal_node(name, signal.SIGKILL)

    def erase_disks(self, *names: str) -> None:
        """Kill the nodes, and delete their data and runtime directories."""
        self.kill_nodes(*names)
        for node in self.topology.select_by_name(names):
            shutil.rmtree(self.directory / node.data_directory)
            shutil.rmtree(node.runtime_directory)

    def read_metrics(self, name: str) -> dict[str, float]:
        """Return a node's metrics, without the `egressgate_` prefix."""
        (node,) = self.topology.select_by_name([name])
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{node.metrics_address}/metrics", timeout=10) as response:
            lines = response.read().decode().splitlines()
        samples = (line.rpartition(" ") for line in lines if line.startswith("egressgate_"))
        return {metric.removeprefix("egressgate_"): float(value) for metric, _, value in samples}
