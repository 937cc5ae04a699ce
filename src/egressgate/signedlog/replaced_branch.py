"""Finds a branch that restored witnesses have left for the log's own (journal/branch-spend.md).

A witness catches up without a consistency proof, so only the log can compare the trees that it replaced.
"""

import collections
import itertools
from collections.abc import Mapping
from typing import Any, NamedTuple

from egressgate.api.witness import RUN_SEPARATOR, CosignedTree, LogReport
from egressgate.ledger.abandoned_branches import intersects_every_quorum
from egressgate.ledger.roster import Roster
from egressgate.signedlog.view import LogView
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.merkle import compute_root

REPLACED_BRANCH_SOURCE = "the witnesses' history"  # Its checkpoint has only a prefix of the root.


class ReplacedBranch(NamedTuple):
    shared_size: int  # Of its last listed tree that the log has.
    tree: CosignedTree  # It contradicts the log.


def find_replaced_branch(
    store: LogView[Any], roster: Roster, reports: Mapping[VerifierKey, LogReport]
) -> ReplacedBranch | None:
    """Return the earliest fork in the generation of `roster` that a member of every quorum has cosigned."""
    if roster.generation > store.generation:
        return None
    size, read_subtree = store.heads[roster.generation].size, store.get_subtree_reader(roster.generation)
    shared_sizes: dict[CosignedTree, dict[VerifierKey, int]] = collections.defaultdict(dict)
    for key, report in reports.items():
        shared_size = 0
        for tree in (each for each in report.replaced_trees if each.size <= size):
            if compute_root(tree.size, read_subtree).startswith(tree.root_prefix):
                shared_size = tree.size
            else:
                shared_sizes[tree][key] = shared_size
    branches = (
        ReplacedBranch(max(sizes.values()), tree)
        for tree, sizes in shared_sizes.items()
        if intersects_every_quorum(roster, sizes)
    )
    return min(branches, key=lambda branch: branch.tree.size, default=None)


def find_lost_tips(
    store: LogView[Any], roster: Roster, reports: Mapping[VerifierKey, LogReport]
) -> set[CosignedTree]:
    """Return the last tree of each branch that the log lacks, and that a quorum may have cosigned.

    Two trees are of one branch only if a member of every quorum lists them in one run.
    """
    size, read_subtree = store.heads[roster.generation].size, store.get_subtree_reader(roster.generation)
    histories = {key: report.replaced_trees + report.trees for key, report in reports.items()}
    lost_trees = {
        tree
        for tree in set(itertools.chain(*histories.values()))
        if intersects_every_quorum(roster, [key for key, trees in histories.items() if tree in trees])
        and (tree.size > size or not compute_root(tree.size, read_subtree).startswith(tree.root_prefix))
    }

    def is_extended(tree: CosignedTree, history: tuple[CosignedTree, ...]) -> bool:
        later_trees = history[history.index(tree) + 1 :] if tree in history else ()
        return not lost_trees.isdisjoint(itertools.takewhile(lambda each: each != RUN_SEPARATOR, later_trees))

    return {
        tree
        for tree in lost_trees
        if not intersects_every_quorum(
            roster, [key for key in histories if is_extended(tree, histories[key])]
        )
    }
