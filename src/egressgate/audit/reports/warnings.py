"""Warnings about a site whose records verify, but whose releases are stuck, refused or still usable."""

from egressgate.audit.checks.arrivals import list_unerased_losses
from egressgate.audit.checks.erasures import find_unlogged_windows, list_erasures
from egressgate.audit.checks.log_copy import SiteCopy
from egressgate.audit.findings import Assessment, Finding
from egressgate.audit.reports.erasure_rows import build_erasure_row, describe_erasure
from egressgate.audit.reports.formatting import format_count, format_size, format_time
from egressgate.audit.reports.release_states import VerifiedRecords, iterate_releases
from egressgate.audit.reports.report import convert_to_datetime
from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.ledger.remaining_runs import (
    CAP_NAMES,
    count_lifetime_runs,
    find_exhausted_cap,
    find_weekly_cap,
)

DELIVERY_TIMEOUT_SECONDS = 3600
MAX_LISTED_RANGE_COUNT = 8


def assess_conditions(records: VerifiedRecords) -> Assessment:
    """The present is the time that a witness quorum signed, so a bundle yields the same warnings."""
    if (log := records.site.newest_copy) is None:
        return Assessment()
    delivered_size = records.receipts.get_delivered_size(log.state.chain.roster.generation)
    findings = (
        _find_overdue_releases(log, delivered_size),
        _find_lost_payloads(records),
        *_list_overdue_erasures(records),
        *_list_unlogged_erasures(records),
        _find_exhausted_cap(log),
        _find_removal(records) or (_find_mergeable_releases(records) if log.state.is_closed else None),
    )
    return Assessment(warnings=[finding for finding in findings if finding is not None])


def _find_overdue_releases(log: SiteCopy, delivered_size: int) -> Finding | None:
    entries = (entry for _, entry, _ in log.entries.read_entries(delivered_size, log.size))
    oldest = next((entry for entry in entries if isinstance(entry, ReleaseEntry)), None)
    if oldest is None or log.read_witness_time() - oldest.time < DELIVERY_TIMEOUT_SECONDS:
        return None
    releases = format_count(log.count_releases(delivered_size, log.size), "release")
    detail = (
        f"no receipt covers {releases}, logged from {format_time(convert_to_datetime(oldest.time))} UTC on"
    )
    return Finding("undelivered", detail)


def _find_lost_payloads(records: VerifiedRecords) -> Finding | None:
    if not (positions := list_unerased_losses(records.site)):
        return None
    entries = ", ".join(f"entry {index} of generation {generation}" for generation, index in positions)
    return Finding(
        "payload-lost", f"the gate logged the loss of {format_count(len(positions), 'payload')}: {entries}"
    )


def _list_overdue_erasures(records: VerifiedRecords) -> list[Finding]:
    return [
        Finding("erasure-overdue", f"entry {row.index}, {describe_erasure(row)}")
        for row in map(
            build_erasure_row, list_erasures(records.site, records.receipts, records.erasure_statements)
        )
        if row.status == "overdue"
    ]


def _list_unlogged_erasures(records: VerifiedRecords) -> list[Finding]:
    findings = []
    for statement in records.erasure_statements.values():
        unlogged = (
            find_unlogged_windows(records.site, each.body) for each in (statement, *statement.retracted)
        )
        if windows := next(filter(None, unlogged), None):
            ranges = [f"{each.first_window or 'the first'} to {each.last_window}" for each in windows.ranges]
            ranges += [f"up to {windows.ended_through}, as past retention"] * bool(windows.ended_through)
            detail = (
                f"{statement.mirror.shard} states that it erased windows which no logged command covers: "
                + "; ".join(ranges[:MAX_LISTED_RANGE_COUNT])
                + "; and more" * (len(ranges) > MAX_LISTED_RANGE_COUNT)
            )
            findings.append(Finding("erasure-unlogged", detail))
    return findings


def _find_exhausted_cap(log: SiteCopy) -> Finding | None:
    ledger = log.state
    # A site that releases daily spends its last run on the period's last day, so tomorrow's run decides.
    time_seconds = log.read_witness_time() + SECONDS_PER_DAY
    if (cap := find_weekly_cap(ledger, time_seconds)) is not None and not ledger.is_closed:
        detail = f"the weekly queries no longer fit {CAP_NAMES[cap]}, and the daily ones continue"
        return Finding("payload-cap-exhausted" if cap == "bytes" else "budget-exhausted", detail)
    cap = find_exhausted_cap(ledger, time_seconds)
    schedule, period = ledger.get_schedule(), ledger.period
    if cap is None or schedule is None or period is None or ledger.is_closed:
        return None
    if cap == "lifetime" and ledger.lifetime_cap is not None:
        detail = (
            f"the lifetime cap of epsilon {ledger.lifetime_cap.epsilon} is used up, and never renews, so no "
            "full run is admitted until the owner raises it"
        )
        if count_lifetime_runs(ledger, time_seconds):
            detail = (
                "the charges of this period exceed what the lifetime cap leaves, so no full run is admitted "
                f"before {convert_to_date(period.end)}"
            )
        return Finding("budget-exhausted", detail)
    if period.is_forfeited:  # A forfeit has its own warning.
        return None
    consequence = f"is used up, so no full run is admitted before {convert_to_date(period.end)}"
    if cap == "period":
        return Finding("budget-exhausted", f"the period's privacy budget {consequence}")
    size = format_size(schedule.payload_cap_bytes)
    return Finding("payload-cap-exhausted", f"the period's payload cap of {size} {consequence}")


def _find_removal(records: VerifiedRecords) -> Finding | None:
    if (removal := records.find_removal()) is None:
        return None
    detail = (
        "the vendor has removed this site: merges exclude its unmerged releases, "
        f"and it may pull {removal.describe_pulls()}"
    )
    return Finding("site-removed", detail + "; its shards must erase all payloads" * removal.erases_payloads)


def _find_mergeable_releases(records: VerifiedRecords) -> Finding | None:
    rows = iterate_releases(records, is_model_log_current=True)
    if not (release_count := sum(row.usage == "not-merged" for row in rows)):
        return None
    detail = (
        f"the site is closed, but the vendor may still merge {format_count(release_count, 'release')}; run "
        "`egressgate policy withdraw --all`, or wait for the next merge, and then export the bundle again"
    )
    return Finding("still-mergeable", detail)
