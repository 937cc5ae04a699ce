"""Excludes silent members: after a timeout, before another member shuts down, and on `node exclude`.

Raft itself readmits a member that returns. See `raft.core` for the rules, and journal/exclusion.md.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Collection

import msgspec

from egressgate.api.exclusion import (
    EXCLUDE_MEMBER,
    READ_MEMBERSHIP,
    ExclusionRequest,
    MembershipReport,
    check_forced_exclusion,
)
from egressgate.api.log import Empty
from egressgate.errors import UnavailableError, UpgradeNeededError
from egressgate.node.timing import FORCED_EXCLUSION_TIMEOUT_SECONDS, SHUTDOWN_EXCLUSION_SILENCE_SECONDS
from egressgate.raft.node import RaftNode, RaftTiming
from egressgate.signedlog.member_calls import CallDispatcher
from egressgate.transport.interfaces import Request
from egressgate.transport.router import Router
from egressgate.transport.timing import PEER_TIMEOUT_SECONDS

EXCLUSION_FEATURE = "exclusion"

logger = logging.getLogger(__name__)


class _MemberStatus(msgspec.Struct, frozen=True, array_like=True):
    incarnation: int
    is_restored: bool  # Or its disk is empty.
    has_feature_record: bool
    excluded_ids: frozenset[int]


class _StatusRequest(msgspec.Struct, frozen=True, array_like=True, tag="member-status/1"):
    """The reply is a `_MemberStatus`."""


class _ProbeRequest(msgspec.Struct, frozen=True, array_like=True, tag="probe-members/1"):
    """The reply lists those of `member_ids` that have answered the callee."""

    member_ids: tuple[int, ...]


class _ShutdownNotice(msgspec.Struct, frozen=True, array_like=True, tag="shutdown/1"):
    """The leader replies once it has excluded the silent members."""


class _ForceRequest(msgspec.Struct, frozen=True, array_like=True, tag="force-membership/1"):
    incarnations: dict[int, int]  # By member ID.


class MemberExcluder:
    def __init__(self, node: RaftNode, calls: CallDispatcher, timing: RaftTiming) -> None:
        # On the leader: whether every member supports exclusion, and no check waits for a member's reply.
        self.may_exclude: Callable[[], bool] = lambda: False
        # Whether the log, committed or not, shows that every member supports exclusion.
        self.has_feature_record: Callable[[], bool] = lambda: False
        self.has_restore_record: Callable[[], bool] = lambda: False
        self._node = node
        self._control = node.membership_control
        self._timing = timing
        calls.add_handler(_StatusRequest, self._report_status)
        calls.add_handler(_ProbeRequest, self._probe_members)
        calls.add_handler(_ShutdownNotice, self._handle_shutdown_notice)
        calls.add_handler(_ForceRequest, self._force_membership)

    def add_routes(self, router: Router, administrator_roles: Collection[str], own_role: str) -> None:
        router.add_endpoint(READ_MEMBERSHIP, self._read_membership, (*administrator_roles, own_role))
        router.add_endpoint(EXCLUDE_MEMBER, self.exclude_member, tuple(administrator_roles))

    def build_report(self) -> MembershipReport:
        try:
            excluded_ids = sorted(self._control.get_membership().excluded_ids)
            awaited_ids = self._control.list_awaited_ids()
        except UnavailableError:
            return MembershipReport(excluded_ids=())
        return MembershipReport(excluded_ids=tuple(excluded_ids), awaited_ids=tuple(awaited_ids))

    async def exclude_forever(self) -> None:
        """A leader task."""
        timeout_seconds = self._timing.exclusion_timeout_seconds
        while True:
            remaining_seconds = timeout_seconds - self._control.get_longest_silence_seconds()
            await asyncio.sleep(max(remaining_seconds, self._timing.heartbeat_seconds))
            await self._exclude_silent_members(timeout_seconds)

    async def prepare_shutdown(self) -> None:
        """Have the silent members excluded now, because this one may return unverified."""
        node = self._node
        with contextlib.suppress(UnavailableError):
            if node.is_leader:
                await self._exclude_silent_members(SHUTDOWN_EXCLUSION_SILENCE_SECONDS)
            elif node.leader_id is not None and node.has_link(node.leader_id):
                await self._call_member(node.leader_id, _ShutdownNotice(), PEER_TIMEOUT_SECONDS)

    async def exclude_member(self, message: ExclusionRequest, _: Request | None = None) -> MembershipReport:
        """Make the members that answer the included ones. The statement binds only these incarnations."""
        node = self._node
        loop, timing = asyncio.get_running_loop(), self._timing
        end_time, other_ids = (
            loop.time() + PEER_TIMEOUT_SECONDS,
            set(range(node.member_count)) - {message.member_id},
        )
        while True:  # The others may have just started.
            statuses = await self._fetch_statuses(range(node.member_count), timing.election_timeout_seconds)
            if other_ids <= statuses.keys() or loop.time() >= end_time:
                break
            await asyncio.sleep(timing.heartbeat_seconds)
        restored_ids = [member_id for member_id, status in statuses.items() if status.is_restored]
        check_forced_exclusion(message.member_id, node.member_count, statuses, restored_ids)
        if not any(status.has_feature_record for status in statuses.values()):
            raise UpgradeNeededError(
                "upgrade needed: an exclusion needs one earlier report from every replica that it is "
                f"upgraded; start or replace member {message.member_id}"
            )
        logger.warning("an administrator states that the disks of members %s are intact", sorted(statuses))
        request = _ForceRequest({member_id: status.incarnation for member_id, status in statuses.items()})
        timeout_seconds = FORCED_EXCLUSION_TIMEOUT_SECONDS + PEER_TIMEOUT_SECONDS
        await asyncio.gather(
            self._force_membership(node.member_id, request),
            *(
                self._call_member(peer_id, request, timeout_seconds)
                for peer_id in statuses
                if peer_id != node.member_id
            ),
        )
        return self.build_report()

    async def select_file_sources(self, member_ids: Collection[int]) -> list[int]:
        """Omit the silent members that any log excludes. A log that is catching up lacks that entry."""
        asked_ids = (self._node.member_id, *member_ids)
        statuses = await self._fetch_statuses(asked_ids, self._timing.exclusion_probe_seconds)
        excluded_ids = {member_id for status in statuses.values() for member_id in status.excluded_ids}
        return [
            member_id for member_id in member_ids if member_id in statuses or member_id not in excluded_ids
        ]

    async def _read_membership(self, _message: Empty, _: Request) -> MembershipReport:
        return self.build_report()

    async def _exclude_silent_members(self, silence_seconds: float) -> None:
        if self.may_exclude():
            await self._control.exclude_silent_members(silence_seconds, self._find_reachable_ids)

    async def _find_reachable_ids(
        self, silent_ids: frozenset[int], replied_ids: frozenset[int]
    ) -> frozenset[int]:
        request = _ProbeRequest(tuple(sorted(silent_ids)))
        timeout_seconds = 2 * self._timing.exclusion_probe_seconds
        replies = await self._gather_replies(
            replied_ids - {self._node.member_id},
            lambda member_id: self._call_member(member_id, request, timeout_seconds),
        )
        return frozenset(b"".join(replies.values()))

    async def _fetch_statuses(
        self, member_ids: Collection[int], timeout_seconds: float
    ) -> dict[int, _MemberStatus]:
        async def fetch_status(member_id: int) -> bytes:
            if member_id == self._node.member_id:
                return await self._report_status(member_id, _StatusRequest())
            return await self._call_member(member_id, _StatusRequest(), timeout_seconds)

        replies = await self._gather_replies(member_ids, fetch_status)
        return {key: msgspec.msgpack.decode(reply, type=_MemberStatus) for key, reply in replies.items()}

    async def _gather_replies(
        self, member_ids: Collection[int], fetch_reply: Callable[[int], Awaitable[bytes]]
    ) -> dict[int, bytes]:
        """Return the replies by member ID. A member without a link is not called."""
        node, replies = self._node, {}

        async def collect_reply(member_id: int) -> None:
            with contextlib.suppress(UnavailableError):
                if member_id == node.member_id or node.has_link(member_id):
                    replies[member_id] = await fetch_reply(member_id)

        await asyncio.gather(*map(collect_reply, sorted(member_ids)))
        return replies

    async def _call_member(self, member_id: int, request: msgspec.Struct, timeout_seconds: float) -> bytes:
        return await self._node.call_member(member_id, msgspec.msgpack.encode(request), timeout_seconds)

    async def _report_status(self, _sender_id: int, _request: _StatusRequest) -> bytes:
        control = self._control
        status = _MemberStatus(
            control.get_incarnation(),
            control.has_empty_log() or self.has_restore_record(),
            self.has_feature_record(),
            control.get_membership().excluded_ids,
        )
        return msgspec.msgpack.encode(status)

    async def _probe_members(self, _leader_id: int, request: _ProbeRequest) -> bytes:
        return bytes(
            sorted(await self._fetch_statuses(request.member_ids, self._timing.exclusion_probe_seconds))
        )

    async def _handle_shutdown_notice(self, _sender_id: int, _notice: _ShutdownNotice) -> bytes:
        await self._exclude_silent_members(SHUTDOWN_EXCLUSION_SILENCE_SECONDS)
        return b""

    async def _force_membership(self, _sender_id: int, request: _ForceRequest) -> bytes:
        await self._control.force_membership(request.incarnations, FORCED_EXCLUSION_TIMEOUT_SECONDS)
        return b""
