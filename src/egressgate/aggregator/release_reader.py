"""Reads the releases of one operation. Several processes share a large fleet."""

import asyncio
import contextlib
import errno
import os
import tempfile
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace

from egressgate.aggregator.approved_plans import fetch_shard_plans
from egressgate.aggregator.mirror_heads import SiteRead
from egressgate.aggregator.mirror_reader import read_mirrors
from egressgate.aggregator.model_log_client import History
from egressgate.aggregator.reader_processes import count_usable_cores, run_process
from egressgate.aggregator.session import Session
from egressgate.errors import EgressGateError, InputError
from egressgate.lineage.algorithms import is_wide_update
from egressgate.lineage.release_table import ReleaseStore, RowGroups
from egressgate.lineage.spool import Spool
from egressgate.privacy.plan import Plan
from egressgate.transport.concurrency import gather_results
from egressgate.transport.timing import STRAGGLER_SECONDS

MAX_MEMORY_SPOOL_BYTES = 32 * 2**20  # A smaller spool needs no file.
MIN_SITES_PER_PROCESS = 50
PROCESS_START_SITE_COUNT = 200  # A process takes as long to start as this many sites take to read.
PAYLOAD_BYTES_PER_SITE = 2**19  # These take as long to read as a week of one site's entries.
_SAMPLED_SITE_COUNT = 8


@dataclass(frozen=True, slots=True)
class _Job:
    reads: Sequence[SiteRead]
    history: History | None
    file_index: int


@dataclass(frozen=True, slots=True)
class _Result:
    reads: list[SiteRead]
    plans: dict[str, Plan]
    row_groups: RowGroups


@contextlib.contextmanager
def open_release_store() -> Iterator[ReleaseStore]:
    """Yield a store whose files have no name, so that no crash leaves one behind."""
    with _explain_storage_errors(), contextlib.ExitStack() as cleanup:
        spool = Spool(cleanup.enter_context(tempfile.SpooledTemporaryFile(MAX_MEMORY_SPOOL_BYTES)))
        cleanup.callback(lambda: [file.close() for file in spool.files.values()])
        yield ReleaseStore(spool)


async def read_releases(
    session: Session, reads: Sequence[SiteRead], store: ReleaseStore, history: History | None = None
) -> tuple[dict[int, SiteRead], dict[str, Plan]]:
    """Return the completed reads by slot, and their plans by digest. With `history`, ask the witnesses."""
    payload_site_count = await _estimate_payload_bytes(session, reads) // PAYLOAD_BYTES_PER_SITE
    process_count = min(len(reads), _choose_process_count(len(reads) + payload_site_count))
    if process_count < 2 or session.config is None:
        plans = await read_mirrors(session, reads, store, history)
        return {read.slot: read for read in reads}, plans
    # A process then talks to few shards, which bounds its connections and its pages in flight.
    ordered = sorted(reads, key=lambda read: read.enrolment.mirror.shard if read.enrolment.mirror else "")
    history, jobs = history and replace(history, versions=[]), []
    for index in range(process_count):
        part = ordered[index * len(reads) // process_count : (index + 1) * len(reads) // process_count]
        jobs.append(_Job(part, history, file_index := len(store.spool.files)))
        store.spool.files[file_index] = tempfile.TemporaryFile()  # noqa: SIM115
    results = await gather_results(
        run_process(session, _run_job, job, store.spool.files[job.file_index].fileno()) for job in jobs
    )
    for result in results:
        for key, parts in result.row_groups.items():
            store.row_groups[key] += parts
    completed = {read.slot: read for result in results for read in result.reads}
    plans = {digest: plan for result in results for digest, plan in result.plans.items()}
    return {read.slot: completed[read.slot] for read in reads}, plans


async def _estimate_payload_bytes(session: Session, reads: Sequence[SiteRead]) -> int:
    """Assume a week of the largest plan among a few sites. Only the number of processes depends on it."""
    enrolments = [read.enrolment for read in reads if read.includes_files and read.downloads_files]
    if session.config is None or len(enrolments) < 2 or (mirror := enrolments[0].mirror) is None:
        return 0
    origins = [each.origin for each in enrolments if each.mirror == mirror][:_SAMPLED_SITE_COUNT]
    try:
        async with asyncio.timeout(STRAGGLER_SECONDS):
            plans = await fetch_shard_plans(session, mirror, [origins])
    except (EgressGateError, TimeoutError):
        return 0
    sizes_bytes = (
        sum(
            query.payload_size_bytes * (1 if query.cadence == "week" else 7)
            for query in plan.queries
            if not (reads[0].streams_wide_updates and is_wide_update(query))
        )
        for plan in plans
    )
    return len(enrolments) * max(sizes_bytes, default=0)


def _choose_process_count(site_count: int) -> int:
    count = min(count_usable_cores(), site_count // MIN_SITES_PER_PROCESS)
    return count if count and site_count / count + PROCESS_START_SITE_COUNT <= site_count else 1


async def _run_job(session: Session, job: _Job, file_descriptor: int) -> _Result:
    """Do in a reader process what `read_mirrors` would do in its parent."""
    with _explain_storage_errors(), os.fdopen(file_descriptor, "r+b") as file:
        store = ReleaseStore(Spool(file, job.file_index))
        plans = await read_mirrors(session, job.reads, store, job.history, ranking_seed=job.file_index)
    store.compact_rows()
    return _Result(list(job.reads), plans, store.row_groups)


@contextlib.contextmanager
def _explain_storage_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
            raise
        raise InputError(
            f"the releases do not fit in {tempfile.gettempdir()}: {error.strerror}; "
            "set TMPDIR to a directory with more free space"
        ) from error
