"""A witness's durable state: an append file of checksummed records, and the marker that proves it current.

Each line is `<SHA-256 of the JSON> <JSON>` and replaces the earlier record with the same key. A torn or
corrupt line is skipped, so damage costs only the records that it touches.

The marker holds the hash chain of the lines at the last sync, and a random *marker ID*. A start that finds
that chain in the file keeps the ID. Any other start (a reboot, a restored backup, an empty disk, a corrupt
line) draws a new one, which invalidates every `LogRecord.marker_id` at once.
"""

import asyncio
import contextlib
import logging
from collections.abc import Iterable
from hashlib import sha256
from pathlib import Path
from typing import Literal

import msgspec

from egressgate.api.witness import CosignedTree
from egressgate.errors import UnavailableError, UpgradeNeededError
from egressgate.ledger.chain import RosterNotes
from egressgate.node.environment import Environment
from egressgate.storage.files import read_checksummed_file
from egressgate.storage.interfaces import File
from egressgate.storage.unreadable_pages import clear_unreadable_pages

STATE_FILE_NAME = "witness.jsonl"
SNAPSHOT_FILE_NAME = "witness.jsonl.new"
# The file is rewritten when it exceeds both this size and this multiple of its last snapshot.
MIN_COMPACTION_SIZE_BYTES = 2**20
COMPACTION_FACTOR = 4
# How long a record that no reply depends on may wait for another record's sync.
MAX_WRITE_DELAY_SECONDS = 1.0

logger = logging.getLogger(__name__)


class _JournalRecord(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, tag_field="type"):
    format: Literal[1, 2] = 1
    origin: str


class ChainRecord(_JournalRecord, frozen=True, kw_only=True, tag="chain"):
    """A site's longest roster chain. `origin` is that of generation 0."""

    roster_notes: RosterNotes


