"""The replicated state machine of a signed log, and the reads that its derived state supports."""

import functools
import sqlite3
from collections.abc import Callable, Mapping
from typing import Generic

import msgspec
from msgspec.structs import replace

from egressgate.api.log import PAGE_SIZE_BYTES
from egressgate.errors import CorruptStateError, NotFoundError, VerificationError
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.entries import format_loss_key
from egressgate.ledger.log_state import Leaf, format_roster_key
from egressgate.signedlog.draft import Draft, State
from egressgate.signedlog.file_index import LogFileIndex
from egressgate.signedlog.leaf_index import LeafIndex
from egressgate.signedlog.records import (
    STOP_SETTING,
    AppendLeaves,
    AppendReplayableLeaves,
    DiscardLeaves,
    ExtendEndedLog,
    StoreCheckpoint,
    StoreReceipt,
    StoreSetting,
    decode_record,
)
from egressgate.storage.tables import ScheduleRebuild, Table
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.encoding import HASH_SIZE_BYTES
from egressgate.tlog.merkle import SubtreeReader, compute_root, count_subtrees, locate_subtree, read_frontier

_CACHED_SUBTREE_COUNT = 512
_PAGE_ROW_COUNT = 2048


class Head(msgspec.Struct, frozen=True):
    """How far one generation has progressed. Only `DiscardLeaves` decreases a size."""

    size: int = 0
    checkpoint: StoreCheckpoint | None = None
    receipt: StoreReceipt | None = None
    unwitnessed_size_bytes: int = 0  # An upper bound: the leaves added since all were last witnessed.
    settings: dict[str, bytes] = {}  # A successor inherits them. Stored here, they cannot go missing alone.
    forked_note: bytes | None = None  # A witnessed checkpoint of discarded leaves, which audits report.
    file_leaf_count: int = 0  # The leaves that have files, so that a missing row of their index is detected.

    @property
    def witnessed_size(self) -> int:
        return self.checkpoint.size if self.checkpoint else 0

    @property
    def delivered_size(self) -> int:
        return self.receipt.size if self.receipt else 0


class _Segment(msgspec.Struct, frozen=True, array_like=True):
    """The leaves of one `AppendLeaves` record, which stay in the Raft log."""

    start: int
    end: int
    record_index: int
    hashes: bytes  # The subtree hashes that each leaf completed, concatenated in order.


class ReceiptRow(msgspec.Struct, frozen=True, array_like=True):
    previous_size: int  # Of the receipt before it, so that a missing row is detected.
    size: int
    note: str
    log_position: tuple[int, int]  # The newest generation and its size when the receipt was committed.


