"""Hands leadership to a replica that reaches the witnesses or the mirror, when this one does not.

A slow release may be the vendor's fault. So the leader and its followers send the same small request, and
only a follower that does much better takes over. An outage of the outside causes no election.
"""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Callable
from typing import Any, Literal

import msgspec

from egressgate.errors import EgressGateError, UnavailableError, UnreachableError
from egressgate.node.waiting import ChangeSignal, open_task_scope
from egressgate.raft.node import LeaderTask, RaftNode
from egressgate.signedlog.outbound import Outbound
from egressgate.signedlog.rollback_check import collect_reports
from egressgate.signedlog.store import LogStore
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS

Target = Literal["witnesses", "mirror"]

# The time without progress before the first comparison, and again after each new entry.
STALL_TIMEOUT_SECONDS = 0.5
# The pause between comparisons grows by this factor, so that a long outage adds few requests.
INTERVAL_GROWTH_FACTOR = 1.5
MAX_INTERVAL_SECONDS = 300.0
# The followers are asked once the leader's own probe has failed, or has taken this long.
HEAD_START_SECONDS = 0.25
# After a follower's success, the leader's probe gets that follower's time again, and at least this.
MIN_MARGIN_SECONDS = 0.1
# If attempts keep failing and no follower confirms an outage, any follower takes over after this time. A
# path may drop only large requests, and version 0.1.0 answers no probe. The delay doubles each time.
MIN_TRANSFER_DELAY_SECONDS = 5.0
MAX_TRANSFER_DELAY_SECONDS = 600.0

PROBE_REQUESTS: dict[Target, bytes] = {
    "witnesses": msgspec.msgpack.encode(["reach/1", "witnesses"]),
    "mirror": msgspec.msgpack.encode(["reach/1", "mirror"]),
}
_REACHED, _UNREACHED = b"\x01", b"\x00"

logger = logging.getLogger(__name__)


class ReachRequest(msgspec.Struct, frozen=True, array_like=True, tag="reach/1"):
    target: Target


