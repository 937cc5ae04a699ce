"""Times the phases of a release by wrapping coroutines of the releaser and the gate in their processes."""

import functools
import itertools
import pkgutil
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

PHASE_ACTIVITIES = {
    "setup": "computing",
    "reading": "computing",
    "roster_proof": "waiting for the witnesses",
    "totals_upload": "sending to its gate",
    "noise": "computing",
    "replication": "sending, and on disk",
    "cosigning": "waiting for the witnesses",
    "entries": "waiting for the shard",
    "chunks": "sending, or waiting for the shard",
    "receipt": "committing the receipt",
    "other": "between phases",
}
PHASES = tuple(PHASE_ACTIVITIES)
# Where spans overlap, the time belongs to the phase that is first in these two tables.
RELEASER_PROBES = {
    "reading": "egressgate.releaser.client.compute_totals_in_thread",
    "roster_proof": "egressgate.releaser.sending.roster_confirmation.RosterConfirmation.renew_if_expired",
    "totals_upload": "egressgate.releaser.sending.totals_sender.TotalsSender._upload_totals",
}
GATE_PROBES = {
    "noise": "egressgate.gate.payload_builder._store_file",
    "entries": "egressgate.signedlog.mirror_link.MirrorLink.send_leaves",
    "chunks": "egressgate.gate.file_delivery.FileDeliverer._upload_files",
    "cosigning": "egressgate.signedlog.publisher.Publisher._run_round",
    "replication": "egressgate.gate.payload_builder.PayloadBuilder.build_payloads",
}
_SPAN_FILE_NAME = "spans.txt"


class Span(NamedTuple):
    phase: str
    start_time: float  # POSIX seconds.
    end_time: float


def enable_probes(site_directory: Path) -> None:
    (site_directory / _SPAN_FILE_NAME).touch()


def install_probes(probes: dict[str, str], site_directory: Path) -> None:
    """Do nothing unless `enable_probes` was called for `site_directory`, in any process."""
    if not (site_directory / _SPAN_FILE_NAME).exists():
        return
    span_file = (site_directory / _SPAN_FILE_NAME).open("ab", buffering=0)

    def wrap_coroutine(phase: str, function: Callable) -> Callable:
        @functools.wraps(function)
        async def record_span(*arguments: Any, **options: Any) -> Any:
            start_time = time.time()
            try:
                return await function(*arguments, **options)
            finally:
                span_file.write(f"{phase} {start_time} {time.time()}\n".encode())

        return record_span

    for phase, target in probes.items():
        owner_name, _, name = target.rpartition(".")
        owner = pkgutil.resolve_name(owner_name)
        setattr(owner, name, wrap_coroutine(phase, getattr(owner, name)))


def read_spans(site_directory: Path) -> list[Span]:
    if not (site_directory / _SPAN_FILE_NAME).exists():
        return []
    rows = map(str.split, (site_directory / _SPAN_FILE_NAME).read_text().splitlines())
    return [Span(phase, float(start), float(end)) for phase, start, end in rows]


def compute_phase_seconds(spans: Sequence[Span], start_time: float, end_time: float) -> dict[str, float]:
    seconds = dict.fromkeys(PHASES, 0.0)
    for span in partition_interval(spans, start_time, end_time):
        seconds[span.phase] += span.end_time - span.start_time
    return seconds


def partition_interval(spans: Sequence[Span], start_time: float, end_time: float) -> Iterator[Span]:
    """Yield disjoint spans. "setup" precedes every span, and "receipt" follows the last delivery."""
    spans = [
        Span(span.phase, max(span.start_time, start_time), min(span.end_time, end_time))
        for span in spans
        if span.start_time < end_time and span.end_time > start_time
    ]
    first_start_time = min((span.start_time for span in spans), default=start_time)
    delivery_end_times = [span.end_time for span in spans if span.phase in ("entries", "chunks")]
    spans += [
        Span("setup", start_time, first_start_time),
        Span("receipt", max(delivery_end_times, default=end_time), end_time),
        Span("other", start_time, end_time),
    ]
    precedence = [*RELEASER_PROBES, *GATE_PROBES, "setup", "receipt", "other"]
    for start, end in itertools.pairwise(sorted({each for span in spans for each in span[1:]})):
        active_phases = (span.phase for span in spans if span.start_time <= start < span.end_time)
        yield Span(min(active_phases, key=precedence.index), start, end)
