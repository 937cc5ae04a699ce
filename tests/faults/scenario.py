"""One fault test's cluster, recording proxy and clients. `verify_history` runs the checker."""

import asyncio
import contextlib
import datetime
import functools
import itertools
import re
import time
from collections import defaultdict
from collections.abc import Coroutine, Iterator, Sequence
from pathlib import Path
from typing import Any
from unittest import mock

from egressgate.aggregator.deferrals import DeferralError
from egressgate.aggregator.inspection import recompute_version
from egressgate.aggregator.results import VersionResult
from egressgate.aggregator.session import run_operation
from egressgate.audit.reports.report import AuditReport
from egressgate.cluster import local
from egressgate.cluster.local import ClusterOptions, provision_local_cluster
from egressgate.cluster.ports import LOOPBACK_HOST, allocate_ports
from egressgate.errors import EgressGateError
from egressgate.provision.layout import VendorLayout
from egressgate.releaser.reports import ReleaseReport
from egressgate.replay import replay_releases
from tests.faults.cluster import FaultyCluster
from tests.faults.network import ForwardedNetwork
from tests.history.background_loop import BackgroundLoop
from tests.history.checker import Report, check_history
from tests.history.events import QuorumLoss
from tests.history.leak_checks import list_canary_encodings, list_total_encodings
from tests.history.log_reader import record_final_state
from tests.history.recorder import Recorder
from tests.load.administration import ERASED_INPUT_TEXT
from tests.load.clients import Batch, Merger, open_site_clients
from tests.load.proxy_setup import configure_proxies, start_proxy
from tests.load.workload import FILE_PLAN, has_payload_files, mark_payload_files
from tests.support.cluster import SITE, RunningCluster, wait_until
from tests.support.machines import Balancer
from tests.support.replay import enable_replay

OTHER_SITE = "site-0001"
GATE, SHARD, MODEL_LOG = f"{SITE}-gate", "shard-0", "model-log"
GROUPS = [GATE, SHARD, MODEL_LOG]
WITNESSES = [f"witness-{index}" for index in range(4)]

# For a call that must succeed, and for one that must not.
SUCCESS_TIMEOUT_SECONDS = 60
FAILURE_TIMEOUT_SECONDS = 2
LOAD_TIMEOUT_SECONDS = 3

ERROR_LINE_PATTERN = re.compile(r'^(?:Traceback|.*"level": "(?:error|critical)").*', re.MULTILINE)
DISK_ERROR_PATTERN = re.compile(r"Errno (5|27|28)\b|disk I/O error")


def get_statuses(report: ReleaseReport) -> set[str]:
    return {release.status for release in report.releases}


def provision_ingest_nodes(directory: Path, options: ClusterOptions) -> str:
    """Provision a local cluster with a public URL and two ingest nodes, and return that URL."""
    public_address, *addresses = (f"{LOOPBACK_HOST}:{port}" for port in allocate_ports(3))
    public_url = f"https://{public_address}/egress"
    with mock.patch.object(local, "VendorLayout", functools.partial(VendorLayout, public_url=public_url)):
        provision_local_cluster(directory, options)
    RunningCluster(directory).run_as("operator", "vendor", "add-ingest", ",".join(addresses))
    return public_url


