"""`egressgate audit replay`: compute releases again from the site's files and their recorded seeds."""

import collections
import datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from egressgate.audit.reports.formatting import format_count, format_rho, format_versions
from egressgate.cli.audit_timeout import (
    AuditTimeoutOption,
    compute_request_timeout,
    open_limited_auditor,
    run_limited_audit,
)
from egressgate.cli.common import (
    ConfigOption,
    JsonOption,
    check_utf8,
    create_app,
    escape_text,
    format_example,
    format_table,
    print_result,
)
from egressgate.errors import InputError
from egressgate.node.event_loop import run_event_loop
from egressgate.privacy.accounting import format_epsilon

if TYPE_CHECKING:
    from egressgate.replay import ReplayReport, UnitUsage

app = create_app()

_CONFIG = "--key-file replay.key --config acme/auditor.toml"


def _create_date_option(name: str, description: str) -> object:
    return typer.Option(name, metavar="DATE", formats=["%Y-%m-%d"], help=description)


@app.command(
    "replay",
    epilog=format_example(
        f"egressgate audit replay outcomes --window 2030-01-07 {_CONFIG}",
        "egressgate audit replay outcomes --from 2030-01-01 --to 2030-03-31 --unit C-17 \\",
        f"  {_CONFIG}",
    ),
)
def replay_windows(
    locations: Annotated[
        list[str], typer.Argument(metavar="DIRECTORY", help="What `release` took, or the directory of days.")
    ],
    config: ConfigOption,
    key_files: Annotated[
        list[Path], typer.Option("--key-file", metavar="FILE", help="A replay key. Repeatable.")
    ],
    window: Annotated[datetime.datetime | None, _create_date_option("--window", "The one window.")] = None,
    first_window: Annotated[datetime.datetime | None, _create_date_option("--from", "The first one.")] = None,
    last_window: Annotated[datetime.datetime | None, _create_date_option("--to", "The last one.")] = None,
    unit: Annotated[
        str | None,
        typer.Option(metavar="LABEL", callback=check_utf8, help="Show the releases that include this unit."),
    ] = None,
    releaser_file: Annotated[
        Path | None,
        typer.Option("--releaser", metavar="FILE", help="By default, releaser.toml beside --config."),
    ] = None,
    unit_register: Annotated[
        Path | None, typer.Option(metavar="FILE", help="The register of that day, if it has changed.")
    ] = None,
    unit_hash_key_file: Annotated[
        Path | None,
        typer.Option(
            "--unit-hash-key", metavar="FILE", help="By default, owner/unit-hash.key beside --config."
        ),
    ] = None,
    timeout_seconds: AuditTimeoutOption = None,
    is_json: JsonOption = False,
) -> None:
    """Prove that each release is the clipped totals of the day's files plus noise, to the byte.

    It exits with 1 if a release is different, 2 if these are not its files, and 75 if it has no record.
    --timeout limits the audit that comes first, and not the reading of the files.
    """
    if (window is None) == (first_window is None and last_window is None):
        raise InputError("give either --window, or any of --from and --to")
    first, last = (
        window or first_window or datetime.datetime.min,
        window or last_window or datetime.datetime.max,
    )
    if first > last:
        raise InputError(f"--from {first.date()} is after --to {last.date()}")
    # The other audit commands need neither pyarrow nor NumPy.
    from egressgate.owner.replay_key import load_replay_key
    from egressgate.replay.releases import run_replay
    from egressgate.replay.site_inputs import load_site_inputs

    keys = list(map(load_replay_key, key_files))
    inputs = load_site_inputs(config.parent, releaser_file, unit_register, unit_hash_key_file)

    async def audit_and_replay() -> "ReplayReport":
        async with open_limited_auditor(config, timeout_seconds) as auditor:
            return await run_replay(
                auditor,
                await run_limited_audit(auditor, timeout_seconds),
                locations[0] if len(locations) == 1 else locations,
                (first.date(), last.date()),
                keys,
                inputs,
                unit,
                compute_request_timeout(timeout_seconds),
            )

    report = run_event_loop(audit_and_replay())
    print_result(report, format_replay(report), is_json)
    raise typer.Exit(report.exit_code)


def format_replay(report: "ReplayReport") -> str:
    counts = collections.Counter(release.status for release in report.releases)
    headline = "IDENTICAL" if report.ok else "FAILED" if report.exit_code == 1 else "NOT PROVEN"
    summary = "".join(f"; {count:,} {status}" for status, count in counts.items())
    lines = [f"{headline}. {format_count(len(report.releases), 'release')} of {report.site}{summary}."]
    for kind, findings in (("violation", report.violations), ("warning", report.warnings)):
        lines += (f"{kind} [{finding.check}] {finding.detail}" for finding in findings)
    windows_by_note = collections.defaultdict[str, list[datetime.date]](list)
    for release in report.releases:
        if release.reason:
            windows_by_note[f"{release.status}: {release.reason}"].append(release.window)
        settings = msgspec.structs.asdict(release.reading.settings) if release.reading else {}
        if settings.get("unit_type") == "string":  # It is the only default that is not None.
            del settings["unit_type"]
        if stated := [f"{name} = {value!r}" for name, value in settings.items() if isinstance(value, str)]:
            windows_by_note[f"read with {', '.join(stated)}"].append(release.window)
    for note, windows in windows_by_note.items():
        lines.append(f"{' to '.join(map(str, dict.fromkeys((min(windows), max(windows)))))}, {note}")
    header = ("INDEX", "WINDOW", "QUERY", "STATUS", "HAS UNIT")[: 5 if report.unit else 4]
    rows = [
        (
            f"{release.generation}/{release.index}" if release.generation else release.index,
            release.window,
            release.query,
            release.status,
            {True: "yes", False: "no", None: "unknown"}[release.has_unit],
        )[: len(header)]
        for release in report.releases
    ]
    sections = ["\n".join(map(escape_text, lines)), format_table(header, rows) if rows else ""]
    return "\n\n".join(
        filter(None, [*sections, escape_text(_describe_unit(report.unit)) if report.unit else ""])
    )


def _describe_unit(unit: "UnitUsage") -> str:
    text = f"Unit {unit.label} is in no identical release of these windows."
    if unit.release_indexes:
        text = (
            f"Unit {unit.label} is in {'at most ' * unit.is_upper_bound}"
            f"{format_count(len(unit.release_indexes), 'release')} of these windows, at rho "
            f"{format_rho(unit.rho)} (epsilon {format_epsilon(unit.epsilon)} at delta {unit.delta:g}). "
            f"Merged by version: {format_versions(unit.versions)}. "
            f"Inherited by: {format_versions(unit.inherited_by)}."
        )
    if unit.unknown_indexes:
        text += f" It may also be in the {format_count(len(unit.unknown_indexes), 'other release')}."
    return text
