"""Logs that the file of a release is lost, so that receipts and merges can pass it."""

import logging

from egressgate.gate.periods import GateLog
from egressgate.ledger.entries import PayloadLostEntry

logger = logging.getLogger(__name__)


async def log_payload_loss(log: GateLog, generation: int, index: int) -> None:
    async with log.open_draft(is_time_required=False) as draft:
        if not log.is_payload_lost(generation, index):
            draft.add_entry(PayloadLostEntry(time=draft.time_seconds, generation=generation, index=index))
    logger.warning("the payload of entry %d of generation %d is lost, and stays charged", index, generation)
