"""The heads that the witnesses' lists of cosigned trees show, and that the log lacks.

A consistency proof needs the lost entries, so each witness lists the trees that its own extends. It also
lists the runs that it left when it caught up with its peers.
"""

import itertools
from collections.abc import Iterable, Mapping, Sequence

import msgspec
from msgspec.structs import replace

from egressgate.api.recovery_facts import LogRelation, StatedHead
from egressgate.api.witness import (
    ROOT_PREFIX_BYTES,
    RUN_SEPARATOR,
    CosignedTree,
    LogReport,
    build_listed_head,
)
from egressgate.gate.periods import GateLog
from egressgate.gate.vetoes import SourceHead, compare_head, is_listed
from egressgate.ledger.abandoned_branches import intersects_every_quorum
from egressgate.ledger.roster import UNKNOWN_ROOT, Roster, TreeHead
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.note import parse_note

_PAID_TREES_SETTING = "lost-runs/1/{}"  # By generation: lists of the lost trees that its successor covers.

TreeReports = Mapping[VerifierKey, LogReport]
_Run = Sequence[CosignedTree]  # Each tree extends those before it.


def list_lost_tips(log: GateLog, roster: Roster, reports: TreeReports) -> list[SourceHead]:
    """Return the last tree of each branch that the log lacks, and that a quorum may have cosigned.

    Two trees are of one branch only if a member of every quorum lists them in one run.
    """
    generation, runs = roster.generation, _list_runs(reports)
    all_lost_trees = _list_lost_trees(log, generation, runs)
    lost_trees = {
        tree
        for tree in all_lost_trees
        if intersects_every_quorum(roster, [key for key, run in runs if tree in run])
    }
    paid_trees = _read_paid_trees(log, generation).union(
        tree for tree in all_lost_trees if is_listed(log, _compare_tree(log, generation, tree))
    )
    tips = []
    for tree in filter(lost_trees.__contains__, all_lost_trees):
        holders = [(key, run) for key, run in runs if tree in run]
        later_runs = [(key, run[run.index(tree) :]) for key, run in holders]
        extending_keys = [key for key, run in later_runs if not lost_trees.isdisjoint(run[1:])]
        if intersects_every_quorum(roster, extending_keys) or any(
            not paid_trees.isdisjoint(run) for _, run in later_runs
        ):
            continue
        # The witnesses have left it for another branch, or it continues none that a successor has paid for.
        is_forked = all(tree not in report.trees for report in reports.values()) or (
            generation < log.store.generation and all(paid_trees.isdisjoint(run) for _, run in holders)
        )
        stated, shared_size, _ = _compare_runs(log, generation, tree, holders)
        tips.append(
            SourceHead(replace(stated, relation=LogRelation.FORKED) if is_forked else stated, shared_size)
        )
    return tips


async def commit_paid_trees(log: GateLog, generation: int, reports: TreeReports) -> None:
    """A successor names only the last trees, and witnesses can later be restored to an earlier one."""
    if trees := _list_lost_trees(log, generation, _list_runs(reports)):
        await log.commit_setting(_PAID_TREES_SETTING.format(generation), msgspec.msgpack.encode([trees]))


def _read_paid_trees(log: GateLog, generation: int) -> set[CosignedTree]:
    value = log.store.settings.get(_PAID_TREES_SETTING.format(generation))
    if value is None or generation >= log.store.generation:
        return set()
    return set(itertools.chain(*msgspec.msgpack.decode(value, type=list[list[CosignedTree]])))


def _list_lost_trees(
    log: GateLog, generation: int, runs: Sequence[tuple[VerifierKey, _Run]]
) -> list[CosignedTree]:
    trees = sorted({tree for _, run in runs for tree in run}, key=lambda tree: (tree.size, tree.root_prefix))
    return [tree for tree in trees if _compare_tree(log, generation, tree).relation is not LogRelation.PREFIX]


