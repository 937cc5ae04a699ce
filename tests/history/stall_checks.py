"""While each group that a call needs has a healthy quorum, waits are bounded and audits are complete."""

import itertools
import math
from collections.abc import Iterable, Sequence

from tests.history.events import AuditCall, Dependencies, NodeFault, ReleaseCall, ScheduledDay
from tests.history.site_history import SiteHistory
from tests.history.violations import Kind

# A node counts as faulty for this long after its fault, while it reconnects and catches up.
RECOVERY_SECONDS = 3.0

Interval = tuple[float, float]


def check_stalls(history: SiteHistory, faults: Sequence[NodeFault], max_stall_seconds: float) -> list[float]:
    """Return the longest healthy wait of each call and scheduled day that had one."""
    if not history.list_events(Dependencies):
        history.violations.add(Kind.INCOMPLETE, "the stall check needs a Dependencies event")
        return []
    dependencies = history.list_events(Dependencies)[-1]
    release_outages = []
    for urls, epochs in itertools.zip_longest(dependencies.release_groups, dependencies.release_group_epochs):
        first_time, last_time = _find_usage_interval(history, epochs) if epochs else (-math.inf, math.inf)
        outages = [(max(start, first_time), min(end, last_time)) for start, end in list_outages(urls, faults)]
        release_outages += [(start, end) for start, end in outages if start < end]
    audit_outages = [each for urls in dependencies.audit_groups for each in list_outages(urls, faults)]
    release_outages, audit_outages = sorted(release_outages), sorted(release_outages + audit_outages)
    waits = [
        (
            type(call).__name__,
            call.invoked_at,
            measure_healthy_wait(call.invoked_at, call.completed_at, outages),
        )
        for calls, outages in (
            (history.list_events(ReleaseCall), release_outages),
            (history.list_events(AuditCall), audit_outages),
        )
        for call in calls
    ]
    for day in history.list_events(ScheduledDay):
        sent_at = max(history.sent_at.get((day.window, name), day.marked_at) for name in day.queries)
        seconds = measure_healthy_wait(day.marked_at, sent_at, release_outages) - day.max_delay_seconds
        waits.append((f"scheduled day {day.window}", day.marked_at, seconds))
    for audit in history.list_events(AuditCall):
        has_outage = any(
            start < audit.completed_at and audit.invoked_at < end for start, end in audit_outages
        )
        if not audit.ok and not has_outage:
            detail = f"the audit at {audit.invoked_at:.3f} was incomplete: {audit.warnings}"
            history.violations.add(Kind.STALLED, detail)
    for subject, started_at, seconds in waits:
        if seconds > max_stall_seconds:
            history.violations.add(Kind.STALLED, f"{subject} at {started_at:.3f} waited for {seconds:.1f} s")
    return [seconds for _, _, seconds in waits if seconds > 0]


def _find_usage_interval(history: SiteHistory, epochs: list[int]) -> Interval:
    """Bound the time for which a site needs a group that only the rosters of `epochs` name.

    It starts after each release of an earlier epoch was requested, and ends once one of a later is delivered.
    """
    start_time, end_time = -math.inf, math.inf
    for key, release in history.releases.items():
        epoch = history.logs[release.generation].list_required_rosters(release.index + 1)[0].epoch
        if epoch < min(epochs):
            start_time = max(start_time, history.requested_at.get(key, -math.inf))
        elif epoch > max(epochs):
            end_time = min(end_time, history.delivered_at.get(key, math.inf))
    return start_time, end_time


def list_outages(urls: Sequence[str], faults: Iterable[NodeFault]) -> list[Interval]:
    """Return the intervals in which half or more of the members at `urls` were faulty or unverified."""
    members = set(urls)
    group_faults = sorted((f for f in faults if not members.isdisjoint(f.urls)), key=lambda f: f.started_at)
    intervals = [
        (fault.started_at, _find_recovery_time(fault, group_faults), members.intersection(fault.urls))
        for fault in group_faults
    ]
    times = sorted({time for start, end, _ in intervals for time in (start, end)})
    return [
        (left, right)
        for left, right in itertools.pairwise(times)
        if 2 * len({url for start, end, faulty in intervals if start <= left < end for url in faulty})
        >= len(urls)
    ]


def _find_recovery_time(fault: NodeFault, sorted_faults: Iterable[NodeFault]) -> float:
    """Under the restart rule, a rebooted member is verified only while all members are up."""
    recovered_at = fault.ended_at + RECOVERY_SECONDS
    for other in sorted_faults if fault.is_reboot else ():
        if other.started_at < recovered_at:
            recovered_at = max(recovered_at, other.ended_at + RECOVERY_SECONDS)
    return recovered_at


def measure_healthy_wait(started_at: float, ended_at: float, sorted_outages: Iterable[Interval]) -> float:
    """Return the length of the longest part of the wait that overlaps no outage."""
    longest_seconds, healthy_since = 0.0, started_at
    for outage_start, outage_end in sorted_outages:
        if outage_start >= ended_at:
            break
        longest_seconds = max(longest_seconds, outage_start - healthy_since)
        healthy_since = max(healthy_since, outage_end)
    return max(longest_seconds, ended_at - healthy_since)
