"""Reads each site's new leaves from the shards, trusting only witnessed checkpoints and recorded roots."""

import asyncio
import random
from collections import deque
from collections.abc import Iterable, Mapping, Sequence

from egressgate.aggregator.earlier_entries import EarlierEntryReader
from egressgate.aggregator.file_reader import FileReader
from egressgate.aggregator.mirror_heads import HeadReader, SiteRead, batch_by_shard
from egressgate.aggregator.model_log_client import History
from egressgate.aggregator.session import Session
from egressgate.aggregator.witness_reader import WitnessReader
from egressgate.api import vendor
from egressgate.errors import NotFoundError, UnavailableError, VerificationError
from egressgate.ledger.canonical import compute_digest
from egressgate.lineage.release_table import ReleaseStore
from egressgate.lineage.releases import DecodedRelease, RangeVerifier
from egressgate.privacy.plan import Plan, decode_plan
from egressgate.tlog.merkle import Frontier
from egressgate.transport.call_history import CallHistory
from egressgate.transport.group_client import ShardClient

# While one page is hashed here, the shard reads the next.
_WORKERS_PER_SHARD = 3


async def read_mirrors(
    session: Session,
    reads: Iterable[SiteRead],
    store: ReleaseStore,
    history: History | None,
    ranking_seed: int = 0,
) -> dict[str, Plan]:
    """Complete every read, from all shards concurrently. Return the releases' plans, by digest.

    `store` also gets releases of sites that fail later. `ranking_seed` chooses each shard's first replica.
    """
    reads_by_slot = {read.slot: read for read in reads if read.error is None}
    witnesses = session.create_witness_reader(history) if history else None
    plans: dict[str, Plan] = {}
    workers = []
    for mirror, batches in batch_by_shard(
        {slot: read.enrolment for slot, read in reads_by_slot.items()}
    ).items():
        queue = deque([reads_by_slot[slot] for slot in batch] for batch in batches)
        urls = session.get_shard_urls(mirror)
        group = ShardClient(session.http, urls, history=CallHistory(random.Random(ranking_seed)))
        reader = _ShardReader(group, mirror.shard, plans, store, witnesses, session)
        workers += [asyncio.create_task(reader.read_batches(queue)) for _ in range(_WORKERS_PER_SHARD)]
    try:
        await asyncio.gather(*workers)
    finally:
        for worker in workers:
            worker.cancel()
    return plans


