"""Failure detectors that are faster than the election timeout, and cost nothing while a group is idle.

They only start a pre-vote or a transfer, so safety does not depend on them. See journal/leader-handover.md.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable

from egressgate.node.waiting import ChangeSignal
from egressgate.raft.driver import RaftDriver
from egressgate.raft.follower import Followership
from egressgate.raft.leader import Leadership
from egressgate.raft.timing import RaftTiming

logger = logging.getLogger(__name__)


class HungLeaderDetector:
    """Runs on a follower, for as long as a client reports that the leader's reply is overdue."""

    def __init__(self, driver: RaftDriver, changes: ChangeSignal, timing: RaftTiming) -> None:
        self._driver = driver
        self._changes = changes
        self._timing = timing
        self._loop = asyncio.get_running_loop()
        self._has_report = asyncio.Event()
        self._end_time = 0.0

    def report_overdue_leader(self, duration_seconds: float) -> None:
        self._end_time = self._loop.time() + duration_seconds
        self._has_report.set()

    async def detect_forever(self) -> None:
        while await self._has_report.wait():
            role = self._driver.core.role
            if not isinstance(role, Followership) or self._loop.time() >= self._end_time:
                self._has_report.clear()
            elif await self._is_leader_hung(role):
                logger.warning("leader %d does not answer while a client waits for it", role.leader_id)
                self._driver.suspect_leader(role.leader_id)
                await asyncio.sleep(self._timing.detector_cooldown_seconds)

    async def _is_leader_hung(self, role: Followership) -> bool:
        core, start_seconds = self._driver.core, role.silence_start_seconds

        def has_progress() -> bool:
            return core.role is not role or role.silence_start_seconds != start_seconds

        await asyncio.sleep(start_seconds + self._timing.probe_silence_seconds - self._loop.time())
        if has_progress():
            return False
        core.probe_leader()
        self._driver.schedule_flush()
        return await self._changes.confirm_stall(has_progress, self._timing.probe_timeout_seconds)


class SlowDiskDetector:
    """Runs on a leader. A commit without its own sync shows that the followers can do without it."""

    def __init__(
        self,
        driver: RaftDriver,
        changes: ChangeSignal,
        timing: RaftTiming,
        transfer_leadership: Callable[[], Awaitable[None]],
    ) -> None:
        self._driver = driver
        self._changes = changes
        self._timing = timing
        self._transfer_leadership = transfer_leadership

    async def detect_forever(self) -> None:
        while True:
            await self._changes.wait_until(self._is_behind_followers)
            if await self._is_write_slow():
                logger.warning(
                    "handing over leadership: this member's sync is far slower than its followers'"
                )
                await self._transfer_leadership()
                await asyncio.sleep(self._timing.detector_cooldown_seconds)

    def _is_behind_followers(self) -> bool:
        state = self._driver.replica
        return state.commit_index > state.log.durable_index and isinstance(self._driver.core.role, Leadership)

    async def _is_write_slow(self) -> bool:
        driver, timing = self._driver, self._timing
        role, durable_index = driver.core.role, driver.replica.log.durable_index
        follower_seconds = asyncio.get_running_loop().time() - driver.write_start_seconds
        return await self._changes.confirm_stall(
            lambda: driver.core.role is not role or driver.replica.log.durable_index > durable_index,
            max(timing.max_sync_lag_seconds, timing.max_sync_lag_ratio * follower_seconds),
        )
