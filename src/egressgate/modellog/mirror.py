"""The model log, which stores each leaf on a shard before it asks the witnesses.

The witnesses therefore never hold more than the mirror, so a refill always ends a halt, and the model log
needs no successor. A log from version 0.1.0 has no mirror until a roster names one.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Iterator

from egressgate.api.log import MAX_BATCH_BYTES, Acknowledgement
from egressgate.errors import EgressGateError, NotLeaderError, RefusedError, UnavailableError
from egressgate.ledger.chain import RosterNotes, verify_chain
from egressgate.ledger.roster import Roster
from egressgate.ledger.statement import parse_statement
from egressgate.lineage.model_ledger import ModelLedger
from egressgate.node.environment import Environment
from egressgate.signedlog.draft import Draft
from egressgate.signedlog.log import SignedLog, refuse_invalid_entry
from egressgate.signedlog.refill import recheck_log, refill_log, select_chain
from egressgate.signedlog.replica import ReplicaSettings
from egressgate.signedlog.rollback_check import MIRROR_SOURCE, Report, Rollback, describe_difference
from egressgate.tlog.merkle import read_frontier
from egressgate.transport.interfaces import PeerNetwork

GENERATION = 0

logger = logging.getLogger(__name__)


class ModelLog(SignedLog[ModelLedger]):
    def __init__(self, settings: ReplicaSettings, environment: Environment, peers: PeerNetwork) -> None:
        super().__init__(settings, ModelLedger, environment, peers)
        self.mirror_size = 0  # As this replica last saw it, while it led.
        self._delivery_lock = asyncio.Lock()
        self._recovery_lock = asyncio.Lock()

    @property
    def has_mirror(self) -> bool:
        return self.store.state.size > 0 and self.store.state.chain.enrolment.mirror is not None

    @contextlib.asynccontextmanager
    async def open_draft(self, *, is_time_required: bool = True) -> AsyncIterator[Draft[ModelLedger]]:
        """Admit nothing unless the mirror is a prefix of the log: it can hold a leaf that no witness saw."""
        if self.has_mirror:
            with self._report_mirror_failure():
                await self.get_mirror_check().read_head(GENERATION)
        async with super().open_draft(is_time_required=is_time_required) as draft:
            yield draft

    async def change_roster(self, roster_note: str) -> Acknowledgement:
        """Refuse a new mirror that this leader cannot reach, because no later version could be witnessed."""
        await self.confirm_leadership()
        chain = self.store.state.chain
        if parse_statement(roster_note, Roster).body.epoch == len(chain.notes):
            with refuse_invalid_entry():
                new_chain = verify_chain((*chain.notes, roster_note))
            if new_chain.enrolment.mirror not in (None, chain.enrolment.mirror):
                try:
                    await self.outbound.fetch_mirror_head(GENERATION, new_chain)
                except UnavailableError as error:
                    raise RefusedError(f"the model log cannot reach its new mirror: {error}") from error
        return await super().change_roster(roster_note)

    async def prepare_witnessing(self, state: ModelLedger) -> None:
        # Every replica can build the genesis entry again from its `bootstrap_file`.
        if max(1, self.store.head.witnessed_size) < state.size:
            await self._complete_mirror()

    async def refill_mirror_forever(self) -> None:
        """Refill a shard that was emptied or restored, and notice a mirror that holds more than the log."""
        failure_count = 0
        while True:
            try:
                await self._complete_mirror()
            except NotLeaderError:
                raise
            except UnavailableError as error:
                if (failure_count := failure_count + 1) == 1:
                    logger.warning("%s", error)
                await asyncio.sleep(self.draw_backoff_seconds(failure_count))
            else:
                failure_count = 0
                await asyncio.sleep(self.draw_recheck_delay_seconds())

    async def recover_log(self, archived_notes: RosterNotes) -> int:
        """Refill the log from its mirror, and return the number of leaves that it had lost.

        `archived_notes` is the operator's copy of the chain, which names the mirror if no witness does.
        """
        await self.confirm_leadership()
        if archived_notes:
            chain = verify_chain(archived_notes).verify_anchor(self.store.state.chain.anchor)
            self.get_publisher().keep_report(Report("the operator's archive", chain, None))
        async with self._recovery_lock:
            refilled_count = await refill_log(self)
            if (rollback := await recheck_log(self)) is not None:
                raise RefusedError(f"{rollback.reason.partition(';')[0]}. {self._describe_remedy(rollback)}")
        return refilled_count

    def _describe_remedy(self, rollback: Rollback) -> str:
        if select_chain(self).enrolment.mirror is None:
            return "The model log has no mirror yet, so restore a backup made after its last change"
        if any(
            report.source == MIRROR_SOURCE and describe_difference(report, self.store)
            for report in rollback.reports
        ):
            return (
                "It has diverged from its mirror, so empty the data_directory of every replica and try again"
            )
        return (
            "The mirror lacks those entries too, so restore a newer backup of the model log or of its shard"
        )

    async def _complete_mirror(self) -> None:
        """Return once the mirror holds every leaf that was committed before the call."""
        if not self.has_mirror:
            return
        check, store = self.get_mirror_check(), self.store
        async with self._delivery_lock:
            with self._report_mirror_failure():
                self.mirror_size = (await check.read_head(GENERATION)).size
                while (start := self.mirror_size) < store.state.size:
                    if not (publisher := self.get_publisher()).is_checked:
                        raise UnavailableError("the log has not passed the rollback check yet")
                    state, leaves = store.state, store.read_leaves(GENERATION, start, store.state.size)
                    if sum(len(leaf.payload) for leaf in leaves) > MAX_BATCH_BYTES:
                        leaves.pop()  # It filled the page, and fits a delivery of its own.
                    note = await self.signer.collect_cosignatures(
                        state, publisher.spawn, is_broadcast=True, size=start + len(leaves)
                    )
                    frontier = read_frontier(start, store.get_subtree_reader(GENERATION))
                    head = await self.outbound.send_model_leaves(frontier, leaves, note)
                    await check.verify_head(GENERATION, head)
                    self.mirror_size = head.size
                    if head.size == start:
                        raise UnavailableError(f"the shard stored nothing beyond size {start}")

    @contextlib.contextmanager
    def _report_mirror_failure(self) -> Iterator[None]:
        """Whatever the shard answers, it is a delay for the model log's own clients."""
        try:
            yield
        except NotLeaderError:
            raise
        except EgressGateError as error:
            raise UnavailableError(
                self.halt_reason or f"the model log's mirror is delayed: {error}"
            ) from error
