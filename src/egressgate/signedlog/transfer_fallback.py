"""Transfers leadership around a broken path where a replica or releaser of version 0.2.0 prevents routing.

Both calls are that version's own, so they work under a leader of either version. A halted leader never
transfers, because a leader of 0.2.0 would ignore the mirror's evidence of a rollback, and release again.
"""

import asyncio
import contextlib
import logging
import math
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any

import msgspec

from egressgate.errors import UnavailableError
from egressgate.signedlog.publisher import Publisher
from egressgate.signedlog.replica import LogReplica
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, MAX_CALL_SECONDS

# A path counts as broken after this time, as in version 0.2.0. It exceeds a client's backoff.
STALL_SECONDS = 1.5
_REACHED = b"\x01"

logger = logging.getLogger(__name__)


class _ClientReport(msgspec.Struct, frozen=True, array_like=True, tag="client-waits/1"):
    role: str


class ClientPathMonitor:
    """A follower reports a client that it keeps redirecting. A leader without its requests steps down."""

    def __init__(self, replica: LogReplica[Any], is_halted: Callable[[], bool]) -> None:
        self._node = replica.node
        self._is_halted = is_halted
        # All are by the client's role.
        self._request_counts: Counter[str] = Counter()
        self._last_request_times: dict[str, float] = {}
        self._redirect_times: dict[str, tuple[float, float]] = {}  # The first and last of a series.
        replica.calls.add_handler(_ClientReport, self._handle_report)

    @contextlib.contextmanager
    def track_request(self, role: str) -> Iterator[None]:
        self._request_counts[role] += 1
        try:
            yield
        finally:
            self._request_counts[role] -= 1
            self._last_request_times[role] = asyncio.get_running_loop().time()

    def record_redirect(self, role: str) -> None:
        node, now = self._node, asyncio.get_running_loop().time()
        if node.leader_id is None or node.is_leader or not node.is_verified:
            return
        first_time, last_time = self._redirect_times.get(role, (now, now))
        if now - last_time > STALL_SECONDS:
            first_time = now
        self._redirect_times[role] = first_time, now
        if now - first_time > STALL_SECONDS:
            node.notify_member(node.leader_id, msgspec.msgpack.encode(_ClientReport(role)))

    async def _handle_report(self, sender_id: int, report: _ClientReport) -> bytes:
        role, now = report.role, asyncio.get_running_loop().time()
        idle_seconds = now - self._last_request_times.get(role, -math.inf)
        is_unreached = not self._request_counts[role] and idle_seconds > STALL_SECONDS
        if self._node.is_leader and is_unreached and not self._is_halted():
            self._last_request_times[role] = now  # The other followers report the same client.
            logger.warning("transferring leadership: the %s does not reach this member", role)
            await self._node.transfer_leadership(sender_id)
        return b""


async def monitor_vendor_path(
    replica: LogReplica[Any], publisher: Publisher[Any], is_halted: Callable[[], bool]
) -> None:
    """A leader task. While the log is stalled, a follower of 0.2.0 that reaches the vendor takes over."""
    node, store = replica.node, replica.store

    def get_pending_step() -> tuple[str, int] | None:
        """Return the target that the leader waits for, and the size that it has confirmed."""
        if is_halted():
            return None
        head, enrolment = store.head, store.state.chain.enrolment
        if head.witnessed_size < head.size or not publisher.is_checked or publisher.delay_reason:
            return "witnesses", head.witnessed_size
        if head.delivered_size < head.witnessed_size and not enrolment.is_model_log:
            return "mirror", head.delivered_size
        return None

    def has_progress() -> bool:
        return get_pending_step() != step

    def is_stalled() -> bool:
        idle_seconds = asyncio.get_running_loop().time() - replica.outbound.get_progress_end_time()
        return not has_progress() and idle_seconds > STALL_SECONDS

    async def probe_follower(member_id: int, target: str) -> None:
        request = msgspec.msgpack.encode(["reach/1", target])
        with contextlib.suppress(UnavailableError):  # An upgraded follower relays, and refuses this call.
            reply = await node.call_member(member_id, request, CALL_TIMEOUT_SECONDS)
            async with transfer_lock:
                if reply == _REACHED and is_stalled():
                    logger.warning("transferring leadership: member %d reaches the %s", member_id, target)
                    await node.transfer_leadership(member_id)

    follower_ids = [member_id for member_id in range(node.member_count) if member_id != node.member_id]
    transfer_lock = asyncio.Lock()
    while True:
        step, delay_seconds = get_pending_step(), STALL_SECONDS
        while step and not await replica.changes.wait_until(has_progress, delay_seconds):
            await asyncio.gather(*(probe_follower(member_id, step[0]) for member_id in follower_ids))
            delay_seconds = min(2 * delay_seconds, MAX_CALL_SECONDS)
        await replica.changes.wait_until(has_progress)
