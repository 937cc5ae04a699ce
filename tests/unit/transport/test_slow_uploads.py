"""A gate's upload on a link that is very slow, or that loses many packets, in virtual time."""

import asyncio
import math
import random

import pytest

from egressgate.limits import CHUNK_SIZE_BYTES, MAX_DELIVERY_CHUNK_COUNT
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.call_schedule import CallSchedule
from egressgate.transport.chunk_transfer import MAX_TRIAL_LENGTH
from egressgate.transport.group_client import ShardClient
from egressgate.transport.interfaces import RequestProgress, Response
from egressgate.transport.replica_race import RangeRoute, ReplicaRace
from egressgate.transport.rpc import Call, Endpoint
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, MAX_CALL_SECONDS, MIN_BYTES_PER_SECOND
from egressgate.transport.transfer_window import DeliveryPath, DeliveryWindow
from tests.simulation.runtime.loop import get_loop_seconds, run_simulation
from tests.unit.transport.support import Text
from tests.unit.transport.test_replica_race import (
    ADAPTER_CHUNK_COUNT,
    LLM_CHUNK_COUNT,
    URLS,
    Shard,
    compute_link_seconds,
)

SLOW_MBIT = 0.1


def test_first_adapter_on_a_very_slow_link_is_not_cancelled_while_it_moves():
    shard = Shard(SLOW_MBIT)
    assert shard.upload_files(ADAPTER_CHUNK_COUNT) > MAX_CALL_SECONDS
    assert shard.count_sent_chunks() <= ADAPTER_CHUNK_COUNT + 1


def test_call_with_an_adapter_outlasts_its_transfer_on_a_very_slow_link():
    class SlowLink:
        async def send_request(self, _url, request, timeout_seconds):
            request.monitor.read_progress = lambda: RequestProgress(
                0.0, get_loop_seconds() / link_seconds * len(request.body) / MIN_BYTES_PER_SECOND
            )
            await asyncio.sleep(link_seconds)
            assert link_seconds < timeout_seconds
            return Response(200, Call(endpoint, Text("stored"), None).request.body)

    link_seconds = compute_link_seconds(ADAPTER_CHUNK_COUNT + 1, SLOW_MBIT)
    endpoint = Endpoint("/v1/test-chunks", Text, Text, 2**21)
    call = Call(endpoint, Text("a" * ADAPTER_CHUNK_COUNT * CHUNK_SIZE_BYTES), None)
    client = ShardClient(SlowLink(), URLS, None, fails_fast=True)
    reply = client.send_call(call, CALL_TIMEOUT_SECONDS, route=RangeRoute(URLS, is_raced=True))
    assert run_simulation(reply) == Text("stored")


def start_call(history, now):
    """Return a function that reports the first attempt's progress, and returns the number of attempts."""

    def report_progress(time, transfer_seconds, loss_time, is_lossy=False):
        progress = RequestProgress(now, transfer_seconds, loss_time=loss_time, is_lossy=is_lossy)
        schedule.record_progress(attempt, progress)
        schedule.mark_overdue_attempts(time, is_stall_confirmed=True)
        schedule.start_due_attempts(time)
        return len(schedule.running)

    schedule = CallSchedule(history, list(map(Candidate, URLS)), math.inf, chunk_seconds=6, is_raced=True)
    (attempt,) = schedule.start_due_attempts(now)
    return report_progress


@pytest.mark.parametrize(
    ("has_recovered", "start_time", "expected_count"), [(True, 5, 1), (False, 5, 2), (True, 100, 2)]
)
def test_silent_range_gets_its_copy_later_while_lost_ranges_recover(
    has_recovered, start_time, expected_count
):
    report_progress = start_call(history := CallHistory(random.Random(0)), 0)
    assert report_progress(1.5, 0.1, 0.3) == 2
    report_progress(2, *((0.2, 2.2) if has_recovered else (0.1, 0.3)))
    report_progress = start_call(history, start_time)
    assert report_progress(start_time + 2, 0.1, start_time + 0.3) == expected_count
    assert report_progress(start_time + 7, 0.1, start_time + 0.3) == 2


