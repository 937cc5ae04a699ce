"""A replica that returns after many releases counts again before it has copied their files."""

import asyncio

import pytest

from egressgate.transport.config import DEFAULT_EXCLUSION_TIMEOUT_SECONDS
from tests.simulation.runtime.loop import get_loop_seconds, wait_until
from tests.unit.gate.site import list_statuses
from tests.unit.gate.test_file_delivery import wait_for_receipt
from tests.unit.gate.test_payload_replication import (
    commit_release,
    get_node,
    has_durable_file,
    list_followers,
    simulate_wide_site,
)

NIGHT_COUNT = 7
BYTES_PER_SECOND = 1_250_000


async def release_nights(site, night_count):
    files = []
    for age_days in range(1, night_count + 1):
        await commit_release(site, age_days)
        files.append(await wait_for_receipt(site))
    return files


@pytest.mark.parametrize("is_excluded", [False, True])
def test_small_release_does_not_wait_for_the_delivered_files_of_a_returned_replica(is_excluded):
    @simulate_wide_site
    async def run_scenario(site):
        leader, (returning, other) = site.find_leader(), list_followers(site)
        returning.kill_process()
        files = await release_nights(site, NIGHT_COUNT)
        await asyncio.sleep((DEFAULT_EXCLUSION_TIMEOUT_SECONDS + 5) * is_excluded)
        assert bool(leader.program.log.excluder.build_report().excluded_ids) == is_excluded
        site.world.network.faults.bytes_per_second = BYTES_PER_SECOND
        start_seconds = get_loop_seconds()
        returning.start_process()
        await wait_until(lambda: get_node(leader).membership_control.get_membership().is_full, 60)
        other.cut_power()
        outcomes = await site.release_window(totals={"tasks": site.build_request().totals["tasks"]})
        assert list_statuses(outcomes) == ["delivered"]
        assert get_loop_seconds() - start_seconds < 2
        await wait_until(lambda: all(has_durable_file(returning, file) for file in files), 60)

    run_scenario()


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_file_precedes_its_entry_unless_it_is_delivered_and_the_replica_is_verified(is_rebooted):
    @simulate_wide_site
    async def run_scenario(site):
        leader, (returning, _) = site.find_leader(), list_followers(site)
        if is_rebooted:
            returning.cut_power()
            (file,) = await release_nights(site, 1)
        else:
            for host in (returning, *site.shards):
                host.kill_process()
            file = await commit_release(site)
        index = get_node(leader).applied_index
        site.world.network.faults.bytes_per_second = BYTES_PER_SECOND
        returning.start_process()
        await wait_until(lambda: get_node(returning).applied_index >= index)
        assert has_durable_file(returning, file)

    run_scenario()
