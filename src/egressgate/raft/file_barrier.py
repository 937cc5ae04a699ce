"""Delays a leader's entries until this member has synced their files.

To the core this is a slow network. Meanwhile it gets a heartbeat in place of each delayed request, so a long
transfer causes no election and delays no read.
"""

import asyncio
import logging
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from egressgate.errors import UnavailableError
from egressgate.ledger.payload_file import PayloadFile
from egressgate.node.payload_store import NoSpaceError
from egressgate.raft.core import RaftCore
from egressgate.raft.follower import Followership
from egressgate.raft.messages import NO_INCARNATION, AppendRequest
from egressgate.raft.progress import MAX_IN_FLIGHT_BATCH_COUNT
from egressgate.raft.record_files import RecordFiles
from egressgate.raft.timing import RaftTiming
from egressgate.storage.entries import decode_entry

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _Delay:
    requests: list[AppendRequest]  # Of one incarnation of one leader in one term, in the order of arrival.
    task: asyncio.Task[None]


class FileBarrier:
    """`resubmit_request` gets each delayed request with its sender, and must pass it to `filter_request`."""

    def __init__(
        self,
        core: RaftCore,
        timing: RaftTiming,
        files: RecordFiles,
        resubmit_request: Callable[[int, AppendRequest], None],
        handle_task_exit: Callable[[asyncio.Task[None]], None],
    ) -> None:
        self._core = core
        self._timing = timing
        self._files = files
        self._resubmit_request = resubmit_request
        self._handle_task_exit = handle_task_exit
        self._delay: _Delay | None = None
        self._is_disk_full = False  # From a `NoSpaceError` until entries pass again.

    @property
    def lacks_space(self) -> bool:
        """Whether this follower appends nothing, because a file of the next entries does not fit."""
        return self._is_disk_full and isinstance(self._core.role, Followership)

    def filter_request(self, leader_id: int, request: AppendRequest) -> AppendRequest:
        """Return what the core may process now."""
        replica = self._core.replica
        if request.term < replica.vote.term:
            return request
        if self._delay is not None:
            first = (requests := self._delay.requests)[0]
            if (request.term, request.incarnation) == (first.term, first.incarnation):
                if request.entries and len(requests) < MAX_IN_FLIGHT_BATCH_COUNT:
                    requests.append(request)
                return _convert_to_heartbeat(request, first)
            self.cancel_delay()
        if not request.entries or not replica.log.contains_prefix(
            request.previous_index, request.previous_digest
        ):
            return request
        if not (files := self._files.list_missing_files(replica, map(decode_entry, request.entries))):
            self._is_disk_full = False
            return request
        requests = [request]
        self._delay = _Delay(
            requests, asyncio.create_task(self._fetch_and_resubmit(leader_id, files, requests))
        )
        self._delay.task.add_done_callback(self._handle_task_exit)
        return _convert_to_heartbeat(request, request)

    def cancel_delay(self) -> None:
        if self._delay is not None:
            self._delay.task.cancel()
            self._delay = None

    async def _fetch_and_resubmit(
        self, leader_id: int, files: list[PayloadFile], requests: list[AppendRequest]
    ) -> None:
        """If it drops `requests`, the leader's next heartbeat is rejected, and it sends them again."""
        member_ids = sorted(self._core.replica.list_peer_ids(), key=lambda member_id: member_id != leader_id)
        is_behind = requests[0].previous_index < requests[0].commit_index
        if is_behind and self._core.replica.is_verified and not self._is_disk_full:
            files = await self._files.defer_delivered_files(files, leader_id)
        try:
            absent_files = await self._files.fetch_files(files, member_ids)
        except UnavailableError as error:
            if not self._is_disk_full:
                logger.warning("cannot copy the files of the leader's entries yet: %s", error)
            self._is_disk_full |= isinstance(error, NoSpaceError)
            await asyncio.sleep(self._timing.heartbeat_seconds)
            self._delay = None
            return
        if absent_files:  # A leader that has lost its disk has stopped, and its last entry need not commit.
            await asyncio.sleep(2 * self._timing.election_timeout_seconds)
        role, self._delay = self._core.role, None
        if (
            isinstance(role, Followership)
            and role.leader_incarnation == requests[0].incarnation
            and not role.is_leader_suspected
        ):
            self._files.absent_files.update(absent_files)
            for request in requests:
                self._resubmit_request(leader_id, request)


def _convert_to_heartbeat(request: AppendRequest, first_delayed: AppendRequest) -> AppendRequest:
    return replace(
        first_delayed,
        sequence=request.sequence,
        commit_index=request.commit_index,
        verified_incarnation=NO_INCARNATION,
        entries=[],
    )
