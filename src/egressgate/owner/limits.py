"""Logs a new budget, lifetime cap or plan on exactly the policy against which it was checked."""

from collections.abc import Callable
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from egressgate.api.gate import PolicyReply
from egressgate.api.log import Acknowledgement
from egressgate.errors import EgressGateError, RefusedError, UpgradeNeededError, VerificationError
from egressgate.ledger.commands import Action, ActivateFormat, SetBudget, SetLifetimeCap
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.formats import FIRST_FORMATS, LOG_FORMAT, LogFeature, find_plan_format_error
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.ledger.weakening import Limits, list_weakenings
from egressgate.owner.policy import Policy, build_approval, summarize_policy
from egressgate.owner.repeated_commands import confirm_logged_action
from egressgate.owner.session import LogSession, fetch_policy, submit_action
from egressgate.owner.stop import fetch_command_base
from egressgate.privacy.plan import Plan


class LimitChange(NamedTuple):
    """The new values. At least one is present."""

    budget: SetBudget | None = None
    lifetime_cap: SetLifetimeCap | None = None
    plan: Plan | None = None


BuildChange = Callable[[Policy], LimitChange]


async def submit_activation(session: LogSession) -> Acknowledgement | None:
    """Activate the newest format. Return None if it is active already."""
    ledger = await fetch_command_base(session)
    if ledger.log_format >= LOG_FORMAT:
        await confirm_logged_action(session, ledger, ActivateFormat(format=ledger.log_format))
        return None
    try:
        return await submit_action(session, ledger, ActivateFormat(format=LOG_FORMAT))
    except UpgradeNeededError as error:  # The text of a 0.4.0 leader says that the format was activated.
        raise UpgradeNeededError(
            f"nothing was changed: format {LOG_FORMAT} needs every replica to be upgraded. "
            f"The leader answered: {error}"
        ) from error


async def submit_limits(
    session: LogSession, build_change: BuildChange, time_seconds: int
) -> tuple[Acknowledgement, Policy]:
    """Return the last command's proof and the new policy. A concurrent command causes `ConflictError`."""
    ledger = await fetch_command_base(session)
    policy = summarize_policy(PolicyReply(ledger=ledger, last_witnessed=None, halt_reason=None))
    logged_names: list[str] = []
    actions = _list_actions(ledger, change := build_change(policy), time_seconds)
    # With an offline key, a command runs once for each signature, and must skip what is logged.
    if change.budget and change.lifetime_cap:
        index = int(isinstance(actions[0][0], ActivateFormat))
        if actions[index][0] in (ledger.lifetime_cap, ledger.next_budget or ledger.budget):
            await confirm_logged_action(session, ledger, actions.pop(index)[0])
    for action, payload in actions:
        try:
            acknowledgement = await submit_action(session, ledger, action, payload)
        except EgressGateError as error:
            if logged_names:
                error.args = (f"only part of the change is logged ({', '.join(logged_names)}): {error}",)
            raise
        logged_names.append(str(action.__struct_config__.tag))
        command = msgspec.json.decode(acknowledgement.entry, type=CommandEntry).parse_command()
        ledger = replace(
            ledger, next_sequence=command.sequence + 1, command_sha256=command.compute_chain_digest()
        )
    return acknowledgement, summarize_policy(await fetch_policy(session))


def require_plan_format(plan: Plan, log_format: int) -> None:
    if reason := find_plan_format_error(plan.format_version, log_format):
        raise RefusedError(f"nothing was changed, because the log has format {log_format}: {reason}")


def _list_actions(ledger: SiteLedger, change: LimitChange, time_seconds: int) -> list[tuple[Action, bytes]]:
    budget, cap, plan = change
    if plan:
        require_plan_format(plan, ledger.log_format)
    actions: list[Action] = [budget] if budget else []
    if cap is not None:
        try:  # No command is logged if a later one would be refused.
            ledger.verify_lifetime_cap(cap)
            if budget is not None and not ledger.needs_period(time_seconds):
                ledger.predict_budget(budget)
        except VerificationError as error:
            raise RefusedError(error.detail) from error
        # An interruption leaves the stricter of the two lifetime caps.
        is_raised = list_weakenings(Limits(lifetime_cap=ledger.lifetime_cap), time_seconds, lifetime_cap=cap)
        actions = [*actions, cap] if is_raised else [cap, *actions]
        if not ledger.supports_feature(LogFeature.LIFETIME_CAP):
            actions.insert(0, ActivateFormat(format=FIRST_FORMATS[LogFeature.LIFETIME_CAP]))
    return [*((action, b"") for action in actions), *([build_approval(plan)] if plan else [])]
