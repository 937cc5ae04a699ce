"""The admission rule that refuses an unlogged window which is withdrawn, past retention, or part of a week.

Replay does not apply this rule, so a stored log that has such a release stays valid.
"""

import datetime
import statistics
from collections.abc import Mapping

from egressgate.api.withdrawals import WITHDRAWN_REASON_PREFIX, WithdrawnReply, WithdrawnRequest
from egressgate.errors import InputError, UnavailableError
from egressgate.gate.periods import GateLog, estimate_time
from egressgate.gate.plan_history import PlanHistory
from egressgate.ledger.cadence import compute_first_window
from egressgate.ledger.commands import Receipt, Withdraw
from egressgate.ledger.entries import CommandEntry, format_command_key
from egressgate.ledger.log_state import Entry
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.ledger.roster import CLOCK_TOLERANCE_SECONDS
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.ledger.statement import parse_statement
from egressgate.privacy.plan import decode_plan
from egressgate.signedlog.draft import Draft
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.note import parse_note


class WithdrawalIndex:
    """Caches the newest generation's withdrawals. A successor log refuses any release of an earlier day."""

    def __init__(self, log: GateLog) -> None:
        self._log = log
        self._generation = 0
        self._checkpoint: Checkpoint | None = None  # It covers every cached command.
        self._next_sequence = 0
        self._withdrawals: dict[int, Withdraw] = {}  # By entry index, each ending by its command's date.
        self._plans = PlanHistory(log)

    def find_refusals(
        self, plan: bytes | None, window: datetime.date, queries: list[str], now_seconds: int
    ) -> dict[str, str]:
        """Return the reason for each of `queries` that is refused. `now_seconds` is the agreed time."""
        withdrawals, today = self.read_withdrawals(now_seconds), convert_to_date(now_seconds)
        refusals = self._plans.find_refusals(plan, window, queries, today) if plan else {}
        if self._is_past_retention(window):
            refusals = dict.fromkeys(
                queries, f"{WITHDRAWN_REASON_PREFIX}the owner's retention of window {window} has ended"
            )
        if not withdrawals:
            return refusals
        planned = decode_plan(plan).queries_by_name if plan else {}
        for query in queries:
            first_window = compute_first_window(planned[query].cadence, window) if query in planned else None
            days = f"a day of the week {first_window} to {window}" if first_window else f"window {window}"
            for index, withdrawal in withdrawals.items():
                if withdrawal.matches_release(first_window, window, query):
                    refusals[query] = f"{WITHDRAWN_REASON_PREFIX}the owner withdrew {days} in entry {index}"
        return refusals

    def _is_past_retention(self, window: datetime.date) -> bool:
        """Never use the leader's own clock, even in a prediction: a scheduler retries no refused day."""
        ledger = self._log.store.state
        today = convert_to_date(max(ledger.time, self._log.estimate_time() or 0))
        last_window = ledger.erasure_policy.find_last_ended_window(today)
        return last_window is not None and window <= last_window

    def read_withdrawals(self, now_seconds: int) -> Mapping[int, Withdraw]:
        """Return every committed withdrawal by its entry's index."""
        store = self._log.store
        # A successor, or a recovery that discards unwitnessed entries, replaces cached commands.
        is_replaced = self._checkpoint is None or not store.has_prefix(self._checkpoint)
        if is_replaced:
            self._generation, self._next_sequence, self._withdrawals = store.generation, 0, {}
            self._plans = PlanHistory(self._log)
        if is_replaced or self._next_sequence < store.state.next_sequence:
            self._checkpoint = store.state.build_checkpoint()
        while self._next_sequence < store.state.next_sequence:
            index = find_command_index(self._log, self._next_sequence)
            entry = self._read_entry(index)
            if isinstance(entry, CommandEntry):
                if isinstance(action := entry.parse_command().action, Withdraw):
                    date = convert_to_date(self._find_command_time(index, entry.time, now_seconds))
                    self._withdrawals[index] = action.limit_range(date)
                self._plans.add_command(index, entry, action)
            self._next_sequence += 1
        return self._withdrawals

    def _find_command_time(self, index: int, entry_time_seconds: int, now_seconds: int) -> int:
        """Return when entry `index` was logged, or the closest known upper bound.

        Up to version 0.3.0, a withdrawal of later windows could repeat the previous entry's time, which may
        be days old. The bound never changes the range of one that `select_withdrawal_time` has dated.
        """
        if entry_time_seconds > self._read_entry(index - 1).time:
            return entry_time_seconds
        store = self._log.store
        later_times = (self._read_entry(later).time for later in range(index + 1, store.state.size))
        bound_seconds = next((time for time in later_times if time > entry_time_seconds), now_seconds)
        if checkpoints := store.list_checkpoints(self._generation, after_size=index):
            roster = store.state.chain.rosters[checkpoints[0].epoch]
            cosigned_seconds = roster.find_replica_time(
                roster.read_cosignatures(parse_note(checkpoints[0].note))
            )
            bound_seconds = min(bound_seconds, cosigned_seconds or bound_seconds)
            # A refill restores every receipt, but only the last checkpoint of each page.
            for note in store.list_receipts(self._generation, after_size=index)[:1]:
                if (receipt := parse_statement(note, Receipt).body).size < checkpoints[0].size:
                    bound_seconds = min(bound_seconds, receipt.time)
        return max(entry_time_seconds, bound_seconds)

    def _read_entry(self, index: int) -> Entry:
        return SiteLedger.decode_entry(self._log.store.read_leaf(self._generation, index)[0].entry)


