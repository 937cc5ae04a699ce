"""A refused delivery's roster chain survives a power loss, and its file never stops a replica."""

import asyncio
import random

import pytest

from egressgate.ledger.chain import verify_chain
from egressgate.shard.refused_chains import RefusedChains
from egressgate.shard.snapshot import Snapshot, SnapshotHead
from tests.simulation.runtime.disk import Drive
from tests.simulation.runtime.loop import run_simulation
from tests.support.site_log import SiteLogBuilder


@pytest.mark.parametrize("fault", ["none", "is_full", "is_sync_failing", "flipped bit"])
def test_chain_applies_after_a_power_loss_until_the_mirror_grows(fault: str) -> None:
    run_simulation(check_power_loss(fault))


async def check_power_loss(fault: str) -> None:
    site, drive = SiteLogBuilder(), Drive(random.Random(0))
    chain = site.ledger.chain
    longer_chain = verify_chain((*chain.notes, site.sign_roster()))
    snapshot, grown = (Snapshot("key", (SnapshotHead("key", size, b"root"),)) for size in (1, 2))
    chains = RefusedChains(drive.attach_disk())
    writer = asyncio.create_task(chains.store_chains_forever())
    for is_failing in (True, False):  # The gate's second attempt repeats a failed write.
        if fault.startswith("is_"):
            setattr(drive, fault, is_failing)
        chains.add_chain(snapshot, longer_chain)
        assert chains.select_chain(snapshot, chain) == longer_chain
        await asyncio.sleep(1)
    assert writer.cancel()
    drive.lose_power()
    (name,) = drive.files
    if fault == "flipped bit":
        drive.flip_bit(name, 400)
    chains = RefusedChains(drive.attach_disk())
    assert chains.select_chain(snapshot, chain) == (chain if fault == "flipped bit" else longer_chain)
    assert chains.select_chain(grown, chain) == chain