class _ShardReader:
    def __init__(
        self,
        group: ShardClient,
        shard: str,
        plans: dict[str, Plan],
        store: ReleaseStore,
        witnesses: WitnessReader | None,
        session: Session,
    ) -> None:
        self._group = group
        self._heads = HeadReader(group, witnesses, session.shard_timeout_seconds)
        self._files = FileReader(group, plans, store, session.page_timeout_seconds)
        self._shard = shard
        self._plans = plans
        self._store = store
        self._timeout_seconds = session.page_timeout_seconds

    async def read_batches(self, queue: deque[list[SiteRead]]) -> None:
        while queue:
            batch = queue.popleft()
            try:
                unpinned = [read for read in batch if read.heads is None]
                await self._heads.fetch_erasures([read for read in batch if read.heads is not None])
                await self._heads.fetch_heads(unpinned, waits_for_copies=True)
                self._heads.fail_unconfirmed_reads(unpinned)
                verifiers = {read.slot: _create_verifier(read) for read in batch if read.error is None}
                # Each page adds a leaf or fails a site, so the number of leaves bounds the loop.
                while pending := _list_pending_ranges(batch, verifiers):
                    self._store.add_releases(await self._read_page(pending, verifiers))
                await self._finish_reads([read for read in batch if read.error is None], verifiers)
            except UnavailableError as error:
                # The other batches would each wait for the same timeout.
                for read in [*batch, *(read for waiting in queue for read in waiting)]:
                    if read.releases is None:
                        read.error = UnavailableError(f"{self._shard} is unreachable: {error}")
                queue.clear()

    async def _read_page(
        self, pending: Sequence[tuple[SiteRead, vendor.LeafRange]], verifiers: Mapping[int, RangeVerifier]
    ) -> list[DecodedRelease]:
        request = vendor.RangesRequest(ranges=[item for _, item in pending])
        page = await self._group.call(vendor.READ_RANGES, request, self._timeout_seconds)
        releases: list[DecodedRelease] = []
        for (read, item), leaves in zip(pending, page.leaves or [[]], strict=False):
            if read.error is not None:
                continue
            if not leaves:
                read.record_missing_range(item)
                continue
            try:
                releases += verifiers[read.slot].add_leaves(item.generation, leaves)
            except VerificationError as error:
                read.error = error
        return releases

    async def _finish_reads(self, reads: Sequence[SiteRead], verifiers: Mapping[int, RangeVerifier]) -> None:
        sites = []
        for read in reads:
            verifier = verifiers[read.slot]
            try:
                releases = verifier.verify_roots([root for _, root in read.heads or []])
                for _, _, digest, _ in verifier.runs:
                    await self._load_plan(digest)
                for release in verifier.erased_releases:
                    query = self._plans[release.plan_sha256].get_query(release.query)
                    self._store.add_file_release(release, query.payload_size_bytes, None)
            except (VerificationError, NotFoundError) as error:
                read.error = error
            else:
                sites.append((read, verifier, releases))
        reader = EarlierEntryReader(self._group, self._load_plan, self._timeout_seconds)
        await reader.read_entries(sites)
        for read, verifier, _ in sites:
            try:
                if read.error is None and read.unreceipted_heads:
                    await self._check_unreceipted_entries(read, verifier)
            except VerificationError as error:
                read.error = error
        await self._files.read_files(sites)
        for read, _, releases in sites:
            read.releases = releases if read.error is None else None

    async def _check_unreceipted_entries(self, read: SiteRead, verifier: RangeVerifier) -> None:
        """Fail `read` if an entry after its ranges would exclude a release. No version could justify that."""
        heads = [
            read.unreceipted_heads.get(generation, head) for generation, head in enumerate(read.heads or [])
        ]
        later_read = SiteRead(read.slot, read.enrolment, verifier.frontiers, heads)
        verifiers = {read.slot: _create_verifier(later_read)}
        while pending := _list_pending_ranges([later_read], verifiers):
            await self._read_page(pending, verifiers)
        if later_read.error is not None:
            read.error = later_read.error
            return
        later = verifiers[read.slot].verify_roots([root for _, root in heads])
        positions = {(release.generation, release.index) for release, _ in verifier.file_releases}
        if later.withdrawals or later.lost_positions & positions:
            read.error = UnavailableError(
                f"a {'withdrawal' if later.withdrawals else 'logged loss'} of {read.enrolment.site} follows "
                "a payload file that its gate has not delivered yet"
            )

    async def _load_plan(self, digest: str) -> Plan:
        if digest not in self._plans:
            self._plans[digest] = await self._fetch_plan(digest)
        return self._plans[digest]

    async def _fetch_plan(self, digest: str) -> Plan:
        request = vendor.PlanRequest(plan_sha256=digest)
        reply = await self._group.call(vendor.READ_PLAN, request, self._timeout_seconds)
        if compute_digest(reply.plan) != digest:
            raise VerificationError("plan", f"{self._shard} returned another plan than {digest}")
        return decode_plan(reply.plan)


def _create_verifier(read: SiteRead) -> RangeVerifier:
    new_generations = (read.heads or [])[len(read.cursors) :]

    def is_erased(release: DecodedRelease) -> bool:
        return read.is_erased((release.generation, release.index), release.first_window, release.window)

    return RangeVerifier(
        read.slot,
        [*read.cursors, *(Frontier() for _ in new_generations)],
        is_erased if read.has_erasures else None,
    )


def _list_pending_ranges(
    reads: Sequence[SiteRead], verifiers: Mapping[int, RangeVerifier]
) -> list[tuple[SiteRead, vendor.LeafRange]]:
    return [
        (read, vendor.LeafRange(origin=read.enrolment.origin, generation=generation, start=start, end=end))
        for read in reads
        if read.error is None
        for generation, (end, _) in enumerate(read.heads or [])
        if (start := verifiers[read.slot].frontiers[generation].size) < end
    ]
