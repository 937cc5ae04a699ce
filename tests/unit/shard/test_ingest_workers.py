"""A shard's ingest workers: what their state process sees, and what a dead, paused or slow one can cause."""

import asyncio
import contextlib
import datetime
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from egressgate.aggregator.versions import merge_releases
from egressgate.api import shard
from egressgate.api.vendor import READ_SITE_CHUNKS, SiteChunksRequest
from egressgate.errors import AuthorizationError, InputError, UnavailableError
from egressgate.ledger import payload_file
from egressgate.ledger.commands import Erase
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.node.peer_files import PeerFiles
from egressgate.shard import worker_calls
from egressgate.shard.file_copies import FileCopier
from egressgate.shard.file_forwarding import ChunkForwarder
from egressgate.shard.file_repair import ShardFileRepairer
from egressgate.shard.quota import SiteQuota
from egressgate.shard.record_log import SCRUB_INTERVAL_SECONDS
from egressgate.shard.service import ShardService
from egressgate.transport.error_body import JSON_CONTENT_TYPE
from egressgate.transport.fair_share import CHUNK_BYTES_PER_SECOND
from egressgate.transport.interfaces import Request
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.signed import Credentials, sign_request, verify_reply
from tests.simulation.runtime.disk import FakeDirectory
from tests.simulation.runtime.loop import get_loop_seconds, wait_until
from tests.simulation.runtime.network import FakePeerNetwork
from tests.simulation.runtime.workers import WORKER_COUNT
from tests.simulation.shard.erasure_schedule import has_bytes
from tests.support.site_log import SHARD_KEY, START_DATE
from tests.unit.aggregator.vendor import simulate_vendor
from tests.unit.shard.test_payload_files import (
    PAYLOAD_SIZE_BYTES,
    append_wide_night,
    deliver_wide_night,
    get_payload,
    list_holders,
    upload_file,
)

CHUNK_COUNT = PAYLOAD_SIZE_BYTES // CHUNK_SIZE_BYTES


def build_message(site, index, chunks):
    file, payload = get_payload(site, index)
    return shard.ChunkDelivery(
        roster_notes=site.ledger.roster_notes,
        generation=0,
        index=index,
        file_index=0,
        start=chunks.start,
        data=payload[file.locate_chunks(chunks)],
    )


async def send_range(vendor, site, index, chunks, member_id=0):
    """Send one request, which is not repeated."""
    credentials = Credentials(site.replica_keys[0], "shard-0", SHARD_KEY.verifier, vendor.world.random)
    http, url = vendor.world.create_client("site"), vendor.shards[0][member_id].url
    return await call_endpoint(
        http, url, shard.DELIVER_CHUNKS, build_message(site, index, chunks), 600, credentials
    )


async def read_chunk(vendor, site, index, start):
    request = shard.MirrorChunksRequest(
        roster_notes=site.ledger.roster_notes,
        generation=0,
        index=index,
        file_index=0,
        start=start,
        end=start + 1,
    )
    return (await vendor.call_shard(site, shard.READ_MIRROR_CHUNKS, request)).data


async def deliver_entry(vendor, age_days=0, site=None):
    index = append_wide_night(site := site or vendor.sites[0], age_days)
    await vendor.deliver_log(site)
    await asyncio.sleep(0.1)  # The third replica stores it too.
    return site, index


def sum_metric(vendor, name):
    return sum(host.workers.collect_metric(name) for host in vendor.shards[0])


@contextlib.contextmanager
def hold_writes(step):
    """Stop each worker at that step of its write. Yield the stopped calls, and an event to resume them."""
    held, is_resumed, write = [], asyncio.Event(), FakeDirectory.write_existing_range

    async def hold_call():
        held.append(None)
        await is_resumed.wait()

    async def write_with_stop(directory, *arguments):
        if step == "before opening":
            await hold_call()
        with (
            mock.patch.object(directory._disk, "wait_for_write", hold_call)
            if step == "before writing"
            else contextlib.nullcontext()
        ):
            await write(directory, *arguments)
        if step == "after writing":
            await hold_call()

    with mock.patch.object(FakeDirectory, "write_existing_range", write_with_stop):
        yield held, is_resumed


