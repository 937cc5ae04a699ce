"""A night's record and its summary. It needs only results, which may come from several machines."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from benchmarks.adapter_night.clients import AdapterResult
from benchmarks.adapter_night.roofline import Roofline
from benchmarks.fleet_clients import Poll
from benchmarks.fleet_measurements import compute_percentile
from benchmarks.fleet_night import summarize_night

_SHORT_LABELS = {
    "aggregator": "shard",
    "aggregator-worker": "workers",
    "gate": "follower",
    "gate-leader": "leader",
    "roster_proof": "roster",
    "totals_upload": "totals",
    "replication": "raft",
    "cosigning": "cosign",
    "reading": "read",
}


@dataclass(frozen=True)
class MachineUsage:
    """Both lists have one sample for each `CPU_SAMPLE_INTERVAL_SECONDS` of the night."""

    name: str
    site_names: list[str]
    counter_samples: list[dict[str, float]]  # Of `Machine.read_usage`.
    cpu_samples: list[dict[str, float]]  # CPU seconds since the night's start, by process label.


@dataclass(frozen=True)
class AdapterNightRecord:
    kind: str  # A form, or one of `FAULT_KINDS`.
    start_time: float
    results: list[AdapterResult]
    polls: list[Poll]
    measurements: dict[str, Any]
    machines: list[MachineUsage]


def compute_slowdown(
    result: AdapterResult, roofline: Roofline, kind: str, *, shares_cores: bool = False
) -> float:
    return result.seconds / roofline.site_limits[result.site].get_seconds(kind, shares_cores=shares_cores)


def summarize_record(record: AdapterNightRecord, roofline: Roofline) -> dict[str, Any]:
    summary = summarize_night(record.results, record.polls, record.start_time)
    roofline_seconds, overlapped_seconds = roofline.compute_seconds(record.kind)
    sigma_ratios = sorted(round(each.sigma_ratio, 4) for each in record.results if each.sigma_ratio)
    slowdowns = [compute_slowdown(result, roofline, record.kind) for result in record.results]
    shared_slowdowns = [
        compute_slowdown(result, roofline, record.kind, shares_cores=True) for result in record.results
    ]
    return {
        "kind": record.kind,
        **summary,
        **{
            f"{name}_slowdown": round(compute_percentile(slowdowns, fraction), 2)
            for name, fraction in (("p50", 0.5), ("p99", 0.99), ("max", 1))
        },
        "p99_slowdown_on_shared_cores": round(compute_percentile(shared_slowdowns, 0.99), 2),
        "roofline_seconds": round(roofline_seconds, 2),
        "overlapped_roofline_seconds": round(overlapped_seconds, 2),
        "p99_over_roofline": round(summary["p99_seconds"] / roofline_seconds, 2),
        "sigma_ratio_range": sigma_ratios[:1] + sigma_ratios[-1:],
        **record.measurements,
    }


def format_summary(records: Sequence[AdapterNightRecord], roofline: Roofline) -> str:
    """Return about 500 characters for each kind: every night's p99, and the details of the median night."""
    lines = []
    for kind in dict.fromkeys(record.kind for record in records):
        nights = [(summarize_record(record, roofline), record) for record in records if record.kind == kind]
        summaries = [summary for summary, _ in nights]
        median, record = sorted(nights, key=lambda night: night[0]["p99_seconds"])[len(nights) // 2]
        lines += [
            f"median {kind} night: p50={median['p50_seconds']:.2f} p99_seconds={median['p99_seconds']:.2f} "
            f"max={median['max_seconds']:.2f} roofline={median['roofline_seconds']} "
            f"ratio={median['p99_over_roofline']} copies={median['uplink_copies']}",
            " p99/max "
            + " ".join(f"{each['p99_seconds']:.1f}/{each['max_seconds']:.1f}" for each in summaries)
            + f" delivered={min(each['completed_fraction'] for each in summaries):g}"
            + f" elections={','.join(str(each['election_count']) for each in summaries)}",
            " slowdown p50/p99/max "
            + " ".join(
                "{p50_slowdown}/{p99_slowdown}/{max_slowdown}".format_map(summary) for summary in summaries
            ),
            f" cpu {_format_seconds(median['cpu_seconds'])}",
        ]
        if faults := median.get("faults"):
            lines.append(" " + " ".join(f"{name}={count}" for name, count in faults.items()))
        results = sorted(record.results, key=lambda result: result.seconds)
        for percent in (50, 99):
            result = results[compute_percentile(range(len(results)), percent / 100)]
            lines.append(
                f" p{percent} n={result.contract_count} {result.link.rate_mbit}Mbit "
                f"{result.link.round_trip_ms}ms {_format_seconds(result.phase_seconds)}"
            )
    if records:
        memory = max(
            (record.measurements for record in records), key=lambda each: sum(each["peak_mib"].values())
        )
        sizes = (
            f"{_SHORT_LABELS.get(label, label)}={peak_mib}/{memory['final_mib'].get(label, 0)}"
            for label, peak_mib in memory["peak_mib"].items()
            if not label.startswith("model-log")
        )
        lines.append(f"total PSS MiB, peak/final: {' '.join(sizes)}")
    return "\n".join(lines)


def _format_seconds(seconds_by_label: dict[str, float]) -> str:
    return " ".join(
        f"{_SHORT_LABELS.get(label, label)}={seconds:.{int(seconds < 10)}f}"
        for label, seconds in seconds_by_label.items()
        if seconds >= 0.05
    )
