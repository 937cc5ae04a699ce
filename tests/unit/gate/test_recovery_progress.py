"""A recovery has finished only when a replica majority has each payload file."""

import asyncio

import pytest

from egressgate.gate.recovery.progress import ProgressReader
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.runtime.loop import wait_until
from tests.unit.gate.test_file_delivery import count_holders, wait_for_receipt
from tests.unit.gate.test_owner_recovery import (
    kill_hosts,
    open_session,
    recover_site,
    restore_hosts,
    start_hosts,
)
from tests.unit.gate.test_payload_replication import (
    commit_release,
    delete_files,
    get_node,
    has_durable_file,
    simulate_wide_site,
)


@simulate_wide_site
async def test_progress_counts_the_missing_file_of_an_entry_that_was_not_refilled(site):
    await commit_release(site)
    file = await wait_for_receipt(site)
    kill_hosts(site.gates + site.shards)
    for host in site.gates:
        delete_files(host)
    start_hosts(site.gates)
    await asyncio.sleep(30)
    reader = ProgressReader(site.find_leader().program.log)
    assert (await reader.read_progress()).missing_file_count == 1
    start_hosts(site.shards)
    await asyncio.sleep(60)
    assert (await reader.read_progress()).delay_reason is None
    assert count_holders(site.gates, file) >= 2


@pytest.mark.parametrize("keeps_log", [False, True])
def test_replica_that_lost_a_refilled_file_is_verified_only_with_it(tmp_path, keeps_log):
    @simulate_wide_site
    async def replace_disks_in_turn(site):
        await commit_release(site)
        file = await wait_for_receipt(site)
        restore_hosts(site.gates)
        await recover_site(site, open_session(site, tmp_path))
        await wait_until(lambda: count_holders(site.gates, file) == 3)
        site.world.network.faults.bytes_per_second = 1e6
        for host in site.gates:
            await asyncio.sleep(5)
            host.cut_power()
            if not keeps_log:
                host.restore_backup(EMPTY_BACKUP)
            delete_files(host)
            host.start_process()
            await wait_until(lambda host=host: get_node(host).is_verified)
            assert has_durable_file(host, file)

    replace_disks_in_turn()


def test_only_holder_of_a_refilled_file_may_not_stop(tmp_path):
    @simulate_wide_site
    async def delete_two_copies(site):
        await commit_release(site)
        file = await wait_for_receipt(site)
        restore_hosts(site.gates)
        await recover_site(site, open_session(site, tmp_path))
        await wait_until(lambda: count_holders(site.gates, file) == 3)
        await asyncio.sleep(5)
        holder, *others = site.gates
        site.world.network.faults.bytes_per_second = 1e5
        kill_hosts(others + site.shards)
        for host in others:
            delete_files(host)
        start_hosts(others)
        await wait_until(lambda: all(host.program.log.is_loaded for host in others))
        await asyncio.sleep(5)
        verdict = await holder.program.log.check_stop()
        assert count_holders(others, file) == 0 and not verdict.is_safe
        assert "lacks a payload file of entry" in verdict.peers[0].unavailable_reason
        await wait_until(lambda: count_holders(others, file) == 2, 600)
        assert (await holder.program.log.check_stop()).is_safe

    delete_two_copies()
