"""The retry of a release, while a recovery changes the entries that answer it."""

import asyncio

from egressgate.api import gate
from egressgate.ledger.commands import Pause
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.recovery import recover_log
from tests.unit.gate.site import list_statuses
from tests.unit.gate.test_mirror_check import skip_mirror_check, take_backups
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


@simulate_owner
async def test_retry_is_not_refused_before_the_successor_has_read_the_shard(site, session):
    await site.release_window(1)
    hosts = site.gates + site.witnesses
    backups = take_backups(hosts)
    original = await site.release_window()
    kill_hosts(site.shards)
    restore_hosts(hosts, backups)
    await asyncio.sleep(120)
    with skip_mirror_check():
        await site.submit_action(Pause())
    start_hosts(site.shards)
    call_gate = session.client.call

    async def stop_shard_at_start(endpoint, *arguments):
        if endpoint is gate.START_SUCCESSOR:
            site.world.network.request_observers.append(stop_shard_after_start)
        return await call_gate(endpoint, *arguments)

    def stop_shard_after_start(*_) -> None:
        if (leader := site.find_leader()) and leader.program.log.store.generation:
            site.world.network.request_observers.remove(stop_shard_after_start)
            kill_hosts(site.shards)

    session.client.call = stop_shard_at_start
    assert (await recover_log(session)).successor is not None
    assert list_statuses(await site.release_window()) == ["pending"] * 2
    start_hosts(site.shards)
    assert [each.payload for each in await site.release_window()] == [each.payload for each in original]
