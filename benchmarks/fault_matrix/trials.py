"""One host's part of a run. Every host makes the same calls in the same order, and a barrier aligns them."""

import argparse
import contextlib
import copy
import dataclasses
import datetime
import json
import threading
import time
from pathlib import Path

import msgspec

from benchmarks import fleet_measurements as measure
from benchmarks.fault_matrix.barrier import Barrier
from benchmarks.fault_matrix.injection import FaultInjector
from benchmarks.fault_matrix.report import FAULT_FREE, HostNight, HostRecord
from benchmarks.fault_matrix.rows import ROWS, Fault, Fleet
from benchmarks.fleet_clients import POLL_INTERVAL_SECONDS, RELEASE_TIMEOUT_SECONDS, Night, SiteResult
from benchmarks.fleet_hosts import MAX_NIGHT_COUNT
from benchmarks.fleet_night import QUERY_COUNT, FleetClients, list_sites, record_history
from egressgate.cluster.control import Cluster, NodeStatus
from egressgate.cluster.topology import load_topology
from tests.history.checker import check_history

LEAD_SECONDS = 1.0  # From a barrier to the night. A fault that arrives "before" is applied at the barrier.
SETTLE_SECONDS = 2.0
NO_FAULT = Fault()
OUTAGE_NIGHT_COUNT = 7


