"""Payload files on a shard, and the merges that read them."""

import asyncio
import contextlib
import datetime
from unittest import mock

import pytest
from msgspec.structs import replace

from egressgate.aggregator.fleet import fetch_fleet_status
from egressgate.aggregator.inspection import recompute_version
from egressgate.aggregator.statistics_export import export_statistics
from egressgate.aggregator.versions import merge_releases
from egressgate.api import shard
from egressgate.errors import AuthorizationError, NotFoundError, UnavailableError, VerificationError
from egressgate.ledger.commands import Close, Erase, Receipt, Withdraw
from egressgate.ledger.statement import parse_statement
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.node.peer_files import PeerFiles
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.shard import replica
from egressgate.shard.copy_jobs import CopyJobs
from egressgate.shard.file_forwarding import ChunkForwarder
from egressgate.shard.file_quorum import FileQuorum
from egressgate.shard.mirror_heads import MirrorHeads
from egressgate.shard.record_log import SCRUB_INTERVAL_SECONDS
from egressgate.shard.segments import LoggedFile
from egressgate.shard.site_status import build_window_status
from egressgate.transport.chunk_transfer import upload_chunks
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS
from tests.simulation.runtime.disk import EMPTY_BACKUP, FakeDirectory
from tests.simulation.runtime.network import FakePeerNetwork
from tests.support.site_log import PLAN_TOML, START_DATE
from tests.unit.aggregator.vendor import build_delivery, run_scenario, simulate_vendor
from tests.unit.shard.test_endpoints import fork_log
from tests.unit.shard.test_quota import restart_shard

PAYLOAD_SIZE_BYTES = 4 * 2**20
DIMENSION = PAYLOAD_SIZE_BYTES // 8


def append_wide_night(site, age_days=0, *, as_file=True):
    """Return the index of the update."""
    if site.ledger.log_format < 3:
        site.activate_format().approve_plan(
            PLAN_TOML.replace(b"dimension = 4", b"dimension = %d" % DIMENSION)
        )
    window = START_DATE - datetime.timedelta(days=age_days)
    site.append_leaf(site.build_release("tasks", window, [100 * GRID_BOUND]))
    values = [(index + age_days) % 1009 for index in range(DIMENSION)]
    site.append_leaf(site.build_release("update", window, values, as_file=as_file))
    return len(site.leaves) - 1


async def send_chunks(vendor, site, index, start, data, key=None, mirror=None):
    message = shard.ChunkDelivery(
        roster_notes=site.ledger.roster_notes, generation=0, index=index, file_index=0, start=start, data=data
    )
    return (await vendor.call_shard(site, shard.DELIVER_CHUNKS, message, key, mirror)).indexes


def get_payload(site, index):
    [file] = site.ledger.list_files(site.leaves[index])
    return file, site.files[file.sha256]


async def upload_file(vendor, site, index):
    file, payload = get_payload(site, index)
    await upload_chunks(
        file,
        lambda chunks: send_chunks(vendor, site, index, chunks.start, payload[file.locate_chunks(chunks)]),
        30,
    )


async def require_refusal(vendor, site, index, reason):
    with pytest.raises(UnavailableError, match=reason):
        await send_chunks(vendor, site, index, 0, get_payload(site, index)[1][:CHUNK_SIZE_BYTES])


async def deliver_wide_night(vendor, age_days=0):
    index = append_wide_night(site := vendor.sites[0], age_days)
    await vendor.deliver_log(site)
    await upload_file(vendor, site, index)
    assert (await vendor.deliver_log(site)).receipted_size is None
    return index


@contextlib.contextmanager
def refuse_copies():
    """Make each copy from a peer fail, in workers and in state processes."""
    error = UnavailableError("the copy failed")
    with (
        mock.patch.object(PeerFiles, "fetch_file", side_effect=error),
        mock.patch.object(CopyJobs, "copy_chunks", side_effect=error),
    ):
        yield


def list_holders(vendor, payload):
    return [
        host
        for host in vendor.shards[0]
        if any(each.durable == payload for each in host.drive.files.values())
    ]


