"""The retry of a release, while a recovery changes the entries that answer it."""

import asyncio

from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.recovery import recover_log
from tests.unit.gate.site import list_statuses
from tests.unit.gate.test_mirror_check import take_backups
from tests.unit.gate.test_owner_recovery import kill_hosts, restore_hosts, simulate_owner, start_hosts


@simulate_owner
async def test_waiting_release_does_not_get_the_entry_that_replaced_its_own(site, session):
    await site.release_window(2)
    earlier_backups = take_backups(site.gates)
    kill_hosts(site.witnesses)
    assert list_statuses(await site.release_window(1)) == ["pending"] * 2
    unwitnessed_backups = take_backups(site.gates)
    restore_hosts(site.gates, earlier_backups)
    start_hosts(site.witnesses)
    await recover_log(session)
    assert list_statuses(await site.release_window(0)) == ["delivered"] * 2
    await site.restore_gates(unwitnessed_backups)
    retry = asyncio.create_task(site.release_window(1))
    await asyncio.sleep(1)
    assert (await recover_log(session)).successor is None
    windows = {SiteLedger.decode_entry(each.entry).window for each in await retry}
    assert windows == {site.build_request(1).window}