def list_growing_tips(
    log: GateLog, roster: Roster, reports: TreeReports, fenced_keys: Sequence[VerifierKey]
) -> list[SourceHead]:
    """Return the newest trees that can still reach a quorum, although `fenced_keys` cosign nothing more."""
    open_keys = [key for key in roster.list_witness_keys() if key not in fenced_keys]
    tips = []
    for tree in dict.fromkeys(tree for report in reports.values() for tree in report.trees):
        runs = [(key, report.trees) for key, report in reports.items() if tree in report.trees]
        if roster.has_witness_quorum([*open_keys, *(key for key, _ in runs)]):
            tips.append(_compare_runs(log, roster.generation, tree, runs))
    return sorted(tips, key=lambda tip: tip.stated.head.size)[-1:]


def list_contradicted_heads(
    roster: Roster, reports: TreeReports, heads: Iterable[StatedHead]
) -> list[StatedHead]:
    """Return, as forks, the longer `heads` whose size a member of every quorum has passed without them."""
    forks = []
    for stated in heads:
        tree = _convert_to_tree(stated.head)
        keys = [
            key
            for key, report in reports.items()
            if report.trees and report.trees[0].size <= tree.size <= report.trees[-1].size
            if tree not in report.trees
        ]
        is_longer = stated.relation is LogRelation.LONGER and stated.generation == roster.generation
        if is_longer and stated.head.root != UNKNOWN_ROOT and intersects_every_quorum(roster, keys):
            forks.append(replace(stated, relation=LogRelation.FORKED))
    return forks


def _convert_to_tree(head: TreeHead) -> CosignedTree:
    return CosignedTree(head.size, bytes.fromhex(head.root)[:ROOT_PREFIX_BYTES])


def compare_witnessed_head(log: GateLog, generation: int, head: TreeHead, reports: TreeReports) -> SourceHead:
    """Compare a witness's checkpoint, whose earlier trees can show a fork."""
    tree = _convert_to_tree(head)
    runs = [(key, report.trees) for key, report in reports.items() if tree in report.trees]
    stated, shared_size, _ = _compare_runs(log, generation, tree, runs)
    return SourceHead(replace(stated, head=head), shared_size, has_report=True)


def _compare_runs(
    log: GateLog, generation: int, tree: CosignedTree, runs: Sequence[tuple[VerifierKey, _Run]]
) -> SourceHead:
    """Compare `tree` with the log, given the runs that list it and the keys of their witnesses."""
    checkpoint = log.store.heads[generation].checkpoint if generation <= log.store.generation else None
    witnessed_size, cosigners = 0, {}
    if checkpoint is not None:
        roster = log.store.state.chain.rosters[checkpoint.epoch]
        witnessed_size, cosigners = (
            checkpoint.size,
            dict(roster.read_cosignatures(parse_note(checkpoint.note))),
        )
    shared_size, is_forked, has_skipped_checkpoint = 0, False, False
    for key, run in runs:
        heads = [_compare_tree(log, generation, earlier) for earlier in run[: run.index(tree) + 1]]
        sizes = [stated.head.size for stated in heads if stated.relation is LogRelation.PREFIX]
        shared_size = max([shared_size, *sizes])
        is_forked |= any(stated.relation is LogRelation.FORKED for stated in heads)
        has_skipped_checkpoint |= key in cosigners and run[0].size <= witnessed_size <= tree.size
    # A cosigner that passed the log's checkpoint without it was restored, and followed another branch.
    is_forked |= has_skipped_checkpoint and shared_size < witnessed_size
    return SourceHead(_compare_tree(log, generation, tree, is_forked=is_forked), shared_size)


def _compare_tree(
    log: GateLog, generation: int, tree: CosignedTree, *, is_forked: bool = False
) -> StatedHead:
    return compare_head(log, generation, build_listed_head(tree.size, tree.root_prefix), is_forked=is_forked)


def _list_runs(reports: TreeReports) -> list[tuple[VerifierKey, _Run]]:
    return [
        (key, list(run))
        for key, report in reports.items()
        for is_separator, run in itertools.groupby(
            (*report.replaced_trees, *report.trees), RUN_SEPARATOR.__eq__
        )
        if not is_separator
    ]
