"""The owner's operations against a simulated gate, where they overlap with other commands."""

import calendar

import pytest
from msgspec.structs import replace

from egressgate.errors import ConflictError, RefusedError, UnavailableError
from egressgate.ledger.commands import Pause, SetBudget, Withdraw
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.owner.recovery import select_restored_actions
from egressgate.owner.session import LogSession, fetch_current_ledger, submit_action
from egressgate.owner.stop import submit_pause, submit_resume, submit_stop
from tests.support.site_log import START_DATE
from tests.unit.gate.site import SimulatedSite
from tests.unit.gate.test_owner_recovery import kill_hosts, simulate_owner


@simulate_owner
async def test_sequence_conflict_keeps_the_copy_of_the_logged_command(
    _: SimulatedSite, session: LogSession
) -> None:
    ledger = await fetch_current_ledger(session)
    await submit_action(session, ledger, Withdraw())
    with pytest.raises(ConflictError):
        await submit_action(session, ledger, Pause())
    assert session.archive.list_commands(0)[-1].command.action == Withdraw()


@simulate_owner
async def test_successor_repeats_a_lost_withdrawal_only_up_to_its_date(
    site: SimulatedSite, session: LogSession
) -> None:
    ledger = await fetch_current_ledger(session)
    await submit_action(session, ledger, Withdraw(queries=("tasks",)))
    kill_hosts(site.shards)
    with pytest.raises(UnavailableError):
        await submit_action(session.limit_time(10), await fetch_current_ledger(session), Withdraw())
    copies = session.archive.list_commands(0, ledger.next_sequence)
    actions, _ = select_restored_actions(ledger, [], copies, ledger.time + 5 * SECONDS_PER_DAY)
    assert [action.last_window for action, _ in actions[-2:]] == [START_DATE] * 2


@simulate_owner
async def test_successor_does_not_grant_a_quarterly_epsilon_weekly(
    site: SimulatedSite, session: LogSession
) -> None:
    weekly = SetBudget(epsilon="1", delta="1e-7", period_length="week")
    quarterly = SetBudget(epsilon="8", delta="1e-6")
    time_seconds = calendar.timegm((2027, 3, 30, 0, 0, 0))  # This week ends after its quarter.
    ledger = replace(await fetch_current_ledger(session), budget=weekly, next_budget=quarterly)
    actions, next_budget = select_restored_actions(ledger, [], [], time_seconds)
    assert (actions[0][0], next_budget) == (weekly, quarterly)
    # The result is the same if only another branch has the weekly budget.
    ledger = replace(ledger, budget=quarterly, next_budget=None)
    assert select_restored_actions(ledger, [], [], time_seconds, (), [weekly]) == (actions, next_budget)


@simulate_owner
async def test_resume_that_waited_does_not_end_a_later_pause(
    site: SimulatedSite, session: LogSession
) -> None:
    stop_id = session.archive.read_stop_id()
    session.archive.renew_stop_id()
    await submit_pause(session, await submit_stop(session))
    with pytest.raises(RefusedError, match="after this resume began"):
        await submit_resume(session, stop_id)
    assert (await site.fetch_ledger()).is_paused
