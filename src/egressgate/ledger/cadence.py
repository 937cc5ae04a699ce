"""The calendar of a query: the windows for which it is due, and the days that one release covers."""

import datetime
from typing import NamedTuple

from egressgate.privacy.plan import Cadence, Plan, Query

WEEK_DAY_COUNT = 7
_FIRST_SUNDAY = 3  # In days since 1970.


class RunCounts(NamedTuple):
    """The number of releases among which a query of each cadence divides its share of a period."""

    daily: int
    weekly: int

    def get_count(self, cadence: Cadence) -> int:
        return self.weekly if cadence == "week" else self.daily


def is_due(cadence: Cadence, window: datetime.date) -> bool:
    return cadence == "day" or window.isoweekday() == WEEK_DAY_COUNT


def list_due_names(plan: Plan, window: datetime.date) -> list[str]:
    return [query.name for query in plan.queries if is_due(query.cadence, window)]


def list_weekly_names(plan: Plan) -> list[str]:
    return [query.name for query in plan.queries if query.cadence == "week"]


def find_last_sunday(day: datetime.date) -> datetime.date:
    """Return the newest Sunday up to `day`."""
    return day - datetime.timedelta(days=day.isoweekday() % WEEK_DAY_COUNT)


def describe_cadence_error(query: str, window: datetime.date) -> str:
    return f"query {query} is weekly, so its window must be a Sunday, and {window} is not"


def compute_first_window(cadence: Cadence, window: datetime.date) -> datetime.date | None:
    """Return the Monday of a weekly release. None means that the release covers `window` alone."""
    return window - datetime.timedelta(days=window.weekday()) if cadence == "week" else None


def list_covered_days(first_window: datetime.date | None, window: datetime.date) -> list[datetime.date]:
    """Return the days of a release. Only a weekly one has a `first_window`."""
    return list_week_days(window) if first_window else [window]


def list_week_days(day: datetime.date) -> list[datetime.date]:
    """Return Monday to Sunday of the week of `day`."""
    monday = day.toordinal() - day.weekday()
    end = min(monday + WEEK_DAY_COUNT, datetime.date.max.toordinal() + 1)  # A request can name the last week.
    return list(map(datetime.date.fromordinal, range(monday, end)))


def select_sundays(days: range) -> range:
    """Both ranges are in days since 1970."""
    return days[(_FIRST_SUNDAY - days.start) % WEEK_DAY_COUNT :: WEEK_DAY_COUNT]


def count_period_runs(period_days: range, runs_per_period: int | None) -> RunCounts:
    """Return the run counts of a period. journal/weekly-queries.md has the reasons for the weekly one."""
    run_count = runs_per_period or len(period_days)
    window_count = max(run_count, len(period_days))  # Any further runs are those of earlier windows.
    # A window is charged to the period in which it is sent, which is on its own day or on the next.
    sunday_count = max(
        len(select_sundays(range(end - window_count, end)))
        for end in (period_days.stop, period_days.stop - 1)
    )
    return RunCounts(run_count, max(1, min(run_count, sunday_count)))


class WeeklyRows:
    """Which queries of another plan read rows that `plan` releases only by the week."""

    def __init__(self, plan: Plan) -> None:
        daily = [query for query in plan.queries if query.cadence == "day"]
        weekly = [query for query in plan.queries if query.cadence == "week"]
        self._has_daily_query = bool(daily)
        self._names = {query.name for query in weekly}
        self._tables = {query.table for query in weekly} - {query.table for query in daily}
        self._digests = {plan.definition_digests[query.name] for query in weekly} - {
            plan.definition_digests[query.name] for query in daily
        }

    def includes_query(self, plan: Plan, query: Query) -> bool:
        return query.cadence == "day" and (
            not self._has_daily_query
            or query.name in self._names
            or query.table in self._tables
            or plan.definition_digests[query.name] in self._digests
        )
