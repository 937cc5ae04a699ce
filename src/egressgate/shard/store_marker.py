"""The object by which a replica recognises its object store, whatever URL names it.

Without it, a wrong bucket would look like the loss of every file, and would take writes that nobody finds.
"""

import asyncio
from collections.abc import Awaitable

from egressgate.errors import InputError
from egressgate.node.environment import Environment
from egressgate.shard.object_keys import SCRATCH_KEY
from egressgate.shard.object_ranges import require_marker
from egressgate.storage.interfaces import Disk, ObjectClient
from egressgate.transport.interfaces import Result

# Its one empty file has the name of the marker. Backups copy it with the directories of payload files.
MARKER_DIRECTORY_NAME = "payloads-store-marker"
_KEY_PREFIX = "replicas/"
_CONTENT = b"egressgate\n"


def has_used_object_store(disk: Disk) -> bool:
    return bool(disk.open_directory(MARKER_DIRECTORY_NAME).list_names())


def check_store_setting(environment: Environment) -> None:
    if environment.object_client is None and has_used_object_store(environment.disk):
        raise InputError("this replica keeps its payload files in an object store, so it needs payload_uri")


class StoreMarker:
    def __init__(self, environment: Environment, client: ObjectClient) -> None:
        self._client = client
        self._random = environment.random
        self._directory = environment.disk.open_directory(MARKER_DIRECTORY_NAME)
        self._key: str | None = None
        self._creation: asyncio.Future[str] | None = None
        self._write_check: asyncio.Future[None] | None = None
        self._found_keys: set[str] = set()

    async def open_key(self) -> str:
        """Return the marker's key. Only a replica's first use of a store needs that store."""
        if self._key is None:
            if self._creation is None or self._creation.done():
                self._creation = _start_task(self._load_key())
            return await asyncio.shield(self._creation)
        return self._key

    async def require_presence(self) -> None:
        """Raise unless the store has the marker now. Only then does it prove that an object is absent."""
        await require_marker(self._client, await self.open_key())

    async def check_writes(self) -> None:
        """Raise unless the store takes a small write. One check runs until a caller has its outcome."""
        check = self._write_check = self._write_check or _start_task(self._write_small_object())
        await asyncio.wait([check])
        if self._write_check is check:
            self._write_check = None
        check.result()

    async def is_store_shared(self, marker_key: str) -> bool:
        """Return whether the replica that has `marker_key` uses this replica's store."""
        if marker_key != await self.open_key() and marker_key not in self._found_keys:
            if await self._client.read_object(marker_key) is None:
                return False
            await self.require_presence()
            self._found_keys.add(marker_key)
        return True

    async def _write_small_object(self) -> None:
        await self.require_presence()
        await self._client.put_object(SCRATCH_KEY, _CONTENT)

    async def _load_key(self) -> str:
        if not (names := self._directory.list_names()):
            names = [f"{self._random.getrandbits(128):032x}"]
            await self._client.put_object(_KEY_PREFIX + names[0], _CONTENT)
            self._directory.create_file(names[0])
        await self._directory.sync_names()
        self._key = _KEY_PREFIX + min(names)
        return self._key


def _start_task(awaitable: Awaitable[Result]) -> asyncio.Future[Result]:
    """Its callers may all be cancelled before it fails."""
    task = asyncio.ensure_future(awaitable)
    task.add_done_callback(lambda _: task.cancelled() or task.exception())
    return task
