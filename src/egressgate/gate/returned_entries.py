"""Continues a recovery's refill if the shard later gains entries that one of its replicas alone held."""

import logging

from egressgate.errors import EgressGateError, NotLeaderError
from egressgate.gate.pending_stop import get_stored_stop
from egressgate.gate.periods import GateLog
from egressgate.signedlog.outbound import get_mirror
from egressgate.signedlog.rollback_check import RECOVERED_NOTE_SETTING

logger = logging.getLogger(__name__)


async def copy_returned_entries_forever(log: GateLog) -> None:
    """A leader task. It is idle during a halt that only the owner can end."""
    while True:
        await _copy_until_recovery_is_needed(log)
        await log.wait_as_leader(lambda: RECOVERED_NOTE_SETTING not in log.store.settings)


async def _copy_until_recovery_is_needed(log: GateLog) -> None:
    """The next recovery deletes `RECOVERED_NOTE_SETTING` first, and stores it again if it succeeds."""
    while True:
        await log.wait_as_leader(lambda: log.halt_reason is not None and _can_extend_log(log))
        try:
            if log.has_weak_election_since_setting(RECOVERED_NOTE_SETTING):
                return  # Another restore may have followed the recovery.
            chain = log.store.state.chain
            result = await log.refiller.copier.copy_generation(chain, log.store.generation, get_mirror(chain))
            if result.conflicting_branch is not None:
                return
            if result.copied_count:
                logger.warning(
                    "copied %d entries that the shard regained after a recovery", result.copied_count
                )
                await log.request_round()
        except NotLeaderError:
            raise
        except EgressGateError as error:
            logger.warning("the shard's entries were not copied: %s", error)
        await log.wait_until_recheck(lambda: log.halt_reason is None)


def _can_extend_log(log: GateLog) -> bool:
    """A copy could discard an unwitnessed command, or end a pause on which the owner relies."""
    state = log.store.state
    is_stopped = state.is_paused or state.stop_id is not None or get_stored_stop(log) is not None
    is_witnessed = log.store.head.witnessed_size == state.size
    return RECOVERED_NOTE_SETTING in log.store.settings and is_witnessed and not is_stopped
