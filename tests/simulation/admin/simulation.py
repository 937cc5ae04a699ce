"""The state of one run: the cluster, the oracle that observes it, and the backups."""

import contextlib
import datetime
import functools
from collections import Counter
from pathlib import Path
from typing import NamedTuple

from egressgate.errors import EgressGateError
from egressgate.privacy.payload import encode_grid_values
from egressgate.privacy.plan import decode_plan
from egressgate.releaser.client import ReleaseClient
from egressgate.transport.certificates import read_identity
from tests.simulation.admin.budget_check import Budget, compute_rho_cap
from tests.simulation.admin.cluster import FIRST_BUDGET, Cluster
from tests.simulation.admin.command_runner import CommandResult, CommandRunner
from tests.simulation.admin.directories import Snapshot
from tests.simulation.admin.facts import SHARDS, Fact
from tests.simulation.admin.oracle import TOTAL_STEP, Oracle, Submission
from tests.simulation.admin.stale_reader import StaleReader
from tests.simulation.runtime.disk import Backup
from tests.simulation.runtime.host import Host
from tests.simulation.system.checks import require
from tests.simulation.system.file_recorder import list_lost_files
from tests.support.roster_proof import assume_fresh_proof

# It outlasts an election and a rollback check. A command that waits for a stopped group uses all of it.
FAULT_TIMEOUT_SECONDS = 3.0


class ClusterBackup(NamedTuple):
    disks: dict[str, Backup]  # By host.
    owner_files: Snapshot
    facts: dict[str, set[Fact]]  # By holder.


