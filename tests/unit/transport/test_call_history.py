import asyncio
import random
from collections import Counter
from typing import Any

import pytest

from egressgate.errors import UnreachableError
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.call_schedule import CallSchedule
from egressgate.transport.calls import Attempt, run_call
from egressgate.transport.interfaces import RequestProgress
from tests.simulation.runtime.loop import run_simulation


@pytest.mark.parametrize("is_lost", [True, False])
def test_shard_replica_on_the_host_of_a_lost_witness_comes_last_for_one_call(is_lost: bool) -> None:
    history = CallHistory(random.Random(0))
    urls = history.shuffle_targets(f"https://host-{index}.example:7410" for index in range(3))
    schedule = CallSchedule(history, [Candidate(urls[0].replace("7410", "7400"))], deadline=60)
    (attempt,) = schedule.start_due_attempts(0)
    schedule.record_progress(attempt, RequestProgress(0, loss_time=0.3 if is_lost else 60))
    schedule.mark_overdue_attempts(1, is_stall_confirmed=True)
    assert attempt.is_overdue
    assert history.shuffle_targets(urls) == ([*urls[1:], urls[0]] if is_lost else urls)
    history.record_reply(Candidate(urls[1]), is_first=True)
    assert history.shuffle_targets(urls) == urls


def test_outage_is_retried_directly_and_seldom_through_relays() -> None:
    candidates = [Candidate("https://witness.example", via) for via in (None, 1, 2)]
    schedule = CallSchedule(CallHistory(random.Random(0)), candidates, deadline=60)
    attempt_counts: Counter[int | None] = Counter()
    for now in (index / 100 for index in range(1000)):
        for attempt in schedule.start_due_attempts(now):
            attempt_counts[attempt.candidate.via] += 1
            schedule.record_failure(attempt, UnreachableError("connection refused"), now)
    assert attempt_counts[None] > 12
    assert all(4 <= attempt_counts[via] <= 7 for via in (1, 2))


@pytest.mark.parametrize("needed_count", [2, 3], ids=["as a straggler", "in the quorum"])
def test_shard_replica_on_the_host_of_a_lagging_witness_comes_last_until_it_keeps_up(
    needed_count: int,
) -> None:
    history, tasks = CallHistory(random.Random(0)), list[asyncio.Task[None]]()
    urls = history.shuffle_targets(f"https://host-{index}.example:7410" for index in range(3))
    witnesses = [Candidate(url.replace("7410", "7400")) for url in urls]

    async def list_replicas_after_call(lag_seconds: float) -> list[str]:
        async def send_request(attempt: Attempt[str]) -> None:
            await asyncio.sleep(0.01 + lag_seconds * (attempt.target == witnesses[0].target))

        def spawn(coroutine: Any) -> None:
            tasks.append(asyncio.create_task(coroutine))

        await run_call(
            history, witnesses, send_request, 5, needed_count=needed_count, fan_out="all", spawn=spawn
        )
        await asyncio.sleep(0.06)  # A straggler's reply is still outstanding.
        replicas = history.shuffle_targets(urls)
        await asyncio.gather(*tasks)
        tasks.clear()
        return replicas

    assert run_simulation(list_replicas_after_call(0.15)) == [*urls[1:], urls[0]]
    assert run_simulation(list_replicas_after_call(0.03)) == urls


def test_first_delivery_on_a_long_path_is_not_hedged_before_its_acknowledgement() -> None:
    history, round_trip_seconds = CallHistory(random.Random(0)), 0.25
    history.record_latency("cosign", round_trip_seconds)
    schedule = CallSchedule(history, [Candidate("a"), Candidate("b")], deadline=60, operation="deliver")
    (attempt,) = schedule.start_due_attempts(0)
    schedule.record_progress(attempt, RequestProgress(0, is_acknowledged=False, loss_time=0.625))
    schedule.mark_overdue_attempts(round_trip_seconds, is_stall_confirmed=True)
    assert schedule.start_due_attempts(round_trip_seconds) == []


def test_fleet_does_not_converge_on_the_host_whose_witness_replies_first() -> None:
    urls = [f"https://host-{index}.example:7410" for index in range(3)]
    witnesses = [Candidate(url.replace("7410", "7400")) for url in urls]
    gate_counts: Counter[str] = Counter()
    for seed in range(300):
        history = CallHistory(random.Random(seed))
        schedule = CallSchedule(history, witnesses, deadline=60, needed_count=2, fan_out="all")
        for attempt, reply_time in zip(schedule.start_due_attempts(0), (0.02, 0.1, 0.11), strict=True):
            schedule.record_reply(attempt, reply_time)
        gate_counts[history.shuffle_targets(urls)[0]] += 1
    assert max(gate_counts.values()) < 0.6 * gate_counts.total() and gate_counts[urls[2]] == 0
