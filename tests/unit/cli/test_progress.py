"""A long transfer shows one line on a terminal, and nothing anywhere else."""

import sys

import pytest

from egressgate.cli.progress import MIN_TOTAL_BYTES, display_progress
from egressgate.transport.progress import report_progress


@pytest.mark.parametrize("is_terminal", [False, True])
def test_line_follows_each_percent_and_is_erased(
    capsys: pytest.CaptureFixture[str], monkeypatch: pytest.MonkeyPatch, is_terminal: bool
) -> None:
    monkeypatch.setattr(sys.stderr, "isatty", lambda: is_terminal)
    with display_progress():
        report_progress("Small", 1, MIN_TOTAL_BYTES - 1)
        for done_bytes in (MIN_TOTAL_BYTES // 2, MIN_TOTAL_BYTES // 2 + 1):
            report_progress("Reading", done_bytes, MIN_TOTAL_BYTES)
    report_progress("Later", 1, MIN_TOTAL_BYTES)
    assert capsys.readouterr() == ("", "\x1b[KReading: 50% of 8 MiB\r\x1b[K\r" if is_terminal else "")
