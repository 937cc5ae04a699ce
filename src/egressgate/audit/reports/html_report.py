"""The audit report as one self-contained HTML page."""

import base64
import hashlib
from importlib import resources

import jinja2

from egressgate.audit.reports import formatting
from egressgate.audit.reports.budget_chart import build_budget_chart
from egressgate.audit.reports.report import AuditReport, ReleaseFilter


def render_html(report: AuditReport, selection: ReleaseFilter) -> str:
    """Return the page. `selection` applies to the release table only."""
    directory = resources.files("egressgate.audit.reports") / "templates"
    template, style, script = (
        (directory / name).read_text("utf-8") for name in ("report.html", "report.css", "report.js")
    )
    environment = jinja2.Environment(
        autoescape=True, undefined=jinja2.StrictUndefined, trim_blocks=True, lstrip_blocks=True
    )
    environment.policies["json.dumps_kwargs"] = {"separators": (",", ":")}
    environment.filters |= {
        "time": formatting.format_time,
        "size": formatting.format_size,
        "epsilon": formatting.format_epsilon,
        "versions": formatting.format_versions,
        "counted": formatting.format_count,
        "cap": formatting.describe_cap,
    }
    rows = [
        (
            f"{row.generation}/{row.index}" if report.generation else str(row.index),
            str(row.window),
            row.query,
            formatting.format_time(row.logged_at),
            formatting.format_time(row.delivered_at)
            if row.delivered_at
            else formatting.DELIVERY_DESCRIPTIONS[row.delivery],
            f"{row.size_bytes:,}",
            f"{row.rho / 1e12:.3g}",
            formatting.describe_usage(row),
            row.payload_sha256,
        )
        for row in reversed(selection.filter_report(report).releases)
    ]
    delivered = [row for row in report.releases if row.delivery == "delivered"]
    return environment.from_string(template).render(
        report=report,
        verdict=formatting.describe_verdict(report),
        chart=build_budget_chart(report),
        selection=selection.describe_selection(),
        rows=rows,
        delivered=delivered,
        undelivered_counts=formatting.list_undelivered_counts(report.releases),
        unmerged_counts=formatting.list_unmerged_counts(report.releases),
        origins={
            row.version: formatting.describe_supplied_weights(report, row.version)
            for row in report.versions
            if row.supplied_in_version == row.version
        },
        merged_count=sum(row.release_count for row in report.versions),
        view_sizes={(view.log, view.name): view.size for view in report.views},
        style=style,
        script=script,
        # The browser runs only this script and style, and loads nothing, whatever a name contains.
        policy=f"default-src 'none'; style-src {_hash_source(style)}; script-src {_hash_source(script)}",
    )


def _hash_source(text: str) -> str:
    return f"'sha256-{base64.b64encode(hashlib.sha256(text.encode()).digest()).decode()}'"
