"""When the sites finished each phase, and what sites and machines did until 90% of the sites had finished."""

from collections import Counter
from collections.abc import Iterator, Sequence

from benchmarks.adapter_night.phases import PHASES
from benchmarks.adapter_night.report import AdapterNightRecord
from benchmarks.fleet_measurements import compute_percentile

_FRACTIONS = (0.5, 0.9, 0.99, 1)
_USAGE_NAMES = ("busy", "iowait", "steal", "disk")


def format_timeline(parts: Sequence[AdapterNightRecord]) -> str:
    """`parts` has each machine's record of one night."""
    results, start_time = [result for part in parts for result in part.results], parts[0].start_time
    limit_time = compute_percentile([result.phase_spans[-1].end_time for result in results], 0.9)
    phase_seconds = Counter[str]()
    for phase, start, end in (span for result in results for span in result.phase_spans):
        phase_seconds[phase] += max(0, min(end, limit_time) - max(start, start_time))
    end_times = [{span.phase: span.end_time for span in result.phase_spans} for result in results]
    lines = ["phase: its end at p50 p90 p99 max, and its share of the sites' time until the night's p90"]
    for phase in PHASES:
        if seconds := [each[phase] - start_time for each in end_times if phase in each]:
            percentiles = " ".join(f"{compute_percentile(seconds, each):.2f}" for each in _FRACTIONS)
            share = phase_seconds[phase] / (len(results) * (limit_time - start_time))
            lines.append(f"{phase}: {percentiles} {share:.1%}")
    return "\n".join([*lines, *(" ".join(_describe_usage(part, limit_time)) for part in parts)])


def _describe_usage(part: AdapterNightRecord, limit_time: float) -> Iterator[str]:
    samples = part.measurements["usage_samples"]
    index = min(range(1, len(samples)), key=lambda index: abs(samples[index]["time"] - limit_time))
    usage = {name: value - samples[0][name] for name, value in samples[index].items()}
    yield f"machine with {len(part.results)} sites:"
    yield from (f"{name}={usage[f'{name}_seconds'] / usage['time']:.0%}" for name in _USAGE_NAMES)
    yield f"upload_mbit={8e-6 * usage['uploaded_bytes'] / usage['time']:.0f}"
    for label, seconds in part.measurements["cpu_samples"][index].items():
        yield f"{label}_cores={seconds / usage['time']:.2f}"
