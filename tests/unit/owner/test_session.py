"""The owner's operations against a simulated gate, where they overlap with other commands."""

import asyncio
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
from tests.unit.gate.test_owner_recovery import (
    kill_hosts,
    recover_site,
    restore_hosts,
    simulate_owner,
    take_backups,
)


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
    ledger = replace(ledger, budget=quarterly, next_budget=None)
    actions, next_budget = select_restored_actions(ledger, [], [], time_seconds, branch_lengths=["week"])
    assert (actions[0][0], next_budget) == (quarterly, None)


@simulate_owner
async def test_successor_forfeits_the_former_epsilon_if_a_shorter_period_is_pending(
    site: SimulatedSite, session: LogSession
) -> None:
    quarterly = SetBudget(epsilon="50", delta="1e-6")
    weekly = SetBudget(epsilon="2", delta="1e-6", period_length="week")
    ledger = replace(await fetch_current_ledger(session), budget=quarterly, next_budget=weekly)
    actions, next_budget = select_restored_actions(ledger, [], [], ledger.time)
    assert (actions[0][0], next_budget) == (quarterly, weekly)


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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-shared_last_command_hides_stale_archive.md"
)
@simulate_owner
async def test_restored_archive_does_not_repeat_an_abandoned_command(
    site: SimulatedSite, session: LogSession
) -> None:
    await asyncio.sleep(5)
    hosts = site.gates + site.witnesses + site.shards
    backups = take_backups(hosts)
    # Deleting this command's copy and restoring the archive leaves the archive unchanged.
    await submit_action(session, await site.fetch_ledger(), SetBudget(epsilon="50", delta="1e-6"))
    restore_hosts(hosts, backups)
    await asyncio.sleep(5)
    await site.release_window(1)
    hosts = site.gates + site.shards
    backups = take_backups(hosts)
    await site.release_window()
    restore_hosts(hosts, backups)
    if (await recover_site(site, session)).successor is None:
        pytest.fail("the recovery started no successor")
    ledger = await site.fetch_ledger()
    assert ledger.is_paused or ledger.budget.epsilon != "50"
