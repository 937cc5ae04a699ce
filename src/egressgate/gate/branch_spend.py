"""Charges the releases of a forked log's other branches to the lifetime cap.

A successor's forfeit covers the witnesses' lost branches. Every other release that the gate knows is added,
once. The ledger lists the tree heads whose releases it counts, so a copy is charged beyond its longest listed
prefix. journal/branch-spend.md has the argument.
"""

import contextlib
import logging
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from egressgate.api.log import Empty
from egressgate.api.recovery import AuditedBranch
from egressgate.api.witness import CosignedTree
from egressgate.errors import RefusedError, VerificationError
from egressgate.gate.deliverable_entries import compare_witness_trees, is_covered_by_forfeit
from egressgate.gate.leaf_pages import iterate_leaves
from egressgate.gate.periods import GateLog
from egressgate.gate.returned_branches import build_tree_charge, list_returned_branch_charges, store_lost_runs
from egressgate.ledger.abandoned_branches import find_witnessed_checkpoint, map_final_heads
from egressgate.ledger.canonical import MAX_COUNT
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.commands import BranchCharge
from egressgate.ledger.entries import BranchSpendEntry, ReleaseEntry
from egressgate.ledger.formats import LogFeature
from egressgate.ledger.revocation import list_auditor_keys
from egressgate.ledger.roster import TreeHead
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.signedlog.log import refuse_invalid_entry
from egressgate.signedlog.mirror_copy import Branch
from egressgate.signedlog.replaced_branch import find_lost_tips, find_replaced_branch
from egressgate.tlog.checkpoint import Checkpoint, parse_checkpoint
from egressgate.tlog.keys import VerifierKey, parse_verifier_key
from egressgate.tlog.merkle import compute_root
from egressgate.tlog.note import parse_note, verify_signatures

logger = logging.getLogger(__name__)


class WitnessedFork(NamedTuple):
    """The lost entries of `generation` continue another branch than the gate's copy."""

    generation: int
    shared_size: int  # Both branches have at least these first entries.
    head: TreeHead | None  # The end of a shard's copy of that branch.
    lost_branch_count: int = 1  # The branches whose end no copy has. Each costs a forfeit.


async def find_witnessed_fork(log: GateLog, chain: RosterChain, generation: int) -> WitnessedFork | None:
    """Return None if the forfeit must cover a continuation of the gate's own copy."""
    reports = await log.refiller.fetch_tree_reports(chain, generation, requires_quorum=True)
    fork = _find_current_fork(log, chain, generation, {key: each.trees for key, each in reports.items()})
    roster = chain.get_last_roster(generation)
    replaced, tips = (
        find_replaced_branch(log.store, roster, reports),
        find_lost_tips(log.store, roster, reports),
    )
    tips.difference_update(
        CosignedTree.from_checkpoint(Checkpoint(roster.origin, head.size, bytes.fromhex(head.root)))
        for branch in log.refiller.conflicting_branches
        for head in branch.heads
    )
    if replaced is None and all(tips.isdisjoint(report.replaced_trees) for report in reports.values()):
        return fork
    shared_sizes = [each.shared_size for each in (replaced, fork) if each is not None]
    shared_size = min(shared_sizes, default=log.store.heads[generation].delivered_size)
    return WitnessedFork(generation, shared_size, None, max(1, len(tips)))


def _find_current_fork(
    log: GateLog,
    chain: RosterChain,
    generation: int,
    trees_by_key: Mapping[VerifierKey, Sequence[CosignedTree]],
) -> WitnessedFork | None:
    comparison = compare_witness_trees(log, chain, generation, trees_by_key)
    if comparison.is_confirmed or not comparison.contradictions:
        head = log.store.heads[generation]
        is_complete = (
            comparison.is_confirmed
            and chain.roster.has_witness_quorum(trees_by_key)
            and all(tree.size <= head.witnessed_size for trees in trees_by_key.values() for tree in trees)
        )
        # If the gate has all of its own branch, only a shard's can have lost entries.
        for branch in log.refiller.conflicting_branches if is_complete else ():
            if branch.generation == generation and branch.fork_index >= head.delivered_size:
                return WitnessedFork(
                    generation, branch.fork_index, _convert_to_head(branch.state.build_checkpoint())
                )
        return None
    shared_size, trees = max(comparison.contradictions, key=lambda pair: pair[1][-1].size)
    for branch in log.refiller.conflicting_branches:
        checkpoint = branch.state.build_checkpoint()
        if branch.generation == generation and CosignedTree.from_checkpoint(checkpoint) in trees:
            return WitnessedFork(generation, branch.fork_index, _convert_to_head(checkpoint))
    return WitnessedFork(generation, shared_size, None)


