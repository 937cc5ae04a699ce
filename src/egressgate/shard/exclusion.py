"""Applies the rules of `membership.py` to one replica: it stores each record, and plans the catch-up."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Collection

from msgspec.structs import replace

from egressgate.api.exclusion import MembershipReport, check_forced_exclusion, describe_members
from egressgate.errors import EgressGateError, UnavailableError, UpgradeNeededError
from egressgate.node.restore import clear_restore_time, read_restore_time
from egressgate.node.timing import FORCED_EXCLUSION_TIMEOUT_SECONDS, SHUTDOWN_EXCLUSION_SILENCE_SECONDS
from egressgate.node.waiting import ChangeSignal
from egressgate.shard.member_copy import MemberCopier
from egressgate.shard.member_monitor import MemberMonitor
from egressgate.shard.membership import (
    CatchUpPlan,
    MemberSurvey,
    ShardMembership,
    ShardMemberState,
    ViewPhase,
)
from egressgate.shard.peer_messages import AbsenceStatement, Done, MemberReport
from egressgate.shard.quorum import CONFIRM_TIMEOUT_SECONDS, Quorum
from egressgate.shard.records import encode_record
from egressgate.shard.repair import URGENT_INTERVAL_SECONDS
from egressgate.shard.verification import Verification
from egressgate.storage.interfaces import Disk

# An empty file, which a verified replica creates once every member's release can exclude. A restart would
# otherwise forget what a dead member runs. It takes the second name when a member is downgraded.
ENABLED_FILE_NAME = "exclusion-enabled"
_DISABLED_FILE_NAME = "exclusion-disabled"

logger = logging.getLogger(__name__)


class ShardExcluder:
    """`changes` signals each step of the verification, and this class signals its own steps there."""

    def __init__(
        self,
        member_id: int,
        quorum: Quorum,
        monitor: MemberMonitor,
        copier: MemberCopier,
        disk: Disk,
        get_verification: Callable[[], Verification],
        changes: ChangeSignal,
    ) -> None:
        self.monitor = monitor
        self._member_id = member_id
        self._member_count = len(quorum.group.peers) + 1
        self._quorum = quorum
        self._log = quorum.log
        self._copier = copier
        self._disk = disk
        self._get_verification = get_verification
        self._changes = changes
        self._membership: ShardMembership | None = None  # It outlasts a reload that skips its damaged record.
        self._record_index = 0
        self._announced_state: ShardMemberState | None = None
        self._is_enabled = self._has_restore_time = self._is_stopping = False
        self._statement: AbsenceStatement | None = None
        self._statement_deadline = 0.0

    def load_files(self) -> None:
        self._is_enabled = self._disk.has_file(ENABLED_FILE_NAME)
        self._has_restore_time = read_restore_time(self._disk) is not None

    async def run_tasks(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for run in (self.monitor.poll_forever, self._apply_rules_forever, self._complete_views_forever):
                tasks.create_task(run())

    def get_membership(self) -> ShardMembership:
        if self._membership is None and self._log.is_loaded:
            self._membership = self._quorum.store.totals.membership
            self.monitor.suspected_ids.update(set(self._membership.excluded_ids) - {self._member_id})
        return self._membership or ShardMembership()

    def is_record_stored(self) -> bool:
        return self._log.is_loaded and self.get_membership() == self._quorum.store.totals.membership

    def find_own_state(self) -> ShardMemberState | None:
        """Return None while the record is unknown or unsynced."""
        if not self.is_record_stored() or self._record_index > self._log.synced_index:
            return None
        is_verified = (verification := self._get_verification()).is_caught_up()
        return ShardMemberState(
            verification.incarnation,
            self.get_membership(),
            is_verified,
            tuple(sorted(self.monitor.suspected_ids)),
            self._is_enabled,
            is_restored=not is_verified and (self._has_restore_time or not self._is_enabled),
        )

    def build_own_report(self) -> MemberReport:
        """The `StateNotice` that follows a sync makes the peers ask again."""
        if (state := self.find_own_state()) is None:
            raise UnavailableError("this replica is loading or syncing its membership")
        return MemberReport(state)

    def build_report(self) -> MembershipReport:
        states = (self.find_own_state(), *self.monitor.get_latest_states().values())
        # Only an exclusion that is complete on every disk lets the included members reboot.
        is_pending = any(state is None or state.membership.phase == ViewPhase.BOUND for state in states)
        excluded_ids = () if is_pending else self.list_excluded_ids()
        return MembershipReport(excluded_ids=excluded_ids, awaited_ids=self.list_awaited_ids())

    def list_awaited_ids(self) -> tuple[int, ...]:
        excluded_ids, states = self.list_excluded_ids(), self.monitor.get_latest_states()
        verification, silent_ids = self._get_verification(), self.monitor.list_silent_ids()
        verified_ids = {member_id for member_id, state in states.items() if state.is_verified}
        if (
            verification.is_caught_up()
            and len({self._member_id, *verified_ids} - set(excluded_ids)) >= self._quorum.group.majority
        ):
            return ()
        awaited_ids = [member_id for member_id in silent_ids if member_id not in excluded_ids]
        # Without a view that is complete on every included disk, a catch-up needs the excluded members too.
        lacks_view = self.get_membership().phase == ViewPhase.RELEASING or (
            verification.source_ids is None and not verification.is_complete
        )
        return tuple(awaited_ids or (silent_ids if lacks_view else ()))

    def list_excluded_ids(self) -> tuple[int, ...]:
        """Return those of the newest view that this replica, or a peer that answers, still obeys."""
        records = [state.membership for state in self.monitor.get_latest_states().values()]
        views = [record for record in (self.get_membership(), *records) if record.excluded_ids]
        return max(views, key=lambda view: view.epoch, default=ShardMembership()).excluded_ids

    async def prepare_shutdown(self) -> None:
        """Exclude the members that are already silent, because this replica may return unverified."""
        self._is_stopping = True
        self.monitor.update_suspects(self._member_id, is_stopping=True)
        suspected_ids, states = set(self.monitor.suspected_ids), self.monitor.get_latest_states()
        verified_count = 1 + sum(state.is_verified for state in states.values())
        if suspected_ids and self._is_enabled and verified_count >= self._quorum.group.majority:
            self._changes.notify_waiters()
            await self._wait_for_exclusion(suspected_ids, SHUTDOWN_EXCLUSION_SILENCE_SECONDS)

    async def force_exclusion(self, member_id: int) -> MembershipReport:
        """Exclude every silent member, on an administrator's statement that no running disk was restored."""
        peers = self._quorum.group.peers
        await self.monitor.refresh_states(peers.keys() - self.monitor.list_silent_ids())
        await self._log.wait_until_synced()
        states = self.monitor.get_latest_states() | {self._member_id: self.build_own_report().state}
        newest = max((state.membership for state in states.values()), key=lambda record: record.epoch)
        # No confirmed state depends on the disk of a member that a complete view excludes.
        unneeded_ids = newest.excluded_ids if newest.phase == ViewPhase.COMPLETE else ()
        if refusing_ids := set(peers) - set(states) - set(self.monitor.list_silent_ids()):
            raise UnavailableError(f"the shard is waiting for the start of {describe_members(refusing_ids)}")
        if self.monitor.find_support() is False or not any(state.is_enabled for state in states.values()):
            raise UpgradeNeededError("an exclusion needs every member of the shard to have run release 0.7.0")
        restored_ids = [key for key, state in states.items() if state.is_restored and key not in unneeded_ids]
        check_forced_exclusion(member_id, self._member_count, states, restored_ids)
        absent_ids = tuple(peer_id for peer_id in peers if peer_id not in states)
        try:
            async with asyncio.timeout(CONFIRM_TIMEOUT_SECONDS):
                for peer_id in states.keys() & peers.keys():
                    await peers[peer_id].call(AbsenceStatement(absent_ids, states[peer_id].incarnation))
        except TimeoutError:
            raise UnavailableError("a running member of the shard has stopped answering") from None
        self.accept_statement(AbsenceStatement(absent_ids, states[self._member_id].incarnation))
        if not await self._wait_for_exclusion(absent_ids, FORCED_EXCLUSION_TIMEOUT_SECONDS):
            raise UnavailableError(
                f"the running members have not finished excluding {describe_members(absent_ids)}; "
                "they may still be copying from each other"
            )
        return self.build_report()

    def accept_statement(self, statement: AbsenceStatement) -> Done:
        if statement.incarnation != self._get_verification().incarnation:
            raise UnavailableError("this replica has restarted since the command began")
        logger.warning("an administrator excludes %s", describe_members(statement.absent_ids))
        self._statement = statement
        self._statement_deadline = asyncio.get_running_loop().time() + FORCED_EXCLUSION_TIMEOUT_SECONDS
        self.monitor.absent_ids = set(statement.absent_ids)
        self.monitor.suspected_ids.update(statement.absent_ids)
        self.monitor.announce_change()
        return Done()

    async def _wait_for_exclusion(self, member_ids: Collection[int], timeout_seconds: float) -> bool:
        def is_excluded() -> bool:
            view, states = self.get_membership(), self.monitor.get_latest_states()
            included_states = [
                self.find_own_state() if member_id == self._member_id else states.get(member_id)
                for member_id in range(self._member_count)
                if member_id not in view.excluded_ids
            ]
            return set(member_ids) <= set(view.excluded_ids) and all(
                state and state.is_verified and state.membership.is_complete_in(view)
                for state in included_states
            )

        return await self._changes.wait_until(is_excluded, timeout_seconds)

    def _find_survey(self) -> MemberSurvey | None:
        """Return None until the peers have been polled since this replica's last change."""
        if (state := self.find_own_state()) is None or state != self._announced_state:
            return None
        is_statement_valid = (
            self._statement is not None
            and self._statement.incarnation == state.incarnation
            and asyncio.get_running_loop().time() < self._statement_deadline
        )
        return MemberSurvey(
            self._member_id,
            self._member_count,
            self.monitor.get_simultaneous_states() | {self._member_id: state},
            tuple(self.monitor.absent_ids) if is_statement_valid else (),
        )

    async def _apply_rules_forever(self) -> None:
        def has_news() -> bool:
            state = self.find_own_state()
            return (
                self.monitor.poll_count != poll_count
                or (state is not None and state != self._announced_state)
                or (self._log.is_loaded and self._get_verification().is_record_due())
            )

        while await self._log.changes.wait_until(lambda: self._log.is_loaded):
            poll_count = self.monitor.poll_count
            try:
                await self._update_files()
                self._apply_rules()
            except EgressGateError:  # The log is reloading, or too much waits for its disk.
                await asyncio.sleep(URGENT_INTERVAL_SECONDS)
            await self._log.changes.wait_until(lambda: self._log.synced_index >= self._record_index)
            await self._changes.wait_until(has_news)

    def _apply_rules(self) -> None:
        verification = self._get_verification()
        if not self.is_record_stored():
            self._store_record(self.get_membership())
        if verification.is_record_due() and (view := verification.adopted_view) is not None:
            self._store_record(_add_uncovered_keys(view, verification.list_unverified_keys()))
            verification.finish_adoption()
        self.monitor.update_suspects(self._member_id, is_stopping=self._is_stopping)
        if (state := self.find_own_state()) is not None and state != self._announced_state:
            self._announced_state = state
            self.monitor.announce_change()
        if (survey := self._find_survey()) is None:
            return
        plan = survey.plan_catch_up() if verification.needs_sources(survey.states) else None
        if plan is not None and plan.source_ids != verification.source_ids:
            self._start_catch_up(survey, plan)
        elif (record := survey.select_next_record()) is not None:
            unverified_keys = verification.list_unverified_keys() if record.phase == ViewPhase.BOUND else ()
            self._store_record(_add_uncovered_keys(record, unverified_keys))

    def _start_catch_up(self, survey: MemberSurvey, plan: CatchUpPlan) -> None:
        view, record = plan.view, self.get_membership()
        is_included = view is not None and self._member_id not in view.excluded_ids
        if not is_included and record != (open_record := ShardMembership(survey.compute_open_epoch())):
            self._store_record(open_record)
        self._get_verification().set_sources(
            {member_id: survey.states[member_id].incarnation for member_id in plan.source_ids},
            view.uncovered_keys if view else (),
            adopted_view=view if view and is_included and record.epoch < view.epoch else None,
        )
        self._changes.notify_waiters()

    async def _complete_views_forever(self) -> None:
        def can_complete() -> bool:
            if self.get_membership().phase != ViewPhase.BOUND:
                return False
            return (survey := self._find_survey()) is not None and survey.can_complete()

        while await self._changes.wait_until(can_complete):
            try:
                await self._complete_view()
            except (EgressGateError, TimeoutError):
                await asyncio.sleep(URGENT_INTERVAL_SECONDS)

    async def _complete_view(self) -> None:
        if (survey := self._find_survey()) is None:
            return
        view, peers = survey.own_state.membership, self._quorum.group.peers
        included_ids = survey.list_included_ids(view.excluded_ids)
        peer_ids = [member_id for member_id in included_ids if member_id in peers]
        uncovered_keys = set(survey.list_uncovered_keys(view))
        for member_id in peer_ids:
            uncovered_keys |= await self._copier.copy_member(peers[member_id])
        # A member that has lost data during the copy has a new incarnation.
        await self.monitor.refresh_states(peer_ids)
        states = self.monitor.get_latest_states()
        if (own_state := self.find_own_state()) is not None:
            states[self._member_id] = own_state
        if self.get_membership() == view and all(
            member_id in states and states[member_id].incarnation == survey.states[member_id].incarnation
            for member_id in included_ids
        ):
            self._store_record(_add_uncovered_keys(replace(view, phase=ViewPhase.COMPLETE), uncovered_keys))
            await self._log.wait_until_synced()
            self._changes.notify_waiters()

    def _store_record(self, record: ShardMembership) -> None:
        previous = self.get_membership()
        self._log.append_record(encode_record(record))
        self._membership, self._record_index = record, self._log.derived.applied_index
        if record.phase == ViewPhase.COMPLETE and previous.phase != ViewPhase.COMPLETE:
            logger.warning("the shard has excluded %s", describe_members(record.excluded_ids))
        elif record.phase == ViewPhase.OPEN and previous.excluded_ids:
            logger.info("the exclusion of %s has ended", describe_members(previous.excluded_ids))
        self._quorum.notify_rounds()

    async def _update_files(self) -> None:
        """A full disk delays these, and stops no reads."""
        verification, has_support = self._get_verification(), self.monitor.find_support()
        with contextlib.suppress(OSError):
            if has_support is False and self._is_enabled:
                self._is_enabled = False
                self._disk.replace_file(ENABLED_FILE_NAME, _DISABLED_FILE_NAME)
            elif has_support and not self._is_enabled and verification.is_caught_up():
                self._disk.open_file(ENABLED_FILE_NAME).close()
                self._is_enabled = True
            if self._has_restore_time and verification.is_caught_up():
                await self._log.wait_until_synced()
                await clear_restore_time(self._disk)
                self._has_restore_time = False


def _add_uncovered_keys(record: ShardMembership, keys: Collection[str]) -> ShardMembership:
    return replace(record, uncovered_keys=tuple(sorted({*record.uncovered_keys, *keys})))
