"""Moves the payload files on this replica's disk to its object store."""

import asyncio
import contextlib
import logging
import random

from egressgate.errors import EgressGateError, NotFoundError
from egressgate.limits import MAX_DELIVERY_CHUNK_COUNT
from egressgate.shard.file_writes import convert_disk_error
from egressgate.shard.object_exchange import ObjectExchanger
from egressgate.shard.object_keys import draw_part
from egressgate.shard.object_registry import list_uncovered_chunks
from egressgate.shard.quorum import Quorum
from egressgate.shard.repair import REPAIR_INTERVAL_SECONDS
from egressgate.shard.segments import LoggedFile
from egressgate.shard.store_marker import StoreMarker
from egressgate.shard.timing import MOVE_DELAY_SECONDS
from egressgate.storage.interfaces import ObjectClient, ObjectStoreError

logger = logging.getLogger(__name__)


class ObjectMover:
    """`write_lock` is held from the check for an erasure until the object is written."""

    def __init__(
        self,
        quorum: Quorum,
        client: ObjectClient,
        marker: StoreMarker,
        exchanger: ObjectExchanger,
        write_lock: asyncio.Lock,
        member_id: int,
        random_source: random.Random,
    ) -> None:
        self._member_id = member_id
        self._random = random_source
        self._due_times: dict[LoggedFile, float] = {}
        self._quorum = quorum
        self._files = quorum.store.files
        self._client = client
        self._marker = marker
        self._exchanger = exchanger
        self._write_lock = write_lock

    async def move_forever(self) -> None:
        last_failure = None
        while True:
            try:
                await self._marker.open_key()
                await self._move_files()
                last_failure = None
            except ObjectStoreError as error:
                if last_failure != (last_failure := str(error)):
                    logger.warning("payload files stay on the disk, because %s", error)
            except OSError as error:
                self._files.write_failure.record_error(error)
            await asyncio.sleep(REPAIR_INTERVAL_SECONDS)

    async def _move_files(self) -> None:
        """No key is written twice, so replicas that move one file at the same time each store a copy.

        Therefore each file has an order of the replicas, and each replica moves its files in a random order.
        """
        now, files = asyncio.get_running_loop().time(), list(self._files.unmoved_files)
        self._due_times = {
            logged: self._due_times.get(logged, now + MOVE_DELAY_SECONDS * self._rank_replica(logged))
            for logged in files
        }
        for logged in sorted(self._random.sample(files, len(files)), key=self._rank_replica):
            is_moved = self._files.open_objects(logged.key).has_manifest(logged.file.name)
            if now < self._due_times[logged] and not is_moved:
                continue
            try:
                with convert_disk_error(), contextlib.suppress(NotFoundError):  # A repair replaces it.
                    await self._move_file(logged)
            except ObjectStoreError:
                raise
            except EgressGateError:
                continue
            if not self._files.open_objects(logged.key).needs_move(logged.file):
                self._files.unmoved_files.pop(logged, None)

    def _rank_replica(self, logged: LoggedFile) -> int:
        return (int(logged.file.name, 16) + self._member_id) % (1 + len(self._quorum.group.peers))

    async def _move_file(self, logged: LoggedFile) -> None:
        """A crash leaves the file on the disk, and the next process repeats these steps."""
        registry, file = self._files.open_objects(logged.key), logged.file
        if (label := self._exchanger.find_leaf_label(logged)) is None or not registry.needs_move(file):
            self._files.unmoved_files.pop(logged, None)
            return
        # 1. Another replica may have moved it, or this one before a crash or a restore.
        await self._marker.require_presence()
        await self._exchanger.exchange_with_peers(logged)
        if not registry.has_manifest(file.name):
            await registry.adopt_objects(file, label)
        # 2. Write the chunks that the store lacks.
        for start in range(0, file.chunk_count, MAX_DELIVERY_CHUNK_COUNT):
            chunks = range(start, file.chunk_count)[:MAX_DELIVERY_CHUNK_COUNT]
            versions = await registry.read_versions(file.name)
            if set(chunks).isdisjoint(list_uncovered_chunks(versions, file.chunk_count)):
                continue
            data = await registry.read_chunks(file, chunks, len(chunks))
            async with self._write_lock:
                if (label := self._exchanger.find_leaf_label(logged)) is None:
                    return
                part = draw_part(chunks, label, self._random)
                await self._client.put_object(key := part.build_key(registry.directory_name, file.name), data)
            if bytes(await self._client.read_object(key) or b"") != data:
                await self._client.delete_object(key)  # Each repetition would leave another.
                return
            await registry.record_intact_part(file, part, versions)
            await self._exchanger.exchange_with_peers(logged)
        # 3. This may be the last copy, so read the objects before it is deleted.
        if await registry.check_objects(file):
            await self._exchanger.exchange_with_peers(logged)
            await registry.delete_disk_chunks(file)
