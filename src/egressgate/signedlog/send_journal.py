"""The send journal: a replica's own record of each request that it sends across the boundary.

The file is text. Its first line is `egressgate-send-journal/v1 <journal ID> <CRC-32>`. Each later line is a
CRC-32 in hexadecimal, a space, and a JSON `SendRecord`. A damaged line is skipped, which leaves a gap in the
sequence. An auditor reads each line once, so an unreadable page is an error, unless the start has skipped it.

Rechecks and retries repeat the same bytes. So a record may cover several requests, and states the maximum
before the first of them is sent. The journal never understates what has left.
"""

import asyncio
import contextlib
import itertools
import mmap
import random
import re
import zlib
from collections.abc import Iterator
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from egressgate.api.gate import MAX_RECORD_AGE_SECONDS, JournalReply, SendRecord
from egressgate.api.log import PAGE_SIZE_BYTES
from egressgate.errors import UnavailableError, UpgradeNeededError
from egressgate.storage.interfaces import Disk

JOURNAL_FILE_NAME = "send-journal"
_HEADER_PATTERN = re.compile(rb"(egressgate-send-journal/v([0-9]+) ([0-9a-f]{32})) ([0-9a-f]{8})\n")
_EDGE_SIZE_BYTES = 64 * 1024  # More than the longest line, so that opening reads a bounded amount.
_MAX_EARLIER_NOTES_LENGTH = _EDGE_SIZE_BYTES // 2  # In one record.
_ZEROED_BLOCK = bytes(4096)  # `dd bs=4096 conv=noerror,sync` writes it for an unreadable block.
MAX_SEND_COUNT = 1024
_MAX_OPEN_RECORD_COUNT = 64


@dataclass(slots=True)
class _OpenRecord:
    time_seconds: int
    max_send_count: int
    send_count: int = 1


