"""One replica's own log of records, the state that is derived from it, and the marker that proves it current.

A record is applied when it is appended, and synced afterwards. Replicas store the same mirrors, but each in
its own order and with its own boundaries between records.
"""

import asyncio
import logging
import math
import random
import struct
from collections.abc import Callable

from egressgate.errors import CorruptStateError, UnavailableError, UpgradeNeededError
from egressgate.node.waiting import ChangeSignal
from egressgate.shard.log_rewrite import (
    ENTRY_FILE_NAME,
    INDEX_FILE_NAME,
    LogRewrite,
    recover_rewrite,
    require_space,
)
from egressgate.shard.records import SkipDamagedRecord, encode_record
from egressgate.shard.snapshot import Snapshot
from egressgate.shard.store import ShardStore
from egressgate.storage.derived_state import CORRUPTION_ERRORS, DerivedState
from egressgate.storage.entries import (
    DamagedEntryError,
    EntryKind,
    EntryPosition,
    RaftEntry,
    create_entry,
    rewrite_entry,
)
from egressgate.storage.interfaces import Disk
from egressgate.storage.log_file import LogFile
from egressgate.storage.log_window import LogWindow
from egressgate.storage.sealed import seal, unseal
from egressgate.storage.unreadable_pages import clear_unreadable_pages
from egressgate.transport.interfaces import Worker

MARKER_VERSION = 2  # Version 1 is the marker of a Raft replica.
# A night of 340 sites is 7 MiB. Its derived state is saved after the burst, not while sites wait.
MAX_UNSAVED_SIZE_BYTES = 16 << 20
SAVE_DELAY_SECONDS = 3.0
MAX_UNSYNCED_SIZE_BYTES = 64 << 20
SCRUB_INTERVAL_SECONDS = 10.0
# While records or files arrive, a compaction pauses this long after each batch, which takes about 3 ms.
COMPACTION_PAUSE_SECONDS = 0.05
IDLE_LOG_SECONDS = 2.0  # The deliveries of one night have shorter gaps.
# A read error can be transient, and no peer may have had the record either.
_INTACT_RECORD_DETAIL = "a record that was skipped as damaged is intact"
_MARKER = struct.Struct(">BQ32s")

logger = logging.getLogger(__name__)


def encode_marker(log_index: int, log_digest: bytes) -> bytes:
    return seal(_MARKER.pack(MARKER_VERSION, log_index, log_digest))


def decode_marker(data: bytes | None) -> tuple[int, bytes] | None:
    try:
        marker = unseal(data or b"")
    except CorruptStateError:
        return None
    if marker[0] != MARKER_VERSION:
        raise UpgradeNeededError(f"the marker has version {marker[0]}, expected {MARKER_VERSION}")
    return _MARKER.unpack(marker)[1:]


