"""The leader's task that turns committed leaves into a witnessed checkpoint, with no client to prompt it."""

import contextlib
import logging
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Generic

from egressgate.api.shard import MAX_RANGE_BYTES
from egressgate.errors import NotLeaderError, UnavailableError, VerificationError
from egressgate.ledger.log_state import HandoverEntry, LogState
from egressgate.ledger.roster import CLOCK_TOLERANCE_SECONDS
from egressgate.node.backoff import Backoff
from egressgate.node.waiting import Spawn
from egressgate.signedlog.draft import Draft, State
from egressgate.signedlog.log_clock import LogClock
from egressgate.signedlog.records import StoreCheckpoint, decode_record
from egressgate.signedlog.replica import LogReplica
from egressgate.signedlog.rollback_check import Report, Rollback, collect_reports, find_rollback
from egressgate.signedlog.witness_signing import WitnessClient

# Finishes what must precede the witnesses' cosignatures of a state, or raises `UnavailableError`.
PrepareWitnessing = Callable[[LogState], Awaitable[None]]

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class Round:
    """A checkpoint with fresh cosignatures of both quorums."""

    state: LogState
    note: bytes
    time_seconds: int | None  # None if the timestamps disagree.


class Publisher(Generic[State]):
    """Lives for one term of leadership."""

    def __init__(
        self, replica: LogReplica[State], spawn: Spawn, prepare_witnessing: PrepareWitnessing | None
    ) -> None:
        self._prepare_witnessing = prepare_witnessing
        self.clock = LogClock(replica.environment.get_time_seconds, 2 * replica.recheck_interval_seconds)
        self.rollback: Rollback | None = None
        self.delay_reason: str | None = None  # Why the last round failed or gave no time.
        self._replica = replica
        self._run_index = replica.ended_run_count
        self.spawn = spawn
        self._witnesses = WitnessClient(replica.store, replica.outbound, spawn)
        self._checked_weak_quorum_count: int | None = None
        self._has_passed_check = False  # In this term, and after the last rollback that was found.
        self._has_slow_clock = False  # In the last round.
        self._kept_reports: dict[tuple[str, int], Report] = {}  # By source and generation.
        self._started_count = self._finished_count = self._requested_count = self._urgent_count = 0
        self.last_round: Round | None = None

    @property
    def is_checked(self) -> bool:
        """Whether the log passed the rollback check after its last quorum without a verified majority."""
        return self._checked_weak_quorum_count == self._replica.node.weak_quorum_count

    @property
    def may_deliver(self) -> bool:
        """Only a term's first delivery waits for the rollback check. A halted log delivers nothing."""
        return self._has_passed_check

    def has_weak_election_since_checkpoint(self) -> bool:
        """In the model log, only a leader that has passed the rollback check commits a `StoreCheckpoint`."""
        return self._replica.node.has_weak_election_since(
            lambda data: isinstance(decode_record(data), StoreCheckpoint)
        )

    def keep_report(self, report: Report) -> None:
        """Halt at once, and until the log has caught up, if `report` proves more than the log holds.

        The caller has confirmed its leadership since it received `report`.
        """
        self._kept_reports[report.source, report.generation] = report
        self._judge_reports(self.rollback.reports if self.rollback else [])
        if self.rollback is not None:
            self._set_delay_reason(self.rollback.reason)
        self._replica.changes.notify_waiters()

    def repeat_rollback_check(self) -> None:
        """Admit and deliver nothing until the log has passed the check again."""
        self._checked_weak_quorum_count, self._has_passed_check = None, False

    def start_round(self) -> int:
        """Ask for a round that starts after this call, and return its number."""
        self._requested_count = self._started_count + 1
        self._replica.changes.notify_waiters()
        return self._requested_count

    async def request_round(self, *, skips_backoff: bool = False) -> Round | None:
        """Return the outcome of a round that starts after this call; None if it failed."""
        if skips_backoff:
            self._urgent_count = self._started_count + 1
        await self._wait_for_round(self.start_round())
        return self.last_round

    async def confirm_time(self) -> int | None:
        """Return the agreed time. A running round, such as a new leader's first, spares it a further one."""
        if self.clock.estimate_time() is None:
            await self._wait_for_round(self._started_count)
        if self.clock.estimate_time() is None:
            await self.request_round()
        return self.clock.estimate_time()

    async def publish_forever(self) -> None:
        replica = self._replica

        async def wait_unless_urgent(delay_seconds: float) -> None:
            await replica.changes.wait_until(lambda: self._urgent_count > self._started_count, delay_seconds)

        backoff = Backoff(replica.environment.random, sleep=wait_unless_urgent)
        self.start_round()
        while True:
            await replica.changes.wait_until(self._has_work, replica.draw_recheck_delay_seconds())
            self._started_count += 1
            try:
                self.last_round = await self._run_round()
            except NotLeaderError:
                raise
            except UnavailableError as error:
                self.last_round = None
                self._set_delay_reason(str(error))
            self._finished_count = self._started_count
            replica.changes.notify_waiters()
            if self.last_round is None or self.last_round.time_seconds is None:
                await backoff.wait_after_failure()
            else:
                backoff.reset_delay()

    async def _wait_for_round(self, number: int) -> None:
        if self._run_index != self._replica.ended_run_count:  # The caller held it while its task ended.
            raise NotLeaderError(self._replica.node.leader_id)
        await self._replica.wait_as_leader(lambda: self._finished_count >= number)

    def _has_work(self) -> bool:
        if self._requested_count > self._started_count:
            return True
        store = self._replica.store
        is_behind = store.head.witnessed_size < store.state.size or store.state.outgoing_epoch is not None
        return self.rollback is None and (is_behind or not self.is_checked or self.delay_reason is not None)

    async def _run_round(self) -> Round:
        replica = self._replica
        if self.rollback is None:
            await replica.key_check.transfer_if_key_is_missing()
        await self._check_rollback()
        await self._complete_witnessed_handover()

        # `store.state` holds committed leaves only, and nothing is awaited between the check and this read.
        state = replica.store.state
        roster = state.chain.roster
        if self._prepare_witnessing is not None:
            await self._prepare_witnessing(state)
        while (size := self._choose_step_size(state)) < state.size:
            note = await replica.signer.collect_cosignatures(state, is_broadcast=True, size=size)
            note = await self._witnesses.collect_cosignatures(state, note, size)
            epoch = replica.store.find_epoch(size)
            await replica.commit_record(StoreCheckpoint(roster.generation, size, epoch, note.encode()))
        # New leaves need only a majority. A recheck or a handover asks every replica, and finds the fastest.
        is_broadcast = replica.store.head.witnessed_size == state.size or state.outgoing_epoch is not None
        wall_offset_seconds = self.clock.read_wall_offset()
        note = await replica.signer.collect_cosignatures(
            state, is_broadcast=is_broadcast or self._has_slow_clock, waits_for_all=self._has_slow_clock
        )
        note = await self._witnesses.collect_cosignatures(state, note, state.size)
        cosignatures = roster.read_cosignatures(note)
        self._has_slow_clock = roster.has_slow_replica_clock(cosignatures)
        result = Round(state, note.encode(), roster.find_agreed_time(cosignatures))
        self.clock.record_time(result.time_seconds, wall_offset_seconds)
        self._set_delay_reason(
            None
            if result.time_seconds is not None
            else f"the clocks of the replicas and witnesses differ by over {CLOCK_TOLERANCE_SECONDS} s"
        )

        # A crash here loses only cosignatures, which the next leader collects again.
        # The store ignores a repeated checkpoint, but its record proves the rollback check to later leaders.
        if replica.store.head.witnessed_size < state.size or (
            state.chain.enrolment.is_model_log
            and self.last_round is None
            and self.has_weak_election_since_checkpoint()
        ):
            await replica.commit_record(
                StoreCheckpoint(roster.generation, state.size, roster.epoch, result.note)
            )
        if state.outgoing_epoch is not None:
            draft = Draft(state)
            draft.add_entry(HandoverEntry(time=state.time, checkpoint=result.note.decode()))
            await replica.commit_draft(draft)
        return result

    async def _complete_witnessed_handover(self) -> None:
        """A refill can end just before a handover entry, when the former keys are deleted already."""
        state, checkpoint = self._replica.store.state, self._replica.store.head.checkpoint
        if state.outgoing_epoch is not None and checkpoint is not None and checkpoint.size == state.size:
            draft = Draft(state)
            with contextlib.suppress(VerificationError):  # The note lacks the former roster's quorums.
                draft.add_entry(HandoverEntry(time=state.time, checkpoint=checkpoint.note.decode()))
            if draft.leaves:
                await self._replica.commit_draft(draft)

    def _choose_step_size(self, state: LogState) -> int:
        """Return the next size to witness. A delivery ends at a checkpoint, so a backlog needs several."""
        store, chain = self._replica.store, state.chain
        if store.head.unwitnessed_size_bytes <= MAX_RANGE_BYTES or chain.enrolment.is_model_log:
            return state.size
        # A witness cosigns no smaller tree than it holds, and an earlier leader may have sent a larger one.
        size = store.find_range_end(store.head.witnessed_size, MAX_RANGE_BYTES)
        while size < self._witnesses.get_largest_size():
            size = store.find_range_end(size, 0)
        if size >= state.size:  # The store may have grown since `state`, even by a roster.
            return state.size
        # After an override, the witnesses of the earlier entries' roster are gone.
        is_signable = chain.rosters[store.find_epoch(size)] in state.list_active_rosters()
        return size if is_signable else state.size

    async def _check_rollback(self) -> None:
        replica = self._replica
        if not self.is_checked or self._witnesses.has_conflict:
            weak_quorum_count = replica.node.weak_quorum_count
            is_loss_possible = (
                replica.may_have_lost_entries or self._witnesses.has_conflict or self.rollback is not None
            )
            reports, failure = await collect_reports(
                replica.store,
                replica.outbound,
                self.spawn,
                self._witnesses.get_claimed_sizes(),
                waits_for_stragglers=is_loss_possible,
            )
            await replica.node.confirm_leadership()
            self._judge_reports(reports)
            if self.rollback is None:
                if failure is not None:
                    raise UnavailableError(failure)
                self._checked_weak_quorum_count, self._has_passed_check = weak_quorum_count, True
                replica.changes.notify_waiters()
            self._witnesses.has_conflict = False
        if not self.is_checked:
            raise UnavailableError(
                self.rollback.reason if self.rollback else "no majority of replicas is verified"
            )

    def _judge_reports(self, reports: list[Report]) -> None:
        reports = [each for each in reports if (each.source, each.generation) not in self._kept_reports]
        self.rollback = find_rollback(self._replica.store, [*self._kept_reports.values(), *reports])
        if self.rollback is not None:
            self.repeat_rollback_check()

    def _set_delay_reason(self, reason: str | None) -> None:
        if reason is not None and reason != self.delay_reason:
            logger.warning("checkpoints are delayed: %s", reason)
        self.delay_reason = reason
