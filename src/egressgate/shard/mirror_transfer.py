"""Copies a long history from a peer together with its derived state, because a replay costs ten times more.

A transfer appends all of its records in one step, so the state is always that of a replay of the log. It
verifies no replica: the exchange that follows does, and replays whatever a transfer has left out
(journal/shard-refill.md).
"""

import asyncio
import collections
import contextlib
import weakref
from collections.abc import Callable, Mapping

import msgspec
from msgspec.structs import replace

from egressgate.errors import EgressGateError, UnavailableError
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.shard.erasure_rule import ErasedPayloads, select_erased_payloads
from egressgate.shard.mirror_files import FileRow
from egressgate.shard.peer_messages import TRANSFER_FEATURE, TransferPage, TransferPageRequest
from egressgate.shard.peers import Peer
from egressgate.shard.record_log import MAX_UNSYNCED_SIZE_BYTES, RecordLog
from egressgate.shard.records import MirrorLeaves, decode_record
from egressgate.shard.segments import Segment
from egressgate.shard.snapshot import Heads, Snapshot, SnapshotHead
from egressgate.shard.store import PreparedTransfer, ShardStore
from egressgate.tlog.merkle import Frontier
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS

MIN_TRANSFER_LEAF_COUNT = 512  # A replay of fewer leaves takes under 6 ms.
MAX_TRANSFER_SIZE_BYTES = MAX_UNSYNCED_SIZE_BYTES // 2  # Over four years of 40 small releases a night.
PAGE_SIZE_BYTES = 1 << 20
_CONCURRENT_TRANSFER_COUNT = 2  # For each peer. Each holds its records in memory.


class _DerivedMirror(msgspec.Struct, frozen=True, array_like=True):
    ledger: SiteLedger
    file_rows: list[FileRow]
    lost_positions: tuple[tuple[int, int], ...]
    compacted: ErasedPayloads  # No record of the sender holds these.


