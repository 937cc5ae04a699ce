"""The gate's side of the start of a successor log."""

from collections.abc import Sequence

from egressgate.api.log import Acknowledgement, Bootstrap
from egressgate.api.recovery_facts import FactsQuery, LogRelation, SourceStatus
from egressgate.api.recovery_heads import list_vetoing_heads, truncate_root
from egressgate.api.successor import (
    FORK_UPGRADE_ADVICE,
    BranchState,
    Predecessor,
    PredecessorQuery,
)
from egressgate.errors import ConflictError, RefusedError, UnavailableError, UpgradeNeededError
from egressgate.gate.commands import FORMAT_FEATURES
from egressgate.gate.deliverable_entries import commit_proven_size
from egressgate.gate.periods import GateLog
from egressgate.gate.recovery.facts import read_facts
from egressgate.gate.recovery.proven_prefix import list_actions
from egressgate.gate.recovery.refill import prepare_successor
from egressgate.gate.unconfirmed_end import commit_end_status
from egressgate.gate.withdrawals import read_withdrawals
from egressgate.ledger.abandoned_branches import can_fence_replicas, map_final_heads
from egressgate.ledger.canonical import MAX_COUNT
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.commands import Action, BranchCharge, Forfeit
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.log_state import build_genesis_leaf
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.signedlog.draft import Draft
from egressgate.signedlog.log import refuse_invalid_entry
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS


async def read_predecessor(log: GateLog, query: PredecessorQuery) -> Predecessor:
    """Answer an owner's command of 0.6.0, whose forfeit then covers one continuation of the log."""
    facts = await read_facts(
        log,
        FactsQuery(
            roster_notes=log.refiller.archived_notes,
            skips_former_shard=True,  # The refill has waited for those that the owner did not skip.
            skips_lost_witnesses=query.skips_lost_witnesses,
        ),
    )
    ledger, proven, witnesses = facts.ledger, facts.proven_ledger, facts.statements[0]
    if log.halt_reason is not None and witnesses.status is SourceStatus.SILENT:
        raise UnavailableError(witnesses.failure)
    vetoes = list_vetoing_heads(ledger, (head for source in facts.statements for head in source.heads))
    if any(veto.relation is LogRelation.FORKED or veto.generation < log.store.generation for veto in vetoes):
        raise UpgradeNeededError(FORK_UPGRADE_ADVICE)
    heads = [(veto.generation, truncate_root(veto.head)) for veto in vetoes]
    heads.append((log.store.generation, log.get_last_witnessed()))
    charges = [BranchCharge(generation=generation, head=head, rho=0) for generation, head in heads]
    return Predecessor(
        branches=[BranchState(ledger=ledger, withdrawals=facts.withdrawals)],
        receipted_ledger=proven,
        later_actions=facts.later_actions,
        branch_charges=charges,
        blocking_chains=facts.blocking_chains,
    )


async def start_successor(log: GateLog, bootstrap: Bootstrap) -> Acknowledgement:
    """Commit the genesis entry and every command of `bootstrap` in one record."""
    await log.confirm_leadership()
    if not _has_started(log, bootstrap):
        draft = Draft(SiteLedger())
        entries = [CommandEntry(time=0, command=note) for note, _ in bootstrap.commands]
        with refuse_invalid_entry():
            draft.add_leaves([build_genesis_leaf(verify_chain(bootstrap.roster_notes).notes)])
            for entry, (_, payload) in zip(entries, bootstrap.commands, strict=True):
                draft.add_entry(entry, payload)
        if (forfeit := draft.state.forfeit) is None:
            raise RefusedError("the commands of a successor log must include its forfeit")
        if (log_format := draft.state.log_format) < log.store.state.log_format:
            raise UpgradeNeededError(
                f"upgrade needed: the log has format {log.store.state.log_format}, and the owner's command "
                f"has signed a successor of format {log_format}"
            )
        await log.features.require_feature(FORMAT_FEATURES[log_format])
        with log.refiller.limit_lost_witness_calls():
            await prepare_successor(log, draft.state)
        generation = draft.state.chain.roster.generation
        await commit_end_status(log, generation, is_confirmed=forfeit.amount is None)
        if forfeit.amount is not None:
            await commit_proven_size(log, log.store.generation, log.store.head.witnessed_size)
        _verify_inheritance(log, draft.state, forfeit, list_actions(entries))
        await log.start_generation(draft)
    # The log needs nothing more from its owner. The wait only lets the command report a delay's cause.
    with log.refiller.limit_lost_witness_calls():
        is_open = await log.wait_as_leader(
            lambda: not (_has_started(log, bootstrap) and log.store.state.needs_period(0)),
            CALL_TIMEOUT_SECONDS,
        )
    if not _has_started(log, bootstrap):
        raise ConflictError(
            "the witnesses have abandoned the successor, because the ended log has grown; "
            "run `egressgate gate recover` again"
        )
    if not is_open:
        reason = log.delay_reason or "the witnesses have not answered yet"
        raise UnavailableError(f"the successor log has started, but its first period is not open: {reason}")
    return await log.acknowledge_leaf(0)  # It raises if the generation changes during its wait.


def _has_started(log: GateLog, bootstrap: Bootstrap) -> bool:
    return log.store.state.roster_notes[: len(bootstrap.roster_notes)] == bootstrap.roster_notes


def _verify_inheritance(
    log: GateLog, successor: SiteLedger, forfeit: Forfeit, actions: Sequence[Action]
) -> None:
    # 1. The successor covers this log, which a refill may have extended since the owner read it.
    ledger = log.store.state
    if (
        forfeit.forfeited_until < (ledger.period.end if ledger.period else 0)
        or forfeit.closed_through < convert_to_date(ledger.time)
        or (ledger.is_closed and not successor.is_closed)
        or forfeit.earlier_rho < min(ledger.get_earlier_rho() + ledger.lifetime_rho, MAX_COUNT)
    ):
        raise ConflictError(
            "the log has entries that the successor omits; run `egressgate gate recover` again"
        )
    # 2. It repeats each withdrawal without a receipt, which no merge would otherwise see.
    for index, withdrawal in read_withdrawals(log).items():
        if index >= log.store.head.delivered_size and withdrawal not in actions:
            raise RefusedError(
                f"the successor omits the undelivered withdrawal in entry {index}; "
                "run `egressgate gate recover` again"
            )
    # 3. An amount covers the entries up to the declared end, so the ended generation must not pass it.
    if forfeit.amount is not None:
        if not can_fence_replicas(ledger.chain.roster):
            raise RefusedError("standard witnesses alone form a quorum, so the forfeit cannot be an amount")
        if map_final_heads(successor.chain)[log.store.generation].size < ledger.size:
            raise ConflictError("the log has passed the declared end; run `egressgate gate recover` again")
