import asyncio
import ctypes
import fcntl
import math
import os
import random
import socket
import struct
from contextlib import AsyncExitStack, suppress
from itertools import pairwise
from types import SimpleNamespace

import pytest
import uvloop
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from egressgate.errors import FormatError, InputError
from egressgate.raft.node import RaftNode, RaftTiming
from egressgate.transport import peer_network
from egressgate.transport.config import ReplicaConfig, parse_address
from egressgate.transport.frame_parser import MAX_FRAME_BYTES, FrameParser, encode_frame
from egressgate.transport.peer_network import HELLO_FRAME, MAX_WRITE_BUFFER_BYTES, TlsPeerNetwork
from egressgate.transport.tls import create_client_context
from tests.simulation.raft.group import RecordList
from tests.simulation.runtime.disk import Drive
from tests.unit.transport.support import GROUP, Organisation, wait_until


def parse_in_chunks(stream, offsets):
    parser = FrameParser()
    boundaries = [0, *sorted(offset % (len(stream) + 1) for offset in offsets), len(stream)]
    return [frame for start, end in pairwise(boundaries) for frame in parser.parse_frames(stream[start:end])]


@settings(derandomize=True, max_examples=300)
@given(st.lists(st.binary(max_size=40)), st.lists(st.integers(0, 1000)))
def test_frames_are_independent_of_chunking(frames, offsets):
    assert parse_in_chunks(b"".join(map(encode_frame, frames)), offsets) == frames


@settings(derandomize=True, max_examples=500)
@given(st.lists(st.sampled_from([0, 0, 0, 0, 1, 2, 5, 255])).map(bytes), st.lists(st.integers(0, 1000)))
def test_arbitrary_stream_yields_its_own_prefix_or_format_error(stream, offsets):
    try:
        expected = parse_in_chunks(stream, [])
    except FormatError:
        with pytest.raises(FormatError):
            parse_in_chunks(stream, offsets)
    else:
        assert stream.startswith(b"".join(map(encode_frame, expected)))
        assert parse_in_chunks(stream, offsets) == expected


def test_oversized_frame_is_refused_on_its_header():
    assert FrameParser().parse_frames(MAX_FRAME_BYTES.to_bytes(4)) == []
    with pytest.raises(FormatError):
        FrameParser().parse_frames((MAX_FRAME_BYTES + 1).to_bytes(4))


class Member:
    """A peer network that records what it receives."""

    def __init__(self, config, group=GROUP):
        self.network = TlsPeerNetwork(config, group)
        self.network.set_receiver(self)
        self.frames = []
        self.partial_frame_ids = []
        self.disconnected_ids = []
        self._stack = AsyncExitStack()

    async def __aenter__(self):
        await self._stack.enter_async_context(self.network.serve_links())
        return self

    async def __aexit__(self, *exception):
        await self._stack.aclose()

    def receive_frame(self, member_id, frame):
        self.frames.append((member_id, frame))

    def handle_partial_frame(self, member_id):
        self.partial_frame_ids.append(member_id)

    def handle_disconnect(self, member_id):
        self.disconnected_ids.append(member_id)

    def count_peers(self):
        return self.network.collect_metrics()["peers_connected"]


@pytest.fixture
def configs(organisation, runtime_directory):
    return organisation.create_group(runtime_directory)


async def open_link(config, tls, data, states_group=True):
    context = create_client_context(tls, check_hostname=False)
    context.set_alpn_protocols([f"egressgate-group/{GROUP.compute_digest()}"] * states_group)
    reader, writer = await asyncio.open_connection(*parse_address(config.peer_listen), ssl=context)
    writer.write(data)
    return reader, writer


async def wait_for_close(reader, writer):
    with suppress(OSError):
        await asyncio.wait_for(reader.read(), 60)
    writer.transport.abort()


