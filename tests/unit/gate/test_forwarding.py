"""A follower serves any client through its leader, and never passes totals to a revoked certificate."""

import asyncio
import functools
import itertools
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from egressgate.api import gate
from egressgate.api.log import CHANGE_ROSTER, Empty, RosterChange
from egressgate.api.stop import STOP
from egressgate.authorization.replica_serials import MINIMUM_SERIALS_HEADER
from egressgate.errors import AuthorizationError, NotLeaderError, UnavailableError, UpgradeNeededError
from egressgate.gate.delivery import Deliverer
from egressgate.gate.payload_builder import PayloadBuilder
from egressgate.gate.sequencer import Sequencer
from egressgate.ledger.revocation import encode_revocation
from egressgate.node.waiting import open_task_scope
from egressgate.signedlog import forwarding
from egressgate.transport.group_client import GroupClient
from egressgate.transport.interfaces import PeerIdentity, RequestProgress
from egressgate.transport.rpc import Call
from egressgate.transport.timing import MAX_CALL_SECONDS
from tests.simulation.runtime.loop import get_loop_seconds, wait_until
from tests.support.policy_version import FixedVersionClient, add_policy_version
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site

TOTALS = {"tasks": (0x1234567).to_bytes(8, "little")}


async def call_member(site, member_id, role, endpoint, message, serials="0,0,0", client_serial=0):
    call = Call(endpoint, message, None)
    headers = {**call.request.headers, **({} if serials is None else {MINIMUM_SERIALS_HEADER: serials})}
    http = site.world.create_client(role, PeerIdentity(role, role, client_serial))
    request = add_policy_version(replace(call.request, headers=headers))
    return call.decode_reply(await http.send_request(site.gates[member_id].url, request, 100))


def start_release(site, member_id, request=None, **options):
    request = request or site.build_request(totals=TOTALS, wait_seconds=10)
    return asyncio.create_task(call_member(site, member_id, "releaser", gate.RELEASE, request, **options))


def record_receivers_of_totals(site: SimulatedSite, member_id: int) -> list[int]:
    peers, receiver_ids = site.world.network.peer_endpoints[site.gates[member_id].name], []
    send_frame = peers.send_frame

    def record_frame(receiver_id: int, frame: bytes) -> None:
        receiver_ids.extend([receiver_id] * frame.count(TOTALS["tasks"]))
        send_frame(receiver_id, frame)

    peers.send_frame = record_frame
    return receiver_ids


def count_forwarded_requests(site: SimulatedSite) -> float:
    return sum(host.program.collect_metrics()["forwarded_requests_total"] for host in site.gates)


@simulate_site()
async def test_follower_serves_a_release_a_current_head_and_a_stop(site):
    receiver_ids = record_receivers_of_totals(site, 1)
    reply = await start_release(site, 1)
    assert (list_statuses(reply.outcomes), receiver_ids) == (["delivered"], [0])
    for member_id, is_linearizable in ((1, False), (2, True), (2, False)):
        request = gate.HeadRequest(is_linearizable=is_linearizable)
        head = await call_member(site, member_id, "auditor", gate.READ_HEAD, request, serials=None)
        assert head.heads[0].checkpoint == reply.checkpoint
    assert (await call_member(site, 2, "owner", STOP, Empty())).stop.requester == "owner"
    assert list_statuses(await site.release_window(1)) == ["refused"] * 2
    assert site.find_leader() is site.gates[0]


@simulate_site()
async def test_totals_without_a_serial_for_each_member_are_redirected(site):
    receiver_ids = record_receivers_of_totals(site, 1)
    for serials in (None, "", "0,0", "0,0,0,0", "-1,0,0", "\xb2,0,0", "0" * 5000 + ",0,0"):
        with pytest.raises(NotLeaderError, match="member 0"):
            await start_release(site, 1, serials=serials)
    assert receiver_ids == []


@simulate_site()
async def test_stale_follower_sends_nothing_to_a_leader_that_the_client_knows_to_be_revoked(site):
    receiver_ids = record_receivers_of_totals(site, 1)
    with pytest.raises(NotLeaderError):
        await start_release(site, 1, serials="1,0,0")
    with pytest.raises(NotLeaderError):
        await call_member(site, 1, "owner", STOP, Empty(), serials="1,0,0")
    assert receiver_ids == []
    site.world.network.server_identities["gate-0"] = PeerIdentity("gate", "gate-0", 1)
    assert list_statuses((await start_release(site, 1, serials="1,0,0")).outcomes) == ["delivered"]


