"""Asks the shard for the files whose loss is logged, because a restore can return one to it."""

import asyncio
import contextlib
from collections.abc import Iterable

from egressgate.api.shard import READ_MIRROR_CHUNKS, MirrorChunksRequest
from egressgate.audit.checks.log_copy import SiteHistory
from egressgate.audit.checks.payload_losses import list_lost_positions
from egressgate.audit.sources.site_calls import call_as_site
from egressgate.errors import EgressGateError
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.period import convert_to_date
from egressgate.transport.group_client import ShardClient
from egressgate.transport.timing import LIVE_SERVER_OVERDUE_SECONDS


async def probe_lost_files(
    history: SiteHistory,
    client: ShardClient,
    chain: RosterChain,
    generation: int,
    held_indexes: Iterable[int],
) -> tuple[int, ...]:
    """Return `held_indexes`, updated by each answer. A shard deletes a lost file's partial copies.

    It denies a file only if all its replicas answer, so one short timeout limits all requests.
    """
    indexes, timeout_seconds = set(held_indexes), LIVE_SERVER_OVERDUE_SECONDS / 2
    with contextlib.suppress(EgressGateError, TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            for index, chunk_count in _list_unerased_files(history, generation):
                request = MirrorChunksRequest(
                    roster_notes=chain.notes,
                    generation=generation,
                    index=index,
                    file_index=0,
                    start=chunk_count - 1,
                    end=chunk_count,
                )
                reply = await call_as_site(history, client, READ_MIRROR_CHUNKS, request, timeout_seconds)
                indexes = indexes | {index} if reply.data else indexes - {index}
    return tuple(sorted(indexes))


def _list_unerased_files(history: SiteHistory, generation: int) -> list[tuple[int, int]]:
    """Return the index and the chunk count of each lost file that no erasure covers, newest first."""
    if (log := history.newest_copy) is None:
        return []
    erased_windows = log.state.erasure_policy.select_windows(convert_to_date(log.state.time))
    return [
        (index, entry.payload_file.chunk_count)
        for each, index in reversed(list_lost_positions(history))
        if each == generation
        and isinstance(entry := history.copies[each].entries.read_entry(index), ReleaseEntry)
        and entry.payload_file is not None
        and not erased_windows.matches_release(entry.get_first_window(), entry.window)
    ]
