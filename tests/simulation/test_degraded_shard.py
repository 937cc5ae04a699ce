"""A gate's releases while one replica of its shard is down and a second has rebooted."""

import asyncio

import pytest

from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.runtime.loop import get_loop_seconds, run_simulation, wait_until
from tests.unit.gate.site import SimulatedSite, list_statuses

MAX_ADDED_SECONDS = 0.5


async def measure_release_seconds(site: SimulatedSite, age_days: int) -> float:
    start_seconds = get_loop_seconds()
    assert set(list_statuses(await site.release_window(age_days, wait_seconds=10))) == {"delivered"}
    return get_loop_seconds() - start_seconds


async def start_with_two_replicas_down(site: SimulatedSite, down_id: int) -> float:
    """Stop replica `down_id` and the one before it. Return the duration of a release before that."""
    await site.start_hosts()
    await measure_release_seconds(site, 2)
    usual_seconds = await measure_release_seconds(site, 1)
    site.world.network.block_links(site.world.network.services, [site.shards[down_id].name])
    site.shards[down_id].cut_power()
    site.shards[down_id - 1].cut_power()
    return usual_seconds


@pytest.mark.parametrize("down_id", range(3))
@pytest.mark.parametrize(("lead_seconds", "is_emptied"), [(1, False), (1, True), (70, False), (900, False)])
def test_failed_rechecks_do_not_delay_a_release(down_id: int, lead_seconds: int, is_emptied: bool) -> None:
    async def run_scenario() -> None:
        usual_seconds = await start_with_two_replicas_down(site := SimulatedSite(), down_id)
        if is_emptied:
            site.shards[down_id - 1].restore_backup(EMPTY_BACKUP)
        site.shards[down_id - 1].start_process()
        await asyncio.sleep(lead_seconds)
        assert await measure_release_seconds(site, 0) < usual_seconds + MAX_ADDED_SECONDS

    run_simulation(run_scenario())


@pytest.mark.parametrize("down_id", range(3))
@pytest.mark.parametrize("reboot_seconds", [0.5, 3, 7])
def test_waiting_release_finishes_soon_after_the_reboot(down_id: int, reboot_seconds: float) -> None:
    async def run_scenario() -> None:
        usual_seconds = await start_with_two_replicas_down(site := SimulatedSite(), down_id)
        release = asyncio.create_task(measure_release_seconds(site, 0))
        await asyncio.sleep(reboot_seconds)
        site.shards[down_id - 1].start_process()
        assert await release < reboot_seconds + usual_seconds + MAX_ADDED_SECONDS

    run_simulation(run_scenario())


def test_new_leader_sends_no_leaf_until_a_verified_majority_has_shown_the_head() -> None:
    async def run_scenario() -> None:
        await start_with_two_replicas_down(site := SimulatedSite(), 1)
        totals = site.shards[2].program.replica.store.totals
        leaf_count = totals.leaf_count
        for host in (site.shards[0], *site.gates):
            host.start_process()
        assert set(list_statuses(await site.release_window(0))) == {"logged"}
        await asyncio.sleep(60)
        assert totals.leaf_count == leaf_count
        site.world.network.heal_links()
        site.shards[1].start_process()
        await wait_until(lambda: totals.leaf_count > leaf_count)

    run_simulation(run_scenario())
