"""`egressgate fleet`."""

import datetime
from collections import Counter
from typing import Annotated

import typer

from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.fleet import FleetSite, fetch_fleet_status
from egressgate.aggregator.session import run_operation
from egressgate.cli.common import (
    DEFAULT_TIMEOUT_SECONDS,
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
from egressgate.transport.config import load_config
from egressgate.transport.site_config import read_time_seconds

app = create_app("Show the vendor which sites have delivered.")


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
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Show which sites delivered a window, and which are missing, paused or out of budget.

    Exits with 1 if a site sent a witnessed checkpoint that conflicts with its mirror, and with 75 if a shard
    is unreachable or a mirror is behind the witnesses.
    """
    today = convert_to_date(int(read_time_seconds(load_config(config, OperatorConfig).clock_file)))
    window = window_time.date() if window_time else today - datetime.timedelta(days=1)
    if (today - window).days > MAX_LOOKBACK_DAYS:
        raise InputError(f"--window must be at most {MAX_LOOKBACK_DAYS} days old")
    sites = run_operation(config, lambda session: fetch_fleet_status(session, window), timeout_seconds)
    counts = Counter(site.state for site in sites)
    summary = ", ".join(f"{count} {state}" for state, count in counts.most_common()) or "no site is enrolled"
    table = format_table(
        ("SITE", "SHARD", "STATE", "RELEASES", "LAST DELIVERY (UTC)"), map(_format_row, sites)
    )
    print_result(
        {"window": window, "counts": counts, "sites": sites}, f"{table}\n\n{window}: {summary}", is_json
    )
    warn_unchecked_sites([site.site for site in sites if not site.is_checked and site.state != "unknown"])
    for site in sites:
        for version in site.unknown_base_versions:
            print_progress(
                f"warning: the newest run of {site.site} names base version {version}, which does not exist; "
                "a merge excludes its updates as stale"
            )
    if conflicting := [site.site for site in sites if site.conflicts]:
        raise VerificationError(
            "fork", f"--json holds the conflicting checkpoints of {', '.join(conflicting)}"
        )
    if unreachable := sorted({site.shard for site in sites if site.state == "unknown"}):
        raise UnavailableError(f"no reply from {', '.join(unreachable)}")
    if counts["behind"]:
        raise UnavailableError(
            f"{counts['behind']} mirrors are behind the witnesses; their gates must deliver the rest"
        )


def warn_unchecked_sites(sites: list[str]) -> None:
    if sites:
        print_progress(
            f"warning: {len(sites)} mirrors, such as that of {sites[0]}, may be behind: a quorum of "
            "their witnesses could not be asked; check the model log, the witnesses and other_witness_urls"
        )


def _format_row(site: FleetSite) -> tuple[object, ...]:
    last_delivery = None
    if site.last_delivery_time is not None:
        last_delivery = (
            f"{datetime.datetime.fromtimestamp(site.last_delivery_time, datetime.UTC):%Y-%m-%d %H:%M}"
        )
    return site.site, site.shard, site.state, f"{site.delivered_count}/{site.query_count}", last_delivery