class LogStore(Generic[State]):
    """Applies committed records. A read raises `CorruptStateError` rather than return damaged data."""

    def __init__(
        self,
        state_type: type[State],
        read_record: Callable[[int], bytes],
        notify_change: Callable[[], None],
        schedule_rebuild: ScheduleRebuild,
    ) -> None:
        self._state_type = state_type
        self._read_record = read_record
        self._notify_change = notify_change
        self._schedule_rebuild = schedule_rebuild
        # `state` is replaced, never mutated, so a task can keep one across an `await`.
        self.state = state_type()
        self.heads: list[Head] = []  # By generation.
        self.files = LogFileIndex(state_type, self.is_payload_lost)
        self.proposed_draft: Draft[State] | None = None  # It spares the leader a second validation.

    @property
    def generation(self) -> int:
        return len(self.heads) - 1

    @property
    def head(self) -> Head:
        return self.heads[-1] if self.heads else Head()

    @property
    def settings(self) -> Mapping[str, bytes]:
        """The replicated values outside the tree, by name."""
        return self.head.settings

    def get_head(self, generation: int) -> Head:
        if not 0 <= generation < len(self.heads):
            raise NotFoundError(f"this replica has no log of generation {generation}")
        return self.heads[generation]

    def get_witnessed_chain(self) -> RosterChain:
        """Return the rosters up to the newest witnessed checkpoint, or the first without one."""
        epoch = max((head.checkpoint.epoch for head in self.heads if head.checkpoint), default=0)
        return verify_chain(self.state.roster_notes[: epoch + 1])

    def load_state(self, database: sqlite3.Connection) -> None:
        create_table = functools.partial(Table, database, self._schedule_rebuild)
        self._states: Table[State] = create_table("states", self._state_type)
        self._heads: Table[list[Head]] = create_table("heads", list[Head])
        self._segments: Table[_Segment] = create_table("segments", _Segment)  # By end.
        self._checkpoints: Table[StoreCheckpoint] = create_table("checkpoints", StoreCheckpoint)  # By size.
        self._receipts: Table[ReceiptRow] = create_table("receipts", ReceiptRow)  # By size.
        self._indexes = LeafIndex(database, self._schedule_rebuild)
        self._read_subtree = functools.lru_cache(_CACHED_SUBTREE_COUNT)(self._read_uncached_subtree)
        self._recent_segment: tuple[int, _Segment] | None = None
        self._recent_indexes: tuple[int, dict[str, int]] = (0, {})
        self._recent_record: tuple[int, AppendLeaves] | None = None
        self.state = self._saved_state = self._states.find_value(0, 0) or self._state_type()
        self.heads = self._heads.find_value(0, 0) or []
        if self.state.size != self.head.size:
            raise CorruptStateError("the stored ledger snapshot does not match the stored log size")
        self.files.load_state(database, self._schedule_rebuild, [head.file_leaf_count for head in self.heads])
        self._notify_change()

    def apply_record(self, index: int, data: bytes) -> VerificationError | None:
        """Apply a committed record, or return why every replica rejects it."""
        record = decode_record(data)
        try:
            if isinstance(record, ExtendEndedLog):
                self._extend_ended_log(index, record)
            elif isinstance(record, AppendLeaves):
                self._append_leaves(index, record)
            elif isinstance(record, DiscardLeaves):
                self._discard_leaves(record)
            elif isinstance(record, StoreCheckpoint):
                self._store_checkpoint(record)
            elif isinstance(record, StoreSetting):
                self._store_setting(record)
            else:
                self._store_receipt(record)
        except VerificationError as error:
            return error
        return None

    def finish_batch(self) -> None:
        self._notify_change()

    def save_state(self) -> None:
        if self.state is not self._saved_state:
            self._states.write_values(0, [(0, self.state)])
            self._saved_state = self.state
        self._heads.write_values(0, [(0, self.heads)])
        for table in (self._segments, self._checkpoints, self._receipts):
            table.flush_values()
        self._indexes.save_state()
        self.files.save_state()

    def _append_leaves(self, record_index: int, record: AppendLeaves) -> None:
        starts_log = record.generation > self.generation and record.start == 0
        if not record.leaves or not (
            starts_log or (record.generation, record.start) == (self.generation, self.state.size)
        ):
            raise VerificationError("append-position", "the log has changed since the record was built")
        if STOP_SETTING in self.settings and any(record.attempt_ids):
            raise VerificationError("paused", "the owner stopped releases after the record was built")
        base_state = self._state_type() if starts_log else self.state
        draft = self.proposed_draft
        if draft is None or draft.base_state is not base_state or draft.leaves != record.leaves:
            draft = Draft(base_state)
            draft.add_leaves(record.leaves, verify_release=None)
        state = draft.state
        earlier_notes = self.state.roster_notes
        is_extension = state.roster_notes[: len(earlier_notes)] == earlier_notes
        if not is_extension or state.chain.roster.generation != record.generation:
            raise VerificationError("roster-fork", "the new log does not continue this log's roster chain")

        segment = _Segment(record.start, state.size, record_index, b"".join(draft.hashes))
        self._segments.buffer_values(record.generation, [(segment.end, segment)])
        self._indexes.add_indexes(record.generation, draft.indexes)
        self._recent_segment, self._recent_record = (record.generation, segment), (record_index, record)
        self._recent_indexes = (record.generation, draft.indexes)
        self.heads += [Head(settings=self.head.settings)] * (record.generation - self.generation)
        size_bytes = self.head.unwitnessed_size_bytes + sum(
            len(leaf.entry) + len(leaf.payload) for leaf in record.leaves
        )
        file_leaf_count = self.head.file_leaf_count + self.files.add_record(record)
        self.heads[-1] = replace(
            self.head, size=state.size, unwitnessed_size_bytes=size_bytes, file_leaf_count=file_leaf_count
        )
        self.state = state

    def _extend_ended_log(self, record_index: int, record: ExtendEndedLog) -> None:
        """The leader verified `record` by a replay, because `state` describes only the newest generation."""
        generation, checkpoint = record.generation, record.checkpoint
        if generation >= self.generation or record.start != self.heads[generation].size:
            raise VerificationError("append-position", "the log has changed since the record was built")
        head = replace(self.heads[generation], size=record.start + len(record.leaves))
        if entries := [leaf.entry for leaf in record.leaves]:
            hashes = read_frontier(record.start, self.get_subtree_reader(generation)).append_entries(entries)
            segment = _Segment(record.start, head.size, record_index, b"".join(hashes))
            indexes = {
                key: index
                for index, entry in enumerate(entries, record.start)
                for key in self.state.decode_entry(entry).list_lookup_keys()
            }
            self._segments.buffer_values(generation, [(segment.end, segment)])
            self._indexes.add_indexes(generation, indexes)
            head = replace(head, file_leaf_count=head.file_leaf_count + self.files.add_record(record))
        if checkpoint.size > head.witnessed_size:
            self._checkpoints.buffer_values(generation, [(checkpoint.size, checkpoint)])
            head = replace(head, checkpoint=checkpoint)
        self.heads[generation] = head
        for receipt in record.receipts:
            self._store_receipt(receipt)

    def _discard_leaves(self, record: DiscardLeaves) -> None:
        generation, size = record.generation, record.size
        head = self.heads[generation] if generation <= self.generation else Head()
        removes_generation = generation == self.generation and size == 0
        if not head.delivered_size <= size < head.size == record.previous_size or (
            removes_generation and not any(each.size for each in self.heads[:-1])
        ):
            raise VerificationError("discard-position", f"entry {size} has a receipt, or the log has changed")
        is_newest, state = generation == self.generation, self._truncate_generation(generation, size)
        if removes_generation:
            while not self.heads[-1].size:
                self.heads.pop()
            self.heads[-1] = replace(self.head, settings=head.settings)
            state = self._truncate_generation(self.generation, self.head.size)
        if is_newest:
            self.state = state

    def _truncate_generation(self, generation: int, size: int) -> State:
        """Keep the rows of the first `size` leaves, and return the state after them."""
        draft, indexes, last_segment = Draft(self._state_type()), {}, None
        while (start := draft.state.size) < size:
            segment, draft = self._find_segment(generation, start), Draft(draft.state)
            draft.add_leaves(
                self._read_append_record(generation, start).leaves[: size - start], verify_release=None
            )
            indexes.update(draft.indexes)
            last_segment = replace(segment, end=draft.state.size, hashes=b"".join(draft.hashes))
        head, checkpoint, after_size = self.heads[generation], None, 0
        while checkpoints := [
            each for each in self.list_checkpoints(generation, after_size) if each.size <= size
        ]:
            checkpoint, after_size = checkpoints[-1], checkpoints[-1].size
        forked_notes = (each.note for each in self.list_checkpoints(generation, size))
        self.heads[generation] = replace(
            head,
            size=size,
            checkpoint=checkpoint,
            forked_note=head.forked_note or next(forked_notes, None),
            file_leaf_count=self.files.truncate_generation(generation, size),
        )
        self._segments.delete_values_after(generation, size)
        self._checkpoints.delete_values_after(generation, size)
        self._indexes.delete_generation(generation)
        self._segments.buffer_values(generation, [(size, last_segment)] if last_segment else [])
        self._indexes.add_indexes(generation, indexes)
        self._read_subtree.cache_clear()
        self._recent_segment, self._recent_indexes, self._recent_record = None, (0, {}), None
        return draft.state

    def _store_checkpoint(self, record: StoreCheckpoint) -> None:
        # The leader verified the signatures. Each replica checks the checkpoint against its own tree.
        if (
            record.generation != self.generation
            or not self.head.witnessed_size < record.size <= self.head.size
        ):
            return
        if not record.note.startswith(self.build_checkpoint(record.size).encode() + b"\n"):
            raise CorruptStateError(f"the witnessed checkpoint of size {record.size} is not of this tree")
        self._checkpoints.buffer_values(record.generation, [(record.size, record)])
        size_bytes = 0 if record.size == self.head.size else self.head.unwitnessed_size_bytes
        self.heads[-1] = replace(self.head, checkpoint=record, unwitnessed_size_bytes=size_bytes)

    def _store_receipt(self, record: StoreReceipt) -> None:
        head = self.heads[record.generation]
        if head.delivered_size < record.size <= head.witnessed_size:
            row = ReceiptRow(head.delivered_size, record.size, record.note, (self.generation, self.head.size))
            self._receipts.buffer_values(record.generation, [(record.size, row)])
            self.heads[record.generation] = replace(head, receipt=record)

    def _store_setting(self, record: StoreSetting) -> None:
        if self.settings.get(record.name) != record.previous:
            raise VerificationError("setting", f"{record.name} has changed since the record was built")
        settings = {name: value for name, value in self.settings.items() if name != record.name}
        if record.value is not None:
            settings[record.name] = record.value
        self.heads[-1] = replace(self.head, settings=settings)

    def build_checkpoint(self, size: int) -> Checkpoint:
        """Return the checkpoint of the newest generation's first `size` committed leaves."""
        if size == self.state.size:
            return self.state.build_checkpoint()
        root = compute_root(size, self.get_subtree_reader(self.generation))
        return Checkpoint(self.state.chain.roster.origin, size, root)

    def has_prefix(self, checkpoint: Checkpoint) -> bool:
        """Return whether the newest generation's committed leaves extend `checkpoint`."""
        return checkpoint.size <= self.state.size and checkpoint == self.build_checkpoint(checkpoint.size)

    def get_subtree_reader(self, generation: int) -> SubtreeReader:
        return functools.partial(self._read_subtree, generation)

    def find_index(self, generation: int, lookup_key: str) -> int | None:
        """Return the index of the newest committed leaf that has `lookup_key`."""
        if self._recent_indexes[0] == generation and lookup_key in self._recent_indexes[1]:
            return self._recent_indexes[1][lookup_key]
        return self._indexes.find_index(generation, lookup_key)

    def is_payload_lost(self, generation: int, index: int) -> bool:
        """Return whether a committed entry logs the loss of the file of leaf `index`.

        An entry of an ended generation counts only with a receipt, because it may never reach the shard.
        """
        key = format_loss_key(generation, index)
        return any(
            (loss_index := self.find_index(each, key)) is not None
            and (each == self.generation or loss_index < self.heads[each].delivered_size)
            for each in range(generation, self.generation + 1)
        )

    def list_key_suffixes(self, generation: int, prefix: str) -> list[str]:
        """Return the rest of each committed lookup key that extends `prefix`, which ends with a slash."""
        return self._indexes.list_key_suffixes(generation, prefix)

    def find_roster_index(self, epoch: int) -> int | None:
        """Return the index of the entry that added `epoch`, or None if the genesis entry already had it."""
        chain = self.state.chain
        if epoch == 0 or chain.rosters[epoch - 1].generation < self.generation:
            return None
        if (index := self.find_index(self.generation, format_roster_key(chain.notes[epoch]))) is None:
            raise self._schedule_rebuild(f"the index lacks roster epoch {epoch}")
        return index

    def find_epoch(self, size: int) -> int:
        """Return the epoch of the roster in force after the newest generation's first `size` leaves."""
        for epoch in reversed(range(len(self.state.roster_notes))):
            if (index := self.find_roster_index(epoch)) is None or index < size:
                return epoch
        return 0

    def read_leaf(self, generation: int, index: int) -> tuple[Leaf, bytes]:
        """Return a committed leaf and its attempt ID."""
        record = self._read_append_record(generation, index)
        return record.leaves[index - record.start], record.attempt_ids[index - record.start]

    def read_replay_record(self, generation: int, index: int) -> bytes:
        """Return the encrypted record of a committed leaf. It is empty without one, as after a refill."""
        record = self._read_append_record(generation, index)
        return record.replay_records.get(index, b"") if isinstance(record, AppendReplayableLeaves) else b""

    def read_leaves(
        self, generation: int, start: int, end: int, max_size_bytes: int = PAGE_SIZE_BYTES
    ) -> list[Leaf]:
        """Return committed leaves from `start`, up to `end` or the one that reaches `max_size_bytes`."""
        leaves: list[Leaf] = []
        size_bytes = 0
        while (index := start + len(leaves)) < end and size_bytes < max_size_bytes:
            record = self._read_append_record(generation, index)
            for leaf in record.leaves[index - record.start : end - record.start]:
                if size_bytes < max_size_bytes:
                    leaves.append(leaf)
                    size_bytes += len(leaf.entry) + len(leaf.payload)
        return leaves

    def find_range_end(self, start: int, max_size_bytes: int) -> int:
        """Return where the records from leaf `start` end that fit `max_size_bytes`, or the first of them."""
        end, size_bytes = start, 0
        while end < self.state.size:
            record = self._read_append_record(self.generation, end)
            size_bytes += sum(len(leaf.entry) + len(leaf.payload) for leaf in record.leaves)
            if size_bytes > max_size_bytes and end > start:
                break
            end = record.start + len(record.leaves)
        return end

    def list_checkpoints(self, generation: int, after_size: int) -> list[StoreCheckpoint]:
        """Return one page of the witnessed checkpoints above `after_size`."""
        return self._checkpoints.list_values_after(generation, after_size, _PAGE_ROW_COUNT)

    def list_receipts(self, generation: int, after_size: int) -> list[str]:
        """Return one page of the receipts above `after_size`."""
        rows = self._receipts.list_values_after(generation, after_size, _PAGE_ROW_COUNT)
        ends = [after_size, *(row.size for row in rows)]
        has_gap = any(row.previous_size > end for row, end in zip(rows, ends, strict=False))
        if has_gap or (len(rows) < _PAGE_ROW_COUNT and ends[-1] < self.get_head(generation).delivered_size):
            raise self._schedule_rebuild(f"the derived state lacks a receipt above size {after_size}")
        return [row.note for row in rows]

    def read_first_receipt(self, generation: int, index: int) -> ReceiptRow:
        """Return the first receipt that covers leaf `index`, which must be below `delivered_size`."""
        rows = self._receipts.list_values_after(generation, index, 1)
        if not rows or rows[0].previous_size > index:
            raise self._schedule_rebuild(f"the derived state lacks a receipt above size {index}")
        return rows[0]

    def _find_segment(self, generation: int, index: int) -> _Segment:
        recent = self._recent_segment
        if recent and recent[0] == generation and recent[1].start <= index < recent[1].end:
            return recent[1]
        segments = self._segments.list_values_after(generation, index, 1)
        if not segments or not segments[0].start <= index < segments[0].end:
            raise self._schedule_rebuild(f"the derived state has no segment for leaf {index}")
        self._recent_segment = (generation, segments[0])
        return segments[0]

    def _read_append_record(self, generation: int, index: int) -> AppendLeaves:
        segment = self._find_segment(generation, index)
        record_index = segment.record_index
        if self._recent_record is None or self._recent_record[0] != record_index:
            record = decode_record(self._read_record(record_index))
            if not isinstance(record, AppendLeaves):
                raise self._schedule_rebuild(f"the segment of leaf {index} names the wrong record")
            if len(record.leaves) > segment.end - segment.start:  # The others were discarded.
                record = replace(record, leaves=record.leaves[: segment.end - segment.start])
            self._recent_record = (record_index, record)
        return self._recent_record[1]

    def _read_uncached_subtree(self, generation: int, level: int, index: int) -> bytes:
        leaf_index, hash_index = locate_subtree(level, index)
        segment = self._find_segment(generation, leaf_index)
        offset = (hash_index - count_subtrees(segment.start)) * HASH_SIZE_BYTES
        return segment.hashes[offset : offset + HASH_SIZE_BYTES]
