"""Reads a range of a log's leaves without blocking the event loop."""

import asyncio
from collections.abc import AsyncIterator

from egressgate.gate.periods import GateLog
from egressgate.ledger.log_state import MAX_RUN_LENGTH, Leaf


async def iterate_leaves(log: GateLog, generation: int, start: int, end: int) -> AsyncIterator[list[Leaf]]:
    while start < min(end, log.store.heads[generation].size):  # A refill may discard the last ones.
        leaves = log.store.read_leaves(generation, start, min(end, start + MAX_RUN_LENGTH))
        yield leaves
        start += len(leaves)
        await asyncio.sleep(0)  # Heartbeats go out between pages.
