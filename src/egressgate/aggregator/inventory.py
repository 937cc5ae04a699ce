"""What the shards hold apart from leaves: the enrolments of joined sites, and plan proposals."""

import asyncio
import contextlib
import random
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from egressgate.aggregator.mirror_heads import fetch_site_logs
from egressgate.aggregator.proposal_archive import ProposalArchive
from egressgate.aggregator.session import Session
from egressgate.api import vendor
from egressgate.api.log import Empty
from egressgate.api.targeted_proposals import (
    PUBLISH_TARGETED_PROPOSALS,
    TARGETED_PROPOSALS_HEADER,
    TargetedProposal,
    TargetedProposals,
    TargetedProposalsRequest,
)
from egressgate.errors import AuthorizationError, EgressGateError, UnavailableError
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.commands import PlanProposal
from egressgate.ledger.roster import Enrolment, Mirror
from egressgate.ledger.statement import parse_statement, parse_statement_text, select_signature
from egressgate.tlog.note import parse_note
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.calls import Answers, Attempt, run_call
from egressgate.transport.group_client import ShardClient
from egressgate.transport.rpc import Call


async def fetch_inventory(session: Session, shard: Mirror, timeout_seconds: float) -> vendor.Inventory:
    """Return the union of a replica majority's inventories, which has every site that holds a receipt."""
    call = Call(vendor.READ_INVENTORY, Empty(), None)
    call.request = replace(call.request, headers={**call.request.headers, TARGETED_PROPOSALS_HEADER: "1"})

    async def ask_replica(attempt: Attempt[str]) -> vendor.Inventory:
        http = attempt.bind_client(session.http)
        return call.decode_reply(
            await http.send_request(attempt.target, call.request, attempt.timeout_seconds)
        )

    candidates, majority_count = [Candidate(url) for url in shard.urls], len(shard.urls) // 2 + 1

    def has_majority(answers: Answers[str, vendor.Inventory]) -> bool:
        """A refusal of the certificate is not retried."""
        refusal_count = sum(isinstance(error, AuthorizationError) for error in answers.errors.values())
        return max(len(answers.replies), refusal_count) >= majority_count

    answers = await run_call(
        CallHistory(random.Random(0)),
        candidates,
        ask_replica,
        timeout_seconds,
        needed_count=majority_count,
        is_enough=has_majority,
    )
    if len(answers.replies) < majority_count:
        raise UnavailableError(f"no majority of {shard.shard} listed its sites: {answers.describe_errors()}")
    replies = list(answers.replies.values())
    return vendor.Inventory(
        enrolments=merge_epochs(replies),
        proposal=find_newest_proposal(replies),
        targeted=_merge_targeted_proposals(replies)
        if all(each.targeted for each in replies)
        else msgspec.UNSET,
    )


async def fetch_reachable_inventories(
    session: Session, shards: Iterable[Mirror], timeout_seconds: float
) -> dict[str, vendor.Inventory]:
    """Return them by shard name."""
    inventories = {}

    async def fetch_from_shard(shard: Mirror) -> None:
        with contextlib.suppress(UnavailableError):
            inventories[shard.shard] = await fetch_inventory(session, shard, timeout_seconds)

    await asyncio.gather(*map(fetch_from_shard, shards))
    return inventories


def merge_epochs(inventories: Iterable[vendor.Inventory]) -> dict[str, int]:
    """Return each enrolment's highest epoch. A site that has moved back has an earlier enrolment again."""
    return dict(
        sorted((item for each in inventories for item in each.enrolments.items()), key=lambda item: item[1])
    )


class SiteLocations(NamedTuple):
    enrolments: Mapping[int, Enrolment]  # By slot: the registry's, or the newer one of a site that has moved.
    errors: Mapping[int, UnavailableError]  # By slot, for each site that may have left that shard since.
    unregistered_sites: list[str]  # A shard mirrors them, but not under an enrolment in the registry.
    shard_errors: Mapping[str, UnavailableError]  # By the name of each shard that did not answer.


async def locate_sites(session: Session, registry: Mapping[int, Enrolment] | None = None) -> SiteLocations:
    """Ask every shard. A former one knows where a site has moved, and still serves its outdated mirror.

    A shard that turns out to have lost a plan proposal gets it again.
    """
    enrolments = dict(session.load_enrolments() if registry is None else registry)
    inventories: dict[str, vendor.Inventory] = {}  # By shard name, like `failures`.
    failures: dict[str, UnavailableError] = {}

    async def fetch_from_shard(shard: Mirror) -> None:
        try:
            inventories[shard.shard] = await fetch_inventory(session, shard, session.shard_timeout_seconds)
        except UnavailableError as error:
            failures[shard.shard] = UnavailableError(f"{shard.shard} is unreachable: {error}")

    shards = session.config.shards if session.config else ()
    await asyncio.gather(*map(fetch_from_shard, shards))
    await _restore_proposal(session, inventories)
    await restore_targeted_proposals(session, shards, inventories)
    epochs = merge_epochs(inventories.values())
    mirrored_sites, registered_sites = set(), set()
    for note in sorted(epochs, key=epochs.__getitem__):
        signed = parse_statement(note, Enrolment)
        mirrored_sites.add(signed.body.site)
        registered = enrolments.get(slot := signed.body.slot or 0)
        if registered is None or registered.origin != signed.body.origin:
            continue
        registered_sites.add(registered.site)
        if epochs[note] and registered != signed.body:  # Epoch 0 is no move.
            enrolments[slot] = signed.verify_signer(registered.vendor_key)
    for mirror in {enrolment.mirror for enrolment in enrolments.values() if enrolment.mirror}:
        try:
            session.get_shard_urls(mirror)
        except UnavailableError as error:
            failures[mirror.shard] = error
    errors = {
        slot: failures.get(enrolment.mirror.shard) or failures[min(failures)]
        for slot, enrolment in enrolments.items()
        if failures and enrolment.mirror is not None and enrolment.mirror.shard not in inventories
    }
    return SiteLocations(enrolments, errors, sorted(mirrored_sites - registered_sites), failures)


