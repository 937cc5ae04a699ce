"""Charges a forked branch that restored witnesses list after its generation has ended.

No copy has its entries, so each period since the fork counts in full (journal/branch-spend.md).
"""

import itertools
from collections.abc import Collection, Iterable, Mapping

import msgspec
from msgspec.structs import replace

from egressgate.api.witness import (
    ROOT_PREFIX_BYTES,
    RUN_SEPARATOR,
    CosignedTree,
    LogReport,
    build_listed_head,
    is_listed_head,
)
from egressgate.errors import UnavailableError
from egressgate.gate.leaf_pages import iterate_leaves
from egressgate.gate.periods import GateLog
from egressgate.ledger.abandoned_branches import map_final_heads
from egressgate.ledger.canonical import MAX_COUNT
from egressgate.ledger.commands import BranchCharge, PeriodLength, SetBudget, StartSuccessor
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.forfeit import list_lost_periods
from egressgate.ledger.roster import TreeHead
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.privacy.accounting import compute_rho_cap
from egressgate.signedlog.replaced_branch import find_lost_tips, find_replaced_branch
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.merkle import compute_root

# By generation: the runs that witnesses listed before a successor, whose last trees the log lacks.
_LOST_RUNS_SETTING = "lost-runs/1/{}"


async def store_lost_runs(
    log: GateLog, generation: int, reports: Mapping[VerifierKey, LogReport], tips: Collection[CosignedTree]
) -> None:
    """A successor names only `tips`, and witnesses can later be restored to an earlier tree of their runs."""
    runs = {tuple(run) for report in reports.values() for run in _split_runs(report) if run[-1] in tips}
    stored_runs = _read_lost_runs(log, generation)
    if new_runs := sorted(runs.difference(stored_runs), key=msgspec.msgpack.encode):
        value = msgspec.msgpack.encode([*stored_runs, *new_runs])
        await log.commit_setting(_LOST_RUNS_SETTING.format(generation), value)


def _read_lost_runs(log: GateLog, generation: int) -> list[tuple[CosignedTree, ...]]:
    value = log.store.settings.get(_LOST_RUNS_SETTING.format(generation))
    return msgspec.msgpack.decode(value, type=list[tuple[CosignedTree, ...]]) if value else []


def build_tree_charge(generation: int, tree: CosignedTree, rho: int) -> BranchCharge:
    head = build_listed_head(tree.size, tree.root_prefix)
    return BranchCharge(generation=generation, head=head, rho=min(rho, MAX_COUNT))


async def list_returned_branch_charges(
    log: GateLog, generation: int, counted_heads: Iterable[TreeHead]
) -> list[BranchCharge]:
    """Return a charge for each run that the gate's copy lacks, and that precedes no counted head."""
    chain, charges = log.store.state.chain, []
    reports = await log.refiller.fetch_tree_reports(chain, generation, requires_quorum=True)
    counted_heads = list(counted_heads)
    counted = set(map(_convert_to_tree, counted_heads))
    counted |= {tree for run in _read_lost_runs(log, generation) if run[-1] in counted for tree in run}
    roster, size = chain.get_last_roster(generation), log.store.heads[generation].witnessed_size
    earliest_branch = find_replaced_branch(log.store, roster, _remove_counted_trees(reports, (), size))
    while branch := find_replaced_branch(log.store, roster, _remove_counted_trees(reports, counted, size)):
        rho = await compute_max_rho(log, generation, (earliest_branch or branch).shared_size)
        # Witnesses can have stopped at different trees of the branch. The first charge covers them all.
        last_trees = {_find_run_end(report, branch.tree) for report in reports.values()}
        for index, tree in enumerate(sorted(last_trees, key=lambda each: (each.size, each.root_prefix))):
            charges.append(build_tree_charge(generation, tree, 0 if index else rho))
        counted |= last_trees
    # The copy cannot contradict a run beyond its own end. A charge in full also covers each continuation.
    final_head = map_final_heads(chain)[generation]
    forfeited = {
        _convert_to_tree(each) for each in counted_heads if each == final_head or is_listed_head(each)
    }
    runs = [run for report in reports.values() for run in _split_runs(report)]
    for tip in sorted(
        find_lost_tips(log.store, roster, reports), key=lambda each: (each.size, each.root_prefix)
    ):
        tip_runs = [run for run in runs if tip in run]
        if tip.size > size and all(
            counted.isdisjoint(run[run.index(tip) :]) and forfeited.isdisjoint(run) for run in tip_runs
        ):
            shared_size = max(_find_shared_size(log, generation, run) for run in tip_runs)
            rho = await compute_max_rho(log, generation, shared_size)
            charges.append(build_tree_charge(generation, tip, rho))
    return charges


