"""Replays the verified releases of a range of windows, and stores the results for later audits."""

import datetime
import os
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple, cast

import msgspec
from nacl.public import PrivateKey

from egressgate.audit.auditor import QUORUM_TIMEOUT_SECONDS, Auditor, open_auditor
from egressgate.audit.findings import Finding
from egressgate.audit.reports.report import AuditReport, ReleaseRow
from egressgate.audit.sources.replay_records import Position
from egressgate.errors import FormatError, InputError, NotFoundError, UnavailableError, VerificationError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.node.event_loop import run_event_loop
from egressgate.owner.replay_key import format_public_key, load_replay_key
from egressgate.privacy.accounting import compute_epsilon
from egressgate.privacy.plan import decode_plan
from egressgate.privacy.replay_record import decrypt_record
from egressgate.releaser.readings import TableReading
from egressgate.releaser.sending.submission import check_window
from egressgate.releaser.sources.files import Outcomes
from egressgate.replay.report import ReplayedRelease, ReplayReport, UnitUsage
from egressgate.replay.site_inputs import SiteInputs, load_site_inputs
from egressgate.replay.tables import RecordedRelease, TableReplay, Verdict

FilePath = str | os.PathLike[str]

# By decreasing priority.
_EXIT_CODES = {
    "different": VerificationError.exit_code,
    "other-input": InputError.exit_code,
    "no-record": UnavailableError.exit_code,
}


class _LoggedRelease(NamedTuple):
    row: ReleaseRow
    entry: ReleaseEntry
    ledger: SiteLedger  # The policy in force at the entry.

    @property
    def position(self) -> Position:
        return self.row.generation, self.row.index


def replay_releases(
    config_file: FilePath,
    outcomes: Outcomes,
    first_window: datetime.date,
    last_window: datetime.date | None = None,
    *,
    key_file: FilePath | Iterable[FilePath],
    unit: str | None = None,
    releaser_file: FilePath | None = None,
    unit_register: FilePath | None = None,
    unit_hash_key_file: FilePath | None = None,
) -> ReplayReport:
    """Audit the site of `auditor.toml`, and replay its releases of one window, or of a range of them.

    `outcomes` is what `release_outcomes` took, or a directory of days. The other parameters are the options
    of `audit replay`. Raises NotFoundError if those windows have no release.
    """
    key_files = [key_file] if isinstance(key_file, str | os.PathLike) else key_file
    keys = [load_replay_key(Path(path)) for path in key_files]
    paths = (Path(path) if path else None for path in (releaser_file, unit_register, unit_hash_key_file))
    inputs = load_site_inputs(Path(config_file).parent, *paths)

    async def audit_and_replay() -> ReplayReport:
        async with open_auditor(config_file) as auditor:
            report, windows = await auditor.run_audit(), (first_window, last_window or first_window)
            return await run_replay(auditor, report, outcomes, windows, keys, inputs, unit)

    return run_event_loop(audit_and_replay())


async def run_replay(
    auditor: Auditor,
    report: AuditReport,
    outcomes: Outcomes,
    windows: tuple[datetime.date, datetime.date],
    keys: Sequence[PrivateKey],
    inputs: SiteInputs,
    unit: str | None = None,
    timeout_seconds: float = QUORUM_TIMEOUT_SECONDS,
) -> ReplayReport:
    """`report` is that of the auditor's last audit. `windows` has the first window and the last."""
    for window in windows:
        check_window(window)
    if unit is not None and not (isinstance(unit, str) and unit.strip()):
        raise InputError(f"unit must be the text of a unit's label, not {unit!r}")
    if isinstance(outcomes, Iterator):
        outcomes = list(outcomes)  # Each table and window lists the files again.
    logged = [
        _find_release(auditor, row) for row in report.releases if windows[0] <= row.window <= windows[1]
    ]
    keys_by_public_key = {format_public_key(key): key for key in keys}
    if report.is_site_log_current and not report.violations:
        _check_arguments(auditor, logged, windows, keys_by_public_key)

    verdicts: dict[Position, Verdict] = {}
    readings: dict[Position, TableReading | None] = {}
    groups = defaultdict[TableReplay, dict[Position, RecordedRelease]](dict)
    records = await _fetch_records(auditor, logged, timeout_seconds)
    for release in logged:
        opened = _open_record(release, records.get(release.position), keys_by_public_key)
        if isinstance(opened, Verdict):
            verdicts[release.position] = opened
            continue
        plan, (seed, reading) = release.ledger.plan or b"", opened
        query = decode_plan(plan).get_query(release.entry.query)
        replay = TableReplay(report.site or "", release.row.window, plan, query.table, reading, inputs)
        groups[replay][release.position] = RecordedRelease(release.entry, query, seed)
        readings[release.position] = reading
    _store_verdicts(auditor, verdicts)
    for replay, releases in groups.items():
        results = await replay.replay_releases(list(releases.values()), outcomes, unit)
        _store_verdicts(auditor, group_verdicts := dict(zip(releases, results, strict=True)))
        verdicts |= group_verdicts
    return _build_report(report, logged, verdicts, readings, unit)


def _find_release(auditor: Auditor, row: ReleaseRow) -> _LoggedRelease:
    log = auditor.records.site.copies[row.generation]
    ledger = next(log.snapshots[index] for index in reversed(log.snapshots) if index < row.index)
    return _LoggedRelease(row, cast(ReleaseEntry, log.entries.read_entry(row.index)), ledger)


