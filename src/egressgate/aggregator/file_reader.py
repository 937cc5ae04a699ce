"""Reads the payload files of verified releases from a shard, and spools those that are not streamed."""

import asyncio
import io
from collections import deque
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import asdict

from egressgate.aggregator.mirror_heads import SiteRead
from egressgate.api.vendor import MAX_SITE_CHUNK_COUNT, READ_SITE_CHUNKS, SiteChunksRequest
from egressgate.errors import (
    AuthorizationError,
    InputError,
    NotFoundError,
    UnavailableError,
    VerificationError,
)
from egressgate.ledger.payload_file import PayloadFile, count_chunks
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_RANGE_CHUNK_COUNT
from egressgate.lineage.algorithms import is_wide_update
from egressgate.lineage.manifest import Manifest, compute_staleness
from egressgate.lineage.recipe import Recipe
from egressgate.lineage.release_table import ReleaseStore
from egressgate.lineage.releases import DecodedRelease, RangeVerifier, SiteReleases
from egressgate.lineage.spool import Spool
from egressgate.lineage.staleness import find_stale_rows
from egressgate.privacy.plan import Plan
from egressgate.transport.chunk_transfer import download_chunks, require_chunk_count
from egressgate.transport.group_client import ShardClient
from egressgate.transport.transfer_window import TransferWindow

MAX_CONCURRENT_FILE_COUNT = 4  # For each shard and process.


class ReleaseFile(NamedTuple):
    origin: str
    generation: int
    log_index: int
    file: PayloadFile


def limit_downloads(
    reads: Iterable[SiteRead],
    recipe: Recipe | None,
    excluded_sites: Collection[str],
    manifests: Mapping[int, Manifest],
    parent_version: int,
) -> None:
    """Make `reads` skip the files that a merge with the recorded `recipe` excludes, or all without one."""
    staleness = compute_staleness(manifests, parent_version, recipe.algorithm) if recipe else None
    for read in reads:
        read.downloads_files = recipe is not None and read.enrolment.site not in excluded_sites
        read.streams_wide_updates = recipe is not None and recipe.rules.streams_wide_updates
        read.staleness, read.max_staleness = staleness, recipe.max_staleness if recipe else 0


class FileReader:
    def __init__(
        self, group: ShardClient, plans: Mapping[str, Plan], store: ReleaseStore, timeout_seconds: float
    ) -> None:
        self._group = group
        self._plans = plans
        self._store = store
        self._timeout_seconds = timeout_seconds
        # Each download takes one. A new window would start every file with requests of one chunk.
        self._idle_windows = asyncio.Queue[TransferWindow]()
        for _ in range(MAX_CONCURRENT_FILE_COUNT):
            self._idle_windows.put_nowait(TransferWindow(max_range_length=MAX_SITE_CHUNK_COUNT))

    async def read_files(self, sites: Iterable[tuple[SiteRead, RangeVerifier, SiteReleases]]) -> None:
        """Add each release that has a file to the store, or set the `error` of its read."""
        queue: deque[tuple[SiteRead, DecodedRelease, PayloadFile]] = deque()
        for read, verifier, releases in sites:
            if read.error is not None or not read.includes_files or not verifier.file_releases:
                continue
            try:
                positions = self._list_usable_positions(read, verifier, releases)
            except VerificationError as error:
                read.error = error
                continue
            for release, chunks in verifier.file_releases:
                position, digest = (release.generation, release.index), release.payload_sha256 or ""
                if position in positions:
                    file = PayloadFile(**asdict(chunks), sha256=digest)
                    query = self._plans[release.plan_sha256].get_query(release.query)
                    if not (read.streams_wide_updates and is_wide_update(query)):
                        queue.append((read, release, file))
                        continue
                    releases.streamed_files[position] = file
                self._store.add_file_release(release, chunks.size_bytes, None)

        async def download_files() -> None:
            while queue:
                await self._download_file(*queue.popleft())

        worker_count = min(len(queue), MAX_CONCURRENT_FILE_COUNT)
        workers = [asyncio.create_task(download_files()) for _ in range(worker_count)]
        try:
            await asyncio.gather(*workers)
        finally:
            for worker in workers:
                worker.cancel()

    def _list_usable_positions(
        self, read: SiteRead, verifier: RangeVerifier, site: SiteReleases
    ) -> set[tuple[int, int]]:
        """Return the generation and index of each file that is not excluded, lost, withdrawn or stale."""
        if not read.downloads_files:
            return set()
        entries, positions = ReleaseStore(Spool(io.BytesIO())), set()
        for release, chunks in verifier.file_releases:
            entries.add_file_release(release, chunks.size_bytes, None)
        withdrawals = {read.slot: site.withdrawals + site.week_withdrawals + site.earlier_withdrawals}
        for definition in entries.take_definitions(self._plans, [read.slot]).values():
            is_usable = ~definition.find_withdrawn(withdrawals)
            if definition.query.kind == "vector_sum" and read.staleness is not None:
                allowances = {read.slot: read.allowance}
                is_usable &= ~find_stale_rows(definition, read.staleness, read.max_staleness, allowances)
            positions.update(definition.rows[is_usable][["generation", "index"]].tolist())
        return positions - site.lost_positions

    async def _download_file(self, read: SiteRead, release: DecodedRelease, file: PayloadFile) -> None:
        window = await self._idle_windows.get()
        source = ReleaseFile(read.enrolment.origin, release.generation, release.index, file)
        try:
            if read.error is None:
                address = await download_release_file(
                    self._group, source, self._store.spool, self._timeout_seconds, window
                )
                self._store.add_file_release(release, file.size_bytes, address)
        except (VerificationError, NotFoundError) as error:
            record_failure(read, source, error)
        finally:
            self._idle_windows.put_nowait(window)


