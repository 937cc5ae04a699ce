"""Finds what a shard holds after it has refused a log's roster chain (journal/roster-branches.md)."""

from typing import Any

from egressgate.errors import AuthorizationError
from egressgate.ledger.abandoned_branches import find_fork_epoch
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.roster import Mirror
from egressgate.signedlog.outbound import Outbound
from egressgate.signedlog.replica import LogReplica
from egressgate.tlog.checkpoint import parse_checkpoint
from egressgate.tlog.merkle import compute_root
from egressgate.tlog.note import Note, parse_note


async def fetch_shard_chain(outbound: Outbound, chain: RosterChain, mirror: Mirror) -> RosterChain:
    """Return the chain that `mirror` stores for the log of `chain`, even if it accepts no replica key."""
    try:
        return await outbound.call_with_each_key(
            chain, mirror, lambda: outbound.fetch_mirror_chain(chain, mirror, link_count=1)
        )
    except AuthorizationError:
        replies = await outbound.fetch_known_checkpoints(chain, 0, mirror)
        branches = [each.roster_notes for each in replies if find_fork_epoch(chain.notes, each.roster_notes)]
        if not branches:
            raise
        return verify_chain(max(branches, key=len)).verify_anchor(chain.anchor)


async def fetch_unlogged_checkpoints(
    replica: LogReplica[Any], chain: RosterChain, mirror: Mirror
) -> list[Note]:
    """Return the unverified checkpoints of `mirror` that are no prefix of the log."""
    store, notes = replica.store, []
    for generation in range(chain.roster.generation + 1):
        replies = await replica.outbound.fetch_known_checkpoints(chain, generation, mirror)
        size = store.heads[generation].size if generation <= store.generation else 0
        for note in (parse_note(each) for reply in replies for each in reply.checkpoints):
            checkpoint = parse_checkpoint(note.text)
            if not 0 < checkpoint.size <= size or checkpoint.root != compute_root(
                checkpoint.size, store.get_subtree_reader(generation)
            ):
                notes.append(note)
    return notes
