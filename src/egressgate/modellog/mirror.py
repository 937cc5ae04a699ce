"""The model log, which stores each leaf and its files on a shard before it asks the witnesses.

The witnesses therefore never hold more than the mirror, so a refill always ends a halt, and the model log
needs no successor. A log from version 0.1.0 has no mirror until a roster names one.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterator, Sequence

from egressgate.api.log import Acknowledgement
from egressgate.api.shard import MAX_RANGE_BYTES
from egressgate.api.vendor import RosterEntries
from egressgate.errors import (
    ActionNeededError,
    EgressGateError,
    InputError,
    NotLeaderError,
    RefusedError,
    UnavailableError,
)
from egressgate.ledger.chain import RosterNotes, verify_chain
from egressgate.ledger.log_state import LogState
from egressgate.ledger.payload_file import PayloadFile
from egressgate.ledger.roster import Roster
from egressgate.ledger.statement import parse_statement
from egressgate.limits import MAX_VERSION_RANGE_CHUNK_COUNT, MIN_LONG_UPLOAD_CHUNK_COUNT
from egressgate.lineage.model_ledger import ModelLedger
from egressgate.lineage.usage_claims import UsageClaim
from egressgate.modellog.roster_entries import restore_roster_entries
from egressgate.node.backoff import Backoff
from egressgate.signedlog import roster_change
from egressgate.signedlog.draft import Draft
from egressgate.signedlog.log import SignedLog, refuse_invalid_entry
from egressgate.signedlog.rollback_check import MIRROR_SOURCE, Rollback, describe_difference
from egressgate.transport.chunk_transfer import upload_chunks
from egressgate.transport.concurrency import transfer_files
from egressgate.transport.timing import MAX_CALL_SECONDS, POLL_INTERVAL_SECONDS
from egressgate.transport.transfer_window import TransferWindow

GENERATION = 0


class ModelMirror:
    def __init__(self, log: SignedLog[ModelLedger]) -> None:
        self._log = log
        self.mirror_size = 0  # As this replica last saw it, while it led.
        self.sent_range_count = 0
        self._lost_indexes: set[int] = set()  # Of the leaves whose files a search has not found.
        self._delivery_lock = asyncio.Lock()
        self._recovery_lock = asyncio.Lock()

    @property
    def has_mirror(self) -> bool:
        return self._log.store.state.size > 0 and self._log.store.state.chain.enrolment.mirror is not None

    @contextlib.asynccontextmanager
    async def open_draft(self) -> AsyncIterator[Draft[ModelLedger]]:
        await self._require_prefix()
        async with self._log.open_draft() as draft:
            # A version that is committed during a witness outage would ignore later withdrawals.
            if await self._log.request_round() is None:
                raise UnavailableError(self._log.delay_reason or "no witness quorum replied")
            yield draft

    async def _require_prefix(self) -> None:
        """Admit nothing unless the mirror is a prefix of the log: it can hold a leaf that no witness saw."""
        if self.has_mirror:
            with self._report_mirror_failure():
                await self._log.get_mirror().read_head(GENERATION)

    async def change_roster(self, roster_note: str) -> Acknowledgement:
        """Refuse a new mirror that this leader cannot reach, because no later version could be witnessed."""
        await self._log.confirm_leadership()
        chain = self._log.store.state.chain
        if parse_statement(roster_note, Roster).body.epoch == len(chain.notes):
            with refuse_invalid_entry():
                new_chain = verify_chain((*chain.notes, roster_note))
            if new_chain.enrolment.mirror not in (None, chain.enrolment.mirror):
                try:
                    await self._log.get_mirror().probe_mirror(new_chain)
                except UnavailableError as error:
                    raise RefusedError(f"the model log cannot reach its new mirror: {error}") from error
            if new_chain.roster.last_witnessed is None:  # An override makes its own check.
                await self._require_prefix()
        return await roster_change.change_roster(self._log, roster_note)

    async def stage_files(self, files: Sequence[PayloadFile]) -> None:
        """Put the files of the next leaf on a mirror majority. The largest is likeliest to be refused."""
        with self._report_mirror_failure():
            await transfer_files(
                files if self.has_mirror else (),
                lambda file: self._upload_file(self._log.store.state.size, file),
            )

    async def prepare_witnessing(self, state: LogState) -> None:
        # Every replica can build the genesis entry again from its `bootstrap_file`.
        if max(1, self._log.store.head.witnessed_size) < state.size:
            await self._complete_mirror()

    async def refill_mirror_forever(self) -> None:
        """Refill a shard that was emptied or restored, and notice a mirror that holds more than the log."""
        backoff = Backoff(self._log.environment.random)
        while True:
            if await backoff.run_attempt(self._complete_mirror):
                await self._log.wait_until_recheck(lambda: False)

    async def raise_proposal_revision(self, revision: int) -> int:
        """Return the higher of `revision` and the mirror's, once the mirror holds it."""
        with self._report_mirror_failure():
            return await self._log.get_mirror().raise_proposal_revision(revision)

    async def list_unproven_sites(self, claims: list[UsageClaim]) -> list[str]:
        """Return the sites whose claim the mirror's shard does not confirm."""
        if not self.has_mirror:
            return [claim.site for claim in claims]
        with self._report_mirror_failure():
            return await self._log.get_mirror().list_unproven_sites(claims)

    async def recover_log(self, archived_notes: RosterNotes, entries: RosterEntries | None) -> int:
        """Refill the log from its mirror, and return the number of leaves that it had lost.

        `archived_notes` is the operator's copy of the chain, which names the mirror if no witness does.
        """
        await self._log.confirm_leadership()
        if archived_notes:
            chain = verify_chain(archived_notes).verify_anchor(self._log.store.state.chain.anchor)
            self._log.refiller.add_archive("the operator's archive", chain)
        async with self._recovery_lock:
            with self._log.refiller.limit_witness_calls():  # An override may have to follow the refill.
                refill = await self._log.refiller.refill_log()
            rollback = await self._log.refiller.recheck_log()
            if rollback and entries and (count := await restore_roster_entries(self._log, entries, rollback)):
                refill.refilled_count += count
                rollback = await self._log.refiller.recheck_log()
            if rollback is not None:
                raise RefusedError(f"{rollback.reason.partition(';')[0]}. {self._describe_remedy(rollback)}")
        await self._wait_for_files()
        return refill.refilled_count

    async def report_loss(self, _generation: int, index: int) -> None:
        """The model log has no entry for a loss, so the search goes on: a restored backup may end it."""
        if index < max(self.mirror_size, self._log.store.head.witnessed_size):  # Else it may be staged.
            self._lost_indexes.add(index)
        raise _build_loss_error(index)

    async def _wait_for_files(self) -> None:
        """Return once the leader's search has copied every file from the mirror, and a majority has it."""
        log, lost_indexes = self._log, []
        for leaf in log.store.files.leaves:
            while not all(map(log.file_repairer.check_presence, leaf.files)):
                if leaf.leaf_index in self._lost_indexes:
                    lost_indexes.append(leaf.leaf_index)
                    break
                log.require_complete_log()
                await log.wait_as_leader(lambda: False, POLL_INTERVAL_SECONDS)
            await log.replicate_files(list(filter(log.payloads.has_file, leaf.files)))
            log.require_leadership()  # `replicate_files` also returns when the leadership ends.
        # The error advises a restore of the shard, so it waits until no other file is only there.
        if lost_indexes:
            self._lost_indexes.clear()  # A later call waits for a later search.
            raise _build_loss_error(lost_indexes[0])

    def _describe_remedy(self, rollback: Rollback) -> str:
        if self._log.refiller.select_chain().enrolment.mirror is None:
            return "The model log has no mirror yet, so restore a backup made after its last change"
        if any(
            report.source == MIRROR_SOURCE and describe_difference(report, self._log.store)
            for report in rollback.reports
        ):
            return (
                "It has diverged from its mirror, so empty the data_directory of every replica and try again"
            )
        return (
            "The mirror lacks those entries too, so restore a newer backup of the model log or of its shard"
        )

    async def _complete_mirror(self) -> None:
        """Return once the mirror holds every leaf that was committed before the call, and its files."""
        if not self.has_mirror:
            return
        mirror, store = self._log.get_mirror(), self._log.store
        async with self._delivery_lock:
            with self._report_mirror_failure():
                head = await mirror.read_head(GENERATION)
                self.mirror_size = head.size
                while (start := self.mirror_size) < store.state.size:
                    state = store.state
                    leaves = store.read_leaves(GENERATION, start, state.size, MAX_RANGE_BYTES)
                    if (
                        leaves[1:]
                        and sum(len(leaf.entry) + len(leaf.payload) for leaf in leaves) > MAX_RANGE_BYTES
                    ):
                        leaves.pop()  # It filled the page, and fits a delivery of its own.
                    await self._upload_files(range(start, start + len(leaves)))
                    head = await mirror.send_model_leaves(state, start, leaves)
                    self.mirror_size = head.size
                    if head.size == start:
                        raise UnavailableError(f"the shard stored nothing beyond size {start}")
                # A replica of the shard can lose a staged file before its leaf arrives.
                if head.receipted_size is not None and await self._upload_files(
                    range(head.receipted_size, head.size)
                ):
                    head = await mirror.read_head(GENERATION)
                    if head.receipted_size is not None or head.size < self.mirror_size:
                        raise UnavailableError(f"no receipt covers size {self.mirror_size} yet")

    async def _upload_files(self, indexes: range) -> bool:
        """Put the files of the leaves at `indexes` on a mirror majority. Return False if it skips one."""
        log, is_complete = self._log, True
        for leaf in log.store.files.leaves:
            # A file that is lost for good must not stop the later versions, once its own is permanent.
            index = leaf.leaf_index
            is_lost = index < self.mirror_size and index in self._lost_indexes
            is_required = index >= log.store.head.witnessed_size and not is_lost
            for file in leaf.files if index in indexes else ():
                if is_required or log.file_repairer.check_presence(file):
                    await self._upload_file(index, file)
                else:
                    is_complete = False
        return is_complete

    async def _upload_file(self, index: int, file: PayloadFile) -> None:
        log = self._log

        async def send_range(chunks: range) -> list[int]:
            with log.file_repairer.watch_read(file):
                data = await log.payloads.read_chunks(file, chunks, len(chunks)) if chunks else b""
            missing = await log.get_mirror().stage_model_chunks(index, file, chunks.start, data)
            self.sent_range_count += bool(chunks)
            return missing

        if file.chunk_count >= MIN_LONG_UPLOAD_CHUNK_COUNT:
            # A proxy, or a shard replica or a relay of release 0.6.0, may refuse a long range in any way.
            window = TransferWindow(max_range_length=MAX_VERSION_RANGE_CHUNK_COUNT)
            with contextlib.suppress(InputError, UnavailableError):
                return await upload_chunks(
                    file, send_range, MAX_CALL_SECONDS, (), fails_fast=True, window=window
                )
        return await upload_chunks(file, send_range, MAX_CALL_SECONDS, (), fails_fast=True)

    @contextlib.contextmanager
    def _report_mirror_failure(self) -> Iterator[None]:
        """Whatever the shard answers, it is a delay for the model log's own clients."""
        try:
            yield
        except (NotLeaderError, ActionNeededError):
            raise
        except EgressGateError as error:
            raise UnavailableError(
                self._log.halt_reason or f"the model log's mirror is delayed: {error}"
            ) from error


def _build_loss_error(index: int) -> RefusedError:
    return RefusedError(
        f"the model log is running, but no replica and no mirror has a file of its entry {index}; "
        "restore a backup of the model log or of its shard"
    )