@simulate_vendor(site_count=1)
async def test_state_process_grants_once_for_each_worker_and_handles_no_payload_byte(vendor):
    site, index = await deliver_entry(vendor)
    requests, handle_request = [], ShardService.handle_request

    async def record_request(service, request):
        requests.append(request)
        return await handle_request(service, request)

    with (
        mock.patch.object(ShardService, "handle_request", record_request),
        mock.patch.object(FakeDirectory, "read_range", side_effect=AssertionError("a file was read")),
        mock.patch.object(PeerFiles, "fetch_file") as fetch_file,
    ):
        ranges = (range(start, start + 2) for start in reversed(range(0, CHUNK_COUNT, 2)))
        replies = await asyncio.gather(*(send_range(vendor, site, index, chunks) for chunks in ranges))
        await wait_until(lambda: list_holders(vendor, get_payload(site, index)[1]) == vendor.shards[0])
    [head] = [reply.head for reply in replies if not reply.indexes]
    assert head.receipt is not None and head.receipted_size is None
    paths = [request.path for request in requests]
    assert paths.count(worker_calls.AUTHORIZE_UPLOAD.path) == WORKER_COUNT
    assert paths.count(worker_calls.AUTHORIZE_FORWARD.path) == 2 * WORKER_COUNT
    assert max(len(request.body) for request in requests) < CHUNK_SIZE_BYTES / 8
    fetch_file.assert_not_called()
    assert sum_metric(vendor, "shard_forwarded_bytes_total") == 2 * PAYLOAD_SIZE_BYTES


@simulate_vendor(site_count=1)
async def test_no_client_can_call_the_endpoints_for_workers(vendor):
    with pytest.raises(AuthorizationError):
        await call_endpoint(
            vendor.session.http, vendor.shards[0][0].url, worker_calls.TAKE_COPY_JOB, shard.Empty(), 5
        )


@simulate_vendor()
async def test_site_that_repeats_chunks_is_held_to_its_share_and_delays_no_other(vendor):
    (site, index), (other_site, _) = [await deliver_entry(vendor, site=site) for site in vendor.sites]
    repeated_bytes, deadline = 0, get_loop_seconds() + 2

    async def repeat_chunks():
        nonlocal repeated_bytes
        while get_loop_seconds() < deadline:
            with contextlib.suppress(UnavailableError):
                await send_range(vendor, site, index, range(1))
                repeated_bytes += CHUNK_SIZE_BYTES

    async def upload_other_file():
        await asyncio.sleep(1)
        start_seconds = get_loop_seconds()
        await send_range(vendor, other_site, index, range(CHUNK_COUNT))
        assert get_loop_seconds() - start_seconds < 0.1

    await asyncio.gather(upload_other_file(), *(repeat_chunks() for _ in range(8)))
    assert 0 < repeated_bytes < 2 * CHUNK_BYTES_PER_SECOND


@simulate_vendor(site_count=1)
async def test_json_upload_gets_a_signed_json_reply(vendor):
    site, index = await deliver_entry(vendor)
    body = msgspec.json.encode(build_message(site, index, range(1, 3)))
    credentials = Credentials(site.replica_keys[0], "shard-0", SHARD_KEY.verifier, vendor.world.random)
    request, digest = sign_request(
        Request("POST", shard.DELIVER_CHUNKS.path, body, {"content-type": JSON_CONTENT_TYPE}), credentials
    )
    response = await vendor.world.create_client("site").send_request(vendor.shards[0][0].url, request, 5)
    verify_reply(response, digest, credentials)
    assert msgspec.json.decode(response.body) == {"indexes": [0, *range(3, CHUNK_COUNT)]}


@pytest.mark.parametrize("step", ["before opening", "before writing", "after writing"])
def test_workers_that_resume_after_an_erasure_leave_and_serve_no_byte(step):
    @simulate_vendor(site_count=1)
    async def erase_during_upload(vendor):
        site, index = await deliver_entry(vendor, 1)
        marker = get_payload(site, index)[1][:64]
        with hold_writes(step) as (held, is_resumed):
            upload = asyncio.create_task(send_range(vendor, site, index, range(CHUNK_COUNT)))
            await wait_until(lambda: len(held) == 3)
            site.append_command(Erase(last_window=START_DATE - datetime.timedelta(days=1)))
            await vendor.deliver_log(site)
            replicas = [host.program.replica for host in vendor.shards[0]]
            await wait_until(lambda: all(replica.remover.removed for replica in replicas))
            is_resumed.set()
            assert (await upload).indexes == []
        await asyncio.sleep(0.1)
        assert not any(has_bytes(host, marker) for host in vendor.shards[0])
        assert await read_chunk(vendor, site, index, 0) == b""

    erase_during_upload()


