"""`egressgate fleet`."""

import datetime
from collections import Counter
from pathlib import Path
from typing import Annotated

import typer

from egressgate.admin.public_url import find_unchanged_model_log_urls
from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.fleet import ArrivalSummary, summarize_arrivals
from egressgate.aggregator.fleet_report import FleetReport, fetch_fleet_report, format_counts, format_time
from egressgate.aggregator.proposals import SiteAcceptance, fetch_acceptances
from egressgate.aggregator.session import run_operation
from egressgate.cli.common import (
    ConfigOption,
    JsonOption,
    TimeoutOption,
    create_app,
    format_example,
    format_table,
    print_progress,
    print_result,
)
from egressgate.errors import InputError, UnavailableError, VerificationError
from egressgate.ledger.commands import MAX_LOOKBACK_DAYS
from egressgate.ledger.period import convert_to_date
from egressgate.storage.files import open_output_file, resolve_output_path
from egressgate.transport.config import load_config
from egressgate.transport.site_config import read_time_seconds
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS

app = create_app("Show the vendor which sites have delivered, and which have accepted its proposals.")


@app.command(
    "status", epilog=format_example("egressgate fleet status --window 2027-02-10 --config operator.toml")
)
def show_status(
    config: ConfigOption,
    window_time: Annotated[
        datetime.datetime | None,
        typer.Option(
            "--window", metavar="YYYY-MM-DD", formats=["%Y-%m-%d"], help="Yesterday (UTC) by default."
        ),
    ] = None,
    is_since_merge: Annotated[
        bool, typer.Option("--since-merge", help="Also show every earlier window since the last merge.")
    ] = False,
    html_file: Annotated[
        Path | None, typer.Option("--html", metavar="FILE", help="Also write the fleet's page.")
    ] = None,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Show which sites delivered a window, who is due, late or paused, and each budget and base version.

    Exits with 1 if a site sent a witnessed checkpoint that conflicts with its mirror, and with 75 if a shard
    is unreachable or refuses a site, or a mirror is behind.
    """
    time_seconds = int(read_time_seconds(load_config(config, OperatorConfig).clock_file))
    today = convert_to_date(time_seconds)
    window = window_time.date() if window_time else today - datetime.timedelta(days=1)
    if abs(today - window).days > MAX_LOOKBACK_DAYS:
        raise InputError(f"--window must be within {MAX_LOOKBACK_DAYS} days of today")
    if html_file is not None:
        resolve_output_path(html_file)
    report = run_operation(
        config,
        lambda session: fetch_fleet_report(session, window, time_seconds, is_since_merge=is_since_merge),
        timeout_seconds,
    )
    counts, arrivals = Counter(site.state for site in report.sites), summarize_arrivals(report.sites)
    result = {"window": window, "counts": counts, "arrivals": arrivals, "sites": report.sites}
    if is_since_merge:
        result["window_counts"] = report.count_window_states()
    print_result(result, _format_report(report, arrivals), is_json)
    for warning in report.list_warnings():
        print_progress(f"warning: {warning}")
    if html_file is not None:
        from egressgate.aggregator.fleet_page import render_fleet_page  # It imports Jinja.

        with open_output_file(html_file, keeps_permissions=True) as file:
            file.write(render_fleet_page(report).encode())
    if conflicts := report.describe_conflicts():
        raise VerificationError("fork", conflicts)
    if causes := report.list_delay_causes():
        raise UnavailableError("; ".join(causes))


@app.command("proposals", epilog=format_example("egressgate fleet proposals --config operator.toml"))
def show_proposals(
    config: ConfigOption,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Show which sites have accepted each kind of proposal, according to their logs."""
    operator_config = load_config(config, OperatorConfig)
    today = convert_to_date(int(read_time_seconds(operator_config.clock_file)))
    unchanged_urls = find_unchanged_model_log_urls(config.parent)
    sites = run_operation(
        config,
        lambda session: fetch_acceptances(session, operator_config.shards, today, unchanged_urls),
        timeout_seconds,
    )
    header = ("SITE", "SHARD", "PLAN", "SERVICES", "VENDOR KEY", "AUTHORITY", "PROPOSED PLAN")
    print_result({"sites": sites}, format_table(header, map(_format_acceptance, sites)), is_json)


def _format_acceptance(site: SiteAcceptance) -> tuple[object, ...]:
    plan = f"accepted except {', '.join(site.excepted_queries)}" if site.excepted_queries else site.plan
    plan += ", from the next period" * site.is_plan_deferred
    digest_prefix = site.proposed_plan_sha256 and site.proposed_plan_sha256[:12]
    return site.site, site.shard, plan, site.services, site.vendor_key, site.authority, digest_prefix


def _format_report(report: FleetReport, arrivals: ArrivalSummary | None) -> str:
    columns = report.list_columns()
    rows = ([format_cell(site) for format_cell in columns.values()] for site in report.sites)
    summaries = {window: format_counts(counts) for window, counts in report.count_window_states().items()}
    summaries[report.window] = report.summarize_window()
    parts = [
        format_table([title.upper() for title in columns], rows),
        "\n".join(note for site in report.sites for note in report.list_notes(site)),
        _describe_arrivals(arrivals) if arrivals else "",
        "\n".join(f"{window}: {summary}" for window, summary in summaries.items()),
    ]
    return "\n\n".join(filter(None, parts))


def _describe_arrivals(arrivals: ArrivalSummary) -> str:
    latest = ", ".join(f"{site} at {format_time(time)}" for site, time in arrivals.latest_sites.items())
    return (
        f"Arrivals (UTC): p50 {format_time(arrivals.p50_time)}, p99 {format_time(arrivals.p99_time)}\n"
        f"Latest: {latest}"
    )