def record_failure(read: SiteRead, source: ReleaseFile, error: VerificationError | NotFoundError) -> None:
    read.error = error
    if isinstance(error, NotFoundError):
        read.missing_file_positions.add((source.generation, source.log_index))
        read.error = UnavailableError(
            f"{error}; unless it has just been erased, the site's gate refills it, or logs its loss"
        )


async def download_release_file(
    group: ShardClient, source: ReleaseFile, spool: Spool, timeout_seconds: float, window: TransferWindow
) -> int:
    """Return the payload's address in `spool`."""
    address, offsets = spool.reserve_bytes(source.file.size_bytes), range(source.file.size_bytes)

    def write_bytes(offset: int, data: memoryview) -> None:
        spool.write_bytes(address + offset, data)

    await copy_bytes(group, source, offsets, write_bytes, timeout_seconds, window)
    return address


async def copy_bytes(
    group: ShardClient,
    source: ReleaseFile,
    offsets: range,
    write_bytes: Callable[[int, memoryview], None],
    timeout_seconds: float,
    window: TransferWindow,
) -> None:
    """Pass the bytes at `offsets` to `write_bytes`, in any order, with their distance from the first.

    The chunk digests determine them, so the whole digest is not checked. Raise `NotFoundError` if no replica
    has the file.
    """
    origin, generation, index, file = source

    async def copy_range(chunks: range) -> None:
        is_long = len(chunks) > MAX_RANGE_CHUNK_COUNT
        request = SiteChunksRequest(
            origin=origin,
            generation=generation,
            index=index,
            start=chunks.start,
            end=chunks.stop,
            skips_digests=is_long,
        )
        try:
            data = (await group.call(READ_SITE_CHUNKS, request, timeout_seconds)).data
            if data:
                file.verify_chunks(chunks.start, require_chunk_count(chunks, data))
        except (InputError, VerificationError) as error:
            # A replica of 0.6.0 refuses a long range, and a later one has not checked it.
            if not is_long or isinstance(error, AuthorizationError | NotFoundError):
                raise
            for start in range(0, len(chunks), MAX_RANGE_CHUNK_COUNT):
                await copy_range(chunks[start : start + MAX_RANGE_CHUNK_COUNT])
            return
        if not data:
            raise NotFoundError(f"its mirror lacks the payload of entry {index} of generation {generation}")
        offset = file.locate_chunks(chunks).start - offsets.start
        write_bytes(max(offset, 0), memoryview(data)[max(-offset, 0) : len(offsets) - offset])

    missing = range(offsets.start // CHUNK_SIZE_BYTES, count_chunks(offsets.stop))
    await download_chunks(file, copy_range, timeout_seconds, missing, fails_fast=True, window=window)
