"""The state process's half of the payload store in an object store, for the files of one log.

A file is complete once a synced *manifest* in the log's directory lists accepted objects for all its chunks.
Replicas merge their lists. Each part has a version, which is even while it is intact and odd after a replica
has found it absent or damaged, and the higher version wins. Only a complete list is durable.

Bytes that come from another replica or from the model log go to the disk, until `ObjectMover` moves them.
"""

import contextlib
import functools
import logging
from collections.abc import Callable, Iterable

import msgspec

from egressgate.errors import CorruptStateError, NotFoundError, VerificationError
from egressgate.ledger.payload_file import PayloadFile
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.node.environment import Environment
from egressgate.node.payload_store import PARTIAL_SUFFIX, NoSpaceError, UnreadableFileError, WriteFailure
from egressgate.shard.disk_store import DiskUploadRegistry
from egressgate.shard.object_keys import ObjectPart, parse_key, select_parts
from egressgate.shard.object_ranges import read_parts
from egressgate.shard.store_marker import StoreMarker
from egressgate.storage.interfaces import ObjectClient, ObjectStoreError
from egressgate.storage.sealed import seal, unseal

MANIFEST_SUFFIX = ".objects"
Versions = dict[ObjectPart, int]
_MANIFEST_DECODER = msgspec.msgpack.Decoder(list[tuple[ObjectPart, int]])

logger = logging.getLogger(__name__)


def decode_manifest(data: bytes) -> Versions:
    """Raise `CorruptStateError` if it is damaged."""
    return dict(_MANIFEST_DECODER.decode(unseal(data)))


def list_intact_parts(versions: Versions) -> list[ObjectPart]:
    return [part for part, version in versions.items() if version % 2 == 0]


def list_uncovered_chunks(versions: Versions, chunk_count: int) -> list[int]:
    chunks: list[int] = []
    end = 0
    for part in sorted(list_intact_parts(versions)):
        chunks += range(end, part.start)
        end = max(end, part.end)
    return [*chunks, *range(end, chunk_count)]


