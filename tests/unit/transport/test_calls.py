"""Properties of `run_call` and its schedule, over seeded faults and in virtual time."""

import asyncio
import math
import random
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Any

import pytest

from egressgate.errors import UnavailableError
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.call_schedule import CallSchedule
from egressgate.transport.calls import Answers, Attempt, run_call
from egressgate.transport.error_body import RETRY_AFTER_MS_HEADER
from egressgate.transport.interfaces import Request, RequestProgress, Response, StaleConnectionError
from egressgate.transport.stall import StallTimer
from egressgate.transport.timing import (
    LIVE_SERVER_OVERDUE_SECONDS,
    MAX_BACKOFF_SECONDS,
    MIN_OVERDUE_SECONDS,
    MIN_REPEAT_SECONDS,
)
from tests.simulation.runtime.loop import get_loop_seconds, run_simulation

LATENCY_SECONDS = 0.01
NEVER = 1e9
SLACK_SECONDS = 0.005  # Timers are rounded up to a millisecond.


@dataclass(frozen=True)
class Behaviour:
    delay_seconds: float = LATENCY_SECONDS
    outcome: Response | Exception | None = None  # By default a reply.
    handshake_seconds: float = 0.0
    transfer_seconds: float = 0.0
    is_acknowledged: bool | None = None
    loss_seconds: float = math.inf
    heartbeats_end_seconds: float = 0.0  # When the timeout of the last heartbeat expires.


HEALTHY, DROPPED = Behaviour(), Behaviour(NEVER, handshake_seconds=NEVER, loss_seconds=MIN_OVERDUE_SECONDS)
REFUSED = Behaviour(outcome=UnavailableError("connection refused"), handshake_seconds=NEVER)
Script = Callable[[Candidate[str], Request], Behaviour]


def reply_busy(milliseconds: int) -> Behaviour:
    return Behaviour(outcome=Response(503, b"", {RETRY_AFTER_MS_HEADER: str(milliseconds)}))


@dataclass
class Path:
    network: "Network"
    via: int | None

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        candidate, start_time = Candidate(base_url, self.via), get_loop_seconds()
        self.network.requests.append((candidate, request.needs_new_connection))
        behaviour = self.network.script(candidate, request)
        send_time = start_time + (behaviour.handshake_seconds if request.needs_new_connection else 0)

        def read_progress() -> RequestProgress:
            is_lost = behaviour.is_acknowledged is False
            loss_time = start_time + (MIN_OVERDUE_SECONDS if is_lost else behaviour.loss_seconds)
            if (elapsed_seconds := get_loop_seconds() - send_time) < 0:
                is_in_handshake = behaviour.handshake_seconds < NEVER
                return RequestProgress(None, is_in_handshake=is_in_handshake, loss_time=loss_time)
            transfer_seconds = min(elapsed_seconds, behaviour.transfer_seconds)
            return RequestProgress(
                send_time,
                transfer_seconds,
                is_acknowledged=behaviour.is_acknowledged,
                loss_time=loss_time,
                heartbeat_seconds=min(elapsed_seconds + 0.5, behaviour.heartbeats_end_seconds),
            )

        if request.monitor and self.via is None:
            request.monitor.read_progress = read_progress
        await asyncio.sleep(min(behaviour.delay_seconds, timeout_seconds))
        if behaviour.delay_seconds > timeout_seconds:
            raise UnavailableError("timeout")
        if isinstance(behaviour.outcome, Exception):
            raise behaviour.outcome
        return behaviour.outcome or Response(200)


