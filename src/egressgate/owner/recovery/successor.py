"""The commands with which a successor log begins: the gate's policy, and the archive's confirmed commands."""

import datetime
import math
from collections.abc import Sequence
from dataclasses import dataclass
from decimal import Decimal
from typing import Any, NamedTuple, TypeVar

from egressgate.api.recovery_facts import GateFacts
from egressgate.errors import RefusedError
from egressgate.ledger import commands
from egressgate.ledger.canonical import encode_canonical
from egressgate.ledger.commands import Action, SetBudget, SetLifetimeCap, SetRetention, StartSuccessor
from egressgate.ledger.erasure import ErasurePolicy
from egressgate.ledger.formats import LOG_FORMAT
from egressgate.ledger.log_state import compute_payload_digest
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.archive import Archive, CommandCopy
from egressgate.owner.recovery.decision import BoundedSuccessor, FullSuccessor
from egressgate.owner.recovery.strictest_limits import combine_budgets, combine_guarantees

_Limit = TypeVar("_Limit", SetBudget, SetLifetimeCap)


class _Candidate(NamedTuple):
    position: tuple[int, int]  # Its generation and sequence number.
    copy: CommandCopy
    is_confirmed: bool  # A log is known to have had it.


class SuccessorDraft(NamedTuple):
    actions: list[tuple[Action, bytes]]  # The first commands' actions and payloads.
    is_closed: bool
    lost_command_count: int  # The archive's commands that follow the gate's last one.
    unacknowledged_types: tuple[str, ...]  # Of those among them that no acknowledgement confirms.
    differing_settings: tuple[str, ...]  # Those for which the gate and the archive have several values.


@dataclass(slots=True, kw_only=True)
class _CarriedPolicy:
    """The gate's policy after the archive's confirmed commands that it lacks, without the limits."""

    plan: bytes | None
    erasure_policy: ErasurePolicy
    replay_key: str | None
    is_closed: bool

    def apply_command(self, copy: CommandCopy) -> None:
        match action := copy.command.action:
            case StartSuccessor():  # A later command of its bootstrap sets any replay key.
                self.plan, self.replay_key = copy.payload or self.plan, None
                self.is_closed |= action.is_closed
            case commands.ApprovePlan():
                self.plan = copy.payload
            case SetRetention():
                self.erasure_policy = self.erasure_policy.apply_command(action, copy.entry_time)
            case commands.SetReplayKey():
                self.replay_key = action.public_key
            case commands.Close():
                self.is_closed = True


def draft_successor(
    archive: Archive,
    facts: GateFacts,
    decision: BoundedSuccessor | FullSuccessor,
    diverged_sequence: int | None = None,
) -> SuccessorDraft:
    """From `diverged_sequence` on, the gate has other commands than the archive."""
    ledger = facts.ledger
    policy = _CarriedPolicy(
        plan=ledger.newest_plan,
        erasure_policy=ledger.erasure_policy,
        replay_key=ledger.replay_key,
        is_closed=ledger.is_closed or bool(archive.list_lost_closure_files(ledger)),
    )
    gate_position, withdrawals = (
        get_shared_command_position(ledger, diverged_sequence),
        set(facts.withdrawals),
    )
    candidates = [
        candidate
        for generation in range(decision.ended_generation + 1)
        for candidate in _list_candidates(archive, generation)
    ]
    lost = [candidate for candidate in candidates if candidate.position >= gate_position]
    for position, copy, is_confirmed in candidates:
        if is_confirmed and position >= gate_position:
            policy.apply_command(copy)
        # The gate has the date of a withdrawal that it logged, which an old copy can lack.
        if (
            is_confirmed
            and (position >= gate_position or copy.entry_time)
            and (withdrawal := copy.find_withdrawal())
        ):
            withdrawals.add(withdrawal)

    # The owner may have replaced a returned command since. So it only lowers a limit, and erases nothing.
    returned = {type(action): action for action in facts.returned_actions}
    values: dict[str, list[Any]] = {
        "budget": _list_limits([ledger.newest_budget, returned.get(SetBudget)], candidates, SetBudget),
        "lifetime_cap": [
            combine_guarantees([cap])  # It omits `earlier_rho`, which the forfeit counts.
            for cap in _list_limits(
                [ledger.lifetime_cap, returned.get(SetLifetimeCap)], candidates, SetLifetimeCap
            )
        ],
        "plan": [ledger.newest_plan, policy.plan],
        "retention_days": [ledger.erasure_policy.retention_days, policy.erasure_policy.retention_days],
        "replay_key": [ledger.replay_key, policy.replay_key],
    }
    if isinstance(retention := returned.get(SetRetention), SetRetention):
        values["retention_days"] += [retention.days, policy.erasure_policy.retention_days or math.inf]
    if isinstance(decision, BoundedSuccessor):
        start, plan, values = decision.start, decision.plan, {}
    else:
        start, plan = (
            _build_full_start(ledger, policy, values["budget"], values["lifetime_cap"], decision),
            policy.plan,
        )
        withdrawals.add(decision.withdrawal)
    # A merge sees only ordinary withdrawals, so the start does not hold them itself.
    later_actions: list[Action] = [*sorted(withdrawals, key=encode_canonical)]
    later_actions += [
        SetRetention(
            days=rule.days, last_window=None if rule.last_window == datetime.date.max else rule.last_window
        )
        for rule in reversed(policy.erasure_policy.retention_rules)
    ]
    if policy.replay_key and not start.is_closed:
        later_actions.append(commands.SetReplayKey(public_key=policy.replay_key))
    unacknowledged_types = {
        str(copy.command.action.__struct_config__.tag)
        for (generation, _), copy, is_confirmed in lost
        if generation == decision.ended_generation and copy.log_time and not is_confirmed
    }
    return SuccessorDraft(
        [
            (commands.ActivateFormat(format=LOG_FORMAT), b""),
            (start, plan or b""),
            *((action, b"") for action in later_actions),
        ],
        start.is_closed,
        len({candidate.position for candidate in lost}),
        tuple(sorted(unacknowledged_types)),
        tuple(name for name, options in values.items() if len(set(options) - {None}) > 1),
    )


