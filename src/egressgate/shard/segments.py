"""Reads a mirror's leaves. They stay in the replica's log, and a table maps their ranges to its records."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.log_state import Leaf, LogState
from egressgate.ledger.payload_file import PayloadFile
from egressgate.shard.erasure_index import ErasureIndex
from egressgate.shard.records import MirrorLeaves, decode_record
from egressgate.shard.snapshot import MirrorState
from egressgate.storage.tables import ScheduleRebuild, Table
from egressgate.tlog.checkpoint import parse_checkpoint
from egressgate.tlog.merkle import Frontier, hash_leaf
from egressgate.tlog.note import parse_note

_SEGMENT_PAGE_COUNT = 64

Mirror = MirrorState[LogState]


class Segment(msgspec.Struct, frozen=True, array_like=True):
    """The leaves that one `MirrorLeaves` record added."""

    start_frontier: Frontier
    end: int
    record_index: int
    record_size_bytes: int


class LoggedFile(NamedTuple):
    key: str
    generation: int
    leaf_index: int
    file: PayloadFile
    is_erased: bool = False

    @property
    def position(self) -> tuple[int, int]:
        return self.generation, self.leaf_index


class SegmentReader:
    def __init__(
        self,
        table: Table[Segment],
        read_record: Callable[[int], bytes],
        schedule_rebuild: ScheduleRebuild,
        erasures: ErasureIndex,
    ) -> None:
        self._erasures = erasures
        self.table = table  # By log ID and end.
        self._read_record = read_record
        self._schedule_rebuild = schedule_rebuild

    def iterate_segments(self, mirror: Mirror, start: int) -> Iterator[Segment]:
        """Yield the segment that holds leaf `start`, and all later ones of `mirror`."""
        while start < mirror.ledger.size:
            segments = self.table.list_values_after(mirror.log_id, start, _SEGMENT_PAGE_COUNT)
            if not segments:
                raise self._schedule_rebuild(f"the derived state has no segment for leaf {start}")
            for segment in segments:
                if not segment.start_frontier.size <= start < segment.end:
                    raise self._schedule_rebuild(f"the derived state has no segment for leaf {start}")
                yield segment
                if (start := segment.end) == mirror.ledger.size:
                    return  # The table can be ahead of `mirror`, with leaves that no majority holds.

    def read_segment(self, segment: Segment) -> MirrorLeaves:
        record, start = decode_record(self._read_record(segment.record_index)), segment.start_frontier.size
        if not isinstance(record, MirrorLeaves) or record.start + len(record.leaves) != segment.end:
            raise self._schedule_rebuild(
                f"the segment that ends at leaf {segment.end} names the wrong record"
            )
        return replace(record, start=start, leaves=record.leaves[start - record.start :])

    def read_leaves(
        self, mirror: Mirror, start: int, end: int, max_size_bytes: int
    ) -> tuple[list[Leaf], int]:
        """Return leaves from `start`, up to `end` or about `max_size_bytes`, and the bytes that were read."""
        leaves: list[Leaf] = []
        size_bytes = 0
        for segment in self.iterate_segments(mirror, start):
            record = self.read_segment(segment)
            leaves += record.leaves[max(start - record.start, 0) : end - record.start]
            size_bytes += segment.record_size_bytes
            if segment.end >= end or size_bytes >= max_size_bytes:
                break
        return leaves, size_bytes

    def strip_leaves(self, mirror: Mirror, start: int, leaves: list[Leaf]) -> list[Leaf]:
        """Return `leaves` without the erased payloads, which stay in the log until its compaction."""
        erased = self._erasures.get_selection(mirror.ledger.chain.enrolment.origin, mirror.generation)
        return erased.strip_leaves(start, leaves) if erased else leaves

    def find_file(self, mirror: Mirror | None, leaf_index: int, file_index: int) -> LoggedFile | None:
        if mirror is None or leaf_index >= mirror.ledger.size:
            return None
        (leaf,), _ = self.read_leaves(mirror, leaf_index, leaf_index + 1, 0)
        if file_index >= len(files := mirror.ledger.list_files(leaf)):
            return None
        key, is_erased = mirror.ledger.chain.enrolment.origin, False
        erased = self._erasures.get_selection(key, mirror.generation)
        if erased and isinstance(entry := mirror.ledger.decode_entry(leaf.entry), ReleaseEntry):
            is_erased = erased.matches_release(leaf_index, entry.get_first_window(), entry.window)
        return LoggedFile(key, mirror.generation, leaf_index, files[file_index], is_erased)

    def compute_root(self, mirror: Mirror, size: int) -> bytes:
        """Return the root of the mirror's first `size` leaves."""
        if size == mirror.ledger.size:
            return mirror.ledger.frontier.compute_root()
        segment = next(self.iterate_segments(mirror, size))
        frontier = segment.start_frontier.copy()
        for leaf in self.read_segment(segment).leaves[: size - frontier.size] if size > frontier.size else ():
            frontier.append(hash_leaf(leaf.entry))
        return frontier.compute_root()

    def list_conflicts(self, mirror: Mirror) -> list[bytes]:
        """Return the checkpoints that were kept as evidence, except those that are of this mirror's tree."""
        return [
            note
            for note in mirror.conflicts
            for head in [parse_checkpoint(parse_note(note).text)]
            if head.size > mirror.ledger.size or head.root != self.compute_root(mirror, head.size)
        ]
