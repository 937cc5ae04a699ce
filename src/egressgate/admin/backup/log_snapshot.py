"""Reads a replica's log as its next start would, without changing it and while the replica may be running."""

import contextlib
import os
import sqlite3
import tempfile
from collections.abc import Container, Iterator
from pathlib import Path

from egressgate.admin.backup.file_view import FileView, SourceChangedError
from egressgate.errors import CorruptStateError
from egressgate.node.event_loop import run_event_loop
from egressgate.shard.log_rewrite import NEW_ENTRY_FILE_NAME, NEW_INDEX_FILE_NAME
from egressgate.storage.derived_state import StateMachine
from egressgate.storage.entries import DamagedEntryError, EntryKind
from egressgate.storage.log_file import SLOT_SIZE_BYTES, LogFile
from egressgate.storage.sealed import unseal

_MAX_UNSAVED_BYTES = 16 * 2**20  # Bounds the rows that a state machine buffers.


class LogSnapshot:
    """`entries` loses any torn tail. `index` is a temporary copy with a slot for each remaining entry."""

    def __init__(self, entries: FileView, index: FileView, stack: contextlib.ExitStack) -> None:
        self.entries = entries
        self.index = FileView.from_file(stack.enter_context(tempfile.TemporaryFile()))  # noqa: SIM115
        for block in index.iterate_blocks():
            self.index.append(block)
        # The empty name selects a temporary file, so the derived state need not fit in memory.
        self._database = stack.enter_context(contextlib.closing(sqlite3.connect("")))
        self._log = LogFile(entries, self.index)
        run_event_loop(self._log.open_log())
        self.damaged_index: int | None = None
        with contextlib.suppress(CorruptStateError):  # An entry that has a slot was durable, and is not torn.
            unseal(index.read(self.index.get_size_bytes(), SLOT_SIZE_BYTES))
            self.damaged_index = self._log.last.log_index + 1

    @property
    def last_index(self) -> int:
        return self._log.last.log_index

    def contains_prefix(self, index: int, digest: bytes) -> bool:
        with contextlib.suppress(DamagedEntryError):
            return index <= self.last_index and self._log.read_position(index).digest == digest
        return False

    def read_record(self, index: int) -> bytes:
        return self._log.read_entries(index, index)[0].get_data()

    def iterate_records(self, repaired_indexes: Container[int] | None = None) -> Iterator[tuple[int, bytes]]:
        """Yield each record with its index, committed or not, and set `damaged_index`.

        A Raft log ends at its first damage. A shard, which has `repaired_indexes`, skips each damaged record.
        """
        index, last_index = 1, self.last_index
        while index <= self.last_index:
            try:
                entries = self._log.read_entries(index, last_index)
            except DamagedEntryError as error:
                if error.index > index:
                    last_index = error.index - 1
                    continue
                if index not in (repaired_indexes or ()):
                    self.damaged_index = min(index, self.damaged_index or index)
                if repaired_indexes is None:
                    return
                index, last_index = index + 1, self.last_index
                continue
            for entry in entries:
                if entry.kind == EntryKind.APPLICATION:
                    yield entry.position.log_index, entry.get_data()
            index, last_index = index + len(entries), self.last_index

    def replay_records(
        self, state_machine: StateMachine, repaired_indexes: Container[int] | None = None
    ) -> None:
        state_machine.load_state(self._database)
        unsaved_bytes = 0
        for index, data in self.iterate_records(repaired_indexes):
            state_machine.apply_record(index, data)
            if (unsaved_bytes := unsaved_bytes + len(data)) > _MAX_UNSAVED_BYTES:
                state_machine.save_state()
                unsaved_bytes = 0

    def require_unchanged(self) -> None:
        """Raise if Raft has replaced a suffix. The last entry's digest covers all earlier entries."""
        if (last_index := self._log.last.log_index) and not self._log.is_entry_intact(last_index):
            raise SourceChangedError


@contextlib.contextmanager
def open_live_log(entry_path: Path, index_path: Path) -> Iterator[LogSnapshot]:
    """A shard's compaction renames a new log, and then its index, over the old ones, which stay readable."""
    with contextlib.ExitStack() as stack:
        entry_file = stack.enter_context(entry_path.open("rb"))
        new_index_path = index_path.with_name(NEW_INDEX_FILE_NAME)
        if new_index_path.exists() and not entry_path.with_name(NEW_ENTRY_FILE_NAME).exists():
            index_path = new_index_path
        try:
            index = FileView.from_file(stack.enter_context(index_path.open("rb")))
        except FileNotFoundError:  # `LogSnapshot` derives the slots from the entries.
            index = FileView(entry_file.fileno(), 0, 0)
        # The index is measured first, so the entry of each slot is in the range.
        entries = FileView.from_file(entry_file)
        if not os.path.samestat(os.fstat(entry_file.fileno()), entry_path.stat()):
            raise SourceChangedError
        yield LogSnapshot(entries, index, stack)
