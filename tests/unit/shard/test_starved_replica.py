"""A replica that is short of CPU time makes its clients wait, and not repeat their requests."""

import asyncio
import itertools
from unittest import mock

import pytest

from egressgate.errors import UnavailableError
from egressgate.shard.peers import Peer
from egressgate.shard.quorum import CONFIRM_TIMEOUT_SECONDS
from egressgate.transport import stall
from egressgate.transport.deferred_response import HeartbeatTimer, QueuedResponses
from egressgate.transport.timing import MAX_CONFIRMATION_SECONDS
from tests.unit.aggregator.vendor import simulate_vendor
from tests.unit.transport.test_request_queue import ModelServer


def record_heartbeats(iteration_seconds: list[float]) -> list[tuple[float, float]]:
    """Return the time and the timeout of each heartbeat of a loop whose iterations take that long."""

    async def run_iterations() -> None:
        (queued := QueuedResponses()).pause_responses = lambda _: None
        HeartbeatTimer(queued, lambda timeout_seconds: heartbeats.append((loop.now, timeout_seconds)))
        for seconds in iteration_seconds:
            await asyncio.sleep(0)
            loop.now += seconds

    loop, heartbeats = ModelServer(0), []
    loop.run_until_complete(run_iterations())
    loop.close()
    return heartbeats


def test_heartbeats_of_a_slow_event_loop_keep_their_timeouts_after_the_first():
    heartbeats = record_heartbeats([0.3] * 40)[1:]
    assert len(heartbeats) > 10
    for (time, timeout_seconds), (next_time, _) in itertools.pairwise(heartbeats):
        assert next_time < time + timeout_seconds


def test_pause_lengthens_the_timeouts_of_heartbeats_by_a_bounded_time_and_not_for_long():
    timeouts_seconds = [seconds for _, seconds in record_heartbeats([60, *[0.001] * 4000])]
    assert max(timeouts_seconds) == pytest.approx(timeouts_seconds[0] + MAX_CONFIRMATION_SECONDS)
    assert timeouts_seconds[-1] < timeouts_seconds[0] + 0.02


@simulate_vendor(site_count=1)
async def test_round_outlasts_its_timeout_only_while_timers_are_late(vendor):
    async def call_slowly(peer, request):
        await asyncio.sleep(CONFIRM_TIMEOUT_SECONDS + 1)
        return await call_peer(peer, request)

    await vendor.deliver_log(vendor.sites[0])
    replica, key, call_peer = vendor.shards[0][0].program.replica, vendor.enrolments[0].origin, Peer.call
    with mock.patch.object(Peer, "call", call_slowly):
        with mock.patch.object(stall, "MAX_TIMER_LATENESS_SECONDS", -1):
            assert (await replica.confirm_state(key)).mirrors
        with pytest.raises(UnavailableError, match="no majority"):
            await replica.confirm_state(key)
