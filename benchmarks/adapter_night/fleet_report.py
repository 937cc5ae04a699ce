"""Combines the results of separate machines, and computes each site's limit from the measured capacity."""

import argparse
import json
import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from itertools import zip_longest
from pathlib import Path
from typing import Any

from benchmarks.adapter_night import comparison
from benchmarks.adapter_night.arguments import list_fleet
from benchmarks.adapter_night.inputs import AdapterSite
from benchmarks.adapter_night.links import BYTES_PER_MBIT
from benchmarks.adapter_night.nights import CPU_SAMPLE_INTERVAL_SECONDS
from benchmarks.adapter_night.report import AdapterNightRecord, format_summary
from benchmarks.adapter_night.roofline import (
    PACKET_OVERHEAD,
    Rates,
    Roofline,
    SiteLimit,
    compute_network_seconds,
    compute_roofline,
)
from benchmarks.adapter_night.timeline import print_night
from benchmarks.fleet_measurements import compute_percentile
from benchmarks.fleet_night import QUERY_COUNT

_CAPACITY_INTERVAL_SECONDS = 3


@dataclass(frozen=True)
class TransferRound:
    """One server's or one site machine's part of a comparison, or of a pull."""

    system: str
    send_time: float
    size_bytes: int  # Of each site.
    seconds: dict[str, float]  # By the site's host.
    rates_mbit: list[float] = field(default_factory=list)  # What a TCP server received in each second.
    sha256_digests: list[str] = field(default_factory=list)  # Of the pulled models.


@dataclass(frozen=True)
class MachineResults:
    options: dict[str, Any]  # Of `provision`.
    host: str
    core_count: int
    rates: Rates | None  # Of a site machine or a store machine.
    nights: list[AdapterNightRecord]
    violations: list[str]
    rounds: list[TransferRound]


def merge_records(parts: Sequence[AdapterNightRecord]) -> AdapterNightRecord:
    """Combine the machines' records of one night. CPU time counts until the fleet's last receipt."""
    results = [result for part in parts for result in part.results]
    sample_index = math.ceil(max(result.seconds for result in results) / CPU_SAMPLE_INTERVAL_SECONDS)
    cpu_seconds, faults = Counter[str](), Counter[str]()
    for part in parts:
        samples = part.machines[0].cpu_samples
        cpu_seconds.update(samples[: sample_index + 1][-1])
        faults.update(part.measurements["faults"])
    arrived_copies = [copies for part in parts for copies in part.measurements.get("arrived_copies", ())]
    measurements = {
        "machine_count": len(parts),
        "cpu_seconds": {label: round(seconds, 3) for label, seconds in sorted(cpu_seconds.items())},
        "uplink_copies": round(sum(part.measurements["uplink_copies"] for part in parts), 3),
        "election_count": sum(part.measurements["election_count"] for part in parts),
        "max_site_copies": max(part.measurements["max_site_copies"] for part in parts),
        "arrived_copies": {
            f"p{rank}": compute_percentile(arrived_copies, rank / 100) for rank in (50, 99, 100)
        },
        "faults": faults,
    }
    for name in ("final_mib", "peak_mib"):
        measurements[name] = sum((Counter(part.measurements[name]) for part in parts), Counter())
    polls = [poll for part in parts for poll in part.polls]
    machines = [machine for part in parts for machine in part.machines]
    return replace(parts[0], results=results, polls=polls, measurements=measurements, machines=machines)


