"""Checks auditors' reports against the final log, and against the order of calls in real time."""

import bisect
import itertools
import math
from collections.abc import Mapping

from tests.history.events import AuditCall, MergeCall, QuorumLoss
from tests.history.site_history import Key, SiteHistory
from tests.history.violations import Kind

INCOMPLETE_EXIT_CODE = 75


def check_audit_calls(
    history: SiteHistory, versions: Mapping[Key, int] | None, merges: list[MergeCall]
) -> None:
    """`versions` has the model version that used each release, or is None if the lineage was not read."""
    calls = sorted(history.list_events(AuditCall), key=lambda call: call.completed_at)
    # The largest (generation, size) that the first N calls reported.
    high_water_marks = [(0, 0)]
    for call in calls:
        _check_verdict(history, call)
        generation = _find_generation(history, call)
        view = generation, call.tree_size
        earlier_count = bisect.bisect_left(
            calls, True, key=lambda other: not history.is_before(other.completed_at, call.invoked_at)
        )
        if view < high_water_marks[earlier_count]:
            detail = f"an audit saw (generation, size) {view} after {high_water_marks[earlier_count]}"
            history.violations.add(Kind.ROLLBACK, detail)
        high_water_marks.append(max(view, high_water_marks[-1]))
        if call.ok:
            _check_coverage(history, call, generation, merges)
        if call.root_hash is None:
            continue
        origin = history.logs[generation].origin
        if history.check_tree_head(origin, call.tree_size, bytes.fromhex(call.root_hash), "an audit"):
            _check_rows(history, call, versions)
            _check_totals(history, call, generation)


def _check_verdict(history: SiteHistory, call: AuditCall) -> None:
    """Every party is honest, so the verdict is proven or, while a quorum may be down, incomplete."""
    if call.violations or call.exit_code != (0 if call.ok else INCOMPLETE_EXIT_CODE):
        detail = f"an audit failed with exit code {call.exit_code}: {call.violations}"
        history.violations.add(Kind.WRONG_REPORT, detail)
    elif call.is_quorum_up and not call.ok:
        history.violations.add(Kind.WRONG_REPORT, "an audit was incomplete while every quorum was up")
    if call.ok and any(
        history.is_before(loss.started_at, call.invoked_at)
        and history.is_before(call.completed_at, loss.ended_at)
        for loss in history.list_events(QuorumLoss)
    ):
        history.violations.add(Kind.WRONG_REPORT, "an audit was proven without a gate quorum")


def _check_coverage(history: SiteHistory, call: AuditCall, generation: int, merges: list[MergeCall]) -> None:
    """A proven verdict covers every release and version that was acknowledged before the audit began."""
    missed_keys = (
        release.entry.key
        for log_generation, log in enumerate(history.logs[generation:], generation)
        for release in log.select_releases(
            call.tree_size if log_generation == generation else 0, log.tree.size
        )
        if history.is_before(
            history.acknowledged_at.get((release.entry.key, release.entry.payload_sha256), math.inf),
            call.invoked_at,
        )
    )
    if key := next(missed_keys, None):
        history.violations.add(Kind.ROLLBACK, f"a proven audit of size {call.tree_size} missed {key}")
    earlier_versions = (
        merge.version for merge in merges if history.is_before(merge.completed_at, call.invoked_at)
    )
    if call.version_count is not None and call.version_count < (version := max(earlier_versions, default=0)):
        history.violations.add(Kind.ROLLBACK, f"a proven audit missed version {version}")


def _find_generation(history: SiteHistory, call: AuditCall) -> int:
    """Return the generation that has the reported head, or else the oldest that could have had it."""
    for generation, log in enumerate(history.logs):
        if call.root_hash is None or log.tree.has_prefix(call.tree_size, bytes.fromhex(call.root_hash)):
            return generation
    lost = (g for g in range(len(history.logs)) if history.is_declared_lost(g, call.tree_size - 1))
    return next(lost, 0)


def _check_rows(history: SiteHistory, call: AuditCall, versions: Mapping[Key, int] | None) -> None:
    for row in call.changed_releases:
        key = row.window, row.query
        release = history.releases.get(key)
        if release is None and any(history.is_declared_lost(g, row.index) for g in range(len(history.logs))):
            continue
        expected = release and (release.index, release.entry.payload_sha256, release.entry.rho)
        if (row.index, row.payload_sha256, row.rho) != expected:
            history.violations.add(Kind.WRONG_REPORT, f"an audit lists {row}; the log has {expected}")
        if versions is not None and row.model_version not in (None, versions.get(key)):
            detail = f"an audit puts {key} in version {row.model_version}, not {versions.get(key)}"
            history.violations.add(Kind.WRONG_LINEAGE, detail)
        is_called_unmerged = row.usage in ("not-merged", "withdrawn")
        if is_called_unmerged and versions and versions.get(key, math.inf) <= (call.version_count or 0):
            detail = f"an audit calls {key} {row.usage}, but lists version {versions[key]}, which merged it"
            history.violations.add(Kind.WRONG_LINEAGE, detail)


def _check_totals(history: SiteHistory, call: AuditCall, generation: int) -> None:
    if any(period.rho_spent > period.rho_cap for period in call.periods):
        history.violations.add(Kind.OVER_CAP, f"an audit reports {call.periods}")
    if generation:
        # A successor's report also covers entries of earlier generations that the final log has lost.
        return
    log = history.logs[0]
    periods = [period for period in log.periods if period.index < call.tree_size]
    bounds = itertools.pairwise([*(period.index for period in periods), call.tree_size])
    spends = [sum(release.entry.rho for release in log.select_releases(*bound)) for bound in bounds]
    release_count = len(log.select_releases(0, call.tree_size))
    if (call.release_count, [period.rho_spent for period in call.periods]) != (release_count, spends):
        detail = f"an audit reports {call.release_count} releases and {call.periods}"
        history.violations.add(
            Kind.WRONG_REPORT, f"{detail}; the log has {release_count} and spends {spends}"
        )
    elif any(reported.rho_cap > own.highest_cap for reported, own in zip(call.periods, periods, strict=True)):
        history.violations.add(Kind.OVER_CAP, f"an audit reports a cap above the budget's: {call.periods}")
