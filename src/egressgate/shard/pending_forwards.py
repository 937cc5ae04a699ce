"""The state process's view of its workers' unfinished forwards. A peer that copied those would get both."""

import asyncio

from egressgate.node.waiting import ChangeSignal
from egressgate.shard.payload_stores import Position
from egressgate.shard.timing import RANGE_TIMEOUT_SECONDS
from egressgate.shard.worker_calls import ForwardReport


class PendingForwards:
    def __init__(self) -> None:
        self._changes = ChangeSignal()
        # By worker ID, the oldest first: its last report, and when that expires. The worker may be dead.
        self._reports: dict[int, tuple[ForwardReport, float]] = {}
        self._positions: dict[tuple[int, str], list[Position]] = {}  # By member ID and key.

    def record_report(self, report: ForwardReport) -> None:
        earlier, _ = self._reports.get(report.worker_id, (None, 0.0))
        if earlier is None or earlier.sequence < report.sequence:
            self._reports.pop(report.worker_id, None)
            self._reports[report.worker_id] = (
                report,
                asyncio.get_running_loop().time() + RANGE_TIMEOUT_SECONDS,
            )
            if report.pending != (earlier.pending if earlier else []):
                self._rebuild_index()
                self._changes.notify_waiters()

    def list_positions(self, member_id: int, key: str) -> list[Position]:
        """Return the leaves of `key` of which a range is on its way to `member_id`."""
        now = asyncio.get_running_loop().time()
        while self._reports and self._reports[worker_id := next(iter(self._reports))][1] <= now:
            del self._reports[worker_id]
            self._rebuild_index()
        return self._positions.get((member_id, key), [])

    async def wait_for_member(self, member_id: int, key: str, timeout_seconds: float) -> None:
        await self._changes.wait_until(lambda: not self.list_positions(member_id, key), timeout_seconds)

    def _rebuild_index(self) -> None:
        self._positions = {}
        for report, _ in self._reports.values():
            for member_id, key, position in report.pending:
                self._positions.setdefault((member_id, key), []).append(position)
