"""Prints where a night's time went, as Markdown tables."""

import itertools
import json
import statistics
from collections import Counter
from collections.abc import Iterable, Sequence

from benchmarks.adapter_night.links import BYTES_PER_MBIT, RATES_MBIT
from benchmarks.adapter_night.phases import PHASE_ACTIVITIES, PHASES
from benchmarks.adapter_night.report import (
    AdapterNightRecord,
    MachineUsage,
    compute_slowdown,
    summarize_record,
)
from benchmarks.adapter_night.roofline import Roofline
from benchmarks.fleet_measurements import compute_percentile

_FRACTIONS = (0.5, 0.9, 0.99, 1)
_SLOWEST_SITE_COUNT = 6  # Of 340 sites, the fourth slowest is the p99.
_USAGE_TITLES = {"busy": "CPU busy", "steal": "Taken by the host", "iowait": "I/O wait", "disk": "Disk busy"}


def print_night(record: AdapterNightRecord, roofline: Roofline) -> None:
    p50_seconds, p90_seconds = (
        compute_percentile([result.seconds for result in record.results], fraction) for fraction in (0.5, 0.9)
    )
    # In an LLM night, only the slowest links are still sending when 90% have finished.
    machine_tables = [
        _format_machines(record.machines, record.start_time + seconds, title)
        for seconds, title in ((p50_seconds, "half"), (p90_seconds, "90%"))
    ]
    print(
        json.dumps(summarize_record(record, roofline)),
        _format_phases(record, roofline, record.start_time + p90_seconds),
        *machine_tables,
        _format_link_rates(record, roofline),
        _format_last_sites(record, roofline),
        _format_upload_rates(record),
        sep="\n\n",
        flush=True,
    )


def _format_phases(record: AdapterNightRecord, roofline: Roofline, p90_time: float) -> str:
    results, start_time, phase_seconds = record.results, record.start_time, Counter[str]()
    for phase, start, end in (span for result in results for span in result.phase_spans):
        phase_seconds[phase] += max(0, min(end, p90_time) - max(start, start_time))
    total_seconds = len(results) * (p90_time - start_time)
    site_end_times = [{span.phase: span.end_time for span in result.phase_spans} for result in results]
    rows = []
    for phase, activity in PHASE_ACTIVITIES.items():
        if seconds := [end_times[phase] - start_time for end_times in site_end_times if phase in end_times]:
            share = f"{phase_seconds[phase] / total_seconds:.1%}"
            rows.append([phase, *_format_percentiles(seconds), share, activity])
    idle_share = f"{1 - phase_seconds.total() / total_seconds:.1%}"
    limits = [roofline.site_limits[result.site].get_seconds(record.kind) for result in results]
    slowdowns = [compute_slowdown(result, roofline, record.kind) for result in results]
    rows += [
        ["finished", *_format_percentiles([result.seconds for result in results]), idle_share, "idle"],
        ["the site's limit", *_format_percentiles(limits), "", ""],
        ["slowdown", *_format_percentiles(slowdowns), "", ""],
    ]
    titles = ["Phase", "Half had finished, s", "90%", "99%", "The last", "Share until 90%", "The site is"]
    return _format_table(titles, rows)


def _format_percentiles(values: Sequence[float]) -> list[str]:
    return [f"{compute_percentile(values, fraction):.2f}" for fraction in _FRACTIONS]


def _format_machines(machines: Sequence[MachineUsage], end_time: float, end_title: str) -> str:
    """The site machines share one row of ranges."""
    groups = {machine.name: [machine] for machine in machines if not machine.site_names}
    groups["with sites"] = [machine for machine in machines if machine.site_names]
    rows = []
    for name, members in groups.items():
        rates, core_counts = zip(*(_compute_rates(machine, end_time) for machine in members), strict=True)
        shares = (_format_range((rate[f"{key}_seconds"] for rate in rates), ".0%") for key in _USAGE_TITLES)
        upload_mbit = _format_range((rate["uploaded_bytes"] / BYTES_PER_MBIT for rate in rates), ".0f")
        cores = (
            f"{label} {count / len(members):.2f}"
            for label, count in sum(core_counts, Counter()).most_common()
            if count >= 0.01 * len(members)
        )
        rows.append([name, *shares, upload_mbit, ", ".join(cores)])
    titles = [
        f"Machine, until {end_title}",
        *_USAGE_TITLES.values(),
        "Sites send or it receives, Mbit/s",
        "Mean cores",
    ]
    return _format_table(titles, rows)


