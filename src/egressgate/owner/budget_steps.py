"""Turns a change of the limits into the budget commands that the ledger's rules need for it.

Two of those rules need more than the command that the owner names. A budget that takes effect at once cancels
the pending one, which must then be logged again. And the default byte cap follows the plan in force, although
it bounds the bytes of all the period's plans.
"""

from decimal import Decimal
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from egressgate.errors import RefusedError, VerificationError
from egressgate.ledger.commands import SetBudget, SetLifetimeCap
from egressgate.ledger.remaining_runs import count_remaining_runs
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.ledger.weakening import list_weakenings
from egressgate.owner.archive import Archive
from egressgate.owner.files import FILE_FORMAT, read_json_file, write_json_file
from egressgate.owner.policy import DEFAULT_BUDGET, build_budget, build_lifetime_cap
from egressgate.privacy.plan import Plan, encode_plan

_FILE_NAME = "budget-steps.json"


class LimitChange(NamedTuple):
    """What the owner names. At least one of the first three is present."""

    settings: dict[str, object] | None = None  # By field of `SetBudget`.
    lifetime_epsilon: str | None = None
    plan: Plan | None = None
    earlier_rho: int = 0  # For the lifetime cap.


class BudgetRecord(msgspec.Struct, frozen=True, kw_only=True):
    """The intent of earlier commands, which the log does not show."""

    format: int = FILE_FORMAT
    kept_caps_bytes: frozenset[int] = frozenset()  # Byte caps that were logged in place of the default.


class ChangeSteps(NamedTuple):
    old: SiteLedger
    new: SiteLedger
    budgets: list[SetBudget]  # To be logged in this order and in one record, before the plan.
    lifetime_cap: SetLifetimeCap | None
    record: BudgetRecord  # To be stored before the first command.

    def list_weakenings(self) -> list[str]:
        """Judge the log's open period and the next one. The gate dates the commands in one of them."""
        return list_weakenings(self.old, self.new, self.old.time)


def read_record(archive: Archive) -> BudgetRecord:
    path = archive.directory / _FILE_NAME
    return read_json_file(path, BudgetRecord) if path.exists() else BudgetRecord()


def store_record(archive: Archive, record: BudgetRecord) -> None:
    if record != read_record(archive):
        write_json_file(archive.directory / _FILE_NAME, record)


def build_steps(ledger: SiteLedger, record: BudgetRecord, change: LimitChange) -> ChangeSteps:
    """Return the steps that `change` still needs in the open period, or raise `RefusedError`."""
    settings = change.settings or {}
    try:
        new = _apply_change(ledger, record, change)
        cap = _build_cap(new, change)
    except VerificationError as error:
        raise RefusedError(error.detail) from error
    kept_caps_bytes = record.kept_caps_bytes - {settings.get("payload_cap_bytes")}
    if new.budget and (cap_bytes := _find_kept_cap(ledger, new)):
        new = replace(new, budget=replace(new.budget, payload_cap_bytes=cap_bytes))
        kept_caps_bytes |= {cap_bytes}

    budgets = []
    if new.budget and (new.budget != ledger.budget or (ledger.next_budget and not new.next_budget)):
        budgets.append(new.budget)
    if new.next_budget and (budgets or new.next_budget != ledger.next_budget):
        budgets.append(new.next_budget)
    new = replace(new, lifetime_cap=cap or new.lifetime_cap)
    return ChangeSteps(ledger, new, budgets, cap, BudgetRecord(kept_caps_bytes=kept_caps_bytes))


def predict_approval(ledger: SiteLedger, archive: Archive, plan: Plan) -> ChangeSteps:
    """Return the steps of an approval of `plan`. They can keep a byte cap, or return to the default one."""
    return build_steps(ledger, read_record(archive), LimitChange(plan=plan))


def _apply_change(old: SiteLedger, record: BudgetRecord, change: LimitChange) -> SiteLedger:
    """Return the state after the budget and the plan of `change`, with the default for a kept byte cap."""
    new, settings, present = old, change.settings or {}, old.budget or DEFAULT_BUDGET
    if (settings or change.plan) and present.payload_cap_bytes in record.kept_caps_bytes:
        present = replace(present, payload_cap_bytes=None)
    if settings or present != old.budget:
        newest = build_budget(old.next_budget or present, **settings)
        if old.next_budget and not settings.keys() & {"delta", "period_length"}:
            present = _tighten_budget(old, present, newest, settings)
        new = old.predict_budget(present).predict_budget(newest)
    old_bytes, cap_bytes = (each.budget.payload_cap_bytes if each.budget else None for each in (old, new))
    size_bytes = new.period.payload_size_bytes if new.period else 0
    if cap_bytes is not None and cap_bytes != old_bytes and cap_bytes < size_bytes:
        raise RefusedError(f"payload_cap_bytes {cap_bytes} is below spend {size_bytes} in this period")
    return new.predict_plan(encode_plan(change.plan)) if change.plan else new


def _tighten_budget(
    ledger: SiteLedger, present: SetBudget, pending: SetBudget, settings: dict[str, object]
) -> SetBudget:
    """Return `present` with each limit that `settings` lowers. Any other setting waits with `pending`."""
    schedule = ledger.get_schedule()
    limits: dict[str, str | int | None] = {
        "epsilon": present.epsilon,
        "lookback_days": present.lookback_days,
        "payload_cap_bytes": schedule.payload_cap_bytes if schedule else present.payload_cap_bytes,
    }
    lower_limits = {
        name: getattr(pending, name)
        for name, limit in limits.items()
        if name in settings and (limit is None or Decimal(getattr(pending, name)) < Decimal(limit))
    }
    return replace(present, **lower_limits)


def _build_cap(new: SiteLedger, change: LimitChange) -> SetLifetimeCap | None:
    """The cap has the lower delta, so that its epsilon holds in the present and in the next period."""
    if change.lifetime_epsilon is None:
        return None
    delta = min((budget.delta for budget in (new.budget, new.newest_budget) if budget), key=Decimal)
    cap = build_lifetime_cap(change.lifetime_epsilon, delta, change.earlier_rho)
    new.verify_lifetime_cap(cap)
    return cap


def _find_kept_cap(old: SiteLedger, new: SiteLedger) -> int | None:
    """Return the byte cap of `old`, if the lower default of `new` would end the period before its budget."""
    old_schedule, schedule = old.get_schedule(), new.get_schedule()
    if (
        not (old_schedule and schedule and new.period and new.budget)
        or new.budget.payload_cap_bytes is not None
    ):
        return None
    if schedule.payload_cap_bytes >= old_schedule.payload_cap_bytes:
        return None
    run_counts = count_remaining_runs(new)
    is_exceeded = new.period.payload_size_bytes > schedule.payload_cap_bytes
    if not is_exceeded and run_counts["bytes"] >= run_counts["period"]:
        return None
    # Without a pending budget, the cap also applies to the next period, which can be longer.
    next_schedule = None if new.next_budget else new.advance_time(new.period.end).get_schedule()
    return max(old_schedule.payload_cap_bytes, (next_schedule or schedule).payload_cap_bytes)
