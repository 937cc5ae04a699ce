"""Delivers the roster that moved the site to the shard that it left, which then refuses every site key.

That shard never sees a later revocation, so it would otherwise serve its copy to a revoked key. It is told
only after the new shard's receipt for the roster, because a recovery needs its copy until then.
"""

import functools
import logging

from egressgate.api.log import MAX_BATCH_BYTES
from egressgate.errors import AuthorizationError, EgressGateError, NotLeaderError, UnavailableError
from egressgate.gate.periods import GateLog
from egressgate.ledger.chain import verify_chain

_NOTIFIED_SETTING = "former-mirror/1/{}"  # By the epoch of the move. It spares later leaders the request.
_MIN_RETRY_SECONDS = 1.0
_MAX_RETRY_SECONDS = 3600.0  # The vendor may have removed the shard.

logger = logging.getLogger(__name__)


async def notify_former_mirrors_forever(log: GateLog) -> None:
    """A leader task, so a former shard that does not reply delays nothing else."""
    settled_epoch, retry_seconds = 0, _MIN_RETRY_SECONDS

    def get_witnessed_epoch() -> int:
        checkpoint = log.store.head.checkpoint
        return checkpoint.epoch if checkpoint and log.may_deliver else 0

    def has_roster_after(epoch: int) -> bool:
        return get_witnessed_epoch() > epoch

    while True:
        await log.wait_as_leader(functools.partial(has_roster_after, settled_epoch))
        witnessed_epoch = get_witnessed_epoch()
        keys = [mirror.key for mirror in log.store.state.chain.list_mirrors()[: witnessed_epoch + 1]]
        # Each former shard's key, with the epoch that follows the last one to name it.
        move_epochs = {key: epoch for epoch, key in enumerate(keys, 1) if key != keys[-1]}
        if all([await _notify_mirror(log, epoch) for epoch in move_epochs.values()]):
            settled_epoch, retry_seconds = witnessed_epoch, _MIN_RETRY_SECONDS
        else:
            await log.wait_as_leader(functools.partial(has_roster_after, witnessed_epoch), retry_seconds)
            retry_seconds = min(2 * retry_seconds, _MAX_RETRY_SECONDS)


async def _notify_mirror(log: GateLog, epoch: int) -> bool:
    """Return False if the shard that the site left at `epoch` needs another attempt."""
    setting = _NOTIFIED_SETTING.format(epoch)
    try:
        # Only the newest generation has an index. Undelivered entries of an ended one never leave.
        if setting not in log.store.settings and (index := log.store.find_roster_index(epoch)) is not None:
            await _deliver_roster(log, epoch, index)
            if log.store.settings:  # The first setting is committed once every replica can decode one.
                await log.commit_setting(setting, b"")
    except NotLeaderError:
        raise
    except EgressGateError as error:
        logger.warning("the shard that the site left lacks roster %d: %s", epoch, error)
        return False
    return True


async def _deliver_roster(log: GateLog, epoch: int, index: int) -> None:
    """Send leaves up to `index`, until the shard of the roster before `epoch` refuses or has no copy."""
    store, mirror = log.store, log.get_mirror()
    generation, former_chain = store.generation, verify_chain(store.state.roster_notes[:epoch])
    await log.wait_as_leader(lambda: store.head.delivered_size > index or store.generation != generation)
    if store.generation != generation:
        return
    try:
        size = (await mirror.read_former_head(former_chain)).size
        while 0 < size <= index and (checkpoints := store.list_checkpoints(generation, after_size=size)):
            leaves = store.read_leaves(generation, size, checkpoints[0].size, MAX_BATCH_BYTES)
            head = await mirror.send_former_leaves(former_chain, size, leaves, checkpoints[0])
            if head.size <= size:
                break
            size = head.size
    except AuthorizationError as error:
        if "is not enrolled on" in str(error):  # A failed TLS handshake has this type too.
            return
        raise
    if size:
        raise UnavailableError(f"it still serves {size} entries")
