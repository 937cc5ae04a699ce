"""Delivers the roster that moved the site to the shard that it left, which then refuses every site key.

That shard never sees a later revocation, so it would otherwise serve its copy to a revoked key. It is told
only after the new shard's receipt for the roster, because a recovery needs its copy until then.
"""

import functools
import logging

from egressgate.api.log import MAX_BATCH_BYTES
from egressgate.api.shard import QUOTA_REFUSAL_PREFIX
from egressgate.errors import AuthorizationError, EgressGateError, NotLeaderError, UnavailableError
from egressgate.gate.periods import GateLog
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.roster import Mirror
from egressgate.signedlog.mirror_link import is_move_confirmation, list_move_epochs
from egressgate.signedlog.outbound import get_mirror
from egressgate.transport.timing import MIN_PAUSE_SECONDS

_NOTIFIED_SETTING = "former-mirror/1/{}"  # By the epoch of the move. It spares later leaders the request.
_MAX_RETRY_SECONDS = 3600.0  # The vendor may have removed the shard.

logger = logging.getLogger(__name__)


async def notify_former_mirrors_forever(log: GateLog) -> None:
    """A leader task, so a former shard that does not reply delays nothing else."""
    settled_epoch, retry_seconds = 0, MIN_PAUSE_SECONDS

    def get_witnessed_epoch() -> int:
        checkpoint = log.store.head.checkpoint
        return checkpoint.epoch if checkpoint and log.may_deliver else 0

    def has_roster_after(epoch: int) -> bool:
        return get_witnessed_epoch() > epoch

    while True:
        await log.wait_as_leader(functools.partial(has_roster_after, settled_epoch))
        witnessed_epoch = get_witnessed_epoch()
        chain = verify_chain(log.store.state.roster_notes[: witnessed_epoch + 1])
        if all([await _notify_mirror(log, chain, epoch) for epoch in list_move_epochs(chain.rosters)]):
            settled_epoch, retry_seconds = witnessed_epoch, MIN_PAUSE_SECONDS
        else:
            await log.wait_as_leader(functools.partial(has_roster_after, witnessed_epoch), retry_seconds)
            retry_seconds = min(2 * retry_seconds, _MAX_RETRY_SECONDS)


async def _notify_mirror(log: GateLog, chain: RosterChain, epoch: int) -> bool:
    """Return False if the shard that the site left at `epoch` needs another attempt."""
    setting = _NOTIFIED_SETTING.format(epoch)
    try:
        if setting not in log.store.settings:
            # A successor's genesis entry holds the rosters of the ended generations.
            await _deliver_roster(log, chain, epoch, log.store.find_roster_index(epoch) or 0)
            if log.store.settings:  # The first setting is committed once every replica can decode one.
                await log.commit_setting(setting, b"")
    except NotLeaderError:
        raise
    except EgressGateError as error:
        logger.warning("the shard that the site left lacks roster %d: %s", epoch, error)
        return False
    return True


async def _deliver_roster(log: GateLog, chain: RosterChain, epoch: int, index: int) -> None:
    """Deliver roster `epoch` of the witnessed `chain`, in leaf `index`, to the previous roster's shard."""
    store, former_chain = log.store, verify_chain(chain.notes[:epoch])
    generation, mirror = store.generation, get_mirror(former_chain)
    await log.wait_as_leader(lambda: store.head.delivered_size > index or store.generation != generation)
    if store.generation != generation:
        return
    send_leaves = functools.partial(_send_leaves, log, mirror, generation, index)
    if index == 0:  # `former_chain` does not name this generation.
        await send_leaves(chain)
        return
    try:
        await send_leaves(former_chain)
    except (AuthorizationError, UnavailableError) as error:
        if isinstance(error, UnavailableError) and QUOTA_REFUSAL_PREFIX not in str(error):
            raise
        # This replica's key may be newer than the move, and a chain with a new roster has a larger quota.
        await send_leaves(chain)
        # A shard of 0.2.0 refuses `chain` without storing it, so only this refusal is a confirmation.
        await send_leaves(former_chain)


async def _send_leaves(log: GateLog, mirror: Mirror, generation: int, index: int, chain: RosterChain) -> None:
    """Send leaves up to `index` under `chain`, until `mirror` refuses the site or has no copy."""
    store, link = log.store, log.get_mirror()
    try:
        size = (await link.read_former_head(mirror, chain)).size
        while (0 < size <= index or size == index == 0) and (
            checkpoints := store.list_checkpoints(generation, after_size=size)
        ):
            leaves = store.read_leaves(generation, size, checkpoints[0].size, MAX_BATCH_BYTES)
            head = await link.send_former_leaves(mirror, chain, size, leaves, checkpoints[0])
            if head.size <= size:
                break
            size = head.size
    except AuthorizationError as error:
        if is_move_confirmation(error):
            return
        raise
    if size:
        raise UnavailableError(f"it still serves {size} entries")
