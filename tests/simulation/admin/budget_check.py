"""Whether some division of the calendar into approved periods covers the releases that left the site."""

import datetime
import functools
from collections.abc import Iterable
from typing import NamedTuple

from tests.history import site_log
from tests.simulation.system.checks import require

PERIOD_LENGTHS = ("week", "month", "quarter", "year")
_MONTH_COUNTS = {"month": 1, "quarter": 3, "year": 12}

compute_rho_cap = functools.cache(site_log.compute_rho_cap)


class Budget(NamedTuple):
    rho_cap: int
    period_length: str


class Charge(NamedTuple):
    date: datetime.date  # Of the release's entry.
    rho: int
    budgets: tuple[Budget, ...]  # Each that may have been in force when the release was submitted.
    period_lengths: frozenset[str]  # Of every budget that the owner had signed by then.
    lifetime_rho_cap: float


class _Period(NamedTuple):
    end: datetime.date
    length: str
    rho_cap: int
    rho_spent: int


def compute_period_end(date: datetime.date, length: str) -> datetime.date:
    if length == "week":
        return date + datetime.timedelta(days=7 - date.weekday())
    month_count = _MONTH_COUNTS[length]
    year, month_index = divmod(((date.year * 12 + date.month - 1) // month_count + 1) * month_count, 12)
    return datetime.date(year, month_index + 1, 1)


def check_charges(charges: Iterable[Charge]) -> None:
    """Track every period that can be open after each charge, and require that one of them has room for it."""
    periods, total_rho = {_Period(datetime.date.min, "week", 0, 0)}, 0
    for charge in charges:
        total_rho += charge.rho
        require(total_rho <= charge.lifetime_rho_cap, "over-lifetime-cap", f"rho {total_rho} with {charge}")
        candidates = {each for period in periods for each in _list_next_periods(period, charge)}
        periods = {period for period in candidates if period.rho_spent <= period.rho_cap}
        require(periods, "over-budget", f"{charge} fits none of {sorted(candidates)}")


def _list_next_periods(period: _Period, charge: Charge) -> list[_Period]:
    if charge.date < period.end:
        caps = [budget.rho_cap for budget in charge.budgets if budget.period_length == period.length]
        return [
            period._replace(rho_cap=max([period.rho_cap, *caps]), rho_spent=period.rho_spent + charge.rho)
        ]
    # A successor may combine one budget's cap with another's longer period.
    return [
        _Period(compute_period_end(charge.date, length), length, budget.rho_cap, charge.rho)
        for budget in charge.budgets
        for length in PERIOD_LENGTHS[PERIOD_LENGTHS.index(budget.period_length) :]
        if length in charge.period_lengths
    ]
