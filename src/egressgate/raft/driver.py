"""Runs the core on an asyncio loop: frames and one deadline timer in; frames, writes and applies out."""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from typing import Any, TypeVarTuple

from egressgate.errors import FormatError, UnavailableError, UpgradeNeededError
from egressgate.ledger.payload_file import PayloadFile
from egressgate.node.environment import Environment
from egressgate.raft.branch_check import find_abandoned_index
from egressgate.raft.calls import CallChannel
from egressgate.raft.core import RaftCore
from egressgate.raft.file_barrier import FileBarrier
from egressgate.raft.follower import BranchConflictError
from egressgate.raft.messages import (
    MAX_NUMBER,
    AppendRequest,
    CallReply,
    CallRequest,
    Frame,
    decode_frame,
    encode_frame,
)
from egressgate.raft.record_files import RecordFiles
from egressgate.raft.repair import LogRepairer
from egressgate.raft.replica import MemberState, Write
from egressgate.raft.requests import PendingRequests
from egressgate.raft.storage import RaftStorage
from egressgate.raft.timing import RaftTiming
from egressgate.storage.derived_state import CORRUPTION_ERRORS, DerivedState
from egressgate.storage.entries import DamagedEntryError
from egressgate.storage.log_window import LogWindow
from egressgate.transport.interfaces import PeerNetwork

# Event loops round timers to a millisecond, in either direction.
TIMER_RESOLUTION_SECONDS = 0.002
# A timer that is earlier than its deadline by less than this stays, so that a busy node rarely moves it.
MAX_TIMER_LEAD_SECONDS = 0.02
SCRUB_INTERVAL_SECONDS = 10.0
# How long applied entries wait for their database commit, so that one commit serves a whole release.
SAVE_DELAY_SECONDS = 3.0

Arguments = TypeVarTuple("Arguments")

logger = logging.getLogger(__name__)