class ObjectRegistry(DiskUploadRegistry):
    """A method that needs the store raises `ObjectStoreError` if that fails, and then records no loss."""

    def __init__(
        self,
        environment: Environment,
        directory_name: str,
        write_failure: WriteFailure,
        client: ObjectClient,
        marker: StoreMarker,
    ) -> None:
        super().__init__(environment, directory_name, write_failure)
        self.on_loss: Callable[[], None] = lambda: None  # Like `on_damage`, for a deleted manifest.
        self._client = client
        self._marker = marker
        self._unsaved_versions: dict[str, Versions] = {}  # By file name. They include any manifest's.
        self._repeated_counts: dict[str, int] = {}  # By file name: the chunks that are stored once more.
        self._has_read_manifests = False

    def has_file(self, file: PayloadFile) -> bool:
        return self.has_manifest(file.name) or self.has_disk_file(file)

    def has_disk_file(self, file: PayloadFile) -> bool:
        return super().has_file(file)

    def has_manifest(self, name: str) -> bool:
        return name + MANIFEST_SUFFIX not in self._unsynced_names and self._has_name(name + MANIFEST_SUFFIX)

    def needs_move(self, file: PayloadFile) -> bool:
        """Return whether the disk has the whole file, or chunks that the store has too."""
        return self.has_disk_chunks(file.name) and self.has_file(file)

    def has_disk_chunks(self, name: str) -> bool:
        return self._has_name(name) or self._has_name(name + PARTIAL_SUFFIX)

    def list_names(self) -> list[str]:
        names = (name.partition(MANIFEST_SUFFIX) for name in self._directory.list_names())
        manifest_names = (name for name, suffix, _ in names if suffix)
        return sorted({*super().list_names(), *manifest_names, *self._unsaved_versions})

    def count_repeated_bytes(self) -> int:
        """It omits the manifests that this process has not read."""
        return CHUNK_SIZE_BYTES * sum(self._repeated_counts.values())

    async def read_manifests_once(self) -> None:
        for name in () if self._has_read_manifests else self.list_names():
            await self.read_versions(name)
        self._has_read_manifests = True

    async def read_versions(self, name: str) -> Versions:
        async with self._get_lock(name):
            return await self._load_versions(name)

    async def admit_part(self, file: PayloadFile, part: ObjectPart, has_quota: bool) -> bool:
        """Count a worker's object if it adds a chunk. The next `merge_versions` makes that durable.

        It may also repeat chunks, until the file's objects have twice its size. The quota counts them.
        """
        async with self._get_lock(name := file.name):
            if part in (versions := await self._load_versions(name)):
                return True
            new_chunks = set(part.chunks).intersection(list_uncovered_chunks(versions, file.chunk_count))
            stored_count = sum(len(each.chunks) for each in (part, *list_intact_parts(versions)))
            is_within_limit = len(new_chunks) == len(part.chunks) or stored_count <= 2 * file.chunk_count
            is_needed = bool(new_chunks) and name not in self.erased_names
            if is_admitted := is_needed and is_within_limit and has_quota:
                self._unsaved_versions[name] = versions | {part: 0}
            return is_admitted

    async def merge_versions(
        self, name: str, chunk_count: int, updates: Iterable[tuple[ObjectPart, int]]
    ) -> Versions:
        """Return the merged list. If it is complete, the manifest is durable, and otherwise it is deleted."""
        await (lock := self._get_lock(name)).acquire()
        return await self._run_write(self._merge_locked_versions(name, chunk_count, list(updates)), lock)

    async def check_file(self, file: PayloadFile) -> bool:
        if self.has_disk_file(file):
            return await super().check_file(file)
        return self.has_manifest(file.name) and await self.check_objects(file)

    async def check_objects(self, file: PayloadFile) -> bool:
        """Read every part, and return whether the intact ones have all chunks."""
        for part in list_intact_parts(await self.read_versions(file.name)):
            await self._check_part(file, part)
        return self.has_manifest(file.name)

    async def adopt_objects(self, file: PayloadFile, leaf_label: str) -> None:
        """Count the intact objects that this replica does not know, as after a restore of it or the store."""
        directory = self.directory_name
        keys = await self._client.list_keys(f"{directory}/{leaf_label}-{file.name}")
        await self._marker.require_presence()
        for parsed in filter(None, (parse_key(directory, key) for key in sorted(keys))):
            part, versions = parsed.part, await self.read_versions(file.name)
            is_needed = not set(part.chunks).isdisjoint(list_uncovered_chunks(versions, file.chunk_count))
            if is_needed and await self._is_part_intact(file, part):
                await self.record_intact_part(file, part, versions)

    async def record_intact_part(self, file: PayloadFile, part: ObjectPart, versions: Versions) -> None:
        """`versions` is from before the write or the read that has shown `part` to be intact."""
        version = versions.get(part, 0)
        await self.merge_versions(file.name, file.chunk_count, [(part, version + version % 2)])

    async def delete_disk_chunks(self, file: PayloadFile) -> None:
        """Do nothing unless the manifest exists."""
        async with self._get_lock(name := file.name):
            if self.has_manifest(name):
                super()._delete_file(name)

    async def _open_locked_upload(self, file: PayloadFile) -> int | None:
        return None if self.has_manifest(file.name) else await super()._open_locked_upload(file)

    async def _merge_locked_versions(
        self, name: str, chunk_count: int, updates: list[tuple[ObjectPart, int]]
    ) -> Versions:
        self.write_failure.require_no_error()
        if name in self.erased_names:
            return {}
        versions = await self._load_versions(name)
        if changes := {part: version for part, version in updates if version > versions.get(part, -1)}:
            versions = self._unsaved_versions[name] = versions | changes
        if name not in self._unsaved_versions:
            return versions
        self._record_repeats(name, versions)
        if not list_uncovered_chunks(versions, chunk_count):
            await self._write_manifest(name, versions)
            del self._unsaved_versions[name]
            if self._has_name(name + PARTIAL_SUFFIX):
                super()._delete_file(name)
        elif self.has_manifest(name):
            self._delete_manifest(name)
        return versions

    async def _load_versions(self, name: str) -> Versions:
        if (versions := self._unsaved_versions.get(name)) is not None:
            return versions
        if (size_bytes := self._directory.get_size_bytes(name + MANIFEST_SUFFIX)) is None:
            return {}
        with contextlib.suppress(CorruptStateError):
            versions = decode_manifest(await self._read_range(name + MANIFEST_SUFFIX, 0, size_bytes) or b"")
            self._record_repeats(name, versions)
            return versions
        self._delete_manifest(name)  # A peer or the store's listing has the parts.
        return {}

    def _record_repeats(self, name: str, versions: Versions) -> None:
        chunks = [index for part in list_intact_parts(versions) for index in part.chunks]
        self._repeated_counts.pop(name, None)
        if repeated_count := len(chunks) - len(set(chunks)):
            self._repeated_counts[name] = repeated_count

    async def _write_manifest(self, name: str, versions: Versions) -> None:
        data, manifest_name = seal(msgspec.msgpack.encode(list(versions.items()))), name + MANIFEST_SUFFIX
        if not self.has_space(len(data)):
            raise NoSpaceError("the disk has too little free space for the list of a payload file's objects")
        if not self._has_name(manifest_name):
            self._unsynced_names.add(manifest_name)
        await self._directory.replace_file(manifest_name, manifest_name + PARTIAL_SUFFIX, data)
        self._unsynced_names.discard(manifest_name)

    def _delete_manifest(self, name: str) -> None:
        self._directory.delete_file(name + MANIFEST_SUFFIX)
        self.on_loss()

    async def _read_verified_chunks(self, file: PayloadFile, chunks: range) -> bytes:
        if self.has_disk_file(file):
            try:
                return await super()._read_verified_chunks(file, chunks)
            except (NotFoundError, UnreadableFileError):
                if not self.has_manifest(file.name):  # Otherwise it was moved during the read.
                    raise
        # Each repetition follows the loss of a part.
        while selection := select_parts(list_intact_parts(await self.read_versions(file.name)), chunks):
            parts = [part for part, _ in selection]
            # A store refuses a range past the end of a truncated object.
            with contextlib.suppress(VerificationError, ObjectStoreError):
                data = await read_parts(self._client, self.directory_name, parts, file, chunks)
                await self._verify_chunks(file, chunks.start, data)
                if file.find_chunks(chunks.start, len(data)) == chunks:
                    return data
            if all([await self._check_part(file, part) for part in parts]):
                raise ObjectStoreError(f"{self._client.description} has failed to send an intact object")
        return await super()._read_verified_chunks(file, chunks)

    async def _check_part(self, file: PayloadFile, part: ObjectPart) -> bool:
        version = (await self.read_versions(file.name)).get(part, 0)
        if await self._is_part_intact(file, part):
            return True
        await self._marker.require_presence()
        if file.name not in self.erased_names:
            key = part.build_key(self.directory_name, file.name)
            logger.warning("%s has lost or damaged the object %s", self._client.description, key)
        await self.merge_versions(file.name, file.chunk_count, [(part, version | 1)])
        return False

    async def _is_part_intact(self, file: PayloadFile, part: ObjectPart) -> bool:
        data = await self._client.read_object(part.build_key(self.directory_name, file.name))
        with contextlib.suppress(VerificationError):
            return bool(data) and part.chunks == await self._run_in_worker(
                functools.partial(file.verify_chunks, part.start, data or b"")
            )
        return False

    def _has_name(self, name: str) -> bool:
        try:
            return self._directory.get_size_bytes(name) is not None
        except OSError as error:  # The first call syncs the directory.
            self.write_failure.record_error(error)
            raise

    def _delete_file(self, name: str) -> None:
        """It deletes no object. `ObjectRemover` decides that for itself."""
        self._unsaved_versions.pop(name, None)
        self._repeated_counts.pop(name, None)
        self._directory.delete_file(name + MANIFEST_SUFFIX)
        self._directory.delete_file(name + MANIFEST_SUFFIX + PARTIAL_SUFFIX)
        super()._delete_file(name)
