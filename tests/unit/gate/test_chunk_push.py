"""Followers get chunks during the upload of totals, and store only those of a described file."""

import asyncio
from unittest import mock

import pytest

from egressgate.errors import UpgradeNeededError
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.signedlog import chunk_push
from egressgate.signedlog.member_calls import CallDispatcher
from egressgate.transport.timing import MAX_CALL_SECONDS
from tests.simulation.runtime.loop import wait_until
from tests.unit.gate.test_payload_replication import (
    PAYLOAD_SIZE_BYTES,
    has_durable_file,
    list_file_paths,
    list_followers,
    simulate_wide_site,
)
from tests.unit.gate.test_totals_uploads import ManualUpload, list_expected_noise


def list_kept_bytes(site):
    return [host.program.log.chunk_push._kept_bytes for host in list_followers(site)]


async def send_slowly(upload, end):
    """Each push then ends before the next chunks arrive."""
    for start in range(0, end, 3):
        await upload.send_range(start, min(start + 3, end))
        await asyncio.sleep(0.1)


async def require_release(upload, first_number=1):
    """Return the number of ranges that the followers have pulled."""
    assert await upload.read_noise(await upload.release()) == list_expected_noise(first_number)
    log = upload.site.find_leader().program.log
    [file] = log.store.files.leaves[-1].files
    await wait_until(lambda: all(has_durable_file(host, file) for host in upload.site.gates))
    return sum(host.program.log.peer_files.served_range_count for host in upload.site.gates)


@simulate_wide_site
async def test_followers_that_keep_up_pull_nothing(site):
    await (upload := ManualUpload(site)).open()
    await send_slowly(upload, upload.chunk_count)
    assert list_kept_bytes(site) == [PAYLOAD_SIZE_BYTES] * 2
    assert not any(map(list_file_paths, site.gates))
    assert await require_release(upload) == 0
    assert list_kept_bytes(site) == [0, 0]


@simulate_wide_site
async def test_chunks_of_an_abandoned_draw_enter_no_file_and_expire(site):
    await (upload := ManualUpload(site, b"a" * 16)).open()
    await send_slowly(upload, 17)
    await (upload := ManualUpload(site)).open()
    upload.totals[1:] += 7
    await send_slowly(upload, upload.chunk_count)
    await require_release(upload)
    assert list_kept_bytes(site) == [12 * CHUNK_SIZE_BYTES] * 2  # The rest was under half a request.
    await asyncio.sleep(MAX_CALL_SECONDS)
    assert list_kept_bytes(site) == [0, 0]


@simulate_wide_site
async def test_follower_pulls_what_it_could_not_keep(site):
    with mock.patch.object(chunk_push, "MAX_KEPT_BYTES", PAYLOAD_SIZE_BYTES // 2):
        await (upload := ManualUpload(site)).open()
        await send_slowly(upload, upload.chunk_count)
        assert list_kept_bytes(site) == [12 * CHUNK_SIZE_BYTES] * 2  # It discards whole requests.
        assert await require_release(upload) > 0


@pytest.mark.parametrize("fault", ["0.6.0", "restart"])
def test_follower_without_the_pushed_chunks_pulls_them(fault):
    handle_call = CallDispatcher.handle_call

    async def handle_as_before(dispatcher, sender_id, data):
        if fault == "0.6.0" and (b"push-chunks/1" in data[:16] or b"store-chunks/1" in data[:16]):
            raise UpgradeNeededError("upgrade needed: unknown request")
        return await handle_call(dispatcher, sender_id, data)

    @simulate_wide_site
    async def run_scenario(site):
        await (upload := ManualUpload(site)).open()
        await send_slowly(upload, upload.chunk_count)
        if fault == "restart":
            (follower := list_followers(site)[0]).kill_process()
            follower.start_process()
        assert await require_release(upload) > 0

    with mock.patch.object(CallDispatcher, "handle_call", handle_as_before):
        run_scenario()