class Conflict(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Two signed checkpoints of one log that the witness could not reconcile.

    With equal sizes, the two notes prove a fork. Otherwise `refused` came with an invalid consistency proof,
    and the log's entries decide whether it is one.
    """

    is_same_size: bool
    accepted: str
    refused: str
    is_abandoned: bool = False  # `accepted` had no known quorum, and a witnessed checkpoint has replaced it.


class LogRecord(_JournalRecord, frozen=True, kw_only=True, tag="log"):
    format: Literal[1, 2] = 2
    marker_id: str | None = None  # The marker under which the witness last caught up on this log.
    cosigned: str | None = None  # The note of the largest tree that this witness cosigned.
    witnessed: str | None = None  # The note of the largest tree known to have reached its witness quorum.
    conflicts: tuple[Conflict, ...] = ()
    earlier_trees: tuple[CosignedTree, ...] = ()  # The last ones that `cosigned` extends, oldest first.
    replaced_trees: tuple[CosignedTree, ...] = ()  # Those before an adoption. They may be of another branch.


Record = ChainRecord | LogRecord


class _Marker(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    marker_id: str
    heads: list[str]  # Two while a snapshot replaces the file, since a crash may leave either.
    format: Literal[1] = 1


_record_decoder: msgspec.json.Decoder[Record] = msgspec.json.Decoder(Record)


class WitnessStore:
    """`put_record` is synchronous, so a caller's check and write are atomic. `run` is the only writer."""

    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._disk = environment.disk
        self._lines: dict[tuple[bool, str], bytes] = {}  # The current line of every record.
        self._pending_keys: set[tuple[bool, str]] = set()
        self._head = ""
        self._snapshot_size_bytes = 0
        self._put_count = 0
        self._durable_count = 0
        self._is_stopped = False
        self._write_requested = asyncio.Event()
        self._write_finished = asyncio.Event()  # Replaced after each write.
        self.marker_id = ""
        self.damaged_line_count = 0
        self.sync_count = 0

    async def load_records(self) -> list[Record]:
        """Read the file, choose the marker ID, and rewrite the file durably without any damaged lines."""
        file = self._disk.open_file(STATE_FILE_NAME)
        with contextlib.closing(file):
            await clear_unreadable_pages(file, STATE_FILE_NAME)
            data = file.read(0, file.get_size_bytes())
        records = {}
        heads = {self._head}
        for line in data.splitlines(keepends=True):
            record = _decode_line(line)
            if record is None:
                self.damaged_line_count += 1
                continue
            records[_get_key(record)] = record
            self._lines[_get_key(record)] = line
            self._head = _extend_head(self._head, [line])
            heads.add(self._head)
        if self.damaged_line_count:
            logger.warning("skipped %d torn or corrupt lines of %s", self.damaged_line_count, STATE_FILE_NAME)

        marker = self._read_marker()
        if marker is not None and not heads.isdisjoint(marker.heads):
            self.marker_id = marker.marker_id
        else:
            logger.info("no marker matches %s: each log catches up before it is served", STATE_FILE_NAME)
            self.marker_id = self._environment.random.randbytes(16).hex()
        await self._write_snapshot()
        return list(records.values())

    def put_record(self, record: Record) -> int:
        """Queue `record`, and return the sequence number to pass to `wait_until_durable`."""
        if not self._pending_keys:
            loop = asyncio.get_running_loop()
            self._write_timer = loop.call_later(MAX_WRITE_DELAY_SECONDS, self._write_requested.set)
        body = msgspec.json.encode(record)
        self._lines[_get_key(record)] = b"%b %b\n" % (sha256(body).hexdigest().encode(), body)
        self._pending_keys.add(_get_key(record))
        self._put_count += 1
        return self._put_count

    async def wait_until_durable(self, sequence_number: int) -> None:
        while self._durable_count < sequence_number:
            if self._is_stopped:
                raise UnavailableError("the witness's storage has stopped")
            self._write_requested.set()
            await self._write_finished.wait()

    async def run(self) -> None:
        """Write queued records until cancelled. All that arrive during one sync share the next."""
        file = self._disk.open_file(STATE_FILE_NAME)
        try:
            while True:
                await self._write_requested.wait()
                self._write_requested.clear()
                if not self._pending_keys:
                    continue
                self._write_timer.cancel()
                keys, self._pending_keys, put_count = self._pending_keys, set(), self._put_count
                max_size_bytes = max(MIN_COMPACTION_SIZE_BYTES, COMPACTION_FACTOR * self._snapshot_size_bytes)
                if file.get_size_bytes() < max_size_bytes:
                    self._head = await self._append_lines(file, self._head, keys)
                    self._write_marker(self._head)
                else:
                    await self._write_snapshot()
                    file.close()
                    file = self._disk.open_file(STATE_FILE_NAME)
                self._durable_count = put_count
                self._write_finished.set()
                self._write_finished = asyncio.Event()
        finally:
            self._is_stopped = True
            self._write_finished.set()
            file.close()

    async def _append_lines(self, file: File, head: str, keys: Iterable[tuple[bool, str]]) -> str:
        # Chains sort first, so no prefix of a write marks a log as caught up without the chain it adopted.
        lines = [self._lines[key] for key in sorted(keys)]
        file.append(b"".join(lines))
        await file.sync()
        self.sync_count += 1
        return _extend_head(head, lines)

    async def _write_snapshot(self) -> None:
        snapshot = self._disk.open_file(SNAPSHOT_FILE_NAME)
        try:
            snapshot.truncate(0)
            head = await self._append_lines(snapshot, "", self._lines)
            self._snapshot_size_bytes = snapshot.get_size_bytes()
        finally:
            snapshot.close()
        self._write_marker(self._head, head)
        self._disk.replace_file(SNAPSHOT_FILE_NAME, STATE_FILE_NAME)
        self._write_marker(head)
        self._head = head

    def _write_marker(self, *heads: str) -> None:
        self._disk.write_marker(msgspec.json.encode(_Marker(self.marker_id, list(heads))))

    def _read_marker(self) -> _Marker | None:
        try:
            return msgspec.json.decode(self._disk.read_marker() or b"", type=_Marker)
        except (msgspec.DecodeError, UnicodeDecodeError):
            return None


def read_stored_records(directory: Path) -> list[Record]:
    """Return the current intact records in a data directory, without changing it."""
    return decode_records(read_checksummed_file(directory / STATE_FILE_NAME))


def decode_records(data: bytes) -> list[Record]:
    lines = data.splitlines(keepends=True)
    return list({_get_key(record): record for record in filter(None, map(_decode_line, lines))}.values())


def find_damaged_line(data: bytes) -> int | None:
    """Return the number of the first damaged line. A torn last line is not damaged."""
    lines = enumerate(data.splitlines(keepends=True), 1)
    return next((number for number, line in lines if line.endswith(b"\n") and not _decode_line(line)), None)


def _get_key(record: Record) -> tuple[bool, str]:
    return isinstance(record, LogRecord), record.origin


def _decode_line(line: bytes) -> Record | None:
    checksum, _, body = line.partition(b" ")
    if not body.endswith(b"\n") or sha256(body[:-1]).hexdigest().encode() != checksum:
        return None
    try:
        return _record_decoder.decode(body)
    except msgspec.DecodeError as error:
        raise UpgradeNeededError(f"{STATE_FILE_NAME} has a record in an unknown format: {error}") from error


def _extend_head(head: str, lines: Iterable[bytes]) -> str:
    for line in lines:
        head = sha256(head.encode() + line.partition(b" ")[0]).hexdigest()
    return head
