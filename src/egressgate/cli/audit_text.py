"""Audit reports as terminal text."""

from egressgate.audit.checks.periods import PeriodRow
from egressgate.audit.reports import formatting, replay_rows
from egressgate.audit.reports.erasure_rows import describe_erasure, describe_statement
from egressgate.audit.reports.formatting import format_count, format_size, format_time
from egressgate.audit.reports.release_detail import ReleaseDetail
from egressgate.audit.reports.report import AuditReport, ReleaseFilter, ReleaseRow
from egressgate.cli.common import escape_text, format_table
from egressgate.privacy.accounting import format_epsilon
from egressgate.privacy.encodings import compute_payload_size
from egressgate.privacy.payload import decode_first_values

SUMMARY_ROW_COUNT = 8
SUMMARY_VALUE_COUNT = 16
SUMMARY_CHANGE_COUNT = 3
SUMMARY_DIFFERENCE_COUNT = 4


def format_verdict(report: AuditReport) -> str:
    headline, sentence = formatting.describe_verdict(report)
    lines = [f"{headline.upper()}. {sentence}"]
    if report.site is not None:
        size = format_count(report.tree_size, "log entry", "log entries")
        model_time = report.model_witnessed_at
        model_log = f"up to {format_time(model_time)} UTC" if model_time else "not read"
        witnessed = f"witnessed up to {format_time(report.witnessed_at)} UTC; model log {model_log}"
        lines.append(f"{report.site}: {size}, {witnessed}")
        lines += filter(None, [formatting.describe_later_cosignatures(report)])
    for kind, findings in (
        ("violation", report.violations),
        ("warning", report.warnings),
        ("acknowledged", report.acknowledged),
    ):
        for finding in findings:
            evidence = f" (evidence: {finding.evidence_file})" if finding.evidence_file else ""
            lines.append(escape_text(f"{kind} [{finding.check}] {finding.detail}{evidence}"))
    lines += [
        escape_text(f"proposal [{proposal.kind}] {' '.join(proposal.changes)} Next step: {proposal.command}")
        for proposal in report.proposals or ()
    ]
    return "\n".join(lines)


def format_report(report: AuditReport, selection: ReleaseFilter, has_all_rows: bool) -> str:
    """Answer the four questions for the releases of `report` that `selection` selects."""
    if report.site is None:
        return format_verdict(report)
    releases, conditions = selection.filter_report(report).releases, selection.describe_selection()
    version = selection.model_version
    is_complete = selection.is_complete(report)
    origin = formatting.describe_supplied_weights(report, version)
    if version is not None and report.get_version(version) is None:
        origin = f"version {version} is not in the verified model log"
    other_windows = formatting.describe_other_windows(report, selection)
    answers = [
        *([("Selection", conditions)] if conditions else []),
        *([("", other_windows)] if other_windows else []),
        *([("Origin", origin)] if origin else []),
        ("What left", _describe_releases(releases, is_complete, is_selection=conditions is not None)),
        *([("Files", _describe_files(report))] if report.payload_file_count else []),
        ("When", _describe_times(releases, is_complete, is_selection=conditions is not None)),
        *_list_budget_answers(report),
        ("Models", _describe_models(report, releases, is_complete)),
        *_list_erasure_answers(report, has_all_rows),
        *_list_replay_answers(report, releases, has_all_rows),
        *_list_policy_answers(report, has_all_rows),
    ]
    sections = [format_verdict(report), _format_fields(answers)]
    if releases:
        rows = releases if has_all_rows else releases[-SUMMARY_ROW_COUNT:]
        table = format_table(
            ("INDEX", "WINDOW", "QUERY", "BYTES", "LOGGED (UTC)", "DELIVERY", "MODEL"),
            (
                (
                    formatting.format_index(report, row),
                    formatting.format_windows(row),
                    row.query,
                    row.size_bytes,
                    format_time(row.logged_at),
                    _describe_delivery_and_copy(row),
                    formatting.describe_usage(row),
                )
                for row in rows
            ),
        )
        hint = f"\nThese are the latest {len(rows)}; --all lists all {len(releases):,}."
        sections.append(table + (hint if len(rows) < len(releases) else ""))
    return "\n\n".join(sections)


