"""HTTP 413, 429 and `Retry-After`, in virtual time."""

import asyncio
import contextlib
import itertools
import random

import pytest

from egressgate.transport.interfaces import Request, Response
from egressgate.transport.throttling import (
    JITTER_FRACTION,
    RequestTooLargeError,
    Throttle,
    ThrottledError,
    parse_retry_after,
)
from egressgate.transport.timing import MAX_RETRY_AFTER_SECONDS
from tests.simulation.runtime.loop import run_simulation


@pytest.mark.parametrize(
    ("value", "expected_seconds"),
    [
        ("60", 60),
        ("9" * 5000, MAX_RETRY_AFTER_SECONDS),
        ("Sun, 06 Nov 1994 08:51:00 GMT", 120),
        ("Sunday, 06-Nov-94 08:51:00 GMT", 120),
        ("Sun Nov  6 08:51:00 1994", 120),
        ("Mon, 07 Nov 1994 08:49:00 GMT", MAX_RETRY_AFTER_SECONDS),
        *((value, 0) for value in ("Sun, 06 Nov 1994 08:00:00 GMT", "", "-5", "1.5", "nan", "soon", "²")),
    ],
    ids=lambda value: str(value)[:30],
)
def test_retry_after_is_parsed_and_bounded(value: str, expected_seconds: float) -> None:
    headers = {"retry-after": value, "date": "Sun, 06 Nov 1994 08:49:00 GMT"}
    assert parse_retry_after(headers) == expected_seconds


class ScriptedServer:
    def __init__(self, response: Response) -> None:
        self.response = response
        self.request_times: list[float] = []
        self._throttle = Throttle(random.Random(0))

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        self.request_times.append(asyncio.get_running_loop().time())
        return self.response

    async def send_body(self, size_bytes: int, url: str = "a") -> int:
        return (
            await self._throttle.send_request(self, url, Request("POST", "/", bytes(size_bytes)), 1)
        ).status


@pytest.mark.parametrize(
    ("response", "expected_gaps_seconds"),
    [
        (Response(429), [1, 2, 4, 8, 16, 32, 60, 60]),
        (Response(413), [1, 2, 4, 8, 16, 32, 60, 60]),
        (Response(429, b"", {"retry-after": "90"}), [90, 90]),
        (Response(503, b"", {"retry-after": "90"}), [90, 90]),
    ],
)
def test_requests_pause_after_a_refusal(response: Response, expected_gaps_seconds: list[int]) -> None:
    async def run() -> None:
        while len(server.request_times) <= len(expected_gaps_seconds):
            with contextlib.suppress(ThrottledError):
                await server.send_body(10)
            await asyncio.sleep(0.1)

    server = ScriptedServer(response)
    run_simulation(run())
    for (start, end), expected in zip(
        itertools.pairwise(server.request_times), expected_gaps_seconds, strict=True
    ):
        assert expected <= end - start <= expected * (1 + JITTER_FRACTION) + 0.11


def test_413_pauses_neither_smaller_bodies_nor_other_servers() -> None:
    async def run() -> None:
        server = ScriptedServer(Response(413))
        with pytest.raises(RequestTooLargeError, match="100 bytes"):
            await server.send_body(100)
        server.response = Response(503)
        assert [await server.send_body(99), await server.send_body(100, "b")] == [503, 503]
        with pytest.raises(RequestTooLargeError):
            await server.send_body(101)
        assert len(server.request_times) == 3

    run_simulation(run())