class Network:
    """Servers behind a direct path and two relays: a shard of three, or four witnesses."""

    def __init__(self, script: Script, needed_count: int = 1, seed: int = 0) -> None:
        self.script = script
        self.needed_count = needed_count
        self.targets = "abc" if needed_count == 1 else "abcd"
        self.candidates = [Candidate(target, via) for via in (None, 1, 2) for target in self.targets]
        self.history = CallHistory(random.Random(seed))
        self.requests: list[tuple[Candidate[str], bool]] = []
        self.answers: Answers[str, Response] = Answers()

    async def measure_call_seconds(self, timeout_seconds: float = 60, **options: Any) -> float:
        async def send(attempt: Attempt[str]) -> Response:
            http = attempt.bind_client(Path(self, attempt.via))
            return await http.send_request(attempt.target, Request("POST", "/"), attempt.timeout_seconds)

        self.requests.clear()
        start_time, task_count = get_loop_seconds(), len(asyncio.all_tasks())
        self.answers = await run_call(
            self.history,
            self.candidates,
            send,
            timeout_seconds,
            needed_count=self.needed_count,
            **{"fan_out": "needed" if self.needed_count == 1 else "all"} | options,
        )
        await asyncio.sleep(0)
        assert len(asyncio.all_tasks()) == task_count
        return get_loop_seconds() - start_time

    def run_call(self, timeout_seconds: float = 60, **options: Any) -> float:
        return run_simulation(self.measure_call_seconds(timeout_seconds, **options))


parametrize_groups = pytest.mark.parametrize("needed_count", [1, 3], ids=["shard", "witnesses"])


def draw_network(seed: int, needed_count: int) -> tuple[Network, dict[Candidate[str], str]]:
    """Give each candidate its own fault. A `forgotten` one works only on a connection that is new."""
    generator = random.Random(seed)

    def get_behaviour(candidate: Candidate[str], request: Request) -> Behaviour:
        if faults[candidate] == "forgotten" and request.needs_new_connection:
            faults[candidate] = "none"
        return {"none": HEALTHY, "refused": REFUSED}.get(faults[candidate], DROPPED)

    network = Network(get_behaviour, needed_count, seed)
    kinds, weights = ["none", "forgotten", "refused", "dropped"], [generator.random() ** 2 for _ in range(4)]
    faults = {each: generator.choices(kinds, weights)[0] for each in network.candidates}
    return network, faults


@parametrize_groups
def test_call_succeeds_within_a_bound_exactly_if_enough_targets_have_a_working_path(
    needed_count: int,
) -> None:
    outcomes = set()
    for seed in range(400):
        network, faults = draw_network(seed, needed_count)
        reachable = {each.target for each, fault in faults.items() if fault in ("none", "forgotten")}
        silent_count = sum(fault in ("dropped", "forgotten") for fault in faults.values())
        seconds = network.run_call()
        outcomes.add(is_possible := len(reachable) >= needed_count)
        assert (len(network.answers.replies) >= needed_count) == is_possible, seed
        if is_possible:
            delays = [
                min(MIN_OVERDUE_SECONDS * 2**n, LIVE_SERVER_OVERDUE_SECONDS) for n in range(2 * silent_count)
            ]
            assert seconds <= sum(delays) + MAX_BACKOFF_SECONDS, seed
        else:
            assert seconds == pytest.approx(60, abs=SLACK_SECONDS)
            assert {*network.answers.errors, *network.answers.replies} == set(network.targets)
            assert len(network.requests) < len(network.targets) * 2 * 60 / MAX_BACKOFF_SECONDS, seed
    assert outcomes == {False, True}


@parametrize_groups
def test_same_seed_gives_the_same_attempts(needed_count: int) -> None:
    for seed in range(20):
        first, second = (draw_network(seed, needed_count)[0] for _ in range(2))
        assert (first.run_call(), first.requests) == (second.run_call(), second.requests)


@parametrize_groups
def test_healthy_call_uses_neither_a_relay_nor_a_new_connection(needed_count: int) -> None:
    network = Network(lambda *_: Behaviour(0.99 * MIN_OVERDUE_SECONDS), needed_count)
    network.run_call()
    assert sorted(network.requests) == [(Candidate(each), False) for each in ("a", "abcd")[needed_count > 1]]


@parametrize_groups
def test_forgotten_connections_cost_one_delay(needed_count: int) -> None:
    network = Network(lambda _, request: HEALTHY if request.needs_new_connection else DROPPED, needed_count)
    assert network.run_call() < MIN_OVERDUE_SECONDS + LATENCY_SECONDS + SLACK_SECONDS


def test_witnesses_that_have_queued_a_request_get_no_copy() -> None:
    network = Network(lambda *_: Behaviour(0.99 * MIN_REPEAT_SECONDS, is_acknowledged=True), 3)
    network.run_call()
    assert sorted(network.requests) == [(Candidate(each), False) for each in "abcd"]