def _describe_delivery_and_copy(row: ReleaseRow) -> str:
    """The usual state, a held payload, is omitted."""
    copy = "" if row.vendor_copy == "stored" else formatting.describe_copy(row)
    return ", ".join(filter(None, (formatting.describe_delivery(row), copy)))


def format_budget(report: AuditReport) -> str:
    table = format_table(
        ("PERIOD", "EPSILON", "DELTA", "CAP USED", "LOSS SO FAR", "RELEASES", "PAYLOAD"),
        (
            (
                f"{period.start} to {period.last_date}",
                "at least " * period.is_lower_bound + format_epsilon(period.epsilon),
                f"{period.delta:g}",
                _describe_cap_use(period),
                "at least " * period.is_lower_bound + format_epsilon(period.epsilon_spent),
                period.release_count,
                format_size(period.payload_size_bytes),
            )
            for period in report.periods
        ),
    )
    sections = [format_verdict(report), _format_fields(_list_budget_answers(report)), table]
    return "\n\n".join(sections if report.periods else sections[:1])


def _describe_files(report: AuditReport) -> str:
    files = f"{format_count(report.payload_file_count, 'large payload')} beside the log"
    unread_count = sum(not row.is_payload_verified and row.vendor_copy != "lost" for row in report.releases)
    counts = {
        "verified": report.checked_file_count,
        "lost": sum(row.vendor_copy == "lost" for row in report.releases),
        "not read (see `audit --check-payloads`, or `--include-payloads` for a bundle)": unread_count,
    }
    return f"{files}: " + ", ".join(f"{count:,} {text}" for text, count in counts.items() if count)


def format_release(detail: ReleaseDetail, has_all_values: bool) -> str:
    row, query = detail.release, detail.definition
    values, payload = _format_payload(detail, has_all_values)
    usage = formatting.describe_usage(row)
    if row.model_version is not None:
        usage = f"merged by {usage}; inherited by {formatting.format_versions(detail.inherited_by)}"
    if detail.exclusion_description is not None:
        usage += f" ({detail.exclusion_description})"
    if detail.possibly_inherited_by:
        heirs = formatting.format_versions(detail.possibly_inherited_by)
        usage += f"; possibly inherited by {heirs}, through supplied weights of unknown origin"
    delivery = formatting.describe_delivery(row)
    index = f"{row.generation}/{row.index}" if row.generation else row.index
    source = f" of column {query.column}" if query.column else ""
    source += f" in table {query.table}" if query.table else ""
    condition = "".join(f", {column} in {list(accepted)}" for column, accepted in query.where.items())
    fields = [
        ("Release", f"index {index}, query {row.query}, window {formatting.format_windows(row)}"),
        (
            "Query",
            f"{query.kind}{source}{condition}; each {detail.privacy_unit} clipped to {query.clip_norm:g}",
        ),
        ("Plan", detail.plan_sha256),
        (
            "Charge",
            f"rho {row.rho / 1e12:.6g}; noise with standard deviation {detail.sigma:.6g} on each value",
        ),
        ("Values", values),
        ("Payload", f"{format_count(row.size_bytes, 'byte')}, SHA-256 {row.payload_sha256}"),
        ("Bytes", payload),
        ("Logged", f"{format_time(row.logged_at)} UTC"),
        ("Delivery", delivery + (f" at {format_time(row.delivered_at)} UTC" if row.delivered_at else "")),
        ("At vendor", row.vendor_copy or formatting.describe_copy(row) or "unknown"),
        ("Model", usage),
        *(
            [("Replay", f"{row.replay_status} at {format_time(row.replayed_at)} UTC")]
            if row.replayed_at
            else []
        ),
        ("Entry", detail.entry),
    ]
    receipt = f"\nReceipt:\n{detail.receipt}" if detail.receipt else ""
    return f"{_format_fields(fields)}\n\nProof:\n{detail.proof}{receipt}".rstrip()


