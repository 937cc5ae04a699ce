"""Checks the chunks that left a site: their bytes, and their order between the entries and the receipt."""

import math
from collections import defaultdict

import msgspec

from tests.history import schema
from tests.history.erasure_checks import is_erased
from tests.history.events import Exchange, FileDeletion, decode_body
from tests.history.site_history import SiteHistory
from tests.history.site_log import compute_chunk_digests
from tests.history.violations import Kind

DIGEST_SIZE_BYTES = 32


class ChunkChecker:
    def __init__(self, history: SiteHistory) -> None:
        self._history = history
        self._files = {
            (each.generation, each.index): each.entry.file
            for log in history.logs
            for each in log.releases
            if each.entry.file
        }
        self._sent_at: dict[tuple[int, int], dict[int, float]] = defaultdict(dict)  # By position and chunk.
        # By generation: each reply's exchange, and the reply.
        self._heads: dict[int, list[tuple[Exchange, schema.MirrorHeadReply]]] = defaultdict(list)

    def check_request(self, exchange: Exchange, request: schema.ChunkRequest, subject: str) -> None:
        if (file := self._files.get(position := (request.generation, request.index))) is None:
            if not self._history.is_declared_lost(*position):
                self._history.violations.add(Kind.UNLOGGED, f"{subject} names no file of the final log")
        elif isinstance(request, schema.DeliverChunksRequest):
            digests, times = compute_chunk_digests(request.data), self._sent_at[position]
            if not file.chunk_digests.startswith(digests, request.start * DIGEST_SIZE_BYTES):
                self._history.violations.add(Kind.RENOISED, f"{subject} has other chunks than its entry")
            for index in range(request.start, request.start + len(digests) // DIGEST_SIZE_BYTES):
                times[index] = min(exchange.invoked_at, times.get(index, math.inf))
        elif not request.start < request.end <= len(file.chunk_digests) // DIGEST_SIZE_BYTES:
            raise ValueError(f"the file has no chunks {request.start} to {request.end}")

    def add_head(self, exchange: Exchange, generation: int) -> None:
        reply = msgspec.msgpack.decode(decode_body(exchange.response_body), type=schema.MirrorHeadReply)
        self._heads[generation].append((exchange, reply))

    def check_order(self) -> None:
        history = self._history
        lost_positions = {position for log in history.logs for position in log.lost_positions}
        if lost_positions and not history.list_events(FileDeletion):
            history.violations.add(Kind.LOST, f"the payloads at {sorted(lost_positions)} are logged as lost")
        for (generation, index), file in self._files.items():
            times, subject = self._sent_at[generation, index], f"entry {index} of generation {generation}"
            heads = [(exchange, head) for exchange, head in self._heads[generation] if head.size > index]
            stored_at = min((exchange.completed_at for exchange, _ in heads), default=math.inf)
            if times and history.is_before(min(times.values()), stored_at):
                history.violations.add(Kind.UNLOGGED, f"a chunk left before a shard had stored {subject}")
            receipted_at = min(
                (
                    exchange.completed_at
                    for exchange, head in heads
                    if head.receipt and (head.receipted_size or head.size) > index
                ),
                default=math.inf,
            )
            sent_at = max(
                times.get(each, math.inf) for each in range(len(file.chunk_digests) // DIGEST_SIZE_BYTES)
            )
            is_passed = (generation, index) in lost_positions or is_erased(history, generation, index)
            if not is_passed and history.is_before(receipted_at, sent_at):
                history.violations.add(
                    Kind.UNDELIVERED, f"{subject} had a receipt before all its chunks left"
                )
