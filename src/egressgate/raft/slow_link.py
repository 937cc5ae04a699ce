"""Replaces a leader whose links are far slower than those between its followers.

A follower counts the progress of a large frame as heartbeats, because an election would only restart the
transfer if all links are slow. It stops doing so once it has measured that its own links are much faster.
"""

import asyncio
import logging

from egressgate.node.waiting import ChangeSignal
from egressgate.raft.calls import CallChannel
from egressgate.raft.driver import RaftDriver
from egressgate.raft.follower import Followership
from egressgate.raft.timing import RaftTiming
from egressgate.storage.entries import MAX_BATCH_SIZE_BYTES
from egressgate.transport.interfaces import PeerNetwork

# On a fast link, TCP's slow start sends `MAX_BATCH_SIZE_BYTES` in this many round trips.
_SLOW_START_ROUND_COUNT = 8
# One probe may not open the congestion window fully, so a late one is repeated.
_MAX_TIMED_PROBE_COUNT = 3

logger = logging.getLogger(__name__)


class SlowLinkDetector:
    def __init__(
        self,
        driver: RaftDriver,
        changes: ChangeSignal,
        timing: RaftTiming,
        calls: CallChannel,
        peers: PeerNetwork,
    ) -> None:
        self._driver = driver
        self._core = driver.core
        self._changes = changes
        self._timing = timing
        self._calls = calls
        self._peers = peers

    async def detect_forever(self) -> None:
        core, timing, loop = self._core, self._timing, asyncio.get_running_loop()
        next_probe_time = loop.time()
        while True:
            size_bytes = await self._wait_for_slow_frame()
            role = core.role
            is_slow = loop.time() >= next_probe_time and await self._has_faster_quorum(size_bytes)
            if is_slow is None:  # TCP's slow start on a long link must not hide a later slow frame.
                continue
            if is_slow and isinstance(role, Followership) and core.role is role:
                logger.warning("leader %d has a far slower link than other members", role.leader_id)
                core.slow_link_term = core.replica.vote.term
                self._driver.suspect_leader(role.leader_id)
            # A traffic shaper's burst can hide a slow link from the probe. Each slow frame extends the
            # hold-down, so such an error cannot restart the same transfer repeatedly.
            next_probe_time = loop.time() + timing.link_probe_hold_down_seconds

    def _get_partial_size_bytes(self) -> int:
        return role.partial_frame_size_bytes if isinstance(role := self._core.role, Followership) else 0

    async def _wait_for_slow_frame(self) -> int:
        """Wait until a frame has blocked heartbeats for an election timeout. Return that interval's bytes."""
        while True:
            await self._changes.wait_until(lambda: self._get_partial_size_bytes() > 0)
            # The interval ends no sooner than the transfer time that a `LargeEntryNotice` has announced.
            role = self._core.role
            end_time = asyncio.get_running_loop().time() + self._timing.election_timeout_seconds
            delay_seconds = role.silence_start_seconds - end_time if isinstance(role, Followership) else 0
            if await self._changes.wait_until(lambda: self._get_partial_size_bytes() == 0, delay_seconds):
                continue
            start_size_bytes = self._get_partial_size_bytes()
            is_blocked = await self._changes.confirm_stall(
                lambda: self._get_partial_size_bytes() == 0, self._timing.election_timeout_seconds
            )
            if is_blocked and (size_bytes := self._get_partial_size_bytes() - start_size_bytes) > 0:
                return size_bytes

    async def _has_faster_quorum(self, received_size_bytes: int) -> bool | None:
        """Return whether a probe reaches a majority, without the leader, at a multiple of its rate.

        Return None if it does, but the leader's frame has meanwhile ended or sped up.
        """
        replica, timing = self._core.replica, self._timing
        bytes_per_second = received_size_bytes / timing.election_timeout_seconds
        if bytes_per_second >= timing.min_link_bytes_per_second:
            return False
        size_bytes = min(received_size_bytes, MAX_BATCH_SIZE_BYTES)
        transfer_seconds = size_bytes / (timing.max_link_rate_ratio * bytes_per_second)
        probes = [
            self._probe_link(member_id, size_bytes, transfer_seconds)
            for member_id in replica.list_peer_ids()
            if member_id != self._core.leader_id
        ]
        loop = asyncio.get_running_loop()
        start_time, start_size_bytes = loop.time(), self._get_partial_size_bytes()
        results = await asyncio.gather(*probes, return_exceptions=True)
        # If only TCP's slow start limited the leader, its frame has ended or sped up during the probes.
        elapsed_seconds = max(loop.time() - start_time, timing.election_timeout_seconds)
        new_size_bytes = self._get_partial_size_bytes() - start_size_bytes
        is_still_slow = 0 <= new_size_bytes < 2 * bytes_per_second * elapsed_seconds
        if results.count(None) < replica.member_count // 2:
            return False
        return True if is_still_slow else None

    async def _probe_link(self, member_id: int, size_bytes: int, transfer_seconds: float) -> None:
        round_trip_seconds = self._peers.read_link_state(member_id).min_round_trip_seconds
        timeout_seconds = transfer_seconds + _SLOW_START_ROUND_COUNT * round_trip_seconds
        await self._calls.probe_link(member_id, size_bytes, timeout_seconds)  # Opens the congestion window.
        loop = asyncio.get_running_loop()
        for _ in range(_MAX_TIMED_PROBE_COUNT):
            deadline = loop.time() + transfer_seconds + round_trip_seconds
            await self._calls.probe_link(member_id, size_bytes, timeout_seconds)
            if loop.time() <= deadline:
                return
        raise TimeoutError(f"{_MAX_TIMED_PROBE_COUNT} probes of member {member_id} were late")