def _format_payload(detail: ReleaseDetail, has_all_values: bool) -> tuple[str, str]:
    """Return the first values, or all, and the bytes that encode them."""
    query = detail.definition
    if detail.payload is None:
        return "in a payload that is lost or unavailable", "not downloaded"
    values = decode_first_values(query, detail.payload, query.size if has_all_values else SUMMARY_VALUE_COUNT)
    labels = [f"{label}=" for label in query.categories or ()] or [""] * len(values)
    text = ", ".join(f"{label}{value:.6g}" for label, value in zip(labels, values, strict=False))
    payload = detail.payload[: compute_payload_size(len(values), query.payload_encoding)].hex(" ", -8)
    if len(values) == query.size:
        return text, payload
    hint = "--tensors FILE writes" if query.tensors else "--all lists"
    return f"{text}, ... ({hint} all {query.size:,})", f"{payload} ..."


def _format_fields(fields: list[tuple[str, str]]) -> str:
    return "\n".join(f"{name:<11}{escape_text(text)}" for name, text in fields)


def _describe_releases(releases: list[ReleaseRow], is_complete: bool, is_selection: bool) -> str:
    if not releases:
        return "unknown" if not is_complete else "no release in this selection" if is_selection else "nothing"
    delivered = [row for row in releases if row.delivery == "delivered"]
    queries = format_count(len({row.query for row in delivered}), "query", "queries")
    size = format_size(sum(row.size_bytes for row in delivered))
    text = f"{'' if is_complete else 'at least '}{format_count(len(delivered), 'release')} delivered"
    text += f", of {queries}, {size} of noised values" if delivered else ""
    return "; ".join([text, *formatting.list_undelivered_counts(releases)])


def _describe_times(releases: list[ReleaseRow], is_complete: bool, is_selection: bool) -> str:
    if times := [row.delivered_at for row in releases if row.delivered_at is not None]:
        text = f"delivered from {format_time(min(times))} to {format_time(max(times))} UTC"
        undated_count = sum(row.delivery == "delivered" for row in releases) - len(times)
        return text + (f"; unknown for {format_count(undated_count, 'release')}" if undated_count else "")
    if releases or not is_complete:
        return "unknown"
    return "no release is selected" if is_selection else "never"


def _describe_cap_use(period: PeriodRow) -> str:
    lowered = f" of {format_epsilon(period.cap_epsilon)}" if period.rho_cap < period.highest_rho_cap else ""
    return "forfeited" if period.is_forfeited else f"{period.used_ratio:.1%}{lowered}"


def _list_budget_answers(report: AuditReport) -> list[tuple[str, str]]:
    if not report.periods or report.lifetime is None:
        is_known = report.is_site_log_current
        return [("Budget", "no period is open, so nothing can be released" if is_known else "unknown")]
    period, budget, lifetime = report.periods[-1], report.budget, report.lifetime
    at_least = "" if report.is_site_log_current else "at least "
    text = f"{at_least}{period.used_ratio:.1%} used of epsilon {formatting.describe_cap(period)}"
    text += f", {period.start} to {period.last_date}"
    answers = [("Budget", text)]
    if budget is not None:
        cap = format_size(budget.payload_cap_bytes)
        sizes = f"{format_size(period.payload_size_bytes)} of the byte cap of {cap}"
        answers = [
            ("Budget", f"{text}; {sizes}"),
            ("Remaining", formatting.describe_forecast(report) or "unknown"),
        ]
    bound = "at least " if lifetime.is_lower_bound else at_least
    loss = f"{bound}epsilon {format_epsilon(lifetime.epsilon)} at delta {lifetime.delta:g}"
    loss += f", over {format_count(len(report.periods), 'period')}"
    if units := formatting.describe_lifetime_units(report):
        loss += f"; {units}"
    if lifetime.cap_epsilon is not None:
        loss += f"; capped at epsilon {lifetime.cap_epsilon:g}, delta {lifetime.cap_delta:g}"
    return [*answers, ("Lifetime", loss)]


