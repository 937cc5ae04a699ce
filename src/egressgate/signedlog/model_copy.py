"""Copies the model log from a shard, whose copy has neither witnesses' cosignatures nor receipts to keep."""

import functools
from typing import Any

from egressgate.errors import VerificationError
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.roster import Mirror
from egressgate.signedlog.draft import Draft
from egressgate.signedlog.replica import LogReplica
from egressgate.signedlog.rollback_check import find_own_checkpoint
from egressgate.tlog.note import parse_note


async def copy_model_log(replica: LogReplica[Any], chain: RosterChain, mirror: Mirror) -> int:
    """Adopt the leaves of `mirror` as far as they extend the log, and return their number."""
    store, copied_count = replica.store, 0
    while True:  # Each pass commits a larger log.
        draft = Draft(store.state)
        page = await replica.outbound.fetch_mirror_page(chain, 0, draft.state.size, mirror)
        if page.checkpoint is None or not page.leaves:
            return copied_count
        try:
            for leaf in page.leaves:
                if leaf.payload:  # A large version takes an election timeout to validate.
                    await replica.environment.run_in_worker(functools.partial(draft.add_leaves, [leaf]))
                else:  # A roster's verification uses caches that belong to the event loop.
                    draft.add_leaves([leaf])
            longer_chain = chain.select_longer(draft.state.chain)
            checkpoint = find_own_checkpoint(store, longer_chain, parse_note(page.checkpoint))
        except VerificationError:
            checkpoint = None
        if checkpoint != draft.state.build_checkpoint():  # The histories have diverged.
            return copied_count
        await replica.commit_draft(draft, is_refill=True)
        copied_count += len(draft.leaves)