def _convert_to_tree(head: TreeHead) -> CosignedTree:
    return CosignedTree(head.size, bytes.fromhex(head.root)[:ROOT_PREFIX_BYTES])


def _split_runs(report: LogReport) -> list[list[CosignedTree]]:
    groups = itertools.groupby((*report.replaced_trees, *report.trees), lambda tree: tree == RUN_SEPARATOR)
    return [list(run) for is_separator, run in groups if not is_separator]


def _find_shared_size(log: GateLog, generation: int, run: Iterable[CosignedTree]) -> int:
    size, read_subtree = log.store.heads[generation].size, log.store.get_subtree_reader(generation)
    trees = (each for each in run if each.size <= size)
    sizes = (
        each.size for each in trees if compute_root(each.size, read_subtree).startswith(each.root_prefix)
    )
    return max(sizes, default=0)


def _find_run_end(report: LogReport, tree: CosignedTree) -> CosignedTree:
    history = (*report.replaced_trees, *report.trees, RUN_SEPARATOR)
    return history[history.index(RUN_SEPARATOR, history.index(tree)) - 1] if tree in history else tree


def _remove_counted_trees(
    reports: Mapping[VerifierKey, LogReport], counted: Collection[CosignedTree], max_size: int
) -> dict[VerifierKey, LogReport]:
    """Keep, as `replaced_trees`, the trees up to `max_size` that no tree of `counted` follows in a run."""
    remaining_reports = {}
    for key, report in reports.items():
        trees, is_counted = [], False
        for tree in reversed(report.replaced_trees + report.trees):
            is_counted = tree != RUN_SEPARATOR and (is_counted or tree in counted)
            if not is_counted and tree.size <= max_size:
                trees.append(tree)
        remaining_reports[key] = replace(report, replaced_trees=tuple(reversed(trees)))
    return remaining_reports


async def compute_max_rho(log: GateLog, fork_generation: int, shared_size: int) -> int:
    """Count each period since the last shared entry at the highest cap, and with every length, of the log."""
    start_seconds, rho_cap, lengths = 0, 0, set[PeriodLength]()
    for generation in range(fork_generation, log.store.generation + 1):
        index = 0
        async for leaves in iterate_leaves(log, generation, 0, log.store.heads[generation].size):
            for entry in (SiteLedger.decode_entry(leaf.entry) for leaf in leaves):
                if not start_seconds or (generation, index) < (fork_generation, shared_size):
                    start_seconds = entry.time
                index += 1
                action = entry.parse_command().action if isinstance(entry, CommandEntry) else None
                if isinstance(action, SetBudget):
                    rho_cap = max(rho_cap, compute_rho_cap(action.epsilon, action.delta))
                    lengths.add(action.period_length)
                elif isinstance(action, StartSuccessor):
                    forfeit = action.forfeit
                    rho_cap = max(rho_cap, compute_rho_cap(forfeit.highest_epsilon, forfeit.highest_delta))
                    lengths.update(forfeit.period_lengths)
    if not lengths:
        return 0
    # Either the site's clocks or the witnesses' may be wrong, and a charge cannot be corrected.
    median_seconds = await log.refiller.fetch_median_time()
    own_count, median_count = (
        len(list_lost_periods(start_seconds, lengths, max(log.store.state.time, end_seconds)))
        for end_seconds in (int(log.environment.get_time_seconds()), median_seconds)
    )
    if own_count != median_count:
        raise UnavailableError(
            f"a lost branch spans {own_count} periods by the leader's clock, and {median_count} by the "
            "witnesses' clocks; correct the wrong clocks"
        )
    return rho_cap * own_count
