"""The phrases and number formats that the terminal and the HTML report share."""

import collections
import datetime

from egressgate.audit.checks.periods import PeriodRow
from egressgate.audit.findings import AuditState
from egressgate.audit.reports.report import (
    AuditReport,
    Delivery,
    PolicyChange,
    ReleaseFilter,
    ReleaseRow,
    Usage,
)
from egressgate.ledger.remaining_runs import CAP_NAMES
from egressgate.privacy.accounting import format_epsilon

_VERDICTS: dict[AuditState, tuple[str, str]] = {
    "ok": ("Verified", "Every release is logged, witnessed and within the approved budget."),
    "lagging": ("Incomplete", "Everything shown is proven, but there may be more."),
    "upgrade-needed": ("Upgrade needed", "Newer records use a format that this auditor cannot verify."),
    "violation": ("Violation", "A check failed. Only records that passed verification are shown."),
}

DELIVERY_DESCRIPTIONS: dict[Delivery, str] = {
    "delivered": "delivered",
    "sent": "sent, no receipt yet",
    "no-receipt": "no receipt",
    "lost": "payload lost, possibly sent",
    "unconfirmed": "delivery unconfirmed",
}

USAGE_DESCRIPTIONS: dict[Usage, str] = {
    "excluded": "excluded",
    "withdrawn": "withdrawn, never to be merged",
    "unmergeable": "never to be merged",
    "not-merged": "not merged yet",
    "unknown": "use unknown",
}


def describe_verdict(report: AuditReport, warning_count: int | None = None) -> tuple[str, str]:
    """Return a headline, and what it means. An output that groups warnings passes its own `warning_count`."""
    if report.is_file_invalid:
        return "Invalid evidence", "This file failed a check. It proves nothing about the gate or the vendor."
    headline, sentence = _VERDICTS[report.state]
    if report.ok and report.warnings:
        return f"{headline}, with {format_count(warning_count or len(report.warnings), 'warning')}", sentence
    if report.state == "lagging":
        unknowns = [
            *(["whether more releases left"] if not report.is_site_log_current else []),
            *(["whether more model versions used them"] if not report.is_model_log_current else []),
        ]
        sentence += f" Unknown: {', and '.join(unknowns)}." if unknowns else ""
    return headline, sentence


def describe_delivery(row: ReleaseRow) -> str:
    if row.delivery == "unconfirmed":
        sending = "no record of sending" if row.is_send_recorded is False else "possibly sent"
        return f"{DELIVERY_DESCRIPTIONS[row.delivery]}, {sending}"
    return DELIVERY_DESCRIPTIONS[row.delivery]


def describe_copy(row: ReleaseRow) -> str:
    """Return what the vendor holds, or "" if `describe_delivery` says all that is known."""
    if row.vendor_copy == "erased":
        return "payload erased"
    if row.is_erasure_due:
        return "erasure unconfirmed"
    if row.delivery != "delivered" and row.vendor_copy != "stored":
        return ""
    return {"stored": "payload held", "lost": "payload lost later", None: "copy unconfirmed"}[row.vendor_copy]


def describe_usage(row: ReleaseRow) -> str:
    if row.model_version is not None:
        return f"version {row.model_version}"
    if row.excluded_from_version is not None:
        return f"excluded from {row.excluded_from_version}: {row.exclusion_reason}"
    return USAGE_DESCRIPTIONS[row.usage] + (f": {row.exclusion_reason}" if row.exclusion_reason else "")


def list_unmerged_counts(releases: list[ReleaseRow]) -> list[str]:
    counts = collections.Counter(row.usage for row in releases)
    return [
        f"{counts[usage]:,} {'with ' * (usage == 'unknown')}{description}"
        for usage, description in USAGE_DESCRIPTIONS.items()
        if counts[usage]
    ]


def list_undelivered_counts(releases: list[ReleaseRow]) -> list[str]:
    counts = collections.Counter(row.delivery for row in releases)
    descriptions: dict[Delivery, str] = {
        "sent": "sent with no receipt yet",
        "no-receipt": "logged with no receipt, and possibly sent",
        "lost": "with a lost payload, and possibly sent before the loss",
    }
    texts = [f"{counts[name]:,} more {text}" for name, text in descriptions.items() if counts[name]]
    if counts["unconfirmed"]:
        sent_count = sum(
            row.delivery == "unconfirmed" and row.is_send_recorded is not False for row in releases
        )
        sends = f"{sent_count:,} of them possibly sent" if sent_count else "with no record of their sending"
        texts.append(f"{counts['unconfirmed']:,} more erased without a confirmed delivery, {sends}")
    lost_count = sum(row.delivery == "delivered" and row.vendor_copy == "lost" for row in releases)
    return [f"{lost_count:,} of them lost later", *texts] if lost_count else texts


def describe_later_cosignatures(report: AuditReport) -> str | None:
    """Return what a bundle shows of the time after `witnessed_at`."""
    if (time := format_time(report.cosigned_at)) == format_time(report.witnessed_at):
        return None
    return (
        f"Its witnesses saw nothing newer up to {time} UTC; "
        "a successor log or an override in that time is unknown"
    )


def describe_supplied_weights(report: AuditReport, version: int | None) -> str | None:
    """Return what is known of the weights that `version` starts from, if the vendor supplied them."""
    if (supplied := report.find_supplied_version(version)) is None:
        return None
    text = f"the vendor supplied the weights of version {supplied.version}, and their origin is unknown"
    earlier_count = sum(map(supplied.may_derive_from, report.releases))
    if earlier_count == 0 and ReleaseFilter().is_complete(report):
        return f"{text}; no release had left by then"
    return (
        f"{text}; they may derive from anything delivered by {format_time(supplied.logged_at)} UTC "
        f"({format_count(earlier_count, 'release')})"
    )


