"""The owner's operations against a simulated gate, where they overlap with other commands."""

import asyncio

import pytest

from egressgate.errors import ConflictError, RefusedError
from egressgate.ledger.commands import Pause, SetBudget, Withdraw
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.owner.session import LogSession, fetch_current_ledger, submit_action
from egressgate.owner.stop import submit_pause, submit_resume, submit_stop
from tests.support.site_log import START_DATE
from tests.unit.gate.site import SimulatedSite
from tests.unit.gate.test_owner_recovery import (
    fetch_withdrawals,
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
    backups = take_backups(hosts := site.gates + site.shards)
    await submit_action(session, await fetch_current_ledger(session), Withdraw(queries=("tasks",)))
    restore_hosts(hosts, backups)
    site.world.time_offset_seconds += 3 * SECONDS_PER_DAY
    successor = (await recover_site(site, session)).successor
    assert (await fetch_withdrawals(session)) == {
        Withdraw(last_window=START_DATE, queries=("tasks",)),
        Withdraw(last_window=successor.closed_through),
    }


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
    assert ledger.is_paused and ledger.budget.epsilon == "8"
