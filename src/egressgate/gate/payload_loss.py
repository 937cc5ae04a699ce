"""Logs that the file of a release is lost, so that receipts and merges can pass it."""

import logging

from egressgate.gate.periods import GateLog
from egressgate.ledger.entries import PayloadLostEntry

logger = logging.getLogger(__name__)


async def log_payload_loss(log: GateLog, generation: int, index: int) -> None:
    async with log.open_draft(is_time_required=False) as draft:
        leaves = (
            each
            for each in log.store.files.leaves
            if (each.generation, each.leaf_index) == (generation, index)
        )
        if all(log.payloads.has_file(file) for leaf in leaves for file in leaf.files):
            return  # A peer has regained the file during the wait for the draft.
        if not log.is_payload_lost(generation, index):
            draft.add_entry(PayloadLostEntry(time=draft.time_seconds, generation=generation, index=index))
    logger.warning("the payload of entry %d of generation %d is lost, and stays charged", index, generation)
