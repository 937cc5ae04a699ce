"""Reads and publishes service proposals, and finds out which owners have accepted a proposal."""

import asyncio
import contextlib
import datetime
import itertools
from collections.abc import Iterable, Mapping, Sequence
from typing import Literal
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from egressgate.aggregator.approved_plans import fetch_plan
from egressgate.aggregator.fleet import FleetSite, fetch_fleet_status
from egressgate.aggregator.inventory import (
    fetch_chains,
    fetch_reachable_inventories,
    find_newest_proposal,
    find_targeted_proposals,
    locate_sites,
)
from egressgate.aggregator.mirror_heads import batch_by_shard
from egressgate.aggregator.model_log_client import ModelLogClient
from egressgate.aggregator.proposal_archive import (
    ArchivedServiceProposal,
    ProposalArchive,
    compute_note_digests,
)
from egressgate.aggregator.session import Session
from egressgate.api import proposals
from egressgate.errors import UnavailableError, VerificationError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.partial_approval import is_partial_approval, list_removed_queries
from egressgate.ledger.roster import Enrolment, Mirror
from egressgate.ledger.service_proposal import ServiceProposal, describe_roster_changes, select_site_note
from egressgate.ledger.site_removal import find_removal
from egressgate.ledger.statement import select_signature
from egressgate.ledger.vendor_trust import find_pending_authority, list_authorities, list_vendor_keys
from egressgate.privacy.plan import decode_plan

AcceptanceState = Literal["accepted", "pending", "not-proposed", "unknown"]
PlanAcceptanceState = AcceptanceState | Literal["accepted-with-exceptions"]


class SiteAcceptance(msgspec.Struct, frozen=True, kw_only=True):
    """A state is `unknown` while the site has no mirror on a reachable shard.

    So is `services` if at most the model log's URLs are new to the site, because no log records those.
    """

    site: str
    shard: str
    plan: PlanAcceptanceState
    services: AcceptanceState
    vendor_key: AcceptanceState = "not-proposed"
    authority: AcceptanceState = "not-proposed"
    proposed_plan_sha256: str | None = None  # Of the newest proposal to this site.
    excepted_queries: list[str] = []
    is_plan_deferred: bool = False  # The accepted plan takes effect in the site's next period.


async def fetch_site_chains(session: Session, enrolments: Mapping[int, Enrolment]) -> dict[int, RosterChain]:
    """Return, by slot, the chain of each site that has a mirror on a reachable shard."""
    chains: dict[str, RosterChain] = {}

    async def fetch_from_shard(mirror: Mirror, batches: list[list[int]]) -> None:
        origins = [enrolments[slot].origin for batch in batches for slot in batch]
        with contextlib.suppress(UnavailableError):
            chains.update(await fetch_chains(session, mirror, origins, session.shard_timeout_seconds))

    await asyncio.gather(*itertools.starmap(fetch_from_shard, batch_by_shard(enrolments).items()))
    return {slot: chains[each.origin] for slot, each in enrolments.items() if each.origin in chains}


