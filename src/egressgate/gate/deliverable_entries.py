"""Decides which entries of an ended generation may still leave the site.

An entry without a receipt may belong to a second branch, with other noise for a release that a shard has
received. So it leaves only if a recovery has shown that the checkpoint which the successor names extends it.
"""

from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import msgspec

from egressgate.api.witness import CosignedTree
from egressgate.errors import UnavailableError
from egressgate.gate.periods import GateLog
from egressgate.ledger.abandoned_branches import find_fork_epoch, intersects_every_quorum, map_final_heads
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.roster import UNKNOWN_ROOT, TreeHead
from egressgate.signedlog.mirror_copy import Branch
from egressgate.signedlog.refill import Refill
from egressgate.signedlog.rollback_check import Rollback, find_forked_mirror
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.keys import VerifierKey, parse_verifier_key
from egressgate.tlog.merkle import compute_root
from egressgate.tlog.note import parse_note

_PROVEN_SIZE_SETTING = "proven-size/1/{}"  # By generation.


class TreeComparison(NamedTuple):
    is_confirmed: bool  # A member of every witness quorum has a tree that extends the log's last checkpoint.
    # For each witness on another branch: the size of its last tree that the log has, and all of its trees.
    contradictions: list[tuple[int, Sequence[CosignedTree]]]


def get_deliverable_size(log: GateLog, generation: int) -> int:
    """Return how many entries of `generation` may leave."""
    head = log.store.heads[generation]
    if generation == log.store.generation:
        return head.witnessed_size
    value = log.store.settings.get(_PROVEN_SIZE_SETTING.format(generation))
    proven_size = msgspec.msgpack.decode(value, type=int) if value else 0
    return max(head.delivered_size, min(proven_size, head.witnessed_size))


async def commit_proven_sizes(
    log: GateLog, chain: RosterChain, refill: Refill, rollback: Rollback | None, *, has_skipped_shard: bool
) -> dict[int, int]:
    """Commit and return the deliverable size of each generation that has ended, or is about to end."""
    store, sizes, final_heads = log.store, {}, map_final_heads(chain)
    for generation in range(store.generation + (rollback is not None)):
        head, name = store.heads[generation], _PROVEN_SIZE_SETTING.format(generation)
        size = max(head.delivered_size, refill.shared_sizes.get(generation, 0))
        has_conflict = any(_has_forked(chain, generation, each) for each in log.refiller.conflicting_branches)
        if generation < store.generation and name in store.settings:  # Its own recovery has decided.
            size = max(size, get_deliverable_size(log, generation))
        elif head.checkpoint is not None and size < head.witnessed_size and not has_conflict:
            if generation in final_heads:
                final_head = final_heads[generation]
                is_proven = (
                    not has_skipped_shard and _has_final_head(log, generation, final_head)
                ) or await _is_extended_by_final_head(log, chain, generation, final_head)
            else:
                is_forked = rollback is not None and find_forked_mirror(rollback, store) is not None
                is_proven = not is_forked and await _is_extended_by_witnesses(log, chain, has_skipped_shard)
            size = head.witnessed_size if is_proven else size
        if head.delivered_size < head.witnessed_size:
            await log.commit_setting(name, msgspec.msgpack.encode(size))
        sizes[generation] = size
    return sizes


def _has_forked(chain: RosterChain, generation: int, branch: Branch) -> bool:
    """Return whether `branch` is another copy of `generation`, or a successor that lacks a roster of it."""
    epoch = find_fork_epoch(chain.notes, branch.state.roster_notes)
    first_generation = branch.generation if epoch is None else chain.rosters[epoch].generation
    return min(first_generation, branch.generation) <= generation <= branch.generation


def iterate_withheld_releases(log: GateLog, proven_sizes: dict[int, int]) -> Iterator[ReleaseEntry]:
    """Yield the witnessed releases beyond `proven_sizes`, which is by generation."""
    store = log.store
    for generation, size in proven_sizes.items():
        for index in range(size, store.heads[generation].witnessed_size):
            entry = store.state.decode_entry(store.read_leaf(generation, index)[0].entry)
            if isinstance(entry, ReleaseEntry):
                yield entry


def list_incomplete_generations(log: GateLog, chain: RosterChain) -> list[int]:
    """Return the generations that `chain` has ended, and that lack a receipt for their final checkpoint."""
    heads = log.store.heads
    return [each for each, head in map_final_heads(chain).items() if heads[each].delivered_size < head.size]


def _has_final_head(log: GateLog, generation: int, final_head: TreeHead) -> bool:
    """Return whether `final_head` is a prefix of the log that covers every witnessed entry."""
    head = log.store.heads[generation]
    if not head.witnessed_size <= final_head.size <= head.size:
        return False
    return compute_root(final_head.size, log.store.get_subtree_reader(generation)).hex() == final_head.root


