"""Keeps a successor's policy within both possible outcomes of each unacknowledged command.

The archive cannot distinguish a command that never reached the gate from one whose reply and entry are lost.
"""

from collections.abc import Sequence
from decimal import Decimal
from typing import TypeVar, get_args

from msgspec.structs import replace

from egressgate.ledger.canonical import MAX_COUNT
from egressgate.ledger.commands import (
    Action,
    ApprovePlan,
    Close,
    Pause,
    PeriodLength,
    Resume,
    SetBudget,
    SetLifetimeCap,
)
from egressgate.ledger.period import SECONDS_PER_DAY, compute_period_bounds
from egressgate.ledger.plan_text import explain_plan
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.archive import CommandCopy
from egressgate.privacy.plan import decode_plan

Limit = TypeVar("Limit", SetBudget, SetLifetimeCap)


def compute_restrictions(
    ledger: SiteLedger, lost_copies: Sequence[CommandCopy], time_seconds: int, next_budget: SetBudget | None
) -> dict[str, Action]:
    """Return the actions that must follow `lost_copies`, by the type of the command that each restricts.

    The copies are not omitted, because a successor forfeits the spend that they may have allowed.
    `next_budget` is the one that an interrupted recovery has archived.
    """
    budget, cap = ledger.next_budget or ledger.budget, ledger.lifetime_cap
    plan, is_paused = ledger.next_plan or ledger.plan, ledger.is_paused
    confirmed_count = _count_confirmed_copies(ledger, lost_copies, next_budget)
    names = set()
    for index, copy in enumerate(lost_copies):
        is_unknown, is_restricted = index >= confirmed_count, False
        match action := copy.command.action:
            case SetBudget():
                budget = (
                    _combine_budgets(budget, action, plan, time_seconds) if is_unknown and budget else action
                )
                is_restricted = budget != action
            case SetLifetimeCap():
                cap = _combine_guarantees(cap, action) if is_unknown and cap else action
                is_restricted = cap != action
            case ApprovePlan():  # Neither of two plans need be the stricter one, so the owner decides.
                is_restricted, plan = is_unknown and plan != copy.payload, copy.payload
            case Pause():
                is_paused = True
            case Close():  # A pause refuses the same releases, and is reversible.
                is_restricted, is_paused = is_unknown and copy.is_unconfirmed_closure, True
            case Resume():
                is_restricted = is_paused = is_unknown and is_paused
        if is_restricted:
            names.add(action.__struct_config__.tag)
    actions: dict[str, Action | None] = {
        "set-budget": budget,
        "set-lifetime-cap": cap,
        "approve-plan": Pause(),
        "resume": Pause(),
        "close": Pause(),
    }
    return {name: each for name, each in actions.items() if each and name in names}


def compute_conflict_restrictions(
    ledger: SiteLedger, copies: Sequence[CommandCopy], time_seconds: int
) -> dict[str, Action]:
    """Return a pause, and the stricter budget and cap of `ledger` and of the archive's branch, `copies`."""
    unset_ledger = replace(ledger, budget=None, lifetime_cap=None, plan=None)  # `copies` has the bootstrap.
    confirmed_count = _count_confirmed_copies(unset_ledger, copies, None)
    budgets: list[SetBudget] = []
    caps: list[SetLifetimeCap] = []
    for index, copy in enumerate(copies):
        if isinstance(action := copy.command.action, SetBudget):
            budgets = [action] if index < confirmed_count else [*budgets, action]
        elif isinstance(action, SetLifetimeCap):
            caps = [action] if index < confirmed_count else [*caps, action]
    budget, cap = ledger.next_budget or ledger.budget, ledger.lifetime_cap
    plan = ledger.next_plan or ledger.plan
    for other_budget in budgets:
        budget = _combine_budgets(budget or other_budget, other_budget, plan, time_seconds)
    for other_cap in caps:
        cap = _combine_guarantees(cap or other_cap, other_cap)
    actions: dict[str, Action | None] = {"set-budget": budget, "set-lifetime-cap": cap, "resume": Pause()}
    return {name: each for name, each in actions.items() if each}


def _count_confirmed_copies(
    ledger: SiteLedger, copies: Sequence[CommandCopy], next_budget: SetBudget | None
) -> int:
    """Return the length of the prefix that ends with an acknowledged command, or one of a bootstrap."""
    settings = {SetBudget: ledger.budget, SetLifetimeCap: ledger.lifetime_cap, ApprovePlan: ledger.plan}
    seen_types = {(ledger.chain.roster.origin, key) for key, value in settings.items() if value}
    confirmed_count = 0
    for count, copy in enumerate(copies, start=1):
        origin, action = copy.command.origin, copy.command.action
        # No copy of 0.3.0 has a `log_time`. A bootstrap has the first value of each setting in its log.
        is_first = type(action) in settings and (origin, type(action)) not in seen_types
        if copy.acknowledgement or (is_first and not copy.log_time) or action == next_budget:
            confirmed_count = count
        seen_types.add((origin, type(action)))
    return confirmed_count


def _combine_guarantees(old: Limit, new: Limit) -> Limit:
    return replace(
        new, epsilon=min(new.epsilon, old.epsilon, key=Decimal), delta=min(new.delta, old.delta, key=Decimal)
    )


def _combine_budgets(old: SetBudget, new: SetBudget, plan: bytes | None, time_seconds: int) -> SetBudget:
    """Return the stricter value of each field. None counts as the default that it selects."""
    length = max(new.period_length, old.period_length, key=get_args(PeriodLength).index)
    start, end = compute_period_bounds(time_seconds, length)
    day_count = (end - start) // SECONDS_PER_DAY
    budget = replace(
        _combine_guarantees(old, new),
        period_length=length,
        lookback_days=min(new.lookback_days, old.lookback_days),
        runs_per_period=min(new.runs_per_period, old.runs_per_period, key=lambda count: count or day_count),
        payload_cap_bytes=None,
    )
    default_bytes = (
        explain_plan(decode_plan(plan), budget, day_count).payload_cap_bytes if plan else MAX_COUNT
    )
    sizes = new.payload_cap_bytes, old.payload_cap_bytes
    return replace(
        budget, payload_cap_bytes=min(sizes, key=lambda size: default_bytes if size is None else size)
    )