def describe_other_windows(report: AuditReport, selection: ReleaseFilter) -> str | None:
    """A window is sent on the next day, so the windows of a period are not the releases that left in it."""
    if not (release_count := selection.count_sent_in_window_range(report)):
        return None
    releases = format_count(release_count, "release")
    return f"{releases} of other windows left on these days; --sent-since and --sent-until select by that day"


def describe_cap(period: PeriodRow) -> str:
    """Return the epsilon of which `period.used_ratio` is a share."""
    text = format_epsilon(period.cap_epsilon) + " or more" * period.is_lower_bound
    is_lowered = period.rho_cap < period.highest_rho_cap
    return f"{text} (lowered from {format_epsilon(period.epsilon)})" if is_lowered else text


def format_index(report: AuditReport, row: ReleaseRow) -> str:
    """Return the argument of `audit show`, which has the generation once the log has a successor."""
    return f"{row.generation}/{row.index}" if report.generation else str(row.index)


def format_change_time(change: PolicyChange) -> str:
    if change.logged_between is not None:
        return "between {} and {}".format(*map(format_time, change.logged_between))
    return format_time(change.logged_at) if change.logged_at else ""


def format_windows(row: ReleaseRow) -> str:
    return f"{row.first_window} to {row.window}" if row.first_window else str(row.window)


def describe_forecast(report: AuditReport) -> str | None:
    """Return when the budget runs out and when it renews, or None if nothing can be released."""
    if (budget := report.budget) is None or report.cosigned_at is None or not report.periods:
        return None
    if budget.is_closed:
        return "the site is closed"
    period, cap = report.periods[-1], budget.exhausted_cap
    at_most = "" if report.is_site_log_current else "at most "
    runs = f"enough for {at_most}{format_count(budget.remaining_run_count, 'more run')}"
    # Periods open on demand, so the newest logged one may be over.
    has_ended = report.cosigned_at.date() >= period.end
    is_lifetime_final = cap == "lifetime" and budget.lifetime_run_count == budget.remaining_run_count
    if cap != "lifetime" and has_ended:
        text = "that period has ended, and the next release opens a new one"
    elif cap is None:
        text = f"{runs}, which {'may cover' if at_most else 'covers'} every remaining day"
    elif budget.later_daily_run_count and budget.exhausted_on is not None:
        daily_runs = format_count(budget.later_daily_run_count, "further run")
        text = f"{runs} of every query; " * bool(budget.remaining_run_count) + (
            f"from {budget.exhausted_on}, {CAP_NAMES[cap]} has no room for the weekly queries, "
            f"and the daily ones continue for up to {daily_runs} at this period's charges"
        )
        if budget.daily_exhausted_on is not None:
            text += f" (they stop on {budget.daily_exhausted_on})"
    elif cap == "lifetime" and not is_lifetime_final:
        text = f"{runs} at this period's charges"
    elif budget.exhausted_on is None:
        text = runs
    elif budget.remaining_run_count:
        text = f"{runs}; at one a {budget.run_cadence}, {CAP_NAMES[cap]} runs out on {budget.exhausted_on}"
    else:
        text = f"{CAP_NAMES[cap]} has run out"
    # A new period adds no run if the lifetime cap is the smallest.
    has_later_runs = (
        budget.lifetime_run_count is None or budget.lifetime_run_count > budget.remaining_run_count
    )
    if not has_ended and cap != "lifetime" and has_later_runs:
        text += f"{', and' if cap else ';'} it renews on {period.end}"
    if is_lifetime_final:
        text += ", and it never renews"
    elif (run_count := budget.lifetime_run_count) is not None:
        text += f"; the lifetime cap leaves {at_most}{format_count(run_count, 'run')}, and never renews"
    return text + "; releases are paused" * budget.is_paused


def format_rho(rho: int) -> str:
    return f"{rho / 1e12:.3g}"


def format_time(time: datetime.datetime | None) -> str:
    return "-" if time is None else f"{time:%Y-%m-%d %H:%M:%S}"


def format_count(count: int, noun: str, plural: str | None = None) -> str:
    return f"{count:,} {noun if count == 1 else plural or noun + 's'}"


def format_size(size_bytes: int) -> str:
    for exponent, unit in ((30, "GiB"), (20, "MiB"), (10, "KiB")):
        if size_bytes >= 2**exponent:
            return f"{size_bytes / 2**exponent:,.1f} {unit}"
    return format_count(size_bytes, "byte")


def format_versions(versions: list[int]) -> str:
    """Return sorted version numbers with each consecutive run as a range, such as `2-5, 8`."""
    members = set(versions)
    starts = [version for version in versions if version - 1 not in members]
    ends = [version for version in versions if version + 1 not in members]
    runs = (str(start) if start == end else f"{start}-{end}" for start, end in zip(starts, ends, strict=True))
    return ", ".join(runs) or "none"


def describe_lifetime_units(report: AuditReport) -> str | None:
    """Return what the lifetime loss protects, unless that is just the unit of the present plan."""
    units = report.lifetime.privacy_units if report.lifetime else []
    if not units or (report.budget is not None and units == [report.budget.privacy_unit]):
        return None
    if len(units) == 1:
        return f"it is the loss of each {units[0]}"
    return (
        f"it adds the spend for each {' and for each '.join(units)}, so it is no guarantee for any one unit"
    )
