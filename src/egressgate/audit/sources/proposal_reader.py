"""Reads what the vendor proposes to a site. A proposal is no evidence, so it never affects a verdict."""

import functools
import logging
from collections.abc import Callable
from contextlib import suppress

from egressgate.api import shard
from egressgate.api.model_log import READ_MODEL_HEAD, ModelHeadRequest
from egressgate.api.proposals import READ_SERVICE_PROPOSAL, SiteProposalRequest
from egressgate.api.rosters import call_with_chain
from egressgate.audit.checks.log_copy import SiteHistory
from egressgate.audit.findings import PendingProposal
from egressgate.audit.sources.peers import Peers
from egressgate.audit.sources.site_calls import count_omitted_links
from egressgate.errors import EgressGateError, VerificationError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.chain import RosterChain, TrustAnchor, verify_chain
from egressgate.ledger.commands import PlanProposal
from egressgate.ledger.partial_approval import is_partial_approval
from egressgate.ledger.service_proposal import ServiceProposal, describe_changes, verify_service_proposal
from egressgate.ledger.statement import parse_statement, select_signature
from egressgate.ledger.vendor_trust import find_pending_authority, find_pending_key, list_vendor_keys
from egressgate.tlog.note import parse_note
from egressgate.transport.group_client import GroupClient, ShardClient
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS

Proposals = tuple[PlanProposal | None, ServiceProposal | None]

# A watch reads the proposals in one of this many cross-checks, which by default is about once an hour.
CROSS_CHECKS_PER_READ = 14

logger = logging.getLogger(__name__)


class ProposalReader:
    """Reads during a cross-check, on the connections that it has just used."""

    def __init__(
        self,
        site: SiteHistory,
        peers: Peers,
        model_log: GroupClient,
        get_model_chain: Callable[[], RosterChain | None],
    ) -> None:
        self._get_model_chain = get_model_chain
        self._site = site
        self._peers = peers
        self._model_log = model_log
        self._proposals: Proposals | None = None
        self._remaining_check_count = 0

    async def refresh_proposals(self, timeout_seconds: float, is_periodic: bool) -> None:
        """After a failure, the previous proposals are kept."""
        self._remaining_check_count -= 1
        if (chain := self._site.chain) is None or (is_periodic and self._remaining_check_count > 0):
            return
        # Auditors that start together spread their later reads.
        self._remaining_check_count = self._peers.random.randint(
            CROSS_CHECKS_PER_READ if is_periodic else 1, CROSS_CHECKS_PER_READ
        )
        if (mirror := chain.enrolment.mirror) is not None:
            client, timeout_seconds = (
                self._peers.get_shard_client(mirror),
                min(timeout_seconds, CALL_TIMEOUT_SECONDS),
            )
            with suppress(EgressGateError):
                self._proposals = await fetch_proposals(
                    client, self._model_log, chain, timeout_seconds, count_omitted_links(self._site)
                )

    def list_pending(self) -> list[PendingProposal] | None:
        """Return the proposals that the verified log has not accepted, or None if they are unknown."""
        if self._proposals is None or (log := self._site.newest_copy) is None:
            return None
        return list_pending_proposals(
            self._proposals, log.state.chain, log.state.newest_plan, self._model_log.urls
        ) + list_trust_proposals(self._get_model_chain(), log.state.chain)


async def fetch_service_note(
    model_log: GroupClient, chain: RosterChain, timeout_seconds: float
) -> str | None:
    """Return the site's `ServiceProposal`, which the caller must verify, if it names the trusted key."""
    request = SiteProposalRequest(slot=chain.enrolment.slot or 0, origin=chain.enrolment.origin)
    note = (await model_log.call(READ_SERVICE_PROPOSAL, request, timeout_seconds)).proposal
    return select_signature(note, list_vendor_keys(chain)[-1]) if note else None


async def fetch_model_chain(
    model_log: GroupClient, anchor: TrustAnchor, timeout_seconds: float
) -> RosterChain:
    request = ModelHeadRequest(origin=anchor.origin, is_linearizable=True)
    head = await model_log.call(READ_MODEL_HEAD, request, timeout_seconds)
    chain = verify_chain(head.roster_notes).verify_anchor(anchor)
    chain.roster.verify_checkpoint(parse_note(head.checkpoint))
    return chain


def list_trust_proposals(model_chain: RosterChain | None, chain: RosterChain) -> list[PendingProposal]:
    """Return the vendor key and the authority that the model log announces, unless the site has them."""
    pending, command = [], "egressgate roster accept-proposal"
    if model_chain and (key := find_pending_key(model_chain, chain)):
        sha256, change = (
            compute_digest(key.encode()),
            "New vendor key. Take it from the vendor's publication.",
        )
        pending.append(
            PendingProposal("vendor-key", sha256, [change], f"{command} {sha256} --vendor-key KEY")
        )
    if model_chain and (authority := find_pending_authority(model_chain, chain)):
        sha256, change = authority.sha256, "New certificate authority of the vendor's servers."
        pending.append(PendingProposal("authority", sha256, [change], f"{command} {sha256}"))
    return pending


async def fetch_proposals(
    mirror: ShardClient,
    model_log: GroupClient,
    chain: RosterChain,
    timeout_seconds: float,
    omitted_link_count: int = 0,
) -> Proposals:
    request = shard.MirrorRequest(roster_notes=chain.notes, generation=chain.roster.generation)
    call = functools.partial(mirror.call, timeout_seconds=timeout_seconds)
    note = (
        await call_with_chain(call, shard.READ_PROPOSAL, request, omitted_link_count, stores_links=False)
    ).proposal
    plan = parse_statement(note, PlanProposal).verify_signer(list_vendor_keys(chain)[-1]) if note else None
    note = await fetch_service_note(model_log, chain, timeout_seconds)
    try:
        return plan, verify_service_proposal(note, chain) if note else None
    except VerificationError as error:  # A leaked vendor key must not hide the proposal of its successor.
        logger.warning("the vendor's service proposal is invalid, and is ignored: %s", error)
        return plan, None


def list_pending_proposals(
    proposals: Proposals,
    chain: RosterChain,
    newest_plan: bytes | None,
    model_log_urls: tuple[str, ...],
) -> list[PendingProposal]:
    (plan, services), pending = proposals, []
    digest = compute_digest(newest_plan) if newest_plan else None
    if plan is not None and not (
        digest and (digest == plan.plan_sha256 or is_partial_approval(chain, plan.plan_sha256, digest))
    ):
        changes = ["The vendor proposes another plan."]
        pending.append(
            PendingProposal("plan", plan.plan_sha256, changes, "egressgate policy review-proposal")
        )
    with suppress(
        VerificationError
    ):  # The owner has since added witnesses of the vendor, and cannot accept it.
        if services is not None and (changes := describe_changes(services, chain, model_log_urls)):
            sha256 = services.compute_sha256()
            pending.append(
                PendingProposal("services", sha256, changes, f"egressgate roster accept-proposal {sha256}")
            )
    return pending
