"""Sends each witnessed roster to the site's present and former shards, so that they refuse revoked keys."""

import asyncio
import functools
import logging

from egressgate.errors import EgressGateError, NotLeaderError
from egressgate.gate.periods import GateLog
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.signedlog.mirror_link import list_move_epochs
from egressgate.transport.timing import MAX_PAUSE_SECONDS, MIN_PAUSE_SECONDS

MAX_FORMER_RETRY_SECONDS = 3600.0  # The vendor may have removed the shard.

logger = logging.getLogger(__name__)


async def deliver_rosters_forever(log: GateLog) -> None:
    """A leader task. Each shard has its own task, so one that does not reply delays no other."""

    def has_other_count(link_count: int) -> bool:
        return log.count_witnessed_links() != link_count

    while await log.wait_as_leader(lambda: log.count_witnessed_links() > 1):
        chain = verify_chain(log.store.state.roster_notes[: log.count_witnessed_links()])
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(_deliver_chain_forever(log, chain, move_epoch))
                for move_epoch in (None, *list_move_epochs(chain.rosters))
            ]
            await log.wait_as_leader(functools.partial(has_other_count, len(chain.notes)))
            for task in tasks:
                task.cancel()


async def _deliver_chain_forever(log: GateLog, chain: RosterChain, move_epoch: int | None) -> None:
    """Keep `chain` on the shard that the site left at `move_epoch`, or else on the present one.

    It stores no progress, and repeats at each recheck, because the shard may have been restored.
    """
    retry_seconds = MIN_PAUSE_SECONDS
    while True:
        try:
            if move_epoch is None:
                await _update_present_mirror(log, chain)
            else:
                await log.get_mirror().send_rosters(chain, chain.rosters[move_epoch - 1].mirror)
        except NotLeaderError:
            raise
        except EgressGateError as error:
            shard = "the shard" if move_epoch is None else "a shard that the site left"
            logger.warning("%s lacks roster %d: %s", shard, chain.roster.epoch, error)
            await asyncio.sleep(retry_seconds)
            max_retry_seconds = MAX_FORMER_RETRY_SECONDS if move_epoch else MAX_PAUSE_SECONDS
            retry_seconds = min(2 * retry_seconds, max_retry_seconds)
        else:
            retry_seconds = MIN_PAUSE_SECONDS
            await log.wait_until_recheck(lambda: False)


async def _update_present_mirror(log: GateLog, chain: RosterChain) -> None:
    """Without a backlog, the delivery of the roster's entry makes the request unnecessary."""
    store, generation = log.store, chain.roster.generation
    if generation == store.generation and chain.notes[-1] in store.state.roster_notes:
        index = store.find_roster_index(chain.roster.epoch) or 0
        if await log.wait_as_leader(
            lambda: store.heads[generation].delivered_size > index, MIN_PAUSE_SECONDS
        ):
            return
    await log.get_mirror().send_rosters(chain)
