"""Judges a recorded history against promises P1 to P7, as docs/security.md lists them.

Nothing in this package imports `egressgate`. The gate's final log is the reference: it is replayed first,
and every other record must agree with it. Sites are checked in parallel, then the model versions.
"""

import multiprocessing
import os
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import msgspec

from tests.history.audit_checks import check_audit_calls
from tests.history.boundary_checks import check_exchanges
from tests.history.events import (
    VENDOR,
    AnyEvent,
    AuditCall,
    ClientFailure,
    Exchange,
    FinalLineage,
    MergeCall,
    NodeFault,
    ReleaseCall,
    Secrets,
)
from tests.history.leak_checks import check_secrets
from tests.history.lineage_checks import (
    SiteLineage,
    check_model_versions,
    check_site_lineage,
    check_withdrawals,
)
from tests.history.log_checks import check_final_logs
from tests.history.recorder import read_lines_by_site
from tests.history.release_checks import check_release_calls
from tests.history.site_history import SiteHistory
from tests.history.stall_checks import check_stalls
from tests.history.violations import Kind, Violation, ViolationList

MAX_PRINTED_VIOLATION_COUNT = 30

# The checks that cannot run for a site whose history has no event of the given type.
CHECKS_BY_EVENT_TYPE = {
    Exchange: "closed schema, unlogged or re-noised sends, and leaks in requests (no proxy records)",
    Secrets: "canaries and exact totals (none planted)",
    ReleaseCall: "retries and acknowledgements (no release calls)",
    AuditCall: "audit reports and their order (no audit calls)",
    FinalLineage: "double merges and lineage (the model log was not read)",
}

EVENT_DECODER = msgspec.json.Decoder(AnyEvent)


@dataclass
class Report:
    violations: list[Violation] = field(default_factory=list)
    # The numbers of sites, logged releases, declared losses, and events of each type.
    counts: Counter[str] = field(default_factory=Counter)
    # For each group of checks, the number of sites at which it did not run.
    skipped_checks: Counter[str] = field(default_factory=Counter)
    # For each call that the stall check covered, its longest wait while every quorum was healthy.
    healthy_waits_seconds: list[float] = field(default_factory=list)

    def format_summary(self) -> str:
        lines = [str(violation) for violation in self.violations[:MAX_PRINTED_VIOLATION_COUNT]]
        lines.append("checked: " + ", ".join(f"{name} {count}" for name, count in self.counts.items()))
        if waits := sorted(self.healthy_waits_seconds):
            percentile = waits[len(waits) * 99 // 100]
            lines.append(
                f"{len(waits)} waits with healthy quorums: p99 {percentile:.2f} s, max {waits[-1]:.2f} s"
            )
        lines += [f"not checked at {count} sites: {checks}" for checks, count in self.skipped_checks.items()]
        return "\n".join([*lines, f"{len(self.violations)} violations"])


def check_history(
    paths: Iterable[Path],
    max_clock_offset_seconds: float = 0.0,
    process_count: int | None = None,
    max_stall_seconds: float | None = None,
) -> Report:
    """Check the history files `paths` together.

    `max_clock_offset_seconds` bounds the difference between the clocks of the machines that recorded them.
    `process_count` defaults to the number of usable cores.
    `max_stall_seconds` enables the stall check, which needs a `NodeFault` for every injected fault.
    """
    lines_by_site = read_lines_by_site(paths)
    vendor_events = [EVENT_DECODER.decode(line) for line in lines_by_site.pop(VENDOR, [])]
    merges = [event for event in vendor_events if isinstance(event, MergeCall)]
    faults = [event for event in vendor_events if isinstance(event, NodeFault)]
    check = partial(
        _check_site,
        merges=merges,
        faults=faults,
        max_clock_offset_seconds=max_clock_offset_seconds,
        max_stall_seconds=max_stall_seconds,
    )
    process_count = process_count or len(os.sched_getaffinity(0))
    if process_count == 1:
        results = list(map(check, lines_by_site.items()))
    else:
        # The caller may have threads, which makes a plain fork unsafe.
        with ProcessPoolExecutor(process_count, multiprocessing.get_context("forkserver")) as pool:
            results = list(pool.map(check, lines_by_site.items(), chunksize=4))
    report = Report(counts=Counter({"MergeCall": len(merges)}))
    report.counts.update(f"{kind} faults" for kind, *_ in sorted({(f.kind, f.started_at) for f in faults}))
    for site_report, _ in results:
        report.healthy_waits_seconds += site_report.healthy_waits_seconds
        report.violations += site_report.violations
        report.counts.update(site_report.counts)
        report.skipped_checks.update(site_report.skipped_checks)
    violations = ViolationList(VENDOR, report.violations)
    _check_client_failures(vendor_events, violations)
    if not results:
        violations.add(Kind.INCOMPLETE, "the history has no site")
    check_model_versions([lineage for _, lineage in results if lineage is not None], merges, violations)
    return report


def _check_client_failures(events: list[AnyEvent], violations: ViolationList) -> None:
    for event in events:
        if isinstance(event, ClientFailure):
            violations.add(Kind.WRONG_REPORT, f"a client failed: {event.detail}")


def _check_site(
    item: tuple[str, list[bytes]],
    merges: list[MergeCall],
    faults: list[NodeFault],
    max_clock_offset_seconds: float,
    max_stall_seconds: float | None,
) -> tuple[Report, SiteLineage | None]:
    site, lines = item
    events = [EVENT_DECODER.decode(line) for line in lines]
    report = Report(counts=Counter(["sites", *(type(event).__name__ for event in events)]))
    violations = ViolationList(site, report.violations)
    _check_client_failures(events, violations)
    try:
        history = SiteHistory(events, max_clock_offset_seconds, violations)
    except ValueError as error:
        violations.add(Kind.INCOMPLETE, str(error))
        return report, None
    check_final_logs(history)
    check_release_calls(history)
    check_exchanges(history)
    check_secrets(history)
    lineage = check_site_lineage(history, merges)
    check_withdrawals(history, lineage, merges)
    check_audit_calls(history, lineage.versions_by_key if lineage else None, merges)
    if max_stall_seconds is not None:
        report.healthy_waits_seconds = check_stalls(history, faults, max_stall_seconds)
    report.counts["roster changes"] = len(history.logs[-1].rosters) - 1
    report.counts["shard moves"] = len({roster.enrolment for roster in history.logs[-1].rosters}) - 1
    report.counts["releases"] = len(history.releases)
    report.counts["successor logs"] = len(history.logs) - 1
    report.counts["deferred responses"] = sum(each.is_deferred for each in history.list_events(Exchange))
    report.skipped_checks.update(
        checks for event_type, checks in CHECKS_BY_EVENT_TYPE.items() if not history.list_events(event_type)
    )
    return report, lineage
