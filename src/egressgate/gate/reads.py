"""The read endpoints for auditors. They serve only what a stored, witnessed checkpoint covers."""

import re

from egressgate.api import gate
from egressgate.api.gate_files import READ_RELEASE_CHUNKS, ReleaseChunksRequest
from egressgate.api.log import JOURNAL_VERSION_HEADER, Leaves, LeavesRequest
from egressgate.api.payloads import Chunks
from egressgate.api.replay import READ_REPLAY_RECORDS, RecordsRequest, ReplayRecords
from egressgate.errors import FormatError, NotFoundError, UnavailableError, UpgradeNeededError
from egressgate.gate.periods import GateLog
from egressgate.limits import MAX_RANGE_CHUNK_COUNT
from egressgate.tlog.tiles import (
    TILE_WIDTH,
    build_hash_tile,
    encode_entry_bundle,
    is_tile_available,
    parse_tile_path,
)
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.router import Router

READER_ROLES = ("auditor", "owner")

_ENDPOINT_PATHS = {
    each.path
    for each in (
        gate.READ_HEAD,
        gate.READ_LEAVES,
        gate.READ_RECEIPTS,
        gate.READ_JOURNAL,
        READ_RELEASE_CHUNKS,
        READ_REPLAY_RECORDS,
    )
}
_RAW_PREFIXES = ("/checkpoint", "/tile/", "/logs/")
_PATH_PATTERN = re.compile(r"(?:/logs/(0|[1-9][0-9]{0,2}))?/(checkpoint|tile/.*)")
_CHECKPOINT_HEADERS = {"content-type": "text/plain; charset=utf-8", "cache-control": "no-store"}
# A successor log reuses the unprefixed tile paths, so no tile is declared immutable.
_TILE_HEADERS = {"content-type": "application/octet-stream", "cache-control": "no-cache"}


def is_read_path(path: str) -> bool:
    return path in _ENDPOINT_PATHS or path.startswith(_RAW_PREFIXES)