@pytest.mark.parametrize(("has_recovered", "is_repeated"), [(True, False), (False, True)])
def test_range_that_has_recovered_from_lost_packets_is_not_repeated_after_a_lucky_trial(
    has_recovered, is_repeated
):
    race = ReplicaRace(URLS, 0.02, 0)
    route = race.start_request(5, 0)
    route.monitor.read_progress = lambda: RequestProgress(0, 0.1, is_acknowledged=False, loss_time=0.3)
    for now in (0.1, 1.5):
        race.read_progress(now)
    assert race.needs_trial(0, 1.5)
    trial = race.start_request(5, 1.5, is_trial=True)
    if has_recovered:
        route.monitor.read_progress = lambda: RequestProgress(0, 0.5, is_acknowledged=False, loss_time=2.2)
    race.read_progress(2)
    race.record_reply(trial, 2.5)
    assert (race.list_overtaken_routes(5) == [route]) == is_repeated


@pytest.mark.parametrize(("is_lossy", "expected_count"), [(True, 1), (False, 2)])
def test_range_that_falls_silent_in_mid_transfer_is_repeated_soon_unless_its_link_is_lossy(
    is_lossy, expected_count
):
    report_progress = start_call(CallHistory(random.Random(0)), 0)
    assert report_progress(2.9, 2.0, 2.6, is_lossy) == 1
    assert report_progress(3.2, 2.0, 2.6, is_lossy) == expected_count


@pytest.mark.parametrize(("transfer_seconds", "needs_new_connection"), [(0.0, True), (1.0, False)])
def test_range_that_is_lost_in_mid_transfer_moves_to_an_open_connection(
    transfer_seconds, needs_new_connection
):
    candidates = list(map(Candidate, URLS))
    schedule = CallSchedule(
        CallHistory(random.Random(0)), candidates, math.inf, chunk_seconds=6, is_raced=True
    )
    (attempt,) = schedule.start_due_attempts(0)
    progress = RequestProgress(0, transfer_seconds, is_acknowledged=False, loss_time=1.2)
    schedule.record_progress(attempt, progress)
    schedule.mark_overdue_attempts(3, is_stall_confirmed=True)
    (repeat,) = schedule.start_due_attempts(3)
    assert (repeat.candidate, repeat.needs_new_connection) == (candidates[1], needs_new_connection)


def test_range_that_trickles_after_a_congestion_gets_another_trial():
    race = ReplicaRace(URLS, 0.02, 0)
    route = race.start_request(8, 0)
    for now, transfer_seconds, loss_time in ((1.5, 0.1, 0.3), (2, 0.5, 2.2)):
        progress = RequestProgress(0, transfer_seconds, is_acknowledged=False, loss_time=loss_time)
        route.monitor.read_progress = lambda progress=progress: progress
        race.read_progress(now)
    race.record_reply(race.start_request(1, 25, is_trial=True), 28)
    assert race.list_overtaken_routes(32) == []
    assert [race.needs_trial(0, now) for now in (30, 32)] == [False, True]


def test_call_polls_a_silent_range_on_a_lossy_link():
    candidates = list(map(Candidate, URLS))
    schedule = CallSchedule(
        CallHistory(random.Random(0)), candidates, math.inf, chunk_seconds=6, is_raced=True
    )
    (attempt,) = schedule.start_due_attempts(0)
    schedule.record_progress(attempt, RequestProgress(0, 0.1, loss_time=0.3, is_lossy=True))
    schedule.mark_overdue_attempts(2, is_stall_confirmed=True)
    assert schedule.get_retry_time(2) <= 2.5


@pytest.mark.parametrize("is_lossy", [True, False])
def test_silent_range_on_a_lossy_link_gets_its_trial_later(is_lossy):
    race = ReplicaRace(URLS, 0.02, 0)
    route = race.start_request(8, 0)
    route.monitor.read_progress = lambda: RequestProgress(0, 0.1, is_acknowledged=False, is_lossy=is_lossy)
    race.read_progress(0.1)
    assert [race.needs_trial(0, now) for now in (1.5, 5)] == [not is_lossy, True]