@simulate_site()
async def test_held_totals_do_not_go_to_a_revoked_successor(site):
    receiver_ids = record_receivers_of_totals(site, 2)
    for host in site.shards:
        host.process.pause()
    release = start_release(site, 2, serials="0,1,0")
    await asyncio.sleep(0.1)
    site.gates[0].kill_process()
    with pytest.raises(NotLeaderError, match="member 1"):
        await release
    assert receiver_ids == [0]


@simulate_site()
async def test_leader_refuses_a_revoked_client_that_a_stale_follower_accepted(site):
    site.gates[2].drive.wait_for_sync = lambda: asyncio.sleep(2)
    auditor_keys = (*site.keys.ledger.chain.roster.auditor_keys, encode_revocation("releaser", 1))
    change = RosterChange(roster=site.keys.sign_roster(auditor_keys=auditor_keys))
    await call_member(site, 0, "owner", CHANGE_ROSTER, change)
    with pytest.raises(AuthorizationError, match="revoked"):
        await start_release(site, 2)
    assert count_forwarded_requests(site) == 1
    assert not (await start_release(site, 1, client_serial=1)).outcomes[0].is_duplicate


@simulate_site()
async def test_leader_checks_the_role_and_a_follower_forwards_no_second_hop(site):
    node = site.gates[1].program.log._replica.node
    for member_id, role, expected_status in ((0, "auditor", 403), (2, "owner", 421)):
        message = ["forward/1", "POST", STOP.path, b"\x80", {}, PeerIdentity(role, role), 0]
        _, response = msgspec.msgpack.decode(
            await node.call_member(member_id, msgspec.msgpack.encode(message), 5)
        )
        assert response["status"] == expected_status
    assert not (await site.fetch_ledger()).is_paused


@simulate_site()
async def test_leader_that_lags_on_a_slow_disk_does_not_roll_a_followers_view_back(site):
    request = site.build_request()
    await start_release(site, 1, request)
    leader, follower = (host.program.log.store for host in site.gates[:2])
    site.gates[0].drive.wait_for_sync = lambda: asyncio.sleep(0.28)
    other_release = asyncio.create_task(site.release_window(1))
    await wait_until(lambda: follower.head.witnessed_size > leader.head.witnessed_size)
    served_checkpoint = follower.head.checkpoint.note
    assert (await start_release(site, 1, request)).checkpoint == served_checkpoint
    await other_release


@simulate_site()
async def test_roster_views_and_journals_are_never_forwarded(site):
    journal_ids = set()
    for member_id in range(3):
        await call_member(site, member_id, "releaser", gate.GET_ROSTER, Empty())
        page = await call_member(site, member_id, "auditor", gate.READ_JOURNAL, gate.JournalRequest(offset=0))
        journal_ids.add(page.journal_id)
    assert (len(journal_ids), count_forwarded_requests(site)) == (3, 0)


@simulate_site()
async def test_concurrent_copies_of_a_stop_share_one_run(site):
    node = site.gates[0].program.log._replica.node
    for host in site.gates:
        host.drive.wait_for_sync = lambda: asyncio.sleep(0.05)
    await asyncio.sleep(1)
    applied_index = node.applied_index
    await asyncio.gather(*(call_member(site, member_id, "owner", STOP, Empty()) for member_id in range(3)))
    assert node.applied_index == applied_index + 2  # The stop and the stop count.


@simulate_site()
async def test_leader_that_hung_does_not_forward_an_old_stop(site):
    stop = asyncio.create_task(call_member(site, 0, "owner", STOP, Empty()))
    site.world.network.block_links(["gate-0"], ["gate-1", "gate-2"])
    await asyncio.sleep(0.01)
    site.gates[0].process.pause()
    site.world.network.heal_links()
    await asyncio.sleep(MAX_CALL_SECONDS)
    site.gates[0].process.resume()
    with pytest.raises(NotLeaderError):
        await stop
    assert not (await site.fetch_ledger()).is_paused


@simulate_site()
async def test_client_is_redirected_to_a_leader_that_does_not_know_forwarding(site):
    async def refuse_call(*_):
        raise UpgradeNeededError("unknown request")

    site.gates[0].program.log._replica.node.set_call_handler(refuse_call)
    with pytest.raises(NotLeaderError, match="member 0"):
        await asyncio.wait_for(start_release(site, 1), 0.01)


