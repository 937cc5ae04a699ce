"""A payload file waits for no slow or broken replica, and equal slowness causes no election."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator
from unittest import mock

import pytest

from egressgate.errors import UnavailableError
from egressgate.ledger.payload_file import describe_payload
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.transport.transfer_window import INITIAL_REQUEST_COUNT
from tests.simulation.runtime.disk import FakeDirectory
from tests.simulation.runtime.loop import get_loop_seconds, wait_until
from tests.simulation.runtime.network import FakePeerNetwork
from tests.unit.gate.site import SimulatedSite, list_statuses
from tests.unit.gate.test_file_delivery import count_holders, wait_for_receipt
from tests.unit.gate.test_payload_replication import (
    commit_release,
    get_node,
    list_followers,
    simulate_wide_site,
    start_release,
)
from tests.unit.gate.test_totals_uploads import start_upload

SLOW_BYTES_PER_SECOND = 32_000
MAX_STALL_SECONDS = 5


@contextlib.contextmanager
def limit_bulk_rate(is_limited: Callable[[str, str], bool]) -> Iterator[None]:
    """`is_limited` gets the source and the destination of a bulk call's request or reply."""
    transmit_bulk = FakePeerNetwork._transmit_bulk

    async def transmit_slowly(peers: FakePeerNetwork, source: str, destination: str, size_bytes: int) -> None:
        if is_limited(source, destination):
            await asyncio.sleep(size_bytes / SLOW_BYTES_PER_SECOND)
        await transmit_bulk(peers, source, destination, size_bytes)

    with mock.patch.object(FakePeerNetwork, "_transmit_bulk", transmit_slowly):
        yield


@contextlib.contextmanager
def refuse_bulk_calls(is_refused: Callable[[str, str], bool]) -> Iterator[None]:
    """`is_refused` gets the names of the caller and the callee."""
    call_bulk = FakePeerNetwork.call_bulk

    async def call_unless_refused(peers: FakePeerNetwork, member_id: int, *arguments: object) -> bytes:
        if is_refused(peers._process.name, peers._member_names[member_id]):
            raise UnavailableError(f"a call to member {member_id} failed: Connection refused")
        return await call_bulk(peers, member_id, *arguments)

    with mock.patch.object(FakePeerNetwork, "call_bulk", call_unless_refused):
        yield


@contextlib.contextmanager
def delay_directory_method(name: str, hosts: list, delay_seconds: float) -> Iterator[None]:
    method, drives = getattr(FakeDirectory, name), [host.drive for host in hosts]

    async def call_slowly(directory: FakeDirectory, *arguments: object) -> object:
        if directory._drive in drives:
            await asyncio.sleep(delay_seconds)
        return await method(directory, *arguments)

    with mock.patch.object(FakeDirectory, name, call_slowly):
        yield


async def measure_release_seconds(site: SimulatedSite) -> float:
    start_seconds = get_loop_seconds()
    release, _ = start_upload(site)
    assert list_statuses((await release).outcomes) == ["delivered"] * 2
    return get_loop_seconds() - start_seconds


def list_terms(site: SimulatedSite) -> list[int]:
    return [get_node(host).term for host in site.gates]


@pytest.mark.parametrize("method_name", ["write_range", "sync_file", "sync_names", "read_range"])
def test_leader_whose_payload_directory_hangs_is_replaced(method_name: str) -> None:
    @simulate_wide_site
    async def release_file(site: SimulatedSite) -> None:
        with delay_directory_method(method_name, [site.find_leader()], 45):
            assert await measure_release_seconds(site) < 2

    release_file()


@simulate_wide_site
async def test_equally_slow_payload_disks_cause_no_election_and_the_reply_names_the_wait(site) -> None:
    terms, leader = list_terms(site), site.find_leader()
    with delay_directory_method("sync_file", site.gates, 8):
        release = start_release(site)
        await asyncio.sleep(4)
        assert (
            f"for the disk of member {get_node(leader).member_id}" in leader.program._sequencer.delay_reason
        )
        await asyncio.sleep(8)
        for host in list_followers(site):
            assert (
                f"member {get_node(host).member_id} is copying them" in leader.program._sequencer.delay_reason
            )
        assert await release == {}
    assert list_terms(site) == terms


@pytest.mark.parametrize("is_follower_down", [False, True])
def test_files_cross_the_established_links_if_every_new_connection_is_refused(is_follower_down: bool) -> None:
    @simulate_wide_site
    async def release_file(site: SimulatedSite) -> None:
        if is_follower_down:
            list_followers(site)[0].kill_process()
        with refuse_bulk_calls(lambda caller, _: caller.startswith(site.gates[0].name[:-1])):
            assert await measure_release_seconds(site) < MAX_STALL_SECONDS

    release_file()


@simulate_wide_site
async def test_leader_with_a_slow_uplink_to_its_followers_is_replaced(site) -> None:
    leader = site.find_leader()
    with limit_bulk_rate(lambda source, _: source == leader.name):
        assert await measure_release_seconds(site) < MAX_STALL_SECONDS
    assert site.find_leader() is not leader