@simulate_vendor(site_count=1)
async def test_receipt_ends_at_the_last_checkpoint_whose_files_a_majority_holds(vendor):
    site, size = vendor.sites[0], await deliver_wide_night(vendor, 1) + 1
    index = append_wide_night(site)
    head = await vendor.deliver_log(site)
    assert (head.size, head.receipted_size, head.missing_indexes) == (index + 1, size, (index,))
    assert parse_statement(head.receipt, Receipt).body.size == size
    request = shard.MirrorReadRequest(roster_notes=site.ledger.roster_notes, generation=0, start=0)
    page = await vendor.call_shard(site, shard.READ_MIRROR, request)
    assert (page.leaves, page.receipts) == (site.leaves, [head.receipt])
    assert (await fetch_fleet_status(vendor.session, START_DATE))[0].state == "partial"
    assert (await merge_releases(vendor.session, "first")).release_count == 2
    await upload_file(vendor, site, index)
    assert parse_statement((await vendor.deliver_log(site)).receipt, Receipt).body.size == index + 1
    assert len(list_holders(vendor, get_payload(site, index)[1])) >= 2
    assert (await fetch_fleet_status(vendor.session, START_DATE))[0].state == "delivered"
    assert (await merge_releases(vendor.session, "second")).release_count == 2


def test_files_and_inline_payloads_give_the_same_model_and_statistics():
    digests = []

    async def merge_night(vendor):
        if digests:
            await deliver_wide_night(vendor)
        else:
            append_wide_night(vendor.sites[0], as_file=False)
            await vendor.deliver_log(vendor.sites[0])
        await merge_releases(vendor.session, "first")
        assert (await export_statistics(vendor.session, include_updates=True)).release_count == 2
        manifest = (await vendor.session.model_log_client.fetch_history()).get_version(1).manifest
        digests.append((manifest.model_sha256, manifest.statistics_sha256))

    for _ in range(2):
        run_scenario(merge_night, site_count=1)
    assert digests[0] == digests[1]


@simulate_vendor(site_count=1)
async def test_chunks_need_their_entry_their_digest_and_a_replica_key(vendor):
    index = append_wide_night(site := vendor.sites[0])
    chunk = get_payload(site, index)[1][:CHUNK_SIZE_BYTES]
    with pytest.raises(NotFoundError):
        await send_chunks(vendor, site, index, 0, chunk)
    await vendor.deliver_log(site)
    with pytest.raises(VerificationError, match="do not match"):
        await send_chunks(vendor, site, index, 1, chunk)
    with pytest.raises(AuthorizationError):
        await send_chunks(vendor, site, index, 0, chunk, site.auditor_key)
    files = [item for host in vendor.shards[0] for item in host.drive.files.items()]
    assert not [path for path, stored in files if "payloads" in path and stored.content]


@simulate_vendor()
async def test_withdrawal_after_a_missing_file_defers_its_site(vendor):
    await vendor.deliver_updates(age_days=1)
    index = append_wide_night(site := vendor.sites[0])
    site.append_command(Withdraw())
    await vendor.deliver_log(site)
    result = await merge_releases(vendor.session, "first")
    assert result.release_count == 2 and "withdrawal" in result.deferred_sites["site-0000"]
    await upload_file(vendor, site, index)
    assert (await vendor.deliver_log(site)).receipted_size is None
    assert (await merge_releases(vendor.session, "second")).exclusion_counts == {"withdrawn": 4}


@simulate_vendor(site_count=1)
async def test_lost_payload_gets_a_receipt_and_is_excluded_once_the_loss_is_in_the_range(vendor):
    lost_index = append_wide_night(site := vendor.sites[0], 1)
    await vendor.deliver_log(site)
    index = append_wide_night(site)
    site.append_loss(lost_index)
    assert (await vendor.deliver_log(site)).receipted_size == lost_index + 1
    with pytest.raises(UnavailableError, match="logged loss"):
        await merge_releases(vendor.session, "first")
    await upload_file(vendor, site, index)
    assert (await vendor.deliver_log(site)).receipted_size is None
    await restart_shard(vendor)
    result = await merge_releases(vendor.session, "first")
    assert (result.release_count, result.exclusion_counts) == (3, {"payload-lost": 1})
    await recompute_version(vendor.session)


