"""Defers a site whose withdrawal both its shard and the model log may have lost.

A checkpoint that was cosigned after the restore of either covers every withdrawal that this restore has lost.
"""

import asyncio
import datetime
from collections.abc import Iterable

from egressgate.aggregator.mirror_heads import SiteRead
from egressgate.aggregator.session import Session
from egressgate.api.log import Empty
from egressgate.api.restores import READ_RESTORE_TIME
from egressgate.errors import NotFoundError, UnavailableError
from egressgate.ledger.roster import Mirror
from egressgate.transport.group_client import ShardClient


async def fail_restored_mirrors(session: Session, reads: Iterable[SiteRead]) -> None:
    """Fail each of `reads` that has no checkpoint from after the model log's restore, unless it is intact.

    It is intact if witnesses confirm it, and its shard was not restored since that checkpoint. Witnesses
    alone prove nothing, because the lost entries may have overridden them.
    """
    try:
        restore_time = (await session.model_log_client.call_leader(READ_RESTORE_TIME, Empty())).time
    except NotFoundError:  # A leader of 0.5.0 records no restore.
        return
    if restore_time is None:
        return
    older_reads = [read for read in reads if read.releases and read.mirrored_time <= restore_time]
    shards = list({read.enrolment.mirror for read in older_reads if read.enrolment.mirror})
    times = await asyncio.gather(*(_fetch_restore_time(session, shard, restore_time) for shard in shards))
    shard_times: dict[Mirror | None, int | None] = dict(zip(shards, times, strict=True))
    for read in older_reads:
        shard_time = shard_times.get(read.enrolment.mirror)
        if not read.witnessed.is_conclusive or (shard_time is not None and read.mirrored_time <= shard_time):
            date = datetime.datetime.fromtimestamp(restore_time, datetime.UTC).date()
            read.releases = None
            read.error = UnavailableError(
                f"the model log was restored on {date}, and the mirror of {read.enrolment.site} may have "
                "lost a withdrawal too; its gate confirms the mirror by delivering any later entry"
            )


async def _fetch_restore_time(session: Session, shard: Mirror, default_time: int) -> int | None:
    """Return the newest of any replica. A silent one has `default_time`."""

    async def ask_replica(url: str) -> int | None:
        try:
            group = ShardClient(session.http, [url])
            return (await group.call(READ_RESTORE_TIME, Empty(), session.witness_timeout_seconds)).time
        except NotFoundError:
            return None
        except UnavailableError:
            return default_time

    times = await asyncio.gather(*map(ask_replica, session.get_shard_urls(shard)))
    return max((each for each in times if each is not None), default=None)
