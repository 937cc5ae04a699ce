"""Payload files between a shard's replicas, whose links lose many packets."""

import asyncio
from unittest import mock

import pytest

from egressgate.shard.file_forwarding import ChunkForwarder
from egressgate.shard.peer_messages import ForwardsRequest
from egressgate.shard.peers import Peer
from tests.simulation.runtime.loop import get_loop_seconds
from tests.simulation.runtime.network import FakePeerNetwork
from tests.unit.aggregator.vendor import simulate_vendor
from tests.unit.shard.test_ingest_workers import CHUNK_COUNT, delay_calls_to, deliver_entry, send_range


@pytest.mark.parametrize("delay_seconds", [0.1, 0.7, 2.0])
def test_replica_does_not_copy_a_file_that_is_being_forwarded_to_it(delay_seconds):
    async def call_after_retransmissions(peer, request):
        await asyncio.sleep(delay_seconds if isinstance(request, ForwardsRequest) else 0)
        return await call(peer, request)

    @simulate_vendor(site_count=1)
    async def upload_file(vendor):
        site, index = await deliver_entry(vendor)
        with (
            delay_calls_to(2, 4.0),
            mock.patch.object(Peer, "call", call_after_retransmissions),
            mock.patch("egressgate.shard.file_copies.FileCopier._copy_file") as copy_file,
        ):
            await send_range(vendor, site, index, range(CHUNK_COUNT))
            await asyncio.sleep(5)
        copy_file.assert_not_called()

    call = Peer.call
    upload_file()


@simulate_vendor(site_count=1)
async def test_range_is_not_acknowledged_before_its_slow_forward_has_arrived(vendor):
    site, index = await deliver_entry(vendor)
    with delay_calls_to(0, 3.0):
        start_seconds = get_loop_seconds()
        await send_range(vendor, site, index, range(2))
    assert get_loop_seconds() - start_seconds >= 3.0


@simulate_vendor(site_count=1)
async def test_replica_does_not_send_the_gate_to_peers_that_each_await_another_range(vendor):
    async def call_late(peers, member_id, request, timeout_seconds):
        await asyncio.sleep(4.0 if member_id == slow_member_id else 0)
        return await call_bulk(peers, member_id, request, timeout_seconds)

    call_bulk, (site, index) = FakePeerNetwork.call_bulk, await deliver_entry(vendor)
    with mock.patch.object(FakePeerNetwork, "call_bulk", call_late):
        slow_member_id = 1
        await send_range(vendor, site, index, range(2))
        slow_member_id = 2
        await send_range(vendor, site, index, range(2, CHUNK_COUNT))
        assert (await send_range(vendor, site, index, range(0))).indexes == []


@simulate_vendor(site_count=1)
async def test_replica_that_reaches_no_peer_sends_no_heartbeat_for_its_forwards(vendor):
    async def wait_with_mock_heartbeat(forwarder, forwards, _send_heartbeat):
        return await wait_for_majority(forwarder, forwards, send_heartbeat)

    wait_for_majority, send_heartbeat = ChunkForwarder.wait_for_majority, mock.Mock()
    site, index = await deliver_entry(vendor)
    with (
        delay_calls_to(0, 3.0),
        mock.patch.object(ChunkForwarder, "wait_for_majority", wait_with_mock_heartbeat),
    ):
        await send_range(vendor, site, index, range(2))
    send_heartbeat.assert_not_called()
