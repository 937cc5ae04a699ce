"""The changes of a policy that weaken it, which an owner must confirm and an auditor flags."""

from decimal import Decimal
from typing import Protocol

from egressgate.ledger.commands import SetBudget, SetLifetimeCap
from egressgate.ledger.period import SECONDS_PER_DAY, compute_period_bounds
from egressgate.ledger.plan_text import YEARLY_PERIOD_COUNTS, explain_plan
from egressgate.privacy.accounting import compute_epsilon, compute_rho_cap
from egressgate.privacy.plan import Plan

MAX_UNCONFIRMED_BYTE_RATIO = 2


class Limits(Protocol):
    """The part of a policy that bounds what leaves."""

    @property
    def budget(self) -> SetBudget | None: ...

    @property
    def plan(self) -> Plan | None: ...

    @property
    def lifetime_cap(self) -> SetLifetimeCap | None: ...


def list_weakenings(
    policy: Limits,
    time_seconds: float,
    *,
    budget: SetBudget | None = None,
    plan: Plan | None = None,
    lifetime_cap: SetLifetimeCap | None = None,
) -> list[str]:
    """Return one sentence for each way in which the given values are weaker than those in force."""
    sentences = []
    if lifetime_cap and (old_cap := policy.lifetime_cap) and _is_weaker(old_cap, lifetime_cap):
        old_text, new_text = map(_format_guarantee, (old_cap, lifetime_cap))
        sentences.append(f"The lifetime cap changes from {old_text} to {new_text}.")
    if (old_budget := policy.budget) is None:
        return sentences
    budget = budget or old_budget
    if _is_weaker(old_budget, budget) or _compute_yearly_rho(budget) > _compute_yearly_rho(old_budget):
        sentences.append(f"The budget changes from {_format_budget(old_budget)} to {_format_budget(budget)}.")
    if (old_plan := policy.plan) is None:
        return sentences
    plan = plan or old_plan
    if plan.privacy_unit != old_plan.privacy_unit:
        sentences.append(
            f"The protected unit changes from {old_plan.privacy_unit!r} to {plan.privacy_unit!r}."
        )
    old_sizes = _compute_yearly_bytes(old_plan, old_budget, time_seconds)
    for name, size_bytes in _compute_yearly_bytes(plan, budget, time_seconds).items():
        if size_bytes > MAX_UNCONFIRMED_BYTE_RATIO * old_sizes[name]:
            sentences.append(f"{name} from {old_sizes[name]:,} to {size_bytes:,} payload bytes a year.")
    return sentences


def _is_weaker(old: SetBudget | SetLifetimeCap, new: SetBudget | SetLifetimeCap) -> bool:
    return Decimal(new.epsilon) > Decimal(old.epsilon) or Decimal(new.delta) > Decimal(old.delta)


def _compute_yearly_rho(budget: SetBudget) -> int:
    return YEARLY_PERIOD_COUNTS[budget.period_length] * compute_rho_cap(budget.epsilon, budget.delta)


def _compute_yearly_bytes(plan: Plan, budget: SetBudget, time_seconds: float) -> dict[str, int]:
    """Return both limits, because a plan can grow far under a byte cap that is set and generous."""
    start, end = compute_period_bounds(int(time_seconds), budget.period_length)
    explanation = explain_plan(plan, budget, (end - start) // SECONDS_PER_DAY)
    return {
        "The byte cap rises": explanation.yearly_period_count * explanation.payload_cap_bytes,
        "The planned runs grow": explanation.yearly_period_count * explanation.signal_size_bytes,
    }


def _format_guarantee(limit: SetBudget | SetLifetimeCap) -> str:
    return f"epsilon {limit.epsilon} at delta {limit.delta}"


def _format_budget(budget: SetBudget) -> str:
    yearly_epsilon = compute_epsilon(_compute_yearly_rho(budget), budget.delta)
    return f"{_format_guarantee(budget)} each {budget.period_length} (epsilon {yearly_epsilon:.3g} a year)"
