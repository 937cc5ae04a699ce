"""The first period of a successor log, and the spend that it inherits.

The owner's `Forfeit` depends on no clock. The time of the first period entry, which both quorums prove,
completes it. So neither a wrong clock nor a delay before that entry refunds anything.
"""

import decimal
import itertools
from collections.abc import Collection, Iterator

from msgspec.structs import replace

from egressgate.errors import VerificationError
from egressgate.ledger.canonical import MAX_COUNT
from egressgate.ledger.commands import Forfeit, ForfeitAmount, PeriodLength, ReceiptedPeriod, SetBudget
from egressgate.ledger.period import Period, compute_period_bounds, create_period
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
    if (receipted := forfeit.receipted_period) is not None and forfeit.amount is not None:
        rho = receipted.total_rho + forfeit.amount.lost_rho
    elif receipted is not None:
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


def verify_amount(forfeit: Forfeit, budget: SetBudget) -> None:
    """Raise unless the receipted period can continue under `budget`, with the known spend of `forfeit`."""
    amount, receipted = _require_amount(forfeit)
    rho_cap = compute_rho_cap(budget.epsilon, budget.delta)
    if (
        amount.known_rho > min(rho_cap, receipted.total_rho)
        or decimal.Decimal(budget.delta) != decimal.Decimal(forfeit.highest_delta)
        or rho_cap > compute_rho_cap(forfeit.highest_epsilon, forfeit.highest_delta)
    ):
        raise VerificationError(
            "successor",
            "a forfeit with an amount needs a budget with highest_delta and at most highest_epsilon, "
            "and a known_rho within that budget's cap and total_rho",
        )


def continues_receipted_period(forfeit: Forfeit, time_seconds: int) -> bool:
    return forfeit.receipted_period is not None and time_seconds < forfeit.receipted_period.end


def build_charged_period(
    forfeit: Forfeit, budget: SetBudget, next_budget: SetBudget, time_seconds: int
) -> Period:
    """Return the period that is open at `time_seconds`, with the amount of `forfeit` charged to it."""
    amount, receipted = _require_amount(forfeit)
    rho, size_bytes = amount.lost_rho, amount.lost_size_bytes
    if continues_receipted_period(forfeit, time_seconds):
        rho, size_bytes = rho + amount.known_rho, size_bytes + amount.known_size_bytes
        period = replace(
            create_period(budget, time_seconds),
            start=min(receipted.start, time_seconds),
            end=receipted.end,
            epsilon=forfeit.highest_epsilon,
            highest_rho_cap=compute_rho_cap(forfeit.highest_epsilon, forfeit.highest_delta),
        )
    else:
        period = create_period(next_budget, time_seconds, receipted.end)
    return replace(
        period,
        end=max(period.end, forfeit.forfeited_until),
        rho_spent=min(rho, period.rho_cap),  # The lost entries obeyed the cap too.
        payload_size_bytes=min(size_bytes, MAX_COUNT),
    )


def _require_amount(forfeit: Forfeit) -> tuple[ForfeitAmount, ReceiptedPeriod]:
    if forfeit.amount is None or forfeit.receipted_period is None:
        raise VerificationError("successor", "a forfeit with an amount needs a receipted_period")
    return forfeit.amount, forfeit.receipted_period
