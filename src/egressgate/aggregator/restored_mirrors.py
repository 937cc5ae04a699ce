"""Defers a site whose withdrawal both its shard and the model log may have lost.

A release or an owner's command confirms that the log has every earlier withdrawal: a restored gate admits no
release before its recovery, and the owner signs no command for a gate that lacks one. Any other entry, such
as a stop or a roster, can come from a gate that has lost the withdrawal too.
"""

import asyncio
import datetime
from collections.abc import Iterable, Mapping

from egressgate.aggregator.mirror_heads import SiteRead
from egressgate.aggregator.session import Session
from egressgate.api.log import Empty
from egressgate.api.restores import READ_RESTORE_TIME
from egressgate.errors import UnavailableError
from egressgate.ledger.roster import Mirror
from egressgate.transport.group_client import ShardClient


async def fail_restored_mirrors(
    session: Session, reads: Iterable[SiteRead], head_reads: Mapping[int, SiteRead]
) -> None:
    """Fail the head read of each of `reads` that is unconfirmed since the model log's restore, unless intact.

    It is intact if witnesses confirm it, and its shard has lost nothing since its last confirmation.
    Witnesses alone prove nothing, because the lost entries may have overridden them.
    `head_reads` are as in `fail_lost_withdrawals`.
    """
    restore_time = (await session.model_log_client.call_leader(READ_RESTORE_TIME, Empty())).time
    if restore_time is None:
        return
    older_reads = [
        (head_read, time)
        for read in reads
        if (head_read := head_reads[read.slot]).releases
        and (time := _find_confirmed_time(read, head_read)) <= restore_time
    ]
    shards = list({read.enrolment.mirror for read, _ in older_reads if read.enrolment.mirror})
    times = await asyncio.gather(*(_fetch_restore_time(session, shard, restore_time) for shard in shards))
    shard_times: dict[Mirror | None, int | None] = dict(zip(shards, times, strict=True))
    for read, confirmed_time in older_reads:
        shard_time = shard_times.get(read.enrolment.mirror)
        if not read.witnessed.is_conclusive or (shard_time is not None and confirmed_time <= shard_time):
            date = datetime.datetime.fromtimestamp(restore_time, datetime.UTC).date()
            read.releases = None
            read.error = UnavailableError(
                f"the model log was restored on {date}, and the mirror of {read.enrolment.site} may have "
                "lost a withdrawal too; the site confirms the mirror with any later release or withdrawal"
            )


def _find_confirmed_time(read: SiteRead, head_read: SiteRead) -> int:
    entry_time = max(each.confirmed_time for each in (read.releases, head_read.releases) if each)
    return min(entry_time, head_read.mirrored_time)


async def _fetch_restore_time(session: Session, shard: Mirror, default_time: int) -> int | None:
    """Return the newest of any replica. A silent one has `default_time`."""

    async def ask_replica(url: str) -> int | None:
        try:
            group = ShardClient(session.http, [url])
            return (await group.call(READ_RESTORE_TIME, Empty(), session.shard_timeout_seconds)).time
        except UnavailableError:
            return default_time

    times = await asyncio.gather(*map(ask_replica, session.get_shard_urls(shard)))
    return max((each for each in times if each is not None), default=None)
