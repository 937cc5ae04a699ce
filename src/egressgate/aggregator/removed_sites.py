"""Applies the vendor's removals of sites to merges, and sends them to the shards."""

import asyncio
import functools
from collections.abc import Iterable

from egressgate.aggregator.session import Session
from egressgate.api.rosters import ADD_VENDOR_ROSTER, add_rosters
from egressgate.errors import EgressGateError
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.roster import Enrolment, Mirror
from egressgate.ledger.site_removal import find_removal
from egressgate.lineage.version_payload import SiteUsage
from egressgate.transport.group_client import ShardClient


def select_removed_sites(model_chain: RosterChain | None, sites: Iterable[Enrolment | SiteUsage]) -> set[str]:
    return {each.site for each in sites if find_removal(model_chain, each.origin)}


async def send_removals(session: Session, model_chain: RosterChain, timeout_seconds: float) -> list[str]:
    """Have a majority of every shard enforce the witnessed `model_chain`. Return each shard's failure."""
    shards = session.config.shards if session.config else ()
    calls = (send_to_shard(session, model_chain, shard, timeout_seconds) for shard in shards)
    return list(filter(None, await asyncio.gather(*calls)))


async def send_to_shard(
    session: Session, model_chain: RosterChain, mirror: Mirror, timeout_seconds: float
) -> str | None:
    """Have a majority of `mirror` store the witnessed `model_chain`. Return its failure, if any."""
    client = ShardClient(session.http, mirror.urls)
    send_page = functools.partial(client.call, ADD_VENDOR_ROSTER, timeout_seconds=timeout_seconds)
    try:
        await add_rosters(send_page, model_chain.notes, model_chain.roster.epoch)
    except EgressGateError as error:
        return f"{mirror.shard} has not confirmed it: {error}"
    return None
