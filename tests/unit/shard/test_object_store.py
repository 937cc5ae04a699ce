"""A simulated shard that keeps its payload files in an object store."""

import asyncio
import datetime
from unittest import mock

import pytest

from egressgate.aggregator.versions import merge_releases
from egressgate.errors import InputError, UnavailableError
from egressgate.ledger.commands import Erase, Withdraw
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.shard import object_hedging, object_ranges, replica
from egressgate.shard.object_hedging import RequestHedger
from egressgate.shard.object_registry import MANIFEST_SUFFIX
from egressgate.shard.record_log import SCRUB_INTERVAL_SECONDS
from egressgate.shard.store_marker import MARKER_DIRECTORY_NAME
from egressgate.shard.timing import OBJECT_REMOVAL_INTERVAL_SECONDS
from egressgate.storage.interfaces import ObjectStoreError, SilentStoreError
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.runtime.loop import get_loop_seconds, run_simulation, wait_until
from tests.simulation.runtime.object_store import FakeObjectClient, FakeObjectStore
from tests.simulation.runtime.workers import WORKER_COUNT
from tests.support.site_log import START_DATE
from tests.unit.aggregator.vendor import simulate_vendor
from tests.unit.shard.test_ingest_workers import (
    CHUNK_COUNT,
    deliver_entry,
    read_as_operator,
    read_chunk,
    send_range,
    sum_metric,
)
from tests.unit.shard.test_payload_files import (
    PAYLOAD_SIZE_BYTES,
    deliver_wide_night,
    get_payload,
    list_holders,
)

ALL_CHUNKS = range(CHUNK_COUNT)


async def use_store(vendor, hosts=None, store=None):
    store = store or FakeObjectStore(vendor.world.create_generator())
    for host in (hosts := hosts or vendor.shards[0]):
        host.object_client = FakeObjectClient(store, "shard-0")
    await vendor.start_hosts(hosts)
    await asyncio.sleep(2)
    return store


def count_stored_bytes(store):
    return sum(len(store.objects[key]) for key in store.list_payload_keys())


async def erase_today(vendor, site):
    site.append_command(Erase(first_window=START_DATE, last_window=START_DATE))
    await vendor.deliver_log(site)


@simulate_vendor(site_count=1)
async def test_ranges_at_different_replicas_get_a_receipt_with_the_last_reply(vendor):
    store = await use_store(vendor)
    site, index = await deliver_entry(vendor)
    assert (await send_range(vendor, site, index, range(20, 32), 0)).indexes == list(range(20))
    assert (await send_range(vendor, site, index, range(8), 1)).indexes == list(range(8, 20))
    start_time = get_loop_seconds()
    reply = await send_range(vendor, site, index, range(6, 22), 2)
    assert reply.indexes == [] and reply.head.receipt and reply.head.receipted_size is None
    assert get_loop_seconds() - start_time < 0.1
    assert (
        sum_metric(vendor, "shard_forwarded_bytes_total") + sum_metric(vendor, "shard_copied_bytes_total")
        == 0
    )
    payload, read_count = get_payload(site, index)[1], store.request_counts["get"]
    assert (
        await read_as_operator(vendor, index, range(7, 21))
        == payload[7 * CHUNK_SIZE_BYTES : 21 * CHUNK_SIZE_BYTES]
    )
    assert store.request_counts["get"] == read_count + 1
    assert await read_as_operator(vendor, index, ALL_CHUNKS) == payload
    assert list_holders(vendor, payload) == []


@simulate_vendor(site_count=1)
async def test_overlapping_and_concurrent_ranges_store_a_bounded_multiple_of_the_file(vendor):
    store = await use_store(vendor)
    site, index = await deliver_entry(vendor)
    await asyncio.gather(*(send_range(vendor, site, index, range(4)) for _ in range(8)))
    assert count_stored_bytes(store) == 4 * CHUNK_SIZE_BYTES
    for end in range(5, CHUNK_COUNT):
        missing = (await send_range(vendor, site, index, range(end))).indexes
    assert count_stored_bytes(store) <= 2 * PAYLOAD_SIZE_BYTES
    assert (await send_range(vendor, site, index, range(missing[0], CHUNK_COUNT))).indexes == []


