"""The audit report as one self-contained HTML page."""

from collections.abc import Callable

from egressgate.audit.reports import formatting, replay_rows
from egressgate.audit.reports.advice import group_violations, group_warnings
from egressgate.audit.reports.budget_chart import build_budget_chart
from egressgate.audit.reports.erasure_rows import describe_erasure, describe_statement
from egressgate.audit.reports.payloads import MAX_VALUE_COUNT, PayloadPrefixes
from egressgate.audit.reports.release_table import STATUS_FILTERS, build_release_table
from egressgate.audit.reports.report import AuditReport, ReleaseFilter
from egressgate.ledger.remaining_runs import CAP_NAMES
from egressgate.pages import render_page
from egressgate.privacy.accounting import format_epsilon


def render_html(report: AuditReport, selection: ReleaseFilter, payloads: PayloadPrefixes) -> str:
    """Return the page. `selection` applies to the releases and their totals, but not to the budget."""
    filters: dict[str, Callable[..., str]] = {
        "time": formatting.format_time,
        "change_time": formatting.format_change_time,
        "size": formatting.format_size,
        "epsilon": format_epsilon,
        "rho": formatting.format_rho,
        "versions": formatting.format_versions,
        "counted": formatting.format_count,
        "cap": formatting.describe_cap,
        "erasure": describe_erasure,
        "statement": describe_statement,
    }
    releases = selection.filter_report(report).releases
    warnings = group_warnings(report)
    return render_page(
        "egressgate.audit.reports",
        "report",
        filters,
        report=report,
        verdict=formatting.describe_verdict(report, len(warnings)),
        violations=group_violations(report),
        warnings=warnings,
        chart=build_budget_chart(report),
        phone_chart=build_budget_chart(report, is_for_phone=True),
        lifetime_units=formatting.describe_lifetime_units(report),
        forecast=formatting.describe_forecast(report),
        later_cosignatures=formatting.describe_later_cosignatures(report),
        cap_names=CAP_NAMES,
        selection=selection.describe_selection(),
        other_windows=formatting.describe_other_windows(report, selection),
        is_complete=selection.is_complete(report),
        releases=releases,
        table=build_release_table(report, releases, payloads),
        replay_key_changes=replay_rows.list_key_changes(report),
        replay_counts=replay_rows.describe_replay_counts(releases),
        replayed_days=replay_rows.list_replayed_days(report, releases),
        status_filters=STATUS_FILTERS,
        max_value_count=MAX_VALUE_COUNT,
        delivered=[row for row in releases if row.delivery == "delivered"],
        undelivered_counts=formatting.list_undelivered_counts(releases),
        unmerged_counts=formatting.list_unmerged_counts(releases),
        merging_versions=[row.model_version for row in releases if row.model_version is not None],
        origins=[
            formatting.describe_supplied_weights(report, row.version)
            for row in report.versions
            if row.supplied_in_version == row.version
        ],
        view_sizes={(view.log, view.name): view.size for view in report.views},
    )
