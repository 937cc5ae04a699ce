"""A release that outlasts the hedge delay waits at the followers instead of polling them."""

import asyncio

import pytest

from egressgate.api import gate
from egressgate.raft.node import MAX_SUCCESSOR_WAIT_SECONDS
from egressgate.transport.error_body import decode_error
from egressgate.transport.interfaces import PeerIdentity, Request
from egressgate.transport.rpc import OVERDUE_MEMBER_HEADER, GroupClient
from tests.simulation.runtime.loop import get_loop_seconds, run_simulation, wait_until
from tests.unit.gate.site import SimulatedSite


def create_releaser(site):
    return site.world.create_client("releaser", PeerIdentity("releaser", "releaser"))


def start_release(site, use_long_polls, wait_seconds):
    group = GroupClient(
        create_releaser(site), [host.url for host in site.gates], use_long_polls=use_long_polls
    )
    return asyncio.create_task(group.call(gate.RELEASE, site.build_request(wait_seconds=wait_seconds), 30))


@pytest.mark.parametrize(
    ("use_long_polls", "expected_counts"), [(True, range(3, 6)), (False, range(100, 200))]
)
def test_slow_release_sends_each_follower_one_request_for_each_wait(use_long_polls, expected_counts):
    async def run():
        site, paths = SimulatedSite(), []
        await site.start_hosts()
        site.world.network.request_observers.append(
            lambda _source, _host, request: paths.append(request.path)
        )
        for host in site.shards:
            host.process.pause()
        await start_release(site, use_long_polls, wait_seconds=4)
        assert paths.count(gate.RELEASE.path) in expected_counts

    run_simulation(run())


@pytest.mark.parametrize("fault", ["pause", "kill"])
@pytest.mark.parametrize("fault_delay_seconds", [0.0, 0.5, 1.5, 1.97, 2.03, 3.02])
def test_held_release_completes_within_100_ms_of_the_election(fault, fault_delay_seconds):
    async def run():
        site = SimulatedSite()
        await site.start_hosts()
        for host in site.shards:
            host.process.pause()
        release = start_release(site, use_long_polls=True, wait_seconds=10)
        await asyncio.sleep(fault_delay_seconds)
        old_leader, *followers = site.gates
        old_leader.process.pause() if fault == "pause" else old_leader.kill_process()
        for host in site.shards:
            host.process.resume()
        await wait_until(lambda: any(host.program.log._replica.node.is_leader for host in followers))
        election_seconds = get_loop_seconds()
        reply = await release
        assert reply.receipt is not None
        assert get_loop_seconds() - election_seconds < 0.1

    run_simulation(run())


@pytest.mark.parametrize(
    ("value", "expected_seconds"),
    [("0", MAX_SUCCESSOR_WAIT_SECONDS), ("2", 0), ("", 0), ("-1", 0), ("\xb2", 0), ("0" * 5000, 0)],
    ids=["leader", "follower", "empty", "negative", "superscript", "long"],
)
def test_follower_holds_only_a_poll_that_names_its_leader(value, expected_seconds):
    async def run():
        site = SimulatedSite()
        await site.start_hosts()
        request = Request("POST", gate.GET_PLAN.path, b"\x80", {OVERDUE_MEMBER_HEADER: value})
        start_seconds = get_loop_seconds()
        response = await create_releaser(site).send_request(site.gates[1].url, request, 30)
        assert decode_error(response).leader_id == 0
        assert get_loop_seconds() - start_seconds == pytest.approx(expected_seconds, abs=0.05)

    run_simulation(run())
