"""One machine's share of a run on separate machines. Each step writes its record beside the fleet's files."""

import argparse
import contextlib
import json
import time
import traceback
from collections.abc import Sequence

import msgspec

from benchmarks.adapter_night import comparison, services, weekly
from benchmarks.adapter_night.barrier import FleetBarrier
from benchmarks.adapter_night.faults import FAULT_KINDS
from benchmarks.adapter_night.fleet_report import TransferRound
from benchmarks.adapter_night.machine import Machine
from benchmarks.adapter_night.nights import run_night, start_clients
from benchmarks.adapter_night.roofline import get_form
from benchmarks.fleet_night import FleetClients

_NIGHT_KINDS = ("api", "serve", "command", *FAULT_KINDS)
STEP_NAMES = (*_NIGHT_KINDS, *comparison.SYSTEMS, "store", "merge", "pull")
_LEAD_SECONDS = 2  # From the last machine's arrival to a step's start.
_CONNECTION_SECONDS = 10  # For the start of a comparison's programs, and for their connections.


class StepRunner:
    def __init__(
        self,
        machine: Machine,
        vendor_hosts: Sequence[str],
        arguments: argparse.Namespace,
        barrier: FleetBarrier,
    ) -> None:
        self._machine, self._vendor_hosts = machine, vendor_hosts
        self._arguments, self._barrier = arguments, barrier
        self._directory = machine.cluster.directory
        self._clients: FleetClients | None = None  # Consecutive nights share them.
        self._client_stack = contextlib.ExitStack()

    def run_steps(self, names: Sequence[str]) -> list[str]:
        """Return the steps that failed. The other machines and the later steps continue."""
        failed_names = []
        for index, name in enumerate(names):
            self._barrier.start_step(index)
            try:
                self._run_step(name)
            except (Exception, SystemExit):
                traceback.print_exc()
                failed_names.append(name)
                self._stop_clients()
        self._stop_clients()
        return failed_names

    def _run_step(self, name: str) -> None:
        if name in _NIGHT_KINDS:
            return self._run_night(name)
        self._stop_clients()
        start_time = self._barrier.wait_for_machines() + _LEAD_SECONDS
        print(f"{name}: start_time={start_time:.1f}", flush=True)
        if name == "merge":
            return self._run_merge(f"week-{start_time:.0f}")
        return self._run_pulls(start_time) if name == "pull" else self._run_comparison(name, start_time)

    def _stop_clients(self) -> None:
        self._client_stack.close()
        self._clients = None

    def _run_night(self, kind: str) -> None:
        machine, arguments, index = self._machine, self._arguments, len(list(self._directory.glob("night-*")))
        (night_file := self._directory / f"night-{index:03}.json").touch()  # A failed night uses a window.
        self._clients = self._clients or start_clients(machine.sites, arguments, self._client_stack)
        lead_seconds = _LEAD_SECONDS + (arguments.read_lead_seconds + 1 if get_form(kind) == "serve" else 0)
        record = run_night(
            machine, self._clients, index, kind, arguments, lead_seconds=lead_seconds, barrier=self._barrier
        )
        night_file.write_bytes(msgspec.json.encode(record))
        seconds = max((result.seconds for result in record.results), default=0)
        print(
            f"{kind}: start_time={record.start_time:.1f} max_seconds={seconds:.2f}",
            f"total_seconds={time.time() - record.start_time:.0f} {dict(record.measurements['faults'])}",
            flush=True,
        )

    def _run_comparison(self, system: str, start_time: float) -> None:
        """Flower has one server, which times its --rounds. Plain TCP has one on each receiving machine."""
        machine, arguments = self._machine, self._arguments
        server_hosts, send_times = machine.ingest_hosts or self._vendor_hosts, []
        if "tcp" not in system:
            server_hosts = [services.STORE_HOST if system == "store" else server_hosts[0]]
        if "flower" not in system:
            send_times = [start_time + _CONNECTION_SECONDS]
        programs = []
        for index, server_host in enumerate(server_hosts):
            fleet = machine.fleet[index :: len(server_hosts)]
            if (sites := [site for site in machine.sites if site in fleet]) or machine.name == server_host:
                job = comparison.build_job(
                    system, self._directory, server_host, fleet, sites, arguments, send_times
                )
                programs.append(
                    (job, comparison.start_program(system, self._directory, job, arguments.peer_python))
                )
        for job, process in programs:
            for measurements in comparison.read_rounds(process):
                comparison.print_measurements(system, measurements)
                seconds, rates_mbit = measurements["seconds"], measurements.get("rates_mbit", [])
                send_time = send_times[0] if send_times else time.time()
                self._write_round(TransferRound(system, send_time, job.count_bytes(), seconds, rates_mbit))

    def _run_merge(self, label: str) -> None:
        if (machine := self._machine).name != self._vendor_hosts[0]:
            return
        if not (self._directory / "plan.toml").exists():
            weekly.initialize_model(self._directory, machine.fleet[0])
        weights = weekly.read_weights(self._directory)
        print(json.dumps(weekly.measure_merge(machine, label)), flush=True)
        step = weekly.read_weights(self._directory) - weights
        print(json.dumps(weekly.check_step(machine.fleet[0], step)), flush=True)

    def _run_pulls(self, start_time: float) -> None:
        if sites := self._machine.sites:
            pulls = weekly.pull_models(sites, start_time)
            seconds = {host: pull.seconds for host, pull in pulls.items()}
            comparison.print_measurements("pull", {"seconds": seconds})
            _, sizes_bytes, digests = zip(*pulls.values(), strict=True)
            self._write_round(TransferRound("pull", start_time, max(sizes_bytes), seconds, [], [*{*digests}]))

    def _write_round(self, record: TransferRound) -> None:
        (self._directory / f"round-{record.send_time:.0f}.json").write_bytes(msgspec.json.encode(record))