@pytest.mark.parametrize(("heartbeat_seconds", "is_blocked"), [(0.0, True), (0.5, False)])
def test_range_that_has_reached_a_hung_replica_is_not_blamed_on_a_proxy(heartbeat_seconds, is_blocked):
    race = ReplicaRace(URLS, 0.02, 0)
    route = race.start_request(8, 0)
    route.monitor.read_progress = lambda: RequestProgress(0, 0.1, heartbeat_seconds=heartbeat_seconds)
    race.read_progress(0.1)
    assert race.is_blocked(route, 10) == is_blocked


@pytest.mark.parametrize(("round_trip_seconds", "expected_count"), [(0.02, 2), (0.25, 4)])
def test_file_of_16_mib_gets_further_connections_only_on_a_distant_path(round_trip_seconds, expected_count):
    assert DeliveryPath(round_trip_seconds).count_connections(128) == expected_count


@pytest.mark.parametrize(("latency_seconds", "expected_count"), [(0.4, 4), (0.8, 2)])
def test_upload_goes_on_with_two_requests_once_one_takes_half_a_second(latency_seconds, expected_count):
    window = DeliveryWindow(DeliveryPath(0.02), [LLM_CHUNK_COUNT], MAX_DELIVERY_CHUNK_COUNT)
    for _ in range(6):
        range_length = window.range_length
        window.record_reply(range_length, range_length * window.request_count, latency_seconds, 100)
    assert window.request_count == expected_count


@pytest.mark.parametrize(("mbit", "expected_count"), [(30, 4), (4, 2)])
def test_distant_upload_keeps_four_requests_unless_its_link_is_slow(mbit, expected_count):
    window = DeliveryWindow(DeliveryPath(0.25), [LLM_CHUNK_COUNT], MAX_DELIVERY_CHUNK_COUNT)
    for _ in range(12):
        chunk_count = window.range_length * window.request_count
        window.record_reply(
            window.range_length, chunk_count, 1 + compute_link_seconds(chunk_count, mbit), 200
        )
    assert window.request_count == expected_count


@pytest.mark.parametrize(("mbit", "min_length", "max_length"), [(100, 20, 20), (4, 1, 4)])
def test_next_upload_starts_with_the_window_of_the_previous_one(mbit, min_length, max_length):
    (shard := Shard(mbit, 0.25)).upload_files(LLM_CHUNK_COUNT)
    shard.upload_files(LLM_CHUNK_COUNT)
    assert min_length <= len(shard.requests[0][2]) <= max_length
    assert shard.max_window_chunk_count <= LLM_CHUNK_COUNT / 4 + MAX_TRIAL_LENGTH


def test_upload_whose_link_has_become_slow_sends_one_copy():
    (shard := Shard(1000, 0.25)).upload_files(chunk_count := 3 * LLM_CHUNK_COUNT)
    shard.mbit = 4
    assert shard.upload_files(chunk_count) < 1.1 * compute_link_seconds(chunk_count, 4)
    assert shard.count_sent_chunks() <= chunk_count + 1
    assert shard.max_request_seconds < MAX_CALL_SECONDS / 2


@pytest.mark.parametrize(("has_other_reply", "expected_url"), [(True, "a"), (False, "b")])
def test_repeated_range_moves_the_upload_only_from_a_replica_that_is_silent(has_other_reply, expected_url):
    race = ReplicaRace(URLS, 0.25, 0)
    lost, other = race.start_request(20, 0), race.start_request(20, 0)
    for url, send_time in (("a", 0), ("b", 2)):
        lost.url, lost.monitor.read_progress = url, lambda time=send_time: RequestProgress(time, 0.1)
        race.read_progress(send_time + 0.1)
    if has_other_reply:
        race.record_reply(other, 3)
    race.record_reply(lost, 5)
    assert (race.get_preferred_url(), lost.is_repeated, other.is_repeated) == (expected_url, True, False)
