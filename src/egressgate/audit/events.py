"""The JSON events of `audit --watch`, for a SIEM. `docs/audit-formats.md` specifies them.

Events are derived from the verified logs, so none is lost while the watch is down. A cursor is stored only
after its events are durable: a crash repeats at most one batch, with the same IDs, and never skips one.
No log records a verdict, so its event is queued in a file beside the cursor until it is written.
"""

import asyncio
import datetime
import fcntl
import functools
import itertools
import os
import select
import sys
import uuid
import weakref
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

from egressgate.audit.checks.arrivals import list_unerased_losses
from egressgate.audit.checks.log_copy import SiteHistory
from egressgate.audit.checks.payload_losses import find_payload_file
from egressgate.audit.checks.usage import list_versions
from egressgate.audit.reports.release_states import ReleaseStates, VerifiedRecords
from egressgate.audit.reports.report import AuditReport, convert_to_datetime
from egressgate.errors import CorruptStateError, InputError, UpgradeNeededError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.entries import CommandEntry, PayloadLostEntry, ReleaseEntry
from egressgate.storage.files import create_directory, sync_directory, write_file
from egressgate.transport.timing import POLL_INTERVAL_SECONDS

EVENT_FORMAT = 1
CURSOR_FORMAT = 1
BATCH_EVENT_COUNT = 1000
STANDARD_OUTPUT = Path("-")

Event = dict[str, Any]


class _Cursor(msgspec.Struct, kw_only=True):
    """What has been written. The generators below advance it just before they yield an event."""

    format: int = CURSOR_FORMAT
    log_sizes: dict[int, int] = {}  # By generation, like `delivered_sizes`.
    delivered_sizes: dict[int, int] = {}
    version_count: int = 0
    state: str | None = None  # Of the newest verdict, whether written or pending, like `checks`.
    checks: list[str] = []
    proposal_digests: list[str] = []  # Of the pending proposals that have an event.
    proposal_counts: dict[str, int] = {}  # The events of each proposal, by digest.
    erasure_digests: list[str] = []  # Of the shards' newest statements that have an event.
    # The byte range of the unwritten events in the verdict file.
    verdict_start_offset: int = 0
    verdict_end_offset: int = 0


