"""The time of an entry, while clocks are wrong or the witnesses are unreachable."""

import asyncio

import pytest
from msgspec.structs import replace

from egressgate.api import gate
from egressgate.api.log import CHANGE_ROSTER, Empty, RosterChange
from egressgate.api.stop import STOP
from egressgate.authorization.vouching import VOUCHER_LIFETIME_SECONDS
from egressgate.errors import UnavailableError
from egressgate.ledger.commands import Pause, Resume
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.owner.policy import build_approval
from tests.simulation.runtime.loop import wait_until
from tests.support.slow_host import delay_requests
from tests.support.witness_links import send_endorsed_chain
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site
from tests.unit.gate.test_policy_version import create_releaser, release_window


@simulate_site()
async def test_pause_during_a_witness_outage_is_not_backdated(site: SimulatedSite) -> None:
    for host in site.witnesses:
        host.kill_process()
    site.world.time_offset_seconds += 5 * SECONDS_PER_DAY
    stop = (await site.call_gate("owner", STOP, Empty())).stop
    with pytest.raises(UnavailableError):
        await site.submit_action(Pause(), timeout_seconds=10)
    for host in site.witnesses:
        host.start_process()
    await wait_until(lambda: site.get_mirror_size() == 5)
    assert (await site.fetch_ledger()).time >= stop.time


@simulate_site()
async def test_command_under_fast_site_clocks_has_the_time_of_the_witnesses(site: SimulatedSite) -> None:
    site.world.time_offset_seconds += 5 * SECONDS_PER_DAY
    for host in site.gates:
        host.clock_skew_seconds = 365 * SECONDS_PER_DAY
    await site.submit_action(Pause())
    assert (await site.fetch_ledger()).time == pytest.approx(site.world.get_time_seconds(), abs=5)


@pytest.mark.parametrize("slow_count", [1, 2])
def test_slow_witness_clocks_at_the_start_of_a_period(slow_count: int) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        end_seconds = (await site.fetch_ledger()).period.end
        site.world.time_offset_seconds += end_seconds + 5 - site.world.get_time_seconds()
        for host in site.witnesses[:slow_count]:
            host.clock_skew_seconds = -240
        site.world.network.slow_links = {(host.name, site.witnesses[3].name): 20e3 for host in site.gates}
        await site.submit_action(Resume(), timeout_seconds=10)
        # Only a quorum opens the period, but a command does not wait for that.
        assert ((await site.fetch_ledger()).period.start == end_seconds) == (slow_count == 1)

    run_scenario()


@pytest.mark.parametrize("role", ["witness", "follower"])
def test_hung_signer_and_a_slow_clock_do_not_stall_a_release_after_midnight(role: str) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        followers = [host for host in site.gates if host is not site.find_leader()]
        hung_host, slow_host = site.witnesses[:2] if role == "witness" else followers
        site.world.time_offset_seconds += -site.world.get_time_seconds() % SECONDS_PER_DAY + 5
        slow_host.clock_skew_seconds = -240
        hung_host.process.pause()
        async with asyncio.timeout(4):
            assert list_statuses(await site.release_window(wait_seconds=4)) == ["delivered"] * 2
        hung_host.process.resume()
        await asyncio.sleep(1)

    run_scenario()


@simulate_site()
async def test_idle_gate_returns_the_plan_of_the_period_that_is_due(site: SimulatedSite) -> None:
    await site.release_window()
    action, plan = build_approval(replace(site.schedule.plan, privacy_unit="customer_id"))
    await site.submit_action(action, payload=plan)
    assert (await site.call_gate("releaser", gate.GET_PLAN, Empty())).plan == site.schedule.plan_bytes
    site.world.time_offset_seconds += 100 * SECONDS_PER_DAY
    assert (await site.call_gate("releaser", gate.GET_PLAN, Empty())).plan == plan


@simulate_site()
async def test_delivery_state_reports_a_missing_witness_quorum(site: SimulatedSite) -> None:
    for host in site.witnesses[:2]:
        host.kill_process()
    await site.release_window()
    state = await site.call_member(site.find_leader(), "owner", gate.GET_DELIVERY, Empty())
    assert "no witness quorum" in (state.delay_reason or "")


@simulate_site()
async def test_slow_leader_clock_does_not_stop_releases_while_witnesses_are_ahead(
    site: SimulatedSite,
) -> None:
    for host in site.witnesses:
        host.clock_skew_seconds = 120
    site.find_leader().clock_skew_seconds = -240
    for age_days in range(3):
        assert list_statuses(await site.release_window(age_days)) == ["delivered"] * 2
        assert site.find_leader().program.log.delay_reason is None


@pytest.mark.parametrize("skewed_count", [1, 2, 4])
def test_nothing_is_charged_after_the_witnesses_clocks_leave_the_sites(skewed_count: int) -> None:
    """The leader's own clocks show no step, as after a suspension of its machine."""

    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        releaser = create_releaser(site)
        assert await release_window(site, releaser, 1) == ["delivered"] * 2
        spent_rho = (await site.fetch_ledger()).lifetime_rho
        await asyncio.sleep(VOUCHER_LIFETIME_SECONDS)
        for host in site.witnesses[:skewed_count]:
            host.clock_skew_seconds = 100 * SECONDS_PER_DAY
        if skewed_count > 1:
            assert await release_window(site, releaser) == ["pending"] * 2
            assert (await site.fetch_ledger()).lifetime_rho == spent_rho
            for host in site.gates:
                host.clock_skew_seconds = 100 * SECONDS_PER_DAY
            for host in site.witnesses:
                host.clock_skew_seconds = 100 * SECONDS_PER_DAY
        assert await release_window(site, releaser, -100 * (skewed_count > 1)) == ["delivered"] * 2

    run_scenario()


@simulate_site()
async def test_confirmed_time_needs_no_further_round(site: SimulatedSite) -> None:
    await asyncio.sleep(60)
    site.sent_paths.clear()
    assert await release_window(site, create_releaser(site)) == ["delivered"] * 2
    assert sum(path.endswith("add-checkpoint") for path in site.sent_paths) == len(site.witnesses)


@pytest.mark.parametrize(("standard_count", "round_count"), [(1, 1), (4, 2)])
def test_release_leaves_beside_slow_standard_witnesses(standard_count: int, round_count: int) -> None:
    """The time needs a round of its own only if the other witnesses cannot confirm it."""
    delay_seconds = 7

    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        witnesses = tuple(
            replace(each, is_standard=index < standard_count, is_mandatory=index == 0)
            for index, each in enumerate(site.keys.ledger.chain.roster.witnesses)
        )
        note = site.keys.sign_roster(witnesses=witnesses, witness_threshold=2)
        for host in site.witnesses:
            notes = (*site.keys.ledger.roster_notes, note)
            await send_endorsed_chain(site.world.create_client("operator"), host.url, notes)
        await site.call_gate("owner", CHANGE_ROSTER, RosterChange(roster=note))
        await asyncio.sleep(VOUCHER_LIFETIME_SECONDS)
        delay_requests(site.witnesses[0], delay_seconds)
        releaser, request = create_releaser(site), site.build_request()
        report = await releaser.submit_totals(
            await releaser.fetch_plan(),
            request.totals,
            request.window,
            timeout_seconds=round_count * delay_seconds + 2,
        )
        assert [release.status for release in report.releases] == ["delivered"] * 2

    run_scenario()
