"""The sequencer's cache of withdrawals follows a log whose unwitnessed entries a recovery has replaced."""

import asyncio

import pytest

from egressgate.errors import UnavailableError
from egressgate.ledger.commands import SetBudget, Withdraw
from egressgate.owner.recovery import recover_log
from tests.support.roster_proof import assume_fresh_proof
from tests.support.site_log import START_DATE
from tests.unit.gate.site import list_statuses
from tests.unit.gate.test_mirror_check import take_backups
from tests.unit.gate.test_owner_recovery import kill_hosts, restore_hosts, simulate_owner, start_hosts


@simulate_owner
async def test_withdrawal_that_replaces_a_discarded_command_refuses_its_window(site, session) -> None:
    await site.release_window(1)
    hosts = site.gates + site.witnesses + site.shards
    backups = take_backups(hosts)
    await site.submit_action(Withdraw(first_window=START_DATE, last_window=START_DATE))
    await asyncio.sleep(5)
    shard_backups = take_backups(site.shards)
    restore_hosts(hosts, backups)
    await asyncio.sleep(10)

    # The leader caches an unwitnessed command that has the withdrawal's sequence number.
    kill_hosts(site.witnesses)
    leader = site.find_leader()
    with assume_fresh_proof():
        with pytest.raises(UnavailableError):
            await site.submit_action(SetBudget(epsilon="7", delta="1e-6"), 2)
        await site.release_window(2)
    restore_hosts(site.shards, shard_backups)
    await asyncio.sleep(120)
    start_hosts(site.witnesses)
    assert (await recover_log(session)).successor is None
    assert site.find_leader() is leader
    assert list_statuses(await site.release_window()) == ["refused"] * 2
