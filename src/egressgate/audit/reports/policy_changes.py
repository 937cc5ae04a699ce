"""The owner's signed changes, in plain words."""

import datetime
from itertools import zip_longest

from msgspec.structs import replace

from egressgate.audit.checks.log_copy import SiteCopy, SiteHistory
from egressgate.audit.checks.receipts import ReceiptIndex
from egressgate.audit.reports.formatting import format_rho
from egressgate.audit.reports.report import PlanRow, PolicyChange, convert_to_datetime
from egressgate.ledger import commands
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.entries import CommandEntry, StopEntry
from egressgate.ledger.log_state import GenesisEntry, RosterEntry
from egressgate.ledger.period import compute_period_bounds, convert_to_days
from egressgate.ledger.plan_text import describe_query, list_columns, list_plan_changes
from egressgate.ledger.revocation import compute_minimum_serials, list_auditor_keys
from egressgate.ledger.roster import MAX_CLOCK_SKEW_SECONDS, Roster
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.ledger.vendor_trust import parse_value
from egressgate.ledger.weakening import is_weaker, list_weakenings
from egressgate.privacy.plan import decode_plan

_ROSTER_FIELD_NAMES = {
    "owner_key": "the owner's key",
    "log_key": "the log key",
    "replicas": "the replica keys",
    "witnesses": "the witnesses",
    "witness_threshold": "the witness threshold",
    "auditor_keys": "the auditor keys",
    "enrolment": "the vendor's shard",
}
_BUDGET_FIELD_NAMES = {
    "epsilon": "Epsilon",
    "delta": "Delta",
    "period_length": "The period",
    "runs_per_period": "The number of runs in a period",
    "lookback_days": "The oldest window, in days,",
    "payload_cap_bytes": "The byte cap",
}


def list_policy_changes(history: SiteHistory, receipts: ReceiptIndex) -> list[PolicyChange]:
    changes, limits = [], SiteLedger()
    for generation, log in history.copies.items():
        for (index, state), following in zip_longest(log.snapshots.items(), list(log.snapshots.values())[1:]):
            entry, chain = log.control_entries[index], state.chain
            old_limits, limits = limits.advance_time(state.time), _read_limits(state, limits)
            if following is not None and _restores_pending_budget(old_limits, state, following):
                limits = replace(limits, next_budget=old_limits.next_budget)
            if isinstance(entry, CommandEntry):
                action = entry.parse_command().action
                change_type, signer = str(action.__struct_config__.tag), chain.roster.owner_key
                description = _describe_action(action, state)
                differences = _compare_action(old_limits, action, limits, state.time)
                weakenings = list_weakenings(old_limits, limits, state.time)
            elif isinstance(entry, StopEntry):
                change_type, signer, differences, weakenings = "stop", chain.roster.log_key, [], []
                description = f"Stopped releases at the {entry.requester}'s request (stop {entry.stop_id})"
            elif isinstance(entry, GenesisEntry | RosterEntry):
                change_type, description = _describe_roster(chain)
                signer = chain.rosters[-2].owner_key if chain.roster.epoch else chain.enrolment.owner_key
                differences, weakenings = (
                    _compare_rosters(*chain.rosters[-2:]) if chain.roster.epoch else ([], [])
                )
            else:
                continue
            bounds = _find_time_bounds(log, receipts, generation, index)
            changes.append(
                PolicyChange(
                    generation=generation,
                    index=index,
                    logged_at=convert_to_datetime(entry.time) if entry.time and not bounds else None,
                    logged_between=bounds,
                    type=change_type,
                    description=description,
                    signer=signer,
                    differences=differences,
                    weakenings=weakenings,
                )
            )
    return changes


def _find_time_bounds(
    log: SiteCopy, receipts: ReceiptIndex, generation: int, index: int
) -> tuple[datetime.datetime, datetime.datetime] | None:
    """A roster or a stop without an agreed time repeats its predecessor's. Return None if that is right."""
    time = (entry := log.control_entries[index]).time
    if isinstance(entry, CommandEntry) or not time or log.entries.read_entry(index - 1).time != time:
        return None
    later_times = (each.time for _, each, _ in log.entries.read_entries(index, log.size) if each.time > time)
    max_time = next(later_times, None) or log.read_witness_time()
    if max_time - time > MAX_CLOCK_SKEW_SECONDS and (
        receipt := next(receipts.read_receipts(generation, index), None)
    ):
        max_time = min(max_time, receipt.time)
    if max_time - time <= MAX_CLOCK_SKEW_SECONDS:
        return None
    return convert_to_datetime(time), convert_to_datetime(max_time)


def list_plans(history: SiteHistory) -> list[PlanRow]:
    states = [state for log in history.copies.values() for state in log.snapshots.values()]
    approved = dict.fromkeys(data for state in states for data in (state.plan, state.next_plan) if data)
    return [
        PlanRow(
            sha256=compute_digest(data),
            plan=plan,
            status="current"
            if data == states[-1].plan
            else "next-period"
            if data == states[-1].next_plan
            else "replaced"
            if any(data == state.plan for state in states)
            else "cancelled",
            columns=list_columns(plan),
            descriptions={query.name: describe_query(query) for query in plan.queries},
        )
        for data in approved
        for plan in [decode_plan(data)]
    ]


