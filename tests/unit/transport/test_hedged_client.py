"""Hedged calls to a leaderless group on a virtual clock, so each time is exact on any machine."""

import asyncio
import dataclasses
import random
from collections import Counter
from collections.abc import Callable, Coroutine
from typing import Any

import msgspec
import pytest

from egressgate.errors import AuthorizationError, NotLeaderError, RefusedError, UnavailableError
from egressgate.transport.error_body import encode_error
from egressgate.transport.hedge_schedule import (
    HEDGE_TOKENS_PER_CALL,
    MAX_HEDGE_TOKENS,
    MIN_HEDGE_DELAY_SECONDS,
    MemberRanking,
)
from egressgate.transport.hedged_client import HedgedClient
from egressgate.transport.interfaces import Request, Response
from tests.simulation.runtime.loop import run_simulation
from tests.unit.transport.support import ECHO, Text

ENDPOINT = dataclasses.replace(ECHO, max_request_bytes=2**20)
ROUND_TRIP_SECONDS = 0.08
Outcome = tuple[float, Response | Exception]  # A delay, and a response or an error to raise.
REPLY = Response(200, msgspec.msgpack.encode(Text("reply")))
HEALTHY: Outcome = (ROUND_TRIP_SECONDS, REPLY)
FAULTS: dict[str, Outcome] = {
    "silent": (1e9, REPLY),
    "slow": (0.9, REPLY),
    "refusing": (ROUND_TRIP_SECONDS, UnavailableError("connection refused")),
    "without-majority": (2.0, encode_error(UnavailableError("no majority"))),
}
parametrize_faults = pytest.mark.parametrize("fault", FAULTS.values(), ids=FAULTS)


class ScriptedShard:
    def __init__(self, seed: int = 0, *, fails_fast: bool = True) -> None:
        self.outcomes = [HEALTHY] * 3
        self.asked_ids: list[int] = []
        self.message = Text("x")
        self.ranking = MemberRanking(3, random.Random(seed))
        self.base_order = self.ranking.rank_members()
        self._client = HedgedClient(self, ["0", "1", "2"], None, self.ranking, fails_fast=fails_fast)

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        self.asked_ids.append(int(base_url))
        delay_seconds, outcome = self.outcomes[int(base_url)]
        await asyncio.sleep(min(delay_seconds, timeout_seconds))
        if delay_seconds > timeout_seconds:
            raise UnavailableError("timeout")
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    async def measure_call_seconds(self, timeout_seconds: float = 30, *, is_probe: bool = False) -> float:
        start_time = asyncio.get_running_loop().time()
        self.asked_ids.clear()
        assert await self._client.call(ENDPOINT, self.message, timeout_seconds, is_probe=is_probe) == Text(
            "reply"
        )
        return asyncio.get_running_loop().time() - start_time

    async def run_probe(self) -> None:
        await self.measure_call_seconds(5, is_probe=True)
        await asyncio.sleep(30)


def simulate(scenario: Callable[[], Coroutine[Any, Any, None]]) -> Callable[[], None]:
    return lambda: run_simulation(scenario())


@simulate
async def test_healthy_call_asks_one_member_and_a_probe_asks_two() -> None:
    shard = ScriptedShard()
    await shard.measure_call_seconds()
    assert shard.asked_ids == shard.base_order[:1]
    await shard.run_probe()
    assert sorted(shard.asked_ids) == sorted(shard.base_order[:2])


@parametrize_faults
def test_faulty_member_costs_one_hedge_delay_once(fault: Outcome) -> None:
    async def run_scenario() -> None:
        shard = ScriptedShard()
        await shard.run_probe()
        shard.outcomes[shard.base_order[0]] = fault
        assert await shard.measure_call_seconds() < ROUND_TRIP_SECONDS + MIN_HEDGE_DELAY_SECONDS + 0.01
        assert await shard.measure_call_seconds() == pytest.approx(ROUND_TRIP_SECONDS)

    run_simulation(run_scenario())


@simulate
async def test_successful_hedges_do_not_use_up_the_budget() -> None:
    shard = ScriptedShard()
    for _ in range(10):
        shard.outcomes = [HEALTHY] * 3
        shard.outcomes[shard.ranking.rank_members()[0]] = FAULTS["silent"]
        assert await shard.measure_call_seconds() < ROUND_TRIP_SECONDS + MIN_HEDGE_DELAY_SECONDS + 0.01


@simulate
async def test_hedges_lost_in_earlier_bursts_do_not_delay_the_next_one() -> None:
    shard = ScriptedShard()
    for _ in range(10):
        shard.outcomes = [HEALTHY] * 3
        await shard.measure_call_seconds()
        await shard.measure_call_seconds()
        shard.outcomes = [(0.5, REPLY)] * 3
        await shard.measure_call_seconds()
    shard.outcomes = [HEALTHY] * 3
    await shard.measure_call_seconds()
    await asyncio.sleep(2)
    shard.outcomes[shard.ranking.rank_members()[0]] = FAULTS["silent"]
    assert await shard.measure_call_seconds() < ROUND_TRIP_SECONDS + MIN_HEDGE_DELAY_SECONDS + 0.01


