"""Prints a night's summary and phases. It needs only results, which may come from several machines."""

import json
import statistics
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from benchmarks.adapter_night.clients import AdapterResult
from benchmarks.adapter_night.phases import PHASES
from benchmarks.adapter_night.roofline import Roofline
from benchmarks.fleet_clients import Poll
from benchmarks.fleet_night import HEADLINE_KEYS, summarize_night

_SLOWEST_SITE_COUNT = 4  # Of 340 sites, the fourth slowest is the p99.


@dataclass(frozen=True)
class AdapterNightRecord:
    kind: str  # A form, or "faults".
    start_time: float
    results: list[AdapterResult]
    polls: list[Poll]
    measurements: dict[str, Any]


def summarize_record(record: AdapterNightRecord, roofline: Roofline) -> dict[str, Any]:
    summary = summarize_night(record.results, record.polls, record.start_time)
    roofline_seconds, overlapped_seconds = roofline.compute_seconds(record.kind)
    sigma_ratios = sorted(round(each.sigma_ratio, 4) for each in record.results if each.sigma_ratio)
    return {
        "kind": record.kind,
        **summary,
        "roofline_seconds": round(roofline_seconds, 2),
        "overlapped_roofline_seconds": round(overlapped_seconds, 2),
        "p99_over_roofline": round(summary["p99_seconds"] / roofline_seconds, 2),
        "sigma_ratio_range": sigma_ratios[:1] + sigma_ratios[-1:],
        **record.measurements,
    }


def print_night(record: AdapterNightRecord, roofline: Roofline) -> None:
    print(json.dumps(summarize_record(record, roofline)))
    results = sorted(record.results, key=lambda result: result.seconds)
    selected = [
        ("largest", max(results, key=lambda result: result.contract_count)),
        ("median", results[(len(results) - 1) // 2]),
        *(("slowest", result) for result in results[-_SLOWEST_SITE_COUNT:]),
    ]
    means = [statistics.fmean(result.phase_seconds[phase] for result in results) for phase in PHASES]
    rows = [
        ["", "site", "contracts", "Mbit/s", "RTT_ms", "total", *PHASES],
        ["mean", "", "", "", "", *(f"{seconds:.2f}" for seconds in (sum(means), *means))],
    ]
    for label, each in selected:
        properties = (label, each.site, each.contract_count, each.link.rate_mbit, each.link.round_trip_ms)
        times = (each.seconds, *each.phase_seconds.values())
        rows.append([*map(str, properties), *(f"{seconds:.2f}" for seconds in times)])
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for row in rows:
        print(*map(str.rjust, row, widths), flush=True)


def print_median_nights(records: Sequence[AdapterNightRecord], roofline: Roofline) -> None:
    for kind in dict.fromkeys(record.kind for record in records):
        summaries = [summarize_record(record, roofline) for record in records if record.kind == kind]
        median = sorted(summaries, key=lambda summary: summary["p99_seconds"])[len(summaries) // 2]
        keys = (*HEADLINE_KEYS, "roofline_seconds", "p99_over_roofline")
        print(f"median {kind} night:", *(f"{key}={median[key]:g}" for key in keys))
