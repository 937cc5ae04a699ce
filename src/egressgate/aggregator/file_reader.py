"""Copies the payload files of verified releases from a shard into the spool of a merge."""

import asyncio
import io
from collections import deque
from collections.abc import Collection, Iterable, Mapping

from egressgate.aggregator.mirror_heads import SiteRead
from egressgate.api.vendor import MAX_SITE_CHUNK_COUNT, READ_SITE_CHUNKS, SiteChunksRequest
from egressgate.errors import NotFoundError, UnavailableError, VerificationError
from egressgate.ledger.payload_file import ChunkList, PayloadFile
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
        queue: deque[tuple[SiteRead, DecodedRelease, ChunkList]] = deque()
        for read, verifier, releases in sites:
            if read.error is not None or not read.includes_files or not verifier.file_releases:
                continue
            try:
                positions = self._list_usable_positions(read, verifier, releases)
            except VerificationError as error:
                read.error = error
                continue
            for release, chunks in verifier.file_releases:
                if (release.generation, release.index) in positions:
                    queue.append((read, release, chunks))
                else:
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

    async def _download_file(self, read: SiteRead, release: DecodedRelease, chunks: ChunkList) -> None:
        window = await self._idle_windows.get()
        try:
            if read.error is None:
                origin, spool = read.enrolment.origin, self._store.spool
                address = await download_release_file(
                    self._group, origin, release, chunks, spool, self._timeout_seconds, window
                )
                self._store.add_file_release(release, chunks.size_bytes, address)
        except VerificationError as error:
            read.error = error
        except NotFoundError as error:
            read.missing_file_positions.add((release.generation, release.index))
            read.error = UnavailableError(f"{error}; the site's gate refills it, or logs its loss")
        finally:
            self._idle_windows.put_nowait(window)


async def download_release_file(
    group: ShardClient,
    origin: str,
    release: DecodedRelease,
    chunk_list: ChunkList,
    spool: Spool,
    timeout_seconds: float,
    window: TransferWindow | None = None,
) -> int:
    """Return the payload's address, or raise `NotFoundError` if no replica has it.

    The chunk digests determine its bytes, so the whole digest is not checked.
    """
    file = PayloadFile(
        size_bytes=chunk_list.size_bytes,
        chunk_digests=chunk_list.chunk_digests,
        sha256=release.payload_sha256 or "",
    )
    address = spool.reserve_bytes(file.size_bytes)

    async def copy_range(chunks: range) -> None:
        request = SiteChunksRequest(
            origin=origin,
            generation=release.generation,
            index=release.index,
            start=chunks.start,
            end=chunks.stop,
        )
        if not (data := (await group.call(READ_SITE_CHUNKS, request, timeout_seconds)).data):
            raise NotFoundError(
                f"its mirror lacks the payload of entry {release.index} of generation {release.generation}"
            )
        file.verify_chunks(chunks.start, require_chunk_count(chunks, data))
        spool.write_bytes(address + file.locate_chunks(chunks).start, data)

    await download_chunks(file, copy_range, timeout_seconds, fails_fast=True, window=window)
    return address