class Scenario:
    def __init__(
        self,
        directory: Path,
        options: ClusterOptions,
        has_forwarders: bool,
        stack: contextlib.ExitStack,
        balancer_type: type[Balancer] | None = None,
    ) -> None:
        """Start everything, and register its shutdown with `stack`. A balancer gets two ingest nodes."""
        (directory / "history").mkdir()
        if balancer_type is None:
            provision_local_cluster(directory, options)
        else:
            public_url = provision_ingest_nodes(directory, options)
            stack.enter_context(balancer_type(RunningCluster(directory), public_url))
        if options.plan is FILE_PLAN:
            mark_payload_files(directory)
        self.cluster = cluster = FaultyCluster(directory)
        self.recorder = stack.enter_context(Recorder(directory / "history" / "test.jsonl"))
        gates = [node for node in cluster.nodes if node.site]
        ports = zip(gates, allocate_ports(len(gates)), strict=True)
        configure_proxies(directory, {gate.name: f"http://{LOOPBACK_HOST}:{port}" for gate, port in ports})
        self.sites = sorted({gate.site for gate in gates})
        self.proxy = stack.enter_context(
            contextlib.closing(start_proxy(directory, self.sites, self.recorder))
        )
        if has_forwarders:
            self.network = stack.enter_context(contextlib.closing(ForwardedNetwork(cluster)))
        stack.callback(cluster.stop_nodes)
        stack.callback(cluster.kill_nodes, *(node.name for node in cluster.nodes))
        cluster.restore_service()

        self.loop = stack.enter_context(contextlib.closing(BackgroundLoop()))
        client_stack = contextlib.AsyncExitStack()
        stack.callback(lambda: self.loop.run_task(client_stack.aclose()))
        self.clients = {
            site: self.loop.run_task(
                client_stack.enter_async_context(open_site_clients(directory, site, self.recorder))
            )
            for site in self.sites
        }
        self.merger = Merger(directory, self.recorder)
        self._labels = (f"test-{index}" for index in itertools.count())
        self._load_tasks: list[asyncio.Task[None]] = []
        stack.callback(self.stop_load)
        self.replay_key_file: Path | None = None
        self.may_lack_replay_records = False  # A test sets it if it replaces every disk of the gate.

    def enable_replay(self) -> None:
        """`verify_history` then replays the first site, all of whose releases must follow this call."""
        self.replay_key_file = enable_replay(self.cluster, self.cluster.directory / "replay.key")

    def start_load(
        self,
        sites: Sequence[str] | None = None,
        has_merges: bool = True,
        timeout_seconds: float = LOAD_TIMEOUT_SECONDS,
    ) -> None:
        """Run mergers, and a releaser and an auditor for each of `sites` (default: all)."""

        async def start_tasks() -> None:
            loops = [self.merger.merge_forever(1, timeout_seconds)] if has_merges else []
            for clients in map(self.clients.get, self.sites if sites is None else sites):
                loops.append(clients.release_forever(0.1, (1, 1, 2, 4), timeout_seconds))
                loops.append(clients.audit_forever(0.5, timeout_seconds))
            self._load_tasks += map(asyncio.create_task, loops)

        self.loop.run_task(start_tasks())

    def stop_load(self) -> None:
        async def cancel_tasks() -> None:
            while self._load_tasks:
                task = self._load_tasks.pop()
                task.cancel()
                with contextlib.suppress(asyncio.CancelledError):
                    await task

        self.loop.run_task(cancel_tasks())

    def run_concurrently(self, calls: Sequence[Coroutine[Any, Any, Any]]) -> list[Any]:
        return [future.result() for future in [self.loop.start_task(call) for call in calls]]

    def take_batch(self, query_count: int = 2, site: str = SITE) -> Batch:
        async def take_in_loop() -> Batch:
            return self.clients[site].take_batch(query_count)

        return self.loop.run_task(take_in_loop())

    def release(
        self, batch: Batch | None = None, status: str = "delivered", site: str = SITE, input_index: int = 0
    ) -> ReleaseReport:
        """Release `batch`, by default a new one, and require `status` for all of its queries."""
        timeout_seconds = FAILURE_TIMEOUT_SECONDS if status == "pending" else SUCCESS_TIMEOUT_SECONDS
        batch = batch or self.take_batch(site=site)
        wait_for = "logged" if status == "logged" else "delivered"
        call = self.clients[site].release_batch(batch, timeout_seconds, input_index, wait_for)
        report = self.loop.run_task(call)
        assert get_statuses(report) == {status}, report.releases
        return report

    def merge(self) -> VersionResult:
        """A merge that finds only releases whose files are still on their way asks to be repeated."""
        label, deadline = next(self._labels), time.monotonic() + SUCCESS_TIMEOUT_SECONDS
        while has_payload_files(self.cluster.directory):
            try:
                return self.loop.run_task(self.merger.merge_or_raise(label, deadline - time.monotonic()))
            except DeferralError as error:
                if "follow a payload file" not in str(error) or time.monotonic() >= deadline:
                    raise
        result = self.loop.run_task(self.merger.merge(label, SUCCESS_TIMEOUT_SECONDS))
        assert result is not None, "the merge did not finish"
        return result

    def audit(self, site: str = SITE) -> AuditReport:
        report = self.loop.run_task(self.clients[site].run_audit(FAILURE_TIMEOUT_SECONDS))
        assert report is not None, "the audit did not finish"
        return report

    def require_incomplete_audit(self, check: str, covered_index: int = 0) -> None:
        """The audit accuses no one, warns of `check`, and still lists the entry at `covered_index`."""
        report = self.audit()
        assert (report.exit_code, report.violations) == (75, [])
        assert check in {finding.check for finding in report.warnings} and report.tree_size > covered_index
        # Only a lost quorum can leave releases in flight that the witnesses hold and the gate does not serve.
        assert check != "unavailable" or report.unread_entry_count == 0

    def require_progress(self) -> None:
        """Every site delivers a new release, and a merge succeeds."""
        for site in self.sites:
            self.release(site=site)
        self.merge()

    def wait_for_delivery(self, min_size: int = 0) -> None:
        """Wait, with no client, until the first site has delivered its log of `min_size` or more entries."""

        def is_delivered() -> bool:
            metrics = self.cluster.read_metrics(self.cluster.get_leader(GATE))
            return metrics["log_delivered_size"] == metrics["log_size"] >= min_size

        wait_until(is_delivered)

    @contextlib.contextmanager
    def record_quorum_loss(self) -> Iterator[None]:
        """Tell the checker that the first site has no gate quorum during the block."""
        started_at = time.time()
        yield
        self.recorder.write_event(QuorumLoss(SITE, started_at, time.time()))

    def verify_history(self, max_stall_seconds: float | None = None, may_lack_inputs: bool = False) -> Report:
        """Restart what is stopped, finish the history, and require that it has no violation.

        With `may_lack_inputs`, a version whose inputs are erased need not be recomputed.
        """
        self.cluster.restore_service()
        self.stop_load()
        self.require_progress()
        version = self.loop.run_task(self.merger.merge("final", SUCCESS_TIMEOUT_SECONDS, is_quorum_up=True))
        for site, clients in self.clients.items():
            record_final_state(self.recorder, self.cluster.get_config("auditor", site))
            self.loop.run_task(clients.run_audit(SUCCESS_TIMEOUT_SECONDS, is_quorum_up=True))
        report = check_history([self.recorder.path], process_count=1, max_stall_seconds=max_stall_seconds)
        assert not report.violations and not report.skipped_checks, report.format_summary()
        # The checker shows what each version lists. Recomputing shows that the model used nothing else.
        for number in range(1, version.version + 1):
            try:
                run_operation(
                    self.cluster.operator_config, lambda session, n=number: recompute_version(session, n)
                )
            except EgressGateError as error:
                if not (may_lack_inputs and ERASED_INPUT_TEXT in str(error)):
                    raise
        if self.replay_key_file is not None:
            self._check_replays(self.replay_key_file)
        self._check_stored_secrets()
        self._check_node_logs()
        return report

    def _check_replays(self, key_file: Path) -> None:
        """Each release is identical to exactly one of the two inputs, unless a refill has lost its record."""
        statuses, config_file = (
            defaultdict[tuple[int, int], list[str]](list),
            self.cluster.get_config("auditor"),
        )
        for path in self.clients[SITE].inputs:
            report = replay_releases(
                config_file, path, datetime.date.min, datetime.date.max, key_file=key_file
            )
            for row in report.releases:
                statuses[row.generation, row.index].append(row.status)
        assert statuses
        for position, pair in statuses.items():
            is_lost = self.may_lack_replay_records and pair == ["no-record"] * 2
            assert is_lost or sorted(pair) == ["identical", "other-input"], (position, pair)

    def _check_node_logs(self) -> None:
        """A restart must not hide a crash or a failed handler, unless an injected disk error caused it."""
        for path in (self.cluster.directory / "logs").iterdir():
            errors = ERROR_LINE_PATTERN.findall(path.read_text())
            assert [line for line in errors if not DISK_ERROR_PATTERN.search(line)] == [], path

    def _check_stored_secrets(self) -> None:
        """Un-noised totals and raw values must not reach the disk or the log of any node."""
        all_secrets = [secrets for clients in self.clients.values() for secrets in clients.secrets]
        patterns = [
            list_canary_encodings(canary)[0] for secrets in all_secrets for canary in secrets.canaries
        ]
        patterns += [
            p for secrets in all_secrets for t in secrets.totals for p in list_total_encodings(t)[:2]
        ]
        directories = [self.cluster.get_data_directory(node.name) for node in self.cluster.nodes]
        directories.append(self.cluster.directory / "logs")
        checked_paths = set()
        # A replica that is still copying renames its partial files, so list until no new file appears.
        while paths := {p for each in directories for p in each.rglob("*") if p.is_file()} - checked_paths:
            checked_paths |= paths
            for path in paths:
                with contextlib.suppress(FileNotFoundError):
                    contents = path.read_bytes()
                    assert [each for each in patterns if each in contents] == [], f"{path} holds a secret"
