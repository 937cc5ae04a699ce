"""The stored log: a file of encoded entries, and an index file with one fixed-size slot per entry.

A slot is written only after its entry is durable. That separates the two kinds of bad entry: one with a
slot is damaged, and is repaired in place from a peer; one past the last slot is a torn tail, and is removed.
A slot also holds a second copy of the entry's identity, so a repair knows exactly which bytes it needs.

An entry that the disk cannot read is repaired too, but never removed: the read error may be transient.
The exception is a tail that is known to be unacknowledged, which a failed write can leave unreadable.
"""

import mmap
import struct

import msgspec

from egressgate.errors import CorruptStateError, FormatError
from egressgate.storage.entries import (
    EMPTY_LOG_POSITION,
    HEADER_SIZE_BYTES,
    MAX_BATCH_ENTRY_COUNT,
    MAX_BATCH_SIZE_BYTES,
    DamagedEntryError,
    EntryPosition,
    RaftEntry,
    decode_entry,
    parse_encoded_size_bytes,
)
from egressgate.storage.interfaces import File
from egressgate.storage.sealed import CHECKSUM_SIZE_BYTES, seal, unseal

_SLOT = struct.Struct(">QQ32sQQ")
SLOT_SIZE_BYTES = _SLOT.size + CHECKSUM_SIZE_BYTES
# The index is synced after this much log, which bounds the scan that follows a power loss.
MAX_UNSYNCED_SLOT_COUNT = 8192
MAX_UNSYNCED_SIZE_BYTES = 64 << 20


class Slot(msgspec.Struct, frozen=True, gc=False):
    position: EntryPosition
    start_offset: int
    end_offset: int

    def create_successor(self, entry: RaftEntry) -> "Slot":
        return Slot(entry.position, self.end_offset, self.end_offset + len(entry.encoded))

    def encode(self) -> bytes:
        position = self.position
        return seal(
            _SLOT.pack(position.log_index, position.term, position.digest, self.start_offset, self.end_offset)
        )


class RepairRange(msgspec.Struct, frozen=True):
    start_offset: int
    end_offset: int
    slots: list[Slot]  # Of the consecutive entries that overlap the range.


_EMPTY_LOG_SLOT = Slot(EMPTY_LOG_POSITION, 0, 0)


def _decode_slot(encoded: bytes, index: int) -> Slot | None:
    try:
        log_index, term, digest, start_offset, end_offset = _SLOT.unpack(unseal(encoded))
    except (CorruptStateError, struct.error):
        return None
    return Slot(EntryPosition(index, term, digest), start_offset, end_offset) if log_index == index else None


def _decode_stored_entry(encoded: bytes, slot: Slot) -> RaftEntry:
    try:
        entry = decode_entry(encoded)
    except FormatError as error:
        raise DamagedEntryError(slot.position.log_index) from error
    if entry.position != slot.position:
        raise DamagedEntryError(slot.position.log_index)
    return entry