@pytest.mark.parametrize(
    ("needed_count", "delay_seconds"), [(1, MIN_OVERDUE_SECONDS), (3, MIN_REPEAT_SECONDS)]
)
def test_lost_replies_cost_one_delay(needed_count: int, delay_seconds: float) -> None:
    lost = Behaviour(NEVER, is_acknowledged=True)
    network = Network(lambda _, request: HEALTHY if request.needs_new_connection else lost, needed_count)
    assert network.run_call() == pytest.approx(delay_seconds + LATENCY_SECONDS, abs=SLACK_SECONDS)


@pytest.mark.parametrize("is_acknowledged", [True, False, None])
def test_followers_get_new_connections_unless_the_leader_acknowledged(is_acknowledged: bool | None) -> None:
    silent = Behaviour(NEVER, is_acknowledged=is_acknowledged)
    network = Network(lambda candidate, _: silent if candidate.target == "a" else HEALTHY)
    network.candidates = network.candidates[:3]
    assert network.run_call(fan_out="leader") < MIN_OVERDUE_SECONDS + LATENCY_SECONDS + SLACK_SECONDS
    assert network.requests[1:] == [(Candidate(each), not is_acknowledged) for each in "bc"]


@pytest.mark.parametrize(("is_acknowledged", "extension_seconds"), [(False, 0), (True, 1)])
def test_saturation_of_the_client_does_not_excuse_lost_packets(
    monkeypatch: pytest.MonkeyPatch, is_acknowledged: bool, extension_seconds: float
) -> None:
    record_wakeup = StallTimer.record_wakeup
    monkeypatch.setattr(StallTimer, "record_wakeup", lambda timer, _, now: record_wakeup(timer, now - 1, now))
    silent = Behaviour(NEVER, is_acknowledged=is_acknowledged)
    network = Network(lambda candidate, _: silent if candidate.target == "a" else HEALTHY)
    assert network.run_call() == pytest.approx(MIN_OVERDUE_SECONDS + extension_seconds, abs=0.04)


def test_saturated_client_asks_the_followers_after_twice_the_delay(monkeypatch: pytest.MonkeyPatch) -> None:
    record_wakeup = StallTimer.record_wakeup
    monkeypatch.setattr(StallTimer, "record_wakeup", lambda timer, _, now: record_wakeup(timer, now - 1, now))
    silent = Behaviour(NEVER, is_acknowledged=True)
    network = Network(lambda candidate, _: silent if candidate.target == "a" else HEALTHY)
    assert network.run_call(fan_out="leader") == pytest.approx(2 * MIN_OVERDUE_SECONDS, abs=0.04)


def test_connection_to_one_witness_does_not_prolong_the_wait_for_a_dropped_path() -> None:
    def get_behaviour(candidate: Candidate[str], request: Request) -> Behaviour:
        return HEALTHY if request.needs_new_connection and candidate.target != "a" else DROPPED

    network = Network(get_behaviour, 3)
    network.candidates = network.candidates[:4]
    assert network.run_call() < 3 * MIN_OVERDUE_SECONDS + LATENCY_SECONDS + SLACK_SECONDS


def test_connection_to_one_witness_does_not_prolong_the_wait_for_a_forgotten_connection() -> None:
    async def send(attempt: Attempt[str]) -> Response:
        if attempt.target != "a" and not attempt.needs_new_connection:
            await asyncio.sleep(MIN_OVERDUE_SECONDS / 2)  # So the attempt at "a" becomes overdue alone.
        http = attempt.bind_client(Path(network, None))
        return await http.send_request(attempt.target, Request("POST", "/"), attempt.timeout_seconds)

    forgotten = Behaviour(NEVER, is_acknowledged=False)
    network = Network(lambda _, request: Behaviour(0.3) if request.needs_new_connection else forgotten, 3)
    call = run_call(network.history, network.candidates[:3], send, 1, needed_count=3, fan_out="all")
    assert len(run_simulation(asyncio.wait_for(call, 1)).replies) == 3