@simulate_vendor(site_count=1)
async def test_site_quota_holds_and_the_disks_need_no_space_for_files(vendor):
    with mock.patch.object(replica, "DEFAULT_SITE_QUOTA_MIB", 6):
        await use_store(vendor)
    for host in vendor.shards[0]:
        host.drive.capacity_bytes = PAYLOAD_SIZE_BYTES // 2
    await deliver_wide_night(vendor, 1)
    site, index = await deliver_entry(vendor)
    with pytest.raises(UnavailableError, match="site_quota_mib"):
        await send_range(vendor, site, index, ALL_CHUNKS)


@simulate_vendor(site_count=1)
async def test_upload_passes_a_store_that_holds_the_first_three_keys_of_each_range(vendor):
    await use_store(vendor)
    site, index = await deliver_entry(vendor)
    put_object, start_time, keys_by_range = FakeObjectClient.put_object, get_loop_seconds(), {}

    async def put_or_hang(client, key, data):
        (keys := keys_by_range.setdefault(key.rpartition("-")[0], set())).add(key)
        await (asyncio.sleep(60) if len(keys) <= 3 else put_object(client, key, data))

    with mock.patch.object(FakeObjectClient, "put_object", put_or_hang):
        await asyncio.gather(*(send_range(vendor, site, index, ALL_CHUNKS[start:][:16]) for start in (0, 16)))
    assert get_loop_seconds() - start_time < 2
    assert await read_as_operator(vendor, index, ALL_CHUNKS) == get_payload(site, index)[1]


def test_hedges_add_little_load_to_a_store_whose_requests_are_all_slow():
    async def count_attempts():
        hedger, attempt = RequestHedger(), mock.Mock(side_effect=lambda: asyncio.sleep(5))
        for _ in range(4):
            await asyncio.gather(*(hedger.run_request(attempt) for _ in range(25)))
        return attempt.call_count

    assert 100 < run_simulation(count_attempts()) <= 115


def test_large_write_after_small_ones_is_not_hedged_while_the_store_keeps_its_rate():
    async def count_attempts():
        hedger, attempt = RequestHedger(), mock.Mock(side_effect=lambda: asyncio.sleep(1))
        for _ in range(4):
            await hedger.run_request(lambda: asyncio.sleep(0.2), 2 * CHUNK_SIZE_BYTES)
        await hedger.run_request(attempt, 40 * CHUNK_SIZE_BYTES)
        return attempt.call_count

    assert run_simulation(count_attempts()) == 1


@simulate_vendor(site_count=1)
async def test_worker_bounds_its_concurrent_puts(vendor):
    with mock.patch.object(object_ranges, "MAX_CONCURRENT_PUT_COUNT", 2):
        await use_store(vendor)
    site, index = await deliver_entry(vendor)
    put_object, keys, put_counts = FakeObjectClient.put_object, set(), []

    async def put_slowly(client, key, data):
        keys.add(key)
        put_counts.append(len(keys))
        await asyncio.sleep(0.1)
        await put_object(client, key, data)
        keys.remove(key)

    with mock.patch.object(FakeObjectClient, "put_object", put_slowly):
        await asyncio.gather(
            *(send_range(vendor, site, index, range(start, start + 1)) for start in ALL_CHUNKS)
        )
    assert max(put_counts) == 2 * WORKER_COUNT
    assert await read_as_operator(vendor, index, ALL_CHUNKS) == get_payload(site, index)[1]


@pytest.mark.parametrize("fault", ["down", "full"])
def test_failed_store_delays_the_receipt_but_no_entry_and_loses_nothing(fault):
    @simulate_vendor(site_count=1)
    async def upload_during_fault(vendor):
        store = await use_store(vendor)
        first_index = await deliver_wide_night(vendor, 1)
        store.fault = fault
        site, index = await deliver_entry(vendor)
        for chunks in (ALL_CHUNKS, range(0)):  # The refusal of a probe spares the gate its chunks.
            with pytest.raises(UnavailableError, match="the payload store fake://bucket has failed"):
                await send_range(vendor, site, index, chunks)
        site.append_command(Erase(last_window=START_DATE - datetime.timedelta(days=5)))
        await vendor.deliver_log(site)
        await vendor.start_hosts(vendor.shards[0])
        site.append_command(Withdraw(last_window=START_DATE - datetime.timedelta(days=4)))
        assert (await vendor.deliver_log(site)).size == len(site.leaves)
        await asyncio.sleep(3 * SCRUB_INTERVAL_SECONDS)
        store.fault = None
        assert (await vendor.deliver_log(site)).missing_indexes == (index,)
        assert await read_as_operator(vendor, first_index, ALL_CHUNKS) == get_payload(site, first_index)[1]

    upload_during_fault()


