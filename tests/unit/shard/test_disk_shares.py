"""However many of a shard's sites deliver until they are refused, a small site and merges have space."""

import asyncio
import datetime
import random

import pytest

from egressgate.aggregator.versions import merge_releases
from egressgate.errors import UnavailableError
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.shard.quota import MAX_STORED_TO_FREE_RATIO, is_within_share
from tests.support.site_log import PLAN_TOML, START_DATE
from tests.unit.aggregator.vendor import simulate_vendor
from tests.unit.shard.test_payload_files import upload_file
from tests.unit.shard.test_quota import restart_shard

CAPACITY_BYTES = 2**40


@pytest.mark.parametrize("site_count", [1, 2, 7, 340, 3400])
def test_sites_that_take_all_they_can_leave_a_fiftieth_of_the_disk(site_count):
    stored_sizes, total_bytes = [0] * site_count, 0
    for index in [*range(site_count), *random.Random(0).choices(range(site_count), k=site_count)]:
        for size_bytes in (CAPACITY_BYTES >> shift for shift in range(1, 41)):
            new_total_bytes = total_bytes + size_bytes
            free_bytes = CAPACITY_BYTES - new_total_bytes
            if new_total_bytes <= MAX_STORED_TO_FREE_RATIO * free_bytes or is_within_share(
                stored_sizes[index] + size_bytes, site_count, new_total_bytes, free_bytes
            ):
                stored_sizes[index] += size_bytes
                total_bytes = new_total_bytes
    assert CAPACITY_BYTES / 50 < CAPACITY_BYTES - total_bytes < CAPACITY_BYTES / 8


async def deliver_until_refused(vendor, site, dimension):
    """The wide query has its own name, so that a merge of `update` needs one dimension only."""
    plan_toml = PLAN_TOML.replace(b"dimension = 4", b"dimension = %d" % dimension)
    site.activate_format().approve_plan(plan_toml.replace(b'name = "update"', b'name = "wide"'))
    start = 0
    with pytest.raises(UnavailableError, match="too little free space"):
        for day_index in range(1000):
            window = START_DATE + datetime.timedelta(days=day_index)
            if site.ledger.needs_period(site.time_seconds):
                site.open_period()
            site.append_leaf(site.build_release("tasks", window, [100 * GRID_BOUND]))
            site.append_leaf(site.build_release("wide", window, as_file=True))
            head = await vendor.deliver_log(site, start)
            for index in head.missing_indexes:
                await upload_file(vendor, site, index)
            start, site.time_seconds = head.size, site.time_seconds + 86_400


@pytest.mark.parametrize(
    ("dimension", "capacity_mib", "started_site_count"),
    [(2048, 4, 7), (4096, 8, 7), (2048, 4, 0)],
    ids=["entries", "files", "gates-start-in-sequence"],
)
def test_several_sites_leave_disk_space_for_another_and_for_a_merge(
    dimension, capacity_mib, started_site_count, monkeypatch
):
    # A plan's minimum charge is negligible on a real disk, and would decide every refusal on these.
    monkeypatch.setattr("egressgate.shard.store.count_plan_charge", lambda _: 0)

    @simulate_vendor(site_count=7)
    async def run_scenario(vendor):
        *large_sites, small_site = vendor.sites
        for host in vendor.shards[0]:
            host.drive.capacity_bytes = capacity_mib << 20
        await restart_shard(vendor)
        for site in vendor.sites[:started_site_count]:  # A gate delivers its first entries when it starts.
            await vendor.deliver_log(site)
        for site in large_sites:
            await deliver_until_refused(vendor, site, dimension)
        await asyncio.sleep(2)
        for drive in (host.drive for host in vendor.shards[0]):
            assert 0.9 < sum(len(file.content) for file in drive.files.values()) / drive.capacity_bytes < 0.98
        small_site.append_night()
        assert (await vendor.deliver_log(small_site)).size == len(small_site.leaves)
        result = await merge_releases(vendor.session, "first")
        assert result.release_count >= 2 and "site-0006" not in result.deferred_sites

    run_scenario()