@pytest.mark.parametrize("fault", ["empty", "old", "deleted", "damaged"])
def test_replica_repairs_its_files(fault):
    async def repair_replica(vendor):
        await vendor.deliver_updates(age_days=1)
        backup = (host := vendor.shards[0][0]).drive.take_backup()
        _, payload = get_payload(vendor.sites[0], await deliver_wide_night(vendor))
        await asyncio.sleep(6)
        [path] = [path for path in host.drive.files if "payloads" in path]
        host.kill_process()
        if fault == "deleted":
            del host.drive.files[path]
        elif fault == "damaged":
            host.drive.flip_bit(path, 99)
        else:
            host.restore_backup(backup if fault == "old" else EMPTY_BACKUP)
        assert host not in list_holders(vendor, payload)
        await vendor.start_hosts([host])
        if fault == "damaged":
            await asyncio.sleep(15)
        assert host in list_holders(vendor, payload)
        assert sum(len(each.content) for each in host.drive.files.values()) < 1.1 * PAYLOAD_SIZE_BYTES

    run_scenario(repair_replica, site_count=1)


@simulate_vendor(site_count=1)
async def test_file_is_absent_only_if_every_replica_has_answered(vendor):
    index = append_wide_night(site := vendor.sites[0])
    await vendor.deliver_log(site)
    request = shard.MirrorChunksRequest(
        roster_notes=site.ledger.roster_notes, generation=0, index=index, file_index=0, start=0, end=1
    )
    assert (await vendor.call_shard(site, shard.READ_MIRROR_CHUNKS, request)).data == b""
    vendor.shards[0][2].kill_process()
    with pytest.raises(UnavailableError):
        await vendor.call_shard(site, shard.READ_MIRROR_CHUNKS, request)


@simulate_vendor()
async def test_first_chunk_reserves_the_space_of_its_file_and_no_entry_waits(vendor):
    for host in vendor.shards[0]:
        host.drive.capacity_bytes = 7 * 2**20
    await restart_shard(vendor)
    first_site, second_site = vendor.sites
    for site in vendor.sites:
        index = append_wide_night(site)
        await vendor.deliver_log(site)
    mirror, chunk = vendor.enrolments[0].mirror, get_payload(first_site, index)[1][:CHUNK_SIZE_BYTES]
    for url in mirror.urls:
        await send_chunks(vendor, first_site, index, 0, chunk, mirror=replace(mirror, urls=(url,)))
    await require_refusal(vendor, second_site, index, "too little free space")
    await upload_file(vendor, first_site, index)
    assert (await vendor.deliver_log(first_site)).receipted_size is None
    await require_refusal(vendor, second_site, index, "too little free space")
    for site in vendor.sites:
        site.append_command(Withdraw())
        assert (await vendor.deliver_log(site)).size == len(site.leaves)


@simulate_vendor(site_count=1)
async def test_only_copy_that_is_deleted_after_its_upload_is_requested_again_before_a_scrub(vendor):
    index = append_wide_night(site := vendor.sites[0])
    await vendor.deliver_log(site)
    (file, payload), mirror = get_payload(site, index), vendor.enrolments[0].mirror
    for start in range(file.chunk_count):
        chunk = payload[file.locate_chunks(range(start, start + 1))]
        with (
            mock.patch.object(ChunkForwarder, "start_forwards", return_value=[]),
            mock.patch.object(MirrorHeads, "read_head", side_effect=UnavailableError("no head")),
        ):
            await send_chunks(vendor, site, index, start, chunk, mirror=replace(mirror, urls=mirror.urls[:1]))
    files = vendor.shards[0][0].drive.files
    del files[next(path for path in files if path.endswith(file.name))]
    await asyncio.sleep(SCRUB_INTERVAL_SECONDS / 2)
    assert (await vendor.deliver_log(site)).missing_indexes == (index,)


