"""Finds the commands among the lost entries that a bounded forfeit took for releases. Any of them vetoes."""

import contextlib

from egressgate.api.recovery_heads import find_bounded_range
from egressgate.errors import AuthorizationError, VerificationError
from egressgate.gate.periods import GateLog
from egressgate.gate.recovery.proven_prefix import list_actions
from egressgate.gate.vetoes import SourceHead, compare_head
from egressgate.ledger.abandoned_branches import map_final_heads
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.commands import Action
from egressgate.ledger.roster import UNKNOWN_ROOT, TreeHead
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.signedlog.shard_heads import ShardHeads


def list_returned_actions(log: GateLog) -> list[Action]:
    """Return those that the gate has regained."""
    store, generation = log.store, log.store.generation - 1
    if (bounded := find_bounded_range(store.state)) is None:
        return []
    indexes = range(bounded.start, min(bounded.stop, store.heads[generation].witnessed_size))
    return list_actions(
        SiteLedger.decode_entry(store.read_leaf(generation, index)[0].entry) for index in indexes
    )


async def fetch_returned_actions(log: GateLog, chain: RosterChain, present_shard: ShardHeads) -> list[Action]:
    """Return those that only `present_shard` has regained. The gate stores none of its entries."""
    generation, actions = log.store.generation - 1, list[Action]()
    checkpoint = present_shard.list_checkpoints(chain).get(generation)
    if checkpoint is None or find_bounded_range(log.store.state) is None:
        return actions
    if checkpoint.size > (start := log.store.heads[generation].witnessed_size):
        with contextlib.suppress(AuthorizationError, VerificationError):  # Its heads show another branch.
            async for draft in log.refiller.iterate_pages(chain, generation, start):
                actions += list_actions(SiteLedger.decode_entry(leaf.entry) for leaf in draft.leaves)
    return actions


def build_veto_head(log: GateLog) -> SourceHead:
    """Return a head just beyond the predecessor's declared end, for which only a full forfeit pays."""
    size = map_final_heads(log.store.state.chain)[log.store.generation - 1].size + 1
    return SourceHead(compare_head(log, log.store.generation - 1, TreeHead(size, UNKNOWN_ROOT)))
