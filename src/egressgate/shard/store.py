"""A shard's replicated state machine: one mirror for each site log, and one for the model log.

Memory holds one ledger for each log. Leaves stay in the Raft log, and SQLite maps leaf ranges to records.
"""

import contextlib
import functools
import sqlite3
from collections.abc import Callable, Iterator
from typing import Any, Generic, TypeVar

import msgspec
from msgspec.structs import replace

from egressgate.errors import CorruptStateError, VerificationError
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.log_state import Leaf, LogState
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.shard.log_kinds import MirroredLedger, ModelLogCopy
from egressgate.shard.records import (
    AppendLeaves,
    Replay,
    StoreConflict,
    StoreProposal,
    decode_record,
    replay_leaves,
)
from egressgate.storage.tables import ReportDamage, Table
from egressgate.tlog.merkle import Frontier, hash_leaf
from egressgate.tlog.note import parse_note

MAX_CONFLICT_COUNT = 8  # For each log.
_SEGMENT_PAGE_COUNT = 64

Ledger = TypeVar("Ledger", bound=LogState, covariant=True)


class MirrorState(msgspec.Struct, Generic[Ledger], frozen=True):
    """One generation of one log, up to its newest delivered checkpoint."""

    log_id: int  # From 0, in the order of first delivery.
    ledger: Ledger
    checkpoint: bytes
    receipt_time: int
    conflicts: tuple[bytes, ...] = ()


class Segment(msgspec.Struct, frozen=True, array_like=True):
    """The leaves of one `AppendLeaves` record."""

    start_frontier: Frontier
    end: int
    record_index: int
    record_size_bytes: int


class _Totals(msgspec.Struct):
    log_count: int = 0
    leaf_count: int = 0
    conflict_count: int = 0
    proposal: StoreProposal | None = None
    plan_digests: list[str] = []  # A row's checksum cannot show that the row is missing.


