"""In format 3, the gate logs each stop by itself, and only a resume that names that stop ends it."""

import asyncio

import pytest

from egressgate.api import gate
from egressgate.api.log import Empty
from egressgate.errors import RefusedError
from egressgate.gate.pending_stop import get_stored_stop
from egressgate.ledger.commands import ActivateFormat, Pause, Resume
from egressgate.ledger.entries import StopEntry
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.ledger.site_ledger import SiteLedger
from tests.simulation.runtime.loop import wait_until
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site
from tests.unit.gate.test_mirror_check import take_backups
from tests.unit.gate.test_policy_version import create_owner, create_releaser, release_window
from tests.unit.gate.test_stop import DELIVERED, REFUSED, fetch_stop, sign_next_command, stop_releases


async def wait_for_stop_entry(site: SimulatedSite) -> StopEntry:
    await wait_until(lambda: (leader := site.find_leader()) and get_stored_stop(leader.program.log) is None)
    store = site.find_leader().program.log.store
    entry = SiteLedger.decode_entry(store.read_leaf(0, store.head.witnessed_size - 1)[0].entry)
    assert isinstance(entry, StopEntry)
    return entry


async def resume_releases(site: SimulatedSite) -> None:
    await site.submit_action(Resume(stop_id=(await wait_for_stop_entry(site)).stop_id))


async def stop_without_witnesses(site: SimulatedSite) -> None:
    """A new leader admits no entry before the witnesses answer, so the stop is only a setting."""
    for host in (*site.witnesses, leader := site.find_leader()):
        host.kill_process()
    leader.start_process()
    await wait_until(site.find_leader)
    await stop_releases(site)
    assert (await site.fetch_ledger()).stop_id is None


def start_witnesses(site: SimulatedSite) -> None:
    for host in site.witnesses:
        host.start_process()


@simulate_site(log_format=3)
async def test_stop_is_logged_without_a_client_once_the_witnesses_return(site: SimulatedSite) -> None:
    await stop_without_witnesses(site)
    assert list_statuses(await site.release_window()) == REFUSED
    for host in site.gates:
        host.cut_power()
    for host in site.gates + site.witnesses:
        host.start_process()
    assert (await wait_for_stop_entry(site)).requester == "owner"
    await wait_until(lambda: site.get_mirror_size() == 6)
    assert await fetch_stop(site) is None
    assert list_statuses(await site.release_window()) == REFUSED
    await resume_releases(site)
    assert list_statuses(await site.release_window()) == DELIVERED


@simulate_site(log_format=3)
async def test_stop_is_logged_while_the_clocks_disagree(site: SimulatedSite) -> None:
    for host in site.witnesses:
        host.clock_skew_seconds = 3600
    site.world.time_offset_seconds += 10**7  # The period has ended, and the next one cannot open.
    await stop_releases(site)
    assert (await wait_for_stop_entry(site)).time < (await site.fetch_ledger()).period.end


@simulate_site(log_format=3)
async def test_stop_during_a_witness_outage_is_not_backdated(site: SimulatedSite) -> None:
    for host in site.witnesses:
        host.kill_process()
    site.world.time_offset_seconds += 5 * SECONDS_PER_DAY
    stop = (await stop_releases(site)).stop
    await asyncio.sleep(60)
    start_witnesses(site)
    assert (await wait_for_stop_entry(site)).time >= stop.time


@simulate_site(log_format=3)
async def test_stop_that_no_releaser_has_seen_survives_a_restore(site: SimulatedSite) -> None:
    backups = take_backups(site.gates)
    await stop_releases(site)
    await wait_until(lambda: site.get_mirror_size() == 6)
    await site.restore_gates(backups)
    assert await release_window(site, create_releaser(site)) == ["pending"] * 2
    await site.refill_log()
    assert await release_window(site, create_releaser(site)) == REFUSED


