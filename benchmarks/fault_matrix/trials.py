"""One host's part of a run. Every host makes the same calls in the same order, and a barrier aligns them."""

import argparse
import collections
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
from benchmarks.fault_matrix.audits import time_audit_commands
from benchmarks.fault_matrix.barrier import Barrier
from benchmarks.fault_matrix.injection import FaultInjector
from benchmarks.fault_matrix.report import FAULT_FREE, HostNight, HostRecord
from benchmarks.fault_matrix.rows import (
    AUDITED_ROWS,
    ROWS,
    ROWS_AFTER_OUTAGE,
    Fault,
    Fleet,
    choose_faulty_sites,
)
from benchmarks.fault_matrix.store_site import StoreSite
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
OUTAGE_SECONDS = 10.0  # Of ROWS_AFTER_OUTAGE. Their fault arrives this long after the outage has ended.


class HostRun:
    def __init__(self, arguments: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self._arguments = arguments
        host, client_hosts = arguments.host, arguments.client_hosts
        self._all_nodes = load_topology(arguments.dir).nodes
        store_hosts = arguments.store_hosts
        self._site_count = len({node.site for node in self._all_nodes if node.site})
        sites = list_sites(arguments.dir, self._site_count, arguments.rows, arguments.seed, arguments.copies)
        store_sites = {store_host: sites.pop() for store_host in store_hosts}
        self._store = StoreSite(store_sites[host], arguments, stack) if host in store_hosts else None
        self._barrier = Barrier(host, sorted({node.host for node in self._all_nodes}) + store_hosts, stack)
        self._cluster = Cluster(arguments.dir)
        self._cluster.nodes = [
            node for node in self._all_nodes if node.host == host
        ]  # A store host has none.
        self._injector = FaultInjector(self._cluster, host, arguments.interface)
        self._barrier.exchange_values()  # Hosts that start together get equal shares of the leaders.
        stack.callback(self._cluster.stop_nodes)
        stack.callback(self._injector.remove_fault)
        self._cluster.restart_nodes()
        self._statuses = self._cluster.get_status()
        self._barrier.exchange_values()
        self._sites = sites[client_hosts.index(host) :: len(client_hosts)] if host in client_hosts else []
        if self._store:
            self._sites = [self._store.site]
        self._clients = FleetClients(self._sites, arguments, stack)
        self._results: list[SiteResult] = []
        self._record = HostRecord(is_store_host=host in store_hosts)
        self._election_counts: dict[int, int] = {}  # By process ID.
        self._window = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(MAX_NIGHT_COUNT - 1)
        self._count_elections(NO_FAULT)

    def run_trial(self, row: str, arrival: str, turn: int) -> None:
        """Run a fault-free night, a night with the fault and, after "peak", another with it still there."""
        if row in AUDITED_ROWS:
            self._time_audits()  # Each timed audit then has one new night to verify.
        self.run_night(FAULT_FREE, is_audited=row in AUDITED_ROWS)
        if row in ROWS_AFTER_OUTAGE:
            self._run_outage()
        fault = ROWS[row](self._inspect_fleet(turn))
        if self.run_night(row, arrival, fault) and arrival == "peak":
            self.run_night(row, "night before", fault)
        self._injector.remove_fault()
        self._barrier.exchange_values()
        self._wait_for_recovery()

    def run_night(
        self, row: str, arrival: str = "", fault: Fault = NO_FAULT, is_audited: bool = False
    ) -> bool:
        """Return whether every site finished before the timeout, which removes the fault."""
        if self._arguments.close_connections:
            self._close_idle_connections()
        if arrival == "before":
            self._injector.apply_fault(fault)
        night = self._create_night()
        timeout_seconds = self._arguments.timeout_seconds
        timer = threading.Timer(night.start_time + timeout_seconds - time.time(), self._injector.remove_fault)
        timer.daemon = True
        timer.start()
        delay_seconds = 0 if self._store else self._arguments.fleet_delay_seconds
        self._clients.schedule_night(dataclasses.replace(night, start_time=night.start_time + delay_seconds))
        labels = measure.label_processes(self._statuses) | self._clients.label_processes()
        time.sleep(max(0, night.start_time - time.time()))
        cpu_seconds = measure.read_cpu_seconds(labels)
        if arrival == "peak":
            time.sleep(max(0, night.start_time + self._arguments.peak_seconds - time.time()))
            self._injector.apply_fault(fault)
        is_rebooted = arrival == "peak" and self._arguments.host in fault.rebooted_hosts
        restart_seconds = time.time() - night.start_time if is_rebooted else 0
        self._clients.wait_for_releases()
        end_time = max(self._barrier.exchange_values(time.time()).values())
        timer.cancel()
        cpu_seconds = measure.sum_cpu_by_label(labels, cpu_seconds)
        record = self._record_night(self._clients, row, arrival, night, timeout_seconds)
        record.cpu_seconds = cpu_seconds
        record.restart_seconds = restart_seconds
        if is_audited or row in AUDITED_ROWS:
            record.audits = self._time_audits()
        election_counts = self._count_elections(fault)
        record.election_count, record.gate_election_count = election_counts.total(), election_counts["gate"]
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

    def _run_outage(self) -> None:
        """Log a night while no shard is reachable, so that every gate retries until the outage ends."""
        self._injector.apply_fault(self._inspect_fleet(0).cut_shards())
        night = dataclasses.replace(self._create_night(), wait_for="logged")
        self._clients.schedule_night(night)
        self._clients.wait_for_releases()
        self._record_night(self._clients, "outage", "logged only", night, RELEASE_TIMEOUT_SECONDS)
        time.sleep(max(0, night.start_time + OUTAGE_SECONDS - time.time()))
        self._injector.remove_fault()
        time.sleep(OUTAGE_SECONDS)

    def _close_idle_connections(self) -> None:
        if self._store:
            self._store.close_connections()
        elif not any(node.site for node in self._cluster.nodes):
            self._injector.close_site_connections()

    def _time_audits(self) -> list[tuple[float, int]]:
        names = choose_faulty_sites(self._all_nodes)
        audits = time_audit_commands([site.directory for site in self._sites if site.directory.name in names])
        self._barrier.exchange_values()
        return audits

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
        store_hosts = self._arguments.store_hosts
        if store_hosts:  # Faults of gates are aimed at the timed sites.
            sites = sorted({node.site for node in self._all_nodes if node.site})[-len(store_hosts) :]
            leader_names &= {node.name for node in self._all_nodes if node.site in (None, *sites)}
        return Fleet(
            self._all_nodes, leader_names, frozenset(self._arguments.client_hosts + store_hosts), turn
        )

    def _count_elections(self, fault: Fault) -> collections.Counter[str]:
        """Return this host's elections since the last call by role, without the nodes that cannot answer."""
        counts: collections.Counter[str] = collections.Counter()
        if self._arguments.host in fault.rebooted_hosts:
            self._statuses = self._cluster.get_status()
        skipped_names = {node.name for node in (*fault.stopped_nodes, *fault.slow_nodes)}
        for node in self._statuses:
            if node.group is not None and node.name not in skipped_names:
                total_count = int(measure.sum_metric([node], "raft_elections_total"))
                counts[node.role] += total_count - self._election_counts.get(node.pid, 0)
                self._election_counts[node.pid] = total_count
        return counts

    def _count_shard_leaves(self, shards: list[NodeStatus]) -> float:
        return sum(self._barrier.exchange_values(measure.sum_metric(shards, "shard_leaves_total")).values())

    def _wait_for_recovery(self) -> None:
        self._cluster.wait_until_ready()
        self._barrier.exchange_values()
        time.sleep(SETTLE_SECONDS)
        self._save_record()
        self._count_elections(NO_FAULT)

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