@simulate_vendor(site_count=1)
async def test_file_on_one_replica_gets_no_receipt_until_a_peer_copies_it(vendor):
    index = append_wide_night(site := vendor.sites[0])
    await vendor.deliver_log(site)
    with (
        mock.patch.object(ChunkForwarder, "start_forwards", return_value=[]),
        refuse_copies(),
    ):
        await upload_file(vendor, site, index)
        receipted_size = (await vendor.deliver_log(site)).receipted_size
        assert len(list_holders(vendor, get_payload(site, index)[1])) == 1
        assert receipted_size is not None and receipted_size <= index
    assert (await vendor.deliver_log(site)).receipted_size is None


@simulate_vendor(site_count=1)
async def test_only_holder_of_a_file_refuses_its_chunks_and_a_peer_then_lists_every_such_file(vendor):
    site, mirror = vendor.sites[0], vendor.enrolments[0].mirror
    indexes = tuple(append_wide_night(site, age_days) for age_days in (1, 0))
    await vendor.deliver_log(site)
    first, second = (replace(mirror, urls=(url,)) for url in mirror.urls[:2])
    request = shard.MirrorRequest(roster_notes=site.ledger.roster_notes, generation=0)

    async def send_file(index, mirror):
        file, payload = get_payload(site, index)
        for start in range(file.chunk_count):
            await send_chunks(
                vendor,
                site,
                index,
                start,
                payload[file.locate_chunks(range(start, start + 1))],
                mirror=mirror,
            )

    async def list_missing_indexes():
        return (await vendor.call_shard(site, shard.READ_MIRROR_HEAD, request, None, second)).missing_indexes

    with mock.patch.object(FakePeerNetwork, "call_bulk", side_effect=UnavailableError("refused")):
        for index in indexes:
            await send_file(index, first)
        with pytest.raises(UnavailableError):
            await send_chunks(vendor, site, indexes[1], 0, b"", mirror=first)
        # A head that precedes the holder's answer lists both files at once, and starts no timer.
        while await list_missing_indexes():  # noqa: ASYNC110
            await asyncio.sleep(0.1)
        await asyncio.sleep(1)
        assert await list_missing_indexes() == indexes
        await send_file(indexes[0], second)
        assert await list_missing_indexes() == indexes[1:]


@simulate_vendor(site_count=1)
async def test_copy_from_a_peer_that_sends_no_chunk_is_replaced(vendor):
    async def call_unless_hung(peers, member_id, request, timeout_seconds):
        if 0 in (member_id, peers._member_id):
            await asyncio.sleep(timeout_seconds)
            raise UnavailableError(f"member {member_id} did not reply")
        return await call_bulk(peers, member_id, request, timeout_seconds)

    index = append_wide_night(site := vendor.sites[0])
    await vendor.deliver_log(site)
    (file, payload), mirror = get_payload(site, index), vendor.enrolments[0].mirror
    call_bulk = FakePeerNetwork.call_bulk
    with (
        mock.patch.object(FakePeerNetwork, "call_bulk", call_unless_hung),
        mock.patch.object(ChunkForwarder, "start_forwards", return_value=[]),
    ):
        for url in mirror.urls[:2]:
            for start in range(file.chunk_count):
                chunk = payload[file.locate_chunks(range(start, start + 1))]
                await send_chunks(vendor, site, index, start, chunk, mirror=replace(mirror, urls=(url,)))
            await asyncio.sleep(CALL_TIMEOUT_SECONDS)
        assert list_holders(vendor, payload) == vendor.shards[0]


@simulate_vendor(site_count=1)
async def test_upload_continues_at_a_peer_after_the_loss_of_its_receiver_and_no_file_is_copied(vendor):
    index = append_wide_night(site := vendor.sites[0])
    await vendor.deliver_log(site)
    (file, payload), mirror = get_payload(site, index), vendor.enrolments[0].mirror
    first, second = (replace(mirror, urls=(url,)) for url in mirror.urls[:2])
    with mock.patch.object(PeerFiles, "fetch_file") as fetch_file:
        await send_chunks(vendor, site, index, 0, payload[:CHUNK_SIZE_BYTES], mirror=first)
        await asyncio.sleep(0.1)
        vendor.shards[0][0].kill_process()
        assert await send_chunks(vendor, site, index, 0, b"", mirror=second) == [*range(1, file.chunk_count)]
        await upload_file(vendor, site, index)
        assert (await vendor.deliver_log(site)).receipted_size is None
    assert list_holders(vendor, payload) == vendor.shards[0][1:]
    fetch_file.assert_not_called()
    assert not any(host.workers.collect_metric("shard_copied_bytes_total") for host in vendor.shards[0])