@pytest.mark.parametrize(("is_acknowledged", "request_count"), [(True, 1), (False, 2)])
def test_slow_call_postpones_the_next_hedge_only_for_a_queued_request(
    is_acknowledged: bool, request_count: int
) -> None:
    network = Network(lambda *_: Behaviour(0.45, is_acknowledged=is_acknowledged))
    network.history.record_latency("cosign", 0.25)
    network.run_call(operation="deliver")
    assert len(network.requests) == request_count


@pytest.mark.parametrize(("direct_seconds", "is_relay_kept"), [(0.4, False), (0.7, True)])
def test_direct_path_that_had_to_reconnect_replaces_a_relay(
    direct_seconds: float, is_relay_kept: bool
) -> None:
    history, candidates = CallHistory(random.Random(0)), [Candidate("a"), Candidate("a", 1)]
    history.record_reply(candidates[1], is_first=True)
    schedule = CallSchedule(history, candidates, 60, fan_out="all")
    relayed_attempt, direct_attempt = schedule.start_due_attempts(0)
    schedule.record_reply(relayed_attempt, 0.08)
    schedule.record_success(0.08, 0.08)
    schedule.record_reply(direct_attempt, direct_seconds)
    assert history.is_working_relay(candidates[1]) == is_relay_kept


@pytest.mark.parametrize(
    "relayed", [DROPPED, replace(reply_busy(1000), delay_seconds=0.1)], ids=["dropped", "busy"]
)
def test_second_attempt_at_an_answered_witness_blocks_no_other_witness(relayed: Behaviour) -> None:
    def get_behaviour(candidate: Candidate[str], request: Request) -> Behaviour:
        if candidate == Candidate("a", 1):
            return relayed
        return HEALTHY if candidate.target in "ab" or request.needs_new_connection else DROPPED

    network = Network(get_behaviour, 3)
    network.history.record_reply(Candidate("a", 1), is_first=True)
    assert network.run_call() < MIN_OVERDUE_SECONDS + LATENCY_SECONDS + SLACK_SECONDS
    assert (Candidate("a", 1), False) in network.requests


@parametrize_groups
def test_call_recovers_if_all_connections_are_dropped_at_a_random_time(needed_count: int) -> None:
    def measure_recovery_seconds(seed: int) -> float:
        generator = random.Random(seed)
        drop_time = generator.uniform(0, 1)

        def get_behaviour(_: Candidate[str], request: Request) -> Behaviour:
            now, delay_seconds = get_loop_seconds(), generator.uniform(0.05, max_latency_seconds)
            if now + delay_seconds < drop_time or (now > drop_time and request.needs_new_connection):
                return Behaviour(delay_seconds)
            return Behaviour(NEVER, is_acknowledged=now < drop_time and generator.random() < 0.5)

        network = Network(get_behaviour, needed_count, seed)
        for candidate in generator.sample(network.candidates, generator.randrange(4)):
            network.history.record_reply(candidate, is_first=True)
        return network.run_call() - drop_time

    max_latency_seconds = 0.8
    # A hedge that connected before the drop gets the delay of a live server, which may have doubled.
    max_seconds = 2 * LIVE_SERVER_OVERDUE_SECONDS + max_latency_seconds
    assert [seed for seed in range(500) if measure_recovery_seconds(seed) > max_seconds] == []


def test_request_that_is_lost_after_a_slow_handshake_is_repeated() -> None:
    lost = Behaviour(NEVER, handshake_seconds=4)
    network = Network(lambda *_: lost if get_loop_seconds() < 4 else HEALTHY)
    network.candidates = [Candidate("a")]
    assert network.run_call() < 4 + LIVE_SERVER_OVERDUE_SECONDS


def test_connection_that_was_reset_while_idle_is_replaced_at_once() -> None:
    reset = Behaviour(outcome=StaleConnectionError("reset"))
    network = Network(lambda _, request: HEALTHY if request.needs_new_connection else reset)
    network.run_call()
    assert network.requests == [(Candidate("a"), False), (Candidate("a"), True)]


@parametrize_groups
def test_blocked_direct_path_delays_only_the_first_call(needed_count: int) -> None:
    network = Network(lambda candidate, _: DROPPED if candidate.via is None else HEALTHY, needed_count)
    assert network.run_call() < 3 * MIN_OVERDUE_SECONDS + LATENCY_SECONDS + SLACK_SECONDS
    assert network.run_call() == pytest.approx(LATENCY_SECONDS)


