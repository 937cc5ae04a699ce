"""Records in the log that the group was restored from `node backup`, which no other party may notice.

1. A replica that starts from a backup has a restore record on its own disk.
2. After an election that can have lost records, the leader asks every included member for one. It commits
   the result, and excludes nobody before that.
3. A replica clears its record once the log has that result, or if no such election has followed its restore.
"""

import asyncio
import contextlib
import functools
import logging
import statistics
from collections.abc import Callable
from typing import Any

import msgspec
from msgspec.structs import replace

from egressgate.api.exclusion import EXCLUDE_COMMAND
from egressgate.api.log import Empty
from egressgate.api.recovery import PendingRestore
from egressgate.errors import (
    ConflictError,
    CorruptStateError,
    EgressGateError,
    NotLeaderError,
    UnavailableError,
)
from egressgate.ledger.roster import CLOCK_TOLERANCE_SECONDS
from egressgate.node.backoff import Backoff
from egressgate.node.restore import clear_restore_time, read_restore_time
from egressgate.signedlog.publisher import Publisher
from egressgate.signedlog.read_index import ReadIndex
from egressgate.signedlog.records import AppendLeaves, StoreSetting, decode_record
from egressgate.signedlog.replica import LogReplica
from egressgate.tlog.note import parse_note
from egressgate.transport.interfaces import Request
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, MAX_BACKOFF_SECONDS, PEER_TIMEOUT_SECONDS

_SETTING = "restore/1"  # Its value is a `_CheckResult`.
_RESTORE_ID_SIZE_BYTES = 16

logger = logging.getLogger(__name__)


class Restore(msgspec.Struct, frozen=True, kw_only=True):
    restore_id: bytes
    time: int  # Each record that the restore has lost is older.
    is_recovered: bool = False


class _CheckResult(msgspec.Struct, frozen=True, kw_only=True):
    time: int  # Each record that any election has lost is older.
    restore: Restore | None  # The newest.


class _RestoreQuery(msgspec.Struct, frozen=True, array_like=True, tag="restore/1"):
    pass