async def fetch_chains(
    session: Session, shard: Mirror, origins: Sequence[str], timeout_seconds: float
) -> dict[str, RosterChain]:
    """Return the newest chain of each of `origins` that `shard` mirrors."""
    group, chains = ShardClient(session.http, session.get_shard_urls(shard)), dict[str, RosterChain]()
    for start in range(0, len(origins), vendor.MAX_BATCH_SITE_COUNT):
        batch = list(origins[start : start + vendor.MAX_BATCH_SITE_COUNT])
        for log in (await fetch_site_logs(group, batch, timeout_seconds)).logs:
            chains[log.origin] = verify_chain(log.roster_notes)  # Generations are in increasing order.
    return chains


def get_proposal_time(request: vendor.ProposalRequest) -> int:
    return parse_statement_text(parse_note(request.proposal.encode()).text, PlanProposal).time


def find_newest_proposal(
    inventories: Iterable[vendor.Inventory], archived: vendor.ProposalRequest | None = None
) -> vendor.ProposalRequest | None:
    proposals = [*(inventory.proposal for inventory in inventories), archived]
    return max(filter(None, proposals), key=get_proposal_time, default=None)


async def _restore_proposal(session: Session, inventories: Mapping[str, vendor.Inventory]) -> None:
    """Give the newest proposal to each shard that answered without it. A failure waits for the next call."""
    with contextlib.suppress(EgressGateError, OSError):  # That includes `TimeoutError`.
        proposal = find_newest_proposal(inventories.values(), ProposalArchive(session.config).read_plan())
        if proposal is None or session.config is None:
            return
        names = {name for name, inventory in inventories.items() if inventory.proposal != proposal}
        async with asyncio.timeout(session.witness_timeout_seconds):
            await publish_proposal(
                session, [each for each in session.config.shards if each.shard in names], proposal
            )


def _merge_targeted_proposals(inventories: Iterable[vendor.Inventory]) -> TargetedProposals:
    return TargetedProposals().merge_proposals(*(each.targeted for each in inventories if each.targeted))


def find_targeted_proposals(
    inventories: Collection[vendor.Inventory], archive: ProposalArchive
) -> TargetedProposals:
    """Return those that no proposal to every site has replaced."""
    fleet = find_newest_proposal(inventories, archive.read_plan())
    return TargetedProposals(fleet_time=get_proposal_time(fleet) if fleet else 0).merge_proposals(
        archive.read_targeted_plans(), _merge_targeted_proposals(inventories)
    )


async def restore_targeted_proposals(
    session: Session, shards: Iterable[Mirror], inventories: Mapping[str, vendor.Inventory]
) -> None:
    """Like `_restore_proposal`. Every shard gets all of them, so a site that moves keeps its proposal."""
    with contextlib.suppress(EgressGateError, OSError):
        targeted = find_targeted_proposals(inventories.values(), ProposalArchive(session.config))
        proposals = tuple(each for each in targeted.proposals if has_newest_signer(session, each.proposal))
        names = {
            name
            for name, each in inventories.items()
            if each.targeted and not set(proposals) <= set(each.targeted.proposals)
        }
        shards = [each for each in shards if each.shard in names]
        async with asyncio.timeout(session.witness_timeout_seconds):
            await publish_targeted_proposals(session, shards, proposals)


async def publish_targeted_proposals(
    session: Session, shards: Iterable[Mirror], proposals: tuple[TargetedProposal, ...]
) -> list[TargetedProposals]:
    request = TargetedProposalsRequest(proposals=proposals)
    groups = [ShardClient(session.http, shard.urls) for shard in shards]
    return await asyncio.gather(
        *(group.call(PUBLISH_TARGETED_PROPOSALS, request, session.timeout_seconds) for group in groups)
    )


async def publish_proposal(
    session: Session, shards: Iterable[Mirror], request: vendor.ProposalRequest
) -> None:
    groups = [ShardClient(session.http, shard.urls) for shard in shards]
    await asyncio.gather(
        *(group.call(vendor.PUBLISH_PROPOSAL, request, session.timeout_seconds) for group in groups)
    )


def has_newest_signer(session: Session, note: str) -> bool:
    """A shard refuses a proposal from before the last rotation of the vendor key, which may have leaked."""
    return session.config is None or select_signature(note, session.config.vendor_key) is not None
