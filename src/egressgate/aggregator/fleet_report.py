"""The columns, notes and warnings of the fleet's status, which the text and the page share."""

import asyncio
import datetime
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from typing import NamedTuple

from egressgate.aggregator.fleet import INCOMPLETE_STATES, FleetSite, SiteState, fetch_fleet_status
from egressgate.aggregator.inventory import locate_sites
from egressgate.aggregator.registry import REBUILD_ADVICE
from egressgate.aggregator.session import Session
from egressgate.ledger.cadence import find_last_sunday
from egressgate.ledger.commands import MAX_LOOKBACK_DAYS
from egressgate.ledger.period import convert_to_date
from egressgate.privacy.accounting import format_epsilon


class FleetReport(NamedTuple):
    time_seconds: int
    window: datetime.date
    sites: list[FleetSite]
    unregistered_sites: list[str]
    first_window: datetime.date | None = None  # That of the sites' `window_states`, if they were requested.

    def list_columns(self) -> dict[str, Callable[[FleetSite], str | None]]:
        """Return the function that formats each column's cell, by the column's title."""
        return _COLUMNS | ({"Since merge": _format_window_count} if self.first_window else {})

    def count_window_states(self) -> dict[datetime.date, Counter[SiteState]]:
        counts: dict[datetime.date, Counter[SiteState]] = {}
        for site in self.sites:
            for window, state in (site.window_states or {}).items():
                counts.setdefault(window, Counter())[state] += 1
        # A site whose shard did not reply has no `window_states`.
        unknown = Counter(
            site.state for site in self.sites if site.state == "unknown" and not site.window_states
        )
        return {window: states + unknown for window, states in sorted(counts.items())}

    def summarize_window(self) -> str:
        summary = format_counts(Counter(site.state for site in self.sites)) or "no site is enrolled"
        if late_count := sum(bool(site.late_queries) for site in self.sites):
            summary += f"; {late_count} late with a weekly release"
        sunday = find_last_sunday(self.window)
        if count := sum(site.window == sunday for site in self.sites):
            summary += (
                f". No query was due at {count} of them, whose rows show the week that ended on {sunday}"
            )
        return summary

    def list_notes(self, site: FleetSite) -> list[str]:
        """Return a sentence on each thing that `site` lacks."""
        notes = []
        if site.state in INCOMPLETE_STATES or site.unavailable_reason:
            notes.append(_describe_incomplete_site(site))
        if site.late_queries and not site.window:
            sunday = find_last_sunday(self.window)
            notes.append(
                f"{site.site} is late: the week that ended on {sunday} lacks {', '.join(site.late_queries)}."
            )
        gaps = {
            window: state
            for window, state in (site.window_states or {}).items()
            if state != "delivered" and window != (site.window or self.window)
        }
        if gaps:
            notes.append(f"{site.site} lacks earlier windows: {', '.join(_iterate_ranges(gaps))}.")
        return notes

    def list_warnings(self) -> list[str]:
        warnings = []
        if self.unregistered_sites:
            names = ", ".join(self.unregistered_sites)
            warnings.append(f"the registry lacks {names}, which a shard mirrors; {REBUILD_ADVICE}")
        if unchecked := [site.site for site in self.sites if not site.is_checked and site.state != "unknown"]:
            warnings.append(describe_unchecked_sites(unchecked))
        for version in sorted({version for site in self.sites for version in site.rejected_base_versions}):
            affected = [site.site for site in self.sites if version in site.rejected_base_versions]
            warnings.append(
                f"{len(affected):,} sites, such as {affected[0]}, name the rejected version {version} as "
                "their base version; a merge excludes those updates as stale"
            )
        return warnings + [
            f"a release of {site.site} for {site.window or self.window} names base version "
            f"{version}, which does not exist; a merge excludes its updates as stale"
            for site in self.sites
            for version in site.unknown_base_versions
        ]

    def describe_conflicts(self) -> str | None:
        names = ", ".join(site.site for site in self.sites if site.conflicts)
        return f"--json holds the conflicting checkpoints of {names}" if names else None

    def list_delay_causes(self) -> list[str]:
        causes, other_sites = [], [site for site in self.sites if not site.unavailable_reason]
        if unreachable := sorted({site.shard for site in other_sites if site.state == "unknown"}):
            detail = next((f" ({site.shard_error})" for site in other_sites if site.shard_error), "")
            causes.append(f"no reply from {', '.join(unreachable)} for each site that is unknown{detail}")
        if unavailable := [site for site in self.sites if site.unavailable_reason]:
            causes.append(
                f"{len(unavailable)} mirrors are unavailable, such as that of {unavailable[0].site} on "
                f"{unavailable[0].shard}: {unavailable[0].unavailable_reason}"
            )
        if behind_count := sum(
            "behind" in (site.state, *(site.window_states or {}).values()) for site in other_sites
        ):
            causes.append(f"{behind_count} mirrors lack witnessed entries; their gates must deliver the rest")
        return causes