@parametrize_faults
def test_first_probe_and_the_next_call_do_not_wait_for_a_faulty_member(fault: Outcome) -> None:
    async def run_scenario() -> None:
        shard = ScriptedShard()
        shard.outcomes[shard.base_order[0]] = fault
        assert await shard.measure_call_seconds(is_probe=True) == pytest.approx(ROUND_TRIP_SECONDS)
        assert await shard.measure_call_seconds() == pytest.approx(ROUND_TRIP_SECONDS)

    run_simulation(run_scenario())


@simulate
async def test_fleet_spreads_evenly_and_returns_after_a_fault() -> None:
    fleet = [ScriptedShard(seed) for seed in range(300)]

    async def count_first_choices(outcomes: list[Outcome]) -> Counter[int]:
        for shard in fleet:
            shard.outcomes = outcomes
        await asyncio.gather(*(shard.run_probe() for shard in fleet))
        await asyncio.gather(*(shard.measure_call_seconds() for shard in fleet))
        return Counter(shard.asked_ids[0] for shard in fleet)

    uneven = [(ROUND_TRIP_SECONDS + 0.02 * member_id, REPLY) for member_id in range(3)]
    initial_counts = await count_first_choices(list(uneven))
    assert min(initial_counts[member_id] for member_id in range(3)) > 80
    fault_counts = await count_first_choices([FAULTS["silent"], HEALTHY, HEALTHY])
    assert min(fault_counts[1], fault_counts[2]) > 125
    assert fault_counts[0] == 0
    assert await count_first_choices(list(uneven)) == initial_counts


@simulate
async def test_uniformly_slow_group_stops_causing_hedges() -> None:
    shard = ScriptedShard()
    shard.outcomes = [(1.5, REPLY)] * 3
    await shard.measure_call_seconds()
    for _ in range(20):
        await shard.measure_call_seconds()
        assert len(shard.asked_ids) == 1


@simulate
async def test_hedges_stay_within_their_budget_under_erratic_latency() -> None:
    shard, generator, call_count = ScriptedShard(), random.Random(1), 500
    for index in range(call_count):
        shard.outcomes = [(generator.uniform(0.5, 1.5) if index % 3 == 0 else 0.01, REPLY)] * 3
        await shard.measure_call_seconds()
    assert 0 < shard.ranking.hedge_count <= MAX_HEDGE_TOKENS + HEDGE_TOKENS_PER_CALL * call_count


@simulate
async def test_outage_costs_one_request_to_each_member_and_recovery_one_in_all() -> None:
    shard = ScriptedShard()
    shard.outcomes = [(0.001, UnavailableError("connection refused"))] * 3
    with pytest.raises(UnavailableError, match="0: connection refused; 1: connection refused; 2: conn"):
        await shard.measure_call_seconds()
    assert sorted(shard.asked_ids) == [0, 1, 2]
    shard.outcomes = [(1.5, REPLY)] * 3  # The whole fleet is reconnecting.
    await shard.run_probe()
    assert len(shard.asked_ids) == 1
    shard.outcomes = [(0.001, REPLY)] * 3
    await shard.measure_call_seconds()
    await shard.measure_call_seconds()
    shard.message, shard.outcomes = Text("x" * 125_000), [(20.0, REPLY)] * 3  # A backlog waits its turn.
    await shard.measure_call_seconds()
    assert len(shard.asked_ids) == 1


@simulate
async def test_failed_members_are_retried_while_another_is_silent() -> None:
    shard = ScriptedShard()
    shard.outcomes = [FAULTS["silent"], FAULTS["refusing"], FAULTS["refusing"]]
    asyncio.get_running_loop().call_later(2, shard.outcomes.__setitem__, 1, HEALTHY)
    assert await shard.measure_call_seconds() < 2.7


@pytest.mark.parametrize("leader_id", range(3))
def test_shard_with_a_leader_is_followed_through_an_election(leader_id: int) -> None:
    def list_outcomes(elected_id: int | None) -> list[Outcome]:
        redirect = (ROUND_TRIP_SECONDS, encode_error(NotLeaderError(elected_id)))
        return [HEALTHY if member_id == elected_id else redirect for member_id in range(3)]

    async def run_scenario() -> None:
        shard = ScriptedShard()
        shard.outcomes = list_outcomes(leader_id)
        assert await shard.measure_call_seconds() < 2.1 * ROUND_TRIP_SECONDS
        await shard.run_probe()
        await shard.measure_call_seconds()
        assert shard.asked_ids == [leader_id]
        shard.outcomes = list_outcomes(None)
        asyncio.get_running_loop().call_later(1, setattr, shard, "outcomes", list_outcomes(2 - leader_id))
        assert await shard.measure_call_seconds() < 1.7

    run_simulation(run_scenario())


@simulate
async def test_refusal_is_final_and_a_certificate_failure_only_at_a_majority() -> None:
    shard = ScriptedShard(fails_fast=False)
    shard.outcomes[shard.base_order[0]] = (0.001, AuthorizationError("expired"))
    await shard.measure_call_seconds()
    shard.outcomes = [(0.001, AuthorizationError("expired"))] * 3
    with pytest.raises(AuthorizationError):
        await shard.measure_call_seconds()
    shard.outcomes = [(0.001, encode_error(RefusedError("cap")))] * 3
    with pytest.raises(RefusedError):
        await shard.measure_call_seconds()
    assert len(shard.asked_ids) == 1
