"""A pull's requests are as long as its link allows, and a distant site starts on more connections."""

import pytest

from egressgate.limits import MAX_PULL_RANGE_CHUNK_COUNT
from egressgate.transport.pull_window import (
    EFFICIENT_RANGE_LENGTH,
    MAX_PULL_CONNECTION_COUNT,
    PullWindow,
)
from egressgate.transport.transfer_window import FAST_REQUEST_COUNT, INITIAL_REQUEST_COUNT, WINDOW_SECONDS

CHUNK_COUNT = 644  # 84 MB.
UNSENT_COUNT = CHUNK_COUNT - 4 * MAX_PULL_RANGE_CHUNK_COUNT
DISTANT_SECONDS, NEAR_SECONDS = 0.25, 0.02


def run_window(chunks_per_second: float, window: PullWindow | None = None) -> PullWindow:
    window = window or PullWindow(CHUNK_COUNT, DISTANT_SECONDS)
    for _ in range(100):
        in_flight_count = window.request_count * window.range_length
        latency_seconds = in_flight_count / chunks_per_second + window._round_trip_seconds
        window.record_reply(window.range_length, in_flight_count, latency_seconds, UNSENT_COUNT)
    return window


def test_fast_distant_link_keeps_every_connection() -> None:
    window = run_window(300)
    assert window.request_count == MAX_PULL_CONNECTION_COUNT and window.range_length > EFFICIENT_RANGE_LENGTH


def test_full_distant_link_gets_fewer_connections_but_enough_to_stay_busy() -> None:
    window = PullWindow(CHUNK_COUNT, DISTANT_SECONDS)
    for _ in range(MAX_PULL_CONNECTION_COUNT):  # They started together, and end together, at 30 Mbit/s.
        window.record_reply(4, 4 * MAX_PULL_CONNECTION_COUNT, 2.5, UNSENT_COUNT)
    assert (window.request_count, window.range_length) == (12, 4)


def test_slow_link_gets_requests_that_end_within_a_proxys_timeout() -> None:
    window = run_window(1)
    assert window.request_count * window.range_length <= WINDOW_SECONDS + 1


def test_small_file_and_repeated_failures_give_the_ordinary_start() -> None:
    (window := run_window(300)).record_failure(EFFICIENT_RANGE_LENGTH)
    assert (window.request_count, window.range_length) == (MAX_PULL_CONNECTION_COUNT - 1, 4)
    for _ in range(MAX_PULL_CONNECTION_COUNT):
        window.record_failure(window.range_length)
    for ordinary_window in (window, PullWindow(32, DISTANT_SECONDS)):
        assert (ordinary_window.request_count, ordinary_window.range_length) == (INITIAL_REQUEST_COUNT, 1)


@pytest.mark.parametrize("round_trip_seconds", [0.0, NEAR_SECONDS])
def test_near_site_and_one_behind_a_proxy_make_few_long_requests(round_trip_seconds: float) -> None:
    assert (window := PullWindow(CHUNK_COUNT, round_trip_seconds)).request_count == FAST_REQUEST_COUNT
    assert run_window(45, window).range_length == MAX_PULL_RANGE_CHUNK_COUNT  # A site's share of 10 Gbit/s.
    assert WINDOW_SECONDS / 3 <= window.request_count * window.range_length / 45 <= WINDOW_SECONDS


@pytest.mark.parametrize("slow_reply_count", [11, MAX_PULL_CONNECTION_COUNT])
def test_fast_link_recovers_from_slow_first_replies(slow_reply_count: int) -> None:
    window = PullWindow(CHUNK_COUNT, DISTANT_SECONDS)
    for _ in range(slow_reply_count):
        window.record_reply(1, 1, WINDOW_SECONDS + 1, 600)
    assert run_window(300, window).request_count == MAX_PULL_CONNECTION_COUNT


def test_long_requests_shrink_when_the_link_slows() -> None:
    window = run_window(1, run_window(43))
    assert window.request_count * window.range_length <= WINDOW_SECONDS + 1


def test_range_ends_at_a_multiple_of_the_full_length() -> None:
    full_length = (window := run_window(300)).range_length
    window.record_reply(full_length, 100, 1.0, UNSENT_COUNT - 3)
    assert window.range_length == full_length - 3


def test_fast_link_regains_its_connections_after_failures_have_shortened_its_ranges() -> None:
    window = PullWindow(CHUNK_COUNT, DISTANT_SECONDS)
    for _ in range(MAX_PULL_CONNECTION_COUNT):
        window.record_failure(EFFICIENT_RANGE_LENGTH)
    assert (run_window(300, window).request_count, window.range_length) == (MAX_PULL_CONNECTION_COUNT, 4)


def test_distant_site_regains_connections_while_its_replies_still_queue() -> None:
    assert (window := run_window(4)).request_count < FAST_REQUEST_COUNT
    assert run_window(15, window).request_count > MAX_PULL_CONNECTION_COUNT // 2


def test_failure_of_a_length_that_has_arrived_before_does_not_limit_later_ranges() -> None:
    full_length = (window := run_window(300)).range_length
    window.record_failure(full_length)
    assert run_window(300, window).range_length == full_length
