"""Calls on a group's bulk connections, and the copy of a file over them, with real sockets."""

import asyncio
import math
import random
import socket

import pytest
import uvloop

from egressgate.errors import UnavailableError
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.node.peer_files import PeerFiles
from egressgate.transport.bulk_calls import BulkConnection
from egressgate.transport.frame_parser import encode_frame
from egressgate.transport.peer_network import MAX_UNSENT_KERNEL_BYTES, TCP_NOTSENT_LOWAT
from tests.simulation.runtime.disk import Drive
from tests.unit.node.test_payload_store import FILE, PAYLOAD, create_store
from tests.unit.transport.support import wait_until
from tests.unit.transport.test_peer_network import Member, drop_incoming_packets


@pytest.fixture
def configs(organisation, runtime_directory):
    return organisation.create_group(runtime_directory)


def test_bulk_connection_is_reused_is_no_link_and_obeys_revocation(configs):
    async def reverse_request(sender_id, request):
        if not request:
            raise UnavailableError(f"member {sender_id} sent nothing")
        return request[::-1]

    async def run():
        async with Member(configs[0]) as first, Member(configs[1]) as second:
            await wait_until(lambda: first.count_peers() == second.count_peers() == 1)
            second.network.set_bulk_handler(reverse_request)
            assert await first.network.call_bulk(1, PAYLOAD, 60) == PAYLOAD[::-1]
            with pytest.raises(UnavailableError, match="the minimum is 9"):
                await first.network.call_bulk(1, PAYLOAD, 60, minimum_serial=9)
            with pytest.raises(UnavailableError, match="member 0 sent nothing"):
                await first.network.call_bulk(1, b"", 60)
            assert len(second.network.bulk_calls.connections) == 1
            requests = [b"%03d" % index for index in range(40)]
            replies = await asyncio.gather(*(first.network.call_bulk(1, each, 60) for each in requests))
            assert replies == [each[::-1] for each in requests]
            assert first.frames == second.frames == []
            second.network.set_minimum_serial(0, 1)
            with pytest.raises(UnavailableError, match="failed"):
                await first.network.call_bulk(1, b"revoked", 60)

    uvloop.run(run())


def test_link_state_shows_the_bulk_bytes_of_their_sender_only(configs):
    async def echo_request(_sender_id, request):
        return request

    async def run():
        async with Member(configs[0]) as first, Member(configs[1]) as second:
            await wait_until(lambda: first.count_peers() == second.count_peers() == 1)
            assert first.network.read_link_state(1).bulk_silence_seconds == math.inf
            second.network.set_bulk_handler(echo_request)
            await first.network.call_bulk(1, PAYLOAD, 60)
            silence_seconds = first.network.read_link_state(1).bulk_silence_seconds
            assert silence_seconds < first.network.read_link_state(2).bulk_silence_seconds == math.inf
            await wait_until(lambda: first.network.read_link_state(1).bulk_silence_seconds > silence_seconds)
            # The kernel of a hung sender would otherwise keep sending the queued chunks.
            [connection] = second.network.bulk_calls.connections
            max_unsent_bytes = connection._socket.getsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT)
            assert max_unsent_bytes == MAX_UNSENT_KERNEL_BYTES

    uvloop.run(run())


def test_call_replaces_the_idle_connections_that_a_firewall_has_forgotten(configs):
    async def echo_request(_sender_id, request):
        return request

    async def run():
        async with Member(configs[0]) as first, Member(configs[1]) as second:
            await wait_until(lambda: first.count_peers() == second.count_peers() == 1)
            second.network.set_bulk_handler(echo_request)
            await asyncio.gather(*(first.network.call_bulk(1, b"first", 60) for _ in range(3)))
            for connection in second.network.bulk_calls.connections:
                drop_incoming_packets(connection._socket)
            assert await first.network.call_bulk(1, b"second", 60) == b"second"
            assert len(first.network.bulk_calls.read_states(1)) == 1

    uvloop.run(run())


def test_closed_connection_does_not_deliver_the_rest_of_its_request():
    async def run():
        with socket.create_server(("127.0.0.1", 0)) as server:
            transport, _ = await asyncio.get_running_loop().create_connection(
                asyncio.Protocol, *server.getsockname()
            )
            connection = BulkConnection(transport, 1, 0)
            connection.send_request(bytes(2**24), 0)
            connection.close()
            await wait_until(lambda: connection.read_state().data_silence_seconds == math.inf)
            with server.accept()[0] as receiver, pytest.raises(ConnectionResetError):
                while receiver.recv(2**20):
                    pass

    asyncio.run(run())


def test_timeout_of_a_bulk_call_restarts_while_its_reply_arrives(configs):
    async def run():
        async def trickle_reply(_sender_id, _request):
            [connection] = second.network.bulk_calls.connections
            for value in encode_frame(b"") + encode_frame(bytes(32)):
                connection._transport.write(bytes([value]))
                await asyncio.sleep(0.1)
            await asyncio.Future()

        async with Member(configs[0]) as first, Member(configs[1]) as second:
            await wait_until(lambda: first.count_peers() == second.count_peers() == 1)
            second.network.set_bulk_handler(trickle_reply)
            assert await first.network.call_bulk(1, b"request", 3) == bytes(32)

    uvloop.run(run())


def test_file_is_assembled_from_two_damaged_copies_and_is_absent_only_if_all_answer(configs):
    def serve_store(member):
        drive = Drive(random.Random(0))
        store = create_store(drive.attach_disk())
        return drive, store, PeerFiles(member.network, {store.directory_name: store}.get)

    async def run():
        async with Member(configs[0]) as first, Member(configs[1]) as second:
            (_, store, peer_files), sources = serve_store(first), [serve_store(second)]
            with pytest.raises(UnavailableError, match="member 2"):
                await peer_files.fetch_file(store, FILE, [1, 2])
            async with Member(configs[2]) as third:
                sources.append(serve_store(third))
                assert not await peer_files.fetch_file(store, FILE, [1, 2])
                for index, (drive, source, _) in enumerate(sources):
                    await source.write_file(FILE, PAYLOAD)
                    drive.flip_bit(f"payloads/{FILE.name}", 8 * index * CHUNK_SIZE_BYTES)
                assert await peer_files.fetch_file(store, FILE, [1, 2])
        assert await store.read_file(FILE) == PAYLOAD

    uvloop.run(run())