@simulate_vendor(site_count=1)
async def test_repair_makes_no_exchange_for_a_file_that_every_replica_lacks(vendor):
    append_wide_night(site := vendor.sites[0])
    await vendor.deliver_log(site)
    with mock.patch.object(FileQuorum, "exchange_sizes") as exchange_sizes:
        await asyncio.sleep(5)
    exchange_sizes.assert_not_called()


@simulate_vendor(site_count=1)
async def test_probe_is_answered_while_a_slow_search_finds_nothing(vendor):
    async def search_slowly(*_arguments, **_options):
        return await asyncio.sleep(1.5, False)

    index = append_wide_night(site := vendor.sites[0])
    logged = LoggedFile(vendor.enrolments[0].origin, 0, index, get_payload(site, index)[0])
    with mock.patch.object(PeerFiles, "fetch_file", search_slowly):
        missing = await vendor.shards[0][0].program.replica.file_repairer.write_chunks(logged, 0, b"")
    assert missing == list(range(logged.file.chunk_count))


@pytest.mark.parametrize("slow_member_ids", [(0, 1), (1, 2)])
def test_loss_counts_for_a_receipt_only_once_a_majority_has_synced_it(slow_member_ids):
    @simulate_vendor(site_count=1)
    async def confirm_during_sync(vendor):
        index = append_wide_night(site := vendor.sites[0])
        size = (await vendor.deliver_log(site)).size
        replicas, key = [host.program.replica for host in vendor.shards[0]], vendor.enrolments[0].origin
        snapshot = await replicas[0].confirm_state(key)
        await asyncio.sleep(1)
        for member_id in slow_member_ids:
            vendor.shards[0][member_id].drive.max_sync_seconds = 1000
        site.append_loss(index)
        with pytest.raises(UnavailableError):
            await vendor.deliver_log(site, size)
        assert not any(each.store.get_snapshot(key).is_file_needed(0, index) for each in replicas)
        with pytest.raises(UnavailableError, match="reported its files"):
            await replicas[0].file_quorum.confirm_sizes(snapshot)
        await asyncio.sleep(2000)
        assert (await replicas[0].file_quorum.confirm_sizes(snapshot))[key].majority == size

    confirm_during_sync()


async def set_quota(vendor, quota_mib):
    with mock.patch.object(replica, "DEFAULT_SITE_QUOTA_MIB", quota_mib):
        await restart_shard(vendor)


@simulate_vendor(site_count=1)
async def test_file_beyond_the_quota_is_refused_until_the_quota_is_raised(vendor):
    await set_quota(vendor, 6)
    first_index, index = (append_wide_night(vendor.sites[0], age_days) for age_days in (1, 0))
    await vendor.deliver_log(site := vendor.sites[0])
    await require_refusal(vendor, site, index, "raise site_quota_mib")
    assert not [path for host in vendor.shards[0] for path in host.drive.files if "payloads" in path]
    await upload_file(vendor, site, first_index)
    site.append_command(Close())
    head = await vendor.deliver_log(site)
    assert (head.size, head.missing_indexes) == (len(site.leaves), (index,))
    [status] = await fetch_fleet_status(vendor.session, START_DATE)
    assert (status.state, status.outstanding_queries, status.missing_queries) == ("partial", ["update"], [])
    assert "raise site_quota_mib" in status.unavailable_reason
    await restart_shard(vendor)
    await upload_file(vendor, site, index)
    assert (await vendor.deliver_log(site)).receipted_size is None