def _read_limits(state: SiteLedger, earlier: SiteLedger) -> SiteLedger:
    """Return `state`. A successor log has the `earlier` limits until it sets its own."""
    earlier = earlier.advance_time(state.time)
    return replace(
        state,
        budget=state.budget or earlier.budget,
        plan=state.plan or earlier.plan,
        lifetime_cap=state.lifetime_cap or earlier.lifetime_cap,
        next_budget=state.next_budget if state.budget else earlier.next_budget,
        next_plan=state.next_plan if state.plan else earlier.next_plan,
        period=state.period or earlier.period,
    )


def _restores_pending_budget(old: SiteLedger, state: SiteLedger, following: SiteLedger) -> bool:
    """Return whether `state` and `following` are the two steps of one change (`owner/budget_steps.py`)."""
    cancelled, restored, budget = old.next_budget, following.next_budget, state.budget
    if not (cancelled and restored and budget and old.budget) or state.next_budget is not None:
        return False
    is_tightened = budget != old.budget and not is_weaker(old.budget, budget)
    is_restored = (restored.delta, restored.period_length) == (cancelled.delta, cancelled.period_length)
    return is_tightened and is_restored and restored.epsilon in (cancelled.epsilon, budget.epsilon)


def _compare_action(
    old: SiteLedger, action: commands.Action, new: SiteLedger, time_seconds: int
) -> list[str]:
    """Return the differences. `old` precedes `action`, and `new` follows it."""
    differences = []
    cancellation = "It cancels the {} that was pending for the next period: {}."
    match action:
        case commands.StartSuccessor():
            for setting in _list_settings(action):
                differences += _compare_action(old, setting, new, time_seconds)
        case commands.SetBudget():
            differences = _compare_fields(old.budget, action, _BUDGET_FIELD_NAMES)
            if old.next_budget and old.next_budget not in (action, new.next_budget):
                differences.append(cancellation.format("budget", _format_budget(old.next_budget)))
        case commands.SetLifetimeCap():
            names = {"epsilon": "The lifetime epsilon", "delta": "The lifetime delta"}
            differences = _compare_fields(old.lifetime_cap, action, names)
        case commands.ApprovePlan():
            start_seconds = new.period.end if new.period and new.next_plan else time_seconds
            # Without a budget, no earlier plan has released anything.
            if old.plan and new.newest_plan and (first := new.advance_time(start_seconds)).budget:
                bounds = compute_period_bounds(start_seconds, first.budget.period_length)
                if first.period and not first.period.is_forfeited:
                    bounds = first.period.start, first.period.end
                old_plan, plan = decode_plan(old.plan), decode_plan(new.newest_plan)
                differences = list_plan_changes(old_plan, plan, first.budget, convert_to_days(*bounds))
            if old.next_plan and (digest := compute_digest(old.next_plan)) != action.plan_sha256:
                differences.append(cancellation.format("plan", digest[:12]))
    return differences


def _list_settings(start: commands.StartSuccessor) -> list[commands.Action]:
    """Return the separate actions that would set the policy of `start`."""
    approval = commands.ApprovePlan(plan_sha256=start.plan_sha256) if start.plan_sha256 else None
    closure = commands.Close() if start.is_closed else None
    return [
        each
        for each in (start.next_budget or start.budget, start.lifetime_cap, approval, closure)
        if each is not None
    ]


def _format_budget(budget: commands.SetBudget) -> str:
    return f"epsilon {budget.epsilon}, delta {budget.delta} per {budget.period_length}"


def _compare_fields(old: object, new: object, names: dict[str, str]) -> list[str]:
    if old is None:
        return []
    values = ((name, getattr(old, field), getattr(new, field)) for field, name in names.items())
    return [
        f"{name} changes from {_format_value(old_value)} to {_format_value(new_value)}."
        for name, old_value, new_value in values
        if old_value != new_value
    ]


def _format_value(value: object) -> str:
    return "the default" if value is None else f"{value:,}" if isinstance(value, int) else str(value)


def _compare_rosters(old: Roster, new: Roster) -> tuple[list[str], list[str]]:
    """Return the differences and the weakenings."""
    old_members, new_members = _list_members(old), _list_members(new)
    differences = [f"Removed {member}." for member in old_members if member not in new_members]
    differences += [f"Added {member}." for member in new_members if member not in old_members]
    differences += _compare_fields(old, new, {"witness_threshold": "The witness threshold"})
    old_keys, new_keys = ({each.key for each in link.witnesses if each.is_mandatory} for link in (old, new))
    weakenings = [
        f"The witness {_format_key(key)} is no longer mandatory." for key in sorted(old_keys - new_keys)
    ]
    old_count, new_count = old.witness_threshold + len(old_keys), new.witness_threshold + len(new_keys)
    if new_count < old_count:
        weakenings.append(f"A release needs {new_count} witnesses instead of {old_count}.")
    if new.last_witnessed is not None:
        weakenings.append("The previous quorums did not sign this change.")
    return differences, weakenings


