"""What a report shows of erasures: their rows and their text."""

from egressgate.audit.checks.erasures import LoggedErasure, Statements
from egressgate.audit.reports.formatting import format_count, format_time
from egressgate.audit.reports.report import ErasureRow, ErasureStatementRow, ReleaseRow, convert_to_datetime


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


def list_statement_rows(
    statements: Statements, releases: list[ReleaseRow] | None = None
) -> list[ErasureStatementRow]:
    return [
        ErasureStatementRow(
            shard=mirror.shard,
            signed_at=convert_to_datetime(body.time),
            windows=body.windows,
            expired_sizes=body.expired_sizes,
            declined_starts=body.declined_starts or (),
            note=note,
            release_count=None
            if releases is None
            else sum(
                body.covers_release((row.generation, row.index), row.first_window, row.window)
                for row in releases
            ),
        )
        for _, (mirror, body, note, _) in sorted(statements.items())
    ]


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
    signer = f"{row.shard} signed at {format_time(row.signed_at)} UTC"
    if not parts:
        return f"{signer} that it has removed nothing, which retracts its earlier statement"
    if row.release_count == 0:
        return f"{signer} for {'; '.join(parts)}; no release is among those, so nothing was removed"
    return f"{signer} that it removed the payloads of {'; '.join(parts)}"
