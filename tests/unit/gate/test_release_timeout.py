"""By default, a release's timeout runs only while its payload files do not advance."""

import asyncio
from unittest import mock

import pytest

from egressgate.errors import NotFoundError, UnavailableError
from egressgate.ledger.payload_file import count_chunks
from egressgate.node.payload_store import PayloadStore
from egressgate.signedlog.chunk_push import ChunkPush
from egressgate.signedlog.outbound import Outbound
from egressgate.transport.interfaces import RequestProgress
from egressgate.transport.progress import progress_listener
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, DEFAULT_TIMEOUT_SECONDS
from tests.simulation.runtime.loop import get_loop_seconds
from tests.unit.gate.test_payload_replication import PAYLOAD_SIZE_BYTES, simulate_wide_site
from tests.unit.gate.test_policy_version import create_releaser

SECONDS_PER_CHUNK = 5


async def time_release(site, **options):
    """Return the status of the wide release, and the seconds of the call."""
    releaser, request = create_releaser(site), site.build_request()
    plan, start_seconds = await releaser.fetch_plan(), get_loop_seconds()
    report = await releaser.submit_totals(
        plan, request.totals, request.window, downloads_values=False, **options
    )
    return report.releases[-1].status, get_loop_seconds() - start_seconds


def limit_uplink(outage_start_seconds=float("inf")):
    """No chunk arrives from `outage_start_seconds`, in loop time, on."""
    link, send_chunks = asyncio.Lock(), Outbound.send_chunks

    async def send_slowly(outbound, mirror, chunks, route):
        async with link:
            await asyncio.sleep(SECONDS_PER_CHUNK * len(chunks.data) / 2**17)
        if get_loop_seconds() >= outage_start_seconds:
            await asyncio.Event().wait()
        return await send_chunks(outbound, mirror, chunks, route)

    return mock.patch.object(Outbound, "send_chunks", send_slowly)


@simulate_wide_site
async def test_default_timeout_outlasts_a_slow_upload_and_reports_its_progress(site):
    reports = []
    progress_listener.set(lambda _activity, *sizes_bytes: reports.append(sizes_bytes))
    with limit_uplink():
        status, seconds = await time_release(site)
    assert status == "delivered" and seconds > 2 * DEFAULT_TIMEOUT_SECONDS
    assert len({sent for sent, size in reports if 0 < sent < size == PAYLOAD_SIZE_BYTES}) > 3


@simulate_wide_site
async def test_default_timeout_outlasts_a_slow_copy_to_the_followers(site):
    store_chunks, write_chunks = mock.AsyncMock(), PayloadStore.write_verified_chunks
    followers = [host.program.log.payloads for host in site.gates if host is not site.find_leader()]
    disks = {store: asyncio.Lock() for store in followers}

    async def write_slowly(store, file, start, data):
        if store in disks:
            async with disks[store]:
                await asyncio.sleep(SECONDS_PER_CHUNK * len(data) / 2**17)
        return await write_chunks(store, file, start, data)

    with (
        mock.patch.object(ChunkPush, "store_chunks", store_chunks),
        mock.patch.object(PayloadStore, "write_verified_chunks", write_slowly),
    ):
        status, seconds = await time_release(site)
    assert status == "delivered" and seconds > 2 * DEFAULT_TIMEOUT_SECONDS


@simulate_wide_site
async def test_default_timeout_ends_a_release_whose_upload_has_stalled(site):
    with limit_uplink(get_loop_seconds() + 90):
        status, seconds = await time_release(site)
    assert status == "logged" and 90 < seconds <= 90 + DEFAULT_TIMEOUT_SECONDS + CALL_TIMEOUT_SECONDS


@simulate_wide_site
async def test_stated_timeout_ends_a_release_whose_upload_advances(site):
    progress_listener.set(lambda *_: None)
    with limit_uplink():
        assert await time_release(site, timeout_seconds=70) == ("logged", pytest.approx(70, abs=2))


@simulate_wide_site
async def test_gate_that_reports_no_progress_gets_the_default_timeout(site):
    refusal = NotFoundError("no such endpoint")
    with limit_uplink(), mock.patch("egressgate.gate.service.read_file_progress", side_effect=refusal):
        assert await time_release(site) == ("logged", pytest.approx(DEFAULT_TIMEOUT_SECONDS, abs=2))


@simulate_wide_site
async def test_default_timeout_ends_a_release_whose_shard_loses_the_chunks_that_it_accepts(site):
    async def accept_and_lose(_outbound, _mirror, chunks, _route):
        await asyncio.sleep(1)
        accepted = range(chunks.start, chunks.start + count_chunks(len(chunks.data)))
        indexes = [index for index in range(count_chunks(PAYLOAD_SIZE_BYTES)) if index not in accepted]
        return mock.Mock(indexes=indexes, head=None)

    with mock.patch.object(Outbound, "send_chunks", accept_and_lose):
        async with asyncio.timeout(5 * DEFAULT_TIMEOUT_SECONDS):
            status, _ = await time_release(site)
    assert status == "logged"


def delay_first_ranges(duration_seconds, *, are_refused):
    """Their bytes move for `duration_seconds`, as if the link had become slower since the previous upload."""
    send_chunks, end_seconds = Outbound.send_chunks, get_loop_seconds() + duration_seconds

    async def send_slowly(outbound, mirror, chunks, route):
        loop = asyncio.get_running_loop()
        if chunks.data:
            send_time = loop.time()
            route.monitor.read_progress = lambda: RequestProgress(send_time, loop.time() - send_time)
            await asyncio.sleep(duration_seconds if are_refused else max(0, end_seconds - get_loop_seconds()))
            if are_refused:
                raise UnavailableError("the proxy has refused the body")
        return await send_chunks(outbound, mirror, chunks, route)

    return mock.patch.object(Outbound, "send_chunks", send_slowly)


@simulate_wide_site
async def test_default_timeout_outlasts_a_range_that_needs_longer_than_it(site):
    with delay_first_ranges(2 * DEFAULT_TIMEOUT_SECONDS, are_refused=False):
        assert (await time_release(site))[0] == "delivered"


@simulate_wide_site
async def test_default_timeout_ends_a_release_whose_ranges_are_sent_and_then_refused(site):
    with delay_first_ranges(15, are_refused=True):
        status, seconds = await time_release(site)
    assert status == "logged" and seconds < 2 * DEFAULT_TIMEOUT_SECONDS