class RecordLog:
    """`handle_loss` is called whenever this replica may lack a record that it has acknowledged."""

    def __init__(
        self, disk: Disk, random_source: random.Random, store: ShardStore, handle_loss: Callable[[], None]
    ) -> None:
        self.changes = ChangeSignal()  # Signals each append, sync and load.
        self.derived = DerivedState(disk, store, MAX_UNSAVED_SIZE_BYTES)
        self.is_loaded = False  # Whether the state reflects every record. Until then it must not be read.
        # The states before each reload since the log had its marker, if damaged records caused them all.
        self.undamaged_snapshots: list[Snapshot] | None = None
        self._disk = disk
        self._store = store
        self._random = random_source
        self._handle_loss = handle_loss
        self._has_marker = False
        self._rebuild_cause: Exception | None = None
        self._save_timer: asyncio.TimerHandle | None = None
        self._is_save_due = False
        self._write_lock = asyncio.Lock()  # Held to append to the files, and to replace them.
        self._last_activity_time = -math.inf

    @property
    def synced_index(self) -> int:
        return self._window.durable_index

    @property
    def size_bytes(self) -> int:
        return self._file.size_bytes

    async def open_log(self) -> bool:
        """Return whether the marker proves that the log holds all that this replica has acknowledged."""
        await recover_rewrite(self._disk)
        self._files = [self._disk.open_file(name) for name in (ENTRY_FILE_NAME, INDEX_FILE_NAME)]
        self._file = LogFile(*self._files)
        marker = decode_marker(self._disk.read_marker())
        await self._open_file(marker[0] if marker else None)
        self._window = LogWindow(self._file)
        self._has_marker = self._contains_marker(marker)
        if not self._has_marker:
            self._disk.delete_marker()
        # A crash can leave records beyond the marker. They are synced now, and will be acknowledged.
        self._write_marker()
        return self._has_marker

    async def _open_file(self, acknowledged_index: int | None) -> None:
        """An unreadable page can hide the end of the log, and no record can be appended to one."""
        while True:
            try:
                await self._file.open_log(acknowledged_index)
            except OSError:
                if not await clear_unreadable_pages(self._files[0], ENTRY_FILE_NAME, self._file.size_bytes):
                    raise
            else:
                if not await clear_unreadable_pages(self._files[0], ENTRY_FILE_NAME, self._file.size_bytes):
                    return

    async def run_tasks(self) -> None:
        """Run until cancelled. A failed write or sync raises, and the process must then stop."""
        try:
            async with asyncio.TaskGroup() as tasks:
                for run in (self._load_forever, self._sync_forever, self._scrub_forever):
                    tasks.create_task(run())
        finally:
            self.is_loaded = False
            self.derived.close_database()
            for file in self._files:
                file.close()

    def require_loaded(self) -> None:
        if not self.is_loaded:
            raise UnavailableError("this replica is loading its mirrors")

    def append_record(self, *records: bytes) -> None:
        """Append and apply `records` in one step. Each is durable once `synced_index` reaches its index."""
        self.require_loaded()
        window = self._window
        if window.cached_size_bytes > MAX_UNSYNCED_SIZE_BYTES:
            raise UnavailableError(f"{window.cached_size_bytes} bytes are waiting for this replica's disk")
        entries = []
        for data in records:
            entries.append(create_entry(window.last, window.last.term, EntryKind.APPLICATION, data))
            window.append_entry(entries[-1])
        self.record_activity()
        self.changes.notify_waiters()
        try:
            self.derived.apply_entries(entries)
        except CORRUPTION_ERRORS as error:
            raise self._schedule_reload(error) from error

    def read_record(self, index: int) -> bytes:
        if not 1 <= index <= self._window.last.log_index:
            raise self.schedule_rebuild(f"the derived state names record {index}, which the log lacks")
        try:
            return self._window.get_entries(index, index)[0].get_data()
        except DamagedEntryError as error:
            raise self._schedule_reload(error) from error

    def record_activity(self) -> None:
        """Slow a compaction down for `IDLE_LOG_SECONDS`."""
        self._last_activity_time = asyncio.get_running_loop().time()

    async def yield_to_appends(self) -> None:
        is_busy = asyncio.get_running_loop().time() - self._last_activity_time < IDLE_LOG_SECONDS
        await asyncio.sleep(COMPACTION_PAUSE_SECONDS if is_busy else 0)

    async def rewrite_records(self, transform: Callable[[int, bytes], bytes], run_in_worker: Worker) -> None:
        """Replace every record so far with `transform(index, data)`. One call may run at a time."""
        await self.wait_until_synced()
        require_space(self._disk, self.size_bytes)
        rewrite = await run_in_worker(lambda: LogRewrite(self._disk))
        try:
            # 1. Copy beside the appends. A crash leaves a partial copy, which the next start empties.
            paced_index = self.synced_index  # With pauses, the copy might never reach a growing log's end.
            while (copied_index := rewrite.log_file.last.log_index) < (last_index := self.synced_index):
                if copied_index < paced_index:
                    await self.yield_to_appends()
                await self._copy_batch(rewrite, transform)
                if rewrite.log_file.last.log_index >= last_index:
                    break
            # 2. Syncs wait while the last records are copied and the files are renamed.
            async with self._write_lock:
                while rewrite.log_file.last.log_index < self._file.last.log_index:
                    await self._copy_batch(rewrite, transform)
                await rewrite.commit_files(run_in_worker)
                self._file.adopt_files(rewrite.log_file)
                self._files, rewrite.files = rewrite.files, self._files
            await run_in_worker(rewrite.close_files)  # The kernel frees the old log's blocks in this call.
        except (UnavailableError, CorruptStateError):
            await rewrite.discard_files()
            raise
        finally:
            rewrite.close_files()

    async def _copy_batch(self, rewrite: LogRewrite, transform: Callable[[int, bytes], bytes]) -> None:
        self.require_loaded()
        previous = rewrite.log_file.last
        entries = self._read_intact_entries(previous.log_index + 1, self._file.last.log_index)
        for offset, entry in enumerate(entries):
            if entry.kind == EntryKind.APPLICATION:
                data = transform(entry.position.log_index, original := entry.get_data())
                if data is not original:
                    entries[offset] = rewrite_entry(entry.position, entry.previous_digest, entry.kind, data)
        await rewrite.append_entries(entries or [self._replace_damaged_entry(previous)], self.size_bytes)

    def _replace_damaged_entry(self, previous: EntryPosition) -> RaftEntry:
        """Return an empty successor of `previous`, because the damaged bytes may be of an erased payload."""
        if (index := previous.log_index + 1) not in self._store.totals.damaged_indexes:
            raise self._schedule_reload(DamagedEntryError(index))
        try:
            position = self._file.read_position(index)
        except DamagedEntryError:
            position = EntryPosition(index, previous.term, previous.digest)
        return rewrite_entry(position, previous.digest, EntryKind.INCARNATIONS, b"")

    def schedule_rebuild(self, detail: str) -> CorruptStateError:
        """Schedule a rebuild of the derived state from the log, and return the error to raise."""
        return self._schedule_reload(CorruptStateError(detail))

    async def wait_for_sync(self) -> None:
        index = self.synced_index
        await self.changes.wait_until(lambda: self.synced_index > index)

    async def wait_until_synced(self) -> None:
        index = self._window.last.log_index
        await self.changes.wait_until(lambda: self.synced_index >= index)

    def start_marker(self) -> None:
        """Declare that the synced log holds all that this replica has ever acknowledged."""
        self._has_marker = True
        self._write_marker()

    def _write_marker(self) -> None:
        if self._has_marker:
            self._disk.write_marker(encode_marker(self._file.last.log_index, self._file.last.digest))

    def _contains_marker(self, marker: tuple[int, bytes] | None) -> bool:
        try:
            return marker is not None and self._window.contains_prefix(*marker)
        except CorruptStateError:
            return False

    def _schedule_reload(self, cause: Exception) -> CorruptStateError:
        if self.is_loaded:
            self.is_loaded, self._rebuild_cause = False, cause
            earlier_snapshots = [] if self._has_marker else self.undamaged_snapshots
            self.undamaged_snapshots = None
            if earlier_snapshots is not None and isinstance(cause, DamagedEntryError):
                self.undamaged_snapshots = earlier_snapshots + self._store.list_changed_snapshots(0)
            self.changes.notify_waiters()
        return CorruptStateError(str(cause))

    async def _load_forever(self) -> None:
        while await self.changes.wait_until(lambda: not self.is_loaded):
            if (cause := self._rebuild_cause) is not None:
                self._rebuild_cause = None
                self.derived.discard_state(None if isinstance(cause, DamagedEntryError) else cause)
            try:
                self.derived.open_state(self._window)
                if any(map(self._is_record_intact, self._store.totals.damaged_indexes)):
                    raise CorruptStateError(_INTACT_RECORD_DETAIL)
                while self.derived.applied_index < self._window.last.log_index:
                    self._replay_batch(self.derived.applied_index + 1)
                    if self.derived.is_save_due and self.derived.applied_index <= self.synced_index:
                        self.derived.save_state()
                    await asyncio.sleep(0)
            except CORRUPTION_ERRORS as error:
                self._rebuild_cause = error
            else:
                self.is_loaded = self._is_save_due = True
                self.changes.notify_waiters()

    def _is_record_intact(self, index: int) -> bool:
        try:
            return self._file.is_entry_intact(index)
        except (OSError, DamagedEntryError):
            return False

    def _read_intact_entries(self, first_index: int, last_index: int) -> list[RaftEntry]:
        """Return one batch that ends before the next damaged record. It is empty if that is the first."""
        while last_index >= first_index:
            try:
                return self._window.get_entries(first_index, last_index)
            except DamagedEntryError as error:
                last_index = error.index - 1
        return []

    def _replay_batch(self, first_index: int) -> None:
        """Replay up to the next damaged record, or skip that one. Its leaves then come back from a peer."""
        if entries := self._read_intact_entries(first_index, self._window.last.log_index):
            self.derived.apply_entries(entries)
            return
        logger.warning("record %d is damaged; its mirror is refilled from the other members", first_index)
        self._has_marker = False
        self._disk.delete_marker()
        self._handle_loss()
        previous = EntryPosition(first_index - 1, 0, b"")
        skip = create_entry(previous, 0, EntryKind.APPLICATION, encode_record(SkipDamagedRecord()))
        self.derived.apply_entries([skip])

    async def _sync_forever(self) -> None:
        window = self._window
        while await self.changes.wait_until(lambda: window.has_unsubmitted_changes() or self._is_save_due):
            _, entries = window.submit_changes()
            # The save directly precedes the write. A database that is ahead of the log costs a rebuild.
            self._save_if_due()
            if entries:
                async with self._write_lock:
                    await self._file.append_entries(entries)
                # The marker precedes every acknowledgement, so that it covers them all.
                self._write_marker()
                window.confirm_changes()
                window.evict_entries(window.durable_index)
                self.changes.notify_waiters()
                if self._save_timer is None:
                    delay_seconds = SAVE_DELAY_SECONDS * self._random.uniform(0.5, 1.5)
                    self._save_timer = asyncio.get_running_loop().call_later(
                        delay_seconds, self._request_save
                    )

    def _request_save(self) -> None:
        self._save_timer, self._is_save_due = None, True
        self.changes.notify_waiters()

    def _save_if_due(self) -> None:
        is_due, self._is_save_due = self._is_save_due or self.derived.is_save_due, False
        if is_due and self.is_loaded:
            try:
                self.derived.save_state()
            except CORRUPTION_ERRORS as error:
                self._schedule_reload(error)

    async def _scrub_forever(self) -> None:
        """Verify one batch per interval. The random start keeps frequent restarts from hiding any part."""
        index = self._random.randint(1, self.synced_index + 1)
        last_index = self.synced_index  # Of this pass, which would never end in a growing log.
        while True:
            await asyncio.sleep(SCRUB_INTERVAL_SECONDS * self._random.uniform(0.5, 1.5))
            if index > last_index:
                index, last_index = 1, self.synced_index
            start_index = end_index = index
            try:
                if index <= self.synced_index:
                    end_index = index = index + len(self._file.read_entries(index, self.synced_index))
            except DamagedEntryError as error:
                if error.index not in self._store.totals.damaged_indexes:
                    self._schedule_reload(error)
                end_index, index = error.index, max(index, error.index) + 1
            skipped = [each for each in self._store.totals.damaged_indexes if start_index <= each < end_index]
            if any(map(self._is_record_intact, skipped)):
                self.schedule_rebuild(_INTACT_RECORD_DETAIL)
