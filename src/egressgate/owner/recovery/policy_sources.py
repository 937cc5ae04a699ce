"""Combines the policies of the gate, the mirrors and the owner's archive into that of a successor.

Any source can be the one that was restored, so none takes precedence, and their order has no effect.
"""

import dataclasses
import datetime
from collections.abc import Iterator, Sequence
from decimal import Decimal
from typing import Any, get_args

from msgspec.structs import replace

from egressgate.api.successor import BranchState
from egressgate.ledger import commands
from egressgate.ledger.canonical import MAX_COUNT
from egressgate.ledger.commands import PeriodLength, SetBudget, SetLifetimeCap, SetReplayKey, Withdraw
from egressgate.ledger.erasure import ErasurePolicy, combine_erasure_policies
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.plan_text import YEARLY_PERIOD_COUNTS, explain_plan
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.archive import CommandCopy
from egressgate.owner.recovery.unproven_deletions import list_unproven_deletions
from egressgate.privacy.plan import decode_plan

# A later command replaces these.
_SETTING_NAMES = ("budget", "lifetime_cap", "plan", "retention_days", "replay_key")
_DAYS_PER_YEAR = 365


@dataclasses.dataclass(frozen=True, slots=True, kw_only=True)
class SourcePolicy:
    """The part of a policy that one source shows."""

    position: tuple[int, int]  # Its generation, and its number of commands.
    log_time: int = 0
    budget: SetBudget | None = None  # The pending one, if there is one.
    lifetime_cap: SetLifetimeCap | None = None
    plan: bytes | None = None
    retention_days: int | None = None
    replay_key: SetReplayKey | None = None  # Its `public_key` is None if the source shows that there is none.
    # Its retention periods end at a date when they were in force, so no later command can extend them.
    earlier_retention: ErasurePolicy = dataclasses.field(default_factory=ErasurePolicy)
    withdrawals: frozenset[Withdraw] = frozenset()
    is_closed: bool = False

    def list_settings(self) -> set[str]:
        return {name for name in _SETTING_NAMES if getattr(self, name) is not None}


def combine_policies(policies: Sequence[SourcePolicy]) -> SourcePolicy:
    """Return the strictest of each limit, the longest retention, every withdrawal, and any closure.

    Neither of two plans need be the stricter one, so the plan is that of the source with the most commands.
    So is the replay key.
    """
    plans = [(each.position, each.log_time, each.plan) for each in policies if each.plan]
    plan = max(plans)[2] if plans else None
    keys = [
        (each.position, each.log_time, each.replay_key.public_key or "")
        for each in policies
        if each.replay_key
    ]
    budgets = [each.budget for each in policies if each.budget]
    caps = [each.lifetime_cap for each in policies if each.lifetime_cap]
    return SourcePolicy(
        position=max(each.position for each in policies),
        budget=_combine_budgets(budgets, plan) if budgets else None,
        lifetime_cap=_combine_guarantees(caps) if caps else None,
        plan=plan,
        replay_key=SetReplayKey(public_key=max(keys)[2] or None) if keys else None,
        # No command removes a retention period, so a source without one is merely older.
        retention_days=max(each.retention_days or 0 for each in policies) or None,
        earlier_retention=combine_erasure_policies(each.earlier_retention for each in policies),
        withdrawals=frozenset().union(*(each.withdrawals for each in policies)),
        is_closed=any(each.is_closed for each in policies),
    )


def drop_replaced_retention(policies: Sequence[SourcePolicy]) -> list[SourcePolicy]:
    """Remove each retention period that precedes the newest logged one. `policies` share one history."""
    position = max((each.position for each in policies if each.retention_days), default=(0, 0))
    return [
        dataclasses.replace(each, retention_days=None) if each.position < position else each
        for each in policies
    ]


def split_pending_budget(
    ledgers: Sequence[SiteLedger], newest: SetBudget
) -> tuple[SetBudget, SetBudget | None]:
    """Return the budget in force and the pending one. As in any log, another delta or length is pending."""
    current = _combine_budgets([each.budget for each in ledgers if each.budget] or [newest], plan=None)
    is_pending = (
        Decimal(current.delta) != Decimal(newest.delta) or current.period_length != newest.period_length
    )
    return (current, newest) if is_pending else (newest, None)


def list_differing_settings(policies: Sequence[SourcePolicy]) -> tuple[str, ...]:
    """Return the name of each setting for which `policies` have more than one value."""
    normalized = [combine_policies([each]) for each in policies]
    return tuple(
        name for name in _SETTING_NAMES if len({getattr(each, name) for each in normalized} - {None}) > 1
    )


def read_branch_policy(branch: BranchState) -> SourcePolicy:
    ledger = branch.ledger
    return SourcePolicy(
        position=ledger.command_position,
        log_time=ledger.time,
        budget=ledger.next_budget or ledger.budget,
        lifetime_cap=ledger.lifetime_cap,
        plan=ledger.next_plan or ledger.plan,
        replay_key=SetReplayKey(public_key=ledger.replay_key),
        retention_days=ledger.erasure_policy.retention_days,
        earlier_retention=_limit_open_retention(ledger.erasure_policy, ledger.time),
        withdrawals=frozenset(branch.withdrawals),
        is_closed=ledger.is_closed,
    )


