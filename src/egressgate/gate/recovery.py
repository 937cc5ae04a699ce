"""Brings back a log that halted because most of its replicas lost acknowledged entries."""

from egressgate.api.gate import RecoveryReply
from egressgate.api.log import Acknowledgement, Bootstrap
from egressgate.errors import ConflictError, RefusedError, UnavailableError
from egressgate.gate.periods import GateLog
from egressgate.gate.withdrawals import read_withdrawals
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.commands import Command
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.log_state import build_genesis_leaf
from egressgate.ledger.roster import TreeHead
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.ledger.statement import parse_statement
from egressgate.signedlog.draft import Draft
from egressgate.signedlog.log import refuse_invalid_entry
from egressgate.signedlog.rollback_check import MIRROR_SOURCE, Rollback, describe_difference
from egressgate.tlog.merkle import EMPTY_ROOT
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS


async def recover_log(log: GateLog, *, skips_former_shard: bool = False) -> RecoveryReply:
    """Copy the missing leaves back from the mirror, and report whether the log needs a successor."""
    refilled_count = await log.refiller.refill_log(skips_former_shard=skips_former_shard)
    rollback = await log.refiller.recheck_log()
    return RecoveryReply(
        refilled_count=refilled_count,
        last_witnessed=_select_last_witnessed(log, rollback) if rollback else None,
        roster_notes=log.refiller.select_chain().notes,
    )


async def start_successor(log: GateLog, bootstrap: Bootstrap) -> Acknowledgement:
    """Start the next generation. Its ledger counts the open period as spent and closes earlier windows."""
    await log.confirm_leadership()
    if log.store.state.roster_notes[: len(bootstrap.roster_notes)] != bootstrap.roster_notes:
        await log.refiller.inspect_mirror()
        if (rollback := await log.refiller.recheck_log()) is None:
            raise RefusedError("the log is complete, so it needs no successor")
        chain, last_witnessed = log.refiller.select_chain(), _select_last_witnessed(log, rollback)
        draft = Draft(SiteLedger())
        with refuse_invalid_entry():
            roster = verify_chain(bootstrap.roster_notes).roster
            draft.add_leaves([build_genesis_leaf(bootstrap.roster_notes)])
            for command_note, payload in bootstrap.commands:
                draft.add_entry(CommandEntry(time=draft.time_seconds, command=command_note), payload)
        # The owner's archive may know rosters that only a lost or diverged part of the log had.
        is_extension = bootstrap.roster_notes[: len(chain.notes)] == chain.notes
        is_next = roster.generation == chain.roster.generation + 1
        if not is_extension or not is_next or roster.last_witnessed != last_witnessed:
            raise ConflictError(
                "the successor does not name the newest roster and the last witnessed checkpoint"
            )
        # A log that has lost the roster of a move knows only the former shard, which may be removed.
        if not rollback.blocks_delivery and chain.roster.mirror == log.store.state.chain.roster.mirror:
            await _wait_for_delivery(log)
        _require_undelivered_withdrawals(log, bootstrap)
        await log.start_generation(draft)
    # The forfeited period is the first to open, so the recovery is not finished until it has.
    if not await log.wait_as_leader(lambda: not log.store.state.needs_period(0), CALL_TIMEOUT_SECONDS):
        raise UnavailableError(log.delay_reason or "the successor log has not opened its period yet")
    return await log.acknowledge_leaf(0)


def _require_undelivered_withdrawals(log: GateLog, bootstrap: Bootstrap) -> None:
    """Raise unless `bootstrap` repeats each withdrawal without a receipt, which no merge would ever see."""
    actions = {parse_statement(note, Command).body.action for note, _ in bootstrap.commands}
    for index, withdrawal in read_withdrawals(log).items():
        if index >= log.store.head.delivered_size and withdrawal not in actions:
            raise RefusedError(
                f"the successor omits the undelivered withdrawal in entry {index}; "
                "run `egressgate gate recover` of version 0.3.0 or later"
            )


async def _wait_for_delivery(log: GateLog) -> None:
    """An ended generation delivers nothing new, so its witnessed entries must leave first."""
    store = log.store
    if not await log.wait_as_leader(
        lambda: store.head.delivered_size >= store.head.witnessed_size, CALL_TIMEOUT_SECONDS
    ):
        raise UnavailableError("the log's witnessed entries have not reached the mirror yet")


def _select_last_witnessed(log: GateLog, rollback: Rollback) -> TreeHead:
    """Return the newest generation's largest checkpoint, or the mirror's if the log has diverged from it."""
    origin = log.refiller.select_chain().roster.origin
    is_current = origin == log.store.state.chain.roster.origin
    heads = [log.get_last_witnessed() if is_current else TreeHead(0, EMPTY_ROOT.hex())]
    for report in rollback.reports:
        if report.checkpoint is not None and report.checkpoint.origin == origin:
            head = TreeHead(report.checkpoint.size, report.checkpoint.root.hex())
            if report.source == MIRROR_SOURCE and describe_difference(report, log.store) is not None:
                return head
            heads.append(head)
    return max(heads, key=lambda head: (head.size, head.root))