@pytest.mark.parametrize("fault", ["pause", "kill"])
@pytest.mark.parametrize("fault_delay_seconds", [0.0, 0.5, 1.5, 1.97, 2.03, 3.02])
def test_held_release_completes_within_100_ms_of_the_election(fault, fault_delay_seconds):
    async def run_scenario(site):
        for host in site.shards:
            host.process.pause()
        release = start_release(site, 2)
        await asyncio.sleep(fault_delay_seconds)
        old_leader, *followers = site.gates
        old_leader.process.pause() if fault == "pause" else old_leader.kill_process()
        for host in site.shards:
            host.process.resume()
        await wait_until(lambda: any(host.program.log._replica.node.is_leader for host in followers))
        election_seconds = get_loop_seconds()
        assert list_statuses((await release).outcomes) == ["delivered"]
        assert get_loop_seconds() - election_seconds < 0.1

    simulate_site()(run_scenario)()


@pytest.mark.parametrize(("sync_seconds", "expected_count"), [(0.001, 0), (0.1, 2), (100, 0)])
def test_only_a_commit_of_a_slow_release_causes_a_heartbeat(sync_seconds, expected_count):
    async def run_scenario(site):
        for host in site.gates:
            host.drive.wait_for_sync = lambda: asyncio.sleep(sync_seconds)
        heartbeats, call = [], Call(gate.RELEASE, site.build_request(wait_seconds=1), None)
        peer = PeerIdentity("releaser", "releaser")
        request = replace(add_policy_version(call.request), peer=peer, send_heartbeat=heartbeats.append)
        reply = call.decode_reply(await site.gates[0].program.handle_request(request))
        assert set(list_statuses(reply.outcomes)) == {"delivered" if sync_seconds < 1 else "pending"}
        assert len(heartbeats) == expected_count

    simulate_site()(run_scenario)()


@simulate_site()
async def test_only_the_client_of_a_large_request_gets_heartbeats_while_it_waits(site):
    for host in site.gates:
        host.drive.wait_for_sync = functools.partial(asyncio.sleep, 5)
    request = add_policy_version(Call(gate.RELEASE, site.build_request(wait_seconds=1), None).request)
    for max_hedged_bytes, has_heartbeats in ((len(request.body), False), (len(request.body) - 1, True)):
        request = replace(request, peer=PeerIdentity("releaser", "releaser"), send_heartbeat=mock.Mock())
        with mock.patch.object(forwarding, "MAX_HEDGED_BYTES", max_hedged_bytes):
            assert (await site.gates[0].program.handle_request(request)).status == 200
        assert request.send_heartbeat.called == has_heartbeats


@simulate_site()
async def test_heartbeats_resume_within_their_timeout_after_a_single_stall(site):
    process, send_times = site.gates[0].process, []
    process.create_task(
        forwarding._send_heartbeats_forever(lambda _: send_times.append(get_loop_seconds()), lambda: True)
    )
    await asyncio.sleep(1)
    process.pause()
    await asyncio.sleep(2)
    process.resume()
    await asyncio.sleep(2)
    gaps_seconds = [end - start for start, end in itertools.pairwise([*send_times, get_loop_seconds()])]
    assert 2 < max(gaps_seconds) < forwarding.LIVE_SERVER_OVERDUE_SECONDS


class HeartbeatClient:
    """Passes a handler's heartbeats to the caller, which the simulated network does not do."""

    def __init__(self, site: SimulatedSite) -> None:
        self._http = site.world.create_client("releaser", PeerIdentity("releaser", "releaser"))

    async def send_request(self, base_url, request, timeout_seconds):
        def send_heartbeat(heartbeat_timeout_seconds: float) -> None:
            heartbeat_seconds = get_loop_seconds() - send_time + heartbeat_timeout_seconds
            progress = RequestProgress(send_time, is_acknowledged=True, heartbeat_seconds=heartbeat_seconds)
            request.monitor.read_progress = lambda: progress
            request.monitor.wake_caller()

        send_time = get_loop_seconds()
        request = replace(request, send_heartbeat=send_heartbeat)
        return await self._http.send_request(base_url, request, timeout_seconds)