class RaftDriver:
    """Every input changes the core and is followed by `_flush_effects`, which never blocks on a sync."""

    def __init__(
        self,
        member_id: int,
        member_count: int,
        environment: Environment,
        peers: PeerNetwork,
        timing: RaftTiming,
        storage: RaftStorage,
        derived: DerivedState,
        requests: PendingRequests,
        calls: CallChannel,
        files: RecordFiles | None,
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._random = environment.random
        self._peers = peers
        self._timing = timing
        self.storage = storage
        self._derived = derived
        self._requests = requests
        self._calls = calls
        self.replica = MemberState(
            member_id=member_id,
            member_count=member_count,
            incarnation=self._random.randrange(1, MAX_NUMBER),
            is_verified=storage.is_verified,
            vote=storage.votes.head.vote,
            log=LogWindow(storage.log),
            commit_index=storage.exposed_index,
        )
        self.core = RaftCore(self.replica, timing, self._loop.time())
        self.core.confirm_branch = self._confirm_branch
        self.core.read_round_trip_seconds = lambda peer_id: peers.read_link_state(peer_id).round_trip_seconds
        self.core.read_bulk_silence_seconds = lambda peer_id: (
            peers.read_link_state(peer_id).bulk_silence_seconds
        )
        self.core.read_bulk_idle_seconds = lambda peer_id: peers.read_link_state(peer_id).bulk_idle_seconds
        self._is_branch_checked = False
        self._is_branch_check_due = asyncio.Event()
        self._branch_conflict: BranchConflictError | None = None
        self.repairer = LogRepairer(self.replica, storage.log, calls)
        self.rejected_frame_count = 0
        self.damage_count = 0
        self.urgent_request_count = 0  # See `RaftNode.ignore_partial_frames`.
        self._replay_index = storage.exposed_index  # State behind this index is older than what was served.
        self._damaged_indexes: list[int] = []
        self._has_damage = asyncio.Event()
        self._has_missing_files = asyncio.Event()
        self._is_verification_suspended = False  # Only the pending repairs keep this member unverified.
        self._files = files
        self._file_barrier = (
            None
            if files is None
            else FileBarrier(self.core, timing, files, self.receive_frame, self._handle_task_exit)
        )
        self._pending_write: Write | None = None
        self.leader_seconds = self._loop.time()  # When this member last knew a leader, or started.
        self.frame_seconds = [self.leader_seconds] * member_count  # When each member's last frame arrived.
        self.write_start_seconds = 0.0  # Of the newest write.
        self._is_vote_check_due = False
        self._writer_wakeup: asyncio.Future[None] | None = None  # Set while `_store_writes` has no work.
        self._stopped: asyncio.Future[None] = self._loop.create_future()
        self._is_flush_scheduled = False
        self._timer: asyncio.TimerHandle | None = None
        self._timer_seconds = 0.0
        # An early timer that is further away than this stays too, because a later heartbeat will move it.
        self._max_frame_gap_seconds = timing.heartbeat_seconds * timing.idle_heartbeat_factor
        self._save_timer: asyncio.TimerHandle | None = None

    @property
    def lacks_space(self) -> bool:
        return self._file_barrier is not None and self._file_barrier.lacks_space

    @property
    def is_loaded(self) -> bool:
        return self._derived.is_open and self._derived.applied_index >= self._replay_index

    async def run_tasks(self, *detectors: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """Run until cancelled, or raise the first error of any task or callback."""
        tasks = [
            asyncio.create_task(run())
            for run in (
                self._store_writes,
                self._repair_log,
                self._repair_files,
                self._check_branch,
                self._scrub_storage,
                *detectors,
            )
        ]
        try:
            for task in tasks:
                task.add_done_callback(self._handle_task_exit)
            self._run_step(self.repairer.check_recent_entries)
            self.check_files()
            self._peers.set_receiver(self)
            await self._stopped
        finally:
            self._stopped.cancel()
            if self._file_barrier is not None:
                self._file_barrier.cancel_delay()
            for timer in filter(None, (self._timer, self._save_timer)):
                timer.cancel()
            for task in tasks:
                task.cancel()

    def receive_frame(self, member_id: int, frame: bytes | Frame) -> None:
        self._run_step(self._handle_frame, member_id, frame)

    def handle_partial_frame(self, member_id: int) -> None:
        if self.urgent_request_count == 0 or self.core.leader_id != member_id:
            self._run_step(self.core.handle_partial_frame, member_id, self._loop.time())

    def handle_disconnect(self, member_id: int) -> None:
        self._calls.handle_disconnect(member_id)
        if self._peers.get_link_serial(member_id) is None:
            self.suspect_leader(member_id)

    def suspect_leader(self, member_id: int) -> None:
        self._run_step(self.core.handle_disconnect, member_id, self._loop.time())

    def distrust_leader(self, member_id: int) -> None:
        self._run_step(self.core.distrust_leader, member_id, self._loop.time())

    def schedule_flush(self) -> None:
        """Flush once the callbacks that are ready have run, so that their changes share one write."""
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon(self._run_step, self._clear_scheduled_flush)

    def schedule_repair(self, index: int) -> None:
        if index not in self._damaged_indexes:
            logger.warning("log entry %d is damaged; repairing it from another member", index)
            self._damaged_indexes.append(index)
            self._has_damage.set()
            self._suspend_verification()

    def check_files(self) -> None:
        """Start a repair if a file is missing. The marker does not cover files."""
        self._run_step(self._schedule_file_repair)

    def rebuild_derived_state(self) -> None:
        def rebuild() -> None:
            self._discard_derived_state(None)
            self._open_derived_state()
            self.schedule_flush()

        self._run_step(rebuild)

    def _run_step(self, step: Callable[[*Arguments], None], *arguments: *Arguments) -> None:
        if self._stopped.done():
            return
        try:
            step(*arguments)
            if not self._is_flush_scheduled:
                self._flush_effects()
        except DamagedEntryError as error:
            self.schedule_repair(error.index)
        except Exception as error:
            self._stopped.set_exception(error)

    def _handle_task_exit(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled() and (error := task.exception()) and not self._stopped.done():
            self._stopped.set_exception(error)

    def _clear_scheduled_flush(self) -> None:
        self._is_flush_scheduled = False

    def _handle_frame(self, member_id: int, frame: bytes | Frame) -> None:
        self.frame_seconds[member_id] = self._loop.time()
        try:
            if isinstance(frame, bytes):
                frame = decode_frame(frame)
            if isinstance(frame, AppendRequest) and self._file_barrier is not None:
                frame = self._file_barrier.filter_request(member_id, frame)
            if isinstance(frame, CallReply):
                self._calls.handle_reply(member_id, frame)
            elif isinstance(frame, CallRequest):
                if frame.commit_notice is not None:
                    self.core.handle_message(member_id, frame.commit_notice, self._loop.time())
                self._calls.handle_request(member_id, frame)
            else:
                self.core.handle_message(member_id, frame, self._loop.time())
                if isinstance(frame, AppendRequest) and frame.entries:
                    self.schedule_flush()
        except BranchConflictError as error:
            if self.replica.is_verified:
                raise
            self._branch_conflict = error
            self._is_branch_check_due.set()
        except (FormatError, UpgradeNeededError) as error:
            self.rejected_frame_count += 1
            if self.rejected_frame_count.bit_count() == 1:
                logger.warning(
                    "rejected frame %d, from member %d: %s", self.rejected_frame_count, member_id, error
                )

    def _handle_timer(self) -> None:
        self._timer = None
        now_seconds = self._loop.time()
        if now_seconds + TIMER_RESOLUTION_SECONDS >= self.core.deadline_seconds:
            self.core.handle_timer(max(now_seconds, self.core.deadline_seconds))

    def _flush_effects(self) -> None:
        # 1. A newly verified replica records that before it says so, and serves only once it has caught up.
        if self.replica.is_verified and not self.storage.is_verified:
            self._replay_index = max(self._replay_index, self.replica.commit_index)
            self.storage.raise_exposed_index(min(self.replica.commit_index, self.replica.log.durable_index))
            self.storage.mark_verified()
            logger.info("verified in term %d", self.replica.vote.term)
        # 2. Frames leave while this member's own write is in flight.
        core, requests = self.core, self._requests
        now_seconds = self._loop.time()
        ready = core.take_ready(now_seconds)
        if core.leader_id is not None:
            self.leader_seconds = now_seconds
        if ready.write is not None:
            self._pending_write, self.write_start_seconds = ready.write, now_seconds
            self._wake_writer()
        for member_id, message in ready.messages:
            self._peers.send_frame(member_id, encode_frame(message))
        lead_seconds = core.deadline_seconds - self._timer_seconds
        is_timer_imminent = self._timer_seconds - now_seconds < self._max_frame_gap_seconds
        if (
            self._timer is None
            or lead_seconds < 0
            or (is_timer_imminent and lead_seconds > MAX_TIMER_LEAD_SECONDS)
        ):
            self._move_timer()
        # 3. Proposals of an ended leadership fail before another leader's entries can take their indexes.
        requests.track_leadership(core)
        if not self._damaged_indexes:
            self._apply_batch()
        requests.changes.notify_waiters()

    def _move_timer(self) -> None:
        """Move the timer to the core's deadline, so that an idle follower's never fires."""
        if self._timer is not None:
            self._timer.cancel()
        self._timer_seconds = self.core.deadline_seconds
        self._timer = self._loop.call_at(self._timer_seconds, self._run_step, self._handle_timer)

    def _wake_writer(self) -> None:
        wakeup, self._writer_wakeup = self._writer_wakeup, None
        if wakeup is not None and not wakeup.cancelled():
            wakeup.set_result(None)

    def _apply_batch(self) -> None:
        derived, log = self._derived, self.replica.log
        if not derived.is_open:
            self._open_derived_state()
        # Only durable entries are applied, so that a crash cannot leave the database ahead of the log.
        last_index = min(self.replica.commit_index, log.durable_index)
        if derived.applied_index < last_index:
            entries = log.get_entries(derived.applied_index + 1, last_index)
            self.storage.raise_exposed_index(entries[-1].position.log_index)
            try:
                self._requests.resolve_proposals(derived.apply_entries(entries))
                if derived.is_save_due:
                    derived.save_state()
            except CORRUPTION_ERRORS as error:
                self._discard_derived_state(error)
                self._open_derived_state()
            if derived.applied_index < last_index:
                self.schedule_flush()
            if self._save_timer is None:
                delay_seconds = SAVE_DELAY_SECONDS * self._random.uniform(0.5, 1.5)
                self._save_timer = self._loop.call_later(
                    delay_seconds, self._run_step, self._save_derived_state
                )
        if log.cached_size_bytes:
            log.evict_entries(derived.applied_index)

    def _save_derived_state(self) -> None:
        self._save_timer = None
        try:
            self._derived.save_state()
        except CORRUPTION_ERRORS as error:
            self._discard_derived_state(error)
            self._open_derived_state()

    def _open_derived_state(self) -> None:
        self._derived.open_state(self.replica.log)
        self.replica.commit_index = max(self.replica.commit_index, self._derived.applied_index)

    def _discard_derived_state(self, cause: Exception | None) -> None:
        # A replay can be long, and a leader's task relies on the state that is about to be reset.
        self._replay_index = max(self._replay_index, self.storage.exposed_index)
        self.core.step_down(self._loop.time())
        self._requests.track_leadership(self.core)
        self._derived.discard_state(cause)

    def _suspend_verification(self) -> None:
        self.damage_count += 1
        self.core.is_damaged = True
        was_verified = self.storage.is_verified or self._is_verification_suspended
        self._drop_verification()
        self._is_verification_suspended = was_verified

    def _resume_verification(self) -> None:
        """After repairs in place, this member again holds every entry and file that it acknowledged."""
        if not self._damaged_indexes and not self._has_missing_files.is_set():
            self.core.is_damaged = False
            self.replica.is_verified |= self._is_verification_suspended
            self._is_verification_suspended = False
        self.schedule_flush()

    def _drop_verification(self) -> None:
        self._is_verification_suspended = False
        self.storage.mark_unverified()
        self.core.start_unverified_incarnation(self._random.randrange(1, MAX_NUMBER), self._loop.time())
        self._requests.track_leadership(self.core)
        self.schedule_flush()

    async def _store_writes(self) -> None:
        """This task alone writes the vote file, so its check never sees a write in flight."""
        while True:
            if self._is_vote_check_due:
                self._is_vote_check_due = False
                await self._check_vote_file()
            elif (write := self._pending_write) is not None:
                self._pending_write = None
                await self.storage.store_changes(write)
                now_seconds = self._loop.time()
                self.core.record_write_duration(now_seconds - self.write_start_seconds, now_seconds)
                self._run_step(self.core.confirm_write)
            else:
                self._writer_wakeup = self._loop.create_future()
                await self._writer_wakeup

    async def _check_vote_file(self) -> None:
        if not self.storage.votes.is_intact():
            logger.warning("the vote file is damaged; rewriting it")
            self.damage_count += 1
            self._drop_verification()
            await self.storage.votes.rewrite_slots()

    async def _repair_log(self) -> None:
        while await self._has_damage.wait():
            index = self._damaged_indexes[0]
            try:
                if not await self.repairer.repair_entry(index):
                    await self.storage.copy_log_files(f".damaged-{index}")
                    # A leader may have replaced the entry during the copy.
                    if not await self.repairer.repair_entry(index):
                        logger.warning("discarding the log from the unrepairable entry %d on", index)
                        self._discard_entries(index)
            except UnavailableError as error:
                logger.warning("cannot repair log entry %d yet: %s", index, error)
                self._damaged_indexes.append(self._damaged_indexes.pop(0))
                continue
            self._damaged_indexes.remove(index)
            try:
                # Damage often spans neighbouring entries.
                self.repairer.check_batch(index + 1)
            except DamagedEntryError as error:
                self.schedule_repair(error.index)
            if not self._damaged_indexes:
                self._has_damage.clear()
                self.check_files()  # The damage may have interrupted an earlier check.
            self._resume_verification()

    def _schedule_file_repair(self) -> None:
        if not self._has_missing_files.is_set() and (files := self._list_missing_files()):
            logger.warning("%d payload files are missing or damaged; repairing them", len(files))
            self._has_missing_files.set()
            self._suspend_verification()

    def _list_missing_files(self) -> list[PayloadFile]:
        while self._files is not None:
            try:
                return self._files.check_log(self.replica, self._derived.applied_index)
            except DamagedEntryError:
                raise
            except CORRUPTION_ERRORS as error:
                self._discard_derived_state(error)  # It raises if the corruption recurs.
                self._open_derived_state()
        return []

    async def _repair_files(self) -> None:
        while self._files is not None and await self._has_missing_files.wait():
            try:
                while files := self._list_missing_files():
                    self._files.absent_files.update(
                        await self._files.fetch_files(files, self.replica.list_peer_ids())
                    )
            except UnavailableError as error:
                if isinstance(error, DamagedEntryError):
                    self.schedule_repair(error.index)
                logger.warning("cannot repair a payload file yet: %s", error)
                await asyncio.sleep(self._timing.election_timeout_seconds)
            else:
                self._has_missing_files.clear()
                self._resume_verification()

    def _confirm_branch(self) -> bool:
        if not self._is_branch_checked:
            self._is_branch_check_due.set()
        return self._is_branch_checked

    async def _check_branch(self) -> None:
        """Discard a branch that the group has abandoned. Any other conflict stops the node."""
        while await self._is_branch_check_due.wait():
            self._is_branch_check_due.clear()
            conflict, self._branch_conflict = self._branch_conflict, None
            try:
                if (index := await find_abandoned_index(self.replica, self._calls)) is not None:
                    await self._discard_branch(index)
                elif conflict is not None:
                    raise conflict
            except DamagedEntryError as error:
                self.schedule_repair(error.index)
            except UnavailableError as error:  # The next pre-vote or conflict starts another check.
                logger.warning("cannot compare the log with those of the other members yet: %s", error)
            else:
                self._is_branch_checked = True
                self._run_step(self.core.repeat_pre_vote, self._loop.time())

    async def _discard_branch(self, index: int) -> None:
        digest = self.replica.log.get_position(index).digest
        await self.storage.copy_log_files(suffix := f".abandoned-{index}")
        if self.replica.log.contains_prefix(index, digest):  # A leader may have replaced it during the copy.
            logger.warning(
                "this data directory predates a recovery of the group; discarding the log from entry %d on, "
                "and keeping a copy with the suffix %s",
                index,
                suffix,
            )
            self._discard_entries(index)
        self._branch_conflict = None

    def _discard_entries(self, first_index: int) -> None:
        """Give up the entries from `first_index` on. To the group this is a restart with an old disk."""
        self._drop_verification()
        self.replica.log.truncate_after(first_index - 1)
        self.replica.commit_index = min(self.replica.commit_index, first_index - 1)
        self.storage.exposed_index = min(self.storage.exposed_index, first_index - 1)
        self._replay_index = min(self._replay_index, first_index - 1)
        if self._derived.applied_index >= first_index:
            self._discard_derived_state(None)

    async def _scrub_storage(self) -> None:
        """Verify one batch per interval. The random start keeps frequent restarts from hiding any part."""
        index = self._random.randint(1, self.replica.log.last.log_index + 1)
        last_index = self.replica.log.last.log_index  # Of this pass, which would never end in a growing log.
        while True:
            await asyncio.sleep(SCRUB_INTERVAL_SECONDS * self._random.uniform(0.5, 1.5))
            self._is_vote_check_due = True
            self._wake_writer()
            if index > min(last_index, self.replica.log.durable_index):
                index, last_index = 1, self.replica.log.durable_index
            try:
                index = self.repairer.check_batch(index)
            except DamagedEntryError as error:
                self.schedule_repair(error.index)
                index = error.index + 1
