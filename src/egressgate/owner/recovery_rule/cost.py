"""The bounded forfeit: the most that a known number of lost entries can have spent under a known policy."""

import datetime
from collections.abc import Iterable

from egressgate.ledger.cadence import compute_first_window, is_due, select_sundays
from egressgate.ledger.canonical import MAX_COUNT
from egressgate.ledger.commands import Forfeit, ForfeitAmount, ReceiptedPeriod, SetBudget
from egressgate.ledger.forfeit import list_lost_periods
from egressgate.ledger.period import SECONDS_PER_DAY, Period, compute_period_bounds, convert_to_date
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
    if period is None or budget is None or period.is_forfeited:
        raise ValueError("a bounded forfeit needs a proven period that is not forfeited")
    lost_rho, lost_size_bytes = _compute_lost_spend(proven, period, budget, lost_entry_count, time_seconds)
    total_rho = min(earlier_rho + proven.lifetime_rho, MAX_COUNT)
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
    if (schedule := proven.get_schedule()) is None:
        return 0, 0
    # 1. A later period has another number of days, and so other charges. Each query takes its highest.
    later_periods = list_lost_periods(period.end, [budget.period_length], time_seconds)
    later_schedules = (proven.advance_time(start).get_schedule() for start, _ in later_periods)
    schedules = [schedule, *filter(None, later_schedules)]
    # 2. The ledger admits each key once.
    rho_counts, size_counts = [], []
    for query, charge in schedule.charges.items():
        window_count = _count_open_windows(proven, budget, query, charge.cadence, time_seconds)
        rho_counts.append((max(other.charges[query].rho for other in schedules), window_count))
        size_counts.append((charge.payload_size_bytes, window_count))
    # 3. The lost entries obeyed every cap.
    rho_limits = [
        _sum_largest_values(rho_counts, lost_entry_count),
        len(schedules) * period.rho_cap - period.rho_spent,
    ]
    if (remaining_lifetime_rho := proven.compute_remaining_lifetime_rho()) is not None:
        rho_limits.append(remaining_lifetime_rho)
    remaining_size_bytes = max(0, schedule.payload_cap_bytes - period.payload_size_bytes)
    remaining_size_bytes += sum(other.payload_cap_bytes for other in schedules[1:])
    return min(rho_limits), min(_sum_largest_values(size_counts, lost_entry_count), remaining_size_bytes)


def _count_open_windows(
    proven: SiteLedger, budget: SetBudget, query: str, cadence: Cadence, time_seconds: int
) -> int:
    """Return for how many windows an entry from `proven.time` to `time_seconds` can release `query`."""
    proven_day, closed_through = proven.time // SECONDS_PER_DAY, proven.closed_through or datetime.date.min
    earlier_days = range(proven_day - budget.lookback_days, proven_day + 1)
    earlier_count = sum(
        is_due(cadence, window)
        and (compute_first_window(cadence, window) or window) > closed_through
        and not proven.is_released(window, query)
        for window in (convert_to_date(day * SECONDS_PER_DAY) for day in earlier_days)
    )
    later_days = range(proven_day + 1, time_seconds // SECONDS_PER_DAY + 1)
    return earlier_count + len(select_sundays(later_days) if cadence == "week" else later_days)


def _sum_largest_values(value_counts: Iterable[tuple[int, int]], max_count: int) -> int:
    """Return the sum of the `max_count` largest values. Each pair is a value and its multiplicity."""
    total, remaining_count = 0, max_count
    for value, count in sorted(value_counts, reverse=True):
        taken_count = min(count, remaining_count)
        total += value * taken_count
        remaining_count -= taken_count
    return total
