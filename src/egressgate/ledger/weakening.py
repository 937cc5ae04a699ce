"""The changes of a policy that weaken it, which an owner must confirm and an auditor flags."""

from decimal import Decimal

from egressgate.ledger.commands import SetBudget, SetLifetimeCap
from egressgate.ledger.forfeit import list_lost_periods
from egressgate.ledger.period import compute_period_bounds, convert_to_date, convert_to_days
from egressgate.ledger.plan_text import YEARLY_PERIOD_COUNTS, explain_plan
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.privacy.accounting import compute_epsilon, compute_rho_cap
from egressgate.privacy.plan import decode_plan

MAX_UNCONFIRMED_BYTE_RATIO = 2

_Limits = tuple[SetBudget | None, bytes | None]  # A period's budget and plan.


def list_weakenings(old: SiteLedger, new: SiteLedger, time_seconds: int) -> list[str]:
    """Return one sentence for each way in which `new` is weaker, in the present or in the next period."""
    old, new = old.advance_time(time_seconds), new.advance_time(time_seconds)
    sentences = []
    if old.lifetime_cap and new.lifetime_cap and is_weaker(old.lifetime_cap, new.lifetime_cap):
        old_text, new_text = map(_format_guarantee, (old.lifetime_cap, new.lifetime_cap))
        sentences.append(f"The lifetime cap changes from {old_text} to {new_text}.")
    clauses = _compare_limits((old.budget, old.plan), (new.budget, new.plan), time_seconds)
    next_clauses = _compare_limits(
        (old.newest_budget, old.newest_plan), (new.newest_budget, new.newest_plan), time_seconds
    )
    prefix = "next period's " if old.next_budget or old.next_plan else ""
    clauses += [prefix + clause for clause in next_clauses if clause not in clauses]
    sentences += [f"The {clause}." for clause in clauses]
    if _compute_transition_rho(new) > _compute_transition_rho(old):
        sentences += describe_transition_year(new)
    return sentences


def is_weaker(old: SetBudget | SetLifetimeCap, new: SetBudget | SetLifetimeCap) -> bool:
    return Decimal(new.epsilon) > Decimal(old.epsilon) or Decimal(new.delta) > Decimal(old.delta)


def describe_transition_year(ledger: SiteLedger) -> list[str]:
    """State the total of the year in which a pending period length begins, if it exceeds a later year's."""
    budget, pending, period = ledger.budget, ledger.next_budget, ledger.period
    if budget is None or pending is None or period is None or budget.period_length == pending.period_length:
        return []
    if (rho := _compute_transition_rho(ledger)) <= _compute_yearly_rho(pending):
        return []
    start = convert_to_date(period.end)
    return [
        f"The first {pending.period_length} begins on {start} with a whole budget, so {start.year} adds up "
        f"to epsilon {compute_epsilon(rho, pending.delta):.3g} at delta {pending.delta} if its earlier "
        "periods have the present one's cap."
    ]


def _compute_transition_rho(ledger: SiteLedger) -> int:
    """Return the sum of the caps of the calendar year in which the next period begins."""
    budget, next_budget, period = ledger.budget, ledger.newest_budget, ledger.period
    if budget is None or next_budget is None or period is None:
        return 0
    start, end = compute_period_bounds(period.end, "year")
    earlier_count = len(list_lost_periods(start, [budget.period_length], period.end - 1))
    later_count = len(list_lost_periods(period.end, [next_budget.period_length], end - 1))
    next_cap = compute_rho_cap(next_budget.epsilon, next_budget.delta)
    return earlier_count * period.highest_rho_cap + later_count * next_cap


def _compare_limits(old: _Limits, new: _Limits, time_seconds: int) -> list[str]:
    (old_budget, old_plan), (new_budget, new_plan) = old, new
    if old == new or old_budget is None or new_budget is None:
        return []
    clauses = []
    if is_weaker(old_budget, new_budget) or _compute_yearly_rho(new_budget) > _compute_yearly_rho(old_budget):
        clauses.append(f"budget changes from {_format_budget(old_budget)} to {_format_budget(new_budget)}")
    if old_plan and new_plan:
        old_unit, new_unit = (decode_plan(plan).privacy_unit for plan in (old_plan, new_plan))
        if new_unit != old_unit:
            clauses.append(f"protected unit changes from {old_unit!r} to {new_unit!r}")
        old_sizes = _compute_yearly_bytes(old_plan, old_budget, time_seconds)
        clauses += [
            f"{name} from {old_sizes[name]:,} to {size_bytes:,} payload bytes a year"
            for name, size_bytes in _compute_yearly_bytes(new_plan, new_budget, time_seconds).items()
            if size_bytes > MAX_UNCONFIRMED_BYTE_RATIO * old_sizes[name]
        ]
    return clauses


def _compute_yearly_rho(budget: SetBudget) -> int:
    return YEARLY_PERIOD_COUNTS[budget.period_length] * compute_rho_cap(budget.epsilon, budget.delta)


def _compute_yearly_bytes(plan: bytes, budget: SetBudget, time_seconds: int) -> dict[str, int]:
    """Return both limits, because a plan can grow far under a byte cap that is set and generous."""
    start, end = compute_period_bounds(time_seconds, budget.period_length)
    explanation = explain_plan(decode_plan(plan), budget, convert_to_days(start, end))
    return {
        "byte cap rises": explanation.yearly_period_count * explanation.payload_cap_bytes,
        "planned runs grow": explanation.yearly_period_count * explanation.signal_size_bytes,
    }


def _format_guarantee(limit: SetBudget | SetLifetimeCap) -> str:
    return f"epsilon {limit.epsilon} at delta {limit.delta}"


def _format_budget(budget: SetBudget) -> str:
    yearly_epsilon = compute_epsilon(_compute_yearly_rho(budget), budget.delta)
    return f"{_format_guarantee(budget)} each {budget.period_length} (epsilon {yearly_epsilon:.3g} a year)"
