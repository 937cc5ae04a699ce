"""Copies back from the mirror what a log has lost. `gate recover` and `model recover` both start here."""

import contextlib
from typing import Any

from egressgate.api.shard import MirrorPage
from egressgate.errors import UnavailableError, VerificationError
from egressgate.ledger.chain import MAX_EPOCH_COUNT, RosterChain
from egressgate.ledger.log_state import LogState
from egressgate.signedlog.draft import Draft
from egressgate.signedlog.log import SignedLog
from egressgate.signedlog.receipts import commit_receipt
from egressgate.signedlog.records import StoreCheckpoint
from egressgate.signedlog.rollback_check import Rollback, find_own_checkpoint
from egressgate.tlog.note import parse_note


async def refill_log(log: SignedLog[Any]) -> int:
    """Adopt the mirror's leaves as far as they extend the log, and return their number.

    It needs no witness, so that it can also precede an override.
    """
    publisher, refilled_count = log.get_publisher(), 0
    for _ in range(MAX_EPOCH_COUNT):  # Each generation can reveal one more in the mirror.
        first_generation = log.store.generation
        is_witnessed = await publisher.request_round() is not None
        if (await inspect_mirror(log) and is_witnessed) or select_chain(log).enrolment.mirror is None:
            break
        chain = select_chain(log)
        for generation in range(first_generation, chain.roster.generation + 1):
            refilled_count += await _refill_generation(log, chain, generation)
        if log.store.generation == first_generation:
            break
    return refilled_count


async def inspect_mirror(log: SignedLog[Any]) -> bool:
    """Return False, with the log halted, if its mirror holds entries that it lacks."""
    chain = select_chain(log)
    return chain.enrolment.mirror is None or await log.get_mirror_check().inspect_mirror(
        chain, accepts_revoked_keys=True
    )


async def recheck_log(log: SignedLog[Any]) -> Rollback | None:
    """Return the proof that the log is still incomplete, if there is one. Raise if that is unknown."""
    publisher = log.get_publisher()
    if await publisher.request_round() is None and publisher.rollback is None:
        raise UnavailableError(publisher.delay_reason or "the witnesses did not answer")
    return publisher.rollback


def select_chain(log: SignedLog[Any]) -> RosterChain:
    """Return the longest chain that the log holds, or that the proof of its rollback does."""
    chain: RosterChain = log.store.state.chain
    rollback = log.get_publisher().rollback
    for report in rollback.reports if rollback else ():
        chain = chain.select_longer(report.chain)
    return chain


async def _refill_generation(log: SignedLog[Any], chain: RosterChain, generation: int) -> int:
    store, refilled_count = log.store, 0
    start = store.head.witnessed_size if generation == store.generation else 0
    while generation >= store.generation:
        page = await log.outbound.fetch_mirror_page(chain, generation, start)
        if generation < store.generation:
            break
        base_state = store.state if generation == store.generation else type(store.state)()
        try:
            refilled_count += await _adopt_page(log, chain, Draft(base_state), start, page)
        except VerificationError:  # The mirror ends here, or the histories have diverged.
            break
        start += len(page.leaves)
    return refilled_count


async def _adopt_page(
    log: SignedLog[Any], chain: RosterChain, draft: Draft[Any], start: int, page: MirrorPage
) -> int:
    """Commit the page's new leaves through the empty `draft`, and return their number."""
    store, end = log.store, start + len(page.leaves)
    if page.checkpoint is None or end == start:
        raise VerificationError("mirror-size", f"the mirror has no entry {start}")
    if end > draft.state.size:
        draft.add_leaves(page.leaves[draft.state.size - start :])
        _verify_state(log, chain.select_longer(draft.state.chain), draft.state, page.checkpoint)
        await log.commit_draft(draft)
    # The model log's copy has neither witnesses' cosignatures nor receipts to keep.
    if not chain.enrolment.is_model_log:
        generation, epoch = store.generation, store.find_epoch(end)
        checkpoint = store.state.chain.rosters[epoch].verify_checkpoint(parse_note(page.checkpoint))
        if checkpoint != store.build_checkpoint(end):
            raise VerificationError("checkpoint-root", f"the mirror has another tree of size {end}")
        await log.commit_record(StoreCheckpoint(generation, end, epoch, page.checkpoint))
        for receipt_note in page.receipts:
            # Until the refill reaches a change of shard, the new shard's receipts do not verify.
            with contextlib.suppress(VerificationError):
                await commit_receipt(log, generation, receipt_note)
    return len(draft.leaves)


def _verify_state(log: SignedLog[Any], chain: RosterChain, state: LogState, note_bytes: bytes) -> None:
    if not chain.enrolment.is_model_log:
        state.verify_checkpoint(note_bytes)
    elif find_own_checkpoint(log.store, chain, parse_note(note_bytes)) != state.build_checkpoint():
        raise VerificationError("checkpoint-root", f"no replica majority signed these {state.size} entries")
