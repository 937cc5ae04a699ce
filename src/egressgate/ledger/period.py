"""Budget periods: their calendar bounds and their running totals."""

import calendar
import datetime
import functools

import msgspec

from egressgate.ledger.commands import PeriodLength, SetBudget
from egressgate.privacy.accounting import compute_rho_cap

SECONDS_PER_DAY = 86_400
_EPOCH_DATE = datetime.date(1970, 1, 1)
_MONTH_COUNTS = {"month": 1, "quarter": 3, "year": 12}


class Period(msgspec.Struct, frozen=True, kw_only=True):
    """The totals of one period, which covers log times from `start` up to but excluding `end`."""

    start: int
    end: int
    epsilon: str  # Of `highest_rho_cap`: a period's guarantee is its highest cap.
    delta: str
    highest_rho_cap: int
    rho_cap: int  # The cap now in force.
    rho_spent: int = 0
    payload_size_bytes: int = 0
    is_forfeited: bool = False  # True in a successor log's first period, if its whole cap counts as spent.


def create_period(budget: SetBudget, time_seconds: int, min_start_seconds: int = 0) -> Period:
    """Return the calendar period of `budget` that contains `time_seconds`, without any spend."""
    start, end = compute_period_bounds(time_seconds, budget.period_length)
    rho_cap = compute_rho_cap(budget.epsilon, budget.delta)
    return Period(
        start=max(start, min_start_seconds),
        end=end,
        epsilon=budget.epsilon,
        delta=budget.delta,
        highest_rho_cap=rho_cap,
        rho_cap=rho_cap,
    )


@functools.lru_cache(maxsize=256)  # The releases of one run share a log time.
def convert_to_date(time_seconds: int) -> datetime.date:
    """Return the UTC date of a POSIX time."""
    return _EPOCH_DATE + datetime.timedelta(days=time_seconds // SECONDS_PER_DAY)


def convert_to_days(start_seconds: int, end_seconds: int) -> range:
    """Return the days of a period, in days since 1970."""
    return range(start_seconds // SECONDS_PER_DAY, end_seconds // SECONDS_PER_DAY)


def compute_period_bounds(time_seconds: int, length: PeriodLength) -> tuple[int, int]:
    """Return the start and end of the UTC calendar period that contains `time_seconds`."""
    date = convert_to_date(time_seconds)
    if length == "week":
        start = (time_seconds // SECONDS_PER_DAY - date.weekday()) * SECONDS_PER_DAY
        return start, start + 7 * SECONDS_PER_DAY
    month_count = _MONTH_COUNTS[length]
    first_month = (date.year * 12 + date.month - 1) // month_count * month_count
    start, end = (
        calendar.timegm((month // 12, month % 12 + 1, 1, 0, 0, 0))
        for month in (first_month, first_month + month_count)
    )
    return start, end