class ShardStore:
    def __init__(self, read_record: Callable[[int], bytes], report_damage: ReportDamage) -> None:
        self._read_record = read_record
        self._report_damage = report_damage
        self._mirrors: dict[str, MirrorState[Any]] = {}  # By the generation's origin.
        self._logs: dict[str, dict[int, MirrorState[Any]]] = {}  # By `Enrolment.origin` and generation.
        self._changed_mirrors: dict[int, MirrorState[Any]] = {}
        self._replays: dict[tuple[int, bytes], Replay] = {}
        self.totals = _Totals()

    def load_state(self, database: sqlite3.Connection) -> None:
        create_table = functools.partial(Table, database, self._report_damage)
        self._mirror_tables: dict[type, Table[MirrorState[Any]]] = {  # Each is by log ID.
            SiteLedger: create_table("mirrors", MirrorState[SiteLedger]),
            ModelLogCopy: create_table("model_mirrors", MirrorState[ModelLogCopy]),
        }
        self._segment_table: Table[Segment] = create_table("segments", Segment)  # By log ID and end.
        self._plan_table: Table[bytes] = create_table("plans", bytes)  # By digest.
        self._totals_table: Table[_Totals] = create_table("totals", _Totals)
        self._mirrors, self._logs = {}, {}
        self.totals = self._totals_table.find_value(0, 0) or _Totals()
        for table in self._mirror_tables.values():
            for mirror in table.list_values_after(0, -1, self.totals.log_count + 1):
                self._set_mirror(mirror)
        self._changed_mirrors.clear()
        stored_counts = (len(self._mirrors), sum(mirror.ledger.size for mirror in self._mirrors.values()))
        if stored_counts != (self.totals.log_count, self.totals.leaf_count):
            raise CorruptStateError("the stored mirrors do not match the stored totals")

    def apply_record(self, index: int, data: bytes) -> VerificationError | None:
        """Apply a committed record, or return why every replica rejects it."""
        record = decode_record(data)
        try:
            if isinstance(record, AppendLeaves):
                self._append_leaves(record, index, len(data))
            elif isinstance(record, StoreConflict):
                self._store_conflict(record)
            elif self.totals.proposal is None or self.totals.proposal.time <= record.time:
                self.totals.proposal = record
        except VerificationError as error:
            return error
        return None

    def finish_batch(self) -> None:
        """Do nothing: a delivery waits for its own record, not for a change of state."""

    def save_state(self) -> None:
        self._segment_table.flush_values()
        for ledger_type, table in self._mirror_tables.items():
            changes = self._changed_mirrors.items()
            table.write_values(0, [(key, each) for key, each in changes if type(each.ledger) is ledger_type])
        self._totals_table.write_values(0, [(0, self.totals)])
        self._changed_mirrors.clear()

    @contextlib.contextmanager
    def reuse_replay(self, record: AppendLeaves, replay: Replay) -> Iterator[None]:
        """Spare the leader a second replay of `record`. The checkpoint's root determines the result."""
        self._replays[record.start, record.checkpoint] = replay
        try:
            yield
        finally:
            del self._replays[record.start, record.checkpoint]

    def _append_leaves(self, record: AppendLeaves, record_index: int, record_size_bytes: int) -> None:
        previous = self._mirrors.get(record.origin)
        ledger = previous.ledger if previous else record.ledger_type()
        replay = self._replays.get((record.start, record.checkpoint))
        if replay is None or ledger.size != record.start:
            # The leader verified the signatures. Each replica checks the checkpoint against its own tree.
            replay = replay_leaves(ledger, record)
            if not record.checkpoint.startswith(replay.ledger.build_checkpoint().encode() + b"\n"):
                raise VerificationError("checkpoint-root", "the leaves do not lead to the checkpoint")
        log_id, conflicts = (previous.log_id, previous.conflicts) if previous else (self.totals.log_count, ())
        segment = Segment(ledger.frontier, replay.ledger.size, record_index, record_size_bytes)
        self._segment_table.buffer_values(log_id, [(segment.end, segment)])
        if replay.plans:
            self._plan_table.write_values(0, list(replay.plans.items()))
            self.totals.plan_digests += [
                each for each in replay.plans if each not in self.totals.plan_digests
            ]
        self._set_mirror(MirrorState(log_id, replay.ledger, record.checkpoint, record.time, conflicts))
        self.totals.log_count = len(self._mirrors)
        self.totals.leaf_count += len(record.leaves)

    def _store_conflict(self, record: StoreConflict) -> None:
        mirror = self._mirrors.get(record.origin)
        if mirror is not None and is_new_conflict(mirror, record.checkpoint):
            self._set_mirror(replace(mirror, conflicts=(*mirror.conflicts, record.checkpoint)))
            self.totals.conflict_count += 1

    def _set_mirror(self, mirror: MirrorState[LogState]) -> None:
        chain = mirror.ledger.chain
        self._mirrors[chain.roster.origin] = self._changed_mirrors[mirror.log_id] = mirror
        self._logs.setdefault(chain.enrolment.origin, {})[chain.roster.generation] = mirror

    def find_mirror(self, origin: str) -> MirrorState[MirroredLedger] | None:
        return self._mirrors.get(origin)

    def list_mirrors(self, site_origin: str) -> dict[int, MirrorState[SiteLedger]]:
        """Return a site's mirrors, by increasing generation. The model log's origin has none."""
        mirrors = sorted(self._logs.get(site_origin, {}).items())
        return {generation: mirror for generation, mirror in mirrors if type(mirror.ledger) is SiteLedger}

    def find_chain(self, site_origin: str) -> RosterChain | None:
        """Return the longest chain among the log's stored leaves."""
        mirrors = self._logs.get(site_origin)
        return mirrors[max(mirrors)].ledger.chain if mirrors else None

    def find_plan(self, plan_sha256: str) -> bytes | None:
        plan = self._plan_table.find_value(0, plan_sha256)
        if plan is None and plan_sha256 in self.totals.plan_digests:
            raise self._report_damage(f"the derived state lacks plan {plan_sha256}")
        return plan

    def iterate_segments(self, mirror: MirrorState[LogState], start: int) -> Iterator[Segment]:
        """Yield the segment that holds leaf `start`, and all later ones."""
        while start < mirror.ledger.size:
            segments = self._segment_table.list_values_after(mirror.log_id, start, _SEGMENT_PAGE_COUNT)
            if not segments:
                raise self._report_damage(f"the derived state has no segment for leaf {start}")
            for segment in segments:
                if not segment.start_frontier.size <= start < segment.end:
                    raise self._report_damage(f"the derived state has no segment for leaf {start}")
                yield segment
                start = segment.end

    def read_segment(self, segment: Segment) -> AppendLeaves:
        record = decode_record(self._read_record(segment.record_index))
        if not isinstance(record, AppendLeaves) or record.start != segment.start_frontier.size:
            raise self._report_damage(f"the segment that ends at leaf {segment.end} names the wrong record")
        return record

    def read_leaves(
        self, mirror: MirrorState[LogState], start: int, end: int, max_size_bytes: int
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

    def compute_root(self, mirror: MirrorState[LogState], size: int) -> bytes:
        """Return the root of the mirror's first `size` leaves."""
        if size == mirror.ledger.size:
            return mirror.ledger.frontier.compute_root()
        segment = next(self.iterate_segments(mirror, size))
        frontier = segment.start_frontier.copy()
        for leaf in self.read_segment(segment).leaves[: size - frontier.size]:
            frontier.append(hash_leaf(leaf.entry))
        return frontier.compute_root()


def is_new_conflict(mirror: MirrorState[LogState], checkpoint: bytes) -> bool:
    """Return whether the mirror has room for `checkpoint` as evidence, and holds none for the same tree."""
    known_texts = [parse_note(note).text for note in mirror.conflicts]
    return len(known_texts) < MAX_CONFLICT_COUNT and parse_note(checkpoint).text not in known_texts
