"""Reads the parts of logged versions, from their records or their files, outside the event loop."""

import asyncio
import bisect
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, NamedTuple, TypeVar

from egressgate.errors import InputError, NotFoundError
from egressgate.ledger.payload_file import PayloadFile, count_chunks, describe_payload
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_PULL_RANGE_CHUNK_COUNT, MAX_RANGE_CHUNK_COUNT
from egressgate.lineage.model_ledger import LoggedVersion, ModelLedger, ProvenRecord, UsageTree
from egressgate.lineage.model_metadata import has_bfloat16_weights
from egressgate.lineage.usage_file import decode_usage, locate_index, locate_page, prove_record
from egressgate.lineage.version_payload import (
    FileVersion,
    FleetUsage,
    SiteUsage,
    StoredVersion,
    decode_version_payload,
    list_version_files,
)
from egressgate.modellog.mirror import GENERATION
from egressgate.signedlog.log import SignedLog

_CACHED_TREE_COUNT = 32
_CACHED_MODEL_COUNT = 4
_MAX_OLDER_FILE_BYTES = 512 * 2**20

Part = TypeVar("Part")


class _PartCache(Generic[Part]):
    """Loads one part at a time, so that concurrent readers share it."""

    def __init__(self, load_part: Callable[[LoggedVersion], Awaitable[Part]], max_count: int) -> None:
        self._load_part = load_part
        self._max_count = max_count
        self._parts: dict[str | None, Part] = {}  # By payload digest, least recently used first.
        self._lock = asyncio.Lock()

    def has_part(self, version: LoggedVersion) -> bool:
        return version.entry.payload_sha256 in self._parts

    async def load_part(self, version: LoggedVersion) -> Part:
        digest, parts = version.entry.payload_sha256, self._parts
        if digest not in parts:
            async with self._lock:
                if digest not in parts:
                    parts[digest] = await self._load_part(version)
        parts[digest] = part = parts.pop(digest)
        if len(parts) > self._max_count:
            del parts[next(iter(parts))]
        return part


class _Content(NamedTuple):
    file: PayloadFile
    data: bytes | None  # Only if it is inside its record.