class HostRun:
    def __init__(self, arguments: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self._arguments = arguments
        host, client_hosts = arguments.host, arguments.client_hosts
        self._all_nodes = load_topology(arguments.dir).nodes
        self._barrier = Barrier(host, sorted({node.host for node in self._all_nodes}), stack)
        self._cluster = Cluster(arguments.dir, host)
        self._injector = FaultInjector(self._cluster, host, arguments.interface)
        self._barrier.exchange_values()  # Hosts that start together get equal shares of the leaders.
        stack.callback(self._cluster.stop_nodes)
        stack.callback(self._injector.remove_fault)
        self._cluster.restart_nodes()
        self._statuses = self._cluster.get_status()
        self._barrier.exchange_values()
        self._site_count = len({node.site for node in self._all_nodes if node.site})
        sites = list_sites(arguments.dir, self._site_count, arguments.rows, arguments.seed, arguments.copies)
        self._sites = sites[client_hosts.index(host) :: len(client_hosts)] if host in client_hosts else []
        self._clients = FleetClients(self._sites, arguments, stack)
        self._results: list[SiteResult] = []
        self._record = HostRecord()
        self._election_counts: dict[str, float] = {}
        self._window = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(MAX_NIGHT_COUNT - 1)
        self._election_count = self._count_elections(NO_FAULT)

    def run_trial(self, row: str, arrival: str, turn: int) -> None:
        """Run a fault-free night, a night with the fault and, after "peak", another with it still there."""
        self.run_night(FAULT_FREE)
        fault = ROWS[row](self._inspect_fleet(turn))
        if self.run_night(row, arrival, fault) and arrival == "peak":
            self.run_night(row, "night before", fault)
        self._injector.remove_fault()
        self._barrier.exchange_values()
        self._wait_for_recovery()

    def run_night(self, row: str, arrival: str = "", fault: Fault = NO_FAULT) -> bool:
        """Return whether every site finished before the timeout, which removes the fault."""
        night = self._create_night()
        timeout_seconds = self._arguments.timeout_seconds
        timer = threading.Timer(night.start_time + timeout_seconds - time.time(), self._injector.remove_fault)
        timer.daemon = True
        timer.start()
        self._clients.schedule_night(night)
        if arrival == "before":
            self._injector.apply_fault(fault)
        labels = {node.pid: node.role for node in self._statuses} | self._clients.label_processes()
        time.sleep(max(0, night.start_time - time.time()))
        cpu_seconds = measure.read_cpu_seconds(labels)
        if arrival == "peak":
            time.sleep(max(0, night.start_time + self._arguments.peak_seconds - time.time()))
            self._injector.apply_fault(fault)
        self._clients.wait_for_releases()
        end_time = max(self._barrier.exchange_values(time.time()).values())
        timer.cancel()
        cpu_seconds = measure.sum_cpu_by_label(labels, cpu_seconds)
        record = self._record_night(self._clients, row, arrival, night, timeout_seconds)
        record.cpu_seconds = cpu_seconds
        record.election_count = self._count_elections(fault) - self._election_count
        self._election_count += record.election_count
        # The fault stays until a poll that began at the end of the night has had time to be slow.
        time.sleep(max(0, end_time + POLL_INTERVAL_SECONDS - time.time()))
        return end_time < night.start_time + timeout_seconds

    def run_drain(self) -> None:
        """Log seven nights while no shard is reachable, then time the drain.

        The sites of one releaser process on each host have no backlog, and release as the outage ends.
        """
        backlogged, current = copy.copy(self._clients), copy.copy(self._clients)
        backlogged.releasers, current.releasers = self._clients.releasers[:-1], self._clients.releasers[-1:]
        shards = [node for node in self._statuses if node.role == "aggregator"]
        first_count = self._count_shard_leaves(shards)
        self._injector.apply_fault(self._inspect_fleet(0).cut_shards())
        for _ in range(OUTAGE_NIGHT_COUNT):
            night = dataclasses.replace(self._create_night(), wait_for="logged")
            backlogged.schedule_night(night)
            backlogged.wait_for_releases()
            self._barrier.exchange_values()
            record = self._record_night(backlogged, "drain", "logged only", night, RELEASE_TIMEOUT_SECONDS)
        backlogged_count = sum(self._barrier.exchange_values(len(record.sites)).values())
        night_count = OUTAGE_NIGHT_COUNT * backlogged_count + self._site_count - backlogged_count
        replica_count = sum(node.group == "shard-0" for node in self._all_nodes)
        expected_count = first_count + replica_count * QUERY_COUNT * night_count
        night = self._create_night()
        current.schedule_night(night)
        time.sleep(max(0, night.start_time - time.time()))
        self._injector.remove_fault()
        while self._count_shard_leaves(shards) < expected_count:
            time.sleep(0.1)
        drain_seconds = time.time() - night.start_time
        current.wait_for_releases()
        self._record_night(current, "drain", "no backlog", night, RELEASE_TIMEOUT_SECONDS)
        peaks = self._barrier.exchange_values({node.name: _read_peak_mib(node) for node in self._statuses})
        peak_mib = {
            role: max(peaks[node.host][node.name] for node in self._all_nodes if node.role == role)
            for role in ("gate", "aggregator")
        }
        self._print_progress(
            backlogged_count=backlogged_count, drain_seconds=round(drain_seconds, 2), peak_mib=peak_mib
        )
        self._wait_for_recovery()

    def check_history(self) -> None:
        """Check this host's sites. The nodes keep running until every host has read its final logs."""
        self._save_record()
        self._record.violation_count = sum(
            poll.state in ("violation", "upgrade-needed") for poll in self._record.polls
        )
        history_file = self._arguments.dir / "history.jsonl"
        record_history(history_file, self._sites, self._results, self._clients)
        self._barrier.exchange_values()
        self._cluster.stop_nodes()
        if self._sites:
            report = check_history([history_file], max_clock_offset_seconds=1)
            print(report.format_summary(), flush=True)
            self._record.violation_count += len(report.violations)
        self._write_record()

    def _create_night(self) -> Night:
        start_time = max(self._barrier.exchange_values(time.time()).values()) + LEAD_SECONDS
        self._window += datetime.timedelta(days=1)
        return Night(self._window, start_time, self._arguments.single_query, self._arguments.concurrency)

    def _record_night(
        self, clients: FleetClients, row: str, arrival: str, night: Night, timeout_seconds: float
    ) -> HostNight:
        results = clients.collect_results()
        self._results += results
        sites = {result.site: (round(result.seconds, 4), result.delivered_count) for result in results}
        self._record.nights.append(HostNight(row, arrival, night.start_time, timeout_seconds, sites))
        maxima = self._barrier.exchange_values(max((result.seconds for result in results), default=0))
        self._print_progress(row=row, arrival=arrival, max_seconds=round(max(maxima.values()), 2))
        return self._record.nights[-1]

    def _inspect_fleet(self, turn: int) -> Fleet:
        names = self._barrier.exchange_values(
            [node.name for node in self._cluster.get_status() if node.is_leader]
        )
        leader_names = {name for host_names in names.values() for name in host_names}
        return Fleet(self._all_nodes, leader_names, frozenset(self._arguments.client_hosts), turn)

    def _count_elections(self, fault: Fault) -> int:
        """Return the sum of this host's counters, with the last value read for a node that cannot answer."""
        skipped_names = {node.name for node in (*fault.stopped_nodes, *fault.slow_nodes)}
        for node in self._statuses:
            if node.group is not None and node.name not in skipped_names:
                self._election_counts[node.name] = measure.sum_metric([node], "raft_elections_total")
        return int(sum(self._election_counts.values()))

    def _count_shard_leaves(self, shards: list[NodeStatus]) -> float:
        return sum(self._barrier.exchange_values(measure.sum_metric(shards, "shard_leaves_total")).values())

    def _wait_for_recovery(self) -> None:
        self._cluster.wait_until_ready()
        self._barrier.exchange_values()
        time.sleep(SETTLE_SECONDS)
        self._save_record()
        self._election_count = self._count_elections(NO_FAULT)

    def _save_record(self) -> None:
        self._record.polls += self._clients.collect_polls()
        self._write_record()

    def _write_record(self) -> None:
        self._arguments.output.write_bytes(msgspec.json.encode(self._record))

    def _print_progress(self, **fields: object) -> None:
        if self._barrier.is_server:
            print(json.dumps(fields), flush=True)


def _read_peak_mib(node: NodeStatus) -> int:
    return int(Path(f"/proc/{node.pid}/status").read_text().partition("VmHWM:")[2].split()[0]) // 1024