@simulate_site(log_format=3)
async def test_releaser_repeats_a_stop_that_was_lost_before_its_entry(site: SimulatedSite) -> None:
    releaser, backups = create_releaser(site), take_backups(site.gates)
    await stop_without_witnesses(site)
    assert await release_window(site, releaser) == REFUSED
    await site.restore_gates(backups, is_halt_expected=False)
    start_witnesses(site)
    assert await release_window(site, releaser) == REFUSED
    assert (await wait_for_stop_entry(site)).requester == "releaser"
    await resume_releases(site)
    assert await release_window(site, releaser) == DELIVERED


@simulate_site(log_format=3)
async def test_unwitnessed_stop_survives_on_one_intact_replica(site: SimulatedSite) -> None:
    backups = take_backups(site.gates)
    await stop_without_witnesses(site)
    intact_host = site.find_leader()
    for host, backup in zip(site.gates, backups, strict=True):
        host.kill_process()
        if host is not intact_host:
            host.restore_backup(backup)
    for host in (*site.gates, *site.witnesses):
        host.start_process()
    assert await release_window(site, create_releaser(site)) == REFUSED
    assert (await wait_for_stop_entry(site)).requester == "owner"


@pytest.mark.parametrize(("is_stopped_again", "expected"), [(False, DELIVERED), (True, REFUSED)])
def test_refilled_resume_ends_only_the_stop_in_the_backup(
    is_stopped_again: bool, expected: list[str]
) -> None:
    @simulate_site(log_format=3)
    async def run_scenario(site: SimulatedSite) -> None:
        await stop_without_witnesses(site)
        backups = take_backups(site.gates)
        start_witnesses(site)
        await resume_releases(site)
        await site.release_window(1)
        await site.restore_gates(backups)
        assert await fetch_stop(site) is not None
        if is_stopped_again:
            await stop_releases(site)
        await site.refill_log()
        assert list_statuses(await site.release_window()) == expected

    run_scenario()


@simulate_site(log_format=3)
async def test_resume_that_was_signed_before_a_stop_never_ends_it(site: SimulatedSite) -> None:
    requests = [await sign_next_command(site, Resume())]
    await stop_releases(site)
    requests.append(await sign_next_command(site, Resume(stop_id=(await wait_for_stop_entry(site)).stop_id)))
    for host in site.witnesses:
        host.kill_process()
    await stop_releases(site)
    for request in requests:
        with pytest.raises(RefusedError, match="must precede this resume"):
            await site.call_gate("owner", gate.SUBMIT_COMMAND, request)
    start_witnesses(site)
    entry = await wait_for_stop_entry(site)
    for request in requests:
        with pytest.raises(RefusedError, match=f"the stop in force has {entry.stop_id}"):
            await site.call_gate("owner", gate.SUBMIT_COMMAND, request)
    assert list_statuses(await site.release_window()) == REFUSED


@simulate_site(log_format=3)
async def test_resume_does_not_end_a_stop_that_followed_its_first_request(site: SimulatedSite) -> None:
    await stop_releases(site)
    owner = create_owner(site)
    await owner.call(gate.GET_POLICY, Empty(), 10)
    await stop_releases(site)
    request = await sign_next_command(site, Resume(stop_id=(await wait_for_stop_entry(site)).stop_id))
    with pytest.raises(RefusedError, match="stopped again"):
        await owner.call(gate.SUBMIT_COMMAND, request, 10)


@simulate_site(log_format=3)
async def test_signed_pause_does_not_replace_a_stop(site: SimulatedSite) -> None:
    await stop_releases(site)
    await site.submit_action(Pause())
    with pytest.raises(RefusedError):
        await site.submit_action(Resume())


@simulate_site()
async def test_stop_from_before_the_activation_is_logged_after_it(site: SimulatedSite) -> None:
    await stop_releases(site)
    await site.submit_action(ActivateFormat(format=3))
    assert list_statuses(await site.release_window()) == REFUSED
    await resume_releases(site)
    assert list_statuses(await site.release_window()) == DELIVERED
