"""A gate's releases while one replica of its shard is down and a second has rebooted."""

import asyncio

import pytest

from egressgate.api.shard import READ_MIRROR_HEAD
from egressgate.errors import UnavailableError
from egressgate.signedlog.outbound import Outbound
from egressgate.transport.timing import (
    LONG_OUTAGE_BACKOFF_SECONDS,
    LONG_OUTAGE_FAILURE_COUNT,
    MAX_BACKOFF_SECONDS,
    MIN_OVERDUE_SECONDS,
)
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


async def measure_wait_after_return(site: SimulatedSite, release: asyncio.Task[float], down_id: int) -> float:
    """Require that `release` still waits. Start replica `down_id`, and return the time until the receipt."""
    assert not release.done()
    site.world.network.heal_links()
    site.shards[down_id].start_process()
    start_seconds = get_loop_seconds()
    await release
    return get_loop_seconds() - start_seconds


@pytest.mark.parametrize("down_id", range(3))
@pytest.mark.parametrize(("lead_seconds", "is_emptied"), [(1, False), (1, True), (70, False), (900, False)])
def test_release_waits_for_the_replica_that_is_down(
    down_id: int, lead_seconds: int, is_emptied: bool
) -> None:
    async def run_scenario() -> None:
        usual_seconds = await start_with_two_replicas_down(site := SimulatedSite(), down_id)
        if is_emptied:
            site.shards[down_id - 1].restore_backup(EMPTY_BACKUP)
        site.shards[down_id - 1].start_process()
        await asyncio.sleep(lead_seconds)
        release = asyncio.create_task(measure_release_seconds(site, 0))
        await asyncio.sleep(3)
        assert await measure_wait_after_return(site, release, down_id) < usual_seconds + MAX_ADDED_SECONDS

    run_simulation(run_scenario())


@pytest.mark.parametrize("down_id", range(3))
@pytest.mark.parametrize("reboot_seconds", [0.5, 3, 7])
def test_waiting_release_finishes_soon_after_both_replicas_return(
    down_id: int, reboot_seconds: float
) -> None:
    async def run_scenario() -> None:
        usual_seconds = await start_with_two_replicas_down(site := SimulatedSite(), down_id)
        release = asyncio.create_task(measure_release_seconds(site, 0))
        await asyncio.sleep(reboot_seconds)
        site.shards[down_id - 1].start_process()
        await asyncio.sleep(1)
        assert await measure_wait_after_return(site, release, down_id) < usual_seconds + MAX_ADDED_SECONDS

    run_simulation(run_scenario())


def test_failed_rechecks_do_not_lengthen_the_backoff_of_a_later_release() -> None:
    async def run_scenario() -> None:
        await (site := SimulatedSite()).start_hosts()
        await measure_release_seconds(site, 1)
        for host in site.shards:
            host.kill_process()
        await asyncio.sleep(LONG_OUTAGE_FAILURE_COUNT * LONG_OUTAGE_BACKOFF_SECONDS)
        release = asyncio.create_task(measure_release_seconds(site, 0))
        await asyncio.sleep(1)
        for host in site.shards[1:]:
            host.start_process()
        assert await measure_wait_after_return(site, release, 0) < 2 * MAX_BACKOFF_SECONDS

    run_simulation(run_scenario())


def test_read_is_refused_without_waiting_for_a_peer_that_is_known_to_be_silent() -> None:
    async def run_scenario() -> None:
        await start_with_two_replicas_down(site := SimulatedSite(), 1)
        site.shards[0].start_process()
        await asyncio.sleep(3)
        replica, start_seconds = site.shards[2].program.replica, get_loop_seconds()
        with pytest.raises(UnavailableError, match="no majority"):
            await replica.confirm_state(replica.store.list_changed_snapshots(0)[0].key)
        assert get_loop_seconds() - start_seconds < MIN_OVERDUE_SECONDS

    run_simulation(run_scenario())


def test_refused_rechecks_cost_the_shard_under_one_request_a_second() -> None:
    async def run_scenario() -> None:
        await start_with_two_replicas_down(site := SimulatedSite(), 1)
        site.shards[0].start_process()
        paths: list[str] = []
        site.world.network.request_observers.append(lambda *arguments: paths.append(arguments[2].path))
        await wait_until(lambda: READ_MIRROR_HEAD.path in paths, 120)
        await asyncio.sleep(30)
        assert 10 < paths.count(READ_MIRROR_HEAD.path) < 30

    run_simulation(run_scenario())


def test_unanswered_delivery_is_repeated_once_a_majority_is_verified() -> None:
    async def run_scenario() -> None:
        await start_with_two_replicas_down(site := SimulatedSite(), 1)
        site.shards[2].kill_process()
        release = asyncio.create_task(measure_release_seconds(site, 0))
        await asyncio.sleep(7)
        for host in site.shards[::2]:
            host.start_process()
        await asyncio.sleep(1)
        assert await measure_wait_after_return(site, release, 1) < 1.5

    run_simulation(run_scenario())


def test_only_a_repeated_request_for_a_cosignature_reopens_the_shard_connection(monkeypatch) -> None:
    async def run_scenario() -> None:
        await (site := SimulatedSite()).start_hosts()
        await measure_release_seconds(site, 2)
        open_times: list[float] = []
        monkeypatch.setattr(
            Outbound, "open_mirror_connection", lambda _: open_times.append(get_loop_seconds())
        )
        await measure_release_seconds(site, 1)
        assert len(open_times) == 1
        for host in site.witnesses:
            host.cut_power()
        release = asyncio.create_task(measure_release_seconds(site, 0))
        await asyncio.sleep(3)
        start_seconds = get_loop_seconds()
        for host in site.witnesses:
            host.start_process()
        await release
        assert open_times[-1] >= start_seconds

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
