"""The changes of a policy that weaken it, which an owner must confirm and an auditor flags."""

import math
from dataclasses import dataclass
from decimal import Decimal

from egressgate.ledger.commands import SetBudget, SetLifetimeCap
from egressgate.ledger.period import compute_period_bounds, convert_to_days
from egressgate.ledger.plan_text import YEARLY_PERIOD_COUNTS, explain_plan
from egressgate.privacy.accounting import compute_epsilon, compute_rho_cap
from egressgate.privacy.plan import Plan

MAX_UNCONFIRMED_BYTE_RATIO = 2


@dataclass(frozen=True, slots=True)
class Limits:
    """The part of a policy that bounds what leaves."""

    budget: SetBudget | None = None
    plan: Plan | None = None
    lifetime_cap: SetLifetimeCap | None = None
    next_budget: SetBudget | None = None
    next_plan: Plan | None = None
    period_end_seconds: float = math.inf

    def advance_time(self, time_seconds: float) -> "Limits":
        """Return the limits of a release at `time_seconds`, which opens the next period if that is due."""
        if time_seconds < self.period_end_seconds:
            return self
        return Limits(self.next_budget or self.budget, self.next_plan or self.plan, self.lifetime_cap)


def list_weakenings(
    limits: Limits,
    time_seconds: float,
    *,
    budget: SetBudget | None = None,
    plan: Plan | None = None,
    lifetime_cap: SetLifetimeCap | None = None,
) -> list[str]:
    """Return one sentence for each way in which the given values are weaker than those in force.

    If there is none, a budget is also compared with the pending budget that it cancels.
    """
    limits = limits.advance_time(time_seconds)
    sentences = []
    if lifetime_cap and (old_cap := limits.lifetime_cap) and _is_weaker(old_cap, lifetime_cap):
        old_text, new_text = map(_format_guarantee, (old_cap, lifetime_cap))
        sentences.append(f"The lifetime cap changes from {old_text} to {new_text}.")
    if (old_budget := limits.budget) is None:
        return sentences
    if budget and limits.next_budget and _get_guarantee(budget) == _get_guarantee(limits.next_budget):
        old_budget = limits.next_budget  # The owner has already confirmed that guarantee.
    new_budget, new_plan = budget or old_budget, plan or limits.plan
    clauses = []
    if _permits_more_loss(old_budget, new_budget):
        clauses.append(_describe_budget_change(old_budget, new_budget))
    if limits.plan and new_plan:
        if new_plan.privacy_unit != (old_unit := limits.plan.privacy_unit):
            clauses.append(f"protected unit changes from {old_unit!r} to {new_plan.privacy_unit!r}")
        clauses += _compare_bytes((limits.plan, old_budget), (new_plan, new_budget), time_seconds)
    if budget and (pending := limits.next_budget) and not clauses:
        if _permits_more_loss(pending, budget):
            clauses.append(_describe_budget_change(pending, budget))
        if new_plan:
            clauses += _compare_bytes((new_plan, pending), (new_plan, budget), time_seconds)
        clauses = [f"next period's {clause}" for clause in clauses]
    return sentences + [f"The {clause}." for clause in clauses]


def _get_guarantee(budget: SetBudget) -> tuple[Decimal, Decimal, str]:
    return Decimal(budget.epsilon), Decimal(budget.delta), budget.period_length


def _permits_more_loss(old: SetBudget, new: SetBudget) -> bool:
    return _is_weaker(old, new) or _compute_yearly_rho(new) > _compute_yearly_rho(old)


def _describe_budget_change(old: SetBudget, new: SetBudget) -> str:
    return f"budget changes from {_format_budget(old)} to {_format_budget(new)}"


def _compare_bytes(
    old: tuple[Plan, SetBudget], new: tuple[Plan, SetBudget], time_seconds: float
) -> list[str]:
    old_sizes = _compute_yearly_bytes(*old, time_seconds)
    return [
        f"{name} from {old_sizes[name]:,} to {size_bytes:,} payload bytes a year"
        for name, size_bytes in _compute_yearly_bytes(*new, time_seconds).items()
        if size_bytes > MAX_UNCONFIRMED_BYTE_RATIO * old_sizes[name]
    ]


def _is_weaker(old: SetBudget | SetLifetimeCap, new: SetBudget | SetLifetimeCap) -> bool:
    return Decimal(new.epsilon) > Decimal(old.epsilon) or Decimal(new.delta) > Decimal(old.delta)


def _compute_yearly_rho(budget: SetBudget) -> int:
    return YEARLY_PERIOD_COUNTS[budget.period_length] * compute_rho_cap(budget.epsilon, budget.delta)


def _compute_yearly_bytes(plan: Plan, budget: SetBudget, time_seconds: float) -> dict[str, int]:
    """Return both limits, because a plan can grow far under a byte cap that is set and generous."""
    start, end = compute_period_bounds(int(time_seconds), budget.period_length)
    explanation = explain_plan(plan, budget, convert_to_days(start, end))
    return {
        "byte cap rises": explanation.yearly_period_count * explanation.payload_cap_bytes,
        "planned runs grow": explanation.yearly_period_count * explanation.signal_size_bytes,
    }


def _format_guarantee(limit: SetBudget | SetLifetimeCap) -> str:
    return f"epsilon {limit.epsilon} at delta {limit.delta}"


def _format_budget(budget: SetBudget) -> str:
    yearly_epsilon = compute_epsilon(_compute_yearly_rho(budget), budget.delta)
    return f"{_format_guarantee(budget)} each {budget.period_length} (epsilon {yearly_epsilon:.3g} a year)"
