"""A large pull starts on many connections, and keeps them only on a fast link."""

import pytest

from egressgate.limits import MAX_PULL_RANGE_CHUNK_COUNT, MAX_RANGE_CHUNK_COUNT
from egressgate.transport.pull_window import MAX_PULL_CONNECTION_COUNT, PullWindow
from egressgate.transport.transfer_window import (
    INITIAL_REQUEST_COUNT,
    WINDOW_SECONDS,
)

CHUNK_COUNT = 644  # 84 MB.


def run_window(chunks_per_second: float, window: PullWindow | None = None) -> PullWindow:
    window = window or PullWindow(CHUNK_COUNT)
    for _ in range(100):
        in_flight_count = window.request_count * window.range_length
        window.record_reply(window.range_length, in_flight_count, in_flight_count / chunks_per_second, 500)
    return window


def test_fast_link_keeps_every_connection() -> None:
    window = run_window(100)
    assert (window.request_count, window.range_length) == (MAX_PULL_CONNECTION_COUNT, MAX_RANGE_CHUNK_COUNT)


def test_slow_link_gets_requests_that_end_within_a_proxys_timeout() -> None:
    window = run_window(1)
    assert window.request_count * window.range_length <= WINDOW_SECONDS + 1


def test_small_file_and_failure_give_the_ordinary_start() -> None:
    (window := run_window(100)).record_failure(MAX_RANGE_CHUNK_COUNT)
    for ordinary_window in (window, PullWindow(66)):
        assert (ordinary_window.request_count, ordinary_window.range_length) == (INITIAL_REQUEST_COUNT, 1)


def test_queued_replies_give_few_long_requests() -> None:
    window = run_window(43)  # A site's share of 10 Gbit/s.
    assert window.range_length == MAX_PULL_RANGE_CHUNK_COUNT
    assert WINDOW_SECONDS / 3 <= window.request_count * window.range_length / 43 <= WINDOW_SECONDS


@pytest.mark.parametrize("slow_reply_count", [11, MAX_PULL_CONNECTION_COUNT])
def test_fast_link_recovers_from_slow_first_replies(slow_reply_count: int) -> None:
    window = PullWindow(CHUNK_COUNT)
    for _ in range(slow_reply_count):
        window.record_reply(1, 1, WINDOW_SECONDS + 1, 600)
    assert run_window(100, window).request_count == MAX_PULL_CONNECTION_COUNT


def test_long_requests_shrink_when_the_link_slows() -> None:
    window = run_window(1, run_window(43))
    assert window.request_count * window.range_length <= WINDOW_SECONDS + 1