class LogFile:
    """One task at a time may call `open_log`, `truncate_after` or `append_entries`; any task may read."""

    def __init__(self, entry_file: File, index_file: File) -> None:
        self._entry_file = entry_file
        self._index_file = index_file
        self._last_slot = self._synced_slot = _EMPTY_LOG_SLOT
        self.last = EMPTY_LOG_POSITION

    @property
    def size_bytes(self) -> int:
        return self._last_slot.end_offset

    async def open_log(self, acknowledged_index: int | None = None) -> None:
        """Find the end of the log. The work depends on the unindexed tail, not on the size of the log.

        The replica has acknowledged no entry after `acknowledged_index`. None if that is unknown.
        """
        # After a process crash, written entries may still be only in the page cache.
        await self._entry_file.sync()
        self._set_last_slot(self._find_last_intact_slot())
        self._index_file.truncate(self.last.log_index * SLOT_SIZE_BYTES)
        while (slot := self._scan_tail(acknowledged_index)) is not None:
            self._index_file.append(slot.encode())
            self._set_last_slot(slot)
        await self.truncate_after(self.last.log_index)

    def read_position(self, index: int) -> EntryPosition:
        return self._read_slot(index).position

    def read_entries(self, first_index: int, last_index: int) -> list[RaftEntry]:
        """Return one batch, each entry verified against its digest and its slot."""
        slots = self._read_batch_slots(first_index, last_index)
        base_offset = slots[0].start_offset
        content = self._entry_file.read_with_zero_fill(base_offset, slots[-1].end_offset - base_offset)
        return [
            _decode_stored_entry(
                content[slot.start_offset - base_offset : slot.end_offset - base_offset], slot
            )
            for slot in slots
        ]

    def find_recent_index(self) -> int:
        """Return the first index of the longest suffix that fits one batch."""
        low_index = max(1, self.last.log_index - MAX_BATCH_ENTRY_COUNT + 1)
        high_index = self.last.log_index + 1
        while low_index < high_index:
            middle_index = (low_index + high_index) // 2
            if self.size_bytes - self._read_slot(middle_index).start_offset <= MAX_BATCH_SIZE_BYTES:
                high_index = middle_index
            else:
                low_index = middle_index + 1
        return low_index

    async def append_entries(self, entries: list[RaftEntry]) -> None:
        self._entry_file.append(b"".join([entry.encoded for entry in entries]))
        await self._entry_file.sync()
        slot, encoded_slots = self._last_slot, []
        for entry in entries:
            slot = slot.create_successor(entry)
            encoded_slots.append(slot.encode())
        self._index_file.append(b"".join(encoded_slots))
        self._set_last_slot(slot)
        if (
            slot.position.log_index - self._synced_slot.position.log_index >= MAX_UNSYNCED_SLOT_COUNT
            or slot.end_offset - self._synced_slot.end_offset >= MAX_UNSYNCED_SIZE_BYTES
        ):
            await self._sync_index()

    def adopt_files(self, copy: "LogFile") -> None:
        """Use the files of `copy`, which has synced entries with the same positions."""
        if copy.last != self.last:
            raise ValueError(f"the copy ends at entry {copy.last.log_index}, not at {self.last.log_index}")
        self._entry_file, self._index_file = copy._entry_file, copy._index_file
        self._last_slot = self._synced_slot = copy._last_slot

    def hide_entries_after(self, index: int) -> None:
        """Move `last` back to `index` in memory. `truncate_after` must follow before any append."""
        self._set_last_slot(self._read_slot(index))

    async def truncate_after(self, index: int) -> None:
        self.hide_entries_after(index)
        # The index shrinks first and durably, so no slot can outlive its entry and describe a later one.
        self._index_file.truncate(index * SLOT_SIZE_BYTES)
        await self._sync_index()
        if self._entry_file.get_size_bytes() > self.size_bytes:
            self._entry_file.truncate(self.size_bytes)
            await self._entry_file.sync()

    def is_entry_intact(self, index: int) -> bool:
        """Check the stored entry at `index`, or raise `OSError` if the disk cannot read it."""
        return self._is_entry_intact(self._read_slot(index))

    def find_repair_range(self, index: int) -> RepairRange:
        """Return the range of the entry at `index`. An unreadable page can only be replaced whole."""
        slots = [slot := self._read_slot(index)]
        start_offset, end_offset = slot.start_offset, slot.end_offset
        try:
            self._entry_file.read(start_offset, end_offset - start_offset)
        except OSError:
            start_offset -= start_offset % mmap.PAGESIZE
            end_offset = min(end_offset + -end_offset % mmap.PAGESIZE, self.size_bytes)
        while slots[0].start_offset > start_offset:
            slots.insert(0, self._read_slot(slots[0].position.log_index - 1))
        while slots[-1].end_offset < end_offset:
            slots.append(self._read_slot(slots[-1].position.log_index + 1))
        return RepairRange(start_offset, end_offset, slots)

    async def repair_range(self, target: RepairRange, entries: list[RaftEntry]) -> None:
        """Overwrite `target` from the `entries` of its slots, which the log must still hold."""
        base_offset = target.slots[0].start_offset
        content = b"".join(entry.encoded for entry in entries)
        # A file that was cut short must first regain its size.
        self._entry_file.append(bytes(max(0, target.end_offset - self._entry_file.get_size_bytes())))
        self._entry_file.overwrite(
            target.start_offset, content[target.start_offset - base_offset : target.end_offset - base_offset]
        )
        await self._entry_file.sync()

    def _set_last_slot(self, slot: Slot) -> None:
        self._last_slot = slot
        self.last = slot.position

    async def _sync_index(self) -> None:
        await self._index_file.sync()
        self._synced_slot = self._last_slot

    def _find_last_intact_slot(self) -> Slot:
        for index in range(self._index_file.get_size_bytes() // SLOT_SIZE_BYTES, 0, -1):
            if (slot := self._read_stored_slot(index)) is not None:
                try:
                    if self._is_entry_intact(slot):
                        return slot
                except OSError:
                    return slot  # Its slot shows that the unreadable entry was durable.
        return _EMPTY_LOG_SLOT

    def _is_entry_intact(self, slot: Slot) -> bool:
        entry = self._scan_entry(slot.start_offset)
        return entry is not None and entry.position == slot.position

    def _scan_entry(self, offset: int) -> RaftEntry | None:
        try:
            size_bytes = parse_encoded_size_bytes(self._entry_file.read(offset, HEADER_SIZE_BYTES))
            return decode_entry(self._entry_file.read(offset, size_bytes))
        except FormatError:
            return None

    def _scan_successor(self, slot: Slot) -> Slot | None:
        entry = self._scan_entry(slot.end_offset)
        return slot.create_successor(entry) if entry and entry.is_successor_of(slot.position) else None

    def _scan_tail(self, acknowledged_index: int | None) -> Slot | None:
        try:
            return self._scan_successor(self._last_slot)
        except OSError:
            if acknowledged_index is None or self.last.log_index < acknowledged_index:
                raise
            return None

    def _read_stored_slot(self, index: int) -> Slot | None:
        if index == 0:
            return _EMPTY_LOG_SLOT
        encoded = self._index_file.read_with_zero_fill((index - 1) * SLOT_SIZE_BYTES, SLOT_SIZE_BYTES)
        return _decode_slot(encoded, index)

    def _read_slot(self, index: int) -> Slot:
        """Return the slot of `index`. Damaged slots are derived again from the nearest intact one."""
        if index == self.last.log_index:
            return self._last_slot
        intact_index = index
        while (slot := self._read_stored_slot(intact_index)) is None:
            intact_index -= 1
        for damaged_index in range(intact_index + 1, index + 1):
            slot = self._scan_successor(slot)
            if slot is None:
                raise DamagedEntryError(damaged_index)
            self._index_file.overwrite((damaged_index - 1) * SLOT_SIZE_BYTES, slot.encode())
        return slot

    def _read_batch_slots(self, first_index: int, last_index: int) -> list[Slot]:
        slots = [self._read_slot(first_index)]
        further_count = min(last_index - first_index, MAX_BATCH_ENTRY_COUNT - 1)
        if further_count == 0:
            return slots
        content = self._index_file.read_with_zero_fill(
            first_index * SLOT_SIZE_BYTES, further_count * SLOT_SIZE_BYTES
        )
        for offset in range(0, len(content), SLOT_SIZE_BYTES):
            slot = _decode_slot(content[offset : offset + SLOT_SIZE_BYTES], first_index + len(slots))
            if slot is None or slot.end_offset - slots[0].start_offset > MAX_BATCH_SIZE_BYTES:
                break
            slots.append(slot)
        return slots
