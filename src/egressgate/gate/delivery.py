"""Step 5 of a release: replicates the witnessed log to the shard's mirror, with no client to prompt it."""

import logging

from egressgate.api.log import MAX_BATCH_BYTES
from egressgate.api.shard import MAX_RANGE_BYTES, QUOTA_REFUSAL_PREFIX, MirrorHead
from egressgate.errors import (
    CorruptStateError,
    EgressGateError,
    NotLeaderError,
    UnavailableError,
    UnreachableError,
    VerificationError,
)
from egressgate.gate.deliverable_entries import get_deliverable_size
from egressgate.gate.ended_mirror import reconcile_ended_mirror
from egressgate.gate.file_delivery import FileDeliverer
from egressgate.gate.periods import GateLog
from egressgate.gate.restore_wait import require_settled_restore
from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.roster import Mirror
from egressgate.node.backoff import Backoff
from egressgate.signedlog.erased_payloads import omit_erased_payloads
from egressgate.signedlog.mirror_check import MirrorHistoryError
from egressgate.signedlog.records import StoreCheckpoint
from egressgate.transport.throttling import RequestTooLargeError
from egressgate.transport.timing import (
    CALL_TIMEOUT_SECONDS,
    LIVE_SERVER_OVERDUE_SECONDS,
    MAX_PAUSE_SECONDS,
    MIN_PAUSE_SECONDS,
)

logger = logging.getLogger(__name__)


