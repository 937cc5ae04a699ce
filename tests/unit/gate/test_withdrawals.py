"""A withdrawn window that is not logged yet is refused, up to the date of the withdrawal."""

import asyncio
import datetime

import pytest

from egressgate.ledger.commands import Pause, Resume, Withdraw
from egressgate.ledger.period import SECONDS_PER_DAY
from tests.support.site_log import START_DATE
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site

YESTERDAY = START_DATE - datetime.timedelta(days=1)
REFUSED, DELIVERED = ["refused"] * 2, ["delivered"] * 2


@simulate_site()
async def test_window_withdrawn_during_a_pause_is_refused_by_every_leader(site: SimulatedSite) -> None:
    for action in (Pause(), Withdraw(first_window=YESTERDAY, last_window=YESTERDAY), Resume()):
        await site.submit_action(action)
    outcomes = await site.release_window(1)
    assert list_statuses(outcomes) == REFUSED and "withdrew window" in outcomes[0].reason
    site.find_leader().kill_process()
    assert list_statuses(await site.release_window(1)) == REFUSED
    assert (await site.fetch_ledger()).lifetime_rho == 0
    for age_days in (0, 2):
        assert list_statuses(await site.release_window(age_days)) == DELIVERED


@simulate_site()
async def test_withdrawal_refuses_only_its_queries_and_keeps_retries(site: SimulatedSite) -> None:
    await site.release_window(1)
    await site.submit_action(Withdraw(queries=("tasks",)))
    assert list_statuses(await site.release_window(1)) == DELIVERED
    assert list_statuses(await site.release_window(0)) == ["refused", "delivered"]


@pytest.mark.parametrize("idle_seconds", [0, 5], ids=["same-log-time", "later-log-time"])
def test_open_range_ends_at_the_date_of_the_command(idle_seconds: int) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        await asyncio.sleep(idle_seconds)
        await site.submit_action(Withdraw())
        site.world.time_offset_seconds += 3 * SECONDS_PER_DAY
        assert list_statuses(await site.release_window(0)) == REFUSED
        assert list_statuses(await site.release_window(-1)) == DELIVERED

    run_scenario()


@simulate_site()
async def test_withdrawal_while_clocks_disagree_covers_its_real_date(site: SimulatedSite) -> None:
    for host in site.witnesses:
        host.clock_skew_seconds = 3600
    site.world.time_offset_seconds += 3 * SECONDS_PER_DAY
    time_seconds = (await site.fetch_ledger()).time
    await site.submit_action(Withdraw())
    assert (await site.fetch_ledger()).time == time_seconds
    for host in site.witnesses:
        host.clock_skew_seconds = 0
    site.world.time_offset_seconds += 2 * SECONDS_PER_DAY
    assert list_statuses(await site.release_window(-3)) == REFUSED
    assert list_statuses(await site.release_window(-4)) == DELIVERED


@simulate_site()
async def test_withdrawal_under_clocks_that_are_a_year_ahead_does_not_cover_that_year(
    site: SimulatedSite,
) -> None:
    for host in site.gates:
        host.clock_skew_seconds = 365 * SECONDS_PER_DAY
    await site.submit_action(Withdraw())
    for host in site.gates:
        host.clock_skew_seconds = 0
    assert list_statuses(await site.release_window(0)) == REFUSED
    site.world.time_offset_seconds += SECONDS_PER_DAY
    assert list_statuses(await site.release_window(-1)) == DELIVERED
