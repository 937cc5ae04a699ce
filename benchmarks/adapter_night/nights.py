"""Runs and measures one machine's share of a night."""

import argparse
import contextlib
import datetime
import operator
import os
import time
from collections.abc import Sequence

from benchmarks import fleet_measurements as measure
from benchmarks.adapter_night.barrier import FleetBarrier
from benchmarks.adapter_night.clients import AdapterNight, serve_site_auditor, serve_site_releaser
from benchmarks.adapter_night.faults import PeakFaults, reset_vendor_connections
from benchmarks.adapter_night.inputs import AdapterSite, count_payload_bytes
from benchmarks.adapter_night.machine import Machine
from benchmarks.adapter_night.memory import reset_peak_memory, sum_memory_by_label
from benchmarks.adapter_night.nodes import start_machine_programs
from benchmarks.adapter_night.report import AdapterNightRecord, MachineUsage
from benchmarks.adapter_night.roofline import get_form
from benchmarks.fleet_night import FleetClients
from egressgate.cluster.topology import TOPOLOGY_FILE_NAME

_POLL_INTERVAL_SECONDS = 0.005
CPU_SAMPLE_INTERVAL_SECONDS = 0.25


def start_clients(
    sites: Sequence[AdapterSite], arguments: argparse.Namespace, stack: contextlib.ExitStack
) -> FleetClients:
    return FleetClients(sites, arguments, stack, serve_site_releaser, serve_site_auditor, 1)


def run_night(
    machine: Machine,
    clients: FleetClients,
    night_index: int,
    kind: str,
    arguments: argparse.Namespace,
    *,
    lead_seconds: float = 0,
    barrier: FleetBarrier | None = None,
) -> AdapterNightRecord:
    """It starts `lead_seconds` after all machines' preparation, and ends with their last release."""
    with contextlib.ExitStack() as stack:
        faults = PeakFaults(machine, kind, machine.fleet[0].seed + night_index, stack)
        nodes = machine.cluster.get_status()
        labels = machine.label_processes(nodes) | clients.label_processes()
        labels |= dict.fromkeys(machine.link_pids, "links")
        reset_peak_memory(labels)
        survivors = [node for node in nodes if node.name not in faults.victim_names]
        election_count = measure.sum_metric(survivors, "raft_elections_total")
        for site in machine.sites if arguments.close_connections else ():
            reset_vendor_connections(site.link)
        start_time = (barrier.wait_for_machines() if barrier else time.time()) + lead_seconds
        # A run may pass midnight, so the windows count back from the day on which the fleet was provisioned.
        provision_time = (machine.cluster.directory / TOPOLOGY_FILE_NAME).stat().st_mtime
        first_window = datetime.datetime.fromtimestamp(provision_time, datetime.UTC).date()
        night = AdapterNight(
            window=first_window - datetime.timedelta(days=night_index),
            start_time=start_time,
            is_single_query=False,
            form=get_form(kind),
            read_lead_seconds=arguments.read_lead_seconds,
        )
        clients.schedule_night(night)
        arrived_bytes = machine.read_arrived_bytes() if barrier and machine.sites else []

        time.sleep(max(0, start_time - time.time() - 0.05))
        cpu_seconds, initial_bytes = measure.read_cpu_seconds(labels), machine.read_uploaded_bytes()
        cpu_samples, usage_samples = [], []
        while not clients.have_releases_ended() or (barrier and not barrier.have_machines_arrived()):
            time.sleep(_POLL_INTERVAL_SECONDS)
            faults.apply_due_faults(initial_bytes)
            if time.time() > start_time + len(cpu_samples) * CPU_SAMPLE_INTERVAL_SECONDS:
                cpu_samples.append(measure.sum_cpu_by_label(labels, cpu_seconds))
                usage_samples.append(machine.read_usage())
        clients.wait_for_releases()
        sent_bytes = map(operator.sub, machine.read_uploaded_bytes(), initial_bytes) if machine.sites else [0]
        payload_bytes = count_payload_bytes(machine.fleet[0].build_plan())
        copies = [size_bytes / payload_bytes for size_bytes in sent_bytes]
        measurements = {
            "cpu_seconds": measure.sum_cpu_by_label(labels, cpu_seconds),
            "uplink_copies": round(sum(copies) / len(machine.fleet), 4 if barrier else 3),
            "max_site_copies": round(max(copies), 2),
            "election_count": int(measure.sum_metric(survivors, "raft_elections_total") - election_count),
            "load_average": round(os.getloadavg()[0]),
            "faults": faults.count_faults(),
            **sum_memory_by_label(labels),
        }
        if arrived_bytes:
            sizes_bytes = map(operator.sub, machine.read_arrived_bytes(), arrived_bytes)
            measurements["arrived_copies"] = [round(size / payload_bytes, 2) for size in sizes_bytes]
        if faults.power_loss_time:
            measurements["faults"]["at_seconds"] = round(faults.power_loss_time - start_time, 1)
    if faults.victim_names:
        start_machine_programs(machine)
    usage = MachineUsage(
        machine.name, [site.directory.name for site in machine.sites], usage_samples, cpu_samples
    )
    time.sleep(1)  # Polls that began during the burst must end.
    return AdapterNightRecord(
        kind, start_time, clients.collect_results(), clients.collect_polls(), measurements, [usage]
    )