class RestoreCheck:
    def __init__(
        self, replica: LogReplica[Any], read_index: ReadIndex, get_publisher: Callable[[], Publisher[Any]]
    ) -> None:
        self._get_publisher = get_publisher
        self._replica = replica
        self._read_index = read_index
        self._backoff = Backoff(replica.environment.random)
        self._checked_term: int | None = None
        replica.calls.add_handler(_RestoreQuery, self._handle_query)

    @property
    def is_checked(self) -> bool:
        """On the leader, whether `get_restore` covers every election."""
        return self._checked_term == self._replica.node.term

    @property
    def delay_reason(self) -> str | None:
        """On the leader, why `is_checked` is false."""
        return None if self.is_checked or not self._replica.node.is_leader else self._backoff.delay_reason

    @property
    def needs_recovery(self) -> bool:
        return (restore := self.get_restore()) is not None and not restore.is_recovered

    def get_restore(self) -> Restore | None:
        """Return the newest restore of the group."""
        return result.restore if (result := self._get_result()) else None

    def _get_result(self) -> _CheckResult | None:
        value = self._replica.store.settings.get(_SETTING)
        return msgspec.msgpack.decode(value, type=_CheckResult) if value else None

    async def check_members(self) -> None:
        """A leader task, for step 2."""
        try:
            is_unchecked = self._has_unchecked_election()
        except CorruptStateError as error:  # A rebuild or a repair is scheduled, which ends this leadership.
            raise NotLeaderError(None) from error
        self._backoff.reset_delay()
        while is_unchecked and not self.is_checked:
            await self._backoff.run_attempt(self._ask_members)
        self._set_checked()
        if is_unchecked and self._replica.store.state.chain.enrolment.is_model_log:  # Merges use the time.
            correct_time = functools.partial(self._correct_slow_time, asyncio.get_running_loop().time())
            while not await self._backoff.run_attempt(correct_time):
                pass  # A record of `model recover` can commit first, and the replicas then reject this one.

    async def _correct_slow_time(self, check_time: float) -> None:
        """Date the check's result again if the witnesses' first cosignatures show that its clock was slow."""
        loop, publisher = asyncio.get_running_loop(), self._get_publisher()
        await self._replica.wait_as_leader(lambda: publisher.last_round is not None)
        if (first_round := publisher.last_round) is None or (result := self._get_result()) is None:
            return
        roster = first_round.state.chain.roster
        timestamps = roster.read_cosignatures(parse_note(first_round.note))
        witness_times = [timestamps[key] for key in roster.list_witness_keys() if key in timestamps]
        time_seconds = statistics.median_low(witness_times or [0]) - int(loop.time() - check_time)
        if time_seconds > result.time + CLOCK_TOLERANCE_SECONDS:
            restore = result.restore
            if restore is not None and restore.time == result.time:
                restore = replace(restore, time=time_seconds)
            await self._commit_result(time_seconds, restore)

    async def read_pending_restore(self, _message: Empty, _: Request) -> PendingRestore:
        await self._replica.node.confirm_leadership()
        restore = self.get_restore() if self.needs_recovery else None
        return PendingRestore(restore_id=restore.restore_id if restore else None)

    async def begin_recovery(self, _message: Empty, _: Request) -> PendingRestore:
        restore = await self._find_pending_restore()
        return PendingRestore(restore_id=restore.restore_id if restore else None)

    async def finish_recovery(self, message: PendingRestore, _: Request) -> Empty:
        if (restore := await self._find_pending_restore()) is not None:
            if restore.restore_id != message.restore_id:
                raise ConflictError(
                    "the replicas were restored or rebooted during the recovery; run the command again"
                )
            await self.commit_recovery()
        return Empty()

    async def commit_recovery(self) -> None:
        if (result := self._get_result()) and result.restore:
            await self._commit_result(result.time, replace(result.restore, is_recovered=True))

    async def commit_unrecorded_restore(self, is_halted: Callable[[], bool]) -> None:
        """Count the newest election that can have lost records as a restore.

        An emptied disk or a snapshot has no restore record. Unless `is_halted`, the election may have
        followed a mere reboot, so `needs_recovery` stays false.
        """
        await self._find_pending_restore()
        result = self._get_result()
        # That election's clock may have been wrong. After a known loss, the present is safe.
        is_loss_known = is_halted() or self.needs_recovery
        if result is None or is_loss_known or result.time > self._replica.environment.get_time_seconds():
            await self.commit_restore()
            return
        if result.restore is None or result.restore.time != result.time:
            await self._commit_result(result.time, self._create_restore(result.time, is_recovered=True))

    async def _find_pending_restore(self) -> Restore | None:
        """A member that stays silent counts as restored, so that a recovery can end the wait for it."""
        await self._replica.node.confirm_leadership()
        if not await self._replica.wait_as_leader(lambda: self.is_checked, 2 * PEER_TIMEOUT_SECONDS):
            await self.commit_restore()
        return self.get_restore() if self.needs_recovery else None

    async def commit_restore(self) -> None:
        time_seconds = int(self._replica.environment.get_time_seconds())
        await self._commit_result(time_seconds, self._create_restore(time_seconds, is_recovered=False))
        self._set_checked()

    def _create_restore(self, time_seconds: int, is_recovered: bool) -> Restore:
        restore_id = self._replica.environment.random.randbytes(_RESTORE_ID_SIZE_BYTES)
        return Restore(restore_id=restore_id, time=time_seconds, is_recovered=is_recovered)

    async def clear_own_record(self) -> None:
        """A replica task, for step 3. Otherwise a later reboot of most replicas would count as a restore."""
        disk = self._replica.environment.disk
        while read_restore_time(disk) is not None:
            await asyncio.sleep(MAX_BACKOFF_SECONDS)
            with contextlib.suppress(UnavailableError, CorruptStateError, TimeoutError):
                async with asyncio.timeout(2 * CALL_TIMEOUT_SECONDS):
                    await self._read_index.confirm_copy()
                if not self._has_unchecked_election():
                    await clear_restore_time(disk)

    def _has_unchecked_election(self) -> bool:
        return self._replica.node.has_weak_election_since(_follows_check)

    async def _ask_members(self) -> None:
        await (control := self._replica.node.membership_control).wait_until_settled()
        member_ids = sorted(control.get_membership().included_ids)
        replies = await asyncio.gather(*map(self._ask_member, member_ids))
        if self.is_checked:
            return
        if any(replies):
            logger.warning("the group was restored from a backup; run the log's `recover` command")
            await self.commit_restore()
        # A backup from before the log's first entry equals an empty disk, which has no record either.
        elif None in replies and self._replica.node.has_weak_election_since(_follows_check, after_index=1):
            raise UnavailableError(
                f"most replicas were rebooted or restored, and member {member_ids[replies.index(None)]} has "
                "not said which; start it, or run the log's `recover` command. If no disk was restored, run "
                f"`{EXCLUDE_COMMAND}`"
            )
        else:
            await self._commit_result(int(self._replica.environment.get_time_seconds()), self.get_restore())
            self._set_checked()

    async def _ask_member(self, member_id: int) -> bool | None:
        """Return whether the member has a restore record, or None if that is unknown."""
        node, query = self._replica.node, _RestoreQuery()
        if member_id == node.member_id:
            return bool(await self._handle_query(member_id, query))
        try:
            return bool(
                await node.call_member(member_id, msgspec.msgpack.encode(query), PEER_TIMEOUT_SECONDS)
            )
        except EgressGateError:
            return None

    async def _handle_query(self, _sender_id: int, _query: _RestoreQuery) -> bytes:
        return b"restored" if self.has_own_record() else b""

    def has_own_record(self) -> bool:
        return read_restore_time(self._replica.environment.disk) is not None

    async def _commit_result(self, time_seconds: int, restore: Restore | None) -> None:
        previous = self._replica.store.settings.get(_SETTING)
        value = msgspec.msgpack.encode(_CheckResult(time=time_seconds, restore=restore))
        await self._replica.commit_record(StoreSetting(_SETTING, previous, value))

    def _set_checked(self) -> None:
        self._checked_term = self._replica.node.term
        self._replica.changes.notify_waiters()


def _follows_check(data: bytes) -> bool:
    """Return whether the record `data` is the check's result, or a release, which waits for that."""
    record = decode_record(data)
    if isinstance(record, AppendLeaves):
        return any(record.attempt_ids)
    return isinstance(record, StoreSetting) and record.name == _SETTING
