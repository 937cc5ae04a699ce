"""Calls to a leaderless group on a virtual clock, so each time is exact on any machine."""

import asyncio
import dataclasses
import random
from collections import Counter
from collections.abc import Callable, Coroutine
from typing import Any

import msgspec
import pytest

from egressgate.errors import (
    AuthorizationError,
    FormatError,
    RefusedError,
    UnavailableError,
    UnreachableError,
)
from egressgate.transport.call_history import CallHistory
from egressgate.transport.error_body import encode_error
from egressgate.transport.group_client import ShardClient
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.timing import MIN_OVERDUE_SECONDS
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
        history = CallHistory(random.Random(seed))
        self.base_order = list(map(int, history.shuffle_targets("012")))
        self._client = ShardClient(self, ["0", "1", "2"], None, history, fails_fast=fails_fast)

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
    def run_test() -> None:
        run_simulation(scenario())

    return run_test


@simulate
async def test_healthy_call_or_probe_asks_one_member() -> None:
    shard = ScriptedShard()
    await shard.measure_call_seconds()
    assert shard.asked_ids == shard.base_order[:1]
    await shard.run_probe()
    assert shard.asked_ids == shard.base_order[:1]


@parametrize_faults
def test_faulty_member_costs_one_hedge_delay_once(fault: Outcome) -> None:
    async def run_scenario() -> None:
        shard = ScriptedShard()
        await shard.run_probe()
        shard.outcomes[shard.base_order[0]] = fault
        assert await shard.measure_call_seconds() < ROUND_TRIP_SECONDS + MIN_OVERDUE_SECONDS + 0.01
        assert await shard.measure_call_seconds() == pytest.approx(ROUND_TRIP_SECONDS)

    run_simulation(run_scenario())


@simulate
async def test_earlier_hedges_do_not_delay_the_next_one() -> None:
    shard = ScriptedShard()
    for _ in range(10):
        shard.outcomes = [HEALTHY] * 3
        await shard.measure_call_seconds()
        shard.outcomes[shard.asked_ids[0]] = FAULTS["silent"]
        assert await shard.measure_call_seconds() < ROUND_TRIP_SECONDS + MIN_OVERDUE_SECONDS + 0.01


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
    shard.outcomes[shard.asked_ids[0]] = FAULTS["silent"]
    assert await shard.measure_call_seconds() < ROUND_TRIP_SECONDS + MIN_OVERDUE_SECONDS + 0.01


@parametrize_faults
def test_probe_asks_a_suspect_member_and_does_not_wait_for_it(fault: Outcome) -> None:
    async def run_scenario() -> None:
        shard = ScriptedShard()
        shard.outcomes[shard.base_order[0]] = fault
        await shard.run_probe()
        assert await shard.measure_call_seconds(is_probe=True) == pytest.approx(ROUND_TRIP_SECONDS)
        assert sorted(shard.asked_ids) == sorted(shard.base_order[:2])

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
    await shard.measure_call_seconds()
    for _ in range(20):
        await shard.measure_call_seconds()
        assert len(shard.asked_ids) == 1


@simulate
async def test_outage_costs_one_request_to_each_member_and_delays_no_later_hedge() -> None:
    shard = ScriptedShard()
    shard.outcomes = [(0.001, UnavailableError("connection refused"))] * 3
    with pytest.raises(UnreachableError, match="0: connection refused; 1: connection refused; 2: conn"):
        await shard.measure_call_seconds()
    assert sorted(shard.asked_ids) == [0, 1, 2]
    shard.outcomes = [HEALTHY] * 3
    await shard.run_probe()
    assert len(shard.asked_ids) == 1
    shard.outcomes[shard.asked_ids[0]] = FAULTS["silent"]
    shard.message = Text("x" * 240_000)
    assert await shard.measure_call_seconds() < ROUND_TRIP_SECONDS + MIN_OVERDUE_SECONDS + 0.01


@simulate
async def test_failed_members_are_retried_while_another_is_silent() -> None:
    shard = ScriptedShard()
    shard.outcomes = [FAULTS["silent"], FAULTS["refusing"], FAULTS["refusing"]]
    asyncio.get_running_loop().call_later(2, shard.outcomes.__setitem__, 1, HEALTHY)
    assert await shard.measure_call_seconds() < 2.7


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


@simulate
async def test_replica_asks_another_member_if_one_cannot_decode_its_request() -> None:
    shard = ScriptedShard()
    rejection = (ROUND_TRIP_SECONDS, encode_error(FormatError("the body is not a valid Text")))
    shard.outcomes[shard.base_order[0]] = rejection
    await shard.measure_call_seconds()
    assert shard.asked_ids == shard.base_order[:2]
    shard.outcomes = [rejection] * 3
    with pytest.raises(UnavailableError, match="the vendor must upgrade this replica"):
        await shard.measure_call_seconds()