def _check_arguments(
    auditor: Auditor,
    logged: list[_LoggedRelease],
    windows: tuple[datetime.date, datetime.date],
    keys: Mapping[str, PrivateKey],
) -> None:
    """An empty selection must not pass as a successful replay."""
    copies = auditor.records.site.copies.values()
    logged_keys = {ledger.replay_key for log in copies for ledger in log.snapshots.values()} - {None}
    if logged_keys and logged_keys.isdisjoint(keys):
        raise InputError("--key-file has none of the replay keys that the site's owner has logged")
    if not logged:
        texts = (str(window) for window in dict.fromkeys(windows))
        raise NotFoundError(f"the site's log has no release for {' to '.join(texts)}")


async def _fetch_records(
    auditor: Auditor, logged: list[_LoggedRelease], timeout_seconds: float
) -> dict[Position, bytes]:
    indexes = defaultdict[int, list[int]](list)
    for release in logged:
        if release.ledger.replay_key is not None:
            indexes[release.row.generation].append(release.row.index)
    records: dict[Position, bytes] = {}
    for generation in indexes:
        found = await auditor.replays.fetch_records(generation, indexes[generation], timeout_seconds)
        records |= {(generation, index): data for index, data in found.items()}
    return records


def _open_record(
    release: _LoggedRelease, data: bytes | None, keys: Mapping[str, PrivateKey]
) -> tuple[bytes, TableReading | None] | Verdict:
    """Return the seed and the reading, or why there are none."""
    if (public_key := release.ledger.replay_key) is None:
        return Verdict("no-record", "replay was not enabled at its time")
    if data is None or compute_digest(data) != release.entry.replay_sha256:
        return Verdict("no-record", "the gate does not have its record, as after a recovery")
    if public_key not in keys:
        return Verdict("no-record", f"its record is for the replay key {public_key}; add that --key-file")
    try:  # The entry commits to these bytes, so no fault can have damaged them.
        record = decrypt_record(data, keys[public_key])
    except FormatError as error:
        return Verdict("different", f"its logged record is invalid: {error.detail}", is_conclusive=True)
    try:
        return record.seed, msgspec.json.decode(record.reading, type=TableReading) if record.reading else None
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return Verdict("other-input", "its record describes the input in a form that this version lacks")


def _store_verdicts(auditor: Auditor, verdicts: Mapping[Position, Verdict]) -> None:
    """A replay with other files, or after the loss of a record, does not erase what an earlier one proved."""
    for is_conclusive in (False, True):
        statuses = {
            position: verdict.status
            for position, verdict in verdicts.items()
            if verdict.is_conclusive == is_conclusive
        }
        if statuses:
            auditor.replays.store_results(statuses, replaces_earlier=is_conclusive)


def _build_report(
    report: AuditReport,
    logged: list[_LoggedRelease],
    verdicts: Mapping[Position, Verdict],
    readings: Mapping[Position, TableReading | None],
    unit: str | None,
) -> ReplayReport:
    releases = [
        ReplayedRelease(
            generation=release.row.generation,
            index=release.row.index,
            window=release.row.window,
            query=release.row.query,
            status=verdict.status,
            reason=verdict.reason,
            reading=readings.get(release.position),
            has_unit=verdict.has_unit,
        )
        for release in logged
        for verdict in [verdicts[release.position]]
    ]
    statuses = {release.status for release in releases}
    exit_codes = [code for status, code in _EXIT_CODES.items() if status in statuses]
    warnings: list[Finding] = []
    if not report.is_site_log_current or (unit is not None and not report.is_model_log_current):
        warnings = report.warnings
        exit_codes.append(report.exit_code or UnavailableError.exit_code)
    exit_code = VerificationError.exit_code if report.violations else next(iter(exit_codes), 0)
    return ReplayReport(
        ok=exit_code == 0,
        exit_code=exit_code,
        site=report.site,
        releases=releases,
        unit=None if unit is None else _summarize_unit(unit, report, logged, releases),
        violations=report.violations,
        warnings=warnings,
    )


def _summarize_unit(
    label: str, report: AuditReport, logged: list[_LoggedRelease], releases: list[ReplayedRelease]
) -> UnitUsage:
    used = [(entry, replayed) for entry, replayed in zip(logged, releases, strict=True) if replayed.has_unit]
    versions = {release.row.model_version for release, _ in used if release.row.model_version}
    heirs = {heir for row in report.versions if row.version in versions for heir in row.inherited_by}
    rho, delta = sum(release.row.rho for release, _ in used), report.lifetime.delta if report.lifetime else 0
    return UnitUsage(
        label=label,
        release_indexes=[release.row.index for release, _ in used],
        versions=sorted(versions),
        inherited_by=sorted(heirs - versions),
        rho=rho,
        epsilon=compute_epsilon(rho, repr(delta)) if rho else 0.0,
        delta=delta,
        unknown_indexes=[release.index for release in releases if release.has_unit is None],
        is_upper_bound=any(
            replayed.reading
            and replayed.reading.accumulator_key
            and decode_plan(release.ledger.plan or b"").get_query(replayed.query).where
            for release, replayed in used
        ),
    )
