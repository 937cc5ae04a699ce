"""Polls each peer for its `ShardMemberState`, and decides which members this replica would exclude."""

import asyncio
import math
from collections.abc import Collection
from dataclasses import dataclass

from egressgate.errors import UnavailableError
from egressgate.node.timing import SHUTDOWN_EXCLUSION_SILENCE_SECONDS
from egressgate.node.waiting import ChangeSignal
from egressgate.shard.membership import ShardMembership, ShardMemberState
from egressgate.shard.peer_messages import MEMBER_STATE_REQUEST, Answer, MemberReport, StateNotice
from egressgate.shard.peers import Peer, PeerGroup
from egressgate.shard.repair import (
    MAX_CALL_TIMEOUT_SECONDS,
    MIN_CALL_TIMEOUT_SECONDS,
    REPAIR_INTERVAL_SECONDS,
    URGENT_INTERVAL_SECONDS,
)


@dataclass(slots=True)
class _PeerStatus:
    state: ShardMemberState | None = None  # None unless the last poll had an answer.
    version: int = -1  # `MemberMonitor.version` when that poll was sent.
    # Since when every poll has failed or found the peer unverified. None after a verified answer.
    outage_start_time: float | None = None
    was_verified: bool = False  # At any poll of this process.
    supports_exclusion: bool | None = None  # None before its first answer.
    is_silent: bool = False  # Whether the last poll had no reply, not even a refusal.
    is_poll_due: bool = False


class MemberMonitor:
    """`version` grows with each change of any member's state.

    A reply to a poll that was sent at the present version repeats that member's earlier reply, because it
    would otherwise have raised the version. So all such replies were true at the instant of the last change.
    """

    def __init__(self, group: PeerGroup, changes: ChangeSignal, timeout_seconds: float) -> None:
        self.version = 0
        self.poll_count = 0
        self.suspected_ids: set[int] = set()  # A member leaves it by answering that it is verified.
        self.absent_ids: set[int] = set()  # See `MemberSurvey`. A member leaves it by any answer.
        self._group = group
        self._changes = changes
        self._timeout_seconds = timeout_seconds
        self._observations = {member_id: _PeerStatus() for member_id in group.peers}

    async def poll_forever(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for peer in self._group.peers.values():
                tasks.create_task(self._poll_peer_forever(peer))

    def get_latest_states(self) -> dict[int, ShardMemberState]:
        return {member_id: item.state for member_id, item in self._observations.items() if item.state}

    def get_simultaneous_states(self) -> dict[int, ShardMemberState]:
        return {
            member_id: item.state
            for member_id, item in self._observations.items()
            if item.state and item.version == self.version
        }

    def list_silent_ids(self) -> list[int]:
        return [member_id for member_id, item in self._observations.items() if item.is_silent]

    def find_support(self) -> bool | None:
        """Return whether every member's release can exclude, or None if this process cannot tell."""
        answers = [item.supports_exclusion for item in self._observations.values()]
        if False in answers:
            return False
        return all(answers) or any(state.is_enabled for state in self.get_latest_states().values()) or None

    def announce_change(self) -> None:
        """This replica's state has changed. A notice that is lost costs one interval."""
        self.version += 1
        for member_id, item in self._observations.items():
            if item.supports_exclusion and not item.is_silent:
                self._group.peers[member_id].send_message(0, StateNotice())
        self._changes.notify_waiters()

    def request_poll(self, member_id: int) -> None:
        self._observations[member_id].is_poll_due = True
        self._changes.notify_waiters()

    async def refresh_states(self, member_ids: Collection[int]) -> None:
        """Return once a poll that starts during this call has ended for each of those peers."""
        version = self.version = self.version + 1
        for member_id in member_ids:
            self.request_poll(member_id)
        await self._changes.wait_until(
            lambda: all(self._observations[member_id].version >= version for member_id in member_ids)
        )

    def update_suspects(self, own_id: int, *, is_stopping: bool) -> None:
        """The first member whose timeout expires decides for all, so that a restart resets no timer."""
        reported_ids = {
            member_id
            for state in self.get_latest_states().values()
            if state.is_verified and own_id not in state.suspected_ids
            for member_id in state.suspected_ids
        }
        now = asyncio.get_running_loop().time()
        for member_id, item in self._observations.items():
            timeout_seconds = self._timeout_seconds
            if member_id in reported_ids and not item.was_verified:
                timeout_seconds = 0.0
            elif member_id in reported_ids or is_stopping:
                timeout_seconds = min(timeout_seconds, SHUTDOWN_EXCLUSION_SILENCE_SECONDS)
            start_time = math.inf if item.outage_start_time is None else item.outage_start_time
            if now >= start_time + timeout_seconds:
                self.suspected_ids.add(member_id)

    async def _poll_peer_forever(self, peer: Peer) -> None:
        item, timeout_seconds = self._observations[peer.member_id], MIN_CALL_TIMEOUT_SECONDS

        def is_poll_due() -> bool:
            is_outdated = item.state is not None and item.version != self.version
            return is_outdated or item.is_poll_due or peer.restart_count != restart_count

        while True:
            version, restart_count, item.is_poll_due = self.version, peer.restart_count, False
            try:
                async with asyncio.timeout(timeout_seconds):
                    reply = await peer.call(MEMBER_STATE_REQUEST)
                item.is_silent = False
            except (UnavailableError, TimeoutError) as error:
                reply, item.is_silent = None, isinstance(error, TimeoutError)
            self._record_reply(peer, reply, version)
            delay_seconds = (
                REPAIR_INTERVAL_SECONDS if reply else min(timeout_seconds / 2, URGENT_INTERVAL_SECONDS)
            )
            timeout_seconds = min(math.inf if reply else 2 * timeout_seconds, MAX_CALL_TIMEOUT_SECONDS)
            await self._changes.wait_until(is_poll_due, delay_seconds)

    def _record_reply(self, peer: Peer, reply: MemberReport | Answer | None, version: int) -> None:
        """A replica of 0.6.0 gives an `Answer`. It has no record, and its peers store none."""
        item, state = self._observations[peer.member_id], None
        if reply is not None:
            item.supports_exclusion = isinstance(reply, MemberReport)
            state = (
                reply.state
                if isinstance(reply, MemberReport)
                else ShardMemberState(0, ShardMembership(), reply.is_verified)
            )
            self.version += state != item.state
            self.absent_ids.discard(peer.member_id)
            peer.record_epoch(state.membership.epoch)
        item.state, item.version = state, version
        if state is not None and state.is_verified:
            item.outage_start_time, item.was_verified = None, True
            self.suspected_ids.discard(peer.member_id)
        elif item.outage_start_time is None:
            item.outage_start_time = asyncio.get_running_loop().time()
        self.poll_count += 1
        self._changes.notify_waiters()