def _list_erasure_answers(report: AuditReport, has_all_rows: bool) -> list[tuple[str, str]]:
    rows = report.erasures if has_all_rows else report.erasures[-SUMMARY_CHANGE_COUNT:]
    lines = [f"{row.logged_at.date()}, index {row.index}, {describe_erasure(row)}" for row in rows]
    if len(rows) < len(report.erasures):
        lines.append(f"--all lists {len(report.erasures) - len(rows):,} more.")
    lines += map(describe_statement, report.erasure_statements)
    return [("" if number else "Erasure", line) for number, line in enumerate(lines)]


def _list_replay_answers(
    report: AuditReport, releases: list[ReleaseRow], has_all_rows: bool
) -> list[tuple[str, str]]:
    if not (changes := replay_rows.list_key_changes(report)):
        return []
    lines = [replay_rows.describe_replay_counts(releases)]
    for change in changes if has_all_rows else changes[-1:]:
        date = f"{change.logged_at.date()}, " if change.logged_at else ""
        lines.append(f"{date}index {change.index}: {change.description}.")
    if has_all_rows:
        days = replay_rows.list_replayed_days(report, releases)
        lines += (f"window {day.window}, index {day.indexes}: {day.status}" for day in reversed(days))
    return [("" if number else "Replay", line) for number, line in enumerate(lines)]


def _list_policy_answers(report: AuditReport, has_all_rows: bool) -> list[tuple[str, str]]:
    """Return the changes with their old and new values. One screen has the latest that replaced a value."""
    changes = [
        change for change in report.policy_changes if has_all_rows or change.differences or change.weakenings
    ]
    changes = changes if has_all_rows else changes[-SUMMARY_CHANGE_COUNT:]
    lines = []
    for change in changes:
        sentences = [f"{change.description}."] * has_all_rows + change.differences
        if not has_all_rows and len(sentences) > SUMMARY_DIFFERENCE_COUNT:
            omitted_count = len(sentences) - SUMMARY_DIFFERENCE_COUNT
            sentences[SUMMARY_DIFFERENCE_COUNT:] = [f"--all lists {omitted_count:,} more."]
        time = change.logged_at.date() if change.logged_at else formatting.format_change_time(change)
        date = f"{time}, " if time else ""
        lines.append(
            f"{date}index {change.index}{', WEAKER' * bool(change.weakenings)}: {' '.join(sentences)}"
        )
    if lines and not has_all_rows:
        omitted = [change for change in report.policy_changes if change not in changes]
        weaker_count = sum(bool(change.weakenings) for change in omitted)
        lines.append(f"--all lists {format_count(len(omitted), 'more change')}")
        lines[-1] += f", with {weaker_count:,} WEAKER." if weaker_count else "."
    return [("" if number else "Policy", line) for number, line in enumerate(lines)]


def _describe_models(report: AuditReport, releases: list[ReleaseRow], is_complete: bool) -> str:
    merged = [row.model_version for row in releases if row.model_version is not None]
    parts = []
    if versions := set(merged):
        heirs = {heir for row in report.versions if row.version in versions for heir in row.inherited_by}
        parts.append(f"{len(merged):,} merged by version {formatting.format_versions(sorted(versions))}")
        if heirs - versions:
            parts.append(f"also inherited by {formatting.format_versions(sorted(heirs - versions))}")
    parts += formatting.list_unmerged_counts(releases)
    if any(row.usage == "not-merged" for row in releases):
        parts.append(f"as of {format_time(report.model_witnessed_at)} UTC")
    return "; ".join(parts) or ("none" if is_complete else "unknown")
