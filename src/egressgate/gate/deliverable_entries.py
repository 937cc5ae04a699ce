"""Decides which entries of an ended generation may still leave the site.

An entry without a receipt may belong to a second branch, with other noise for a release that a shard has
received. So it leaves only if a recovery has shown that the checkpoint which the successor names extends it.
"""

from collections.abc import Iterator

import msgspec

from egressgate.api.witness import CosignedTree
from egressgate.gate.periods import GateLog
from egressgate.ledger.abandoned_branches import intersects_every_quorum, map_final_heads
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.roster import TreeHead
from egressgate.signedlog.records import StoreCheckpoint
from egressgate.signedlog.refill import Refill
from egressgate.signedlog.rollback_check import Rollback, find_forked_mirror
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.merkle import compute_root
from egressgate.tlog.note import parse_note

_PROVEN_SIZE_SETTING = "proven-size/1/{}"  # By generation.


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
        has_conflict = any(
            each.state.chain.roster.generation == generation for each in refill.conflicting_branches
        )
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
                is_proven = not is_forked and await _is_extended_by_witnesses(
                    log, chain, head.checkpoint, has_skipped_shard
                )
            size = head.witnessed_size if is_proven else size
        if head.delivered_size < head.witnessed_size:
            await log.commit_setting(name, msgspec.msgpack.encode(size))
        sizes[generation] = size
    return sizes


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


async def _is_extended_by_final_head(
    log: GateLog, chain: RosterChain, generation: int, final_head: TreeHead
) -> bool:
    """Return whether a member of every witness quorum lists the witnessed tree, and then `final_head`."""
    size, roster = log.store.heads[generation].witnessed_size, chain.get_last_roster(generation)
    if size > final_head.size:
        return False
    checkpoints = (
        Checkpoint(roster.origin, size, compute_root(size, log.store.get_subtree_reader(generation))),
        Checkpoint(roster.origin, final_head.size, bytes.fromhex(final_head.root)),
    )
    expected_trees = set(map(CosignedTree.from_checkpoint, checkpoints))
    trees_by_key = await log.refiller.fetch_cosigned_trees(chain, generation)
    return intersects_every_quorum(
        roster, [key for key, trees in trees_by_key.items() if expected_trees.issubset(trees)]
    )


async def _is_extended_by_witnesses(
    log: GateLog, chain: RosterChain, checkpoint: StoreCheckpoint, has_skipped_shard: bool
) -> bool:
    """A consistency proof needs the lost entries, so each witness lists the trees that its own extends."""
    store, trees_by_key = log.store, await log.refiller.fetch_cosigned_trees(chain, chain.roster.generation)
    cosigners = chain.rosters[checkpoint.epoch].read_cosignatures(parse_note(checkpoint.note))
    confirming_keys, is_contradicted = [], False
    for key, trees in trees_by_key.items():
        own_trees = [tree for tree in trees if tree.size <= store.state.size]
        matches = [
            tree
            for tree in own_trees
            if tree == CosignedTree.from_checkpoint(store.build_checkpoint(tree.size))
        ]
        if any(tree.size >= checkpoint.size for tree in matches):
            confirming_keys.append(key)
        elif trees and trees[0].size <= checkpoint.size:
            # A cosigner that passed the checkpoint without it was restored, and followed another branch.
            has_passed = key in cosigners and trees[-1].size >= checkpoint.size
            is_contradicted |= has_passed or any(
                tree.size <= checkpoint.size for tree in own_trees[len(matches) :]
            )
    if intersects_every_quorum(chain.roster, confirming_keys):
        return True
    # Standard and replaced witnesses list nothing. Then each shard must have shown its own branch.
    return not is_contradicted and not has_skipped_shard