@pytest.mark.parametrize(
    ("max_hedged_bytes", "slow_method"),
    [
        (2**21, (Sequencer, "submit_request")),
        (0, (PayloadBuilder, "_add_noise")),
        (0, (Sequencer, "submit_request")),
        (2**21, (Deliverer, "_send_range")),
        (0, (Deliverer, "_send_range")),
    ],
)
def test_release_is_delivered_although_the_leader_lacks_cpu_time(max_hedged_bytes, slow_method, monkeypatch):
    async def throttle_process(process):
        while True:
            process.pause()
            await asyncio.sleep(0.6)
            process.resume()
            await asyncio.sleep(0.01)

    async def run_scenario(site):
        async def call_slowly(instance, *arguments):
            if instance._log is site.gates[0].program.log:
                await asyncio.sleep(0.15)  # The first heartbeat precedes the throttling.
                create_task(throttle_process(site.gates[0].process))
                await asyncio.sleep(100)
            return await original_method(instance, *arguments)

        original_method = getattr(*slow_method)
        create_task = functools.partial(asyncio.create_task, context=site.world.network.context)
        monkeypatch.setattr(*slow_method, call_slowly)
        client = GroupClient(FixedVersionClient(HeartbeatClient(site)), [host.url for host in site.gates])
        async with asyncio.timeout(15):
            reply = await client.call(gate.RELEASE, site.build_request(wait_seconds=10), 60)
        assert set(list_statuses(reply.outcomes)) == {"delivered"}

    monkeypatch.setattr(forwarding, "MAX_HEDGED_BYTES", max_hedged_bytes)
    simulate_site()(run_scenario)()


@pytest.mark.parametrize("is_poll", [False, True])
def test_deposed_leader_redirects_a_large_release_and_forwards_its_retry(is_poll, monkeypatch):
    async def run_scenario(site):
        receiver_ids = record_receivers_of_totals(site, 0)
        network, names = site.world.network, [host.name for host in site.gates]
        network.block_links(names[:1], names[1:], one_way=True)
        asyncio.get_running_loop().call_later(3, network.heal_links)
        if is_poll:
            reply = await start_release(site, 0, site.build_request(totals=TOTALS, wait_seconds=0.1))
            assert list_statuses(reply.outcomes) == ["pending"]
            await asyncio.sleep(5)
        with pytest.raises(NotLeaderError):
            await start_release(site, 0)
        assert not receiver_ids
        await asyncio.sleep(3)
        assert list_statuses((await start_release(site, 0)).outcomes) == ["delivered"]
        assert len(receiver_ids) == 1

    monkeypatch.setattr(forwarding, "MAX_HEDGED_BYTES", 0)
    simulate_site()(run_scenario)()


@simulate_site()
async def test_follower_forwards_one_copy_of_a_large_release_at_a_time(site):
    for host in site.gates:
        host.drive.wait_for_sync = functools.partial(asyncio.sleep, 0.5)
    receiver_ids = record_receivers_of_totals(site, 1)
    with mock.patch.object(forwarding, "MAX_CONCURRENTLY_FORWARDED_BYTES", 0):
        request = site.build_request(totals=TOTALS, wait_seconds=10)
        release = start_release(site, 1, request)
        await wait_until(lambda: bool(receiver_ids))
        with pytest.raises(UnavailableError, match="is forwarding a request"):
            await start_release(site, 1, request)
        await call_member(site, 1, "auditor", gate.READ_HEAD, gate.HeadRequest(is_linearizable=True))
        assert not release.done()
        assert (list_statuses((await release).outcomes), receiver_ids) == (["delivered"], [0])
        assert list_statuses((await start_release(site, 1, request)).outcomes) == ["delivered"]


@simulate_site()
async def test_large_release_that_waits_does_not_block_the_forwarding_of_others(site):
    with mock.patch.object(forwarding, "MAX_CONCURRENTLY_FORWARDED_BYTES", 0):
        replies = await asyncio.gather(
            *(start_release(site, 1, site.build_request(age_days)) for age_days in range(3))
        )
    assert [list_statuses(reply.outcomes) for reply in replies] == [["delivered"] * 2] * 3


@pytest.mark.parametrize("role", ["owner", "releaser"])
def test_only_an_owners_stop_replaces_a_leader_whose_large_frame_is_slow_on_equal_links(role):
    async def send_slow_frame(site):
        while True:
            for host in site.gates[1:]:
                site.world.network.peer_endpoints[site.gates[0].name]._report_progress(host.name)
            await asyncio.sleep(0.1)

    async def run_scenario(site):
        await wait_until(lambda: all(host.program.log.features.are_all_enabled() for host in site.gates))
        names = [host.name for host in site.gates]
        site.world.network.faults.bytes_per_second = 187_500
        site.world.network.block_links(names[:1], names[1:], one_way=True)
        with open_task_scope() as spawn:
            spawn(send_slow_frame(site))
            await asyncio.sleep(5)
            assert site.find_leader() is site.gates[0]
            if role == "owner":
                await site.call_gate(role, STOP, Empty(), 3)
                assert list_statuses(await site.release_window()) == ["refused"] * 2
            else:
                for member_id in (1, 2):
                    with pytest.raises(AuthorizationError):
                        await call_member(site, member_id, role, STOP, Empty())
                await asyncio.sleep(5)
                assert site.find_leader() is site.gates[0]

    simulate_site()(run_scenario)()
