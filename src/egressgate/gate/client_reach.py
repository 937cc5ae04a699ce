"""Hands leadership to a follower that a client reaches, when that client does not reach the leader.

Such a leader answers its followers and has no work, so no other detector sees a fault.
"""

import asyncio
import contextlib
import functools
import logging
import math
from collections import Counter
from collections.abc import Iterator

import msgspec

from egressgate.errors import UnavailableError
from egressgate.gate.periods import GateLog
from egressgate.transport.interfaces import Request

# Shorter than a long poll, so that the first report after a path fails already finds the leader idle.
IDLE_SECONDS = 1.5
REPORT_TIMEOUT_SECONDS = 0.1
MAX_POLL_GAP_SECONDS = 1.0
_REPORT_REQUESTS = {role: msgspec.msgpack.encode(["client-waits/1", role]) for role in ("releaser", "owner")}

logger = logging.getLogger(__name__)


def _get_role(request: Request) -> str:
    return request.peer.role if request.peer else ""


class ClientReachMonitor:
    def __init__(self, log: GateLog) -> None:
        self._log = log
        # All are by the client's role.
        self._request_counts: Counter[str] = Counter()
        self._last_request_times: dict[str, float] = {}
        self._poll_end_times: dict[str, float] = {}
        for role, request in _REPORT_REQUESTS.items():
            log.add_call_handler(request, functools.partial(self._handle_report, role))

    @contextlib.contextmanager
    def track_request(self, request: Request) -> Iterator[None]:
        role = _get_role(request)
        self._request_counts[role] += 1
        try:
            yield
        finally:
            self._request_counts[role] -= 1
            self._last_request_times[role] = asyncio.get_running_loop().time()

    async def serve_long_poll(self, request: Request, overdue_id: int) -> None:
        """Wait for a successor of member `overdue_id`, and report a client that still waits for that member.

        Only a repeated poll proves that. A client abandons its poll, unnoticed, when the leader replies.
        """
        loop, role = asyncio.get_running_loop(), _get_role(request)
        is_repeated = loop.time() - self._poll_end_times.pop(role, -math.inf) < MAX_POLL_GAP_SECONDS
        if is_repeated and role in _REPORT_REQUESTS and self._log.leader_id == overdue_id:
            with contextlib.suppress(UnavailableError):
                await self._log.call_member(overdue_id, _REPORT_REQUESTS[role], REPORT_TIMEOUT_SECONDS)
        await self._log.wait_for_successor(overdue_id)
        self._poll_end_times[role] = loop.time()

    async def _handle_report(self, role: str, sender_id: int) -> bytes:
        now = asyncio.get_running_loop().time()
        idle_seconds = now - self._last_request_times.get(role, -math.inf)
        if not self._request_counts[role] and idle_seconds > IDLE_SECONDS:
            self._last_request_times[role] = now  # The other followers report the same client.
            logger.warning(
                "handing over leadership: the %s reaches member %d, but not this one", role, sender_id
            )
            await self._log.transfer_leadership([sender_id])
        return b""
