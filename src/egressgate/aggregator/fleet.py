"""The operations on the whole fleet: delivery status, and plan proposals."""

import asyncio
import contextlib
import datetime
import math
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Literal

import msgspec
from msgspec.structs import asdict, replace

from egressgate.aggregator.inventory import (
    fetch_reachable_inventories,
    find_targeted_proposals,
    locate_sites,
    publish_proposal,
    publish_targeted_proposals,
    restore_targeted_proposals,
)
from egressgate.aggregator.mirror_heads import HeadReader, SiteRead, batch_by_shard
from egressgate.aggregator.model_log_client import History
from egressgate.aggregator.proposal_archive import ProposalArchive
from egressgate.aggregator.removed_sites import select_removed_sites
from egressgate.aggregator.session import Session
from egressgate.aggregator.window_statuses import SiteWindow, fetch_site_windows, fetch_window_states
from egressgate.api import vendor
from egressgate.api.targeted_proposals import TargetedProposal
from egressgate.errors import (
    ConflictError,
    InputError,
    NotFoundError,
    RefusedError,
    UnavailableError,
)
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.commands import PlanProposal
from egressgate.ledger.formats import find_plan_format_error
from egressgate.ledger.roster import Enrolment, Mirror
from egressgate.privacy.plan import Plan, encode_plan
from egressgate.tlog.keys import MessageSigner
from egressgate.transport.group_client import ShardClient

LATEST_SITE_COUNT = 5
_RELEASE_0_6_LOG_FORMAT = 3
_FINAL_STATES = ("delivered", "erased")  # No later entry adds a payload to the window.
_CONVERTED_FIELDS = ("state", "file_refusal", "base_versions", "outlook")  # Of a `WindowStatus`.
INCOMPLETE_STATES = ("missing", "partial", "behind")

SiteState = vendor.WindowState | Literal["unknown", "behind"]


class FleetSite(msgspec.Struct, frozen=True, kw_only=True):
    site: str
    shard: str
    # "unknown" if the mirror cannot be read, and "behind" if it lacks entries that are known to exist.
    state: SiteState
    delivered_count: int = 0
    query_count: int = 0
    plan_sha256: str | None = None
    next_plan_sha256: str | msgspec.UnsetType = msgspec.UNSET  # Of a plan that awaits the next period.
    rho_remaining: int | None = None
    last_delivery_time: int | None = None
    conflicts: list[vendor.MirrorConflict] = msgspec.field(default_factory=list)
    is_checked: bool = False  # False unless the model log and two of each witness quorum replied.
    # The base versions of the window's releases that the model log lacks. A merge excludes such updates.
    unknown_base_versions: list[int] = msgspec.field(default_factory=list)
    rejected_base_versions: list[int] = msgspec.field(default_factory=list)  # Likewise, rejected candidates.
    arrival_time: int | None = None  # When a shard first stored the window's last release.
    missing_queries: list[str] = msgspec.field(default_factory=list)  # Neither released nor withdrawn.
    last_window: datetime.date | None = None  # The newest that has a release.
    log_format: int | msgspec.UnsetType = msgspec.UNSET  # Omitted unless the shard reports it.
    outstanding_queries: list[str] | msgspec.UnsetType = msgspec.UNSET  # They wait for a payload file.
    lost_queries: list[str] | msgspec.UnsetType = msgspec.UNSET
    erased_queries: list[str] | msgspec.UnsetType = msgspec.UNSET  # Their payloads may never have arrived.
    undelivered_count: int = 0  # The witnessed entries of the newest generation that the mirror lacks.
    unavailable_reason: str | None = None  # Why the shard refuses the site's deliveries, or cannot show it.
    shard_error: str | msgspec.UnsetType = msgspec.UNSET  # Why the request to the shard failed.
    # If no query was due for the requested window: the Sunday before it, which the other fields describe.
    window: datetime.date | msgspec.UnsetType = msgspec.UNSET
    late_queries: list[str] | msgspec.UnsetType = msgspec.UNSET  # Weekly ones that this Sunday still lacks.
    # If the window is incomplete: the time from which it is late.
    due_time: int | msgspec.UnsetType = msgspec.UNSET
    # These describe the present, whatever the window.
    is_late: bool = False  # `due_time` has passed, or there are `late_queries`.
    is_paused: bool = False
    base_version: int | None = None  # The highest that a release of `last_window` names.
    budget: vendor.SiteBudget | None = None
    # With a `first_window`: the state of each window from then on for which a query was due, oldest first.
    window_states: dict[datetime.date, SiteState] | msgspec.UnsetType = msgspec.UNSET


