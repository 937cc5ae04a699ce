"""The bounded forfeit: the most that a known number of lost entries can have spent under a known policy."""

import datetime
from collections.abc import Iterable

from msgspec.structs import replace

from egressgate.ledger.cadence import WEEK_DAY_COUNT, select_sundays
from egressgate.ledger.canonical import MAX_COUNT
from egressgate.ledger.commands import Forfeit, ForfeitAmount, ReceiptedPeriod, SetBudget
from egressgate.ledger.forfeit import list_lost_periods
from egressgate.ledger.period import (
    SECONDS_PER_DAY,
    Period,
    compute_period_bounds,
    convert_to_date,
    create_period,
)
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.privacy.plan import Cadence


def build_bounded_forfeit(
    proven: SiteLedger, earlier_rho: int, lost_entry_count: int, time_seconds: int
) -> Forfeit:
    """Return the forfeit for `lost_entry_count` entries that follow `proven` and end by `time_seconds`.

    None of them is a command, and no pending change has taken effect. `earlier_rho` is the spend of the
    earlier generations.
    """
    period, budget = proven.period, proven.budget
    if period is None or budget is None or (period.is_forfeited and time_seconds < period.end):
        raise ValueError("a bounded forfeit needs a proven period that has ended or is not forfeited")
    lost_rho, lost_size_bytes = _compute_lost_spend(proven, period, budget, lost_entry_count, time_seconds)
    total_rho = min(earlier_rho + proven.lifetime_rho, MAX_COUNT)
    if period.is_forfeited:  # Its cap can exceed the budget's, and `verify_amount` accepts no such spend.
        period = replace(create_period(budget, period.start), start=period.start, end=period.end)
        period = replace(period, rho_spent=min(period.rho_cap, total_rho))
    # If a clock moves back, the successor still cannot reopen a period in which a lost entry was charged.
    is_same_period = time_seconds < period.end
    end = period.end if is_same_period else compute_period_bounds(time_seconds, budget.period_length)[1]
    return Forfeit(
        forfeited_until=end,
        closed_through=max(convert_to_date(time_seconds), proven.closed_through or datetime.date.min),
        earlier_rho=min(total_rho + lost_rho, MAX_COUNT),
        receipted_period=ReceiptedPeriod(start=period.start, end=period.end, total_rho=total_rho),
        highest_epsilon=period.epsilon,
        highest_delta=period.delta,
        period_lengths=(budget.period_length,),
        later_period_lengths=(budget.period_length,),
        amount=ForfeitAmount(
            known_rho=period.rho_spent,
            known_size_bytes=period.payload_size_bytes,
            lost_rho=min(lost_rho, MAX_COUNT),
            lost_size_bytes=min(lost_size_bytes, MAX_COUNT),
        ),
    )


def _compute_lost_spend(
    proven: SiteLedger, period: Period, budget: SetBudget, lost_entry_count: int, time_seconds: int
) -> tuple[int, int]:
    """Return the rho of the most expensive releases that were admissible, and the size of the largest."""
    # Only a command ends a pause or starts a plan.
    if proven.is_paused or proven.is_closed or proven.plan is None:
        return 0, 0
    # 1. A later period has another number of days, and so other charges. Each query takes its highest.
    later_periods = list_lost_periods(period.end, [budget.period_length], time_seconds)
    states = [proven, *(proven.advance_time(start) for start, _ in later_periods)]
    open_periods = [
        (state.period, schedule)
        for state in states
        if state.period and not state.period.is_forfeited and (schedule := state.get_schedule())
    ]
    schedules = [schedule for _, schedule in open_periods]
    # 2. The ledger admits each key once.
    rho_counts, size_counts = [], []
    for query, charge in schedules[0].charges.items():
        window_count = _count_open_windows(proven, budget, query, charge.cadence, time_seconds)
        rho_counts.append((max(schedule.charges[query].rho for schedule in schedules), window_count))
        size_counts.append((charge.payload_size_bytes, window_count))
    # 3. The lost entries obeyed every cap.
    rho_limits = [
        _sum_largest_values(rho_counts, lost_entry_count),
        sum(open_period.rho_cap - open_period.rho_spent for open_period, _ in open_periods),
    ]
    if (remaining_lifetime_rho := proven.compute_remaining_lifetime_rho()) is not None:
        rho_limits.append(remaining_lifetime_rho)
    remaining_size_bytes = sum(
        max(0, schedule.payload_cap_bytes - open_period.payload_size_bytes)
        for open_period, schedule in open_periods
    )
    return min(rho_limits), min(_sum_largest_values(size_counts, lost_entry_count), remaining_size_bytes)


def _count_open_windows(
    proven: SiteLedger, budget: SetBudget, query: str, cadence: Cadence, time_seconds: int
) -> int:
    """Return for how many windows an entry from `proven.time` to `time_seconds` can release `query`."""
    proven_day = proven.time // SECONDS_PER_DAY
    first_day = proven_day - budget.lookback_days
    if proven.closed_through is not None:  # Every day that a release covers must be open.
        closed_day = proven_day + (proven.closed_through - convert_to_date(proven.time)).days
        first_day = max(first_day, closed_day + (WEEK_DAY_COUNT if cadence == "week" else 1))
    days = range(first_day, time_seconds // SECONDS_PER_DAY + 1)
    days = select_sundays(days) if cadence == "week" else days
    released_count = sum(
        proven.is_released(convert_to_date(day * SECONDS_PER_DAY), query)
        for day in range(days.start, proven_day + 1, days.step)
    )
    return len(days) - released_count


def _sum_largest_values(value_counts: Iterable[tuple[int, int]], max_count: int) -> int:
    """Return the sum of the `max_count` largest values. Each pair is a value and its multiplicity."""
    total, remaining_count = 0, max_count
    for value, count in sorted(value_counts, reverse=True):
        taken_count = min(count, remaining_count)
        total += value * taken_count
        remaining_count -= taken_count
    return total
