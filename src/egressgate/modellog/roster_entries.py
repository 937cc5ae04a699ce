"""Gives the operator the entries of roster changes, and takes them back after a restore has lost them."""

import sys

from egressgate.api.vendor import RosterEntries
from egressgate.errors import VerificationError
from egressgate.ledger.log_state import Leaf
from egressgate.lineage.model_ledger import ModelLedger
from egressgate.signedlog.draft import Draft
from egressgate.signedlog.log import SignedLog
from egressgate.signedlog.rollback_check import Rollback


async def read_roster_entries(log: SignedLog[ModelLedger]) -> RosterEntries:
    await log.confirm_leadership()
    state = log.store.state
    start = state.versions[-1].index + 1 if state.versions else 1
    leaves = log.store.read_leaves(0, start, state.size, sys.maxsize)
    return RosterEntries(start=start, entries=[leaf.entry for leaf in leaves])


async def restore_roster_entries(log: SignedLog[ModelLedger], copy: RosterEntries, rollback: Rollback) -> int:
    """Append the entries that lead to every checkpoint in `rollback`, and return their number."""
    draft = Draft(log.store.state)
    if draft.state.size < copy.start:
        return 0
    checkpoints = filter(None, (report.checkpoint for report in rollback.reports))
    unmatched = {
        each
        for each in checkpoints
        if each.size > draft.state.size or each != log.store.build_checkpoint(each.size)
    }
    try:
        for entry in copy.entries[draft.state.size - copy.start :]:
            draft.add_leaves([Leaf(entry)])
            unmatched.discard(draft.state.build_checkpoint())
    except VerificationError:  # They belong to another branch.
        return 0
    if unmatched or not draft.leaves:
        return 0
    await log.commit_draft(draft)
    return len(draft.leaves)
