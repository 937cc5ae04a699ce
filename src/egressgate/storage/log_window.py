"""The log as the core sees it: recent entries in memory, over a read-only view of the stored ones."""

from collections.abc import Iterator
from typing import Protocol

from egressgate.storage.entries import MAX_BATCH_ENTRY_COUNT, MAX_BATCH_SIZE_BYTES, EntryPosition, RaftEntry

# Durable entries that wait to be applied stay in memory up to this size.
MAX_CACHE_SIZE_BYTES = 16 << 20


class StoredLog(Protocol):
    """The durable entries. Both reads may raise `DamagedEntryError`."""

    last: EntryPosition

    def read_position(self, index: int) -> EntryPosition: ...

    def read_entries(self, first_index: int, last_index: int) -> list[RaftEntry]:
        """Return one nonempty batch that starts at `first_index` and ends at or before `last_index`."""


class LogWindow:
    """Invariant: `base.log_index <= durable_index <= submitted_index <= last.log_index`."""

    def __init__(self, stored: StoredLog) -> None:
        self._stored = stored
        self._base = stored.last  # The position before the first entry in memory.
        self._entries: list[RaftEntry] = []
        self.cached_size_bytes = 0
        self._submitted_index = stored.last.log_index
        self._is_truncation_pending = False
        self.last = stored.last
        self.durable_index = stored.last.log_index

    def get_position(self, index: int) -> EntryPosition:
        if index > self._base.log_index:
            return self._entries[index - self._base.log_index - 1].position
        return self._base if index == self._base.log_index else self._stored.read_position(index)

    def contains_prefix(self, index: int, digest: bytes) -> bool:
        return index <= self.last.log_index and self.get_position(index).digest == digest

    def get_entries(self, first_index: int, last_index: int) -> list[RaftEntry]:
        """Return one nonempty batch that starts at `first_index` and ends at or before `last_index`."""
        base_index = self._base.log_index
        if first_index <= base_index:
            return self._stored.read_entries(first_index, min(last_index, base_index))
        last_index = min(last_index, first_index + MAX_BATCH_ENTRY_COUNT - 1)
        batch = self._entries[first_index - base_index - 1 : last_index - base_index]
        if self.cached_size_bytes <= MAX_BATCH_SIZE_BYTES:
            return batch
        size_bytes = 0
        for count, entry in enumerate(batch):
            size_bytes += len(entry.encoded)
            if count and size_bytes > MAX_BATCH_SIZE_BYTES:
                return batch[:count]
        return batch

    def iterate_entries(self, first_index: int, last_index: int | None = None) -> Iterator[RaftEntry]:
        last_index = self.last.log_index if last_index is None else last_index
        while first_index <= last_index:
            yield from (batch := self.get_entries(first_index, last_index))
            first_index += len(batch)

    def append_entry(self, entry: RaftEntry) -> None:
        self._entries.append(entry)
        self.cached_size_bytes += len(entry.encoded)
        self.last = entry.position

    def truncate_after(self, index: int) -> None:
        self.last = self.get_position(index)
        del self._entries[max(0, index - self._base.log_index) :]
        self.cached_size_bytes = sum(len(entry.encoded) for entry in self._entries)
        if index < self._base.log_index:
            self._base = self.last
        self._is_truncation_pending |= index < self._submitted_index
        self._submitted_index = min(self._submitted_index, index)
        self.durable_index = min(self.durable_index, index)

    def has_unsubmitted_changes(self) -> bool:
        return self._is_truncation_pending or self._submitted_index < self.last.log_index

    def submit_changes(self) -> tuple[int, list[RaftEntry]]:
        """Return the last stored index to keep, and the entries to store after it."""
        kept_index = self._submitted_index
        self._submitted_index = self.last.log_index
        self._is_truncation_pending = False
        return kept_index, self._entries[kept_index - self._base.log_index :]

    def confirm_changes(self) -> None:
        """Take note that the submitted entries, less any truncated since, are durable."""
        self.durable_index = self._submitted_index

    def evict_entries(self, applied_index: int) -> None:
        """Free the memory of entries that can be read from storage and are not about to be applied."""
        is_cache_full = self.cached_size_bytes > MAX_CACHE_SIZE_BYTES
        last_index = self.durable_index if is_cache_full else min(applied_index, self.durable_index)
        count = last_index - self._base.log_index
        if count > 0:
            self._base = self._entries[count - 1].position
            for entry in self._entries[:count]:
                self.cached_size_bytes -= len(entry.encoded)
            del self._entries[:count]
