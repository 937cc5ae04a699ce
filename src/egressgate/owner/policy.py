"""A site's policy: the values that an owner sets, and the summary that it reads back."""

import datetime
import decimal
from typing import Any

import msgspec

from egressgate.api.gate import PolicyReply
from egressgate.api.stop import Stop
from egressgate.errors import InputError
from egressgate.ledger.canonical import MAX_COUNT, compute_digest
from egressgate.ledger.commands import ApprovePlan, Erase, SetBudget, SetLifetimeCap
from egressgate.ledger.period import compute_period_bounds, convert_to_days
from egressgate.ledger.plan_text import PlanExplanation, explain_plan
from egressgate.ledger.remaining_runs import Cap
from egressgate.ledger.weakening import Limits
from egressgate.privacy.accounting import compute_rho_cap
from egressgate.privacy.plan import Plan, decode_plan, encode_plan

DEFAULT_BUDGET = SetBudget(epsilon="8", delta="1e-6")


class PeriodSummary(msgspec.Struct, frozen=True, kw_only=True):
    start: datetime.datetime
    end: datetime.datetime
    epsilon: str  # The period's guarantee, which is its highest cap.
    delta: str
    rho_cap: int
    rho_spent: int
    is_forfeited: bool


class Policy(msgspec.Struct, frozen=True, kw_only=True):
    """What the gate has committed. `egressgate audit` derives the same from witnessed entries."""

    site: str
    origin: str
    roster_epoch: int
    is_paused: bool  # By a signed pause or by a stop.
    is_closed: bool
    halt_reason: str | None
    budget: SetBudget | None
    plan: Plan | None
    plan_sha256: str | None
    period: PeriodSummary | None
    # These two take effect when the next period opens.
    next_budget: SetBudget | None
    next_plan_sha256: str | None
    log_format: int = 1
    lifetime_cap: SetLifetimeCap | None = None
    lifetime_rho_remaining: int | None = None
    generation: int = 0
    stop: Stop | None = None  # Present until the log holds the stop, or a signed pause in its place.
    stop_id: str | None = None  # Of the logged stop that is in force.
    is_stop_lost: bool = False  # The owner's archive has a stop, and the gate is releasing.
    next_plan: Plan | None = None
    exhausted_cap: Cap | None = None  # The cap that has no room for a full run.
    retention_days: int | None = None  # At the vendor.
    erasures: tuple[Erase, ...] = ()  # Overlapping and adjacent ones are combined.

    def get_limits(self, time_seconds: float) -> Limits:
        """Return the limits that a release at `time_seconds` gets."""
        end_seconds = self.period.end.timestamp() if self.period else 0
        limits = Limits(
            self.budget, self.plan, self.lifetime_cap, self.next_budget, self.next_plan, end_seconds
        )
        return limits.advance_time(time_seconds)

    def get_budget(self, time_seconds: float) -> SetBudget:
        """Return the budget that a release at `time_seconds` gets, or the default if there is none."""
        return self.get_limits(time_seconds).budget or DEFAULT_BUDGET


def explain_site_plan(
    plan: Plan, budget: SetBudget, time_seconds: float, policy: Policy | None
) -> PlanExplanation:
    """Explain `plan` for the period of `time_seconds`, under any lifetime cap of `policy`."""
    period_days = find_period_days(budget, time_seconds, policy)
    if policy is None:
        return explain_plan(plan, budget, period_days)
    return explain_plan(plan, budget, period_days, policy.lifetime_cap, policy.lifetime_rho_remaining or 0)


def find_period_days(budget: SetBudget, time_seconds: float, policy: Policy | None = None) -> range:
    """Return the days of the period that the ledger charges a release at `time_seconds` to."""
    start, end = compute_period_bounds(int(time_seconds), budget.period_length)
    if policy is not None and policy.period is not None and policy.budget is not None:
        previous_end = int(policy.period.end.timestamp())
        if time_seconds >= previous_end:
            start = max(start, previous_end)
        elif policy.budget.period_length == budget.period_length:
            start, end = int(policy.period.start.timestamp()), previous_end
    return convert_to_days(start, end)


def build_budget(base: SetBudget = DEFAULT_BUDGET, **changes: Any) -> SetBudget:
    """Return `base` with each of `changes` that is not None, or raise `InputError` for an invalid value."""
    fields = msgspec.to_builtins(base) | {name: value for name, value in changes.items() if value is not None}
    compute_rho_cap(fields["epsilon"], fields["delta"])
    for name in ("epsilon", "delta"):
        fields[name] = _format_decimal(fields[name])
    try:
        return msgspec.convert(fields, SetBudget)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid budget: {error}") from error


def build_lifetime_cap(epsilon: str, delta: str, earlier_rho: int = 0) -> SetLifetimeCap:
    """Raise `InputError` for an invalid value."""
    try:
        budget = build_budget(epsilon=epsilon, delta=delta)
    except InputError as error:
        raise InputError(f"invalid lifetime cap: {error}") from error
    return SetLifetimeCap(epsilon=budget.epsilon, delta=budget.delta, earlier_rho=min(earlier_rho, MAX_COUNT))


def build_approval(plan: Plan) -> tuple[ApprovePlan, bytes]:
    """Return the action that approves `plan`, and its payload."""
    payload = encode_plan(plan)
    return ApprovePlan(plan_sha256=compute_digest(payload)), payload


def summarize_policy(reply: PolicyReply) -> Policy:
    ledger, period = reply.ledger, reply.ledger.period
    return Policy(
        site=ledger.chain.enrolment.site,
        origin=ledger.chain.roster.origin,
        roster_epoch=ledger.chain.roster.epoch,
        is_paused=ledger.is_paused,
        is_closed=ledger.is_closed,
        halt_reason=reply.halt_reason,
        budget=ledger.budget,
        plan=decode_plan(ledger.plan) if ledger.plan else None,
        plan_sha256=compute_digest(ledger.plan) if ledger.plan else None,
        period=None
        if period is None
        else PeriodSummary(
            start=datetime.datetime.fromtimestamp(period.start, datetime.UTC),
            end=datetime.datetime.fromtimestamp(period.end, datetime.UTC),
            epsilon=period.epsilon,
            delta=period.delta,
            rho_cap=period.rho_cap,
            rho_spent=period.rho_spent,
            is_forfeited=period.is_forfeited,
        ),
        log_format=ledger.log_format,
        retention_days=ledger.erasure_policy.retention_days,
        erasures=ledger.erasure_policy.ranges,
        stop_id=None if ledger.is_closed else ledger.stop_id,
        lifetime_cap=ledger.lifetime_cap,
        lifetime_rho_remaining=ledger.compute_remaining_lifetime_rho(),
        generation=ledger.chain.roster.generation,
        next_budget=ledger.next_budget,
        next_plan=decode_plan(ledger.next_plan) if ledger.next_plan else None,
        next_plan_sha256=compute_digest(ledger.next_plan) if ledger.next_plan else None,
    )


def _format_decimal(text: str) -> str:
    """Return the same number in the log's syntax, which has no `.5`, `8.` or `1E6`."""
    mantissa, separator, exponent = text.lower().partition("e")
    return f"{decimal.Decimal(mantissa):f}{separator}{exponent}"
