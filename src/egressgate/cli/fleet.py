"""`egressgate fleet`."""

import asyncio
import datetime
from collections import Counter
from typing import Annotated

import typer

from egressgate.admin.public_url import find_unchanged_model_log_urls
from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.fleet import ArrivalSummary, FleetSite, fetch_fleet_status, summarize_arrivals
from egressgate.aggregator.inventory import locate_sites
from egressgate.aggregator.proposals import SiteAcceptance, fetch_acceptances
from egressgate.aggregator.registry import REBUILD_ADVICE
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
from egressgate.ledger.cadence import find_last_sunday
from egressgate.ledger.commands import MAX_LOOKBACK_DAYS
from egressgate.ledger.period import convert_to_date
from egressgate.transport.config import load_config
from egressgate.transport.site_config import read_time_seconds
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS

app = create_app("Show the vendor which sites have delivered, and which have accepted its proposals.")

_INCOMPLETE_STATES = ("missing", "partial", "behind")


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
    """Show which sites delivered a window and when, and what is known of the others.

    Exits with 1 if a site sent a witnessed checkpoint that conflicts with its mirror, and with 75 if a shard
    is unreachable or refuses a site, or a mirror is behind.
    """
    operator_config = load_config(config, OperatorConfig)
    today = convert_to_date(int(read_time_seconds(operator_config.clock_file)))
    window = window_time.date() if window_time else today - datetime.timedelta(days=1)
    if (today - window).days > MAX_LOOKBACK_DAYS:
        raise InputError(f"--window must be at most {MAX_LOOKBACK_DAYS} days old")
    sites, locations = run_operation(
        config,
        lambda session: asyncio.gather(fetch_fleet_status(session, window), locate_sites(session)),
        timeout_seconds,
    )
    counts = Counter(site.state for site in sites)
    summary = ", ".join(f"{count} {state}" for state, count in counts.most_common()) or "no site is enrolled"
    if late_count := sum(bool(site.late_queries) for site in sites):
        summary += f"; {late_count} late with a weekly release"
    sunday = find_last_sunday(window)
    if weekly_count := sum(site.window == sunday for site in sites):
        summary += (
            f". No query was due at {weekly_count} of them, whose rows show the week that ended on {sunday}"
        )
    header = ("SITE", "SHARD", "STATE", "RELEASES", "ARRIVAL (UTC)", "LAST DELIVERY (UTC)", "LOG FORMAT")
    arrivals = summarize_arrivals(sites)
    parts = [
        format_table(header, map(_format_row, sites)),
        "\n".join(
            _describe_incomplete_site(site)
            for site in sites
            if site.state in _INCOMPLETE_STATES or site.unavailable_reason
        ),
        "\n".join(
            f"{site.site} is late: the week that ended on {sunday} lacks {', '.join(site.late_queries)}."
            for site in sites
            if site.late_queries and not site.window
        ),
        _describe_arrivals(arrivals) if arrivals else "",
        f"{window}: {summary}",
    ]
    result = {"window": window, "counts": counts, "arrivals": arrivals, "sites": sites}
    print_result(result, "\n\n".join(filter(None, parts)), is_json)
    if unregistered_sites := locations.unregistered_sites:
        print_progress(
            f"warning: the registry lacks {', '.join(unregistered_sites)}, which a shard mirrors; "
            f"{REBUILD_ADVICE}"
        )
    warn_unchecked_sites([site.site for site in sites if not site.is_checked and site.state != "unknown"])
    for site in sites:
        for version in site.unknown_base_versions:
            print_progress(
                f"warning: a release of {site.site} for {site.window or window} names base version "
                f"{version}, which does not exist; a merge excludes its updates as stale"
            )
    if conflicting := [site.site for site in sites if site.conflicts]:
        raise VerificationError(
            "fork", f"--json holds the conflicting checkpoints of {', '.join(conflicting)}"
        )
    if causes := _list_delay_causes(sites):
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


def warn_unchecked_sites(sites: list[str]) -> None:
    if sites:
        print_progress(
            f"warning: {len(sites)} mirrors, such as that of {sites[0]}, may be behind: a quorum of "
            "their witnesses could not be asked; check the model log, the witnesses and other_witness_urls"
        )


def _list_delay_causes(sites: list[FleetSite]) -> list[str]:
    causes, other_sites = [], [site for site in sites if not site.unavailable_reason]
    if unreachable := sorted({site.shard for site in other_sites if site.state == "unknown"}):
        causes.append(f"no reply from {', '.join(unreachable)} for each site that is unknown")
    if unavailable := [site for site in sites if site.unavailable_reason]:
        causes.append(
            f"{len(unavailable)} mirrors are unavailable, such as that of {unavailable[0].site} on "
            f"{unavailable[0].shard}: {unavailable[0].unavailable_reason}"
        )
    if behind_count := sum(site.state == "behind" for site in other_sites):
        causes.append(f"{behind_count} mirrors lack witnessed entries; their gates must deliver the rest")
    return causes


def _format_row(site: FleetSite) -> tuple[object, ...]:
    times = map(_format_time, (site.arrival_time, site.last_delivery_time))
    releases = f"{site.delivered_count}/{site.query_count}"
    return site.site, site.shard, site.state, releases, *times, site.log_format or None


def _describe_arrivals(arrivals: ArrivalSummary) -> str:
    latest = ", ".join(f"{site} at {_format_time(time)}" for site, time in arrivals.latest_sites.items())
    return (
        f"Arrivals (UTC): p50 {_format_time(arrivals.p50_time)}, p99 {_format_time(arrivals.p99_time)}\n"
        f"Latest: {latest}"
    )


def _describe_incomplete_site(site: FleetSite) -> str:
    facts = [f"its newest delivered window is {site.last_window}"] if site.last_window else []
    if site.state == "partial" and site.missing_queries:
        facts.append(f"it lacks {', '.join(site.missing_queries)}")
    if site.lost_queries:
        facts.append(f"its gate has logged the loss of {', '.join(site.lost_queries)}")
    if site.erased_queries:
        facts.append(f"the payload of {', '.join(site.erased_queries)} is erased, and may never have arrived")
    if site.outstanding_queries:
        facts.append(f"a payload file is outstanding for {', '.join(site.outstanding_queries)}")
    if site.state == "behind":
        facts.append(
            f"its gate has logged {site.undelivered_count} entries that have not reached {site.shard}"
        )
    if site.unavailable_reason:
        facts.append(f"{site.shard} reports that {site.unavailable_reason}")
    elif site.state != "behind" and not (site.lost_queries or site.outstanding_queries):
        facts.append(
            "the witnesses hold nothing more, so check its releaser, its gate and their outbound path"
            if site.is_checked
            else "whether its gate has logged more is unknown"
        )
    return f"{site.site} is {site.state}: {'; '.join(facts)}."


def _format_time(time_seconds: int | None) -> str | None:
    if time_seconds is None:
        return None
    return f"{datetime.datetime.fromtimestamp(time_seconds, datetime.UTC):%Y-%m-%d %H:%M:%S}"
