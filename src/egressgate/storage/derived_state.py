"""The state machine and its database, which are derived from the log and can always be rebuilt from it."""

import contextlib
import logging
import sqlite3
import struct
from typing import Protocol

from egressgate.errors import CorruptStateError
from egressgate.storage.entries import EMPTY_LOG_POSITION, DamagedEntryError, EntryKind, RaftEntry
from egressgate.storage.interfaces import Disk
from egressgate.storage.log_window import LogWindow
from egressgate.storage.sealed import seal, unseal

DATABASE_NAME = "derived.sqlite"
# Every release that changes a stored structure needs a new one. Otherwise an older release would load that
# structure, and save it without its new fields. tests/unit/storage/test_derived_schema.py checks this.
DERIVED_STATE_VERSION = 3
# Corruption that recurs before a replay has finished is a defect or failing hardware; the node stops.
MAX_CONSECUTIVE_REBUILD_COUNT = 3
# The work that a restart may have to replay. Below it, a transaction stays open across batches.
MAX_UNSAVED_ENTRY_COUNT = 4096
# SQLite's error message can quote a damaged schema, which Python then fails to decode.
CORRUPTION_ERRORS = (sqlite3.DatabaseError, UnicodeDecodeError, CorruptStateError)
_APPLICATION_KIND = EntryKind.APPLICATION.value
_APPLIED = struct.Struct(">BQ32s")
_FAILED_WRITE_CODES = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR)
_FAILED_READ_CODES = (sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_CORRUPTFS)

logger = logging.getLogger(__name__)


class StateMachine(Protocol):
    def load_state(self, database: sqlite3.Connection) -> None:
        """Create absent tables, and reset all in-memory state from them. May raise `CorruptStateError`."""

    def apply_record(self, index: int, data: bytes) -> object:
        """Apply one record, deterministically and without a commit. Its proposer gets the result."""

    def finish_batch(self) -> None:
        """Run after each batch of records, before any other task runs."""

    def save_state(self) -> None:
        """Write the state that is held in memory to the database, just before the transaction commits."""


class DerivedState:
    def __init__(self, disk: Disk, state_machine: StateMachine, max_unsaved_size_bytes: int) -> None:
        self._disk = disk
        self._max_unsaved_size_bytes = max_unsaved_size_bytes
        self._state_machine = state_machine
        self._database: sqlite3.Connection | None = None
        self.is_open = False
        self.applied_index = 0
        self.rebuild_count = 0
        self._consecutive_rebuild_count = 0
        self._highest_saved_index = 0
        self._applied_digest = EMPTY_LOG_POSITION.digest
        self._unsaved_entry_count = self._unsaved_size_bytes = 0

    def open_state(self, log: LogWindow) -> None:
        """Load the stored state if it belongs to a prefix of `log`; otherwise start from the empty state."""
        try:
            self._load_database(log)
        except CORRUPTION_ERRORS as error:
            self.discard_state(error)
            self.open_state(log)

    def apply_entries(self, entries: list[RaftEntry]) -> list[tuple[int, object]]:
        """Apply one batch. Return the index and result of each application record."""
        if self._database is None:
            raise CorruptStateError("the derived state is not loaded")
        if self._unsaved_entry_count == 0 and not self._database.in_transaction:
            self._database.execute("BEGIN")
        results = []
        for entry in entries:
            self._unsaved_size_bytes += len(entry.encoded)
            if entry.kind == _APPLICATION_KIND:
                index = entry.position.log_index
                results.append((index, self._state_machine.apply_record(index, entry.get_data())))
        last = entries[-1].position
        self.applied_index, self._applied_digest = last.log_index, last.digest
        self._state_machine.finish_batch()
        self._unsaved_entry_count += len(entries)
        return results

    @property
    def is_save_due(self) -> bool:
        return (
            self._unsaved_entry_count >= MAX_UNSAVED_ENTRY_COUNT
            or self._unsaved_size_bytes >= self._max_unsaved_size_bytes
        )

    def save_state(self) -> None:
        """Commit all applied batches together. Until then a crash loses nothing, because the log has them."""
        if self._database is None or self._unsaved_entry_count == 0:
            return
        if not self._database.in_transaction:
            raise CorruptStateError("SQLite rolled back the transaction of the applied entries")
        self._state_machine.save_state()
        position = _encode_applied(self.applied_index, self._applied_digest)
        self._database.execute("UPDATE raft_applied SET position = ?", (position,))
        self._database.commit()
        self._unsaved_entry_count = self._unsaved_size_bytes = 0
        if self.applied_index > self._highest_saved_index:
            self._highest_saved_index = self.applied_index
            self._consecutive_rebuild_count = 0

    def discard_state(self, cause: Exception | None) -> None:
        """Close the database and delete it, unless `cause` is one that a rebuild cannot cure."""
        self.close_database()
        if isinstance(cause, DamagedEntryError):
            raise cause
        if cause is not None:
            self._consecutive_rebuild_count += 1
            code = getattr(cause, "sqlite_errorcode", 0)
            is_failed_write = code & 0xFF in _FAILED_WRITE_CODES and code not in _FAILED_READ_CODES
            if is_failed_write or self._consecutive_rebuild_count > MAX_CONSECUTIVE_REBUILD_COUNT:
                raise cause
        logger.warning("rebuilding the derived state from the log: %s", cause or "the state machine asked")
        self._disk.delete_database(DATABASE_NAME)
        self.applied_index = 0
        self.rebuild_count += 1

    def close_database(self) -> None:
        database, self._database = self._database, None
        self.is_open = False
        self._unsaved_entry_count = self._unsaved_size_bytes = 0
        if database is not None:
            with contextlib.suppress(sqlite3.DatabaseError):
                database.close()

    def _load_database(self, log: LogWindow) -> None:
        database = self._database = self._disk.open_database(DATABASE_NAME)
        self.is_open = True
        database.execute("BEGIN")
        if database.execute("SELECT 1 FROM sqlite_master").fetchone() is None:
            database.execute("CREATE TABLE raft_applied (position BLOB NOT NULL)")
            database.execute(
                "INSERT INTO raft_applied VALUES (?)", (_encode_applied(0, EMPTY_LOG_POSITION.digest),)
            )
        rows = database.execute("SELECT position FROM raft_applied").fetchall()
        content = unseal(rows[0][0]) if len(rows) == 1 else b""
        if content[:1] != bytes([DERIVED_STATE_VERSION]):
            raise CorruptStateError(f"the database has no applied index of version {DERIVED_STATE_VERSION}")
        _, index, digest = _APPLIED.unpack(content)
        if index > log.durable_index or not log.contains_prefix(index, digest):
            raise CorruptStateError(f"the database's applied index {index} is not in the log")
        self.applied_index = index
        self._state_machine.load_state(database)
        database.commit()


def _encode_applied(index: int, digest: bytes) -> bytes:
    return seal(_APPLIED.pack(DERIVED_STATE_VERSION, index, digest))