async def list_successor_charges(
    log: GateLog, receipted: SiteLedger | None, fork: WitnessedFork | None
) -> list[BranchCharge]:
    """Return a charge for each known copy. The forfeit covers `receipted`, and one continuation of it."""
    charges = list(log.store.state.branch_charges)
    receipted_generation = receipted.chain.roster.generation if receipted else 0
    covered = _list_final_heads(log.store.state.chain)
    if fork is not None and fork.head is not None:
        covered.append(BranchCharge(generation=fork.generation, head=fork.head, rho=0))
    for generation, head in enumerate(log.store.heads):
        start = _find_counted_size(log, generation, charges)
        if fork is not None and generation == fork.generation:
            start = max(fork.shared_size, start or 0)
        elif start is None or generation >= receipted_generation:
            start = head.witnessed_size
        charges.append(await _build_own_charge(log, generation, start))
        # A shard may never get the entries after the last receipt.
        receipted_head = _compute_head(log, generation, head.delivered_size)
        charges.append(BranchCharge(generation=generation, head=receipted_head, rho=0))
        if generation >= receipted_generation:
            charges += await _list_tip_charges(log, generation)  # No later recovery may charge them again.
    return charges + _list_branch_charges(log.refiller.conflicting_branches, charges + covered)


async def _list_tip_charges(log: GateLog, generation: int) -> list[BranchCharge]:
    chain = log.refiller.select_chain()
    reports = await log.refiller.fetch_tree_reports(chain, generation, requires_quorum=True)
    tips = find_lost_tips(log.store, chain.get_last_roster(generation), reports)
    await store_lost_runs(log, generation, reports, tips)
    return [
        build_tree_charge(generation, tree, 0) for tree in sorted(tips, key=lambda each: each.root_prefix)
    ]


async def log_branch_spend(log: GateLog, branches: Sequence[Branch], *, asks_witnesses: bool = False) -> None:
    """Charge the uncounted releases of ended generations, in the gate's own copy and in `branches`."""
    ledger = log.store.state
    can_log_charges = ledger.supports_feature(LogFeature.BRANCH_SPEND)
    if ledger.period is None or ledger.is_closed or not (can_log_charges or ledger.lifetime_cap):
        return
    charges = await _list_late_charges(log, ledger)
    ended_branches = (each for each in branches if each.generation < ledger.chain.roster.generation)
    counted = [*ledger.branch_charges, *_list_final_heads(ledger.chain)]
    charges += (each for each in _list_branch_charges(ended_branches, counted) if each.rho)
    # A successor of 0.4.0 lists no charges, so nothing shows which branch its forfeit has covered.
    for generation in sorted({each.generation for each in ledger.branch_charges}) if asks_witnesses else ():
        heads = [each.head for each in counted if each.generation == generation]
        heads += (head for each in branches if each.generation == generation for head in each.heads)
        charges += await list_returned_branch_charges(log, generation, heads)
    if not charges:
        return
    if not can_log_charges:
        raise RefusedError(
            "a shard holds releases that the lifetime cap omits, and only log format 3 can charge them; "
            "run `egressgate policy activate-format`, and then `egressgate gate recover`"
        )
    async with log.open_draft(is_time_required=False) as draft:
        is_current = draft.state.branch_charges == ledger.branch_charges
        for charge in charges if is_current else ():
            draft.add_entry(BranchSpendEntry(time=draft.time_seconds, charge=charge))
    if not is_current:  # Another task has logged some of them.
        await log_branch_spend(log, branches, asks_witnesses=asks_witnesses)
    elif rho := sum(each.rho for each in charges):
        logger.warning("added rho %d to the lifetime spend, for releases that no forfeit covers", rho)


