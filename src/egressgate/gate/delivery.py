"""Step 5 of a release: replicates the witnessed log to the shard's mirror, with no client to prompt it."""

import asyncio
import logging

from egressgate.errors import EgressGateError, NotLeaderError, UnavailableError, VerificationError
from egressgate.gate.periods import GateLog
from egressgate.ledger.commands import Receipt
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.statement import parse_statement
from egressgate.signedlog.outbound import get_mirror
from egressgate.signedlog.records import StoreCheckpoint, StoreReceipt
from egressgate.tlog.merkle import compute_root, read_frontier
from egressgate.transport.messages.log import MAX_BATCH_BYTES
from egressgate.transport.messages.shard import MirrorHead

logger = logging.getLogger(__name__)


class Deliverer:
    def __init__(self, log: GateLog) -> None:
        self.delay_reason: str | None = None
        self._log = log
        self._failure_count = 0  # Kept across terms, so that the backoff lasts through a long outage.
        self._abandoned_generations: set[int] = set()  # Ended logs whose mirror holds another history.

    async def deliver_forever(self) -> None:
        log = self._log
        is_recheck = True  # A new leader first finds the shard's leader, and opens its connection.
        while True:
            try:
                await self._complete_mirrors(is_recheck=is_recheck)
            except NotLeaderError:
                raise
            except EgressGateError as error:
                if (reason := f"delivery is delayed: {error}") != self.delay_reason:
                    logger.warning("%s", reason)
                self._failure_count, self.delay_reason, is_recheck = self._failure_count + 1, reason, True
                log.isolation.record_attempt("mirror", is_reached=not isinstance(error, UnavailableError))
                await asyncio.sleep(log.draw_backoff_seconds(self._failure_count))
            else:
                self._failure_count, self.delay_reason = 0, None
                log.isolation.record_attempt("mirror", is_reached=True)
                is_recheck = not await log.wait_as_leader(self._has_backlog, log.draw_recheck_delay_seconds())

    def _has_backlog(self) -> bool:
        store = self._log.store
        return any(
            head.delivered_size < head.witnessed_size and generation not in self._abandoned_generations
            for generation, head in enumerate(store.heads)
        )

    async def _complete_mirrors(self, *, is_recheck: bool) -> None:
        for generation in range(len(self._log.store.heads)):
            try:
                if generation not in self._abandoned_generations:
                    await self._complete_mirror(generation, is_recheck=is_recheck)
            except VerificationError as error:
                if generation == self._log.store.generation:
                    raise
                logger.warning("the mirror of the ended generation %d differs: %s", generation, error)
                self._abandoned_generations.add(generation)

    async def _complete_mirror(self, generation: int, *, is_recheck: bool) -> None:
        """Send what the mirror lacks. Unless `is_recheck`, assume at first that it has what it signed for."""
        log = self._log
        head = log.store.heads[generation]
        mirror_size = head.delivered_size
        if is_recheck:
            mirror_size = await self._accept_head(
                generation, await log.outbound.fetch_mirror_head(generation)
            )
        while mirror_size < head.witnessed_size:
            leaves, checkpoint = self._read_batch(generation, mirror_size)
            frontier = read_frontier(mirror_size, log.store.get_subtree_reader(generation))
            reply = await log.outbound.send_leaves(frontier, leaves, checkpoint)
            previous_size, mirror_size = mirror_size, await self._accept_head(generation, reply)
            if mirror_size == previous_size:
                raise UnavailableError(f"the shard stored nothing beyond size {mirror_size}")

    def _read_batch(self, generation: int, start: int) -> tuple[list[Leaf], StoreCheckpoint]:
        """Return about one page of leaves from `start`, ending at a witnessed checkpoint."""
        store = self._log.store
        head = store.heads[generation]
        leaves = store.read_leaves(generation, start, head.witnessed_size)
        end = start + len(leaves)
        if head.checkpoint is not None and end == head.witnessed_size:
            return leaves, head.checkpoint
        checkpoints = store.list_checkpoints(generation, after_size=start)
        if not checkpoints:
            raise self._log.report_damage(f"the derived state has no checkpoint above size {start}")
        checkpoint = next((each for each in reversed(checkpoints) if each.size <= end), checkpoints[0])
        leaves += store.read_leaves(generation, end, checkpoint.size, MAX_BATCH_BYTES)
        return leaves[: checkpoint.size - start], checkpoint

    async def _accept_head(self, generation: int, mirror: MirrorHead) -> int:
        """Commit the mirror's receipt if it is new, and return the mirror's size."""
        store = self._log.store
        if mirror.receipt is not None:
            await commit_receipt(self._log, generation, mirror.receipt)
        witnessed_size, receipted_size = (
            store.heads[generation].witnessed_size,
            store.heads[generation].delivered_size,
        )
        if mirror.size > witnessed_size > receipted_size:
            # Either a deposed leader is behind its successor, or this log was restored from a backup.
            await self._log.confirm_leadership()
            raise VerificationError(
                "mirror-size", f"the mirror has {mirror.size} entries, more than this log"
            )
        if receipted_size < min(mirror.size, witnessed_size):
            raise VerificationError("receipt", f"the shard reported size {mirror.size} without a receipt")
        return mirror.size


async def commit_receipt(log: GateLog, generation: int, receipt_note: str) -> None:
    """Verify a receipt against this log's tree and commit it, unless it is old or beyond the log."""
    head = log.store.heads[generation]
    signed = parse_statement(receipt_note, Receipt)
    if not head.delivered_size < signed.body.size <= head.witnessed_size:
        return
    receipt = signed.verify_signer(get_mirror(log.store.state.chain).key)
    origin = log.store.state.chain.enrolment.format_origin(generation)
    root = compute_root(receipt.size, log.store.get_subtree_reader(generation))
    if (receipt.origin, receipt.root) != (origin, root.hex()):
        raise VerificationError("receipt", f"the receipt for size {receipt.size} is not for this log")
    await log.commit_record(StoreReceipt(generation, receipt.size, receipt_note))
