"""A release takes the first quorum of witnesses, and asks only as many replicas as it must."""

import asyncio
import collections

import pytest
from msgspec.structs import replace

from egressgate.api import gate
from egressgate.tlog.note import parse_note, parse_signature_lines
from egressgate.transport.interfaces import Response
from egressgate.transport.timing import MIN_OVERDUE_SECONDS
from tests.simulation.runtime.loop import get_loop_seconds, wait_until
from tests.unit.gate.site import list_statuses, simulate_site


def count_witness_requests(site) -> collections.Counter[str]:
    """Return a counter, by host name, of the checkpoints that witnesses receive from now on."""
    counts: collections.Counter[str] = collections.Counter()

    def count_request(_source: str, destination: str, request) -> None:
        if request.path == "/add-checkpoint":
            counts[destination] += 1

    site.world.network.request_observers.append(count_request)
    return counts


async def time_release(site, age_days: int) -> float:
    leader, start_seconds = site.find_leader(), get_loop_seconds()
    reply = await site.call_member(leader, "releaser", gate.RELEASE, site.build_request(age_days))
    assert list_statuses(reply.outcomes) == ["delivered"] * 2
    return get_loop_seconds() - start_seconds


def delay_other_witnesses(site) -> None:
    """Make the first witness's reply arrive first, so that a quorum cannot form before it is judged."""
    for host in site.witnesses[1:]:

        async def handle_late(request, handle_request=host.program.handle_request):
            await asyncio.sleep(MIN_OVERDUE_SECONDS / 10)
            return await handle_request(request)

        host.program.handle_request = handle_late


@simulate_site()
async def test_release_asks_each_witness_once(site):
    await asyncio.sleep(1)
    counts = count_witness_requests(site)
    await time_release(site, 0)
    await asyncio.sleep(5)
    assert list(counts.values()) == [1] * 4


@simulate_site()
async def test_slowest_witness_is_updated_during_continuous_releases(site):
    await asyncio.sleep(1)
    counts = count_witness_requests(site)
    for age_days in range(30):
        await time_release(site, age_days)
        await asyncio.sleep(0.1)
    assert list(counts.values()) == [30] * 4


@simulate_site()
async def test_idle_rechecks_repeat_one_request(site):
    await time_release(site, 0)
    await asyncio.sleep(1)
    bodies = []
    site.world.network.request_observers.append(
        lambda _source, _host, request: bodies.extend([request.body] * (request.path == "/add-checkpoint"))
    )
    await asyncio.sleep(1000)
    assert len(bodies) >= 20 and len(set(bodies)) == 1


@simulate_site()
async def test_stopped_witness_delays_no_release(site):
    site.witnesses[0].kill_process()
    assert await time_release(site, 1) < MIN_OVERDUE_SECONDS


@pytest.mark.parametrize("witness_index", range(4))
def test_silent_witness_delays_no_release_recheck_or_new_leader(witness_index):
    @simulate_site()
    async def run_scenario(site):
        site.world.network.block_links(
            [host.name for host in site.gates], [site.witnesses[witness_index].name]
        )
        for age_days in range(30):  # The releases meet several rechecks.
            assert await time_release(site, age_days) < 0.05
            await asyncio.sleep(4)
        site.find_leader().kill_process()
        await wait_until(site.find_leader)
        assert await time_release(site, 30) < 0.05

    run_scenario()


@simulate_site()
async def test_silent_follower_delays_no_release(site):
    leader = site.find_leader()
    reply = await site.call_gate("releaser", gate.RELEASE, site.build_request())
    names = {line.name for line in parse_note(reply.checkpoint).signatures}
    (cosigner,) = [
        host
        for host, key in zip(site.gates, site.keys.replica_keys, strict=True)
        if key.verifier.name in names and host is not leader
    ]
    site.world.network.block_links([cosigner.name], [leader.name])
    assert await time_release(site, 1) < MIN_OVERDUE_SECONDS
    assert await time_release(site, 2) < MIN_OVERDUE_SECONDS


@simulate_site()
async def test_witness_with_a_wrong_clock_delays_no_release(site):
    site.witnesses[0].clock_skew_seconds = 86_400
    delay_other_witnesses(site)
    for age_days in (1, 2):
        assert await time_release(site, age_days) < MIN_OVERDUE_SECONDS
    assert site.find_leader().program.log.delay_reason is None


@pytest.mark.parametrize("fault", ["forged", "foreign", "empty", "conflict"])
def test_lying_witness_delays_no_release(fault):
    @simulate_site()
    async def run_scenario(site):
        service = site.witnesses[0].program
        handle_request = service.handle_request

        async def falsify_reply(request):
            response = await handle_request(request)
            if request.path != "/add-checkpoint" or response.status != 200:
                return response
            if fault == "conflict":
                return Response(422)
            (line,) = parse_signature_lines(response.body)
            bodies = {
                "forged": replace(line, signature=line.signature[:-1] + b"\xff").encode(),
                "foreign": replace(line, name="other").encode(),
                "empty": b"",
            }
            return Response(200, bodies[fault])

        service.handle_request = falsify_reply
        delay_other_witnesses(site)
        for age_days in (1, 2, 3):
            assert await time_release(site, age_days) < MIN_OVERDUE_SECONDS

    run_scenario()


@simulate_site()
async def test_follower_with_a_wrong_clock_is_replaced_without_the_hedge_delay(site):
    followers = [host for host in site.gates if host is not site.find_leader()]
    for age_days in range(4):  # Each follower is at some time the one that the leader asks first.
        followers[age_days % 2].clock_skew_seconds = 86_400
        followers[1 - age_days % 2].clock_skew_seconds = 0
        assert await time_release(site, age_days) < MIN_OVERDUE_SECONDS
        assert site.find_leader().program.log.delay_reason is None