async def charge_audited_branch(log: GateLog, branch: AuditedBranch) -> Empty:
    """The tree needs a witness quorum or the auditor's key, so no certificate can use up a lifetime cap."""
    await log.confirm_leadership()
    chain, charge = log.store.state.chain, None
    auditor_keys = [parse_verifier_key(each) for each in list_auditor_keys(chain.roster)]
    for generation in range(log.store.generation):
        with contextlib.suppress(VerificationError):
            note = parse_note(branch.checkpoint)
            head = _convert_to_head(checkpoint := parse_checkpoint(note.text))
            if checkpoint.origin != chain.enrolment.format_origin(generation) or has_prefix(
                log, generation, head
            ):
                continue
            if find_witnessed_checkpoint(chain, generation, note) is not None:
                charge = BranchCharge(generation=generation, head=head, rho=branch.rho)
            elif verify_signatures(note, auditor_keys):  # Only a version's usage record shows that tree.
                charge = build_tree_charge(generation, CosignedTree.from_checkpoint(checkpoint), branch.rho)
    if charge is None:
        raise RefusedError(
            "the checkpoint is not that of a lost branch of an ended generation, or neither a witness quorum "
            "nor a current auditor's key has signed it"
        )
    async with log.open_draft(is_time_required=False) as draft:
        heads = {(each.generation, each.head) for each in draft.state.branch_charges}
        if (charge.generation, charge.head) not in heads:
            with refuse_invalid_entry():
                draft.add_entry(BranchSpendEntry(time=draft.time_seconds, charge=charge))
    return Empty()


async def _list_late_charges(log: GateLog, ledger: SiteLedger) -> list[BranchCharge]:
    """Return a charge for each ended generation whose copy has gained releases. A proven one is free."""
    charges = []
    for generation, final_head in map_final_heads(ledger.chain).items():
        if (start := _find_counted_size(log, generation, ledger.branch_charges)) is None:
            continue
        charge = await _build_own_charge(log, generation, start)
        if charge.rho:
            if await is_covered_by_forfeit(log, ledger.chain, generation, final_head):
                charge = BranchCharge(generation=generation, head=charge.head, rho=0)
            charges.append(charge)
    return charges


def _list_branch_charges(branches: Iterable[Branch], counted: Sequence[BranchCharge]) -> list[BranchCharge]:
    """Return a charge for each of `branches`. A release that several of them share is charged once."""
    charges, charged_releases = [], set[tuple[int, ReleaseEntry]]()
    for branch in branches:
        heads = branch.heads.intersection(
            each.head for each in counted if each.generation == branch.generation
        )
        start = max((head.size for head in heads), default=0)
        rho = sum(entry.rho for index, entry in branch.releases - charged_releases if index >= start)
        charged_releases |= branch.releases
        head = _convert_to_head(branch.state.build_checkpoint())
        charges.append(BranchCharge(generation=branch.generation, head=head, rho=min(rho, MAX_COUNT)))
    return charges


def _list_final_heads(chain: RosterChain) -> list[BranchCharge]:
    """The forfeit of the successor that names such a head covers it."""
    return [BranchCharge(generation=each, head=head, rho=0) for each, head in map_final_heads(chain).items()]


def _find_counted_size(log: GateLog, generation: int, charges: Iterable[BranchCharge]) -> int | None:
    """Return the longest prefix of the gate's copy in `charges`, or None if the copy reaches none of them."""
    size = log.store.heads[generation].witnessed_size
    final_head = map_final_heads(log.store.state.chain).get(generation)
    if final_head is not None and has_prefix(log, generation, final_head):
        return size  # It is the forfeited branch.
    heads = [each.head for each in charges if each.generation == generation and each.head.size <= size]
    sizes = (head.size for head in heads if has_prefix(log, generation, head))
    return max(sizes, default=0) if heads else None


async def _build_own_charge(log: GateLog, generation: int, start: int) -> BranchCharge:
    """Return the charge for the gate's witnessed releases from index `start`. Each may have left."""
    head, rho = _compute_head(log, generation, log.store.heads[generation].witnessed_size), 0
    async for leaves in iterate_leaves(log, generation, start, head.size):
        entries = (SiteLedger.decode_entry(leaf.entry) for leaf in leaves)
        rho += sum(entry.rho for entry in entries if isinstance(entry, ReleaseEntry))
    return BranchCharge(generation=generation, head=head, rho=min(rho, MAX_COUNT))


def has_prefix(log: GateLog, generation: int, head: TreeHead) -> bool:
    return head.size <= log.store.heads[generation].size and _compute_head(log, generation, head.size) == head


def _compute_head(log: GateLog, generation: int, size: int) -> TreeHead:
    return TreeHead(size, compute_root(size, log.store.get_subtree_reader(generation)).hex())


def _convert_to_head(checkpoint: Checkpoint) -> TreeHead:
    return TreeHead(checkpoint.size, checkpoint.root.hex())
