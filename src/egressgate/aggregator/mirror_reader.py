"""Reads each site's new leaves from the shards, trusting only witnessed checkpoints and recorded roots."""

import asyncio
import math
from collections import deque
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from egressgate.aggregator.mirror_heads import HeadReader, SiteRead, batch_by_shard
from egressgate.aggregator.witness_reader import WitnessReader
from egressgate.api import vendor
from egressgate.errors import InputError, NotFoundError, UnavailableError, VerificationError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.log_state import Leaf
from egressgate.lineage.releases import read_site_releases
from egressgate.privacy.plan import Plan, decode_plan
from egressgate.tlog.merkle import Frontier
from egressgate.transport.hedged_client import HedgedClient
from egressgate.transport.interfaces import HttpClient

# While one batch is hashed here, the shard reads the next.
_WORKERS_PER_SHARD = 3


@dataclass(slots=True)
class _MemoryLimit:
    """Bounds the leaves that all reads hold. A site is read whole or not at all, withdrawals included."""

    max_size_bytes: float
    size_bytes: int = 0

    def add_leaves(self, read: SiteRead, generation: int, leaves: list[Leaf]) -> None:
        """Add `leaves` to `read`, or fail `read` and free its leaves if they exceed the limit."""
        read.leaves[generation] += leaves
        self.size_bytes += _count_bytes(leaves)
        if self.size_bytes > self.max_size_bytes:
            self.size_bytes -= sum(map(_count_bytes, read.leaves))
            read.leaves = []
            read.error = InputError(
                f"the new releases exceed the merge's limit of {self.max_size_bytes:,} bytes; "
                "merge again, or raise --max-input-bytes"
            )


async def read_mirrors(
    http: HttpClient,
    reads: Iterable[SiteRead],
    timeout_seconds: float,
    max_size_bytes: float = math.inf,
    witnesses: WitnessReader | None = None,
) -> dict[str, Plan]:
    """Complete every read, from all shards concurrently. Return the releases' plans, by digest."""
    reads_by_slot = {read.slot: read for read in reads}
    plans: dict[str, Plan] = {}
    memory_limit = _MemoryLimit(max_size_bytes)
    workers = []
    for mirror, batches in batch_by_shard(
        {slot: read.enrolment for slot, read in reads_by_slot.items()}
    ).items():
        queue = deque([reads_by_slot[slot] for slot in batch] for batch in batches)
        reader = _ShardReader(
            HedgedClient(http, mirror.urls), mirror.shard, plans, memory_limit, witnesses, timeout_seconds
        )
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
        group: HedgedClient,
        shard: str,
        plans: dict[str, Plan],
        memory_limit: _MemoryLimit,
        witnesses: WitnessReader | None,
        timeout_seconds: float,
    ) -> None:
        self._group = group
        self._heads = HeadReader(group, witnesses, timeout_seconds)
        self._shard = shard
        self._plans = plans
        self._memory_limit = memory_limit
        self._timeout_seconds = timeout_seconds

    async def read_batches(self, queue: deque[list[SiteRead]]) -> None:
        while queue:
            batch = queue.popleft()
            try:
                await self._heads.fetch_heads([read for read in batch if read.heads is None])
                await self._fetch_leaves([read for read in batch if read.error is None])
                for read in batch:
                    if read.error is None:
                        await self._verify_leaves(read)
            except UnavailableError as error:
                # The other batches would each wait for the same timeout.
                for read in [*batch, *(read for waiting in queue for read in waiting)]:
                    if read.releases is None:
                        read.error = UnavailableError(f"{self._shard} is unreachable: {error}")
                queue.clear()

    async def _fetch_leaves(self, reads: Sequence[SiteRead]) -> None:
        pending: list[tuple[SiteRead, int, int]] = []
        for read in reads:
            heads = read.heads or []
            read.cursors += [Frontier() for _ in heads[len(read.cursors) :]]
            read.leaves = [[] for _ in heads]
            pending += [(read, generation, size) for generation, (size, _) in enumerate(heads)]
        # Each round adds a leaf or fails a site, so the number of leaves bounds the loop.
        while pending := [
            item for item in pending if item[0].error is None and _find_next_index(*item[:2]) < item[2]
        ]:
            ranges = [
                vendor.LeafRange(
                    origin=read.enrolment.origin,
                    generation=generation,
                    start=_find_next_index(read, generation),
                    end=end,
                )
                for read, generation, end in pending
            ]
            request = vendor.RangesRequest(ranges=ranges)
            page = await self._group.call(vendor.READ_RANGES, request, self._timeout_seconds)
            for (read, generation, end), leaves in zip(pending, page.leaves or [[]], strict=False):
                if read.error is not None:
                    continue
                if leaves:
                    self._memory_limit.add_leaves(read, generation, leaves)
                else:
                    read.error = UnavailableError(
                        f"its mirror has fewer than {end} entries until its gate refills it"
                    )

    async def _verify_leaves(self, read: SiteRead) -> None:
        leaves, read.leaves = read.leaves, []
        try:
            releases = read_site_releases(
                read.slot, read.cursors, leaves, [root for _, root in read.heads or []]
            )
            for digest in sorted({release.plan_sha256 for release in releases.releases}):
                if digest not in self._plans:
                    self._plans[digest] = await self._fetch_plan(digest)
        except (VerificationError, NotFoundError) as error:
            read.error = error
        else:
            read.releases = releases

    async def _fetch_plan(self, digest: str) -> Plan:
        request = vendor.PlanRequest(plan_sha256=digest)
        reply = await self._group.call(vendor.READ_PLAN, request, self._timeout_seconds)
        if compute_digest(reply.plan) != digest:
            raise VerificationError("plan", f"{self._shard} returned another plan than {digest}")
        return decode_plan(reply.plan)


def _count_bytes(leaves: list[Leaf]) -> int:
    return sum(len(leaf.entry) + len(leaf.payload) for leaf in leaves)


def _find_next_index(read: SiteRead, generation: int) -> int:
    return read.cursors[generation].size + len(read.leaves[generation])