@simulate_vendor(site_count=1)
async def test_wrong_bucket_takes_no_write_and_proves_no_loss(vendor):
    store = await use_store(vendor)
    first_index = await deliver_wide_night(vendor, 1)
    wrong_store = await use_store(vendor)
    site, index = await deliver_entry(vendor)
    for call in (
        send_range(vendor, site, index, ALL_CHUNKS),
        read_as_operator(vendor, first_index, ALL_CHUNKS),
    ):
        with pytest.raises(UnavailableError, match="payload_uri does not name the store"):
            await call
    await asyncio.sleep(3 * SCRUB_INTERVAL_SECONDS)
    assert not wrong_store.objects
    await use_store(vendor, store=store)
    assert (await vendor.deliver_log(site)).missing_indexes == (index,)


def test_replica_with_another_store_counts_no_object_of_its_peers_and_is_named(caplog):
    @simulate_vendor(site_count=1)
    async def use_two_stores(vendor):
        stores = [await use_store(vendor, hosts) for hosts in (vendor.shards[0][:2], vendor.shards[0][2:])]
        await deliver_wide_night(vendor)
        await wait_until(lambda: [count_stored_bytes(store) for store in stores] == [PAYLOAD_SIZE_BYTES] * 2)

    use_two_stores()
    assert "the payload_uri of member 2 names another store" in caplog.text


@simulate_vendor(site_count=1)
async def test_replica_that_has_used_a_store_refuses_to_start_without_one(vendor):
    await use_store(vendor)
    (host := vendor.shards[0][0]).object_client = None
    host.expected_exit_texts.append("it needs payload_uri")
    host.start_process()
    await wait_until(lambda: isinstance(host.exit_error, InputError))


@pytest.mark.parametrize("is_read", [True, False], ids=["read", "scrub"])
@pytest.mark.parametrize(
    "content", [None, b"", bytes(16 * CHUNK_SIZE_BYTES)], ids=["absent", "empty", "zeros"]
)
def test_gate_is_asked_for_exactly_the_chunks_of_a_lost_object(content, is_read):
    @simulate_vendor(site_count=1)
    async def damage_object(vendor):
        store = await use_store(vendor)
        site, index = await deliver_entry(vendor)
        for chunks in (range(16), range(16, 32)):
            await send_range(vendor, site, index, chunks)
        del store.objects[key := store.list_payload_keys()[1]]
        store.objects |= {} if content is None else {key: content}
        if is_read:
            assert await read_as_operator(vendor, index, ALL_CHUNKS) == b""
        else:
            await asyncio.sleep(3 * SCRUB_INTERVAL_SECONDS)
        assert (await vendor.deliver_log(site)).missing_indexes == (index,)
        for member_id in range(3):
            assert (await send_range(vendor, site, index, range(0), member_id)).indexes == list(range(16, 32))
        assert (await send_range(vendor, site, index, range(16, 32), 1)).head.receipted_size is None
        assert await read_as_operator(vendor, index, ALL_CHUNKS) == get_payload(site, index)[1]

    damage_object()


@simulate_vendor(site_count=1)
async def test_restored_shard_deletes_no_unknown_object_and_reads_it_again(vendor):
    store = await use_store(vendor)
    index = await deliver_wide_night(vendor, 1)
    site, keys = vendor.sites[0], store.list_payload_keys()
    for host in vendor.shards[0]:
        host.restore_backup(EMPTY_BACKUP)
    await vendor.start_hosts(vendor.shards[0])
    await asyncio.sleep(2 * OBJECT_REMOVAL_INTERVAL_SECONDS)
    await erase_today(vendor, site)
    assert await read_chunk(vendor, site, index, 0) == get_payload(site, index)[1][:CHUNK_SIZE_BYTES]
    await asyncio.sleep(10)
    assert (await vendor.deliver_log(site)).receipted_size is None
    assert store.list_payload_keys() == keys