@simulate_vendor(site_count=1)
async def test_loss_refunds_the_quota_and_deletes_the_partial_file(vendor):
    await set_quota(vendor, 6)
    index = append_wide_night(site := vendor.sites[0])
    await vendor.deliver_log(site)
    await send_chunks(vendor, site, index, 0, get_payload(site, index)[1][:CHUNK_SIZE_BYTES])
    site.append_loss(index)
    await deliver_wide_night(vendor, 1)
    [status] = await fetch_fleet_status(vendor.session, START_DATE)
    assert (status.state, status.lost_queries, status.missing_queries) == ("partial", ["update"], [])
    await set_quota(vendor, 6)  # No transfer names the file after a restart.
    await asyncio.sleep(5)
    assert not [path for host in vendor.shards[0] for path in host.drive.files if path.endswith(".partial")]


@simulate_vendor(site_count=1)
async def test_stored_file_outlasts_its_logged_loss_and_stays_charged(vendor):
    await set_quota(vendor, 6)
    index, site = await deliver_wide_night(vendor), vendor.sites[0]
    await merge_releases(vendor.session, "first")
    site.append_loss(index)
    index = append_wide_night(site, 1)
    await vendor.deliver_log(site)
    await require_refusal(vendor, site, index, "raise site_quota_mib")
    await recompute_version(vendor.session)


@simulate_vendor(site_count=1)
async def test_every_replica_judges_a_window_by_the_files_of_a_majority(vendor):
    async def list_states():
        replicas, key = [host.program.replica for host in vendor.shards[0]], vendor.enrolments[0].origin
        return [
            (await build_window_status(each, await each.confirm_state(key), START_DATE)).state
            for each in replicas
        ]

    vendor.shards[0][2].drive.capacity_bytes = 2**20
    await restart_shard(vendor)
    await deliver_wide_night(vendor)
    assert await list_states() == ["delivered"] * 3
    (drive := vendor.shards[0][1].drive).capacity_bytes = 2**20
    del drive.files[next(path for path in drive.files if "payloads" in path)]
    await restart_shard(vendor)
    assert await list_states() == ["partial"] * 3


@simulate_vendor(site_count=1)
async def test_file_does_not_fill_the_only_small_disk(vendor):
    (host := vendor.shards[0][2]).drive.capacity_bytes = 2**20
    await restart_shard(vendor)
    await deliver_wide_night(vendor)
    await asyncio.sleep(5)
    assert host.is_running and host.program.collect_metrics()["shard_missing_files"] == 1
    assert sum(len(each.content) for each in host.drive.files.values()) < 2**20


@simulate_vendor(site_count=1)
async def test_replica_stops_if_a_forwarded_file_fails_to_sync_after_its_sender_disconnected(vendor):
    index = append_wide_night(site := vendor.sites[0])
    await vendor.deliver_log(site)
    (file, payload), mirror, peer = get_payload(site, index), vendor.enrolments[0].mirror, vendor.shards[0][2]
    serve_bulk, sync_file = FakePeerNetwork._serve_bulk, FakeDirectory.sync_file

    async def serve_until_disconnect(*arguments):
        """`BulkCalls` cancels a handler when its caller times out."""
        with contextlib.suppress(TimeoutError):
            return await asyncio.wait_for(serve_bulk(*arguments), CALL_TIMEOUT_SECONDS)

    async def fail_sync_after_timeout(directory, *arguments):
        if directory._drive is peer.drive:
            await asyncio.sleep(2 * CALL_TIMEOUT_SECONDS)
            peer.drive.is_sync_failing = True
        await sync_file(directory, *arguments)

    with (
        mock.patch.object(FakePeerNetwork, "_serve_bulk", serve_until_disconnect),
        mock.patch.object(FakeDirectory, "sync_file", fail_sync_after_timeout),
        mock.patch.object(FileQuorum, "_start_copy", return_value=False),
    ):
        process = peer.process
        for start in range(file.chunk_count):
            chunk = payload[file.locate_chunks(range(start, start + 1))]
            await send_chunks(vendor, site, index, start, chunk, mirror=replace(mirror, urls=mirror.urls[:1]))
        assert process.is_alive
        await asyncio.sleep(3 * CALL_TIMEOUT_SECONDS)
    assert not process.is_alive


