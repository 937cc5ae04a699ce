"""A replica that catches up during a request applies the retention on the present date."""

import asyncio

from egressgate.aggregator.fleet import fetch_fleet_status
from egressgate.api.shard import READ_MIRROR, MirrorReadRequest
from egressgate.api.vendor import READ_RANGES, READ_SITE_LOGS, LeafRange, RangesRequest, SitesRequest
from egressgate.ledger.commands import Erase, SetRetention
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.transport.group_client import GroupClient
from tests.support.site_log import START_DATE
from tests.unit.aggregator.vendor import TIMEOUT_SECONDS, SimulatedVendor, append_update, simulate_vendor


@simulate_vendor(site_count=1)
async def test_replica_that_missed_the_first_retention_reports_its_ended_windows(
    vendor: SimulatedVendor,
) -> None:
    (site,), (*others, host), network = vendor.sites, vendor.shards[0], vendor.world.network
    await vendor.deliver_updates()
    network.block_links([host.name], ["site", *(each.name for each in others)])
    site.activate_format().append_command(SetRetention(days=3))
    await vendor.deliver_log(site)
    vendor.world.time_offset_seconds += 5 * SECONDS_PER_DAY
    await asyncio.sleep(10)
    network.heal_links()
    request = SitesRequest(origins=[site.ledger.chain.enrolment.origin])
    replica = GroupClient(vendor.session.http, [host.url])  # It retries while the replica is unavailable.
    (log,) = (await replica.call(READ_SITE_LOGS, request, TIMEOUT_SECONDS)).logs
    assert log.erased_windows is not None
    assert log.erased_windows.matches_release(None, START_DATE)


@simulate_vendor(site_count=1)
async def test_range_has_no_payload_directly_after_the_end_of_its_retention(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    await vendor.deliver_updates()
    site.activate_format().append_command(SetRetention(days=3))
    await vendor.deliver_log(site)
    vendor.world.time_offset_seconds += 5 * SECONDS_PER_DAY
    origin = site.ledger.chain.enrolment.origin
    request = RangesRequest(ranges=[LeafRange(origin=origin, generation=0, start=0, end=len(site.leaves))])
    replica = GroupClient(vendor.session.http, [vendor.shards[0][0].url])
    (leaves,) = (await replica.call(READ_RANGES, request, TIMEOUT_SECONDS)).leaves
    assert {leaf.payload for leaf in leaves if leaf.entry.startswith(b'{"type":"release"')} == {b""}


@simulate_vendor(site_count=1)
async def test_site_reads_no_payload_directly_after_the_end_of_its_retention(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    await vendor.deliver_updates()
    site.activate_format().append_command(SetRetention(days=3))
    await vendor.deliver_log(site)
    vendor.world.time_offset_seconds += 5 * SECONDS_PER_DAY
    request = MirrorReadRequest(roster_notes=site.ledger.roster_notes, generation=0, start=0)
    leaves = (await vendor.call_shard(site, READ_MIRROR, request)).leaves
    assert {leaf.payload for leaf in leaves if leaf.entry.startswith(b'{"type":"release"')} == {b""}


@simulate_vendor(site_count=1)
async def test_omitted_payload_is_not_delivered_if_its_erasure_arrives_in_a_later_request(
    vendor: SimulatedVendor,
) -> None:
    size = len((site := vendor.sites[0].activate_format()).leaves)
    append_update(site)
    await vendor.deliver_log(site, leaves=site.leaves[:size] + [Leaf(x.entry) for x in site.leaves[size:]])
    (before,) = await fetch_fleet_status(vendor.session, START_DATE)
    site.time_seconds += 60  # The shard's clock is slow, so the command seems to follow the receipt.
    site.append_command(Erase())
    await vendor.deliver_log(site)
    await asyncio.sleep(10)
    assert vendor.shards[0][0].program.replica.remover.compaction_count == 1
    (after,) = await fetch_fleet_status(vendor.session, START_DATE)
    for status in (before, after):
        assert (status.state, status.erased_queries) == ("erased", ["tasks", "update"])
