"""Replaces a leader if files wait for its disk or for an upload, and a majority is far faster.

No entry exists while a file is uploaded or stored, so Raft's own detectors see no delay. Overdue work alone
shows nothing, because a client or every member may be slow. So the followers measure their disks or links
first. Safety does not depend on this. See journal/slow-leader.md.
"""

import asyncio
import contextlib
import logging
from collections.abc import Hashable

import msgspec

from egressgate.errors import UnavailableError
from egressgate.node.payload_store import PARTIAL_SUFFIX
from egressgate.raft.node import RaftNode, RaftTiming
from egressgate.raft.slow_link import PROBE_SIZE_BYTES, PaddingRequest, serve_padding
from egressgate.raft.work_monitor import Work, WorkMonitor
from egressgate.signedlog.member_calls import CallDispatcher
from egressgate.storage.interfaces import Directory, Disk
from egressgate.transport.timing import MAX_CALL_SECONDS, PEER_TIMEOUT_SECONDS

# If a crash leaves this file, it is deleted like any other that no entry names.
PROBE_FILE_NAME = "0" * 64 + PARTIAL_SUFFIX
MIN_DISK_PROBE_BYTES = 4096
MIN_FREE_BYTES = 4 * PROBE_SIZE_BYTES  # A probe must not fill a disk.

logger = logging.getLogger(__name__)


class _SlowUploadNotice(msgspec.Struct, frozen=True, array_like=True, tag="slow-upload/1"):
    size_bytes: int
    elapsed_seconds: float


class _DiskProbeRequest(msgspec.Struct, frozen=True, array_like=True, tag="probe-disk/1"):
    """The reply is empty unless the write and its sync have ended within the timeout."""

    size_bytes: int
    timeout_seconds: float


class MonitoredDirectory:
    """A `Directory` whose running reads, writes and syncs are the work of `monitor`."""

    def __init__(self, directory: Directory, monitor: WorkMonitor) -> None:
        self._directory = directory
        self._monitor = monitor

    def list_names(self) -> list[str]:
        return self._directory.list_names()

    def get_size_bytes(self, name: str) -> int | None:
        return self._directory.get_size_bytes(name)

    def rename_file(self, source_name: str, target_name: str) -> None:
        self._directory.rename_file(source_name, target_name)

    def delete_file(self, name: str) -> None:
        self._directory.delete_file(name)

    async def read_range(self, name: str, offset: int, size_bytes: int) -> bytes:
        with self._monitor.track_work(size_bytes):
            return await self._directory.read_range(name, offset, size_bytes)

    async def write_range(self, name: str, offset: int, data: bytes | memoryview) -> None:
        with self._monitor.track_work(len(data)):
            await self._directory.write_range(name, offset, data)

    def create_file(self, name: str) -> bool:
        return self._directory.create_file(name)

    async def write_existing_range(self, name: str, offset: int, data: memoryview, needs_sync: bool) -> None:
        with self._monitor.track_work(len(data)):
            await self._directory.write_existing_range(name, offset, data, needs_sync)

    async def sync_file(self, name: str, size_bytes: int) -> None:
        with self._monitor.track_work(size_bytes):
            await self._directory.sync_file(name, size_bytes)

    async def replace_file(self, name: str, temporary_name: str, data: bytes) -> None:
        with self._monitor.track_work(len(data)):
            await self._directory.replace_file(name, temporary_name, data)

    async def sync_names(self) -> None:
        with self._monitor.track_work(0):
            await self._directory.sync_names()


