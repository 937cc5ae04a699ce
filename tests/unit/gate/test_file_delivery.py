"""The delivery of a payload file of 4 MiB from a gate to its shard."""

import asyncio
from unittest import mock

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from egressgate.api import gate, shard
from egressgate.api.log import JOURNAL_VERSION_HEADER
from egressgate.errors import UnavailableError, UpgradeNeededError
from egressgate.ledger.commands import Withdraw
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_CHUNK_REQUEST_BYTES, MAX_RANGE_CHUNK_COUNT
from egressgate.node.peer_files import PeerFiles
from egressgate.shard import worker_uploads
from egressgate.signedlog.features import FeatureNegotiator
from egressgate.signedlog.outbound import Outbound
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.rpc import Call
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.runtime.loop import wait_until
from tests.unit.gate.test_owner_recovery import (
    change_roster,
    kill_hosts,
    open_session,
    restore_hosts,
    start_new_shard,
)
from tests.unit.gate.test_payload_replication import (
    PAYLOAD_SIZE_BYTES,
    commit_release,
    simulate_wide_site,
    start_release,
)


def record_uploads(site, inject_fault=lambda _: None):
    """Return the requests' sizes. `inject_fault` gets the destination at 88%, before the last range."""
    sizes = []

    def observe_request(source, destination, request):
        if request.path == shard.DELIVER_CHUNKS.path:
            sizes.append(len(request.body))
            if sum(sizes[:-1]) < PAYLOAD_SIZE_BYTES - MAX_RANGE_CHUNK_COUNT * CHUNK_SIZE_BYTES <= sum(sizes):
                inject_fault(destination)

    site.world.network.request_observers.append(observe_request)
    return sizes


def has_extra_request(sizes):
    """Return whether an upload had a probe or a repeated chunk, as it has only after a fault."""
    return min(sizes) < CHUNK_SIZE_BYTES or sum(sizes) > PAYLOAD_SIZE_BYTES + CHUNK_SIZE_BYTES


def record_frame_sizes(site):
    """Return the growing list of the sizes of the frames on the gates' consensus links."""
    sizes = []
    for host in site.gates:
        endpoint = site.world.network.peer_endpoints[host.name]

        def receive_frame(sender_id, frame, receive=endpoint._receive):
            sizes.append(len(frame or b""))
            receive(sender_id, frame)

        endpoint._receive = receive_frame
    return sizes


def count_holders(hosts, file):
    return sum(any(path.endswith(file.name) for path in host.drive.files) for host in hosts)


async def wait_for_receipt(site):
    def has_receipt():
        store = (leader := site.find_leader()) and leader.program.log.store
        return store and store.files.leaves and store.head.delivered_size == store.head.size

    await wait_until(has_receipt)
    return site.find_leader().program.log.store.files.leaves[-1].files[0]


def list_journalled_chunks(hosts, file):
    indexes = []
    for host in hosts:
        for record in host.program.log._replica.outbound.journal.read_page(0).records:
            if record.chunk_digests and record.max_send_count:
                indexes += (chunks := range(record.chunk_start, record.chunk_end))
                assert record.chunk_digests == file.get_chunk_digests(chunks)
    return sorted(indexes)


@simulate_wide_site
async def test_every_range_has_a_valid_chunk_signature(site):
    sizes = record_uploads(site)
    with mock.patch.object(worker_uploads, "verify_request", side_effect=AssertionError("a second hash")):
        await commit_release(site)
        await wait_for_receipt(site)
    assert not has_extra_request(sizes)


@simulate_wide_site
async def test_uplink_carries_one_journalled_copy(site):
    sizes = record_uploads(site)
    await commit_release(site)
    file = await wait_for_receipt(site)
    assert count_holders(site.shards, file) >= 2
    assert max(sizes) < MAX_CHUNK_REQUEST_BYTES and sum(sizes) < 1.05 * PAYLOAD_SIZE_BYTES
    assert not has_extra_request(sizes)
    assert list_journalled_chunks(site.gates, file) == list(range(file.chunk_count))
    records = [
        each for each in site.find_leader().program.log.read_send_journal(0).records if each.chunk_digests
    ]
    assert [(each.is_file_complete, each.max_send_count) for each in records[-2:]] == [(False, 1), (True, 0)]
    assert records[0].is_file_complete is False


@pytest.mark.parametrize("offset_seconds", [300, 3 * 86_400, -3600])
def test_completion_is_journalled_only_at_a_time_that_the_shard_confirms(offset_seconds):
    @simulate_wide_site
    async def run_scenario(site):
        def step_clock(_):
            leader.clock_skew_seconds = offset_seconds

        leader = site.find_leader()
        record_uploads(site, step_clock)
        await commit_release(site)
        await wait_for_receipt(site)
        records = leader.program.log.read_send_journal(0).records
        assert any(each.is_file_complete for each in records) == (offset_seconds == 300)

    run_scenario()


@simulate_wide_site
async def test_refill_of_a_shard_is_journalled_as_a_repeat(site):
    def list_repeat_flags():
        records = [each for host in site.gates for each in host.program.log.read_send_journal(0).records]
        size = site.find_leader().program.log.store.head.size
        return {
            (bool(each.chunk_digests), each.receipted_size == size)
            for each in records
            if each.chunk_digests or each.start is not None
        }

    await commit_release(site)
    await wait_for_receipt(site)
    assert list_repeat_flags() == {(False, False), (True, False)}
    kill_hosts(site.shards)
    restore_hosts(site.shards)
    await asyncio.sleep(900)
    assert list_repeat_flags() == {(False, False), (True, False), (False, True), (True, True)}


