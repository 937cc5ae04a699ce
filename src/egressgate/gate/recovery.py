"""Brings back a log that halted because most of its replicas lost acknowledged entries."""

from egressgate.api.gate import ChainRecoveryReply, ChainRecoveryRequest, RecoveryReply
from egressgate.errors import AuthorizationError, ConflictError, RefusedError, UnavailableError
from egressgate.gate.periods import GateLog
from egressgate.ledger.canonical import MAX_COUNT
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.roster import UNKNOWN_ROOT, TreeHead
from egressgate.signedlog.log import refuse_invalid_entry
from egressgate.signedlog.rollback_check import (
    MIRROR_SOURCE,
    Rollback,
    describe_difference,
    find_claimed_size,
)
from egressgate.tlog.merkle import EMPTY_ROOT
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS


async def recover_log(log: GateLog, *, skips_former_shard: bool = False) -> RecoveryReply:
    return (
        await recover_from_chain(log, ChainRecoveryRequest(skips_former_shard=skips_former_shard))
    ).recovery


async def recover_from_chain(log: GateLog, request: ChainRecoveryRequest) -> ChainRecoveryReply:
    """Copy the missing leaves back from the mirror, and report whether the log needs a successor."""
    await log.confirm_leadership()
    refiller, archived = log.refiller, _accept_archive(log, request.roster_notes)
    await refiller.survey_witnesses(archived)
    try:
        refilled_count = await refiller.refill_log(archived, skips_former_shard=request.skips_former_shard)
    except AuthorizationError:
        await refiller.transfer_to_key_holder(archived)
        raise
    reports, failure = await refiller.survey_witnesses(archived)  # The mirror may have shown a longer chain.
    rollback = await refiller.recheck_log()
    if rollback is not None and failure is not None and not request.skips_lost_witnesses:
        raise UnavailableError(
            "a successor must name the last witnessed checkpoint; retry when a witness quorum answers, "
            f"or pass --skip-lost-witnesses if it is lost permanently: {failure}"
        )
    chain = refiller.select_chain(archived if rollback else None)
    recovery = RecoveryReply(
        refilled_count=refilled_count,
        last_witnessed=_select_last_witnessed(log, chain, rollback) if rollback else None,
        roster_notes=chain.notes,
    )
    witness_times = [report.time_seconds for report in reports if report.time_seconds]
    return ChainRecoveryReply(
        recovery=recovery, times_seconds=[int(log.environment.get_time_seconds()), *witness_times]
    )


def _accept_archive(log: GateLog, roster_notes: RosterNotes) -> RosterChain:
    """Return the owner's chain. A roster that the log lacks can be logged again, but a successor cannot."""
    own_chain = log.store.state.chain
    with refuse_invalid_entry():
        archived = verify_chain(roster_notes or own_chain.notes).verify_anchor(own_chain.anchor)
        own_chain.select_longer(archived)
    if archived.roster.generation > own_chain.roster.generation:
        log.refiller.add_archive("the owner's archive", archived)
    return archived


async def prepare_successor(log: GateLog, successor: RosterChain) -> None:
    """Raise unless the log is halted, and the last roster of `successor` may end it now."""
    archived, roster = _accept_archive(log, successor.notes[:-1]), successor.roster
    await log.refiller.survey_witnesses(archived)
    await log.refiller.inspect_mirror(archived)
    if (rollback := await log.refiller.recheck_log()) is None:
        raise RefusedError("the log is complete, so it needs no successor")
    chain = log.refiller.select_chain(archived)
    is_extension = successor.notes[: len(chain.notes)] == chain.notes
    is_next = roster.generation == chain.roster.generation + 1
    if (
        not is_extension
        or not is_next
        or roster.last_witnessed != _select_last_witnessed(log, chain, rollback)
    ):
        raise ConflictError("the successor does not name the newest roster and the last witnessed checkpoint")
    await log.admit_chain(successor.notes, roster)
    # A log that has lost the roster of a move knows only the former shard, which may be removed.
    if not rollback.blocks_delivery and chain.roster.mirror == log.store.state.chain.roster.mirror:
        await _wait_for_delivery(log)


async def _wait_for_delivery(log: GateLog) -> None:
    """An ended generation delivers nothing new, so its witnessed entries must leave first."""
    store = log.store
    if not await log.wait_as_leader(
        lambda: store.head.delivered_size >= store.head.witnessed_size, CALL_TIMEOUT_SECONDS
    ):
        raise UnavailableError("the log's witnessed entries have not reached the mirror yet")


def _select_last_witnessed(log: GateLog, chain: RosterChain, rollback: Rollback) -> TreeHead:
    """Return the newest generation's largest checkpoint, or the mirror's if the log has diverged from it."""
    origin = chain.roster.origin
    is_current = origin == log.store.state.chain.roster.origin
    heads = [log.get_last_witnessed() if is_current else TreeHead(0, EMPTY_ROOT.hex())]
    for report in rollback.reports:
        if report.checkpoint is not None and report.checkpoint.origin == origin:
            head = TreeHead(report.checkpoint.size, report.checkpoint.root.hex())
            if report.source == MIRROR_SOURCE and describe_difference(report, log.store) is not None:
                return head
            heads.append(head)
    head = max(heads, key=lambda head: (head.size, head.root))
    claimed_size = min(find_claimed_size(rollback.reports, chain.roster.generation), MAX_COUNT)
    return TreeHead(claimed_size, UNKNOWN_ROOT) if claimed_size > head.size else head
