"""Tells the shards how far versions have read each site, so that they may expire the earlier payloads."""

import asyncio
import logging
from collections.abc import Collection, Mapping

from egressgate.aggregator.mirror_heads import batch_by_shard
from egressgate.aggregator.session import Session
from egressgate.api.expiry import ADD_MERGED_HEADS, MergedHeads
from egressgate.errors import EgressGateError
from egressgate.ledger.roster import Enrolment, Mirror, TreeHead
from egressgate.lineage.version_payload import FleetUsage
from egressgate.transport.group_client import ShardClient

logger = logging.getLogger(__name__)


async def report_merged_heads(
    session: Session,
    usage: FleetUsage,
    deferred_sites: Collection[str],
    located_enrolments: Mapping[int, Enrolment],
) -> None:
    """`usage` is that of a logged version. A failure only delays the expiry until the next merge."""
    heads = {
        site.origin: tuple(TreeHead(each.end, each.root) for each in site.ranges)
        for site in usage.sites
        if site.ranges and site.site not in deferred_sites  # Their shard may be unreachable.
    }
    enrolments = {**session.load_enrolments(), **located_enrolments}  # The registry may lack a move.
    enrolments = {slot: each for slot, each in enrolments.items() if each.origin in heads}

    async def report_to_shard(mirror: Mirror, batches: list[list[int]]) -> None:
        try:
            group = ShardClient(session.http, session.get_shard_urls(mirror))
            for slots in batches:
                origins = [enrolments[slot].origin for slot in slots]
                message = MergedHeads(heads_by_origin={origin: heads[origin] for origin in origins})
                reply = await group.call(ADD_MERGED_HEADS, message, session.shard_timeout_seconds)
                if reply.payload_retention_days is None:
                    break
        except EgressGateError as error:
            logger.info("%s expires no further payloads until the next merge: %s", mirror.shard, error)

    await asyncio.gather(*(report_to_shard(*item) for item in batch_by_shard(enrolments).items()))
