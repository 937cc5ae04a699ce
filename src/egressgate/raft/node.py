"""One member of a replica group, as the gate and the model log use it."""

import asyncio
import contextlib
import functools
from collections.abc import Callable, Coroutine, Iterator
from typing import Any

from egressgate.errors import CorruptStateError, NotLeaderError, UnavailableError
from egressgate.ledger.payload_file import PayloadFile
from egressgate.node.environment import Environment
from egressgate.raft.calls import CallChannel, CallHandler
from egressgate.raft.detectors import LeaderFaultDetector
from egressgate.raft.driver import RaftDriver
from egressgate.raft.follower import Followership
from egressgate.raft.leader import Leadership, count_named_incarnations
from egressgate.raft.membership_control import MembershipControl
from egressgate.raft.messages import MAX_NUMBER, CallKind, CommitNotice, encode_frame
from egressgate.raft.record_files import FindDelivered, RecordFiles
from egressgate.raft.requests import PendingRequests
from egressgate.raft.slow_link import SlowLinkDetector
from egressgate.raft.storage import RaftStorage
from egressgate.raft.timing import RaftTiming
from egressgate.storage.derived_state import DerivedState, StateMachine
from egressgate.storage.entries import DamagedEntryError, EntryKind, RaftEntry
from egressgate.transport.interfaces import PeerNetwork

__all__ = ["LeaderTask", "RaftNode", "RaftTiming", "StateMachine"]

LeaderTask = Callable[[], Coroutine[Any, Any, None]]

_DEFAULT_TIMING = RaftTiming()
# The applied entries are saved at once at this size, which bounds what a restart has to replay.
_MAX_UNSAVED_SIZE_BYTES = 256 << 10


