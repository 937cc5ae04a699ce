"""Times transfers and disk operations, and schedules their comparisons with other members."""

import asyncio
import contextlib
import math
from collections.abc import Iterator
from dataclasses import dataclass

# Each replacement multiplies the next first check's delay by this. So work ends even if every verdict errs.
HOLD_DOWN_FACTOR = 4
# The factor is reset after this time without a replacement, plus the delay that it causes.
HOLD_DOWN_SECONDS = 60.0


@dataclass(slots=True, eq=False)
class Work:
    size_bytes: int
    start_time: float
    check_time: float

    def get_elapsed_seconds(self) -> float:
        return asyncio.get_running_loop().time() - self.start_time


class WorkMonitor:
    """Unfinished work is checked after `first_check_seconds`, and again whenever its age has doubled."""

    def __init__(self, first_check_seconds: float) -> None:
        self.pending: list[Work] = []  # The oldest first.
        self._first_check_seconds = first_check_seconds
        self._has_work = asyncio.Event()
        self._hold_down_factor = 1
        self._hold_down_end_time = -math.inf

    def get_first_check_seconds(self) -> float:
        if asyncio.get_running_loop().time() >= self._hold_down_end_time:
            self._hold_down_factor = 1
        return self._hold_down_factor * self._first_check_seconds

    def start_work(self, size_bytes: int, extra_delay_seconds: float = 0.0) -> Work:
        now, delay_seconds = (
            asyncio.get_running_loop().time(),
            self.get_first_check_seconds() + extra_delay_seconds,
        )
        self.pending.append(work := Work(size_bytes, now, now + delay_seconds))
        self._has_work.set()
        return work

    def finish_work(self, work: Work) -> None:
        self.pending.remove(work)

    @contextlib.contextmanager
    def track_work(self, size_bytes: int, extra_delay_seconds: float = 0.0) -> Iterator[Work]:
        work = self.start_work(size_bytes, extra_delay_seconds)
        try:
            yield work
        finally:
            self.finish_work(work)

    def count_pending_bytes(self) -> int:
        return sum(work.size_bytes for work in self.pending)

    async def wait_for_overdue_work(self) -> Work:
        """Return the oldest work that is due for a check. That check covers all other overdue work."""
        loop = asyncio.get_running_loop()
        while True:
            while not self.pending:
                self._has_work.clear()
                await self._has_work.wait()
            due_time = min(
                loop.time() + self._first_check_seconds, *(each.check_time for each in self.pending)
            )
            await asyncio.sleep(due_time - loop.time())
            now = max(loop.time(), due_time)
            overdue = [work for work in self.pending if work.check_time <= now]
            for work in overdue:
                work.check_time = 2 * now - work.start_time
            if overdue:
                return overdue[0]

    def record_replacement(self) -> None:
        self._hold_down_factor *= HOLD_DOWN_FACTOR
        hold_down_seconds = HOLD_DOWN_SECONDS + self._hold_down_factor * self._first_check_seconds
        self._hold_down_end_time = asyncio.get_running_loop().time() + hold_down_seconds
