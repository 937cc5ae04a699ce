"""A worker's write that follows an expiry, and a forwarded range that was damaged after its check."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from egressgate.aggregator.inspection import recompute_version
from egressgate.aggregator.versions import merge_releases
from egressgate.ledger import payload_file
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.shard.file_forwarding import ChunkForwarder
from egressgate.shard.record_log import SCRUB_INTERVAL_SECONDS
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.runtime.loop import wait_until
from tests.simulation.shard.erasure_schedule import has_bytes
from tests.unit.aggregator.vendor import simulate_vendor
from tests.unit.shard.test_expiry import count_holders, restart_with_retention
from tests.unit.shard.test_ingest_workers import (
    CHUNK_COUNT,
    deliver_entry,
    hold_writes,
    read_as_operator,
    read_chunk,
    send_range,
)
from tests.unit.shard.test_payload_files import deliver_wide_night, get_payload, list_holders


@pytest.mark.parametrize("step", ["before opening", "after writing"])
def test_workers_that_resume_after_an_expiry_leave_and_serve_no_byte(step):
    @simulate_vendor(site_count=1)
    async def expire_during_write(vendor):
        await restart_with_retention(vendor, 3)
        site, index = await deliver_entry(vendor, 5)
        payload = get_payload(site, index)[1]
        with hold_writes(step) as (held, is_resumed):
            upload = asyncio.create_task(send_range(vendor, site, index, range(1)))
            await wait_until(lambda: len(held) == 3)
        await send_range(vendor, site, index, range(CHUNK_COUNT))
        assert (await merge_releases(vendor.session, "first")).release_count == 2
        assert await count_holders(vendor, [payload]) == [0]
        is_resumed.set()
        assert (await upload).indexes == []
        assert not any(has_bytes(host, payload[:64]) for host in vendor.shards[0])
        assert await read_chunk(vendor, site, index, 0) == b""

    expire_during_write()


@pytest.mark.parametrize("is_read", [True, False], ids=["read", "scrub"])
def test_damaged_forwards_are_never_served_and_are_repaired(is_read):
    def damage_range(forwarder, message, member_ids):
        return start_forwards(
            forwarder, replace(message, data=memoryview(bytes(len(message.data)))), member_ids
        )

    @simulate_vendor(site_count=1)
    async def forward_damaged_range(vendor):
        site, index = await deliver_entry(vendor)
        payload = get_payload(site, index)[1]
        with mock.patch.object(ChunkForwarder, "start_forwards", damage_range):
            await send_range(vendor, site, index, range(CHUNK_COUNT), member_id=1)
        assert list_holders(vendor, payload) == [vendor.shards[0][1]]
        if is_read:
            assert await read_as_operator(vendor, index, range(CHUNK_COUNT)) == payload
            assert await read_chunk(vendor, site, index, 0) == payload[:CHUNK_SIZE_BYTES]
        await asyncio.sleep(3 * SCRUB_INTERVAL_SECONDS)
        assert list_holders(vendor, payload) == vendor.shards[0]

    start_forwards = ChunkForwarder.start_forwards
    forward_damaged_range()


@simulate_vendor(site_count=1)
async def test_false_whole_digest_stops_no_refill_and_no_recomputation(vendor):
    def describe_falsely(payload):
        return replace(payload_file.describe_payload(payload), sha256="0" * 64)

    with mock.patch("tests.support.site_log.describe_payload", describe_falsely):
        index = await deliver_wide_night(vendor)
    await merge_releases(vendor.session, "first")
    (host := vendor.shards[0][0]).restore_backup(EMPTY_BACKUP)
    await vendor.start_hosts([host])
    await wait_until(lambda: list_holders(vendor, get_payload(vendor.sites[0], index)[1]) == vendor.shards[0])
    await recompute_version(vendor.session, 1)
