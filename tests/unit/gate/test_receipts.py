"""The gate commits a receipt before the releaser sees it, and ends up with every one that was signed."""

import asyncio

import pytest

from egressgate.api import gate
from egressgate.ledger.commands import Pause, Resume
from tests.simulation.runtime.loop import wait_until
from tests.unit.gate.site import list_statuses, simulate_site
from tests.unit.gate.test_mirror_check import take_backups


async def release_with_receipt(site, age_days: int = 0) -> str:
    return (await site.call_gate("releaser", gate.RELEASE, site.build_request(age_days))).receipt


def list_stored_receipts(host) -> list[str]:
    return host.program.log.store.list_receipts(0, 0)


@simulate_site()
async def test_receipt_is_committed_before_the_reply(site):
    receipt = await release_with_receipt(site)
    assert list_stored_receipts(site.find_leader())[-1] == receipt
    await wait_until(lambda: [list_stored_receipts(host)[-1] for host in site.gates] == [receipt] * 3)


@simulate_site()
async def test_linearizable_head_covers_a_receipt_that_the_releaser_has_seen(site):
    await release_with_receipt(site)
    reply = await site.call_gate("auditor", gate.READ_HEAD, gate.HeadRequest(is_linearizable=True))
    assert reply.heads[-1].delivered_size == 6


@simulate_site()
async def test_successor_stores_every_receipt_that_a_crashed_leader_returned(site):
    async def release_later(age_days: int) -> str:
        await asyncio.sleep(0.004 * age_days)  # Deliveries overlap the commits of later releases.
        return await release_with_receipt(site, age_days)

    receipts = await asyncio.gather(*map(release_later, range(30)))
    leader = site.find_leader()
    leader.kill_process()
    await wait_until(
        lambda: (host := site.find_leader()) and host.program.log.store.head.delivered_size == 64
    )
    assert len(set(receipts)) > 3
    assert set(receipts) <= set(list_stored_receipts(site.find_leader()))


@simulate_site()
async def test_release_stays_delivered_after_a_crash_of_the_leader_while_the_shard_is_down(site):
    await release_with_receipt(site)
    for host in site.shards:
        host.kill_process()
    site.find_leader().kill_process()
    assert list_statuses(await site.release_window()) == ["delivered"] * 2


@pytest.mark.parametrize("has_backlog", [False, True])
def test_refill_restores_every_receipt(has_backlog: bool) -> None:
    @simulate_site()
    async def run_scenario(site) -> None:
        stopped_hosts = site.shards if has_backlog else []
        for host in stopped_hosts:
            host.kill_process()
        await site.release_window()
        backups = take_backups(site.gates)
        for host in stopped_hosts:
            host.start_process()
        await wait_until(lambda: site.find_leader().program.log.store.head.delivered_size == 6)
        for age_days in range(1, 30):
            await site.release_window(age_days)
        expected_receipts = list_stored_receipts(site.find_leader())
        await site.restore_gates(backups)
        await site.refill_log()
        assert list_stored_receipts(site.find_leader()) == expected_receipts

    run_scenario()


@simulate_site()
async def test_next_leader_restores_the_receipts_of_an_interrupted_refill(site):
    backups = take_backups(site.gates)
    for age_days in range(30):
        await site.release_window(age_days)
    expected_receipts = list_stored_receipts(site.find_leader())
    await site.restore_gates(backups)
    leader = site.find_leader()

    async def kill_leader(*_) -> None:
        asyncio.get_running_loop().call_soon(leader.kill_process)
        await asyncio.sleep(60)

    leader.program.log.get_mirror().commit_receipt = kill_leader
    await site.refill_log()
    assert not leader.is_running
    await wait_until(lambda: site.find_leader().program.log.store.head.delivered_size == 64)
    assert list_stored_receipts(site.find_leader()) == expected_receipts


@simulate_site()
async def test_refill_of_commands_restores_the_receipt_of_an_undelivered_release(site):
    for host in site.shards:
        host.kill_process()
    await site.release_window()
    backups = take_backups(site.gates)
    for host in site.shards:
        host.start_process()
    for size, action in enumerate([Pause(), Resume()], 6):
        await wait_until(lambda size=size: site.find_leader().program.log.store.head.delivered_size == size)
        await site.submit_action(action)
    await wait_until(lambda: site.find_leader().program.log.store.head.delivered_size == 8)
    expected_receipts = list_stored_receipts(site.find_leader())
    await site.restore_gates(backups)
    leader = site.find_leader()

    async def kill_leader(*_) -> None:
        asyncio.get_running_loop().call_soon(leader.kill_process)
        await asyncio.sleep(60)

    leader.program.log.get_mirror().commit_receipt = kill_leader
    await site.refill_log()
    assert not leader.is_running
    await wait_until(lambda: site.find_leader().program.log.store.head.delivered_size == 8)
    assert list_stored_receipts(site.find_leader()) == expected_receipts
