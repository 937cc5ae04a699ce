import pytest

from egressgate.transport.refusal_log import INTERVAL_SECONDS, MAX_LINE_COUNT, RefusalLog


def test_lines_are_bounded_and_the_next_one_counts_those_omitted(caplog: pytest.LogCaptureFixture) -> None:
    times = iter([0.0] * 500 + [INTERVAL_SECONDS])
    log = RefusalLog(times.__next__)
    for _ in range(501):
        log.record_refusal("expired")
    omitted_counts = [vars(record)["omitted_count"] for record in caplog.records]
    assert (omitted_counts, log.refusal_count) == ([0] * MAX_LINE_COUNT + [500 - MAX_LINE_COUNT], 501)