@simulate_vendor(site_count=1)
async def test_bytes_of_a_worker_that_dies_before_their_acceptance_do_not_count(vendor):
    site, index = await deliver_entry(vendor)
    with hold_writes("after writing") as (held, _):
        upload = asyncio.create_task(send_range(vendor, site, index, range(CHUNK_COUNT)))
        await wait_until(lambda: len(held) == 3)
        for host in vendor.shards[0]:
            assert has_bytes(host, get_payload(site, index)[1])
            host.workers.kill_workers()
            host.workers.heal_workers()
    with pytest.raises(UnavailableError):
        await upload
    assert await read_chunk(vendor, site, index, 0) == b""
    assert (await vendor.deliver_log(site)).missing_indexes == (index,)
    assert (await send_range(vendor, site, index, range(CHUNK_COUNT))).head.receipted_size is None


@pytest.mark.parametrize("step", ["before opening", "before writing"])
def test_deleted_partial_file_is_not_completed_with_a_gap(step):
    @simulate_vendor(site_count=1)
    async def delete_during_upload(vendor):
        site, index = await deliver_entry(vendor)
        await send_range(vendor, site, index, range(1))
        files = vendor.shards[0][0].drive.files
        with hold_writes(step) as (held, is_resumed):
            upload = asyncio.create_task(send_range(vendor, site, index, range(1, CHUNK_COUNT)))
            await wait_until(lambda: len(held) == 3)
            del files[next(path for path in files if path.endswith(".partial"))]
            is_resumed.set()
            assert 0 in (await upload).indexes
        await wait_until(lambda: list_holders(vendor, get_payload(site, index)[1]) == vendor.shards[0])

    delete_during_upload()


@simulate_vendor()
async def test_false_whole_digest_is_stored_and_another_site_with_the_same_digests_must_upload(vendor):
    def describe_falsely(payload):
        return replace(payload_file.describe_payload(payload), sha256="0" * 64)

    with mock.patch("tests.support.site_log.describe_payload", describe_falsely):
        index = await deliver_wide_night(vendor)
        other_site, _ = await deliver_entry(vendor, site=vendor.sites[1])
    file, payload = get_payload(vendor.sites[0], index)
    await asyncio.sleep(3 * SCRUB_INTERVAL_SECONDS)
    assert (await vendor.deliver_log(vendor.sites[0])).receipted_size is None
    assert await read_chunk(vendor, vendor.sites[0], index, 0) == payload[:CHUNK_SIZE_BYTES]
    assert get_payload(other_site, index)[0] == file
    assert (await vendor.deliver_log(other_site)).missing_indexes == (index,)
    assert await read_chunk(vendor, other_site, index, 0) == b""
    assert (await merge_releases(vendor.session, "first")).release_count == 2


async def read_as_operator(vendor, index, chunks, http=None):
    request = SiteChunksRequest(
        origin=vendor.enrolments[0].origin, generation=0, index=index, start=chunks.start, end=chunks.stop
    )
    url = vendor.shards[0][0].url
    return (await call_endpoint(http or vendor.session.http, url, READ_SITE_CHUNKS, request, 30)).data


@simulate_vendor(site_count=1)
async def test_worker_serves_an_operator_alone_and_never_a_damaged_chunk(vendor):
    index, drive = await deliver_wide_night(vendor), vendor.shards[0][0].drive
    file, payload = get_payload(vendor.sites[0], index)
    with mock.patch.object(ShardFileRepairer, "read_chunks") as read_in_state_process:
        assert await read_as_operator(vendor, index, range(CHUNK_COUNT)) == payload
    read_in_state_process.assert_not_called()
    with pytest.raises(AuthorizationError):
        await read_as_operator(vendor, index, range(1), vendor.world.create_client("site"))
    with pytest.raises(InputError, match="at most 32 chunks"):
        await read_as_operator(vendor, index, range(33))
    drive.flip_bit(next(path for path in drive.files if path.endswith(file.name)), 8 * len(payload) - 1)
    assert await read_as_operator(vendor, index, range(1, CHUNK_COUNT)) == payload[CHUNK_SIZE_BYTES:]
    assert list_holders(vendor, payload) == vendor.shards[0]


