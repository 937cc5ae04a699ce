"""Entries of an ended generation that a shard replica returns after the successor has started."""

import asyncio

from egressgate.ledger.commands import SetBudget
from egressgate.owner.session import LogSession, submit_action
from tests.unit.gate.site import SimulatedSite, list_statuses
from tests.unit.gate.test_owner_recovery import (
    kill_hosts,
    recover_site,
    restore_hosts,
    simulate_owner,
    start_hosts,
)


async def start_successor_without_last_delivery(site: SimulatedSite, session: LogSession) -> None:
    """Only `site.shards[2]`, which is down afterwards, holds the releases of window 0."""
    assert list_statuses(await site.release_window(1)) == ["delivered"] * 2
    kill_hosts(site.shards[:2])
    await site.release_window(wait_seconds=3)
    kill_hosts(site.shards[2:])
    await submit_action(session, await site.fetch_ledger(), SetBudget(epsilon="7", delta="1e-6"))
    restore_hosts(site.gates)
    start_hosts(site.shards[:2])
    assert (await recover_site(site, session)).successor is not None


def get_mirror_size(site: SimulatedSite) -> int:
    """Return the size of the shard's copy of generation 0."""
    origin = site.keys.ledger.chain.enrolment.origin
    mirror = site.shards[0].program.replica.store.get_snapshot(origin).find_mirror(origin)
    return mirror.ledger.size if mirror else 0


@simulate_owner
async def test_ended_generation_is_refilled_after_its_mirror_was_longer(site, session) -> None:
    await start_successor_without_last_delivery(site, session)
    recovered_size = get_mirror_size(site)
    start_hosts(site.shards[2:])
    await asyncio.sleep(600)
    assert get_mirror_size(site) > recovered_size
    restore_hosts(site.shards)
    await asyncio.sleep(600)
    assert get_mirror_size(site) >= recovered_size
