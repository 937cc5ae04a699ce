"""Reads and publishes service proposals, and finds out which owners have accepted a proposal."""

import asyncio
import contextlib
import datetime
import itertools
from collections.abc import Iterable, Mapping, Sequence
from typing import Literal

import msgspec

from egressgate.aggregator.fleet import fetch_fleet_status
from egressgate.aggregator.inventory import (
    fetch_chains,
    fetch_reachable_inventories,
    find_newest_proposal,
    locate_sites,
)
from egressgate.aggregator.mirror_heads import batch_by_shard
from egressgate.aggregator.session import Session
from egressgate.api import proposals
from egressgate.errors import NotFoundError, UnavailableError, UpgradeNeededError, VerificationError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.roster import Enrolment, Mirror
from egressgate.ledger.service_proposal import ServiceProposal, describe_changes
from egressgate.ledger.statement import parse_statement
from egressgate.transport.group_client import GroupClient

AcceptanceState = Literal["accepted", "pending", "not-proposed", "unknown"]


class SiteAcceptance(msgspec.Struct, frozen=True, kw_only=True):
    """A state is `unknown` while the site has no mirror on a reachable shard."""

    site: str
    shard: str
    plan: AcceptanceState
    services: AcceptanceState


async def fetch_site_chains(session: Session, enrolments: Mapping[int, Enrolment]) -> dict[int, RosterChain]:
    """Return, by slot, the chain of each site that has a mirror on a reachable shard."""
    chains: dict[str, RosterChain] = {}

    async def fetch_from_shard(mirror: Mirror, batches: list[list[int]]) -> None:
        origins = [enrolments[slot].origin for batch in batches for slot in batch]
        with contextlib.suppress(UnavailableError):
            chains.update(await fetch_chains(session, mirror, origins, session.shard_timeout_seconds))

    await asyncio.gather(*itertools.starmap(fetch_from_shard, batch_by_shard(enrolments).items()))
    return {slot: chains[each.origin] for slot, each in enrolments.items() if each.origin in chains}


async def fetch_service_proposals(session: Session, slots: Iterable[int]) -> dict[int, ServiceProposal]:
    """Return, by slot, the proposals on the pages of `slots`."""
    group, notes = GroupClient(session.http, session.model_log_urls), dict[int, str]()
    for index in sorted({slot // proposals.PAGE_SLOT_COUNT for slot in slots}):
        request = proposals.ProposalPageRequest(index=index)
        try:
            page = await group.call(proposals.READ_PROPOSAL_PAGE, request, session.timeout_seconds)
        except NotFoundError:
            raise UpgradeNeededError("upgrade needed: the model log does not store proposals") from None
        notes |= page.proposals
    return {slot: parse_statement(note, ServiceProposal).body for slot, note in notes.items()}


async def publish_service_proposals(session: Session, notes: Mapping[int, str]) -> None:
    """Replace the proposal of each slot in `notes`."""
    group = GroupClient(session.http, session.model_log_urls)
    for index, slots in itertools.groupby(sorted(notes), lambda slot: slot // proposals.PAGE_SLOT_COUNT):
        page = proposals.ProposalPage(index=index, proposals={slot: notes[slot] for slot in slots})
        await group.call(proposals.UPDATE_PROPOSAL_PAGE, page, session.timeout_seconds)


async def fetch_acceptances(
    session: Session, shards: Sequence[Mirror], today: datetime.date
) -> list[SiteAcceptance]:
    """Compare each site's mirrored log with the plan proposal and with its service proposal."""
    enrolments = (await locate_sites(session)).enrolments
    statuses, chains, service_proposals, inventories = await asyncio.gather(
        fetch_fleet_status(session, today),
        fetch_site_chains(session, enrolments),
        fetch_service_proposals(session, enrolments),
        fetch_reachable_inventories(session, shards, session.shard_timeout_seconds),
    )
    plan_proposal = find_newest_proposal(inventories)
    plan_sha256 = plan_proposal and compute_digest(plan_proposal.plan)
    slots = {enrolment.site: slot for slot, enrolment in enrolments.items()}
    acceptances = []
    for status in statuses:
        plan: AcceptanceState = "accepted" if status.plan_sha256 == plan_sha256 else "pending"
        if status.state in ("unknown", "not-joined"):
            plan = "unknown"
        elif plan_proposal is None:
            plan = "not-proposed"
        if (slot := slots.get(status.site)) is not None:
            services = _judge_services(service_proposals.get(slot), chains.get(slot))
            acceptances.append(
                SiteAcceptance(site=status.site, shard=status.shard, plan=plan, services=services)
            )
    return acceptances


def _judge_services(proposal: ServiceProposal | None, chain: RosterChain | None) -> AcceptanceState:
    if proposal is None:
        return "not-proposed"
    if chain is None:
        return "unknown"
    with contextlib.suppress(VerificationError):  # The owner has since added witnesses of the vendor.
        if not describe_changes(proposal, chain, proposal.model_log_urls):
            return "accepted"
    return "pending"
