"""Runs a pass over a wide update on chunks that it reads from the shards. Processes divide the columns."""

import asyncio
import mmap
import os
import random
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from egressgate.aggregator.file_reader import (
    ReleaseFile,
    copy_bytes,
    record_failure,
)
from egressgate.aggregator.mirror_heads import SiteRead
from egressgate.aggregator.reader_processes import count_usable_cores, run_process
from egressgate.aggregator.session import Session
from egressgate.api.vendor import MAX_SITE_CHUNK_COUNT
from egressgate.errors import NotFoundError, UnavailableError, VerificationError
from egressgate.ledger.roster import Enrolment, Mirror
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.lineage._payload_sums import SEGMENT_VALUE_COUNT
from egressgate.lineage.release_table import Definition
from egressgate.lineage.spool import Floats, Integers, Spool
from egressgate.lineage.stripes import (
    PayloadRange,
    Scan,
    ScanOutput,
    ScanResult,
    count_segments,
    iterate_steps,
)
from egressgate.lineage.version_builder import MergeInput
from egressgate.transport.call_history import CallHistory
from egressgate.transport.concurrency import gather_results
from egressgate.transport.group_client import ShardClient
from egressgate.transport.progress import report_progress
from egressgate.transport.timing import POLL_INTERVAL_SECONDS
from egressgate.transport.transfer_window import TransferWindow

MIN_BYTES_PER_PROCESS = 96 * 2**20  # A process takes about as long to start as these take to read or write.
MIN_CHUNKS_PER_PROCESS = 2  # Of each payload. Two processes read the chunk at their boundary.
CONCURRENT_RANGE_COUNT = 8  # Of one process. They cover the latency of an object store.


class PayloadReadError(UnavailableError):
    """A pass is void, because it could not read the sites of `reads`. Each of those has an `error`."""

    def __init__(self, message: str, reads: Sequence[SiteRead] = ()) -> None:
        super().__init__(message)
        self.reads = reads


class _Release(NamedTuple):
    slot: int
    source: ReleaseFile | int  # Or the address of an inline payload, which no gate writes at this size.


@dataclass(frozen=True, slots=True)
class _ScanJob:
    scan: Scan
    value_count: int
    releases: list[_Release]
    integer_sizes_bytes: Integers
    enrolments: dict[int, Enrolment]  # By slot.
    process_count: int
    process_index: int = 0

    @property
    def shape(self) -> tuple[int, int, int]:
        return self.value_count, len(self.releases), len(self.scan.starts)

    @property
    def buffer_length(self) -> int:
        """The buffer starts with the number of bytes that each process has read. The output follows."""
        return self.process_count + ScanOutput.count_values(*self.shape)


async def run_scan(session: Session, source: MergeInput, definition: Definition, scan: Scan) -> ScanResult:
    """Raise `PayloadReadError`, which lists every site that failed, unless all releases can be read."""
    releases = [
        _Release(slot, address if address >= 0 else _describe_file(source, slot, generation, index))
        for slot, generation, index, address in definition.rows[
            ["slot", "generation", "index", "address"]
        ].tolist()
    ]
    sizes_bytes = definition.payload_sizes_bytes
    process_count = 1
    if session.config is not None and (definition.rows["address"] < 0).all():
        process_count = _choose_process_count(sizes_bytes, count_segments(definition.query.size))
    enrolments = {slot: source.enrolments[slot] for slot in definition.slots}
    integer_sizes_bytes = definition.integer_sizes_bytes.astype(np.int64)
    job = _ScanJob(scan, definition.query.size, releases, integer_sizes_bytes, enrolments, process_count)

    def report_reads(buffer: Floats) -> None:
        read_bytes = int(buffer[:process_count].sum())
        report_progress(f"Reading {definition.query.name}", read_bytes, int(sizes_bytes.sum()))

    if process_count == 1:
        buffer = np.zeros(job.buffer_length)
        failures = await _scan_columns(session, job, buffer, definition.spool, report_reads)
    else:
        buffer, failures = await _run_processes(session, job, report_reads)
    if failures:
        raise PayloadReadError(f"{failures[0].enrolment.site}: {failures[0].error}", failures)
    return ScanOutput(buffer[process_count:], *job.shape).build_result()


def _describe_file(source: MergeInput, slot: int, generation: int, index: int) -> ReleaseFile:
    file = source.sites[slot].streamed_files[generation, index]
    return ReleaseFile(source.enrolments[slot].origin, generation, index, file)