class VersionReader:
    """A read raises `UnavailableError` while its file is under repair."""

    def __init__(self, log: SignedLog[ModelLedger]) -> None:
        self.cursors: Sequence[SiteUsage] = ()  # Of the newest version at the last `load_cursors`.
        self._trees = _PartCache(self._build_usage_tree, _CACHED_TREE_COUNT)  # Of versions without files.
        self._log = log
        self._run_in_worker = log.environment.run_in_worker
        self._load_model = _PartCache(self._locate_model, _CACHED_MODEL_COUNT).load_part
        self._load_payload = _PartCache(self._describe_payload, 1).load_part
        self._load_sites = _PartCache(self._read_sites, 1).load_part

    async def load_cursors(self) -> Sequence[SiteUsage]:
        """Return each site's usage in the version that is the newest committed one when it returns."""
        while versions := self._log.store.state.versions:
            cursors = await self._load_sites(versions[-1])
            if self._log.store.state.versions is versions:
                self.cursors = cursors
                return cursors
        self.cursors = ()
        return ()

    def find_cursor(self, slot: int) -> SiteUsage | None:
        cursors = self.cursors
        index = bisect.bisect_left(cursors, slot, key=lambda usage: usage.slot)
        return cursors[index] if index < len(cursors) and cursors[index].slot == slot else None

    def read_payload(self, version: LoggedVersion) -> bytes:
        return self._log.store.read_leaf(GENERATION, version.index)[0].payload

    async def read_usage(self, stored: StoredVersion) -> FleetUsage:
        if not isinstance(stored, FileVersion):
            return stored
        data = await self._log.read_file(stored.usage_file)
        return await self._run_in_worker(lambda: decode_usage(data))

    async def read_record(self, version: LoggedVersion, slot: int) -> ProvenRecord:
        """`slot` must be inside the version's usage tree."""
        if self._trees.has_part(version) or not isinstance(
            stored := await self._decode_version(version), FileVersion
        ):
            return (await self._trees.load_part(version)).prove_record(slot)
        prefix = await self._log.read_chunks(stored.usage_file, range(1))
        if len(prefix) < len(offsets := locate_index(prefix)):
            prefix = await self._read_bytes(stored.usage_file, offsets)
        page = await self._read_bytes(stored.usage_file, locate_page(prefix, slot))
        return await self._run_in_worker(lambda: prove_record(prefix, page, version.entry.version, slot))

    async def _read_bytes(self, file: PayloadFile, offsets: range) -> bytes:
        indexes = range(offsets.start // CHUNK_SIZE_BYTES, count_chunks(offsets.stop))
        data = b"".join([await self._log.read_chunks(file, range(index, index + 1)) for index in indexes])
        return data[offsets.start % CHUNK_SIZE_BYTES :][: len(offsets)]

    async def describe_model(self, version: LoggedVersion) -> PayloadFile:
        return (await self._load_model(version)).file

    async def read_header(self, model_file: PayloadFile) -> bytes:
        """Return a prefix of the safetensors file that has its header."""
        prefix = bytearray()
        for index in range(model_file.chunk_count):
            prefix += await self._log.read_chunks(model_file, range(index, index + 1))
            if len(prefix) >= 8 + int.from_bytes(prefix[:8], "little"):
                break
        return bytes(prefix)

    async def is_readable_by_older_sites(self, version: LoggedVersion) -> bool:
        """Release 0.6.0 cannot convert bfloat16 weights, or decode the description of a larger file."""
        file, data = await self._load_model(version)
        if file.size_bytes > _MAX_OLDER_FILE_BYTES:
            return False
        header = data or await self.read_header(file)
        return not await self._run_in_worker(lambda: has_bfloat16_weights(header))

    async def read_model_chunks(self, version: LoggedVersion, chunks: range) -> bytes:
        return await self._read_chunks(await self._load_model(version), chunks, MAX_PULL_RANGE_CHUNK_COUNT)

    async def describe_version(self, version: LoggedVersion) -> bytes | PayloadFile:
        """Return the leaf's payload if it fits one range of chunks."""
        file, data = await self._load_payload(version)
        return data if data and len(data) <= MAX_RANGE_CHUNK_COUNT * CHUNK_SIZE_BYTES else file

    async def read_version_chunks(
        self, version: LoggedVersion, file_index: int | None, chunks: range
    ) -> bytes:
        """Read one of the version's files, or without `file_index` the leaf's payload."""
        if file_index is None:
            return await self._read_chunks(await self._load_payload(version), chunks, MAX_RANGE_CHUNK_COUNT)
        if file_index >= len(files := list_version_files(self.read_payload(version))):
            raise NotFoundError(f"version {version.entry.version} has no file {file_index}")
        return await self._log.read_chunks(files[file_index], chunks)

    async def _read_chunks(self, content: _Content, chunks: range, max_length: int) -> bytes:
        if len(chunks) > max_length:
            raise InputError(f"a request has at most {max_length} chunks, not {len(chunks)}")
        file, data = content
        return (
            data[file.locate_chunks(chunks)]
            if data
            else await self._log.read_chunks(file, chunks, max_length)
        )

    async def _decode_version(self, version: LoggedVersion) -> StoredVersion:
        self._log.check_serving()  # A rebuild may have started during the wait for a cache's lock.
        payload = self.read_payload(version)
        return await self._run_in_worker(lambda: decode_version_payload(payload))

    async def _describe_payload(self, version: LoggedVersion) -> _Content:
        self._log.check_serving()
        payload = self.read_payload(version)
        return _Content(await self._run_in_worker(lambda: describe_payload(payload)), payload)

    async def _read_sites(self, version: LoggedVersion) -> Sequence[SiteUsage]:
        return (await self.read_usage(await self._decode_version(version))).sites

    async def _build_usage_tree(self, version: LoggedVersion) -> UsageTree:
        usage = await self.read_usage(await self._decode_version(version))
        return await self._run_in_worker(
            lambda: UsageTree(version.entry.version, usage.salt_seed, usage.sites)
        )

    async def _locate_model(self, version: LoggedVersion) -> _Content:
        stored = await self._decode_version(version)
        if isinstance(stored, FileVersion):
            return _Content(stored.model_file, None)
        return _Content(await self._run_in_worker(lambda: describe_payload(stored.model)), stored.model)
