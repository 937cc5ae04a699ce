"""Leader discovery on a virtual clock, so each time below is exact and independent of the machine."""

import asyncio

import msgspec
import pytest

from egressgate.errors import AuthorizationError, NotLeaderError, RefusedError, UnavailableError
from egressgate.transport.error_body import encode_error
from egressgate.transport.group_client import GroupClient
from egressgate.transport.interfaces import Response
from egressgate.transport.timing import MAX_BACKOFF_SECONDS, MIN_OVERDUE_SECONDS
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


def test_timely_reply_involves_no_other_member():
    group = ScriptedGroup(lambda member_id, _: reply_as_member(member_id, 0, 0.99 * MIN_OVERDUE_SECONDS))
    group.measure_call_seconds()
    assert group.asked_ids == [0]


def test_overdue_attempt_keeps_running_and_its_repeats_become_rarer():
    group = ScriptedGroup(lambda member_id, _: reply_as_member(member_id, 0, 5))
    assert group.measure_call_seconds() == pytest.approx(5)
    assert group.asked_ids.count(0) <= 7


@pytest.mark.parametrize("election_seconds", [1.0, 1.13, 1.5, 2.0])
@pytest.mark.parametrize(
    "failure", [(NEVER, None), (0.001, UnavailableError("refused"))], ids=["pause", "kill"]
)
@pytest.mark.parametrize("stale_hint", [0, None])
def test_successor_is_found_soon_by_members_that_do_not_forward(election_seconds, failure, stale_hint):
    def get_outcome(member_id, elapsed_seconds):
        leader_id = 2 if elapsed_seconds >= election_seconds else stale_hint
        return failure if member_id == 0 else reply_as_member(member_id, leader_id)

    assert ScriptedGroup(get_outcome).measure_call_seconds() < election_seconds + MAX_BACKOFF_SECONDS


def test_lost_request_is_resent_and_a_long_operation_completes():
    def get_outcome(member_id, elapsed_seconds):
        return reply_as_member(member_id, 0, NEVER if elapsed_seconds == 0 else 18)

    assert ScriptedGroup(get_outcome).measure_call_seconds() < 18 + 2 * MIN_OVERDUE_SECONDS


@pytest.mark.parametrize("hints", [(1, 0, 0), (1, 2, 0), (0, 1, 2), (7, -1, None)], ids=str)
def test_cyclic_or_invalid_hints_are_rate_limited_until_the_timeout(hints):
    group = ScriptedGroup(lambda member_id, _: (0, encode_error(NotLeaderError(hints[member_id]))))
    with pytest.raises(UnavailableError, match=r"within 60 s: 0: member \d is the leader"):
        group.measure_call_seconds(60)
    assert len(group.asked_ids) < 3 * (BACKOFF_GROWTH_STEP_COUNT + 60 / (0.7 * MAX_BACKOFF_SECONDS))


def test_members_with_hints_to_each_other_do_not_hide_the_leader():
    def get_outcome(member_id, elapsed_seconds):
        return reply_as_member(member_id, (1, 0, 2)[member_id])

    assert ScriptedGroup(get_outcome).measure_call_seconds() < 1.1


def test_calls_shorter_than_the_hedge_delay_move_past_a_paused_member():
    group = ScriptedGroup(
        lambda member_id, _: (NEVER, None) if member_id == 0 else reply_as_member(member_id, 2)
    )
    with pytest.raises(UnavailableError, match="0: no reply"):
        group.measure_call_seconds(MIN_OVERDUE_SECONDS / 2)
    group.measure_call_seconds(MIN_OVERDUE_SECONDS / 2)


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


def test_overdue_leader_brings_the_request_to_every_follower_at_once():
    group = ScriptedGroup(lambda member_id, _: (0.1, REPLY) if member_id else (NEVER, None))
    assert group.measure_call_seconds() == pytest.approx(MIN_OVERDUE_SECONDS + 0.1, abs=0.002)
    assert group.measure_call_seconds() == pytest.approx(0.1)
    assert group.asked_ids == [0, 1, 2, 1]
