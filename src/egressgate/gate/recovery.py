"""Brings back a log that halted because most of its replicas lost acknowledged entries."""

import contextlib

from egressgate.errors import ConflictError, RefusedError, UnavailableError, VerificationError
from egressgate.gate.delivery import commit_receipt
from egressgate.gate.periods import GateLog
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.log_state import build_genesis_leaf
from egressgate.ledger.roster import TreeHead
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.signedlog.draft import Draft
from egressgate.signedlog.log import WAIT_TIMEOUT_SECONDS, refuse_invalid_entry
from egressgate.signedlog.records import StoreCheckpoint
from egressgate.signedlog.rollback_check import Rollback
from egressgate.tlog.merkle import EMPTY_ROOT
from egressgate.tlog.note import parse_note
from egressgate.transport.messages.gate import RecoveryReply
from egressgate.transport.messages.log import Acknowledgement, Bootstrap


async def refill_log(log: GateLog) -> RecoveryReply:
    """Copy the missing leaves back from the mirror, and report whether the witnesses still hold more."""
    publisher = log.get_publisher()
    refilled_count = 0
    if await publisher.request_round() is None:
        # The refill needs no witness, so that it can also precede an override.
        chain = _select_chain(log, publisher.rollback) if publisher.rollback else log.store.state.chain
        for generation in range(log.store.generation, chain.roster.generation + 1):
            while (leaf_count := await _refill_page(log, chain, generation)) is not None:
                refilled_count += leaf_count
    rollback = await _recheck_witnesses(log)
    if rollback is None:
        return RecoveryReply(
            refilled_count=refilled_count, last_witnessed=None, roster_notes=log.store.state.roster_notes
        )
    return RecoveryReply(
        refilled_count=refilled_count,
        last_witnessed=_select_last_witnessed(log, rollback),
        roster_notes=_select_chain(log, rollback).notes,
    )


async def start_successor(log: GateLog, bootstrap: Bootstrap) -> Acknowledgement:
    """Start the next generation. Its ledger counts the open period as spent and closes earlier windows."""
    await log.confirm_leadership()
    if log.store.state.roster_notes[: len(bootstrap.roster_notes)] != bootstrap.roster_notes:
        if (rollback := await _recheck_witnesses(log)) is None:
            raise RefusedError("the log is complete, so it needs no successor")
        draft = Draft(SiteLedger())
        with refuse_invalid_entry():
            roster = verify_chain(bootstrap.roster_notes).roster
            draft.add_leaves([build_genesis_leaf(bootstrap.roster_notes)])
            for command_note, payload in bootstrap.commands:
                draft.add_entry(CommandEntry(time=draft.time_seconds, command=command_note), payload)
        expected = (_select_chain(log, rollback).notes, _select_last_witnessed(log, rollback))
        if (bootstrap.roster_notes[:-1], roster.last_witnessed) != expected:
            raise ConflictError(
                "the successor does not name the newest roster and the last witnessed checkpoint"
            )
        await log.commit_draft(draft)
        log.get_publisher().start_round()
    # The forfeited period is the first to open, so the recovery is not finished until it has.
    if not await log.wait_as_leader(lambda: not log.store.state.needs_period(0), WAIT_TIMEOUT_SECONDS):
        raise UnavailableError(log.delay_reason or "the successor log has not opened its period yet")
    return await log.acknowledge_leaf(0)


async def _recheck_witnesses(log: GateLog) -> Rollback | None:
    publisher = log.get_publisher()
    if await publisher.request_round() is None and publisher.rollback is None:
        raise UnavailableError(publisher.delay_reason or "the witnesses did not answer")
    return publisher.rollback


async def _refill_page(log: GateLog, chain: RosterChain, generation: int) -> int | None:
    """Adopt the mirror's next page and count its new leaves. None means the end, or diverged histories."""
    store = log.store
    if generation < store.generation:
        return None
    is_current = generation == store.generation
    start = store.head.witnessed_size if is_current else 0
    page = await log.outbound.fetch_mirror_page(chain, generation, start)
    end = start + len(page.leaves)
    if page.checkpoint is None or end == start or generation < store.generation:
        return None
    draft = Draft(store.state if is_current else SiteLedger())
    try:
        if end > draft.state.size:
            draft.add_leaves(page.leaves[draft.state.size - start :])
            draft.state.verify_checkpoint(page.checkpoint)
            store.state.chain.select_longer(draft.state.chain)
            await log.commit_draft(draft)
        epoch = store.find_epoch(end)
        checkpoint = store.state.chain.rosters[epoch].verify_checkpoint(parse_note(page.checkpoint))
    except VerificationError:
        return None
    if checkpoint != store.build_checkpoint(end):
        return None
    await log.commit_record(StoreCheckpoint(generation, end, epoch, page.checkpoint))
    for receipt_note in page.receipts:
        # Until the refill reaches a change of shard, the new shard's receipts do not verify.
        with contextlib.suppress(VerificationError):
            await commit_receipt(log, generation, receipt_note)
    return len(draft.leaves)


def _select_chain(log: GateLog, rollback: Rollback) -> RosterChain:
    chain = log.store.state.chain
    for report in rollback.reports:
        chain = chain.select_longer(report.chain)
    return chain


def _select_last_witnessed(log: GateLog, rollback: Rollback) -> TreeHead:
    """Return the largest checkpoint of the newest generation that the gate or any witness holds."""
    origin = _select_chain(log, rollback).roster.origin
    is_current = origin == log.store.state.chain.roster.origin
    heads = [log.get_last_witnessed() if is_current else TreeHead(0, EMPTY_ROOT.hex())]
    for report in rollback.reports:
        if report.checkpoint is not None and report.checkpoint.origin == origin:
            heads.append(TreeHead(report.checkpoint.size, report.checkpoint.root.hex()))
    return max(heads, key=lambda head: (head.size, head.root))