def measure_capacity(machines: Sequence[MachineResults]) -> dict[str, float]:
    """Return the bounds on the vendor's capacity, in Mbit/s with headers.

    A night without a store is over before TCP's rate settles, so it has only the stated link.
    """
    options = argparse.Namespace(**machines[0].options)
    bounds = {"link": options.vendor_mbit}
    if not options.store_hosts:
        return bounds
    synced_bytes = sum(
        machine.rates.synced_bytes for machine in machines if machine.host in options.store_hosts
    )
    data_fraction = 1 - options.parity / options.set_size
    bounds["disks"] = round(data_fraction * synced_bytes * PACKET_OVERHEAD / BYTES_PER_MBIT)
    server_rates = defaultdict[float, list[list[float]]](list)
    for part in (part for machine in machines for part in machine.rounds if part.rates_mbit):
        server_rates[part.send_time].append(part.rates_mbit)
    for rates in server_rates.values():
        totals = list(map(sum, zip_longest(*rates, fillvalue=0)))
        peak_mbit = max(
            sum(totals[start : start + _CAPACITY_INTERVAL_SECONDS]) for start in range(len(totals))
        )
        bounds["tcp"] = max(
            bounds.get("tcp", 0), round(PACKET_OVERHEAD * peak_mbit / _CAPACITY_INTERVAL_SECONDS)
        )
    return bounds


def compute_fleet_roofline(
    machines: Sequence[MachineResults], fleet: Sequence[AdapterSite], capacity_mbit: float
) -> Roofline:
    """Return the busiest site machine's roofline, with the limits of all sites."""
    site_hosts = machines[0].options["site_hosts"]
    rooflines = [
        compute_roofline(
            fleet[site_hosts.index(machine.host) :: len(site_hosts)],
            fleet,
            machine.rates,
            machine.core_count,
            capacity_mbit,
        )
        for machine in machines
        if machine.host in site_hosts
    ]
    return replace(
        max(rooflines, key=lambda roofline: roofline.compute_seconds("api")),
        site_limits={site: limit for roofline in rooflines for site, limit in roofline.site_limits.items()},
    )


def print_rounds(parts: Sequence[TransferRound], fleet: Sequence[AdapterSite], capacity_mbit: float) -> None:
    round_seconds = defaultdict[tuple[float, str, int], dict[str, float]](dict)
    for part in parts:
        round_seconds[part.send_time, part.system, part.size_bytes] |= part.seconds
    for (_, system, size_bytes), seconds in sorted(round_seconds.items()):
        limits = compute_network_seconds([site.link for site in fleet], size_bytes, capacity_mbit)
        slowdowns = [
            value / SiteLimit(0, 0, limits[host]).get_seconds("serve") for host, value in seconds.items()
        ]
        measurements = {
            f"p{rank}_slowdown": round(compute_percentile(slowdowns, rank / 100), 2) for rank in (50, 99, 100)
        }
        measurements |= {
            "seconds": seconds,
            "site_count": len(seconds),
            "size_mb": round(size_bytes / 1e6, 1),
        }
        comparison.print_measurements(system, measurements)


def print_report(machines: Sequence[MachineResults]) -> list[str]:
    """Return the errors: violations, undelivered releases, and pulls of different models."""
    fleet = list_fleet(Path(), Path(), argparse.Namespace(**machines[0].options))
    capacity_mbit = min((bounds := measure_capacity(machines)).values())
    roofline = compute_fleet_roofline(machines, fleet, capacity_mbit)
    print(json.dumps({"capacity_mbit": bounds, "roofline": roofline.list_terms()}))
    parts = [night for machine in machines for night in machine.nights]
    records = [
        merge_records([part for part in parts if part.start_time == start_time])
        for start_time in sorted({part.start_time for part in parts if part.results})
    ]
    errors = [violation for machine in machines for violation in machine.violations]
    violation_count, expected_count = len(errors), QUERY_COUNT * len(fleet)
    for index, record in enumerate(records):
        print_night(record, roofline)
        if (count := sum(result.delivered_count for result in record.results)) != expected_count:
            errors.append(f"night {index} has {count} delivered releases instead of {expected_count}")
    print(f"{violation_count} violations\n{format_summary(records, roofline)}")
    print_rounds(rounds := [part for machine in machines for part in machine.rounds], fleet, capacity_mbit)
    pulls = {(part.send_time, digest) for part in rounds for digest in part.sha256_digests}
    if len(pulls) != len(dict(pulls)):
        errors.append("the sites of one pull have different models, or none")
    return errors