def exceeds_date(withdrawal: Withdraw, time_seconds: int) -> bool:
    """Return whether the range of `withdrawal` continues after the date of `time_seconds`."""
    return withdrawal != withdrawal.limit_range(convert_to_date(time_seconds))


def select_withdrawal_time(
    log: GateLog, draft: Draft[SiteLedger], withdrawal: Withdraw, is_time_agreed: bool
) -> int:
    """Return a time with which the entry alone fixes the range of `withdrawal`, or raise."""
    if not exceeds_date(withdrawal, draft.time_seconds):
        return draft.time_seconds
    now_seconds = draft.time_seconds
    if is_time_agreed and (midnight_seconds := _find_last_midnight(log)) > now_seconds:
        if draft.state.needs_period(midnight_seconds):  # Only a replica majority can open that period.
            is_time_agreed = False
        else:
            now_seconds = midnight_seconds
    # A time that repeats the previous entry's would not show that it is current.
    today, time_seconds = convert_to_date(now_seconds), max(now_seconds, draft.state.time + 1)
    if not is_time_agreed or convert_to_date(time_seconds) != today:
        raise UnavailableError(
            f"until today's date is confirmed, a withdrawal needs --to {today} or earlier: "
            f"{log.delay_reason or 'the date is changing'}"
        )
    if (window := withdrawal.last_window or withdrawal.first_window or today) > today:
        raise InputError(
            f"nothing was withdrawn: window {window} is in the future, and today is {today} (UTC)"
        )
    return time_seconds


def _find_last_midnight(log: GateLog) -> int:
    """Return the start of the date that a replica and half of all cosigners reached in the last round.

    While a replica is down, the agreed time is that of the slowest other one, which may still be yesterday.
    """
    if (result := log.get_last_round()) is None or result.time_seconds is None:
        return 0
    roster = result.state.chain.roster
    timestamps = roster.read_cosignatures(parse_note(result.note))
    time_seconds = min(
        statistics.median_high(timestamps.values()),
        max(timestamps.get(key, 0) for key in roster.list_replica_keys()),
        result.time_seconds + CLOCK_TOLERANCE_SECONDS,
    )
    return time_seconds - time_seconds % SECONDS_PER_DAY


async def predict_refusals(log: GateLog, request: WithdrawnRequest) -> WithdrawnReply:
    """Use a new index: without an agreed time, the leader's clock must not reach the one that admits."""
    await log.confirm_leadership()
    ledger, now_seconds = log.store.state, estimate_time(log)
    plan = ledger.advance_time(now_seconds).plan
    refusals = WithdrawalIndex(log).find_refusals(plan, request.window, request.queries, now_seconds)
    return WithdrawnReply(refusals=refusals)


def read_withdrawals(log: GateLog) -> Mapping[int, Withdraw]:
    return WithdrawalIndex(log).read_withdrawals(estimate_time(log))


def find_command_index(log: GateLog, sequence: int) -> int:
    """Return the index of a command that the newest generation has."""
    if (index := log.store.find_index(log.store.generation, format_command_key(sequence))) is None:
        raise log.schedule_rebuild(f"the index lacks command {sequence}")
    return index
