"""Replaces a leader whose transfer is slow, if the links between its followers are far faster than its own.

A follower counts the bytes of a large frame or a file as heartbeats, because an election would only restart
the transfer if all links are slow. So it measures them first. The followers decide, because the leader's own
messages queue behind its transfer. Safety does not depend on this. See journal/slow-leader.md.
"""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Callable

import msgspec

from egressgate.errors import UnavailableError
from egressgate.node.waiting import ChangeSignal
from egressgate.raft.driver import RaftDriver
from egressgate.raft.follower import Followership
from egressgate.raft.timing import RaftTiming
from egressgate.raft.work_monitor import Work, WorkMonitor
from egressgate.transport.interfaces import PeerNetwork

# A leader is replaced only if the others could have done its unfinished transfer this many times by now.
MIN_SPEEDUP = 8
# The first of a probe's two transfers also empties a traffic shaper's burst of up to this size.
PROBE_SIZE_BYTES = 4 * 2**20
# This sets the least rate of a fast link, and bounds the time for which a probe occupies a slow one.
MAX_PROBE_SECONDS = 2.0
# The first transfer gets this much longer, for the handshakes and TCP's slow start.
WARM_UP_SECONDS = 0.25
WARM_UP_ROUND_TRIP_COUNT = 12
LEADER_TIMEOUT_FACTORS = (1, 2)  # It gets two probes, because a pause of its event loop can fail one.

logger = logging.getLogger(__name__)


class PaddingRequest(msgspec.Struct, frozen=True, array_like=True, tag="padding/1"):
    reply_size_bytes: int
    padding: bytes = b""


async def serve_padding(_sender_id: int, request: PaddingRequest) -> bytes:
    return bytes(min(max(request.reply_size_bytes, 0), PROBE_SIZE_BYTES))


class SlowLinkDetector:
    def __init__(self, changes: ChangeSignal, timing: RaftTiming, peers: PeerNetwork) -> None:
        self._changes = changes
        self._peers = peers
        self._monitor = WorkMonitor(timing.election_timeout_seconds)
        self._frame: tuple[Work, Callable[[], int]] | None = None  # With the count of its bytes so far.
        self._check_lock = asyncio.Lock()
        self._driver: RaftDriver | None = None

    def track_copy(self, size_bytes: int) -> contextlib.AbstractContextManager[Work]:
        """In the block, this follower and every other one copy `size_bytes` from the leader."""
        return self._monitor.track_work(size_bytes)

    async def check_upload(self, size_bytes: int, elapsed_seconds: float) -> None:
        """The leader has reported that an upload of `size_bytes` is unfinished."""
        if elapsed_seconds >= self._monitor.get_first_check_seconds() and not self._check_lock.locked():
            await self._check_leader(size_bytes, elapsed_seconds, lambda: True)

    async def track_frames_forever(self, driver: RaftDriver) -> None:
        core = driver.core
        while await self._changes.wait_until(
            lambda: isinstance(core.role, Followership) and core.role.partial_frame_start_seconds is not None
        ):
            if isinstance(core.role, Followership):
                await self._track_frame(driver, core.role)

    async def detect_forever(self, driver: RaftDriver) -> None:
        self._driver, monitor = driver, self._monitor
        while True:
            work = await monitor.wait_for_overdue_work()
            size_bytes = monitor.count_pending_bytes() + (self._frame[1]() if self._frame else 0)
            await self._check_leader(
                size_bytes * (driver.replica.member_count - 1),
                work.get_elapsed_seconds(),
                functools.partial(monitor.pending.__contains__, work),
                is_frame=self._frame is not None and self._frame[0] is work,
            )

    async def _track_frame(self, driver: RaftDriver, role: Followership) -> None:
        def read_received_bytes() -> int:
            return self._peers.read_link_state(role.leader_id).received_bytes

        start_seconds, start_bytes = role.partial_frame_start_seconds, read_received_bytes()
        with self._monitor.track_work(0, self._get_warm_up_seconds(role.leader_id)) as work:
            self._frame = work, lambda: max(0, read_received_bytes() - start_bytes)
            await self._changes.wait_until(
                lambda: driver.core.role is not role or role.partial_frame_start_seconds != start_seconds
            )
            self._frame = None

    async def _check_leader(
        self,
        size_bytes: int,
        elapsed_seconds: float,
        is_pending: Callable[[], bool],
        *,
        is_frame: bool = False,
    ) -> None:
        """The leader has moved at most `size_bytes` in `elapsed_seconds`.

        Only a frame waits for nothing but the leader's link. A file may also wait for a disk or a client.
        """
        driver, loop = self._driver, asyncio.get_running_loop()
        if (
            driver is None
            or not isinstance(role := driver.core.role, Followership)
            or not driver.replica.is_verified
        ):
            return
        term = driver.replica.vote.term
        async with self._check_lock:
            fraction = PROBE_SIZE_BYTES / max(MIN_SPEEDUP * size_bytes, PROBE_SIZE_BYTES)
            seconds, start_time = min(fraction * elapsed_seconds, MAX_PROBE_SECONDS), loop.time()
            peer_ids = [each for each in driver.replica.list_peer_ids() if each != role.leader_id]
            outcomes = await asyncio.gather(*(self._probe_link(each, seconds) for each in peer_ids))
            if sum(outcomes) < driver.replica.member_count // 2 or not is_pending():
                return
            # The leader's link also carries its transfer, so it need only move a fraction in that time.
            seconds = min(seconds, loop.time() - start_time) + self._get_warm_up_seconds(role.leader_id)
            request = PaddingRequest(PROBE_SIZE_BYTES // MIN_SPEEDUP, bytes(PROBE_SIZE_BYTES // MIN_SPEEDUP))
            for factor in () if is_frame else LEADER_TIMEOUT_FACTORS:
                if await self._time_call(role.leader_id, request, factor * seconds) is not False:
                    return
            if driver.replica.vote.term == term:
                logger.warning("leader %d has a far slower link than other members", role.leader_id)
                self._monitor.record_replacement()
                driver.distrust_leader(role.leader_id)

    async def _probe_link(self, member_id: int, timeout_seconds: float) -> bool:
        """Return whether `PROBE_SIZE_BYTES` arrive within `timeout_seconds`, on a warm connection."""
        request = PaddingRequest(PROBE_SIZE_BYTES)
        for seconds in (timeout_seconds + self._get_warm_up_seconds(member_id), timeout_seconds):
            if not await self._time_call(member_id, request, seconds):
                return False
        return True

    async def _time_call(
        self, member_id: int, request: PaddingRequest, timeout_seconds: float
    ) -> bool | None:
        """Return whether the call ends within `timeout_seconds`, or None if it fails before."""
        try:
            async with asyncio.timeout(timeout_seconds):  # The call's own timeout restarts with each byte.
                await self._peers.call_bulk(member_id, msgspec.msgpack.encode(request), 2 * timeout_seconds)
        except TimeoutError:
            return False
        except UnavailableError:  # It may be of a release without probes.
            return None
        return True

    def _get_warm_up_seconds(self, member_id: int) -> float:
        round_trip_seconds = self._peers.read_link_state(member_id).min_round_trip_seconds
        return WARM_UP_SECONDS + WARM_UP_ROUND_TRIP_COUNT * round_trip_seconds
