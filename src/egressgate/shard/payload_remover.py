"""Removes erased payloads from this replica's disk: it deletes their files, and compacts the log."""

import asyncio
import contextlib
import logging
from collections import Counter
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from egressgate.errors import CorruptStateError, UnavailableError
from egressgate.node.payload_store import NoSpaceError
from egressgate.shard.erasure_rule import ErasedPayloads
from egressgate.shard.record_log import RecordLog
from egressgate.shard.records import (
    CompactedMirror,
    FinishCompaction,
    MirrorLeaves,
    decode_record,
    encode_record,
)
from egressgate.shard.repair import REPAIR_INTERVAL_SECONDS
from egressgate.shard.snapshot import Snapshot
from egressgate.shard.store import ShardStore, count_plan_charge
from egressgate.transport.interfaces import Worker

Selections = dict[int, ErasedPayloads]  # By generation.
_ALL_PAYLOADS = ErasedPayloads(declined_start=0)

logger = logging.getLogger(__name__)


class PayloadRemover:
    """`has_peer_records` tells whether this replica has fetched what its peers stored while it was down."""

    def __init__(
        self,
        store: ShardStore,
        log: RecordLog,
        run_in_worker: Worker,
        is_verified: Callable[[str], bool],
        has_peer_records: Callable[[], bool],
        confirm_state: Callable[[str], Awaitable[Snapshot]],
    ) -> None:
        self.removed: dict[str, Selections] = {}  # By key: what this process has found absent from the disk.
        self.compaction_count = 0
        self._store = store
        self._log = log
        self._run_in_worker = run_in_worker
        self._is_verified = is_verified
        self._has_peer_records = has_peer_records
        self._confirm_state = confirm_state
        self._deleted: dict[str, Selections] = {}  # Like `removed`, for the files of an unfinished pass.
        self._is_caught_up = self._lacks_space = False

    def count_pending_sites(self) -> int:
        return sum(map(self._is_pending, self._store.erasures.selections))

    def is_caught_up(self) -> bool:
        """Return whether this process has at some time had nothing to remove, or no space to do so."""
        if not self._is_caught_up and self._log.is_loaded and self._has_peer_records():
            keys = filter(self._is_verified, self._store.erasures.selections)
            self._is_caught_up = self._lacks_space or not any(map(self._is_pending, keys))
        return self._is_caught_up

    def require_removal(self, key: str) -> None:
        if not self.is_caught_up() and self._is_pending(key):  # The first call also stores its result.
            raise UnavailableError("this replica is removing erased payloads, and serves the site afterwards")

    async def remove_forever(self) -> None:
        while True:
            self.is_caught_up()
            if not await self._log.changes.wait_until(self._has_due_keys, REPAIR_INTERVAL_SECONDS):
                continue
            erasures = self._store.erasures
            keys = list(filter(self._is_verified, erasures.changed_keys))
            for key in keys:
                del erasures.changed_keys[key]
            try:
                await self._remove_payloads({key: erasures.selections.get(key, {}) for key in keys})
                self._lacks_space = False
            except (UnavailableError, CorruptStateError) as error:
                if isinstance(error, NoSpaceError) and not self._lacks_space:
                    self._lacks_space = True
                    logger.warning("erased payloads remain on the disk: %s", error)
                if isinstance(error, NoSpaceError):
                    self.removed = {key: self._get_compacted_selections(key) for key in keys} | self.removed
                erasures.changed_keys |= dict.fromkeys(keys)
                await asyncio.sleep(REPAIR_INTERVAL_SECONDS)

    def _get_compacted_selections(self, key: str) -> Selections:
        """Return what earlier processes removed. After a restore, it is less than the shard has stated."""
        erasures = self._store.erasures
        return erasures.selections.get(key, {}) | {
            mirror.generation: erasures.stored.compacted.get(mirror.origin, ErasedPayloads())
            for mirror in self._store.get_snapshot(key).mirrors
        }

    def _is_pending(self, key: str) -> bool:
        selections = self._store.erasures.selections.get(key)
        return selections is not None and selections != self.removed.get(key)

    def _has_due_keys(self) -> bool:
        """An unverified replica may lack the leaves that name a file, so it cannot tell which ones stay."""
        return self._log.is_loaded and any(map(self._is_verified, self._store.erasures.changed_keys))

    async def _remove_payloads(self, selections: dict[str, Selections]) -> None:
        """Each step can be repeated. No selected payload is stored again, so one pass is enough."""
        postponed_keys = set()
        for key, selection in selections.items():
            if self._deleted.get(key) != selection:
                await self._log.yield_to_appends()
                if not await self._confirm_orphans(key):
                    postponed_keys.add(key)
                    continue
                if not self._is_verified(key):
                    raise UnavailableError(f"this replica is catching up on {key}")
                await self._store.files.delete_erased_files(key)
                self._deleted[key] = selection
        selections = {key: each for key, each in selections.items() if key not in postponed_keys}
        self._log.require_loaded()
        if not all(map(self._is_verified, selections)):
            raise UnavailableError("this replica is catching up")
        erasures = self._store.erasures
        uncompacted = {
            mirror.origin: erased
            for key in selections
            for mirror in self._store.get_snapshot(key).mirrors
            if (erased := erasures.get_selection(key, mirror.generation))
            and erased != erasures.stored.compacted.get(mirror.origin)
        }
        if uncompacted:
            await self._compact_log(uncompacted)
        self.removed |= selections
        self._deleted.clear()
        if postponed_keys:
            raise UnavailableError(f"this replica is replacing a dropped branch of {min(postponed_keys)}")

    async def _confirm_orphans(self, key: str) -> bool:
        """Return False if a majority's leaves may name a file that this replica's do not, as after a drop."""
        self._log.require_loaded()
        if not self._store.files.list_orphan_names(key):
            return True
        with contextlib.suppress(UnavailableError):
            return (await self._confirm_state(key)).mirrors == self._store.get_snapshot(key).mirrors
        return False

    async def _compact_log(self, selections: dict[str, ErasedPayloads]) -> None:
        """Strip every record of the origins in `selections`, also those that no segment names.

        A dropped log that no other branch has replaced has no selection, and loses every payload.
        """
        store, kept_bytes = self._store, Counter[str]()
        dropped_origins = store.list_dropped_origins()
        last_index, state_version = self._log.derived.applied_index, self._get_state_version()
        initial_bytes = {origin: store.get_stored_bytes(origin) for origin in selections}

        def strip_record(index: int, data: bytes) -> bytes:
            record = decode_record(data)
            if type(record) is not MirrorLeaves:
                return data
            if record.origin in dropped_origins and index <= last_index:  # Later ones are another branch.
                return encode_record(
                    replace(record, leaves=_ALL_PAYLOADS.strip_leaves(record.start, record.leaves))
                )
            if record.origin not in selections:
                return data
            leaves = selections[record.origin].strip_leaves(record.start, record.leaves)
            if leaves != record.leaves:
                data = encode_record(replace(record, leaves=leaves))
            if index <= last_index:
                plans = {leaf.payload for leaf in leaves if leaf.entry.startswith(b'{"type":"command"')}
                kept_bytes[record.origin] += len(data) + count_plan_charge(filter(None, plans))
            return data

        await self._log.rewrite_records(strip_record, self._run_in_worker)
        # A crash here leaves a compacted log that is compacted once more.
        self._log.require_loaded()
        if state_version != self._get_state_version():
            raise UnavailableError("a mirror was rebuilt or dropped during the compaction")
        refunds = Counter(initial_bytes) - kept_bytes
        mirrors = [
            CompactedMirror(origin, erased, store.get_stored_bytes(origin) - refunds[origin])
            for origin, erased in selections.items()
        ]
        self._log.append_record(encode_record(FinishCompaction(mirrors)))
        self.compaction_count += 1

    def _get_state_version(self) -> tuple[int, int]:
        """Return a value that changes whenever a selection may have shrunk."""
        return self._log.derived.rebuild_count, self._store.dropped_branch_count
