"""The first period of a successor log, and the spend that it inherits.

The owner's `Forfeit` depends on no clock. The time of the first period entry, which both quorums prove,
completes it. So neither a wrong clock nor a delay before that entry refunds anything.
"""

import itertools
from collections.abc import Collection, Iterator

from egressgate.ledger.canonical import MAX_COUNT
from egressgate.ledger.commands import Forfeit, PeriodLength
from egressgate.ledger.period import Period, compute_period_bounds
from egressgate.privacy.accounting import compute_rho_cap

MAX_LOST_PERIOD_COUNT = 4096  # Over 60 years at the shortest lengths. It bounds a verifier's work.


def list_lost_periods(
    start_seconds: int, lengths: Collection[PeriodLength], time_seconds: int
) -> list[tuple[int, int]]:
    """Return the bounds of the most periods that can have opened from `start_seconds` to `time_seconds`.

    Each of `lengths` may have been in force, so each boundary of any of them begins a period.
    """

    def iterate_bounds(start: int) -> Iterator[tuple[int, int]]:
        while start <= time_seconds:
            end = min(compute_period_bounds(start, length)[1] for length in lengths)
            yield start, end
            start = end

    return list(itertools.islice(iterate_bounds(start_seconds), MAX_LOST_PERIOD_COUNT))


def compute_earlier_rho(forfeit: Forfeit, time_seconds: int) -> int:
    """Return the most that the earlier logs can have spent by `time_seconds`."""
    rho = rho_cap = compute_rho_cap(forfeit.highest_epsilon, forfeit.highest_delta)
    if (receipted := forfeit.receipted_period) is not None:
        period_count = len(list_lost_periods(receipted.end, forfeit.period_lengths, time_seconds))
        rho = (
            receipted.total_rho + period_count * rho_cap * forfeit.lost_branch_count
            if period_count < MAX_LOST_PERIOD_COUNT
            else MAX_COUNT
        )
    return min(max(rho, forfeit.earlier_rho), MAX_COUNT)


def build_forfeited_period(forfeit: Forfeit, time_seconds: int) -> Period:
    """Return, fully spent, the period that ends last of all that can be open at `time_seconds`."""
    receipted = forfeit.receipted_period
    if receipted is not None and time_seconds < receipted.end:
        start, end = min(receipted.start, time_seconds), receipted.end
    else:
        bounds = [compute_period_bounds(time_seconds, length) for length in forfeit.later_period_lengths]
        start, end = max(bounds, key=lambda pair: (pair[1], pair[0]))
        start = max(start, receipted.end if receipted else 0)
    rho_cap = compute_rho_cap(forfeit.highest_epsilon, forfeit.highest_delta)
    return Period(
        start=start,
        end=max(end, forfeit.forfeited_until),
        epsilon=forfeit.highest_epsilon,
        delta=forfeit.highest_delta,
        highest_rho_cap=rho_cap,
        rho_cap=rho_cap,
        rho_spent=rho_cap,
        is_forfeited=True,
    )
