"""Replaces a leader that hangs or waits for a slow disk, sooner than the election timeout would.

The core replaces a leader that is dead or cut off from its peers, and `slow_link` one with slow links.
Requests are routed around any other broken path. The detector only starts a pre-vote or a transfer, so safety
does not depend on it, and it costs nothing while the group is idle. See journal/leader-handover.md.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterator

from egressgate.node.waiting import ChangeSignal
from egressgate.raft.driver import RaftDriver
from egressgate.raft.follower import Followership
from egressgate.raft.leader import Leadership
from egressgate.raft.timing import RaftTiming
from egressgate.transport.interfaces import PeerNetwork

logger = logging.getLogger(__name__)


class LeaderFaultDetector:
    def __init__(
        self,
        changes: ChangeSignal,
        timing: RaftTiming,
        peers: PeerNetwork,
        transfer_leadership: Callable[[], Awaitable[None]],
    ) -> None:
        self._changes = changes
        self._timing = timing
        self._peers = peers
        self._transfer_leadership = transfer_leadership
        self._waiting_request_count = 0
        self._is_probe_requested = False

    @contextlib.contextmanager
    def monitor_leader(self) -> Iterator[None]:
        """Check that the leader answers, at least once and for as long as the block runs."""
        self._waiting_request_count += 1
        self._is_probe_requested = True
        self._changes.notify_waiters()
        try:
            yield
        finally:
            self._waiting_request_count -= 1

    async def detect_hung_leader_forever(self, driver: RaftDriver) -> None:
        def is_check_due() -> bool:
            return isinstance(driver.core.role, Followership) and (
                self._is_probe_requested or self._waiting_request_count > 0
            )

        while await self._changes.wait_until(is_check_due):
            role, self._is_probe_requested = driver.core.role, False
            if isinstance(role, Followership) and await self._is_leader_hung(driver, role):
                logger.warning("leader %d does not answer while a client waits for it", role.leader_id)
                driver.suspect_leader(role.leader_id)
                await asyncio.sleep(self._timing.hold_down_seconds)

    async def detect_slow_sync_forever(self, driver: RaftDriver) -> None:
        """Its hold-down is separate, because a member that has replaced a hung leader may be slow itself."""
        core = driver.core
        while await self._changes.wait_until(
            lambda: isinstance(core.role, Leadership) and core.role.is_own_sync_behind()
        ):
            if isinstance(role := core.role, Leadership) and await self._is_own_sync_slow(driver, role):
                logger.warning(
                    "transferring leadership: this member or its quorum syncs far slower than others"
                )
                await self._transfer_leadership()
                await asyncio.sleep(self._timing.hold_down_seconds)

    async def _is_leader_hung(self, driver: RaftDriver, role: Followership) -> bool:
        start_seconds = role.silence_start_seconds

        def has_progress() -> bool:
            return driver.core.role is not role or role.silence_start_seconds != start_seconds

        probe_time = start_seconds + self._timing.probe_silence_seconds
        if await self._changes.wait_until(has_progress, probe_time - asyncio.get_running_loop().time()):
            return False
        driver.core.probe_leader()
        driver.schedule_flush()
        # The kernel of a hung leader acknowledges the probe within this time. Without that, only a new
        # connection distinguishes a dead machine from a link that a firewall has forgotten.
        link = self._peers.read_link_state(role.leader_id)
        wait_seconds = max(self._timing.stagger_seconds, link.round_trip_seconds)
        if not await self._changes.confirm_stall(has_progress, wait_seconds):
            return False
        self._peers.repair_link(role.leader_id)
        is_silent = await self._changes.confirm_stall(has_progress, wait_seconds) and (
            not self._peers.repair_link(role.leader_id)
            or await self._changes.confirm_stall(has_progress, self._timing.heartbeat_seconds)
        )
        # A bulk transfer's packets may have displaced the probe or its reply.
        bulk_silence_seconds = driver.core.get_bulk_silence_seconds(asyncio.get_running_loop().time())
        is_silent &= bulk_silence_seconds >= self._timing.probe_silence_seconds + 2 * wait_seconds
        # On a slow link, only the kernel sees the progress of a TLS record.
        return is_silent and self._peers.read_link_state(role.leader_id).received_bytes <= link.received_bytes

    async def _is_own_sync_slow(self, driver: RaftDriver, role: Leadership) -> bool:
        applicable_index = role.get_applicable_index()
        follower_seconds = asyncio.get_running_loop().time() - driver.write_start_seconds
        min_lag_seconds = self._timing.heartbeat_seconds + self._timing.stagger_seconds
        lag_seconds = max(min_lag_seconds, self._timing.max_sync_lag_ratio * follower_seconds)

        def has_progress() -> bool:
            return driver.core.role is not role or role.get_applicable_index() > applicable_index

        if not await self._changes.confirm_stall(has_progress, lag_seconds):
            return False
        if driver.replica.commit_index > driver.replica.log.durable_index:
            return True
        successor_ids = role.list_current_followers(applicable_index + 1)
        return not all(map(role.is_follower_silent, successor_ids))  # The silent followers may be down.