class Deliverer:
    def __init__(self, log: GateLog) -> None:
        self.files = FileDeliverer(log, self._request_head)
        self._log = log
        self._is_running = False  # Only a leader delivers.
        # Kept across terms, to last through a long outage.
        self._backoff = Backoff(log.environment.random, sleep=self._wait_for_retry)
        # By generation. A leader keeps them for its term, because the reply to a delivery corrects them.
        self._mirror_sizes: dict[int, int] = {}
        self._sized_mirror: Mirror | None = None  # The shard that `_mirror_sizes` describes.
        self._observed_generations: set[int] = set()  # Those whose size the current attempt has received.
        self._is_recheck = False  # The current attempt started with no backlog.
        self._attempted_size = 0  # The witnessed size when the current attempt started.
        self._is_unreachable = False  # The last delivery got no reply, so a small request precedes the next.
        self._max_range_bytes = MAX_RANGE_BYTES  # Halved by each lost range, until the backlog is delivered.
        self._quota_pause_seconds = 0.0  # A refusal lasts until the vendor acts, and costs a whole upload.

    @property
    def delay_reason(self) -> str | None:
        return (self._backoff.delay_reason or self.files.backoff.delay_reason) if self._is_running else None

    async def wait_for_withdrawal(self, generation: int, index: int, subject: str = "withdrawal") -> None:
        if not await self._log.wait_as_leader(
            lambda: self._is_entry_mirrored(generation, index),
            MIN_PAUSE_SECONDS if self._is_running and self._backoff.delay_reason else CALL_TIMEOUT_SECONDS,
        ):
            detail = f"; {reason}" if (reason := self.delay_reason) else ""
            raise UnavailableError(
                f"the {subject} is logged, but the aggregator has not received it yet{detail}"
            )

    def _is_entry_mirrored(self, generation: int, index: int) -> bool:
        """Return whether a majority of the shard holds the entry. Its receipt may wait for a payload file."""
        store = self._log.store
        is_sized = self._is_running and self._sized_mirror == store.state.chain.enrolment.mirror
        mirror_size = self._mirror_sizes.get(generation, 0) if is_sized else 0
        return index < max(mirror_size, store.heads[generation].delivered_size)

    async def deliver_forever(self) -> None:
        # A new leader first reads the mirror's head, which also opens its connection.
        self._mirror_sizes.clear()
        self._is_running = True
        try:
            while True:
                is_delivered = await self._backoff.run_attempt(
                    self._attempt_delivery, EgressGateError, "delivery is delayed: "
                )
                if is_delivered:
                    await self._log.wait_until_recheck(self._has_backlog)
        finally:
            self._is_running = False

    def _request_head(self, generation: int) -> None:
        self._mirror_sizes.pop(generation, None)
        self._log.notify_waiters()

    async def _attempt_delivery(self) -> None:
        mirror = self._log.get_mirror()
        if (enrolled_mirror := self._log.store.state.chain.enrolment.mirror) != self._sized_mirror:
            self._sized_mirror = enrolled_mirror
            self._mirror_sizes.clear()
        self._observed_generations.clear()
        pause_seconds, self._quota_pause_seconds = 2 * self._quota_pause_seconds or MIN_PAUSE_SECONDS, 0.0
        if self._has_new_backlog():  # Failed rechecks must not give a release the backoff of a long outage.
            self._backoff.reset_failure_count()
        self._is_recheck, self._attempted_size = not self._has_backlog(), self._log.store.head.witnessed_size
        try:
            await self._complete_mirrors()
        except NotLeaderError:
            raise
        except EgressGateError as error:
            self._is_unreachable = isinstance(error, UnreachableError) and not self._is_recheck
            if QUOTA_REFUSAL_PREFIX in str(error):
                self._quota_pause_seconds = min(pause_seconds, MAX_PAUSE_SECONDS)
            if mirror.has_mismatch or not isinstance(error, UnavailableError):
                self._mirror_sizes.clear()
            raise
        self._is_unreachable = False

    async def _wait_for_retry(self, delay_seconds: float) -> None:
        if self._is_recheck and self._mirror_sizes:
            # No release waits for a recheck, and a whole fleet's would compete with the deliveries.
            delay_seconds += LIVE_SERVER_OVERDUE_SECONDS
        await self._log.wait_as_leader(self._is_retry_due, delay_seconds + self._quota_pause_seconds)

    def _is_retry_due(self) -> bool:
        """A new entry ends the backoff, so that a release does not wait for an outage that is over."""
        return self._has_new_backlog() or self._log.store.head.witnessed_size != self._attempted_size

    def _has_new_backlog(self) -> bool:
        return self._is_recheck and self._has_backlog()

    def _has_backlog(self) -> bool:
        return any(
            self._may_send(generation, self._mirror_sizes.get(generation, 0))
            for generation in range(len(self._log.store.heads))
        )

    def _may_send(self, generation: int, mirror_size: int) -> bool:
        log = self._log
        return (
            mirror_size < get_deliverable_size(log, generation)
            and log.may_deliver
            and self._is_shard_witnessed()
        )

    def _is_shard_witnessed(self) -> bool:
        """Whether a witnessed roster of the newest generation names the shard, as its receipts require."""
        chain, checkpoint = self._log.store.state.chain, self._log.store.head.checkpoint
        return checkpoint is not None and chain.rosters[checkpoint.epoch].enrolment == chain.roster.enrolment

    async def _complete_mirrors(self) -> None:
        log = self._log
        for generation in range(len(log.store.heads)):
            try:
                await self._complete_mirror(generation)
            except VerificationError as error:
                if generation == log.store.generation:
                    raise
                if not isinstance(error, MirrorHistoryError):
                    logger.warning(
                        "the mirror of the ended generation %d differs from it: %s", generation, error.check
                    )
                elif (
                    head := await reconcile_ended_mirror(log, generation, error.head)
                ) and self._sized_mirror:
                    self.files.record_head(self._sized_mirror, generation, head, head.size)
                # Nothing is sent to this mirror until its head is a prefix, as that of an emptied shard is.
                self._observed_generations.add(generation)
                self._mirror_sizes[generation] = get_deliverable_size(log, generation)

    async def _complete_mirror(self, generation: int) -> None:
        """Send what the mirror lacks. No leaf goes to a mirror whose head is not a prefix of the log."""
        log = self._log
        if (mirror_size := self._mirror_sizes.get(generation)) is None:
            first_head = await self._read_head(generation)
            receipted_size = (
                first_head.size if first_head.receipted_size is None else first_head.receipted_size
            )
            await log.get_mirror().restore_receipts(generation, receipted_size)
            mirror_size = await self._accept_head(generation, first_head)
        elif self._is_recheck or self._is_unreachable:
            head = await log.get_mirror().recheck_head(generation, self._has_new_backlog)
            mirror_size = mirror_size if head is None else await self._accept_head(generation, head)
        while self._may_send(generation, mirror_size):
            if mirror_size == 0 and not self._confirm_predecessors(generation):
                return
            if (reply := await self._send_range(generation, mirror_size)) is None:
                continue
            previous_size, mirror_size = mirror_size, await self._accept_head(generation, reply, mirror_size)
            if mirror_size == previous_size:
                raise UnavailableError(f"the shard stored nothing beyond size {mirror_size}")

    async def _read_head(self, generation: int) -> MirrorHead:
        """The head that ended an upload saves a round trip, unless entries were witnessed after it."""
        mirror, head = self._log.get_mirror(), self.files.take_later_head(self._sized_mirror, generation)
        if (
            head is None
            or mirror.has_mismatch
            or head.size != self._log.store.heads[generation].witnessed_size
        ):
            return await mirror.read_head(generation)
        await mirror.verify_head(generation, head)
        return head

    def _confirm_predecessors(self, generation: int) -> bool:
        """Return whether this attempt found the earlier generations complete. If not, the next reads them.

        A merge that has read a successor takes nothing more from its predecessors, so they must arrive first.
        """
        predecessors = set(range(generation))
        if not predecessors <= self._observed_generations:
            for predecessor in predecessors:
                self._mirror_sizes.pop(predecessor, None)
        return not any(self._may_send(each, self._mirror_sizes.get(each, 0)) for each in predecessors)

    async def _send_range(self, generation: int, start: int) -> MirrorHead | None:
        """Return None if the range was too large for a proxy, and a smaller one can be sent."""
        leaves, checkpoint = self._read_range(generation, start)
        try:
            retained = await omit_erased_payloads(self._log, generation, leaves)
            decode_entry = self._log.store.state.decode_entry
            if any(leaf.payload and isinstance(decode_entry(leaf.entry), ReleaseEntry) for leaf in retained):
                require_settled_restore(self._log)
            reply = await self._log.get_mirror().send_leaves(start, retained, checkpoint)
        except (NotLeaderError, CorruptStateError):
            raise
        except UnavailableError as error:
            is_divisible = self._list_checkpoints(generation, start)[0].size < checkpoint.size
            # A proxy may close the connection before its 413 can be read.
            if is_divisible and isinstance(error, RequestTooLargeError | UnreachableError):
                self._max_range_bytes = _count_bytes(leaves) // 2
            if not isinstance(error, RequestTooLargeError):
                raise
            if is_divisible:
                return None
            raise RequestTooLargeError(
                f"entries {start} to {checkpoint.size - 1} have one checkpoint, so they need one request; "
                f"raise the request body limit of the proxy (client_max_body_size in nginx): {error}"
            ) from error
        if checkpoint.size == get_deliverable_size(self._log, generation):
            self._max_range_bytes = MAX_RANGE_BYTES
        return reply

    def _read_range(self, generation: int, start: int) -> tuple[list[Leaf], StoreCheckpoint]:
        """Return the leaves from `start` to the last witnessed checkpoint that fits, or else to the first."""
        store = self._log.store
        head, max_end = store.heads[generation], get_deliverable_size(self._log, generation)
        leaves = store.read_leaves(generation, start, max_end, self._max_range_bytes)
        read_end = start + len(leaves)
        end = read_end - (_count_bytes(leaves) > self._max_range_bytes)
        if head.checkpoint is not None and end == head.witnessed_size:
            return leaves, head.checkpoint
        checkpoints = self._list_checkpoints(generation, start)
        checkpoint = next((each for each in reversed(checkpoints) if each.size <= end), checkpoints[0])
        if checkpoint.size > max_end:
            raise VerificationError("mirror-size", f"no checkpoint has a size from {start} to {max_end}")
        leaves += store.read_leaves(generation, read_end, checkpoint.size, MAX_BATCH_BYTES)
        return leaves[: checkpoint.size - start], checkpoint

    def _list_checkpoints(self, generation: int, start: int) -> list[StoreCheckpoint]:
        if not (checkpoints := self._log.store.list_checkpoints(generation, after_size=start)):
            raise self._log.schedule_rebuild(f"the derived state has no checkpoint above size {start}")
        return checkpoints

    async def _accept_head(self, generation: int, mirror: MirrorHead, start: int | None = None) -> int:
        """Commit the receipt of `mirror`, a prefix of the log, and return the size from which to deliver.

        `start` is that of the delivery to which `mirror` is the reply.
        """
        if mirror.receipt is not None:
            await self._log.get_mirror().commit_receipt(generation, mirror.receipt)
        head = self._log.store.heads[generation]
        if head.delivered_size < min(mirror.size, head.witnessed_size):
            if mirror.size > head.witnessed_size:
                # A backup can hold entries whose checkpoint came later.
                raise VerificationError(
                    "mirror-size", f"this log has no checkpoint of size {mirror.size} yet"
                )
            if mirror.receipted_size is None:
                raise VerificationError("receipt", f"the shard reported size {mirror.size} without a receipt")
        self._observed_generations.add(generation)
        self._mirror_sizes[generation] = min(mirror.size, head.witnessed_size)
        if self._sized_mirror is not None:
            self.files.record_head(
                self._sized_mirror, generation, mirror, mirror.size if start is None else start
            )
        return self._mirror_sizes[generation]


def _count_bytes(leaves: list[Leaf]) -> int:
    return sum(len(leaf.entry) + len(leaf.payload) for leaf in leaves)
