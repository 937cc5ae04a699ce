"""The limits that exceed none of several. After a lost command, any of them can be the owner's last."""

from collections.abc import Sequence
from decimal import Decimal
from typing import get_args

from msgspec.structs import replace

from egressgate.ledger.canonical import MAX_COUNT
from egressgate.ledger.commands import PeriodLength, SetBudget, SetLifetimeCap
from egressgate.ledger.plan_text import YEARLY_PERIOD_COUNTS, explain_plan
from egressgate.privacy.plan import decode_plan

_DAYS_PER_YEAR = 365


def combine_guarantees(limits: Sequence[SetBudget | SetLifetimeCap]) -> SetLifetimeCap:
    return SetLifetimeCap(
        epsilon=min((Decimal(limit.epsilon), limit.epsilon) for limit in limits)[1],
        delta=min((Decimal(limit.delta), limit.delta) for limit in limits)[1],
    )


def combine_budgets(budgets: Sequence[SetBudget], plan: bytes | None) -> SetBudget:
    guarantee = combine_guarantees(budgets)
    length = max((budget.period_length for budget in budgets), key=get_args(PeriodLength).index)
    day_count = round(_DAYS_PER_YEAR / YEARLY_PERIOD_COUNTS[length])
    combined = SetBudget(
        epsilon=guarantee.epsilon,
        delta=guarantee.delta,
        period_length=length,
        lookback_days=min(budget.lookback_days for budget in budgets),
        runs_per_period=_select_lowest([budget.runs_per_period for budget in budgets], day_count),
    )
    default_bytes = (
        explain_plan(decode_plan(plan), combined, range(day_count)).payload_cap_bytes if plan else MAX_COUNT
    )
    sizes_bytes = [budget.payload_cap_bytes for budget in budgets]
    return replace(combined, payload_cap_bytes=_select_lowest(sizes_bytes, default_bytes))


def _select_lowest(values: Sequence[int | None], default: int) -> int | None:
    """None counts as `default`."""
    return min(values, key=lambda value: (default if value is None else value, value is None))
