"""Copies back from the mirror what a log has lost. `gate recover` and `model recover` both start here."""

import contextlib
import dataclasses
import functools
from collections.abc import Callable, Sequence
from typing import Any

from egressgate.api.shard import MirrorPage
from egressgate.errors import (
    AuthorizationError,
    EgressGateError,
    NotLeaderError,
    UnavailableError,
    VerificationError,
)
from egressgate.ledger.chain import MAX_EPOCH_COUNT, RosterChain, RosterNotes, verify_chain
from egressgate.ledger.log_state import Leaf, LogState
from egressgate.ledger.roster import Mirror
from egressgate.signedlog.draft import Draft
from egressgate.signedlog.mirror_link import MirrorLink, is_move_confirmation, list_move_epochs
from egressgate.signedlog.publisher import Publisher
from egressgate.signedlog.records import StoreCheckpoint
from egressgate.signedlog.replica import LogReplica
from egressgate.signedlog.rollback_check import (
    Report,
    Rollback,
    collect_chain_reports,
    describe_difference,
    find_own_checkpoint,
    has_current_signatures,
)
from egressgate.tlog.note import Note, parse_note, sign_text


class Refiller:
    """`get_publisher` and `get_mirror` return the current term's objects, or raise `NotLeaderError`."""

    def __init__(
        self,
        replica: LogReplica[Any],
        get_publisher: Callable[[], Publisher[Any]],
        get_mirror: Callable[[], MirrorLink],
    ) -> None:
        self._replica = replica
        self._get_publisher = get_publisher
        self._get_mirror = get_mirror
        self.archived_notes: RosterNotes = ()  # Of the last recovery. The owner logs the lost ones again.

    def add_archive(self, source: str, chain: RosterChain) -> None:
        """Halt the log if `chain` has rosters that it lacks. The caller has confirmed its leadership."""
        self._get_publisher().keep_report(Report(source, chain, None))

    async def survey_witnesses(self, archived: RosterChain) -> tuple[list[Report], str | None]:
        """Halt the log if the witnesses of the newest chain hold more. It may know only earlier ones.

        Return their reports, and why those form no quorum, if they do not.
        """
        replica, publisher = self._replica, self._get_publisher()
        self.archived_notes = archived.notes
        while True:  # Each pass has a longer chain.
            chain = self.select_chain(archived)
            probe_note = await self._build_probe_note(chain)
            reports, failure = await collect_chain_reports(replica.store, replica.outbound, chain, probe_note)
            await replica.node.confirm_leadership()
            for report in reports:
                if describe_difference(report, replica.store) is not None:
                    # Under its own source, a kept report would hide the witness's later ones.
                    publisher.keep_report(dataclasses.replace(report, source=f"the {report.source}"))
                elif report.claimed_size > replica.store.state.size:
                    publisher.keep_report(report)  # Under another source, one claim would count twice.
            if self.select_chain(archived) == chain:
                return reports, failure

    async def _build_probe_note(self, chain: RosterChain) -> Note | None:
        """Return the last witnessed checkpoint, or else that of the genesis entry, for standard witnesses."""
        replica, store = self._replica, self._replica.store
        has_standard = any(each.is_standard for each in chain.roster.witnesses)
        if not has_standard or chain.roster.generation != store.generation:
            return None
        if (stored := store.head.checkpoint) is not None and has_current_signatures(store, stored.note):
            note = parse_note(stored.note)
        else:
            try:
                size = max(1, store.head.witnessed_size)
                note = await replica.signer.collect_cosignatures(store.state, is_broadcast=True, size=size)
            except UnavailableError:  # The keys of the log's own roster may be retired.
                return None
        log_key = replica.keyring.find_key(chain.roster.log_key)  # A lost roster may have rotated it.
        return note.add_signatures([sign_text(note.text, log_key)] if log_key else [])

    async def refill_log(
        self, archived: RosterChain | None = None, *, skips_former_shard: bool = False
    ) -> int:
        """Adopt the mirror's leaves as far as they extend the log, and return their number.

        It needs no witness, so that it can also precede an override.
        """
        publisher, store, refilled_count = self._get_publisher(), self._replica.store, 0
        for _ in range(MAX_EPOCH_COUNT):  # Each refilled roster can reveal other witnesses or another mirror.
            own_chain = store.state.chain
            is_witnessed = await publisher.request_round() is not None
            is_prefix = await self.inspect_mirror(archived)
            chain = self.select_chain(archived)
            if (is_prefix and is_witnessed and chain == own_chain) or chain.enrolment.mirror is None:
                break
            refilled_count += await self._refill_chain(chain, own_chain.roster.generation, skips_former_shard)
            if store.state.chain == own_chain:
                break
        return refilled_count

    async def inspect_mirror(self, archived: RosterChain | None = None) -> bool:
        """Return False, with the log halted, if its mirror holds entries that it lacks."""
        chain = self.select_chain(archived)
        return chain.enrolment.mirror is None or await self._get_mirror().inspect_mirror(
            chain, accepts_revoked_keys=True
        )

    async def transfer_to_key_holder(self, archived: RosterChain) -> None:
        """The shard accepts only keys of the newest roster, which a halted log may not hold itself."""
        await self._replica.key_check.transfer_to_key_holder(self.select_chain(archived).roster)

    async def recheck_log(self) -> Rollback | None:
        """Return the proof that the log is still incomplete, if there is one. Raise if that is unknown."""
        publisher = self._get_publisher()
        if await publisher.request_round() is None and publisher.rollback is None:
            raise UnavailableError(publisher.delay_reason or "the witnesses did not answer")
        return publisher.rollback

    def select_chain(self, archived: RosterChain | None = None) -> RosterChain:
        """Return the longest of the log's chain, those in the proof of its rollback, and `archived`."""
        chain: RosterChain = self._replica.store.state.chain
        chain = chain.select_longer(archived or chain)
        rollback = self._get_publisher().rollback
        for report in rollback.reports if rollback else ():
            chain = chain.select_longer(report.chain)
        return chain

    async def _refill_chain(self, chain: RosterChain, first_generation: int, skips_former_shard: bool) -> int:
        """Until the new shard has the roster of a move, the shard that the site left may hold more."""
        store, refilled_count = self._replica.store, 0
        errors: dict[int, EgressGateError] = {}  # By the epoch of the move.
        for generation in range(first_generation, chain.roster.generation + 1):
            refilled_count += await self._refill_generation(chain, generation)
            for epoch in () if skips_former_shard else list_move_epochs(chain.rosters):
                # After an error, this shard's next genesis entry would end the generation that was not read.
                if epoch in errors or epoch < len(store.state.roster_notes):
                    continue
                try:
                    refilled_count += await self._refill_from_former_mirror(chain, epoch, generation)
                except NotLeaderError:
                    raise
                except (AuthorizationError, UnavailableError) as error:
                    if not is_move_confirmation(error):
                        errors[epoch] = error
        for epoch, cause in errors.items():
            # The model log has no successor, so an incomplete refill loses nothing.
            if epoch >= len(store.state.roster_notes) and not chain.enrolment.is_model_log:
                raise UnavailableError(
                    "the shard that the site left may hold lost entries; retry when it answers, or pass "
                    f"--skip-former-shard if the vendor has removed it: {cause}"
                )
        return refilled_count

    async def _refill_from_former_mirror(self, chain: RosterChain, move_epoch: int, generation: int) -> int:
        former_chain = verify_chain(chain.notes[:move_epoch])
        try:
            return await self._refill_generation(former_chain, generation)
        except AuthorizationError as error:
            if not is_move_confirmation(error):  # This replica's key may be newer than the move.
                with contextlib.suppress(AuthorizationError):  # A shard of 0.2.0 refuses `chain`.
                    return await self._refill_generation(chain, generation, former_chain.enrolment.mirror)
            raise

    async def _refill_generation(
        self, chain: RosterChain, generation: int, mirror: Mirror | None = None
    ) -> int:
        store, refilled_count = self._replica.store, 0
        # A site's log can lack the receipts of entries that it holds.
        kept_size = store.head.witnessed_size if chain.enrolment.is_model_log else store.head.delivered_size
        start = kept_size if generation == store.generation else 0
        while generation >= store.generation:
            page = await self._replica.outbound.fetch_mirror_page(chain, generation, start, mirror)
            if generation < store.generation:
                break
            base_state = store.state if generation == store.generation else type(store.state)()
            try:
                refilled_count += await self._adopt_page(chain, Draft(base_state), start, page)
            except VerificationError:  # The mirror ends here, or the histories have diverged.
                break
            start += len(page.leaves)
        return refilled_count

    async def _adopt_page(self, chain: RosterChain, draft: Draft[Any], start: int, page: MirrorPage) -> int:
        """Commit the page's new leaves through the empty `draft`, and return their number."""
        store, end = self._replica.store, start + len(page.leaves)
        if page.checkpoint is None or end == start:
            raise VerificationError("mirror-size", f"the mirror has no entry {start}")
        if end > draft.state.size:
            leaves = page.leaves[draft.state.size - start :]
            if chain.enrolment.is_model_log:
                await self._add_model_leaves(draft, leaves)
            else:
                draft.add_leaves(leaves)
            self._verify_state(chain.select_longer(draft.state.chain), draft.state, page.checkpoint)
            await self._replica.commit_draft(draft)
        # The model log's copy has neither witnesses' cosignatures nor receipts to keep.
        if not chain.enrolment.is_model_log:
            generation, epoch = store.generation, store.find_epoch(end)
            checkpoint = store.state.chain.rosters[epoch].verify_checkpoint(parse_note(page.checkpoint))
            if checkpoint != store.build_checkpoint(end):
                raise VerificationError("checkpoint-root", f"the mirror has another tree of size {end}")
            await self._replica.commit_record(StoreCheckpoint(generation, end, epoch, page.checkpoint))
            for receipt_note in page.receipts:
                # Until the refill reaches a change of shard, the new shard's receipts do not verify.
                with contextlib.suppress(VerificationError):
                    await self._get_mirror().commit_receipt(generation, receipt_note)
        return len(draft.leaves)

    async def _add_model_leaves(self, draft: Draft[Any], leaves: Sequence[Leaf]) -> None:
        """A large version takes an election timeout to validate, during which heartbeats must go out."""
        for leaf in leaves:
            if leaf.payload:
                await self._replica.environment.run_in_worker(functools.partial(draft.add_leaves, [leaf]))
            else:  # A roster's verification uses caches that belong to the event loop.
                draft.add_leaves([leaf])

    def _verify_state(self, chain: RosterChain, state: LogState, note_bytes: bytes) -> None:
        if not chain.enrolment.is_model_log:
            state.verify_checkpoint(note_bytes)
        elif (
            find_own_checkpoint(self._replica.store, chain, parse_note(note_bytes))
            != state.build_checkpoint()
        ):
            raise VerificationError(
                "checkpoint-root", f"no replica majority signed these {state.size} entries"
            )
