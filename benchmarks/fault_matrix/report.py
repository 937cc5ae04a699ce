"""What each host records, and the table that is computed from all hosts' records."""

import collections
import statistics
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

from benchmarks.fleet_clients import POLL_INTERVAL_SECONDS, Poll
from benchmarks.fleet_measurements import compute_percentile
from benchmarks.fleet_night import QUERY_COUNT

FAULT_FREE = "fault-free"
COLUMNS = (
    *("Row", "Fault arrives", "Nights", "p99, s", "Maximum, s", "Added to p99, s", "Added to maximum, s"),
    *("Completed", "Elections", "Poll p99, s", "Maximum after restart, s", "Audit, s"),
)


@dataclass
class HostNight:
    row: str
    arrival: str
    start_time: float
    timeout_seconds: float  # The fault is removed then. Later deliveries do not count as completed.
    sites: dict[str, tuple[float, int]]  # The seconds and the delivered count of this host's sites.
    election_count: int = 0
    gate_election_count: int = 0
    restart_seconds: float = 0  # From `start_time` until this host's rebooted nodes listened.
    audits: list[tuple[float, int]] = field(default_factory=list)  # Seconds and exit code of each command.
    cpu_seconds: dict[str, float] = field(default_factory=dict)  # By kind of process.


@dataclass
class HostRecord:
    nights: list[HostNight] = field(default_factory=list)
    polls: list[Poll] = field(default_factory=list)
    is_store_host: bool = False
    violation_count: int | None = None  # None until the history has been checked.


def summarize_night(
    parts: Sequence[HostNight], polls: Sequence[Poll], timed_sites: set[str]
) -> dict[str, Any]:
    night = parts[0]
    results = [result for part in parts for result in part.sites.values()]
    seconds = [part.sites[site][0] for part in parts for site in timed_sites.intersection(part.sites)]
    completed_count = sum(count for seconds, count in results if seconds < night.timeout_seconds)
    cpu_seconds = sum((collections.Counter(part.cpu_seconds) for part in parts), collections.Counter())
    end_time = night.start_time + max(*seconds, POLL_INTERVAL_SECONDS)
    polls = [
        poll
        for poll in polls
        if poll.start_time <= end_time and poll.start_time + poll.seconds >= night.start_time
    ]
    optional_fields: dict[str, Any] = {}
    if restart_seconds := max(part.restart_seconds for part in parts):
        optional_fields["after_restart_seconds"] = round(max(seconds) - restart_seconds, 3)
    if audits := [audit for part in parts for audit in part.audits]:
        optional_fields["audit_seconds"] = round(max(seconds for seconds, _ in audits), 3)
        optional_fields["failed_audit_count"] = sum(exit_code != 0 for _, exit_code in audits)
    return {
        "row": night.row,
        "arrival": night.arrival,
        "p50_seconds": round(compute_percentile(seconds, 0.5), 3),
        "p99_seconds": round(compute_percentile(seconds, 0.99), 3),
        "max_seconds": round(max(seconds), 3),
        "completed_fraction": completed_count / (QUERY_COUNT * len(results)),
        "election_count": sum(part.election_count for part in parts),
        "gate_election_count": sum(part.gate_election_count for part in parts),
        "poll_p99_seconds": round(compute_percentile([poll.seconds for poll in polls] or [0], 0.99), 3),
        "cpu_seconds": {label: round(total, 2) for label, total in sorted(cpu_seconds.items())},
        "poll_states": collections.Counter(poll.state for poll in polls),
        **optional_fields,
    }


def summarize_records(records: Sequence[HostRecord]) -> list[dict[str, Any]]:
    """If the run had --store-hosts, only their sites are timed."""
    polls = [poll for record in records for poll in record.polls]
    timed_records = [record for record in records if record.is_store_host] or records
    timed_sites = {site for record in timed_records for site in record.nights[0].sites}
    nights = zip(*(record.nights for record in records), strict=True)
    return [summarize_night(parts, polls, timed_sites) for parts in nights]


def summarize_store_sites(records: Sequence[HostRecord]) -> list[dict[str, Any]]:
    """Return percentiles over all nights of each row, because one night has too few store sites for a p99."""
    seconds_by_row = collections.defaultdict(list)
    for night in (night for record in records if record.is_store_host for night in record.nights):
        seconds_by_row[night.row] += [seconds for seconds, _ in night.sites.values()]
    return [
        {"row": row, "sample_count": len(seconds)}
        | {f"p{percent}_seconds": compute_percentile(seconds, percent / 100) for percent in (50, 90, 99)}
        | {"max_seconds": max(seconds)}
        for row, seconds in seconds_by_row.items()
    ]


def format_table(nights: Sequence[dict[str, Any]]) -> str:
    """Return Markdown. A cell has the median night and, in parentheses, the worst."""
    groups = collections.defaultdict(list)
    for night in nights:
        groups[night["row"], night["arrival"]].append(night)
    baseline = {
        key: statistics.median(night[key] for night in groups[FAULT_FREE, ""])
        for key in ("p99_seconds", "max_seconds")
    }

    def format_cell(group: list[dict[str, Any]], key: str, style: str, offset: float = 0) -> str:
        values = [night[key] - offset for night in group if key in night]
        return f"{statistics.median(values):{style}} ({max(values):{style}})" if values else ""

    lines = [COLUMNS, ["---"] * len(COLUMNS)]
    for (row, arrival), group in groups.items():
        lines.append(
            [
                *(row, arrival, str(len(group))),
                *(format_cell(group, key, ".2f") for key in baseline),
                *(format_cell(group, key, "+.2f", offset) for key, offset in baseline.items()),
                f"{min(night['completed_fraction'] for night in group):.1%}",
                format_cell(group, "election_count", "g"),
                format_cell(group, "poll_p99_seconds", ".2f"),
                format_cell(group, "after_restart_seconds", ".2f"),
                format_cell(group, "audit_seconds", ".2f"),
            ]
        )
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)