@simulate_vendor(site_count=1)
async def test_shard_whose_bucket_was_restored_asks_only_for_the_files_that_it_lacks(vendor):
    store = await use_store(vendor)
    await deliver_wide_night(vendor, 1)
    backup = {key: store.objects[key] for key in store.list_payload_keys()}
    index = await deliver_wide_night(vendor)
    store.objects = backup
    for host in vendor.shards[0]:
        host.kill_process()
        for path in list(host.drive.files):
            if path.startswith(MARKER_DIRECTORY_NAME) or path.endswith(MANIFEST_SUFFIX):
                del host.drive.files[path]
    await vendor.start_hosts(vendor.shards[0])
    await asyncio.sleep(3 * SCRUB_INTERVAL_SECONDS)
    assert (await vendor.deliver_log(vendor.sites[0])).missing_indexes == (index,)
    assert (await send_range(vendor, vendor.sites[0], index, ALL_CHUNKS)).head.receipted_size is None


@pytest.mark.parametrize("is_killed", [False, True], ids=["resumed", "killed"])
def test_write_that_follows_an_erasure_is_deleted(is_killed):
    @simulate_vendor(site_count=1)
    async def erase_during_write(vendor):
        store, is_resumed, put_object = await use_store(vendor), asyncio.Event(), FakeObjectClient.put_object
        site, index = await deliver_entry(vendor)

        async def put_after_pause(*arguments):
            await is_resumed.wait()
            await put_object(*arguments)
            if is_killed:
                await asyncio.Event().wait()

        # A paused worker starts no hedge.
        with (
            mock.patch.object(FakeObjectClient, "put_object", put_after_pause),
            mock.patch.object(object_hedging, "MIN_STORE_HEDGE_SECONDS", 60),
        ):
            upload = asyncio.create_task(send_range(vendor, site, index, ALL_CHUNKS))
            await asyncio.sleep(1)
            await erase_today(vendor, site)
            await asyncio.sleep(10)
            is_resumed.set()
            await wait_until(lambda: store.request_counts["put"] > 3)  # Each replica has put its marker.
        if is_killed:
            upload.cancel()
            await wait_until(lambda: count_stored_bytes(store) == PAYLOAD_SIZE_BYTES)
            assert await read_as_operator(vendor, index, ALL_CHUNKS) == b""
            await asyncio.sleep(OBJECT_REMOVAL_INTERVAL_SECONDS)
        else:
            assert (await upload).indexes == []
        assert store.list_payload_keys() == []

    erase_during_write()


@simulate_vendor(site_count=1)
async def test_move_keeps_the_disk_copy_until_the_store_returns_the_file(vendor):
    index = await deliver_wide_night(vendor)
    payload, put_object = get_payload(vendor.sites[0], index)[1], FakeObjectClient.put_object
    await wait_until(lambda: len(list_holders(vendor, payload)) == 3)

    async def put_damaged_object(client, key, data):
        await put_object(client, key, bytes(len(data)))

    with mock.patch.object(FakeObjectClient, "put_object", put_damaged_object):
        store = await use_store(vendor)
        await asyncio.sleep(10)
    assert len(list_holders(vendor, payload)) == 3
    await wait_until(lambda: not list_holders(vendor, payload))
    assert count_stored_bytes(store) == PAYLOAD_SIZE_BYTES
    assert (await merge_releases(vendor.session, "first")).release_count == 2


@simulate_vendor(site_count=1)
async def test_move_writes_no_key_twice_and_stores_each_file_once(vendor):
    """In distributed MinIO, an aborted overwrite deletes the object that another request has stored."""
    for age_days in range(6):
        await deliver_wide_night(vendor, age_days)
    await asyncio.sleep(2)
    with mock.patch.object(
        FakeObjectClient, "put_object", autospec=True, side_effect=FakeObjectClient.put_object
    ) as put_object:
        store = await use_store(vendor)
        await wait_until(
            lambda: (
                not any(host.program.collect_metrics()["shard_unmoved_files"] for host in vendor.shards[0])
            )
        )
        store.fault = "full"
        site, index = await deliver_entry(vendor, 7)
        for chunks in (ALL_CHUNKS, range(0)):
            with pytest.raises(UnavailableError):
                await send_range(vendor, site, index, chunks)
    keys = [call.args[1] for call in put_object.call_args_list]
    assert sorted(keys) == sorted(set(keys))
    assert count_stored_bytes(store) == 6 * PAYLOAD_SIZE_BYTES