class Simulation:
    def __init__(self, runner: CommandRunner, cluster: Cluster) -> None:
        self.runner = runner
        self.world = runner.world
        self.cluster = cluster
        rho_cap = compute_rho_cap(float(FIRST_BUDGET.epsilon), float(FIRST_BUDGET.delta))
        self.oracle = Oracle(Budget(rho_cap, FIRST_BUDGET.period_length), self.world.get_time_seconds)
        self.backups: dict[str, ClusterBackup] = {}
        self.options: set[str] = set()  # The arguments of `deploy` steps.
        self.timeout_seconds = FAULT_TIMEOUT_SECONDS
        self.counts: Counter[str] = Counter()
        self.message_count = 0  # Of the requests of commands, gates and the model log, and their replies.
        self.revoked_releaser_directory: Path | None = None  # A copy from before the newest revocation.
        self.revoked_readers: list[StaleReader] = []
        self.unfinished_replacement: str | None = None  # A member ID.
        self.last_roster_change: tuple[object, ...] = ()  # The arguments of a command that can be resumed.
        self.has_skipped_shard = False
        self.proposal_sha256: str | None = None
        self._open_submissions: dict[Fact, Submission] = {}  # Their releaser is running, or was killed.
        self.sent_checkpoints: set[bytes] = set()  # The texts that gates have sent to a running witness.
        self.checkpoints_before_restore: set[bytes] = set()  # `sent_checkpoints` at the gate's last restore.
        self.cosigned_checkpoints: set[bytes] = set()
        self.successor_recovery: Fact | None = None  # The last recovery that asked the gate for a successor.
        self.world.network.request_observers.append(self._observe_request)
        self.world.network.response_observers.append(self._observe_response)
        for host in cluster.list_hosts("gate"):
            host.drive.observe_sync = functools.partial(self._observe_sync, host)
            host.drive.observe_append = functools.partial(self._observe_append, host)

    def run_as(self, role: str, *arguments: object, directory: Path | None = None) -> CommandResult:
        """Run a command line with the configuration of `role`."""
        cluster = self.cluster
        directory = directory or (cluster.vendor_directory if role == "operator" else cluster.site_directory)
        options = ("--config", directory / f"{role}.toml")
        if arguments[1:2] in (("rotate-key",), ("revoke-certificate",)) and "--resume" not in arguments:
            self.last_roster_change = () if "--prepare" in arguments else arguments
        self.oracle.has_roster_command |= arguments[0] == "roster"
        if arguments[:2] != ("roster", "cancel"):
            options += ("--timeout", self.timeout_seconds)
        return self._check_result(arguments, self.runner.run_command(*arguments, *options))

    def release_window(self, window: datetime.date, directory: Path | None = None) -> CommandResult:
        """Submit new totals for every query of the plan, as `release` does once it has read its files."""
        directory = directory or self.cluster.site_directory
        serial = read_identity(directory / "releaser/tls/certificate.pem").serial
        fact = self.oracle.begin_release(window, serial)
        total, self._open_submissions[fact] = fact.number * TOTAL_STEP, fact.value

        async def submit_totals() -> CommandResult:
            async with ReleaseClient.from_config_file(directory / "releaser.toml") as client:
                plan = await client.fetch_plan(self.timeout_seconds)
                totals = {
                    each.name: encode_grid_values([total] * each.size) for each in decode_plan(plan).queries
                }
                report = await client.submit_totals(
                    plan, totals, window, timeout_seconds=self.timeout_seconds / 2
                )
            reasons = {
                f"{each.status}: {each.reason}" for each in report.releases if each.status != "delivered"
            }
            return CommandResult(report.exit_code, {"error": {"message": "; ".join(sorted(reasons))}})

        try:
            # A step's outage begins just after the roster's proof, so that it can leave unwitnessed releases.
            is_step = self.timeout_seconds == FAULT_TIMEOUT_SECONDS
            with assume_fresh_proof() if is_step else contextlib.nullcontext():
                result = self.runner.run_coroutine(submit_totals())
        except EgressGateError as error:
            result = CommandResult(error.exit_code, {"error": {"message": str(error)}})
        del self._open_submissions[fact]
        return self._check_result(("release",), result)

    def record_destroyed_files(self) -> None:
        shards = filter(self._is_current_shard, SHARDS) if self.has_skipped_shard else SHARDS
        hosts = [host for group in ("gate", *shards) for host in self.cluster.list_hosts(group)]
        self.oracle.record_remaining_files(
            {
                bytes(file.content)
                for host in hosts
                for path, file in host.drive.files.items()
                if "payloads" in path
            }
        )

    def _is_current_shard(self, shard: str) -> bool:
        """The owner can skip only a former shard."""
        logs = [host.program.log for host in self.cluster.list_hosts("gate")]
        return all(
            log.is_loaded and log.store.heads and log.store.state.chain.roster.mirror.shard == shard
            for log in logs
        )

    def _check_result(self, arguments: tuple[object, ...], result: CommandResult) -> CommandResult:
        description = f"`{' '.join(map(str, arguments))}` ended with {result}"
        self.world.trace_event(description)
        self.counts[f"commands with exit code {result.exit_code}"] += 1
        error = result.output.get("error", {})
        require(result.exit_code != 70, "internal-error", description)
        require("--help shows the usage" not in error.get("message", ""), "usage-error", description)
        # "rollback" tells the owner of a restored gate to recover it, and accuses nobody.
        is_accusation = result.exit_code == 1 and error.get("check") != "rollback"
        require(not is_accusation or self.oracle.may_fork, "false-accusation", description)
        return result

    def _observe_sync(self, host: Host, path: str) -> None:
        if path.startswith("payloads/") and path in host.drive.files:
            self.oracle.record_file(bytes(host.drive.files[path].content))

    def _observe_append(self, host: Host, path: str, data: bytes) -> None:
        if files := list_lost_files(host, path, data):
            self.record_destroyed_files()
            for file in files:
                self.oracle.record_logged_loss(file.sha256)

    def _observe_request(self, source: str, destination: str, request) -> None:
        process, _ = self.world.network.services.get(destination, (None, None))
        if process is not None and process.is_alive:
            self.message_count += not source.startswith("witness")
            self.oracle.observe_request(self.cluster.find_group(destination), request)
            if request.path == "/add-checkpoint" and source.startswith("gate"):
                self.sent_checkpoints.add(request.body.split(b"\n\n")[1])
            if request.path == "/v1/successor":
                self.successor_recovery = next(reversed(self.oracle.list_facts("recovery")), None)
            if request.path == "/v1/finish-recovery":  # The gate then admits a request that is still waiting.
                for submission in self._open_submissions.values():
                    submission.prohibitions = [
                        each for each in submission.prohibitions if each.kind != "restore"
                    ]

    def _observe_response(self, source: str, destination: str, request, response) -> None:
        self.message_count += not source.startswith("witness")
        if request.path == "/add-checkpoint" and response.status == 200:
            self.cosigned_checkpoints.add(request.body.split(b"\n\n")[1])
        self.oracle.observe_response(self.cluster.find_group(destination), request, response)
