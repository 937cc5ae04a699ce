"""The lifetime cap: its command, the activation of its format, and the spend that a successor inherits."""

from collections.abc import AsyncIterator, Sequence

from msgspec.structs import replace

from egressgate.api import gate
from egressgate.api.log import Acknowledgement, LeavesRequest
from egressgate.errors import UnavailableError
from egressgate.ledger.canonical import MAX_COUNT
from egressgate.ledger.commands import Action, ActivateFormat, Command, SetBudget, SetLifetimeCap
from egressgate.ledger.formats import LOG_FORMAT
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.period import Period, compute_period_bounds
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.session import LogSession, submit_action
from egressgate.owner.stop import fetch_command_base
from egressgate.privacy.accounting import compute_rho_cap


async def submit_activation(session: LogSession) -> Acknowledgement | None:
    """Activate the newest format. Return None if it is active already."""
    ledger = await fetch_command_base(session)
    if ledger.log_format >= LOG_FORMAT:
        return None
    return await submit_action(session, ledger, ActivateFormat(format=LOG_FORMAT))


async def fetch_successor_actions(
    session: LogSession, ledger: SiteLedger, lost_commands: Sequence[Command], time_seconds: int
) -> list[Action]:
    """Like `list_successor_actions`, for a log that may have diverged anywhere after its last receipt."""
    actions = list_successor_actions(ledger, lost_commands, time_seconds)
    if ledger.period is None or not any(isinstance(action, SetLifetimeCap) for action in actions):
        return actions
    generation = ledger.chain.roster.generation
    delivered = await fetch_delivered_ledger(session, generation)
    undelivered = [
        copy.command for copy in session.archive.list_commands(generation, delivered.next_sequence)
    ]
    budget_commands = [command for command in undelivered if isinstance(command.action, SetBudget)]
    return list_successor_actions(ledger, [*budget_commands, *lost_commands], time_seconds, delivered)


async def fetch_delivered_ledger(session: LogSession, generation: int) -> SiteLedger:
    ledger = SiteLedger()
    async for leaves in iterate_delivered_leaves(session, generation):
        ledger.apply_leaves(leaves)
    return ledger


async def fetch_delivered_size(session: LogSession, generation: int) -> int:
    heads = (await session.call_endpoint(gate.READ_HEAD, gate.HeadRequest(is_linearizable=True))).heads
    return next((head.delivered_size for head in heads if head.generation == generation), 0)


async def iterate_delivered_leaves(session: LogSession, generation: int) -> AsyncIterator[Sequence[Leaf]]:
    start, size = 0, await fetch_delivered_size(session, generation)
    while start < size:
        request = LeavesRequest(generation=generation, start=start, end=size)
        if not (leaves := (await session.call_endpoint(gate.READ_LEAVES, request)).leaves):
            raise UnavailableError(f"the gate did not return entry {start} of {size} delivered entries")
        yield leaves
        start += len(leaves)


def list_successor_actions(
    ledger: SiteLedger, lost_commands: Sequence[Command], time_seconds: int, prefix: SiteLedger | None = None
) -> list[Action]:
    """Return the commands that give a successor of `ledger` its format and its lifetime cap.

    The lost entries follow `prefix`, by default all of `ledger`. Each period from there on is forfeited.
    """
    prefix = prefix or ledger
    lost_actions = [command.action for command in lost_commands]
    formats = [ledger.log_format, *(each.format for each in lost_actions if isinstance(each, ActivateFormat))]
    activations: list[Action] = [ActivateFormat(format=max(formats))] if max(formats) > 1 else []
    caps = [each for each in (ledger.lifetime_cap, *lost_actions) if isinstance(each, SetLifetimeCap)]
    if not caps:
        return activations
    if prefix.period is None:
        # Nothing shows when the spending began. The caps themselves are then the only bound on it.
        rho = max(compute_rho_cap(cap.epsilon, cap.delta) for cap in caps)
    else:
        own_actions = [each.action for each in lost_commands if each.origin == ledger.chain.roster.origin]
        own_caps = [each for each in (ledger.lifetime_cap, *own_actions) if isinstance(each, SetLifetimeCap)]
        candidates = (prefix.budget, prefix.next_budget, ledger.budget, ledger.next_budget, *lost_actions)
        budgets = [each for each in candidates if isinstance(each, SetBudget)]
        rho = max((cap.earlier_rho for cap in own_caps), default=0) + prefix.lifetime_rho
        rho += compute_forfeited_rho(prefix.period, budgets, time_seconds)
    earlier_rho = max(rho, *(cap.earlier_rho for cap in caps))
    return [*activations, replace(caps[-1], earlier_rho=min(earlier_rho, MAX_COUNT))]


def compute_forfeited_rho(period: Period, budgets: Sequence[SetBudget], time_seconds: int) -> int:
    """Return the most that lost entries can have spent, from `period` up to the one of `time_seconds`."""
    rho_cap = max(compute_rho_cap(budget.epsilon, budget.delta) for budget in budgets)
    rho = max(rho_cap, period.highest_rho_cap) - period.rho_spent
    # Each budget may have opened the next period, so each boundary of any of their lengths begins one.
    lengths, start_seconds = {budget.period_length for budget in budgets}, period.end
    while start_seconds <= time_seconds:
        rho += rho_cap
        start_seconds = min(compute_period_bounds(start_seconds, length)[1] for length in lengths)
    return rho