class ArrivalSummary(msgspec.Struct, frozen=True, kw_only=True):
    """The arrival times of the sites that delivered a whole window."""

    p50_time: int
    p99_time: int
    latest_sites: dict[str, int]  # The latest first.


def summarize_arrivals(sites: Sequence[FleetSite]) -> ArrivalSummary | None:
    """Return nearest-rank percentiles, or None if no site has an arrival time. They cover one window."""
    sites = [site for site in sites if site.window is msgspec.UNSET and site.query_count] or sites
    arrivals = sorted(
        (site.arrival_time, site.site)
        for site in sites
        if site.state == "delivered" and site.arrival_time is not None
    )
    if not arrivals:
        return None
    p50_time, p99_time = (arrivals[math.ceil(percent * len(arrivals) / 100) - 1][0] for percent in (50, 99))
    latest_sites = {site: time for time, site in reversed(arrivals[-LATEST_SITE_COUNT:])}
    return ArrivalSummary(p50_time=p50_time, p99_time=p99_time, latest_sites=latest_sites)


async def fetch_fleet_status(
    session: Session, window: datetime.date, *, first_window: datetime.date | None = None
) -> list[FleetSite]:
    """Return each enrolled site's state for `window`. It needs only the shards to answer.

    With `first_window`, each site also has the `window_states` from that window to `window`.
    """
    enrolments, location_errors, *_ = await locate_sites(session)
    history = None
    with contextlib.suppress(UnavailableError, TimeoutError):
        async with asyncio.timeout(session.witness_timeout_seconds):
            history = await session.model_log_client.fetch_history()
    witnesses = session.create_witness_reader(history) if history else None
    removed_sites = select_removed_sites(session.model_log_client.history_chain, enrolments.values())
    timeout_seconds = session.shard_timeout_seconds
    site_reads = {slot: SiteRead(slot, enrolment, []) for slot, enrolment in enrolments.items()}
    has_positions = history is not None and await _load_proven_positions(
        session, history, site_reads.values()
    )

    async def fetch_batch(mirror: Mirror, slots: list[int]) -> list[FleetSite]:
        reads = [site_reads[slot] for slot in slots]
        try:
            if slots[0] in location_errors:  # So are the shard's other slots.
                raise location_errors[slots[0]]
            group = ShardClient(session.http, session.get_shard_urls(mirror))
            head_reader = HeadReader(group, witnesses, timeout_seconds)
            await head_reader.fetch_heads(reads)
            origins = [read.enrolment.origin for read in reads]
            site_windows = await fetch_site_windows(session, mirror, origins, window)
            window_states = (
                await fetch_window_states(session, mirror, origins, first_window, window)
                if first_window
                else [{} for _ in origins]
            )
            # A restore between the requests would make a delivered window appear incomplete.
            await head_reader.detect_lost_entries(
                [
                    read
                    for read, site_window, states in zip(reads, site_windows, window_states, strict=True)
                    if not {site_window.status.state, *states.values()}.issubset(_FINAL_STATES)
                ]
            )
            sites = []
            for read, site_window, states in zip(reads, site_windows, window_states, strict=True):
                site = _build_site(read, mirror, window, site_window)
                if site.state == "removed":
                    removed_sites.add(site.site)
                if first_window:
                    site = replace(
                        site,
                        window_states={day: _qualify_state(read, state) for day, state in states.items()},
                    )
                if history is not None:
                    versions = site_window.status.base_versions or ()
                    site = replace(
                        site,
                        is_checked=has_positions and read.witnessed.is_conclusive,
                        unknown_base_versions=[
                            version for version in versions if version > len(history.versions)
                        ],
                        rejected_base_versions=[
                            version for version in versions if history.get_state(version) == "rejected"
                        ],
                    )
                sites.append(site)
        except UnavailableError as error:
            return [
                FleetSite(
                    site=read.enrolment.site, shard=mirror.shard, state="unknown", shard_error=str(error)
                )
                for read in reads
            ]
        return sites

    batches = await asyncio.gather(
        *(
            fetch_batch(mirror, slots)
            for mirror, lists in batch_by_shard(enrolments).items()
            for slots in lists
        )
    )
    return [
        _mark_removed(site) if site.site in removed_sites else site
        for site in sorted((site for batch in batches for site in batch), key=lambda site: site.site)
    ]