def iterate_archived_policies(
    generations: Sequence[Sequence[CommandCopy]], gate_position: tuple[int, int], log_time: int
) -> Iterator[SourcePolicy]:
    """Yield the archive's newest state: every withdrawal, and each value that a setting can have.

    A command without an acknowledgement, of itself or of a later one, may or may not have been logged.
    So its value counts, and so does the value before it. One that deletes payloads needs a proof instead.
    `log_time` is the latest time that a log has reached.
    """
    replaced_names: set[str] = set()
    for generation, copies in reversed(list(enumerate(generations))):
        is_logged, seen_names = False, set[str]()
        unproven_notes = {each.note for each in list_unproven_deletions(copies)}
        for copy in reversed(copies):
            is_logged = is_logged or copy.acknowledgement is not None
            policies = [
                _read_unproven_policy(generation, each, log_time)
                if each.note in unproven_notes
                else _read_copy_policy(generation, each, gate_position)
                for each in copy.list_candidates()
            ]
            changes: dict[str, Any] = dict.fromkeys(replaced_names)
            yield from (dataclasses.replace(each, **changes) for each in policies)
            names = set.intersection(*(each.list_settings() for each in policies))
            seen_names |= names
            replaced_names |= names if is_logged else set()
        replaced_names |= seen_names  # A successor starts with every setting of its predecessor.


def _read_unproven_policy(generation: int, copy: CommandCopy, log_time: int) -> SourcePolicy:
    """An `erase` only withdraws, until it expires. A log that has the command is a source of its own."""
    policy = SourcePolicy(position=(generation, copy.command.sequence + 1), log_time=copy.log_time)
    if (erasure := copy.find_withdrawal()) is None or log_time >= (copy.command.expires_at or 0):
        return policy
    withdrawal = Withdraw(first_window=erasure.first_window, last_window=erasure.last_window)
    return dataclasses.replace(policy, withdrawals=frozenset([withdrawal]))


def _read_copy_policy(generation: int, copy: CommandCopy, gate_position: tuple[int, int]) -> SourcePolicy:
    command = copy.command
    policy = SourcePolicy(position=(generation, command.sequence + 1), log_time=copy.log_time)
    match action := command.action:
        case commands.StartSuccessor():
            return dataclasses.replace(
                policy,
                budget=action.next_budget or action.budget,
                lifetime_cap=action.lifetime_cap,
                plan=copy.payload or None,
                is_closed=action.is_closed,
            )
        case SetBudget():
            return dataclasses.replace(policy, budget=action)
        case SetLifetimeCap():
            return dataclasses.replace(policy, lifetime_cap=action)
        case SetReplayKey():
            return dataclasses.replace(policy, replay_key=action)
        case commands.SetRetention():
            proof = copy.acknowledgement
            time_seconds = SiteLedger.decode_entry(proof.entry).time if proof else 0
            logged = ErasurePolicy().apply_command(action, time_seconds)
            return dataclasses.replace(
                policy,
                retention_days=logged.retention_days,
                earlier_retention=_limit_open_retention(logged, time_seconds),
            )
        case commands.ApprovePlan():
            return dataclasses.replace(policy, plan=copy.payload)
        case commands.Close():  # It is irreversible, so it counts only if a log is known to have had it.
            return dataclasses.replace(policy, is_closed=copy.acknowledgement is not None)
    # The gate has the date of a withdrawal that it logged, which an old copy can lack.
    is_needed = copy.acknowledgement or copy.log_time or policy.position > gate_position
    withdrawal = copy.find_withdrawal() if is_needed else None
    return dataclasses.replace(policy, withdrawals=frozenset([withdrawal] if withdrawal else []))


def _limit_open_retention(policy: ErasurePolicy, time_seconds: int) -> ErasurePolicy:
    """Return the periods for the windows up to `time_seconds`. If that is 0, only the bounded ones count."""
    rules = (each for each in policy.retention_rules if time_seconds or each.last_window < datetime.date.max)
    retention = ErasurePolicy(retention_rules=tuple(rules))
    return retention.limit_retention(convert_to_date(time_seconds)) if time_seconds else retention


def _combine_guarantees(limits: Sequence[SetBudget | SetLifetimeCap]) -> SetLifetimeCap:
    return SetLifetimeCap(
        epsilon=min((Decimal(each.epsilon), each.epsilon) for each in limits)[1],
        delta=min((Decimal(each.delta), each.delta) for each in limits)[1],
    )


def _combine_budgets(budgets: Sequence[SetBudget], plan: bytes | None) -> SetBudget:
    guarantee = _combine_guarantees(budgets)
    length = max((each.period_length for each in budgets), key=get_args(PeriodLength).index)
    day_count = round(_DAYS_PER_YEAR / YEARLY_PERIOD_COUNTS[length])
    budget = SetBudget(
        epsilon=guarantee.epsilon,
        delta=guarantee.delta,
        period_length=length,
        lookback_days=min(each.lookback_days for each in budgets),
        runs_per_period=_select_lowest([each.runs_per_period for each in budgets], day_count),
    )
    default_bytes = (
        explain_plan(decode_plan(plan), budget, range(day_count)).payload_cap_bytes if plan else MAX_COUNT
    )
    sizes_bytes = [each.payload_cap_bytes for each in budgets]
    return replace(budget, payload_cap_bytes=_select_lowest(sizes_bytes, default_bytes))


def _select_lowest(values: Sequence[int | None], default: int) -> int | None:
    """None counts as `default`."""
    return min(values, key=lambda value: (default if value is None else value, value is None))
