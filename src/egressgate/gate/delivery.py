"""Step 5 of a release: replicates the witnessed log to the shard's mirror, with no client to prompt it."""

import logging

from egressgate.api.log import MAX_BATCH_BYTES
from egressgate.api.shard import MirrorHead
from egressgate.errors import EgressGateError, NotLeaderError, UnavailableError, VerificationError
from egressgate.gate.periods import GateLog
from egressgate.ledger.log_state import Leaf
from egressgate.node.backoff import Backoff
from egressgate.signedlog.records import StoreCheckpoint

logger = logging.getLogger(__name__)


class Deliverer:
    def __init__(self, log: GateLog) -> None:
        self._log = log
        self._backoff = Backoff(log.environment.random)  # Kept across terms, to last through a long outage.
        self._abandoned_generations: set[int] = set()  # Ended logs whose mirror holds another history.
        self._mirror_sizes: dict[int, int] = {}  # By generation, since the last recheck or failure.

    @property
    def delay_reason(self) -> str | None:
        return self._backoff.delay_reason

    async def deliver_forever(self) -> None:
        # A new leader first reads the mirror's head, which also opens its connection.
        self._mirror_sizes.clear()
        while True:
            is_delivered = await self._backoff.run_attempt(
                self._attempt_delivery, EgressGateError, "delivery is delayed: "
            )
            if not is_delivered or not await self._log.wait_until_recheck(self._has_backlog):
                self._mirror_sizes.clear()

    async def _attempt_delivery(self) -> None:
        mirror = self._log.get_mirror()
        try:
            await self._complete_mirrors()
        except NotLeaderError:
            raise
        except EgressGateError as error:
            mirror.record_attempt(is_reached=not isinstance(error, UnavailableError))
            raise
        mirror.record_attempt(is_reached=True)

    def _has_backlog(self) -> bool:
        return any(
            self._may_send(generation, self._mirror_sizes.get(generation, 0))
            for generation in range(len(self._log.store.heads))
            if generation not in self._abandoned_generations
        )

    def _may_send(self, generation: int, mirror_size: int) -> bool:
        return mirror_size < get_deliverable_size(self._log, generation) and self._log.may_deliver

    async def _complete_mirrors(self) -> None:
        log = self._log
        for generation in range(len(log.store.heads)):
            try:
                if generation not in self._abandoned_generations:
                    await self._complete_mirror(generation)
            except VerificationError as error:
                if generation == log.store.generation:
                    raise
                logger.warning(
                    "the mirror of the ended generation %d differs from it: %s", generation, error.check
                )
                self._abandoned_generations.add(generation)

    async def _complete_mirror(self, generation: int) -> None:
        """Send what the mirror lacks. No leaf goes to a mirror whose head is not a prefix of the log."""
        log = self._log
        if (mirror_size := self._mirror_sizes.get(generation)) is None:
            mirror_size = await self._accept_head(generation, await log.get_mirror().read_head(generation))
        while self._may_send(generation, mirror_size):
            leaves, checkpoint = self._read_batch(generation, mirror_size)
            reply = await log.get_mirror().send_leaves(mirror_size, leaves, checkpoint)
            previous_size, mirror_size = mirror_size, await self._accept_head(generation, reply)
            if mirror_size == previous_size:
                raise UnavailableError(f"the shard stored nothing beyond size {mirror_size}")
        self._mirror_sizes[generation] = mirror_size

    def _read_batch(self, generation: int, start: int) -> tuple[list[Leaf], StoreCheckpoint]:
        """Return about one page of leaves from `start`, ending at a witnessed checkpoint."""
        store = self._log.store
        head, max_end = store.heads[generation], get_deliverable_size(self._log, generation)
        leaves = store.read_leaves(generation, start, max_end)
        end = start + len(leaves)
        if head.checkpoint is not None and end == head.witnessed_size:
            return leaves, head.checkpoint
        checkpoints = store.list_checkpoints(generation, after_size=start)
        if not checkpoints:
            raise self._log.schedule_rebuild(f"the derived state has no checkpoint above size {start}")
        checkpoint = next((each for each in reversed(checkpoints) if each.size <= end), checkpoints[0])
        if checkpoint.size > max_end:
            raise VerificationError("mirror-size", f"no checkpoint has a size from {start} to {max_end}")
        leaves += store.read_leaves(generation, end, checkpoint.size, MAX_BATCH_BYTES)
        return leaves[: checkpoint.size - start], checkpoint

    async def _accept_head(self, generation: int, mirror: MirrorHead) -> int:
        """Commit the receipt of `mirror`, a prefix of the log, and return the size from which to deliver."""
        if mirror.receipt is not None:
            await self._log.get_mirror().commit_receipt(generation, mirror.receipt)
        head = self._log.store.heads[generation]
        if head.delivered_size < min(mirror.size, head.witnessed_size):
            if mirror.size > head.witnessed_size:
                # A backup can hold entries whose checkpoint came later.
                raise VerificationError(
                    "mirror-size", f"this log has no checkpoint of size {mirror.size} yet"
                )
            raise VerificationError("receipt", f"the shard reported size {mirror.size} without a receipt")
        return min(mirror.size, head.delivered_size)


def get_deliverable_size(log: GateLog, generation: int) -> int:
    """Return how many entries of `generation` may leave.

    An ended generation only refills a shard with what has left before. Its other entries may be a second
    history, with other noise for releases that the shard once held.
    """
    head = log.store.heads[generation]
    return head.witnessed_size if generation == log.store.generation else head.delivered_size
