"""Leader discovery on a virtual clock, so each time below is exact and independent of the machine."""

import asyncio

import msgspec
import pytest

from egressgate.errors import AuthorizationError, NotLeaderError, RefusedError, UnavailableError
from egressgate.transport.error_body import encode_error
from egressgate.transport.interfaces import Response
from egressgate.transport.retry_schedule import (
    FAST_RETRY_COUNT,
    FIRST_ATTEMPT_TIMEOUT_SECONDS,
    MAX_BACKOFF_SECONDS,
)
from egressgate.transport.rpc import GroupClient
from tests.simulation.runtime.loop import run_simulation
from tests.unit.transport.support import ECHO, Text

REPLY = Response(200, msgspec.msgpack.encode(Text("reply")))
NEVER = 1e9
BACKOFF_GROWTH_STEP_COUNT = 7


def get_time():
    return asyncio.get_running_loop().time()


class ScriptedGroup:
    """`get_outcome(member_id, elapsed_seconds)` returns a delay, and a response or an error to raise."""

    def __init__(self, get_outcome):
        self.asked_ids = []
        self.active_count = 0
        self.client = GroupClient(self, ["0", "1", "2"])
        self._get_outcome = get_outcome
        self._start_time = None

    async def send_request(self, base_url, request, timeout_seconds):
        self.asked_ids.append(int(base_url))
        delay_seconds, outcome = self._get_outcome(int(base_url), get_time() - self._start_time)
        self.active_count += 1
        try:
            await asyncio.sleep(min(delay_seconds, timeout_seconds))
        finally:
            self.active_count -= 1
        if delay_seconds > timeout_seconds:
            raise UnavailableError("timeout")
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    def measure_call_seconds(self, timeout_seconds=100):
        async def run():
            self._start_time = get_time()
            assert await self.client.call(ECHO, Text("request"), timeout_seconds) == Text("reply")
            await asyncio.sleep(0)
            assert self.active_count == 0
            return get_time() - self._start_time

        return run_simulation(run())


def reply_as_member(member_id, leader_id, leader_delay_seconds=0.001):
    if member_id == leader_id:
        return leader_delay_seconds, REPLY
    return 0.001, encode_error(NotLeaderError(leader_id))


def test_hint_is_followed_and_the_leader_is_remembered():
    group = ScriptedGroup(lambda member_id, _: reply_as_member(member_id, 2))
    assert group.measure_call_seconds() == pytest.approx(0.002)
    group.measure_call_seconds()
    assert group.asked_ids == [0, 2, 2]


def test_reply_within_a_second_involves_no_other_member():
    group = ScriptedGroup(lambda member_id, _: reply_as_member(member_id, 0, 0.99))
    group.measure_call_seconds()
    assert group.asked_ids == [0]


def test_overdue_attempt_is_neither_cancelled_nor_repeated():
    group = ScriptedGroup(lambda member_id, _: reply_as_member(member_id, 0, 5))
    assert group.measure_call_seconds() == pytest.approx(5)
    assert group.asked_ids.count(0) == 1


@pytest.mark.parametrize("election_seconds", [1.0, 1.13, 1.5, 2.0])
@pytest.mark.parametrize(
    "failure", [(NEVER, None), (0.001, UnavailableError("refused"))], ids=["pause", "kill"]
)
@pytest.mark.parametrize("stale_hint", [0, None])
def test_successor_is_found_within_50_ms_of_its_election(election_seconds, failure, stale_hint):
    def get_outcome(member_id, elapsed_seconds):
        leader_id = 2 if elapsed_seconds >= election_seconds else stale_hint
        return failure if member_id == 0 else reply_as_member(member_id, leader_id)

    assert ScriptedGroup(get_outcome).measure_call_seconds() < election_seconds + 0.05


def test_member_that_refuses_slowly_is_polled_less_often():
    def get_outcome(member_id, elapsed_seconds):
        delay_seconds, response = reply_as_member(member_id, 0 if elapsed_seconds > 2 else None)
        return (0.05 if member_id == 1 else delay_seconds), response

    group = ScriptedGroup(get_outcome)
    group.measure_call_seconds()
    assert group.asked_ids.count(1) < group.asked_ids.count(2) / 5


def test_lost_request_is_resent_and_a_long_operation_completes():
    def get_outcome(member_id, elapsed_seconds):
        return reply_as_member(
            member_id, 0, NEVER if elapsed_seconds == 0 else 1.5 * FIRST_ATTEMPT_TIMEOUT_SECONDS
        )

    assert ScriptedGroup(get_outcome).measure_call_seconds() < 2.6 * FIRST_ATTEMPT_TIMEOUT_SECONDS


@pytest.mark.parametrize("hints", [(1, 0, 0), (1, 2, 0), (0, 1, 2), (7, -1, None)], ids=str)
def test_cyclic_or_invalid_hints_are_rate_limited_until_the_timeout(hints):
    group = ScriptedGroup(lambda member_id, _: (0, encode_error(NotLeaderError(hints[member_id]))))
    with pytest.raises(UnavailableError, match=r"within 60 s: 0: member \d is the leader"):
        group.measure_call_seconds(60)
    assert len(group.asked_ids) < 3 * (
        FAST_RETRY_COUNT + BACKOFF_GROWTH_STEP_COUNT + 60 / MAX_BACKOFF_SECONDS
    )


def test_members_with_hints_to_each_other_do_not_hide_the_leader():
    def get_outcome(member_id, elapsed_seconds):
        return reply_as_member(member_id, (1, 0, 2)[member_id])

    assert ScriptedGroup(get_outcome).measure_call_seconds() < 1.1


def test_calls_shorter_than_the_hedge_delay_move_past_a_paused_member():
    group = ScriptedGroup(
        lambda member_id, _: (NEVER, None) if member_id == 0 else reply_as_member(member_id, 2)
    )
    with pytest.raises(UnavailableError, match="0: no reply"):
        group.measure_call_seconds(0.5)
    group.measure_call_seconds(0.5)


@pytest.mark.parametrize("error", [RefusedError("cap"), AuthorizationError("role")], ids=repr)
def test_refusal_is_not_retried(error):
    group = ScriptedGroup(lambda *_: (0, encode_error(error)))
    with pytest.raises(type(error)):
        group.measure_call_seconds()
    assert group.asked_ids == [0]


def test_certificate_failure_is_final_only_at_a_majority():
    failure = (0.001, AuthorizationError("expired"))
    ScriptedGroup(
        lambda member_id, _: reply_as_member(member_id, 1) if member_id else failure
    ).measure_call_seconds()
    with pytest.raises(AuthorizationError):
        ScriptedGroup(lambda *_: failure).measure_call_seconds()
