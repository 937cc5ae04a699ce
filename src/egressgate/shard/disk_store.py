"""Both halves of the payload store on a replica's own disk, with one directory for each log.

Only the state process creates, renames and deletes a file. A worker writes verified chunks into an existing
partial file, so a late write reaches a deleted file or repeats the same bytes.
"""

import hashlib
from collections.abc import Callable

from egressgate.ledger.payload_file import PayloadFile
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.node.environment import Environment
from egressgate.node.payload_store import PARTIAL_SUFFIX, PayloadStore, WriteFailure
from egressgate.shard.object_keys import ObjectPart
from egressgate.shard.payload_stores import ReadGrant, WriteGrant
from egressgate.storage.interfaces import Directory


def compute_directory_name(key: str) -> str:
    return f"payloads-{hashlib.sha256(key.encode()).hexdigest()[:32]}"


class DiskRangeStore:
    """Implements `RangeStore`. A write of a whole file also syncs it, so that the state process need not."""

    def __init__(self, open_directory: Callable[[str], Directory]) -> None:
        self._open_directory = open_directory

    async def write_range(self, grant: WriteGrant, start: int, data: memoryview) -> None:
        directory = self._open_directory(compute_directory_name(grant.key))
        name, is_whole = grant.file.name + PARTIAL_SUFFIX, len(data) == grant.file.size_bytes
        await directory.write_existing_range(name, start * CHUNK_SIZE_BYTES, data, is_whole)

    async def delete_part(self, grant: WriteGrant, part: ObjectPart) -> None:
        """Do nothing: a write creates no file."""

    async def read_range(self, grant: ReadGrant, chunks: range) -> bytes:
        directory = self._open_directory(compute_directory_name(grant.key))
        offsets = grant.file.locate_chunks(chunks)
        return await directory.read_range(grant.file.name, offsets.start, offsets.stop - offsets.start)


class DiskUploadRegistry(PayloadStore):
    """Implements `UploadRegistry`. The chunk digests determine the bytes, so it checks no whole digest.

    An upload lasts as long as one partial file, and no longer than this process.
    """

    def __init__(self, environment: Environment, directory_name: str, write_failure: WriteFailure) -> None:
        super().__init__(environment, directory_name, write_failure)
        self._environment = environment
        self._upload_ids: dict[str, int] = {}  # By file name.
        self._last_upload_id = 0

    def has_accepted_chunks(self, file: PayloadFile, chunks: range) -> bool:
        return self._missing_chunks.get(file.name, set(chunks)).isdisjoint(chunks)

    async def open_upload(self, file: PayloadFile) -> int | None:
        self._record_transfer(name := file.name)
        await (lock := self._get_lock(name)).acquire()
        return await self._run_write(self._open_locked_upload(file), lock)

    async def accept_chunks(self, file: PayloadFile, upload_id: int, chunks: range) -> list[int] | None:
        self._record_transfer(name := file.name)
        await (lock := self._get_lock(name)).acquire()
        return await self._run_write(self._accept_locked_chunks(file, upload_id, chunks), lock)

    async def _open_locked_upload(self, file: PayloadFile) -> int | None:
        name = file.name
        is_new = not (
            name in self._missing_chunks
            or name in self.erased_names
            or self._directory.get_size_bytes(name) is not None
        )
        if is_new and self.has_space(file.size_bytes) and self._directory.create_file(name + PARTIAL_SUFFIX):
            self._upload_ids.pop(name, None)
            self._missing_chunks[name] = set(range(file.chunk_count))
        elif not (missing := await self._write_locked_file(file, 0, b"")):
            return None
        elif name not in self._upload_ids:
            self._require_space(file, len(missing))
            self._directory.create_file(name + PARTIAL_SUFFIX)
        if name not in self._upload_ids:
            self._last_upload_id = (self._last_upload_id or self._environment.random.getrandbits(62)) + 1
            self._upload_ids[name] = self._last_upload_id
        return self._upload_ids[name]

    async def _accept_locked_chunks(
        self, file: PayloadFile, upload_id: int, chunks: range
    ) -> list[int] | None:
        self.write_failure.require_no_error()
        if self._upload_ids.get(name := file.name) != upload_id or name in self.erased_names:
            return None
        if (missing := self._missing_chunks.get(name)) is not None:
            missing.difference_update(chunks)
            if missing:
                return sorted(missing)
            del self._missing_chunks[name]
            if self._directory.get_size_bytes(name + PARTIAL_SUFFIX) == file.size_bytes:
                # The workers have verified each chunk, so the file is not read again.
                if len(chunks) < file.chunk_count:
                    await self._directory.sync_file(name + PARTIAL_SUFFIX, file.size_bytes)
                self._record_readability(file, is_readable=True)
                await self._rename_partial_file(name)
                return []
        return await self._write_locked_file(file, 0, b"")

    async def _write_locked_file(self, file: PayloadFile, start: int, data: bytes) -> list[int]:
        name = file.name
        if name in self._upload_ids and self._directory.get_size_bytes(name + PARTIAL_SUFFIX) is None:
            del self._upload_ids[name]  # Another program has deleted the file, with its accepted chunks.
            self._missing_chunks.pop(name, None)
        return await super()._write_locked_file(file, start, data)

    async def _verify_partial_file(self, file: PayloadFile) -> set[int]:
        return await self._scan_partial_file(file)

    async def _rename_partial_file(self, name: str) -> None:
        self._upload_ids.pop(name, None)
        await super()._rename_partial_file(name)

    async def _read_verified_chunks(self, file: PayloadFile, chunks: range) -> bytes:
        name = file.name
        may_be_unaccepted = name in self._upload_ids and name not in self._unreadable_files
        if name in self.erased_names or (
            may_be_unaccepted and not self.has_accepted_chunks(file, chunks) and not self.has_file(file)
        ):
            raise self._build_absence_error(file, chunks)
        return await super()._read_verified_chunks(file, chunks)

    def _delete_file(self, name: str) -> None:
        self._upload_ids.pop(name, None)
        super()._delete_file(name)