@pytest.mark.parametrize("fault", [DROPPED, REFUSED], ids=["dropped", "refused"])
def test_one_failed_witness_causes_no_relayed_request(fault: Behaviour) -> None:
    network = Network(lambda candidate, _: fault if candidate.target == "a" else Behaviour(0.1), 3)
    for _ in range(5):
        assert network.run_call() == pytest.approx(0.1)
        assert [candidate.via for candidate, _ in network.requests] == [None] * 4


@parametrize_groups
def test_end_of_an_outage_is_noticed_within_the_backoff(needed_count: int) -> None:
    for seed in range(100):
        end_seconds = random.Random(seed).uniform(0, 20)

        def get_behaviour(
            candidate: Candidate[str], _: Request, end_seconds: float = end_seconds
        ) -> Behaviour:
            if candidate.target == "a":
                return DROPPED
            return REFUSED if get_loop_seconds() < end_seconds else HEALTHY

        seconds = Network(get_behaviour, needed_count, seed).run_call()
        assert seconds < end_seconds + MAX_BACKOFF_SECONDS + 4 * LATENCY_SECONDS, seed


def test_busy_servers_are_asked_again_when_they_said_and_through_no_relay() -> None:
    network = Network(lambda *_: reply_busy(9000) if get_loop_seconds() < 25 else HEALTHY)
    assert network.run_call(5, fails_fast=True, max_timeout_seconds=60) == pytest.approx(27.04, abs=0.01)
    assert network.requests == [(Candidate(target), False) for target in "abcabcabca"]


@parametrize_groups
def test_request_that_gets_heartbeats_has_no_copy(needed_count: int) -> None:
    network = Network(lambda *_: Behaviour(29, heartbeats_end_seconds=29), needed_count)
    assert network.run_call(5, fails_fast=True, max_timeout_seconds=60) == pytest.approx(29)
    assert network.history.hedge_count == 0 and len(network.answers.replies) >= needed_count


@pytest.mark.parametrize(("delay_seconds", "has_copy"), [(2.9, False), (3.5, True)])
def test_heartbeats_of_one_witness_delay_the_copies_to_the_others(
    delay_seconds: float, has_copy: bool
) -> None:
    silent = Behaviour(delay_seconds, is_acknowledged=True)
    queued = replace(silent, heartbeats_end_seconds=NEVER)
    network = Network(lambda candidate, _: queued if candidate.target == "a" else silent, 3)
    assert network.run_call() == pytest.approx(delay_seconds)
    assert (len(network.requests) > 4) == has_copy


@pytest.mark.parametrize(("end_seconds", "expected_seconds"), [(1.0, 1.0), (12.0, 12.0), (NEVER, 30.0)])
def test_hedge_follows_the_last_heartbeat_or_half_of_the_timeout(
    end_seconds: float, expected_seconds: float
) -> None:
    network = Network(lambda *_: Behaviour(20, heartbeats_end_seconds=20))
    for _ in range(2):
        network.run_call(operation="delivery")
    hung = Behaviour(NEVER, heartbeats_end_seconds=end_seconds)
    network.script = lambda candidate, _: hung if candidate.target == "a" else HEALTHY
    seconds = network.run_call(operation="delivery") - MIN_OVERDUE_SECONDS - LATENCY_SECONDS
    assert seconds == pytest.approx(expected_seconds, abs=SLACK_SECONDS)


def test_rechecks_keep_releases_away_from_a_server_that_alone_is_busy() -> None:
    network = Network(lambda candidate, _: reply_busy(1000) if candidate.target == "a" else Behaviour(0.02))
    for _ in range(3):
        assert network.run_call(fan_out="suspects") < LIVE_SERVER_OVERDUE_SECONDS
        assert network.run_call() == pytest.approx(0.02)


@pytest.mark.parametrize("milliseconds", [0, 1000, 9900, 29_000, 10**400])
def test_server_that_is_always_busy_does_not_block_a_call(milliseconds: int) -> None:
    network = Network(lambda candidate, _: reply_busy(milliseconds) if candidate.target == "a" else HEALTHY)
    assert network.run_call() == pytest.approx(2 * LATENCY_SECONDS)
    assert network.run_call() == pytest.approx(LATENCY_SECONDS)
    assert list(network.answers.replies) == ["b"]


