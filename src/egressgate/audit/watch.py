"""Continuous auditing, and its Prometheus metrics."""

import asyncio
import typing
from collections.abc import Callable

import msgspec

from egressgate.audit.auditor import Auditor, AuditStatus
from egressgate.audit.findings import AuditState
from egressgate.audit.reports.report import AuditReport

CACHED_ENTRY_COUNT = 4096  # For a watching auditor, which reads little but the newest entries.


class Watcher:
    """Polls until cancelled. A violation does not stop it, so that its metrics keep raising the alert.

    `handle_change` gets the result of `Auditor.build_summary`.
    """

    def __init__(self, auditor: Auditor, handle_change: Callable[[AuditReport], None]) -> None:
        self._auditor = auditor
        self._handle_change = handle_change
        self._status: AuditStatus | None = None
        self._comparison_key: object = None
        self._metrics: dict[str, float] = {}
        self._poll_count = 0

    def is_ready(self) -> bool:
        return self._status is not None

    def collect_metrics(self) -> dict[str, float]:
        return self._metrics | {"audit_polls_total": self._poll_count}

    async def run(self, interval_seconds: float, timeout_seconds: float) -> None:
        await self._auditor.cross_check(timeout_seconds)
        self._auditor.tolerate_refusals()  # A refusal at the start is a configuration error.
        while True:
            status = await self._auditor.poll(timeout_seconds)
            self._poll_count += 1
            if status is not self._status:  # An idle poll returns the same object.
                self._status, report = status, self._auditor.build_summary()
                if (key := _build_comparison_key(status, report)) != self._comparison_key:
                    self._comparison_key, self._metrics = key, _derive_metrics(status, report)
                    self._handle_change(report)
            await asyncio.sleep(interval_seconds)


def _build_comparison_key(status: AuditStatus, summary: AuditReport) -> object:
    """Omit only what changes at an idle site's cross-checks. The day stays, because retention counts days."""
    facts = msgspec.structs.replace(
        summary,
        witnessed_at=None,
        model_witnessed_at=None,
        cosigned_at=None,
        model_cosigned_at=None,
        journalled_request_count=None,
        journalled_size_bytes=None,
        views=[],
    )
    return status, facts, summary.witnessed_at and summary.witnessed_at.date()


def _derive_metrics(status: AuditStatus, report: AuditReport) -> dict[str, float]:
    metrics: dict[str, float] = {
        f"audit_state_{state.replace('-', '_')}": float(state == status.state)
        for state in typing.get_args(AuditState)
    }
    metrics |= {
        "audit_violations": len(status.violations),
        "audit_warnings": len(status.warnings),
        "audit_pending_proposals": len(status.proposals or ()),
        "audit_unread_entries": status.unread_entry_count,
        "audit_stale_views": sum(finding.check == "stale-view" for finding in status.warnings),
        "audit_generation": status.generation,
        "audit_tree_size": status.tree_size,
        "audit_model_version": status.model_version,
        "audit_releases_total": sum(period.release_count for period in report.periods),
        "audit_undelivered_releases": status.undelivered_release_count,
        "audit_payload_bytes_total": report.payload_size_bytes,
    }
    metrics |= {
        "audit_policy_weakened_timestamp_seconds": _find_weakening_time(report),
        "audit_lifetime_cap_spent": report.budget is not None
        and report.budget.lifetime_run_count == 0
        and not report.budget.is_closed,
        "audit_deliveries_overdue": any(finding.check == "undelivered" for finding in status.warnings),
    }
    if report.periods and report.lifetime is not None:
        period = report.periods[-1]
        metrics |= {
            "audit_budget_used_ratio": period.used_ratio,
            "audit_period_epsilon": period.epsilon_spent,
            "audit_lifetime_epsilon": report.lifetime.epsilon,
        }
    return metrics


def _find_weakening_time(report: AuditReport) -> float:
    """An entry without a time takes its latest possible one, so that an alert is never missed."""
    time, times = report.witnessed_at, [0.0]
    for change in reversed(report.policy_changes):
        time = change.logged_between[1] if change.logged_between else change.logged_at or time
        if time and change.weakenings:
            times.append(time.timestamp())
    return max(times)
