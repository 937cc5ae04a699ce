"""The leader's estimate of the time on which the replicas and the witnesses agree."""

import asyncio
from collections.abc import Callable

_MAX_CLOCK_STEP_SECONDS = 2.0


class LogClock:
    """Extrapolates the last agreed time with the monotonic clock. The local wall clock never sets it."""

    def __init__(self, get_time_seconds: Callable[[], float], max_age_seconds: float) -> None:
        self._get_time_seconds = get_time_seconds
        self._max_age_seconds = max_age_seconds
        self._agreed_seconds: int | None = None
        self._monotonic_seconds = self._wall_offset_seconds = 0.0

    def read_wall_offset(self) -> float:
        """Return the wall clock's lead over the monotonic clock, in seconds."""
        return self._get_time_seconds() - asyncio.get_running_loop().time()

    def record_time(self, agreed_seconds: int | None, wall_offset_seconds: float) -> None:
        """Record a round's time, or None if its timestamps disagreed, and the offset at the round's start."""
        self._agreed_seconds = agreed_seconds
        self._monotonic_seconds = asyncio.get_running_loop().time()
        self._wall_offset_seconds = wall_offset_seconds

    def discard_time(self) -> None:
        self._agreed_seconds = None

    def estimate_time(self) -> int | None:
        """Return None if the last agreement is too old, or if the wall clock has jumped since."""
        age_seconds = asyncio.get_running_loop().time() - self._monotonic_seconds
        step_seconds = abs(self.read_wall_offset() - self._wall_offset_seconds)
        if (
            self._agreed_seconds is None
            or age_seconds > self._max_age_seconds
            or step_seconds > _MAX_CLOCK_STEP_SECONDS
        ):
            return None
        return self._agreed_seconds + int(age_seconds)