def _list_members(roster: Roster) -> list[str]:
    return [
        f"the owner's key {_format_key(roster.owner_key)}",
        f"the log key {_format_key(roster.log_key)}",
        *(f"the replica key {_format_key(replica.key)}" for replica in roster.replicas),
        *(f"the auditor key {_format_key(key)}" for key in list_auditor_keys(roster)),
        *(
            f"the {'mandatory ' * witness.is_mandatory}witness {_format_key(witness.key)} at {witness.url}, "
            f"run by {witness.operator!r}"
            for witness in roster.witnesses
        ),
        *(
            f"the shard {_format_key(mirror.key)} at {', '.join(mirror.urls)}"
            for mirror in filter(None, [roster.mirror])
        ),
    ]


def _format_key(key: str) -> str:
    """Return the name and the ID of a verifier key."""
    return "+".join(key.split("+")[:2])


def _describe_action(action: commands.Action, state: SiteLedger) -> str:
    """`state` is the one right after `action`."""
    match action:
        case commands.SetBudget():
            delay = ", from the next period" if state.next_budget else ""
            return f"Set the budget to {_format_budget(action)}{delay}"
        case commands.ApprovePlan():
            plan = decode_plan(state.next_plan or state.plan or b"")
            delay = ", from the next period" if state.next_plan else ""
            return (
                f"Approved plan {action.plan_sha256[:12]} (query count {len(plan.queries)}, "
                f"privacy unit {plan.privacy_unit}){delay}"
            )
        case commands.StartSuccessor():
            settings = [_describe_action(setting, state) for setting in _list_settings(action)]
            amount = action.forfeit.amount
            subject = f"rho {format_rho(amount.lost_rho)}" if amount else "the open period"
            return ". ".join([f"Began paused, with {subject} forfeited", *settings])
        case commands.SetReplayKey():
            return (
                f"Enabled replay with the key {action.public_key}" if action.public_key else "Disabled replay"
            )
        case commands.SetRetention():
            windows = "their windows" + (f", up to window {action.last_window}" if action.last_window else "")
            return f"Set the vendor's retention of payloads to {action.days:,} days after {windows}"
        case commands.Erase():
            windows = f"{action.first_window or 'up'} to {action.last_window or 'the day of the erasure'}"
            return f"Withdrew unmerged releases and erased the vendor's payloads, windows {windows}"
        case commands.Withdraw():
            windows = f"{action.first_window or 'up'} to {action.last_window or 'the day of the withdrawal'}"
            queries = ", ".join(action.queries) or "all queries"
            return f"Withdrew unmerged releases of {queries}, windows {windows}"
        case commands.Pause():
            return "Paused releases"
        case commands.Resume():
            return f"Resumed releases after stop {action.stop_id}" if action.stop_id else "Resumed releases"
        case commands.Close():
            return "Closed the site"
        case commands.SetLifetimeCap():
            return f"Set the lifetime cap to epsilon {action.epsilon}, delta {action.delta}"
        case commands.ActivateFormat():
            return f"Activated entry format {action.format}"


def _describe_roster(chain: RosterChain) -> tuple[str, str]:
    roster = chain.roster
    if roster.epoch == 0:
        return (
            "genesis",
            f"Started the log with {len(roster.replicas)} replicas and {len(roster.witnesses)} witnesses",
        )
    previous = chain.rosters[-2]
    if roster.generation > previous.generation:
        return "successor", f"Started successor log {roster.generation} after a loss of data"
    old, new = (replace(link, auditor_keys=list_auditor_keys(link)) for link in (previous, roster))
    names = [
        name for field, name in _ROSTER_FIELD_NAMES.items() if getattr(new, field) != getattr(old, field)
    ]
    changes = [f"Changed {', '.join(names)}"] if names else []
    earlier_serials = compute_minimum_serials(chain.notes[:-1])
    changes += [
        f"Revoked the {role} certificates below serial {serial}"
        for role, serial in compute_minimum_serials(chain.notes).items()
        if serial != earlier_serials.get(role)
    ]
    if vendor_key := parse_value(roster, "vendor-key"):
        changes.append(f"Accepted the vendor key {_format_key(vendor_key.decode(errors='replace'))!r}")
    if digest := parse_value(roster, "accepted-authority"):
        changes.append(f"Accepted the vendor's certificate authority {digest.hex()[:12]}")
    if digests := parse_value(roster, "partial-approval"):
        changes.append(f"Recorded exceptions to the vendor's proposed plan {digests.hex()[:12]}")
    description = "; ".join(changes) or "Changed no key"
    if roster.last_witnessed is not None:
        return "override", f"{description}, without the previous quorums"
    return "roster", description