async def fetch_service_proposals(
    session: Session, slots: Iterable[int], *, reads_archive: bool = True, repairs_page: bool = False
) -> dict[int, ArchivedServiceProposal]:
    """Return, by slot, the proposals on the pages of `slots`. A slot without one gets its archived copy."""
    archive = ProposalArchive(session.config if reads_archive else None)
    records: dict[int, ArchivedServiceProposal] = {}
    for index in sorted({slot // proposals.PAGE_SLOT_COUNT for slot in slots}):
        records |= await _reconcile_page(session, archive, index, repairs_page=repairs_page)
    return records


async def restore_service_proposals(session: Session) -> None:
    """Publish the archived proposals that the model log has lost. It then serves proposals again."""
    archive, lost_revision = ProposalArchive(session.config), await _confirm_proposals(session, 0)
    for index in archive.list_page_indexes():
        await _reconcile_page(session, archive, index, repairs_page=True, accepts_loss=True)
    if await _confirm_proposals(session, lost_revision):
        raise UnavailableError("the model log has lost proposals again; repeat `egressgate model recover`")


async def _confirm_proposals(session: Session, lost_revision: int) -> int:
    request = proposals.ProposalLoss(lost_revision=lost_revision)
    return (await session.model_log_client.call_leader(proposals.CONFIRM_PROPOSALS, request)).lost_revision


async def _reconcile_page(
    session: Session, archive: ProposalArchive, index: int, *, repairs_page: bool, accepts_loss: bool = False
) -> dict[int, ArchivedServiceProposal]:
    """Overwrite a replaced note only if `repairs_page`, and if it was not proposed again after a backup."""
    client = session.model_log_client
    request = proposals.ProposalPageRequest(index=index, accepts_loss=accepts_loss)
    notes = (await client.call_leader(proposals.READ_PROPOSAL_PAGE, request)).proposals
    records = archive.read_page(index)
    serials: Mapping[int, int] = {}
    if repairs_page:
        serials = await _raise_serials(client, index, {slot: each.serial for slot, each in records.items()})
    lost_notes = {
        slot: record.note
        for slot, record in records.items()
        if slot not in notes
        or (
            repairs_page
            and serials.get(slot, 0) <= record.serial
            and notes[slot] != record.note
            and not compute_note_digests(notes[slot]).isdisjoint(record.replaced_digests)
        )
    }
    if lost_notes:
        page = proposals.ProposalPage(index=index, proposals=lost_notes)
        await client.call_leader(proposals.UPDATE_PROPOSAL_PAGE, page)
    for slot, note in (notes | lost_notes).items():
        if slot not in records or records[slot].note != note:
            records[slot] = ArchivedServiceProposal(note=note)
    return records


async def publish_service_proposals(session: Session, records: Mapping[int, ArchivedServiceProposal]) -> None:
    """Replace the proposal of each slot in `records`."""
    client, archive = session.model_log_client, ProposalArchive(session.config)
    for index, slots in itertools.groupby(sorted(records), lambda slot: slot // proposals.PAGE_SLOT_COUNT):
        archived, serials = archive.read_page(index), await _raise_serials(client, index, {})
        serials = {
            slot: 1 + max(serials.get(slot, 0), archived[slot].serial if slot in archived else 0)
            for slot in slots
        }
        # The serials go first, so that no published note can pass for one that an older copy has replaced.
        await _raise_serials(client, index, serials)
        page = proposals.ProposalPage(index=index, proposals={slot: records[slot].note for slot in serials})
        await client.call_leader(proposals.UPDATE_PROPOSAL_PAGE, page)
        archived |= {slot: replace(records[slot], serial=serial) for slot, serial in serials.items()}
        archive.write_page(index, archived)


async def _raise_serials(client: ModelLogClient, index: int, serials: dict[int, int]) -> dict[int, int]:
    request = proposals.ProposalSerials(index=index, serials=serials)
    return (await client.call_leader(proposals.RAISE_PROPOSAL_SERIALS, request)).serials


async def fetch_acceptances(
    session: Session,
    shards: Sequence[Mirror],
    today: datetime.date,
    unchanged_model_log_urls: tuple[str, ...] | None = None,
) -> list[SiteAcceptance]:
    """Compare the mirrored log of each site that is not removed with the vendor's proposals."""
    enrolments = (await locate_sites(session)).enrolments
    statuses, chains, service_proposals, inventories, model_chain = await asyncio.gather(
        fetch_fleet_status(session, today),
        fetch_site_chains(session, enrolments),
        fetch_service_proposals(session, enrolments),
        fetch_reachable_inventories(session, shards, session.shard_timeout_seconds),
        session.model_log_client.fetch_chain(),
    )
    archive = ProposalArchive(session.config)
    fleet_proposal = find_newest_proposal(inventories.values(), archive.read_plan())
    targeted = find_targeted_proposals(inventories.values(), archive)
    slots = {
        each.site: slot for slot, each in enrolments.items() if not find_removal(model_chain, each.origin)
    }
    acceptances = []
    for status in statuses:
        if (slot := slots.get(status.site)) is not None:
            proposal = targeted.find_proposal(enrolments[slot].origin) or fleet_proposal
            proposed_plan = proposal.plan if proposal else None
            plan, excepted_queries = await _judge_plan(session, proposed_plan, status, chains.get(slot))
            services = judge_services(service_proposals.get(slot), chains.get(slot), unchanged_model_log_urls)
            acceptances.append(
                SiteAcceptance(
                    site=status.site,
                    shard=status.shard,
                    plan=plan,
                    services=services,
                    vendor_key=_judge_vendor_key(model_chain, chains.get(slot)),
                    authority=judge_authority(model_chain, slot, chains.get(slot)),
                    proposed_plan_sha256=compute_digest(proposed_plan) if proposed_plan else None,
                    excepted_queries=excepted_queries,
                    is_plan_deferred=plan.startswith("accepted") and bool(status.next_plan_sha256),
                )
            )
    return acceptances


async def _judge_plan(
    session: Session, proposed_plan: bytes | None, status: FleetSite, chain: RosterChain | None
) -> tuple[PlanAcceptanceState, list[str]]:
    """Return the state and the excepted queries."""
    if status.state in ("unknown", "not-joined", "behind"):
        return "unknown", []
    if proposed_plan is None:
        return "not-proposed", []
    newest_sha256 = status.next_plan_sha256 or status.plan_sha256
    if newest_sha256 == (proposal_sha256 := compute_digest(proposed_plan)):
        return "accepted", []
    if chain is None:
        return "unknown", []
    if newest_sha256 and is_partial_approval(chain, proposal_sha256, newest_sha256):
        try:
            plan = await fetch_plan(session, chain.list_mirrors()[-1], newest_sha256)
        except UnavailableError:
            return "unknown", []
        if names := list_removed_queries(decode_plan(proposed_plan), plan):
            return "accepted-with-exceptions", names
    return "pending", []


def _judge_vendor_key(model_chain: RosterChain, chain: RosterChain | None) -> AcceptanceState:
    *former_keys, key = list_vendor_keys(model_chain)
    if not former_keys:
        return "not-proposed"
    if chain is None:
        return "unknown"
    return "accepted" if list_vendor_keys(chain)[-1] == key else "pending"


def judge_authority(model_chain: RosterChain, slot: int, chain: RosterChain | None) -> AcceptanceState:
    if not (authorities := list_authorities(model_chain)):
        return "not-proposed"
    if chain is None:
        return "unknown" if slot < authorities[-1].first_slot else "accepted"
    return "pending" if find_pending_authority(model_chain, chain) else "accepted"


def judge_services(
    record: ArchivedServiceProposal | None,
    chain: RosterChain | None,
    unchanged_model_log_urls: tuple[str, ...] | None = None,
) -> AcceptanceState:
    if record is None:
        return "not-proposed"
    if chain is None:
        return "unknown"
    try:
        if not describe_roster_changes(proposal := record.parse_proposal(), chain):
            is_known = record.changes_roster or record.site_has_model_log_urls or _uses_public_url(proposal)
            return (
                "accepted" if is_known or proposal.model_log_urls == unchanged_model_log_urls else "unknown"
            )
    except VerificationError:  # The owner has since added witnesses of the vendor, and cannot accept it.
        return "not-proposed"
    site_note = select_site_note(record.note)
    return "pending" if select_signature(site_note, list_vendor_keys(chain)[-1]) else "not-proposed"


def _uses_public_url(proposal: ServiceProposal) -> bool:
    """A site gets the URLs under one public URL together, so its shard's URLs imply the model log's."""
    urls = (*proposal.model_log_urls, *proposal.parse_mirror().urls)
    return all(urlsplit(url).path for url in urls) and len({url.rpartition("/")[0] for url in urls}) == 1