class SendJournal:
    def __init__(self, disk: Disk, random_source: random.Random) -> None:
        self._file = disk.open_file(JOURNAL_FILE_NAME)
        if self._file.get_size_bytes() == 0:
            text = b"egressgate-send-journal/v1 %s" % random_source.randbytes(16).hex().encode()
            self._file.append(b"%s %08x\n" % (text, zlib.crc32(text)))
        self._journal_id = _parse_journal_id(self._file.read_with_zero_fill(0, mmap.PAGESIZE))
        self._skipped_offset = 0  # An unreadable page before it is served as a gap.
        self.next_sequence = self._resume_writing()
        self._open_records: dict[tuple[str, bytes, int | None], _OpenRecord] = {}  # Oldest first.
        self._last_roster_note: str | None = None
        self._last_signed_root: bytes | None = None
        self._errors: list[OSError] = []
        self._has_failed = asyncio.Event()
        self._sync_lock = asyncio.Lock()
        self._synced_sequence = -1  # From 0 on, the header and every record before it are durable.
        self.sync_seconds = 0.0  # Of the last complete sync, or of a later cancelled one that took longer.

    def _resume_writing(self) -> int:
        """Make the file end in a complete line on a writable page, and return the next sequence number."""
        size_bytes, skipped_count = self._file.get_size_bytes(), 0
        offset = max(0, size_bytes - _EDGE_SIZE_BYTES)
        try:
            tail = self._file.read(offset, _EDGE_SIZE_BYTES)
        except OSError:
            # The unreadable records stay in the file. Their numbers are skipped, so audits report a gap.
            tail, self._skipped_offset = self._file.read_with_zero_fill(offset, _EDGE_SIZE_BYTES), size_bytes
            if not _parse_lines(tail.removesuffix(b"\n").rpartition(b"\n")[2]):
                skipped_count = size_bytes
                self._file.truncate(size_bytes + -size_bytes % mmap.PAGESIZE)
        damaged_lines = itertools.takewhile(lambda line: not _parse_lines(line), reversed(tail.split(b"\n")))
        if any(_ZEROED_BLOCK in line for line in damaged_lines):
            skipped_count = size_bytes  # Unlike a torn write, it may have replaced records of sent requests.
        if skipped_count or not tail.endswith(b"\n"):
            self._file.append(b"\n")
        records = _parse_lines(tail)
        return (records[-1].sequence + 1 if records else 0) + skipped_count

    def record_request(self, record: SendRecord) -> None:
        """Append `record`, unless an earlier record still covers the request that it describes."""
        if record.chunk_digests:  # An audit dates a file's delivery by its last request.
            self._append_record(replace(record, is_file_complete=False))
            return
        key, max_send_count = (record.url, record.sha256, record.wire_size_bytes), 1
        if (previous := self._open_records.get(key)) is not None:
            is_recent = 0 <= record.time - previous.time_seconds < MAX_RECORD_AGE_SECONDS
            if is_recent and previous.send_count < previous.max_send_count:
                previous.send_count += 1
                return
            # The next maximum follows the observed rate, which keeps the overstatement small.
            max_send_count = min(previous.send_count * (2 if is_recent else 1), MAX_SEND_COUNT)
            del self._open_records[key]
        self._append_record(replace(record, max_send_count=max_send_count))
        self._open_records[key] = _OpenRecord(record.time, max_send_count)
        if len(self._open_records) > _MAX_OPEN_RECORD_COUNT:
            del self._open_records[next(iter(self._open_records))]

    def record_completion(self, record: SendRecord, time_seconds: int) -> None:
        """Append that the shard had the whole file after the request of `record`."""
        self._append_record(
            replace(
                record,
                sequence=self.next_sequence,
                time=time_seconds,
                max_send_count=0,
                roster_note=self._last_roster_note,
                is_file_complete=True,
            )
        )

    def _append_record(self, record: SendRecord) -> None:
        record = self._omit_repeated_evidence(record)
        *pages, last_page = _split_notes(record.earlier_roster_notes or ())
        for page in pages:
            self._append_line(replace(record, max_send_count=0, earlier_roster_notes=page))
            record = replace(record, sequence=self.next_sequence)
        self._append_line(replace(record, earlier_roster_notes=last_page or None))

    def _append_line(self, record: SendRecord) -> None:
        body = msgspec.json.encode(record)
        with self._guard_write():
            self._file.append(b"%08x %s\n" % (zlib.crc32(body), body))
        self.next_sequence = record.sequence + 1

    def _omit_repeated_evidence(self, record: SendRecord) -> SendRecord:
        roster_note = signed_tree = None
        if record.roster_note != self._last_roster_note:
            roster_note = self._last_roster_note = record.roster_note
        if record.signed_tree is not None and record.root != self._last_signed_root:
            signed_tree, self._last_signed_root = record.signed_tree, record.root
        earlier_notes = record.earlier_roster_notes if roster_note else None
        return replace(
            record, roster_note=roster_note, signed_tree=signed_tree, earlier_roster_notes=earlier_notes
        )

    async def sync_records(self) -> None:
        """Callers share syncs. On a slow disk, one for each attempt would take the Raft log's threads."""
        loop = asyncio.get_running_loop()
        start_time, needed_sequence = loop.time(), self.next_sequence
        try:
            async with self._sync_lock:
                with self._guard_write():
                    if self._synced_sequence >= needed_sequence:
                        return
                    written_sequence = self.next_sequence
                    await self._file.sync()
                    self._synced_sequence = written_sequence
        except asyncio.CancelledError:
            self.sync_seconds = max(self.sync_seconds, loop.time() - start_time)
            raise
        self.sync_seconds = loop.time() - start_time

    async def wait_for_failure(self) -> None:
        """Raise the first failed write or sync, whichever task met it. The node must then stop."""
        await self._has_failed.wait()
        raise self._errors[0]

    @contextlib.contextmanager
    def _guard_write(self) -> Iterator[None]:
        """A record after a torn line would be unreadable, so nothing is written after a failure."""
        if not self._errors:
            try:
                yield
                return
            except OSError as error:
                self._errors.append(error)
                self._has_failed.set()
        raise UnavailableError("the send journal cannot be written, so this replica stops")

    def read_page(self, offset: int) -> JournalReply:
        offset = min(offset, self._file.get_size_bytes())
        read = self._file.read_with_zero_fill if offset < self._skipped_offset else self._file.read
        try:
            journal_id = self._journal_id or _parse_journal_id(self._file.read(0, mmap.PAGESIZE)) or "damaged"
            data = read(offset, PAGE_SIZE_BYTES)
        except OSError as error:
            raise UnavailableError(f"the disk cannot read {JOURNAL_FILE_NAME}: {error.strerror}") from error
        if data and self._splits_record(offset, data):
            # The journal has shrunk, and has grown beyond `offset` again.
            return JournalReply(journal_id=journal_id, records=[], next_offset=0)
        size_bytes = data.rfind(b"\n") + 1 or len(data)
        return JournalReply(
            journal_id=journal_id,
            records=_parse_lines(data[:size_bytes]),
            next_offset=offset + size_bytes,
        )

    def _splits_record(self, offset: int, data: bytes) -> bool:
        """Return whether `offset`, at which `data` was read, is inside a valid line."""
        start = max(0, offset - _EDGE_SIZE_BYTES)
        prefix = self._file.read_with_zero_fill(start, offset - start).rpartition(b"\n")[2]
        return bool(prefix and _parse_lines(prefix + data.partition(b"\n")[0]))


def _split_notes(notes: tuple[str, ...]) -> list[tuple[str, ...]]:
    """Return at least one page. Only a single note can exceed `_MAX_EARLIER_NOTES_LENGTH`."""
    pages: list[tuple[str, ...]] = [()]
    for note in notes:
        if pages[-1] and sum(map(len, (*pages[-1], note))) > _MAX_EARLIER_NOTES_LENGTH:
            pages.append(())
        pages[-1] += (note,)
    return pages


def find_damaged_line(lines: Iterator[bytes]) -> int | None:
    """Return the number of the first line of a journal file that shows a loss. A torn write is none."""
    if (header := next(lines, b"")) and _parse_journal_id(header) is None:
        return 1
    next_sequence = 0
    for number, line in enumerate(lines, 2):
        if records := _parse_lines(line):
            if records[0].sequence != next_sequence:
                return number
            next_sequence += 1
        elif line.endswith(b"]\n") or _ZEROED_BLOCK in line:
            return number
    return None


def _parse_journal_id(data: bytes) -> str | None:
    header = _HEADER_PATTERN.match(data)
    if header is None or zlib.crc32(header[1]) != int(header[4], 16):
        return None
    if header[2] != b"1":
        raise UpgradeNeededError(f"upgrade needed: the send journal has format {header[2].decode()}")
    return header[3].decode()


def _parse_lines(data: bytes) -> list[SendRecord]:
    return [
        msgspec.json.decode(line[9:], type=SendRecord)
        for line in data.split(b"\n")
        if line[9:] and line[:9] == b"%08x " % zlib.crc32(line[9:])
    ]