@simulate_vendor(site_count=1)
async def test_replicas_without_space_answer_that_they_lack_a_chunk_and_serve_the_others(vendor):
    index = append_wide_night(site := vendor.sites[0])
    await vendor.deliver_log(site)
    (file, payload), mirror = get_payload(site, index), vendor.enrolments[0].mirror
    with mock.patch.object(ChunkForwarder, "start_forwards", return_value=[]):
        for start in (0, 1):
            chunk, url = payload[file.locate_chunks(range(start, start + 1))], mirror.urls[start]
            await send_chunks(vendor, site, index, start, chunk, mirror=replace(mirror, urls=(url,)))
    for host in vendor.shards[0]:
        host.drive.capacity_bytes = 2**20
    await restart_shard(vendor)

    async def read_chunks(start, end):
        request = shard.MirrorChunksRequest(
            roster_notes=site.ledger.roster_notes,
            generation=0,
            index=index,
            file_index=0,
            start=start,
            end=end,
        )
        return (await vendor.call_shard(site, shard.READ_MIRROR_CHUNKS, request)).data

    assert await read_chunks(2, 3) == await read_chunks(1, 3) == b""
    assert await read_chunks(0, 2) == payload[: 2 * CHUNK_SIZE_BYTES]
    vendor.shards[0][2].kill_process()
    with pytest.raises(UnavailableError):
        await read_chunks(2, 3)


@pytest.mark.parametrize("has_erasure", [False, True])
def test_dropped_branch_loses_its_own_file_and_keeps_a_shared_one(has_erasure):
    @simulate_vendor(site_count=1)
    async def drop_branch(vendor):
        site, hosts = vendor.sites[0], vendor.shards[0]
        _, shared_payload = get_payload(site, await deliver_wide_night(vendor, 2))
        if has_erasure:
            site.append_command(Erase(last_window=START_DATE - datetime.timedelta(days=5)))
            await vendor.deliver_log(site)
        await asyncio.sleep(6)
        fork, backups = fork_log(site), [host.drive.take_backup() for host in hosts]
        _, dropped_payload = get_payload(site, await deliver_wide_night(vendor, 1))
        await asyncio.sleep(6)
        dropped_backup = hosts[0].drive.take_backup()
        for host, backup in zip(hosts, backups, strict=True):
            host.restore_backup(backup)
        await vendor.start_hosts(hosts)
        fork.append_command(Withdraw())
        await vendor.deliver_log(fork)
        await asyncio.sleep(6)
        hosts[0].restore_backup(dropped_backup)
        with refuse_copies():
            hosts[0].start_process()
            await asyncio.sleep(30)
        assert hosts[0].program.replica.store.dropped_branch_count == 1
        assert list_holders(vendor, shared_payload) == hosts
        assert not list_holders(vendor, dropped_payload)

    drop_branch()


@simulate_vendor(site_count=1)
async def test_verified_replica_keeps_its_files_while_it_replaces_a_dropped_branch(vendor):
    site, hosts, network = vendor.sites[0], vendor.shards[0], vendor.world.network
    _, payload = get_payload(site, await deliver_wide_night(vendor, 2))
    site.append_command(Erase(last_window=START_DATE - datetime.timedelta(days=5)))
    size, fork = (await vendor.deliver_log(site)).size, fork_log(site)
    await asyncio.sleep(6)
    fork.append_command(Withdraw())
    site.append_command(Close())
    network.block_links([hosts[0].name], [host.name for host in hosts[1:]])
    first, second = (replace(vendor.mirrors[0], urls=(host.url,)) for host in hosts[:2])
    with pytest.raises(UnavailableError):
        await vendor.call_shard(fork, shard.DELIVER, build_delivery(fork, size), mirror=first)
    await vendor.call_shard(site, shard.DELIVER, build_delivery(site, size), mirror=second)
    with refuse_copies():
        network.heal_links()
        network.faults.base_latency_seconds = 0.05  # The drop is synced before the other branch arrives.
        await asyncio.sleep(30)
    assert hosts[0].program.replica.store.dropped_branch_count == 1
    assert list_holders(vendor, payload) == hosts
