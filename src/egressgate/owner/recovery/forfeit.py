"""Bounds what a halted log's lost entries can have spent, from logged and signed values alone."""

import itertools
from collections.abc import Iterable, Sequence
from typing import get_args

from egressgate.ledger.canonical import MAX_COUNT
from egressgate.ledger.commands import (
    Action,
    BranchCharge,
    Forfeit,
    PeriodLength,
    ReceiptedPeriod,
    SetBudget,
    SetLifetimeCap,
    StartSuccessor,
)
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.privacy.accounting import compute_rho_cap


def build_forfeit(
    ledger: SiteLedger,
    receipted: SiteLedger | None,
    later_actions: Sequence[Action],
    omitted_rho: int = 0,
    branch_charges: Iterable[BranchCharge] = (),
    lost_branch_count: int = 1,
) -> Forfeit:
    """Return the forfeit for a log whose entries may have branched off anywhere after `receipted`.

    `ledger` is the newest state that survives. `later_actions` were logged or signed after `receipted`.
    At least one of them has a budget. `omitted_rho` is known spend that `receipted` does not count.
    So is the rho of each branch charge, in any source, that `receipted` lacks.
    """
    ledgers = [ledger, receipted] if receipted else [ledger]
    starts = [each for each in later_actions if isinstance(each, StartSuccessor)]
    forfeits = [start.forfeit for start in starts]
    limits = [
        *later_actions,
        *(limit for start in starts for limit in (start.next_budget or start.budget, start.lifetime_cap)),
        *(limit for each in ledgers for limit in (each.next_budget or each.budget, each.lifetime_cap)),
    ]
    # A budget that a pending one had replaced by the last receipt opens no further period.
    later_budgets = [each for each in limits if isinstance(each, SetBudget)]
    budgets = later_budgets + [each.budget for each in ledgers if each.budget]
    periods = [each.period for each in ledgers if each.period]
    later_periods = [each for each in periods if not receipted or each.start > receipted.time]
    highest_rho_cap, epsilon, delta = max(
        (compute_rho_cap(*guarantee), *guarantee)
        for guarantee in (
            *((each.epsilon, each.delta) for each in budgets),
            *((each.epsilon, each.delta) for each in later_periods),
            *((each.highest_epsilon, each.highest_delta) for each in forfeits),
        )
    )
    caps = [each for each in limits if isinstance(each, SetLifetimeCap)]
    charges = _merge_charges(
        branch_charges,
        *(each.branch_charges for each in ledgers),
        *(each.branch_charges for each in forfeits),
    )
    omitted_rho += sum(each.rho for each in charges)
    omitted_rho -= sum(each.rho for each in receipted.branch_charges) if receipted else 0
    lost_branch_count = max([lost_branch_count, *(each.lost_branch_count for each in forfeits)])
    # Each further branch can have spent the receipted period too. The ledger counts its later periods.
    open_rho_cap = receipted.period.highest_rho_cap if receipted and receipted.period else 0
    omitted_rho += (lost_branch_count - 1) * max(highest_rho_cap, open_rho_cap)
    receipted_period = _build_receipted_period(receipted, highest_rho_cap, omitted_rho)
    known_rhos = [
        receipted_period.total_rho if receipted_period else omitted_rho and highest_rho_cap + omitted_rho,
        *map(_compute_total_rho, ledgers),
        *(each.earlier_rho for each in forfeits),
        *(each.earlier_rho for each in caps),
        # Without a receipt, nothing shows when the spending began, and only the lifetime caps bound it.
        *(compute_rho_cap(each.epsilon, each.delta) for each in caps if receipted is None),
    ]
    return Forfeit(
        forfeited_until=max(
            [0, *(each.end for each in periods), *(each.forfeited_until for each in forfeits)]
        ),
        closed_through=max(
            [
                *(convert_to_date(each.time) for each in ledgers),
                *(each.closed_through for each in ledgers if each.closed_through),
                *(each.closed_through for each in forfeits),
            ]
        ),
        earlier_rho=min(max(known_rhos), MAX_COUNT),
        receipted_period=receipted_period,
        highest_epsilon=epsilon,
        highest_delta=delta,
        period_lengths=_list_lengths(budgets, (each.period_lengths for each in forfeits)),
        later_period_lengths=_list_lengths(later_budgets, (each.later_period_lengths for each in forfeits)),
        branch_charges=charges,
        lost_branch_count=lost_branch_count,
    )


def _merge_charges(*sources: Iterable[BranchCharge]) -> tuple[BranchCharge, ...]:
    """Return the highest charge for each tree, in an order that does not depend on that of `sources`."""
    charges = sorted(
        itertools.chain(*sources),
        key=lambda each: (each.generation, each.head.size, each.head.root, each.rho),
    )
    return tuple({(each.generation, each.head): each for each in charges}.values())


def compute_earlier_rho_increase(ledger: SiteLedger, actions: Iterable[Action]) -> int:
    """Return how much a cap in `actions`, of the same generation, raises the `earlier_rho` of `ledger`."""
    rhos = (each.earlier_rho for each in actions if isinstance(each, SetLifetimeCap))
    return max(0, max(rhos, default=0) - ledger.get_earlier_rho())


def _compute_total_rho(ledger: SiteLedger) -> int:
    return ledger.get_earlier_rho() + ledger.lifetime_rho


def _build_receipted_period(
    ledger: SiteLedger | None, highest_rho_cap: int, omitted_rho: int
) -> ReceiptedPeriod | None:
    if ledger is None or (period := ledger.period) is None:
        return None
    unspent_rho = max(highest_rho_cap, period.highest_rho_cap) - period.rho_spent
    total_rho = min(_compute_total_rho(ledger) + unspent_rho + omitted_rho, MAX_COUNT)
    return ReceiptedPeriod(start=period.start, end=period.end, total_rho=total_rho)


def _list_lengths(
    budgets: Iterable[SetBudget], other_lengths: Iterable[Iterable[PeriodLength]]
) -> tuple[PeriodLength, ...]:
    lengths = {budget.period_length for budget in budgets}.union(*other_lengths)
    return tuple(length for length in get_args(PeriodLength) if length in lengths)
