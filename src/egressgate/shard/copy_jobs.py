"""Hands the ranges of a copy from a peer to this replica's workers, which ask for them."""

import asyncio
import collections
import itertools
import math
from collections.abc import Iterator

from egressgate.api.log import Empty
from egressgate.node.waiting import ChangeSignal
from egressgate.shard.file_writes import FileWrites
from egressgate.shard.payload_stores import WriteGrant
from egressgate.shard.timing import RANGE_TIMEOUT_SECONDS
from egressgate.shard.worker_calls import CopyJob, CopyJobReply, CopyJobResult, WrittenRange
from egressgate.transport.interfaces import Request
from egressgate.transport.timing import MAX_CALL_SECONDS

MAX_JOB_CHUNK_COUNT = 16
MAX_JOB_COUNT = 8  # Of all files together. They meet their timeout on a link of 27 Mbit/s.


class CopyJobs:
    def __init__(self, writes: FileWrites) -> None:
        self.has_workers = False
        # By member ID: when it last sent a range.
        self.reply_times: dict[int, float] = collections.defaultdict(lambda: -math.inf)
        self._writes = writes
        self._job_ids = itertools.count()
        self._job_slots = asyncio.Semaphore(MAX_JOB_COUNT)
        self._changes = ChangeSignal()
        self._untaken_jobs: dict[int, CopyJob] = {}  # By ID, the oldest first.
        self._results: dict[int, asyncio.Future[WrittenRange | None]] = {}  # By ID.

    async def copy_chunks(
        self, grant: WriteGrant, member_id: int, indexes: list[int], *, is_staged: bool
    ) -> None:
        """Return once the chunks are accepted, or after the first job that fails."""
        ranges = collections.deque(_split_into_ranges(indexes))

        async def run_jobs() -> None:
            while ranges:
                written = await self._run_job(grant, member_id, ranges.popleft())
                if written is None or await self._writes.accept_range(written, is_staged=is_staged) is None:
                    ranges.clear()

        tasks = [asyncio.create_task(run_jobs()) for _ in range(min(len(ranges), MAX_JOB_COUNT // 2))]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()

    async def take_job(self, _message: Empty, _: Request) -> CopyJobReply:
        """The timeout ends the call of a worker that has died."""
        self.has_workers = True
        if not await self._changes.wait_until(lambda: bool(self._untaken_jobs), MAX_CALL_SECONDS):
            return CopyJobReply(None)
        return CopyJobReply(self._untaken_jobs.pop(next(iter(self._untaken_jobs))))

    async def finish_job(self, result: CopyJobResult, _: Request) -> Empty:
        if (future := self._results.get(result.job_id)) is not None and not future.done():
            future.set_result(result.written)
        return Empty()

    async def _run_job(self, grant: WriteGrant, member_id: int, chunks: range) -> WrittenRange | None:
        loop, job_id = asyncio.get_running_loop(), next(self._job_ids)
        async with self._job_slots:
            future: asyncio.Future[WrittenRange | None] = loop.create_future()
            self._results[job_id] = future
            self._untaken_jobs[job_id] = CopyJob(job_id, member_id, grant, chunks.start, chunks.stop)
            self._changes.notify_waiters()
            try:
                await asyncio.wait(
                    [future], timeout=RANGE_TIMEOUT_SECONDS
                )  # Its worker may be dead or paused.
            finally:
                del self._results[job_id]
                self._untaken_jobs.pop(job_id, None)
        if not future.done() or (written := future.result()) is None:
            return None
        self.reply_times[member_id] = loop.time()
        return written


def _split_into_ranges(indexes: list[int]) -> Iterator[range]:
    """`indexes` ascend."""
    for _, run in itertools.groupby(enumerate(indexes), lambda item: item[1] - item[0]):
        run_indexes = [index for _, index in run]
        for start in run_indexes[::MAX_JOB_CHUNK_COUNT]:
            yield range(start, min(start + MAX_JOB_CHUNK_COUNT, run_indexes[-1] + 1))
