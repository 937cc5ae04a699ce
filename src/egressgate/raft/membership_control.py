"""Reads and changes a running member's membership. `signedlog.exclusion` decides when to exclude."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping

from egressgate.errors import NotLeaderError, UnavailableError
from egressgate.node.waiting import ChangeSignal
from egressgate.raft.core import Candidacy
from egressgate.raft.driver import RaftDriver
from egressgate.raft.leader import Leadership
from egressgate.raft.membership import Membership
from egressgate.raft.timing import RaftTiming
from egressgate.storage.entries import DamagedEntryError
from egressgate.transport.interfaces import PeerNetwork

# Gets the silent members and the other followers. Returns the silent members that such a follower reaches.
FindReachable = Callable[[frozenset[int], frozenset[int]], Awaitable[frozenset[int]]]


class MembershipControl:
    def __init__(self, changes: ChangeSignal, timing: RaftTiming, peers: PeerNetwork) -> None:
        self.driver: RaftDriver | None = None  # Set while the storage is open.
        self._changes = changes
        self._timing = timing
        self._peers = peers

    def detach_driver(self) -> None:
        """Call this before the storage closes, because a request's handler can outlast it."""
        self.driver = None

    def get_membership(self) -> Membership:
        """Return the membership of this member's log, or raise `UnavailableError`."""
        driver = self._require_driver()
        try:
            return driver.replica.get_membership()
        except DamagedEntryError as error:
            driver.schedule_repair(error.index)
            raise

    def get_incarnation(self) -> int:
        return self._require_driver().replica.incarnation

    def has_empty_log(self) -> bool:
        return self._require_driver().replica.log.last.log_index == 0

    def list_awaited_ids(self) -> list[int]:
        """Return the included members that are down, if the others are a majority but elect no leader."""
        driver = self._require_driver()
        replica, start_seconds = (
            driver.replica,
            asyncio.get_running_loop().time() - self._timing.stall_report_seconds,
        )
        if driver.core.leader_id is not None or driver.leader_seconds > start_seconds:
            return []
        is_asking = isinstance(driver.core.role, Candidacy)  # Then a hung member's silence shows too.
        absent_ids = {
            peer_id
            for peer_id in replica.list_peer_ids()
            if not self._has_link(peer_id) or (is_asking and driver.frame_seconds[peer_id] <= start_seconds)
        }
        has_majority = 2 * len(absent_ids) < replica.member_count
        return sorted(absent_ids & self.get_membership().included_ids) if has_majority else []

    def get_longest_silence_seconds(self) -> float:
        """On the leader, return the longest time since a reply of an included follower."""
        silences = self._require_leadership().measure_silences(asyncio.get_running_loop().time())
        return max(silences.values())

    async def exclude_silent_members(self, silence_seconds: float, find_reachable: FindReachable) -> None:
        """On the leader, exclude the members that have been silent that long, and wait for the commit.

        An idle follower seldom replies, and this member may have been paused, so it asks all of them again.
        """
        leadership, driver = self._require_leadership(), self._require_driver()
        await self.wait_until_settled()
        silences = leadership.measure_silences(asyncio.get_running_loop().time())
        silent_ids = frozenset(peer_id for peer_id, seconds in silences.items() if seconds >= silence_seconds)
        if not silent_ids:
            return
        sequence, _ = leadership.request_read()
        driver.schedule_flush()
        if await self._changes.wait_until(
            lambda: silent_ids <= leadership.list_replied_ids(sequence), self._timing.exclusion_probe_seconds
        ):
            return
        # A member that only this leader cannot reach may be needed to replace this leader.
        silent_ids -= await find_reachable(silent_ids, leadership.list_replied_ids(sequence))
        if driver.core.role is leadership and leadership.exclude_members(silent_ids, sequence):
            driver.schedule_flush()
            await self.wait_until_settled()

    async def force_membership(self, incarnations: Mapping[int, int], timeout_seconds: float) -> None:
        """Count `incarnations`, by member ID, as a quorum until they alone are included and verified."""
        driver = self._require_driver()
        replica, member_ids = driver.replica, frozenset(incarnations)
        expected = Membership(replica.member_count, member_ids, member_ids)

        def is_finished() -> bool:
            try:
                index, membership = replica.membership_reader.find_newest_entry()
            except DamagedEntryError:
                return False
            return membership == expected and index <= replica.commit_index and driver.storage.is_verified

        replica.forced_incarnations = incarnations
        try:
            if not await self._changes.wait_until(is_finished, timeout_seconds):
                raise UnavailableError(f"the exclusion did not commit in {timeout_seconds:g} s")
        finally:
            if replica.forced_incarnations is incarnations:
                replica.forced_incarnations = {}

    async def wait_until_settled(self) -> None:
        """On the leader, return once no change of the membership is in progress."""
        leadership, core = self._require_leadership(), self._require_driver().core
        await self._changes.wait_until(lambda: core.role is not leadership or leadership.is_settled())
        if core.role is not leadership:
            raise NotLeaderError(core.leader_id)

    def _has_link(self, member_id: int) -> bool:
        return self._peers.get_link_serial(member_id) is not None

    def _require_driver(self) -> RaftDriver:
        if self.driver is None:
            raise UnavailableError("this member's storage is not open")
        return self.driver

    def _require_leadership(self) -> Leadership:
        core = self._require_driver().core
        if not isinstance(core.role, Leadership):
            raise NotLeaderError(core.leader_id)
        return core.role
