"""The state process's view of its workers' unfinished forwards. A peer that copied those would get both."""

import asyncio

from egressgate.node.waiting import ChangeSignal
from egressgate.shard.payload_stores import Position
from egressgate.shard.timing import COPY_WAIT_SECONDS, RANGE_TIMEOUT_SECONDS
from egressgate.shard.worker_calls import ForwardReport


class PendingForwards:
    def __init__(self) -> None:
        self._changes = ChangeSignal()
        # By worker ID, the oldest first: its last report, and when that expires. The worker may be dead.
        self._reports: dict[int, tuple[ForwardReport, float]] = {}
        self._positions: dict[tuple[int, str], list[Position]] = {}  # By member ID and key.
        # By key and leaf, the oldest first: the time of the last step of a gate's unfinished upload.
        self._upload_times: dict[tuple[str, Position], float] = {}

    def record_upload(self, key: str, position: Position, *, is_finished: bool) -> None:
        """A worker reports a range only after its write, and by then a peer may have the whole file."""
        self._upload_times.pop((key, position), None)
        if not is_finished:
            self._expire_uploads()
            self._upload_times[key, position] = asyncio.get_running_loop().time()

    def list_uploads(self, key: str) -> list[Position]:
        """Return the leaves of `key` whose files a gate is sending to this replica, and so to its peers."""
        self._expire_uploads()
        return [position for upload_key, position in self._upload_times if upload_key == key]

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

    def _expire_uploads(self) -> None:
        times, expiry_time = self._upload_times, asyncio.get_running_loop().time() - COPY_WAIT_SECONDS
        while times and times[leaf := next(iter(times))] <= expiry_time:
            del times[leaf]

    def _rebuild_index(self) -> None:
        self._positions = {}
        for report, _ in self._reports.values():
            for member_id, key, position in report.pending:
                self._positions.setdefault((member_id, key), []).append(position)
