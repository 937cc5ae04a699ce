"""The admission rule that refuses a daily release of rows that belong to a weekly one.

A daily entry names one day, so no withdrawal, erasure or merge could match it with the other days whose rows
it holds. Replay does not apply this rule, so a stored log that has such a release stays valid.
"""

import bisect
import datetime
import itertools
from collections.abc import Iterator
from typing import NamedTuple

from egressgate.api.withdrawals import CADENCE_REASON_PREFIX
from egressgate.gate.periods import GateLog
from egressgate.ledger.cadence import WeeklyRows, list_week_days
from egressgate.ledger.commands import Action, ApprovePlan, PeriodLength, SetBudget, StartSuccessor
from egressgate.ledger.entries import (
    CommandEntry,
    PeriodEntry,
    ReleaseEntry,
    format_plan_key,
    format_release_key,
)
from egressgate.ledger.log_state import Entry
from egressgate.ledger.period import compute_period_bounds, convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.privacy.plan import decode_plan


class _Approval(NamedTuple):
    first_day: datetime.date  # The first that ended under the plan.
    plan_bytes: bytes


class PlanHistory:
    """The plans of the newest generation. A recovery closes each window that an earlier plan can affect."""

    def __init__(self, log: GateLog) -> None:
        self._log = log
        self._approvals: list[_Approval] = []
        self._plans: dict[str, bytes] = {}  # By digest.
        self._period_end_seconds = 0
        self._next_period_length: PeriodLength | None = None

    def add_command(self, index: int, entry: CommandEntry, action: Action) -> None:
        """Apply the next command, which is entry `index`."""
        if self._next_period_length is not None and entry.time >= self._period_end_seconds:
            self._period_end_seconds = compute_period_bounds(entry.time, self._next_period_length)[1]
        if isinstance(action, SetBudget):
            self._next_period_length = action.period_length
        elif isinstance(action, StartSuccessor):
            self._next_period_length = (action.next_budget or action.budget).period_length
        if isinstance(action, ApprovePlan | StartSuccessor) and action.plan_sha256 is not None:
            store = self._log.store
            plan_bytes = store.read_leaf(store.generation, index)[0].payload
            self._add_plan(index, entry.time, self._plans.setdefault(action.plan_sha256, plan_bytes))

    def _add_plan(self, index: int, time_seconds: int, plan_bytes: bytes) -> None:
        # An approval replaces a plan that still waits for the next period.
        first_day = convert_to_date(time_seconds)
        self._approvals = [each for each in self._approvals if each.first_day <= first_day]
        if not self._approvals:
            first_day = datetime.date.min  # Earlier days were written for the first plan.
        elif decode_plan(plan_bytes).privacy_unit != decode_plan(
            self._approvals[-1].plan_bytes
        ).privacy_unit and self._has_spend(index):
            first_day = convert_to_date(self._period_end_seconds)
        self._approvals.append(_Approval(first_day, plan_bytes))

    def _has_spend(self, end: int) -> bool:
        """Return whether the period that is open at entry `end` has an earlier release."""
        entries = map(self._read_entry, reversed(range(end)))
        last = next((each for each in entries if isinstance(each, ReleaseEntry | PeriodEntry)), None)
        return isinstance(last, ReleaseEntry)

    def find_refusals(
        self, plan_bytes: bytes, window: datetime.date, names: list[str], today: datetime.date
    ) -> dict[str, str]:
        """Return the reason for each of `names` whose rows of `window` were weekly, or in a closed week."""
        week, plan, refusals = list_week_days(window), decode_plan(plan_bytes), {}
        if window == week[-1] and week[0] <= (self._log.store.state.closed_through or window) < window:
            reason = (
                f"{CADENCE_REASON_PREFIX}entries that a recovery lost may have made the rows of window "
                f"{window} part of the week {week[0]} to {window}, so they cannot be released as one day"
            )
            # The ledger refuses a weekly query too, but a scheduler skips only what this method predicts.
            weekly_reason = f"{CADENCE_REASON_PREFIX}a recovery closed the week {week[0]} to {window}"
            may_be_weekly = self._may_have_lost_week(week[0])
            refusals = {
                query.name: reason if query.cadence == "day" else weekly_reason
                for query in filter(None, map(plan.queries_by_name.get, names))
                if may_be_weekly or query.cadence != "day"
            }
            if may_be_weekly:
                return refusals
        for other_bytes in set(self._iterate_week_plans(window, today)) - {plan_bytes}:
            weekly_rows = WeeklyRows(decode_plan(other_bytes))
            for query in filter(None, map(plan.queries_by_name.get, names)):
                if weekly_rows.includes_query(plan, query):
                    refusals[query.name] = (
                        f"{CADENCE_REASON_PREFIX}an earlier plan made the rows of window {window} part of "
                        f"the week {week[0]} to {week[-1]}, so they cannot be released as one day"
                    )
        return refusals

    def _may_have_lost_week(self, monday: datetime.date) -> bool:
        """Return whether an ended generation can have had a weekly query since `monday`."""
        store, generation = self._log.store, self._log.store.generation - 1
        if store.state.forfeit is None or store.state.forfeit.amount is None:  # Only an amount lost no plan.
            return True
        leaves = (store.read_leaf(generation, index)[0] for index in range(store.heads[generation].size))
        entries = (SiteLedger.decode_entry(leaf.entry) for leaf in leaves)
        first_period = next((entry for entry in entries if isinstance(entry, PeriodEntry)), None)
        if first_period is None or (generation and convert_to_date(first_period.time) >= monday):
            return True
        digests = store.list_key_suffixes(generation, format_plan_key(""))
        indexes = filter(None, (store.find_index(generation, format_plan_key(digest)) for digest in digests))
        plans = (decode_plan(store.read_leaf(generation, index)[0].payload) for index in indexes)
        return any(query.cadence == "week" for plan in plans for query in plan.queries)

    def _iterate_week_plans(self, window: datetime.date, today: datetime.date) -> Iterator[bytes]:
        """Yield each plan for whose week the rows of `window` may have been written or released."""
        week = list_week_days(window)
        sunday = week[-1]
        if len(self._plans) < 2:
            return
        for day in {window, sunday}:
            if day < today:
                position = bisect.bisect_right(self._approvals, day, key=lambda each: each.first_day)
                yield self._approvals[position - 1].plan_bytes
        if window == sunday:  # Its directory can have been written at any time since its Monday began.
            for approval, successor in itertools.pairwise(self._approvals):
                if successor.first_day >= week[0]:
                    yield approval.plan_bytes
        for digest, plan_bytes in self._plans.items():
            names = (query.name for query in decode_plan(plan_bytes).queries if query.cadence == "week")
            if any(self._find_release_plan(sunday, name) == digest for name in names):
                yield plan_bytes

    def _find_release_plan(self, window: datetime.date, name: str) -> str | None:
        """Return the plan digest of the release of query `name` for `window`, if there is one."""
        store, key = self._log.store, format_release_key(window, name)
        if not store.state.is_released(window, name):
            return None
        index = store.find_index(store.generation, key)
        if index is None or not isinstance(entry := self._read_entry(index), ReleaseEntry):
            raise self._log.schedule_rebuild(f"the index lacks the logged key {key}")
        return entry.plan_sha256

    def _read_entry(self, index: int) -> Entry:
        store = self._log.store
        return SiteLedger.decode_entry(store.read_leaf(store.generation, index)[0].entry)