async def is_covered_by_forfeit(
    log: GateLog, chain: RosterChain, generation: int, final_head: TreeHead
) -> bool:
    """Return whether the witnessed tree is on the branch that ends at `final_head`.

    A standard witness lists no trees, but cosigns only one branch. So its cosignature counts as its list,
    unless another witness shows a fork.
    """
    head, roster = log.store.heads[generation], chain.get_last_roster(generation)
    if head.checkpoint is None or head.witnessed_size > final_head.size:
        return False
    trees_by_key = await log.refiller.fetch_cosigned_trees(chain, generation)
    if not chain.roster.has_witness_quorum(trees_by_key):
        raise UnavailableError(f"no witness quorum listed its trees of generation {generation}")
    keys = _list_extending_witnesses(log, generation, final_head, trees_by_key)
    is_root_unknown = final_head.root == UNKNOWN_ROOT
    comparison = compare_witness_trees(log, chain, generation, trees_by_key)
    if (is_root_unknown or head.witnessed_size < final_head.size) and not comparison.contradictions:
        if is_root_unknown and comparison.is_confirmed:
            return True
        cosigners = chain.rosters[head.checkpoint.epoch].read_cosignatures(parse_note(head.checkpoint.note))
        standard_keys = (parse_verifier_key(each.key) for each in roster.witnesses if each.is_standard)
        keys += filter(cosigners.__contains__, standard_keys)
    return intersects_every_quorum(roster, keys)


async def _is_extended_by_final_head(
    log: GateLog, chain: RosterChain, generation: int, final_head: TreeHead
) -> bool:
    """Return whether a member of every witness quorum lists the witnessed tree, and then `final_head`."""
    if log.store.heads[generation].witnessed_size > final_head.size:
        return False
    trees_by_key = await log.refiller.fetch_cosigned_trees(chain, generation)
    keys = _list_extending_witnesses(log, generation, final_head, trees_by_key)
    return intersects_every_quorum(chain.get_last_roster(generation), keys)


def _list_extending_witnesses(
    log: GateLog,
    generation: int,
    final_head: TreeHead,
    trees_by_key: Mapping[VerifierKey, Sequence[CosignedTree]],
) -> list[VerifierKey]:
    """Return those that list both the witnessed tree of `generation` and `final_head`."""
    size = log.store.heads[generation].witnessed_size
    origin = log.store.state.chain.enrolment.format_origin(generation)
    checkpoints = (
        Checkpoint(origin, size, compute_root(size, log.store.get_subtree_reader(generation))),
        Checkpoint(origin, final_head.size, bytes.fromhex(final_head.root)),
    )
    expected_trees = set(map(CosignedTree.from_checkpoint, checkpoints))
    return [key for key, trees in trees_by_key.items() if expected_trees.issubset(trees)]


async def _is_extended_by_witnesses(log: GateLog, chain: RosterChain, has_skipped_shard: bool) -> bool:
    generation = chain.roster.generation
    trees_by_key = await log.refiller.fetch_cosigned_trees(chain, generation)
    comparison = compare_witness_trees(log, chain, generation, trees_by_key)
    # Standard and replaced witnesses list nothing. Then each shard must have shown its own branch.
    return comparison.is_confirmed or not (comparison.contradictions or has_skipped_shard)


def compare_witness_trees(
    log: GateLog,
    chain: RosterChain,
    generation: int,
    trees_by_key: Mapping[VerifierKey, Sequence[CosignedTree]],
) -> TreeComparison:
    """A consistency proof needs the lost entries, so each witness lists the trees that its own extends."""
    head, roster = log.store.heads[generation], chain.get_last_roster(generation)
    if (checkpoint := head.checkpoint) is None:
        return TreeComparison(False, [])
    cosigners = chain.rosters[checkpoint.epoch].read_cosignatures(parse_note(checkpoint.note))
    read_subtree = log.store.get_subtree_reader(generation)
    confirming_keys, contradictions = [], []
    for key, trees in trees_by_key.items():
        own_trees = [tree for tree in trees if tree.size <= head.size]
        sizes = [
            tree.size
            for tree in own_trees
            if compute_root(tree.size, read_subtree).startswith(tree.root_prefix)
        ]
        if (shared_size := max(sizes, default=0)) >= checkpoint.size:
            confirming_keys.append(key)
        elif trees and trees[0].size <= checkpoint.size:
            # A cosigner that passed the checkpoint without it was restored, and followed another branch.
            has_passed = key in cosigners and trees[-1].size >= checkpoint.size
            if has_passed or any(tree.size <= checkpoint.size for tree in own_trees[len(sizes) :]):
                contradictions.append((shared_size, trees))
    return TreeComparison(intersects_every_quorum(roster, confirming_keys), contradictions)
