"""A stop needs a replica majority and the owner's certificate, and only a fresh signed resume ends it."""

import asyncio

import pytest

from egressgate.api import gate
from egressgate.api.log import Empty
from egressgate.api.stop import GET_STOP, STOP, Stop, StopReply
from egressgate.errors import (
    AuthorizationError,
    ConflictError,
    RefusedError,
    UnavailableError,
)
from egressgate.ledger.commands import Action, Close, Command, Pause, Resume, Withdraw
from egressgate.signedlog.draft import Draft
from tests.simulation.runtime.loop import wait_until
from tests.support.site_log import START_DATE
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site
from tests.unit.gate.test_mirror_check import take_backups

REFUSED, DELIVERED = ["refused"] * 2, ["delivered"] * 2


async def stop_releases(site: SimulatedSite) -> StopReply:
    return await site.call_gate("owner", STOP, Empty(), timeout_seconds=4)


async def fetch_stop(site: SimulatedSite) -> Stop | None:
    return (await site.call_gate("auditor", GET_STOP, Empty())).stop


async def sign_next_command(site: SimulatedSite, action: Action) -> gate.CommandRequest:
    ledger = await site.fetch_ledger()
    command = ledger.build_command(action)
    return gate.CommandRequest(command=command.sign_note(site.keys.owner_key))


@simulate_site()
async def test_unchecked_leader_with_a_bare_majority_stops_and_later_logs_the_pause(
    site: SimulatedSite,
) -> None:
    old_leader = site.find_leader()
    for host in (*site.witnesses, *site.shards, old_leader):
        host.kill_process()
    await wait_until(site.find_leader)
    assert not site.find_leader().program.log.is_checked
    assert (await stop_releases(site)).undelivered_releases == []
    assert list_statuses(await site.release_window()) == REFUSED
    with pytest.raises(UnavailableError):
        await site.submit_action(Pause(), timeout_seconds=1)

    for host in site.gates:
        host.cut_power()
    for host in site.gates + site.witnesses + site.shards:
        host.start_process()
    await wait_until(lambda: (leader := site.find_leader()) and leader.program.log.store.state.is_paused)
    await wait_until(lambda: site.get_mirror_size() == 5)
    assert await fetch_stop(site) is None
    assert list_statuses(await site.release_window()) == REFUSED
    await site.submit_action(Resume())
    assert list_statuses(await site.release_window()) == DELIVERED


@simulate_site()
async def test_stop_of_a_restored_gate_does_not_refuse_a_delivered_release(site: SimulatedSite) -> None:
    await site.release_window(1)
    backups = take_backups(site.gates)
    assert list_statuses(await site.release_window()) == DELIVERED
    await site.restore_gates(backups)
    await stop_releases(site)
    assert list_statuses(await site.release_window()) == ["pending"] * 2
    await site.refill_log()
    assert list_statuses(await site.release_window()) == DELIVERED
    assert list_statuses(await site.release_window(2)) == REFUSED


@simulate_site()
async def test_stop_lists_exactly_the_releases_that_still_leave(site: SimulatedSite) -> None:
    await site.release_window(2)
    for host in site.witnesses:
        host.kill_process()
    await site.release_window(1)
    listed = (await stop_releases(site)).undelivered_releases
    for host in site.witnesses:
        host.start_process()
    await wait_until(lambda: site.get_mirror_size() == 8)
    assert [(each.index, each.query) for each in listed] == [
        (each.index, each.query) for each in await site.release_window(1)
    ]
    assert list_statuses(await site.release_window(0)) == REFUSED


@simulate_site()
async def test_release_that_was_drafted_before_the_stop_does_not_commit(site: SimulatedSite) -> None:
    log = site.find_leader().program.log
    commit_draft, replies = log.commit_draft, []

    async def stop_before_commit(draft: Draft) -> None:
        replies.append(await stop_releases(site))
        await commit_draft(draft)

    log.commit_draft = stop_before_commit
    assert list_statuses(await site.release_window()) == REFUSED
    assert len(replies) == 1 and (await site.fetch_ledger()).lifetime_rho == 0


@simulate_site()
async def test_commands_that_were_signed_before_the_stop_cannot_end_it(site: SimulatedSite) -> None:
    logged_requests = []
    for action in (Pause(), Resume()):
        logged_requests.append(await sign_next_command(site, action))
        await site.call_gate("owner", gate.SUBMIT_COMMAND, logged_requests[-1])
    unlogged_resume = await sign_next_command(site, Resume())
    await stop_releases(site)

    for request in logged_requests:
        await site.call_gate("owner", gate.SUBMIT_COMMAND, request)
    with pytest.raises(RefusedError, match="a signed pause must precede"):
        await site.call_gate("owner", gate.SUBMIT_COMMAND, unlogged_resume)
    assert await fetch_stop(site) is not None
    await site.submit_action(Pause())
    with pytest.raises(ConflictError):
        await site.call_gate("owner", gate.SUBMIT_COMMAND, unlogged_resume)
    assert list_statuses(await site.release_window()) == REFUSED


@simulate_site()
async def test_only_the_owner_stops_and_only_its_key_replaces_the_stop(site: SimulatedSite) -> None:
    for role in ("releaser", "auditor"):
        with pytest.raises(AuthorizationError):
            await site.call_gate(role, STOP, Empty())
    stop = (await stop_releases(site)).stop
    ledger = await site.fetch_ledger()
    pause = Command(origin=ledger.chain.roster.origin, sequence=ledger.next_sequence, action=Pause())
    request = gate.CommandRequest(command=pause.sign_note(site.keys.log_key))
    with pytest.raises(AuthorizationError):
        await site.call_gate("owner", gate.SUBMIT_COMMAND, request)
    assert ledger.is_paused and await fetch_stop(site) == stop


@simulate_site()
async def test_stop_outlasts_a_held_pause_whose_sequence_another_command_took(site: SimulatedSite) -> None:
    for host in (*site.witnesses, site.find_leader()):
        host.kill_process()
    await wait_until(site.find_leader)
    await stop_releases(site)
    withdrawal = asyncio.create_task(site.submit_action(Withdraw(last_window=START_DATE)))
    await asyncio.sleep(0.1)
    with pytest.raises(UnavailableError):
        await site.submit_action(Pause(), timeout_seconds=0.2)
    assert (await fetch_stop(site)).pause is not None
    for host in site.witnesses:
        host.start_process()
    await withdrawal
    await asyncio.sleep(5)
    assert (await fetch_stop(site)).pause is None
    assert list_statuses(await site.release_window()) == REFUSED


@simulate_site()
async def test_closing_supersedes_the_stop(site: SimulatedSite) -> None:
    await stop_releases(site)
    await site.submit_action(Close())
    assert await fetch_stop(site) is None
    with pytest.raises(RefusedError):
        await stop_releases(site)
