"""The derived index of the committed leaves that have files."""

import sqlite3
from collections.abc import Callable, Sequence

import msgspec

from egressgate.errors import CorruptStateError, EgressGateError
from egressgate.ledger.log_state import LogState
from egressgate.ledger.payload_file import PayloadFile
from egressgate.signedlog.records import AppendLeaves, decode_record
from egressgate.storage.tables import ScheduleRebuild, Table


class LeafFiles(msgspec.Struct, frozen=True, array_like=True):
    generation: int
    leaf_index: int
    files: tuple[PayloadFile, ...]
    is_refilled: bool  # The leaf came from a mirror, and was committed without its files.


class LogFileIndex:
    """Implements `raft.record_files.FileIndex`. `is_lost` gets a leaf's generation and index."""

    def __init__(self, state_type: type[LogState], is_lost: Callable[[int, int], bool]) -> None:
        self.leaves: tuple[LeafFiles, ...] = ()  # Replaced at each change, so its identity is its version.
        self._state_type = state_type
        self._is_lost = is_lost

    def load_state(
        self, database: sqlite3.Connection, schedule_rebuild: ScheduleRebuild, counts: Sequence[int]
    ) -> None:
        """`counts` has the expected number of rows of each generation."""
        self._table: Table[LeafFiles] = Table(database, schedule_rebuild, "leaf_files", LeafFiles)
        self.leaves = ()
        for generation, count in enumerate(counts):
            if len(rows := self._table.list_values_after(generation, -1, count + 1)) != count:
                raise CorruptStateError(f"the index has {len(rows)} leaves with files, expected {count}")
            self.leaves += tuple(rows)

    def save_state(self) -> None:
        self._table.flush_values()

    def add_record(self, record: AppendLeaves) -> int:
        """Index the leaves of an applied record, and return how many have files."""
        rows = [
            LeafFiles(record.generation, index, tuple(files), is_refilled=record.is_refilled)
            for index, leaf in enumerate(record.leaves, record.start)
            if (files := self._state_type.list_files(leaf))
        ]
        if rows:
            self._table.buffer_values(record.generation, [(row.leaf_index, row) for row in rows])
            self.leaves += tuple(rows)
        return len(rows)

    def truncate_generation(self, generation: int, size: int) -> int:
        """Keep the rows of the first `size` leaves of `generation`, and return their number."""
        self._table.delete_values_after(generation, size - 1)
        self.leaves = tuple(
            row for row in self.leaves if row.generation != generation or row.leaf_index < size
        )
        return sum(row.generation == generation for row in self.leaves)

    def list_applied_files(self, *, includes_refills: bool) -> list[PayloadFile]:
        rows = (row for row in self.leaves if includes_refills or not row.is_refilled)
        return [
            file for row in rows if not self._is_lost(row.generation, row.leaf_index) for file in row.files
        ]

    def list_record_files(self, data: bytes, *, includes_refills: bool) -> list[PayloadFile]:
        try:
            record = decode_record(data)
            if isinstance(record, AppendLeaves) and (includes_refills or not record.is_refilled):
                return [file for leaf in record.leaves for file in self._state_type.list_files(leaf)]
        except EgressGateError:  # Applying the record reports the error.
            pass
        return []
