"""`egressgate release`."""

import datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from egressgate.cli.common import (
    ConfigOption,
    JsonOption,
    check_timeout,
    create_app,
    escape_text,
    format_example,
    format_table,
    print_json,
    print_progress,
    print_result,
)
from egressgate.cli.progress import display_progress
from egressgate.cli.window_option import parse_window
from egressgate.errors import RefusedError, UnavailableError
from egressgate.node.event_loop import run_event_loop
from egressgate.releaser.process import prepare_process
from egressgate.releaser.reports import DryRunReport, Release, ReleaseReport
from egressgate.releaser.results import Diagnostics
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS

if TYPE_CHECKING:
    from egressgate.releaser.client import ReleaseClient

app = create_app()


@app.command(
    "release",
    epilog=format_example("egressgate release outcomes/ --window 2027-02-10 --config releaser.toml"),
)
def release_outcomes(
    outcomes: Annotated[
        list[str], typer.Argument(help="Parquet, Arrow IPC, JSON Lines or CSV files, directories or URIs.")
    ],
    window: Annotated[str, typer.Option(metavar="YYYY-MM-DD", help="The day that the outcomes belong to.")],
    config: ConfigOption,
    query_names: Annotated[
        list[str] | None, typer.Option("--query", metavar="NAME", help="Release only this query; repeatable.")
    ] = None,
    base_version: Annotated[
        int | None,
        typer.Option(
            metavar="N",
            min=0,
            help="The model version that the updates were computed on. Default: that in _SUCCESS.",
        ),
    ] = None,
    allow_partial: Annotated[
        bool,
        typer.Option("--allow-partial", help="Accept a subset of the files that the day's manifest lists."),
    ] = False,
    allow_unsealed: Annotated[
        bool,
        typer.Option("--allow-unsealed", help="Take a directory without a manifest for the whole day."),
    ] = False,
    is_dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Show skipped rows and cost; charge and send nothing.")
    ] = False,
    timeout_seconds: Annotated[
        float | None,
        typer.Option(
            "--timeout",
            metavar="S",
            callback=lambda value: value if value is None else check_timeout(value),
            help=f"Exit with 75 after S seconds; by default, {DEFAULT_TIMEOUT_SECONDS:g} without progress.",
        ),
    ] = None,
    is_json: JsonOption = False,
) -> None:
    """Clip outcome files and release them through the gate.

    Running it again is safe: a query that already has a release for the window returns the original.
    """
    window_date, names = parse_window(window), query_names or []

    async def run_release() -> ReleaseReport | DryRunReport:
        async with _create_client(config) as client:
            try:
                if is_dry_run:
                    return await client.dry_run(
                        outcomes,
                        window_date,
                        query_names=names,
                        base_version=base_version,
                        allow_partial=allow_partial,
                        allow_unsealed=allow_unsealed,
                        timeout_seconds=timeout_seconds or DEFAULT_TIMEOUT_SECONDS,
                    )
                return await client.release(
                    outcomes,
                    window_date,
                    query_names=names,
                    base_version=base_version,
                    allow_partial=allow_partial,
                    allow_unsealed=allow_unsealed,
                    timeout_seconds=timeout_seconds,
                )
            except (UnavailableError, RefusedError) as error:
                if is_json:
                    _print_unsubmitted(client.config.site, window_date, names, error)
                raise

    with display_progress():
        report = run_event_loop(run_release())
    text = _format_dry_run(report) if isinstance(report, DryRunReport) else _format_releases(report)
    print_result(report, text, is_json)
    for warning in report.warnings:
        print_progress(f"WARNING: {escape_text(warning)}")
    if report.exit_code == UnavailableError.exit_code:
        print_progress("error: not finished before the timeout; running the command again is safe")
    raise typer.Exit(report.exit_code)


def _create_client(config: Path) -> "ReleaseClient":
    prepare_process()
    from egressgate.releaser.client import ReleaseClient  # --help must not import pyarrow.

    return ReleaseClient.from_config_file(config)


def _print_unsubmitted(
    site: str, window: datetime.date, query_names: list[str], error: UnavailableError | RefusedError
) -> None:
    """Keep the report's shape when there was no plan. Only the queries named by --query are then known."""
    releases = [
        Release(
            query=name, status="refused" if isinstance(error, RefusedError) else "pending", reason=str(error)
        )
        for name in dict.fromkeys(query_names)
    ]
    error_body = {"code": error.code, "message": str(error), "check": None}
    print_json({"site": site, "window": window, "releases": releases, "ok": False, "error": error_body})


def _format_releases(report: ReleaseReport) -> str:
    rows = [
        (
            release.query,
            release.status + (" (duplicate)" if release.duplicate else ""),
            release.index,
            _format_number(release.sigma),
            _format_values(release.values) if release.values else release.reason,
        )
        for release in report.releases
    ]
    lines = [
        f"{report.site}, window {report.window}",
        format_table(("query", "status", "index", "sigma", "result"), rows)
        if rows or report.diagnostics
        else "No query is due: the window of a weekly query is a Sunday.",
    ]
    if any(release.duplicate for release in report.releases):
        lines.append("A duplicate shows the original release; the new input was not used.")
    if any(release.duplicate is None for release in report.releases):
        lines.append("The gate was refilled during this call, and cannot tell whose input the release used.")
    if diagnostics := report.diagnostics:
        lines.append(_format_row_counts(diagnostics))
        skipped = {name: query.skipped_rows for name, query in diagnostics.queries.items()}
        lines += [f"{name} skipped: {_format_causes(causes)}" for name, causes in skipped.items() if causes]
    return "\n".join(lines)


def _format_dry_run(report: DryRunReport) -> str:
    rows = [
        (
            estimate.query,
            estimate.reason or estimate.status,
            estimate.rho,
            _format_number(estimate.sigma),
            counts.used_row_count,
            counts.unit_count,
            counts.clipped_unit_count,
            _format_causes(counts.skipped_rows) or None,
        )
        for estimate, counts in zip(report.estimates, report.diagnostics.queries.values(), strict=True)
    ]
    return "\n".join(
        (
            f"{report.site}, window {report.window}: dry run, nothing was charged or sent",
            format_table(
                ("query", "status", "rho", "sigma", "rows", "units", "clipped", "skipped rows"), rows
            ),
            _format_row_counts(report.diagnostics),
            f"Cost: rho {report.rho:,} of the {report.rho_remaining:,} left in this period (units of 1e-12).",
        )
    )


def _format_row_counts(diagnostics: Diagnostics) -> str:
    counts = (
        f"Files read: {diagnostics.file_count:,}. Rows: {diagnostics.row_count:,}. "
        f"Rows skipped for a null unit: {diagnostics.null_unit_row_count:,}."
    )
    if diagnostics.unregistered_unit_row_count:
        counts += f" For an unregistered unit: {diagnostics.unregistered_unit_row_count:,}."
    if diagnostics.duplicate_row_count:
        counts += f" As duplicates: {diagnostics.duplicate_row_count:,}."
    return "\n".join([counts, *(f"Ignored: {escape_text(path)}" for path in diagnostics.ignored_files)])


def _format_causes(row_counts: dict[str, int]) -> str:
    return ", ".join(f"{count:,} {cause.replace('_', ' ')}" for cause, count in row_counts.items())


def _format_number(value: float | None) -> str | None:
    return None if value is None else f"{value:.6g}"


def _format_values(values: list[float]) -> str:
    suffix = f", ... ({len(values)} values)" if len(values) > 4 else ""
    return ", ".join(f"{value:.6g}" for value in values[:4]) + suffix