def test_retry_after_binds_every_path() -> None:
    network = Network(lambda *_: Behaviour(outcome=Response(429, b"", {"retry-after": "100"})))
    network.run_call()
    assert [candidate.target for candidate, _ in network.requests] == ["a", "b", "c"]


@pytest.mark.parametrize(("queue_seconds", "max_copy_count"), [(3, 2), (10, 4), (30, 6)])
@pytest.mark.parametrize("handshake_fraction", [0.01, 0.9])
def test_silent_overloaded_group_gets_few_copies(
    queue_seconds: float, max_copy_count: int, handshake_fraction: float
) -> None:
    network = Network(
        lambda *_: Behaviour(queue_seconds, handshake_seconds=handshake_fraction * queue_seconds)
    )
    assert network.run_call(5, fails_fast=True, max_timeout_seconds=60) == pytest.approx(queue_seconds)
    assert len(network.requests) <= max_copy_count


def test_call_to_a_silent_group_outlasts_its_timeout_after_slow_calls() -> None:
    network = Network(lambda *_: Behaviour(20, handshake_seconds=0.1))
    del network.candidates[3:]  # Unlike real relays, those of `Path` report no progress.
    for _ in range(4):
        seconds = network.run_call(5, operation="delivery", fails_fast=True, max_timeout_seconds=60)
        assert seconds == pytest.approx(20)
    assert len(network.requests) == 2


def test_slow_upload_is_sent_once_unless_it_used_to_be_fast() -> None:
    slow = Behaviour(10.1, transfer_seconds=10)
    network = Network(lambda *_: slow)
    for _ in range(3):
        network.run_call(5, operation="upload", max_timeout_seconds=60)
        assert (len(network.requests), list(network.answers.replies)) == (1, ["a"])
    network = Network(lambda *_: HEALTHY)
    network.run_call(operation="upload")
    network.script = lambda candidate, _: slow if candidate.target == "a" else HEALTHY
    assert network.run_call(operation="upload") < MIN_OVERDUE_SECONDS + 4 * LATENCY_SECONDS


@pytest.mark.parametrize(
    ("behaviour", "expected_seconds"),
    [
        (Behaviour(90.1, transfer_seconds=90), 90.1),
        (Behaviour(NEVER), 5),
        (Behaviour(NEVER, transfer_seconds=NEVER), 105),
    ],
    ids=["slow", "silent", "endless"],
)
def test_only_progress_extends_the_timeout_of_a_download(
    behaviour: Behaviour, expected_seconds: float
) -> None:
    network = Network(lambda *_: behaviour)
    assert network.run_call(5, max_transfer_seconds=100) == pytest.approx(expected_seconds, abs=SLACK_SECONDS)
    assert bool(network.answers.replies) == (behaviour.delay_seconds < NEVER)


def test_straggler_whose_download_makes_progress_adds_its_answer() -> None:
    slow = Behaviour(8.1, transfer_seconds=8)
    network = Network(lambda candidate, _: slow if candidate.target == "a" else HEALTHY, 3)
    network.run_call(5, straggler_seconds=0.5, max_transfer_seconds=100)
    assert len(network.answers.replies) == 4


@pytest.mark.parametrize(("loss_seconds", "request_count"), [(math.inf, 2), (MIN_OVERDUE_SECONDS, 6)])
def test_pending_connect_is_repeated_only_if_lost_and_with_a_backoff(
    loss_seconds: float, request_count: int
) -> None:
    network = Network(lambda *_: replace(DROPPED, loss_seconds=loss_seconds))
    network.candidates = [Candidate("a")]
    network.run_call(LIVE_SERVER_OVERDUE_SECONDS)
    assert network.requests == [(Candidate("a"), index > 0) for index in range(request_count)]


PAUSED = Behaviour(NEVER, handshake_seconds=NEVER / 2, is_acknowledged=True)
FORGOTTEN = Behaviour(NEVER, is_acknowledged=False)
PROBE_SECONDS = 1.3  # Until a keepalive probe shows a loss.


