"""Repeats a read whose answer is overdue, because a store's slowest requests take 100 times the median."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

Result = TypeVar("Result")

_INITIAL_LATENCY_SECONDS, _MIN_DELAY_SECONDS = 0.05, 0.05
_DELAY_FACTOR, _SMOOTHING_FACTOR = 3, 1 / 16
_MAX_ATTEMPT_COUNT = 3
_MAX_CONCURRENT_HEDGE_COUNT = 16  # Bounds the load that is added to a store that is throttling or down.


class Hedger:
    """Keeps the mean latency of one kind of request. It belongs to one event loop."""

    def __init__(self, late_hedge_seconds: float = math.inf) -> None:
        """A request that has no answer after `late_hedge_seconds` gets one further attempt."""
        self._late_hedge_seconds = late_hedge_seconds
        self._latency_seconds = _INITIAL_LATENCY_SECONDS
        self._hedge_count = 0

    async def run_request(
        self, start_attempt: Callable[[], Awaitable[Result]], min_delay_seconds: float = _MIN_DELAY_SECONDS
    ) -> Result:
        """Return or raise the outcome of the attempt that ends first. An overdue attempt keeps running."""
        start_seconds, attempts = time.monotonic(), [asyncio.ensure_future(start_attempt())]
        delay_seconds = max(min_delay_seconds, _DELAY_FACTOR * self._latency_seconds)
        try:
            while True:  # The client's own timeouts end each attempt.
                done, _ = await asyncio.wait(attempts, timeout=delay_seconds, return_when="FIRST_COMPLETED")
                if done:
                    elapsed_seconds = time.monotonic() - start_seconds
                    self._latency_seconds += _SMOOTHING_FACTOR * (elapsed_seconds - self._latency_seconds)
                    return done.pop().result()
                is_late = time.monotonic() - start_seconds >= self._late_hedge_seconds
                max_attempt_count = _MAX_ATTEMPT_COUNT + is_late
                if len(attempts) < max_attempt_count and self._hedge_count < _MAX_CONCURRENT_HEDGE_COUNT:
                    attempts.append(asyncio.ensure_future(start_attempt()))
                    self._hedge_count += 1
                    delay_seconds *= 2
        finally:
            self._hedge_count -= len(attempts) - 1
            for attempt in attempts:
                if not attempt.cancel() and not attempt.cancelled():
                    attempt.exception()  # Otherwise asyncio logs it, with the URL and its token.
