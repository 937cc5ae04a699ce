"""Logs that the file of a release is lost, so that receipts and merges can pass it."""

import logging

from egressgate.gate.periods import GateLog
from egressgate.ledger.entries import PayloadLostEntry

logger = logging.getLogger(__name__)


async def log_payload_loss(log: GateLog, generation: int, index: int) -> None:
    async with log.open_draft(is_time_required=False) as draft:
        leaves = (
            leaf
            for leaf in log.store.files.leaves
            if (leaf.generation, leaf.leaf_index) == (generation, index)
        )
        files = [file for leaf in leaves for file in leaf.files]
        is_late = generation < log.store.generation and index >= log.store.heads[generation].witnessed_size
        if not is_late and all(map(log.payloads.has_file, files)):
            return  # A peer has regained the file during the wait for the draft.
        if not log.is_payload_lost(generation, index):
            draft.add_entry(PayloadLostEntry(time=draft.time_seconds, generation=generation, index=index))
    logger.warning("the payload of entry %d of generation %d is lost, and stays charged", index, generation)