@parametrize_groups
@pytest.mark.parametrize("fault", [PAUSED, REFUSED, DROPPED], ids=["paused", "refused", "dropped"])
@pytest.mark.parametrize(
    ("losses", "max_seconds"),
    [
        ([FORGOTTEN], 0.7),
        ([FORGOTTEN, DROPPED], 0.7),
        ([replace(PAUSED, loss_seconds=PROBE_SECONDS)], 1.4),
        ([FORGOTTEN, replace(PAUSED, loss_seconds=PROBE_SECONDS)], 1.6),
    ],
    ids=["idle", "idle-and-connect", "after-acknowledgement", "idle-and-handshake"],
)
def test_failed_server_does_not_hold_back_the_repeat_of_a_lost_request(
    needed_count: int, fault: Behaviour, losses: list[Behaviour], max_seconds: float
) -> None:
    def get_behaviour(candidate: Candidate[str], _: Request) -> Behaviour:
        if candidate.target == "a":
            return next(remaining_losses, HEALTHY)
        return fault if candidate.target == "b" else HEALTHY

    for seed in range(20):
        remaining_losses, network = iter(losses), Network(get_behaviour, needed_count, seed)
        network.candidates = network.candidates[: len(network.targets)]
        assert network.run_call() < max_seconds, seed


def test_fast_failing_call_ends_after_refusals_that_outlast_their_backoff() -> None:
    refusal = Behaviour(2 * MAX_BACKOFF_SECONDS, Response(503), heartbeats_end_seconds=NEVER)
    network = Network(lambda *_: refusal)

    async def refuse_request(attempt: Attempt[str]) -> Response:
        http = attempt.bind_client(Path(network, attempt.via))
        await http.send_request(attempt.target, Request("POST", "/"), attempt.timeout_seconds)
        raise UnavailableError("the store has failed")

    answers = run_simulation(
        run_call(network.history, network.candidates, refuse_request, 60, fails_fast=True)
    )
    assert len(network.requests) == len(answers.errors) == 3


def test_straggler_on_a_forgotten_connection_is_repeated() -> None:
    def get_behaviour(candidate: Candidate[str], request: Request) -> Behaviour:
        return FORGOTTEN if candidate.target == "a" and not request.needs_new_connection else HEALTHY

    network = Network(get_behaviour, 3)
    assert network.run_call(straggler_seconds=0.5) < MIN_OVERDUE_SECONDS + LATENCY_SECONDS + SLACK_SECONDS
    assert (len(network.answers.replies), network.requests[4:]) == (4, [(Candidate("a"), True)])


@pytest.mark.parametrize(
    ("loss_time", "expected_seconds"),
    [(-1, LATENCY_SECONDS), (MIN_OVERDUE_SECONDS, MIN_OVERDUE_SECONDS + 2 * LATENCY_SECONDS)],
)
def test_straggler_that_is_cut_off_is_not_awaited(loss_time: float, expected_seconds: float) -> None:
    def get_behaviour(candidate: Candidate[str], request: Request) -> Behaviour:
        if candidate.target != "a":
            return HEALTHY
        request.monitor.wake_caller()
        return replace(DROPPED, loss_seconds=loss_time - get_loop_seconds())

    seconds = Network(get_behaviour, 3).run_call(straggler_seconds=0.5)
    assert seconds == pytest.approx(expected_seconds, abs=SLACK_SECONDS)


@pytest.mark.parametrize(("delay_seconds", "expected_count"), [(0.5, 4), (0.6, 3)])
def test_straggler_adds_its_answer_only_in_time(delay_seconds: float, expected_count: int) -> None:
    network = Network(
        lambda candidate, _: Behaviour(delay_seconds) if candidate.target == "a" else HEALTHY, 3
    )
    assert network.run_call(straggler_seconds=0.5) < 0.53
    assert len(network.answers.replies) == expected_count


@pytest.mark.parametrize(("lateness_seconds", "expected_time"), [(0.0, 1.0), (0.01, 3.0)])
def test_late_timers_extend_a_timeout_up_to_their_limit(
    lateness_seconds: float, expected_time: float
) -> None:
    timer, now = StallTimer(max_extension_seconds=2), 0.0
    while now < timer.get_confirmation_time(1):
        wakeup_time = timer.get_wakeup_time(1, now)
        timer.record_wakeup(wakeup_time, now := wakeup_time + lateness_seconds)
    assert now == pytest.approx(expected_time, abs=0.011)