@simulate_wide_site
async def test_follower_continues_a_copy_from_the_new_leader(site) -> None:
    leader, (successor, follower) = site.find_leader(), list_followers(site)
    file = describe_payload(payload := bytes(range(256)) * (CHUNK_SIZE_BYTES // 8))
    await leader.program.log.payloads.write_file(file, payload)
    transmit_bulk, uplink = FakePeerNetwork._transmit_bulk, asyncio.Lock()

    async def transmit_steadily(peers: FakePeerNetwork, source: str, destination: str, size: int) -> None:
        """Bytes arrive from `leader` every 0.1 s, at 250 kB/s, so no request is hedged."""
        for _ in range(size // 25_000 if source == leader.name else 0):
            async with uplink:
                await asyncio.sleep(0.1)
            site.world.network.bulk_arrival_times[source, destination] = get_loop_seconds()
        await transmit_bulk(peers, source, destination, size)

    with mock.patch.object(FakePeerNetwork, "_transmit_bulk", transmit_steadily):
        leader.process.create_task(leader.program.log.replicate_files([file]))
        await asyncio.sleep(0.5)
        await leader.process.create_task(get_node(leader).transfer_leadership(get_node(successor).member_id))
        await wait_until(lambda: site.find_leader() is successor)
        await successor.program.log.payloads.write_file(file, payload)
        await successor.process.create_task(successor.program.log.replicate_files([file]))
        await asyncio.sleep(1)
        assert follower.program.log.payloads.has_file(file)


@simulate_wide_site
async def test_file_release_does_not_wait_for_a_leader_with_a_slow_interface(site) -> None:
    leader = site.find_leader()
    for name in ("releaser", *(host.name for host in site.gates + site.shards + site.witnesses)):
        links = (name, leader.name), (leader.name, name)
        site.world.network.slow_links.update(dict.fromkeys(links, SLOW_BYTES_PER_SECOND))
    with limit_bulk_rate(lambda *names: leader.name in names):
        assert await measure_release_seconds(site) < 60
    assert site.find_leader() is not leader


@pytest.mark.parametrize("slow_part", ["releaser", "followers", "replicas"])
def test_slow_link_that_another_leader_would_share_causes_no_election(slow_part: str) -> None:
    @simulate_wide_site
    async def release_file(site: SimulatedSite) -> None:
        terms, follower_names = list_terms(site), {host.name for host in list_followers(site)}
        slow_names = {
            "releaser": set(),
            "followers": follower_names,
            "replicas": {each.name for each in site.gates},
        }
        if slow_part == "releaser":
            site.world.network.slow_links.update({("releaser", host.name): 125_000 for host in site.gates})
        with limit_bulk_rate(lambda *names: not slow_names[slow_part].isdisjoint(names)):
            await start_upload(site)[0]
            await wait_until(
                lambda: (
                    (store := site.find_leader().program.log.store).files.leaves
                    and store.head.delivered_size == store.head.size
                ),
                600,
            )
        assert list_terms(site) == terms

    release_file()


async def measure_step_down_seconds(site: SimulatedSite) -> float:
    """Drop the followers' packets to the leader until it steps down."""
    leader, network, start_seconds = site.find_leader(), site.world.network, get_loop_seconds()
    network.block_links([host.name for host in site.gates if host is not leader], [leader.name], one_way=True)
    await wait_until(lambda: site.find_leader() is not leader)
    network.heal_links()
    return get_loop_seconds() - start_seconds


@simulate_wide_site
async def test_file_release_does_not_delay_the_step_down_of_a_leader_that_cannot_receive(site) -> None:
    await asyncio.sleep(10)
    baseline_seconds = await measure_step_down_seconds(site)
    await asyncio.sleep(10)
    await commit_release(site)
    assert await measure_step_down_seconds(site) <= baseline_seconds + 0.5


@simulate_wide_site
async def test_concurrent_files_share_one_window_on_a_slow_link(site) -> None:
    async def count_calls(peers: FakePeerNetwork, *arguments: object) -> bytes:
        nonlocal call_count, max_call_count
        call_count += 1
        max_call_count = max(max_call_count, call_count)
        try:
            return await call_bulk(peers, *arguments)
        finally:
            call_count -= 1

    source, log = site.find_leader(), list_followers(site)[0].program.log
    payloads = [bytes([index]) * 2 * CHUNK_SIZE_BYTES for index in range(4)]
    files, call_bulk, call_count, max_call_count = (
        list(map(describe_payload, payloads)),
        FakePeerNetwork.call_bulk,
        0,
        0,
    )
    for file, payload in zip(files, payloads, strict=True):
        await source.program.log.payloads.write_file(file, payload)
    with limit_bulk_rate(lambda *_: True), mock.patch.object(FakePeerNetwork, "call_bulk", count_calls):
        member_ids = [get_node(source).member_id]
        assert all(
            await asyncio.gather(
                *(log.peer_files.fetch_file(log.payloads, each, member_ids) for each in files)
            )
        )
    assert max_call_count == INITIAL_REQUEST_COUNT


@pytest.mark.parametrize("isolated_count", [1, 3])
def test_gate_uploads_to_another_shard_replica_if_the_first_cannot_pass_a_file_on(
    isolated_count: int,
) -> None:
    @simulate_wide_site
    async def deliver_file(site: SimulatedSite) -> None:
        def isolate_receiver(_source: str, destination: str, request: object) -> None:
            if request.path == "/v1/deliver-chunks" and not isolated_names:
                isolated_names.update(
                    [destination] if isolated_count == 1 else [each.name for each in site.shards]
                )

        isolated_names: set[str] = set()
        site.world.network.request_observers.append(isolate_receiver)
        with refuse_bulk_calls(lambda *names: not isolated_names.isdisjoint(names)):
            assert await measure_release_seconds(site) < MAX_STALL_SECONDS
        assert isolated_names and count_holders(site.shards, await wait_for_receipt(site)) >= 2

    deliver_file()