def _build_site(read: SiteRead, mirror: Mirror, window: datetime.date, site_window: SiteWindow) -> FleetSite:
    status_window, status, late_queries = site_window
    state = _qualify_state(read, status.state)
    site = FleetSite(
        site=read.enrolment.site,
        shard=mirror.shard,
        state=state,
        undelivered_count=0 if state == "unknown" else read.undelivered_count,
        unavailable_reason=read.unavailable_reason or status.file_refusal or None,
        window=msgspec.UNSET if status_window == window else status_window,
        late_queries=late_queries or msgspec.UNSET,
        is_late=bool(late_queries),
        **{name: value for name, value in asdict(status).items() if name not in _CONVERTED_FIELDS},
    )
    if not (outlook := status.outlook):
        return replace(site, is_late=site.is_late or state in INCOMPLETE_STATES)
    if state in INCOMPLETE_STATES:
        site = replace(site, due_time=outlook.due_time, is_late=site.is_late or outlook.is_past_due)
    return replace(
        site, is_paused=outlook.is_paused, base_version=outlook.base_version, budget=outlook.budget
    )


def _qualify_state(read: SiteRead, state: vendor.WindowState) -> SiteState:
    """Return `state`, unless the mirror that shows it is unreadable or lacks entries."""
    if state == "removed":
        return state
    if read.unavailable_reason is not None and read.roster is None:
        return "unknown"
    return "behind" if read.is_behind and state not in _FINAL_STATES else state


def _mark_removed(site: FleetSite) -> FleetSite:
    unset_fields = dict.fromkeys(("late_queries", "due_time", "window_states"), msgspec.UNSET)
    site = replace(site, is_late=False, is_paused=False, budget=None, **unset_fields)
    return replace(site, state="removed", unavailable_reason=None)


async def _load_proven_positions(session: Session, history: History, reads: Iterable[SiteRead]) -> bool:
    """Give each read the newest version's cursors and the last withdrawal. Return False after a timeout."""
    client = session.model_log_client
    try:
        async with asyncio.timeout(session.shard_timeout_seconds):
            withdrawals = await client.fetch_withdrawal_positions()
            usages = (await client.fetch_usage(history.versions[-1])).sites if history.versions else ()
    except (UnavailableError, TimeoutError):
        return False
    cursors = {usage.origin: usage.frontiers for usage in usages}
    for read in reads:
        read.cursors = list(cursors.get(read.enrolment.origin, ()))
        read.withdrawal = withdrawals.get(read.enrolment.origin, read.withdrawal)
    return True


async def list_older_sites(session: Session, today: datetime.date) -> list[str]:
    """Return the sites that may run release 0.6.0: no shard shows their log in a format that it lacks."""
    return [
        site.site
        for site in await fetch_fleet_status(session, today)
        if site.state != "removed" and (site.log_format or 1) <= _RELEASE_0_6_LOG_FORMAT
    ]


async def check_log_formats(
    session: Session, plan: Plan, today: datetime.date, site_names: Collection[str] | None = None
) -> list[str]:
    """Return a warning that names the sites which cannot approve `plan`. Raise if no open site can.

    With `site_names`, only those sites count.
    """
    if plan.format_version == 1:
        return []
    sites = [
        site
        for site in await fetch_fleet_status(session, today)
        if site.state not in ("closed", "removed") and (site_names is None or site.site in site_names)
    ]
    reasons = {
        site.site: reason
        for site in sites
        if site.last_delivery_time is not None
        and (reason := find_plan_format_error(plan.format_version, site.log_format or 1))
    }
    if not (names := list(reasons)):
        return []
    if len(names) == len(sites):
        subject = "no site" if site_names is None else "no named site"
        raise RefusedError(f"nothing was proposed, because {subject} can approve it: {reasons[names[0]]}")
    more = f" and {len(names) - 5} more sites" if len(names) > 5 else ""
    return [f"{', '.join(names[:5])}{more} cannot approve it yet: {reasons[names[0]]}."]