async def fetch_fleet_report(
    session: Session, window: datetime.date, time_seconds: int, *, is_since_merge: bool
) -> FleetReport:
    first_window = None
    if is_since_merge:
        versions = (await session.model_log_client.fetch_history()).versions
        # A merge can have used no window that had not ended.
        merge_dates = [convert_to_date(version.entry.time) for version in versions if version.recipe]
        oldest_window = convert_to_date(time_seconds) - datetime.timedelta(days=MAX_LOOKBACK_DAYS)
        first_window = min(max([oldest_window, *merge_dates]), window)
    sites, locations = await asyncio.gather(
        fetch_fleet_status(session, window, first_window=first_window), locate_sites(session)
    )
    return FleetReport(time_seconds, window, sites, locations.unregistered_sites, first_window)


def describe_unchecked_sites(sites: list[str]) -> str:
    return (
        f"{len(sites)} mirrors, such as that of {sites[0]}, may be behind: a quorum of "
        "their witnesses could not be asked; check the model log, the witnesses and other_witness_urls"
    )


def classify_site(site: FleetSite) -> str | None:
    """Return "late", "paused" or "due", or None if the vendor awaits nothing of `site`."""
    if site.is_late:
        return "late"
    return "paused" if site.is_paused else "due" if site.due_time else None


def find_exhaustion_date(site: FleetSite) -> datetime.date | None:
    """Return the first day on which a cap refuses a run of `site`, if it does."""
    return (site.budget.exhausted_on or site.budget.lifetime_exhausted_on) if site.budget else None


def format_counts(counts: Counter[SiteState]) -> str:
    return ", ".join(f"{count} {state}" for state, count in counts.most_common())


def format_time(time_seconds: int | None) -> str | None:
    if time_seconds is None:
        return None
    return f"{datetime.datetime.fromtimestamp(time_seconds, datetime.UTC):%Y-%m-%d %H:%M:%S}"


def _format_class(site: FleetSite) -> str | None:
    site_class = classify_site(site)
    if site_class != "due" or not site.due_time:
        return site_class
    return f"due by {datetime.datetime.fromtimestamp(site.due_time, datetime.UTC):%m-%d %H:%M}"


def _format_budget(site: FleetSite) -> str | None:
    if site.budget is None:
        return None
    return f"{format_epsilon(site.budget.epsilon_spent)} of {format_epsilon(site.budget.epsilon)}"


def _format_exhaustion(site: FleetSite) -> str | None:
    if site.budget is None or site.budget.is_closed:
        return None
    if (date := find_exhaustion_date(site)) is None:
        return f"renews {site.budget.renews_on}"
    return f"{date} ({site.budget.exhausted_cap if site.budget.exhausted_on else 'lifetime'})"


def _format_window_count(site: FleetSite) -> str | None:
    states = list((site.window_states or {}).values())
    return f"{states.count('delivered')}/{len(states)}" if states else None


def _iterate_ranges(states: Mapping[datetime.date, SiteState]) -> Iterator[str]:
    """Yield each run of consecutive windows with one state."""
    day = datetime.timedelta(days=1)
    for window, state in states.items():
        if states.get(window - day) != state:
            start = window
        if states.get(window + day) != state:
            yield f"{start} to {window} ({state})" if start < window else f"{window} ({state})"


_COLUMNS: dict[str, Callable[[FleetSite], str | None]] = {
    "Site": lambda site: site.site,
    "Shard": lambda site: site.shard,
    "State": lambda site: site.state,
    "Releases": lambda site: f"{site.delivered_count}/{site.query_count}",
    "Arrival (UTC)": lambda site: format_time(site.arrival_time),
    "Last delivery (UTC)": lambda site: format_time(site.last_delivery_time),
    "Now": _format_class,
    "Base version": lambda site: None if site.base_version is None else str(site.base_version),
    "Epsilon spent": _format_budget,
    "Runs out": _format_exhaustion,
    "Log format": lambda site: str(site.log_format) if site.log_format else None,
}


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
