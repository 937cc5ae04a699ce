"""Exponential backoff with jitter, for a leader's tasks that repeat a step until it succeeds."""

import asyncio
import logging
import random
from collections.abc import Awaitable, Callable

from egressgate.errors import EgressGateError, NotLeaderError, UnavailableError
from egressgate.transport.timing import draw_backoff_seconds

logger = logging.getLogger(__name__)


class Backoff:
    def __init__(
        self,
        random_source: random.Random,
        failure_count: int = 0,
        sleep: Callable[[float], Awaitable[object]] = asyncio.sleep,
    ) -> None:
        self.delay_reason: str | None = None  # Why the last attempt failed.
        self._random = random_source
        self._sleep = sleep
        self._failure_count = failure_count

    def reset_delay(self) -> None:
        self._failure_count, self.delay_reason = 0, None

    def reset_failure_count(self) -> None:
        """Start again from the shortest delay. `delay_reason` stays."""
        self._failure_count = 0

    async def wait_after_failure(self) -> None:
        self._failure_count += 1
        await self._sleep(draw_backoff_seconds(self._failure_count, self._random))

    async def run_attempt(
        self,
        step: Callable[[], Awaitable[object]],
        retried_type: type[EgressGateError] = UnavailableError,
        reason_prefix: str = "",
    ) -> bool:
        """Return whether `step` succeeded, after the backoff if it did not. `NotLeaderError` propagates."""
        try:
            await step()
        except NotLeaderError:
            raise
        except retried_type as error:
            if (reason := f"{reason_prefix}{error}") != self.delay_reason:
                logger.warning("%s", reason)
            self.delay_reason = reason
            await self.wait_after_failure()
            return False
        self.reset_delay()
        return True