class EventStream:
    """Each destination has its own cursor in `state_directory`, so several watches can share that."""

    def __init__(self, path: Path, state_directory: Path) -> None:
        self._path = path if path == STANDARD_OUTPUT else path.absolute()
        name = compute_digest(os.fsencode(self._path))[:16]
        self._cursor_file = state_directory / "events" / f"cursor-{name}.json"
        self._verdict_file = self._cursor_file.with_name(f"verdicts-{name}.jsonl")
        self._unwritten = bytearray()  # The part of a batch for which stdout had no room.
        self._unwritten_cursor: _Cursor | None = None  # The cursor after that batch.
        if path == STANDARD_OUTPUT:
            self._lock_cursor()
        self._write_lines()  # An unusable destination fails at the start.

    def write_new_events(self, records: VerifiedRecords, summary: AuditReport) -> bool:
        """Append the events that follow the stored cursor. `summary` must describe `records`.

        Return False if stdout is full. The caller then repeats the call after `drain_batch`.
        """
        self._queue_verdict(summary)
        if not self._flush_batch():
            return False
        cursor = self._read_cursor()
        events = itertools.chain(_list_events(records, summary, cursor), self._read_verdicts(cursor))
        while batch := list(itertools.islice(events, BATCH_EVENT_COUNT)):
            common = {"format": EVENT_FORMAT, "site": summary.site}
            self._unwritten += msgspec.json.Encoder().encode_lines([common | event for event in batch])
            self._unwritten_cursor = cursor
            if not self._flush_batch():
                return False
        if cursor != self._read_cursor():  # A proposal ends without an event.
            write_file(self._cursor_file, msgspec.json.encode(cursor))
        return True

    async def drain_batch(self) -> None:
        while not self._flush_batch():
            await asyncio.to_thread(_wait_for_stdout, POLL_INTERVAL_SECONDS)

    def _queue_verdict(self, summary: AuditReport) -> None:
        stored_cursor = self._read_cursor()
        checks = sorted({finding.check for finding in summary.violations + summary.warnings})
        if (summary.state, checks) == (stored_cursor.state, stored_cursor.checks):
            return
        line = msgspec.json.encode(_create_verdict_event(summary, stored_cursor.state)) + b"\n"
        if is_empty := stored_cursor.verdict_start_offset == stored_cursor.verdict_end_offset:
            write_file(self._verdict_file, line)
        else:
            with self._verdict_file.open("ab") as file:
                file.truncate(stored_cursor.verdict_end_offset)  # A crash may have left a further line.
                file.write(line)
                file.flush()
                os.fsync(file.fileno())
        for cursor in filter(None, (stored_cursor, self._unwritten_cursor)):
            cursor.state, cursor.checks = summary.state, checks
            if is_empty:
                cursor.verdict_start_offset = cursor.verdict_end_offset = 0
            cursor.verdict_end_offset += len(line)
        write_file(self._cursor_file, msgspec.json.encode(stored_cursor))

    def _read_verdicts(self, cursor: _Cursor) -> Iterator[Event]:
        while cursor.verdict_start_offset < cursor.verdict_end_offset:
            try:
                with self._verdict_file.open("rb") as file:
                    file.seek(cursor.verdict_start_offset)
                    event = msgspec.json.decode(line := file.readline(), type=Event)
            except (OSError, msgspec.DecodeError) as error:
                raise CorruptStateError(
                    f"{self._verdict_file} is damaged ({error}); "
                    f"delete {self._cursor_file} to write all events again"
                ) from error
            cursor.verdict_start_offset += len(line)
            yield event

    def _lock_cursor(self) -> None:
        """Every process has another stdout, so two that shared its cursor would each miss events."""
        create_directory(self._cursor_file.parent.parent, 0o700)
        create_directory(self._cursor_file.parent)
        descriptor = os.open(self._cursor_file.parent, os.O_RDONLY)
        weakref.finalize(self, os.close, descriptor)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InputError(
                "another watch with this state_directory writes its events to stdout; pass --events FILE"
            ) from None

    def _flush_batch(self) -> bool:
        """Return whether the whole batch is written, and its cursor is stored."""
        if self._unwritten_cursor is not None:
            self._write_lines()
            if self._unwritten:
                return False
            write_file(self._cursor_file, msgspec.json.encode(self._unwritten_cursor))
            self._unwritten_cursor = None
        return True

    def _read_cursor(self) -> _Cursor:
        try:
            cursor = msgspec.json.decode(self._cursor_file.read_bytes(), type=_Cursor)
        except FileNotFoundError:
            return _Cursor()
        except msgspec.DecodeError as error:
            raise CorruptStateError(
                f"{self._cursor_file} is damaged ({error}); delete it to write all events again"
            ) from error
        if cursor.format > CURSOR_FORMAT:
            raise UpgradeNeededError(f"upgrade needed: {self._cursor_file} has format {cursor.format}")
        return cursor

    def _write_lines(self) -> None:
        try:
            if self._path != STANDARD_OUTPUT:
                self._append_lines(bytes(self._unwritten))
                self._unwritten.clear()
            while self._unwritten and _wait_for_stdout(0):
                # A writable pipe takes PIPE_BUF bytes without blocking. Whole lines survive an exit.
                size_bytes = self._unwritten.rfind(b"\n", 0, select.PIPE_BUF) + 1 or select.PIPE_BUF
                del self._unwritten[: os.write(sys.stdout.fileno(), self._unwritten[:size_bytes])]
        except OSError as error:
            raise InputError(f"cannot append events to {self._path}: {error.strerror or error}") from error

    def _append_lines(self, lines: bytes) -> None:
        """The file is opened for each batch, so it can be rotated by renaming it."""
        with self._path.open("a+b") as file:
            size_bytes = file.tell()
            is_torn = size_bytes > 0 and os.pread(file.fileno(), 1, size_bytes - 1) != b"\n"
            file.write(b"\n" * is_torn + lines)
            file.flush()
            os.fsync(file.fileno())
        if size_bytes == 0:
            sync_directory(self._path.parent)


def _wait_for_stdout(timeout_seconds: float) -> bool:
    """Return whether stdout is writable."""
    return bool(select.select([], [sys.stdout], [], timeout_seconds)[1])


def _list_events(records: VerifiedRecords, summary: AuditReport, cursor: _Cursor) -> Iterator[Event]:
    for generation in records.site.copies:
        yield from _list_entry_events(generation, records.site, summary, cursor)
        yield from _list_delivery_events(generation, records, cursor)
    yield from _list_version_events(records, cursor)
    yield from _list_erasure_events(summary, cursor)
    yield from _list_proposal_events(summary, cursor)


def _create_verdict_event(summary: AuditReport, previous_state: str | None) -> Event:
    fields = ("verdict", "state", "violations", "warnings", "generation", "tree_size")
    return {
        "type": "verdict",
        "id": f"verdict/{uuid.uuid4()}",
        "time": datetime.datetime.now(datetime.UTC).replace(microsecond=0),
        "previous_state": previous_state,
    } | {name: getattr(summary, name) for name in fields}