class SlowLeaderDetector:
    """`directory` has the payload files, and `disk_monitor` the payload store's operations on it."""

    def __init__(
        self,
        node: RaftNode,
        timing: RaftTiming,
        calls: CallDispatcher,
        disk: Disk,
        directory: Directory,
        disk_monitor: WorkMonitor,
    ) -> None:
        self._node = node
        self._timing = timing
        self._disk = disk
        self._directory = directory
        self._disk_monitor = disk_monitor
        self._upload_monitor = WorkMonitor(timing.election_timeout_seconds)
        self._follower_ids = [each for each in range(node.member_count) if each != node.member_id]
        self._uploads: dict[Hashable, tuple[Work, asyncio.TimerHandle]] = {}
        self._disk_probe: asyncio.Task[bool] | None = None
        calls.add_handler(PaddingRequest, serve_padding)
        calls.add_handler(_SlowUploadNotice, self._handle_upload_notice)
        calls.add_handler(_DiskProbeRequest, self._handle_disk_probe)

    @property
    def delay_reason(self) -> str | None:
        works = self._disk_monitor.pending
        if works and (seconds := works[0].get_elapsed_seconds()) >= self._timing.election_timeout_seconds:
            return f"a payload file has waited {seconds:.0f} s for the disk of member {self._node.member_id}"
        return None

    def record_upload(self, key: Hashable, size_bytes: int, *, is_complete: bool) -> None:
        """Take note of a request of a client's upload of `size_bytes` in all. An abandoned one expires."""
        work, expiry_timer = self._uploads.get(key) or (self._upload_monitor.start_work(size_bytes), None)
        if expiry_timer is not None:
            expiry_timer.cancel()
        self._uploads[key] = (
            work,
            asyncio.get_running_loop().call_later(MAX_CALL_SECONDS, self._finish_upload, key),
        )
        if is_complete:
            self._finish_upload(key)

    def track_upload(self, size_bytes: int) -> contextlib.AbstractContextManager[Work]:
        """In the block, this leader uploads `size_bytes` that its followers do not have yet."""
        return self._upload_monitor.track_work(size_bytes)

    async def report_slow_uploads_forever(self) -> None:
        while True:
            work = await self._upload_monitor.wait_for_overdue_work()
            notice = _SlowUploadNotice(self._upload_monitor.count_pending_bytes(), work.get_elapsed_seconds())
            for member_id in self._follower_ids if self._node.is_leader else ():
                self._node.notify_member(member_id, msgspec.msgpack.encode(notice))

    async def detect_slow_disk_forever(self) -> None:
        monitor = self._disk_monitor
        while True:
            work = await monitor.wait_for_overdue_work()
            if not self._node.is_leader:
                continue
            # An operation may be waiting for the others, so the bytes of all count.
            pending_bytes = max(monitor.count_pending_bytes(), MIN_DISK_PROBE_BYTES)
            size_bytes = min(pending_bytes, PROBE_SIZE_BYTES)
            seconds = (
                work.get_elapsed_seconds()
                * size_bytes
                / pending_bytes
                / (1 + self._timing.max_sync_lag_ratio)
            )
            request = _DiskProbeRequest(size_bytes, min(seconds, PEER_TIMEOUT_SECONDS))
            outcomes = await asyncio.gather(*(self._probe_disk(each, request) for each in self._follower_ids))
            if sum(outcomes) > self._node.member_count // 2 and work in monitor.pending:
                logger.warning("transferring leadership: a payload file waits for this member's disk alone")
                term = self._node.term
                await self._node.transfer_leadership(self._follower_ids[outcomes.index(True)])
                if self._node.term != term:
                    monitor.record_replacement()

    def _finish_upload(self, key: Hashable) -> None:
        work, expiry_timer = self._uploads.pop(key)
        expiry_timer.cancel()
        self._upload_monitor.finish_work(work)

    async def _handle_upload_notice(self, _leader_id: int, notice: _SlowUploadNotice) -> bytes:
        await self._node.link_detector.check_upload(notice.size_bytes, notice.elapsed_seconds)
        return b""

    async def _probe_disk(self, member_id: int, request: _DiskProbeRequest) -> bool:
        """Return False also if the follower is silent, or is of a release without probes."""
        node, timeout_seconds = self._node, request.timeout_seconds + PEER_TIMEOUT_SECONDS
        if node.has_link(member_id) and not node.is_follower_silent(member_id):
            with contextlib.suppress(UnavailableError):
                return bool(
                    await node.call_member(member_id, msgspec.msgpack.encode(request), timeout_seconds)
                )
        return False

    async def _handle_disk_probe(self, _leader_id: int, request: _DiskProbeRequest) -> bytes:
        is_running = self._disk_probe is not None and not self._disk_probe.done()
        if is_running or self._disk.get_free_bytes() < MIN_FREE_BYTES:
            return b""
        self._disk_probe = probe = asyncio.create_task(self._write_probe_file(request.size_bytes))
        await asyncio.wait([probe], timeout=request.timeout_seconds)
        return b"fast" if probe.done() and probe.result() else b""

    async def _write_probe_file(self, size_bytes: int) -> bool:
        try:
            try:
                await self._directory.write_range(PROBE_FILE_NAME, 0, bytes(size_bytes))
                await self._directory.sync_file(PROBE_FILE_NAME, size_bytes)
            finally:
                self._directory.delete_file(PROBE_FILE_NAME)
        except OSError:
            return False
        return True
