"""What a report shows of the replay key, and of the replays that this auditor has run."""

import collections
import datetime
import itertools
from collections.abc import Mapping
from typing import NamedTuple

from egressgate.audit.findings import Finding
from egressgate.audit.reports.formatting import format_count, format_index
from egressgate.audit.reports.report import AuditReport, PolicyChange, ReleaseRow, ReplayResult

_LISTED_POSITION_COUNT = 8


class ReplayedDay(NamedTuple):
    window: datetime.date
    status: str
    indexes: str
    replayed_at: datetime.datetime


def list_replay_warnings(results: Mapping[tuple[int, int], ReplayResult]) -> list[Finding]:
    """It is no violation, because a bundle cannot prove it."""
    positions = [position for position, result in results.items() if result.status == "different"]
    names = [f"{generation}/{index}" if generation else str(index) for generation, index in positions]
    listed = ", ".join(names[:_LISTED_POSITION_COUNT]) + " and more" * (len(names) > _LISTED_POSITION_COUNT)
    detail = f"`audit replay` found other bytes than the totals plus noise in these entries: {listed}"
    return [Finding("replay-different", detail)] if names else []


def list_key_changes(report: AuditReport) -> list[PolicyChange]:
    """Return each command that set or removed the replay key. A successor repeats the last."""
    return [change for change in report.policy_changes if change.type == "set-replay-key"]


def describe_replay_counts(releases: list[ReleaseRow]) -> str:
    counts = collections.Counter(row.replay_status or "not replayed" for row in releases)
    texts = (f"{count:,} {status}" for status, count in sorted(counts.items()))
    return f"of {format_count(len(releases), 'release')}: {', '.join(texts)}" if releases else "no release"


def list_replayed_days(report: AuditReport, releases: list[ReleaseRow]) -> list[ReplayedDay]:
    """Return one row for each run of releases with one window and status, the newest first."""
    days = []
    for (window, status, _), group in itertools.groupby(
        releases, lambda row: (row.window, row.replay_status, row.generation)
    ):
        rows = list(group)
        if status is not None:
            indexes = " to ".join(dict.fromkeys(str(format_index(report, rows[end])) for end in (0, -1)))
            replayed_at = max(row.replayed_at for row in rows if row.replayed_at)
            days.append(ReplayedDay(window, status, indexes, replayed_at))
    return days[::-1]