@contextlib.contextmanager
def delay_calls_to(member_id, delay_seconds):
    call_bulk = FakePeerNetwork.call_bulk

    async def call_late(peers, receiver_id, request, timeout_seconds):
        await asyncio.sleep(delay_seconds if member_id in (receiver_id, peers._member_id) else 0)
        return await call_bulk(peers, receiver_id, request, timeout_seconds)

    with mock.patch.object(FakePeerNetwork, "call_bulk", call_late):
        yield


@simulate_vendor(site_count=1)
async def test_receipt_does_not_wait_for_a_slow_replica_which_gets_each_byte_once(vendor):
    site, index = await deliver_entry(vendor)
    with delay_calls_to(2, 4.0), mock.patch.object(FileCopier, "_copy_file") as copy_file:
        start_seconds = get_loop_seconds()
        assert (await send_range(vendor, site, index, range(CHUNK_COUNT))).head.receipted_size is None
        assert get_loop_seconds() - start_seconds < 0.1
        await wait_until(lambda: list_holders(vendor, get_payload(site, index)[1]) == vendor.shards[0])
    assert vendor.shards[0][2].program.replica.file_copier.started_count
    copy_file.assert_not_called()


@simulate_vendor(site_count=1)
async def test_no_replica_copies_a_file_that_one_peer_has_before_the_gates_own_replica(vendor):
    site, index = await deliver_entry(vendor)
    for worker in vendor.shards[0][0].workers.workers:
        worker.disk.wait_for_write = lambda: asyncio.sleep(0.6)
    with delay_calls_to(2, 0.6), mock.patch.object(FileCopier, "_copy_file") as copy_file:
        upload = asyncio.create_task(send_range(vendor, site, index, range(CHUNK_COUNT)))
        await wait_until(lambda: list_holders(vendor, get_payload(site, index)[1]))
        await vendor.deliver_log(site)
        assert (await upload).indexes == []
    assert all(vendor.shards[0][member_id].program.replica.file_copier.started_count for member_id in (0, 2))
    copy_file.assert_not_called()


@simulate_vendor(site_count=1)
async def test_slow_link_between_replicas_slows_the_uploads_and_carries_each_byte_once(vendor):
    await asyncio.sleep(2)  # The search for missing files that follows each start has ended.
    indexes = [(await deliver_entry(vendor, age_days))[1] for age_days in (1, 0)]
    links, call_bulk, sent_sizes = [asyncio.Lock() for _ in range(3)], FakePeerNetwork.call_bulk, []

    async def call_over_slow_link(peers, member_id, request, timeout_seconds):
        sent_sizes.append(len(request))
        try:
            async with asyncio.timeout(timeout_seconds), links[member_id]:
                await asyncio.sleep(len(request) / 2**20)
        except TimeoutError:
            raise UnavailableError(f"member {member_id} did not reply") from None
        return await call_bulk(peers, member_id, request, timeout_seconds)

    site, start_seconds = vendor.sites[0], get_loop_seconds()
    with (
        mock.patch.object(FakePeerNetwork, "call_bulk", call_over_slow_link),
        mock.patch("egressgate.shard.file_forwarding.MAX_ACTIVE_BYTES", 2**18),
    ):
        await asyncio.gather(
            *(
                send_range(vendor, site, index, range(start, start + 2))
                for index in indexes
                for start in range(0, CHUNK_COUNT, 2)
            )
        )
        assert get_loop_seconds() - start_seconds > 7  # The link needs 8 s.
        await asyncio.sleep(2)
    assert (await vendor.deliver_log(site)).receipted_size is None
    assert sum(sent_sizes) < 2.01 * len(indexes) * PAYLOAD_SIZE_BYTES
    assert sum_metric(vendor, "shard_copied_bytes_total") == 0