class RaftNode:
    def __init__(
        self,
        member_id: int,
        member_count: int,
        environment: Environment,
        peers: PeerNetwork,
        state_machine: StateMachine,
        timing: RaftTiming = _DEFAULT_TIMING,
        files: RecordFiles | None = None,
    ) -> None:
        self.member_id = member_id
        self.member_count = member_count
        self._environment = environment
        self._peers = peers
        self._timing = timing
        self._files = files
        self._derived = DerivedState(environment.disk, state_machine, _MAX_UNSAVED_SIZE_BYTES)
        self._requests = PendingRequests()
        self._calls = CallChannel(
            lambda member_id, frame: self._peers.send_frame(member_id, frame),
            self.has_link,
            environment.random.randrange(1, MAX_NUMBER),
        )
        transfer_leadership = functools.partial(self.transfer_leadership, is_for_slow_sync=True)
        self._detector = LeaderFaultDetector(self._requests.changes, timing, peers, transfer_leadership)
        self.monitor_leader = self._detector.monitor_leader
        self.link_detector = SlowLinkDetector(self._requests.changes, timing, peers)
        self.membership_control = MembershipControl(self._requests.changes, timing, peers)
        self._driver: RaftDriver | None = None  # Set once the storage is open.

    async def run(self) -> None:
        """Run until cancelled. A failed write or sync raises, and the process must then stop."""
        with contextlib.ExitStack() as cleanup:
            storage = RaftStorage(self._environment.disk)
            cleanup.callback(storage.close_files)
            cleanup.callback(self._derived.close_database)
            cleanup.callback(self._calls.cancel_handlers)
            cleanup.callback(self._requests.change_leadership, None, None)
            await storage.open_storage()
            self._driver = self.membership_control.driver = RaftDriver(
                self.member_id,
                self.member_count,
                self._environment,
                self._peers,
                self._timing,
                storage,
                self._derived,
                self._requests,
                self._calls,
                self._files,
            )
            cleanup.callback(self.membership_control.detach_driver)
            detectors = (
                self._detector.detect_hung_leader_forever,
                self._detector.detect_slow_sync_forever,
                self.link_detector.track_frames_forever,
                self.link_detector.detect_forever,
            )
            await self._driver.run_tasks(*(functools.partial(each, self._driver) for each in detectors))

    @property
    def is_loaded(self) -> bool:
        """Whether the state machine is loaded and has replayed all that this replica had applied before."""
        return self._driver is not None and self._driver.is_loaded

    @property
    def is_verified(self) -> bool:
        """Whether this replica is loaded and known not to have lost data. If not, it must serve nothing."""
        return self._driver is not None and self._driver.storage.is_verified and self._driver.is_loaded

    @property
    def lacks_space(self) -> bool:
        """Whether this replica appends no entry until its disk has space for a payload file."""
        return self._driver is not None and self._driver.lacks_space

    @property
    def is_leader(self) -> bool:
        leadership = self._requests.leadership
        return leadership is not None and self._driver is not None and self._driver.core.role is leadership

    @property
    def leader_id(self) -> int | None:
        return self._driver.core.leader_id if self._driver else None

    @property
    def term(self) -> int:
        return self._driver.replica.vote.term if self._driver else 0

    @property
    def applied_index(self) -> int:
        return self._derived.applied_index

    @property
    def election_count(self) -> int:
        """The number of elections that this process has started. Pre-votes do not count."""
        return self._driver.core.election_count if self._driver else 0

    @property
    def weak_quorum_count(self) -> int:
        """The number of elections, commits and read barriers that lacked a verified majority."""
        return self._driver.replica.weak_quorum_count if self._driver else 0

    async def propose(self, data: bytes) -> object:
        """Replicate `data` and return what `apply_record` returned for it on this node.

        After `NotLeaderError` or a cancellation, the record may or may not commit.
        """
        driver, leadership = self._require_leadership()
        if driver.replica.commit_index < leadership.first_index:
            # `branch_check` takes a record as proof that the first entry of its term has committed.
            await self.confirm_leadership()
        if leadership.is_transferring or driver.core.role is not leadership:
            raise NotLeaderError(None)
        driver.schedule_flush()
        return await self._requests.add_proposal(leadership, data)

    async def confirm_leadership(self) -> None:
        """Return once the applied state includes every record that committed before this call."""
        driver, leadership = self._require_leadership()
        sequence, index = leadership.request_read()
        driver.schedule_flush()
        requests = self._requests
        await requests.changes.wait_until(
            lambda: (
                requests.leadership is not leadership
                or (leadership.confirmed_read_sequence >= sequence and self._has_applied(index))
            )
        )
        if requests.leadership is not leadership:
            raise NotLeaderError(self.leader_id)

    async def run_while_leader(self, leader_task: LeaderTask) -> None:
        """Run `leader_task` once in each term that this node leads, and cancel it when that ends.

        It starts once the node is verified and has applied all earlier terms. Its errors propagate,
        except `NotLeaderError`, after which it starts again if a leadership transfer has failed.
        """
        while True:
            await self._requests.changes.wait_until(self._is_ready_to_lead)
            await self._run_leader_task(leader_task, self._require_leadership()[1])

    def add_leader_task(self, task: asyncio.Task[None]) -> None:
        """Cancel a leader task's child `task` in the step that ends the leadership.

        Through its parent, the cancellation would arrive one loop iteration later, and the child could
        meanwhile run on a state machine that a rebuild has reset.
        """
        self._requests.add_leader_task(task)

    async def wait_until_applied(self, index: int) -> None:
        await self._requests.changes.wait_until(lambda: self._has_applied(index))

    async def wait_for_leader(self, after_term: int) -> tuple[int, int]:
        """Return the ID and term of a leader after `after_term`, or raise after one election timeout."""
        await self._requests.changes.wait_until(
            lambda: self.term > after_term and self._get_trusted_leader() is not None,
            self._timing.election_timeout_seconds,
        )
        if self.term <= after_term or (leader_id := self._get_trusted_leader()) is None:
            raise NotLeaderError(self.leader_id)
        return leader_id, self.term

    def read_record(self, index: int) -> bytes:
        """Return the committed application record at `index`, verified against its digest."""
        if (entry := self._read_entry(index)).kind != EntryKind.APPLICATION:
            raise CorruptStateError(f"log entry {index} is not an application record")
        return entry.get_data()

    def iterate_records(self, first_index: int, last_index: int | None = None) -> Iterator[bytes]:
        """Yield the application records in this range, committed or not. By default it ends with the log."""
        entries = self._driver.replica.log.iterate_entries(first_index, last_index) if self._driver else ()
        return (entry.get_data() for entry in entries if entry.kind == EntryKind.APPLICATION)

    def set_delivery_query(self, find_delivered_files: FindDelivered) -> None:
        if self._files is not None:
            self._files.find_delivered_files = find_delivered_files

    def report_damaged_file(self, file: PayloadFile) -> None:
        if self._driver is not None and self._files is not None:
            self._files.absent_files.discard(file)
            self._files.deferred_files.discard(file)
            self._driver.check_files()

    def has_weak_election_since(self, is_boundary: Callable[[bytes], bool], after_index: int = 0) -> bool:
        """Return whether a majority was unverified in an election after the last record that `is_boundary`.

        Only such an election can lose committed entries. Its first entry names the unverified voters.
        """
        for entry in map(self._read_entry, range(self.applied_index, after_index, -1)):
            if entry.kind == EntryKind.APPLICATION:
                if is_boundary(entry.get_data()):
                    return False
            elif (
                entry.kind == EntryKind.INCARNATIONS
                and 2 * count_named_incarnations(entry.get_data()) >= self.member_count
            ):
                return True
        return False

    def _read_entry(self, index: int) -> RaftEntry:
        if self._driver is None:
            raise UnavailableError("the log is not open yet")
        replica = self._driver.replica
        # Callers take `index` from derived state, so a wrong one means that this state is corrupt.
        if not 1 <= index <= max(replica.commit_index, self.applied_index):
            raise CorruptStateError(f"index {index} is outside the committed log of {replica.commit_index}")
        try:
            return replica.log.get_entries(index, index)[0]
        except DamagedEntryError as error:
            self._driver.schedule_repair(error.index)
            raise

    def rebuild_derived_state(self) -> None:
        """Delete the database, load the empty state and start a replay. A leader steps down first.

        During a replay it does nothing. The state machine's own methods raise `CorruptStateError` instead.
        """
        if self._driver is not None and self.is_loaded:
            self._driver.rebuild_derived_state()

    def set_call_handler(self, handler: CallHandler) -> None:
        """Answer `call_member` with `handler(sender's member ID, request)`."""
        self._calls.handlers[CallKind.APPLICATION] = handler

    async def call_member(self, member_id: int, request: bytes, timeout_seconds: float) -> bytes:
        """Call another member's handler; any failure is an `UnavailableError`.

        A leader's call carries its commit index, so the callee need not wait for a heartbeat to apply.
        """
        return await self._calls.call_member(
            member_id, CallKind.APPLICATION, request, timeout_seconds, self._create_commit_notice()
        )

    async def call_bulk(self, member_id: int, request: bytes, timeout_seconds: float) -> bytes:
        """Like `call_member`, on a connection that carries no consensus."""
        return await self._peers.call_bulk(member_id, request, timeout_seconds)

    def notify_member(self, member_id: int, request: bytes) -> None:
        """Like `call_member`, for a hint: it may be lost, and nothing waits for the reply."""
        with contextlib.suppress(UnavailableError):
            self._calls.call_member(member_id, CallKind.APPLICATION, request, 0, None).cancel()

    def send_commit_notice(self, member_id: int) -> None:
        """If this member leads, let a follower apply the committed entries before the next heartbeat."""
        if (notice := self._create_commit_notice()) is not None:
            self._peers.send_frame(member_id, encode_frame(notice))

    async def call_leader(
        self, request: bytes, timeout_seconds: float, minimum_serial: int, *, is_bulk: bool = False
    ) -> bytes | None:
        """Call the leader, if its certificate has `minimum_serial` or a higher one.

        Return None if that leader is lost or replaced first. Any other failure is an `UnavailableError`.
        """
        leader_id, term, changes = self._get_trusted_leader(), self.term, self._requests.changes
        if leader_id is None or (serial := self._peers.get_link_serial(leader_id)) is None:
            return None
        if serial < minimum_serial:
            raise UnavailableError(f"member {leader_id} has serial {serial}; the minimum is {minimum_serial}")
        # Nothing is awaited between the check and the send on that link. A bulk connection has its own check.
        reply: asyncio.Future[bytes] = (
            asyncio.create_task(self._peers.call_bulk(leader_id, request, timeout_seconds, minimum_serial))
            if is_bulk
            else self._calls.call_member(leader_id, CallKind.APPLICATION, request, timeout_seconds, None)
        )
        reply.add_done_callback(lambda _: changes.notify_waiters())
        try:
            await changes.wait_until(lambda: reply.done() or self.term != term)
        finally:
            is_cancelled = reply.cancel()
        is_lost = is_cancelled or (reply.exception() and self._get_trusted_leader() != leader_id)
        return None if is_lost else reply.result()

    @contextlib.contextmanager
    def ignore_partial_frames(self) -> Iterator[None]:
        """In the block, the progress of the leader's large frame does not count as its heartbeat.

        A request that cannot wait for that frame thus causes an election, which may discard its entry.
        """
        if (driver := self._driver) is None:
            raise UnavailableError("this member has not opened its storage yet")
        driver.urgent_request_count += 1
        try:
            yield
        finally:
            driver.urgent_request_count -= 1

    def list_current_followers(self) -> list[int]:
        """Return the followers that have synced every record that this leader has applied."""
        return self._require_leadership()[1].list_current_followers(self.applied_index)

    def has_link(self, member_id: int) -> bool:
        return self._peers.get_link_serial(member_id) is not None

    def is_follower_silent(self, member_id: int) -> bool:
        return self.is_leader and self._require_leadership()[1].is_follower_silent(member_id)

    async def transfer_leadership(
        self, successor_id: int | None = None, *, is_for_slow_sync: bool = False
    ) -> None:
        """Try for one election timeout to make a follower the leader. Proposals are refused meanwhile.

        With `is_for_slow_sync`, the attempt ends once this member has caught up. Otherwise, a recent slow
        sync extends the attempt by at most another election timeout.
        """
        if not self.is_leader:
            return
        driver, leadership = self._require_leadership()
        leadership.start_transfer(successor_id)
        driver.schedule_flush()
        # If a commit needs this member's slow sync, its silent followers may be down, and no successor exist.
        commit_index = driver.replica.commit_index
        is_needed = leadership.is_own_sync_behind() and commit_index <= driver.replica.log.durable_index

        def is_finished() -> bool:
            if is_for_slow_sync and not leadership.is_own_sync_behind():
                return True
            # The successor may need this member's vote, so wait for its first request.
            has_successor = self.leader_id not in (None, self.member_id)
            return has_successor or (is_needed and driver.replica.commit_index > commit_index)

        timeout_seconds = self._timing.election_timeout_seconds
        if not is_for_slow_sync:  # Followers with equally slow disks ignore the transfer for `delay_seconds`.
            delay_seconds = driver.core.slow_disk_end_seconds - asyncio.get_running_loop().time()
            timeout_seconds += min(max(delay_seconds, 0), timeout_seconds)
        try:
            await self._requests.changes.wait_until(is_finished, timeout_seconds)
        finally:
            leadership.cancel_transfer()

    def collect_metrics(self) -> dict[str, float]:
        metrics: dict[str, float] = {
            "raft_is_leader": int(self.is_leader),
            "raft_is_verified": int(self.is_verified),
            "raft_term": self.term,
            "raft_applied_index": self.applied_index,
            "raft_pending_proposals": self._requests.proposal_count,
            "raft_elections_total": self.election_count,
            "raft_weak_quorums_total": self.weak_quorum_count,
            "raft_rebuilds_total": self._derived.rebuild_count,
        }
        if (driver := self._driver) is not None:
            metrics |= {
                "raft_commit_index": driver.replica.commit_index,
                "raft_log_size_bytes": driver.storage.log.size_bytes,
                "raft_damage_detections_total": driver.damage_count,
                "raft_repaired_entries_total": driver.repairer.repaired_count,
                "raft_rejected_frames_total": driver.rejected_frame_count,
            }
        return metrics

    def _require_leadership(self) -> tuple[RaftDriver, Leadership]:
        driver, leadership = self._driver, self._requests.leadership
        if driver is None or leadership is None or driver.core.role is not leadership:
            raise NotLeaderError(self.leader_id)
        return driver, leadership

    def _create_commit_notice(self) -> CommitNotice | None:
        if self._driver is None or not self.is_leader:
            return None
        replica = self._driver.replica
        return CommitNotice(replica.incarnation, replica.vote.term, replica.commit_index)

    def _get_trusted_leader(self) -> int | None:
        role = self._driver.core.role if self._driver else None
        return None if isinstance(role, Followership) and role.is_leader_suspected else self.leader_id

    def _has_applied(self, index: int) -> bool:
        return self._derived.applied_index >= index and self.is_loaded

    def _is_ready_to_lead(self) -> bool:
        leadership = self._requests.leadership
        return (
            leadership is not None
            and self.applied_index >= leadership.first_index
            and self.is_leader
            and self.is_verified
        )

    async def _run_leader_task(self, leader_task: LeaderTask, leadership: Leadership) -> None:
        async def repeat_task() -> None:
            while self._requests.leadership is leadership:
                with contextlib.suppress(NotLeaderError):
                    await leader_task()
                    return
                await asyncio.sleep(self._timing.heartbeat_seconds)

        task = asyncio.create_task(repeat_task())
        self._requests.add_leader_task(task)
        try:
            await asyncio.wait((task,))
        finally:
            task.cancel()
            await asyncio.wait((task,))
        if not task.cancelled():
            task.result()
        await self._requests.changes.wait_until(lambda: self._requests.leadership is not leadership)
