"""A shard of five, in which two peers lose their disks in turn during one replica's catch-up."""

import asyncio

import pytest

from egressgate.shard.peer_messages import ChangesRequest, Offer, PeerRequest
from egressgate.transport.config import DEFAULT_EXCLUSION_TIMEOUT_SECONDS
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.runtime.loop import run_simulation, wait_until
from tests.simulation.shard.exclusion_scripts import SETTLING_SECONDS, ScriptedShard
from tests.simulation.shard.scripted_schedules import hold_requests


async def lose_disks_in_turn(delayed_type: type[ChangesRequest | Offer]) -> None:
    """Members 0, 1 and 2 hold a receipted state. Never do more than two of them lack it.

    Member 0 lists 1 while that is empty. Member 2 answers its `delayed_type` once that is empty in turn.
    """
    shard = await ScriptedShard(0, 5, DEFAULT_EXCLUSION_TIMEOUT_SECONDS).start_shard()
    shard.stop_repair()
    await shard.try_delivery(0, 1, 2)
    assert shard.receipted_size
    shard.connect_members(range(5))
    site_key = shard.branch.origin
    # By sender and receiver: the links that delay each offer of the site, and those that delay listings too.
    slow_offers = {(sender, receiver) for sender in range(5) for receiver in range(5)}
    slow_listings = {(0, 2)} if delayed_type is ChangesRequest else set()

    def delay_requests(member_id: int) -> None:
        def is_held(sender_id: int, request: PeerRequest) -> bool:
            if isinstance(request, ChangesRequest):
                return (sender_id, member_id) in slow_listings
            is_site_offer = isinstance(request, Offer) and request.key == site_key
            return is_site_offer and (sender_id, member_id) in slow_offers

        hold_requests(shard, member_id, is_held)

    async def empty_disk(member_id: int) -> None:
        await shard.reboot_member(member_id, EMPTY_BACKUP)
        delay_requests(member_id)
        shard.get_replica(member_id).transfers.fetch_mirrors = lambda *_: asyncio.sleep(0)

    for member_id in range(5):
        delay_requests(member_id)
    await empty_disk(1)
    await empty_disk(0)
    await asyncio.sleep(SETTLING_SECONDS)
    slow_listings |= {(member_id, 1) for member_id in (0, 3, 4)}
    slow_offers.remove((1, 2))
    await wait_until(lambda: shard.get_replica(1).verification.is_complete)
    await empty_disk(2)
    slow_listings.discard((0, 2))
    slow_offers.remove((0, 2))
    await asyncio.sleep(SETTLING_SECONDS)
    slow_offers -= {(sender, receiver) for sender in (0, 3, 4) for receiver in (0, 3, 4)}
    await shard.check_receipt(0, 3, 4)
    slow_offers.clear()
    slow_listings.clear()
    assert await shard.check_receipt(*range(5)) == 5


@pytest.mark.parametrize("delayed_type", [ChangesRequest, Offer])
def test_catch_up_keeps_a_state_whose_holders_lose_their_disks_in_turn(delayed_type) -> None:
    run_simulation(lose_disks_in_turn(delayed_type))