@simulate_vendor(site_count=1)
async def test_scrub_fetches_no_chunk_during_an_upload(vendor):
    await asyncio.sleep(2)  # The search for missing files that follows each start has ended.
    site, index = await deliver_entry(vendor)
    with mock.patch.object(PeerFiles, "fetch_file") as fetch_file:
        for start in range(CHUNK_COUNT):
            await send_range(vendor, site, index, range(start, start + 1))
            await asyncio.sleep(2 * SCRUB_INTERVAL_SECONDS / CHUNK_COUNT)
    fetch_file.assert_not_called()


@simulate_vendor(site_count=1)
async def test_replica_that_was_down_copies_through_its_workers(vendor):
    (host := vendor.shards[0][2]).kill_process()
    index = await deliver_wide_night(vendor)
    with mock.patch.object(PeerFiles, "serve_chunks", side_effect=UnavailableError("it is busy")):
        host.start_process()
        await wait_until(lambda: host in list_holders(vendor, get_payload(vendor.sites[0], index)[1]))
    assert sum_metric(vendor, "shard_copied_bytes_total") == PAYLOAD_SIZE_BYTES


@simulate_vendor(site_count=1)
async def test_copy_finishes_while_every_worker_of_the_receiver_is_paused(vendor):
    for worker in vendor.shards[0][2].workers.workers:
        worker.process.pause()
    index = await deliver_wide_night(vendor)
    await wait_until(lambda: list_holders(vendor, get_payload(vendor.sites[0], index)[1]) == vendor.shards[0])


@simulate_vendor(site_count=1)
async def test_probe_lists_no_chunk_that_an_advancing_copy_brings(vendor):
    site, index = await deliver_entry(vendor)
    vendor.shards[0][1].kill_process()
    with mock.patch.object(ChunkForwarder, "start_forwards", return_value=[]), delay_calls_to(2, 0.8):
        await send_range(vendor, site, index, range(CHUNK_COUNT))
        assert (await send_range(vendor, site, index, range(0), member_id=2)).indexes == []


@simulate_vendor(site_count=1)
async def test_replica_that_is_cut_off_refuses_chunks_although_its_workers_have_grants(vendor):
    site, index = await deliver_entry(vendor)
    for start in range(16):
        await send_range(vendor, site, index, range(start, start + 1))
    first, *others = (host.name for host in vendor.shards[0])
    vendor.world.network.block_links([first], others)
    with pytest.raises(UnavailableError, match="no majority"):
        await send_range(vendor, site, index, range(16, 17))


@simulate_vendor(site_count=1)
async def test_later_file_in_flight_is_not_refused_while_an_earlier_one_is_incomplete(vendor):
    (site, _), (_, index) = await deliver_entry(vendor, 1), await deliver_entry(vendor)
    await upload_file(vendor, site, index)
    assert (await send_range(vendor, site, index, range(0))).indexes == []


@simulate_vendor(site_count=6)
async def test_copy_for_a_receipt_goes_before_the_copies_of_receipted_files(vendor):
    *receipted_sites, waiting_site = vendor.sites
    hosts, copied_keys, reserve_copy = vendor.shards[0], [], SiteQuota.reserve_copy
    hosts[2].kill_process()
    for site in receipted_sites:
        await upload_file(vendor, *await deliver_entry(vendor, site=site))

    def record_copy(quota, key, position):
        copied_keys.append(key)
        reserve_copy(quota, key, position)

    with (
        mock.patch("egressgate.shard.file_copies.MAX_CONCURRENT_FILE_COUNT", 1),
        mock.patch.object(SiteQuota, "reserve_copy", record_copy),
        mock.patch.object(ChunkForwarder, "start_forwards", return_value=[]),
        delay_calls_to(2, 0.8),
    ):
        hosts[2].start_process()
        await wait_until(lambda: copied_keys)
        hosts[1].kill_process()
        _, index = await deliver_entry(vendor, site=waiting_site)
        assert (await send_range(vendor, waiting_site, index, range(CHUNK_COUNT))).indexes == []
        await wait_until(lambda: len(copied_keys) >= len(vendor.sites))
    assert copied_keys[1] == waiting_site.ledger.chain.enrolment.origin