async def propose_plan(
    session: Session,
    shards: Sequence[Mirror],
    plan: Plan,
    vendor_key: MessageSigner,
    time_seconds: int,
    former_keys: Sequence[MessageSigner] = (),
    *,
    sites: Collection[str] | None = None,
) -> PlanProposal:
    """Offer `plan` to the named `sites`, or to every site, in place of any earlier proposal to them.

    Times order proposals, so this one's is later than any earlier one's, even if `time_seconds` is not.
    `former_keys` sign it for the sites that have not accepted `vendor_key`.
    """
    if not shards:
        raise InputError("the operator's configuration lists no shard")
    enrolments = None if sites is None else await _resolve_sites(session, sites)
    plan_bytes, archive = encode_plan(plan), ProposalArchive(session.config)
    inventories = await fetch_reachable_inventories(session, shards, session.shard_timeout_seconds)
    earlier = find_targeted_proposals(inventories.values(), archive)
    time_seconds = max(time_seconds, earlier.fleet_time + 1, *(each.time + 1 for each in earlier.proposals))
    proposal = PlanProposal(plan_sha256=compute_digest(plan_bytes), time=time_seconds)
    note = proposal.sign_note(vendor_key, *former_keys)
    if enrolments is None:
        request = vendor.ProposalRequest(proposal=note, plan=plan_bytes)
        await publish_proposal(session, shards, request)
        archive.write_plan(request)
        return proposal
    origins = tuple(each.origin for each in enrolments)
    targeted = TargetedProposal(time=time_seconds, proposal=note, plan=plan_bytes, origins=origins)
    target_shards = _select_target_shards(shards, inventories, enrolments)
    replies = await publish_targeted_proposals(session, target_shards, (targeted,))
    for shard, reply in zip(target_shards, replies, strict=True):
        inventories[shard.shard] = replace(inventories[shard.shard], targeted=reply)
    archive.write_targeted_plans(stored := earlier.merge_proposals(*replies))
    await restore_targeted_proposals(session, shards, inventories)
    for enrolment in enrolments:
        if (newest := stored.find_proposal(enrolment.origin)) is None or newest.plan != plan_bytes:
            raise ConflictError(f"a concurrent proposal has replaced this one for {enrolment.site}")
    return proposal


async def _resolve_sites(session: Session, sites: Collection[str]) -> list[Enrolment]:
    """Return the current enrolment of each name in `sites`."""
    if isinstance(sites, str) or not (names := list(sites)):
        raise InputError(f"sites must list at least one site name, or be None for every site: {sites!r:.80}")
    enrolments = {each.site: each for each in (await locate_sites(session)).enrolments.values()}
    if unknown_names := [f"{name!r:.80}" for name in names if name not in enrolments]:
        raise NotFoundError(f"nothing was proposed: the registry has no site {', '.join(unknown_names)}")
    selected = [enrolments[name] for name in names]
    if removed_names := select_removed_sites(await session.model_log_client.fetch_chain(), selected):
        raise InputError(f"nothing was proposed: the vendor has removed {', '.join(sorted(removed_names))}")
    return selected


def _select_target_shards(
    shards: Sequence[Mirror], inventories: Mapping[str, vendor.Inventory], enrolments: Iterable[Enrolment]
) -> list[Mirror]:
    """Return the shards of `enrolments`. Raise unless each has sent its inventory."""
    sites_by_shard = {each.mirror.shard: each.site for each in enrolments if each.mirror}
    for name, site in sites_by_shard.items():
        if name not in inventories:
            raise UnavailableError(f"nothing was proposed: {name}, the shard of {site}, is unreachable")
    return [each for each in shards if each.shard in sites_by_shard]
