"""A local cluster whose nodes and commands each run the released version or this one."""

import datetime
import json
import signal
import subprocess
import sys
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

from tests.support.cluster import COMMAND_TIMEOUT_SECONDS, START_TIME, TODAY, RunningCluster, wait_until

Version = Literal["old", "new"]

VERSIONS: tuple[Version, ...] = ("old", "new")
LOAD_QUERY_COUNT = 36
PLAN = """privacy_unit = "contract_id"
[[query]]
name = "tasks"
kind = "count"
clip_norm = 4.0
[[query]]
name = "update"
kind = "vector_sum"
column = "update"
dimension = 2
clip_norm = 1.0
denominator = "tasks"
""" + "".join(f'[[query]]\nname = "q{i}"\nkind = "count"\nclip_norm = 2.0\n' for i in range(LOAD_QUERY_COUNT))
OUTCOMES = "".join(f'{{"contract_id": "c{index}", "update": [0.5, 0.25]}}\n' for index in range(200))


@dataclass
class Fleet:
    """A failed check is recorded in `failures`, so that one run reports all of them."""

    directory: Path
    released_python: Path
    failures: list[str] = field(default_factory=list)
    command_count: int = 0
    last_exit_code: int = 0

    @property
    def cluster(self) -> RunningCluster:
        return RunningCluster(self.directory)

    def get_python(self, version: Version) -> str:
        return str(self.released_python) if version == "old" else sys.executable

    def get_config(self, role: str, site: int) -> Path:
        if role == "operator":
            return self.directory / "vendor" / "operator.toml"
        return self.directory / "sites" / f"site-{site:04}" / f"{role}.toml"

    def check(self, condition: object, description: str) -> None:
        if not condition:
            print(f"FAILED: {description}", flush=True)
            self.failures.append(description)

    def run(self, version: Version, *arguments: object, exit_code: int | None = 0) -> Any:
        """Run a command with `--json`, check `exit_code` unless it is None, and return the JSON."""
        command = [self.get_python(version), "-m", "egressgate", *map(str, arguments), "--json"]
        process = subprocess.run(
            command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS, cwd=self.directory
        )
        self.command_count += 1
        self.last_exit_code = process.returncode
        summary = f"{version}: {' '.join(command[3:-1]).replace(f'{self.directory}/', '')}"
        output = json.loads(process.stdout or "{}")
        message = output.get("error", {}).get("message", "")
        print(f"{datetime.datetime.now():%T} {summary} -> {process.returncode} {message}".strip(), flush=True)
        detail = output.get("error") or [output.get("violations"), output.get("warnings"), process.stderr]
        self.check(exit_code in (None, process.returncode), f"{summary}: {process.returncode}, {detail}")
        return output

    def run_as(
        self, version: Version, role: str, site: int, *arguments: object, exit_code: int | None = 0
    ) -> Any:
        return self.run(version, *arguments, "--config", self.get_config(role, site), exit_code=exit_code)

    def check_upgrade_needed(self, role: str, site: int, *arguments: object) -> None:
        """Check that the released command asks for an upgrade, and reports no violation."""
        output = self.run_as("old", role, site, *arguments, exit_code=2)
        is_expected = "upgrade-needed" in (output.get("state"), output.get("error", {}).get("code"))
        self.check(is_expected and not output.get("violations"), f"the old {arguments} gave {output}")

    def run_operator(self, version: Version, *arguments: object, exit_code: int | None = 0) -> Any:
        return self.run_as(version, "operator", 0, *arguments, exit_code=exit_code)

    def start_process(self, version: Version, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        """Start Python with its output in `NAME.out` and `NAME.err`."""
        with (
            (self.directory / f"{name}.out").open("w") as out,
            (self.directory / f"{name}.err").open("w") as err,
        ):
            command = [self.get_python(version), *map(str, arguments)]
            return subprocess.Popen(command, stdout=out, stderr=err, cwd=self.directory)

    def create_cluster(self, site_count: int, shard_count: int = 1) -> None:
        self.directory.mkdir(parents=True)
        (self.directory / "plan.toml").write_text(PLAN)
        (self.directory / "outcomes.jsonl").write_text(OUTCOMES)
        options = ("--plan", "plan.toml", "--clock", START_TIME.isoformat(), "--recheck-interval", 2)
        self.run(
            "old", "cluster", "up", "--dir", ".", "--sites", site_count, *options, "--shards", shard_count
        )

    def run_steps(self, site_count: int, *steps: Callable[["Fleet"], None], shard_count: int = 1) -> None:
        """Run `steps` on a new cluster, and stop it."""
        self.create_cluster(site_count, shard_count)
        try:
            for run_step in steps:
                run_step(self)
        finally:
            self.run("new", "cluster", "down", "--dir", ".")

    def write_wide_inputs(self, dimension: int) -> None:
        """Write `wide.toml`, a plan whose `update` has `dimension` values, and matching outcomes."""
        (self.directory / "wide.toml").write_text(PLAN.replace("dimension = 2", f"dimension = {dimension}"))
        row = {"contract_id": "c0", "update": [1] * dimension}
        (self.directory / "outcomes.jsonl").write_text(f"{json.dumps(row)}\n")

    def release(self, version: Version, site: int, age_days: int, exit_code: int = 0) -> Any:
        window = TODAY - datetime.timedelta(days=age_days)
        arguments = ("release", "outcomes.jsonl", "--window", window, "--query", "tasks", "--query", "update")
        return self.run_as(version, "releaser", site, *arguments, exit_code=exit_code)

    def restart_node(self, version: Version, name: str) -> None:
        self.cluster.signal_node(name, signal.SIGTERM)
        self.run(version, "cluster", "start", name, "--dir", ".")

    def wait_until_ready(self, name: str) -> None:
        (node,) = self.cluster.topology.select_by_name([name])
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def is_ready() -> bool:
            try:
                opener.open(f"http://{node.metrics_address}/readyz", timeout=10).close()
            except OSError:
                return False
            return True

        wait_until(is_ready)

    def upgrade_nodes(self, *names: str) -> None:
        for name in names:
            self.restart_node("new", name)
            self.wait_until_ready(name)

    def elect_leader(
        self, group: str, versions: dict[str, Version], version: Version, is_halted: bool = False
    ) -> None:
        """Restart the leader of `group` until a member with `version` leads. A halted log is never ready."""
        for _ in range(20):
            leader = self.cluster.wait_for_leader(group)
            if versions[leader.name] == version:
                return
            self.restart_node(versions[leader.name], leader.name)
            if not is_halted:
                self.wait_until_ready(leader.name)
        self.check(False, f"no {version} member of {group} became the leader")