@pytest.mark.parametrize("peer_delay_seconds", [0, 0.7])
@pytest.mark.parametrize("fault", ["leader crash", "refused path"])
def test_upload_resumes_after_a_fault_at_nine_tenths(fault, peer_delay_seconds, monkeypatch):
    async def call_slow_member(*arguments, call_member=PeerFiles._call_member):
        await asyncio.sleep(peer_delay_seconds)
        return await call_member(*arguments)

    monkeypatch.setattr(PeerFiles, "_call_member", call_slow_member)

    @simulate_wide_site
    async def resume_upload(site):
        leader, network = site.find_leader(), site.world.network

        def inject_fault(destination):
            if fault == "leader crash":
                asyncio.get_running_loop().call_soon(leader.kill_process, context=network.context)
            else:
                network.refused_links |= {(host.name, destination) for host in site.gates}

        sizes = record_uploads(site, inject_fault)
        start_release(site)
        assert count_holders(site.shards, await wait_for_receipt(site)) >= 2
        assert has_extra_request(sizes) and sum(sizes) < 1.25 * PAYLOAD_SIZE_BYTES

    resume_upload()


@simulate_wide_site
async def test_receipt_arrives_with_the_reply_to_the_last_chunks(site):
    paths = []
    site.world.network.request_observers.append(lambda *arguments: paths.append(arguments[-1].path))
    await commit_release(site)
    await wait_for_receipt(site)
    assert shard.READ_MIRROR_HEAD.path not in paths[paths.index(shard.DELIVER_CHUNKS.path) :]


@simulate_wide_site
async def test_relay_journals_the_chunks_that_it_sends(site):
    leader = site.find_leader()
    site.world.network.refused_links |= {(leader.name, host.name) for host in site.shards}
    frame_sizes = record_frame_sizes(site)
    await commit_release(site)
    file, followers = await wait_for_receipt(site), [host for host in site.gates if host is not leader]
    assert set(list_journalled_chunks(followers, file)) == set(range(file.chunk_count))
    assert max(frame_sizes) < CHUNK_SIZE_BYTES


@simulate_wide_site
async def test_entries_pass_a_file_that_cannot_be_sent(site):
    with mock.patch.object(Outbound, "send_chunks", side_effect=UnavailableError("proxy outage")):
        await commit_release(site)
        withdrawal = asyncio.create_task(site.submit_action(Withdraw()))
        await asyncio.sleep(2)
        store = site.find_leader().program.log.store
        index = store.files.leaves[0].leaf_index
        assert store.head.delivered_size < index and site.get_mirror_size() == index + 2
    await wait_for_receipt(site)
    await withdrawal


@simulate_wide_site
async def test_gate_refills_the_files_of_an_emptied_shard(site):
    await commit_release(site)
    file = await wait_for_receipt(site)
    for host in site.shards:
        host.restore_backup(EMPTY_BACKUP)
    for host in site.shards:
        host.start_process()
    leader = site.find_leader()
    leader.process.create_task(leader.program.log.recheck_paths())
    await wait_until(lambda: count_holders(site.shards, file) == 3)


def test_move_delivers_the_earlier_files_to_the_new_shard(tmp_path):
    @simulate_wide_site
    async def move_site(site):
        await commit_release(site)
        await wait_for_receipt(site)
        new_hosts, enrolment = start_new_shard(site)
        await change_roster(site, open_session(site, tmp_path), enrolment=enrolment)
        assert count_holders(new_hosts, await wait_for_receipt(site)) >= 2

    move_site()


@simulate_wide_site
async def test_auditor_of_0_6_0_is_told_to_upgrade_instead_of_reading_a_longer_range(site):
    async def read_journal(version):
        call = Call(gate.READ_JOURNAL, gate.JournalRequest(offset=0), None)
        request = replace(call.request, headers={**call.request.headers, JOURNAL_VERSION_HEADER: version})
        return call.decode_reply(await http.send_request(site.find_leader().url, request, 5)).records

    http = site.world.create_client("auditor", PeerIdentity("auditor", "auditor"))
    assert await read_journal("3")
    await commit_release(site)
    await wait_for_receipt(site)
    assert await read_journal("4")
    with pytest.raises(UpgradeNeededError, match=r"auditor of 0\.7\.0"):
        await read_journal("3")


def test_gate_with_a_replica_of_0_6_0_sends_no_longer_range(monkeypatch):
    """Such a replica would journal the range as a relay, and serve the record to an auditor of 0.6.0."""
    handle_probe = FeatureNegotiator._handle_probe

    async def omit_format_4(negotiator, *arguments):
        names = msgpack.decode(await handle_probe(negotiator, *arguments))
        return msgpack.encode([name for name in names if name != "format-4"])

    @simulate_wide_site
    async def upload_file(site):
        sizes = record_uploads(site)
        await commit_release(site)
        await wait_for_receipt(site)
        assert max(sizes) // CHUNK_SIZE_BYTES == MAX_RANGE_CHUNK_COUNT

    monkeypatch.setattr(FeatureNegotiator, "_handle_probe", omit_format_4)
    upload_file()