def get_shared_command_position(ledger: SiteLedger, diverged_sequence: int | None) -> tuple[int, int]:
    """Return the position of the archive's first command that `ledger` may lack."""
    generation, next_sequence = ledger.command_position
    return generation, next_sequence if diverged_sequence is None else diverged_sequence


def _list_limits(
    logged: Sequence[Action | None], candidates: Sequence[_Candidate], limit_type: type[_Limit]
) -> list[_Limit]:
    """Return the `logged` limits, the archive's last confirmed one, and each that may have replaced it."""
    limits: list[_Limit] = []
    for _, copy, is_confirmed in candidates:
        actions: list[Action | None] = [action := copy.command.action]
        if isinstance(action, StartSuccessor):
            actions = [action.next_budget or action.budget, action.lifetime_cap]
        if matches := [limit for limit in actions if isinstance(limit, limit_type)]:
            limits = matches if is_confirmed else limits + matches
    return [limit for limit in (*logged, *limits) if isinstance(limit, limit_type)]


def _build_full_start(
    ledger: SiteLedger,
    policy: _CarriedPolicy,
    budgets: Sequence[SetBudget],
    lifetime_caps: Sequence[SetLifetimeCap],
    decision: FullSuccessor,
) -> StartSuccessor:
    if not budgets:
        raise RefusedError("no source has a budget; restore the owner's archive_directory from a backup")
    newest = combine_budgets(budgets, policy.plan)
    current = ledger.budget or newest  # As in any log, another delta or period length is pending.
    is_pending = (Decimal(current.delta), current.period_length) != (
        Decimal(newest.delta),
        newest.period_length,
    )
    return StartSuccessor(
        budget=current if is_pending else newest,
        next_budget=newest if is_pending else None,
        lifetime_cap=combine_guarantees(lifetime_caps) if lifetime_caps else None,
        plan_sha256=compute_payload_digest(policy.plan or b""),
        is_closed=policy.is_closed,
        forfeit=decision.forfeit,
    )


def _list_candidates(archive: Archive, generation: int) -> list[_Candidate]:
    """Return, in order, each archived command that `generation` can have had.

    A confirmation is an acknowledgement, of the command or of a later one whose digests lead back to it.
    A later sequence number is none, because another copy of the archive may have used the earlier one.
    """
    candidates: list[_Candidate] = []
    confirmed_digest: str | None = None
    for copy in reversed(archive.list_commands(generation)):
        expected_digest, confirmed_digest = confirmed_digest, None
        for candidate in reversed(copy.list_candidates()):
            command = candidate.command
            is_chained = expected_digest is not None and expected_digest == command.compute_chain_digest()
            is_confirmed = bool(candidate.acknowledgement) or is_chained or candidate.is_in_bootstrap
            candidates.append(_Candidate((generation, command.sequence), candidate, is_confirmed))
            if is_confirmed and confirmed_digest is None:
                confirmed_digest = command.previous_sha256
    return candidates[::-1]
