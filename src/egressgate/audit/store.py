"""An auditor's state directory: its copy of both logs, and the fork evidence that it has found.

Any number of processes may share one directory. Every write is one transaction, and a log grows only by
compare-and-swap on its size, so the stored high-water marks never move back and never hold two histories.
Signatures and digests reveal damage to the logs, and checksums reveal damage to the other records.
"""

import hashlib
import os
import sqlite3
import tempfile
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec

from egressgate.audit.findings import Finding, LogName
from egressgate.audit.fork_evidence import ForkEvidence, describe_fork, read_checkpoint
from egressgate.errors import CorruptStateError, InputError, UnavailableError, UpgradeNeededError
from egressgate.ledger.chain import Trust
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.roster import MAX_CLOCK_SKEW_SECONDS
from egressgate.storage.files import create_directory, sync_directory, write_file

STORE_VERSION = 1
BUSY_TIMEOUT_SECONDS = 60.0

# A "provisional-receipt" repeats a "receipt" that only the shard has served. If the gate commits another, it
# becomes a "superseded-receipt", which no report uses, but which remains evidence of the shard's claim.
RecordKind = Literal[
    "receipt",
    "provisional-receipt",
    "superseded-receipt",
    "journal",
    "site-checkpoint",
    "model-checkpoint",
    "erasure",
    "gate-findings",
    "journal-sends",
    "observations",
    "replay",
]
Record = TypeVar("Record", bound=msgspec.Struct)

_SCHEMA = f"""
BEGIN;
CREATE TABLE trust (anchors BLOB NOT NULL);
CREATE TABLE heads (log TEXT, generation INT, size INT, checkpoint BLOB, PRIMARY KEY (log, generation));
CREATE TABLE leaves (
    log TEXT, generation INT, leaf_index INT, entry BLOB, payload BLOB, UNIQUE (log, generation, leaf_index)
);
CREATE TABLE records (kind TEXT, generation INT, number INT, data BLOB, UNIQUE (kind, generation, number));
PRAGMA user_version = {STORE_VERSION};
COMMIT;
PRAGMA journal_mode = WAL;
"""
# The triggers clear a changed record's checksum, also for a writer of 0.5.0, which computes none.
_CHECKSUM_TRIGGERS = "".join(
    f"CREATE TRIGGER IF NOT EXISTS clear_checksum_after_{event} AFTER {event} ON records BEGIN DELETE FROM "
    f"checksums WHERE kind = {row}.kind AND generation = {row}.generation AND number = {row}.number; END;"
    for event, row in (("insert", "new"), ("update", "old"), ("delete", "old"))
)
_CHECKSUM_SCHEMA = f"""
BEGIN IMMEDIATE;
CREATE TABLE IF NOT EXISTS checksums (
    kind TEXT, generation INT, number INT, checksum INT, PRIMARY KEY (kind, generation, number)
) WITHOUT ROWID;
{_CHECKSUM_TRIGGERS}
COMMIT;
"""
_ADD_RECORD = "INSERT OR IGNORE INTO records VALUES (?, ?, ?, ?)"
_DELETE_RECORD = "DELETE FROM records WHERE kind = ? AND generation = ? AND number = ?"
_ADD_CHECKSUMS = (
    "INSERT INTO checksums SELECT kind, generation, number, crc32(data) "
    "FROM records NATURAL LEFT JOIN checksums WHERE checksum IS NULL"
)
_DAMAGED_KINDS = (
    "SELECT kind FROM records NATURAL JOIN checksums WHERE typeof(data) != 'blob' OR checksum != crc32(data)"
)
_LEAF_RANGE = (
    "FROM leaves WHERE log = ? AND generation = ? AND leaf_index >= ? AND leaf_index < ? ORDER BY leaf_index"
)


class StoreUnavailableError(UnavailableError):
    """The auditor cannot use its own state. It says nothing about any other party."""


