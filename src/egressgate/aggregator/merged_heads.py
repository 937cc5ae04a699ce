"""Tells the shards how far versions have read each site, so that they may expire the earlier payloads."""

import asyncio
import logging
from collections.abc import Collection, Mapping, Sequence

from egressgate.aggregator.session import Session
from egressgate.api.expiry import ADD_MERGED_HEADS, MergedHeads
from egressgate.api.vendor import MAX_BATCH_SITE_COUNT
from egressgate.errors import EgressGateError
from egressgate.ledger.roster import Enrolment, Mirror, TreeHead
from egressgate.lineage.version_payload import SiteUsage
from egressgate.transport.group_client import ShardClient

logger = logging.getLogger(__name__)


async def report_merged_heads(
    session: Session,
    sites: Sequence[SiteUsage],
    unreachable_shards: Collection[str],
    located_enrolments: Mapping[int, Enrolment],
) -> None:
    """`sites` are those of a logged version. A failure only delays the expiry until the next merge.

    Every shard gets every site's heads, because any may be a former one. The merge has already waited
    for `unreachable_shards`, so they are skipped.
    """
    heads = [
        (site.origin, tuple(TreeHead(each.end, each.root) for each in site.ranges))
        for site in sites
        if site.ranges
    ]
    enrolments = {**session.load_enrolments(), **located_enrolments}.values()  # The registry may lack a move.
    mirrors = {each.mirror.shard: each.mirror for each in enrolments if each.mirror}
    mirrors |= {each.shard: each for each in (session.config.shards if session.config else ())}

    async def report_to_shard(mirror: Mirror) -> None:
        try:
            group = ShardClient(session.http, session.get_shard_urls(mirror))
            for start in range(0, len(heads), MAX_BATCH_SITE_COUNT):
                message = MergedHeads(heads_by_origin=dict(heads[start : start + MAX_BATCH_SITE_COUNT]))
                reply = await group.call(ADD_MERGED_HEADS, message, session.shard_timeout_seconds)
                if reply.payload_retention_days is None:
                    break
        except EgressGateError as error:
            logger.info("%s expires no further payloads until the next merge: %s", mirror.shard, error)

    await asyncio.gather(
        *(report_to_shard(mirrors[name]) for name in mirrors if name not in unreachable_shards)
    )