@simulate_vendor(site_count=1)
async def test_failed_put_is_repeated_under_another_key(vendor):
    await use_store(vendor)
    site, index = await deliver_entry(vendor)
    put_object, keys = FakeObjectClient.put_object, set()

    async def fail_first_key(client, key, data):
        keys.add(key)
        if len(keys) == 1:
            raise ObjectStoreError("the payload store fake://bucket has failed: 503")
        await put_object(client, key, data)

    with mock.patch.object(FakeObjectClient, "put_object", fail_first_key):
        assert (await send_range(vendor, site, index, ALL_CHUNKS)).indexes == []


@simulate_vendor(site_count=1)
async def test_uploads_resume_after_a_failure_of_a_store_that_stays_slow(vendor):
    store = await use_store(vendor)
    site, index = await deliver_entry(vendor)
    store.fault, run_request = "down", store.run_request
    with pytest.raises(UnavailableError):
        await send_range(vendor, site, index, ALL_CHUNKS)

    async def run_slow_request(*arguments):
        await asyncio.sleep(1.5)
        return await run_request(*arguments)

    store.fault, store.run_request = None, run_slow_request
    with pytest.raises(UnavailableError, match="the payload store"):
        await send_range(vendor, site, index, range(0))
    await asyncio.sleep(5)
    assert (await send_range(vendor, site, index, range(0))).indexes == list(ALL_CHUNKS)


@pytest.mark.parametrize("is_restarted", [False, True], ids=["running", "restarted"])
def test_repeated_chunks_count_towards_the_site_quota(is_restarted):
    @simulate_vendor(site_count=1)
    async def send_overlapping_ranges(vendor):
        store = await use_store(vendor)
        entries = [await deliver_entry(vendor, age_days) for age_days in range(4)]
        for site, index in entries:  # The workers keep these grants.
            await send_range(vendor, site, index, range(1))
        with pytest.raises(UnavailableError, match="site_quota_mib"):
            for site, index in entries:
                for chunks in (range(31), ALL_CHUNKS):
                    await send_range(vendor, site, index, chunks)
                if is_restarted:
                    await vendor.start_hosts(vendor.shards[0])
        assert count_stored_bytes(store) <= 17 * 2**20 + PAYLOAD_SIZE_BYTES

    with mock.patch.object(replica, "DEFAULT_SITE_QUOTA_MIB", 17):
        send_overlapping_ranges()


@simulate_vendor(site_count=1)
async def test_emptied_replica_serves_entries_while_the_store_is_down_and_then_finishes_its_refill(vendor):
    """Until it finds its peers' markers, it cannot know that its `payload_uri` names their store."""
    store = await use_store(vendor)
    await deliver_wide_night(vendor, 1)
    store.fault, (emptied, stopped, _) = "down", vendor.shards[0]
    emptied.restore_backup(EMPTY_BACKUP)
    emptied.start_process()
    await asyncio.sleep(10)
    assert not emptied.program.is_ready()
    stopped.kill_process()
    (site := vendor.sites[0]).append_command(Withdraw(last_window=START_DATE - datetime.timedelta(days=4)))
    assert (await vendor.deliver_log(site)).size == len(site.leaves)
    store.fault = None
    stopped.start_process()
    await wait_until(lambda: emptied.program.is_ready())


@simulate_vendor(site_count=1)
async def test_read_from_a_silent_store_fails_after_one_request(vendor):
    await use_store(vendor)
    index = await deliver_wide_night(vendor)
    error = SilentStoreError("the payload store fake://bucket answers no request")
    with (
        mock.patch.object(FakeObjectClient, "read_object", side_effect=error) as read_object,
        pytest.raises(UnavailableError, match="the payload store"),
    ):
        await read_as_operator(vendor, index, range(1))
    assert read_object.call_count == 1


@simulate_vendor(site_count=1)
async def test_shard_that_is_restored_to_before_its_move_stores_no_second_copy(vendor):
    index = await deliver_wide_night(vendor)
    payload = get_payload(vendor.sites[0], index)[1]
    await wait_until(lambda: len(list_holders(vendor, payload)) == 3)
    backups, store = [host.drive.take_backup() for host in vendor.shards[0]], await use_store(vendor)
    await wait_until(lambda: not list_holders(vendor, payload))
    for host, backup in zip(vendor.shards[0], backups, strict=True):
        host.restore_backup(backup)
    await vendor.start_hosts(vendor.shards[0])
    await wait_until(lambda: not list_holders(vendor, payload))
    assert count_stored_bytes(store) == PAYLOAD_SIZE_BYTES