class ReadEndpoints:
    def __init__(self, log: GateLog) -> None:
        self._log = log

    def add_routes(self, router: Router) -> None:
        router.add_endpoint(gate.READ_HEAD, self._read_head, READER_ROLES)
        router.add_endpoint(gate.READ_LEAVES, self._read_leaves, READER_ROLES)
        router.add_endpoint(gate.READ_RECEIPTS, self._read_receipts, READER_ROLES)
        router.add_endpoint(gate.READ_JOURNAL, self._read_journal, READER_ROLES)
        router.add_endpoint(READ_RELEASE_CHUNKS, self._read_chunks, (*READER_ROLES, "releaser"))
        router.add_endpoint(READ_REPLAY_RECORDS, self._read_replay_records, ("auditor",))
        for prefix in _RAW_PREFIXES:
            router.add_raw("GET", prefix, self._read_tiled_log, READER_ROLES)

    async def _read_head(self, message: gate.HeadRequest, _: Request) -> gate.HeadReply:
        if message.is_linearizable:
            await self._log.confirm_leadership()
        self._log.check_serving()
        heads = [
            gate.LogHead(
                generation=generation, checkpoint=head.checkpoint.note, delivered_size=head.delivered_size
            )
            for generation, head in enumerate(self._log.store.heads)
            if head.checkpoint is not None
        ]
        forked_checkpoints = {
            generation: head.forked_note
            for generation, head in enumerate(self._log.store.heads)
            if head.forked_note
        }
        return gate.HeadReply(
            heads=heads, halt_reason=self._log.halt_reason, forked_checkpoints=forked_checkpoints
        )

    async def _read_leaves(self, message: LeavesRequest, _: Request) -> Leaves:
        self._log.check_serving()
        end = min(message.end, self._log.store.get_head(message.generation).witnessed_size)
        return Leaves(leaves=self._log.store.read_leaves(message.generation, message.start, end))

    async def _read_chunks(self, message: ReleaseChunksRequest, _: Request) -> Chunks:
        log, generation, index = self._log, message.generation, message.index
        log.check_serving()
        if generation < log.store.generation and index >= log.store.get_head(generation).witnessed_size:
            await log.confirm_leadership()  # A follower may lack the late entries of an ended generation.
            raise NotFoundError(f"the gate has lost entry {index} of the ended generation {generation}")
        if generation > log.store.generation or index >= log.store.get_head(generation).witnessed_size:
            raise UnavailableError(f"this replica has no witnessed entry {index} of generation {generation}")
        if not (files := log.store.state.list_files(log.store.read_leaf(generation, index)[0])):
            raise NotFoundError(f"entry {index} of generation {generation} has no payload file")
        if log.is_payload_lost(generation, index):
            raise NotFoundError(f"the payload of entry {index} of generation {generation} is lost")
        return Chunks(data=await log.read_chunks(files[0], range(message.start, message.end)))

    async def _read_replay_records(self, message: RecordsRequest, _: Request) -> ReplayRecords:
        log, generation, last_index = self._log, message.generation, max(message.indexes, default=-1)
        log.check_serving()
        if generation > log.store.generation or last_index >= log.store.get_head(generation).witnessed_size:
            if generation >= log.store.generation:
                raise UnavailableError(
                    f"this replica has no witnessed entry {last_index} of generation {generation}"
                )
            await log.confirm_leadership()  # The gate has lost the entry, unless only this replica lacks it.
        size = log.store.get_head(generation).witnessed_size
        return ReplayRecords(
            records=[
                log.store.read_replay_record(generation, index) if index < size else b""
                for index in message.indexes
            ]
        )

    async def _read_receipts(self, message: gate.ReceiptsRequest, _: Request) -> gate.Receipts:
        self._log.check_serving()
        return gate.Receipts(receipts=self._log.store.list_receipts(message.generation, message.after_size))

    async def _read_journal(self, message: gate.JournalRequest, request: Request) -> gate.JournalReply:
        page = self._log.read_send_journal(message.offset)
        # An auditor of 0.6.0 would store a violation for a longer range than its gates sent.
        if request.headers.get(JOURNAL_VERSION_HEADER) == "3":
            for record in page.records:
                if (record.chunk_end or 0) - (record.chunk_start or 0) > MAX_RANGE_CHUNK_COUNT:
                    raise UpgradeNeededError(
                        f"upgrade needed: journal record {record.sequence} needs an auditor of 0.7.0 or later"
                    )
        await self._log.sync_send_journal()  # An auditor takes the loss of what it has read for a gap.
        return page

    async def _read_tiled_log(self, request: Request) -> Response:
        self._log.check_serving()
        store = self._log.store
        if (match := _PATH_PATTERN.fullmatch(request.path)) is None:
            raise NotFoundError("the path is not that of a checkpoint or tile")
        generation = int(match[1]) if match[1] else store.generation
        if (checkpoint := store.get_head(generation).checkpoint) is None:
            raise NotFoundError("the log has no witnessed checkpoint yet")
        if match[2] == "checkpoint":
            return Response(200, checkpoint.note, _CHECKPOINT_HEADERS)
        try:
            tile = parse_tile_path(match[2])
        except FormatError as error:
            raise NotFoundError(error.detail) from error
        if not is_tile_available(tile, checkpoint.size):
            raise NotFoundError(f"the witnessed tree of size {checkpoint.size} does not contain this tile")
        if tile.level is not None:
            return Response(200, build_hash_tile(tile, store.get_subtree_reader(generation)), _TILE_HEADERS)
        indexes = range(tile.index * TILE_WIDTH, tile.index * TILE_WIDTH + tile.width)
        entries = (store.read_leaf(generation, index)[0].entry for index in indexes)
        return Response(200, encode_entry_bundle(entries), _TILE_HEADERS)