class AuditStore:
    def __init__(
        self, directory: Path, trust: Trust, lock_timeout_seconds: float = BUSY_TIMEOUT_SECONDS
    ) -> None:
        self.directory = directory
        self._evidence_directory = directory / "evidence"
        create_directory(directory.parent)
        create_directory(directory, 0o700)
        path = directory / "audit.sqlite3"
        with self._translate_errors():
            self._create_database(path)
            self._connection = sqlite3.connect(path, timeout=lock_timeout_seconds, isolation_level=None)
            try:
                self._initialize_database(msgspec.json.encode(trust))
            except BaseException:
                self.close()
                raise

    def close(self) -> None:
        self._connection.close()

    def verify_integrity(self) -> None:
        """Raise `CorruptStateError` if a record or an index is damaged. The cost is linear in the records."""
        for table in ("heads", "records"):
            for (result,) in self._query_rows(f"PRAGMA integrity_check({table})"):
                if result != "ok":
                    raise self.create_corruption_error(result)
        for (kind,) in self._query_rows(_DAMAGED_KINDS):
            raise self.create_corruption_error(f"a record of kind {kind!r} fails its checksum")

    def list_heads(self, log: LogName) -> list[tuple[int, int, bytes]]:
        """Return the generation, size and checkpoint of each stored high-water mark."""
        statement = "SELECT generation, size, CAST(ifnull(checkpoint, '') AS BLOB) FROM heads WHERE log = ?"
        return list(self._query_rows(statement, log))

    def update_checkpoints(self, log: LogName, merge_note: Callable[[int, int, bytes], bytes]) -> None:
        """Durably replace the note of each of `list_heads`. Without a change, no write lock is taken."""
        if all(merge_note(*head) == head[2] for head in self.list_heads(log)):
            return
        with self._open_transaction("IMMEDIATE"):
            rows = [(merge_note(*head), log, head[0]) for head in self.list_heads(log)]
            self._connection.executemany(
                "UPDATE heads SET checkpoint = ? WHERE log = ? AND generation = ?", rows
            )

    def read_leaves(self, log: LogName, generation: int, start: int, end: int) -> Iterator[Leaf]:
        # One flipped bit can change a blob to text or to NULL.
        columns = "CAST(ifnull(entry, '') AS BLOB), CAST(ifnull(payload, '') AS BLOB)"
        statement = f"SELECT {columns} {_LEAF_RANGE}"
        return (Leaf(*row) for row in self._query_rows(statement, log, generation, start, end))

    def read_entries(self, log: str, generation: int, start: int, end: int) -> Iterator[tuple[bytes, int]]:
        """Return each entry's bytes and the size of its payload."""
        return self._query_rows(f"SELECT entry, length(payload) {_LEAF_RANGE}", log, generation, start, end)

    def read_receipts(self, generation: int, after_size: int, last_size: int) -> Iterator[bytes]:
        return (note for _, note in self._read_records("receipt", generation, after_size, last_size))

    def commit_receipts(
        self, generation: int, after_size: int, notes: dict[int, bytes], read_time: Callable[[bytes], int]
    ) -> None:
        """Durably replace the provisional receipts above `after_size` with the gate's `notes`, by size.

        A refilled shard signs again at a later time. So the gate's earlier receipts are kept, and so is a
        provisional one that precedes the gate's by more than the clocks can differ.
        """
        span = (generation, after_size, max(notes))
        added_notes = self._omit_redating_receipts(generation, after_size, notes, read_time)
        is_stored = added_notes.items() <= dict(self._read_records("receipt", *span)).items()
        if is_stored and not list(self._read_records("provisional-receipt", *span)):
            return  # An audit that finds nothing new takes no write lock.
        with self._open_transaction("IMMEDIATE"):
            for size, note in list(self._read_records("provisional-receipt", *span)):
                self._connection.execute(_DELETE_RECORD, ("provisional-receipt", generation, size))
                covering_note = notes[min(each for each in notes if each >= size)]
                if read_time(note) + MAX_CLOCK_SKEW_SECONDS < read_time(covering_note):
                    continue
                self._connection.execute(_DELETE_RECORD, ("receipt", generation, size))
                if notes.get(size) != note:
                    self._connection.execute(_ADD_RECORD, ("superseded-receipt", generation, size, note))
            stored = dict(self._read_records("receipt", *span))
            rows = [
                (generation, size, note)
                for size, note in added_notes.items()
                if size not in stored or (stored[size] != note and read_time(note) < read_time(stored[size]))
            ]
            self._connection.executemany("REPLACE INTO records VALUES ('receipt', ?, ?, ?)", rows)

    def _omit_redating_receipts(
        self, generation: int, after_size: int, notes: dict[int, bytes], read_time: Callable[[bytes], int]
    ) -> dict[int, bytes]:
        """Omit each note that precedes a committed, covering receipt by at most `MAX_CLOCK_SKEW_SECONDS`.

        A refilled gate has the receipts that it had skipped, and may have another shard replica's times.
        """
        statement = (
            "SELECT number, data FROM records AS r WHERE kind = 'receipt' AND generation = ? AND number >= ? "
            "AND NOT EXISTS (SELECT 1 FROM records WHERE kind = 'provisional-receipt' "
            "AND generation = r.generation AND number = r.number) ORDER BY number LIMIT 1"
        )
        stored = dict(self._read_records("receipt", generation, after_size, max(notes)))
        return {
            size: note
            for size, note in notes.items()
            if stored.get(size) == note
            or not any(
                0 < read_time(covering_note) - read_time(note) <= MAX_CLOCK_SKEW_SECONDS
                for _, covering_note in list(self._query_rows(statement, generation, size))
            )
        }

    def add_provisional_receipts(self, generation: int, notes: dict[int, bytes]) -> None:
        """Durably add those of the shard's `notes`, by size, that follow every stored receipt."""
        statement = "SELECT coalesce(max(number), 0) FROM records WHERE kind = 'receipt' AND generation = ?"
        with self._open_transaction("IMMEDIATE"):
            (stored_size,) = self._connection.execute(statement, (generation,)).fetchone()
            rows = [
                (kind, generation, size, note)
                for size, note in notes.items()
                for kind in ("receipt", "provisional-receipt")
                if size > stored_size
            ]
            self._connection.executemany(_ADD_RECORD, rows)

    def _read_records(
        self, kind: RecordKind, generation: int, after_number: int, last_number: int
    ) -> Iterator[tuple[int, bytes]]:
        statement = (
            "SELECT number, data FROM records WHERE kind = ? AND generation = ? "
            "AND number > ? AND number <= ? ORDER BY number"
        )
        return self._query_rows(statement, kind, generation, after_number, last_number)

    def stage_leaves(self, log: LogName, start: int, leaves: Iterable[Leaf]) -> None:
        """Hold leaves that no checkpoint covers yet, in a table that only this connection can see."""
        rows = ((log, index, leaf.entry, leaf.payload) for index, leaf in enumerate(leaves, start))
        with self._open_transaction("DEFERRED"):
            self._connection.executemany("INSERT INTO staged VALUES (?, ?, ?, ?)", rows)

    def discard_staged(self, log: LogName) -> None:
        with self._open_transaction("DEFERRED"):
            self._connection.execute("DELETE FROM staged WHERE log = ?", (log,))

    def commit_leaves(
        self, log: LogName, generation: int, start: int, end: int, checkpoint: bytes, last_page: list[Leaf]
    ) -> bool:
        """Durably append the staged leaves and `last_page`, unless the stored size is no longer `start`."""
        with self._open_transaction("IMMEDIATE"):
            sizes = {stored_generation: size for stored_generation, size, _ in self.list_heads(log)}
            if sizes.get(generation, 0) != start:
                return False
            if (page_start := end - len(last_page)) > start:
                self._connection.execute(
                    "INSERT INTO leaves SELECT log, ?, leaf_index, entry, payload FROM staged WHERE log = ?",
                    (generation, log),
                )
            rows = [
                (log, generation, index, leaf.entry, leaf.payload)
                for index, leaf in enumerate(last_page, page_start)
            ]
            self._connection.executemany("INSERT INTO leaves VALUES (?, ?, ?, ?, ?)", rows)
            self._connection.execute(
                "REPLACE INTO heads VALUES (?, ?, ?, ?)", (log, generation, end, checkpoint)
            )
        return True

    def list_records(self, kind: RecordKind) -> list[tuple[int, int, bytes]]:
        """Return the generation, number and data of each record, in increasing order."""
        statement = "SELECT generation, number, data FROM records WHERE kind = ? ORDER BY generation, number"
        return list(self._query_rows(statement, kind))

    def add_records(
        self, kind: RecordKind, records: list[tuple[int, int, bytes]], *, replaces_earlier: bool = False
    ) -> None:
        """Durably add each record whose generation and number are new, or with `replaces_earlier`, all."""
        with self._open_transaction("IMMEDIATE"):
            if replaces_earlier:
                self._connection.executemany(_DELETE_RECORD, [(kind, *record[:2]) for record in records])
            self._connection.executemany(_ADD_RECORD, [(kind, *record) for record in records])

    def replace_record(self, kind: RecordKind, generation: int, number: int, data: bytes) -> None:
        self.update_record(kind, generation, number, lambda _: data)

    def update_record(
        self, kind: RecordKind, generation: int, number: int, update: Callable[[bytes | None], bytes]
    ) -> None:
        """Durably replace a record, or its absence, by the result of `update`, in one transaction."""
        with self._open_transaction("IMMEDIATE"):
            data = update(dict(self._read_records(kind, generation, number - 1, number)).get(number))
            self._connection.execute(
                "REPLACE INTO records VALUES (?, ?, ?, ?)", (kind, generation, number, data)
            )

    def decode_record(self, data: bytes | None, record_type: type[Record]) -> Record:
        """Return the default of `record_type` for an absent record."""
        try:
            return record_type() if data is None else msgspec.msgpack.decode(data, type=record_type)
        except msgspec.DecodeError as error:
            raise self.create_corruption_error(error) from error

    def restore_payloads(self, generation: int, payloads: dict[int, bytes]) -> None:
        """Durably add verified `payloads`, by index, to leaves of the site log."""
        statement = "UPDATE leaves SET payload = ? WHERE log = 'site' AND generation = ? AND leaf_index = ?"
        with self._open_transaction("IMMEDIATE"):
            self._connection.executemany(
                statement, [(data, generation, index) for index, data in payloads.items()]
            )

    def delete_record(self, kind: RecordKind, generation: int, number: int) -> None:
        with self._open_transaction("IMMEDIATE"):
            self._connection.execute(_DELETE_RECORD, (kind, generation, number))

    def swap_journal_state(self, member_id: int, expected: bytes | None, data: bytes) -> bool:
        """Durably replace a journal's state, unless another process has changed it from `expected`."""
        with self._open_transaction("IMMEDIATE"):
            cursor = self._connection.execute(
                "INSERT INTO records VALUES ('journal', 0, ?, ?) "
                "ON CONFLICT (kind, generation, number) DO UPDATE SET data = excluded.data WHERE data = ?",
                (member_id, data, expected),
            )
        return cursor.rowcount == 1

    def save_evidence(self, evidence: ForkEvidence) -> None:
        """Keep the first evidence for each origin. Every later audit reports it for as long as it exists."""
        origin = read_checkpoint(evidence.shorter_checkpoint.encode()).origin
        digest = hashlib.sha256(origin.encode()).hexdigest()[:16]
        path = self._evidence_directory / f"fork-{evidence.log}-{digest}.json"
        if not path.exists():
            write_file(path, msgspec.json.encode(evidence) + b"\n")

    def read_evidence(self) -> dict[Path, ForkEvidence]:
        try:
            return {
                path: msgspec.json.decode(path.read_bytes(), type=ForkEvidence)
                for path in sorted(self._evidence_directory.glob("fork-*.json"))
            }
        except msgspec.DecodeError as error:
            raise self.create_corruption_error(f"a file of fork evidence: {error}") from error

    def save_acknowledgement(self, note: str) -> None:
        data = note.encode()
        write_file(
            self.directory / "acknowledgements" / f"{hashlib.sha256(data).hexdigest()[:16]}.note", data
        )

    def read_acknowledgements(self) -> list[str]:
        paths = sorted(self.directory.glob("acknowledgements/*.note"))
        return [path.read_text("utf-8", errors="replace") for path in paths]

    def list_forks(self, log: LogName | None = None) -> list[Finding]:
        return [
            describe_fork(evidence, str(path))
            for path, evidence in self.read_evidence().items()
            if log in (None, evidence.log)
        ]

    def create_corruption_error(self, cause: object) -> CorruptStateError:
        return CorruptStateError(
            f"the auditor's state in {self.directory} is damaged ({cause}); restore it from a backup, or "
            "move it aside to audit again without the earlier high-water marks"
        )

    def _create_database(self, path: Path) -> None:
        """Link a complete database to `path` unless one exists, so that an empty one is always damage."""
        has_write_ahead_log = path.with_name(f"{path.name}-wal").exists()
        if path.exists():
            return
        if has_write_ahead_log:
            raise self.create_corruption_error(f"{path.name} is missing beside its write-ahead log")
        with tempfile.TemporaryDirectory(dir=self.directory) as temporary_directory:
            temporary_path = Path(temporary_directory, path.name)
            with closing(sqlite3.connect(temporary_path)) as connection:
                connection.executescript(_SCHEMA)
            with suppress(FileExistsError):  # A concurrent audit was first.
                os.link(temporary_path, path)
        sync_directory(self.directory)

    def _initialize_database(self, anchors: bytes) -> None:
        (version,) = self._connection.execute("PRAGMA user_version").fetchone()
        if version > STORE_VERSION:
            raise UpgradeNeededError(f"upgrade needed: the state in {self.directory} has format {version}")
        if version == 0:
            raise self.create_corruption_error("its database is empty")
        self._connection.execute("PRAGMA journal_mode = WAL")
        self._connection.execute("PRAGMA synchronous = FULL")
        stored = self._connection.execute("SELECT anchors FROM trust").fetchone()
        if stored is None:
            self._connection.execute("INSERT INTO trust VALUES (?)", (anchors,))
        elif stored != (anchors,):
            raise InputError(f"the state in {self.directory} belongs to the logs of another trust file")
        self._connection.create_function("crc32", 1, zlib.crc32)
        if not self._connection.execute("PRAGMA table_info(checksums)").fetchall():
            self._connection.executescript(_CHECKSUM_SCHEMA)
            self._connection.execute(_ADD_CHECKSUMS)
        self._connection.execute("CREATE TEMP TABLE staged (log, leaf_index, entry, payload)")

    def _query_rows(self, statement: str, *parameters: object) -> Iterator[Any]:
        with self._translate_errors():
            yield from iter(self._connection.execute(statement, parameters).fetchone, None)

    @contextmanager
    def _open_transaction(self, mode: str) -> Iterator[None]:
        with self._translate_errors(), self._connection:
            self._connection.execute(f"BEGIN {mode}")
            yield
            if mode == "IMMEDIATE":  # The other mode writes only to `staged`.
                self._connection.execute(_ADD_CHECKSUMS)

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.OperationalError as error:
            raise StoreUnavailableError(
                f"cannot use the auditor's state in {self.directory}: {error}"
            ) from error
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:  # SQLite quotes a damaged schema.
            raise self.create_corruption_error(error) from error
