"""Starts further attempts of a request that an object store holds, as when one of its machines is silent."""

import asyncio
import statistics
from collections import deque
from collections.abc import Awaitable, Callable

from egressgate.shard.timing import MIN_STORE_HEDGE_SECONDS
from egressgate.transport.interfaces import Result

_LATENCY_FACTOR = 4
_LATENCY_SAMPLE_COUNT = 16
_FIXED_COST_BYTES = 2**20  # A request costs a store about as much as this many further bytes.
_MAX_ATTEMPT_COUNT = 3  # In flight for one request. A further hedge replaces the oldest one.
# A hedge costs one credit. On an overloaded store hedges seldom win, so they add little to its load.
_MAX_CREDIT = 8.0
_CREDIT_FOR_WINNING_HEDGE, _CREDIT_PER_SECOND = 3.0, 1.0


class RequestHedger:
    """For requests of one kind."""

    def __init__(self) -> None:
        self._seconds_per_byte = deque([0.0], _LATENCY_SAMPLE_COUNT)
        self._credit, self._credit_time = _MAX_CREDIT, 0.0

    async def run_request(
        self, start_attempt: Callable[[], Awaitable[Result]], size_bytes: int = 0
    ) -> Result:
        """Return the first result. No attempt starts after a failure, and the last failure is raised."""
        loop, first_attempt = asyncio.get_running_loop(), asyncio.ensure_future(start_attempt())
        start_times, has_failed = {first_attempt: loop.time()}, False
        cost_bytes = _FIXED_COST_BYTES + size_bytes
        try:
            while True:
                delay_seconds = self._get_delay_seconds(cost_bytes)
                await asyncio.wait(start_times, timeout=delay_seconds, return_when=asyncio.FIRST_COMPLETED)
                for attempt in [attempt for attempt in start_times if attempt.done()]:
                    start_time = start_times.pop(attempt)
                    if attempt.exception() is None:
                        self._seconds_per_byte.append((loop.time() - start_time) / cost_bytes)
                        self._credit += 0 if attempt is first_attempt else _CREDIT_FOR_WINNING_HEDGE
                    if attempt.exception() is None or not start_times:
                        return attempt.result()
                    has_failed = True
                # The store may have become slower meanwhile.
                is_overdue = loop.time() - max(start_times.values()) > self._get_delay_seconds(cost_bytes) / 2
                if is_overdue and not has_failed and self._spend_credit(loop.time()):
                    if len(start_times) == _MAX_ATTEMPT_COUNT:
                        (oldest_hedge := list(start_times)[1]).cancel()
                        del start_times[oldest_hedge]
                    start_times[asyncio.ensure_future(start_attempt())] = loop.time()
        finally:
            for attempt in start_times:
                if not (attempt.cancel() or attempt.cancelled()):
                    attempt.exception()

    def _get_delay_seconds(self, cost_bytes: int) -> float:
        expected_seconds = cost_bytes * statistics.median_high(self._seconds_per_byte)
        return max(MIN_STORE_HEDGE_SECONDS, _LATENCY_FACTOR * expected_seconds)

    def _spend_credit(self, now: float) -> bool:
        credit = min(self._credit + (now - self._credit_time) * _CREDIT_PER_SECOND, _MAX_CREDIT)
        self._credit, self._credit_time = credit - (credit >= 1), now
        return credit >= 1
