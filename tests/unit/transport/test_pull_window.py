"""A large pull starts on many connections, and keeps them only on a fast link."""

from egressgate.limits import MAX_RANGE_CHUNK_COUNT
from egressgate.transport.transfer_window import (
    INITIAL_REQUEST_COUNT,
    MAX_PULL_CONNECTION_COUNT,
    WINDOW_SECONDS,
    PullWindow,
)

CHUNK_COUNT = 644  # 84 MB.


def run_window(chunks_per_second: float) -> PullWindow:
    window = PullWindow(CHUNK_COUNT)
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
