"""A site's policy: the values that an owner sets, and the summary that it reads back."""

import datetime
import decimal
from typing import Any

import msgspec

from egressgate.api.gate import PolicyReply
from egressgate.api.stop import Stop
from egressgate.errors import InputError, VerificationError
from egressgate.ledger.canonical import MAX_COUNT, compute_digest
from egressgate.ledger.commands import ApprovePlan, Erase, SetBudget, SetLifetimeCap
from egressgate.ledger.period import SECONDS_PER_DAY, compute_period_bounds, convert_to_date, convert_to_days
from egressgate.ledger.plan_text import PlanExplanation, explain_plan
from egressgate.ledger.remaining_runs import Cap, count_lifetime_runs
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.ledger.weakening import describe_transition_year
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
    is_command_lost: bool = False  # The owner's archive has an acknowledged command that the gate lacks.
    is_awaiting_recovery: bool = False  # The gate was restored from `node backup`, and releases nothing.
    next_plan: Plan | None = None
    exhausted_cap: Cap | None = None  # The cap that has no room for a full run.
    retention_days: int | None = None  # At the vendor.
    replay_key: str | None = None
    erasures: tuple[Erase, ...] = ()  # Overlapping and adjacent ones are combined.
    ledger: SiteLedger = msgspec.field(default_factory=SiteLedger)  # The source of the fields above.
    time_seconds: int = 0  # The gate's time, from `Owner.get_policy`.


def find_plan_start(ledger: SiteLedger, plan: Plan, time_seconds: int) -> int:
    """Return the time at which an approval of `plan` at `time_seconds` takes effect."""
    ledger = ledger.advance_time(time_seconds)
    is_deferred = ledger.predict_plan(encode_plan(plan)).next_plan is not None
    return ledger.period.end if ledger.period and is_deferred else time_seconds


def get_budget(ledger: SiteLedger, time_seconds: int) -> SetBudget:
    """Return the budget that a release at `time_seconds` gets, or the default if there is none."""
    return ledger.advance_time(time_seconds).budget or DEFAULT_BUDGET


def explain_site_plan(
    plan: Plan, budget: SetBudget, time_seconds: int, ledger: SiteLedger
) -> PlanExplanation:
    """Explain `plan` for the period of `time_seconds`, under any lifetime cap of `ledger`."""
    ledger, days = ledger.advance_time(time_seconds), find_period_days(budget, time_seconds, ledger)
    run_count = _count_plan_runs(plan, budget, time_seconds, ledger) if ledger.lifetime_cap else None
    explanation = explain_plan(plan, budget, days, ledger.lifetime_cap, run_count)
    warnings = [*explanation.warnings, *describe_transition_year(ledger)]
    if ledger.period and days.start > find_period_days(budget, time_seconds).start:
        start = convert_to_date(ledger.period.start)
        warnings.append(
            f"This {budget.period_length} begins on {start} with a whole budget, so {start.year} can add up "
            "to more than a later year. `egressgate budget` lists the spend of its earlier periods."
        )
    return msgspec.structs.replace(explanation, warnings=warnings)


def _count_plan_runs(plan: Plan, budget: SetBudget, time_seconds: int, ledger: SiteLedger) -> int:
    """Return the runs that the lifetime cap admits with `budget` and `plan`, from `time_seconds` on."""
    if budget != ledger.budget:
        try:
            ledger = ledger.predict_budget(budget)
        except VerificationError:  # Its cap is below this period's spend, so only the next one can have it.
            ledger = msgspec.structs.replace(ledger, next_budget=budget)
    if (plan_bytes := encode_plan(plan)) != ledger.plan:
        ledger = ledger.predict_plan(plan_bytes)
    if ledger.period is None:
        ledger = msgspec.structs.replace(ledger, period=ledger.build_next_period(time_seconds))
    # A run sends the previous day's window, so today's run is over once that window is released.
    has_run_today = max(ledger.released_queries, default=0) >= convert_to_date(time_seconds).toordinal() - 1
    return count_lifetime_runs(ledger, time_seconds + has_run_today * SECONDS_PER_DAY) or 0


def find_period_days(budget: SetBudget, time_seconds: float, ledger: SiteLedger | None = None) -> range:
    """Return the days of the period that `ledger` charges a release at `time_seconds` to, under `budget`."""
    ledger = ledger and ledger.advance_time(int(time_seconds))
    if ledger and ledger.period and ledger.budget and ledger.budget.period_length == budget.period_length:
        return convert_to_days(ledger.period.start, ledger.period.end)
    return convert_to_days(*compute_period_bounds(int(time_seconds), budget.period_length))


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
        replay_key=ledger.replay_key,
        retention_days=ledger.erasure_policy.retention_days,
        erasures=ledger.erasure_policy.ranges,
        stop_id=None if ledger.is_closed else ledger.stop_id,
        lifetime_cap=ledger.lifetime_cap,
        lifetime_rho_remaining=ledger.compute_remaining_lifetime_rho(),
        generation=ledger.chain.roster.generation,
        next_budget=ledger.next_budget,
        next_plan=decode_plan(ledger.next_plan) if ledger.next_plan else None,
        next_plan_sha256=compute_digest(ledger.next_plan) if ledger.next_plan else None,
        ledger=ledger,
    )


def _format_decimal(text: str) -> str:
    """Return the same number in the log's syntax, which has no `.5`, `8.` or `1E6`."""
    mantissa, separator, exponent = text.lower().partition("e")
    return f"{decimal.Decimal(mantissa):f}{separator}{exponent}"
