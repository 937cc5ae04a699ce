"""Deletes the objects of erased payloads. Nothing else deletes an accepted object.

It judges each object by its key, so it also finds those that no replica has accepted or still knows.
"""

import asyncio
import functools
import logging
from typing import NamedTuple

from egressgate.errors import EgressGateError, UnavailableError
from egressgate.shard.disk_store import compute_directory_name
from egressgate.shard.erasure_rule import select_erased_payloads
from egressgate.shard.object_keys import parse_key
from egressgate.shard.payload_remover import Selections
from egressgate.shard.quorum import Quorum
from egressgate.shard.repair import REPAIR_INTERVAL_SECONDS
from egressgate.shard.store_marker import StoreMarker
from egressgate.shard.timing import MAX_OBJECT_REMOVAL_INTERVAL_SECONDS, OBJECT_REMOVAL_INTERVAL_SECONDS
from egressgate.storage.interfaces import ObjectClient, ObjectStoreError
from egressgate.transport.concurrency import gather_results

_CONCURRENT_DELETION_COUNT = 32

logger = logging.getLogger(__name__)


class _Repeat(NamedTuple):
    interval_seconds: float
    due_time: float


class ObjectRemover:
    """It runs beside `PayloadRemover`, so that a store's outage delays no entry and no compaction."""

    def __init__(self, quorum: Quorum, client: ObjectClient, marker: StoreMarker) -> None:
        self.write_lock = asyncio.Lock()  # A listing follows the write of its holder.
        self._quorum = quorum
        self._store = quorum.store
        self._client = client
        self._marker = marker
        self._removed: dict[str, Selections] = {}  # By key, as are the repeats.
        self._repeats: dict[str, _Repeat] = {}

    def list_pending_keys(self) -> list[str]:
        return [
            key for key, each in self._store.erasures.selections.items() if each != self._removed.get(key)
        ]

    def limit_selections(self, key: str, disk_selections: Selections) -> Selections:
        """Return what is gone both from the disk and from the store."""
        if (
            any(disk_selections.values()) and key not in self._removed
        ):  # Statements must not shrink at a restart.
            raise UnavailableError(
                f"this replica is removing erased payloads from {self._client.description}"
            )
        selections = {}
        for generation, erased in self._removed.get(key, {}).items():
            if (disk_erased := disk_selections.get(generation)) is None:
                continue
            if erased.covers_selection(disk_erased):
                selections[generation] = disk_erased
            elif disk_erased.covers_selection(erased):
                selections[generation] = erased
        return selections

    async def remove_forever(self) -> None:
        loop, last_failure = asyncio.get_running_loop(), None
        while True:
            await asyncio.sleep(REPAIR_INTERVAL_SECONDS)
            due_keys = [key for key, repeat in self._repeats.items() if repeat.due_time <= loop.time()]
            for key in dict.fromkeys(self.list_pending_keys() + due_keys):
                try:
                    self._record_removal(key, await self._remove_objects(key))
                    last_failure = None
                except ObjectStoreError as error:
                    if last_failure != (last_failure := str(error)):
                        logger.warning("erased payloads remain, because %s", error)
                except EgressGateError:
                    continue

    def _record_removal(self, key: str, selections: Selections) -> None:
        is_repeat = self._removed.get(key) == selections
        seconds = 2 * self._repeats[key].interval_seconds if is_repeat else OBJECT_REMOVAL_INTERVAL_SECONDS
        seconds = min(seconds, MAX_OBJECT_REMOVAL_INTERVAL_SECONDS)
        self._removed[key] = selections
        self._repeats[key] = _Repeat(seconds, asyncio.get_running_loop().time() + seconds)

    async def _remove_objects(self, key: str) -> Selections:
        """Return the selections whose objects are gone."""
        selections = self._store.erasures.selections.get(key, {})
        async with self.write_lock:
            pass  # A later write finds `selections`.
        object_keys = await self._client.list_keys(compute_directory_name(key))
        await self._marker.require_presence()
        if self._select_erased_keys(key, object_keys):
            # The objects are those of all replicas, so a minority's branch must not select any.
            if (await self._quorum.confirm_state(key)).mirrors != self._store.get_snapshot(key).mirrors:
                raise UnavailableError(f"the mirror of {key} has changed during the removal")
            erased_keys = self._select_erased_keys(key, object_keys)
            for start in range(0, len(erased_keys), _CONCURRENT_DELETION_COUNT):
                batch = erased_keys[start : start + _CONCURRENT_DELETION_COUNT]
                await gather_results(map(self._client.delete_object, batch))
        if self._store.erasures.selections.get(key, {}) != selections:
            raise UnavailableError(f"the erasure of {key} has changed during the removal")
        return selections

    def _select_erased_keys(self, key: str, object_keys: list[str]) -> list[str]:
        self._quorum.log.require_loaded()
        ledgers, facts = self._store.get_snapshot(key).get_site_ledgers(), self._store.erasures.get_facts(key)
        select_payloads = functools.cache(functools.partial(select_erased_payloads, ledgers, facts))
        directory, retained_names = compute_directory_name(key), self._store.files.partition_names(key)[1]
        return [
            object_key
            for object_key in object_keys
            if (parsed := parse_key(directory, object_key)) is not None
            and parsed.windows is not None
            and parsed.file_name not in retained_names  # Two leaves can name the same file.
            and select_payloads(parsed.generation).matches_release(parsed.leaf_index, *parsed.windows)
        ]