class IsolationMonitor:
    def __init__(
        self, node: RaftNode, changes: ChangeSignal, store: LogStore[Any], outbound: Outbound
    ) -> None:
        self._node = node
        self._changes = changes
        self._store = store
        self._outbound = outbound
        self._failed_targets: set[Target] = set()
        self._is_round_running = False
        self._outage_targets: set[Target] = set()  # In the last comparison, followers failed too.
        self._transfer_delay_seconds = MIN_TRANSFER_DELAY_SECONDS

    def start_round(self) -> None:
        """Take note that the leader waits for the witnesses, until the next `record_attempt` for them."""
        self._is_round_running = True
        self._changes.notify_waiters()

    def record_attempt(self, target: Target, *, is_reached: bool) -> None:
        """Take note of whether the leader's latest attempt reached `target`."""
        self._is_round_running &= target != "witnesses"
        if is_reached == (target in self._failed_targets):
            self._failed_targets ^= {target}
        self._changes.notify_waiters()

    def list_leader_tasks(self) -> list[LeaderTask]:
        """Start a term of leadership."""
        self._failed_targets.clear()
        self._outage_targets.clear()
        return [
            self._rotate_forever,
            *(functools.partial(self._monitor_forever, each) for each in PROBE_REQUESTS),
        ]

    async def _rotate_forever(self) -> None:
        def is_failing() -> bool:
            return bool(self._failed_targets - self._outage_targets)

        while True:
            if not await self._changes.wait_until(is_failing, MAX_TRANSFER_DELAY_SECONDS):
                self._transfer_delay_seconds = MIN_TRANSFER_DELAY_SECONDS
            elif not await self._changes.wait_until(lambda: not is_failing(), self._transfer_delay_seconds):
                self._transfer_delay_seconds = min(
                    2 * self._transfer_delay_seconds, MAX_TRANSFER_DELAY_SECONDS
                )
                await self._node.transfer_leadership()

    async def handle_probe(self, leader_id: int, request: ReachRequest) -> bytes:
        """Answer the leader's question whether this follower reaches `target`."""
        if not self._node.is_verified or leader_id != self._node.leader_id or self._store.state.size == 0:
            raise UnavailableError(f"member {self._node.member_id} is unverified or follows another leader")
        return _REACHED if await self._probe_target(request.target) else _UNREACHED

    def _is_awaited(self, target: Target) -> bool:
        if target in self._failed_targets:
            return True
        if target == "witnesses":
            return self._is_round_running
        head = self._store.head
        # The model log keeps no receipts.
        return (
            head.delivered_size < head.witnessed_size and not self._store.state.chain.enrolment.is_model_log
        )

    def _get_answered_size(self, target: Target) -> int:
        return self._store.head.witnessed_size if target == "witnesses" else self._store.head.delivered_size

    async def _monitor_forever(self, target: Target) -> None:
        while await self._changes.wait_until(lambda: self._is_awaited(target)):
            await self._monitor_request(target)
            self._outage_targets.discard(target)

    async def _monitor_request(self, target: Target) -> None:
        """Compare the paths from time to time, until `target` answers."""
        answered_size, state = self._get_answered_size(target), self._store.state

        def has_progress() -> bool:
            return not self._is_awaited(target) or self._get_answered_size(target) != answered_size

        def has_changed() -> bool:
            return has_progress() or self._store.state is not state

        interval_seconds = STALL_TIMEOUT_SECONDS
        while await self._changes.confirm_stall(has_progress, STALL_TIMEOUT_SECONDS):
            state = self._store.state
            if not self._failed_targets and interval_seconds == STALL_TIMEOUT_SECONDS:
                self._node.append_empty_entry()  # A delivery also waits for the sync of the send journal.
            if successor_ids := await self._compare_paths(target, has_progress):
                logger.warning(
                    "handing over leadership: members %s reach the %s faster", successor_ids, target
                )
                await self._node.transfer_leadership(successor_ids)
            interval_seconds = min(INTERVAL_GROWTH_FACTOR * interval_seconds, MAX_INTERVAL_SECONDS)
            await self._changes.wait_until(has_changed, interval_seconds - STALL_TIMEOUT_SECONDS)

    async def _compare_paths(self, target: Target, has_progress: Callable[[], bool]) -> list[int]:
        """Return the followers that reach `target` much faster than this leader does."""
        loop, own_id = asyncio.get_running_loop(), self._node.member_id
        results: dict[int, bool] = {}

        async def run_probe(member_id: int) -> None:
            if member_id == own_id:
                results[member_id] = await self._probe_target(target)
            else:
                with contextlib.suppress(UnavailableError):
                    reply = await self._node.call_member(
                        member_id, PROBE_REQUESTS[target], 2 * CALL_TIMEOUT_SECONDS
                    )
                    results[member_id] = reply == _REACHED
            finished_ids.add(member_id)
            self._changes.notify_waiters()

        def is_leader_cleared() -> bool:
            return results.get(own_id, False) or has_progress()

        def list_successors() -> list[int]:
            return [member_id for member_id, is_reached in results.items() if is_reached]

        finished_ids: set[int] = set()
        with open_task_scope() as spawn:
            spawn(run_probe(own_id))
            await self._changes.wait_until(lambda: own_id in results or has_progress(), HEAD_START_SECONDS)
            if not is_leader_cleared():
                start_time = loop.time()
                for member_id in range(self._node.member_count):
                    if member_id != own_id:
                        spawn(run_probe(member_id))
                await self._changes.wait_until(
                    lambda: (
                        any(results.values())
                        or has_progress()
                        or len(finished_ids) == self._node.member_count
                    )
                )
                await self._changes.confirm_stall(
                    lambda: own_id in results or has_progress(),
                    max(MIN_MARGIN_SECONDS, loop.time() - start_time),
                )
        self._outage_targets.discard(target)
        if len(results) > 1 and not any(results.values()):
            self._outage_targets.add(target)
        self._changes.notify_waiters()
        return [] if is_leader_cleared() else list_successors()

    async def _probe_target(self, target: Target) -> bool:
        chain = self._store.state.chain
        try:
            if target == "mirror":
                await self._outbound.fetch_mirror_head(chain.roster.generation, chain)
                return True
            with open_task_scope() as spawn:
                _, failure = await collect_reports(
                    self._store, self._outbound, spawn, {}, waits_for_stragglers=False
                )
            return failure is None
        except EgressGateError as error:
            return not isinstance(error, UnreachableError)
