"""The owner's signed changes, in plain words."""

from msgspec.structs import replace

from egressgate.audit.checks.log_copy import SiteHistory
from egressgate.audit.reports.report import PolicyChange, convert_to_datetime
from egressgate.ledger import commands
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.log_state import GenesisEntry, RosterEntry
from egressgate.ledger.revocation import compute_minimum_serials, list_auditor_keys
from egressgate.ledger.site_ledger import SiteLedger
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


def list_policy_changes(history: SiteHistory) -> list[PolicyChange]:
    changes = []
    for generation, log in history.copies.items():
        for index, state in log.snapshots.items():
            entry, chain = log.control_entries[index], state.chain
            if isinstance(entry, CommandEntry):
                action = entry.parse_command().action
                change_type, signer = str(action.__struct_config__.tag), chain.roster.owner_key
                description = _describe_action(action, state)
            elif isinstance(entry, GenesisEntry | RosterEntry):
                change_type, description = _describe_roster(chain)
                signer = chain.rosters[-2].owner_key if chain.roster.epoch else chain.enrolment.owner_key
            else:
                continue
            changes.append(
                PolicyChange(
                    generation=generation,
                    index=index,
                    logged_at=convert_to_datetime(entry.time) if entry.time else None,
                    type=change_type,
                    description=description,
                    signer=signer,
                )
            )
    return changes


def _describe_action(action: commands.Action, state: SiteLedger) -> str:
    """`state` is the one right after `action`."""
    match action:
        case commands.SetBudget():
            delay = ", from the next period" if state.next_budget else ""
            guarantee = f"epsilon {action.epsilon}, delta {action.delta}"
            return f"Set the budget to {guarantee} per {action.period_length}{delay}"
        case commands.ApprovePlan():
            plan = decode_plan(state.next_plan or state.plan or b"")
            delay = ", from the next period" if state.next_plan else ""
            return (
                f"Approved plan {action.plan_sha256[:12]} (query count {len(plan.queries)}, "
                f"privacy unit {plan.privacy_unit}){delay}"
            )
        case commands.Withdraw():
            windows = f"{action.first_window or 'the first'} to {action.last_window or 'the last'}"
            queries = ", ".join(action.queries) or "all queries"
            return f"Withdrew unmerged releases of {queries}, windows {windows}"
        case commands.Pause():
            return "Paused releases"
        case commands.Resume():
            return "Resumed releases"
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
    description = "; ".join(changes) or "Changed no key"
    if roster.last_witnessed is not None:
        return "override", f"{description}, without the previous quorums"
    return "roster", description
