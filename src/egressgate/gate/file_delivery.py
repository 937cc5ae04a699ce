"""Sends payload files after their entries. It is a task of its own, so that no entry waits for a file."""

import asyncio
import math
from collections.abc import Callable
from typing import NamedTuple

from egressgate.api.shard import MirrorHead
from egressgate.errors import EgressGateError, UnavailableError
from egressgate.gate.periods import GateLog
from egressgate.gate.restore_wait import require_settled_restore
from egressgate.ledger.roster import Mirror
from egressgate.node.backoff import Backoff
from egressgate.signedlog.mirror_upload import upload_missing_files
from egressgate.transport.throttling import RequestTooLargeError
from egressgate.transport.timing import MIN_OVERDUE_SECONDS

# Covers the cosignatures, the entries and the first chunk's slow start, at a round trip of 250 ms.
MAX_PROGRESS_GAP_SECONDS = 2.0


class _IncompleteHead(NamedTuple):
    mirror: Mirror
    head: MirrorHead
    first_new_index: int


class FileDeliverer:
    """`request_head` makes the deliverer read a generation's head again, which may then have its receipt."""

    def __init__(self, log: GateLog, request_head: Callable[[int], None]) -> None:
        self.backoff = Backoff(log.environment.random)
        self._log = log
        self._request_head = request_head
        self._progress_time = -math.inf  # When a request with chunks last advanced.
        # All three are by generation.
        self._pending: dict[int, _IncompleteHead] = {}
        self._uploaded_heads: dict[int, MirrorHead] = {}  # Those whose listed files the shard has accepted.
        self._later_heads: dict[int, tuple[Mirror, MirrorHead]] = {}

    def take_later_head(self, mirror: Mirror | None, generation: int) -> MirrorHead | None:
        """Return, once, the unverified head with which `mirror` answered the last chunks."""
        source, head = self._later_heads.pop(generation, (None, None))
        return head if source == mirror else None

    def record_head(self, mirror: Mirror, generation: int, head: MirrorHead, first_new_index: int) -> None:
        """Take note of a verified `head`. A majority of `mirror` holds its entries."""
        self._later_heads.pop(generation, None)
        if head.receipted_size is None:
            self._pending.pop(generation, None)
            if self._uploaded_heads.pop(generation, None) or generation == self._log.store.generation:
                self.backoff.delay_reason = None
        else:
            self._pending[generation] = _IncompleteHead(mirror, head, first_new_index)
            self._log.notify_waiters()

    async def send_heartbeats(self, send_heartbeat: Callable[[float], None]) -> None:
        """Keep a waiting releaser from hedging through the followers, while a file's delivery advances."""
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        while self._log.has_undelivered_file():
            if loop.time() < max(start_time, self._progress_time) + MAX_PROGRESS_GAP_SECONDS:
                send_heartbeat(2 * MIN_OVERDUE_SECONDS)
            await asyncio.sleep(MIN_OVERDUE_SECONDS)

    def _record_progress(self) -> None:
        self._progress_time = asyncio.get_running_loop().time()

    async def deliver_forever(self) -> None:
        self._log.open_upload_connections()  # For an upload that the previous leader began.
        try:
            while True:
                await self._log.wait_as_leader(lambda: bool(self._pending) and self._log.may_deliver)
                generation = next(iter(self._pending))
                await self.backoff.run_attempt(self._upload_files, EgressGateError, "delivery is delayed: ")
                self._request_head(generation)
        finally:
            self._pending.clear()
            self._later_heads.clear()

    async def _upload_files(self) -> None:
        mirror, head, first_new_index = self._pending.pop(generation := next(iter(self._pending)))
        require_settled_restore(self._log)
        try:
            later_head = await upload_missing_files(
                self._log, mirror, generation, head, first_new_index, self._record_progress
            )
        except RequestTooLargeError as error:
            raise RequestTooLargeError(
                f"raise the request body limit of the proxy (client_max_body_size in nginx) to 1 MiB: {error}"
            ) from error
        if self._uploaded_heads.get(generation) == head:
            raise UnavailableError(
                f"no majority of the shard has every payload file from entry {head.receipted_size} yet"
            )
        self._uploaded_heads[generation] = head
        # Any other head needs more than its receipt's commit, so it is read again.
        if later_head and later_head.receipted_size is None and not later_head.later_roster_notes:
            self._later_heads[generation] = mirror, later_head