def test_saturated_caller_takes_few_samples_and_confirms_soon_after_the_saturation() -> None:
    timer, now, sample_count = StallTimer(max_extension_seconds=2, pause_seconds=0.1), 0.0, 0
    while now < timer.get_confirmation_time(0.2):
        wakeup_time = timer.get_wakeup_time(0.2, now)
        timer.record_wakeup(wakeup_time, now := wakeup_time + (0.01 if wakeup_time < 1 else 0))
        sample_count += 1
    assert 1 < now < 1.2
    assert sample_count <= 12


@pytest.mark.parametrize(("heartbeat_count", "expected_seconds"), [(1, 0.4), (3, 0.6), (9, 1.2), (99, 2.2)])
def test_heartbeats_that_wake_the_call_give_the_same_hedge_times(
    heartbeat_count: int, expected_seconds: float
) -> None:
    async def send(attempt: Attempt[str]) -> float:
        if attempt.target == "a":
            progress = RequestProgress(start_time := get_loop_seconds())
            attempt.monitor.read_progress = lambda: progress
            for _ in range(heartbeat_count):
                await asyncio.sleep(0.1)
                progress = progress._replace(heartbeat_seconds=get_loop_seconds() + 0.1 - start_time)
                attempt.monitor.wake_caller()
            await asyncio.sleep(NEVER)
        return get_loop_seconds()

    async def time_call() -> float:
        start_time, history = get_loop_seconds(), CallHistory(random.Random(0))
        answers = await run_call(history, [Candidate("a"), Candidate("b")], send, 4)
        return answers.replies["b"] - start_time

    assert run_simulation(time_call()) == pytest.approx(expected_seconds, abs=0.02)


@pytest.mark.parametrize(
    ("behaviour", "expected_targets", "max_seconds"),
    [
        (Behaviour(NEVER, is_acknowledged=False), "ab", 1.5),
        (Behaviour(1, is_acknowledged=False), "a", 1.1),
        (Behaviour(5, is_acknowledged=True), "a", 5.1),
    ],
    ids=["silent host", "retransmission timeout", "proxy buffer"],
)
def test_chunks_are_repeated_early_only_after_a_lasting_silence(
    behaviour: Behaviour, expected_targets: str, max_seconds: float
) -> None:
    network = Network(lambda candidate, _: behaviour if candidate.target == "a" else HEALTHY)
    assert network.run_call(has_chunks=True) < max_seconds
    assert "".join(candidate.target for candidate, _ in network.requests) == expected_targets


@pytest.mark.parametrize(
    ("size_bytes", "max_seconds"), [(200, 1.2), (128 << 10, 3.3)], ids=["probe", "chunk"]
)
def test_first_request_of_a_transfer_leaves_a_hung_server_after_its_time_on_a_slow_link(
    size_bytes: int, max_seconds: float
) -> None:
    hang = Behaviour(NEVER, is_acknowledged=True)
    network = Network(lambda candidate, _: hang if candidate.target == "a" else HEALTHY)
    assert max_seconds - 0.3 < network.run_call(has_chunks=True, size_bytes=size_bytes) < max_seconds


def test_concurrent_calls_to_one_silent_target_do_not_suspect_the_direct_path() -> None:
    async def send(attempt: Attempt[str]) -> Response:
        http = attempt.bind_client(Path(network, attempt.via))
        return await http.send_request(attempt.target, Request("POST", "/"), attempt.timeout_seconds)

    async def run_calls() -> None:
        calls = (run_call(network.history, network.candidates, send, 60, has_chunks=True) for _ in range(3))
        await asyncio.gather(*calls)

    silence = Behaviour(NEVER, is_acknowledged=False)
    network = Network(lambda candidate, _: silence if candidate.target == "a" else HEALTHY)
    run_simulation(run_calls())
    assert [candidate for candidate, _ in network.requests] == 3 * [Candidate("a")] + 3 * [Candidate("b")]
