"""Remembers when a store's file last advanced to a peer or the shard, so that a client can wait for it."""

import asyncio
from typing import NamedTuple

from egressgate.ledger.payload_file import PayloadFile
from egressgate.limits import CHUNK_SIZE_BYTES


class FileAdvance(NamedTuple):
    time: float  # In loop time.
    sent_bytes: int
    size_bytes: int


class SentFiles:
    def __init__(self) -> None:
        self.last_advance: FileAdvance | None = None

    def record_advance(self, file: PayloadFile, sent_chunk_count: int) -> None:
        """The receiver has taken further chunks of `file`, and now has `sent_chunk_count`."""
        sent_bytes = min(sent_chunk_count * CHUNK_SIZE_BYTES, file.size_bytes)
        self.last_advance = FileAdvance(asyncio.get_running_loop().time(), sent_bytes, file.size_bytes)
