"""What a report shows of erasures: their rows, each release's `vendor_copy`, and their text."""

from collections.abc import Iterable

from egressgate.audit.checks.erasures import LoggedErasure, Statements, list_payload_holders
from egressgate.audit.checks.log_copy import SiteHistory
from egressgate.audit.reports.formatting import format_count, format_time
from egressgate.audit.reports.report import ErasureRow, ErasureStatementRow, ReleaseRow, convert_to_datetime
from egressgate.ledger.erasure import combine_erasure_policies
from egressgate.ledger.period import convert_to_date


def build_erasure_row(erasure: LoggedErasure) -> ErasureRow:
    selection = erasure.selection
    return ErasureRow(
        generation=erasure.position[0],
        index=erasure.position[1],
        logged_at=convert_to_datetime(erasure.time_seconds),
        retention_days=erasure.retention_days,
        first_window=selection.first_window if selection else None,
        last_window=selection.last_window if selection else None,
        status=erasure.status,
        unconfirmed_shards=erasure.unconfirmed_shards,
    )


def list_statement_rows(statements: Statements) -> list[ErasureStatementRow]:
    return [
        ErasureStatementRow(
            shard=mirror.shard,
            signed_at=convert_to_datetime(body.time),
            windows=body.windows,
            expired_sizes=body.expired_sizes,
            declined_starts=body.declined_starts or (),
            note=note,
        )
        for _, (mirror, body, note, _) in sorted(statements.items())
    ]


def mark_erased_releases(site: SiteHistory, statements: Statements, releases: Iterable[ReleaseRow]) -> None:
    """A copy is erased once each shard that may have held it says so. While it is only due, it is unknown."""
    policies = {generation: log.state.erasure_policy for generation, log in site.copies.items()}
    if site.newest_copy is None or not (statements or any(policies.values())):
        return
    holders, today = list_payload_holders(site), convert_to_date(site.newest_copy.read_witness_time())
    due_windows = {
        first: combine_erasure_policies(policies[each] for each in policies if each >= first).select_windows(
            today
        )
        for first in policies
    }
    retracted = [each.body for statement in statements.values() for each in statement.retracted]
    for row in releases:
        position = (row.generation, row.index)
        confirmations = [
            statement is not None and statement.body.covers_release(position, row.first_window, row.window)
            for holder in holders
            if holder.may_hold(position)
            for statement in [statements.get(holder.mirror.key)]
        ]
        if confirmations and all(confirmations):
            row.vendor_copy = "erased"
        elif row.vendor_copy == "stored" and (
            any(confirmations)
            or due_windows[row.generation].matches_release(row.first_window, row.window)
            or any(each.covers_release(position, row.first_window, row.window) for each in retracted)
        ):
            row.vendor_copy = None


def describe_erasure(row: ErasureRow) -> str:
    windows = f"windows {row.first_window or 'up'} to {row.last_window}"
    if row.retention_days is None:
        subject = f"erasure of {windows}"
    else:
        subject = f"retention of {format_count(row.retention_days, 'day')}, ended for {windows}"
    if row.status == "erased":
        return f"{subject}: every shard has signed"
    return f"{subject}: {row.status}, with no statement of {', '.join(row.unconfirmed_shards)}"


def describe_statement(row: ErasureStatementRow) -> str:
    parts = [f"windows {each.first_window or 'up'} to {each.last_window}" for each in row.windows.ranges]
    if row.windows.ended_through:
        parts.append(f"windows up to {row.windows.ended_through}, whose retention has ended")
    parts += [
        f"the entries below {size} of generation {generation}, which the vendor expired"
        for generation, size in enumerate(row.expired_sizes)
        if size
    ]
    parts += [
        f"the entries from {start} of generation {generation}, because the vendor removed the site"
        for generation, start in row.declined_starts
    ]
    subjects = "; ".join(parts) or "no release"
    return (
        f"{row.shard} signed at {format_time(row.signed_at)} UTC that it removed the payloads of {subjects}"
    )
