"""Exponential backoff with jitter, for a leader's tasks that repeat a step until it succeeds."""

import asyncio
import logging
import random
from collections.abc import Awaitable, Callable

from egressgate.errors import EgressGateError, NotLeaderError, UnavailableError

_MIN_BACKOFF_SECONDS = 0.02
# The backoff doubles up to 1 s. An outage that lasts for this many failures is long, and gets the maximum.
LONG_OUTAGE_FAILURE_COUNT = 60
_MAX_BACKOFF_SECONDS = 5.0

logger = logging.getLogger(__name__)


class Backoff:
    def __init__(self, random_source: random.Random, failure_count: int = 0) -> None:
        self.delay_reason: str | None = None  # Why the last attempt failed.
        self._random = random_source
        self._failure_count = failure_count

    def reset_delay(self) -> None:
        self._failure_count, self.delay_reason = 0, None

    async def wait_after_failure(self) -> None:
        self._failure_count += 1
        seconds = _MAX_BACKOFF_SECONDS
        if self._failure_count < LONG_OUTAGE_FAILURE_COUNT:
            seconds = min(1.0, _MIN_BACKOFF_SECONDS * 2.0 ** (self._failure_count - 1))
        await asyncio.sleep(seconds * self._random.uniform(0.5, 1.0))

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