def _list_entry_events(
    generation: int, site: SiteHistory, summary: AuditReport, cursor: _Cursor
) -> Iterator[Event]:
    changes = {change.index: change for change in summary.policy_changes if change.generation == generation}
    log = site.copies[generation]
    origin = log.state.chain.roster.origin
    get_losses = functools.cache(lambda: set(list_unerased_losses(site)))
    for index, entry, size_bytes in log.entries.read_entries(cursor.log_sizes.get(generation, 0), log.size):
        cursor.log_sizes[generation] = index + 1
        if isinstance(entry, ReleaseEntry):
            fields = ("window", "query", "payload_sha256", "plan_sha256", "rho", "base_version")
            event_type, details = "release", {name: getattr(entry, name) for name in fields}
            details |= {
                "size_bytes": size_bytes or log.find_payload_size(index, entry),
                "first_window": entry.get_first_window(),
            }
        elif isinstance(entry, PayloadLostEntry):
            file = find_payload_file(site, entry.generation, entry.index)
            if file is None or (entry.generation, entry.index) not in get_losses():
                continue
            event_type = "payload-lost"
            details = {
                "release_generation": entry.generation,
                "release_index": entry.index,
                "payload_sha256": file.sha256,
                "vendor_copy": "lost",
            }
        elif (change := changes.get(index)) is not None:
            event_type = "policy-change" if isinstance(entry, CommandEntry) else "roster-change"
            details = {
                name: getattr(change, name) for name in ("description", "differences", "weakenings", "signer")
            }
            details["change"] = change.type
            if change.logged_between is not None:
                details |= {"time": None, "logged_between": change.logged_between}
        else:
            continue
        yield {
            "type": event_type,
            "id": f"{origin}/entry/{index}",
            "time": convert_to_datetime(entry.time) if entry.time else None,
            "generation": generation,
            "index": index,
        } | details


def _list_delivery_events(generation: int, records: VerifiedRecords, cursor: _Cursor) -> Iterator[Event]:
    """A receipt's event waits until the audit has asked for the send journals that cover it."""
    log, start = records.site.copies[generation], cursor.delivered_sizes.get(generation, 0)
    if start >= (end := records.receipts.examined_sizes.get(generation, 0)):
        return
    states = ReleaseStates(records, generation)
    all_rows = states.iterate_rows(start, end)
    for receipt in records.receipts.read_receipts(generation, start):
        if receipt.size > end:
            return
        rows = list(itertools.islice(all_rows, log.count_releases(start, receipt.size)))
        times = [row.delivered_at for row in rows if row.delivery == "delivered"]
        stored_count = sum(row.delivery == "delivered" and not states.is_declined(row.index) for row in rows)
        cursor.delivered_sizes[generation] = receipt.size
        yield {
            "type": "delivery",
            "id": f"{log.state.chain.roster.origin}/delivery/{start}-{receipt.size}",
            "time": max(filter(None, times), default=convert_to_datetime(receipt.time))
            if all(times)
            else None,
            "generation": generation,
            "start": start,
            "end": receipt.size,
            "release_count": stored_count,
            "vendor_copy": "stored" if stored_count else None,
            "lost_indexes": [row.index for row in rows if row.delivery == "lost"],
            "unconfirmed_indexes": [row.index for row in rows if row.delivery == "unconfirmed"],
        }
        start = receipt.size


def _list_version_events(records: VerifiedRecords, cursor: _Cursor) -> Iterator[Event]:
    for usage in list_versions(records.model)[cursor.version_count :]:
        manifest = usage.manifest
        cursor.version_count = manifest.version
        yield {
            "type": "model-version",
            "id": f"{records.site.anchor.origin}/version/{manifest.version}",
            "time": convert_to_datetime(usage.time),
            "version": manifest.version,
            "label": manifest.label,
            "kind": manifest.reported_kind,
            "parent_version": manifest.parent_version,
            "model_sha256": manifest.model_sha256,
            "ranges": [
                {
                    "generation": generation,
                    "start": span.start,
                    "end": span.end,
                    "exclusions": span.exclusions,
                }
                for generation, span in enumerate(usage.ranges)
            ],
        }


def _list_erasure_events(summary: AuditReport, cursor: _Cursor) -> Iterator[Event]:
    rows = {compute_digest(row.note.encode()): row for row in summary.erasure_statements}
    cursor.erasure_digests = [digest for digest in cursor.erasure_digests if digest in rows]
    for digest, row in rows.items():
        if digest not in cursor.erasure_digests:
            cursor.erasure_digests.append(digest)
            yield {
                "type": "erasure",
                "id": f"{summary.origin}/erasure/{digest}",
                "time": row.signed_at,
                "vendor_copy": "erased" if row.windows or row.expired_sizes or row.declined_starts else None,
            } | {
                name: getattr(row, name)
                for name in ("shard", "windows", "expired_sizes", "declined_starts", "note")
            }


def _list_proposal_events(summary: AuditReport, cursor: _Cursor) -> Iterator[Event]:
    if summary.proposals is None:
        return
    digests = [proposal.sha256 for proposal in summary.proposals]
    cursor.proposal_digests = [digest for digest in cursor.proposal_digests if digest in digests]
    for proposal in summary.proposals:
        if proposal.sha256 not in cursor.proposal_digests:
            cursor.proposal_digests.append(proposal.sha256)
            count = cursor.proposal_counts[proposal.sha256] = (
                cursor.proposal_counts.get(proposal.sha256, 0) + 1
            )
            yield {
                "type": "proposal",
                # The vendor may propose the same again, after another proposal or a change of the policy.
                "id": f"{summary.origin}/proposal/{proposal.sha256}/{len(summary.policy_changes)}/{count}",
                "time": datetime.datetime.now(datetime.UTC).replace(microsecond=0),
            } | msgspec.structs.asdict(proposal)
