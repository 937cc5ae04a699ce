"""What the shards hold apart from leaves: the enrolments of the sites that have joined, and the proposal."""

import asyncio
import contextlib
import random
from collections.abc import Iterable

from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.registry import get_enrolment_path
from egressgate.aggregator.session import Session
from egressgate.api import vendor
from egressgate.api.log import Empty
from egressgate.errors import NotFoundError, UnavailableError
from egressgate.ledger.commands import PlanProposal
from egressgate.ledger.roster import Enrolment, Mirror
from egressgate.ledger.statement import parse_statement
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.calls import Attempt, run_call
from egressgate.transport.group_client import ShardClient
from egressgate.transport.rpc import call_endpoint


async def fetch_inventory(session: Session, shard: Mirror, timeout_seconds: float) -> vendor.Inventory:
    """Return the union of a replica majority's inventories, which has every site that holds a receipt."""

    async def ask_replica(attempt: Attempt[str]) -> vendor.Inventory:
        http = attempt.bind_client(session.http)
        try:
            return await call_endpoint(
                http, attempt.target, vendor.READ_INVENTORY, Empty(), attempt.timeout_seconds
            )
        except NotFoundError:  # A replica of 0.2.0 lists nothing.
            return vendor.Inventory(enrolments={}, proposal=None)

    candidates, majority_count = [Candidate(url) for url in shard.urls], len(shard.urls) // 2 + 1
    answers = await run_call(
        CallHistory(random.Random(0)), candidates, ask_replica, timeout_seconds, needed_count=majority_count
    )
    if len(replies := answers.replies.values()) < majority_count:
        raise UnavailableError(f"no majority of {shard.shard} listed its sites: {answers.describe_errors()}")
    return vendor.Inventory(
        enrolments={note: epoch for reply in replies for note, epoch in reply.enrolments.items()},
        proposal=find_newest_proposal(replies),
    )


async def find_unregistered_sites(session: Session, config: OperatorConfig) -> list[str]:
    """Return the sites that a reachable shard mirrors and that no merge reads, as the registry lacks them."""
    sites: set[str] = set()

    async def collect_sites(shard: Mirror) -> None:
        with contextlib.suppress(UnavailableError):
            inventory = await fetch_inventory(session, shard, session.shard_timeout_seconds)
            sites.update(parse_statement(note, Enrolment).body.site for note in inventory.enrolments)

    await asyncio.gather(*map(collect_sites, config.shards))
    return sorted(site for site in sites if not get_enrolment_path(config.registry_directory, site).exists())


def find_newest_proposal(inventories: Iterable[vendor.Inventory]) -> vendor.ProposalRequest | None:
    proposals = [inventory.proposal for inventory in inventories if inventory.proposal is not None]
    return max(
        proposals, key=lambda item: parse_statement(item.proposal, PlanProposal).body.time, default=None
    )


async def publish_proposal(
    session: Session, shards: Iterable[Mirror], request: vendor.ProposalRequest
) -> None:
    groups = [ShardClient(session.http, shard.urls) for shard in shards]
    await asyncio.gather(
        *(group.call(vendor.PUBLISH_PROPOSAL, request, session.timeout_seconds) for group in groups)
    )
