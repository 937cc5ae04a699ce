"""A recovery has finished only when a replica majority has each payload file."""

import asyncio

from egressgate.gate.recovery_progress import ProgressReader
from tests.unit.gate.test_file_delivery import count_holders, wait_for_receipt
from tests.unit.gate.test_owner_recovery import kill_hosts, start_hosts
from tests.unit.gate.test_payload_replication import commit_release, delete_files, simulate_wide_site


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
