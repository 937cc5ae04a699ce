"""Follows the gate's transfer of payload files while a release waits for it."""

import asyncio

from egressgate.api.gate_files import READ_FILE_PROGRESS
from egressgate.api.log import Empty
from egressgate.authorization.vouching import VouchedGroupClient
from egressgate.errors import EgressGateError
from egressgate.limits import MAX_PLAN_PAYLOAD_BYTES
from egressgate.transport.progress import progress_listener, report_progress
from egressgate.transport.timing import (
    CALL_TIMEOUT_SECONDS,
    DEFAULT_TIMEOUT_SECONDS,
    MIN_SHARED_BYTES_PER_SECOND,
)

MAX_EXTENSION_SECONDS = MAX_PLAN_PAYLOAD_BYTES / MIN_SHARED_BYTES_PER_SECOND
_CHECK_INTERVAL_SECONDS = CALL_TIMEOUT_SECONDS / 2  # An unfinished release request takes twice as long.


class TransferMonitor:
    """With `extends_deadline`, a release waits for `DEFAULT_TIMEOUT_SECONDS` after the last advance."""

    def __init__(self, gate: VouchedGroupClient, *, extends_deadline: bool) -> None:
        self.extension_seconds = 0.0
        self._gate = gate
        self._extends_deadline = extends_deadline
        self._check_time = asyncio.get_running_loop().time()

    async def check_progress(self, deadline: float) -> None:
        """`deadline` includes `extension_seconds`. A gate of 0.6.0 reports no progress."""
        now = asyncio.get_running_loop().time()
        is_needed = self._extends_deadline or progress_listener.get() is not None
        if not is_needed or not self._check_time + _CHECK_INTERVAL_SECONDS <= now < deadline:
            return
        self._check_time, timeout_seconds = now, min(deadline - now, CALL_TIMEOUT_SECONDS)
        try:
            progress = await self._gate.call(READ_FILE_PROGRESS, Empty(), timeout_seconds)
        except EgressGateError:  # The next release request reports any lasting cause.
            return
        report_progress("Sending the release", progress.sent_bytes, progress.size_bytes)
        if self._extends_deadline and progress.idle_seconds is not None:
            further_seconds = max(0, now - progress.idle_seconds + DEFAULT_TIMEOUT_SECONDS - deadline)
            self.extension_seconds = min(self.extension_seconds + further_seconds, MAX_EXTENSION_SECONDS)
