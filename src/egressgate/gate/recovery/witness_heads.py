"""The heads that the witnesses' lists of cosigned trees show, and that the log lacks.

A consistency proof needs the lost entries, so each witness lists the trees that its own extends. It also
lists the runs that it left when it caught up with its peers.
"""

import itertools
from collections.abc import Mapping, Sequence
from typing import NamedTuple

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
from egressgate.gate.vetoes import compare_head, is_listed
from egressgate.ledger.abandoned_branches import intersects_every_quorum
from egressgate.ledger.roster import Roster, TreeHead
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.note import parse_note

TreeReports = Mapping[VerifierKey, LogReport]
_Run = Sequence[CosignedTree]  # Each tree extends those before it.


class SourceHead(NamedTuple):
    stated: StatedHead
    shared_size: int = 0  # For a fork: both branches are known to have this many first entries.


def list_lost_tips(log: GateLog, roster: Roster, reports: TreeReports) -> list[SourceHead]:
    """Return the last tree of each branch that the log lacks, and that a quorum may have cosigned.

    Two trees are of one branch only if a member of every quorum lists them in one run.
    """
    generation = roster.generation
    runs = [(key, run) for key, report in reports.items() for run in _split_runs(report)]
    lost_trees = {
        tree
        for tree in {tree for _, run in runs for tree in run}
        if _compare_tree(log, generation, tree).relation is not LogRelation.PREFIX
        and intersects_every_quorum(roster, [key for key, run in runs if tree in run])
    }
    tips = []
    for tree in sorted(lost_trees, key=lambda tree: (tree.size, tree.root_prefix)):
        holders = [(key, run, run[run.index(tree) + 1 :]) for key, run in runs if tree in run]
        extending_keys = [key for key, _, later_trees in holders if not lost_trees.isdisjoint(later_trees)]
        is_paid = any(
            is_listed(log, _compare_tree(log, generation, later_tree))
            for _, _, later_trees in holders
            for later_tree in later_trees
        )
        if not is_paid and not intersects_every_quorum(roster, extending_keys):
            tips.append(_compare_runs(log, generation, tree, [(key, run) for key, run, _ in holders]))
    return tips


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


def compare_witnessed_head(log: GateLog, generation: int, head: TreeHead, reports: TreeReports) -> SourceHead:
    """Compare a witness's checkpoint, whose earlier trees can show a fork."""
    tree = CosignedTree(head.size, bytes.fromhex(head.root)[:ROOT_PREFIX_BYTES])
    runs = [(key, report.trees) for key, report in reports.items() if tree in report.trees]
    stated, shared_size = _compare_runs(log, generation, tree, runs)
    return SourceHead(replace(stated, head=head), shared_size)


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


def _split_runs(report: LogReport) -> list[_Run]:
    groups = itertools.groupby((*report.replaced_trees, *report.trees), lambda tree: tree == RUN_SEPARATOR)
    return [list(run) for is_separator, run in groups if not is_separator]
