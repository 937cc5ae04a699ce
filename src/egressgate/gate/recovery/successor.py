"""The gate's side of the start of a successor log."""

from collections.abc import Sequence

from egressgate.api.log import Acknowledgement, Bootstrap
from egressgate.api.successor import BranchState, Predecessor, PredecessorQuery, summarize_branch
from egressgate.errors import ConflictError, RefusedError, UnavailableError, UpgradeNeededError
from egressgate.gate.branch_spend import (
    WitnessedFork,
    find_witnessed_fork,
    list_successor_charges,
)
from egressgate.gate.commands import FORMAT_FEATURES
from egressgate.gate.leaf_pages import iterate_leaves
from egressgate.gate.periods import GateLog
from egressgate.gate.recovery.proven_prefix import list_actions
from egressgate.gate.recovery.refill import prepare_successor
from egressgate.gate.unconfirmed_end import commit_end_status
from egressgate.gate.withdrawals import read_withdrawals
from egressgate.ledger.abandoned_branches import can_fence_replicas, map_final_heads
from egressgate.ledger.canonical import MAX_COUNT
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.commands import Action, Forfeit
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.log_state import build_genesis_leaf
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.signedlog.draft import Draft
from egressgate.signedlog.log import refuse_invalid_entry
from egressgate.signedlog.refill import RecoveryOptions
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS


async def read_predecessor(log: GateLog, query: PredecessorQuery) -> Predecessor:
    """Return what this gate knows of the policy and the spend that a successor must inherit."""
    await log.confirm_leadership()
    if log.halt_reason is not None and not log.refiller.has_refilled():
        raise ConflictError("the leader has changed since the refill; run `egressgate gate recover` again")
    with log.refiller.apply_options(RecoveryOptions(query.skips_lost_witnesses)):
        return await _build_predecessor(log)


async def _build_predecessor(log: GateLog) -> Predecessor:
    own_branch = BranchState(ledger=log.store.state, withdrawals=list(read_withdrawals(log).values()))
    branches = log.refiller.conflicting_branches
    receipted, later_actions, forks = await _read_receipted_ledger(log)
    min_time = receipted.time if receipted else 0
    later_entries = (
        entry for branch in branches for entry in branch.command_entries if entry.time >= min_time
    )
    return Predecessor(
        branches=[own_branch, *(summarize_branch(each.state, each.command_entries) for each in branches)],
        receipted_ledger=receipted,
        blocking_chains=tuple(chain.notes for chain in log.refiller.list_blocking_chains()),
        later_actions=later_actions + list_actions(later_entries),
        branch_charges=await list_successor_charges(log, receipted, forks[-1]),
        lost_branch_count=1 + sum(fork.lost_branch_count - 1 for fork in forks if fork),
    )


async def _read_receipted_ledger(
    log: GateLog,
) -> tuple[SiteLedger | None, list[Action], list[WitnessedFork | None]]:
    """Return `Predecessor.receipted_ledger`, the actions logged after it, and the forks, newest first."""
    heads, newest, chain = list(log.store.heads), log.store.state, log.refiller.select_chain()
    later_actions: list[Action] = []
    forks: list[WitnessedFork | None] = []
    for generation, head in reversed(list(enumerate(heads))):
        ledger, fork = SiteLedger(), await find_witnessed_fork(log, chain, generation)
        forks.append(fork)
        if fork is None and (generation, head.delivered_size) == (len(heads) - 1, newest.size):
            ledger = newest
        async for leaves in iterate_leaves(log, generation, ledger.size, head.delivered_size):
            shared_count = max(0, fork.shared_size - ledger.size) if fork else len(leaves)
            ledger.apply_leaves(leaves[:shared_count])
            for leaf in leaves[shared_count:]:
                if ledger.period is None:  # No branch has a release before its first period.
                    ledger.apply_leaf(leaf)
        async for leaves in iterate_leaves(log, generation, ledger.size if ledger.period else 0, head.size):
            later_actions += list_actions(SiteLedger.decode_entry(leaf.entry) for leaf in leaves)
        if ledger.period is not None:
            return ledger, later_actions, forks
    return None, later_actions, forks


async def start_successor(log: GateLog, bootstrap: Bootstrap) -> Acknowledgement:
    """Commit the genesis entry and every command of `bootstrap` in one record."""
    await log.confirm_leadership()
    if log.store.state.roster_notes[: len(bootstrap.roster_notes)] != bootstrap.roster_notes:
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
        _verify_inheritance(log, draft.state, forfeit, list_actions(entries))
        await log.start_generation(draft)
    # The log needs nothing more from its owner. The wait only lets the command report a delay's cause.
    with log.refiller.limit_lost_witness_calls():
        is_open = await log.wait_as_leader(lambda: not log.store.state.needs_period(0), CALL_TIMEOUT_SECONDS)
    if not is_open:
        reason = log.delay_reason or "the witnesses have not answered yet"
        raise UnavailableError(f"the successor log has started, but its first period is not open: {reason}")
    return await log.acknowledge_leaf(0)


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
