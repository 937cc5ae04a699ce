"""Reads the status of a window from a shard, and adds what other windows and former shards show."""

import asyncio
import contextlib
import datetime
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from egressgate.aggregator.approved_plans import fetch_plan
from egressgate.aggregator.inventory import fetch_chains
from egressgate.aggregator.session import Session
from egressgate.api import vendor
from egressgate.errors import UnavailableError
from egressgate.ledger.cadence import find_last_sunday, list_weekly_names
from egressgate.ledger.roster import Mirror
from egressgate.transport.group_client import ShardClient
from egressgate.transport.rpc import Call


class SiteWindow(NamedTuple):
    window: datetime.date  # The requested one, or the Sunday before it if no query was due.
    status: vendor.WindowStatus
    late_queries: list[str]  # The weekly queries that the Sunday before the requested window still lacks.


async def fetch_site_windows(
    session: Session, mirror: Mirror, origins: Sequence[str], window: datetime.date
) -> list[SiteWindow]:
    """Return an item for each of `origins`. A missed weekly release shows until the next one is due."""
    statuses = await _fetch_statuses(session, mirror, origins, window, has_outlooks=True)
    sites = {origin: SiteWindow(window, status, []) for origin, status in zip(origins, statuses, strict=True)}
    if (sunday := find_last_sunday(window)) != window:
        await _add_last_sunday(session, mirror, sites, sunday)
    await _add_former_arrivals(session, mirror, sites)
    return [sites[origin] for origin in origins]


async def fetch_window_states(
    session: Session,
    mirror: Mirror,
    origins: Sequence[str],
    first_window: datetime.date,
    last_window: datetime.date,
) -> list[dict[datetime.date, vendor.WindowState]]:
    """Return, for each of `origins`, the state of each window in that range for which a query was due."""
    states: dict[str, dict[datetime.date, vendor.WindowState]] = {origin: {} for origin in origins}
    joined_origins, window = list(origins), last_window
    while joined_origins and window >= first_window:
        statuses = await _fetch_statuses(session, mirror, joined_origins, window)
        for origin, status in zip(list(joined_origins), statuses, strict=True):
            if status.state in ("not-joined", "removed"):  # So is each earlier window.
                joined_origins.remove(origin)
            elif _has_due_query(status):
                states[origin][window] = status.state
        window -= datetime.timedelta(days=1)
    return [dict(reversed(states[origin].items())) for origin in origins]


def _has_due_query(status: vendor.WindowStatus) -> bool:
    return status.query_count > 0 or status.state != "delivered"


async def _fetch_statuses(
    session: Session,
    mirror: Mirror,
    origins: Sequence[str],
    window: datetime.date,
    timeout_seconds: float | None = None,
    *,
    has_outlooks: bool = False,
) -> list[vendor.WindowStatus]:
    call = Call(vendor.READ_WINDOW_STATUS, vendor.StatusRequest(origins=list(origins), window=window), None)
    names = [vendor.LOG_FORMATS_HEADER, vendor.NEXT_PLANS_HEADER, *[vendor.OUTLOOKS_HEADER] * has_outlooks]
    headers = dict.fromkeys(names, "1")
    call.request = replace(call.request, headers={**call.request.headers, **headers})
    group = ShardClient(session.http, session.get_shard_urls(mirror))
    return (await group.send_call(call, timeout_seconds or session.shard_timeout_seconds)).sites


async def _add_last_sunday(
    session: Session, mirror: Mirror, sites: dict[str, SiteWindow], sunday: datetime.date
) -> None:
    origins = [
        origin for origin, site in sites.items() if site.status.state in ("delivered", "missing", "partial")
    ]
    digests = list({digest for origin in origins if (digest := sites[origin].status.plan_sha256)})
    plans = await asyncio.gather(*(fetch_plan(session, mirror, digest) for digest in digests))
    weekly_names: dict[str | None, list[str]] = dict(zip(digests, map(list_weekly_names, plans), strict=True))

    origins = [
        origin
        for origin in origins
        if weekly_names.get(sites[origin].status.plan_sha256) or not _has_due_query(sites[origin].status)
    ]
    if not origins:
        return
    sunday_statuses = await _fetch_statuses(session, mirror, origins, sunday, has_outlooks=True)
    for origin, status in zip(origins, sunday_statuses, strict=True):
        site = sites[origin]
        if not _has_due_query(site.status) and status.state != "not-joined":  # It has joined since.
            site = site._replace(window=sunday, status=status)
        if status.state in ("missing", "partial"):
            lacking_names = {*status.missing_queries, *(status.outstanding_queries or ())}
            names = weekly_names.get(status.plan_sha256, [])
            site = site._replace(late_queries=[name for name in names if name in lacking_names])
        sites[origin] = site


async def _add_former_arrivals(session: Session, mirror: Mirror, sites: dict[str, SiteWindow]) -> None:
    """A shard has no arrival time for a release that preceded the site's move to it."""
    origins = [
        origin
        for origin, site in sites.items()
        if site.status.delivered_count and site.status.arrival_time is None
    ]
    chains = await fetch_chains(session, mirror, origins, session.shard_timeout_seconds) if origins else {}

    async def add_arrival(origin: str, former_mirror: Mirror) -> None:
        site = sites[origin]
        with contextlib.suppress(UnavailableError):  # The shard may be retired.
            (former,) = await _fetch_statuses(
                session, former_mirror, [origin], site.window, session.witness_timeout_seconds
            )
            if former.arrival_time is not None and former.delivered_count == site.status.delivered_count:
                sites[origin] = site._replace(status=replace(site.status, arrival_time=former.arrival_time))

    await asyncio.gather(
        *(
            add_arrival(origin, former_mirror)
            for origin, chain in chains.items()
            for former_mirror in {each.shard: each for each in chain.list_mirrors()}.values()
            if former_mirror.shard != mirror.shard
        )
    )
