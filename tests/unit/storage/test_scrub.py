"""A scrub returns to a log's start, even if the log grows between any two of its batches."""

import asyncio

import pytest

from egressgate.aggregator.versions import merge_releases
from egressgate.ledger.commands import Pause
from tests.unit.aggregator.vendor import SimulatedVendor, run_scenario


@pytest.mark.parametrize("file_name", ["mirrors.log", "raft.log"])
def test_scrub_finds_early_damage_in_a_log_that_keeps_growing(file_name, caplog) -> None:
    async def damage_growing_log(vendor: SimulatedVendor) -> None:
        site = vendor.sites[0]
        host = vendor.shards[0][2] if file_name == "mirrors.log" else vendor.model_log[2]
        for index in range(40):
            site.append_command(Pause())
            await vendor.deliver_log(site, len(site.leaves) - 1 if index else 0)
            if file_name == "raft.log":
                await merge_releases(vendor.session, f"week-{index}")
            if index == 2:
                offset = len(host.drive.files[file_name].content.rstrip(b"\0")) - 100
            if index == 20:
                host.drive.flip_bit(file_name, 8 * offset)
            await asyncio.sleep(2)

    run_scenario(damage_growing_log)
    assert "damaged" in caplog.text