def _choose_process_count(payload_sizes_bytes: Integers, segment_count: int) -> int:
    total_bytes = int(payload_sizes_bytes.sum())
    chunk_count = total_bytes // len(payload_sizes_bytes) // CHUNK_SIZE_BYTES
    total_bytes += segment_count * SEGMENT_VALUE_COUNT * np.dtype(np.float64).itemsize
    limits = (segment_count, total_bytes // MIN_BYTES_PER_PROCESS, chunk_count // MIN_CHUNKS_PER_PROCESS)
    return max(1, min(count_usable_cores(), *limits))


async def _run_processes(
    session: Session, job: _ScanJob, report_reads: Callable[[Floats], None]
) -> tuple[Floats, list[SiteRead]]:
    with os.fdopen(os.memfd_create("merge-output"), "r+b") as file:
        file.truncate(job.buffer_length * np.dtype(np.float64).itemsize)
        buffer = np.frombuffer(mmap.mmap(file.fileno(), 0))

        async def poll_progress() -> None:
            while True:  # Until it is cancelled below.
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
                report_reads(buffer)

        poller = asyncio.create_task(poll_progress())
        try:
            results = await gather_results(
                run_process(session, _serve_job, replace(job, process_index=index), file.fileno())
                for index in range(job.process_count)
            )
        finally:
            poller.cancel()
    report_reads(buffer)
    return buffer, [read for failures in results for read in failures]


async def _serve_job(session: Session, job: _ScanJob, file_descriptor: int) -> list[SiteRead]:
    buffer = np.frombuffer(mmap.mmap(file_descriptor, 0))
    return await _scan_columns(session, job, buffer, None, lambda _: None)


async def _scan_columns(
    session: Session,
    job: _ScanJob,
    buffer: Floats,
    spool: Spool | None,
    report_reads: Callable[[Floats], None],
) -> list[SiteRead]:
    """Compute this process's share of the segments. Continue after a failure, to find the other ones."""
    index, segment_count = job.process_index, count_segments(job.value_count)
    segments = range(*(segment_count * bound // job.process_count for bound in (index, index + 1)))
    output = ScanOutput(buffer[job.process_count :], *job.shape)
    reader = _RangeReader(session, job, spool)
    with ThreadPoolExecutor(1) as executor:
        computation: Future[None] | None = None
        for step in iterate_steps(job.scan, job.integer_sizes_bytes, job.value_count, segments, output):
            await reader.fill_ranges(step.ranges)
            if computation is not None:
                computation.result()  # No request of this reader is in flight.
            computation = executor.submit(step.compute)
            buffer[index] += sum(len(item.target) for item in step.ranges)
            report_reads(buffer)
        if computation is not None:
            computation.result()
    return [read for read in reader.reads.values() if read.error is not None]


class _Stream(NamedTuple):
    """Reads one range at a time. The streams prefer different nodes, so a faster node serves more ranges."""

    groups: dict[Mirror | None, ShardClient]
    window: TransferWindow


class _RangeReader:
    def __init__(self, session: Session, job: _ScanJob, spool: Spool | None) -> None:
        self.reads = {slot: SiteRead(slot, enrolment, []) for slot, enrolment in job.enrolments.items()}
        self._releases = job.releases
        self._spool = spool
        self._timeout_seconds = session.page_timeout_seconds
        mirrors = {enrolment.mirror for enrolment in job.enrolments.values() if enrolment.mirror}
        history, first_index = CallHistory(random.Random(0)), job.process_index * CONCURRENT_RANGE_COUNT
        self._streams = [
            _Stream(
                {
                    mirror: ShardClient(
                        session.http,
                        session.get_payload_urls(mirror, index),
                        history=history,
                        is_ordered=True,
                    )
                    for mirror in mirrors
                },
                TransferWindow(max_range_length=MAX_SITE_CHUNK_COUNT),
            )
            for index in range(first_index, first_index + CONCURRENT_RANGE_COUNT)
        ]

    async def fill_ranges(self, ranges: Sequence[PayloadRange]) -> None:
        queue = deque(ranges)

        async def fill_queued_ranges(stream: _Stream) -> None:
            while queue:
                await self._fill_range(queue.popleft(), stream)

        await gather_results(map(fill_queued_ranges, self._streams))

    async def _fill_range(self, item: PayloadRange, stream: _Stream) -> None:
        (slot, source), (_, start_bytes, target) = self._releases[item.release_index], item
        if isinstance(source, int):
            if self._spool is None:
                raise ValueError("a process without the spool cannot read an inline payload")
            target[:] = self._spool.read_records(np.array([source + start_bytes]), len(target))[0].data
            return
        if (read := self.reads[slot]).error is not None:
            return

        def write_bytes(offset: int, data: memoryview) -> None:
            target[offset : offset + len(data)] = data

        mirror, offsets = read.enrolment.mirror, range(start_bytes, start_bytes + len(target))
        try:
            await copy_bytes(
                stream.groups[mirror], source, offsets, write_bytes, self._timeout_seconds, stream.window
            )
        except (VerificationError, NotFoundError) as error:
            record_failure(read, source, error)
        except UnavailableError as error:
            # The shard's other sites would each wait for the same timeout.
            for other in self.reads.values():
                if mirror and other.enrolment.mirror == mirror and other.error is None:
                    other.error = UnavailableError(f"{mirror.shard} is unreachable: {error}")
