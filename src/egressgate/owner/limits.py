"""Logs a new budget, lifetime cap or plan on exactly the policy against which it was checked."""

import asyncio
from collections.abc import Callable
from pathlib import Path

import msgspec

from egressgate.api.commands import GET_TIME
from egressgate.api.log import Acknowledgement, Empty
from egressgate.errors import EgressGateError, RefusedError, UnavailableError, UpgradeNeededError
from egressgate.ledger.commands import Action, ActivateFormat
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.formats import FIRST_FORMATS, LOG_FORMAT, LogFeature, find_plan_format_error
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.ledger.weakening import is_weaker
from egressgate.owner.budget_steps import (
    ChangeSteps,
    LimitChange,
    build_steps,
    read_record,
    store_record,
)
from egressgate.owner.policy import Policy, build_approval, summarize_policy
from egressgate.owner.repeated_commands import confirm_logged_action
from egressgate.owner.session import (
    LogSession,
    advance_sequence,
    fetch_policy,
    require_signatures,
    submit_action,
    submit_action_pair,
)
from egressgate.owner.stop import fetch_command_base
from egressgate.privacy.plan import Plan
from egressgate.transport.site_config import read_time_seconds
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, MAX_CONFIRMATION_SECONDS, POLL_INTERVAL_SECONDS

CheckSteps = Callable[[ChangeSteps], None]


async def fetch_gate_time(session: LogSession) -> int:
    """Return the gate's time, once the log has the period that is due.

    While the clocks disagree, no period opens, and the gate dates a command within the open one.
    """
    time_seconds = (await session.call_endpoint(GET_TIME, Empty())).time
    deadline = asyncio.get_running_loop().time() + MAX_CONFIRMATION_SECONDS
    while (ledger := (await fetch_policy(session)).ledger).period and ledger.needs_period(time_seconds):
        if asyncio.get_running_loop().time() >= deadline:
            return ledger.period.end - 1
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
    return time_seconds


async def estimate_gate_time(session: LogSession, clock_file: Path | None) -> int:
    """Return the gate's time for a report, or the local one if the gate waits for its witnesses."""
    try:
        return await fetch_gate_time(session.limit_time(CALL_TIMEOUT_SECONDS))
    except UnavailableError:
        return int(read_time_seconds(clock_file))


async def submit_activation(session: LogSession) -> Acknowledgement | None:
    """Activate the newest format. Return None if it is active already."""
    ledger = await fetch_command_base(session)
    if ledger.log_format >= LOG_FORMAT:
        await confirm_logged_action(session, ledger, ActivateFormat(format=ledger.log_format))
        return None
    try:
        return await submit_action(session, ledger, ActivateFormat(format=LOG_FORMAT))
    except UpgradeNeededError as error:
        raise UpgradeNeededError(
            f"nothing was changed: format {LOG_FORMAT} needs every replica to be upgraded. "
            f"The leader answered: {error}"
        ) from error


async def submit_limits(
    session: LogSession, change: LimitChange, check_steps: CheckSteps = lambda _: None
) -> tuple[Acknowledgement, Policy]:
    """Return the last command's proof and the new policy. A concurrent command causes `ConflictError`.

    `check_steps` can refuse the change.
    """
    await fetch_gate_time(session)  # An idle gate has not opened the period that is due.
    ledger = await fetch_command_base(session)
    if change.plan:
        require_plan_format(change.plan, ledger.log_format)
    check_steps(steps := build_steps(ledger, read_record(session.archive), change))
    actions, logged_actions = _list_actions(ledger, change, steps)
    for logged_action in logged_actions:
        await confirm_logged_action(session, ledger, logged_action)
    await require_signatures(session, ledger, [action for action, _ in actions])
    store_record(session.archive, steps.record)
    logged_names: list[str] = []
    while actions:
        action, payload = actions.pop(0)
        try:
            # A budget that applies at once cancels the pending one, so both commit in one record.
            if len(steps.budgets) == 2 and action == steps.budgets[0]:
                acknowledgement = await submit_action_pair(session, ledger, action, actions.pop(0)[0])
            else:
                acknowledgement = await submit_action(session, ledger, action, payload)
        except EgressGateError as error:
            if logged_names:
                error.args = (f"only part of the change is logged ({', '.join(logged_names)}): {error}",)
            raise
        logged_names.append(str(action.__struct_config__.tag))
        command = msgspec.json.decode(acknowledgement.entry, type=CommandEntry).parse_command()
        ledger = advance_sequence(ledger, command)
    return acknowledgement, summarize_policy(await fetch_policy(session))


def require_plan_format(plan: Plan, log_format: int) -> None:
    if reason := find_plan_format_error(plan.format_version, log_format):
        raise RefusedError(f"nothing was changed, because the log has format {log_format}: {reason}")


def _list_actions(
    ledger: SiteLedger, change: LimitChange, steps: ChangeSteps
) -> tuple[list[tuple[Action, bytes]], list[Action]]:
    """Return the actions to log, and those that an earlier run has logged.

    The last action is always logged, so that the command has a proof.
    """
    budget = steps.new.newest_budget
    actions: list[Action] = [*steps.budgets] or ([budget] if budget and change.settings else [])
    if (cap := steps.lifetime_cap) is not None:
        # An interruption leaves the stricter of the two lifetime caps.
        is_raised = ledger.lifetime_cap and is_weaker(ledger.lifetime_cap, cap)
        actions = [*actions, cap] if is_raised else [cap, *actions]
        if not ledger.supports_feature(LogFeature.LIFETIME_CAP):
            actions.insert(0, ActivateFormat(format=FIRST_FORMATS[LogFeature.LIFETIME_CAP]))
    pairs = [*((action, b"") for action in actions), *([build_approval(change.plan)] if change.plan else [])]
    in_force: list[Action | None] = [ledger.lifetime_cap, None if steps.budgets else budget]
    logged_actions = [action for action, _ in pairs[:-1] if action in in_force]
    return [*(pair for pair in pairs[:-1] if pair[0] not in logged_actions), pairs[-1]], logged_actions