class MirrorTransfers:
    def __init__(
        self, store: ShardStore, log: RecordLog, check_space: Callable[[Snapshot, int], None]
    ) -> None:
        self.leaf_count = 0  # Of the finished transfers to this replica.
        self._store = store
        self._log = log
        self._check_space = check_space
        self._key_locks = weakref.WeakValueDictionary[str, asyncio.Lock]()
        self._append_lock = asyncio.Lock()  # It leaves half of the log's unsynced bytes to deliveries.

    def read_page(self, request: TransferPageRequest) -> TransferPage:
        """Return the records after `request.start`. The first page also has the state at the head."""
        self._log.require_loaded()
        store, origin, page = self._store, request.start.origin, TransferPage([], [], b"")
        mirror = store.find_mirror(origin)
        if mirror is None or not isinstance(mirror.ledger, SiteLedger):
            raise UnavailableError(f"{origin} is no site log of this replica")
        if mirror.stored_bytes > MAX_TRANSFER_SIZE_BYTES:
            raise UnavailableError(f"the mirror of {origin} exceeds {MAX_TRANSFER_SIZE_BYTES} bytes")
        for head in filter(None, (request.start, request.end)):
            if head.size > mirror.ledger.size or head.root != store.segments.compute_root(mirror, head.size):
                raise UnavailableError(f"this replica lacks that tree of {head.size} leaves of {origin}")
        size_bytes, end = 0, request.end.size if request.end else mirror.ledger.size
        for segment in store.segments.iterate_segments(mirror, request.next_index):
            if segment.end > end or (size_bytes and size_bytes + segment.record_size_bytes > PAGE_SIZE_BYTES):
                break
            size_bytes += segment.record_size_bytes
            page.segments.append(segment)
            page.records.append(self._log.read_record(segment.record_index))
        if not page.records:
            raise UnavailableError(
                f"no record of {origin} ends between leaves {request.next_index} and {end}"
            )
        if request.end is not None:
            return page
        rows = list(store.files.iterate_rows(mirror))
        compacted = store.erasures.stored.compacted.get(origin, ErasedPayloads())
        derived = _DerivedMirror(mirror.ledger, rows, mirror.lost_positions, compacted)
        return replace(page, derived_state=msgspec.msgpack.encode(derived))

    async def fetch_mirrors(self, peer: Peer, heads_by_key: Mapping[str, Heads]) -> None:
        """Copy each mirror that is far behind the peer's head."""
        keys = collections.deque(key for key, heads in heads_by_key.items() if any(map(self._is_far, heads)))
        deferred_keys = set[str]()

        async def fetch_keys() -> None:
            while keys:
                lock = self._key_locks.setdefault(key := keys.popleft(), asyncio.Lock())
                if lock.locked() and key not in deferred_keys:  # Another peer is sending it.
                    deferred_keys.add(key)
                    keys.append(key)
                    continue
                try:
                    async with lock:
                        with contextlib.suppress(EgressGateError, msgspec.DecodeError):
                            for head in filter(self._is_far, heads_by_key[key]):
                                await self._fetch_mirror(peer, head.origin)
                except TimeoutError:
                    keys.clear()  # The other keys would wait as long.

        if keys and TRANSFER_FEATURE in (peer.feature_names or ()):
            await asyncio.gather(*[fetch_keys() for _ in range(_CONCURRENT_TRANSFER_COUNT)])

    def _is_far(self, head: SnapshotHead) -> bool:
        is_log = bool(head.origin) and " " not in head.origin
        return is_log and head.size - self._get_frontier(head.origin).size >= MIN_TRANSFER_LEAF_COUNT

    def _get_frontier(self, origin: str) -> Frontier:
        mirror = self._store.find_mirror(origin)
        return mirror.ledger.frontier if mirror else Frontier()

    async def _fetch_mirror(self, peer: Peer, origin: str) -> None:
        frontier, pages = self._get_frontier(origin), list[TransferPage]()
        request = TransferPageRequest(_build_head(origin, frontier), None, frontier.size)
        while request.end is None or request.next_index < request.end.size:
            async with asyncio.timeout(CALL_TIMEOUT_SECONDS):
                pages.append(page := await peer.call(request))
            if request.end is None:
                derived = msgspec.msgpack.decode(page.derived_state, type=_DerivedMirror)
            end = request.end or _build_head(origin, derived.ledger.frontier)
            request = replace(request, end=end, next_index=page.segments[-1].end)
        segments = [segment for page in pages for segment in page.segments]
        segments[0] = replace(segments[0], start_frontier=frontier)  # The peer's record may begin earlier.
        async with self._append_lock:
            self._append_records(origin, [data for page in pages for data in page.records], segments, derived)
            await self._log.wait_until_synced()

    def _append_records(
        self, origin: str, records: list[bytes], segments: list[Segment], derived: _DerivedMirror
    ) -> None:
        self._log.require_loaded()
        store, chain, start_frontier = self._store, derived.ledger.chain, self._get_frontier(origin)
        snapshot, previous = store.get_snapshot(chain.enrolment.origin), store.find_mirror(origin)
        # 1. A record continues the mirror, which an exchange may have extended meanwhile.
        frontiers = [segment.start_frontier for segment in segments]
        if start_frontier not in frontiers:
            raise UnavailableError(f"the mirror of {origin} changed during its transfer")
        offset = frontiers.index(start_frontier)
        records, segments = records[offset:], segments[offset:]
        # 2. The records hold no payload that this replica must not store.
        facts = store.erasures.get_facts(snapshot.key)
        erased = select_erased_payloads(snapshot.get_site_ledgers(), facts, chain.roster.generation)
        if not derived.compacted.covers_selection(erased):
            raise UnavailableError(f"the peer has not removed the erased payloads of {origin}")
        # 3. The disk has space for them.
        self._check_space(snapshot, sum(map(len, records)))
        # 4. The ledger is that of the last record's checkpoint, and agrees with the stored rosters.
        replay = replace(
            store.finish_replay(last_record := _decode_leaves(records[-1]), derived.ledger, [], []),
            plans=_find_plans(records),
            file_rows=[row for row in derived.file_rows if row.leaf_index >= start_frontier.size],
            lost_positions=derived.lost_positions[len(previous.lost_positions) if previous else 0 :],
        )
        indexes = enumerate(segments, self._log.derived.applied_index + 1)
        segments = [replace(segment, record_index=index) for index, segment in indexes]
        store.prepared_transfer = PreparedTransfer(last_record, replay, segments)
        try:
            self._log.append_record(*records)
        finally:
            store.prepared_transfer = None
        self.leaf_count += derived.ledger.size - start_frontier.size


def _build_head(origin: str, frontier: Frontier) -> SnapshotHead:
    return SnapshotHead(origin, frontier.size, frontier.compute_root())


def _decode_leaves(data: bytes) -> MirrorLeaves:
    if not isinstance(record := decode_record(data), MirrorLeaves):
        raise UnavailableError("a record of the transfer has no leaves")
    return record


def _find_plans(records: list[bytes]) -> dict[str, bytes]:
    """Return the plans that `records` approve, by digest."""
    return {
        entry.payload_sha256: leaf.payload
        for data in records
        if b'{"type":"command"' in data
        for leaf in _decode_leaves(data).leaves
        if leaf.entry.startswith(b'{"type":"command"')
        and type(entry := SiteLedger.decode_entry(leaf.entry)) is CommandEntry
        and entry.payload_sha256 is not None
    }
