"""The level at which a node logs an exception that nothing has read."""

import asyncio
import contextlib
import errno
import logging

import pytest

from egressgate.node.logs import log_loop_exception


def add_traceback(exception: Exception) -> Exception:
    with contextlib.suppress(Exception):
        raise exception
    return exception


@pytest.mark.parametrize(
    ("source", "exception", "expected_level"),
    [
        ("future", ConnectionResetError(), logging.INFO),
        ("future", ConnectionResetError(errno.ECONNRESET, "Connection reset by peer"), logging.INFO),
        ("future", ConnectionResetError("the server closed the connection"), logging.ERROR),
        ("future", add_traceback(BrokenPipeError(errno.EPIPE, "Broken pipe")), logging.ERROR),
        ("future", KeyError(), logging.ERROR),
        ("task", ConnectionResetError(), logging.ERROR),
        ("callback", ConnectionResetError(), logging.ERROR),
    ],
)
def test_only_the_reset_of_an_abandoned_connection_is_not_an_error(
    caplog: pytest.LogCaptureFixture, source: str, exception: Exception, expected_level: int
) -> None:
    async def report_exception() -> None:
        loop = asyncio.get_running_loop()
        future = {"future": loop.create_future(), "task": asyncio.current_task()}.get(source)
        log_loop_exception(loop, {"message": "unread", "exception": exception, "future": future})

    with caplog.at_level(logging.INFO, "egressgate.node.logs"):
        asyncio.run(report_exception())
    assert [record.levelno for record in caplog.records] == [expected_level]