def test_members_exchange_frames_from_empty_to_the_maximum_size(configs):
    async def run():
        async with Member(configs[0]) as first, Member(configs[1]) as second, Member(configs[2]) as third:
            await wait_until(lambda: first.count_peers() == second.count_peers() == third.count_peers() == 2)
            largest = bytes(range(256)) * (MAX_FRAME_BYTES // 256)
            first.network.send_frame(1, b"")
            third.network.send_frame(0, b"vote")
            second.network.send_frame(2, largest)
            await wait_until(lambda: first.frames and second.frames and third.frames)
            assert (first.frames, second.frames) == ([(2, b"vote")], [(0, b"")])
            assert third.frames == [(1, largest)]

    uvloop.run(run())


def test_member_of_another_group_gets_no_link(configs: list[ReplicaConfig]) -> None:
    async def run() -> None:
        foreign = Member(configs[2], replace(GROUP, name="vendor/site/4567"))
        async with Member(configs[0]) as first, Member(configs[1]) as second, foreign:

            def list_counts(metric: str) -> list[float]:
                return [member.network.collect_metrics()[metric] for member in (first, second, foreign)]

            await wait_until(lambda: list_counts("peers_in_other_group") == [1, 1, 2])
            await wait_until(lambda: list_counts("peers_connected") == [1, 1, 0])

    uvloop.run(run())


def test_disconnect_is_reported_and_restarted_member_reconnects(configs):
    async def run():
        async with Member(configs[0]) as first:
            for restart_count in range(1, 4):
                async with Member(configs[1]) as second:
                    await wait_until(lambda member=second: first.count_peers() and member.count_peers())
                    first.network.send_frame(1, b"append")
                    await wait_until(lambda member=second: member.frames)
                await wait_until(lambda count=restart_count: first.disconnected_ids == [1] * count)
            first.network.send_frame(1, b"dropped")
            assert first.network.collect_metrics()["peer_frames_dropped_total"] == 1

    uvloop.run(run())


@pytest.mark.parametrize(
    "fault", ["role", "name", "own-name", "serial", "authority", "version", "size", "no-group"]
)
def test_invalid_link_delivers_nothing(configs, organisation, tmp_path, fault):
    foreign_tls = Organisation(tmp_path / "other").issue_server("gate-1")
    tls = {
        "role": organisation.issue_server("gate-1", role="releaser", serial=1),
        "name": organisation.issue_server("gate-9", serial=1),
        "own-name": organisation.issue_server("gate-0", serial=1),
        "serial": configs[1].tls,
        "authority": replace(foreign_tls, ca_file=configs[0].tls.ca_file),
    }.get(fault) or organisation.issue_server("gate-1", serial=1)
    hello = {"version": encode_frame(b"egressgate-peer/v2"), "size": b"\xff" * 4}.get(fault)

    async def run():
        async with Member(configs[0]) as member:
            member.network.set_minimum_serial(1, 1)
            data = (hello or encode_frame(HELLO_FRAME)) + encode_frame(b"append")
            await wait_for_close(*await open_link(configs[0], tls, data, fault != "no-group"))
            assert (member.frames, member.disconnected_ids, member.count_peers()) == ([], [], 0)

    uvloop.run(run())


def test_revocation_closes_the_link_and_admits_the_replacement(configs, organisation):
    async def run():
        async with Member(configs[0]) as first:
            async with Member(configs[1]):
                await wait_until(first.count_peers)
                first.network.set_minimum_serial(1, 1)
                assert first.count_peers() == 0
            async with Member(replace(configs[1], tls=organisation.issue_server("gate-1", serial=1))):
                await wait_until(first.count_peers)

    uvloop.run(run())


def test_peer_that_stops_reading_causes_drops_and_then_a_disconnect(configs):
    async def run():
        async with Member(configs[0]) as member:
            _, writer = await open_link(configs[0], configs[1].tls, encode_frame(HELLO_FRAME))
            writer.transport.pause_reading()
            await wait_until(member.count_peers)
            frame_count = 2 * MAX_WRITE_BUFFER_BYTES >> 20
            for _ in range(frame_count):
                member.network.send_frame(1, bytes(1 << 20))
            assert member.network.collect_metrics()["peer_frames_dropped_total"] > 0
            await wait_until(lambda: member.disconnected_ids == [1])
            writer.transport.abort()

    uvloop.run(run())


def drop_incoming_packets(tcp_socket):
    """Attach the socket filter "return 0", so that the kernel sends neither an ACK nor a reset."""
    so_attach_filter = 26
    instruction = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
    tcp_socket.setsockopt(
        socket.SOL_SOCKET, so_attach_filter, struct.pack("HP", 1, ctypes.addressof(instruction))
    )


def test_silent_partition_is_reported_as_a_disconnect(configs):
    async def run():
        async with Member(configs[0]) as member:
            _, writer = await open_link(configs[0], configs[1].tls, encode_frame(HELLO_FRAME))
            await wait_until(member.count_peers)
            drop_incoming_packets(writer.get_extra_info("socket"))
            member.network.send_frame(1, b"heartbeat")
            await wait_until(lambda: member.disconnected_ids == [1])
            writer.transport.abort()

    uvloop.run(run())


def test_forgotten_link_is_replaced_without_a_disconnect_or_a_lost_frame(configs):
    async def run():
        async with Member(configs[0]) as first, Member(configs[1]) as second:
            await wait_until(lambda: first.count_peers() and second.count_peers())
            for frame in (b"first", b"second", b"third"):
                for link in first.network._peers[1].links + second.network._peers[0].links:
                    drop_incoming_packets(link.transport.get_extra_info("socket"))
                first.network.send_frame(1, frame)
                second.network.send_frame(0, frame)
                await wait_until(
                    lambda frame=frame: (0, frame) in second.frames and (1, frame) in first.frames
                )
            assert first.disconnected_ids == second.disconnected_ids == []

    uvloop.run(run())


def test_dial_that_is_dropped_during_its_handshake_does_not_block_the_next(configs, monkeypatch):
    monkeypatch.setattr(peer_network, "HANDSHAKE_TIMEOUT_SECONDS", 3600)

    async def run():
        loop = asyncio.get_running_loop()
        with socket.create_server(parse_address(configs[1].peer_listen)) as listener:
            listener.setblocking(False)
            async with Member(configs[0]), asyncio.timeout(30):
                with (await loop.sock_accept(listener))[0] as first_connection:
                    drop_incoming_packets(first_connection)
                    (await loop.sock_accept(listener))[0].close()

    uvloop.run(run())


@pytest.mark.parametrize("fault", ["forgotten", "reset"])
def test_followers_replace_their_links_instead_of_the_leader(configs, monkeypatch, fault):
    # Only a follower's probe can find the stall, and the long timers tolerate a busy machine.
    monkeypatch.setattr(peer_network, "MIN_OVERDUE_SECONDS", 3600)
    monkeypatch.setattr(peer_network, "PEER_TIMEOUT_SECONDS", 3600)
    timing = RaftTiming(heartbeat_seconds=1, election_timeout_seconds=20, stagger_seconds=0.5)

    async def run():
        networks, nodes = [TlsPeerNetwork(config, GROUP) for config in configs], []
        async with AsyncExitStack() as stack:
            for member_id, network in enumerate(networks):
                await stack.enter_async_context(network.serve_links())
                generator = random.Random(member_id)
                environment = SimpleNamespace(disk=Drive(generator).attach_disk(), random=generator)
                nodes.append(RaftNode(member_id, 3, environment, network, RecordList({}), timing))
                stack.callback(asyncio.create_task(nodes[-1].run()).cancel)
            await wait_until(lambda: all(node.is_verified for node in nodes))
            leader, term = nodes[nodes[0].leader_id], nodes[0].term
            for link in [link for peer in networks[leader.member_id]._peers.values() for link in peer.links]:
                other_ends = networks[link.member_id]._peers[leader.member_id].links
                stack.enter_context(nodes[link.member_id].monitor_leader())
                for end in (link, *other_ends):
                    end.close() if fault == "reset" else drop_incoming_packets(end._socket)
            await asyncio.wait_for(leader.propose(b"record"), 60)
            assert [node.term for node in nodes] == [term] * 3

    uvloop.run(run())


def test_frame_beyond_the_limit_is_dropped_and_the_link_stays(configs):
    async def run():
        async with Member(configs[0]) as sender, Member(configs[1]) as receiver:
            await wait_until(sender.count_peers)
            for frame in (bytes(peer_network.MAX_FRAME_BYTES + 1), b"next"):
                sender.network.send_frame(1, frame)
            await wait_until(lambda: receiver.frames)
            assert set(receiver.frames) == {(0, b"next")}

    uvloop.run(run())


@pytest.mark.parametrize("size_bytes", [1 << 10, 1 << 20])
def test_progress_of_an_incomplete_frame_is_reported(configs, organisation, size_bytes):
    async def run():
        async with Member(configs[0]) as member:
            data = encode_frame(HELLO_FRAME) + encode_frame(b"complete")
            _, writer = await open_link(configs[0], organisation.issue_server("gate-1"), data)
            await wait_until(lambda: member.frames)
            assert member.frames.pop() and not member.partial_frame_ids
            writer.write(encode_frame(bytes(size_bytes))[:-1])
            await wait_until(lambda: member.partial_frame_ids)
            assert (set(member.partial_frame_ids), member.frames) == ({1}, [])
            writer.close()

    uvloop.run(run())


def test_link_state_counts_the_bytes_of_an_incomplete_tls_record(configs):
    record_prefix = bytes.fromhex("1703031000") + bytes(100)  # Application data, with 100 of 4,096 bytes.

    async def run():
        async with Member(configs[0]) as member:
            assert member.network.read_link_state(1) == (0, 0, math.inf, math.inf, 0)
            _, writer = await open_link(configs[0], configs[1].tls, encode_frame(HELLO_FRAME))
            await wait_until(member.count_peers)
            state = member.network.read_link_state(1)
            assert state.round_trip_seconds > 0
            member.partial_frame_ids.clear()
            os.write(writer.get_extra_info("socket").fileno(), record_prefix)
            expected_bytes = state.received_bytes + len(record_prefix)
            await wait_until(lambda: member.network.read_link_state(1).received_bytes == expected_bytes)
            assert not member.partial_frame_ids
            writer.close()

    uvloop.run(run())


def test_kernel_queues_at_most_128_kib_of_an_unsent_frame(configs):
    """A follower counts the arrival of queued bytes as progress, even if their sender has hung."""
    unsent_bytes_ioctl = 0x894B  # SIOCOUTQNSD

    async def run():
        async with Member(configs[0]) as member:
            _, writer = await open_link(configs[0], configs[1].tls, encode_frame(HELLO_FRAME))
            await wait_until(member.count_peers)
            drop_incoming_packets(writer.get_extra_info("socket"))
            (link,) = member.network._peers[1].links

            def count_unsent_bytes():
                return struct.unpack("i", fcntl.ioctl(link._socket.fileno(), unsent_bytes_ioctl, bytes(4)))[0]

            member.network.send_frame(1, bytes(8 << 20))
            await wait_until(count_unsent_bytes)
            assert count_unsent_bytes() <= 128 << 10
            writer.transport.abort()

    uvloop.run(run())


def test_frames_are_not_repeated_to_another_certificate(configs, organisation):
    async def run():
        async with Member(configs[0]) as member:
            hello = encode_frame(HELLO_FRAME)
            _, writer = await open_link(configs[0], organisation.issue_server("gate-1", serial=1), hello)
            await wait_until(member.count_peers)
            drop_incoming_packets(writer.get_extra_info("socket"))
            member.network.send_frame(1, b"totals")
            reader, replaced_writer = await open_link(configs[0], configs[1].tls, hello)
            await wait_until(lambda: member.network.get_link_serial(1) == 0)
            member.network.send_frame(1, b"heartbeat")
            assert await reader.readuntil(b"heartbeat") == hello + encode_frame(b"heartbeat")
            writer.transport.abort()
            replaced_writer.transport.abort()

    uvloop.run(run())


def test_receiver_exception_is_raised_by_wait_for_failure(configs):
    async def run():
        async with Member(configs[0]) as first, Member(configs[1]) as second:
            first.frames = None
            await wait_until(second.count_peers)
            second.network.send_frame(0, b"append")
            with pytest.raises(AttributeError):
                await asyncio.wait_for(first.network.wait_for_failure(), 60)

    uvloop.run(run())


def test_certificate_of_another_member_is_refused_at_start(configs):
    with pytest.raises(InputError, match=r"peer_names\[0\]"):
        TlsPeerNetwork(replace(configs[0], tls=configs[1].tls), GROUP)