def _compute_rates(machine: MachineUsage, end_time: float) -> tuple[dict[str, float], Counter[str]]:
    """Return the growth in a second of each counter, and of each label's CPU time, until `end_time`."""
    samples = machine.counter_samples
    index = min(range(1, len(samples)), key=lambda index: abs(samples[index]["time"] - end_time))
    seconds = samples[index]["time"] - samples[0]["time"]
    rates = {name: (value - samples[0][name]) / seconds for name, value in samples[index].items()}
    return rates, Counter({label: value / seconds for label, value in machine.cpu_samples[index].items()})


def _format_range(values: Iterable[float], number_format: str) -> str:
    ordered = sorted(values)
    return " to ".join(dict.fromkeys(format(value, number_format) for value in (ordered[0], ordered[-1])))


def _format_link_rates(record: AdapterNightRecord, roofline: Roofline) -> str:
    rows = []
    for rate_mbit in RATES_MBIT:
        if results := [result for result in record.results if result.link.rate_mbit == rate_mbit]:
            limits = (roofline.site_limits[result.site].get_seconds(record.kind) for result in results)
            seconds = _format_percentiles([result.seconds for result in results])
            slowdown = max(compute_slowdown(result, roofline, record.kind) for result in results)
            rows.append(
                [str(rate_mbit), _format_range(limits, ".1f"), *seconds[:2], seconds[3], f"{slowdown:.2f}"]
            )
    return _format_table(["Uplink, Mbit/s", "Limit, s", "Half", "90%", "The last", "Worst slowdown"], rows)


def _format_last_sites(record: AdapterNightRecord, roofline: Roofline) -> str:
    machine_names = {site: machine.name for machine in record.machines for site in machine.site_names}
    median_seconds = {
        phase: statistics.median(result.phase_seconds[phase] for result in record.results) for phase in PHASES
    }
    rows = []
    results = sorted(record.results, key=lambda result: compute_slowdown(result, roofline, record.kind))
    for result in results[-_SLOWEST_SITE_COUNT:]:
        excess = Counter({phase: result.phase_seconds[phase] - median_seconds[phase] for phase in PHASES})
        properties = (result.contract_count, result.link.rate_mbit, result.link.round_trip_ms)
        rows.append(
            [
                result.site,
                machine_names[result.site],
                *map(str, properties),
                f"{result.seconds:.2f}",
                f"{compute_slowdown(result, roofline, record.kind):.2f}",
                ", ".join(f"{phase} {seconds:.2f}" for phase, seconds in excess.most_common(3)),
            ]
        )
    titles = ["Most slowed", "Machine", "Contracts", "Mbit/s", "Round trip, ms", "Seconds", "Slowdown"]
    return _format_table([*titles, "Seconds over the median site"], rows)


def _format_upload_rates(record: AdapterNightRecord) -> str:
    end_time = record.start_time + max(result.seconds for result in record.results)
    site_machines = [machine for machine in record.machines if machine.site_names]
    rates_mbit = Counter[int]()
    for machine in site_machines:
        for index, (first, second) in enumerate(itertools.pairwise(machine.counter_samples[::2])):
            if first["time"] < end_time:
                size_mbit = (second["uploaded_bytes"] - first["uploaded_bytes"]) / BYTES_PER_MBIT
                rates_mbit[index] += size_mbit / (second["time"] - first["time"])
    rates = " ".join(f"{rate_mbit:.0f}" for rate_mbit in rates_mbit.values())
    return f"All uplinks, in Mbit/s for each half second: {rates}"


def _format_table(titles: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    return "\n".join(f"| {' | '.join(cells)} |" for cells in (titles, ["---"] * len(titles), *rows))
